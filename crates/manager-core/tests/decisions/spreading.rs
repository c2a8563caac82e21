//! A volume that grows gets more groups, whatever else is going on.
//!
//! `SPREADING_SEEDS=100..200` plays other seeds than the usual few.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::message::AdminRequest;
use stonework_manager_core::DatabaseCopy;
use stonework_volume::{Error, Reply, Request};

use crate::world::*;

const FIRST_BLOCK: Request = Request::Read {
    offset: 0,
    length: 4096,
};

pub fn resize(world: &mut World, size_bytes: u64) {
    let (name, force) = ("v".into(), true);
    let request = AdminRequest::ResizeVolume {
        name,
        size_bytes,
        force,
    };
    world.admin(request).unwrap();
}

fn write_at(offset: u64, bytes: u64, byte: u8) -> Request {
    let data = vec![byte; bytes as usize].into();
    Request::Write { offset, data }
}

fn first_byte(reply: Result<Reply, Error>) -> u8 {
    let Ok(Reply::Read { data, .. }) = reply else {
        panic!("{reply:?}")
    };
    data.into_bytes()[0]
}

/// The servers that are in neither the log nor a group of `v`.
fn strangers(world: &mut World) -> Vec<usize> {
    let credentials = world.credentials("v");
    let stores = credentials.groups.iter().flat_map(|it| &it.members);
    let endpoints = stores.map(|it| &it.endpoint);
    let keys = BTreeSet::from_iter(endpoints.chain(&credentials.endpoints).map(|it| it.key));
    (0..world.servers.len())
        .filter(|&it| !keys.contains(&world.servers[it].key.public()))
        .collect()
}

#[test]
fn a_volume_grows_beyond_what_its_first_servers_could_hold() {
    let mut world = World::with_disks(24, 200, 8 * MIB);
    world.create_on(A, "v", 4 * MIB);
    world.fill(A, "v", 4, 1).unwrap();
    world.snap("v@small");
    assert_eq!(world.view("v").groups.len(), 1);

    let mebibytes = 2 * (4 * 200 * stonework_map::SLOT_BYTES) / MIB;
    resize(&mut world, mebibytes * MIB);
    world.run(2 * SECOND);
    assert!(!world.record("v").is_overcounted());
    world.fill(A, "v", mebibytes, 2).unwrap();
    assert_eq!(strangers(&mut world), [0; 0]);

    world.wait_ok();
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    for index in 0..mebibytes {
        assert_eq!(world.read(B, "v", index * MIB), Ok(2));
    }
    let snapshot = world.open_snapshot(A, "v@small");
    let read = world.request_of_snapshot(A, snapshot, FIRST_BLOCK);
    assert_eq!(first_byte(world.wait_for(read)), 1);
}

#[test]
fn a_volume_that_spreads_on_full_disks_can_still_be_overwritten() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create_on(A, "v", 4 * MIB);
    world.fill(A, "v", 4, 1).unwrap();
    world.create_on(B, "hog", 4096 * MIB);
    assert_eq!(world.fill(B, "hog", 4096, 1), Err(Error::Full));

    resize(&mut world, 4096 * MIB);
    world.run_until(|world| world.view("v").groups.len() == 8);
    for byte in 2..20 {
        world.fill(A, "v", 4, byte).unwrap();
    }
    world.detach("v");
    world.run_until(|world| world.record("v").is_idle());
}

#[test]
fn a_volume_goes_on_while_its_new_groups_are_down() {
    let mut world = World::with_volume(12);
    let strangers = strangers(&mut world);
    world.delay_heartbeats(SECOND);
    resize(&mut world, 1 << 40);
    strangers.iter().for_each(|&it| world.kill(it));
    world.restart_manager();
    world.run(5 * SECOND);
    world.fill(A, "v", 32, 2).unwrap();
    world.commit(A, "v");
    world.detach("v");
    world.run(30 * SECOND);
    assert!(
        world.record("v").is_idle(),
        "a promise is broken: Stall: a close waits for servers that have none of the data"
    );
    assert_eq!(world.view("v").groups.len(), 1);

    strangers.iter().for_each(|&it| world.start(it));
    world.run_until(|world| world.view("v").groups.len() == 8);
    world.wait_ok();
}

#[test]
fn a_restored_manager_waits_for_the_groups_that_the_log_names() {
    let mut world = World::with_volume(12);
    let (backup, strangers) = (world.manager.copy(), strangers(&mut world));
    resize(&mut world, 16 << 30);
    world.run_until(|world| world.view("v").groups.len() == 2);
    world.run(SECOND);
    world.fill(A, "v", 32, 2).unwrap();
    world.commit(A, "v");

    strangers.iter().for_each(|&it| world.kill(it));
    world.start_manager_on(backup, Provenance::Backup);
    world.run(10 * SECOND);
    strangers.iter().for_each(|&it| world.start(it));
    world.run_until(|world| world.resume(false).is_ok());

    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(world.view("v").groups.len(), 2);
    for index in 0..32 {
        assert_eq!(world.read(B, "v", index * MIB), Ok(2));
    }
}

#[test]
fn a_volume_that_grows_amid_faults_loses_no_write() {
    play_seeds(seeds("SPREADING_SEEDS"), play);
}

/// Each resize adds a group, while a write is on its way and something else happens.
fn play(seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::with_disks(rng.random_range(7..20), 400, 8 * MIB);
    let is_shared = rng.random_ratio(1, 3);
    if is_shared {
        world.create("v", 4 * MIB).unwrap();
        world.share(A, "v");
        world.share(B, "v");
    } else {
        world.create_on(A, "v", 4 * MIB);
    }
    world.run(SECOND);
    let (backup, mut contents) = (world.manager.copy(), [0; 4]);

    for byte in 1..=10 {
        for server in &mut world.servers {
            server.disk_delay = Duration::from_millis(rng.random_range(0..30));
        }
        let stripe = rng.random_range(0..4);
        let write = write_at(stripe * MIB, *[4096, MIB].choose(rng).unwrap(), byte);
        let write = world.request(A, "v", write);
        resize(
            &mut world,
            u64::from(byte) * 200 * stonework_map::SLOT_BYTES,
        );
        let pause_ms = *[0, 20, 60, 300, 520, 2000].choose(rng).unwrap();
        world.run(Duration::from_millis(pause_ms));

        let server = rng.random_range(0..world.servers.len());
        let fault = rng.random_range(0..6);
        println!("shared {is_shared}, fault {fault} after {pause_ms} ms");
        match fault {
            0 => world.restart(server),
            1 => world.wipe(server),
            2 => world.restart_manager(),
            3 => {
                world.start_manager_on(backup.clone(), Provenance::Backup);
                world.run_until(|world| world.resume(false).is_ok());
            }
            4 => {
                for drain in [true, false] {
                    let name = format!("s{server}");
                    let _ = world.admin(AdminRequest::DrainServer { name, drain });
                    world.run(SECOND);
                }
            }
            _ => drop(world.snap(&format!("v@{byte}"))),
        }
        world.wait_for(write).unwrap();
        contents[stripe as usize] = byte;
        world.wait_ok();
    }

    resize(&mut world, 1 << 40);
    world.run_until(|world| world.view("v").groups.len() >= 8);
    world.kill(0);
    let reader = if is_shared { B } else { A };
    for (stripe, byte) in (0..).zip(contents) {
        let (offset, length) = (stripe * MIB, 4096);
        let read = world.request(reader, "v", Request::Read { offset, length });
        assert_eq!(first_byte(world.wait_for(read)), byte);
    }
}

/// The volume grows while its new groups are down. `restore` gets a back-up from before that.
fn grow_and_restore(restore: fn(&mut World, DatabaseCopy)) {
    let mut world = World::with_volume(12);
    let (backup, away) = (world.manager.copy(), strangers(&mut world));
    world.delay_heartbeats(SECOND);
    resize(&mut world, 1 << 40);
    away.iter().for_each(|&it| world.kill(it));
    world.run(SECOND / 2);
    assert_eq!(world.record("v").shares.len(), 1);

    restore(&mut world, backup);
    away.iter().for_each(|&it| world.start(it));
    world.run_until(|world| world.resume(false).is_ok());
    world.run(10 * SECOND);
    assert_eq!(world.record("v").size_bytes, 1 << 40);
    assert_eq!(strangers(&mut world), [0; 0], "the volume is not spread");
}

#[test]
fn a_restore_spreads_a_volume_whose_growth_was_waiting_for_its_groups() {
    grow_and_restore(|world, backup| world.start_manager_on(backup, Provenance::Backup));
}

/// An open bug.
#[test]
#[should_panic(expected = "the volume is not spread")]
fn a_restore_spreads_a_grown_volume_though_the_manager_restarts() {
    grow_and_restore(|world, backup| {
        world.start_manager_on(backup, Provenance::Backup);
        world.run(5 * SECOND);
        world.restart_manager();
    });
}

/// An open bug.
#[test]
#[should_panic(expected = "the volume is not spread")]
fn a_restore_spreads_a_grown_volume_that_the_back_up_lacks() {
    grow_and_restore(|world, _| {
        world.start_manager_on(world.first_copy.clone(), Provenance::Backup)
    });
}

#[test]
fn a_grown_volume_levels_a_room_ahead_that_takes_most_of_its_first_servers() {
    let mut world = World::with_disks(9, 2600, 64 * MIB);
    world.create_on(A, "v", 4 * MIB);
    resize(&mut world, 4096 * MIB);
    world.run(5 * SECOND);
    world.fill(A, "v", 16, 2).unwrap();

    let quotas = Vec::from_iter(world.record("v").shares.iter().map(|it| it.quota_parts));
    assert!(quotas[0] <= 2 * quotas[1], "{quotas:?}");
}

/// The room ahead has given the first group all the room of its servers, and every new group has one of those.
#[test]
fn a_grown_volume_on_small_disks_uses_its_new_groups() {
    let mut world = World::with_disks(9, 200, 8 * MIB);
    world.create_on(A, "v", 4 * MIB);
    world.write(A, "v", 0, 4096, 1).unwrap();
    resize(&mut world, 1024 * MIB);
    world.run(5 * SECOND);

    let first_group_mebibytes = 4 * 200 * stonework_map::SLOT_BYTES / MIB;
    let _ = world.fill(A, "v", first_group_mebibytes, 2);
    let used = Vec::from_iter((0..9).map(|it| world.stored_parts(it)));
    assert!(!used.contains(&0), "some servers stay empty: {used:?}");
}
