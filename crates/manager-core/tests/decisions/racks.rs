//! Servers that are moved to another rack, servers in maintenance, and a host that is switched off.

use stonework_control::message::AdminRequest;
use stonework_control::{Health, RefusalKind};

use crate::world::*;

fn move_server(world: &mut World, index: usize, domain: String) {
    let names = vec![format!("s{index}")];
    world
        .admin(AdminRequest::MoveServers { names, domain })
        .unwrap();
}

fn maintain(world: &mut World, index: usize, seconds: u64) -> Result<(), RefusalKind> {
    let names = vec![format!("s{index}")];
    world
        .admin(AdminRequest::SetMaintenance { names, seconds })
        .map(drop)
}

#[test]
fn a_server_that_is_moved_beside_another_member_leaves_the_group_and_the_log() {
    let mut world = World::with_volume(7);
    let [moved, neighbour, ..] = world.group_of("v")[..] else {
        panic!()
    };
    move_server(&mut world, moved, format!("rack-{neighbour}"));
    assert_eq!(world.status().health, Health::Degraded);

    world.wait_ok();
    assert!(!world.group_of("v").contains(&moved));
    assert!(!world.log_of("v").is_superset(&[moved, neighbour].into()));
    world.kill(moved);
    world.kill(neighbour);
    world.write(A, "v", MIB, 4096, 2).unwrap();
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn a_restored_manager_relearns_a_corrected_rack() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    move_server(&mut world, 0, "attic".into());
    world.run(5 * SECOND);

    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    assert_eq!(world.server_views()[0].domain, "attic");
    move_server(&mut world, 0, "cellar".into());
    world.run(5 * SECOND);
    assert_eq!(world.server_views()[0].domain, "cellar");
}

#[test]
fn maintenance_outlasts_a_restart_of_the_manager_and_ends_by_itself() {
    let mut world = World::with_volume(7);
    let group = world.group_of("v");
    maintain(&mut world, group[0], 4 * GRACE.as_secs()).unwrap();
    assert_eq!(
        maintain(&mut world, group[1], 60),
        Err(RefusalKind::Invalid)
    );
    world.kill(group[0]);
    world.restart_manager();

    world.run(3 * GRACE);
    assert_eq!(
        (world.group_of("v"), world.status().health),
        (group.clone(), Health::Degraded)
    );
    world.run(2 * GRACE);
    assert!(!world.group_of("v").contains(&group[0]));
}

#[test]
fn a_group_that_loses_a_further_member_replaces_the_one_in_maintenance_too() {
    let mut world = World::with_volume(8);
    world.detach("v");
    world.wait_ok();
    let group = world.group_of("v");
    maintain(&mut world, group[0], 86_400).unwrap();
    world.kill(group[0]);
    world.run(2 * GRACE);

    world.kill(group[1]);
    world.run(2 * GRACE);
    assert!(
        world
            .group_of("v")
            .iter()
            .all(|it| !group[..2].contains(it))
    );
    world.attach(B, "v", false).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn a_volume_that_is_attached_to_a_host_which_is_switched_off_has_no_guest_that_could_hang() {
    let mut world = World::with_volume(6);
    world.kill_host(B);
    world.create("w", MIB).unwrap();
    world.attach(B, "w", false).unwrap();
    world.run(2 * GRACE);
    assert_eq!(world.status().health, Health::Ok);
}

#[test]
fn a_volume_that_is_made_during_maintenance_can_spare_all_its_servers() {
    let mut world = World::new(6);
    let away = Vec::from_iter((0..2).filter(|&it| maintain(&mut world, it, 3600).is_ok()));
    assert!(!away.is_empty());
    world.create_on(A, "v", 16 * MIB);
    away.into_iter().for_each(|it| world.kill(it));
    world.run(GRACE);
    assert_eq!(world.status().health, Health::Degraded);
    world.write(A, "v", MIB, 4096, 2).unwrap();
}
