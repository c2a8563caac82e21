//! Entries, drops, quotas and the fence.

use bytes::Bytes;
use stonework_map::{Code, LogId, Misbehaviour};
use stonework_wire::EntryKind::{Data, Notice};
use stonework_wire::{Body, EntryKind, EntryName, Refusal, Reply};

use crate::rig::*;

const LOG: LogId = LogId(1);

fn append(rig: &mut Rig, number: u64, kind: EntryKind, drop_through: u64) -> EntryName {
    let (append, name) = rig.entry(number, kind, drop_through);
    assert_eq!(rig.ask_with(0, HOLDER, append), Ok(Reply::Done));
    name
}

fn listed_after_a_fence(rig: &mut Rig) -> Vec<u64> {
    rig.fence(OTHER);
    let log = rig.volume.log.id;
    let Ok(Reply::Entries(names)) = rig.ask(0, OTHER, Body::List { log }) else {
        panic!("the member lists nothing");
    };
    names.iter().map(|name| name.number).collect()
}

fn charge() -> u64 {
    stonework_log::charge(Code::default().log(), 3000)
}

#[test]
fn an_entry_and_its_repeat_are_acknowledged_only_once_durable() {
    let mut rig = Rig::new();
    rig.servers[0].is_stalled = true;
    let ids = [(); 2].map(|()| {
        let request = rig.request(rig.entry(1, Data, 0).0);
        let id = rig.send(0, HOLDER, request);
        assert_eq!(rig.response(id), None);
        id
    });
    assert_eq!(
        rig.ask(0, HOLDER, Body::Confirm { log: LOG }),
        Ok(Reply::Done)
    );

    rig.servers[0].is_stalled = false;
    for id in ids {
        assert_eq!(rig.response(id).unwrap().result, Ok(Reply::Done));
    }
    assert_eq!(rig.status(0).log_bytes, charge());
}

#[test]
fn a_closer_gets_the_fragment_back_after_a_power_cut() {
    let mut rig = Rig::new();
    let entry = append(&mut rig, 1, Data, 0);
    append(&mut rig, 2, Notice, 0);
    rig.restart(0);
    assert_eq!(rig.status(0).log_bytes, 2 * charge());

    rig.admit(0, 2, 1);
    assert_eq!(listed_after_a_fence(&mut rig), [1, 2]);
    let fetch = rig.request((Body::Fetch { log: LOG, entry }, Bytes::new()));
    let response = rig.exchange(0, OTHER, fetch);
    let Ok(Reply::Fragment { header, seal }) = response.result else {
        panic!("no fragment");
    };
    assert_eq!(header.name(&seal), entry);
    assert!(
        seal.check(Code::default().log(), 0, response.payload)
            .is_ok()
    );
}

#[test]
fn a_pack_lets_data_entries_go_and_a_commit_lets_notices_go() {
    let mut rig = Rig::new();
    for (number, kind) in [(1, Notice), (2, Data), (4, Notice), (5, Data)] {
        append(&mut rig, number, kind, 0);
    }
    append(&mut rig, 6, Data, 4);
    append(&mut rig, 3, Data, 0);
    assert_eq!(rig.status(0).log_bytes, 4 * charge());

    rig.commit(1, &[], &[]);
    append(&mut rig, 1, Notice, 0);
    rig.restart(0);
    rig.admit(0, 2, 1);
    assert_eq!(listed_after_a_fence(&mut rig), [4, 5, 6]);
}

#[test]
fn a_full_log_takes_a_repeat_and_an_entry_that_makes_its_own_room() {
    let mut rig = Rig::new();
    rig.publish(|volume| volume.log.quota_bytes = 2 * charge());
    append(&mut rig, 1, Data, 0);
    append(&mut rig, 2, Data, 0);

    let (third, _) = rig.entry(3, Data, 0);
    assert_eq!(rig.ask_with(0, HOLDER, third), Err(Refusal::OverQuota));
    append(&mut rig, 2, Data, 0);
    append(&mut rig, 3, Data, 1);
    assert_eq!(listed_after_a_fence(&mut rig), [2, 3]);
}

#[test]
fn a_deposed_holder_is_shown_the_fence_and_is_not_accused() {
    let mut rig = Rig::new();
    let append = rig.request(rig.entry(1, Data, 0).0);
    let mut confirm = rig.request((Body::Confirm { log: LOG }, Bytes::new()));
    confirm.shown = rig.shown();

    // The closer is another process on the holder's node.
    rig.fence(HOLDER);
    rig.restart(0);
    rig.admit(0, 2, 1);
    for request in [append, confirm] {
        assert!(is_superseded(&rig.exchange(0, HOLDER, request).result));
    }
    assert_eq!(rig.charges(HOLDER), []);
}

#[test]
fn a_log_is_listed_and_denied_only_under_a_durable_fence() {
    let mut rig = Rig::new();
    let (_, entry) = rig.entry(1, Data, 0);
    let questions = [Body::List { log: LOG }, Body::Fetch { log: LOG, entry }];
    for body in questions.clone() {
        assert_eq!(rig.ask(0, HOLDER, body), Err(Refusal::Conflict));
    }

    rig.servers[0].is_stalled = true;
    rig.fence(OTHER);
    let ids = questions.map(|body| {
        let request = rig.request((body, Bytes::new()));
        rig.send(0, OTHER, request)
    });
    assert_eq!(ids.map(|id| rig.response(id)), [None, None]);
    assert_eq!(rig.status(0).revision, 1);

    rig.servers[0].is_stalled = false;
    let replies = ids.map(|id| rig.response(id).unwrap().result);
    assert_eq!(replies, [Ok(Reply::Entries(vec![])), Ok(Reply::Denied)]);
    assert_eq!(rig.status(0).revision, 2);
}

#[test]
fn a_member_denies_nothing_about_a_log_that_it_has_dropped() {
    let mut rig = Rig::new();
    let entry = append(&mut rig, 9, Data, 0);
    rig.fence(OTHER);
    let late = [Body::List { log: LOG }, Body::Fetch { log: LOG, entry }];
    let late = late.map(|body| rig.request((body, Bytes::new())));

    rig.publish(|volume| volume.log.id = LogId(3));
    for request in late {
        assert!(is_superseded(&rig.exchange(0, OTHER, request).result));
    }
    assert_eq!(rig.rows(0, DATA_ENTRIES), []);
}

#[test]
fn a_damaged_entry_is_listed_and_never_denied() {
    let mut rig = Rig::new();
    let entry = append(&mut rig, 1, Data, 0);
    rig.servers[0].disk.rot_row(rig.rows(0, DATA_ENTRIES)[0]);
    assert_eq!(
        (rig.status(0).log, rig.report(0).counters.damaged),
        (None, 1)
    );

    assert_eq!(listed_after_a_fence(&mut rig), [1]);
    let fetched = rig.ask(0, OTHER, Body::Fetch { log: LOG, entry });
    assert_eq!(fetched, Err(Refusal::Missing));
}

#[test]
fn a_false_fragment_and_a_strangers_entry_are_refused_and_accused() {
    let mut rig = Rig::new();
    let (append, _) = rig.entry(1, Data, 0);
    assert_eq!(
        rig.ask_with(1, HOLDER, append.clone()),
        Err(Refusal::Invalid)
    );
    assert_eq!(rig.charges(HOLDER), [Misbehaviour::InconsistentWrite]);

    assert_eq!(rig.ask_with(0, OTHER, append), Err(Refusal::Unauthorized));
    assert_eq!(rig.charges(OTHER), [Misbehaviour::Unauthorized]);
    assert_eq!(rig.status(0).log_bytes + rig.status(1).log_bytes, 0);
}

/// Entries 5 and 6 of an ended log come back beside entries 1 and 2 of the next.
fn revive_an_ended_log(rig: &mut Rig, is_noticed: bool) -> [EntryName; 4] {
    let old = [(5, Data), (6, Notice)].map(|(number, kind)| append(rig, number, kind, 0));
    let older = rig.servers[0].disk.after_crash(0);
    rig.publish(|volume| volume.log.id = LogId(2));
    let new = [1, 2].map(|number| append(rig, number, Data, 0));

    let disk = rig.servers[0].disk.with_removed_rows_of(&older, is_noticed);
    disk.rot_row(rig.rows(0, DATA_ENTRIES)[1]);
    rig.restart_on(0, disk);
    rig.admit(0, 2, 1);
    [old[0], old[1], new[0], new[1]]
}

#[test]
fn a_damaged_start_drops_an_ended_logs_entries_and_keeps_those_that_it_cannot_read() {
    let mut rig = Rig::new();
    revive_an_ended_log(&mut rig, true);
    assert_eq!(rig.status(0).log_bytes, 2 * charge());
    rig.restart(0);
    rig.admit(0, 3, 1);
    assert_eq!(listed_after_a_fence(&mut rig), [1, 2]);
}

#[test]
fn a_closer_is_denied_an_ended_logs_entries_and_no_other() {
    let mut rig = Rig::new();
    let entries = revive_an_ended_log(&mut rig, false);
    rig.fence(OTHER);
    let log = rig.volume.log.id;
    let answers = entries.map(|entry| rig.ask(0, OTHER, Body::Fetch { log, entry }));
    assert!(
        matches!(
            answers,
            [
                Ok(Reply::Denied),
                Ok(Reply::Denied),
                Ok(Reply::Fragment { .. }),
                Err(Refusal::Missing)
            ]
        ),
        "{answers:?}"
    );
}
