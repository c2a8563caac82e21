//! What a member keeps durably besides its blocks, in the store's metadata.
//!
//! A server must restart without the manager, and must not forget a fence or a peer's incarnation
//! while it has its disk. So it keeps the signed records and the notices here. A key is a letter
//! followed by an id, and each value is encoded with Borsh. Both are part of the store's format.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{BlockId, Epoch, ExtentId, Group, GroupId, Signed, Volume, VolumeId};

use crate::storage::Storage;
use crate::{IncarnationNotice, Rank, Start, Version};

/// A member's durable state in one group.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct GroupMetadata {
    pub record: Signed<Group>,
    /// The latest notice of each member, this one included. It is empty if the server is not a
    /// member.
    pub notices: Vec<IncarnationNotice>,
    pub starts: Vec<Start>,
    /// The member took its shard with an empty or a stale disk, and has not caught up since. For
    /// a source, that was so when it was replaced.
    pub is_joining: bool,
    /// The disk was stale, so what it holds is not believed until it has been compared with the
    /// peers. A source makes no such comparison, and stays stale.
    pub is_stale: bool,
    /// The epoch of the server's last handover, or a later one in which it was known to owe none.
    pub handed_over_in: Epoch,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(super) enum Key {
    Group(GroupId) = b'g',
    Volume(VolumeId) = b'v',
    /// A piece from a stale disk. A removed piece may come back after a crash, and must not then
    /// pass for a pending one.
    Quarantine(BlockId, Version) = b's',
    /// An extent of a stale disk that has been compared with the peers', and has taken writes
    /// since.
    Trusted(ExtentId) = b't',
    /// A volume's inherited rank (see `inherited`).
    Inherited(VolumeId) = b'i',
}

fn bytes(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

pub(super) fn set(storage: &mut impl Storage, key: &Key, value: &impl BorshSerialize) {
    storage.set_metadata(&bytes(key), Some(&bytes(value)));
}

pub(super) fn remove(storage: &mut impl Storage, key: &Key) {
    storage.set_metadata(&bytes(key), None);
}

/// All of the metadata, by kind.
#[derive(Default)]
pub(super) struct Metadata {
    pub groups: Vec<GroupMetadata>,
    pub volumes: Vec<Signed<Volume>>,
    pub quarantined: Vec<(BlockId, Version)>,
    pub trusted: Vec<ExtentId>,
    pub inherited: BTreeMap<VolumeId, Rank>,
}

impl Metadata {
    /// Reads all entries. The store verifies their checksums and its format's version, so an entry
    /// that does not parse is a bug, and is fatal.
    pub fn load(storage: &mut impl Storage) -> Self {
        let mut metadata = Self::default();
        storage.visit_metadata(&mut |key, value| {
            let parsed = Key::try_from_slice(key).and_then(|key| match key {
                Key::Group(_) => borsh::from_slice(value).map(|group| metadata.groups.push(group)),
                Key::Volume(_) => {
                    borsh::from_slice(value).map(|volume| metadata.volumes.push(volume))
                }
                Key::Trusted(extent) => {
                    borsh::from_slice(value).map(|()| metadata.trusted.push(extent))
                }
                Key::Inherited(volume) => {
                    borsh::from_slice(value).map(|rank| _ = metadata.inherited.insert(volume, rank))
                }
                Key::Quarantine(block, version) => {
                    borsh::from_slice(value).map(|()| metadata.quarantined.push((block, version)))
                }
            });
            parsed.expect("a store returns only the metadata that it was given");
        });
        metadata
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::NodeKey;

    use super::*;

    /// If this test has to change, so has the version of the store's format.
    #[test]
    fn the_bytes_on_disk_are_pinned() {
        let extent = ExtentId {
            volume: VolumeId(1),
            index: 2,
        };
        let keys = [
            Key::Group(GroupId(1)),
            Key::Volume(VolumeId(1)),
            Key::Quarantine(extent.block(3), Version::HIGHEST),
        ];

        let code = "4+2".parse().unwrap();
        let group = Group {
            id: GroupId(1),
            revision: 2,
            epoch: Epoch(3),
            code,
            members: vec![],
            sources: vec![],
            dormant_sources: vec![],
            settled_epoch: Epoch(1),
        };
        let record = Signed::new(group, &NodeKey::from_seed([1; 32]));
        let group_metadata = GroupMetadata {
            record,
            notices: vec![IncarnationNotice::default()],
            starts: vec![Start::default()],
            is_joining: true,
            is_stale: false,
            handed_over_in: Epoch(2),
        };

        let hash = blake3::hash(&bytes(&(keys, group_metadata)));
        assert_eq!(&hash.to_hex()[..16], "815a5102d7593826");
    }
}
