//! Which rows a member keeps on its disk.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_map::{Digest, VolumeId};
use stonework_storage::{Change, Key, Storage, Unreadable};

/// The volume of the rows that belong to the server as a whole.
pub const SERVER: VolumeId = VolumeId(0);

/// The table of the [damaged parts](crate::damaged). Its rows are only keys, and only hints, so a start's
/// survey and the mending of rows pass over them.
pub const DAMAGED_PARTS: u8 = 128;

/// The kinds of row. The numbers are on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// The server's standing, and then the process that has its promise.
    Standing = 1,
    /// The server's record of a group, by the group's id.
    Group = 2,
    /// A volume's record.
    Record = 3,
    /// A proposal for a later record.
    Proposal = 4,
    /// A data entry of the record's log, by its name.
    Data = 5,
    /// A notice of the record's log, by its name.
    Notice = 6,
    /// The last vote on a catalog, by the group's id.
    Vote = 7,
    /// A node of a catalog, by the group's id and the node's name.
    Node = 8,
    /// An entry of the record's shared log, by its name.
    Shared = 9,
    /// Earlier releases marked some shared entries with these. They go with their log, and are never read.
    Floor = 10,
    /// The last proposal for a group's next record, by the group's id.
    GroupProposal = 11,
}

impl Table {
    /// The table of a row, unless that is no member's.
    pub fn of(key: Key) -> Option<Self> {
        use Table::{
            Data, Floor, Group, GroupProposal, Node, Notice, Proposal, Record, Shared, Standing,
            Vote,
        };
        [
            Standing,
            Group,
            Record,
            Proposal,
            Data,
            Notice,
            Vote,
            Node,
            Shared,
            Floor,
            GroupProposal,
        ]
        .into_iter()
        .find(|&table| table as u8 == key.table)
    }

    /// The key of a row that is named by no hash.
    pub fn key(self, volume: VolumeId, number: u64) -> Key {
        self.hashed_key(volume, number, Digest::default())
    }

    pub fn hashed_key(self, volume: VolumeId, number: u64, digest: Digest) -> Key {
        Key {
            volume,
            table: self as u8,
            number,
            digest,
        }
    }

    /// All of a volume's rows in this table that have these numbers.
    pub fn range(self, volume: VolumeId, numbers: RangeInclusive<u64>) -> RangeInclusive<Key> {
        self.key(volume, *numbers.start())
            ..=self.hashed_key(volume, *numbers.end(), Digest::HIGHEST)
    }
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

pub fn put(key: Key, value: &impl BorshSerialize) -> Change {
    Change::Put(key, encode(value), Bytes::new())
}

pub fn remove(key: Key) -> Change {
    Change::Remove(key..=key)
}

pub async fn read<T: BorshDeserialize>(storage: &dyn Storage, key: Key) -> Result<T, Unreadable> {
    let bytes = storage.read_row(key).await?;
    borsh::from_slice(&bytes).map_err(|_| Unreadable::Damaged)
}

/// The first row of each number in each table of each volume, and only the first of a table of entries.
/// It tells a member that starts what it has, without a step for every entry or node.
pub fn survey(storage: &dyn Storage) -> Vec<(Table, Key)> {
    let last = Key {
        volume: VolumeId(u64::MAX),
        table: u8::MAX,
        number: u64::MAX,
        digest: Digest::HIGHEST,
    };
    let (mut found, mut from) = (Vec::new(), Some(Key::default()));
    while let Some(&(key, _)) = from
        .map(|from| storage.keys(from..=last, 1))
        .iter()
        .flatten()
        .next()
    {
        let table = Table::of(key);
        found.extend(table.map(|table| (table, key)));

        let (volume, table, number) = match table {
            Some(Table::Group | Table::GroupProposal | Table::Vote | Table::Node) => {
                (Some(key.volume.0), key.table, key.number + 1)
            }
            _ if key.table < u8::MAX => (Some(key.volume.0), key.table + 1, 0),
            _ => (key.volume.0.checked_add(1), 0, 0),
        };
        from = volume.map(|volume| Key {
            volume: VolumeId(volume),
            table,
            number,
            digest: Digest::default(),
        });
    }
    found
}
