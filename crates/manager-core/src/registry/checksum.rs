//! One checksum over all the rows of the database.
//!
//! The manager signs what it reads, so a row that a disk has changed, lost or brought back would
//! become the cluster's truth. Neither database rules that out: redb verifies nothing when it reads,
//! and etcd keeps no checksums of its values. So every commit also writes the XOR of all the rows'
//! hashes, and rows that do not match it are never used, backed up or migrated.

use std::collections::HashMap;

use crate::rows::{Change, LoadError, Row};

/// No table's tag begins this key.
pub(super) const KEY: &[u8] = b"# checksum";

#[derive(Default)]
pub(super) struct Checksum {
    /// The hash of each row, by the row's key.
    hashes: HashMap<Vec<u8>, u128>,
    sum: u128,
}

impl Checksum {
    /// Checks the rows of a database, of which a new one has none.
    pub(super) fn verify(rows: &[Row]) -> Result<Self, LoadError> {
        let mut checksum = Self::default();
        let mut stored = None;
        for (key, value) in rows {
            match key == KEY {
                true => stored = Some(value.as_slice()),
                false => checksum.replace(key, Some(value)),
            }
        }

        let is_intact = rows.is_empty() || stored == Some(&checksum.sum.to_le_bytes());
        is_intact.then_some(checksum).ok_or(LoadError::Damaged)
    }

    /// Adds the new checksum to the changes of one commit, if there are any.
    pub(super) fn cover(&mut self, changes: &mut Vec<Change>) {
        for (key, value) in &*changes {
            self.replace(key, value.as_deref());
        }
        if !changes.is_empty() {
            changes.push((KEY.into(), Some(self.sum.to_le_bytes().into())));
        }
    }

    fn replace(&mut self, key: &[u8], value: Option<&[u8]>) {
        let new = value.map(|value| hash(key, value));
        let old = match new {
            Some(hash) => self.hashes.insert(key.into(), hash),
            None => self.hashes.remove(key),
        };
        self.sum ^= old.unwrap_or(0) ^ new.unwrap_or(0);
    }
}

fn hash(key: &[u8], value: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    blake3::Hasher::new()
        .update(&(key.len() as u64).to_le_bytes())
        .update(key)
        .update(value)
        .finalize_xof()
        .fill(&mut bytes);
    u128::from_le_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use stonework_map::PublicKey;

    use super::super::state::{RetiredKey, State};
    use super::*;

    const MANAGER: PublicKey = PublicKey([1; 32]);

    /// Whichever database holds the rows, and whoever reads them, they go through [`State::load`].
    #[test]
    fn no_row_can_be_changed_lost_or_brought_back_unnoticed() {
        let mut state = State::load(&[], MANAGER).unwrap();
        let mut database = std::collections::BTreeMap::new();
        let mut commit = |state: &mut State| {
            for (key, value) in state.take_changes() {
                match value {
                    Some(value) => database.insert(key, value),
                    None => database.remove(&key),
                };
            }
            Vec::from_iter(database.clone())
        };
        let owner = || RetiredKey {
            name: "a".into(),
            server: None,
        };
        (1..4).for_each(|key| state.retired_keys.insert(PublicKey([key; 32]), owner()));
        let old_rows = commit(&mut state);
        state.retired_keys.remove(&PublicKey([2; 32]));
        let rows = commit(&mut state);
        let loads = |rows: &[Row]| State::load(rows, MANAGER).is_ok();
        assert!(loads(&rows));

        for (index, (key, value)) in rows.iter().enumerate() {
            assert!(!loads(&[&rows[..index], &rows[index + 1..]].concat()));
            for byte in 0..key.len() + value.len() {
                let mut rotten = rows.clone();
                let (key, value) = &mut rotten[index];
                *key.iter_mut().chain(value).nth(byte).unwrap() ^= 2;
                assert!(!loads(&rotten), "byte {byte} of row {index}");
            }
        }
        for old in old_rows.iter().filter(|old| !rows.contains(old)) {
            let others = rows.iter().filter(|(key, _)| *key != old.0);
            assert!(!loads(&Vec::from_iter(others.chain([old]).cloned())));
        }
    }
}
