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

use stonework_map::{ExtentId, ServerId};
use stonework_mutant::mutant;

use super::context::MemberContext;
use super::listing::CheckedListing;
use super::membership::Membership;
use super::source_walk::SourceWalk;
use crate::storage::{Sequence, Storage};
use crate::wire::ResponseBody;
use crate::{IncarnationNotice, Version};

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Comparing(SourceWalk),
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
            self.stage = Stage::Comparing(SourceWalk::new(source));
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
        matches!(&self.stage, Stage::Comparing(walk) if walk.owns(from, task))
    }

    pub fn tick(&mut self) {
        if let Stage::Comparing(walk) = &mut self.stage {
            walk.tick();
        }
    }

    /// Sends the next request, or the last one again, if that is due.
    pub fn work<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) {
        match &mut self.stage {
            Stage::Comparing(walk) if walk.has_ended() => {
                self.stage = Stage::Done(context.version_table.storage.written())
            }
            Stage::Comparing(walk) => walk.work(context, membership, notice),
            _ => {}
        }
    }

    /// Goes on to the next extent, if the member has superseded all that is in the source's listing.
    pub fn handle_response<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        response: ResponseBody,
    ) {
        if let Stage::Comparing(walk) = &mut self.stage {
            walk.handle_response(context, membership, response, has_superseded);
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
