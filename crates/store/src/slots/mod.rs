//! The slots, each of which holds one part: a proof page, and then up to 16 leaves.

mod allocator;
mod cache;
mod proof_page;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use allocator::Allocator;
pub(crate) use cache::ProofCache;
pub(crate) use proof_page::{PartName, ProofPage};
use stonework_map::SLOT_BYTES;

use crate::io::{Durability, File, Files, Place};

pub(crate) const FILE_PREFIX: &str = "slots-";

/// A slot's number, through all files.
pub(crate) type Slot = u32;

/// The files of slots, laid end to end.
#[derive(Clone)]
pub(crate) struct SlotFiles {
    files: Arc<[Arc<dyn File>]>,
    /// The same files, opened so that each write is durable by itself.
    durable_files: Arc<[Arc<dyn File>]>,
    file_slots: u32,
}

impl SlotFiles {
    /// Opens enough files for so many slots, and any further ones from a time when the file system was larger.
    pub fn open(files: &dyn Files, slots: u64, file_slots: u32) -> io::Result<Self> {
        let (name, most) = (
            |index| format!("{FILE_PREFIX}{index}"),
            u64::from(Slot::MAX / file_slots),
        );
        let mut count = slots.div_ceil(file_slots.into()).clamp(1, most);
        while count < most && files.exists(&name(count))? {
            count += 1;
        }
        let open = |durability| -> io::Result<_> {
            (0..count).map(|index| files.open(&name(index), durability)).collect()
        };
        Ok(Self {
            files: open(Durability::OnSync)?,
            durable_files: open(Durability::OnWrite)?,
            file_slots,
        })
    }

    /// The number of slots that the files could hold.
    pub fn max_slots(&self) -> u64 {
        self.files.len() as u64 * u64::from(self.file_slots)
    }

    pub fn place_of(&self, slot: Slot) -> Place {
        self.place_for(Durability::OnSync, slot)
    }

    pub fn place_for(&self, durability: Durability, slot: Slot) -> Place {
        let files = match durability {
            Durability::OnSync => &self.files,
            Durability::OnWrite => &self.durable_files,
        };
        let file = files[(slot / self.file_slots) as usize].clone();
        (file, u64::from(slot % self.file_slots) * SLOT_BYTES)
    }

    /// Whether `next` lies directly behind `slot`.
    pub fn adjoin(&self, slot: Slot, next: Slot) -> bool {
        slot + 1 == next && !next.is_multiple_of(self.file_slots)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.files.iter().try_for_each(|file| file.sync())
    }

    pub fn occupied_bytes(&self) -> io::Result<u64> {
        self.files.iter().map(|file| file.occupied_bytes()).sum()
    }

    /// The number of slots up to the end of the last file that has any.
    pub fn extent(&self) -> io::Result<u64> {
        let mut extent = 0;
        for (index, file) in (0..).zip(self.files.iter()) {
            let slots = file
                .length()?
                .div_ceil(SLOT_BYTES)
                .min(self.file_slots.into());
            if slots > 0 {
                extent = index * u64::from(self.file_slots) + slots;
            }
        }
        Ok(extent)
    }

    /// Those slots of these runs, which are in order and each within one file, that have space.
    pub fn with_space(&self, runs: &[Range<Slot>]) -> Vec<Slot> {
        let mut found = Vec::new();
        for runs in runs.chunk_by(|a, b| a.start / self.file_slots == b.start / self.file_slots) {
            let (file, start) = self.place_of(runs[0].start);
            let (_, last) = self.place_of(runs[runs.len() - 1].end - 1);
            let allocated = file.allocated(start..last + SLOT_BYTES);
            found.extend(runs.iter().cloned().flatten().filter(|&slot| {
                let (_, offset) = self.place_of(slot);
                let Some(ranges) = &allocated else {
                    return file.allocate(offset, SLOT_BYTES).is_ok();
                };
                let index = ranges.partition_point(|range| range.end < offset + SLOT_BYTES);
                ranges.get(index).is_some_and(|range| range.start <= offset)
            }));
        }
        found
    }

    /// Calls `act` with the file, the offset and the length of these runs, which are in order and
    /// each within one file. Runs that adjoin are taken together.
    pub fn for_runs(
        &self,
        runs: &[Range<Slot>],
        act: impl Fn(&dyn File, u64, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        for joined in runs.chunk_by(|run, next| self.adjoin(run.end - 1, next.start)) {
            let (first, end) = (joined[0].start, joined[joined.len() - 1].end);
            let (file, offset) = self.place_of(first);
            act(&*file, offset, u64::from(end - first) * SLOT_BYTES)?;
        }
        Ok(())
    }
}
