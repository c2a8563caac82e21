//! Finding out that this member has made the source that it replaced dispensable.
//!
//! **The problem.** If a member dies during a move, the source may be the only server that can take
//! its shard, and must delete its own pieces for that. The handover shows that no version needs them,
//! but takes m+f members. Beside a liar the group would wait for ever, where without the move it had
//! a spare server.
//!
//! **The rule.** After a sync check has been ordered, the successor goes through the extents of its
//! source, one at a time. It has *superseded* the source when, for every version that the source
//! holds, committed or pending, it holds that version too or has committed a higher one. It then
//! says so to the manager.
//!
//! **The invariant.** A source takes no writes. So if both servers are correct, no version that
//! matters has fewer pieces without a superseded source than it had before the move.

use std::collections::VecDeque;

use stonework_map::{ExtentId, ServerId};
use stonework_mutant::mutant;

use super::context::MemberContext;
use super::listing::CheckedListing;
use super::membership::Membership;
use crate::storage::{Sequence, Storage};
use crate::wire::{DigestEntry, DigestKey, Listing, PAGE_ENTRIES, RequestBody};
use crate::{IncarnationNotice, Version};

/// The pause before a request is sent again, because it got no response or one that is not enough.
const RETRY_TICKS: u32 = 5;
/// What one extent costs the rebuild throttle.
const BYTES_PER_EXTENT: usize = 24 << 10;

/// A comparison with the source that is under way.
struct Comparison {
    source: ServerId,
    /// That of the request that awaits its response.
    task: Option<u64>,
    ticks: u32,
    /// What is left of the source's last page of extents.
    extents: VecDeque<ExtentId>,
    /// Where its next page begins, unless that was the last.
    next_page: Option<DigestKey>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Comparing(Comparison),
    /// The member has superseded the source once this change is durable.
    Done(Sequence),
}

#[derive(Default)]
pub(super) struct Succession {
    stage: Stage,
}

impl Succession {
    /// Begins, if the member has only just replaced the group's one source.
    pub fn begin(&mut self, membership: &Membership) {
        let group = &membership.group;
        let is_only_move = group.sources.len() == 1 && membership.own_shard().since == group.epoch;
        if let (Stage::Idle, Some(source)) = (&self.stage, membership.predecessor())
            && is_only_move
        {
            self.stage = Stage::Comparing(Comparison {
                source,
                task: None,
                ticks: 0,
                extents: VecDeque::new(),
                next_page: Some(DigestKey::default()),
            });
        }
    }

    /// Forgets what was compared, because the member has lost data or the move is over.
    pub fn start_over(&mut self, membership: &Membership) {
        if !matches!(std::mem::take(&mut self.stage), Stage::Idle) {
            self.begin(membership);
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Comparing(_))
    }

    pub fn is_done(&self, storage: &impl Storage) -> bool {
        matches!(self.stage, Stage::Done(change) if change <= storage.durable())
    }

    /// Whether a response is to the request that is awaited.
    pub fn owns(&self, from: ServerId, task: u64) -> bool {
        matches!(&self.stage, Stage::Comparing(it) if (it.source, it.task) == (from, Some(task)))
    }

    pub fn tick(&mut self) {
        if let Stage::Comparing(comparison) = &mut self.stage {
            comparison.ticks = comparison.ticks.saturating_add(1);
        }
    }

    /// Sends the next request, or the last one again, if that is due.
    pub fn work<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) {
        let Stage::Comparing(comparison) = &mut self.stage else {
            return;
        };
        if comparison.task.is_some() && comparison.ticks < RETRY_TICKS || context.is_throttled() {
            return;
        }

        let request = match (comparison.extents.front(), comparison.next_page) {
            (Some(&extent), _) if !context.version_table.storage.is_resident(extent) => return,
            (Some(&extent), _) => RequestBody::ListVersions { notice, extent },
            (None, Some(from)) => RequestBody::ListDigests {
                notice,
                from,
                is_routine: false,
            },
            (None, None) => {
                self.stage = Stage::Done(context.version_table.storage.written());
                return;
            }
        };
        context.charge_for_rebuild(BYTES_PER_EXTENT);
        let task = *(comparison.task).get_or_insert_with(|| context.new_task(membership.id()));
        comparison.ticks = 0;
        membership.send(context, comparison.source, task, request);
    }

    /// Takes a page of the source's extents.
    pub fn handle_page(&mut self, entries: &[DigestEntry]) {
        let Stage::Comparing(comparison) = &mut self.stage else {
            return;
        };
        if !comparison.extents.is_empty() {
            return;
        }
        let extent = |entry: &DigestEntry| match entry {
            DigestEntry::Extent { extent, .. } => Some(*extent),
            DigestEntry::Volume(_) => None,
        };
        let page = entries.iter().take(PAGE_ENTRIES);
        comparison.extents = page.filter_map(extent).collect();
        // The next page begins with this one's last entry, which is merely compared twice.
        comparison.next_page = entries.get(PAGE_ENTRIES - 1).map(DigestEntry::key);
        comparison.task = None;
    }

    /// Goes on to the next extent, if the member has superseded all that is in the source's listing.
    pub fn handle_listing<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        listing: Listing,
    ) {
        let Stage::Comparing(comparison) = &mut self.stage else {
            return;
        };
        let Some(&extent) = comparison.extents.front() else {
            return;
        };
        let is_deleted =
            (context.volumes.get(&extent.volume)).is_some_and(|volume| volume.is_discarded());
        let blocks = context.blocks_in(extent, membership.id());
        let is_superseded = is_deleted
            || CheckedListing::new(listing, blocks)
                .is_some_and(|listing| has_superseded(context, extent, &listing));
        if is_superseded {
            comparison.extents.pop_front();
            comparison.task = None;
        }
    }
}

fn has_superseded<S: Storage>(
    context: &mut MemberContext<S>,
    extent: ExtentId,
    listing: &CheckedListing,
) -> bool {
    let version_table = &mut context.version_table;
    let mut covers = |index: u16, version: &Version| {
        let block = extent.block(index);
        version_table.record(block).is_some_and(|record| {
            match version.cmp(&record.committed.version) {
                std::cmp::Ordering::Less => true,
                std::cmp::Ordering::Equal => record.held,
                std::cmp::Ordering::Greater => version_table.pending.contains(block, version),
            }
        })
    };

    // The source says nothing of a block that it has lost, or of which it has too much to list.
    let mut committed = listing
        .mentioned()
        .iter()
        .map(|index| (index, listing.committed(index)));
    committed.all(|(index, theirs)| theirs.is_some_and(|theirs| covers(index, &theirs.version)))
        && (mutant!(succession_ignores_pending)
            || listing
                .pending()
                .all(|(index, version)| version.is_placeholder() || covers(index, version)))
}
