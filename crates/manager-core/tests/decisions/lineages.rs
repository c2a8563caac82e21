//! Clones that a platform makes without end, and which must leave their volumes able to have snapshots.

use stonework_control::message::{AdminRequest, Request};
use stonework_control::{Cause, RefusalKind};
use stonework_map::{Ancestry, BLOCK_BYTES, Pin};

use crate::clones::{check, clone, delete, open, with_image};
use crate::trash::{TRASH_TIME, trash};
use crate::world::*;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Returns whether the snapshot had to wait for a flattening.
fn snap_patiently(world: &mut World, name: &str) -> bool {
    let mut has_waited = false;
    world.run_until(|world| {
        let request = world.stamped(create_snapshot(name));
        let link = world.post("manager", request);
        let refusal = world.response(link).err();
        has_waited |= refusal.is_some();
        (refusal.inspect(|it| assert_eq!(it.cause, Some(Cause::Flattening), "{it}"))).is_none()
    });
    world.await_snapshots(name);
    has_waited
}

/// The steps by which the HTTP API clones a volume as it is now.
fn clone_volume(world: &mut World, volume: &str, name: &str) {
    let snapshot = format!("{volume}@for-clone-{name}");
    snap_patiently(world, &snapshot);
    clone(world, &snapshot, name).unwrap();
    world.unsnap(&snapshot);
}

#[test]
fn clones_of_the_same_contents_share_a_pin_and_no_others_do() {
    let mut world = World::with_volume(6);
    for name in ["held-1", "held-2"] {
        clone_volume(&mut world, "v", name);
    }
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    clone_volume(&mut world, "v", "changed");
    world.detach("v");
    world.run_until(|it| it.record("v").is_idle());
    for name in ["idle-1", "idle-2"] {
        clone_volume(&mut world, "v", name);
    }

    delete(&mut world, "held-1");
    for (name, byte) in [("held-2", 1), ("changed", 2), ("idle-2", 2)] {
        open(&mut world, B, name);
        check(&mut world, B, name, &[byte]);
    }
    // The close has dropped garbage, which changes the catalog.
    assert_eq!(world.record("v").pins.len(), 3);
}

#[test]
fn a_volume_that_changes_between_its_many_clones_can_still_have_snapshots() {
    let mut world = World::with_volume(6);
    for index in 0..Pin::MAX / 2 + 10 {
        world.write(A, "v", 0, BLOCK, index as u8).unwrap();
        clone_volume(&mut world, "v", &format!("c{index}"));
    }
    assert!(!snap_patiently(&mut world, "v@nightly"));
    world.run_until(|it| it.record("v").pins.len() <= Pin::MAX / 2 + 1);

    assert_eq!(world.view("c1").parent, None);
    for index in [1, 130] {
        open(&mut world, B, &format!("c{index}"));
        check(&mut world, B, &format!("c{index}"), &[index]);
    }
}

#[test]
fn clones_in_the_trash_are_never_copied_and_give_way_only_at_the_limit() {
    let mut world = World::with_volume(6).with_trash(100 * TRASH_TIME);
    let limit = Pin::MAX / 4 * 3;
    for index in 0..limit + 5 {
        let name = format!("c{index}");
        world.write(A, "v", 0, BLOCK, index as u8).unwrap();
        clone_volume(&mut world, "v", &name);
        if index % 2 == 0 {
            world.snap(&format!("{name}@own"));
        }
        delete(&mut world, &name);
    }
    assert!(!snap_patiently(&mut world, "v@nightly"));
    let kept = Vec::from_iter((5..limit + 5).map(|it| format!("c{it}")));
    assert_eq!(trash(&mut world), kept);
    let mut trashed = (world.manager.records()).filter(|it| it.trashed_at_seconds.is_some());
    assert!(trashed.all(|it| it.view.inherits && !it.is_flattening()));
}

#[test]
fn every_snapshot_of_an_endless_chain_of_restores_can_be_restored() {
    let mut world = with_image(World::new(6), 1);
    let (mut name, mut bytes) = ("image".to_owned(), vec![1]);
    for depth in 1..=Ancestry::MAX_DEPTH + 3 {
        let old = std::mem::replace(&mut name, format!("c{depth}"));
        clone(&mut world, &format!("{old}@1"), &name).unwrap();
        assert!(world.record(&name).ancestors().len() <= Ancestry::MAX_DEPTH);
        delete(&mut world, &old);
        open(&mut world, A, &name);
        bytes.push(1 + depth as u8);
        let offset = depth as u64 * BLOCK;
        world.write(A, &name, offset, BLOCK, bytes[depth]).unwrap();
        snap_patiently(&mut world, &format!("{name}@1"));
        check(&mut world, A, &name, &bytes);
    }
}

#[test]
fn no_snapshot_is_taken_at_the_greatest_depth() {
    let mut world = with_image(World::new(6), 1);
    let mut name = "image".to_owned();
    for depth in 1..Ancestry::MAX_DEPTH {
        let old = std::mem::replace(&mut name, format!("c{depth}"));
        clone(&mut world, &format!("{old}@1"), &name).unwrap();
        world.snap(&format!("{name}@1"));
    }
    // Here a flattening takes no time, so both requests come in one turn.
    let deepest = AdminRequest::CloneVolume {
        volume: name,
        snapshot: "1".into(),
        name: "deepest".into(),
        placement: Default::default(),
    };
    world.post("manager", Request::Admin(deepest));
    let early = world.post("manager", Request::Admin(create_snapshot("deepest@1")));
    assert_eq!(world.answer(early), Err(RefusalKind::Unavailable));

    world.restart_manager();
    snap_patiently(&mut world, "deepest@1");
    clone(&mut world, "deepest@1", "next").unwrap();
    assert_eq!(world.record("next").ancestors().len(), 1);
    open(&mut world, A, "next");
    check(&mut world, A, "next", &[1, 1]);
}

#[test]
fn a_snapshots_reader_hears_nothing_of_commits_and_later_snapshots() {
    let mut world = World::with_volume(6);
    world.snap("v@older");
    world.snap("v@read");
    world.open_snapshot(B, "v@read");
    let news = |world: &mut World| world.find(B, "v@read").unwrap().attachment.news;
    let before = news(&mut world);
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    clone_volume(&mut world, "v", "c");
    world.snap("v@later");
    assert_eq!(news(&mut world), before);
    world.unsnap("v@older");
    assert_ne!(news(&mut world), before);
}
