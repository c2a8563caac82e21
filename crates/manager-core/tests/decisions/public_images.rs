//! The clones of a public image inherit from a copy, which has only what the image shows.

use stonework_control::message::{AdminRequest, Reply};
use stonework_control::{RefusalKind, TenancyRequest};
use stonework_map::BLOCK_BYTES;

use crate::clones::{await_emptiness, check, clone, delete, open};
use crate::world::*;

/// The image has a MiB of twos, over the ones that it had first, and is public.
fn world_with_image() -> World {
    let mut world = World::new(6);
    world.create_on(A, "image", 2 * MIB);
    world.fill(A, "image", 1, 1).unwrap();
    world.commit(A, "image");
    // The parts stay, since one of their blocks is never overwritten.
    for block in 1..256 {
        world
            .write(
                A,
                "image",
                block * BLOCK_BYTES as u64,
                BLOCK_BYTES as u64,
                2,
            )
            .unwrap();
    }
    world.snap("image@1");
    world.detach("image");
    set_public(&mut world, true);
    world
}

fn set_public(world: &mut World, is_public: bool) {
    let name = "image@1".parse().unwrap();
    let request = match is_public {
        true => TenancyRequest::Publish(name),
        false => TenancyRequest::Unpublish(name),
    };
    world.admin(request.into()).unwrap();
}

fn names(world: &mut World) -> Vec<String> {
    let Ok(Reply::Volumes(volumes)) = world.admin(AdminRequest::ListVolumes { after: None }) else {
        panic!()
    };
    Vec::from_iter(volumes.into_iter().map(|it| it.name))
}

fn clone_and_check(world: &mut World, name: &str) {
    world.run_until(|world| clone(world, "image@1", name).is_ok());
    let (image, record) = (world.view("image").id, world.record(name));
    assert!(
        record.ancestors().iter().all(|it| it.volume != image)
            && record.keys.iter().all(|it| it.volume != image),
        "a promise is broken: Rights: a clone's host may read the image's own parts"
    );
    open(world, B, name);
    check(world, B, name, &[[1].as_slice(), &[2; 255], &[0]].concat());
}

#[test]
fn no_clone_inherits_what_a_public_image_had_erased() {
    let mut world = world_with_image();
    clone_and_check(&mut world, "first");
    let parent = world.view("first").parent.unwrap();
    assert!(parent.public && parent.snapshot.as_deref() == Some("image@1"));

    // The copy needs no clone to stay.
    delete(&mut world, "first");
    world.restart_manager();
    world.run(60 * SECOND);
    assert_eq!(names(&mut world), ["image"]);
    clone(&mut world, "image@1", "second").unwrap();

    delete(&mut world, "image");
    world.run(10 * SECOND);
    open(&mut world, B, "second");
    check(&mut world, B, "second", &[1, 2]);
    delete(&mut world, "second");
    await_emptiness(&mut world);
}

#[test]
fn the_copy_of_an_image_outlasts_a_restart_or_a_withdrawal_at_any_step() {
    for (ticks, is_withdrawn) in (0..8).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = world_with_image();
        world.run(ticks * SECOND / 2);
        if is_withdrawn {
            set_public(&mut world, false);
            world.run(SECOND / 2);
            set_public(&mut world, true);
        } else {
            world.restart_manager();
        }
        clone_and_check(&mut world, "first");
        set_public(&mut world, false);
        ["first", "image"]
            .into_iter()
            .for_each(|it| delete(&mut world, it));
        await_emptiness(&mut world);
    }
}

#[test]
fn a_restore_leaves_nothing_of_a_copy_but_what_its_clones_need() {
    for ticks in 0..8 {
        let mut world = world_with_image();
        let before = world.manager.copy();
        world.run(ticks * SECOND / 2);
        let is_cloned = clone(&mut world, "image@1", "first").is_ok();
        world.start_manager_on(before, Provenance::Backup);
        world.run_until(|world| world.resume(false).is_ok());
        world.run(20 * SECOND);

        assert_eq!(names(&mut world).len(), 1 + usize::from(is_cloned));
        delete(&mut world, "image");
        if is_cloned {
            open(&mut world, B, "first");
            check(&mut world, B, "first", &[1, 2]);
            delete(&mut world, "first");
        }
        await_emptiness(&mut world);
    }
}

#[test]
fn the_copy_is_billed_to_the_image_while_that_is_public() {
    let mut world = world_with_image();
    let own_bytes = world.view("image").usage.snapshot_bytes;
    clone_and_check(&mut world, "first");
    world.run(10 * SECOND);
    let billed =
        |world: &mut World| ["image", "first"].map(|it| world.view(it).usage.snapshot_bytes);
    let [images_bytes, clones_bytes] = billed(&mut world);
    assert!(images_bytes >= own_bytes + MIB && clones_bytes == 0);

    set_public(&mut world, false);
    world.run(SECOND);
    assert_eq!(billed(&mut world), [own_bytes, images_bytes - own_bytes]);
}

#[test]
fn nobody_can_change_the_volume_in_which_an_image_is_copied() {
    let mut world = world_with_image();
    assert_eq!(
        clone(&mut world, "image@1", "early"),
        Err(RefusalKind::Unavailable)
    );
    assert!(world.status().notes.iter().any(|it| it.contains("image@1")));
    world.run_until(|world| names(world).len() == 2);
    let draft = names(&mut world).pop().unwrap();
    assert_eq!(world.attach(B, &draft, true), Err(RefusalKind::InUse));
}

#[test]
fn an_image_is_copied_only_into_room_that_nobody_else_needs() {
    let mut world = World::with_disks(6, 1024, 1 << 30).with_trash(crate::trash::TRASH_TIME);
    for (name, mebibytes) in [("image", 72), ("old", 4), ("ballast", 48)] {
        world.create_on(A, name, mebibytes * MIB);
        world.fill(A, name, mebibytes, 1).unwrap();
        world.commit(A, name);
    }
    world.snap("image@1");
    crate::trash::delete(&mut world, "old");
    set_public(&mut world, true);
    world.run(30 * SECOND);
    assert!(
        crate::trash::trash(&mut world) == ["old"],
        "a promise is broken: Lost: the copy of an image has purged the trash"
    );
    assert!(clone(&mut world, "image@1", "early").is_err());

    world.detach("ballast");
    let (name, force) = ("ballast".into(), true);
    (world.admin(AdminRequest::PurgeVolume { name, force })).unwrap();
    world.run_until(|world| clone(world, "image@1", "late").is_ok());
    assert_eq!(crate::trash::trash(&mut world), ["old"]);
}
