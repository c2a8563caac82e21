//! Reads a fuzzer's input as a series of choices, so that any bytes make a valid schedule.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Gives zeros once it has run out.
pub(crate) struct Script<'a>(pub(crate) &'a [u8]);

impl<'a> Script<'a> {
    /// Seeds for a target. Any bytes are a valid script, so random ones will do.
    pub(crate) fn random(count: usize, bytes: usize) -> Vec<Vec<u8>> {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        (0..count)
            .map(|_| (0..bytes).map(|_| rng.random()).collect())
            .collect()
    }

    pub(crate) fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// A number below `limit`, from as few bytes as that takes; or zero.
    pub(crate) fn below(&mut self, limit: usize) -> usize {
        let bytes = (usize::BITS - limit.saturating_sub(1).leading_zeros()).div_ceil(8);
        (0..bytes).fold(0, |number, _| number << 8 | usize::from(self.byte())) % limit.max(1)
    }

    /// Alters a few neighbouring bytes, in the ways that make a number an edge case.
    pub(crate) fn patch(&mut self, bytes: &mut [u8]) {
        let at = self.below(bytes.len());
        let end = bytes.len().min(at + (1 << self.below(4)));
        let stretch = &mut bytes[at..end];
        match (self.below(5), stretch) {
            (0, [first, ..]) => *first = first.wrapping_add(1),
            (1, [first, ..]) => *first = first.wrapping_sub(1),
            (2, stretch) => stretch.fill(0),
            (3, stretch) => stretch.fill(0xff),
            (_, stretch) => stretch.fill_with(|| self.byte()),
        }
    }
}
