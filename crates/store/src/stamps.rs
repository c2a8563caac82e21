//! The stamps, by which a store knows an old copy of a file of cells.
//!
//! **Problem.** The outdated slots of an old file fail their checks, but only when they are read.
//! The table still has their extents' summaries, so until then the member would call itself in sync.
//!
//! **Rule.** Each sync of written cells includes a new stamp in their file, and the table then names
//! that stamp. If a start finds only lower ones, the extents with a cell in that file lose their
//! summaries. The member then reads their records and compares those, as on any old disk. Nothing
//! is erased, so a false alarm costs only time.
//!
//! **Invariants.** The table names only a stamp that has been synced, and the next one goes to the
//! other page, so no power cut makes a file look old. An old file gets no new stamp until a
//! checkpoint has saved the loss of the summaries, so no crash makes it look current. A cell that
//! leaves it before that tells the journal of the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::allocator::Allocator;
use crate::format::stamp::{STAMPS_BYTES, Stamp};
use crate::io::{Buffer, File, PAGE_BYTES, is_out_of_space, read_salvaging};
use crate::table::Table;

/// Files are known by the pages of their allocations.
#[derive(Default)]
pub(crate) struct Stamps {
    nonce: u64,
    /// The highest durable stamp in each file.
    highest: BTreeMap<u16, u64>,
    /// The old files that wait for a checkpoint.
    old: BTreeSet<u16>,
    /// The files that need a new stamp even if no cell is written.
    due: BTreeSet<u16>,
}

impl Stamps {
    /// Reads the stamps, and drops the summaries that they put in doubt.
    pub fn open(nonce: u64, allocator: &Allocator, table: &mut Table) -> io::Result<Self> {
        let mut stamps = Self {
            nonce,
            ..Self::default()
        };
        for (pages, file) in allocator.files() {
            // A killed process may have left a stamp unsynced, and the next one replaces the other.
            file.sync()?;
            let highest = read_highest(&**file, nonce, pages).unwrap_or(0);
            stamps.highest.insert(pages, highest);
            if highest < table.stamp(pages) && table.drop_summaries_in(pages) {
                tracing::warn!("cells-{pages} is older than the catalog, or its stamp is damaged");
                stamps.old.insert(pages);
            }
        }
        Ok(stamps)
    }

    pub fn has_old_files(&self) -> bool {
        !self.old.is_empty()
    }

    /// Whether the file is old, and only its stamps would tell that to the next start.
    pub fn is_old(&self, pages: u16) -> bool {
        self.old.contains(&pages)
    }

    /// Notes that a checkpoint is durable, and with it all that the start has changed in the table.
    pub fn handle_checkpoint(&mut self) {
        self.due.append(&mut self.old);
    }

    /// Checks the stamps for a scrub, and has rotten ones replaced. No sync may be in flight.
    pub fn scrub(&mut self, allocator: &Allocator) -> io::Result<()> {
        for (pages, file) in allocator.files() {
            let known = self.highest_of(pages);
            let found = read_highest(&**file, self.nonce, pages);
            check_not_replaced(pages, found, known)?;
            if found.unwrap_or(0) < known {
                self.due.insert(pages);
            }
        }
        Ok(())
    }

    /// The stamps that the next sync must include, given the files that have newly written cells.
    pub fn take_next(
        &mut self,
        written: impl Iterator<Item = u16>,
        allocator: &Allocator,
        table: &Table,
    ) -> Vec<Arc<Stamping>> {
        let mut wanted = std::mem::take(&mut self.due);
        wanted.extend(written);
        let files = allocator.files();
        let files = files.filter(|(pages, _)| wanted.contains(pages) && !self.old.contains(pages));
        let stamping = |(pages, file): (u16, &Arc<dyn File>)| {
            let known = self.highest_of(pages);
            let stamp = Stamp {
                nonce: self.nonce,
                pages,
                number: known.max(table.stamp(pages)) + 1,
                frame: 0,
            };
            Arc::new(Stamping {
                file: file.clone(),
                stamp,
                known,
                is_refused: AtomicBool::new(false),
            })
        };
        files.map(stamping).collect()
    }

    pub fn handle_synced(&mut self, stamp: Stamp) {
        self.highest.insert(stamp.pages, stamp.number);
    }

    fn highest_of(&self, pages: u16) -> u64 {
        self.highest.get(&pages).copied().unwrap_or(0)
    }
}

/// A stamp on its way to its file.
pub(crate) struct Stamping {
    file: Arc<dyn File>,
    pub stamp: Stamp,
    /// The highest stamp that the file should have so far.
    known: u64,
    is_refused: AtomicBool,
}

impl Stamping {
    /// Waits for the disk. The caller must then sync the file.
    pub fn write(&self) -> io::Result<()> {
        let Stamp { nonce, pages, .. } = self.stamp;
        check_not_replaced(pages, read_highest(&*self.file, nonce, pages), self.known)?;
        match self.file.write(&self.stamp.encode(), self.stamp.offset()) {
            Err(error) if is_out_of_space(&error) => self.is_refused.store(true, Ordering::Release),
            result => result?,
        }
        Ok(())
    }

    /// Whether the file system had no room for the stamp.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Ordering::Acquire)
    }
}

/// A page that cannot be read has no stamp.
fn read_highest(file: &dyn File, nonce: u64, pages: u16) -> Option<u64> {
    let mut bytes = Buffer::zeroed(STAMPS_BYTES);
    _ = read_salvaging(file, &mut bytes, 0, |_| {});
    let stamps = bytes.chunks(PAGE_BYTES).filter_map(Stamp::parse);
    let own = stamps.filter(|stamp| (stamp.nonce, stamp.pages) == (nonce, pages));
    own.map(|stamp| stamp.number).max()
}

/// Fails if an old copy has come while the store runs, so that a start deals with it. Rot leaves no
/// stamp, or the last but one, and is no reason to stop.
fn check_not_replaced(pages: u16, found: Option<u64>, known: u64) -> io::Result<()> {
    if found.is_some_and(|found| found < known.saturating_sub(1)) {
        let message = format!("cells-{pages} has been replaced by an old copy");
        return Err(io::Error::other(message));
    }
    Ok(())
}
