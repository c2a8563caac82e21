//! Put and Get.

use stonework_map::{Epoch, Generation, Misbehaviour, Rows, Statement};
use stonework_wire::{Body, Refusal, Reply};

use crate::rig::*;

fn put(rig: &mut Rig, caller: u8, segment: &Segment) -> Result<Reply, Refusal> {
    rig.ask_with(0, caller, segment.put(0, Epoch(1)))
}

#[test]
fn receipts_make_a_certificate_and_are_given_again() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 2, &ALL[..5]);
    let receipt = Statement::receipt(&segment.line);
    assert!(
        segment
            .certificate
            .proves(&receipt, &rig.group, &rig.volume)
    );

    rig.restart_admitted(0);
    rig.servers[0].disk.rot(segment.id(), 1);
    assert_eq!(rig.store(1, 2, &ALL[..5]).certificate, segment.certificate);
    assert_eq!(rig.held(0, &segment), [0, 1]);
}

#[test]
fn no_receipt_is_given_before_the_column_is_durable() {
    let mut rig = Rig::new();
    let segment = rig.seal(1, 1, 0);
    rig.servers[0].is_stalled = true;
    let request = rig.request(segment.put(0, Epoch(1)));
    let id = rig.send(0, HOLDER, request);
    assert_eq!(rig.response(id), None);
    assert_eq!(put(&mut rig, HOLDER, &segment), Err(Refusal::Busy));

    rig.servers[0].is_stalled = false;
    assert!(rig.response(id).unwrap().result.is_ok());
}

#[test]
fn the_first_descriptor_stays() {
    let mut rig = Rig::new();
    let first = rig.store(1, 1, &[0]);
    let rival = rig.seal(1, 1, 99);
    assert_eq!(put(&mut rig, HOLDER, &rival), Err(Refusal::Conflict));
    assert_eq!(rig.charges(HOLDER), [Misbehaviour::InconsistentWrite]);
    assert!(put(&mut rig, HOLDER, &first).is_ok());
}

#[test]
fn a_false_column_is_refused() {
    let mut rig = Rig::new();
    let segment = rig.seal(1, 1, 7);
    let (body, leaves) = segment.put(0, Epoch(1));
    let mut leaves = leaves.to_vec();
    leaves[100] ^= 1;
    assert_eq!(
        rig.ask_with(0, HOLDER, (body, leaves.into())),
        Err(Refusal::Invalid)
    );
    assert_eq!(rig.charges(HOLDER), [Misbehaviour::InconsistentWrite]);
    assert_eq!(rig.held(0, &segment), []);
}

#[test]
fn a_put_is_taken_only_from_the_user_and_for_an_open_mark_of_its_generation() {
    let mut rig = Rig::new();
    let (settled, open) = (rig.seal(1, 1, 0), rig.seal(3, 1, 0));
    rig.commit(2, &[], &[]);
    assert_eq!(put(&mut rig, HOLDER, &settled), Err(Refusal::Conflict));
    assert_eq!(put(&mut rig, OTHER, &open), Err(Refusal::Unauthorized));
    assert_eq!(rig.charges(OTHER), [Misbehaviour::Unauthorized]);

    rig.volume.generation = Generation(3);
    let future = rig.seal(1, 1, 0);
    assert_eq!(put(&mut rig, HOLDER, &future), Err(Refusal::Unauthorized));
    assert_eq!(rig.charges(HOLDER), [Misbehaviour::Unauthorized]);

    rig.fence(OTHER);
    assert!(put(&mut rig, HOLDER, &open).is_err() && put(&mut rig, OTHER, &open).is_err());
    assert_eq!(rig.charges(HOLDER), []);
    assert!(put(&mut rig, OTHER, &future).is_ok());
}

#[test]
fn a_put_that_shows_a_record_finds_the_room_that_the_record_frees() {
    let mut rig = Rig::new();
    rig.publish(|volume| volume.shares[0].quota_parts = 4);
    let old = rig.store(1, 4, &ALL);
    rig.commit(2, &[&old], &[]);
    let new = rig.seal(4, 3, 0);
    assert_eq!(put(&mut rig, HOLDER, &new), Err(Refusal::OverQuota));

    // The member misses the vote, so it must first fetch the catalog.
    rig.servers[0].is_cut_off = true;
    let change = rig.change(3, &[], &[dropping(&old, 0..3)]);
    let catalog = rig.vote(&change, &[]);
    rig.sign_commit(change.mark, catalog);
    let mut request = rig.request(new.put(0, Epoch(1)));
    request.shown = rig.shown();
    assert!(rig.exchange(0, HOLDER, request).result.is_ok());
    assert_eq!(rig.status(0).shares[0].stored_parts, 4);
}

#[test]
fn only_the_user_the_manager_and_peers_read() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.commit(2, &[&segment], &[]);
    let (segment, part, rows) = (segment.id(), 0, Rows(1));
    let (group, node) = (GROUP, rig.volume.view.catalog(GROUP).node);
    let bodies = [
        Body::Get {
            segment,
            part,
            rows,
        },
        Body::GetPart { segment, part },
        Body::GetNode { group, node },
    ];

    for body in bodies {
        for caller in [HOLDER, MANAGER, 5, OTHER, SPARE as u8] {
            let mut request = rig.request((body.clone(), Default::default()));
            request.shown = rig.shown();
            let response = rig.exchange(0, caller, request);
            let is_allowed = [HOLDER, MANAGER, 5].contains(&caller);
            assert_eq!(response.result.is_ok(), is_allowed);
            assert_eq!(response.payload.is_empty(), !is_allowed);
        }
    }
}

#[test]
fn a_holder_within_its_quota_is_not_blamed_for_a_small_disk() {
    let mut rig = Rig::new();
    rig.servers[0].disk.set_overflowing(true);
    let segment = rig.seal(1, 1, 0);
    assert_eq!(put(&mut rig, HOLDER, &segment), Err(Refusal::OverQuota));
    assert_eq!(rig.accusations, []);
}
