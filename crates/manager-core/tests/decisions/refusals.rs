//! What full disks may refuse to holders and sharers, and what a refusal leaves behind.

use std::ops::Range;

use stonework_task::Task;
use stonework_volume::{Error, Progress, Reply, Request, Span, Tuning};

use crate::clones::{check, delete};
use crate::pins_on_full_disks::{attempt, change, fill_from, interrupt, pause, request};
use crate::world::*;

const SECTOR: u64 = 512;
const BLOCK: u64 = 4096;

fn write_of(sectors: Range<u64>, byte: u8) -> Request {
    Request::Write {
        offset: sectors.start * SECTOR,
        data: vec![byte; sectors.count() * SECTOR as usize].into(),
    }
}

fn trim_of(sectors: Range<u64>) -> Request {
    Request::Trim {
        offset: sectors.start * SECTOR,
        length: (sectors.end - sectors.start) * SECTOR,
    }
}

/// Gives `v` these requests side by side. All must succeed.
fn perform(world: &mut World, requests: impl IntoIterator<Item = Request>) {
    for task in Vec::from_iter(requests.into_iter().map(|it| world.request(A, "v", it))) {
        assert_eq!(world.wait_for(task), Ok(Reply::Done));
    }
}

pub fn with_shared_volume(size_bytes: u64) -> World {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create("v", size_bytes).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    world
}

fn fill_the_disks(world: &mut World) {
    world.create_on(B, "hog", 64 * MIB);
    assert_eq!(world.fill(B, "hog", 64, 3), Err(Error::Full));
}

fn await_close(world: &mut World) {
    let log = world.record("v").log.id;
    world.run_until(|it| it.record("v").log.id > log);
}

/// The steward closes the log of `v`, and another tenant takes its room.
fn take_the_room(world: &mut World) {
    world.run_until(|it| it.record("v").is_idle());
    fill_the_disks(world);
}

/// The holder of `v` has begun a write to its first 1,024 blocks, which are holes. No server hears it.
fn with_unheard_write(progress: &Progress) -> (World, Task<Result<Reply, Error>>) {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    change(&mut world, 1024..1280, 1).unwrap();
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    let write = world.attempt(A, "v", request(0..1024, 2), progress.clone());
    world.run(SECOND / 1000);
    (world, write)
}

/// The first trim has seen the write begin, and is still queued when their holder is deposed.
#[test]
fn a_refused_write_does_not_show_through_later_changes_of_one_sector() {
    let (mut world, write) = with_unheard_write(&Progress::default());
    for block in (1024..).take(Tuning::default().entries_in_flight) {
        world.request(A, "v", request(block..block + 1, 2)).detach();
        world.run(SECOND / 100);
    }
    let mut trims = vec![world.request(A, "v", trim_of(0..1))];
    world.run(SECOND / 100);
    pause(&mut world, take_the_room);

    while !write.is_finished() {
        trims.push(world.request(A, "v", trim_of(0..1)));
        world.run(SECOND / 100);
    }
    assert_eq!(world.wait_for(write), Err(Error::Full));
    for trim in trims {
        assert_eq!(world.wait_for(trim), Ok(Reply::Done));
    }
    check(&mut world, A, "v", &[0; 1024]);
}

#[test]
fn a_block_of_a_refused_write_that_has_been_read_and_trimmed_is_not_written_again() {
    let progress = Progress::default();
    let (mut world, write) = with_unheard_write(&progress);
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    perform(&mut world, [write_of(0..1, 2)]);
    check(&mut world, A, "v", &[2, 0]);
    change(&mut world, 0..1, 0).unwrap();

    let later = (&request(0..1, 3), &Progress::default());
    let outcome = interrupt(&mut world, later, 0, take_the_room);
    assert_eq!(outcome, Err(Error::Full));
    assert_eq!(world.wait_for(write), Err(Error::Full));

    delete(&mut world, "hog");
    attempt(&mut world, &request(0..1024, 2), &progress).unwrap();
    check(&mut world, A, "v", &[0, 2]);
}

#[test]
fn a_sharers_write_makes_no_hole_and_its_trim_fills_none() {
    let mut world = with_shared_volume(MIB);
    perform(&mut world, [write_of(8..24, 0), write_of(32..40, 1)]);
    await_close(&mut world);

    let leave_data = [write_of(1..2, 0), write_of(9..10, 0), trim_of(17..18)];
    let leave_holes = [trim_of(25..26), trim_of(32..35), trim_of(35..40)];
    perform(&mut world, leave_data.into_iter().chain(leave_holes));
    await_close(&mut world);

    let (offset, length) = (0, 5 * BLOCK);
    let status = world.request(B, "v", Request::Status { offset, length });
    let spans = [(3 * BLOCK, false), (2 * BLOCK, true)].map(|(length, hole)| Span { length, hole });
    assert_eq!(world.wait_for(status), Ok(Reply::Status(spans.into())));
}

#[test]
fn a_sharers_trims_of_holes_store_nothing_on_full_disks() {
    let mut world = with_shared_volume(64 * MIB);
    let end = fill_from(&mut world, 0) + 16;
    let log = world.record("v").log.clone();
    assert!(log.quota_bytes > 0);

    for block in (end..).step_by(2).take(1000) {
        change(&mut world, block..block + 1, 0).unwrap();
    }
    assert_eq!(world.record("v").log.id, log.id);
}

#[test]
fn sharers_writes_wait_for_a_paused_holders_spare_space_unless_they_are_withdrawn() {
    let mut world = with_shared_volume(64 * MIB);
    change(&mut world, 0..16, 1).unwrap();
    fill_the_disks(&mut world);
    let trim = world.request(B, "hog", request(0..16 * 256, 0));
    world.wait_for(trim).unwrap();
    world.commit(B, "hog");
    (world.hosts[B].is_paused, world.hosts[B].is_cut_off) = (true, true);

    let progress = Progress::default();
    let unwanted = world.attempt(A, "v", request(1024..2048, 2), progress.clone());
    let wanted = world.request(A, "v", request(2048..3072, 2));
    world.run(5 * SECOND);
    change(&mut world, 0..16, 3).unwrap();
    check(&mut world, A, "v", &[3; 16]);
    progress.withdraw(|| false);
    world.run(SECOND);
    assert!(!unwanted.is_finished());

    progress.withdraw(|| true);
    assert_eq!(world.wait_for(unwanted), Err(Error::Full));
    assert!(!wanted.is_finished());
    assert_eq!(world.wait_for(wanted), Ok(Reply::Done));
}
