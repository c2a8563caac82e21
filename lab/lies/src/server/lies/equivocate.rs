//! Tells different callers different things: the truth, something old, that nothing was written, an
//! invention, or spoilt bytes.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use stonework_wire::{Request, Response};

use super::{Handling, Lie, LieContext, Mode, make};

const STORIES: [Mode; 5] = [
    Mode::Honest,
    Mode::Stale,
    Mode::Zeros,
    Mode::Invent,
    Mode::Corrupt,
];

pub(super) struct Equivocate([Box<dyn Lie>; STORIES.len()]);

impl Equivocate {
    pub fn new() -> Self {
        Self(STORIES.map(make))
    }

    /// The lie also changes with each request, so that a reader that asks twice gets two different
    /// responses.
    fn story(&mut self, context: &LieContext, request: &Request) -> &mut dyn Lie {
        &mut *self.0[FxBuildHasher.hash_one((context.caller, request.id)) as usize % STORIES.len()]
    }
}

impl Lie for Equivocate {
    fn request(&mut self, context: &mut LieContext, request: &Request) -> Handling {
        self.story(context, request).request(context, request)
    }

    fn answer(&mut self, context: &mut LieContext, request: &Request, response: &mut Response) {
        self.story(context, request)
            .answer(context, request, response);
    }
}
