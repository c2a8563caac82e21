//! What a server says after a start.

use bytes::Bytes;
use stonework_map::{LogId, Start};
use stonework_storage::Memory;
use stonework_wire::{Body, EntryKind, Refusal, Reply};

use crate::rig::*;

fn confirm(rig: &mut Rig) -> Result<Reply, Refusal> {
    let log = rig.volume.log.id;
    let mut request = rig.request((Body::Confirm { log }, Bytes::new()));
    request.shown = rig.shown();
    rig.exchange(0, HOLDER, request).result
}

#[test]
fn until_its_admission_a_server_only_serves_what_checks_itself() {
    let mut rig = Rig::new();
    let (append, entry) = rig.entry(1, EntryKind::Data, 0);
    assert_eq!(rig.ask_with(0, HOLDER, append.clone()), Ok(Reply::Done));
    rig.restart(0);
    rig.send_records();
    assert_eq!(rig.ask_with(0, HOLDER, append), Err(Refusal::NotAdmitted));
    assert_eq!(confirm(&mut rig), Err(Refusal::NotAdmitted));
    let put = rig.seal(2, 1, 0).put(0, stonework_map::Epoch(1));
    assert_eq!(rig.ask_with(0, HOLDER, put), Err(Refusal::NotAdmitted));

    rig.fence(OTHER);
    let (log, (_, absent)) = (LogId(1), rig.entry(5, EntryKind::Data, 0));
    for body in [Body::List { log }, Body::Fetch { log, entry: absent }] {
        assert_eq!(rig.ask(0, OTHER, body), Err(Refusal::NotAdmitted));
    }
    let fetched = rig.ask(0, OTHER, Body::Fetch { log, entry });
    assert!(matches!(fetched, Ok(Reply::Fragment { .. })));
}

#[test]
fn a_sound_server_speaks_for_an_older_log_only_on_the_managers_word() {
    let mut rig = Rig::new();
    rig.restart(0);
    rig.admit(0, 2, 1);
    assert_eq!(confirm(&mut rig), Err(Refusal::NotAdmitted));
    rig.send_records();
    assert_eq!(confirm(&mut rig), Ok(Reply::Done));
}

#[test]
fn a_server_that_has_forgotten_speaks_only_for_new_logs() {
    let mut rig = Rig::new();
    rig.restart_on(0, Memory::default());
    rig.admit(0, 2, 2);
    rig.send_records();
    assert_eq!(confirm(&mut rig), Err(Refusal::NotAdmitted));

    // A restored manager does not know of the loss.
    rig.admit(0, 3, 1);
    assert_eq!(confirm(&mut rig), Err(Refusal::NotAdmitted));

    rig.publish(|volume| (volume.log.id, volume.log.members[0].start) = (LogId(2), Start(3)));
    assert_eq!(confirm(&mut rig), Ok(Reply::Done));
}

#[test]
fn an_admission_is_for_one_run() {
    let mut rig = Rig::new();
    let late = rig.admission(0, 1, 1);
    rig.restart(0);
    rig.order(0, |orders| orders.admission = Some(late));
    assert!(!rig.report(0).is_admitted);
    assert_eq!(confirm(&mut rig), Err(Refusal::NotAdmitted));
}

#[test]
fn the_position_stands_still_across_restarts_until_the_admission() {
    let mut rig = Rig::new();
    let before = rig.report(0).position;
    rig.publish(|_| {});
    let position = rig.report(0).position;
    assert!(position > before);

    for _ in 0..3 {
        rig.restart(0);
        rig.publish(|_| {});
        assert_eq!(rig.report(0).position, position);
    }

    let mut admission = rig.admission(0, 2, 1);
    admission.position = 500;
    rig.servers[0].is_stalled = true;
    rig.order(0, |orders| orders.admission = Some(admission));
    assert_eq!(rig.report(0).position, position);
    rig.servers[0].is_stalled = false;
    rig.settle();
    assert!(rig.report(0).is_admitted && rig.report(0).position > 500);
}

#[test]
fn a_record_that_is_unreadable_at_a_start_is_a_loss_and_otherwise_is_mended() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.servers[0].disk.rot_row(rig.rows(0, RECORDS)[0]);
    rig.settle();
    rig.restart(0);
    assert!(rig.report(0).position > 0 && rig.status(0).revision == 1);

    rig.servers[0].disk.rot_row(rig.rows(0, RECORDS)[0]);
    for _ in 0..2 {
        rig.restart(0);
        assert_eq!((rig.report(0).position, rig.status(0).revision), (0, 0));
    }
    assert_eq!(rig.held(0, &segment), [0]);
}
