//! The addresses of a victim's live blocks, packed.
//!
//! A census walks the whole index however few victims it keeps. So the more addresses its memory holds,
//! the fewer walks a large volume needs.
//!
//! ```text
//! run = twice the gap since the last run's end, plus 1 if a length follows; the length, unless it is 1
//! ```

use std::ops::Range;

use crate::encoding::{Input, put_number};

/// About the most that a block takes, which is when a part's blocks are scattered over terabytes.
const RUN_BYTES: usize = 4;

/// Two numbers of any size.
const MAX_RUN_BYTES: usize = 20;

/// Ascending runs of blocks.
#[derive(Default)]
pub(crate) struct Runs {
    bytes: Vec<u8>,
    end: u64,
    blocks: u64,
}

impl Runs {
    /// About the most that [`Self::memory_bytes`] will be for so many blocks.
    pub fn expected_bytes(blocks: u32) -> usize {
        blocks as usize * RUN_BYTES + 2 * MAX_RUN_BYTES
    }

    pub fn push(&mut self, run: Range<u64>) {
        assert!(self.end <= run.start && !run.is_empty());
        // Growing by doubling would leave a quarter of the memory unused.
        if self.bytes.capacity() - self.bytes.len() < MAX_RUN_BYTES {
            self.bytes.reserve_exact(2 * MAX_RUN_BYTES);
        }

        let (gap, length) = (run.start - self.end, run.end - run.start);
        put_number(&mut self.bytes, 2 * gap + u64::from(length > 1));
        if length > 1 {
            put_number(&mut self.bytes, length);
        }
        self.end = run.end;
        self.blocks += length;
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        let (mut input, mut end) = (Input(&self.bytes), 0);
        std::iter::from_fn(move || {
            let head: u64 = input.number()?;
            let length = match head % 2 {
                0 => 1,
                _ => input.number().expect("the length was written"),
            };
            let start = end + head / 2;
            end = start + length;
            Some(start..end)
        })
    }

    /// Where the middle run begins, if there is any.
    pub fn median(&self) -> Option<u64> {
        Some(self.iter().nth(self.iter().count() / 2)?.start)
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::{MAX_LEVEL, span};

    #[test]
    fn runs_come_back_as_they_were_pushed() {
        let pushed = [0..1, 1..3, 66..67, 131..387, 1 << 32..span(MAX_LEVEL)];
        let mut runs = Runs::default();
        pushed.iter().for_each(|run| runs.push(run.clone()));
        assert!(runs.iter().eq(pushed));
        assert_eq!(runs.median(), Some(66));
        assert_eq!(runs.blocks(), 260 + span(MAX_LEVEL) - (1 << 32));
    }

    #[test]
    fn blocks_scattered_over_16_tib_take_what_the_census_allows_for() {
        let mut runs = Runs::default();
        (0..64).for_each(|block| runs.push(block << 26..(block << 26) + 1));
        assert!(runs.memory_bytes() <= Runs::expected_bytes(64));
    }
}
