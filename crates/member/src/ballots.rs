//! A member's answers to the manager's [ballots](Ballot), by which a group's records are kept from forking.
//!
//! A ballot comes with the orders, and its answer goes with the reports. The manager repeats a ballot until it has
//! the answer. So only the answers to the last orders are kept, and none is stored.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use stonework_map::{Ballot, GroupId, VerifiedBallot};
use stonework_mutant::mutant;

use crate::host::Host;

struct Answer {
    ballot: Ballot,
    is_durable: Rc<Cell<bool>>,
}

#[derive(Default)]
pub struct Ballots(RefCell<BTreeMap<GroupId, Answer>>);

impl Ballots {
    /// Takes all the ballots of one order. The caller has taken their records.
    pub fn handle(&self, host: &Host, questions: Vec<VerifiedBallot>) {
        let mut earlier = self.0.take();
        for question in questions {
            let id = question.record.id;
            let Some(ballot) = answer(host, question) else {
                continue;
            };
            let same = earlier.remove(&id).filter(|it| it.ballot == ballot);
            let answer = same.unwrap_or_else(|| once_durable(host, ballot));
            self.0.borrow_mut().insert(id, answer);
        }
    }

    /// The answers that no crash can take back.
    pub fn durable(&self) -> Vec<Ballot> {
        let answers = self.0.borrow();
        let durable = answers.values().filter(|it| it.is_durable.get());
        durable.map(|it| it.ballot.clone()).collect()
    }
}

/// `None` if the term is past, or is another process's.
fn answer(host: &Host, question: VerifiedBallot) -> Option<Ballot> {
    let VerifiedBallot { term, process, .. } = question;
    let id = question.record.id;
    if !mutant!(ballots_promise_nothing) && !host.standing.promise_to(process, term, None) {
        return None;
    }
    if let Some(proposal) = question.proposal {
        host.records.offer_group_proposal(proposal);
    }
    Some(Ballot {
        term,
        process,
        record: host.records.group(id)?.signed().clone(),
        proposal: host.records.group_proposal(id),
    })
}

fn once_durable(host: &Host, ballot: Ballot) -> Answer {
    let is_durable = Rc::new(Cell::new(mutant!(ballots_unsynced)));
    let (durable, flag) = (host.storage.sync(), is_durable.clone());
    let note = async move {
        durable.await;
        flag.set(true);
    };
    host.context.spawn(note).detach();
    Answer { ballot, is_durable }
}
