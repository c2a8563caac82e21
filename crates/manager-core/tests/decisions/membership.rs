//! Replacing, draining and removing servers, and changing their keys.

use stonework_control::message::AdminRequest;
use stonework_control::{RefusalKind, ServerState, VolumeSpec};

use crate::world::*;

/// With data in the held volume `v` and the idle one `idle`, some of it uncommitted.
pub fn with_data(servers: usize) -> World {
    let mut world = World::with_volume(servers);
    world.create_on(B, "idle", MIB);
    world.fill(B, "idle", 1, 5).unwrap();
    world.detach("idle");
    world.fill(A, "v", 2, 2).unwrap();
    world.commit(A, "v");
    world.write(A, "v", 2 * MIB, MIB, 3).unwrap();
    world
}

pub fn check_data(world: &mut World) {
    for name in ["v", "idle"] {
        world.attach(B, name, true).unwrap();
        world.open(B, name);
    }
    let blocks = [("v", 0), ("v", 2 * MIB), ("idle", 0)];
    assert_eq!(
        blocks.map(|(name, offset)| world.read(B, name, offset).unwrap()),
        [2, 3, 5]
    );
}

pub fn drain(index: usize) -> AdminRequest {
    AdminRequest::DrainServer {
        name: format!("s{index}"),
        drain: true,
    }
}

pub fn cancel(index: usize) -> AdminRequest {
    AdminRequest::DrainServer {
        name: format!("s{index}"),
        drain: false,
    }
}

pub fn remove(index: usize, force: bool) -> AdminRequest {
    AdminRequest::RemoveServer {
        name: format!("s{index}"),
        force,
    }
}

#[test]
fn every_original_server_is_drained_and_removed() {
    let mut world = with_data(6);
    assert_eq!(world.admin(drain(0)), Err(RefusalKind::NoPlacement));
    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    (0..6).for_each(|index| drop(world.admin(drain(index)).unwrap()));

    world.run_until(|world| {
        world.server_views()[..6]
            .iter()
            .all(|it| it.state == ServerState::Drained)
    });
    world.run_until(|world| (0..6).all(|index| world.stored_parts(index) == 0));
    // A host names its newest record only in its next watch, for which a refusal asks.
    if world.admin(remove(0, false)) == Err(RefusalKind::OldRecords) {
        world.run(SECOND / 10);
        world.admin(remove(0, false)).unwrap();
    }
    world.kill(0);
    for index in 1..6 {
        world.admin(remove(index, false)).unwrap();
        world.kill(index);
    }
    assert_eq!(world.server_views().len(), 6);
    check_data(&mut world);
}

#[test]
fn a_dead_server_is_replaced_after_its_grace_and_another_can_then_die() {
    let mut world = with_data(7);
    let group = world.group_of("v");
    world.kill(group[0]);
    world.run(GRACE - SECOND);
    assert_eq!(world.group_of("v"), group);
    world.wait_ok();
    assert!(!world.group_of("v").contains(&group[0]));

    world.kill(group[1]);
    check_data(&mut world);
}

#[test]
fn none_is_replaced_while_many_are_down() {
    let mut world = with_data(12);
    let group = world.group_of("v");
    let others = (0..12).filter(|it| !group.contains(it)).take(2);
    others.chain([group[0]]).for_each(|index| world.kill(index));
    world.run(3 * GRACE);
    assert_eq!(world.group_of("v"), group);
}

#[test]
fn a_server_that_is_given_up_is_replaced_at_once_and_forgotten() {
    let mut world = with_data(7);
    let dead = world.group_of("v")[0];
    world.kill(dead);
    assert_eq!(world.admin(remove(dead, false)), Err(RefusalKind::InUse));
    world.admin(remove(dead, true)).unwrap();
    world.run(GRACE / 4);
    assert_eq!(world.server_views().len(), 6);
    check_data(&mut world);
}

#[test]
fn the_former_member_stays_until_the_joiner_has_its_parts_also_under_the_next_manager() {
    let mut world = with_data(6);
    world.add_server("rack-0");
    world.servers[6].is_deaf = true;
    (1..6).for_each(|index| world.servers[index].is_deaf = true);
    world.admin(drain(0)).unwrap();
    world.run(10 * SECOND);
    world.restart_manager();
    world.run(10 * SECOND);
    assert!(world.stored_parts(0) > 0 && !world.status().moves.is_empty());

    (1..7).for_each(|index| world.servers[index].is_deaf = false);
    world.wait_ok();
    world.run_until(|world| world.stored_parts(0) == 0);
    check_data(&mut world);
}

#[test]
fn a_drain_waits_for_a_member_that_is_down_and_says_so() {
    let mut world = with_data(6);
    world.kill(1);
    world.add_server("rack-0");
    world.admin(drain(0)).unwrap();
    world.run(10 * SECOND);
    assert!(
        world.server_views()[0]
            .blocked
            .as_ref()
            .unwrap()
            .contains("s1 is down")
    );
}

#[test]
fn a_new_server_takes_its_share() {
    let mut world = World::new(6);
    (0..7).for_each(|index| drop(world.create(&format!("v{index}"), MIB).unwrap()));
    world.add_server("rack-6");
    world.run(GRACE);
    assert!(world.server_views().iter().all(|it| it.groups == 6));
}

#[test]
fn a_change_of_key_keeps_the_writes_that_the_old_key_has_vouched_for() {
    let mut world = with_data(6);
    world.kill_host(A);
    world.kill(0);
    let (old, new) = (world.servers[0].key.public(), key("new"));
    world
        .manager
        .change_key("s0", new.public(), world.now)
        .unwrap();
    world.servers[0].key = new;
    world.start(0);
    world.run_until(|world| world.admin(AdminRequest::CheckRevocation(old)).is_ok());
    check_data(&mut world);
    world.wait_ok();
}

#[test]
fn a_revoked_server_loses_its_seats_even_if_nobody_can_take_them() {
    let mut world = with_data(6);
    let key = world.servers[0].key.public();
    world
        .admin(AdminRequest::Revoke {
            who: "s0".into(),
            force: false,
        })
        .unwrap();
    world.kill(0);
    world.run_until(|world| world.admin(AdminRequest::CheckRevocation(key)).is_ok());
    assert!(
        world
            .manager
            .groups()
            .all(|it| it.position_of(&key).is_none())
    );

    world.add_server("rack-0");
    assert!(world.wait_ok() < GRACE);
    check_data(&mut world);
}

#[test]
fn a_rebuild_wins_the_room_for_itself_back_from_spare_quotas() {
    let mut world = World::with_disks(7, 300, 8 * MIB);
    for name in ["u", "v", "w"] {
        world.create_on(A, name, 1024 * MIB);
        world.fill(A, name, 1, 1).unwrap();
    }
    world.kill(0);
    world.wait_ok();
}

#[test]
fn a_drain_ends_beside_a_member_or_a_joiner_that_is_never_whole() {
    for liar in [1, 6] {
        let mut world = with_data(6);
        world.add_server("rack-0");
        world.servers[liar].whole_at_most = 0;
        world.admin(drain(0)).unwrap();
        if liar == 6 {
            world.run_until(|world| world.group_of("v").contains(&liar));
            world.add_server("rack-0");
        }
        world.run_until(|world| world.server_views()[0].state == ServerState::Drained);
        let successor = world.servers.len() - 1;
        assert!(world.group_of("v").contains(&successor) && world.is_whole(successor));
        check_data(&mut world);
    }
}

#[test]
fn a_log_is_closed_once_two_of_its_members_are_removed_by_force() {
    let mut world = World::with_volume(8);
    world.kill_host(A);
    for dead in world.log_of("v").into_iter().take(2) {
        world.kill(dead);
        world.admin(remove(dead, true)).unwrap();
    }
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
    world.wait_ok();
}

#[test]
fn a_close_beside_two_dead_members_waits_for_the_admin() {
    let mut world = with_data(6);
    world.kill_host(A);
    (0..2).for_each(|dead| world.kill(dead));
    world.add_server("rack-0");
    world.add_server("rack-1");
    world.run(2 * GRACE);
    assert!(!world.record("v").is_idle());
    let reasons = world.status().reasons;
    assert!(
        reasons.iter().any(|it| it.contains("remove --force")),
        "{reasons:?}"
    );

    world.admin(remove(0, true)).unwrap();
    world.admin(remove(1, true)).unwrap();
    world.wait_ok();
    check_data(&mut world);
}

#[test]
fn a_move_that_two_deaths_have_stranded_ends_once_they_are_given_up() {
    let mut world = with_data(6);
    world.hosts[A].is_deaf = true;
    world.add_server("rack-0");
    world.admin(drain(0)).unwrap();
    world.run(SECOND);
    assert!(!world.status().moves.is_empty());
    world.kill_host(A);
    for dead in [1, 2] {
        world.kill(dead);
        world.add_server(&format!("rack-{dead}"));
    }
    world.run(2 * GRACE);
    assert!(
        world.server_views()[1]
            .blocked
            .as_ref()
            .unwrap()
            .contains("remove --force")
    );

    [1, 2]
        .into_iter()
        .for_each(|dead| drop(world.admin(remove(dead, true)).unwrap()));
    world.wait_ok();
    check_data(&mut world);
}

#[test]
fn an_idle_volume_outlives_two_members_of_its_log_and_a_restart_of_the_manager() {
    let mut world = with_data(6);
    (0..2).for_each(|dead| world.kill(dead));
    world.restart_manager();
    for dead in 0..2 {
        world.add_server(&format!("rack-{dead}"));
        world.admin(remove(dead, true)).unwrap();
    }
    world.wait_ok();
    check_data(&mut world);
}

#[test]
fn a_check_that_waits_for_two_members_ends_once_they_are_given_up() {
    for is_restored in [false, true] {
        let mut world = with_data(6);
        world.kill_host(A);
        (0..2).for_each(|dead| world.kill(dead));
        if is_restored {
            world.start_manager_on(world.manager.copy(), Provenance::Backup);
            world.run_until(|world| world.resume(true).is_ok());
        } else {
            world.restart_manager();
            world.detach("v");
        }

        for dead in 0..2 {
            world.add_server(&format!("rack-{dead}"));
            world.admin(remove(dead, true)).unwrap();
        }
        world.wait_ok();
        check_data(&mut world);
    }
}

#[test]
fn members_that_were_given_up_count_again_once_the_admin_has_called_that_off() {
    let mut world = with_data(6);
    world.kill_host(A);
    world.servers[2].is_deaf = true;
    for dead in 0..2 {
        world.kill(dead);
        world.add_server(&format!("rack-{dead}"));
        world.kill(6 + dead);
        world.admin(remove(dead, true)).unwrap();
    }
    world.run_until(|world| world.record("v").log.lost_members.count() == 2);

    world.kill(2);
    for index in 0..2 {
        world.start(index);
        let (name, drain) = (format!("s{index}"), false);
        (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
    }
    check_data(&mut world);
}

#[test]
fn all_members_are_drained_at_once_beside_a_joiner_that_is_never_whole() {
    let mut world = with_data(6);
    (0..7).for_each(|index| world.add_server(&format!("new-{index}")));
    world.servers[6].whole_at_most = 0;
    (0..6).for_each(|index| drop(world.admin(drain(index)).unwrap()));
    world.run_until(|world| {
        world.server_views()[..6]
            .iter()
            .all(|it| it.state == ServerState::Drained)
    });
    check_data(&mut world);
}

#[test]
fn a_server_is_not_removed_before_the_host_of_a_clone_has_heard_that_it_has_left() {
    let mut world = World::new(12);
    world.create_on(A, "image", MIB);
    world.fill(A, "image", 1, 1).unwrap();
    world.snap("image@s");
    world.detach("image");
    let inherited = world.group_of("image");
    crate::clones::clone(&mut world, "image@s", "clone").unwrap();
    crate::clones::open(&mut world, B, "clone");
    world.wait_ok();

    let leaver = inherited[0];
    assert!(!world.group_of("clone").contains(&leaver) && !world.log_of("clone").contains(&leaver));
    world.run(10 * SECOND);
    world.hosts[B].is_cut_off = true;
    world.admin(drain(leaver)).unwrap();
    world.run_until(|world| world.server_views()[leaver].groups == 0);
    world.run_until(|world| world.status().moves.is_empty());
    let refusal = world.admin(remove(leaver, false)).err();
    assert_eq!(refusal, Some(stonework_control::RefusalKind::OldRecords));

    world.hosts[B].is_cut_off = false;
    world.run_until(|world| world.admin(remove(leaver, false)).is_ok());
}

/// Ten servers in ten racks, on which a volume at 8+2 has come and gone.
pub fn after_a_wide_volume() -> World {
    let mut world = with_data(10);
    (world.admin(AdminRequest::CreateVolume(VolumeSpec {
        name: "wide".into(),
        size_bytes: 8 * MIB,
        block_bytes: 4096,
        code: "8+2".parse().unwrap(),
    })))
    .unwrap();
    world.attach(A, "wide", false).unwrap();
    world.open(A, "wide");
    world.fill(A, "wide", 8, 7).unwrap();
    world.commit(A, "wide");
    assert_eq!(world.admin(drain(9)), Err(RefusalKind::NoPlacement));
    world
}

pub fn delete_wide_volume(world: &mut World) {
    let (name, force) = ("wide".into(), true);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
    world.run(5 * SECOND);
}

#[test]
fn a_code_that_no_volume_has_keeps_no_server_from_leaving() {
    let mut world = after_a_wide_volume();
    delete_wide_volume(&mut world);
    world.admin(drain(9)).unwrap();
    world.run_until(|world| world.server_views()[9].state == ServerState::Drained);
    world.kill(8);
    world.admin(remove(8, true)).unwrap();
    world.run_until(|world| world.server_views().len() == 9);
    world.wait_ok();
    check_data(&mut world);

    for name in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        world.create_on(A, name, 16 * MIB);
        world.fill(A, name, 2, 9).unwrap();
    }
    world.wait_ok();
}

#[test]
fn a_server_that_has_missed_the_narrowing_of_its_group_frees_the_deleted_volume() {
    let mut world = after_a_wide_volume();
    world.kill(0);
    delete_wide_volume(&mut world);
    world.admin(drain(9)).unwrap();
    world.run(5 * SECOND);
    world.start(0);
    world.run_until(|world| world.server_views()[9].state == ServerState::Drained);
    world.wait_ok();
    check_data(&mut world);
}

#[test]
fn a_restore_does_not_bring_back_a_volume_whose_group_was_narrowed() {
    let mut world = after_a_wide_volume();
    let backup = world.manager.copy();
    delete_wide_volume(&mut world);
    world.admin(drain(9)).unwrap();
    world.run_until(|world| world.server_views()[9].state == ServerState::Drained);

    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();
    assert_eq!(world.status().volumes, 2);
    check_data(&mut world);
}

#[test]
fn new_volumes_work_after_three_lost_servers_were_replaced() {
    let names = ["a", "b", "c", "d"];
    let delete_all = |world: &mut World| {
        for name in names.map(String::from) {
            let force = false;
            (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
        }
    };
    for lost in [3, 4] {
        let mut world = World::new(6);
        for name in names {
            world.create(name, 2048 * MIB).unwrap();
        }
        // With only two members left, a deletion would take a salvage.
        if lost == 4 {
            delete_all(&mut world);
        }
        world.wait_ok();
        (0..lost).for_each(|index| world.kill(index));
        (6..6 + lost).for_each(|index| world.add_server(&format!("rack-{index}")));
        world.run(10 * SECOND);
        (0..lost).for_each(|index| drop(world.admin(remove(index, true)).unwrap()));

        world.create_on(A, "new", 2048 * MIB);
        world.fill(A, "new", 8, 1).unwrap();
        world.commit(A, "new");

        if lost == 3 {
            delete_all(&mut world);
        }
        world.run_until(|world| world.server_views().len() == 6);
        world.wait_ok();
    }
}
