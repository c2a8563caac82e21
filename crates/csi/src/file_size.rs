//! The size of a bridge's file, as the kernel knows it.
//!
//! The kernel fails a read beyond the size that it has cached for the file. It does not cache the
//! size in a reply to `getattr` if any other request has ended meanwhile, but it does give that size
//! to a loop device. So a busy file's size is raised in another way, before any reply shows it.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use fuser::{INodeNo, Notifier};

#[derive(Default)]
pub(crate) struct FileSize {
    bytes: AtomicU64,
    kernel: OnceLock<Notifier>,
}

impl FileSize {
    /// Must be called once, before the file is served.
    pub(crate) fn connect(&self, kernel: Notifier) {
        assert!(self.kernel.set(kernel).is_ok(), "a file has one session");
    }

    /// No more than the kernel has cached.
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(SeqCst)
    }

    pub(crate) fn raise_to(&self, bytes: u64) -> io::Result<()> {
        if bytes > self.bytes() {
            // Putting a byte into the page cache always extends the file. Nobody reads that byte,
            // since all of the file's I/O is direct.
            let kernel = self.kernel.get().expect("the session has begun");
            kernel.store(INodeNo::ROOT, bytes - 1, &[0])?;
            self.bytes.fetch_max(bytes, SeqCst);
        }
        Ok(())
    }
}
