//! A model of the storage contract in plain maps, and random changes to try on both it and a store.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use stonework_map::{BlockId, ExtentId, Generation, VolumeId};
use stonework_protocol::storage::{BlockRecord, Storage, Summary};
use stonework_protocol::{Rank, Revealed, Secret, SecretHash, Version};
use stonework_seal::SealDigest;

pub fn extent(index: u32) -> ExtentId {
    ExtentId {
        volume: VolumeId(7),
        index,
    }
}

/// Every block that a random change may touch.
pub fn blocks() -> impl Iterator<Item = BlockId> {
    (0..4).flat_map(|index| {
        [0, 1, 2, 3, 63, 64, 65, 500, 1022, 1023].map(|block| extent(index).block(block))
    })
}

/// A version whose piece has about `piece_bytes`, in multiples of 128.
pub fn revealed(timestamp: u64, piece_bytes: usize) -> Revealed {
    let secret = Secret((u128::from(timestamp) * 0x9e37_79b9_7f4a_7c15).to_le_bytes());
    let rank = Rank {
        generation: Generation(1 + (timestamp >> 10) as u32),
        timestamp,
    };
    Revealed {
        version: Version {
            rank,
            digest: SealDigest([(piece_bytes / 128) as u8; 32]),
            secret_hash: secret.hash(),
        },
        secret,
    }
}

/// Differs for every block and version, so that no piece can pass for another.
pub fn piece(block: BlockId, version: &Version) -> Vec<u8> {
    let seed =
        version.rank.timestamp << 24 | u64::from(block.extent.index) << 10 | u64::from(block.index);
    let words = 0..u64::from(version.digest.0[0]) * 16;
    words
        .flat_map(|word| {
            (seed << 12 | word)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .to_le_bytes()
        })
        .collect()
}

/// Whether the store has the piece. If so, it must be right.
pub fn has_piece(store: &mut dyn Storage, block: BlockId, version: &Version) -> bool {
    let mut out = vec![7];
    let found = store.read_piece(block, version, &mut out);
    assert!(
        out[0] == 7
            && out[1..]
                == if found {
                    piece(block, version)
                } else {
                    Vec::new()
                },
        "wrong bytes"
    );
    found
}

pub fn metadata(store: &mut dyn Storage) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut metadata = Vec::new();
    store.visit_metadata(&mut |key, value| metadata.push((key.to_vec(), value.to_vec())));
    metadata
}

#[derive(Clone, Debug)]
pub enum Change {
    Put(BlockId, Version),
    Set(BlockId, Revealed),
    Remove(BlockId, Version),
    RemoveExtent(ExtentId),
    Metadata(Vec<u8>, Option<Vec<u8>>),
    Summary(ExtentId, Summary),
}

impl Change {
    pub fn apply_to(&self, store: &mut dyn Storage) {
        match self {
            Self::Put(block, version) => {
                store.put_piece(*block, version, piece(*block, version).into())
            }
            Self::Set(block, committed) => store.set_record(*block, committed),
            Self::Remove(block, version) => store.remove_piece(*block, version),
            Self::RemoveExtent(extent) => store.remove_extent(*extent),
            Self::Summary(extent, summary) => store.set_summary(*extent, Some(*summary)),
            Self::Metadata(key, value) => store.set_metadata(key, value.as_deref()),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    records: BTreeMap<BlockId, Revealed>,
    pieces: BTreeSet<(BlockId, Version)>,
    /// The pieces that a restart may take.
    retired: BTreeSet<(BlockId, Version)>,
    summaries: BTreeMap<ExtentId, Summary>,
    metadata: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Model {
    /// All that a store holds, which must have lost nothing.
    pub fn of(store: &mut dyn Storage) -> Self {
        let mut model = Self {
            metadata: metadata(store).into_iter().collect(),
            ..Self::default()
        };
        for noncurrent in store.noncurrent_pieces() {
            assert!(has_piece(store, noncurrent.block, &noncurrent.version));
            assert_eq!(
                noncurrent.bytes as usize,
                piece(noncurrent.block, &noncurrent.version).len()
            );
            assert_ne!(
                store.record(noncurrent.block).unwrap().committed.version,
                noncurrent.version
            );
            model.pieces.insert((noncurrent.block, noncurrent.version));
        }
        for block in blocks() {
            let BlockRecord { committed, held } = store.record(block).unwrap();
            assert_eq!(has_piece(store, block, &committed.version), held);
            model.records.insert(block, committed);
            model.summaries.extend(
                store
                    .summary(block.extent)
                    .map(|summary| (block.extent, summary)),
            );
            model
                .pieces
                .extend(held.then_some((block, committed.version)));
        }
        assert_eq!(store.poll_damage(), None);
        model
    }

    /// Whether a store in this state may be `found` after a restart. No removed piece may be back.
    pub fn may_restart_as(&self, found: &Self) -> bool {
        let same_record = |block| self.record(block).committed == found.record(block).committed;
        let mut kept = self.pieces.difference(&self.retired);
        self.metadata == found.metadata
            && self.summaries == found.summaries
            && blocks().all(same_record)
            && kept.all(|piece| found.pieces.contains(piece))
            && found.pieces.is_subset(&self.pieces)
    }

    fn record(&self, block: BlockId) -> BlockRecord {
        let committed = self
            .records
            .get(&block)
            .copied()
            .unwrap_or(Revealed::UNWRITTEN);
        BlockRecord {
            committed,
            held: self.pieces.contains(&(block, committed.version)),
        }
    }

    pub fn apply(&mut self, change: &Change) {
        match change.clone() {
            Change::Put(block, version) => {
                if self.record(block).committed.version == version {
                    self.summaries.remove(&block.extent);
                }
                self.pieces.insert((block, version));
                self.retired.remove(&(block, version));
            }
            Change::Set(block, committed) => {
                let old = self.record(block).committed.version;
                self.retired
                    .extend((old < committed.version).then_some((block, old)));
                self.retired.remove(&(block, committed.version));
                self.records.insert(block, committed);
                self.summaries.remove(&block.extent);
            }
            Change::Remove(block, version) => _ = self.pieces.remove(&(block, version)),
            Change::Summary(extent, summary) => _ = self.summaries.insert(extent, summary),
            Change::RemoveExtent(extent) => {
                self.summaries.remove(&extent);
                for (block, committed) in self
                    .records
                    .extract_if(.., |block, _| block.extent == extent)
                {
                    self.pieces.remove(&(block, committed.version));
                }
            }
            Change::Metadata(key, Some(value)) => _ = self.metadata.insert(key, value),
            Change::Metadata(key, None) => _ = self.metadata.remove(&key),
        }
    }

    /// Mostly what a member would do, but also whatever else the contract allows.
    pub fn random_change(&self, random: &mut impl Rng) -> Change {
        let block = blocks()
            .nth(random.random_range(0..blocks().count()))
            .unwrap();
        let committed = self.record(block).committed;
        let timestamp = committed
            .version
            .rank
            .timestamp
            .saturating_add_signed(random.random_range(-5..300))
            .max(1);
        let fresh = revealed(
            timestamp,
            [0, 1280, 1280, 1280, 17_000][random.random_range(0..5)],
        );
        let versions = self
            .pieces
            .range((block, Version::UNWRITTEN)..(block, Version::HIGHEST));
        let noncurrent: Vec<_> = versions
            .map(|piece| piece.1)
            .filter(|&version| version != committed.version)
            .collect();
        let some_noncurrent = noncurrent
            .get(random.random_range(0..noncurrent.len().max(1)))
            .copied();
        match (random.random_range(0..200), some_noncurrent) {
            (0..45, Some(version)) => {
                let secret = revealed(version.rank.timestamp, 0).secret;
                Change::Set(block, Revealed { version, secret })
            }
            (45..115, Some(version)) => Change::Remove(block, version),
            (115..120, _) => Change::Set(block, fresh),
            (120..123, _) => Change::Set(block, committed),
            (123, _) => Change::Set(
                block,
                Revealed {
                    version: Version {
                        secret_hash: SecretHash([9; 16]),
                        ..fresh.version
                    },
                    ..fresh
                },
            ),
            (124, _) => Change::Set(block, Revealed::UNWRITTEN),
            (125..130, _) if committed != Revealed::UNWRITTEN => {
                Change::Put(block, committed.version)
            }
            (130, _) => Change::RemoveExtent(block.extent),
            (131..145, _) => {
                let value = random
                    .random_bool(0.8)
                    .then(|| vec![random.random(); random.random_range(0..60)]);
                Change::Metadata(vec![random.random_range(0..9)], value)
            }
            (145..150, _) if committed != Revealed::UNWRITTEN => Change::Summary(
                block.extent,
                Summary {
                    digest: random.random(),
                    has_holes: Some(false),
                },
            ),
            _ => Change::Put(block, fresh.version),
        }
    }

    /// Makes a random change to both, and compares what it touched.
    pub fn step(&mut self, store: &mut dyn Storage, random: &mut impl Rng) -> Change {
        let change = self.random_change(random);
        change.apply_to(store);
        self.apply(&change);
        if let Change::Put(block, version)
        | Change::Remove(block, version)
        | Change::Set(block, Revealed { version, .. }) = change
        {
            let is_named = store.occupied(block.extent).contains(block.index);
            assert!(is_named || self.record(block) == BlockRecord::UNWRITTEN);
            assert_eq!(store.record(block), Ok(self.record(block)));
            assert_eq!(
                has_piece(store, block, &version),
                self.pieces.contains(&(block, version))
            );
        }
        assert_eq!(store.poll_damage(), None);
        change
    }
}
