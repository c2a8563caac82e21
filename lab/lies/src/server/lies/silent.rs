//! Keeps its connections, takes every request, and answers none.

use bytes::Bytes;
use stonework_protocol::wire::Request;

use super::{Delivery, Fate, Lie, Scene};

pub(super) struct Silent;

impl Lie for Silent {
    fn request(&mut self, _scene: &mut Scene, _request: &Request) -> Fate {
        Fate::Drop
    }

    fn deliver(&mut self, _scene: &mut Scene, _frame: &Bytes) -> Delivery {
        Delivery::Never
    }
}
