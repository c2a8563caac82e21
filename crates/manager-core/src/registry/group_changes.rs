//! The groups' records that have been decided on, and wait for the members' [ballots](stonework_ledger::GroupChange).
//!
//! A group has one such change at a time, and its joiner's space is set aside meanwhile. Nothing here is stored.
//! Members show their proposals in every report, so the next manager finishes what this one has begun.

use std::collections::{BTreeMap, BTreeSet};

use stonework_ledger::GroupChange;
use stonework_map::{BadRecord, Ballot, Group, GroupId, GroupProposal, ServerId, Signed};
use stonework_mutant::mutant;

use super::{Event, Registry, members};

#[derive(Default)]
pub(super) struct GroupChanges {
    changes: BTreeMap<GroupId, GroupChange>,
    /// The members of each change's next record, since the quotas often ask for a server's.
    seats: BTreeSet<(ServerId, GroupId)>,
}

impl GroupChanges {
    fn insert(&mut self, change: GroupChange) {
        let next = change.next();
        self.seats.extend(members(next).map(|it| (it, next.id)));
        self.changes.insert(next.id, change);
    }

    pub(super) fn remove(&mut self, id: GroupId) -> Option<GroupChange> {
        let change = self.changes.remove(&id)?;
        members(change.next()).for_each(|it| _ = self.seats.remove(&(it, id)));
        Some(change)
    }

    fn edit(&mut self, id: GroupId, edit: impl FnOnce(&mut GroupChange)) {
        let mut change = self.remove(id).expect("the group has a change");
        edit(&mut change);
        self.insert(change);
    }
}

impl Registry {
    pub(crate) fn change_of(&self, id: GroupId) -> Option<&GroupChange> {
        self.group_changes.changes.get(&id)
    }

    pub(crate) fn is_changing(&self, id: GroupId) -> bool {
        self.change_of(id).is_some()
    }

    /// The groups whose changes can go on. A frozen group's must wait, since its members may have left long ago.
    pub(crate) fn changing_groups(&self) -> impl Iterator<Item = GroupId> {
        let ids = self.group_changes.changes.keys().copied();
        ids.filter(|&id| self.may_change(id))
    }

    pub(crate) fn may_change(&self, id: GroupId) -> bool {
        self.is_current() && !self.is_frozen(id)
    }

    /// Whether a member is being replaced, or is about to be.
    pub(crate) fn is_moving(&self, group: &Group) -> bool {
        group.former.is_some()
            || (self.change_of(group.id)).is_some_and(|it| it.next().epoch > group.epoch)
    }

    /// Whether the group may get another code.
    pub(crate) fn is_narrowing(&self, group: &Group) -> bool {
        (self.change_of(group.id)).is_some_and(|it| it.next().code != group.code)
    }

    /// The member that the group's change replaces, and the registered server that takes its seat.
    pub(crate) fn coming_move(&self, id: GroupId) -> Option<(ServerId, ServerId)> {
        let (group, next) = (self.group(id), self.change_of(id)?.next());
        let is_move = self.may_change(id) && next.code == group.code;
        let mut pairs = members(group).zip(members(next)).filter(|_| is_move);
        pairs.find(|(leaver, joiner)| leaver != joiner && self.servers.contains_key(joiner))
    }

    /// The server that the group's change adds to its sources.
    pub(crate) fn newcomer(&self, id: GroupId) -> Option<ServerId> {
        let (_, joiner) = self.coming_move(id)?;
        mutant!(newcomers_take_no_space => return None);
        super::sources(self.group(id))
            .all(|it| it != joiner)
            .then_some(joiner)
    }

    /// The members that take the group's new segments, now or after its change.
    pub(crate) fn members_to_be(&self, id: GroupId) -> impl Iterator<Item = ServerId> {
        members(self.group(id)).chain(self.newcomer(id))
    }

    /// The groups whose [newcomer](Self::newcomer) the server is.
    pub(crate) fn coming_groups(&self, server: ServerId) -> impl Iterator<Item = &Group> {
        let own = (server, GroupId(0))..=(server, GroupId(u32::MAX));
        let ids = self.group_changes.seats.range(own).map(|it| it.1);
        (ids.filter(move |&id| self.newcomer(id) == Some(server))).map(|id| self.group(id))
    }

    /// Begins a change. The caller gives the record the revision after the present one.
    pub(super) fn want_group(&mut self, mut wish: Group) {
        assert!(!self.is_changing(wish.id));
        // A lost manager of an earlier release may have signed the next few revisions, with no proposal.
        wish.revision = wish.revision.max(self.meta.resumed_at);
        let id = wish.id;
        self.group_changes.insert(GroupChange::new(wish));
        self.ask_members(id);
    }

    fn ask_members(&mut self, id: GroupId) {
        (self.events).extend(members(self.state.group(id)).map(Event::BallotsChanged));
    }

    /// The ballots that the server has yet to answer.
    pub(crate) fn ballots_for(&self, server: ServerId) -> Vec<Ballot> {
        let ballot = |group: &Group| {
            let change = self.change_of(group.id)?;
            (self.may_change(group.id) && !change.has_answered(server)).then(|| Ballot {
                term: self.meta.term,
                process: self.process,
                record: self.groups[&group.id].signed().clone(),
                proposal: change.proposal().cloned(),
            })
        };
        if self.group_changes.changes.is_empty() {
            return Vec::new();
        }
        let ballots = self.shards_of(server).filter_map(ballot);
        ballots.take(Ballot::PAGE).collect()
    }

    /// Takes a proposal that a server has shown. If it follows the state's record, it may have been signed.
    pub(crate) fn find_group_proposal(
        &mut self,
        shown: &Signed<GroupProposal>,
    ) -> Result<(), BadRecord> {
        let (claim, id) = (shown.claim(), shown.claim().group.id);
        let Some(known) = self.groups.get(&id).filter(|it| it.revision == claim.after) else {
            return Ok(());
        };
        mutant!(ignores_group_proposals => return Ok(()));
        if (self.change_of(id)).is_some_and(|it| !it.would_prefer(claim.term)) {
            return Ok(());
        }

        let proposal = shown.clone().verify(&self.meta.manager)?;
        if !self.is_changing(id) {
            self.want_group(Group {
                revision: known.revision + 1,
                ..self.group(id).clone()
            });
        }
        (self.group_changes).edit(id, |it| it.handle_found(proposal));
        Ok(())
    }

    /// Takes a server's answer, whose proposal has been [found](Self::find_group_proposal). Returns whether it
    /// counts, and has not before.
    pub(crate) fn count_ballot(&mut self, server: ServerId, answer: &Ballot) -> bool {
        let record = answer.record.claim();
        let is_own = (answer.term, answer.process) == (self.meta.term, self.process);
        let change = self.group_changes.changes.get_mut(&record.id);
        let counts = change.is_some_and(|change| {
            (is_own || mutant!(counts_others_ballots))
                && record.revision == self.state.group(record.id).revision
                && change.handle_answer(server, answer)
        });
        // The server may be owed more ballots than a page.
        self.events
            .extend(counts.then_some(Event::BallotsChanged(server)));
        counts
    }

    pub(crate) fn pass_over_group_proposal(&mut self, id: GroupId) {
        self.group_changes.edit(id, GroupChange::pass_over_found);
    }

    /// Enough members have promised this term.
    pub(crate) fn propose_group(&mut self, id: GroupId) {
        let proposal = self.sign(GroupProposal {
            term: self.meta.term,
            after: self.group(id).revision,
            group: self.group_changes.changes[&id].next().clone(),
        });
        self.group_changes.edit(id, |it| it.propose(proposal));
        self.ask_members(id);
    }

    /// Enough members have stored the proposal.
    pub(crate) fn finish_group_change(&mut self, id: GroupId) {
        assert!(self.may_change(id));
        let record = self.sign(self.group_changes.changes[&id].next().clone());
        self.adopt_strangers(&record);
        self.put_group(record);
    }
}
