//! Slow disks cost only time: no timer throws away a close that gets on.

use std::time::Duration;

use stonework_map::{BLOCK_BYTES, Incarnation, Petition};
use stonework_volume::{Reply, Request};

use crate::world::*;

const BLOCK: u64 = BLOCK_BYTES as u64;

fn set_seek(world: &mut World, milliseconds: u64) {
    for server in &mut world.servers {
        server.hard_disk.seek = Duration::from_millis(milliseconds);
    }
}

/// Each write is an entry of its own, which a close must read from every member.
fn write_entries(world: &mut World, host: usize, name: &str, count: u64) {
    for number in 0..count {
        let (offset, data) = (number % 64 * 2 * BLOCK, vec![7; BLOCK_BYTES].into());
        let write = world.request(host, name, Request::Write { offset, data });
        world.wait_for(write).unwrap();
    }
}

/// Returns how long the read took.
#[track_caller]
fn check(world: &mut World, host: usize, name: &str) -> Duration {
    let (offset, length, started) = (0, BLOCK_BYTES as _, world.now);
    let read = world.request(host, name, Request::Read { offset, length });
    let Ok(Reply::Read { data, .. }) = world.wait_for(read) else {
        panic!()
    };
    assert_eq!(data.into_bytes(), vec![7; BLOCK_BYTES]);
    world.now - started
}

/// The gateway `a` has crashed with so many entries in each volume's log, and has begun to close them.
fn after_a_crash(names: &[&str], entries: u64, seek_ms: u64) -> World {
    let mut world = World::new(6);
    for name in names {
        world.create_on(A, name, 1024 * MIB);
        write_entries(&mut world, A, name, entries);
    }
    world.kill_host(A);
    set_seek(&mut world, seek_ms);
    world.hosts[A].is_cut_off = false;
    names.iter().for_each(|name| world.start_holder(A, name));
    world.run(SECOND);
    world
}

#[test]
fn a_shared_log_whose_close_takes_minutes_is_closed_once() {
    let mut world = World::new(6);
    world.create("v", 1024 * MIB).unwrap();
    world.share(A, "v");
    world.share(B, "v");
    write_entries(&mut world, A, "v", 64);
    set_seek(&mut world, 4000);
    world.run_until(|world| world.record("v").log.is_fenced);

    let generation = world.record("v").generation;
    while let record = world.record("v")
        && record.log.is_fenced
    {
        assert_eq!(record.generation, generation);
        world.run(SECOND);
    }
    check(&mut world, B, "v");
}

#[test]
fn a_slow_close_ends_while_a_snapshot_waits() {
    let mut world = after_a_crash(&["v"], 1000, 50);
    world.admin(create_snapshot("v@a")).unwrap();
    // The holder has ten seconds, and the steward needs fifty.
    assert!(check(&mut world, A, "v") < 70 * SECOND);
    world.await_snapshots("v");
}

#[test]
fn closes_that_share_slow_disks_outlast_the_holders_grace() {
    let names = ["v", "w", "x", "y", "z"];
    let mut world = after_a_crash(&names, 1000, 64);
    let waits = names.map(|name| check(&mut world, A, name));
    assert!(waits.iter().sum::<Duration>() < HOLDER_GRACE + 350 * SECOND);
}

#[test]
fn a_close_ends_though_the_disks_take_seconds_to_sync() {
    let mut world = World::with_volume(6);
    write_entries(&mut world, A, "v", 1);
    world.kill_host(A);
    world.hosts[A].is_cut_off = false;
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = 9 * SECOND);
    world.start_holder(A, "v");
    world.admin(create_snapshot("v@a")).unwrap();
    check(&mut world, A, "v");
}

#[test]
fn a_holder_gets_time_for_a_slow_close_that_the_steward_cannot_make() {
    let mut world = after_a_crash(&["v"], 1000, 15);
    (world.servers.iter_mut()).for_each(|it| it.hard_disk.ignored = Some(key("manager").public()));
    world.admin(create_snapshot("v@a")).unwrap();
    check(&mut world, A, "v");
    world.await_snapshots("v");
}

#[test]
fn a_liar_that_keeps_taking_the_volume_from_the_steward_does_not_put_off_a_snapshot() {
    for seconds_held in [0, 5] {
        let mut world = World::new(6);
        world.create_on(A, "v", 1024 * MIB);
        write_entries(&mut world, A, "v", 100);
        world.hosts[A].is_paused = true;
        set_seek(&mut world, 50);
        world.admin(create_snapshot("v@a")).unwrap();

        let attachment = world.find(A, "v").unwrap().attachment;
        let end = world.now + 60 * SECOND;
        while world.record("v").pins.is_empty() {
            assert!(world.now < end, "the snapshot is still pending");
            // The liar has its own log fenced, so that the steward deposes nobody.
            _ = world.petition(A, &attachment, Petition::Share);
            world.run(2 * SECOND);
            let (incarnation, after) = (
                Incarnation(world.record("v").revision as _),
                world.record("v").generation,
            );
            _ = world.petition(A, &attachment, Petition::Open { incarnation, after });
            world.run(seconds_held * SECOND);
        }
    }
}
