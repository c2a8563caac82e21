//! Parts whose slots and announcement go to the disk side by side, and crashes in between.

use futures::FutureExt;
use stonework_storage::Pending;

use super::*;
use crate::fake::is_of_the_journal;
use crate::io::Task;

impl Rig {
    fn ready() -> Self {
        let rig = Self::new();
        rig.settle();
        rig
    }

    fn begin_write(&self, number: u64, parts: Parts) -> Pending<Result<(), Full>> {
        let id = segment(number);
        let write = self.write_parts_in_background(id, DESCRIPTOR, COLUMN, images(id, parts));
        self.turn();
        write
    }

    /// Goes on until the disk has nothing of this kind to do.
    fn settle_only(&self, is_allowed: impl Fn(&Task) -> bool + Copy) {
        while self.disk.step_if(is_allowed) {
            self.turn();
        }
    }

    /// Ends the process, and none of the work that waits is done.
    fn stop(self, loses_power: bool) -> Self {
        self.disk.forget_waiting();
        self.crash(loses_power)
    }
}

#[test]
fn a_column_is_held_after_one_round_of_the_device_and_outlives_a_power_cut() {
    let rig = Rig::ready();
    let write = rig.begin_write(1, Parts::first(3));
    while rig.disk.step() {}
    rig.turn();
    assert_eq!(write.now_or_never(), Some(Ok(())));
    assert!(!rig.disk.step(), "the piece's own record can wait");

    // The second start finds only the announcement too.
    assert_eq!(rig.stop(true).stop(true).check_parts(), 3);
}

#[test]
fn a_column_is_held_neither_by_its_slots_alone_nor_by_its_announcement_alone() {
    for is_announced in [true, false] {
        let rig = Rig::ready();
        let write = rig.begin_write(1, Parts::first(3));
        rig.settle_only(|task| is_of_the_journal(task) == is_announced);
        assert_eq!(write.now_or_never(), None);

        let rig = rig.stop(true);
        assert_eq!((rig.piece(segment(1)), rig.usage().used_slots), (None, 0));
        assert_eq!(rig.damage(), []);
    }
}

#[test]
fn of_a_torn_column_just_the_whole_parts_are_held_and_stay_freed() {
    let rig = Rig::ready();
    rig.write(1, 3).unwrap();
    let last_leaf = image(segment(1), 1).leaves.slice(15 * BLOCK_BYTES..);
    (rig.disk.state().file(SLOTS).pages).retain(|_, page| page[..] != last_leaf);

    let rig = rig.stop(true);
    assert_eq!(rig.piece(segment(1)).unwrap().held, Parts(0b101));
    assert_eq!(rig.stored_parts(segment(1).volume, Default::default()), 2);
    rig.free_parts(segment(1), Parts(0b101));
    assert_eq!(rig.restart().piece(segment(1)), None);
}

#[test]
fn what_a_start_holds_of_a_killed_process_is_durable() {
    for seed in 0..8 {
        let rig = Rig::open(FakeDisk::new(seed), Options::default()).unwrap();
        rig.settle();
        let _writes = [1, 2].map(|number| rig.begin_write(number, Parts::first(2)));
        rig.settle_only(|task| matches!(task, Task::Transfer(_)));

        let rig = rig.stop(false);
        assert_eq!(rig.stop(true).check_parts(), 4);
    }
}

#[test]
fn an_announcement_outlasts_laps_of_the_journal_and_the_records_of_other_parts() {
    let rig = Rig::ready();
    rig.write(1, 2).unwrap();
    let write = rig.begin_write(1, Parts(0b100));
    let is_not_the_column =
        |task: &Task| !matches!(task, Task::Transfer(it) if !it.pieces.is_empty());
    rig.free_parts(segment(1), Parts(0b1));
    for seed in 0..100 {
        rig.apply(vec![put(0, noise(seed, 60_000))]);
        rig.turn();
        rig.settle_only(is_not_the_column);
    }

    rig.settle();
    assert_eq!(write.now_or_never(), Some(Ok(())));
    assert_eq!(rig.stop(true).piece(segment(1)).unwrap().held, Parts(0b110));
}

#[test]
fn a_tick_records_the_piece_so_that_a_later_start_trusts_its_slots() {
    let rig = Rig::ready();
    rig.write(1, 3).unwrap();
    rig.pass(1);
    rig.disk.state().file(SLOTS).pages.clear();
    assert_eq!(rig.stop(true).piece(segment(1)).unwrap().held.len(), 3);
}
