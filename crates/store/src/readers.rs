//! Which of the guests' reads go to the device at once.
//!
//! **Problem.** A device works in order. A few guests that stream can give it tens of megabytes, and every other
//! guest's read, and every write of the journal, then waits behind those.
//!
//! **Rule.** A read is prompt if its volume has little else in progress here. Otherwise it takes [`Lane::Stream`],
//! of which the device has only a little at a time, unless the streams have it to themselves.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stonework_map::VolumeId;

use crate::io::{Lane, STREAM_TIME};

/// A volume's reads are prompt until it has this much in progress.
const MAX_PROMPT_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Readers {
    reading: Counts,
    /// The volumes that have lately reached [`MAX_PROMPT_BYTES`], and how long ago.
    streaming: RefCell<FxHashMap<VolumeId, Duration>>,
}

/// The bytes that each volume is reading. None of the counts is 0.
type Counts = Rc<RefCell<FxHashMap<VolumeId, usize>>>;

/// One read's part of its volume's count, until it is dropped.
pub(crate) struct Reading {
    counts: Counts,
    volume: VolumeId,
    bytes: usize,
}

impl Readers {
    pub fn begin(&self, volume: VolumeId, bytes: usize) -> (Lane, Reading) {
        let (mut counts, bytes) = (self.reading.borrow_mut(), bytes.max(1));
        let count = counts.entry(volume).or_default();
        let lane = match *count < MAX_PROMPT_BYTES {
            true => Lane::Prompt,
            false => Lane::Stream,
        };
        *count += bytes;
        if *count >= MAX_PROMPT_BYTES {
            self.streaming.borrow_mut().insert(volume, Duration::ZERO);
        }

        let counts = self.reading.clone();
        (
            lane,
            Reading {
                counts,
                volume,
                bytes,
            },
        )
    }

    /// A stream has prompt reads too, whenever its earlier ones have ended. Those do not make it a quiet guest.
    pub fn is_streaming(&self, volume: VolumeId) -> bool {
        self.streaming.borrow().contains_key(&volume)
    }

    pub fn tick(&self, elapsed: Duration) {
        self.streaming.borrow_mut().retain(|_, age| {
            *age = age.saturating_add(elapsed);
            *age <= STREAM_TIME
        });
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.counts.borrow_mut().entry(self.volume) {
            *count.get_mut() -= self.bytes;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
