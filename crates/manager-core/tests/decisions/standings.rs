//! When a server speaks for its logs again, and when a close may do without it.

use std::ops::Range;
use std::rc::Rc;

use stonework_control::message::{AdminRequest, Request};
use stonework_control::{HeartbeatReport, RefusalKind, SignedRecord};
use stonework_storage::Memory;

use crate::world::*;

/// The volume `v` has ones in its first block, which are committed. The twos in its second block are only in
/// the log, whose holder is dead.
fn with_unclosed_log(servers: usize) -> World {
    let mut world = World::with_volume(servers);
    world.commit(A, "v");
    world.write(A, "v", 4096, 4096, 2).unwrap();
    world.run(2 * SECOND);
    world.kill_host(A);
    world
}

fn take_over_and_read(world: &mut World) -> [u8; 2] {
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    [0, 4096].map(|offset| world.read(B, "v", offset).unwrap())
}

/// Restarts the servers on these disks, or on empty ones, and returns those that they had.
fn swap_disks(world: &mut World, servers: Range<usize>, disks: Vec<Rc<Memory>>) -> Vec<Rc<Memory>> {
    let (mut disks, mut former) = (disks.into_iter(), Vec::new());
    for index in servers {
        world.kill(index);
        let disk = disks.next().unwrap_or_default();
        former.push(std::mem::replace(&mut world.servers[index].disk, disk));
        world.start(index);
    }
    world.run(2 * SECOND);
    former
}

fn assert_the_close_waits(world: &mut World) {
    let log = world.record("v").log.id;
    world.run(2 * HOLDER_GRACE);
    let record = world.record("v");
    assert_eq!((record.log.id, record.log.lost_members.count()), (log, 0));
}

#[test]
fn the_late_reports_of_dead_processes_cost_no_log() {
    let mut world = with_unclosed_log(6);
    world.kill(5);
    world.kill(4);
    let late = Vec::from_iter((0..3).map(|index| world.servers[index].report.clone()));
    (0..3).for_each(|index| world.restart(index));

    for _ in 0..2 {
        world.run(2 * SECOND);
        for (index, report) in late.iter().enumerate() {
            let report = Request::Heartbeat(report.clone().into());
            let link = world.post(&format!("s{index}"), report);
            assert_eq!(world.answer(link).err(), Some(RefusalKind::NotFound));
        }
    }
    world.start(4);
    assert_eq!(take_over_and_read(&mut world), [1, 2]);
}

#[test]
fn disks_that_are_put_back_speak_for_their_logs_again() {
    for (count, blank_starts) in [(1, 1), (2, 1), (3, 1), (4, 1), (3, 20)] {
        let mut world = with_unclosed_log(6);
        world.kill(5);
        world.kill(4);
        for _ in 0..2 {
            let disks = swap_disks(&mut world, 0..count, Vec::new());
            for _ in 1..blank_starts {
                swap_disks(&mut world, 0..count, Vec::new());
            }
            world.restart_manager();
            swap_disks(&mut world, 0..count, disks);
        }
        world.start(4);
        assert_eq!(take_over_and_read(&mut world), [1, 2]);
    }
}

#[test]
fn an_old_copy_does_not_pass_for_the_disk_that_was_taken_out() {
    let mut world = World::with_volume(6);
    let copy = world.servers[0].disk.after_crash(0);
    world.write(A, "v", 4096, 4096, 2).unwrap();
    world.run(2 * SECOND);
    world.kill_host(A);
    world.kill(5);
    swap_disks(&mut world, 0..1, Vec::new());
    swap_disks(&mut world, 0..1, vec![copy.into()]);
    assert_the_close_waits(&mut world);
}

#[test]
fn a_restored_manager_does_not_make_a_new_disk_speak_for_an_older_log() {
    let mut world = with_unclosed_log(6);
    let backup = world.manager.copy();
    world.kill(5);
    swap_disks(&mut world, 0..1, Vec::new());
    world.start_manager_on(backup, Provenance::Backup);
    world.restart(0);
    world.run_until(|world| world.resume(true).is_ok());
    assert_the_close_waits(&mut world);

    world.start(5);
    assert_eq!(take_over_and_read(&mut world), [1, 2]);
}

#[test]
fn a_close_beside_an_emptied_member_waits_for_a_dead_one_until_that_is_back_or_both_are_given_up() {
    for is_given_up in [false, true] {
        let mut world = with_unclosed_log(6);
        world.kill(5);
        world.wipe(0);
        assert_the_close_waits(&mut world);

        if is_given_up {
            world.add_server("rack-5");
            let (name, force) = ("s5".into(), true);
            (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
            assert_the_close_waits(&mut world);
            salvage(&mut world, true).unwrap();
        } else {
            world.start(5);
        }
        assert_eq!(take_over_and_read(&mut world), [1, 2]);
    }
}

#[test]
fn revoking_servers_is_no_consent_to_close_a_log_without_them() {
    let mut world = with_unclosed_log(8);
    let dead = Vec::from_iter(world.log_of("v").into_iter().take(2));
    for &index in &dead {
        world.kill(index);
    }
    for index in &dead {
        let (who, force) = (format!("s{index}"), true);
        world.admin(AdminRequest::Revoke { who, force }).unwrap();
    }
    assert_the_close_waits(&mut world);

    for index in &dead {
        let (name, force) = (format!("s{index}"), true);
        (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
    }
    assert_eq!(take_over_and_read(&mut world), [1, 2]);
}

#[test]
fn a_close_waits_for_servers_whose_new_keys_a_restored_manager_lacks() {
    for is_revoked in [false, true] {
        let mut world = World::with_volume(6);
        let backup = world.manager.copy();
        for index in 2..5 {
            world.kill(index);
            let (name, new) = (format!("s{index}"), key(&format!("new {index}")));
            (world.manager.change_key(&name, new.public(), world.now)).unwrap();
            world.servers[index].key = new;
            world.start(index);
            world.wait_ok();
        }
        world.write(A, "v", 4096, 4096, 2).unwrap();
        world.kill_host(A);
        (2..4).for_each(|index| world.kill(index));
        let groups = world.manager.groups().map(|it| it.signed().clone());
        let report = HeartbeatReport {
            shown: groups.map(SignedRecord::Group).collect(),
            ..Default::default()
        };
        world.start_manager_on(backup, Provenance::Backup);
        // A group's record gives a new key only once the old one is known as revoked.
        _ = world.call("s0", Request::Heartbeat(report.into()));
        world.run_until(|world| world.resume(true).is_ok());
        (2..4).for_each(|index| world.add_server(&format!("rack-{index}")));
        assert_the_close_waits(&mut world);
        let status = world.status();
        let mut remarks = status.reasons.iter().chain(&status.notes);
        assert!(remarks.any(|it| it == "s2 has been revoked"));

        if is_revoked {
            let (who, force) = ("s2".into(), true);
            world.admin(AdminRequest::Revoke { who, force }).unwrap();
        }
        (2..4).for_each(|index| world.start(index));
        world.run(10 * SECOND);
        assert_eq!(take_over_and_read(&mut world), [1, 2]);
        let views = world.server_views();
        assert_eq!(views.iter().any(|it| it.name == "s2" && it.up), !is_revoked);
    }
}

fn salvage(world: &mut World, force: bool) -> Result<(), RefusalKind> {
    let name = "v".into();
    (world.admin(AdminRequest::SalvageVolume { name, force })).map(drop)
}

fn copy_disks(world: &World, count: usize) -> Vec<Rc<Memory>> {
    let servers = world.servers[..count].iter();
    servers.map(|it| it.disk.after_crash(0).into()).collect()
}

#[test]
fn consent_to_a_salvage_ends_once_the_log_has_had_its_quorum_again() {
    let mut world = World::with_volume(6);
    world.kill_host(A);
    let disks = copy_disks(&world, 2);
    (0..2).for_each(|index| world.wipe(index));
    world.run(2 * SECOND);
    (0..6).for_each(|index| world.hold_stewards_requests(index));
    salvage(&mut world, true).unwrap();

    for (index, disk) in disks.into_iter().enumerate() {
        world.kill(index);
        world.servers[index].disk = disk;
        world.start(index);
    }
    world.run(2 * SECOND);
    (0..2).for_each(|index| world.kill(index));
    (2..6).for_each(|index| world.deliver_late_requests(index));
    world.run(10 * SECOND);
    assert!(
        !world.record("v").is_being_salvaged(),
        "a promise is broken: Wrong: the consent for one outage gives up writes in the next"
    );
}

#[test]
fn a_salvage_takes_consent_and_keeps_the_writes_that_old_disks_still_have() {
    for count in 2..=6 {
        for is_shared in [false, true] {
            let mut world = World::with_volume(6);
            world.commit(A, "v");
            if is_shared {
                world.detach("v");
                world.share(B, "v");
                world.share(A, "v");
            }
            let write = |world: &mut World, offset| {
                let data = vec![2; 4096].into();
                let task = world.request(A, "v", stonework_volume::Request::Write { offset, data });
                world.wait_for(task).unwrap();
                world.run(2 * SECOND);
            };
            write(&mut world, 4096);
            let copies = copy_disks(&world, count);
            write(&mut world, 8192);
            assert_eq!(salvage(&mut world, true), Err(RefusalKind::NotFound));

            world.kill_host(A);
            swap_disks(&mut world, 0..count, copies);
            world.accept_disks();
            world.detach("v");
            assert_eq!(salvage(&mut world, false), Err(RefusalKind::InUse));
            assert_the_close_waits(&mut world);
            let reasons = world.status().reasons;
            assert!(reasons.iter().any(|it| it.contains("volume salvage")));

            salvage(&mut world, true).unwrap();
            assert_eq!(take_over_and_read(&mut world), [1, 2]);
            world.wait_ok();
        }
    }
}

#[test]
fn a_salvage_leaves_out_a_segment_that_is_lost_and_says_so() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    world.run(2 * SECOND);
    let copies = copy_disks(&world, 3);
    world.write(A, "v", 0, MIB / 2, 2).unwrap();
    world.kill_host(A);
    world.run(2 * SECOND);
    swap_disks(&mut world, 0..3, copies);
    world.accept_disks();

    salvage(&mut world, true).unwrap();
    assert_eq!(take_over_and_read(&mut world), [1, 0]);
    let notes = world.status().notes;
    assert!(notes.iter().any(|it| it.contains("v HAS LOST")));
}

#[test]
fn consent_to_a_salvage_does_not_cover_the_next_log() {
    let mut world = with_unclosed_log(6);
    swap_disks(&mut world, 0..2, Vec::new());
    world.accept_disks();
    salvage(&mut world, true).unwrap();
    assert_eq!(take_over_and_read(&mut world), [1, 2]);
    world.wait_ok();

    world.kill_host(B);
    swap_disks(&mut world, 0..2, Vec::new());
    assert_the_close_waits(&mut world);
}

#[test]
fn committed_data_outlives_all_the_servers_of_the_log() {
    for is_restored in [false, true] {
        let mut world = World::new(12);
        for (name, servers) in [("neighbour", 0..6), ("v", 6..12)] {
            let others = (0..12).filter(|it| !servers.contains(it));
            others.clone().for_each(|index| world.kill(index));
            world.create(name, 4 * MIB).unwrap();
            others.for_each(|index| world.start(index));
            world.run(2 * SECOND);
        }
        for name in ["neighbour", "v"] {
            world.attach(A, name, false).unwrap();
            world.open(A, name);
        }
        world.write(A, "v", 0, 4096, 1).unwrap();
        world.commit(A, "v");
        world.kill_host(A);

        let (log, group) = (world.log_of("v"), world.group_of("v"));
        assert!(group.iter().all(|it| !log.contains(it)));
        log.into_iter().for_each(|index| world.kill(index));
        if is_restored {
            world.start_manager_on(world.manager.copy(), Provenance::Backup);
            world.vouch_for("manager");
            world.run_until(|world| world.resume(true).is_ok());
        } else {
            world.restart_manager();
        }
        assert_the_close_waits(&mut world);
        salvage(&mut world, true).unwrap();
        world.run(10 * SECOND);
        assert_eq!(take_over_and_read(&mut world), [1, 0]);
    }
}

#[test]
fn a_salvage_is_refused_while_no_commit_could_end_it() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    (0..2).for_each(|index| world.kill(index));
    world.run(2 * HOLDER_GRACE);
    assert_eq!(salvage(&mut world, true), Err(RefusalKind::InUse));
    world.run(5 * SECOND);
    assert_eq!(world.read(A, "v", 0).unwrap(), 1);
}

#[test]
fn a_salvage_without_two_members_leaves_a_segment_out_only_if_a_third_has_missed_it() {
    for (has_missed_it, is_dead) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::with_volume(6);
        world.commit(A, "v");
        world.run(2 * SECOND);
        if has_missed_it {
            world.kill(5);
        }
        world.write(A, "v", 0, MIB, 2).unwrap();
        world.kill_host(A);
        world.run(2 * SECOND);
        world.wipe(0);
        match is_dead {
            true => world.kill(1),
            false => world.wipe(1),
        }
        world.restart(5);
        world.run(2 * HOLDER_GRACE);

        salvage(&mut world, true).unwrap();
        let expected = if has_missed_it { [1, 0] } else { [2, 2] };
        assert_eq!(take_over_and_read(&mut world), expected);
        let notes = world.status().notes;
        let is_told = notes.iter().any(|it| it.contains("v HAS LOST"));
        assert_eq!(is_told, has_missed_it);
    }
}

#[test]
fn a_salvage_decides_again_when_servers_return_before_its_commit() {
    for restarts in [false, true] {
        let mut world = World::with_volume(6);
        world.commit(A, "v");
        world.write(A, "v", 8192, 4096, 3).unwrap();
        world.run(2 * SECOND);
        let copies = copy_disks(&world, 3);
        world.servers[5].is_deaf = true;
        world.write(A, "v", 4096, 4096, 2).unwrap();
        world.run(2 * SECOND);
        world.kill_host(A);
        world.servers[5].is_deaf = false;
        let disks = swap_disks(&mut world, 0..3, copies);
        world.accept_disks();

        // The closer gives up the twos, which only two others have. It keeps the threes, so its commit needs these.
        (0..3).for_each(|index| world.servers[index].is_deaf = true);
        world.detach("v");
        salvage(&mut world, true).unwrap();
        if restarts {
            world.restart_manager();
        }
        world.run(45 * SECOND);
        assert_eq!(world.record("v").log.lost_members.count(), 3);
        (0..3).for_each(|index| world.servers[index].is_deaf = false);
        swap_disks(&mut world, 0..3, disks);
        world.accept_disks();
        assert_eq!(take_over_and_read(&mut world), [1, 2]);
        assert_eq!(world.read(B, "v", 8192), Ok(3));
    }
}

#[test]
fn a_salvage_waits_for_a_server_outside_the_log_that_may_have_a_segment() {
    for (has_missed_it, returns) in [(true, true), (true, false), (false, true)] {
        let mut world = World::with_volume(6);
        world.commit(A, "v");
        world.kill(5);
        world.add_server("rack-5");
        world.run_until(|world| world.log_of("v").contains(&6));
        if !has_missed_it {
            world.start(5);
            world.run(2 * SECOND);
        }
        world.write(A, "v", 0, MIB, 2).unwrap();
        world.kill_host(A);
        world.restart(5);
        swap_disks(&mut world, 0..2, Vec::new());
        world.accept_disks();
        world.run(5 * SECOND);
        world.kill(5);
        assert!(world.group_of("v").contains(&5) && !world.log_of("v").contains(&5));

        world.detach("v");
        salvage(&mut world, true).unwrap();
        world.run(GRACE / 2);
        if returns {
            world.start(5);
        }
        let expected = if has_missed_it { [1, 0] } else { [2, 2] };
        assert_eq!(take_over_and_read(&mut world), expected);
    }
}

#[test]
fn blank_disks_are_kept_out_across_restarts_of_the_manager() {
    let mut world = with_unclosed_log(6);
    let disks = swap_disks(&mut world, 0..5, Vec::new());
    for _ in 0..2 {
        world.restart_manager();
        world.run(HOLDER_GRACE);
        assert_eq!(salvage(&mut world, true), Err(RefusalKind::InUse));
    }
    swap_disks(&mut world, 0..5, disks);
    assert_eq!(take_over_and_read(&mut world), [1, 2]);
}

#[test]
fn a_disk_that_was_put_back_is_known_though_the_manager_has_saved_no_heartbeat_since() {
    let mut world = with_unclosed_log(6);
    world.kill(5);
    world.kill(4);
    for _ in 0..3 {
        let disk = swap_disks(&mut world, 0..1, Vec::new()).remove(0);
        world.kill(0);
        world.servers[0].disk = disk;
        let blank_run = world.servers[0].report.member.incarnation;
        world.start(0);
        world.run_until(|world| {
            let report = &world.servers[0].report.member;
            report.incarnation != blank_run && report.is_admitted
        });
        world.kill(0);
        world.restart_manager();
    }
    world.start(0);
    world.start(4);
    assert_eq!(take_over_and_read(&mut world), [1, 2]);
}

/// The restored manager gives the blank disk the range of positions that the true one has.
#[test]
fn a_disk_that_came_after_the_back_up_speaks_for_its_logs_when_it_is_put_back() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    swap_disks(&mut world, 0..1, Vec::new());
    world.wait_ok();
    for _ in 0..100 {
        world.write(A, "v", 4096, 4096, 2).unwrap();
    }
    world.kill_host(A);
    let log = world.record("v").log.id;

    world.kill(0);
    world.start_manager_on(backup, Provenance::Backup);
    let disks = swap_disks(&mut world, 0..1, Vec::new());
    swap_disks(&mut world, 0..1, disks);
    world.run_until(|world| world.resume(false).is_ok());
    world.kill(5);
    world.detach("v");
    world.run(2 * HOLDER_GRACE);
    let is_closed = world.record("v").log.id != log;
    assert!(is_closed, "the disk that was put back is silent");
}

#[test]
fn a_disk_that_is_put_back_after_a_restore_is_silent_on_the_logs_of_its_stand_in() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    swap_disks(&mut world, 0..1, Vec::new());
    world.wait_ok();
    for _ in 0..100 {
        world.write(A, "v", 4096, 4096, 2).unwrap();
    }

    world.kill(0);
    world.start_manager_on(backup, Provenance::Backup);
    let disks = swap_disks(&mut world, 0..1, Vec::new());
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();
    world.write(A, "v", 4096, 4096, 3).unwrap();
    world.kill_host(A);
    world.kill(5);
    swap_disks(&mut world, 0..1, disks);
    world.detach("v");
    assert_the_close_waits(&mut world);
}
