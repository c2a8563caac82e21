//! The back-ups under one name: which can be restored, which the next builds on, and which may go. There is
//! no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use crate::{BackupId, Error, Manifest, Result};

/// A restore reads a whole chain, and a chain is deleted only as a whole. So a new one begins after this many
/// back-ups, or once the later ones together are as long as the full one.
const MAX_CHAIN_LENGTH: usize = 256;

/// A chain may grow by this much however short its full back-up is.
const MIN_CHAIN_BYTES: u64 = 64 << 20;

/// Which back-ups to keep, apart from the newest and all that kept ones build on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// So many of the newest.
    pub last: usize,
    /// And all that were taken less than this long before the newest.
    pub within_seconds: u64,
}

impl Retention {
    /// Keeps every back-up.
    pub const ALL: Self = Self {
        last: usize::MAX,
        within_seconds: 0,
    };
}

/// The manifests under one name, as the bucket had them at one moment.
#[derive(Clone, Debug)]
pub struct Series {
    /// What stands for the name in the bucket.
    pub(crate) key: String,
    /// `None` for one that is damaged.
    pub(crate) manifests: BTreeMap<BackupId, Option<Manifest>>,
}

impl Series {
    /// The sound manifests, the oldest first.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = &Manifest> {
        self.manifests.values().flatten()
    }

    /// The back-ups whose manifests are damaged.
    pub fn damaged(&self) -> impl Iterator<Item = BackupId> {
        (self.manifests.iter()).filter_map(|(id, manifest)| manifest.is_none().then_some(*id))
    }

    /// All that a restore of this back-up reads, the full one first.
    pub fn chain<'a>(&'a self, mut backup: &'a Manifest) -> Result<Vec<&'a Manifest>> {
        let mut chain = vec![backup];
        while let Some(parent) = backup.parent {
            let found = self.manifests.get(&parent).and_then(Option::as_ref);
            backup = found.ok_or(Error::BrokenChain(parent.number))?;
            chain.push(backup);
        }
        chain.reverse();
        Ok(chain)
    }

    /// What the next back-up may build on. That is only ever the newest, whose chain no pruning deletes.
    pub fn base(&self) -> Option<&Manifest> {
        let mut newest_first = self.manifests.iter().rev();
        let newest = newest_first.next()?.1.as_ref()?;
        // Two back-ups have run at once, and the slower may have lost pieces to a pruning.
        if (newest_first.next()).is_some_and(|(id, _)| id.number == newest.id.number) {
            return None;
        }

        let chain = self.chain(newest).ok()?;
        let later_bytes: u64 = chain[1..].iter().map(|it| it.stream_bytes).sum();
        let has_room = later_bytes < chain[0].stream_bytes.max(MIN_CHAIN_BYTES);
        (has_room && chain.len() < MAX_CHAIN_LENGTH).then_some(newest)
    }

    /// That of the newest back-up, sound or not. It is 0 if there is none.
    pub fn highest_number(&self) -> u64 {
        (self.manifests.keys().next_back()).map_or(0, |it| it.number)
    }

    /// The back-ups of other volumes than the newest one's, children before their parents.
    pub fn of_former_volumes(&self) -> Vec<BackupId> {
        let newest = self.backups().next_back();
        let is_former =
            |it: &&Manifest| newest.is_some_and(|newest| !it.disk.is_same_volume(&newest.disk));
        self.backups()
            .rev()
            .filter(is_former)
            .map(|it| it.id)
            .collect()
    }

    /// The back-ups that may go, children before their parents.
    ///
    /// Each volume that has had the name is judged alone, so a new one pushes out none of a former one's.
    /// Age is counted from its newest back-up, so neither a wrong clock nor a long run of failures can
    /// take them all. One that cannot be restored counts for nothing, but stays while an older one does, since
    /// the bucket may yet give its manifests right.
    pub(crate) fn expired(&self, retention: Retention) -> Vec<BackupId> {
        let chains = Vec::from_iter(self.backups().rev().filter_map(|it| self.chain(it).ok()));
        let whole = Vec::from_iter(chains.iter().filter_map(|it| it.last().copied()));

        let is_wanted = |backup: &Manifest| {
            let own = || {
                whole
                    .iter()
                    .filter(|it| it.disk.is_same_volume(&backup.disk))
            };
            let newest = own().next().expect("it is one of them");
            let (now, then) = (newest.disk.taken_at_seconds, backup.disk.taken_at_seconds);
            own().take(retention.last).any(|it| it.id == backup.id)
                || now.saturating_sub(then) < retention.within_seconds
                || backup.id.number == newest.id.number
        };
        let wanted = chains.iter().zip(&whole).filter(|(_, it)| is_wanted(it));
        let kept = BTreeSet::from_iter(wanted.flat_map(|(chain, _)| chain).map(|it| it.id));

        let is_expired = |id: &BackupId| match whole.iter().any(|it| it.id == *id) {
            true => !kept.contains(id),
            false => kept.first().is_some_and(|it| id.number < it.number),
        };
        let newest_first = self.manifests.keys().rev().copied();
        newest_first.filter(is_expired).collect()
    }
}
