//! The payload of a log's entry.
//!
//! A payload is a [`History`] and a [`Body`] in Borsh. A data entry then has the blocks of its runs,
//! encrypted and laid end to end. A notice lists, for each segment, the runs that the segment's blocks are, in order.
//! So no two of the volume's blocks can share one of a segment.

use std::ops::Range;
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_log::EntryKind;
use stonework_map::{BLOCK_BYTES, Certified, Cipher, Code, Grain, Parts};

use crate::writing::extents::{Extent, Place};

/// What the holder knew of earlier entries. It lets a closer notice that one is missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// The number of the entry before this one, or 0.
    pub previous: u64,
    /// The number of the last notice before this entry, or 0.
    pub previous_notice: u64,
    /// Every entry below this number was acknowledged, packed or committed.
    pub acknowledged_below: u64,
}

/// A segment, and which of the volume's blocks it holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placed {
    /// The segment.
    pub segment: Certified,
    /// The volume's blocks, in the order in which the segment has them.
    pub runs: Vec<Range<u64>>,
}

impl Placed {
    /// Where the blocks are, as the change with this number has put them.
    pub(crate) fn extents(&self, number: u64) -> impl Iterator<Item = Extent> {
        let (line, mut next) = (Rc::new(self.segment.line), 0);
        self.runs.iter().map(move |run| {
            let first = next;
            next += (run.end - run.start) as u16;
            let line = line.clone();
            Extent {
                blocks: run.clone(),
                number,
                place: Place::Stored { line, first },
            }
        })
    }
}

/// What an entry does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Small writes, whose bytes follow.
    Data(Vec<Range<u64>>),
    /// Trims.
    Trim(Vec<Range<u64>>),
    /// A large write.
    Write(Vec<Placed>),
    /// Each block whose last change below the entry's number is a data entry.
    Pack(Vec<Placed>),
}

impl Body {
    /// How long the log must keep the entry.
    pub fn kind(&self) -> EntryKind {
        match self {
            Self::Data(_) => EntryKind::Data,
            _ => EntryKind::Notice,
        }
    }

    /// The segments that the entry names.
    pub fn segments(&self) -> &[Placed] {
        match self {
            Self::Write(segments) | Self::Pack(segments) => segments,
            Self::Data(_) | Self::Trim(_) => &[],
        }
    }
}

/// A payload that is well formed, and stays within the volume. Its certificates are unchecked.
#[derive(Debug, PartialEq)]
pub struct Payload {
    /// What the holder knew of earlier entries.
    pub history: History,
    /// What the entry does.
    pub body: Body,
    data: Bytes,
}

impl Payload {
    /// All of a payload but a data entry's blocks.
    pub fn head(history: History, body: &Body) -> Vec<u8> {
        borsh::to_vec(&(history, body)).expect("writing to memory cannot fail")
    }

    /// At least the length of a head with so many runs, which names so many segments.
    pub(crate) fn max_head_bytes(code: Code, runs: u64, segments: u64) -> usize {
        let segment_bytes = 128 + 72 * (code.width() + 1);
        32 + runs as usize * size_of::<Range<u64>>() + segments as usize * segment_bytes
    }

    /// Parses the payload of an entry of a volume of so many blocks. It may be any bytes at all.
    pub fn parse(payload: &Bytes, volume_blocks: u64) -> Option<Self> {
        let mut rest = &payload[..];
        let (history, body) = <(History, Body)>::deserialize(&mut rest).ok()?;
        let data = payload.slice(payload.len() - rest.len()..);

        let blocks_in = |runs: &[Range<u64>]| {
            runs.iter().try_fold(0u64, |sum, run| {
                let is_valid = run.start < run.end && run.end <= volume_blocks;
                is_valid.then(|| sum.saturating_add(run.end - run.start))
            })
        };
        let is_whole = |placed: &Placed| {
            let line = placed.segment.line;
            blocks_in(&placed.runs) == Some(line.shape.blocks() as u64)
                && line.live == Parts::first(line.shape.parts())
        };
        let data_blocks = match &body {
            Body::Data(runs) => blocks_in(runs),
            Body::Trim(runs) => blocks_in(runs).map(|_| 0),
            Body::Write(all) | Body::Pack(all) => all.iter().all(is_whole).then_some(0),
        };

        let data_bytes = data_blocks?.checked_mul(BLOCK_BYTES as u64)?;
        (data_bytes == data.len() as u64).then_some(Self {
            history,
            body,
            data,
        })
    }

    /// What the entry with this number does to the volume, in order.
    pub(crate) fn extents(&self, number: u64, cipher: &Cipher) -> Vec<Extent> {
        let extent = |run: &Range<u64>, place| Extent {
            blocks: run.clone(),
            number,
            place,
        };
        match &self.body {
            Body::Data(runs) => {
                let mut data = self.data.clone();
                let mut decryptor = cipher.decryptor(Grain::Block);
                let take = |run: &Range<u64>| {
                    let stored = data.split_to((run.end - run.start) as usize * BLOCK_BYTES);
                    extent(run, Place::Memory(decryptor.apply(run.start, stored)))
                };
                runs.iter().map(take).collect()
            }
            Body::Trim(runs) => runs.iter().map(|run| extent(run, Place::Zeros)).collect(),
            Body::Write(all) | Body::Pack(all) => {
                all.iter().flat_map(|one| one.extents(number)).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use stonework_map::{Certificate, Epoch, Key, Line, SeatSignature, Shape};

    use super::*;

    const VOLUME_BLOCKS: u64 = 100;

    /// A segment of five blocks, with the longest certificate that counts.
    fn placed(code: Code) -> Placed {
        let signature = SeatSignature {
            position: 0,
            since: Epoch(1),
            signature: [7; 64],
        };
        let line = Line {
            segment: Default::default(),
            descriptor: Default::default(),
            shape: Shape::new(code, 16, 5).unwrap(),
            live: Parts::first(1),
        };
        let certificate = Certificate(vec![signature; code.width() + 1]);
        Placed {
            segment: Certified { line, certificate },
            runs: vec![3..5, 97..100],
        }
    }

    fn payloads() -> [Vec<u8>; 4] {
        let history = History {
            previous: 3,
            previous_notice: 2,
            acknowledged_below: 1,
        };
        let head = |body| Payload::head(history, &body);
        [
            [
                head(Body::Data(vec![1..2, 99..100])),
                vec![9; 2 * BLOCK_BYTES],
            ]
            .concat(),
            head(Body::Trim(vec![0..100, 4..5])),
            head(Body::Write(vec![placed(Code::default())])),
            head(Body::Pack(vec![placed(Code::default()); 2])),
        ]
    }

    #[test]
    fn the_bytes_of_a_trim_stay_as_they_are() {
        let words = |words: &[u64]| words.iter().flat_map(|word| word.to_le_bytes()).collect();
        let expected: [Vec<u8>; 3] = [
            words(&[3, 2, 1]),
            vec![1, 2, 0, 0, 0],
            words(&[0, 100, 4, 5]),
        ];
        assert_eq!(payloads()[1], expected.concat());
    }

    #[test]
    fn no_head_is_longer_than_the_log_was_charged_for() {
        for code in Code::ALL {
            let head = Payload::head(History::default(), &Body::Pack(vec![placed(code)]));
            assert!(head.len() <= Payload::max_head_bytes(code, 2, 1));
        }
        assert!(payloads()[1].len() <= Payload::max_head_bytes(Code::default(), 2, 0));
    }

    #[test]
    fn whatever_parses_stays_within_the_volume_and_its_segments() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let cipher = Cipher::Xts(Key::from_bytes([1; 32]));
        for payload in payloads() {
            assert!(Payload::parse(&payload.clone().into(), VOLUME_BLOCKS).is_some());
            assert_eq!(
                Payload::parse(&payload.clone().into(), VOLUME_BLOCKS - 1),
                None
            );

            for _ in 0..20_000 {
                let mut bytes = payload.clone();
                for _ in 0..rng.random_range(1..4) {
                    let at = rng.random_range(0..bytes.len().min(1400));
                    bytes[at] = [0, 1, 255, rng.random()][rng.random_range(0..4)];
                }
                if rng.random_ratio(1, 8) {
                    bytes.resize(rng.random_range(0..2 * bytes.len()), 0);
                }

                let parsed = Payload::parse(&bytes.into(), VOLUME_BLOCKS);
                for extent in parsed.iter().flat_map(|parsed| parsed.extents(1, &cipher)) {
                    assert!(!extent.blocks.is_empty() && extent.blocks.end <= VOLUME_BLOCKS);
                    let blocks = extent.len() as usize;
                    match extent.place {
                        Place::Memory(data) => assert_eq!(data.len(), blocks * BLOCK_BYTES),
                        Place::Stored { line, first } => {
                            assert!(usize::from(first) + blocks <= line.shape.blocks());
                        }
                        place => assert_eq!(place, Place::Zeros),
                    }
                }
            }
        }
    }
}
