//! Messages wait here until all that they rest on is durable.

use std::collections::VecDeque;

use crate::storage::Sequence;

pub(super) struct Outbox<T> {
    /// In order of the change that each waits for.
    queue: VecDeque<(Sequence, T)>,
}

impl<T> Outbox<T> {
    pub fn new() -> Self {
        Self { queue: VecDeque::new() }
    }

    /// A message that rests on little overtakes those that wait for a sync.
    pub fn push(&mut self, rests_on: Sequence, message: T) {
        let at = self.queue.partition_point(|(sequence, _)| *sequence <= rests_on);
        self.queue.insert(at, (rests_on, message));
    }

    pub fn is_ready(&self, durable: Sequence) -> bool {
        self.queue.front().is_some_and(|(sequence, _)| *sequence <= durable)
    }

    pub fn pop(&mut self, durable: Sequence) -> Option<T> {
        self.queue.pop_front_if(|(sequence, _)| *sequence <= durable).map(|(_, message)| message)
    }
}
