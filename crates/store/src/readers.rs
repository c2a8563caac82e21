//! Which of the guests' reads go to the device at once.
//!
//! **Problem.** A device works in order. A few guests that stream can give it tens of megabytes, and every other
//! guest's read, and every write of the journal, then waits behind those.
//!
//! **Rule.** A read is prompt if its volume has little else in progress here. Otherwise it takes [`Lane::Stream`],
//! of which the device has only a little at a time.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stonework_map::VolumeId;

use crate::io::Lane;

/// A volume's reads are prompt until it has this much in progress.
const MAX_PROMPT_BYTES: usize = 32 << 10;

/// The bytes that each volume is reading. None of the counts is 0.
#[derive(Clone, Default)]
pub(crate) struct Readers(Rc<RefCell<FxHashMap<VolumeId, usize>>>);

/// One read's part of its volume's count, until it is dropped.
pub(crate) struct Reading {
    readers: Readers,
    volume: VolumeId,
    bytes: usize,
}

impl Readers {
    pub fn begin(&self, volume: VolumeId, bytes: usize) -> (Lane, Reading) {
        let (mut counts, bytes) = (self.0.borrow_mut(), bytes.max(1));
        let count = counts.entry(volume).or_default();
        let lane = match *count < MAX_PROMPT_BYTES {
            true => Lane::Prompt,
            false => Lane::Stream,
        };
        *count += bytes;

        let readers = self.clone();
        (
            lane,
            Reading {
                readers,
                volume,
                bytes,
            },
        )
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.readers.0.borrow_mut().entry(self.volume) {
            *count.get_mut() -= self.bytes;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
