//! Records, proposals and promises.

use bytes::Bytes;
use stonework_map::{Incarnation, LogId, Misbehaviour, Proposal, Signed, Start, Term};
use stonework_wire::{Body, Refusal, Reply};

use crate::rig::*;

/// A proposal to fence the log.
fn proposal(rig: &Rig, term: u64) -> Body {
    let mut volume = rig.volume.clone();
    (volume.revision, volume.log.is_fenced) = (volume.revision + 1, true);
    let term = Term(term);
    Body::Propose(Box::new(sign(Proposal { term, volume }).signed().clone()))
}

fn term_of_the_kept_proposal(rig: &mut Rig, term: u64) -> Option<u64> {
    let promised = rig.ask(
        0,
        MANAGER,
        Body::Promise {
            term: Term(term),
            to: Incarnation(1),
        },
    );
    let Ok(Reply::Newest {
        volume, proposal, ..
    }) = promised
    else {
        panic!("no promise");
    };
    assert_eq!(*volume.claim(), rig.volume);
    proposal.map(|proposal| proposal.claim().term.0)
}

#[test]
fn a_proposal_is_kept_for_a_restored_manager_and_not_acted_on() {
    let mut rig = Rig::new();
    for term in [3, 2] {
        assert_eq!(rig.ask(0, MANAGER, proposal(&rig, term)), Ok(Reply::Done));
    }
    let confirmed = rig.ask(0, HOLDER, Body::Confirm { log: LogId(1) });
    assert_eq!(confirmed, Ok(Reply::Done));

    rig.restart(0);
    assert_eq!(term_of_the_kept_proposal(&mut rig, 5), Some(3));
    rig.restart(0);
    assert_eq!(
        rig.ask(0, MANAGER, proposal(&rig, 4)),
        Err(Refusal::Conflict)
    );
    assert_eq!(rig.ask(0, MANAGER, proposal(&rig, 5)), Ok(Reply::Done));
    assert_eq!(term_of_the_kept_proposal(&mut rig, 5), Some(5));

    rig.publish(|_| {});
    assert_eq!(term_of_the_kept_proposal(&mut rig, 5), None);
}

fn ask_for_promise(rig: &mut Rig, term: u64, process: u128) -> Result<(), Refusal> {
    let (term, to) = (Term(term), Incarnation(process));
    rig.ask(0, MANAGER, Body::Promise { term, to }).map(drop)
}

#[test]
fn a_term_that_two_processes_ask_for_is_given_up_even_across_a_restart() {
    let mut rig = Rig::new();
    for _ in 0..2 {
        assert_eq!(ask_for_promise(&mut rig, 5, 1), Ok(()));
        rig.restart(0);
    }
    assert_eq!(ask_for_promise(&mut rig, 5, 2), Err(Refusal::Conflict));
    assert_eq!(rig.report(0).promised, Term(6));
    assert_eq!(
        rig.ask(0, MANAGER, proposal(&rig, 5)),
        Err(Refusal::Conflict)
    );
    assert_eq!(ask_for_promise(&mut rig, 6, 2), Ok(()));
}

#[test]
fn a_third_manager_does_not_free_a_term_for_a_second() {
    let mut rig = Rig::new();
    assert_eq!(ask_for_promise(&mut rig, 5, 1), Ok(()));
    assert_eq!(ask_for_promise(&mut rig, 9, 3), Ok(()));
    assert_eq!(ask_for_promise(&mut rig, 5, 2), Err(Refusal::Conflict));
}

#[test]
fn a_log_promises_nobody_the_term_that_has_made_it() {
    let mut rig = Rig::new();
    rig.publish(|volume| {
        volume.log.id = LogId(volume.revision);
        (volume.log.members.iter_mut()).for_each(|it| it.start = Start::beginning_of(Term(5)));
    });
    assert_eq!(ask_for_promise(&mut rig, 5, 2), Err(Refusal::Conflict));
    assert_eq!(ask_for_promise(&mut rig, 6, 2), Ok(()));
}

#[test]
fn only_the_manager_proposes_or_asks_for_a_promise() {
    let mut rig = Rig::new();
    for body in [
        proposal(&rig, 1),
        Body::Promise {
            term: Term(9),
            to: Incarnation(1),
        },
    ] {
        assert_eq!(rig.ask(0, HOLDER, body), Err(Refusal::Unauthorized));
        assert_eq!(rig.charges(HOLDER), [Misbehaviour::Unauthorized]);
    }
    assert_eq!(rig.ask(0, MANAGER, proposal(&rig, 1)), Ok(Reply::Done));
}

#[test]
fn a_member_asks_for_a_newer_record_and_takes_only_a_genuine_one() {
    let mut rig = Rig::new();
    rig.volume.revision += 1;
    assert_eq!(rig.ask(0, OTHER, Body::Show), Err(Refusal::Behind));

    let mut request = rig.request((Body::Show, Bytes::new()));
    request.shown = rig.shown();
    let mut forged = request.clone();
    forged.shown.as_mut().unwrap().volume = Signed::new(rig.volume.clone(), &key(OTHER));
    assert_eq!(rig.exchange(0, OTHER, forged).result, Err(Refusal::Invalid));
    assert_eq!(rig.charges(OTHER), [Misbehaviour::Forgery]);
    assert_eq!(rig.status(0).revision, 1);

    assert_eq!(rig.exchange(0, OTHER, request).result, Ok(Reply::Done));
    rig.restart(0);
    assert_eq!(
        rig.servers[0].member.records(VOLUME).map(Box::new),
        rig.shown()
    );
}

#[test]
fn a_member_knows_whom_its_newest_records_name_and_what_they_promise() {
    let mut rig = Rig::new();
    let known = |rig: &Rig| {
        [MANAGER, 5, HOLDER, OTHER].map(|seed| rig.servers[0].member.knows(&key(seed).public()))
    };
    assert_eq!(known(&rig), [true, true, true, false]);
    rig.fence(OTHER);
    assert_eq!(known(&rig), [true, true, false, true]);
    rig.restart(0);
    assert_eq!(known(&rig), [true, true, false, true]);

    assert_eq!(rig.servers[0].member.promised(), (10_000, 1 << 20));
    assert_eq!(rig.servers[SPARE].member.promised(), (0, 0));
}
