//! Who gets the spare space, and how it comes back.

use futures::FutureExt;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::RefusalKind;
use stonework_control::message::{NodeRequest, Request as Call};
use stonework_manager_core::{Overrides, Provenance};
use stonework_map::{Afterwards, Commit, Loan, LoanDemand, Mark, Petition};
use stonework_volume::{Request, charge_parts, live_parts};

use crate::neighbours::{open, petition};
use crate::world::*;

const WRITE_BYTES: u64 = 32 << 10;

/// Creates and fills volumes of so many mebibytes on host B.
fn filled<const N: usize>(world: &mut World, names: [&str; N], mebibytes: u64) {
    for name in names {
        world.create_on(B, name, mebibytes * MIB);
        world.fill(B, name, mebibytes, 1).unwrap();
        world.commit(B, name);
    }
}

/// Overwrites so many mebibytes of each volume at random, at ten in a second.
fn churn(world: &mut World, names: &[&str], mebibytes: u64) {
    for step in 0..mebibytes {
        for name in names {
            let record = world.record(name);
            let mut rng = ChaCha8Rng::seed_from_u64(record.revision << 16 | step);
            let writes = Vec::from_iter((0..MIB / WRITE_BYTES).map(|_| Request::Write {
                offset: rng.random_range(0..record.size_bytes / WRITE_BYTES) * WRITE_BYTES,
                data: vec![1; WRITE_BYTES as usize].into(),
            }));
            let task = world.begin(B, name, |it| {
                try_join_all(Vec::from_iter(
                    writes.into_iter().map(|write| it.call(write)),
                ))
            });
            world.wait_for(task).unwrap();
        }
        world.run(SECOND / 10);
    }
}

fn loan_parts(world: &mut World, name: &str) -> u64 {
    let record = world.record(name);
    world
        .quota_parts(name)
        .saturating_sub(charge_parts(&record, live_parts(&record)))
}

/// Host A commits nothing new, and says this.
fn commit_with(world: &mut World, name: &str, loan: Loan) {
    let record = world.record(name);
    let (generation, number) = (record.generation, record.revision);
    let commit = Commit {
        after: record.view.commit,
        mark: Mark { generation, number },
        root: record.view.root.clone(),
        catalogs: Vec::new(),
        epochs: Vec::new(),
        pins: Vec::new(),
        afterwards: Afterwards::Continue,
        lost_entries: 0,
        flattened_blocks: 0,
        barrier: None,
        repair: Default::default(),
        loan,
    };
    petition(world, name, Petition::Commit(commit.into()));
    assert_eq!(world.record(name).view.commit, record.view.commit + 1);
}

/// Gives a filled volume to host A, which runs no holder for it.
fn hand_to_a_liar(world: &mut World, name: &str) {
    world.detach(name);
    world.run_until(|world| world.record(name).is_idle());
    world.attach(A, name, false).unwrap();
    open(world, name);
}

/// Host B needs all that the disks could give to this volume, and does not wait for the answer.
fn call_for_room(world: &mut World, name: &str) {
    let attachment = world.find(B, name).unwrap().attachment;
    for _ in 0..2 {
        let request = NodeRequest::Petition {
            attachment: attachment.id,
            volume: attachment.volume,
            petition: Petition::Room {
                quota_parts: world.servers[0].usage.slots,
                wished_parts: 0,
            },
        };
        world.post("b", Call::Node(request));
        world.run(SECOND / 1000);
    }
}

#[test]
fn an_empty_volume_takes_no_room_from_busy_ones_even_after_restarts() {
    let mut world = World::with_disks(6, 600, 8 * MIB);
    world.create("empty", 85 * MIB).unwrap();
    filled(&mut world, ["v", "w"], 16);
    for _ in 0..2 {
        churn(&mut world, &["v", "w"], 24);
        assert!(loan_parts(&mut world, "v").min(loan_parts(&mut world, "w")) > 64);

        world.restart_manager();
        for name in ["v", "w"] {
            world.detach(name);
            world.run_until(|world| world.record(name).is_idle());
            world.attach(B, name, false).unwrap();
            world.open(B, name);
        }
    }
}

/// Four volumes with garbage, whose charges leave a pool of about as much as one of them has data.
fn lived_in() -> World {
    let mut world = World::with_disks(6, 640, 8 * MIB);
    filled(&mut world, ["a", "b", "c", "d"], 24);
    churn(&mut world, &["a", "b", "c", "d"], 20);
    world
}

#[test]
fn the_spare_space_follows_the_load_and_no_log_changes() {
    let (mut world, names) = (lived_in(), ["a", "b", "c", "d"]);
    let logs = names.map(|it| world.record(it).log.id);
    for busy in ["d", "a"] {
        churn(&mut world, &[busy], 160);
        let loans = names.map(|it| loan_parts(&mut world, it));
        assert!(
            2 * loan_parts(&mut world, busy) > loans.iter().sum(),
            "{busy}: {loans:?}"
        );
    }
    assert_eq!(names.map(|it| world.record(it).log.id), logs);

    // Nothing moves once all is quiet.
    world.run(90 * SECOND);
    let revisions = names.map(|it| world.record(it).revision);
    world.run(200 * SECOND);
    assert_eq!(names.map(|it| world.record(it).revision), revisions);
    names
        .iter()
        .for_each(|it| assert_eq!(world.read(B, it, 7 * MIB), Ok(1)));
}

#[test]
fn a_busy_volume_keeps_its_loan_when_the_manager_restarts() {
    let mut world = lived_in();
    churn(&mut world, &["a"], 160);
    let before = loan_parts(&mut world, "a");

    world.restart_manager();
    for _ in 0..8 {
        for name in ["b", "c", "d"] {
            let attachment = world.find(B, name).unwrap().attachment;
            let room = Petition::Room {
                quota_parts: 1,
                wished_parts: 640,
            };
            world.petition(B, &attachment, room).unwrap();
        }
        world.run(2 * SECOND);
    }
    let after = loan_parts(&mut world, "a");
    assert!(
        after > before * 3 / 4,
        "a promise is broken: Stall: {after} of {before} parts are left"
    );
}

#[test]
fn a_volume_that_bursts_gets_a_loan_before_its_first_commit() {
    let mut world = World::with_disks(6, 2400, 32 * MIB);
    filled(&mut world, ["a", "b", "c", "d"], 96);
    world.run(60 * SECOND);
    let before = world.record("d");

    world.hosts[B].latency = SECOND / 1000;
    let quota_parts = world.quota_parts("d");
    world.fill(B, "d", 10, 2).unwrap();
    assert_eq!(world.record("d").view.commit, before.view.commit);
    assert!(
        world.quota_parts("d") > quota_parts,
        "a promise is broken: Stall: no loan"
    );
}

#[test]
fn after_a_burst_the_servers_keep_room_free_for_the_next() {
    let (mut world, names) = (lived_in(), ["a", "b", "c", "d"]);
    let free_parts = |world: &mut World| {
        churn(world, &names, 40);
        world.servers[0].usage.slots * 97 / 100 - world.promised_parts(0)
    };
    let before = free_parts(&mut world);

    let room = Petition::Room {
        quota_parts: 0,
        wished_parts: world.quota_parts("a") + 40,
    };
    let attachment = world.find(B, "a").unwrap().attachment;
    world.petition(B, &attachment, room).unwrap();
    let after = free_parts(&mut world);
    assert!(
        after >= before + 5,
        "a promise is broken: Stall: {before} parts were free before a burst, and {after} after it"
    );
}

#[test]
fn a_write_that_is_acknowledged_while_parts_are_being_returned_survives_a_close() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create_on(A, "v", 4 * MIB);
    world.create_on(B, "needy", 1024 * MIB);
    world.fill(A, "v", 4, 1).unwrap();
    let before = world.record("v");

    // The commit that returns the loan is made, but does not reach the manager.
    world.hosts[A].latency = SECOND / 20;
    call_for_room(&mut world, "needy");
    world.run(SECOND / 20);
    world.hosts[A].is_cut_off = true;
    let mut acknowledged = [1; 4];
    for index in 0..20 {
        let (offset, data) = (index % 4 * MIB, vec![2 + index as u8; MIB as usize].into());
        let task = world.request(A, "v", Request::Write { offset, data });
        world.run(SECOND / 4);
        match task.now_or_never() {
            Some(Ok(_)) => acknowledged[index as usize % 4] = 2 + index as u8,
            _ => break,
        }
    }

    world.hosts[A].is_cut_off = false;
    world.run_until(|world| world.record("v").view.commit > before.view.commit);
    assert_eq!(world.record("v").log.id, before.log.id);
    assert!(loan_parts(&mut world, "v") < 16 && acknowledged[0] > 1);
    world.kill_host(A);

    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    for (index, byte) in (0..).zip(acknowledged) {
        let found = world.read(B, "v", index * MIB).unwrap();
        assert!(
            found >= byte,
            "a promise is broken: Lost: {found} in place of {byte}"
        );
    }
}

#[test]
fn each_quota_falls_by_no_more_than_the_commit_returns_of_it() {
    let mut world = World::with_disks(12, 400, 8 * MIB);
    world.create("v", 1024 * MIB).unwrap();
    world.attach(A, "v", false).unwrap();
    open(&mut world, "v");
    world.create_on(B, "needy", 1024 * MIB);
    call_for_room(&mut world, "needy");

    let quotas = |world: &mut World| {
        Vec::from_iter(world.record("v").shares.iter().map(|it| it.quota_parts))
    };
    let mut expected = quotas(&mut world);
    expected[1] -= 5;
    let returned = vec![(world.record("v").shares[1].group, 5)];
    commit_with(
        &mut world,
        "v",
        Loan {
            returned,
            ..Loan::default()
        },
    );
    assert_eq!(quotas(&mut world), expected);
}

/// A liar's volume has 8 MiB and a large loan, which is recalled. It returns more than it has.
fn return_everything(before_recall: fn(&mut World)) -> World {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    filled(&mut world, ["v"], 8);
    hand_to_a_liar(&mut world, "v");
    world.create_on(B, "needy", 1024 * MIB);
    before_recall(&mut world);

    call_for_room(&mut world, "needy");
    assert_eq!(world.credentials("v").demands.loan, LoanDemand::Recall(0));
    let returned = Vec::from_iter(
        world
            .record("v")
            .shares
            .iter()
            .map(|it| (it.group, u64::MAX)),
    );
    commit_with(
        &mut world,
        "v",
        Loan {
            returned,
            ..Loan::default()
        },
    );
    assert_eq!(loan_parts(&mut world, "v"), 0);
    world
}

#[test]
fn a_liar_cannot_return_its_volumes_charge() {
    let mut world = return_everything(|_| {});
    let record = world.record("v");
    assert!(
        world.quota_parts("v") >= charge_parts(&record, live_parts(&record)),
        "a promise is broken: Stall: the next holder could not overwrite"
    );
}

#[test]
fn parts_that_a_liar_has_returned_full_are_not_lent_until_they_are_empty() {
    let mut world = return_everything(|world| world.litter(A, "v"));
    let (slots, littered_parts) = (world.servers[0].usage.slots, world.stored_parts(0));
    world.run(10 * SECOND);
    call_for_room(&mut world, "needy");
    assert!(
        littered_parts + world.quota_parts("needy") <= slots,
        "a promise is broken: Stall: the disks are promised twice"
    );

    world.run_until(|world| world.stored_parts(0) < littered_parts / 2);
    world.fill(B, "needy", 64, 1).unwrap();
}

#[test]
fn a_host_that_lies_about_its_copies_gets_no_more_than_a_busy_volume_of_its_size() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    filled(&mut world, ["liar"], 2);
    filled(&mut world, ["honest"], 48);
    hand_to_a_liar(&mut world, "liar");
    for _ in 0..20 {
        churn(&mut world, &["honest"], 8);
        for _ in 0..10 {
            let (copied_parts, ahead_parts) = (u64::MAX, u64::MAX);
            commit_with(
                &mut world,
                "liar",
                Loan {
                    copied_parts,
                    ahead_parts,
                    ..Loan::default()
                },
            );
        }
    }
    let [liar, honest] = ["liar", "honest"].map(|it| loan_parts(&mut world, it));
    assert!(
        honest > liar,
        "a promise is broken: Stall: {liar} parts against {honest}"
    );
}

#[test]
fn a_holder_gets_its_room_ahead_back_after_a_passing_need_without_a_new_log() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    world.fill(A, "v", 4, 1).unwrap();
    let log = world.record("v").log.id;
    world.create_on(B, "hog", 1024 * MIB);
    assert!(world.fill(B, "hog", 1024, 2).is_err());
    assert!(loan_parts(&mut world, "v") < 8);

    crate::clones::delete(&mut world, "hog");
    world.run_until(|world| loan_parts(world, "v") > 100);
    assert_eq!(world.record("v").log.id, log);
}

#[test]
fn guests_of_any_rate_outlast_ten_minutes_without_a_manager() {
    let mut world = World::with_disks(6, 40_000, 128 * MIB);
    let names = Vec::from_iter((0..40).map(|index| format!("v{index}")));
    names.iter().for_each(|it| world.create_on(A, it, 24 * MIB));

    // The last to open get the least room unasked. Each writes this many blocks in five seconds.
    let guests = Vec::from_iter(names.iter().rev().zip([48, 24, 12, 6, 1]));
    for step in 0..240 {
        if step == 120 {
            let is_passive = true;
            (world.manager).set_overrides(&Overrides {
                is_passive,
                ..Overrides::default()
            });
            world.hosts[A].is_cut_off = true;
        }
        let writes = Vec::from_iter(guests.iter().map(|&(name, blocks)| {
            let offset = step * 37 % (24 * 256 / blocks) * blocks * 4096;
            let data = vec![1; blocks as usize * 4096].into();
            world.request(A, name, Request::Write { offset, data })
        }));
        world.run(5 * SECOND);
        let have_ended = writes
            .into_iter()
            .all(|it| matches!(it.now_or_never(), Some(Ok(_))));
        assert!(
            have_ended,
            "a promise is broken: Stall: a write at step {step}"
        );
    }
}

#[test]
fn a_recovering_manager_whose_shared_log_is_fenced_refuses_no_sharer_its_room() {
    let mut world = World::new(6);
    world.create("v", 64 * MIB).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    let (offset, data) = (0, vec![1; 4096].into());
    let task = world.request(A, "v", Request::Write { offset, data });
    world.wait_for(task).unwrap();

    // No steward closes the log that the end of an attachment fences.
    let passive = Overrides {
        is_passive: true,
        ..Overrides::default()
    };
    world.manager.set_overrides(&passive);
    let (volume, node) = ("v".into(), Some("b".into()));
    world
        .admin(stonework_control::message::AdminRequest::Detach { volume, node })
        .unwrap();
    world.run_until(|world| world.record("v").log.is_fenced);
    let attachment = world.find(A, "v").unwrap().attachment;
    let quota_parts = world.quota_parts("v") + 1;
    world.start_manager_on(world.manager.copy(), Provenance::Backup);
    world.manager.set_overrides(&passive);
    world.run(5 * SECOND);

    let room = Petition::Room {
        quota_parts,
        wished_parts: quota_parts,
    };
    let answer = world
        .petition(A, &attachment, room)
        .map(|it| it.log.is_fenced);
    assert_eq!(
        answer,
        Err(RefusalKind::Unavailable),
        "a promise is broken: Wrong: ENOSPC on empty disks"
    );
}

#[test]
fn uncommitted_data_that_looks_like_a_loan_keeps_nobody_waiting_for_a_new_log() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create_on(A, "v", 1024 * MIB);
    world.create_on(B, "needy", 1024 * MIB);
    world.fill(A, "v", 72, 1).unwrap();
    let (log, began_at) = (world.record("v").log.id, world.now);

    assert!(world.fill(B, "needy", 64, 1).is_err());
    assert_eq!(
        world.record("v").log.id,
        log,
        "after {:?}",
        world.now - began_at
    );
}
