//! A log that can have no entries keeps nobody from a volume beside 2f dead servers.

use std::time::Duration;

use stonework_control::RefusalKind;
use stonework_control::message::AdminRequest;
use stonework_manager_core::Provenance;
use stonework_map::Petition;

use crate::clones::roll_back;
use crate::world::*;

/// The steward has begun to count what the deletion of a snapshot frees, and two servers die.
fn interrupt_the_steward(has_reader: bool) -> World {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.snap("v@a");
    world.snap("v@b");
    if has_reader {
        world.open_reader(B, "v");
        check(&mut world);
    }
    world.wait_ok();

    (0..2).for_each(|index| world.servers[index].disk_delay = SECOND);
    let deletion = world.stamped(delete_snapshot("v@a", false));
    world.post("manager", deletion);
    world.run_until(|world| world.record("v").user.is_some());
    (0..2).for_each(|index| world.kill(index));
    assert_eq!(world.record("v").log.is_fenced, has_reader);
    world
}

fn check(world: &mut World) {
    crate::clones::check(world, B, "v", &[1]);
}

fn heal(world: &mut World) {
    for index in 0..2 {
        world.servers[index].disk_delay = Duration::ZERO;
        world.start(index);
    }
    world.run_until(|world| !world.record("v").is_overcounted());
    check(world);
}

#[test]
fn a_reader_gets_a_volume_back_from_a_steward_that_cannot_commit() {
    for has_reader in [false, true] {
        let mut world = interrupt_the_steward(has_reader);
        if !has_reader {
            world.open_reader(B, "v");
        }
        check(&mut world);
        heal(&mut world);
    }
}

#[test]
fn a_holder_gets_a_volume_back_from_a_steward_that_cannot_commit() {
    for force in [false, true] {
        let mut world = interrupt_the_steward(false);
        world.attach(B, "v", force).unwrap();
        world.open(B, "v");
        check(&mut world);
        heal(&mut world);
    }
}

#[test]
fn a_detached_volume_is_read_after_a_power_cut_that_two_servers_do_not_survive() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    for _ in 0..2 {
        (2..6).for_each(|index| world.restart(index));
        world.restart_manager();
        world.open_reader(B, "v");
        check(&mut world);
        world.detach("v");
    }
}

/// Such a release may have signed the next record when only those two and a liar had stored it.
#[test]
fn a_log_of_an_earlier_release_is_checked_once_by_a_whole_quorum() {
    let mut world = crate::encryption::with_plain_volume();
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    let (copy, revision) = (world.manager.copy(), world.record("v").revision);
    world.start_manager_on(
        copy.of_earlier_release(key("manager").public()),
        Provenance::Snapshot,
    );
    world.open_reader(B, "v");
    world.run(10 * SECOND);
    assert_eq!(world.record("v").revision, revision);

    world.start(0);
    check(&mut world);
    world.kill(0);
    world.restart_manager();
    world.detach("v");
    world.run_until(|world| !world.record("v").grants.fenced.is_empty());
}

#[test]
fn a_holder_reads_on_when_two_dead_members_are_replaced_after_a_managers_start() {
    let mut world = World::with_volume(6);
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    world.restart_manager();
    (6..8).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(3 * GRACE);
    crate::clones::check(&mut world, A, "v", &[1]);

    world.start(0);
    world.run_until(|world| !world.log_of("v").contains(&1));
}

#[test]
fn a_writer_that_comes_and_goes_beside_two_dead_servers_leaves_the_volume_readable() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    for is_writer in [true, false, true, true] {
        world.detach("v");
        match is_writer {
            true => world.hold(B, "v"),
            false => world.open_reader(B, "v"),
        }
        check(&mut world);
    }

    let (offset, data) = (0, vec![2; 4096].into());
    let write = world.request(B, "v", stonework_volume::Request::Write { offset, data });
    world.run(60 * SECOND);
    check(&mut world);
    world.start(0);
    world.wait_for(write).unwrap();
    assert!(world.record("v").log.sharing.is_none());
    crate::clones::check(&mut world, B, "v", &[2]);
}

#[test]
fn a_sharer_that_comes_and_goes_beside_two_dead_servers_reads_the_volume() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    for _ in 0..2 {
        world.detach("v");
        world.share(B, "v");
        check(&mut world);
    }
}

#[test]
fn a_sharers_write_ends_though_the_log_that_it_has_had_fenced_is_opened_again() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    world.share(B, "v");
    check(&mut world);
    let log = world.record("v").log.id;

    (0..2).for_each(|index| world.servers[index].disk_delay = SECOND);
    let (offset, data) = (1 << 20, vec![2; 4096].into());
    let write = world.request(B, "v", stonework_volume::Request::Write { offset, data });
    world.run_until(|world| world.record("v").log.is_fenced);
    (0..2).for_each(|index| world.kill(index));
    world.run_until(|world| !world.record("v").log.is_fenced);
    assert_eq!(world.record("v").log.id, log);

    (0..2).for_each(|index| world.start(index));
    world.wait_for(write).unwrap();
}

/// The write runs before the sharer's own task does, and so finds the handle that the fence has ended.
#[test]
fn a_sharers_write_ends_though_it_begins_just_as_its_log_is_opened_again() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    world.share(B, "v");
    check(&mut world);
    let log = world.record("v").log.id;
    let attachment = world.find(B, "v").unwrap().attachment;
    let copy = world.manager.copy();

    // A restore fences the log, and leaves no demand for a close that would outlast the fence.
    (0..2).for_each(|index| world.servers[index].disk_delay = SECOND);
    world.start_manager_on(copy, Provenance::Backup);
    world.run(10 * SECOND);
    world.resume(false).unwrap();
    world.run_until(|world| world.record("v").log.is_fenced);

    // A host refreshes its records when its attachments change.
    let refresh = |world: &mut World, other: &str| {
        world.create(other, 1 << 20).unwrap();
        world.attach(B, other, false).unwrap();
        world.run(SECOND / 4);
    };
    refresh(&mut world, "w");
    // The first request that waits wakes the sharer's task, so that must not be the write.
    let _read = world.request(
        B,
        "v",
        stonework_volume::Request::Read {
            offset: 0,
            length: 4096,
        },
    );
    world.run(SECOND / 10);
    assert!(world.record("v").log.is_fenced);

    world.hosts[B].is_paused = true;
    let (offset, data) = (1 << 20, vec![2; 4096].into());
    let write = world.request(B, "v", stonework_volume::Request::Write { offset, data });
    world.hold_heartbeats(10 * SECOND);
    world.petition(B, &attachment, Petition::Share).unwrap();
    assert!(!world.record("v").log.is_fenced);
    refresh(&mut world, "x");
    assert_eq!(world.credentials("v").demands.retire, None);

    // This manager would soon close the log for its own reasons, which would hide a wish that was never sent.
    world.hosts[B].is_paused = false;
    world.run(5 * SECOND);
    assert_eq!(world.credentials("v").demands.retire, Some(log));
    world.wait_for(write).unwrap();
}

#[test]
fn a_rollback_that_two_dead_servers_would_hold_up_is_refused_and_the_volume_stays_readable() {
    for (is_writer, has_restarted) in [(true, false), (false, false), (true, true)] {
        let mut world = World::with_volume(6);
        world.snap("v@a");
        world.write(A, "v", 0, 4096, 2).unwrap();
        world.detach("v");
        world.wait_ok();
        (0..2).for_each(|index| world.kill(index));
        let visit = |world: &mut World, byte| {
            match is_writer {
                true => world.hold(B, "v"),
                false => world.open_reader(B, "v"),
            }
            crate::clones::check(world, B, "v", &[byte]);
            world.detach("v");
        };
        visit(&mut world, 2);
        world.run(GRACE);
        if has_restarted {
            world.restart_manager();
        }
        assert_eq!(roll_back(&mut world, "v@a"), Err(RefusalKind::Unavailable));
        visit(&mut world, 2);

        world.start(0);
        world.restart_manager();
        roll_back(&mut world, "v@a").unwrap();
        world.run_until(|world| world.view("v").fence_holds);
        visit(&mut world, 1);
    }
}

/// Two servers are dead, and B has started on a detached volume, so that it only reads.
fn with_a_writer_that_only_reads() -> World {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    world.hold(B, "v");
    check(&mut world);
    world
}

/// The writer must open the volume once it can.
fn check_and_heal(world: &mut World) {
    world.run(60 * SECOND);
    check(world);
    world.start(1);
    let (offset, data) = (0, vec![2; 4096].into());
    let write = world.request(B, "v", stonework_volume::Request::Write { offset, data });
    world.wait_for(write).unwrap();
    world.run_until(|world| world.record("v").log.sharing.is_none());
    crate::clones::check(world, B, "v", &[2]);
}

fn detach_a(world: &mut World) {
    let (volume, node) = ("v".into(), Some("a".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();
}

#[test]
fn a_writer_that_only_reads_takes_no_new_disk_for_a_member_of_its_log() {
    let mut world = with_a_writer_that_only_reads();
    world.wipe(0);
    check_and_heal(&mut world);
}

#[test]
fn a_writer_that_finds_an_empty_log_fenced_takes_no_new_disk_for_a_member() {
    let mut world = with_a_writer_that_only_reads();
    world.detach("v");
    world.wipe(0);
    world.run(GRACE);
    assert!(world.record("v").log.is_fenced);
    world.hold(B, "v");
    check_and_heal(&mut world);
}

#[test]
fn a_writer_that_has_had_a_reader_reads_on_when_a_new_epoch_fences_its_empty_log() {
    let mut world = with_a_writer_that_only_reads();
    world.open_reader(A, "v");
    world.run(5 * SECOND);
    detach_a(&mut world);
    world.restart_manager();
    world.run(2 * GRACE);
    let epoch = world.record("v").grants.epoch;
    detach_a(&mut world);
    assert!(world.record("v").grants.epoch > epoch);
    check_and_heal(&mut world);
}

#[test]
fn a_writer_that_comes_beside_a_reader_and_two_dead_servers_is_ready_to_read() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    world.open_reader(A, "v");
    crate::clones::check(&mut world, A, "v", &[1]);
    world.hold(B, "v");
    world.await_handle(B, "v");
    check(&mut world);
}

#[test]
fn a_writer_reads_without_two_servers_that_the_manager_does_not_miss() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.servers[index].is_deaf = true);
    world.hold(B, "v");
    check(&mut world);
}

#[test]
fn a_writer_does_not_open_on_the_word_of_a_manager_that_is_about_to_miss_two_servers() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    (0..2).for_each(|index| world.servers[index].is_deaf = true);
    world.hold(B, "v");
    world.run(12 * SECOND);
    (0..2).for_each(|index| world.kill(index));
    check(&mut world);

    world.detach("v");
    world.open_reader(B, "v");
    check(&mut world);
}
