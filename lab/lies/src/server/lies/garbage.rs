//! Sends, in place of each answer, a frame that is broken, or huge, or the answer to something
//! else.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use stonework_wire::MAX_MESSAGE_BYTES;

use super::{Delivery, Lie, LieContext};

/// A response's format and id. With these left whole, the garbage gets as far as the call that is
/// waiting.
const ADDRESS_BYTES: usize = 9;
/// Huge frames are rare, or the proxy would spend all its time on them and test nothing else.
const HUGE_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Garbage {
    next_huge: Duration,
    previous: Bytes,
}

impl Lie for Garbage {
    fn deliver(&mut self, context: &mut LieContext, frame: &Bytes) -> Delivery {
        let (rng, mut bytes) = (&mut context.rng, frame.to_vec());
        let previous = std::mem::replace(&mut self.previous, frame.clone());
        let body = ADDRESS_BYTES.min(bytes.len());
        // Counts and lengths lie near the start.
        let field = (body + rng.random_range(0..64)).min(bytes.len());
        if self.next_huge <= context.now {
            self.next_huge = context.now + HUGE_PAUSE;
            bytes.resize(
                MAX_MESSAGE_BYTES + usize::from(rng.random_ratio(1, 4)) * (MAX_MESSAGE_BYTES / 2),
                0xff,
            );
            return Delivery::Instead(bytes.into());
        }
        match rng.random_range(0..7) {
            0 => bytes.truncate(rng.random_range(0..bytes.len().max(1))),
            1 => rng.fill(&mut bytes[..]),
            2 => rng.fill(&mut bytes[body..]),
            3 => bytes[field..]
                .iter_mut()
                .take(4)
                .for_each(|byte| *byte = 0xff),
            4 => bytes[field..]
                .iter_mut()
                .take(1)
                .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
            5 => bytes.extend(std::iter::repeat_n(0, rng.random_range(1..300))),
            _ => drop(bytes.splice(body.., previous.into_iter().skip(ADDRESS_BYTES))),
        }
        Delivery::Instead(bytes.into())
    }
}
