//! The grants that clients have shown. They are kept in memory only, since a client shows its grant
//! again whenever the member asks.

use std::cell::RefCell;
use std::collections::BTreeMap;

use stonework_map::{BadRecord, Grant, PublicKey, Signed, Verified, Volume, VolumeId};
use stonework_mutant::mutant;

/// A node has at most one grant for a volume here, and it is one that the volume's record honours.
#[derive(Default)]
pub struct Grants(RefCell<BTreeMap<(PublicKey, VolumeId), Verified<Grant>>>);

impl Grants {
    /// Keeps a grant if the record honours it. A grant that is kept already is not checked again.
    pub fn take(
        &self,
        record: &Volume,
        grant: &Signed<Grant>,
        manager: &PublicKey,
    ) -> Result<(), BadRecord> {
        let (mut grants, key) = (self.0.borrow_mut(), (grant.claim().key, record.id));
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

    pub fn has(&self, key: PublicKey, volume: VolumeId) -> bool {
        self.0.borrow().contains_key(&(key, volume))
    }

    /// Whether the node has a grant for any volume.
    pub fn names(&self, key: PublicKey) -> bool {
        let grants = self.0.borrow();
        let mut own = grants.range((key, VolumeId(0))..=(key, VolumeId(u64::MAX)));
        own.next().is_some()
    }
}
