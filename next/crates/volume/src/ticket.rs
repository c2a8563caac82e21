//! How a write that is cut into pieces learns that all of them are durable.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

/// The holes that were left unfilled for lack of room.
pub type Refused = Vec<Range<u64>>;

struct Shares {
    unfinished: Cell<usize>,
    refused: RefCell<Refused>,
    on_done: Box<dyn FnOnce(Refused)>,
}

/// One piece's share in an acknowledgement. If any share is dropped unfinished, none is given.
pub struct Ticket(Rc<Shares>);

impl Ticket {
    /// The first share. `on_done` is called when it and all others have finished.
    pub fn new(on_done: impl FnOnce(Refused) + 'static) -> Self {
        Self(Rc::new(Shares {
            unfinished: Cell::new(1),
            refused: RefCell::default(),
            on_done: Box::new(on_done),
        }))
    }

    /// Another share.
    pub fn share(&self) -> Self {
        self.0.unfinished.update(|count| count + 1);
        Self(self.0.clone())
    }

    /// These holes stay holes.
    pub fn refuse(&self, holes: &[Range<u64>]) {
        self.0.refused.borrow_mut().extend_from_slice(holes);
    }

    /// This piece is durable.
    pub fn finish(self) {
        self.0.unfinished.update(|count| count - 1);
        if let Some(shares) = Rc::into_inner(self.0).filter(|last| last.unfinished.get() == 0) {
            (shares.on_done)(shares.refused.into_inner());
        }
    }
}
