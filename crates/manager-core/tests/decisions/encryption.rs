//! Who gets a volume's keys, and what a restore, a clone and a flattening do with them.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{Attachment, Placement, RefusalKind, VolumeSpec};
use stonework_manager_core::DatabaseCopy;
use stonework_map::{BLOCK_BYTES, Credentials, Key, Petition};
use stonework_volume::{self as volume, Difference};

use crate::clones::{check, clone, delete, flatten, open, roll_back, with_image};
use crate::world::*;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Like [`World::with_volume`], with a volume such as the releases without encryption have made.
pub fn with_plain_volume() -> World {
    let mut world = World::new(6);
    let spec = VolumeSpec {
        name: "v".into(),
        size_bytes: 4 * MIB,
        block_bytes: BLOCK_BYTES as u32,
        code: Default::default(),
    };
    (world.admin(AdminRequest::PlaceVolume(spec, placement(true)))).unwrap();
    open(&mut world, A, "v");
    world.write(A, "v", 0, BLOCK, 1).unwrap();
    world
}

fn placement(is_plain: bool) -> Placement {
    Placement {
        is_plain,
        ..Placement::default()
    }
}

fn keys_of(world: &mut World, host: usize, name: &str) -> Vec<Key> {
    world.find(host, name).unwrap().credentials.keys
}

fn await_flatness(world: &mut World, name: &str) {
    flatten(world, name, false).unwrap();
    world.run_until(|it| it.view(name).parent.is_none());
}

fn set_deafness(world: &mut World, is_deaf: bool) {
    (world.servers.iter_mut()).for_each(|it| it.is_deaf = is_deaf);
}

/// A host that has the attachment may ask by name or by id.
#[track_caller]
fn assert_gets_no_key(world: &mut World, listed: &Attachment) {
    let (attachment, volume) = (listed.id, listed.volume);
    let by_name = NodeRequest::Find { volume: "v".into() };
    for request in [NodeRequest::FindById { attachment, volume }, by_name] {
        let answer = world.call("a", Request::Node(request));
        assert!(
            answer.is_err(),
            "a promise is broken: Rights: a host has got a key after it lost the volume"
        );
    }
}

/// The world has the volume `v`, which is attached to a host that has not opened it.
fn with_idle_attachment() -> (World, Attachment) {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.kill_host(A);
    world.run(5 * SECOND);
    world.attach(A, "v", false).unwrap();
    let listed = world.find(A, "v").unwrap().attachment;
    (world, listed)
}

#[test]
fn a_host_gets_the_keys_that_it_needs_to_open_a_volume_and_no_others() {
    let mut world = with_image(World::with_volume(6), 1);
    let [image_key] = &world.credentials("image").keys[..] else {
        panic!("a new volume has one key");
    };
    for (host, name) in [(A, "left"), (B, "right")] {
        clone(&mut world, "image@1", name).unwrap();
        open(&mut world, host, name);
    }
    let (left, right) = (
        keys_of(&mut world, A, "left"),
        keys_of(&mut world, B, "right"),
    );
    assert_eq!((left.len(), right.len()), (2, 2));
    assert_eq!([&left[0], &right[0]], [image_key; 2]);
    assert!(left[1] != right[1] && left[1] != *image_key && right[1] != *image_key);

    let listed = world.find(A, "left").unwrap().attachment;
    let (attachment, volume, petition) = (listed.id, listed.volume, Petition::Refresh);
    let refresh = NodeRequest::Petition {
        attachment,
        volume,
        petition,
    };
    let answer = world.call("a", Request::Node(refresh));
    assert!(matches!(answer, Ok(Reply::Credentials(it)) if it.keys.is_empty()));
    let by_id = Request::Node(NodeRequest::FindById { attachment, volume });
    assert_eq!(world.call("b", by_id), Err(RefusalKind::NotAttached));
    assert!(world.find(B, "left").is_err() && world.find(B, "image").is_err());

    await_flatness(&mut world, "left");
    assert_eq!(keys_of(&mut world, A, "left"), left[1..]);
    delete(&mut world, "left");
    let record = |world: &World| world.manager.volumes().find(|it| it.volume.id == volume);
    world.run_until(|it| record(it).unwrap().volume.is_deleted);
    assert_eq!(record(&world).unwrap().volume.keys, []);
}

#[test]
fn a_missing_or_wrong_key_opens_nothing() {
    let mut world = with_image(World::with_volume(6), 1);
    clone(&mut world, "image@1", "web").unwrap();
    let (right, stranger) = (
        world.credentials("web"),
        world.credentials("v").keys.remove(0),
    );
    right.keyring().unwrap();

    let [inherited, own] = right.keys.clone().try_into().unwrap();
    for keys in [
        vec![],
        vec![inherited.clone()],
        vec![own.clone()],
        vec![inherited, stranger.clone()],
        vec![stranger, own],
    ] {
        let wrong = Credentials {
            keys,
            ..right.clone()
        };
        assert!(
            wrong.keyring().is_err(),
            "a promise is broken: Wrong: a volume opens without its keys"
        );
    }
}

/// Each generation overwrites one more block, and the second is plain.
#[test]
fn a_line_of_clones_reads_the_same_through_flattenings_and_rollbacks() {
    let mut world = with_image(World::with_volume(6), 1);
    let mut source = "image";
    for (block, name) in (0..).zip(["first", "second", "third"]) {
        let placement = placement(name == "second");
        let request = AdminRequest::CloneVolume {
            volume: source.into(),
            snapshot: "1".into(),
            name: name.into(),
            placement,
        };
        world.admin(request).unwrap();
        assert_eq!(world.view(name).encrypted, name != "second");
        open(&mut world, A, name);
        (world.write(A, name, block * BLOCK, BLOCK, 2 + block as u8)).unwrap();
        world.snap(&format!("{name}@1"));
        source = name;
    }

    for (name, bytes) in [("second", [2, 3, 1, 1]), ("third", [2, 3, 4, 1])] {
        check(&mut world, A, name, &bytes);
        await_flatness(&mut world, name);
        check(&mut world, A, name, &bytes);

        // The snapshot still inherits, so the next host needs the ancestors' keys again.
        world.detach(name);
        world.run_until(|it| roll_back(it, &format!("{name}@1")).is_ok());
        open(&mut world, B, name);
        check(&mut world, B, name, &bytes);
    }
}

#[test]
fn a_change_of_key_by_a_flattening_is_no_difference() {
    let mut world = with_image(World::with_volume(6), 1);
    clone(&mut world, "image@1", "web").unwrap();
    open(&mut world, A, "web");
    world.snap("web@before");
    await_flatness(&mut world, "web");
    world.snap("web@after");

    let since = world.record("web").pins[0].id;
    let after = world.open_snapshot(B, "web@after");
    let request = volume::Request::Difference {
        offset: 0,
        length: MIB,
        since,
        with_status: false,
    };
    let task = world.request_of_snapshot(B, after, request);
    let Ok(volume::Reply::Difference { runs, .. }) = world.wait_for(task) else {
        panic!("there is no difference");
    };
    assert!(
        runs.iter().all(|(_, it)| *it == Difference::Unchanged),
        "a promise is broken: Wrong: a difference has blocks that nobody wrote"
    );
}

#[test]
fn a_manager_with_only_its_private_key_relearns_every_key() {
    let mut world = with_image(World::with_volume(6), 1);
    for name in ["left", "right"] {
        clone(&mut world, "image@1", name).unwrap();
    }
    open(&mut world, A, "left");
    world.write(A, "left", 0, BLOCK, 2).unwrap();
    world.write(A, "v", 0, BLOCK, 3).unwrap();
    delete(&mut world, "image");
    world.run(5 * SECOND);
    let all_keys = |world: &World| Vec::from_iter(world.manager.volumes().map(|it| it.keys));
    let keys = all_keys(&world);

    // The host's writes are only in the logs, which the steward must read.
    world.kill_host(A);
    world.start_manager_on(DatabaseCopy::default(), Provenance::Snapshot);
    world.run(5 * SECOND);
    world.run_until(|world| world.resume(false).is_ok());
    assert_eq!(all_keys(&world), keys);

    world.add_hosts();
    for (name, bytes) in [("left", [2, 1]), ("right", [1, 1]), ("v", [3, 0])] {
        open(&mut world, B, name);
        check(&mut world, B, name, &bytes);
    }
}

#[test]
fn no_old_state_gives_a_key_to_a_revoked_host() {
    for provenance in [Provenance::Snapshot, Provenance::Copy, Provenance::Backup] {
        let (mut world, listed) = with_idle_attachment();
        let copy = world.manager.copy();

        // The volume's record never hears of the revocation, so only the servers' reports can show it.
        set_deafness(&mut world, true);
        let (who, force) = ("a".into(), true);
        world.admin(AdminRequest::Revoke { who, force }).unwrap();
        world.run(5 * SECOND);
        world.start_manager_on(copy, provenance);
        set_deafness(&mut world, false);

        world.hold_heartbeats(60 * SECOND);
        world.vouch_for("manager");
        for wait in [0, 20, 60] {
            world.run(wait * SECOND);
            assert_gets_no_key(&mut world, &listed);
        }
        world.run_until(|world| world.resume(false).is_ok());
        assert_gets_no_key(&mut world, &listed);
    }
}

#[test]
fn no_old_state_gives_a_key_to_a_detached_host() {
    let (mut world, listed) = with_idle_attachment();
    let copy = world.manager.copy();

    world.detach("v");
    world.run(5 * SECOND);

    // The servers say that nobody is revoked. They say nothing of the volume, as if they did not store it.
    (world.servers.iter_mut()).for_each(|it| it.lie = |report, _| report.volumes.clear());
    set_deafness(&mut world, true);
    world.start_manager_on(copy, Provenance::Snapshot);
    for is_deaf in [true, false] {
        set_deafness(&mut world, is_deaf);
        world.run(10 * SECOND);
        assert_gets_no_key(&mut world, &listed);
    }
}

#[test]
fn an_opening_just_after_a_start_waits_for_its_key_and_an_open_volume_waits_for_none() {
    let mut world = World::with_volume(6);
    let keys = keys_of(&mut world, A, "v");
    world.restart_manager();
    world.hold_heartbeats(SECOND);
    assert_eq!(keys_of(&mut world, A, "v"), keys);

    world.restart_manager();
    world.hold_heartbeats(600 * SECOND);
    assert_eq!(world.find(A, "v").err(), Some(RefusalKind::Unavailable));
    world.write(A, "v", 0, BLOCK, 1).unwrap();
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn a_snapshot_opens_beside_two_dead_servers_after_a_managers_start() {
    let mut world = World::with_volume(6);
    world.snap("v@1");
    world.open_snapshot(B, "v@1");
    world.wait_ok();
    let keys = keys_of(&mut world, B, "v@1");

    (0..2).for_each(|index| world.kill(index));
    world.restart_manager();
    assert_eq!(keys_of(&mut world, B, "v@1"), keys);
}
