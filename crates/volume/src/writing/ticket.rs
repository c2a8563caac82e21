//! How a write that is cut into pieces learns that all of them are durable.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use crate::Progress;

/// The blocks that were left as they are for lack of room.
#[derive(Default)]
pub struct Refused {
    pub runs: Vec<Range<u64>>,
    /// Otherwise all are holes, so that a trim has had its effect all the same.
    pub may_hold_data: bool,
    /// The change was being repeated, and a pin may have taken what its first attempt wrote.
    pub is_in_doubt: bool,
}

struct Shares {
    unfinished: Cell<usize>,
    refused: RefCell<Refused>,
    request: Option<Progress>,
    on_done: Box<dyn FnOnce(Refused)>,
}

/// One piece's share in an acknowledgement. If any share is dropped unfinished, none is given.
pub struct Ticket {
    shares: Rc<Shares>,
    blocks: Range<u64>,
}

impl Ticket {
    /// The first share, which covers any block. `on_done` is called when it and all others have finished.
    pub fn new(on_done: impl FnOnce(Refused) + 'static) -> Self {
        Self::first(None, Box::new(on_done))
    }

    /// The same, for a request that can be withdrawn.
    pub fn of_request(request: Progress, on_done: impl FnOnce(Refused) + 'static) -> Self {
        Self::first(Some(request), Box::new(on_done))
    }

    fn first(request: Option<Progress>, on_done: Box<dyn FnOnce(Refused)>) -> Self {
        let shares = Rc::new(Shares {
            request,
            unfinished: Cell::new(1),
            refused: RefCell::default(),
            on_done,
        });
        let blocks = 0..u64::MAX;
        Self { shares, blocks }
    }

    /// Another share, for the piece with these blocks.
    pub fn share(&self, blocks: Range<u64>) -> Self {
        self.shares.unfinished.update(|count| count + 1);
        let shares = self.shares.clone();
        Self { shares, blocks }
    }

    pub fn request(&self) -> Option<&Progress> {
        self.shares.request.as_ref()
    }

    pub fn blocks(&self) -> Range<u64> {
        self.blocks.clone()
    }

    /// Gives the blocks below `end` a share of their own.
    pub fn split_to(&mut self, end: u64) -> Self {
        let start = std::mem::replace(&mut self.blocks.start, end);
        self.share(start..end)
    }

    /// Those of the blocks that are this piece's stay as they are. Says whether there are any.
    pub fn refuse(&self, runs: &[Range<u64>], may_hold_data: bool) -> bool {
        let clip =
            |run: &Range<u64>| run.start.max(self.blocks.start)..run.end.min(self.blocks.end);
        let own = runs.iter().map(clip).filter(|run| !run.is_empty());
        let is_refused = own.clone().next().is_some();

        let mut refused = self.shares.refused.borrow_mut();
        refused.runs.extend(own);
        refused.may_hold_data |= may_hold_data && is_refused;
        is_refused
    }

    /// Ends a piece that a deposition has interrupted, with the outcome of all the repeated changes.
    pub fn finish_repeated(self, refused: &Refused) {
        if self.refuse(&refused.runs, refused.may_hold_data) {
            self.shares.refused.borrow_mut().is_in_doubt |= refused.may_hold_data;
        }
        self.finish();
    }

    /// This piece is durable.
    pub fn finish(self) {
        self.shares.unfinished.update(|count| count - 1);
        if let Some(shares) = Rc::into_inner(self.shares).filter(|last| last.unfinished.get() == 0)
        {
            (shares.on_done)(shares.refused.into_inner());
        }
    }
}
