//! A volume's new name, through restarts and restores of the manager.

use stonework_control::RefusalKind;
use stonework_control::message::AdminRequest;

use crate::world::*;

fn rename(world: &mut World, old: &str, new: &str) -> Result<(), RefusalKind> {
    let (old, new) = (old.into(), new.into());
    world
        .admin(AdminRequest::RenameVolume { old, new })
        .map(drop)
}

#[test]
fn two_volumes_that_have_swapped_their_names_keep_them_through_a_restore() {
    for provenance in [Provenance::Backup, Provenance::Copy, Provenance::Snapshot] {
        let mut world = World::with_volume(6);
        world.create("w", MIB).unwrap();
        let ids = ["v", "w"].map(|it| world.view(it).id);
        let backup = world.manager.copy();
        for (old, new) in [("v", "spare"), ("w", "v"), ("spare", "w")] {
            rename(&mut world, old, new).unwrap();
        }

        world.start_manager_on(backup, provenance);
        world.run(5 * SECOND);
        world.run_until(|world| world.resume(false).is_ok());
        assert_eq!(["w", "v"].map(|it| world.view(it).id), ids);
        world.attach(B, "w", true).unwrap();
        world.open(B, "w");
        assert_eq!(world.read(B, "w", 0), Ok(1));
    }
}

#[test]
fn until_the_servers_have_a_new_name_it_stays_and_the_old_one_is_not_free() {
    let mut world = World::with_volume(6);
    world.create("other", MIB).unwrap();
    (0..4).for_each(|index| world.kill(index));
    rename(&mut world, "v", "w").unwrap();

    assert_eq!(rename(&mut world, "w", "x"), Err(RefusalKind::Unconfirmed));
    assert_eq!(
        rename(&mut world, "other", "v"),
        Err(RefusalKind::Unconfirmed)
    );
    assert_eq!(world.create("v", MIB), Err(RefusalKind::Unconfirmed));

    world.restart_manager();
    (0..4).for_each(|index| world.start(index));
    world.wait_ok();
    rename(&mut world, "other", "v").unwrap();
}

#[test]
fn a_back_up_does_not_bring_back_a_name_that_was_given_and_taken_again() {
    let mut world = World::with_volume(6);
    (0..4).for_each(|index| world.kill(index));
    rename(&mut world, "v", "w").unwrap();
    let backup = world.manager.copy();
    (0..4).for_each(|index| world.start(index));
    world.wait_ok();
    rename(&mut world, "w", "v").unwrap();
    world.wait_ok();

    // The manager is shown the newest record before the log can tell it of those in between.
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.start_manager_on(backup, Provenance::Backup);
    world.run(5 * SECOND);
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run_until(|world| world.resume(false).is_ok());
    world.run(5 * SECOND);
    assert_eq!(world.record("v").name, "v");
}

#[test]
fn a_name_that_the_fewest_servers_have_confirmed_outlasts_a_restore_and_the_loss_of_one() {
    let mut world = World::with_volume(6);
    let (backup, id) = (world.manager.copy(), world.view("v").id);
    (0..3).for_each(|index| world.kill(index));
    rename(&mut world, "v", "w").unwrap();
    let name = "w".into();
    world.admin(AdminRequest::CheckName { name, id }).unwrap();

    world.kill(3);
    world.start_manager_on(backup, Provenance::Backup);
    (0..3).for_each(|index| world.start(index));
    world.run_until(|world| world.resume(true).is_ok());
    assert_eq!(world.view("w").id, id);
}

#[test]
fn a_late_clone_is_not_made_of_the_volume_that_has_got_its_sources_name() {
    let mut world = World::with_volume(6);
    world.create("w", MIB).unwrap();
    ["v@s", "w@s"].iter().for_each(|it| _ = world.snap(it));
    let [first, second, late] = ["first", "second", "late"].map(|name| {
        world.stamped(AdminRequest::CloneVolume {
            volume: "v".into(),
            snapshot: "s".into(),
            name: name.into(),
            placement: Default::default(),
        })
    });
    world.call("manager", first).unwrap();
    world.detach("v");
    world.call("manager", second).unwrap();
    for (old, new) in [("v", "spare"), ("w", "v")] {
        rename(&mut world, old, new).unwrap();
    }
    assert_eq!(world.call("manager", late), Err(RefusalKind::Overtaken));
}
