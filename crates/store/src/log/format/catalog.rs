//! The catalog's records: a map from keys to values, as a snapshot and a chain of changes to it.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use stonework_map::DiskId;

use super::coder::{put_bytes, take_bytes};
use super::page::PageKey;
use super::{Place, Position, SegmentId, checksum, scan_sectors};
use crate::log::io::Buffer;

const MAGIC: [u8; 4] = *b"SWct";
const HEADER_BYTES: usize = 40;

// The first byte of a key.
const ROOT: u8 = 0;
const PENDING: u8 = 1;
const PAGE: u8 = 2;
const LIVE: u8 = 3;
const NOTE: u8 = 4;

/// What a checkpoint says of the store as a whole.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Root {
    pub disk: DiskId,
    pub salt: u64,
    /// The first frame that the checkpoint does not cover is at or after this.
    pub tail: Position,
    pub next_frame: u64,
    pub next_serial: u32,
    /// Whether some segments hold less than their counts say.
    pub miscounted: bool,
    pub scrubbed_to: Option<PageKey>,
}

/// Changes to the catalog.
#[derive(Default)]
pub(crate) struct Delta(pub Vec<u8>);

impl Delta {
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        put_bytes(&mut self.0, Some(key));
        put_bytes(&mut self.0, value);
    }

    fn set_small(&mut self, key: impl BorshSerialize, value: Option<impl BorshSerialize>) {
        fn encode(item: impl BorshSerialize, memory: &mut [u8; 64]) -> &[u8] {
            let mut rest = &mut memory[..];
            item.serialize(&mut rest).expect("small keys and values have a fixed bound");
            let unused = rest.len();
            &memory[..memory.len() - unused]
        }
        let [key_memory, value_memory] = &mut [[0; 64]; 2];
        self.set(encode(key, key_memory), value.map(|value| encode(value, value_memory)));
    }

    pub fn set_root(&mut self, root: Root) {
        self.set_small(ROOT, Some(root));
    }

    /// All pending pieces, as journal entries.
    pub fn set_pending(&mut self, entries: &[u8]) {
        self.set(&[PENDING], Some(entries));
    }

    pub fn set_page(&mut self, key: PageKey, place: Option<Place>) {
        self.set_small((PAGE, key), place);
    }

    pub fn set_live(&mut self, segment: SegmentId, bytes: u32) {
        self.set_small((LIVE, segment), (bytes > 0).then_some(bytes));
    }

    pub fn set_note(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.set(&[&[NOTE], key].concat(), value);
    }

    /// One delta with the effect of all.
    pub fn merge(deltas: &[&[u8]]) -> Option<Self> {
        let mut merged = Self::default();
        fold(deltas)?.into_iter().for_each(|(key, value)| merged.set(key, Some(value)));
        Some(merged)
    }
}

fn fold<'a>(deltas: &[&'a [u8]]) -> Option<HashMap<&'a [u8], &'a [u8]>> {
    let mut map = HashMap::default();
    for mut input in deltas.iter().copied() {
        while !input.is_empty() {
            match (take_bytes(&mut input)??, take_bytes(&mut input)?) {
                (key, Some(value)) => map.insert(key, value),
                (key, None) => map.remove(key),
            };
        }
    }
    Some(map)
}

/// The store as of a checkpoint.
#[derive(Default)]
pub(crate) struct Contents {
    pub root: Root,
    pub pending: Vec<u8>,
    pub pages: Vec<(PageKey, Place)>,
    pub live: Vec<(SegmentId, u32)>,
    pub notes: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Contents {
    pub fn fold(deltas: &[&[u8]]) -> Option<Self> {
        let map = fold(deltas)?;
        let mut contents = Self { root: borsh::from_slice(map.get(&[ROOT][..])?).ok()?, ..Self::default() };
        for (key, value) in map {
            match key.split_first()? {
                (&ROOT, _) => {}
                (&PENDING, _) => contents.pending = value.to_vec(),
                (&PAGE, key) => contents.pages.push((borsh::from_slice(key).ok()?, borsh::from_slice(value).ok()?)),
                (&LIVE, key) => contents.live.push((borsh::from_slice(key).ok()?, borsh::from_slice(value).ok()?)),
                (&NOTE, key) => contents.notes.push((key.to_vec(), value.to_vec())),
                _ => return None,
            }
        }
        Some(contents)
    }
}

/// Names the state after a record. The random part keeps a record of an abandoned history out of the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub number: u64,
    pub nonce: u64,
}

/// One checkpoint.
///
/// ```text
/// | magic | checksum | head | parent's nonce | length | delta | zeros, to the end of the sector |
///     4        4        16          8             8
/// ```
pub(crate) struct Record<'a> {
    pub head: Head,
    /// Zero in a snapshot.
    pub parent: u64,
    pub delta: &'a [u8],
}

impl Record<'_> {
    pub fn encode(&self) -> Buffer {
        let mut buffer = Buffer::zeroed(HEADER_BYTES + self.delta.len());
        let header = (MAGIC, 0u32, self.head, self.parent, self.delta.len() as u64);
        header.serialize(&mut &mut buffer[..]).expect("the buffer has room for the header");
        buffer[HEADER_BYTES..].copy_from_slice(self.delta);
        let sum = checksum(&buffer[8..]);
        buffer[4..8].copy_from_slice(&sum.to_le_bytes());
        buffer.pad_to_sector();
        buffer
    }
}

/// The sound records in one copy of the catalog.
///
/// The inside of a torn or damaged record is searched too, and tenants choose some of its bytes. They cannot guess a
/// parent's nonce, but a snapshot has none, so it counts only at the start of the file.
pub(crate) fn scan(bytes: &[u8]) -> Vec<Record<'_>> {
    scan_sectors(bytes, |offset, bytes| {
        let (header, body) = bytes.split_at_checked(HEADER_BYTES)?;
        let (magic, sum, head, parent, length): ([u8; 4], u32, Head, u64, u64) = borsh::from_slice(header).ok()?;
        let delta = body.get(..usize::try_from(length).ok()?)?;
        let length = HEADER_BYTES + delta.len();
        let is_sound = magic == MAGIC && (parent != 0 || offset == 0) && sum == checksum(&bytes[8..length]);
        is_sound.then_some((Record { head, parent, delta }, length))
    })
}

/// The newest snapshot and the changes that follow it without a gap, and where they lead.
pub(crate) fn chain<'a>(records: &[Record<'a>]) -> Option<(Head, Vec<&'a [u8]>)> {
    let snapshot = records.iter().filter(|record| record.parent == 0).max_by_key(|record| record.head)?;
    let mut children: HashMap<_, _> = records.iter().map(|record| (record.parent, record)).collect();
    let (mut head, mut deltas) = (snapshot.head, vec![snapshot.delta]);
    while let Some(child) = children.remove(&head.nonce) {
        head = child.head;
        deltas.push(child.delta);
    }
    Some((head, deltas))
}
