//! The queue that runs tasks, so that the loop need not wait for the disk.
//!
//! Transfers go through io_uring where the kernel allows that, and everything else goes through
//! threads. A task that ends makes one of the queue's file descriptors readable, which wakes the loop.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd};

use super::ring::Ring;
use super::task::{Direction, Done, Task};

/// One thread syncs the slots and one allocates space, so that neither waits for the other. The
/// rest look into transfers that have failed.
const BLOCKING_THREADS: usize = 4;
/// The threads that do the transfers if io_uring does not.
const TRANSFER_THREADS: usize = 8;

/// Runs tasks in any order. Its callers bound their number. Dropping the queue waits for the tasks
/// that have started.
pub(crate) trait Queue: Send {
    fn push(&mut self, task: Task);
    /// Starts what was pushed, with one system call for all.
    fn start(&mut self);
    fn pop(&mut self) -> Option<Done>;
    /// Sleeps until a task ends, or for a moment.
    fn wait(&mut self);
    fn descriptors(&self) -> Vec<RawFd>;
}

enum Transfers {
    Ring(Box<Ring>),
    Threads(Threads),
}

/// The queue of a store on real files.
pub(crate) struct SystemQueue {
    transfers: Transfers,
    blocking: Threads,
    finished: Receiver<Done>,
    waker: Arc<OwnedFd>,
}

impl SystemQueue {
    pub fn new(io_uring: bool) -> io::Result<Self> {
        let waker = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let (finish, finished) = mpsc::channel();
        let refused = |error: &io::Error| {
            tracing::warn!(
                "io_uring is not available, so threads do its work, more slowly: {error}\n\
                 hint: allow it with the sysctl kernel.io_uring_disabled, or in the container"
            )
        };
        let transfers = match io_uring.then(|| Ring::new().inspect_err(refused)) {
            Some(Ok(ring)) => Transfers::Ring(Box::new(ring)),
            _ => Transfers::Threads(Threads::new(TRANSFER_THREADS, &finish, &waker)?),
        };
        let blocking = Threads::new(BLOCKING_THREADS, &finish, &waker)?;
        Ok(Self {
            transfers,
            blocking,
            finished,
            waker,
        })
    }

    fn readable_when_done(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let ring = match &self.transfers {
            Transfers::Ring(ring) => Some(ring.as_fd()),
            Transfers::Threads(_) => None,
        };
        ring.into_iter().chain([self.waker.as_fd()])
    }

    fn ring(&mut self) -> Option<&mut Ring> {
        match &mut self.transfers {
            Transfers::Ring(ring) => Some(ring),
            Transfers::Threads(_) => None,
        }
    }
}

impl Queue for SystemQueue {
    fn push(&mut self, task: Task) {
        match (task, &mut self.transfers) {
            (Task::Transfer(transfer), Transfers::Ring(ring)) => ring.push(transfer),
            (task @ Task::Transfer(..), Transfers::Threads(threads)) => threads.push(task),
            (task, _) => self.blocking.push(task),
        }
    }

    fn start(&mut self) {
        if !self.ring().is_none_or(Ring::start) {
            // The kernel has not taken every transfer, so the loop must come round and try again.
            wake(&self.waker);
        }
    }

    fn pop(&mut self) -> Option<Done> {
        while let Some((transfer, moved)) = self.ring().and_then(Ring::pop) {
            let result = match moved {
                Ok(bytes) if bytes == transfer.bytes() => Ok(()),
                Err(error) if transfer.direction == Direction::Write && !asks_for_retry(&error) => {
                    Err(error)
                }
                // A short write does not say why, and a failed read does not say which pages. A
                // thread finds out.
                _ => {
                    self.blocking.push(Task::Transfer(transfer));
                    continue;
                }
            };
            return Some(Done {
                id: transfer.id,
                buffer: transfer.buffer,
                result,
            });
        }
        self.finished.try_recv().ok()
    }

    fn wait(&mut self) {
        let moment = Timespec {
            tv_sec: 0,
            tv_nsec: 10_000_000,
        };
        let watch = |descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN);
        let mut watched = Vec::from_iter(self.readable_when_done().map(watch));
        _ = rustix::event::poll(&mut watched, Some(&moment));
        _ = rustix::io::read(&self.waker, &mut [0; 8]);
    }

    fn descriptors(&self) -> Vec<RawFd> {
        self.readable_when_done().map(|it| it.as_raw_fd()).collect()
    }
}

/// Some drivers end a transfer so when they are busy, and a blocking call then waits instead.
fn asks_for_retry(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted
    )
}

fn wake(waker: &OwnedFd) {
    _ = rustix::io::write(waker, &1u64.to_ne_bytes());
}

/// A pool of threads that take tasks from one channel.
struct Threads {
    tasks: Option<async_channel::Sender<Task>>,
    handles: Vec<JoinHandle<()>>,
}

impl Threads {
    fn new(count: usize, finish: &Sender<Done>, waker: &Arc<OwnedFd>) -> io::Result<Self> {
        let (tasks, waiting) = async_channel::unbounded::<Task>();
        let spawn = |_| {
            let waiting = waiting.clone();
            let finish = finish.clone();
            let waker = waker.clone();
            std::thread::Builder::new()
                .name("store".into())
                .spawn(move || {
                    while let Ok(task) = waiting.recv_blocking() {
                        _ = finish.send(task.run());
                        wake(&waker);
                    }
                })
        };
        Ok(Self {
            tasks: Some(tasks),
            handles: (0..count).map(spawn).collect::<io::Result<_>>()?,
        })
    }

    fn push(&self, task: Task) {
        if let Some(tasks) = &self.tasks {
            tasks
                .try_send(task)
                .expect("the threads run until the sender is dropped");
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.tasks = None;
        self.handles.drain(..).for_each(|handle| _ = handle.join());
    }
}
