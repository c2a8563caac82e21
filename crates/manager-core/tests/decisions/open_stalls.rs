//! Open bugs in which a guest waits or fails, and which real processes show only if they win a race.
//!
//! Each story is played twice. The control leaves out one step and must pass, which shows that the story fails for
//! the reason that it gives.

use std::time::Duration;

use stonework_control::message::AdminRequest;
use stonework_map::Access;
use stonework_volume::{Holder, Request};

use crate::clones::{check, clone, flatten, roll_back};
use crate::membership::remove;
use crate::spreading::resize;
use crate::world::*;

const FIRST_BLOCK: Request = Request::Read {
    offset: 0,
    length: 4096,
};

/// Whether the host's request to `v` succeeds within five minutes. It must not fail.
fn is_answered(world: &mut World, host: usize, request: Request) -> bool {
    let (call, end) = (world.request(host, "v", request), world.now + 300 * SECOND);
    world.run_until(|world| call.is_finished() || world.now > end);
    call.is_finished() && world.wait_for(call).map(|_| true).unwrap()
}

/// The first detach after a manager's restart turns the epoch of the volume's grants.
fn read_a_snapshot_while_cut_off(has_epoch_turned: bool) {
    let mut world = World::with_volume(6);
    world.snap("v@a");
    world.restart_manager();
    world.wait_ok();
    let pin = world.open_snapshot(B, "v@a");
    let read = world.request_of_snapshot(B, pin, FIRST_BLOCK);
    world.wait_for(read).unwrap();

    world.hosts[B].is_cut_off = true;
    if has_epoch_turned {
        world.detach("v");
    }
    world.run(10 * SECOND);
    let read = world.request_of_snapshot(B, pin, FIRST_BLOCK);
    world.run(60 * SECOND);
    assert!(
        read.is_finished(),
        "the snapshot's reader waits for a manager"
    );
    world.wait_for(read).unwrap();
}

#[test]
fn a_snapshot_is_read_without_the_manager() {
    read_a_snapshot_while_cut_off(false);
}

#[test]
#[should_panic(expected = "the snapshot's reader waits for a manager")]
fn a_snapshot_is_read_without_the_manager_after_a_detach_that_its_host_has_missed() {
    read_a_snapshot_while_cut_off(true);
}

/// A server that has restarted speaks for no log until a manager has admitted its run.
fn read_after_restarts_without_a_manager(restarted: usize) {
    let mut world = World::with_volume(6);
    world.wait_ok();
    world.hosts[A].is_cut_off = true;
    for index in 0..restarted {
        world.restart(index);
        world.hold_heartbeats(3600 * SECOND);
        world.run(2 * SECOND);
    }
    let is_read = is_answered(&mut world, A, FIRST_BLOCK);
    assert!(is_read, "a read hangs, with all six servers running");
}

#[test]
fn a_guest_reads_after_three_servers_have_restarted_without_a_manager() {
    read_after_restarts_without_a_manager(3);
}

#[test]
#[should_panic(expected = "a read hangs, with all six servers running")]
fn a_guest_reads_after_four_servers_have_restarted_without_a_manager() {
    read_after_restarts_without_a_manager(4);
}

/// The receipts of a pack add up over time, so the holder drops its block though only three running servers have it.
fn read_while_the_two_dead_servers_change(is_packing: bool) {
    let mut world = World::with_volume(6);
    world.wait_ok();
    world.write(A, "v", 0, 4096, 2).unwrap();
    if !is_packing {
        world.commit(A, "v");
        world.wait_ok();
    }
    [5, 1].into_iter().for_each(|index| world.kill(index));
    world.begin(A, "v", Holder::commit).detach();
    world.run(SECOND);

    for (dies, returns) in [(0, 5), (4, 1)] {
        check(&mut world, A, "v", &[2]);
        world.kill(dies);
        world.start(returns);
        world.run(3 * SECOND);
    }
    let is_read = is_answered(&mut world, A, FIRST_BLOCK);
    assert!(
        is_read,
        "a packed block cannot be read beside 2f dead servers"
    );
}

#[test]
fn a_committed_block_is_read_while_the_two_dead_servers_change() {
    read_while_the_two_dead_servers_change(false);
}

#[test]
#[should_panic(expected = "a packed block cannot be read beside 2f dead servers")]
fn a_block_that_is_packed_beside_two_dead_servers_is_read_while_they_change() {
    read_while_the_two_dead_servers_change(true);
}

/// A clone that has only a reader is flattened beside a dead server. A second one dies after so many of its syncs.
fn reads_if_a_second_server_dies_in_a_flattening(syncs: u32) -> bool {
    const SYNC: Duration = Duration::from_millis(50);

    let mut world = World::new(6);
    world.create_on(A, "image", MIB);
    world.write(A, "image", 0, 4096, 1).unwrap();
    world.snap("image@a");
    clone(&mut world, "image@a", "v").unwrap();
    world.open_reader(B, "v");
    check(&mut world, B, "v", &[1]);
    world.wait_ok();

    world.kill(0);
    world.servers[1].disk_delay = SYNC;
    flatten(&mut world, "v", false).unwrap();
    world.run(syncs * SYNC);
    world.kill(1);
    world.run(10 * SECOND);
    is_answered(&mut world, B, FIRST_BLOCK)
}

#[test]
fn a_reader_goes_on_if_the_second_server_dies_after_a_close() {
    assert!(reads_if_a_second_server_dies_in_a_flattening(1000));
}

#[test]
#[should_panic(expected = "the reader hangs beside 2f dead servers")]
fn a_reader_goes_on_if_the_second_server_dies_at_any_step_of_a_close() {
    let is_read = (0..30).all(reads_if_a_second_server_dies_in_a_flattening);
    assert!(is_read, "the reader hangs beside 2f dead servers");
}

/// The log that the guest reads has both dead servers as members, and only a quorum can end it.
fn write_after_the_dead_are_replaced(has_new_disk: bool) {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    world.run(10 * SECOND);
    world.share(B, "v");
    check(&mut world, B, "v", &[1]);

    world.add_server("rack-6");
    match has_new_disk {
        true => world.wipe(0),
        false => world.start(0),
    }
    world.run(10 * SECOND);
    world.admin(remove(1, true)).unwrap();
    let (offset, data) = (0, vec![2; 4096].into());
    let is_written = is_answered(&mut world, B, Request::Write { offset, data });
    assert!(
        is_written,
        "the dead servers are replaced, and the write still waits"
    );
}

#[test]
fn a_guest_that_started_beside_two_dead_servers_writes_once_one_is_back() {
    write_after_the_dead_are_replaced(false);
}

#[test]
#[should_panic(expected = "the dead servers are replaced, and the write still waits")]
fn a_guest_that_started_beside_two_dead_servers_writes_once_both_are_replaced() {
    write_after_the_dead_are_replaced(true);
}

/// The manager refuses a rollback that would wait for dead servers, but decides that only once.
fn read_after_a_rollback_beside_two_hung_servers(are_missed: bool) {
    let mut world = World::with_volume(6);
    world.snap("v@a");
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.detach("v");
    world.wait_ok();
    world.open_reader(B, "v");
    check(&mut world, B, "v", &[2]);

    let lose_power = |world: &mut World| {
        (4..6).for_each(|index| world.kill(index));
        world.run(10 * SECOND);
    };
    (4..6).for_each(|index| world.servers[index].is_deaf = true);
    world.detach("v");
    if are_missed {
        lose_power(&mut world);
    }
    let _ = roll_back(&mut world, "v@a");
    lose_power(&mut world);

    let attach = AdminRequest::Attach {
        volume: "v".into(),
        node: "b".into(),
        access: Access::ReadOnly,
        force: false,
    };
    let is_read = world.admin(attach).is_ok() && {
        world.open_reader(B, "v");
        is_answered(&mut world, B, FIRST_BLOCK)
    };
    assert!(is_read, "the detached volume can no longer be read");
}

#[test]
fn a_volume_is_read_after_a_rollback_beside_two_servers_that_the_manager_misses() {
    read_after_a_rollback_beside_two_hung_servers(true);
}

#[test]
#[should_panic(expected = "the detached volume can no longer be read")]
fn a_volume_is_read_after_a_rollback_just_after_two_servers_have_hung() {
    read_after_a_rollback_beside_two_hung_servers(false);
}

fn fill_a_volume_that_grew_while_its_host_was_deaf(has_manager_restarted: bool) {
    let mut world = World::with_disks(9, 200, 8 * MIB);
    world.create_on(A, "v", 4 * MIB);
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.hosts[A].is_deaf = true;
    resize(&mut world, 1024 * MIB);
    world.run(2 * SECOND);
    if has_manager_restarted {
        world.restart_manager();
    }
    (world.hosts[A].is_deaf, world.hosts[A].seen) = (false, 0);
    world.run(10 * SECOND);

    let first_group_mebibytes = 4 * 200 * stonework_map::SLOT_BYTES / MIB;
    let _ = world.fill(A, "v", first_group_mebibytes, 2);
    let used = Vec::from_iter((0..9).map(|it| world.stored_parts(it)));
    assert!(!used.contains(&0), "some servers stay empty: {used:?}");
}

#[test]
fn a_grown_volume_uses_its_new_groups_though_its_host_hears_late() {
    fill_a_volume_that_grew_while_its_host_was_deaf(false);
}

#[test]
fn a_grown_volume_uses_its_new_groups_though_the_manager_restarts() {
    fill_a_volume_that_grew_while_its_host_was_deaf(true);
}
