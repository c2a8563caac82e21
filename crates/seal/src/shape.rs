//! Where in a segment each block lies.
//!
//! A **row** is m data leaves and 2f of parity, one in each **column**. A **part** is a few rows,
//! and is the unit in which space is freed. Blocks fill one part after another, and a part column
//! by column, so that neighbouring blocks die together and one server can serve a run of them.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Code, Digest, MAX_PART_ROWS, MAX_SEGMENT_BLOCKS};

/// The size of a segment and of its parts. Every way to make one checks its bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct Shape {
    code: Code,
    part_rows: u8,
    blocks: u16,
}

/// The place of one block in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leaf {
    /// The part.
    pub part: u8,
    /// The data column.
    pub column: u8,
    /// The row within the part.
    pub row: u8,
}

impl Shape {
    /// The shape of a segment of so many blocks, or `None` if it passes a bound.
    pub fn new(code: Code, part_rows: usize, blocks: usize) -> Option<Self> {
        let is_valid = (1..=MAX_PART_ROWS).contains(&part_rows)
            && (1..=MAX_SEGMENT_BLOCKS).contains(&blocks)
            && blocks.div_ceil(part_rows * code.data()) <= Parts::MAX;
        is_valid.then_some(Self {
            code,
            part_rows: part_rows as u8,
            blocks: blocks as u16,
        })
    }

    /// The code.
    pub fn code(self) -> Code {
        self.code
    }

    /// The number of blocks. Zeros pad the last part to whole rows.
    pub fn blocks(self) -> usize {
        self.blocks.into()
    }

    /// The blocks in every part but the last, which may have fewer.
    pub fn part_blocks(self) -> usize {
        usize::from(self.part_rows) * self.code.data()
    }

    /// The number of parts.
    pub fn parts(self) -> usize {
        self.blocks().div_ceil(self.part_blocks())
    }

    /// The blocks of a part, which are none if there is no such part.
    pub fn blocks_of(self, part: u8) -> Range<usize> {
        let start_of = |part: usize| (part * self.part_blocks()).min(self.blocks());
        start_of(part.into())..start_of(usize::from(part) + 1)
    }

    /// The number of rows in a part.
    pub fn rows_in(self, part: u8) -> usize {
        self.blocks_of(part).len().div_ceil(self.code.data())
    }

    /// Whether the segment whose descriptor has this digest has this shape. So a member that holds a
    /// piece can tell whether a catalog's line is true to it, without reading the piece.
    pub fn is_named_by(self, descriptor: &Digest) -> bool {
        descriptor.0.ends_with(&self.tag())
    }

    /// Two bytes that no other shape has.
    pub(crate) fn tag(self) -> [u8; 2] {
        const { assert!(Code::ALL.len() <= 4 && MAX_PART_ROWS <= 16 && MAX_SEGMENT_BLOCKS <= 1024) };
        let code = Code::ALL.iter().position(|&code| code == self.code);
        let code = code.expect("every code is on offer") as u16;
        (code << 14 | u16::from(self.part_rows - 1) << 10 | (self.blocks - 1)).to_le_bytes()
    }

    /// The rows of a part, counted from the start of the segment.
    pub(crate) fn rows_of(self, part: u8) -> Range<usize> {
        let start = usize::from(part) * usize::from(self.part_rows);
        start..start + self.rows_in(part)
    }

    /// The number of rows in all the parts.
    pub fn rows(self) -> usize {
        self.blocks().div_ceil(self.code.data())
    }

    /// Where a block lies, or `None` if it is past the end.
    pub fn locate(self, block: usize) -> Option<Leaf> {
        (block < self.blocks()).then(|| {
            let part = (block / self.part_blocks()) as u8;
            let (within, rows) = (block % self.part_blocks(), self.rows_in(part));
            Leaf {
                part,
                column: (within / rows) as u8,
                row: (within % rows) as u8,
            }
        })
    }
}

impl BorshDeserialize for Shape {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (code, part_rows, blocks) = <(Code, u8, u16)>::deserialize_reader(reader)?;
        Self::new(code, part_rows.into(), blocks.into()).ok_or(io::ErrorKind::InvalidData.into())
    }
}

macro_rules! bit_set {
    ($(#[$doc:meta])* $name:ident($bits:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $bits);

        impl $name {
            /// Every element is below this.
            pub const MAX: usize = <$bits>::BITS as usize;

            /// The elements below `count`, which is at most [`Self::MAX`].
            pub fn first(count: usize) -> Self {
                Self(<$bits>::MAX.unbounded_shr((Self::MAX - count) as u32))
            }

            /// Whether the set has this element.
            pub fn contains(self, element: u8) -> bool {
                self.0.unbounded_shr(element.into()) & 1 == 1
            }

            /// Adds an element, which is below [`Self::MAX`].
            pub fn insert(&mut self, element: u8) {
                self.0 |= 1 << element;
            }

            /// The elements that `other` does not have.
            pub fn without(self, other: Self) -> Self {
                Self(self.0 & !other.0)
            }

            /// The elements of either set.
            pub fn union(self, other: Self) -> Self {
                Self(self.0 | other.0)
            }

            /// The number of elements.
            pub fn len(self) -> usize {
                self.0.count_ones() as usize
            }

            /// Whether there is no element.
            pub fn is_empty(self) -> bool {
                self.0 == 0
            }

            /// The elements, from the lowest on.
            pub fn iter(self) -> impl Iterator<Item = u8> + Clone {
                let span = self.0.trailing_zeros()..<$bits>::BITS - self.0.leading_zeros();
                span.map(|element| element as u8).filter(move |&element| self.contains(element))
            }
        }

        impl FromIterator<u8> for $name {
            fn from_iter<I: IntoIterator<Item = u8>>(elements: I) -> Self {
                Self(elements.into_iter().fold(0, |bits, element| bits | 1 << element))
            }
        }
    };
}

bit_set! {
    /// A set of a segment's parts.
    Parts(u64)
}
bit_set! {
    /// A set of a part's rows.
    Rows(u16)
}
