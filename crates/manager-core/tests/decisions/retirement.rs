//! Where logs go, when they are retired, and what `ok` means.

use stonework_control::Health;
use stonework_control::message::{AdminRequest, Reply};
use stonework_manager_core::Intervention;
use stonework_map::LogId;

use crate::world::*;

fn log_id(world: &mut World) -> LogId {
    world.record("v").log.id
}

#[test]
fn a_hosts_logs_share_their_servers_and_two_hosts_do_not() {
    let mut world = World::new(12);
    for (host, name) in [(A, "a1"), (B, "b1"), (A, "a2"), (B, "b2"), (A, "a3")] {
        world.create_on(host, name, MIB);
    }
    let [a1, a2, a3, b1, b2] = ["a1", "a2", "a3", "b1", "b2"].map(|name| world.log_of(name));
    assert!(a1 == a2 && a1 == a3 && b1 == b2 && a1 != b1);
}

#[test]
fn a_log_has_no_two_servers_of_one_rack_however_that_is_spelt() {
    let mut world = World::new(5);
    world.add_server("Rack_04");
    world.run(SECOND);
    assert!(world.create("v", MIB).is_err());
    world.add_server("rack-5");
    world.run(SECOND);
    world.create_on(A, "v", MIB);
    assert!(world.log_of("v").contains(&6));
}

#[test]
fn six_servers_go_on_with_one_down_and_its_absence_retires_nothing() {
    let mut world = World::with_volume(6);
    world.kill(0);
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    world.write(B, "v", 4096, 4096, 2).unwrap();
    let log = log_id(&mut world);
    world.run(GRACE / 2);
    assert_eq!(
        (log_id(&mut world), world.status().health),
        (log, Health::Degraded)
    );

    world.start(0);
    let commit = world.record("v").view.commit;
    world.wait_ok();
    assert!(log_id(&mut world) == log && world.record("v").view.commit > commit);
}

#[test]
fn a_live_holder_leaves_a_dead_member_within_seconds_and_an_idle_volume_later() {
    let mut world = World::with_volume(8);
    world.create("idle", MIB).unwrap();
    let dead = *world
        .log_of("v")
        .intersection(&world.log_of("idle"))
        .next()
        .unwrap();
    let generation = world.record("v").generation;
    world.kill(dead);
    world.run(4 * SECOND);
    assert!(!world.log_of("v").contains(&dead) && world.log_of("idle").contains(&dead));
    assert_eq!(world.record("v").generation, generation);
    world.run(30 * SECOND);
    assert!(!world.log_of("idle").contains(&dead));
}

#[test]
fn a_holder_is_not_told_to_stop_reading_for_a_commit_that_cannot_be_made() {
    let mut world = World::with_volume(7);
    world.fill(A, "v", 1, 2).unwrap();
    let group = world.group_of("v");
    (0..2).for_each(|index| world.kill(group[index]));
    world.run(GRACE / 2);
    let demands = world.credentials("v").demands;
    assert!(demands.retire.is_none() && !demands.repair.is_due);
    assert_eq!(
        (world.read(A, "v", 0), world.status().health),
        (Ok(2), Health::Unavailable)
    );
}

#[test]
fn every_disk_can_be_lost_in_turn_if_each_waits_for_ok() {
    let mut world = World::with_volume(6);
    for index in 0..6 {
        // One write is only in the log, and the other only in a segment that no commit has.
        world.write(A, "v", 4096 * (index + 1), 4096, 3).unwrap();
        world
            .write(A, "v", MIB + index * MIB / 4, MIB / 4, 4)
            .unwrap();
        world.wipe(index as usize);
        world.wait_ok();
    }

    world.kill_host(A);
    world.kill(0);
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    for index in 0..6 {
        assert_eq!(world.read(B, "v", 4096 * (index + 1)), Ok(3));
        assert_eq!(world.read(B, "v", MIB + index * MIB / 4), Ok(4));
    }
}

#[test]
fn the_steward_soon_stands_in_for_a_dead_holder_whose_log_has_lost_a_disk() {
    let mut world = World::with_volume(6);
    world.kill_host(A);
    world.wipe(0);
    assert!(world.wait_ok() < HOLDER_GRACE / 4);
    assert!(world.record("v").is_idle());
}

#[test]
fn no_group_or_server_is_in_sync_while_a_dead_holders_log_has_lost_a_disk() {
    let mut world = World::with_volume(6);
    world.kill_host(A);
    world.wipe(0);
    world.run(2 * SECOND);
    assert_eq!(
        (
            world.status().groups_ok,
            world.server_views()[0].in_sync_groups
        ),
        (0, 0)
    );
}

#[test]
fn a_joiner_is_not_in_sync_while_it_lacks_uncommitted_segments() {
    let mut world = World::with_volume(6);
    world.write(A, "v", MIB, MIB, 2).unwrap();
    world.kill_host(A);
    world.kill(0);
    world.add_server("spare");
    let name = world.server_views()[0].name.clone();
    (world.admin(AdminRequest::RemoveServer { name, force: true })).unwrap();
    world.run_until(|world| world.group_of("v").contains(&6));
    world.run(3 * SECOND);

    let joiner = world.server_views().pop().unwrap();
    assert!(joiner.in_sync_groups < joiner.groups, "{joiner:?}");
}

#[test]
fn after_a_check_any_2f_servers_can_go_even_if_another_has_missed_a_segment_unseen() {
    let mut world = World::with_volume(6);
    world.servers[5].is_deaf = true;
    world.write(A, "v", MIB, MIB, 2).unwrap();
    world.run(SECOND / 10);
    world.servers[5].is_deaf = false;
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    for offset in (MIB..2 * MIB).step_by(64 << 10) {
        assert_eq!(world.read(A, "v", offset), Ok(2));
    }
}

#[test]
fn an_admin_who_keeps_restarting_one_server_waits_for_no_pause() {
    let mut world = World::with_volume(6);
    for _ in 0..10 {
        world.restart(0);
        assert!(world.wait_ok() < 2 * SECOND);
    }
}

#[test]
fn a_deaf_holder_is_deposed_after_its_grace_and_loses_nothing() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    world.hosts[A].is_deaf = true;
    world.wipe(0);
    assert!(world.wait_ok() > HOLDER_GRACE);
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn a_server_that_keeps_restarting_has_holders_commit_at_doubling_intervals() {
    let mut world = World::with_volume(6);
    let mut commits = Vec::new();
    for _ in 0..120 {
        world.restart(0);
        world.run(SECOND / 2);
        commits.push(world.record("v").view.commit);
    }
    commits.dedup();
    assert!((5..=12).contains(&commits.len()), "{commits:?}");
    world.wait_ok();
}

#[test]
fn a_disk_that_has_gone_back_is_noticed_by_a_later_manager_too() {
    let mut world = World::with_volume(6);
    let old_disk = world.servers[0].disk.after_crash(0);
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.run(10 * SECOND);
    world.kill(0);
    world.restart_manager();
    world.servers[0].disk = old_disk.into();
    world.start(0);
    assert!(
        world
            .status()
            .notes
            .iter()
            .any(|it| it.contains("s0 is back with an empty or different disk"))
    );
}

#[test]
fn everything_comes_back_from_a_power_cut() {
    let mut world = World::with_volume(6);
    world.kill_host(A);
    (0..6).for_each(|index| world.kill(index));
    world.restart_manager();
    (0..6).for_each(|index| world.start(index));
    world.hosts[A].is_cut_off = false;
    world.open(A, "v");
    assert_eq!(world.read(A, "v", 0), Ok(1));
    world.wait_ok();
}

#[test]
fn servers_that_all_move_are_found_again() {
    let mut world = World::with_volume(6);
    for index in 0..6 {
        world.kill(index);
        world.servers[index].address = format!("elsewhere:{index}");
    }
    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * MIB,
            force: false,
        })
        .unwrap();
    (0..6).for_each(|index| world.start(index));
    world.wait_ok();
    world.write(A, "v", 7 * MIB, MIB, 2).unwrap();
}

#[test]
fn a_server_can_stop_only_while_the_others_have_everything() {
    let mut world = World::with_volume(6);
    let can_stop = |world: &mut World, names: &[&str]| {
        let servers = names.iter().map(|&it| it.into()).collect();
        world
            .admin(AdminRequest::CanStop {
                servers,
                within_ms: 3000,
            })
            .map(|it| it == Reply::Blockers(Vec::new()))
    };
    assert_eq!(can_stop(&mut world, &["s0"]), Ok(true));
    assert!(can_stop(&mut world, &["s0", "s1"]).is_err());

    world.hosts[A].is_deaf = true;
    world.restart(1);
    world.run(5 * SECOND);
    assert_eq!(can_stop(&mut world, &["s0"]), Ok(false));
    world.wait_ok();
    world.run(2 * SECOND);
    assert_eq!(can_stop(&mut world, &["s0"]), Ok(true));
}

#[test]
fn a_rolling_restart_waits_for_no_pause() {
    let mut world = World::with_volume(6);
    for index in (0..6).chain(0..6) {
        world.restart(index);
        assert!(world.wait_ok() < 2 * SECOND);
    }
}

#[test]
fn a_volume_is_unavailable_while_too_many_disks_are_missing_and_whole_once_they_are_back() {
    let mut world = World::with_volume(6);
    world.fill(A, "v", 1, 2).unwrap();
    world.commit(A, "v");
    let disks = Vec::from_iter((0..3).map(|index| world.servers[index].disk.after_crash(0)));
    (0..3).for_each(|index| world.wipe(index));
    world.run(10 * SECOND);
    let status = world.status();
    assert!(status.health == Health::Unavailable && status.reasons[0].ends_with("wipe nothing"));

    for (index, disk) in disks.into_iter().enumerate() {
        world.kill(index);
        world.servers[index].disk = disk.into();
        world.start(index);
    }
    world.wait_ok();
    assert_eq!(world.read(A, "v", 0), Ok(2));
}

#[test]
fn no_commit_is_stored_on_blank_disks_while_the_former_ones_may_come_back() {
    for (blank, does_manager_restart) in [(3, false), (4, false), (3, true), (4, true)] {
        let mut world = World::with_volume(6);
        world.fill(A, "v", 1, 2).unwrap();
        world.run(SECOND / 10);
        let disks =
            Vec::from_iter((0..blank).map(|index| world.servers[index].disk.after_crash(0)));
        let commit = world.record("v").view.commit;
        (0..blank).for_each(|index| world.wipe(index));
        if does_manager_restart {
            world.run(SECOND);
            world.restart_manager();
        }
        world.run(2 * HOLDER_GRACE);
        assert_eq!(world.record("v").view.commit, commit);

        for (index, disk) in disks.into_iter().enumerate() {
            world.kill(index);
            world.servers[index].disk = disk.into();
            world.start(index);
        }
        world.wait_ok();
        assert_eq!(world.read(A, "v", 0), Ok(2));
    }
}

#[test]
fn a_holder_reads_on_if_the_manager_goes_just_after_telling_it_to_leave_its_log() {
    let mut world = World::with_volume(7);
    let (log, member) = (
        world.record("v").log.id,
        world.log_of("v").pop_first().unwrap(),
    );
    (world.servers.iter_mut()).for_each(|server| server.disk_delay = SECOND / 100);
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.kill(member);
    let retire = Intervention::RetireLog(world.record("v").id);
    world.manager.intervene(retire, world.now);
    world.run_until(|world| world.credentials("v").demands.retire == Some(log));
    world.hosts[A].is_cut_off = true;
    world.run(SECOND);

    let (offset, length) = (0, 4096);
    let read = world.request(A, "v", stonework_volume::Request::Read { offset, length });
    world.run(2 * SECOND);
    let record = world.record("v");
    assert!(record.log.id == log && !record.log.is_fenced);
    assert!(read.is_finished(), "the read waits for a manager");
}
