//! A sharer's guest dies while its gateway lives on. Its write must not land on a survivor's, however long its messages
//! take, with or without a manager.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stonework_task::Task;
use stonework_volume::{Error, Progress, Reply};

use crate::clones::check;
use crate::pins_on_full_disks::{change, request};
use crate::refusals::with_shared_volume;
use crate::world::*;

/// The round in which a write is held up.
#[derive(Clone, Copy, PartialEq)]
enum Round {
    Announcement,
    Entry,
}

struct Guest {
    is_alive: Rc<Cell<bool>>,
    progress: Progress,
    write: Task<Result<Reply, Error>>,
}

/// A's guest writes block 0. All that its host sends from that round on takes this long.
fn stall(world: &mut World, byte: u8, round: Round, latency: Duration) -> Guest {
    let (is_alive, progress) = (Rc::new(Cell::new(true)), Progress::default());
    let gate = is_alive.clone();
    progress.set_gate(move || gate.get());

    world.hosts[A].latency = if round == Round::Entry {
        SECOND / 10
    } else {
        latency
    };
    let write = world.attempt(A, "v", request(0..1, byte), progress.clone());
    world.run(SECOND / 1000);
    world.hosts[A].latency = latency;
    world.run(SECOND);
    assert!(!write.is_finished());
    Guest {
        is_alive,
        progress,
        write,
    }
}

/// The survivor writes at once. A hash decides who wins if both take the same number, so each pair of bytes
/// comes in both orders.
fn outlive_a_write(round: Round, latency: Duration, is_cut_off: bool, is_abandoned: bool) {
    for (byte, survivor) in [(2, 9), (9, 2), (3, 8), (8, 3)] {
        let mut world = with_shared_volume(64 * MIB);
        change(&mut world, 0..1, 1).unwrap();
        world.hosts[A].is_cut_off = is_cut_off;
        let dead = stall(&mut world, byte, round, latency);
        dead.is_alive.set(false);
        if is_abandoned {
            dead.progress.abandon();
        }

        let survivors = world.request(B, "v", request(0..1, survivor));
        assert_eq!(world.wait_for(survivors), Ok(Reply::Done));
        world.run(10 * SECOND);
        (world.hosts[A].latency, world.hosts[A].is_cut_off) = (Duration::ZERO, false);
        world.wait_for(dead.write).ok();
        world.run(5 * SECOND);
        check(&mut world, B, "v", &[survivor]);
    }
}

/// Such messages are lost, and sent again once the host's latency is zero.
const NEVER: Duration = Duration::from_secs(3600);

#[test]
fn a_write_that_is_announced_after_its_guests_death_does_not_land_on_a_survivors() {
    for (latency, is_cut_off) in [(10 * SECOND, false), (10 * SECOND, true), (NEVER, true)] {
        for is_abandoned in [false, true] {
            outlive_a_write(Round::Announcement, latency, is_cut_off, is_abandoned);
        }
    }
}

#[test]
fn the_entry_of_a_sharer_that_died_unseen_does_not_land_on_a_survivors_write() {
    for latency in [8 * SECOND, NEVER] {
        outlive_a_write(Round::Entry, latency, false, false);
    }
}

#[test]
fn nor_does_one_whose_gateway_is_cut_off_from_the_manager() {
    outlive_a_write(Round::Entry, 8 * SECOND, true, false);
}

#[test]
fn an_abandoned_entry_does_not_land_on_a_survivors_write_without_the_manager() {
    outlive_a_write(Round::Entry, NEVER, true, true);
}

/// The close drops the entry, and its gateway would write it again.
#[test]
fn a_dead_guests_write_is_not_repeated_after_a_survivors_read() {
    let mut world = with_shared_volume(64 * MIB);
    change(&mut world, 0..1, 1).unwrap();
    let log = world.record("v").log.id;
    let dead = stall(&mut world, 2, Round::Entry, NEVER);
    dead.is_alive.set(false);
    check(&mut world, B, "v", &[1]);
    assert!(world.record("v").log.id > log);

    world.hosts[A].latency = Duration::ZERO;
    let outcome = world.wait_for(dead.write);
    check(&mut world, B, "v", &[1]);
    assert_eq!(outcome, Err(Error::ClientGone));
}

#[test]
fn a_writer_that_drops_an_announced_write_has_the_log_closed_before_anybody_reads() {
    let mut world = with_shared_volume(64 * MIB);
    change(&mut world, 0..1, 1).unwrap();
    let (log, progress) = (world.record("v").log.id, Progress::default());
    progress.set_gate(|| false);
    let write = world.attempt(A, "v", request(0..1, 2), progress);
    assert_eq!(world.wait_for(write), Err(Error::ClientGone));
    world.run(3 * SECOND);
    assert!(
        world.record("v").log.id > log,
        "a promise is broken: Stall: readers must wait for a write that nobody will send"
    );
    check(&mut world, B, "v", &[1]);
}

#[test]
fn a_live_sharers_entry_is_stored_without_the_manager_however_long_it_takes() {
    let mut world = with_shared_volume(64 * MIB);
    change(&mut world, 0..1, 1).unwrap();
    let guest = stall(&mut world, 2, Round::Entry, NEVER);
    world.hosts[A].is_cut_off = true;
    world.run(10 * SECOND);
    world.hosts[A].latency = Duration::ZERO;
    assert_eq!(world.wait_for(guest.write), Ok(Reply::Done));
    check(&mut world, B, "v", &[2]);
}

#[test]
fn an_abandoned_write_does_not_begin_though_its_host_holds_the_volume() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    world.hold(A, "v");
    change(&mut world, 0..1, 1).unwrap();
    let abandoned = Progress::default();
    abandoned.abandon();
    let dead = world.attempt(A, "v", request(0..1, 3), abandoned);
    assert_eq!(world.wait_for(dead), Err(Error::ClientGone));
    world.run(5 * SECOND);
    check(&mut world, A, "v", &[1]);
}
