//! Snapshots of several volumes at one point in the order of their writes.

use stonework_control::message::{AdminRequest, Request};
use stonework_control::{RefusalKind, SnapshotState};
use stonework_map::BLOCK_BYTES;
use stonework_volume as volume;

use crate::clones::{check, clone, open};
use crate::world::*;

const BLOCK: u64 = BLOCK_BYTES as u64;

pub fn set_of(names: &[&str]) -> AdminRequest {
    AdminRequest::CreateSnapshotSet(names.iter().map(|it| it.parse().unwrap()).collect())
}

/// `a` holds `v`, and `b` holds `w`, whose log has other servers. The first block of each is full of ones.
pub fn world_with_two() -> (World, Vec<usize>) {
    let mut world = World::with_volume(18);
    world.create_on(B, "w", 4 * MIB);
    world.write(B, "w", 0, BLOCK, 1).unwrap();
    let own =
        &(&world.log_of("w") - &world.log_of("v")) - &world.group_of("v").into_iter().collect();
    assert!(own.len() >= 2);
    (world, own.into_iter().collect())
}

fn write(byte: u8) -> volume::Request {
    let (offset, data) = (0, vec![byte; BLOCK_BYTES].into());
    volume::Request::Write { offset, data }
}

#[test]
fn no_volume_of_a_set_is_written_until_all_are_pinned_even_across_a_restart() {
    for is_shared in [false, true] {
        let (mut world, only_ws) = world_with_two();
        if is_shared {
            world.detach("v");
            world.share(A, "v");
            let first = world.request(A, "v", write(1));
            world.wait_for(first).unwrap();
        }
        // The manager takes these servers for up.
        only_ws
            .iter()
            .for_each(|&it| world.servers[it].is_deaf = true);
        world.post("manager", Request::Admin(set_of(&["v@s", "w@s"])));
        world.run_until(|it| !it.record("v").pins.is_empty());
        world.run(SECOND);
        let later = world.request(A, "v", write(2));
        world.run(SECOND);
        world.restart_manager();
        world.run(5 * SECOND);
        assert!(
            !later.is_finished(),
            "a promise is broken: Wrong: v is written while w@s is pending"
        );

        only_ws
            .iter()
            .for_each(|&it| world.servers[it].is_deaf = false);
        world.wait_for(later).unwrap();
        world.write(B, "w", 0, BLOCK, 2).unwrap();
        for name in ["v", "w"] {
            let copy = format!("{name}-copy");
            clone(&mut world, &format!("{name}@s"), &copy).unwrap();
            open(&mut world, B, &copy);
            check(&mut world, B, &copy, &[1]);
        }
    }
}

#[test]
fn a_set_that_cannot_be_taken_whole_is_called_off_and_its_guests_go_on() {
    let (mut world, only_ws) = world_with_two();
    only_ws
        .iter()
        .for_each(|&it| world.servers[it].is_deaf = true);
    world.post("manager", Request::Admin(set_of(&["v@s", "w@s"])));
    world.run(SECOND);
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    world.run(SECOND);
    assert_eq!(world.snapshots("v"), []);
    only_ws.iter().for_each(|&it| world.kill(it));
    world.run(10 * SECOND);
    assert_eq!(
        world.admin(set_of(&["v@t", "w@t"])),
        Err(RefusalKind::Unavailable)
    );
    only_ws.iter().for_each(|&it| world.start(it));

    only_ws
        .iter()
        .for_each(|&it| world.servers[it].is_deaf = false);
    world.write(B, "w", 0, BLOCK, 2).unwrap();
    assert_eq!(world.snapshots("w"), []);
}

#[test]
fn a_bad_set_takes_nothing_and_only_a_set_passes_for_done() {
    let (mut world, _) = world_with_two();
    world.snap("v@old");
    world.snap("w@old");
    world.admin(set_of(&["v@s", "w@s"])).unwrap();
    world.await_snapshots("w");
    for (names, kind, is_done) in [
        (&["v@s", "w@s"][..], RefusalKind::Exists, true),
        (&["v@old", "w@old"], RefusalKind::Exists, false),
        (&["v@new", "w@s"], RefusalKind::Exists, false),
        (&["v@new", "x@new"], RefusalKind::NotFound, false),
        (&["v@new", "v@other"], RefusalKind::Invalid, false),
        (&[], RefusalKind::Invalid, false),
    ] {
        let request = world.stamped(set_of(names));
        let link = world.post("manager", request);
        let refusal = world.response(link).unwrap_err();
        assert_eq!(
            (refusal.kind, refusal.is_done_already),
            (kind, is_done),
            "{names:?}"
        );
    }
    assert_eq!(world.snapshots("v").len(), 2);
}

#[test]
fn a_host_that_restarts_amid_a_set_writes_nothing_until_all_are_pinned() {
    let (mut world, only_ws) = world_with_two();
    let slow = world.log_of("v");
    (only_ws.iter().chain(&slow)).for_each(|&it| world.servers[it].is_deaf = true);
    world.post("manager", Request::Admin(set_of(&["v@s", "w@s"])));
    world.run(SECOND);

    // The new process's claim waits behind the fence, and asks to open the volume too.
    world.hold(A, "v");
    world.run(SECOND / 10);
    (slow.iter()).for_each(|&it| world.servers[it].is_deaf = false);
    world.run(3 * SECOND);
    let later = world.request(A, "v", write(2));
    world.run(3 * SECOND);
    assert!(
        !later.is_finished(),
        "a promise is broken: Wrong: v is written while w@s is pending"
    );

    (only_ws.iter()).for_each(|&it| world.servers[it].is_deaf = false);
    world.wait_for(later).unwrap();
}

#[test]
fn an_old_state_with_an_open_set_destroys_none_of_its_snapshots() {
    for provenance in [Provenance::Backup, Provenance::Snapshot] {
        for (kept, deleted) in [("v", "w@s"), ("w", "v@s")] {
            let (mut world, _) = world_with_two();
            world.post("manager", Request::Admin(set_of(&["v@s", "w@s"])));
            world.manager.advance(world.now);
            let copy = world.manager.copy();
            world.restart_manager();
            world.run(5 * SECOND);
            ["v", "w"]
                .iter()
                .for_each(|it| _ = world.await_snapshots(it));
            world.unsnap(deleted);
            world.run(5 * SECOND);

            world.start_manager_on(copy, provenance);
            world.run(30 * SECOND);
            world.resume(false).unwrap();
            world.run(30 * SECOND);
            assert!(
                world.snapshots(kept) == [("s".into(), SnapshotState::Ready)],
                "a promise is broken: Lost: {kept}@s is gone"
            );
        }
    }
}

#[test]
fn a_set_is_called_off_though_a_restarted_manager_cannot_reach_one_of_its_logs() {
    let (mut world, only_ws) = world_with_two();
    (only_ws.iter()).for_each(|&it| world.servers[it].is_deaf = true);
    world.post("manager", Request::Admin(set_of(&["v@s", "w@s"])));
    world.run(2 * SECOND);
    world.restart_manager();
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    world.restart_manager();
    (only_ws.iter()).for_each(|&it| world.servers[it].is_deaf = false);
    world.run(30 * SECOND);
    assert_eq!([world.snapshots("v"), world.snapshots("w")], [[], []]);
}

#[test]
fn a_set_that_is_pending_does_not_pass_for_done() {
    let (mut world, only_ws) = world_with_two();
    (only_ws.iter()).for_each(|&it| world.servers[it].is_deaf = true);
    world.admin(set_of(&["v@s", "w@s"])).unwrap();
    world.run(SECOND);
    let repeated = world.admin(set_of(&["v@s", "w@s"]));
    assert_eq!(repeated, Err(RefusalKind::Unconfirmed));
}

#[test]
fn a_manager_that_is_lost_at_any_step_of_a_set_leaves_all_of_it_or_nothing() {
    let marks = |world: &mut World, name| {
        let record = world.manager.records().find(|it| it.name == name).unwrap();
        Vec::from_iter(record.snapshots().map(|it| it.open_set.is_some()))
    };
    let steps: [(&[bool], &[bool]); 3] = [(&[true], &[]), (&[true], &[true]), (&[false], &[true])];
    for provenance in [Provenance::Backup, Provenance::Snapshot] {
        for (vs, ws) in steps {
            let (mut world, only_ws) = world_with_two();
            let copy = world.manager.copy();
            for (index, server) in world.servers.iter_mut().enumerate() {
                server.disk_delay = SECOND / if only_ws.contains(&index) { 4 } else { 20 };
            }
            world.post("manager", Request::Admin(set_of(&["v@s", "w@s"])));
            world.run_until(|it| marks(it, "v") == vs && marks(it, "w") == ws);

            world.start_manager_on(copy, provenance);
            world.run(30 * SECOND);
            world.resume(false).unwrap();
            world.run(30 * SECOND);
            let found = [world.snapshots("v"), world.snapshots("w")];
            let whole = Vec::from_iter(ws.iter().map(|_| ("s".into(), SnapshotState::Ready)));
            assert!(
                found == [whole.clone(), whole],
                "a promise is broken: Wrong: a set has left {found:?}"
            );
            world.write(A, "v", 0, BLOCK, 2).unwrap();
        }
    }
}

#[test]
fn no_snapshot_of_a_set_can_be_used_before_all_are_made() {
    let (mut world, only_ws) = world_with_two();
    (only_ws.iter()).for_each(|&it| world.servers[it].is_deaf = true);
    world.admin(set_of(&["v@s", "w@s"])).unwrap();
    world.run_until(|it| !it.record("v").pins.is_empty());
    assert_eq!(world.snapshots("v"), [("s".into(), SnapshotState::Pending)]);
    assert_eq!(clone(&mut world, "v@s", "c"), Err(RefusalKind::Unconfirmed));
}
