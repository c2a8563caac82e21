//! Snapshots: when they are taken, who may read them, and what a manager's death or full disks do to them.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use stonework_control::message::AdminRequest;
use stonework_control::{RefusalKind, SnapshotState};
use stonework_map::{Afterwards, Commit, Incarnation, Mark, Petition, Pin, PinId, View, Volume};
use stonework_volume::{Error, Reply, Request};

use crate::world::*;

/// The byte that the block at this offset begins with.
fn read_pin(world: &mut World, host: usize, id: PinId, offset: u64) -> Result<u8, Error> {
    let task = world.request_of_snapshot(
        host,
        id,
        Request::Read {
            offset,
            length: 4096,
        },
    );
    let Reply::Read { data, .. } = world.wait_for(task)? else {
        panic!()
    };
    Ok(data.into_bytes()[0])
}

fn first_byte(world: &mut World, name: &str) -> u8 {
    let id = world.open_snapshot(B, name);
    read_pin(world, B, id, 0).unwrap()
}

fn names(world: &mut World) -> Vec<String> {
    world.snapshots("v").into_iter().map(|it| it.0).collect()
}

fn change(world: &mut World, host: usize, offset: u64, length: u64, byte: u8) -> Result<(), Error> {
    let request = match byte {
        0 => Request::Trim { offset, length },
        _ => Request::Write {
            offset,
            data: vec![byte; length as usize].into(),
        },
    };
    let task = world.request(host, "v", request);
    world.wait_for(task).map(drop)
}

#[test]
fn a_holder_keeps_its_log_through_a_snapshot_and_its_readers() {
    let mut world = World::with_volume(6);
    let before = world.record("v");
    assert!(world.snap("v@one") < SECOND / 10);
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.snap("v@two");
    world.write(A, "v", 0, 4096, 3).unwrap();

    for host in [A, B] {
        for (name, byte) in [("v@one", 1), ("v@two", 2)] {
            let id = world.open_snapshot(host, name);
            assert_eq!(read_pin(&mut world, host, id, 0), Ok(byte));
        }
    }
    world.detach("v@one");
    world.unsnap("v@two");
    world.run(60 * SECOND);
    let after = world.record("v");
    assert_eq!(
        (after.generation, after.log.id),
        (before.generation, before.log.id)
    );
    assert_eq!(world.read(A, "v", 0), Ok(3));
}

#[test]
fn a_detached_or_empty_volume_has_snapshots_of_its_present_size() {
    let mut world = World::with_volume(6);
    world.detach("v");
    assert!(world.snap("v@closing") < SECOND / 10);
    let (name, size_bytes, force) = ("v".into(), 8 * MIB, false);
    (world.admin(AdminRequest::ResizeVolume {
        name,
        size_bytes,
        force,
    }))
    .unwrap();
    assert!(world.snap("v@idle") < SECOND / 10);
    world.create("empty", MIB).unwrap();
    world.snap("empty@new");

    let found = ["v@closing", "v@idle", "empty@new"].map(|it| first_byte(&mut world, it));
    assert_eq!(found, [1, 1, 0]);
    let [small, large] = ["v@closing", "v@idle"].map(|it| world.open_snapshot(B, it));
    assert_eq!(read_pin(&mut world, B, large, 4 * MIB), Ok(0));
    assert_eq!(
        read_pin(&mut world, B, small, 4 * MIB),
        Err(Error::OutOfRange {
            size_bytes: 4 * MIB
        })
    );
}

#[test]
fn a_snapshot_of_a_shared_volume_has_the_writes_of_every_sharer() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    change(&mut world, A, 0, 4096, 1).unwrap();
    change(&mut world, B, 4096, 4096, 2).unwrap();
    assert!(world.snap("v@s") < SECOND / 10);
    change(&mut world, B, 0, 8192, 3).unwrap();

    let id = world.open_snapshot(B, "v@s");
    assert_eq!(
        [0, 4096].map(|at| read_pin(&mut world, B, id, at)),
        [Ok(1), Ok(2)]
    );
    world.unsnap("v@s");
    change(&mut world, B, 0, 8192, 4).unwrap();
}

#[test]
fn the_steward_takes_the_snapshots_of_a_dead_holder_within_a_second() {
    let mut world = World::with_volume(6);
    world.run(30 * SECOND);
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.kill_host(A);
    world.admin(create_snapshot("v@one")).unwrap();
    assert!(world.snap("v@two") < SECOND);
    world.hosts[A].is_cut_off = false;
    assert_eq!(
        ["v@one", "v@two"].map(|it| first_byte(&mut world, it)),
        [2, 2]
    );
}

#[test]
fn a_deaf_holder_is_deposed_for_a_snapshot_and_carries_on() {
    let mut world = World::with_volume(6);
    world.hosts[A].is_deaf = true;
    assert!(world.snap("v@s") < 15 * SECOND);
    world.write(A, "v", 0, 4096, 2).unwrap();
    assert_eq!(first_byte(&mut world, "v@s"), 1);
}

#[test]
fn a_holder_that_commits_in_a_loop_cannot_put_a_snapshot_off() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    world.hosts[A].is_deaf = true;
    let attachment = world.find(A, "v").unwrap().attachment;
    world.admin(create_snapshot("v@s")).unwrap();
    for number in 100..115 {
        let commit = empty_commit(&world.record("v"), number, Afterwards::NewLog);
        (world.petition(A, &attachment, Petition::Commit(commit.into()))).unwrap();
        world.run(SECOND);
    }
    assert_eq!(world.snapshots("v"), [("s".into(), SnapshotState::Ready)]);
}

#[test]
fn a_snapshots_reader_has_no_say_in_the_volume() {
    let mut world = World::with_volume(6);
    world.snap("v@s");
    world.open_snapshot(A, "v@s");
    world.open_snapshot(B, "v@s");
    assert_eq!(world.find(B, "v").err(), Some(RefusalKind::NotAttached));

    let before = world.record("v");
    for host in [A, B] {
        let attachment = world.find(host, "v@s").unwrap().attachment;
        let open = Petition::Open {
            incarnation: Incarnation(7),
            after: before.generation,
        };
        for petition in [open, Petition::Share, Petition::Retire(before.log.id)] {
            world.petition(host, &attachment, petition).unwrap();
        }
    }
    world.run(SECOND);
    assert_eq!(world.record("v").log, before.log);
}

#[test]
fn the_reader_of_a_deleted_snapshot_gets_errors_even_without_a_manager() {
    let mut world = World::with_volume(6);
    world.fill(A, "v", 4, 1).unwrap();
    world.snap("v@s");
    let id = world.open_snapshot(B, "v@s");
    assert_eq!(read_pin(&mut world, B, id, 0), Ok(1));
    let write = world.request_of_snapshot(
        B,
        id,
        Request::Trim {
            offset: 0,
            length: 4096,
        },
    );
    assert_eq!(world.wait_for(write), Err(Error::ReadOnly));
    assert_eq!(
        world.admin(delete_snapshot("v@s", false)),
        Err(RefusalKind::InUse)
    );

    world.hosts[B].is_cut_off = true;
    world.unsnap("v@s");
    world.fill(A, "v", 4, 2).unwrap();
    world.snap("v@s");
    assert_eq!(read_pin(&mut world, B, id, 0), Err(Error::Fenced));
}

#[test]
fn mistakes_are_refused_and_a_volume_has_only_so_many_snapshots() {
    let mut world = World::with_volume(6);
    world.snap("v@s");
    for (request, kind) in [
        (create_snapshot("v@s"), RefusalKind::Exists),
        (create_snapshot("w@s"), RefusalKind::NotFound),
        (create_snapshot("v@a b"), RefusalKind::Invalid),
        (create_snapshot("v@s@t"), RefusalKind::Invalid),
        (delete_snapshot("v@t", true), RefusalKind::NotFound),
        (attach("v@s", "b", true), RefusalKind::Invalid),
    ] {
        assert_eq!(world.admin(request), Err(kind));
    }

    for number in 1..Pin::MAX {
        world.write(A, "v", 0, 4096, number as u8).unwrap();
        world.snap(&format!("v@{number}"));
    }
    assert_eq!(
        world.admin(create_snapshot("v@more")),
        Err(RefusalKind::InUse)
    );
    world.unsnap("v@99");
    world.snap("v@more");
    assert_eq!(first_byte(&mut world, "v@100"), 100);
}

#[test]
fn a_request_that_comes_again_or_late_does_nothing() {
    let mut world = World::with_volume(6);
    let (create, late) = (
        world.stamped(create_snapshot("v@s")),
        world.stamped(create_snapshot("v@s")),
    );
    world.call("manager", create.clone()).unwrap();
    world.await_snapshots("v");
    let delete = world.stamped(delete_snapshot("v@s", true));
    world.call("manager", delete.clone()).unwrap();
    world.call("manager", create).unwrap();
    assert_eq!(world.call("manager", late), Err(RefusalKind::Overtaken));
    world.await_snapshots("v");
    assert!(names(&mut world).is_empty());

    world.snap("v@s");
    world.call("manager", delete).unwrap();
    assert_eq!(first_byte(&mut world, "v@s"), 1);
}

#[test]
fn a_manager_that_dies_at_any_point_takes_and_deletes_each_snapshot_once() {
    let mut world = World::with_volume(6);
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = Duration::from_millis(4));
    for round in 0..24 {
        world.write(A, "v", 0, 4096, round + 1).unwrap();
        let is_called_off = round % 3 == 0;
        for request in [create_snapshot("v@s"), delete_snapshot("v@s", true)] {
            let is_creation = matches!(request, AdminRequest::CreateSnapshot(_));
            world.admin(request).unwrap();
            world.run(Duration::from_millis(round.into()));
            world.restart_manager();
            if is_creation && !is_called_off {
                world.await_snapshots("v");
                assert_eq!(names(&mut world), ["s"]);
                assert_eq!(first_byte(&mut world, "v@s"), round + 1);
            }
        }
        world.await_snapshots("v");
        assert_eq!(world.record("v").pins, []);
    }
}

#[test]
fn a_restored_manager_relearns_snapshots_their_deletions_and_their_readers() {
    for is_blank in [false, true] {
        let mut world = World::with_volume(6);
        world.snap("v@old");
        world.open_snapshot(B, "v@old");
        let backup = if is_blank {
            world.first_copy.clone()
        } else {
            world.manager.copy()
        };
        world.unsnap("v@old");
        world.write(A, "v", 0, 4096, 2).unwrap();
        world.run(7 * SECOND);
        world.snap("v@new");
        let id = world.open_snapshot(B, "v@new");
        world.write(A, "v", 0, 4096, 3).unwrap();
        world.run(SECOND);
        let pins = world.record("v").pins.clone();

        world.start_manager_on(backup, Provenance::Backup);
        world.run(10 * SECOND);
        world.resume(true).unwrap();
        assert_eq!(
            (names(&mut world), &world.record("v").pins),
            (vec!["new".into()], &pins)
        );
        assert_eq!(read_pin(&mut world, B, id, 0), Ok(2));
        assert_eq!(world.view("v@new").attachments[0].node, "b");
        assert_eq!(world.view("v").attachments.len(), 1);
        assert_eq!(world.read(A, "v", 0), Ok(3));
    }
}

#[test]
fn what_only_a_snapshot_keeps_is_rebuilt_on_every_server() {
    let mut world = World::with_volume(6);
    world.fill(A, "v", 4, 1).unwrap();
    world.snap("v@s");
    change(&mut world, A, 0, 4 * MIB, 0).unwrap();
    world.commit(A, "v");
    for index in 0..6 {
        world.wipe(index);
        world.run(SECOND);
        world.wait_ok();
    }
    assert_eq!(first_byte(&mut world, "v@s"), 1);
}

#[test]
fn the_record_counts_what_the_servers_keep_whichever_snapshot_goes() {
    for mode in ["held", "idle", "shared"] {
        let mut world = World::with_volume(6);
        for day in 1..=5 {
            world.fill(A, "v", 5 - day, day as u8).unwrap();
            world.snap(&format!("v@{day}"));
        }
        if mode != "held" {
            world.detach("v");
        }
        if mode == "shared" {
            (A..=B).for_each(|host| world.share(host, "v"));
            change(&mut world, A, 0, 4096, 9).unwrap();
        }
        for day in [3, 5, 1, 4, 2] {
            world.unsnap(&format!("v@{day}"));
            world.run(5 * SECOND);
            let record = world.record("v");
            let held_parts: u64 = record.shares.iter().map(|it| record.held_parts(it)).sum();
            assert_eq!(held_parts, world.stored_parts(0), "{mode}, without {day}");
        }
        assert!(world.stored_parts(0) <= 20);
    }
}

/// Writes until the disks are full, and returns the mebibytes that have fitted.
fn fill_up(world: &mut World, host: usize, name: &str, byte: u8) -> u64 {
    (0..64)
        .take_while(|at| world.write(host, name, at * MIB, MIB, byte).is_ok())
        .count() as u64
}

#[test]
fn a_snapshot_of_a_volume_that_fills_the_disks_refuses_overwrites_until_it_goes() {
    for is_shared in [false, true] {
        let mut world = World::with_disks(6, 160, 8 * MIB);
        world.create_on(A, "v", 64 * MIB);
        let written = fill_up(&mut world, A, "v", 1);
        if is_shared {
            world.detach("v");
            (A..=B).for_each(|host| world.share(host, "v"));
        }
        world.snap("v@s");
        let overwrite =
            |world: &mut World| (0..written).try_for_each(|at| change(world, A, at * MIB, MIB, 2));
        assert_eq!(overwrite(&mut world), Err(Error::Full));
        assert_eq!(first_byte(&mut world, "v@s"), 1);

        world.unsnap("v@s");
        assert_eq!(overwrite(&mut world), Ok(()));
    }
}

#[test]
fn trims_between_snapshots_on_full_disks_go_on_and_a_snapshot_is_refused() {
    for is_shared in [false, true] {
        let mut world = World::with_disks(6, 160, 8 * MIB);
        world.create_on(A, "v", 64 * MIB);
        let written = fill_up(&mut world, A, "v", 1);
        if is_shared {
            world.detach("v");
            (A..=B).for_each(|host| world.share(host, "v"));
        }
        let refusal = (0..200).find_map(|number| {
            let refusal = world.admin(create_snapshot(&format!("v@{number}"))).err();
            world.await_snapshots("v");
            change(&mut world, A, number * 4096, 4096, 0).unwrap();
            refusal
        });
        assert_eq!(refusal, Some(RefusalKind::NoPlacement));
        (200..400).for_each(|at| change(&mut world, A, at * 8192, 4096, 0).unwrap());

        world.attach(B, "v", true).unwrap();
        world.open(B, "v");
        for name in names(&mut world) {
            world.unsnap(&format!("v@{name}"));
        }
        world.fill(B, "v", written, 2).unwrap();
    }
}

#[test]
fn another_volume_gets_the_space_of_a_deleted_snapshot_at_once() {
    for is_detached in [false, true] {
        let mut world = World::with_disks(6, 200, 8 * MIB);
        world.create_on(A, "v", 16 * MIB);
        world.fill(A, "v", 16, 1).unwrap();
        world.snap("v@old");
        world.fill(A, "v", 16, 2).unwrap();
        world.snap("v@new");
        if is_detached {
            world.detach("v");
        }
        world.create_on(B, "w", 64 * MIB);
        let written = fill_up(&mut world, B, "w", 3);
        assert!((1..16).contains(&written));

        world.unsnap("v@old");
        world.write(B, "w", written * MIB, 12 * MIB, 3).unwrap();
        assert_eq!(first_byte(&mut world, "v@new"), 2);
    }
}

#[test]
fn snapshots_that_take_turns_do_not_keep_every_part_for_its_last_block() {
    for is_shared in [false, true] {
        let (mut world, mut rng) = (World::with_volume(6), ChaCha8Rng::seed_from_u64(1));
        world.fill(A, "v", 4, 1).unwrap();
        if is_shared {
            world.detach("v");
            (A..=B).for_each(|host| world.share(host, "v"));
        }
        let (mut bytes, mut pinned) = (vec![1; 1024], Vec::new());
        for day in 2..50 {
            world.snap(&format!("v@{day}"));
            pinned.clone_from(&bytes);
            if day > 2 {
                world.unsnap(&format!("v@{}", day - 1));
            }
            let blocks = rand::seq::index::sample(&mut rng, bytes.len(), 128);
            let writes = blocks.iter().map(|block| {
                bytes[block] = day;
                let (offset, data) = (block as u64 * 4096, vec![day; 4096].into());
                world.request(A, "v", Request::Write { offset, data })
            });
            for write in Vec::from_iter(writes) {
                world.wait_for(write).unwrap();
            }
            world.run(SECOND);
        }
        // The data fills 16 parts. A part of 64 blocks would live until 4.7 times the data is overwritten.
        assert!(world.stored_parts(0) < 48, "{}", world.describe());

        let (id, read) = (
            world.open_snapshot(B, "v@49"),
            Request::Read {
                offset: 0,
                length: 4 * MIB,
            },
        );
        for (task, expected) in [
            (world.request(A, "v", read.clone()), bytes),
            (world.request_of_snapshot(B, id, read), pinned),
        ] {
            let Ok(Reply::Read { data, .. }) = world.wait_for(task) else {
                panic!()
            };
            assert!(data.into_bytes().iter().step_by(4096).eq(&expected));
        }
    }
}

#[test]
fn a_recovery_finds_records_that_no_one_report_could_show() {
    let mut world = World::new(6);
    let volumes = Vec::from_iter((0..12).map(|number| format!("v{number}")));
    for name in &volumes {
        world.create_on(A, name, MIB);
        let attachment = world.find(A, name).unwrap().attachment;
        let commit = Commit {
            root: vec![0; View::MAX_ROOT_BYTES],
            ..empty_commit(&world.record(name), 1, Afterwards::Release)
        };
        (world.petition(A, &attachment, Petition::Commit(commit.into()))).unwrap();
        world.detach(name);
    }
    // The requests gather while no record can be made.
    (world.servers.iter_mut()).for_each(|it| it.is_deaf = true);
    for name in &volumes {
        (0..Pin::MAX).for_each(|it| _ = world.admin(create_snapshot(&format!("{name}@{it}"))));
    }
    (world.servers.iter_mut()).for_each(|it| it.is_deaf = false);
    world.run(10 * SECOND);

    world.start_manager_on(world.first_copy.clone(), Provenance::Backup);
    world.run(20 * SECOND);
    world.resume(false).unwrap();
    assert!(
        volumes
            .iter()
            .all(|it| world.snapshots(it).len() == Pin::MAX)
    );
}

fn empty_commit(record: &Volume, number: u64, afterwards: Afterwards) -> Commit {
    Commit {
        after: record.view.commit,
        mark: Mark {
            generation: record.generation,
            number,
        },
        root: record.view.root.clone(),
        catalogs: Vec::new(),
        epochs: Vec::new(),
        pins: Vec::new(),
        afterwards,
        lost_entries: 0,
        flattened_blocks: 0,
        barrier: None,
        repair: Default::default(),
        loan: Default::default(),
    }
}
