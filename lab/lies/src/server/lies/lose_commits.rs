//! Loses both steps of every commit: the change to the catalog, and the manager's proposal. A network
//! may do as much to a correct server, which must then fetch the catalog from its peers.

use stonework_wire::{Body, Request};

use super::{Handling, Lie, LieContext};

pub(super) struct LoseCommits;

impl Lie for LoseCommits {
    fn request(&mut self, _context: &mut LieContext, request: &Request) -> Handling {
        match request.body {
            Body::Amend { .. } | Body::Propose(_) => Handling::Drop,
            _ => Handling::Pass,
        }
    }
}
