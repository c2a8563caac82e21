//! Transfers through io_uring, started from the loop's own thread. The portable equivalent is
//! `Task::run` on another thread.
//!
//! **Invariant.** A buffer is neither touched nor freed while the kernel may be using it.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use io_uring::{IoUring, Probe, opcode, types};

use super::task::{Direction, Transfer};

const DEPTH: usize = 256;

/// The kernel's `struct iovec`, which unlike libc's may be sent to another thread.
#[repr(C)]
struct IoVector {
    address: usize,
    length: usize,
}

pub(super) struct Ring {
    ring: IoUring,
    /// The transfers that the kernel has not been given yet, with the urgent ones in front.
    waiting: VecDeque<Transfer>,
    /// Keeps each file and buffer alive for as long as the kernel uses it.
    in_flight: Vec<Option<(Transfer, Vec<IoVector>)>>,
    /// The unused indices of `in_flight`.
    vacant: Vec<usize>,
}

impl Ring {
    pub fn new() -> io::Result<Self> {
        // A busy loop need not be interrupted for a completion, since it soon makes a system call
        // anyway.
        let cooperative = IoUring::builder().setup_coop_taskrun().build(DEPTH as u32);
        let ring = cooperative.or_else(|_| IoUring::new(DEPTH as u32))?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(Self {
            ring,
            waiting: VecDeque::new(),
            in_flight: (0..DEPTH).map(|_| None).collect(),
            vacant: (0..DEPTH).collect(),
        })
    }

    pub fn push(&mut self, transfer: Transfer) {
        if transfer.is_urgent {
            self.waiting.push_front(transfer);
        } else {
            self.waiting.push_back(transfer);
        }
    }

    /// Gives the waiting transfers to the kernel, as far as the ring has room. Returns false if the
    /// kernel did not take all of those.
    pub fn start(&mut self) -> bool {
        while let Some(&index) = self.vacant.last()
            && let Some(mut transfer) = self.waiting.pop_front()
        {
            let descriptor = types::Fd(transfer.file.descriptor().unwrap_or(-1));
            let bytes = transfer.buffer.as_mut_ptr();
            let length = transfer.buffer.len() as u32;
            let vectors = Vec::from_iter(transfer.pieces.iter().map(|piece| IoVector {
                address: piece.as_ptr().expose_provenance(),
                length: piece.len(),
            }));
            let entry = match transfer.direction {
                Direction::Read => opcode::Read::new(descriptor, bytes, length)
                    .offset(transfer.offset)
                    .build(),
                Direction::Write if !vectors.is_empty() => {
                    opcode::Writev::new(descriptor, vectors.as_ptr().cast(), vectors.len() as u32)
                        .offset(transfer.offset)
                        .build()
                }
                Direction::Write => opcode::Write::new(descriptor, bytes, length)
                    .offset(transfer.offset)
                    .build(),
            };
            self.vacant.pop();
            assert!(
                self.in_flight[index].is_none(),
                "a buffer that the kernel uses is never dropped"
            );
            self.in_flight[index] = Some((transfer, vectors));

            // SAFETY: the buffer's bytes, the pieces and their vectors are on the heap, and `in_flight` owns them and the file
            // until the completion is taken, which `drop` waits for. Nothing else can reach the
            // buffer.
            let pushed = unsafe { self.ring.submission().push(&entry.user_data(index as u64)) };
            pushed.expect("the submission queue has an entry for each transfer in flight");
        }
        self.ring.submission().is_empty()
            || (self.ring.submit().is_ok() && self.ring.submission().is_empty())
    }

    /// A transfer that has ended, and how many bytes it moved.
    pub fn pop(&mut self) -> Option<(Transfer, io::Result<usize>)> {
        let completion = self.ring.completion().next()?;
        let index = completion.user_data() as usize;
        let (transfer, _) = self.in_flight[index]
            .take()
            .expect("each submission completes once");
        self.vacant.push(index);

        let result = completion.result();
        Some((
            transfer,
            usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result)),
        ))
    }
}

/// It is readable for as long as [`Ring::pop`] has a transfer. So one that ends within a turn, and is taken in the
/// next, wakes the loop no second time.
impl AsFd for Ring {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the ring owns the descriptor, and outlives the borrow.
        unsafe { BorrowedFd::borrow_raw(std::os::fd::AsRawFd::as_raw_fd(&self.ring)) }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while self.vacant.len() < DEPTH {
            if self.pop().is_none()
                && self
                    .ring
                    .submit_and_wait(1)
                    .is_err_and(|error| error.kind() != io::ErrorKind::Interrupted)
            {
                // The kernel may yet use the buffers, so they must never be freed.
                std::mem::forget(std::mem::take(&mut self.in_flight));
                return;
            }
        }
    }
}
