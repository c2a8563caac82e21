//! Keeps a power cut from destroying the header of the embedded database.
//!
//! **Problem.** redb rewrites its header in place at every commit. One sector holds both of its
//! commit slots, and a disk that loses power in the middle of that sector can leave noise there.
//!
//! **Rule.** Each new header is first made durable in a file of its own. If the database does not
//! begin as the copy does, or redb finds it corrupt, it gets that copy. It is then as if the last write had
//! reached the disk.
//!
//! **Invariant.** At most one of the two has a write that is not yet synced.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

use super::reserve::Reserve;

/// The parts of a header that never change: the magic number, and the sizes of pages and regions. No checksum
/// covers them, so redb would write a false one back, and thereby into the copy.
const FIXED_FIELDS: [Range<usize>; 2] = [0..9, 12..24];

/// The database's file, with the copy of its header.
#[derive(Debug)]
pub(super) struct WithHeaderCopy {
    database: FileBackend,
    reserve: Mutex<Reserve>,
    /// A hash, a length and the header.
    copy: File,
    has_unsynced_header: AtomicBool,
}

impl WithHeaderCopy {
    /// Mends the header if it is garbled. The caller must keep other processes from doing the same,
    /// and must sync the directory before the database is written to.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        let database = options.read(true).write(true).open(path)?;
        let copy = options
            .create(true)
            .open(path.with_added_extension("header"))?;

        let mut start = [0; FIXED_FIELDS[1].end];
        let differs = |start: &[u8], copy: Vec<u8>| {
            (FIXED_FIELDS.into_iter()).any(|it| start.get(it.clone()) != copy.get(it))
        };
        if database.read_exact_at(&mut start, 0).is_ok()
            && read_copy(path).is_some_and(|copy| differs(&start, copy))
        {
            restore_header(path)?;
        }
        Ok(Self {
            reserve: Reserve::new(database.try_clone()?)?.into(),
            database: FileBackend::new(database),
            copy,
            // A process that was killed may have left one.
            has_unsynced_header: AtomicBool::new(true),
        })
    }

    fn reserve(&self) -> MutexGuard<'_, Reserve> {
        self.reserve.lock().expect("no commit has panicked")
    }

    fn save_copy(&self, header: &[u8]) -> io::Result<()> {
        let bytes = borsh::to_vec(&(blake3::hash(header).as_bytes(), header))?;
        self.copy.write_all_at(&bytes, 0)?;
        self.copy.sync_data()
    }
}

/// Gives the database the copy of its header, if there is a sound one.
pub(super) fn restore_header(path: &Path) -> io::Result<()> {
    let Some(header) = read_copy(path) else {
        return Ok(());
    };
    tracing::warn!("restoring the header of {} from its copy", path.display());
    File::options()
        .write(true)
        .open(path)?
        .write_all_at(&header, 0)
}

fn read_copy(path: &Path) -> Option<Vec<u8>> {
    let bytes = std::fs::read(path.with_added_extension("header")).ok()?;
    let (hash, header): ([u8; 32], Vec<u8>) =
        borsh::BorshDeserialize::deserialize(&mut &bytes[..]).ok()?;
    (blake3::hash(&header) == hash).then_some(header)
}

impl StorageBackend for WithHeaderCopy {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset == 0 {
            if self.has_unsynced_header.swap(true, Ordering::SeqCst) {
                self.database.sync_data()?;
            }
            self.save_copy(data)?;
        }
        self.database.write(offset, data)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.reserve().top_up();
        self.database.sync_data()?;
        self.has_unsynced_header.store(false, Ordering::SeqCst);
        Ok(())
    }

    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.reserve().length())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.database.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.reserve().set_length(len)?)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.database.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.database.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.database.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.database.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.database.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.database.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.database.query_lock_range(start, end)
    }
}
