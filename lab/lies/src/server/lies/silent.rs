//! Keeps its connections, takes every request, and answers none.

use bytes::Bytes;
use stonework_wire::Request;

use super::{Delivery, Handling, Lie, LieContext};

pub(super) struct Silent;

impl Lie for Silent {
    fn request(&mut self, _context: &mut LieContext, _request: &Request) -> Handling {
        Handling::Drop
    }

    fn deliver(&mut self, _context: &mut LieContext, _frame: &Bytes) -> Delivery {
        Delivery::Never
    }
}
