//! What full disks may refuse to holders and sharers, and what a refusal leaves behind.

use std::ops::Range;
use std::time::Duration;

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

fn with_shared_volume(size_bytes: u64) -> World {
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

/// A sharer's write is given up while it waits, and a survivor writes there before that wait ends.
/// What a dead sharer and a survivor write. A hash decides who wins if both take the same timestamp, so each
/// pair comes in both orders.
const RIVAL_BYTES: [(u8, u8); 4] = [(2, 9), (9, 2), (3, 8), (8, 3)];

fn outlive_a_write(wait: Wait, give_up: fn(&Progress)) {
    for ((byte, survivor), is_cut_off) in RIVAL_BYTES
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)])
    {
        let mut world = with_shared_volume(64 * MIB);
        change(&mut world, 0..1, 1).unwrap();
        world.hosts[A].is_cut_off = is_cut_off;
        world.hosts[A].latency = match wait {
            Wait::ForTimestamp => 10 * SECOND,
            Wait::ForEntry => SECOND / 10,
        };
        let progress = Progress::default();
        let dead = world.attempt(A, "v", request(0..1, byte), progress.clone());
        world.run(SECOND / 1000);
        // All that the host sends from here on is lost, until its latency is zero again.
        world.hosts[A].latency = 3600 * SECOND;
        world.run(SECOND);
        assert!(!dead.is_finished());
        give_up(&progress);
        world.run(5 * SECOND);

        let survivors = world.request(B, "v", request(0..1, survivor));
        assert_eq!(world.wait_for(survivors), Ok(Reply::Done));
        world.hosts[A].is_cut_off = false;
        world.hosts[A].latency = Duration::ZERO;
        if !progress.is_abandoned() {
            world.run(5 * SECOND);
            progress.orphan();
        }
        world.wait_for(dead).ok();
        world.run(5 * SECOND);
        check(&mut world, B, "v", &[survivor]);
    }
}

#[derive(Clone, Copy)]
enum Wait {
    ForTimestamp,
    ForEntry,
}

#[test]
fn an_abandoned_write_does_not_land_on_a_survivors_when_its_wait_ends() {
    outlive_a_write(Wait::ForTimestamp, Progress::abandon);
    outlive_a_write(Wait::ForTimestamp, Progress::orphan);
    outlive_a_write(Wait::ForEntry, Progress::orphan);
}

#[test]
fn the_entry_of_a_sharer_that_died_unseen_does_not_land_on_a_survivors_write() {
    outlive_a_write(Wait::ForEntry, Progress::abandon);
}

#[test]
fn a_suspended_write_does_not_land_on_a_survivors_when_its_wait_ends() {
    for wait in [Wait::ForTimestamp, Wait::ForEntry] {
        outlive_a_write(wait, |progress| progress.set_suspended(true));
    }
}

/// A's write of `byte` to block 0 has its timestamp, and all that its host sends from here on is lost.
fn stall_an_entry(world: &mut World, byte: u8) -> (Task<Result<Reply, Error>>, Progress) {
    change(world, 0..1, 1).unwrap();
    world.hosts[A].latency = SECOND / 10;
    let progress = Progress::default();
    let write = world.attempt(A, "v", request(0..1, byte), progress.clone());
    world.run(SECOND / 1000);
    world.hosts[A].latency = 3600 * SECOND;
    world.run(SECOND);
    (write, progress)
}

/// A suspended write's entry arrives after a survivor has written there.
fn outrun_an_entry(is_cut_off: bool) {
    for (byte, survivor) in RIVAL_BYTES {
        let mut world = with_shared_volume(64 * MIB);
        change(&mut world, 0..1, 1).unwrap();
        world.hosts[A].latency = SECOND / 10;
        let progress = Progress::default();
        let _dead = world.attempt(A, "v", request(0..1, byte), progress.clone());
        world.run(SECOND / 1000);
        world.hosts[A].latency = 8 * SECOND;
        world.hosts[A].is_cut_off = is_cut_off;
        world.run(SECOND);
        progress.set_suspended(true);
        world.run(3 * SECOND);

        let survivors = world.request(B, "v", request(0..1, survivor));
        assert_eq!(world.wait_for(survivors), Ok(Reply::Done));
        world.run(10 * SECOND);
        check(&mut world, B, "v", &[survivor]);
    }
}

#[test]
fn a_suspended_entry_that_is_still_on_its_way_does_not_land_on_a_survivors_write() {
    outrun_an_entry(false);
}

/// An open bug. Nobody knows that the log must be closed.
#[test]
#[should_panic(expected = "Wrong: v differs")]
fn nor_does_one_whose_gateway_is_cut_off_from_the_manager() {
    outrun_an_entry(true);
}

#[test]
fn a_live_sharers_halted_entry_is_stored_without_the_manager() {
    for is_abandoned in [false, true] {
        let mut world = with_shared_volume(64 * MIB);
        let (write, progress) = stall_an_entry(&mut world, 2);
        world.hosts[A].is_cut_off = true;
        progress.set_suspended(true);
        world.run(5 * SECOND);
        world.hosts[A].latency = Duration::ZERO;
        world.run(5 * SECOND);
        assert!(!write.is_finished());

        match is_abandoned {
            true => progress.abandon(),
            false => progress.set_suspended(false),
        }
        assert_eq!(world.wait_for(write), Ok(Reply::Done));
        check(&mut world, B, "v", &[2]);
    }
}

/// An open bug. The entry is sent in the end, since its client may be alive.
#[test]
#[should_panic(expected = "Wrong: v differs")]
fn an_abandoned_entry_does_not_land_on_a_survivors_write_without_the_manager() {
    for (byte, survivor) in RIVAL_BYTES {
        let mut world = with_shared_volume(64 * MIB);
        let (dead, progress) = stall_an_entry(&mut world, byte);
        world.hosts[A].is_cut_off = true;
        progress.abandon();
        world.run(5 * SECOND);
        let survivors = world.request(B, "v", request(0..1, survivor));
        assert_eq!(world.wait_for(survivors), Ok(Reply::Done));

        world.hosts[A].latency = Duration::ZERO;
        world.wait_for(dead).ok();
        check(&mut world, B, "v", &[survivor]);
    }
}

#[test]
fn a_halted_write_does_not_begin_though_its_host_holds_the_volume() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    world.hold(A, "v");
    change(&mut world, 0..1, 1).unwrap();
    assert!(!world.record("v").is_shared());
    let [suspended, abandoned] = [(); 2].map(|()| Progress::default());
    suspended.set_suspended(true);
    abandoned.abandon();
    let waiting = world.attempt(A, "v", request(0..1, 2), suspended.clone());
    let dead = world.attempt(A, "v", request(0..1, 3), abandoned);
    assert_eq!(world.wait_for(dead), Err(Error::Full));
    world.run(5 * SECOND);
    check(&mut world, A, "v", &[1]);

    suspended.set_suspended(false);
    assert_eq!(world.wait_for(waiting), Ok(Reply::Done));
    check(&mut world, A, "v", &[2]);
}
