//! Has the votes of commits checked on other threads, before the commits are judged.
//!
//! A commit has ten or more signatures, which take several times as long as all else that the manager does for
//! it. A check decides nothing: it only finds which signatures are good, and the commit is then judged
//! against the state of that moment. So a commit that goes without a check is judged just the same, more slowly.
//!
//! **Invariant.** A host has only a few checks under way, however many links it has or drops, so that it cannot
//! keep the others' waiting. Its further commits go straight to its share of the manager's turns.

use std::collections::HashMap;

use stonework_map::{Credentials, Petition, PublicKey, VolumeId};

use crate::records::Ticket;
use crate::registry::Registry;

/// By [`Ticket::cost`].
const MAX_HOST_COST: usize = 16;

/// Tells a request from the later ones on its link.
pub(crate) type CheckId = u64;

/// One commit on its way through a check.
pub struct VoteCheck {
    pub(crate) id: CheckId,
    pub(crate) ticket: Ticket,
    present: Credentials,
}

impl VoteCheck {
    pub(crate) fn volume(&self) -> VolumeId {
        self.present.volume.id
    }

    /// Does the work, on any thread.
    pub fn run(mut self) -> Self {
        if let Petition::Commit(commit) = &self.ticket.petition {
            for voted in &commit.catalogs {
                if let Some(group) = self.present.group(voted.group) {
                    let vote = commit.vote(self.volume(), voted);
                    self.ticket.votes.check(&voted.votes, &vote, group);
                }
            }
        }
        self
    }
}

/// The state machine's side: the checks that are due or under way.
#[derive(Default)]
pub(crate) struct VoteChecks {
    due: Vec<VoteCheck>,
    costs: HashMap<PublicKey, usize>,
    last_id: CheckId,
}

impl VoteChecks {
    /// Whether this is a commit that may well be valid, from a host that has few checks under way.
    pub(crate) fn takes(&self, registry: &Registry, volume: VolumeId, ticket: &Ticket) -> bool {
        let (Petition::Commit(commit), volume) = (&ticket.petition, registry.volume(volume)) else {
            return false;
        };
        (1..=volume.shares.len()).contains(&commit.catalogs.len())
            && commit.after == volume.view.commit
            && volume.is_used_by(&ticket.key)
            && self
                .costs
                .get(&ticket.key)
                .is_none_or(|&it| it < MAX_HOST_COST)
    }

    pub(crate) fn begin(&mut self, present: Credentials, ticket: Ticket) -> CheckId {
        *self.costs.entry(ticket.key).or_default() += ticket.cost();
        self.last_id += 1;
        let id = self.last_id;
        self.due.push(VoteCheck {
            id,
            ticket,
            present,
        });
        id
    }

    pub(crate) fn take_due(&mut self) -> Vec<VoteCheck> {
        std::mem::take(&mut self.due)
    }

    pub(crate) fn end(&mut self, VoteCheck { ticket, .. }: &VoteCheck) {
        let cost = self.costs.remove(&ticket.key).expect("the check has begun");
        if cost > ticket.cost() {
            self.costs.insert(ticket.key, cost - ticket.cost());
        }
    }
}
