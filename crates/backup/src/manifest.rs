//! What the bucket says of one back-up. These bytes are a stored format.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// Tells apart the volumes that have had one name: the key of its cluster's manager, and its id there.
pub type VolumeKey = ([u8; 32], u64);

/// Names a back-up within its series. The order is that of age, and needs no clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BackupId {
    /// One more than the highest in the series when the back-up began.
    pub number: u64,
    /// Tells apart the attempts at one number.
    pub nonce: u128,
}

impl fmt::Display for BackupId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:032x}", self.number, self.nonce)
    }
}

impl FromStr for BackupId {
    type Err = ();

    /// Takes only what `Display` writes, up to `MAX_NUMBER`.
    fn from_str(text: &str) -> Result<Self, ()> {
        let (number, nonce) = text.split_once('-').ok_or(())?;
        let id = Self {
            number: number.parse::<u32>().map_err(drop)?.into(),
            nonce: u128::from_str_radix(nonce, 16).map_err(drop)?,
        };
        (id.to_string() == text).then_some(id).ok_or(())
    }
}

impl BackupId {
    /// The highest number that an object's name can have.
    pub(crate) const MAX_NUMBER: u64 = u32::MAX as u64;

    /// An attempt that has no manifest must still show whose it is. So half of its nonce is `random`, and the other
    /// half is a hash of that and of the volume.
    pub(crate) fn new(number: u64, (cluster, id): VolumeKey, random: u64) -> Self {
        let hash = blake3::keyed_hash(&cluster, [id, random].map(u64::to_le_bytes).as_flattened());
        let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        let nonce = u128::from(random) << 64 | u128::from(hash);
        Self { number, nonce }
    }

    /// Whether the id names this volume. Those of release 0.3.0 are all random, and name none.
    pub(crate) fn names(self, volume: VolumeKey) -> bool {
        self == Self::new(self.number, volume, (self.nonce >> 64) as u64)
    }
}

/// The disk that a back-up is of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disk {
    /// The volume's name, which decides the series.
    pub name: String,
    /// The key of its cluster's manager.
    pub cluster: [u8; 32],
    /// Its id in that cluster.
    pub id: u64,
    /// Its size.
    pub size_bytes: u64,
    /// Its block size.
    pub block_bytes: u32,
    /// When its snapshot was taken, since 1970.
    pub taken_at_seconds: u64,
    /// That snapshot's identity, by which the next back-up finds what to compare with.
    pub snapshot: [u8; 32],
}

impl Disk {
    /// Which volume it is.
    pub fn volume(&self) -> VolumeKey {
        (self.cluster, self.id)
    }
}

/// A back-up that has ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// Its place in the series.
    pub id: BackupId,
    /// The back-up whose stream comes before its own, unless it is full.
    pub parent: Option<BackupId>,
    /// What it is of.
    pub disk: Disk,
    /// The length of its own stream.
    pub stream_bytes: u64,
}

impl Manifest {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector takes any write")
    }
}
