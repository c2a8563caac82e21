//! Every other lie by turns, in a new order each time round. Each keeps its memory between its
//! turns.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::SliceRandom;
use stonework_wire::{Request, Response};

use super::{Delivery, Handling, Lie, LieContext, Mode, make};

pub(super) struct Random {
    lies: Vec<Box<dyn Lie>>,
    turn: usize,
    turn_ends: Duration,
}

impl Random {
    pub fn new() -> Self {
        let lies: Vec<_> = Mode::LIES
            .into_iter()
            .filter(|&mode| mode != Mode::Random)
            .map(make)
            .collect();
        Self {
            turn: lies.len() - 1,
            lies,
            turn_ends: Duration::ZERO,
        }
    }

    fn current(&mut self, context: &mut LieContext) -> &mut dyn Lie {
        if self.turn_ends <= context.now {
            self.turn_ends = context.now + Duration::from_millis(context.rng.random_range(50..500));
            self.turn = (self.turn + 1) % self.lies.len();
            if self.turn == 0 {
                self.lies.shuffle(&mut context.rng);
            }
        }
        &mut *self.lies[self.turn]
    }
}

impl Lie for Random {
    fn request(&mut self, context: &mut LieContext, request: &Request) -> Handling {
        self.current(context).request(context, request)
    }

    fn answer(&mut self, context: &mut LieContext, request: &Request, response: &mut Response) {
        self.current(context).answer(context, request, response);
    }

    fn deliver(&mut self, context: &mut LieContext, frame: &Bytes) -> Delivery {
        self.current(context).deliver(context, frame)
    }
}
