//! A store with more data than its cache holds: what it keeps, and whom it lets go first.

use stonework_protocol::Run;
use stonework_protocol::storage::Storage;

use super::index::spread;
use super::{Rig, block};
use crate::log::format::Kind;
use crate::log::reads::Reader;
use crate::tests::model::opened;

impl Rig {
    /// As a server does it. Says whether it was all in memory.
    fn fetch(&mut self, first: usize, count: u16) -> bool {
        let is_here = self.log.prefetch(Run { first: block(first), count }, true, 0);
        if !is_here {
            self.run_until(0, |log| !log.prefetched.is_empty());
            self.log.poll_prefetched();
        }
        is_here
    }
}

#[test]
fn writes_and_single_reads_push_out_neither_the_index_nor_what_is_read_again() {
    let (_, open) = spread(8, 1, 1 << 20);
    let (mut rig, hot) = (open(), |turn: usize| 128 * (turn % 50) + 1);
    let mut misses = 0;
    for turn in 0..4000 {
        let (cold, is_warm) = (turn * 37 % 1024 * 8, turn >= 2000);
        (2..8).for_each(|at| rig.write(block(cold + at), &opened(2 + turn as u64, 1280)));
        rig.sync();
        rig.fetch(cold, 1);
        assert!(rig.holds(block(cold), &opened(1, 1280)));
        misses += usize::from(!rig.fetch(hot(turn), 1) && is_warm);
        assert!(rig.holds(block(hot(turn)), &opened(1, 1280)));
        let cache = &rig.log.index.pages.cache;
        assert!(cache.used_bytes() < 9 << 17 && (cache.pages.len() == 8 * 16 || !is_warm));
    }
    assert!(misses < 100, "{misses}");
}

#[test]
fn a_scattered_run_waits_for_no_read_though_it_is_overwritten_and_evicted_meanwhile() {
    let (_, open) = spread(2, 1, 16 << 10);
    let (mut rig, stamp) = (open(), |number: usize| if number.is_multiple_of(4) { 2 + number as u64 } else { 1 });
    for number in (0..256).step_by(4) {
        rig.write(block(number), &opened(stamp(number), 1280));
        (1024..1044).for_each(|other| rig.write(block(other), &opened(2 + number as u64, 1280)));
        rig.sync();
    }
    (0..64).for_each(|number| _ = rig.log.record(block(4 * number)));
    assert!(!rig.log.prefetch(Run { first: block(0), count: 256 }, true, 0));
    rig.write(block(0), &opened(1000, 1280));
    rig.run_until(0, |log| !log.prefetched.is_empty());

    let before = rig.log.usage().waiting_reads;
    assert!(rig.holds(block(0), &opened(1000, 1280)));
    assert!((1..256).all(|number| rig.holds(block(number), &opened(stamp(number), 1280))));
    assert_eq!(rig.log.usage().waiting_reads, before);
}

#[test]
fn background_reads_wait_for_a_gap_between_syncs_but_not_for_ever() {
    let (_, open) = spread(1, 1, 1 << 20);
    let mut rig = open();
    rig.write(block(0), &opened(2, 1280));
    rig.log.flush();
    let disk = &mut rig.log.disk;
    disk.reads.gentleness = Some(1);
    assert!(!disk.stream(Kind::Journal).writes.is_empty());
    disk.fetch(Reader::Census, disk.manifests.places().map(|(_, place)| place).collect());

    assert!(!disk.is_backgrounds_turn());
    assert!((0..20).any(|_| disk.is_backgrounds_turn()));
    (0..100).for_each(|_| disk.wait());
    assert!((0..20).all(|_| disk.is_backgrounds_turn()));
    assert!(matches!(disk.reads.finished.pop_back(), Some((Reader::Census, _))));
}
