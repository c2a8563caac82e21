//! The journal's records, and how to find them in pages of which some are bad.
//!
//! A record is the length of its head in two bytes, the head in Borsh, and perhaps a row's value.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Digest, Parts, SegmentId, VolumeId};
use stonework_storage::{Key, MAX_ROW_BYTES};

use super::{Header, PAYLOAD_BYTES, Position, start_of};
use crate::slots::{PartName, Slot};

const LENGTH_BYTES: usize = 2;

/// The head of a record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// A step of a batch: the row has the value of this length that follows.
    Put(StoredKey, u32),
    /// A step of a batch: the rows of this inclusive range are removed.
    Remove(StoredKey, StoredKey),
    /// The batch is whole.
    Commit,
    /// The cleaner's copy of a row, with the value of this length that follows.
    Moved(StoredKey, u32),
    /// The cleaner's copy of a row whose value, of this length, is lost.
    Damaged(StoredKey, u32),
    /// All that the disk now has of a segment.
    Piece(PieceRecord),
    /// A digest of the rows that are live here. A start that finds the same has lost none to earlier rot.
    RowsDigest(u64),
    /// These further parts of a segment are being written to these slots.
    Arriving(PieceRecord),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredKey(VolumeId, u8, u64, Digest);

impl From<Key> for StoredKey {
    fn from(key: Key) -> Self {
        Self(key.volume, key.table, key.number, key.digest)
    }
}

impl From<StoredKey> for Key {
    fn from(StoredKey(volume, table, number, digest): StoredKey) -> Self {
        Self {
            volume,
            table,
            number,
            digest,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PieceRecord {
    pub segment: SegmentId,
    pub descriptor: Digest,
    pub column: u8,
    /// The parts that have a slot. If there is none, the piece is gone.
    pub parts: Parts,
    pub slots: SlotList,
}

impl PieceRecord {
    /// `name` is that of any of the parts, which are in order.
    pub fn new(name: PartName, placed: &[(u8, Slot)]) -> Self {
        Self {
            segment: name.segment,
            descriptor: name.descriptor,
            column: name.column,
            parts: placed.iter().map(|&(part, _)| part).collect(),
            slots: SlotList::new(placed),
        }
    }

    pub fn name_of(&self, part: u8) -> PartName {
        PartName {
            segment: self.segment,
            descriptor: self.descriptor,
            column: self.column,
            part,
        }
    }
}

/// The slots of a piece's parts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum SlotList {
    /// Each part is in this slot plus its own number, modulo 2^32.
    Run(Slot),
    /// One for each part, in order.
    Scattered(Box<[Slot]>),
}

impl SlotList {
    /// The shortest form of parts that are in order.
    pub fn new(placed: &[(u8, Slot)]) -> Self {
        let base_of = |&(part, slot): &(u8, Slot)| slot.wrapping_sub(part.into());
        let base = placed.first().map_or(0, base_of);
        if placed.iter().all(|placed| base_of(placed) == base) {
            Self::Run(base)
        } else {
            Self::Scattered(placed.iter().map(|&(_, slot)| slot).collect())
        }
    }

    /// The slot of one of the list's parts.
    pub fn slot_of(&self, part: u8, parts: Parts) -> Slot {
        match self {
            Self::Run(base) => base.wrapping_add(part.into()),
            Self::Scattered(slots) => slots[Parts(parts.0 & Parts::first(part.into()).0).len()],
        }
    }

    pub fn placed(&self, parts: Parts) -> impl Iterator<Item = (u8, Slot)> {
        parts
            .iter()
            .map(move |part| (part, self.slot_of(part, parts)))
    }
}

impl Record {
    /// What a row's record takes beside its value.
    pub const ROW_BYTES: u64 = 56;

    /// Appends all of the record but its value.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let length = borsh::object_length(self).expect("counting cannot fail") as u16;
        (length, self)
            .serialize(bytes)
            .expect("writing to memory cannot fail");
    }

    pub fn is_about_rows(&self) -> bool {
        !matches!(
            self,
            Self::Piece(_) | Self::RowsDigest(_) | Self::Arriving(_)
        )
    }

    fn decode(head: &[u8]) -> Option<Self> {
        borsh::from_slice(head).ok().filter(|record| match record {
            Self::Put(_, length) | Self::Moved(_, length) | Self::Damaged(_, length) => {
                *length as usize <= MAX_ROW_BYTES
            }
            Self::Remove(first, last) => Key::from(*first) <= Key::from(*last),
            Self::Piece(piece) | Self::Arriving(piece) => match &piece.slots {
                SlotList::Run(_) => true,
                SlotList::Scattered(slots) => slots.len() == piece.parts.len(),
            },
            Self::Commit | Self::RowsDigest(_) => true,
        })
    }

    fn value_bytes(&self) -> usize {
        match self {
            Self::Put(_, length) | Self::Moved(_, length) => *length as usize,
            _ => 0,
        }
    }
}

/// A record whose head was sound.
pub(crate) struct Parsed {
    pub at: Position,
    pub record: Record,
    /// The value, which is empty unless the parser keeps values. `None` if some of it is in a bad page or was not read.
    pub value: Option<Vec<u8>>,
}

/// Takes consecutive pages, and gives out each record when it has passed the record's end.
#[derive(Default)]
pub(crate) struct Parser {
    keeps_values: bool,
    /// The start of a record whose head is not yet whole, and the bytes so far.
    head_at: Position,
    head: Vec<u8>,
    /// The record whose value is being passed, and how much of that is left.
    unfinished: Option<(Parsed, usize)>,
    /// The number of records about rows that have been given out or are unfinished.
    pub row_records: u64,
}

impl Parser {
    pub fn keeping_values() -> Self {
        Self {
            keeps_values: true,
            ..Self::default()
        }
    }

    /// Forgets a record that a crash has cut short.
    pub fn restart(&mut self) {
        self.head.clear();
        self.unfinished = None;
    }

    /// Takes over a page's count of records, unless that includes one whose head is not yet whole.
    pub fn recount(&mut self, header: Header) {
        if self.head.is_empty() {
            self.row_records = header.row_records;
        }
    }

    /// The record whose value goes on beyond the last page.
    pub fn into_unfinished(self) -> Option<Parsed> {
        let (parsed, _) = self.unfinished?;
        Some(Parsed {
            value: None,
            ..parsed
        })
    }

    /// Takes the next page, or `None` for a bad one.
    pub fn feed(&mut self, page: Option<(Header, &[u8])>, found: &mut impl FnMut(Parsed)) {
        let Some((header, page)) = page else {
            self.head.clear();
            if let Some((parsed, _)) = &mut self.unfinished {
                parsed.value = None;
                self.pass_value(&[0; PAYLOAD_BYTES], found);
            }
            return;
        };

        let payload = header.payload(page);
        let mut offset = 0;
        if header.continued == 0 {
            self.restart();
        } else if self.head.is_empty() && self.unfinished.is_none() {
            offset = header.continued.into();
        }

        while offset < payload.len() {
            if self.unfinished.is_none() {
                if self.head.is_empty() {
                    self.head_at = start_of(header.number) + offset as u64;
                }
                offset += self.pass_head(&payload[offset..]);
            }
            offset += self.pass_value(&payload[offset..], found);
        }
    }

    /// Takes what belongs to the head, and returns its length.
    fn pass_head(&mut self, bytes: &[u8]) -> usize {
        let wanted = |head: &[u8]| {
            let length = head
                .first_chunk()
                .map_or(0, |length| u16::from_le_bytes(*length));
            LENGTH_BYTES + usize::from(length) - head.len()
        };
        let mut taken = 0;
        while wanted(&self.head) > 0 {
            let count = wanted(&self.head).min(bytes.len() - taken);
            if count == 0 {
                return taken;
            }
            self.head.extend_from_slice(&bytes[taken..][..count]);
            taken += count;
        }

        let record = Record::decode(&self.head[LENGTH_BYTES..]);
        self.head.clear();
        let Some(record) = record else {
            return bytes.len();
        };
        self.row_records += u64::from(record.is_about_rows());
        let length = record.value_bytes();
        let value = Some(Vec::with_capacity(if self.keeps_values {
            length
        } else {
            0
        }));
        self.unfinished = Some((
            Parsed {
                at: self.head_at,
                record,
                value,
            },
            length,
        ));
        taken
    }

    /// Takes what belongs to the value, and returns its length.
    fn pass_value(&mut self, bytes: &[u8], found: &mut impl FnMut(Parsed)) -> usize {
        let Some((parsed, left)) = &mut self.unfinished else {
            return 0;
        };
        let count = bytes.len().min(*left);
        *left -= count;
        if self.keeps_values
            && let Some(value) = &mut parsed.value
        {
            value.extend_from_slice(&bytes[..count]);
        }
        if let Some((parsed, _)) = self.unfinished.take_if(|(_, left)| *left == 0) {
            found(parsed);
        }
        count
    }
}
