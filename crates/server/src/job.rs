//! A request on its way to the member, and what that request will read from the store.

use stonework_map::{ExtentId, MAX_BLOCKS_IN_EXTENT};
use stonework_protocol::member::{Caller, CheckedPieces, Member};
use stonework_protocol::wire::{Request, RequestBody};
use stonework_protocol::{Run, RunVersion, Time, Version};
use stonework_store::Store;

/// A decoded request that the member has yet to be given.
pub(crate) struct Job {
    pub(crate) caller: Caller,
    pub(crate) request: Request,
    /// A receive worker's proof that the pieces of this Prepare match their seals.
    pub(crate) checked: Option<CheckedPieces>,
    /// What the request's link is charged for it.
    pub(crate) cost_bytes: usize,
}

/// What a request will read from the store.
#[derive(Clone, Copy)]
pub(crate) enum StoreRead<'a> {
    /// The records of a run and, if the flag is set, its committed pieces.
    Run(Run, bool),
    /// The records of the blocks of a Prepare or, if the flag is set, of a Commit. The member can
    /// often do without them.
    Write(&'a RunVersion, bool),
    /// The pieces of certain versions, whether or not those are committed.
    Versions(ExtentId, &'a [(u16, Version)]),
}

impl StoreRead<'_> {
    pub(crate) fn run(self) -> Option<Run> {
        match self {
            Self::Run(run, _) => Some(run),
            Self::Write(version, _) => Some(version.run()),
            Self::Versions(..) => None,
        }
    }

    pub(crate) fn extent(self) -> ExtentId {
        match self {
            Self::Run(run, _) => run.extent(),
            Self::Write(version, _) => version.first.extent,
            Self::Versions(extent, _) => extent,
        }
    }

    /// Returns whether the request can be handled without waiting for the disk. If it cannot, the
    /// store starts reading, and hands out `token` when it has finished.
    pub(crate) fn read_ahead(self, member: &mut Member<Store>, now: Time, token: u64) -> bool {
        match self {
            Self::Run(run, with_pieces) => member.storage().read_ahead(run, with_pieces, token),
            Self::Write(version, is_commit) => {
                member.may_skip_records(version, is_commit, now)
                    || member.storage().read_ahead(version.run(), false, token)
            }
            Self::Versions(extent, wanted) => {
                member.storage().read_versions_ahead(extent, wanted, token)
            }
        }
    }
}

/// What the request will read from the store, unless it names no blocks.
pub(crate) fn store_read_of(body: &RequestBody) -> Option<StoreRead<'_>> {
    match body {
        RequestBody::Read { run, with_pieces }
        | RequestBody::SparedRead {
            run, with_pieces, ..
        } => Some(StoreRead::Run(*run, *with_pieces)),
        RequestBody::Prepare { version, .. } => Some(StoreRead::Write(version, false)),
        RequestBody::Commit { version, .. } => Some(StoreRead::Write(version, true)),
        RequestBody::Vouch { version, .. } => Some(StoreRead::Run(
            Run {
                first: version.first,
                count: version.digests.len().try_into().ok()?,
            },
            false,
        )),
        RequestBody::Fetch { extent, wanted } => Some(StoreRead::Versions(*extent, wanted)),
        RequestBody::ListVersions { extent, .. } => Some(StoreRead::Run(
            Run {
                first: extent.block(0),
                count: MAX_BLOCKS_IN_EXTENT as u16,
            },
            false,
        )),
        RequestBody::Authorize(_)
        | RequestBody::Scan { .. }
        | RequestBody::ListPending { .. }
        | RequestBody::ListAbandoned { .. }
        | RequestBody::AnnounceIncarnation { .. }
        | RequestBody::ListDigests { .. } => None,
    }
}
