//! A server's disk: a model in memory, or the store as it ships on a simulated device.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use stonework_storage::{Memory, Storage};
use stonework_store::{SimulatedDisk, Stall, Store};

/// A store allocates what it is promised, and some runs have quotas without a limit.
const MAX_PROMISED_SLOTS: u64 = 256;

#[derive(Clone)]
pub(crate) enum Disk {
    Model(Rc<Memory>),
    /// The store is opened as soon as the last has ended, so that the judge sees what a start will find.
    Real(Rc<Store>, Rc<SimulatedDisk>),
}

/// What a disk would have after a power cut.
pub(crate) enum Image {
    Model(Box<Memory>),
    Real(SimulatedDisk),
}

impl Image {
    pub fn empty(is_real: bool, rng: &mut ChaCha8Rng) -> Self {
        match is_real {
            true => Self::Real(SimulatedDisk::new(rng.random())),
            false => Self::Model(Box::default()),
        }
    }

    pub fn open(&self, rng: &mut ChaCha8Rng) -> Disk {
        match self {
            Self::Model(memory) => Disk::Model(memory.after_crash(0).into()),
            Self::Real(device) => Disk::on(device.copy().into(), rng),
        }
    }
}

impl Disk {
    fn on(device: Rc<SimulatedDisk>, rng: &mut ChaCha8Rng) -> Self {
        Self::Real(device.open(rng.random()).into(), device)
    }

    pub fn storage(&self) -> Rc<dyn Storage> {
        match self {
            Self::Model(memory) => memory.clone(),
            Self::Real(store, _) => store.clone(),
        }
    }

    pub fn image(&self) -> Image {
        match self {
            Self::Model(memory) => Image::Model(memory.after_crash(0).into()),
            Self::Real(_, device) => Image::Real(device.copy()),
        }
    }

    /// The disk after a power cut, which loses some of what was not synced, or all if the disk `is_stalled`.
    pub fn after_crash(&self, is_stalled: bool, rng: &mut ChaCha8Rng) -> Self {
        match self {
            Self::Model(memory) => {
                let surviving_batches = rng.random_range(0..3) * usize::from(!is_stalled);
                Self::Model(memory.after_crash(surviving_batches).into())
            }
            Self::Real(_, device) => {
                device.cut_power(is_stalled);
                Self::on(device.clone(), rng)
            }
        }
    }

    /// The disk with the rows of an older one and its own pieces, which only a model can be.
    pub fn with_rows_of(&self, older: &Image) -> Self {
        let (Self::Model(memory), Image::Model(older)) = (self, older) else {
            panic!("a real store keeps its rows and the table of its pieces in one journal")
        };
        Self::Model(memory.with_rows_of(older).into())
    }

    /// The disk with the rows that it has removed since it was the older one, of which its start knows nothing.
    pub fn with_removed_rows_of(&self, older: &Image) -> Self {
        let (Self::Model(memory), Image::Model(older)) = (self, older) else {
            panic!("a real store would notice")
        };
        Self::Model(memory.with_removed_rows_of(older, false).into())
    }

    /// Leaves some work undone until the power is cut, which only a real store's disk can tell from the rest.
    pub fn stall(&self, stall: Stall) {
        let Self::Real(_, device) = self else {
            panic!("a model has no journal")
        };
        device.stall(stall);
    }

    pub fn is_busy(&self) -> bool {
        match self {
            Self::Model(memory) => memory.is_busy(),
            Self::Real(_, device) => device.waiting() > 0,
        }
    }

    /// Ends all the work that has begun, or with a choice from 0 to 2 only some.
    pub fn work(&self, choice: Option<u8>) {
        match (self, choice) {
            (Self::Model(memory), Some(0)) => memory.finish_rows(),
            (Self::Model(memory), Some(1)) => memory.finish_parts(),
            (Self::Model(memory), Some(2)) => memory.finish_reads(),
            (Self::Model(memory), _) => memory.finish(),
            (Self::Real(store, device), _) => {
                let some = choice.filter(|&it| it < 3).map(|it| usize::from(it) + 1);
                (0..some.unwrap_or(device.waiting())).for_each(|_| device.step());
                store.poll().expect("the device fails no write");
            }
        }
    }

    /// Has even reads take their time, as a real store's always do.
    pub fn delay_reads(&self) {
        if let Self::Model(memory) = self {
            memory.delay_reads();
        }
    }

    /// Does what a server's loop does for its store at the end of a turn.
    pub fn flush(&self) {
        if let Self::Real(store, _) = self {
            store.poll().expect("the device fails no write");
            store.flush();
        }
    }

    /// Does what it does a few times a second. `promised` gives the slots and the bytes of rows.
    pub fn keep_house(&self, elapsed: Duration, promised: impl FnOnce() -> (u64, u64)) {
        if let Self::Real(store, _) = self {
            let (slots, row_bytes) = promised();
            store.promise(slots.min(MAX_PROMISED_SLOTS), row_bytes);
            store.tick(elapsed);
        }
    }

    /// Damages a row or a part. A model says so at once. A real store must find out, and may be told to look.
    pub fn rot(&self, rng: &mut ChaCha8Rng) -> Option<()> {
        match self {
            Self::Model(memory) if rng.random() => {
                memory.rot_row(memory.all_keys().into_iter().choose(rng)?)
            }
            Self::Model(memory) => {
                let pieces = memory.pieces(Default::default(), usize::MAX);
                let (segment, piece) = pieces.into_iter().choose(rng)?;
                memory.rot(segment, piece.held.iter().choose(rng)?);
            }
            Self::Real(store, device) => {
                device.rot(rng.random());
                if rng.random() {
                    store.start_scrub();
                }
            }
        }
        Some(())
    }
}
