//! What a volume with snapshots may still do on full disks, and what is left of a change that is refused there.

use std::ops::Range;

use stonework_control::message::AdminRequest;
use stonework_control::{RefusalKind, VolumeSpec};
use stonework_volume::{Error, Progress, Request};

use crate::clones::{check, open, roll_back};
use crate::world::*;

const BLOCK: u64 = 4096;

/// A write of this byte to the blocks, or a trim if it is 0.
pub fn request(blocks: Range<u64>, byte: u8) -> Request {
    let (offset, length) = (blocks.start * BLOCK, (blocks.end - blocks.start) * BLOCK);
    let data = || vec![byte; length as usize].into();
    match byte {
        0 => Request::Trim { offset, length },
        _ => Request::Write {
            offset,
            data: data(),
        },
    }
}

/// Does what is left of a request to `v`, as a gateway does.
pub fn attempt(world: &mut World, request: &Request, progress: &Progress) -> Result<(), Error> {
    let rest = progress.rest_of(request).unwrap_or(vec![request.clone()]);
    rest.into_iter().try_for_each(|part| {
        let task = world.attempt(A, "v", part, progress.clone());
        world.wait_for(task).map(drop)
    })
}

pub fn change(world: &mut World, blocks: Range<u64>, byte: u8) -> Result<(), Error> {
    attempt(world, &request(blocks, byte), &Progress::default())
}

/// Writes ones to `v` from this block on until that is refused, and returns the end.
pub fn fill_from(world: &mut World, mut block: u64) -> u64 {
    while change(world, block..block + 16, 1).is_ok() {
        block += 16;
    }
    block
}

/// `v` has blocks of 64 KiB, and fills the disks with ones. Its snapshot has the first 8 MiB.
fn full_behind_a_snapshot(is_shared: bool) -> World {
    let mut world = World::with_disks(6, 120, 8 * MIB);
    let spec = VolumeSpec {
        name: "v".into(),
        size_bytes: 64 * MIB,
        block_bytes: 16 * BLOCK as u32,
        code: Default::default(),
    };
    world.admin(AdminRequest::CreateVolume(spec)).unwrap();
    open(&mut world, A, "v");
    world.fill(A, "v", 8, 1).unwrap();
    world.snap("v@s");
    let end = fill_from(&mut world, 2048);
    if is_shared {
        world.detach("v");
        (A..=B).for_each(|host| world.share(host, "v"));
        fill_from(&mut world, end);
    }
    world
}

fn trims_of_parts_of_kept_blocks_leave_room_for_overwrites(is_shared: bool) {
    let mut world = full_behind_a_snapshot(is_shared);
    let mut starts = (0..2048).step_by(16);
    let _ = starts.try_for_each(|start| change(&mut world, start..start + 15, 0));
    for start in (2048..4096).step_by(32) {
        let outcome = change(&mut world, start..start + 16, 2);
        assert_eq!(outcome, Ok(()), "a promise is broken: Stall: an overwrite");
    }
}

#[test]
fn a_holders_trims_of_parts_of_kept_blocks_leave_room_for_overwrites() {
    trims_of_parts_of_kept_blocks_leave_room_for_overwrites(false);
}

#[test]
fn a_sharers_trims_of_parts_of_kept_blocks_leave_room_for_overwrites() {
    trims_of_parts_of_kept_blocks_leave_room_for_overwrites(true);
}

/// The trim's middle needs no room, and each of its edges needs one block of 64 KiB. Each part is written
/// anew as soon as it reads as zeros.
fn a_trim_that_is_tried_again_takes_effect_once(is_shared: bool) {
    let mut world = full_behind_a_snapshot(is_shared);
    let (trim, progress) = (request(15..33, 0), Progress::default());
    assert_eq!(attempt(&mut world, &trim, &progress), Err(Error::Full));
    let mut bytes = [[1; 16], [0; 16], [1; 16]].concat();
    check(&mut world, A, "v", &bytes);

    // The second attempt finds room for only the first edge.
    change(&mut world, 2048..4096, 0).unwrap();
    let head = progress.rest_of(&trim).unwrap().remove(0);
    attempt(&mut world, &head, &progress).unwrap();
    bytes[15] = 0;
    check(&mut world, A, "v", &bytes);

    change(&mut world, 15..32, 2).unwrap();
    attempt(&mut world, &trim, &progress).unwrap();
    bytes[15..32].fill(2);
    bytes[32] = 0;
    check(&mut world, A, "v", &bytes);
}

#[test]
fn a_holders_trim_that_is_tried_again_takes_effect_once() {
    a_trim_that_is_tried_again_takes_effect_once(false);
}

#[test]
fn a_sharers_trim_that_is_tried_again_takes_effect_once() {
    a_trim_that_is_tried_again_takes_effect_once(true);
}

/// Begins a write that reaches so many servers, and pauses its host until the steward has closed the log.
pub fn interrupt(
    world: &mut World,
    (write, progress): (&Request, &Progress),
    reached: usize,
    meanwhile: impl FnOnce(&mut World),
) -> Result<(), Error> {
    (world.servers[reached..].iter_mut()).for_each(|it| it.is_deaf = true);
    let task = world.attempt(A, "v", write.clone(), progress.clone());
    world.run(SECOND / 100);
    pause(world, meanwhile);
    world.wait_for(task).map(drop)
}

/// Pauses host A for a while, in which all servers hear again.
pub fn pause(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    (world.hosts[A].is_paused, world.hosts[A].is_cut_off) = (true, true);
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    meanwhile(world);
    (world.hosts[A].is_paused, world.hosts[A].is_cut_off) = (false, false);
}

#[test]
fn a_holders_write_that_has_lost_its_room_goes_on_with_only_its_new_blocks() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    world.fill(A, "v", 1, 1).unwrap();
    let (write, progress) = (request(0..1024, 2), Progress::default());
    let outcome = interrupt(&mut world, (&write, &progress), 0, |world| {
        world.run_until(|it| it.record("v").is_idle());
        world.create_on(B, "hog", 64 * MIB);
        assert_eq!(world.fill(B, "hog", 64, 3), Err(Error::Full));
    });
    assert_eq!((outcome, progress.is_in_doubt()), (Err(Error::Full), false));
    check(&mut world, A, "v", &[[2; 256], [0; 256]].concat());

    change(&mut world, 0..256, 3).unwrap();
    crate::clones::delete(&mut world, "hog");
    attempt(&mut world, &write, &progress).unwrap();
    check(
        &mut world,
        A,
        "v",
        &[[3; 256], [2; 256], [2; 256], [2; 256]].concat(),
    );
}

#[test]
fn an_unacknowledged_write_that_a_snapshot_has_taken_is_not_tried_again() {
    let mut world = World::with_disks(6, 120, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    let end = fill_from(&mut world, 0);
    (0..end)
        .step_by(32)
        .for_each(|at| change(&mut world, at..at + 16, 1).unwrap());

    let (write, progress) = (request(0..48, 2), Progress::default());
    let outcome = interrupt(&mut world, (&write, &progress), 4, |it| _ = it.snap("v@s"));
    assert_eq!(outcome, Err(Error::Full));
    check(&mut world, A, "v", &[2; 48]);
    assert!(
        progress.is_in_doubt(),
        "a promise is broken: Wrong: the write would take effect twice"
    );
}

#[test]
fn a_volume_that_is_trimmed_keeps_the_reserves_for_a_rollback() {
    let mut world = World::with_disks(6, 300, 8 * MIB);
    world.create_on(A, "v", 48 * MIB);
    world.fill(A, "v", 48, 1).unwrap();
    world.snap("v@s");
    change(&mut world, 0..48 * 256, 0).unwrap();
    world.run(10 * SECOND);
    world.detach("v");
    world.create_on(B, "hog", 64 * MIB);
    assert_eq!(world.fill(B, "hog", 64, 3), Err(Error::Full));

    roll_back(&mut world, "v@s").unwrap();
    assert!(
        world.quota_parts("v") >= stonework_volume::least_quota_parts(Default::default(), 48 * 256),
        "a promise is broken: Stall: the volume lacks its reserves"
    );
    open(&mut world, A, "v");
    world.unsnap("v@s");
    let blocks = (0..2000).map(|number| number * 7919 % (48 * 256));
    let writes = Vec::from_iter(blocks.map(|at| world.request(A, "v", request(at..at + 1, 2))));
    let before = world.record("v").view.commit;
    world.run_until(|world| {
        let commits = world.record("v").view.commit - before;
        assert!(
            commits < 200,
            "a promise is broken: Stall: the cleaner has no room"
        );
        writes.iter().all(|it| it.is_finished())
    });
    writes
        .into_iter()
        .for_each(|it| _ = world.wait_for(it).unwrap());
}

#[test]
fn another_volume_gets_what_a_sharer_has_trimmed_before_a_gateway_gives_up() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create("v", 64 * MIB).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    fill_from(&mut world, 0);
    world.create_on(B, "w", 64 * MIB);
    assert_eq!(world.fill(B, "w", 8, 2), Err(Error::Full));

    change(&mut world, 0..20 * 256, 0).unwrap();
    world.run(5 * SECOND);
    let outcome = world.fill(B, "w", 8, 2);
    assert_eq!(
        outcome,
        Ok(()),
        "a promise is broken: Stall: a trim's space"
    );
}

#[test]
fn a_sharer_is_not_refused_the_room_that_another_volume_can_spare() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create_on(B, "w", 64 * MIB);
    world.fill(B, "w", 8, 2).unwrap();
    world.create("v", 64 * MIB).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    let end = fill_from(&mut world, 0);
    world.run(5 * SECOND);
    assert!(
        fill_from(&mut world, end) < end + 256,
        "refused although another volume could spare the room"
    );
}

/// Takes a snapshot after each trim of one block, and returns how many the manager has let it ask for.
fn trim_between_snapshots(world: &mut World) -> usize {
    let trim_and_ask = |index: &u64| {
        let outcome = change(world, 2 * index..2 * index + 1, 0);
        assert_eq!(outcome, Ok(()), "a promise is broken: Stall: a trim");
        let answer = world.admin(create_snapshot(&format!("v@s{index}")));
        world.await_snapshots("v");
        let refusal = answer.err();
        assert!(refusal.is_none_or(|it| it == RefusalKind::NoPlacement));
        refusal.is_none()
    };
    (0..80).filter(trim_and_ask).count()
}

#[test]
fn on_full_disks_a_snapshot_is_refused_and_not_the_trim_after_it() {
    let mut world = World::with_disks(6, 120, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    let end = fill_from(&mut world, 0);
    assert!((1..80).contains(&trim_between_snapshots(&mut world)));

    for block in (200..end).step_by(7) {
        change(&mut world, block..block + 1, 0).unwrap();
    }
    change(&mut world, 0..end, 0).unwrap();
}

#[test]
fn a_snapshot_is_not_refused_the_room_that_another_volume_has_only_borrowed() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create_on(B, "w", 64 * MIB);
    world.create_on(A, "v", 64 * MIB);
    world.fill(A, "v", 32, 1).unwrap();
    assert_eq!(trim_between_snapshots(&mut world), 80);
}

#[test]
fn a_snapshot_is_called_off_if_its_room_goes_before_it_is_taken() {
    let mut world = World::with_disks(6, 120, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    fill_from(&mut world, 0);
    trim_between_snapshots(&mut world);
    let resize_disks = |world: &mut World, slots| {
        (world.servers.iter_mut()).for_each(|it| it.usage.slots = slots);
        world.run(2 * SECOND);
    };

    for index in 0..10 {
        let outcome = change(&mut world, 1000 + index..1001 + index, 0);
        assert_eq!(outcome, Ok(()), "a promise is broken: Stall: a trim");
        world.hosts[A].is_paused = true;
        resize_disks(&mut world, 130);

        world
            .admin(create_snapshot(&format!("v@late{index}")))
            .unwrap();
        resize_disks(&mut world, 120);
        world.hosts[A].is_paused = false;
        world.await_snapshots("v");
    }
    assert!(world.snapshots("v").iter().all(|it| it.0 != "late9"));
}
