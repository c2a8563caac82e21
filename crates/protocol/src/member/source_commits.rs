//! Making sure, after a restart, that no source is alone with a version that it has committed.
//!
//! **The problem.** A source lists only its pending versions, so a close does not hear of one that
//! only sources have committed. It counts on that version's other holders to list it, and a server
//! that has restarted may have been one of those. Its peers' `confirmation` covers only what members
//! have committed. Beside more than f sources they give none. But where m is 4f, even one source
//! is too many, together with f members that go unheard, f liars and f later faults.
//!
//! **The rule.** In such a group, a member whose peers have confirmed its restart goes through the
//! extents of each source that is not dormant. It is in sync only when it has itself committed each
//! of their committed versions, or a higher one. It finishes those that it has not, by commit repairs.
//!
//! **The invariant.** No correct source that can help to finish a write has committed one on the
//! strength of a piece that this member has lost.

use stonework_map::{Group, ServerId};
use stonework_mutant::mutant;

use super::commit_repair::CommitRepairs;
use super::context::MemberContext;
use super::membership::Membership;
use super::source_walk::SourceWalk;
use crate::IncarnationNotice;
use crate::storage::Storage;
use crate::wire::ResponseBody;

/// The sources whose lone commits a close could miss. Beside this server's own fault, f − 1 peers may
/// hide such a commit as they confirm its start, and be sources by the time of the close.
fn doubtful_sources(group: &Group) -> impl Iterator<Item = ServerId> {
    let hiders = group.code.faults() - 1;
    mutant!(liars_become_no_sources => let hiders = 0);
    let unheard = group.code.faults() + group.active_sources() + hiders;
    let is_doubtful = !group.code.rules_out_write(unheard) && !mutant!(restarts_ignore_sources);
    let sources = group.sources.iter().map(|shard| shard.endpoint.server);
    sources.filter(move |source| is_doubtful && !group.dormant_sources.contains(source))
}

/// The comparisons of one incarnation.
#[derive(Default)]
pub(super) struct SourceCommits {
    /// Those that have yet to end, once all peers have confirmed the incarnation. A server that
    /// becomes a source later has been one of those peers.
    walks: Option<Vec<SourceWalk>>,
}

impl SourceCommits {
    /// Whether a restart that the peers have confirmed still waits for a source.
    pub fn is_awaited(&self, group: &Group) -> bool {
        match &self.walks {
            Some(walks) => !walks.is_empty(),
            None => doubtful_sources(group).next().is_some(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.walks.as_ref().is_some_and(|walks| !walks.is_empty())
    }

    pub fn tick(&mut self) {
        self.walks.iter_mut().flatten().for_each(SourceWalk::tick);
    }

    /// Begins or goes on. The peers must have confirmed the `notice`.
    pub fn work<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) {
        let doubtful = || doubtful_sources(&membership.group);
        let walks = (self.walks).get_or_insert_with(|| doubtful().map(SourceWalk::new).collect());
        walks.retain(|walk| !walk.has_ended() && doubtful().any(|it| it == walk.source));
        for walk in walks {
            walk.work(context, membership, notice);
        }
    }

    /// Whether a response is to a request that is awaited.
    pub fn owns(&self, from: ServerId, task: u64) -> bool {
        let mut walks = self.walks.iter().flatten();
        walks.any(|walk| walk.owns(from, task))
    }

    /// Takes a source's response, and begins to finish each version that the member has not reached.
    pub fn handle_response<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        repairs: &mut CommitRepairs,
        from: ServerId,
        response: ResponseBody,
    ) {
        let mut walks = self.walks.iter_mut().flatten();
        let Some(walk) = walks.find(|walk| walk.source == from) else {
            return;
        };
        walk.handle_response(context, membership, response, |context, extent, listing| {
            let mut has_reached_all = true;
            for index in listing.mentioned().iter() {
                let block = extent.block(index);
                let own = context.version_table.record(block);
                let Some((own, theirs)) = own.zip(listing.committed(index)) else {
                    return false;
                };
                if own.committed.version < theirs.version {
                    repairs.begin(context, membership, block, theirs, from);
                    has_reached_all = false;
                }
            }
            has_reached_all
        });
    }
}
