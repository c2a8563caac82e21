//! A deleted volume needs its log until it is gone, so it may need a salvage.

use stonework_control::message::{AdminRequest, Reply};

use crate::clones::{clone, with_image};
use crate::world::*;

fn delete(world: &mut World, name: &str) {
    let (name, force) = (name.into(), true);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
}

fn salvage(world: &mut World, name: &str) {
    let (name, force) = (name.into(), true);
    (world.admin(AdminRequest::SalvageVolume { name, force })).unwrap();
}

fn await_deletions(world: &mut World) {
    world.run_until(|world| world.manager.volumes().all(|it| it.volume.is_deleted));
}

#[test]
fn a_pending_deletion_can_be_salvaged_after_a_restore() {
    for provenance in [Provenance::Copy, Provenance::Backup] {
        let mut world = World::with_volume(6);
        let (name, id) = ("v".into(), world.view("v").id);
        world.kill_host(A);
        (0..4).for_each(|index| world.kill(index));
        delete(&mut world, "v");
        world.start_manager_on(world.manager.copy(), provenance);
        world.run(10 * SECOND);
        world.vouch_for("manager");
        world.resume(true).unwrap();
        (0..4).for_each(|index| world.wipe(index));
        world.accept_disks();
        world.run(700 * SECOND);

        (world.admin(AdminRequest::ConfirmName { name, id })).unwrap();
        salvage(&mut world, "v");
        if provenance == Provenance::Backup {
            // A restore forgets a command that has not succeeded.
            world.run(10 * SECOND);
            world.resume(false).unwrap();
            delete(&mut world, "v");
        }
        await_deletions(&mut world);
    }
}

#[test]
fn an_image_that_was_deleted_before_its_clone_can_be_salvaged() {
    let mut world = with_image(World::new(6), 1);
    clone(&mut world, "image@1", "c").unwrap();
    delete(&mut world, "image");
    world.wait_ok();
    (0..3).for_each(|index| world.wipe(index));
    world.restart_manager();
    world.run(5 * SECOND);
    world.vouch_for("manager");
    world.accept_disks();
    world.run(5 * SECOND);

    delete(&mut world, "c");
    salvage(&mut world, "c");
    salvage(&mut world, "image");
    await_deletions(&mut world);
    world.wait_ok();
}

#[test]
fn a_salvage_means_the_live_volume_before_its_deleted_namesake() {
    let mut world = with_image(World::new(6), 1);
    clone(&mut world, "image@1", "c").unwrap();
    delete(&mut world, "image");
    world.wait_ok();
    world.create("image", MIB).unwrap();
    world.wait_ok();
    (0..3).for_each(|index| world.wipe(index));
    world.restart_manager();
    world.run(5 * SECOND);
    world.vouch_for("manager");
    world.accept_disks();
    world.run(5 * SECOND);

    let (name, force) = ("image".into(), true);
    let reply = world.admin(AdminRequest::SalvageVolume { name, force });
    let live = world.view("image").id;
    assert!(matches!(reply, Ok(Reply::Volume(it)) if it.id == live));
}

#[test]
fn the_status_gives_a_name_for_the_salvage_of_a_deleted_image_that_the_back_up_lacks() {
    let world = World::new(6);
    let backup = world.manager.copy();
    let mut world = with_image(world, 1);
    let name = format!("recovered-volume-{}", world.view("image").id);
    clone(&mut world, "image@1", "c").unwrap();
    delete(&mut world, "image");
    world.wait_ok();
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();
    (0..3).for_each(|index| world.wipe(index));
    world.restart_manager();
    world.run(5 * SECOND);
    world.vouch_for("manager");
    world.accept_disks();
    world.run(5 * SECOND);

    delete(&mut world, "c");
    salvage(&mut world, "c");
    let notes = world.status().notes;
    let is_hint = |it: &String| it.contains("salvage") && it.contains(&name);
    assert!(notes.iter().any(is_hint), "{notes:?}");
    salvage(&mut world, &name);
    await_deletions(&mut world);
    world.wait_ok();
}

#[test]
fn a_name_is_not_confirmed_for_a_deleted_namesake_which_can_still_be_salvaged() {
    let mut world = with_image(World::new(6), 1);
    let deleted = world.view("image").id;
    clone(&mut world, "image@1", "c").unwrap();
    delete(&mut world, "image");
    world.wait_ok();
    world.create("image", MIB).unwrap();
    world.wait_ok();
    let live = world.view("image").id;
    (0..3).for_each(|index| world.wipe(index));
    world.start_manager_on(world.manager.copy(), Provenance::Copy);
    world.run(5 * SECOND);
    world.vouch_for("manager");
    world.accept_disks();

    let confirm = |id| AdminRequest::ConfirmName {
        name: "image".into(),
        id,
    };
    assert!(world.admin(confirm(deleted)).is_err());
    world.admin(confirm(live)).unwrap();
    salvage(&mut world, "image");
    world.run(60 * SECOND);
    let (name, force) = ("image".into(), true);
    let reply = world.admin(AdminRequest::SalvageVolume { name, force });
    assert!(matches!(reply, Ok(Reply::Volume(it)) if it.id == deleted));
}
