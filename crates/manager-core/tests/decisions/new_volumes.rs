//! Volumes whose groups have yet to hear of them when the manager is lost.

use stonework_control::RefusalKind;
use stonework_control::message::PETITION_WAIT;
use stonework_map::{Incarnation, Petition};

use crate::clones;
use crate::world::*;

#[test]
fn a_new_volume_takes_no_write_while_one_of_its_groups_is_unknown() {
    let mut world = World::new(18);
    let backup = world.manager.copy();
    world.delay_heartbeats(PETITION_WAIT + SECOND);
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    assert_eq!(world.create("v", 12 * MIB), Err(RefusalKind::Unconfirmed));
    let away = world.credentials("v").groups.pop().unwrap();
    let is_away = |it: &usize| away.position_of(&key(&format!("s{it}")).public()).is_some();
    (0..18).filter(is_away).for_each(|it| world.kill(it));
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    assert!(!world.log_of("v").iter().any(is_away));
    world.run(5 * SECOND);

    world.attach(A, "v", false).unwrap();
    let attachment = world.find(A, "v").unwrap().attachment;
    let (incarnation, after) = (Incarnation(1), world.record("v").generation);
    let opened = world.petition(A, &attachment, Petition::Open { incarnation, after });
    assert_eq!(
        opened.map(|it| it.log.quota_bytes),
        Err(RefusalKind::Unavailable)
    );

    (0..18).filter(is_away).for_each(|it| world.start(it));
    world.open(A, "v");
    world.write(A, "v", 0, 4096, 1).unwrap();
    (0..18).filter(is_away).for_each(|it| world.restart(it));
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    clones::open(&mut world, B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn a_restore_finds_each_clone_that_was_confirmed_while_most_servers_were_silent() {
    let mut world = World::with_volume(18);
    world.snap("v@s");
    world.wait_ok();
    let (backup, parents) = (world.manager.copy(), world.group_of("v"));
    let away = || (0..18).filter(|it| !parents[..4].contains(it));

    // Nothing reaches their disks for a minute, and a restart forgets it.
    away().for_each(|it| world.servers[it].disk_delay = 60 * SECOND);
    let names = Vec::from_iter((0..4).map(|number| format!("c{number}")));
    for name in &names {
        world.run_until(|it| clones::clone(it, "v@s", name) != Err(RefusalKind::Unconfirmed));
    }
    for index in away() {
        world.restart(index);
        world.servers[index].disk_delay = Default::default();
    }

    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    for name in &names {
        clones::open(&mut world, B, name);
        assert_eq!(world.read(B, name, 0), Ok(1));
    }
}

#[test]
fn a_restore_finds_a_volume_whose_creation_has_only_just_succeeded() {
    let mut world = World::new(6);
    let backup = world.manager.copy();
    world.delay_heartbeats(3 * SECOND);
    world
        .servers
        .iter_mut()
        .for_each(|it| it.disk_delay = SECOND);
    world.create("v", MIB).unwrap();
    (0..6).for_each(|index| world.restart(index));

    world.start_manager_on(backup, Provenance::Backup);
    world.vouch_for("manager");
    world.run_until(|world| world.resume(false).is_ok());
    assert_eq!(world.view("v").size_bytes, MIB);
}

#[test]
fn a_restore_needs_no_force_for_a_clone_that_only_its_parents_servers_have() {
    let mut world = World::with_volume(18);
    world.snap("v@s");
    world.wait_ok();
    let (backup, parents) = (world.manager.copy(), world.group_of("v"));
    let away = || (0..18).filter(|it| !parents.contains(it));

    away().for_each(|it| world.servers[it].disk_delay = 600 * SECOND);
    let cloned = clones::clone(&mut world, "v@s", "c");
    assert_eq!(cloned, Err(RefusalKind::Unconfirmed));
    for index in away() {
        world.restart(index);
        world.servers[index].disk_delay = Default::default();
    }

    world.start_manager_on(backup, Provenance::Backup);
    world.run(10 * SECOND);
    world.resume(false).unwrap();
    world.wait_ok();
}
