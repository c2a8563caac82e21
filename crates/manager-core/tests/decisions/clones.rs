//! Clones, flattening and rollbacks, and when their ancestors' space comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::message::AdminRequest;
use stonework_control::{Placement, RefusalKind};
use stonework_map::{Ancestry, BLOCK_BYTES};
use stonework_volume::{self as volume, Error, Request};

use crate::world::*;

const BLOCK: u64 = BLOCK_BYTES as u64;

type Outcome = Result<(), RefusalKind>;

fn parts_of(name: &str) -> (String, String) {
    let (volume, snapshot) = name.split_once('@').unwrap();
    (volume.into(), snapshot.into())
}

pub fn clone(world: &mut World, source: &str, name: &str) -> Outcome {
    let ((volume, snapshot), name, placement) =
        (parts_of(source), name.into(), Placement::default());
    (world.admin(AdminRequest::CloneVolume {
        volume,
        snapshot,
        name,
        placement,
    }))
    .map(drop)
}

pub fn roll_back(world: &mut World, name: &str) -> Outcome {
    let (volume, snapshot) = parts_of(name);
    (world.admin(AdminRequest::RollBack { volume, snapshot })).map(drop)
}

pub fn flatten(world: &mut World, name: &str, cancel: bool) -> Outcome {
    let name = name.into();
    (world.admin(AdminRequest::FlattenVolume { name, cancel })).map(drop)
}

/// Deletes a volume or a snapshot.
pub fn delete(world: &mut World, name: &str) {
    let force = true;
    let request = match name.parse() {
        Ok(name) => AdminRequest::DeleteSnapshot { name, force },
        Err(_) => AdminRequest::DeleteVolume {
            name: name.into(),
            force,
        },
    };
    world.admin(request).unwrap();
}

pub fn open(world: &mut World, host: usize, name: &str) {
    world.run_until(|it| it.attach(host, name, true).is_ok());
    world.open(host, name);
}

/// Each of the volume's first blocks must be full of its byte.
#[track_caller]
pub fn check(world: &mut World, host: usize, name: &str, bytes: &[u8]) {
    let (offset, length) = (0, bytes.len() as u64 * BLOCK);
    let (read, end) = (
        world.request(host, name, Request::Read { offset, length }),
        world.now + 300 * SECOND,
    );
    world.run_until(|it| read.is_finished() || it.now > end);
    assert!(
        read.is_finished(),
        "a promise is broken: Thin: {name} cannot be read"
    );
    let Ok(volume::Reply::Read { data, .. }) = world.wait_for(read) else {
        panic!("a promise is broken: Wrong: a read of {name} fails");
    };
    let expected = Vec::from_iter(bytes.iter().map(|&byte| [byte; BLOCK_BYTES]));
    assert!(
        data.into_bytes() == expected.as_flattened(),
        "a promise is broken: Wrong: {name} differs"
    );
}

fn stored_parts(world: &World) -> u64 {
    (0..world.servers.len())
        .map(|it| world.stored_parts(it))
        .sum()
}

pub fn await_emptiness(world: &mut World) {
    world.run_until(|it| {
        stored_parts(it) == 0 && it.manager.volumes().all(|it| it.volume.is_deleted)
    });
}

/// Waits until no server lacks anything. Full disks may keep the health from being ok.
fn await_wholeness(world: &mut World) {
    world.admin(AdminRequest::StartSyncCheck).unwrap();
    world.run(10 * SECOND);
    world.status();
    world.run(10 * SECOND);
    world.run_until(|it| (0..it.servers.len()).all(|index| it.is_whole(index)));
}

/// Adds the detached volume `image`, which is full of ones, and its snapshot `image@1`.
pub fn with_image(mut world: World, mebibytes: u64) -> World {
    world.create_on(A, "image", mebibytes * MIB);
    world.fill(A, "image", mebibytes, 1).unwrap();
    world.snap("image@1");
    world.detach("image");
    world.run(5 * SECOND);
    world
}

#[test]
fn clones_take_no_space_and_leave_their_parents_record_alone() {
    let mut world = with_image(World::new(12), 4);
    let promised = |it: &World| Vec::from_iter((0..12).map(|index| it.promised_parts(index)));
    let before = (
        world.record("image"),
        stored_parts(&world),
        promised(&world),
    );
    for index in 0..100 {
        clone(&mut world, "image@1", &format!("c{index}")).unwrap();
    }
    assert_eq!(
        (
            world.record("image"),
            stored_parts(&world),
            promised(&world)
        ),
        before
    );
    assert_eq!(
        world.view("c7").parent.unwrap().snapshot.unwrap(),
        "image@1"
    );
    open(&mut world, B, "c7");
    check(&mut world, B, "c7", &[1; 1024]);
}

#[test]
fn a_deleted_parent_frees_its_name_at_once_and_its_space_with_its_last_descendant() {
    let mut world = with_image(World::new(8), 4);
    clone(&mut world, "image@1", "child").unwrap();
    open(&mut world, A, "child");
    world.write(A, "child", 0, BLOCK, 2).unwrap();
    world.snap("child@1");
    clone(&mut world, "child@1", "grandchild").unwrap();

    for name in ["image", "child"] {
        let id = world.view(name).id;
        delete(&mut world, name);
        world.run_until(|it| it.admin(AdminRequest::CheckDeletion(id)).is_ok());
    }
    world.create("image", MIB).unwrap();
    world.restart_manager();
    world.wait_ok();
    assert_eq!((world.status().volumes, world.status().notes), (2, vec![]));
    assert_eq!(world.view("grandchild").parent.unwrap().snapshot, None);
    open(&mut world, B, "grandchild");
    check(&mut world, B, "grandchild", &[2, 1, 1]);

    delete(&mut world, "image");
    delete(&mut world, "grandchild");
    await_emptiness(&mut world);
}

#[test]
fn a_clone_outlives_every_server_of_its_deleted_parent() {
    let mut world = with_image(World::new(6), 4);
    clone(&mut world, "image@1", "c").unwrap();
    open(&mut world, B, "c");
    delete(&mut world, "image");
    for index in 0..6 {
        world.add_server(&format!("rack-{}", 6 + index));
        world.run(2 * SECOND);
        world.kill(index);
        let (name, force) = (format!("s{index}"), true);
        world
            .admin(AdminRequest::RemoveServer { name, force })
            .unwrap();
        world.wait_ok();
    }
    check(&mut world, B, "c", &[1; 1024]);
}

#[test]
fn an_old_copy_frees_no_snapshot_before_the_servers_have_told_of_its_clones() {
    for doomed in ["image", "image@1"] {
        let mut world = with_image(World::new(6), 4);
        let copy = world.manager.copy();
        clone(&mut world, "image@1", "c").unwrap();

        world.start_manager_on(copy, Provenance::Snapshot);
        world.hold_heartbeats(20 * SECOND);
        delete(&mut world, doomed);
        world.run(30 * SECOND);
        world.vouch_for("manager");
        world.run_until(|it| it.resume(false).is_ok());
        open(&mut world, B, "c");
        check(&mut world, B, "c", &[1; 1024]);

        delete(&mut world, "c");
        world.run_until(|it| it.manager.volumes().all(|it| it.volume.pins.is_empty()));
    }
}

#[test]
fn a_forced_resume_without_a_clones_own_servers_keeps_its_snapshot() {
    let mut world = with_image(World::new(6), 4);
    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(SECOND / 10);
    let backup = world.manager.copy();
    clone(&mut world, "image@1", "c").unwrap();
    assert!(
        world
            .group_of("c")
            .into_iter()
            .chain(world.log_of("c"))
            .all(|it| it >= 6)
    );

    world.run(SECOND);
    (6..12).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    world.vouch_for("manager");
    world.run_until(|it| it.resume(true).is_ok());
    delete(&mut world, "image");
    world.run(30 * SECOND);
    assert!(
        world.stored_parts(0) >= 16,
        "a promise is broken: Thin: the image is freed"
    );
}

#[test]
fn an_old_copy_does_not_clone_a_snapshot_that_is_gone() {
    let mut world = with_image(World::new(6), 4);
    let copy = world.manager.copy();
    delete(&mut world, "image@1");
    world.run(SECOND);
    world.start_manager_on(copy, Provenance::Snapshot);
    assert!(clone(&mut world, "image@1", "c").is_err());
    assert_eq!(world.manager.volumes().count(), 1);
}

#[test]
fn a_clone_is_flattened_whether_it_is_detached_held_or_shared() {
    let mut world = with_image(World::new(6), 4);
    let names = ["detached", "held", "shared"];
    names
        .iter()
        .for_each(|it| clone(&mut world, "image@1", it).unwrap());
    open(&mut world, A, "held");
    world.share(A, "shared");
    world.share(B, "shared");
    check(&mut world, B, "shared", &[1]);

    let image = world.view("image").id;
    delete(&mut world, "image");
    names
        .iter()
        .for_each(|it| flatten(&mut world, it, false).unwrap());
    world.run_until(|it| {
        it.manager
            .volumes()
            .any(|it| it.volume.id == image && it.volume.is_deleted)
    });
    world.run(5 * SECOND);
    open(&mut world, A, "detached");
    names
        .iter()
        .for_each(|it| check(&mut world, A, it, &[1; 1024]));
}

/// A trim and a write, which lie on different levels of the index, together hide a leaf. A flattening does not enter
/// it, so the pointer to it outlasts the right to read it.
#[test]
fn a_holder_commits_over_a_hidden_leaf_of_the_clone_that_it_has_flattened() {
    const EDGE: u64 = 256 * MIB;
    let mut world = World::new(6);
    world.create_on(A, "image", 4 * EDGE);
    let scatter = |world: &mut World, name, bytes: std::ops::Range<u64>, step, byte| {
        let data = bytes::Bytes::from(vec![byte; BLOCK_BYTES]);
        let writes = Vec::from_iter(bytes.step_by(step * BLOCK_BYTES).map(|offset| {
            let data = data.clone();
            world.request(A, name, Request::Write { offset, data })
        }));
        (writes.into_iter()).for_each(|it| _ = world.wait_for(it).unwrap());
    };
    scatter(&mut world, "image", EDGE..EDGE + MIB, 2, 1);
    scatter(&mut world, "image", EDGE + MIB..EDGE + 80 * MIB, 4, 1);
    world.snap("image@early");

    let (offset, length) = (EDGE - MIB, MIB + MIB / 2);
    let trim = world.request(A, "image", Request::Trim { offset, length });
    world.wait_for(trim).unwrap();
    scatter(&mut world, "image", EDGE + MIB / 2..EDGE + MIB, 1, 2);
    world.snap("image@1");

    clone(&mut world, "image@1", "guest").unwrap();
    open(&mut world, A, "guest");
    flatten(&mut world, "guest", false).unwrap();
    world.run_until(|it| !it.record("guest").view.inherits);
    world.run(5 * SECOND);

    scatter(&mut world, "guest", EDGE + MIB / 2..EDGE + MIB, 2, 3);
    for byte in 3..6 {
        let elsewhere = EDGE + 100 * MIB..EDGE + 200 * MIB;
        scatter(&mut world, "guest", elsewhere, 8, byte);
        let commit = world.begin(A, "guest", volume::Holder::commit);
        let end = world.now + 60 * SECOND;
        world.run_until(|it| commit.is_finished() || it.now > end);
        assert!(
            commit.is_finished(),
            "a promise is broken: Stall: a commit does not end"
        );
    }
    let firsts = [0, MIB / 2, MIB / 2 + BLOCK, MIB].map(|at| world.read(A, "guest", EDGE + at));
    assert_eq!(firsts, [0, 3, 2, 1].map(Ok));
}

#[test]
fn a_back_ups_snapshot_keeps_nothing_of_a_flattened_clones_parent() {
    let mut world = with_image(World::new(6), 4);
    clone(&mut world, "image@1", "clone").unwrap();
    open(&mut world, A, "clone");
    world.snap("clone@for-backup-0123456789abcdef");

    let image = world.view("image").id;
    delete(&mut world, "image");
    flatten(&mut world, "clone", false).unwrap();
    world.run_until(|it| {
        (it.manager.volumes()).any(|it| it.volume.id == image && it.volume.is_deleted)
    });
    check(&mut world, A, "clone", &[1; 1024]);
}

#[test]
fn a_flattening_spreads_an_image_over_all_the_groups_of_its_clone() {
    let mut world = with_image(World::new(6), 48);
    (6..24).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(SECOND / 10);
    let ((volume, snapshot), name) = (parts_of("image@1"), "wide".into());
    let placement = Placement {
        grow_to_bytes: 1 << 40,
        ..Placement::default()
    };
    (world.admin(AdminRequest::CloneVolume {
        volume,
        snapshot,
        name,
        placement,
    }))
    .unwrap();
    flatten(&mut world, "wide", false).unwrap();
    world.run_until(|it| it.view("wide").parent.is_none());

    let wide = world.credentials("wide");
    let seats = wide.groups.iter().flat_map(|it| &it.members);
    assert!(BTreeSet::from_iter(seats.map(|it| it.endpoint.server)).len() >= 18);
    assert_eq!(wide.volume.view.catalogs.len(), wide.groups.len());
}

#[test]
fn a_flattening_waits_for_room_and_lets_the_guest_go_on() {
    let mut world = with_image(World::with_disks(6, 400, 1 << 30), 30);
    world.create_on(A, "other", 30 * MIB);
    world.fill(A, "other", 30, 3).unwrap();
    clone(&mut world, "image@1", "c").unwrap();
    open(&mut world, B, "c");
    world.write(B, "c", 0, MIB, 1).unwrap();

    flatten(&mut world, "c", false).unwrap();
    world.run(60 * SECOND);
    assert!(world.view("c").parent.unwrap().flattened_bytes.is_some());
    (0..40).for_each(|_| world.write(B, "c", 0, MIB, 1).unwrap());
    world.fill(A, "other", 30, 4).unwrap();

    flatten(&mut world, "c", true).unwrap();
    assert!(!world.record("c").is_flattening());
    flatten(&mut world, "c", false).unwrap();
    delete(&mut world, "other");
    world.run_until(|it| it.view("c").parent.is_none());
    check(&mut world, B, "c", &[1; 30 * 256]);
}

#[test]
fn on_full_disks_a_clone_refuses_to_overwrite_what_it_inherits_but_not_its_own() {
    let mut world = with_image(World::with_disks(6, 300, 1 << 30), 40);
    clone(&mut world, "image@1", "c").unwrap();
    open(&mut world, B, "c");
    assert_eq!(world.fill(B, "c", 40, 2), Err(Error::Full));
    (0..10).for_each(|_| world.fill(B, "c", 8, 3).unwrap());
    assert_eq!(world.read(B, "c", 39 * MIB), Ok(1));

    // A clone that gets no quota at all can be read, and hangs on nothing.
    for name in ["d", "e", "f"] {
        clone(&mut world, "image@1", name).unwrap();
        open(&mut world, A, name);
        assert_eq!(world.fill(A, name, 40, 2), Err(Error::Full));
        let (offset, length) = (38 * MIB, MIB);
        let trim = world.request(A, name, Request::Trim { offset, length });
        let byte = u8::from(world.wait_for(trim).is_err());
        assert_eq!(world.read(A, name, offset), Ok(byte));
    }
}

#[test]
fn a_rollback_keeps_every_snapshot_and_is_refused_while_the_volume_is_attached() {
    let mut world = with_image(World::new(6), 4);
    open(&mut world, A, "image");
    world.write(A, "image", 0, BLOCK, 2).unwrap();
    world.snap("image@2");
    assert_eq!(roll_back(&mut world, "image@1"), Err(RefusalKind::InUse));

    for byte in [1, 2].repeat(Ancestry::MAX_DEPTH) {
        world.write(A, "image", 0, 2 * BLOCK, 9).unwrap();
        world.detach("image");
        roll_back(&mut world, &format!("image@{byte}")).unwrap();
        open(&mut world, A, "image");
        check(&mut world, A, "image", &[byte, 1]);
    }
    assert_eq!(world.record("image").pins.len(), 2);
}

#[test]
fn a_rollback_that_waits_for_its_servers_outlasts_crashes_and_keeps_guests_away() {
    let mut world = World::with_volume(6);
    world.snap("v@1");
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    world
        .servers
        .iter_mut()
        .for_each(|it| it.disk_delay = 3 * SECOND);
    world.detach("v");
    roll_back(&mut world, "v@1").unwrap();
    assert_eq!(world.attach(B, "v", false), Err(RefusalKind::InUse));

    for seconds in 1..12 {
        world.restart_manager();
        world.run(seconds * SECOND);
    }
    world
        .servers
        .iter_mut()
        .for_each(|it| it.disk_delay = Duration::ZERO);
    open(&mut world, B, "v");
    check(&mut world, B, "v", &[1]);
}

#[test]
fn families_of_volumes_agree_with_a_model_through_crashes_and_restores() {
    play_seeds(seeds("CLONE_SEEDS"), |seed| play_family(seed, |it| it));
}

#[test]
fn families_agree_with_the_model_while_their_deleted_volumes_are_in_the_trash() {
    play_seeds(seeds("CLONE_SEEDS"), |seed| {
        play_family(seed, |it| it.with_trash(20 * SECOND))
    });
}

fn play_family(seed: u64, make_world: fn(World) -> World) {
    let mut family = Family {
        // The disks of every other seed are soon full.
        world: with_image(
            make_world(World::with_disks(
                9,
                [1 << 20, 60][seed as usize % 2],
                1 << 30,
            )),
            1,
        ),
        rng: ChaCha8Rng::seed_from_u64(seed),
        contents: ["image", "image@1"]
            .map(|it| (it.into(), vec![1; 256]))
            .into(),
    };
    for step in 0..40 {
        family.change(step);
        family.disturb();
    }
    family.finish();
}

/// Volumes and snapshots, each with the byte that each of its blocks should be full of.
struct Family {
    world: World,
    rng: ChaCha8Rng,
    contents: BTreeMap<String, Vec<u8>>,
}

impl Family {
    fn pick(&mut self, is_snapshot: bool) -> Option<String> {
        let names = self
            .contents
            .keys()
            .filter(|it| it.contains('@') == is_snapshot);
        names.choose(&mut self.rng).cloned()
    }

    fn change(&mut self, step: u8) -> Option<()> {
        let (volume, snapshot) = (self.pick(false)?, self.pick(true));
        let Self {
            world,
            rng,
            contents,
        } = self;
        match rng.random_range(0..12) {
            0..3 => {
                open(world, A, &volume);
                check(world, A, &volume, &contents[&volume]);
                let (first, count) = (rng.random_range(0..128), 1 << rng.random_range(0..8));
                let (offset, length) = (first as u64 * BLOCK, count as u64 * BLOCK);
                let outcome = world.write(A, &volume, offset, length, step);
                assert!(
                    outcome.is_ok()
                        || outcome == Err(Error::Full) && world.servers[0].usage.slots < 100
                );
                for (block, byte) in
                    (first as u64..).zip(&mut contents.get_mut(&volume)?[first..][..count])
                {
                    if outcome.is_ok() || world.read(A, &volume, block * BLOCK) == Ok(step) {
                        *byte = step;
                    }
                }
            }
            3..6 => {
                let name = format!("{volume}@s{step}");
                world.snap(&name);
                contents.insert(name, contents[&volume].clone());
            }
            6..8 => {
                let (source, name) = (snapshot?, format!("c{step}"));
                world.run_until(|it| clone(it, &source, &name).is_ok());
                contents.insert(name, contents[&source].clone());
            }
            8 => {
                let snapshot = snapshot?;
                world.detach(&parts_of(&snapshot).0);
                world.run_until(|it| roll_back(it, &snapshot).is_ok());
                contents.insert(parts_of(&snapshot).0, contents[&snapshot].clone());
            }
            9 => _ = flatten(world, &volume, rng.random_ratio(1, 4)),
            _ => {
                let is_last = contents.keys().all(|it| it.starts_with(&volume));
                let name = if is_last || rng.random() {
                    snapshot?
                } else {
                    volume
                };
                delete(world, &name);
                contents.retain(|it, _| *it != name && !it.starts_with(&format!("{name}@")));
            }
        }
        Some(())
    }

    /// Slow disks draw each change out, so that a crash may come at any of its steps.
    fn disturb(&mut self) {
        let Self { world, rng, .. } = self;
        let delay = Duration::from_millis(rng.random_range(0..40));
        world.run(delay * rng.random_range(0..8));
        world
            .servers
            .iter_mut()
            .for_each(|it| it.disk_delay = delay);
        match rng.random_range(0..12) {
            0..3 => world.restart_manager(),
            3 => world.restart(rng.random_range(0..9)),
            4 => {
                await_wholeness(world);
                world.wipe(rng.random_range(0..9));
                await_wholeness(world);
            }
            5 => {
                await_wholeness(world);
                world.run(10 * SECOND);
                world.start_manager_on(world.first_copy.clone(), Provenance::Backup);
                world.run_until(|it| it.resume(false).is_ok());
                world.add_hosts();
            }
            _ => {}
        }
    }

    fn finish(mut self) {
        for (index, (name, bytes)) in self.contents.clone().into_iter().enumerate() {
            let mut volume = name.clone();
            if name.contains('@') {
                volume = format!("last{index}");
                self.world.run_until(|it| clone(it, &name, &volume).is_ok());
                self.contents.insert(volume.clone(), Vec::new());
            }
            open(&mut self.world, B, &volume);
            check(&mut self.world, B, &volume, &bytes);
        }
        while let Some(name) = self.pick(false) {
            delete(&mut self.world, &name);
            self.contents.remove(&name);
        }
        await_emptiness(&mut self.world);
    }
}
