//! The access to the disk that all parts of the store share.
//!
//! It counts the traffic, and sorts errors into three kinds. A failed read may lose some data. A
//! write that finds no space is tried again. Any other failed write or sync is a *fault*, after
//! which the contents of the disk are unknown.
//!
//! **Invariant.** After a fault nothing more is written, so a later write cannot hide the loss of
//! an earlier one.

use std::io;
use std::sync::Arc;

use super::buffer::Buffer;
use super::files::{File, Files, is_out_of_space, read_salvaging};
use super::queue::Queue;
use super::task::{Direction, Owner, Task};
use crate::error::Fault;
use crate::options::Usage;

pub(crate) struct Disk {
    pub files: Arc<dyn Files>,
    pub queue: Box<dyn Queue>,
    pub traffic: Usage,
    /// Once this is set, nothing more is written.
    pub fault: Option<Fault>,
    /// The file system has refused a write since its free space was last measured.
    pub was_refused: bool,
}

impl Disk {
    pub fn new(files: Arc<dyn Files>, queue: Box<dyn Queue>) -> Self {
        Self {
            files,
            queue,
            traffic: Usage::default(),
            fault: None,
            was_refused: false,
        }
    }

    pub fn submit(&mut self, task: Task) {
        if self.admit(&task) {
            self.queue.push(task);
        }
    }

    /// See [`Queue::push_background`].
    pub fn submit_background(&mut self, task: Task) {
        if self.admit(&task) {
            self.queue.push_background(task);
        }
    }

    /// Counts the task's traffic, and returns whether the task may run.
    fn admit(&mut self, task: &Task) -> bool {
        match task {
            Task::Transfer(read) if read.direction == Direction::Read => {
                self.count_read(read.buffer.len())
            }
            _ if self.fault.is_some() => return false,
            Task::Transfer(write) => {
                self.traffic.written_bytes += write.buffer.len() as u64;
                self.traffic.syncs += u64::from(write.owner == Owner::Journal);
            }
            Task::Blocking(..) => {}
        }
        true
    }

    /// Reads while the caller's thread waits. Pages that cannot be read come back as zeros, which
    /// fail every check. Also returns whether there was such a page.
    pub fn read_now(&mut self, file: &dyn File, offset: u64, bytes: usize) -> (Buffer, bool) {
        self.count_read(bytes);
        self.traffic.waiting_reads += 1;

        let mut buffer = Buffer::zeroed(bytes);
        let result = read_salvaging(file, &mut buffer, offset, |_| {});
        if let Err(error) = &result {
            self.handle_read_error(error);
        }
        (buffer, result.is_err())
    }

    fn count_read(&mut self, bytes: usize) {
        self.traffic.reads += 1;
        self.traffic.read_bytes += bytes as u64;
    }

    pub fn handle_read_error(&mut self, error: &io::Error) {
        self.traffic.read_errors += 1;

        // A dying disk fails millions of reads, and the log must stay readable.
        let count = self.traffic.read_errors;
        if count.is_power_of_two() {
            tracing::warn!(
                %error,
                count,
                "the disk failed a read: {error}\nhint: replace the disk if this recurs"
            );
        }
    }

    /// Notes a lack of space, after which the caller tries the write again. Any other error is a
    /// fault.
    pub fn handle_write_error(&mut self, error: &io::Error) {
        if is_out_of_space(error) {
            self.was_refused = true;
        } else {
            self.fail(error);
        }
    }

    pub fn fail(&mut self, error: &io::Error) {
        self.fault.get_or_insert_with(|| Fault(error.to_string()));
    }
}
