//! Transfers through io_uring, from the loop's own thread. The portable twin is `Task::run` on a thread.

use std::collections::VecDeque;
use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use io_uring::{IoUring, Probe, opcode, types};

use super::{File, Transfer};

const DEPTH: usize = 256;

/// A transfer, with its file and its offset there.
type Order = (Arc<dyn File>, u64, Transfer);

pub(super) struct Ring {
    ring: IoUring,
    /// Writes go to the front, since answers wait for them.
    waiting: VecDeque<Order>,
    /// Keeps each file and buffer alive for as long as the kernel uses it.
    flying: Vec<Option<Order>>,
    vacant: Vec<usize>,
}

impl Ring {
    pub fn new(bell: RawFd) -> io::Result<Self> {
        // A busy loop need not be interrupted for a completion, since it soon makes a system call anyway.
        let cooperative = IoUring::builder().setup_coop_taskrun().build(DEPTH as u32);
        let ring = cooperative.or_else(|_| IoUring::new(DEPTH as u32))?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        ring.submitter().register_eventfd(bell)?;
        let flying = (0..DEPTH).map(|_| None).collect();
        Ok(Self { ring, waiting: VecDeque::new(), flying, vacant: (0..DEPTH).collect() })
    }

    pub fn push(&mut self, file: Arc<dyn File>, offset: u64, transfer: Transfer) {
        match transfer {
            Transfer::Write { .. } => self.waiting.push_front((file, offset, transfer)),
            Transfer::Read { .. } => self.waiting.push_back((file, offset, transfer)),
        }
    }

    /// False if the kernel did not take everything.
    pub fn start(&mut self) -> bool {
        while let Some(&slot) = self.vacant.last()
            && let Some((file, offset, mut transfer)) = self.waiting.pop_front()
        {
            let descriptor = types::Fd(file.descriptor().unwrap_or(-1));
            let entry = match &mut transfer {
                Transfer::Read { buffer, .. } => {
                    opcode::Read::new(descriptor, buffer.as_mut_ptr(), buffer.len() as u32).offset(offset).build()
                }
                Transfer::Write { buffer, .. } => {
                    opcode::Write::new(descriptor, buffer.as_ptr(), buffer.len() as u32).offset(offset).build()
                }
            };
            self.vacant.pop();
            self.flying[slot] = Some((file, offset, transfer));
            // SAFETY: the buffer's bytes are on the heap, and `flying` holds them and the file until the completion is
            // taken, which `drop` waits for. Nothing else can reach a read's buffer, or change a write's.
            let pushed = unsafe { self.ring.submission().push(&entry.user_data(slot as u64)) };
            pushed.expect("the submission queue has an entry for each slot");
        }
        self.ring.submission().is_empty() || (self.ring.submit().is_ok() && self.ring.submission().is_empty())
    }

    /// A transfer that has ended, as it was pushed, and how many bytes it moved.
    /// Sleeps until a transfer ends, or for `most`.
    pub fn nap(&mut self, most: Duration) {
        let most = types::Timespec::from(most);
        // Whatever cuts it short, the caller only looks for work a little sooner.
        _ = self.ring.submitter().submit_with_args(1, &types::SubmitArgs::new().timespec(&most));
    }

    pub fn pop(&mut self) -> Option<(Order, io::Result<usize>)> {
        let completion = self.ring.completion().next()?;
        let slot = completion.user_data() as usize;
        let order = self.flying[slot].take().expect("each submission completes once");
        self.vacant.push(slot);
        let result = completion.result();
        Some((order, usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))))
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while self.vacant.len() < DEPTH {
            if self.pop().is_none()
                && self.ring.submit_and_wait(1).is_err_and(|error| error.kind() != io::ErrorKind::Interrupted)
            {
                // The kernel may yet use the buffers, so they must never be freed.
                std::mem::forget(std::mem::take(&mut self.flying));
                return;
            }
        }
    }
}
