//! The numbers and the lists of which pages are made.
//!
//! A number is an unsigned LEB128. A **list** is a count and that many ascending runs:
//!
//! ```text
//! run = gap since the last run's end, length, one byte (kind << 6 | the body's length), body
//! ```
//!
//! A body depends on no other, so a list is searched where it lies. Decoded, a page would take four
//! times as much of the cache.

use std::ops::Range;

use stonework_map::{Generation, GroupId, Mark, SegmentId, VolumeId};

/// A search decodes at most this many runs before the one that it wants.
const RUNS_PER_SIGNPOST: usize = 8;

const BODY_LENGTH_BITS: u8 = 6;

pub(crate) fn put_number(bytes: &mut Vec<u8>, number: impl Into<u64>) {
    let mut buffer = unsigned_varint::encode::u64_buffer();
    bytes.extend_from_slice(unsigned_varint::encode::u64(number.into(), &mut buffer));
}

/// The volume is left out. A clone's generations lie above its parent's, so those tell them apart.
pub(crate) fn put_segment(bytes: &mut Vec<u8>, segment: SegmentId) {
    put_number(bytes, segment.group.0);
    put_number(bytes, segment.mark.generation.0);
    put_number(bytes, segment.mark.number);
    put_number(bytes, segment.counter);
}

/// Bytes that anybody may have written. Each method gives `None` if they are malformed.
#[derive(Clone, Copy)]
pub(crate) struct Input<'a>(pub &'a [u8]);

impl Input<'_> {
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// A census decodes a dozen numbers for each extent, and nearly all are short.
    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let number: u64;
        (number, self.0) = match *self.0 {
            [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
            [low, high @ 1..0x80, ref rest @ ..] => {
                (u64::from(low - 0x80) | u64::from(high) << 7, rest)
            }
            _ => unsigned_varint::decode::u64(self.0).ok()?,
        };
        number.try_into().ok()
    }

    #[inline]
    pub fn segment(&mut self, volume: VolumeId) -> Option<SegmentId> {
        Some(SegmentId {
            volume,
            group: GroupId(self.number()?),
            mark: Mark {
                generation: Generation(self.number()?),
                number: self.number()?,
            },
            counter: self.number()?,
        })
    }

    /// `value`, if no byte is left.
    pub fn finish<T>(self, value: T) -> Option<T> {
        self.0.is_empty().then_some(value)
    }
}

/// One item of a list.
pub(crate) struct Run<'a> {
    pub range: Range<u64>,
    pub kind: u8,
    pub body: Input<'a>,
}

impl<'a> Run<'a> {
    #[inline(always)]
    fn parse(input: &mut Input<'a>, last_end: u64) -> Option<Self> {
        let start = last_end.checked_add(input.number()?)?;
        let end = start.checked_add(input.number()?)?;
        let tag = input.byte()?;
        let body_length = usize::from(tag % (1 << BODY_LENGTH_BITS));
        Some(Self {
            range: start..end,
            kind: tag >> BODY_LENGTH_BITS,
            body: Input(input.0.split_off(..body_length)?),
        })
    }
}

/// Appends a list. `put_body` appends an item's body, and returns its kind.
pub(crate) fn put_list<T>(
    bytes: &mut Vec<u8>,
    items: impl ExactSizeIterator<Item = (Range<u64>, T)>,
    put_body: impl Fn(&mut Vec<u8>, T) -> u8,
) {
    put_number(bytes, items.len() as u64);
    let mut last_end = 0;
    for (range, item) in items {
        put_number(bytes, range.start - last_end);
        put_number(bytes, range.end - range.start);
        last_end = range.end;

        let tag_at = bytes.len();
        bytes.push(0);
        let kind = put_body(bytes, item);
        let body_length = bytes.len() - tag_at - 1;
        assert!(body_length < 1 << BODY_LENGTH_BITS);
        bytes[tag_at] = kind << BODY_LENGTH_BITS | body_length as u8;
    }
}

/// A well-formed list within some bytes, which its owner keeps.
pub(crate) struct List {
    /// For every few runs, the end of the run before it, and its offset.
    signposts: Box<[(u64, usize)]>,
    /// The offset that follows the list.
    end: usize,
}

impl List {
    /// Parses the list that begins at `offset`, if every run is well formed.
    pub fn parse(
        bytes: &[u8],
        offset: usize,
        max_runs: usize,
        is_well_formed: impl Fn(Run) -> bool,
    ) -> Option<Self> {
        let mut input = Input(bytes.get(offset..)?);
        let count = input.number().filter(|&count| count <= max_runs)?;

        let mut signposts = Vec::with_capacity(usize::div_ceil(count, RUNS_PER_SIGNPOST));
        let mut last_end = 0;
        for index in 0..count {
            if index % RUNS_PER_SIGNPOST == 0 {
                signposts.push((last_end, bytes.len() - input.0.len()));
            }
            let run = Run::parse(&mut input, last_end)?;
            last_end = run.range.end;
            if run.range.is_empty() || !is_well_formed(run) {
                return None;
            }
        }
        Some(Self {
            signposts: signposts.into(),
            end: bytes.len() - input.0.len(),
        })
    }

    pub fn end(&self) -> usize {
        self.end
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.signposts)
    }

    /// The runs that overlap `range`.
    pub fn runs<'a>(
        &self,
        bytes: &'a [u8],
        range: Range<u64>,
    ) -> impl Iterator<Item = Run<'a>> + use<'a> {
        let passed = (self.signposts).partition_point(|&(last_end, _)| last_end <= range.start);
        let signpost = self.signposts[..passed].last();
        let (mut last_end, offset) = signpost.copied().unwrap_or((0, self.end));
        let mut input = Input(&bytes[offset..self.end]);

        std::iter::from_fn(move || {
            while last_end < range.end {
                let run = Run::parse(&mut input, last_end)?;
                last_end = run.range.end;
                if run.range.end > range.start && run.range.start < range.end {
                    return Some(run);
                }
            }
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_numbers_are_read_as_the_library_reads_them() {
        for pair in 0..=u16::MAX {
            let bytes = [pair as u8, (pair >> 8) as u8, 1];
            for bytes in [&bytes[..1], &bytes[..2], &bytes[..]] {
                let mut input = Input(bytes);
                let read = input.number::<u64>().map(|number| (number, input.0));
                assert_eq!(read, unsigned_varint::decode::u64(bytes).ok());
            }
        }
    }
}
