//! The log on a fake disk, with tiny segments and a clock that the test moves.

mod cold;
mod crashes;
mod fake;
mod index;
mod rot;
mod space;

use std::sync::Arc;
use std::time::{Duration, Instant};

use stonework_map::BlockId;
use stonework_protocol::Opened;
use stonework_protocol::storage::Storage;

use self::fake::{FakeFiles, FakeQueue};
use super::{Log, Tuning};
use crate::tests::model::{extent, has_piece, piece};
use crate::{Fault, Options};

const TINY: Tuning = Tuning {
    segment_bytes: 128 << 10,
    small_segment_bytes: 64 << 10,
    tail_bytes: 512 << 10,
    tick: Duration::from_secs(1),
};

struct Rig {
    log: Log,
    now: Instant,
}

impl Rig {
    fn try_open(files: &FakeFiles, options: &Options, tuning: Tuning, seed: u64) -> std::io::Result<Self> {
        let log = Log::open(Arc::new(files.clone()), Box::new(FakeQueue::new(seed)), options, tuning)?;
        Ok(Self { log, now: Instant::now() })
    }

    fn open(files: &FakeFiles) -> Self {
        Self::try_open(files, &Options::default(), TINY, 0).unwrap()
    }

    fn turn(&mut self, milliseconds: u64) -> Result<(), Fault> {
        self.now += Duration::from_millis(milliseconds);
        self.log.advance(self.now)?;
        self.log.flush();
        Ok(())
    }

    fn run_until(&mut self, milliseconds_a_turn: u64, done: impl Fn(&Log) -> bool) {
        for _ in 0..100_000 {
            if done(&self.log) {
                return;
            }
            self.turn(milliseconds_a_turn).unwrap();
        }
        panic!("the store is stuck");
    }

    fn sync(&mut self) {
        self.run_until(1, |log| log.durable() == log.written());
    }

    /// Leaves the store alone for a minute.
    fn rest(&mut self) {
        (0..6000).for_each(|_| self.turn(10).unwrap());
    }

    fn scrub(&mut self) {
        let passes = self.log.scrub_now();
        self.run_until(0, |log| log.scrub_progress().passes >= passes);
    }

    /// As a member does it.
    fn write(&mut self, block: BlockId, new: &Opened) {
        let old = self.log.record(block);
        self.log.put_piece(block, &new.version, &piece(block, &new.version));
        self.log.set_record(block, new, None);
        old.into_iter().for_each(|old| self.log.remove_piece(block, &old.committed.version));
    }

    fn holds(&mut self, block: BlockId, expected: &Opened) -> bool {
        self.log.record(block).is_ok_and(|record| record.committed == *expected)
            && has_piece(&mut self.log, block, &expected.version)
    }
}

fn block(number: usize) -> BlockId {
    extent((number / 1024) as u32).block((number % 1024) as u16)
}
