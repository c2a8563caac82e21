//! Completing a write whose Commit has reached only a few members.
//!
//! A writer may die in the middle of its second round. The version then rests on a few disks, and
//! each lost disk makes that worse. A member that finds such a version in a resync completes the
//! write as a reader would: it sends Vouch to every member, itself included, and then a Commit with
//! the tags that come back.
//!
//! A repair takes the ordinary path of a Commit, with its secret and its m+f tags. So a liar that
//! proposes a version cannot have anything committed that a writer did not prepare.

use std::collections::BTreeMap;

use stonework_map::{BlockId, Position, ServerId};
use stonework_mutant::mutant;

use super::context::MemberContext;
use super::membership::Membership;
use crate::commit_phase::CommitPhase;
use crate::storage::Storage;
use crate::wire::{Refusal, RequestBody, ResponseBody};
use crate::{Misbehaviour, Positions, Revealed, RunVersion, Suspect};

/// The most repairs at a time on the word of one peer, so that a liar cannot crowd out the others.
const MAX_PER_PEER: usize = 32;
/// The most repairs at a time of the member's own versions.
const MAX_OWN: usize = 256;
const RETRANSMIT_TICKS: u32 = 3;
const TIMEOUT_TICKS: u32 = 24;

struct CommitRepair {
    task: u64,
    phase: CommitPhase,
    /// The server that claims to have committed the version. There is none for a block that is
    /// handed over out of turn: a tenant can ask for any number of those, so no cycle waits for them.
    proposer: Option<ServerId>,
    /// The members that have said that they hold neither the version nor a higher committed one.
    deniers: Positions,
    ticks: u32,
}

impl CommitRepair {
    fn request_vouches<S: Storage>(
        &self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        members: Positions,
    ) {
        let volume = context
            .volumes
            .get(&self.phase.version.first.extent.volume)
            .cloned();
        for peer in (members & membership.others()).iter() {
            membership.push_records(context, membership.server(peer), volume.as_ref());
        }
        membership.broadcast(context, members, self.task, &self.phase.vouch());
    }

    fn is_vouched_for(&self, membership: &Membership) -> bool {
        self.phase.tagged().len() >= membership.code().one_correct_quorum()
    }

    /// A member that cannot vouch says nothing, and so does one that is cut off. Only a Fetch makes
    /// it say that it lacks the version.
    fn request_denials<S: Storage>(&self, context: &mut MemberContext<S>, membership: &Membership) {
        let version = &self.phase.version;
        let wanted = version
            .versions()
            .map(|(block, version)| (block.index, version));
        let fetch = RequestBody::Fetch {
            extent: version.first.extent,
            wanted: wanted.collect(),
        };
        let members = membership.everyone() - self.phase.tagged();
        membership.broadcast(context, members, self.task, &fetch);
    }

    fn send_commits<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
    ) {
        while let Some((member, commit)) = self.phase.poll_commit() {
            membership.send(context, membership.server(member), self.task, commit);
        }
    }
}

/// The commit repairs that are running in one group, by their tasks.
#[derive(Default)]
pub(super) struct CommitRepairs(BTreeMap<u64, CommitRepair>);

impl CommitRepairs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_proposed_by(&self, proposer: ServerId) -> usize {
        self.count(Some(proposer))
    }

    fn count(&self, proposer: Option<ServerId>) -> usize {
        self.0
            .values()
            .filter(|repair| repair.proposer == proposer)
            .count()
    }

    /// Begins to repair a version that `proposer` claims to have committed. Returns false if that
    /// repair is running already, if the proposer has too many, or if the version's secret is
    /// forged.
    pub fn begin<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        block: BlockId,
        revealed: &Revealed,
        proposer: ServerId,
    ) -> bool {
        let limit = if proposer == membership.own_server() {
            MAX_OWN
        } else {
            MAX_PER_PEER
        };
        if self.count_proposed_by(proposer) >= limit || self.is_running(block, revealed) {
            return false;
        }
        if !revealed.is_genuine() {
            context.accuse(Suspect::Server(proposer), Misbehaviour::Forgery);
            return false;
        }

        self.start(context, membership, block, revealed, Some(proposer));
        true
    }

    /// Begins to repair the member's `own` version of a block, because a request for tags waits for
    /// its handover.
    pub fn begin_out_of_turn<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        block: BlockId,
        own: &Revealed,
    ) {
        if self.count(None) < MAX_OWN && !self.is_running(block, own) {
            self.start(context, membership, block, own, None);
        }
    }

    fn is_running(&self, block: BlockId, revealed: &Revealed) -> bool {
        let version = RunVersion::single(block, &revealed.version);
        self.0
            .values()
            .any(|repair| repair.phase.version == version)
    }

    fn start<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        block: BlockId,
        revealed: &Revealed,
        proposer: Option<ServerId>,
    ) {
        let version = RunVersion::single(block, &revealed.version);
        let repair = CommitRepair {
            task: context.new_task(membership.id()),
            phase: CommitPhase::new(membership.code(), version, revealed.secret),
            proposer,
            deniers: Positions::default(),
            ticks: 0,
        };
        repair.request_vouches(context, membership, membership.everyone());
        self.0.insert(repair.task, repair);
    }

    /// Returns the repair's block, if the response completes it.
    pub fn handle_response<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        from: Position,
        task: u64,
        response: ResponseBody,
    ) -> Option<BlockId> {
        let repair = self.0.get_mut(&task)?;
        match response {
            ResponseBody::Tags {
                start,
                macs,
                incarnations,
                ..
            } => _ = repair.phase.handle_tags(from, start, macs, incarnations),
            ResponseBody::Committed { incarnations } => {
                repair.phase.handle_acknowledgement(from, incarnations)
            }
            ResponseBody::Refused(Refusal::TooFewTags { forged, outdated }) => {
                _ = repair.phase.handle_refusal(from, forged, outdated)
            }
            ResponseBody::Fetched { found, .. }
                if found
                    .iter()
                    .all(|found| found.piece_bytes.is_none() && !found.reached) =>
            {
                repair.deniers.insert(from);
            }
            _ => {}
        }
        repair.send_commits(context, membership);

        let phase = &repair.phase;
        if phase.is_durable()
            && phase.is_complete()
            && phase.acknowledged().contains(membership.position)
        {
            return self.0.remove(&task).map(|it| it.phase.version.first);
        }
        None
    }

    /// Retransmits requests, and gives up the repairs that have taken too long. Returns whether it
    /// gave up one of the member's own versions.
    #[must_use]
    pub fn tick<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
    ) -> bool {
        let mut gave_up_own = false;
        self.0.retain(|_, repair| {
            repair.ticks += 1;
            if repair.ticks >= TIMEOUT_TICKS {
                if repair.proposer == Some(membership.own_server()) {
                    gave_up_own = true;
                } else if let Some(proposer) = repair.proposer
                    && !repair.is_vouched_for(membership)
                    && membership.group.sources.is_empty()
                    && membership.group.position_of(proposer).is_some()
                    && (repair.deniers.len() >= membership.code().decision_quorum()
                        || mutant!(silence_denies))
                {
                    // A version that a correct member has committed is held by m+f members, and any
                    // m members include a correct one of those. But in a move they may be sources by now.
                    context.accuse(Suspect::Server(proposer), Misbehaviour::Invented);
                }
                return false;
            }

            if repair.ticks == TIMEOUT_TICKS / 2 && !repair.is_vouched_for(membership) {
                repair.request_denials(context, membership);
            }
            if repair.ticks.is_multiple_of(RETRANSMIT_TICKS) {
                repair.request_vouches(context, membership, repair.phase.lacking());
                repair.phase.retransmit(membership.everyone());
                repair.send_commits(context, membership);
            }
            true
        });
        gave_up_own
    }
}
