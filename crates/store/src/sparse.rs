//! A store whose slots are holes, so that the lab can measure a full server on a small disk.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::task::Poll;

use stonework_map::{Digest, SegmentId};

use super::Store;
use crate::io::{Durability, File, Files, LocalFiles, SystemQueue};
use crate::options::{Options, Tuning};
use crate::slots::PartName;

const CAPACITY_BYTES: u64 = 8_000_000_000_000;

/// Files on a disk that seems large.
struct Roomy(LocalFiles);

impl Files for Roomy {
    fn open(&self, name: &str, durability: Durability) -> io::Result<Arc<dyn File>> {
        self.0.open(name, durability)
    }

    fn exists(&self, name: &str) -> io::Result<bool> {
        self.0.exists(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn total_bytes(&self) -> io::Result<u64> {
        Ok(CAPACITY_BYTES)
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(CAPACITY_BYTES)
    }
}

impl Store {
    /// Opens a store that neither allocates nor scrubs its slots.
    pub fn open_sparse(path: &Path, options: &Options) -> io::Result<Self> {
        std::fs::create_dir_all(path)?;
        let files = Arc::new(Roomy(LocalFiles(path.into())));
        let queue = Box::new(SystemQueue::new(options.io_uring)?);
        let mut store = Self::on(files, queue, options, Tuning::USUAL)?;
        store.executor = Default::default();
        store.executor.spawn(store.cleaner.clone().run()).detach();
        Ok(store)
    }

    /// Adds a piece with these parts and slots to the table, and writes no slot.
    pub fn pretend(
        &self,
        segment: SegmentId,
        descriptor: Digest,
        column: u8,
        placed: &[(u8, u32)],
    ) {
        let name = PartName {
            segment,
            descriptor,
            column,
            part: 0,
        };
        self.parts.record(name, placed);
    }

    /// For [`Store::block_on`]: ends when the journal and its cleaner have caught up.
    pub fn until_clean(&self) -> impl Future<Output = ()> {
        std::future::poll_fn(|_| match self.journal.is_idle() && !self.cleaner.is_due() {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
    }
}
