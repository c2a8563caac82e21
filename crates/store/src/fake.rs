//! A disk in memory that fills up, fails, tears writes and forgets what was not synced; and a queue
//! that reorders.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::io::{Done, Durability, File, Files, PAGE_BYTES, Queue, Task};

/// A device tears at this grain.
const SECTOR_BYTES: usize = 512;

/// It is no descriptor that the kernel knows, and only tells the journal from the slots.
const JOURNAL_DESCRIPTOR: RawFd = -2;

pub fn is_of_the_journal(task: &Task) -> bool {
    matches!(task, Task::Transfer(it) if it.file.descriptor() == Some(JOURNAL_DESCRIPTOR))
}

pub type Page = Arc<[u8; PAGE_BYTES]>;

#[derive(Clone, Default)]
pub struct Inode {
    /// The pages that have been written, by number.
    pub pages: BTreeMap<u64, Page>,
    /// The pages that take space.
    backed: BTreeSet<u64>,
    /// What a power cut may bring back of each page that has changed since the last sync.
    unsynced: BTreeMap<u64, Option<Page>>,
    /// Reads that touch these pages fail, until they are written again.
    pub unreadable: BTreeSet<u64>,
    length: u64,
}

#[derive(Clone)]
pub struct State {
    pub files: BTreeMap<String, Inode>,
    pub capacity_bytes: u64,
    pub fails_all_reads: bool,
    /// The share of reads that fail at random.
    pub flakiness: f64,
    /// So many of the next reads fail.
    pub failing_reads: u64,
    pub fails_writes: bool,
    pub fails_writes_of_slots: bool,
    /// The size that the file system reports.
    pub total_bytes: u64,
    /// XFS lists a file's extents, and allocates a range only if all of it would fit again. tmpfs does neither.
    pub is_xfs: bool,
    /// The power is about to go, so even a write with `O_DSYNC` may be torn.
    is_dying: bool,
    random: ChaCha8Rng,
}

impl State {
    pub fn file(&mut self, name: &str) -> &mut Inode {
        self.files
            .get_mut(name)
            .expect("the store has made the file")
    }

    pub fn used_bytes(&self) -> u64 {
        let pages = self.files.values().map(|inode| inode.backed.len());
        (pages.sum::<usize>() * PAGE_BYTES) as u64
    }

    /// Each sector of a page that was not synced is as it was, or as it was to be, or noise.
    fn restore_power(&mut self) {
        self.is_dying = false;
        for inode in self.files.values_mut() {
            let undone_share = [0.0, 0.2, 0.5, 1.0][self.random.random_range(0..4)];
            for (number, old) in std::mem::take(&mut inode.unsynced) {
                if !self.random.random_bool(undone_share) {
                    continue;
                }
                let bytes_of = |page: Option<&Page>| page.map_or([0; PAGE_BYTES], |page| **page);
                let (mut page, new) = (bytes_of(old.as_ref()), bytes_of(inode.pages.get(&number)));
                let sector = self.random.random_range(0..PAGE_BYTES / SECTOR_BYTES) * SECTOR_BYTES;
                match self.random.random_range(0..4) {
                    0 => page[sector..].copy_from_slice(&new[sector..]),
                    1 => self.random.fill(&mut page[sector..][..SECTOR_BYTES]),
                    _ => {}
                }
                inode.pages.insert(number, Arc::new(page));
                inode.backed.insert(number);
            }
        }
    }
}

#[derive(Clone)]
pub struct FakeDisk {
    state: Arc<Mutex<State>>,
    /// The tasks that have been pushed and have not run.
    waiting: Arc<Mutex<Vec<Task>>>,
    finished: Arc<Mutex<Vec<Done>>>,
}

impl FakeDisk {
    pub fn new(seed: u64) -> Self {
        Self::with(State {
            files: BTreeMap::new(),
            capacity_bytes: 1 << 30,
            fails_all_reads: false,
            flakiness: 0.0,
            failing_reads: 0,
            fails_writes: false,
            fails_writes_of_slots: false,
            total_bytes: 64 << 20,
            is_xfs: false,
            is_dying: false,
            random: ChaCha8Rng::seed_from_u64(seed),
        })
    }

    pub fn with(state: State) -> Self {
        Self {
            state: Arc::new(Mutex::new(state)),
            waiting: Arc::default(),
            finished: Arc::default(),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Runs one waiting task, which is drawn at random. Returns whether there was one.
    pub fn step(&self) -> bool {
        self.step_if(|_| true)
    }

    /// Runs the task that has waited longest, provided that none has been run at random since it came.
    #[cfg(test)]
    pub fn step_in_order(&self) {
        let task = self.waiting.lock().unwrap().remove(0);
        self.finished.lock().unwrap().push(task.run());
    }

    /// Runs one of the waiting tasks of some kind.
    pub fn step_if(&self, is_allowed: impl Fn(&Task) -> bool) -> bool {
        let mut waiting = self.waiting.lock().unwrap();
        let allowed: Vec<_> = (0..waiting.len())
            .filter(|&index| is_allowed(&waiting[index]))
            .collect();
        if allowed.is_empty() {
            return false;
        }
        let index = allowed[self.state().random.random_range(0..allowed.len())];
        self.finished
            .lock()
            .unwrap()
            .push(waiting.swap_remove(index).run());
        true
    }

    #[cfg(feature = "simulated")]
    pub fn waiting(&self, is_counted: impl Fn(&Task) -> bool) -> usize {
        let waiting = self.waiting.lock().unwrap();
        waiting.iter().filter(|task| is_counted(task)).count()
    }

    pub fn forget_waiting(&self) {
        self.waiting.lock().unwrap().clear();
    }

    /// Ends the process, some of whose writes still land. If the power goes too, so may all that was
    /// not synced.
    pub fn crash(&self, loses_power: bool) {
        self.state().is_dying = true;
        while self.state().random.random_bool(0.8) && self.step() {}
        self.forget_waiting();
        self.finished.lock().unwrap().clear();
        self.state().is_dying = false;
        if loses_power {
            self.state().restore_power();
        }
    }
}

impl Queue for FakeDisk {
    fn push(&mut self, task: Task) {
        self.waiting.lock().unwrap().push(task);
    }

    fn start(&mut self) {}

    fn pop(&mut self) -> Option<Done> {
        self.finished.lock().unwrap().pop()
    }

    fn wait(&mut self) {
        assert!(
            self.step(),
            "the store waits for a disk that has nothing to do"
        );
    }

    fn descriptors(&self) -> Vec<RawFd> {
        Vec::new()
    }
}

impl Files for FakeDisk {
    fn open(&self, name: &str, durability: Durability) -> io::Result<Arc<dyn File>> {
        self.state().files.entry(name.into()).or_default();
        Ok(Arc::new(FakeFile {
            state: self.state.clone(),
            name: name.into(),
            durability,
        }))
    }

    fn exists(&self, name: &str) -> io::Result<bool> {
        Ok(self.state().files.contains_key(name))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn total_bytes(&self) -> io::Result<u64> {
        Ok(self.state().total_bytes)
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.capacity_bytes.saturating_sub(state.used_bytes()))
    }
}

struct FakeFile {
    state: Arc<Mutex<State>>,
    name: String,
    durability: Durability,
}

fn pages_of(offset: u64, bytes: u64) -> Range<u64> {
    assert!((offset | bytes).is_multiple_of(PAGE_BYTES as u64));
    offset / PAGE_BYTES as u64..(offset + bytes) / PAGE_BYTES as u64
}

impl FakeFile {
    fn back(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let mut state = self.state.lock().unwrap();
        let free_bytes = state.capacity_bytes.saturating_sub(state.used_bytes());
        let inode = state.file(&self.name);
        let backed = inode.backed.range(pages_of(offset, bytes)).count();
        if bytes - (backed * PAGE_BYTES) as u64 > free_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        inode.backed.extend(pages_of(offset, bytes));
        inode.length = inode.length.max(offset + bytes);
        Ok(())
    }

    fn with<T>(&self, act: impl FnOnce(&mut Inode) -> T) -> T {
        act(self.state.lock().unwrap().file(&self.name))
    }
}

impl File for FakeFile {
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut state = self.state.lock().unwrap();
        let flakiness = state.flakiness;
        let is_in_outage = state.failing_reads > 0;
        state.failing_reads -= u64::from(is_in_outage);
        let fails = state.fails_all_reads
            || is_in_outage
            || flakiness > 0.0 && state.random.random_bool(flakiness);
        let inode = state.file(&self.name);
        let bytes = inode.length.saturating_sub(offset).min(buffer.len() as u64);
        let numbers = pages_of(offset, bytes);
        if fails || inode.unreadable.range(numbers.clone()).next().is_some() {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        for (number, page) in numbers.zip(buffer.chunks_mut(PAGE_BYTES)) {
            page.copy_from_slice(
                inode
                    .pages
                    .get(&number)
                    .map_or(&[0; PAGE_BYTES], |page| &page[..]),
            );
        }
        Ok(bytes as usize)
    }

    fn write(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let fails = |state: &State| {
            state.fails_writes
                || state.fails_writes_of_slots && self.name != crate::journal::FILE_NAME
        };
        if fails(&self.state.lock().unwrap()) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        self.back(offset, buffer.len() as u64)?;
        let is_durable =
            self.durability == Durability::OnWrite && !self.state.lock().unwrap().is_dying;
        self.with(|inode| {
            for (number, page) in
                pages_of(offset, buffer.len() as u64).zip(buffer.chunks(PAGE_BYTES))
            {
                let old = inode
                    .pages
                    .insert(number, Arc::new(page.try_into().unwrap()));
                inode.unreadable.remove(&number);
                inode.unsynced.entry(number).or_insert(old);
                if is_durable {
                    inode.unsynced.remove(&number);
                }
            }
        });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.with(|inode| inode.unsynced.clear());
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.with(|inode| inode.length))
    }

    fn occupied_bytes(&self) -> io::Result<u64> {
        Ok(self.with(|inode| (inode.backed.len() * PAGE_BYTES) as u64))
    }

    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let state = self.state.lock().unwrap();
        let free_bytes = state.capacity_bytes.saturating_sub(state.used_bytes());
        if state.is_xfs && bytes > free_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        drop(state);
        self.back(offset, bytes)
    }

    fn allocated(&self, _: Range<u64>) -> Option<Vec<Range<u64>>> {
        let pages = self
            .with(|inode| Vec::from_iter(inode.backed.iter().map(|page| page * PAGE_BYTES as u64)));
        let runs = pages.chunk_by(|a, b| a + PAGE_BYTES as u64 == *b);
        let ranges = runs.map(|run| run[0]..run[0] + (run.len() * PAGE_BYTES) as u64);
        self.state.lock().unwrap().is_xfs.then(|| ranges.collect())
    }

    fn punch(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.with(|inode| {
            for number in pages_of(offset, bytes) {
                inode.backed.remove(&number);
                if let Some(old) = inode.pages.remove(&number) {
                    inode.unsynced.entry(number).or_insert(Some(old));
                }
            }
        });
        Ok(())
    }

    fn is_hole(&self, offset: u64, bytes: u64) -> io::Result<bool> {
        Ok(self.with(|inode| inode.pages.range(pages_of(offset, bytes)).next().is_none()))
    }

    fn descriptor(&self) -> Option<RawFd> {
        (self.name == crate::journal::FILE_NAME).then_some(JOURNAL_DESCRIPTOR)
    }
}
