//! Votes on catalogs, from both sides.

use std::time::Duration;

use stonework_map::{CatalogChange, Certificate, Code, Epoch, Misbehaviour, Parts, Shape, Suspect};
use stonework_storage::Memory;
use stonework_wire::{Body, Refusal, Reply};

use crate::rig::*;

fn amend(
    rig: &mut Rig,
    change: &CatalogChange,
    certificate: Option<&Certificate>,
) -> Result<Reply, Refusal> {
    let body = Body::Amend {
        change: Box::new(change.clone()),
        epoch: Epoch(1),
        certificates: Vec::from_iter(certificate.map(|certificate| (0, certificate.clone()))),
    };
    rig.ask(0, HOLDER, body)
}

#[test]
fn an_addition_needs_the_piece_or_a_valid_certificate() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL[1..]);
    let rival = rig.seal(1, 1, 99);
    assert!(rig.ask_with(0, HOLDER, rival.put(0, Epoch(1))).is_ok());
    let change = rig.change(2, &[&segment], &[]);
    assert_eq!(amend(&mut rig, &change, None), Ok(Reply::Lacks(vec![0])));

    let short = Certificate(segment.certificate.0[1..].to_vec());
    assert_eq!(
        amend(&mut rig, &change, Some(&short)),
        Err(Refusal::Invalid)
    );
    let voted = amend(&mut rig, &change, Some(&segment.certificate));
    assert!(matches!(voted, Ok(Reply::Vote { catalog, .. }) if catalog.parts == 1));
}

#[test]
fn what_may_have_been_freed_or_is_not_as_described_cannot_be_added() {
    let mut rig = Rig::new();
    let passed_over = rig.store(1, 1, &ALL);
    rig.commit(2, &[], &[]);
    let holders = rig.store(3, 1, &ALL);
    rig.fence(HOLDER);
    let void = rig.store(1, 1, &ALL);
    rig.fence(HOLDER);
    let [mut misshapen, mut overfull, ahead] = [1, 2, 9].map(|at| rig.store(at, 1, &ALL));
    misshapen.line.shape = Shape::new(Code::default(), 1, 3).unwrap();
    overfull.line.live = Parts::first(2);

    for segment in [&passed_over, &void, &misshapen, &overfull, &ahead] {
        let change = rig.change(5, &[segment], &[]);
        let refused = amend(&mut rig, &change, Some(&segment.certificate));
        assert_eq!(refused, Err(Refusal::Invalid));
        assert_eq!(rig.charges(HOLDER), [Misbehaviour::Malformed]);
    }
    let twice = rig.change(5, &[&holders, &holders], &[]);
    assert_eq!(amend(&mut rig, &twice, None), Err(Refusal::Invalid));
    rig.commit(5, &[&holders], &[]);
}

#[test]
fn a_member_votes_once_for_each_commit_and_generation() {
    let mut rig = Rig::new();
    let (first, second) = (rig.store(1, 1, &ALL), rig.store(2, 1, &ALL));
    let (change, other) = (
        rig.change(3, &[&first], &[]),
        rig.change(3, &[&second], &[]),
    );
    let vote = amend(&mut rig, &change, None);
    assert!(vote.is_ok());

    // Neither a start nor a record that decides nothing takes the voted catalog away.
    rig.restart_admitted(0);
    rig.publish(|_| {});
    assert_eq!(amend(&mut rig, &other, None), Err(Refusal::Conflict));
    assert_eq!(amend(&mut rig, &change, None), vote);
    assert_eq!(rig.rows(0, NODES).len(), 1);

    rig.fence(HOLDER);
    assert_eq!(rig.rows(0, NODES), []);
    assert!(amend(&mut rig, &change, None).is_err());
    let closers = rig.change(1, &[&second], &[]);
    assert!(amend(&mut rig, &closers, None).is_ok());
}

#[test]
fn no_vote_is_given_before_the_catalog_is_durable() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    (rig.servers[0].is_stalled, rig.servers[1].is_stalled) = (true, true);
    let task = rig.start_vote(&rig.change(2, &[&segment], &[]), &[&segment]);
    rig.run_for(Duration::from_secs(10));
    assert!(!task.is_finished());

    rig.servers[0].is_stalled = false;
    assert_eq!(rig.finish(task).catalog.parts, 1);
}

#[test]
fn a_member_with_an_empty_disk_fetches_the_base_and_votes_on_certificates() {
    let mut rig = Rig::new();
    let old: Vec<_> = (1..=40).map(|number| rig.store(number, 1, &ALL)).collect();
    rig.commit(41, &Vec::from_iter(&old), &[]);
    let new = rig.store(42, 1, &ALL);

    rig.restart_on(0, Memory::default());
    rig.admit(0, 2, 2);
    rig.servers[5].is_cut_off = true;
    rig.commit(43, &[&new], &[dropping(&old[3], [0])]);
    rig.run_for(Duration::from_secs(30));
    assert_eq!(rig.rows(0, NODES), rig.rows(1, NODES));
}

#[test]
fn a_liar_neither_counts_nor_has_the_change_sent_without_end() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.servers[0].lie = Some(|response| response.result = Ok(Reply::Lacks(vec![0])));
    rig.servers[1].lie = Some(|response| {
        if let Ok(Reply::Vote { signature, .. }) = &mut response.result {
            signature.signature[0] ^= 1;
        }
    });
    let task = rig.start_vote(&rig.change(2, &[&segment], &[]), &[&segment]);
    rig.run_for(Duration::from_secs(10));
    assert!(!task.is_finished());
    assert_eq!(rig.servers[0].heard, ["amend"; 3]);
    let liar = Suspect::Server(seat(0, 1).endpoint.server);
    assert!(
        rig.accusations
            .iter()
            .any(|accusation| accusation.suspect == liar)
    );
}

#[test]
fn a_vote_goes_on_with_the_member_that_replaces_a_silent_one() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL[1..]);
    (rig.servers[4].is_cut_off, rig.servers[5].is_cut_off) = (true, true);
    let task = rig.start_vote(&rig.change(2, &[&segment], &[]), &[&segment]);
    rig.run_for(Duration::from_secs(10));
    assert!(!task.is_finished());

    // The certificate needs the former member's receipt.
    rig.replace(5);
    rig.send_records();
    assert!(
        rig.finish(task)
            .votes
            .0
            .iter()
            .any(|vote| vote.since == Epoch(2))
    );
}
