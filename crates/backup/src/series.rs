//! The back-ups under one name: which can be restored, and which the next builds on. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use crate::secret::SEAL_BYTES;
use crate::{BackupId, Error, Manifest, Result, VolumeKey, names, pieces};

/// A restore reads a whole chain, and a chain is deleted only as a whole. So a new one begins after this many
/// back-ups, or once the later ones together are as long as the full one.
const MAX_CHAIN_LENGTH: usize = 256;

/// A chain may grow by this much however short its full back-up is.
const MIN_CHAIN_BYTES: u64 = 64 << 20;

/// What the bucket has shown of one attempt at a back-up.
#[derive(Clone, Debug, Default)]
pub(crate) struct Attempt {
    /// From its own object, or else from a copy.
    pub(crate) manifest: Option<Manifest>,
    pub(crate) manifest_object: Object,
    /// Its sealed confirmation has been read.
    pub(crate) is_confirmed: bool,
    /// A deletion has begun, and may have been given up.
    pub(crate) is_marked: bool,
    pub(crate) listed_pieces: u64,
    pub(crate) listed_bytes: u64,
    /// When the bucket says that it has stored the manifest.
    pub(crate) stored_at_seconds: u64,
}

/// What has become of a manifest's own object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Object {
    #[default]
    Absent,
    /// It is listed or given, but has not been opened.
    Unread,
    Sound,
}

impl Attempt {
    pub(crate) fn has_pieces_of(&self, backup: &Manifest) -> bool {
        let count = pieces::count(backup.stream_bytes);
        let bytes = backup.stream_bytes + count * SEAL_BYTES as u64;
        (self.listed_pieces, self.listed_bytes) == (count, bytes)
    }

    /// Whether only pieces show of it, as of one that is running or was killed.
    pub(crate) fn is_unfinished(&self) -> bool {
        self.manifest.is_none() && self.manifest_object == Object::Absent
    }

    /// Its manifest, unless it is as good as deleted.
    pub(crate) fn backup(&self) -> Option<&Manifest> {
        let is_gone = self.is_marked && self.manifest_object != Object::Sound;
        self.manifest.as_ref().filter(|_| !is_gone)
    }
}

/// The attempts under one name, as the bucket has shown them at one moment.
#[derive(Clone, Debug)]
pub struct Series {
    /// What stands for the name in the bucket.
    pub(crate) key: String,
    pub(crate) attempts: BTreeMap<BackupId, Attempt>,
}

/// What an admin is about to delete. It takes nothing that has come since.
pub struct Deletion<'a> {
    pub(crate) series: &'a Series,
    pub(crate) ids: BTreeSet<BackupId>,
}

impl Deletion<'_> {
    /// The back-ups among it, the oldest first.
    pub fn backups(&self) -> impl Iterator<Item = &Manifest> {
        (self.series.backups()).filter(|it| self.ids.contains(&it.id))
    }
}

impl Series {
    /// The back-ups, the oldest first. An attempt that has lost its number to another is none.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = &Manifest> {
        let all = self.attempts.values().filter_map(Attempt::backup);
        all.filter(|it| !self.has_lost(it))
    }

    /// Among attempts that no confirmation tells apart, the later snapshot has all that either has promised.
    fn has_lost(&self, backup: &Manifest) -> bool {
        let is_confirmed = |it: &Manifest| self.attempts[&it.id].is_confirmed;
        let rank = |it| {
            (
                is_confirmed(it),
                self.is_whole(it),
                it.disk.taken_at_seconds,
                it.id,
            )
        };
        let mut rivals = self.rivals(backup.id).filter_map(Attempt::backup);
        rivals.any(|rival| match rival.disk.volume() == backup.disk.volume() {
            true => rank(rival) > rank(backup),
            false => is_confirmed(rival) && !is_confirmed(backup),
        })
    }

    pub(crate) fn numbered(&self, number: u64) -> impl Iterator<Item = (&BackupId, &Attempt)> {
        let id = |nonce| BackupId { number, nonce };
        self.attempts.range(id(0)..=id(u128::MAX))
    }

    /// The other attempts at the same number.
    pub(crate) fn rivals(&self, id: BackupId) -> impl Iterator<Item = &Attempt> {
        (self.numbered(id.number)).filter_map(move |(other, it)| (*other != id).then_some(it))
    }

    pub(crate) fn manifests(&self) -> impl DoubleEndedIterator<Item = &Manifest> {
        self.attempts.values().filter_map(|it| it.manifest.as_ref())
    }

    /// The numbers and the objects' names of the manifests that cannot be read.
    pub fn damaged(&self) -> impl Iterator<Item = (u64, String)> {
        (self.attempts.iter())
            .filter(|(_, it)| it.manifest.is_none() && !it.is_unfinished() && !it.is_marked)
            .map(|(id, _)| (id.number, names::manifest(&self.key, *id)))
    }

    /// All that a restore of this back-up reads, the full one first.
    pub fn chain<'a>(&'a self, mut backup: &'a Manifest) -> Result<Vec<&'a Manifest>> {
        let mut chain = vec![backup];
        while let Some(parent) = backup.parent {
            let found = self.attempts.get(&parent).and_then(Attempt::backup);
            backup = found.ok_or(Error::BrokenChain(parent.number))?;
            chain.push(backup);
        }
        chain.reverse();
        Ok(chain)
    }

    /// Whether the bucket lists all that a restore of this back-up reads.
    pub fn is_whole(&self, backup: &Manifest) -> bool {
        let has_pieces = |it: &&Manifest| self.attempts[&it.id].has_pieces_of(it);
        self.chain(backup).is_ok_and(|it| it.iter().all(has_pieces))
    }

    /// The back-up's chain, if that can be relied on: it is whole and of one volume, and nothing of it is damaged
    /// or being deleted.
    pub(crate) fn sound_chain<'a>(&'a self, backup: &'a Manifest) -> Option<Vec<&'a Manifest>> {
        let is_sound = |link: &&Manifest| {
            let attempt = &self.attempts[&link.id];
            attempt.manifest_object == Object::Sound
                && !attempt.is_marked
                && attempt.has_pieces_of(link)
                && link.disk.volume() == backup.disk.volume()
        };
        self.chain(backup).ok().filter(|it| it.iter().all(is_sound))
    }

    /// What the next back-up may build on. That is only ever the newest, whose chain no pruning deletes.
    pub fn base(&self) -> Option<&Manifest> {
        let newest = self.backups().next_back()?;
        let is_contested = !self.attempts[&newest.id].is_confirmed
            && self.rivals(newest.id).any(|it| !it.is_unfinished());
        if is_contested || self.next_number() != newest.id.number + 1 {
            return None;
        }

        let chain = self.sound_chain(newest)?;
        let later_bytes: u64 = chain[1..].iter().map(|it| it.stream_bytes).sum();
        let has_room = later_bytes < chain[0].stream_bytes.max(MIN_CHAIN_BYTES);
        (has_room && chain.len() < MAX_CHAIN_LENGTH).then_some(newest)
    }

    /// A volume's newest back-up, if that is sound, and how old it is. A time in the future is not believed.
    pub fn newest_with_age(&self, volume: VolumeKey, now_seconds: u64) -> Option<(&Manifest, u64)> {
        let newest = self.backups().rfind(|it| it.disk.volume() == volume)?;
        self.sound_chain(newest)?;
        let times = [
            newest.disk.taken_at_seconds,
            self.attempts[&newest.id].stored_at_seconds,
        ];
        let age_seconds = times
            .into_iter()
            .find_map(|it| now_seconds.checked_sub(it))?;
        Some((newest, age_seconds))
    }

    /// Anybody can put an object with any number into the bucket. So the count goes on from the last sealed
    /// manifest, and only steps over those that cannot be read.
    pub(crate) fn next_number(&self) -> u64 {
        let mut number = self.manifests().next_back().map_or(0, |it| it.id.number) + 1;
        while self.numbered(number).any(|(_, it)| !it.is_unfinished()) {
            number += 1;
        }
        number
    }

    /// All that is under the name, with what is damaged or unfinished.
    pub fn everything(&self) -> Deletion<'_> {
        Deletion {
            series: self,
            ids: self.attempts.keys().copied().collect(),
        }
    }

    /// These back-ups, but for those that others build on. Release 0.3.0 let a copy of a volume build on the
    /// back-ups of its source.
    pub fn those(&self, is_chosen: impl Fn(&Manifest) -> bool) -> Result<Deletion<'_>> {
        let chosen = self.manifests().filter(|it| is_chosen(it));
        let mut ids = BTreeSet::from_iter(chosen.map(|it| it.id));
        // What a broken chain builds on cannot be told.
        for other in self.backups().filter(|it| !ids.contains(&it.id)) {
            if ids.first().is_some_and(|it| *it < other.id) {
                self.chain(other)?;
            }
        }
        self.spare_ancestors(&mut ids);
        Ok(Deletion { series: self, ids })
    }

    /// Takes out of `doomed` all that the other back-ups build on. Returns whether there were any.
    pub(crate) fn spare_ancestors(&self, doomed: &mut BTreeSet<BackupId>) -> bool {
        let count = doomed.len();
        for backup in self.attempts.values().rev().filter_map(Attempt::backup) {
            if let Some(parent) = backup.parent.filter(|_| !doomed.contains(&backup.id)) {
                doomed.remove(&parent);
            }
        }
        doomed.len() < count
    }
}
