//! How a write that is cut into pieces learns that all of them are durable.

use std::cell::Cell;
use std::rc::Rc;

struct Shares {
    unfinished: Cell<usize>,
    on_done: Box<dyn FnOnce()>,
}

/// One piece's share in an acknowledgement. If any share is dropped unfinished, none is given.
pub struct Ticket(Rc<Shares>);

impl Ticket {
    /// The first share. `on_done` is called when it and all others have finished.
    pub fn new(on_done: impl FnOnce() + 'static) -> Self {
        Self(Rc::new(Shares {
            unfinished: Cell::new(1),
            on_done: Box::new(on_done),
        }))
    }

    /// Another share.
    pub fn share(&self) -> Self {
        self.0.unfinished.update(|count| count + 1);
        Self(self.0.clone())
    }

    /// This piece is durable.
    pub fn finish(self) {
        self.0.unfinished.update(|count| count - 1);
        if let Some(shares) = Rc::into_inner(self.0).filter(|last| last.unfinished.get() == 0) {
            (shares.on_done)();
        }
    }
}
