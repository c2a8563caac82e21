//! What a server and the manager tell each other.
//!
//! A server loops: it sends a [`HeartbeatReport`], applies the [`ManagerCommands`] that come back,
//! and reports again at once. The manager sets the pace, by holding its response for about a second
//! unless it has something new to say, or is waiting for something from the server.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{DiskId, Group, GroupId, ServerId, Signed, Volume, VolumeId};
use stonework_protocol::Accusation;
use stonework_protocol::member::{Counters, GroupStatus};

use crate::{RecordId, RecordPage, RevisionProof, Revocation, SignedRecord};

/// How far a server has read the records that concern it. A process starts with the default, and is
/// sent them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// Names one delta stream, which begins with all of the server's records.
    pub stream: u64,
    /// The last page of that stream that has arrived.
    pub position: u64,
    /// The server has had every record up to this revision, so a later manager need not send it the
    /// deletions again.
    pub received_through: u64,
}

/// How full a server's disk is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// What the store takes up.
    pub used_bytes: u64,
    /// How much the store could still grow by.
    pub free_bytes: u64,
    /// How much data the store can hold in all, before it refuses new blocks.
    pub data_capacity_bytes: u64,
    /// Whether the store refuses new blocks. Overwrites go on.
    pub full: bool,
}

impl Usage {
    /// Whether less than a fifth is free. A disk at its limit goes in and out of `full` between two
    /// reports, as its store frees space, so this is the sign that lasts.
    pub fn is_nearly_full(&self) -> bool {
        self.free_bytes < self.used_bytes / 4
    }
}

/// How far the latest scrub that was ordered has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScrubProgress {
    /// The [`ManagerCommands::scrub`] that the server is carrying out, or 0 if this process has had
    /// none.
    pub number: u64,
    /// How far the scrub has come, in thousandths.
    pub progress_permille: u16,
    /// Whether the scrub has read everything.
    pub finished: bool,
    /// The pieces and records that the scrub found damaged.
    pub damaged: u64,
}

/// A server's word that it holds abandoned versions of a volume, which only a rewrite of their
/// blocks can remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Garbage {
    /// The volume.
    pub volume: VolumeId,
    /// The group in which the server holds the abandoned versions.
    pub group: GroupId,
    /// The abandoned versions will soon leave the volume no room for writes at this server.
    pub is_near_cap: bool,
}

impl Garbage {
    /// The most entries that the manager reads from one report.
    pub const MAX_REPORTED: usize = 1024;
}

/// A server's word on itself, as of now.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeartbeatReport {
    /// The cursor of the last commands that this process applied.
    pub cursor: Cursor,
    /// A power cut would undo no record up to this revision. It follows the cursor's
    /// `received_through` as the store syncs.
    pub durable_through: u64,
    /// The deletions that the store has not yet synced, and that a power cut would not undo all the
    /// same, each with its revision.
    pub saved_deletions: Vec<(VolumeId, u64)>,
    /// The revision of the newest revocation, if the server has all of them on its disk, or else 0.
    pub revoked_through: u64,
    /// The `host:port` at which others reach the server.
    pub address: String,
    /// The id of the server's store, which changes when the disk is wiped or swapped.
    pub disk: DiskId,
    /// How full the store is.
    pub usage: Usage,
    /// About how much data the server holds for each group.
    pub shard_bytes: Vec<(GroupId, u64)>,
    /// The server's state in each group that it is a member of, and in each in which it is a source
    /// whose handover is overdue.
    pub groups: Vec<GroupStatus>,
    /// The server's counts of versions, rebuilt pieces and damage.
    pub counters: Counters,
    /// The server's abandoned versions, the most pressing first.
    pub garbage: Vec<Garbage>,
    /// How far the server's scrub has come.
    pub scrub: ScrubProgress,
    /// The accusations made since the last report. The manager reads
    /// [`MAX_ACCUSATIONS`](crate::message::MAX_ACCUSATIONS).
    pub accusations: Vec<Accusation>,
    /// The server's highest [`RevisionProof`], and its newest group, volume and revocation. From
    /// these the manager can tell that its own state is out of date. A few records that the server
    /// has [withheld](stonework_protocol::member::Withheld) may follow.
    pub newest: Vec<SignedRecord>,
    /// The server's answer to [`ManagerCommands::recovery_cursor`].
    pub record_page: Option<RecordPage>,
}

/// The manager's response to a [`HeartbeatReport`]. Applying it twice does no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManagerCommands {
    /// The server's id.
    pub server: ServerId,
    /// The cursor to send in the next report.
    pub cursor: Cursor,
    /// The group records that have changed, including those of groups that the server has left.
    /// Apply them before the volumes.
    pub groups: Vec<Signed<Group>>,
    /// The volume records that have changed, including those of deleted volumes.
    pub volumes: Vec<Signed<Volume>>,
    /// The revocations that have not yet been sent on this link, for the server to keep.
    pub revocations: Vec<Signed<Revocation>>,
    /// The number of a sync check, for `Member::check` if it is above the last that this process
    /// passed on. It never falls.
    pub sync_check: u64,
    /// A scrub to run now at full speed, unless this process has already begun the one of that
    /// number.
    pub scrub: Option<u64>,
    /// The throttle on rebuilding; `None` for no limit.
    pub rebuild_bytes_per_second: Option<u64>,
    /// For the server to keep on its disk, and to show in every report, unless it has a higher one.
    pub revision_proof: Option<Signed<RevisionProof>>,
    /// The manager is recovering, and wants the records after this one.
    pub recovery_cursor: Option<RecordId>,
    /// Until it hears otherwise, or the link ends, the server must take records from nobody but the manager, so that
    /// what it has shown stays all that it has.
    pub is_recovering: bool,
}
