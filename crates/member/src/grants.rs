//! The grants that clients have shown. They are kept in memory only, since a client shows its grant
//! again whenever the member asks.

use std::cell::RefCell;
use std::collections::BTreeMap;

use stonework_map::{BadRecord, Grant, Mark, PinId, PublicKey, Signed, Verified, Volume, VolumeId};
use stonework_mutant::mutant;

/// A node has at most one grant here for a volume, and one for each of its snapshots.
type Key = (PublicKey, VolumeId, Option<PinId>);

/// Each is one that the volume's record honours.
#[derive(Default)]
pub struct Grants(RefCell<BTreeMap<Key, Verified<Grant>>>);

impl Grants {
    /// Keeps a grant if the record honours it. A grant that is kept already is not checked again.
    pub fn take(
        &self,
        record: &Volume,
        grant: &Signed<Grant>,
        manager: &PublicKey,
    ) -> Result<(), BadRecord> {
        let key = (grant.claim().key, record.id, grant.claim().pin);
        let mut grants = self.0.borrow_mut();
        let is_kept = grants.get(&key).is_some_and(|kept| kept.signed() == grant);
        if record.honours(grant.claim()) && !record.is_deleted && !is_kept {
            grants.insert(key, grant.clone().verify(manager)?);
        }
        Ok(())
    }

    /// Forgets the grants that a newer record voids.
    pub fn follow(&self, old: &Volume, new: &Volume) {
        if (old.grants != new.grants || new.is_deleted) && !mutant!(keeps_fenced_grants) {
            (self.0.borrow_mut())
                .retain(|_, grant| grant.volume != new.id || new.honours(grant) && !new.is_deleted);
        }
    }

    /// Whether the node has a grant for the volume itself.
    pub fn has(&self, key: PublicKey, volume: VolumeId) -> bool {
        self.0.borrow().contains_key(&(key, volume, None))
    }

    /// Whether that grant lets the node write.
    pub fn let_write(&self, key: PublicKey, volume: VolumeId) -> bool {
        (self.0.borrow().get(&(key, volume, None))).is_some_and(|grant| grant.may_write)
    }

    /// Whether one of the node's grants covers the segments with this mark.
    pub fn cover(&self, key: PublicKey, record: &Volume, mark: Mark) -> bool {
        let grants = self.0.borrow();
        let mut own =
            grants.range((key, record.id, None)..=(key, record.id, Some(PinId(u64::MAX))));
        let reaches = |id| record.snapshot(id).is_some_and(|pin| mark <= pin.view.mark);
        own.any(|(_, grant)| grant.pin.is_none_or(reaches) || mutant!(snapshot_reads_on))
    }

    /// Whether the node has a grant for any volume.
    pub fn names(&self, key: PublicKey) -> bool {
        let grants = self.0.borrow();
        let next = grants.range((key, VolumeId(0), None)..).next();
        next.is_some_and(|(_, grant)| grant.key == key)
    }
}
