//! How a group's records survive the loss of the manager's database.
//!
//! **Problem.** A lost manager may have signed a record that only a holder has. If its successor signed another,
//! the holder would count the receipt of a joiner that no closer knows.
//!
//! **Rule.** Each record is decided by Paxos among the members of the record before it. The manager first has m of
//! them promise its term. It then proposes the record of the highest term that any has shown, or else its own, and
//! signs that once m have stored it.
//!
//! Two sets of m among n = m + 2f share at least 2f members, since every code has m ≥ 4f. So one of those is
//! correct. It has either shown the earlier proposal or refused it, and a liar cannot forge one.

use std::collections::BTreeSet;

use stonework_map::{Ballot, Group, GroupProposal, ServerId, Signed, Term, Verified};
use stonework_mutant::mutant;

/// One term's attempt at the record that follows one revision of a group. The caller judges when enough members
/// have answered, and must make no second attempt in that term.
#[derive(Debug)]
pub struct GroupChange {
    stage: Stage,
    /// The servers that have done what this stage asks.
    answered: BTreeSet<ServerId>,
}

#[derive(Debug)]
enum Stage {
    Asking {
        wish: Group,
        found: Option<Verified<GroupProposal>>,
    },
    Proposing(Verified<GroupProposal>),
}

impl GroupChange {
    /// The manager wants this record, unless an earlier one may have signed another.
    pub fn new(wish: Group) -> Self {
        Self {
            stage: Stage::Asking { wish, found: None },
            answered: BTreeSet::new(),
        }
    }

    /// The record that is to follow, as far as is known by now.
    pub fn next(&self) -> &Group {
        match &self.stage {
            Stage::Asking { wish, found } => found.as_ref().map_or(wish, |it| &it.group),
            Stage::Proposing(proposal) => &proposal.group,
        }
    }

    /// What the members are asked to store, once they have promised.
    pub fn proposal(&self) -> Option<&Signed<GroupProposal>> {
        match &self.stage {
            Stage::Asking { .. } => None,
            Stage::Proposing(proposal) => Some(proposal.signed()),
        }
    }

    /// Whether the server has done what the present stage asks.
    pub fn has_answered(&self, server: ServerId) -> bool {
        self.answered.contains(&server)
    }

    /// Whether a proposal of this term would take the place of the next record.
    pub fn would_prefer(&self, term: Term) -> bool {
        let is_better = |it: &Verified<GroupProposal>| match mutant!(lowest_group_proposal) {
            true => term < it.term,
            false => term > it.term,
        };
        matches!(&self.stage, Stage::Asking { found, .. } if found.as_ref().is_none_or(is_better))
    }

    /// Takes a proposal for this very change, whoever has shown it.
    pub fn handle_found(&mut self, proposal: Verified<GroupProposal>) {
        if self.would_prefer(proposal.term)
            && let Stage::Asking { found, .. } = &mut self.stage
        {
            *found = Some(proposal);
        }
    }

    /// Takes an answer to this term and process, with the record that the change follows. Its proposal must have
    /// been [handled](Self::handle_found). Returns whether it counts, and has not before.
    pub fn handle_answer(&mut self, server: ServerId, answer: &Ballot) -> bool {
        let has_stored = |own| answer.proposal.as_ref() == Some(own) || mutant!(promises_store);
        self.proposal().is_none_or(has_stored) && self.answered.insert(server)
    }

    /// The caller knows that nobody has signed the record that was found.
    pub fn pass_over_found(&mut self) {
        if let Stage::Asking { found, .. } = &mut self.stage {
            *found = None;
        }
    }

    /// Enough members have promised, so they are asked to store this proposal of [the next record](Self::next).
    pub fn propose(&mut self, proposal: Verified<GroupProposal>) {
        assert!(self.proposal().is_none() && proposal.group == *self.next());
        self.stage = Stage::Proposing(proposal);
        self.answered.clear();
    }
}
