//! Runs the checks of commits' votes on threads of their own.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::thread;

use stonework_manager_core::VoteCheck;

/// These check more commits than the manager's loop can take.
const MAX_THREADS: usize = 4;

/// The threads. Each period as the leader has its own, which end when this is dropped.
pub(crate) struct VoteCheckers {
    due: Sender<VoteCheck>,
    done: Receiver<VoteCheck>,
}

impl VoteCheckers {
    /// `waker` is woken when a check is done.
    pub(crate) fn start(waker: &Waker) -> io::Result<Self> {
        let ((due, queue), (sender, done)) = (mpsc::channel::<VoteCheck>(), mpsc::channel());
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..thread::available_parallelism().map_or(1, |it| it.get().min(MAX_THREADS)) {
            let (queue, sender, waker) = (queue.clone(), sender.clone(), waker.clone());
            let next = move || queue.lock().ok()?.recv().ok();
            thread::Builder::new().name("votes".into()).spawn(move || {
                while next().is_some_and(|check| sender.send(check.run()).is_ok()) {
                    waker.wake_by_ref();
                }
            })?;
        }
        Ok(Self { due, done })
    }

    pub(crate) fn send(&self, checks: Vec<VoteCheck>) {
        for check in checks {
            assert!(self.due.send(check).is_ok(), "no check ends its thread");
        }
    }

    pub(crate) fn poll_done(&self) -> Option<VoteCheck> {
        self.done.try_recv().ok()
    }
}
