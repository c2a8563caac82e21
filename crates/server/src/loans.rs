//! Having the workers read and decrypt what hosts send in bulk.
//!
//! **Problem.** One thread cannot receive and decrypt as much as a disk can take, and small requests wait while
//! it tries.
//!
//! **Rule.** Once a link's input has piled up, a worker borrows its read half for a few reads. The frames come
//! back with the half, and are charged like any others.
//!
//! **Invariant.** A link that admission control has paused is not lent, and few are lent at once. So loans add
//! a few megabytes to the memory that it allows.

use std::cell::RefCell;
use std::sync::mpsc::{Receiver, Sender, channel};

use stonework_net::{LinkId, Links, ReadHalf, Scratch};

use crate::workers::Workers;

type Loan = (LinkId, Box<ReadHalf>);

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

pub(crate) struct Loans {
    sender: Sender<Loan>,
    returned: Receiver<Loan>,
}

impl Default for Loans {
    fn default() -> Self {
        let (sender, returned) = channel();
        Self { sender, returned }
    }
}

impl Loans {
    pub(crate) fn lend(&self, links: &mut Links, workers: &Workers) {
        while let Some((link, mut read_half)) = links.poll_loan() {
            let sender = self.sender.clone();
            workers.run(Box::new(move || {
                SCRATCH.with_borrow_mut(|scratch| read_half.fill(scratch));
                // This fails only when the server is gone.
                _ = sender.send((link, read_half));
            }));
        }
    }

    /// Ends one loan that a worker is done with.
    pub(crate) fn take_back(&self, links: &mut Links) -> Option<LinkId> {
        let (link, read_half) = self.returned.try_recv().ok()?;
        links.give_back(link, read_half);
        Some(link)
    }
}
