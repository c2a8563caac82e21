//! A request that is sent again, after its names have come to mean something else.

use stonework_control::RefusalKind;
use stonework_control::message::{AdminRequest, Reply};

use crate::world::*;

fn rename(world: &mut World, old: &str, new: &str) {
    let (old, new) = (old.into(), new.into());
    world
        .admin(AdminRequest::RenameVolume { old, new })
        .unwrap();
}

fn delete() -> AdminRequest {
    AdminRequest::DeleteVolume {
        name: "v".into(),
        force: true,
    }
}

#[test]
fn a_repeat_does_not_describe_the_next_volume_of_its_name() {
    let resize = AdminRequest::ResizeVolume {
        name: "v".into(),
        size_bytes: 1024 * MIB,
        force: true,
    };
    for request in [create_snapshot("v@s"), resize] {
        let mut world = World::with_volume(6);
        let once = world.stamped(request);
        world.call("manager", once.clone()).unwrap();
        world.call("manager", once.clone()).unwrap();

        rename(&mut world, "v", "old");
        world.create("v", MIB).unwrap();
        assert_eq!(world.call("manager", once), Err(RefusalKind::Overtaken));
    }
}

#[test]
fn a_repeat_does_not_describe_the_next_snapshot_of_its_name() {
    let mut world = World::with_volume(6);
    let once = world.stamped(create_snapshot("v@s"));
    world.call("manager", once.clone()).unwrap();
    world.await_snapshots("v");
    world.call("manager", once.clone()).unwrap();

    let deletion = world.stamped(delete_snapshot("v@s", false));
    world.call("manager", deletion.clone()).unwrap();
    world.await_snapshots("v");
    world.snap("v@s");
    assert_eq!(world.call("manager", once), Err(RefusalKind::Overtaken));

    let next = world.snapshots("v");
    world.call("manager", deletion).unwrap();
    world.run(5 * SECOND);
    assert_eq!((next.len(), world.snapshots("v")), (1, next));
}

#[test]
fn a_repeated_attach_does_not_get_the_attachment_that_has_replaced_its_own() {
    let mut world = World::with_volume(6);
    world.create("w", MIB).unwrap();
    let once = world.stamped(attach("w", "a", false));
    world.call("manager", once.clone()).unwrap();
    world.admin(attach("w", "a", false)).unwrap();
    world.call("manager", once.clone()).unwrap();

    world.admin(attach("w", "a", true)).unwrap();
    assert_eq!(world.call("manager", once), Err(RefusalKind::Overtaken));
}

#[test]
fn a_repeated_deletion_is_not_confirmed_by_that_of_a_newer_volume() {
    let mut world = World::with_volume(6);
    let id = world.view("v").id;
    rename(&mut world, "v", "aside");
    world.create("v", MIB).unwrap();
    world.admin(delete()).unwrap();
    world.run(5 * SECOND);
    rename(&mut world, "aside", "v");

    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    let once = world.stamped(delete());
    for _ in 0..2 {
        assert_eq!(world.call("manager", once.clone()), Ok(Reply::Number(id.0)));
    }
    assert_eq!(world.admin(delete()), Err(RefusalKind::Unconfirmed));
}
