//! A disk in memory that fills up, fails, tears writes and forgets unsynced names; and a queue that reorders.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::log::io::{Done, File, Files, Queue, SECTOR_BYTES, Task};

/// A device tears at this grain.
const ATOMIC_BYTES: usize = 512;

#[derive(Clone)]
pub struct State {
    contents: Vec<Vec<u8>>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    pub capacity_bytes: u64,
    /// After this many more changes the power is off: writes are torn, and everything fails.
    pub changes_left: u64,
    /// The next write is dropped, and fails with this if it is an error.
    pub next_write: Option<Result<(), ErrorKind>>,
    /// Reads that touch this sector of this file fail.
    pub unreadable: Option<(String, usize)>,
    /// Every read fails.
    pub is_deaf: bool,
    random: ChaCha8Rng,
}

impl State {
    pub fn names(&self) -> Vec<String> {
        self.names.keys().cloned().collect()
    }

    pub fn file(&mut self, name: &str) -> &mut Vec<u8> {
        &mut self.contents[self.names[name]]
    }

    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|&inode| self.contents[inode].len() as u64).sum()
    }

    /// Each unsynced change of a name may or may not have reached the disk.
    pub fn restore_power(&mut self) {
        let all: Vec<_> = self.names.keys().chain(self.synced_names.keys()).cloned().collect();
        for name in all {
            match (self.random.random(), self.synced_names.get(&name)) {
                (true, Some(&inode)) => _ = self.names.insert(name, inode),
                (true, None) => _ = self.names.remove(&name),
                (false, _) => {}
            }
        }
        // A file system never shows one file under both of its names.
        let mut seen = std::collections::BTreeSet::new();
        self.names.retain(|_, inode| seen.insert(*inode));
        (self.synced_names, self.changes_left) = (self.names.clone(), u64::MAX);
    }

    fn change(&mut self) -> io::Result<()> {
        self.changes_left = self.changes_left.checked_sub(1).ok_or(ErrorKind::Other)?;
        Ok(())
    }

    fn grow(&mut self, inode: usize, bytes: usize) -> io::Result<()> {
        let more = bytes.saturating_sub(self.contents[inode].len());
        if more > 0 && self.used_bytes() + more as u64 > self.capacity_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        self.contents[inode].extend(std::iter::repeat_n(0, more));
        Ok(())
    }
}

#[derive(Clone)]
pub struct FakeFiles(Arc<Mutex<State>>);

impl FakeFiles {
    pub fn new(seed: u64) -> Self {
        Self::with(State {
            contents: Vec::new(),
            names: BTreeMap::new(),
            synced_names: BTreeMap::new(),
            capacity_bytes: 1 << 40,
            changes_left: u64::MAX,
            next_write: None,
            unreadable: None,
            is_deaf: false,
            random: ChaCha8Rng::seed_from_u64(seed),
        })
    }

    pub fn with(state: State) -> Self {
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

impl Files for FakeFiles {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let state = self.state();
        Ok(state.names.iter().map(|(name, &inode)| (name.clone(), state.contents[inode].len() as u64)).collect())
    }

    fn open(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut state = self.state();
        if create && !state.names.contains_key(name) {
            state.change()?;
            let inode = state.contents.len();
            state.contents.push(Vec::new());
            state.names.insert(name.into(), inode);
        }
        Ok(Arc::new(FakeFile(self.clone(), *state.names.get(name).ok_or(ErrorKind::NotFound)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.change()?;
        let inode = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.into(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.change()?;
        state.names.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state();
        state.change()?;
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn available_bytes(&self) -> u64 {
        let state = self.state();
        state.capacity_bytes.saturating_sub(state.used_bytes())
    }
}

struct FakeFile(FakeFiles, usize);

impl File for FakeFile {
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (state, offset) = (self.0.state(), offset as usize);
        assert_eq!((buffer.as_ptr().addr() | buffer.len() | offset) % SECTOR_BYTES, 0);
        if state.is_deaf {
            return Err(ErrorKind::Other.into());
        }
        if let Some((name, sector)) = &state.unreadable
            && state.names.get(name) == Some(&self.1)
            && (offset..offset + buffer.len()).contains(&(sector * SECTOR_BYTES))
        {
            return Err(ErrorKind::Other.into());
        }
        io::Read::read(&mut state.contents[self.1].get(offset..).unwrap_or_default(), buffer)
    }

    fn write(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let (state, offset) = (&mut *self.0.state(), offset as usize);
        assert_eq!((buffer.as_ptr().addr() | buffer.len() | offset) % SECTOR_BYTES, 0);
        if let Some(result) = state.next_write.take() {
            return Ok(result?);
        }
        let powered = state.change();
        state.grow(self.1, offset + buffer.len())?;
        let share = if powered.is_ok() { 1.0 } else { [0.0, 0.5, 0.95, 1.0][state.random.random_range(0..4)] };
        for (old, new) in state.contents[self.1][offset..].chunks_mut(ATOMIC_BYTES).zip(buffer.chunks(ATOMIC_BYTES)) {
            if state.random.random_bool(share) {
                old.copy_from_slice(new);
            }
        }
        powered
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.0.state().contents[self.1].len() as u64)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.0.state();
        state.change()?;
        state.contents[self.1].resize(bytes as usize, 0);
        Ok(())
    }

    fn allocate(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.0.state();
        state.change()?;
        state.grow(self.1, bytes as usize)
    }

    fn descriptor(&self) -> Option<RawFd> {
        None
    }
}

/// Runs its tasks late, and in a random order.
pub struct FakeQueue {
    tasks: Vec<Task>,
    random: ChaCha8Rng,
}

impl FakeQueue {
    pub fn new(seed: u64) -> Self {
        Self { tasks: Vec::new(), random: ChaCha8Rng::seed_from_u64(seed) }
    }
}

impl Queue for FakeQueue {
    fn push(&mut self, task: Task) {
        self.tasks.push(task);
    }

    fn start(&mut self) {}

    fn pop(&mut self) -> Option<Done> {
        let ready = !self.tasks.is_empty() && self.random.random_bool(0.7);
        ready.then(|| self.tasks.swap_remove(self.random.random_range(0..self.tasks.len())).run())
    }

    fn wait(&mut self) {}
}

impl AsRawFd for FakeQueue {
    fn as_raw_fd(&self) -> RawFd {
        -1
    }
}

impl Drop for FakeQueue {
    fn drop(&mut self) {
        while !self.tasks.is_empty() && !std::thread::panicking() {
            self.pop();
        }
    }
}
