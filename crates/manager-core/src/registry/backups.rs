//! What the manager has been told of each volume's back-ups. The bucket is the authority, and a manager that
//! has lost these notes is told again.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{BackupNews, LastBackup, is_backup_snapshot_name};
use stonework_map::{PinId, VolumeId};

use super::Registry;
use crate::destruction::{Proof, destroy};

const MAX_FAILURE_CHARS: usize = 400;

/// A clock that is set right by so little, or a new leader's, makes no volume overdue.
const MAX_STEP_BACK_SECONDS: u64 = 60;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackupNotes {
    /// The time between scheduled back-ups, and since when that has held.
    pub(crate) schedule: Option<(u64, u64)>,
    pub(crate) last: Option<LastBackup>,
    /// A back-up is wanted of a later snapshot than this.
    pub(crate) wanted_after: Option<PinId>,
    pub(crate) failure: Option<String>,
}

impl BackupNotes {
    /// A back-up may take as long as the time between two. A time in the future is from a wrong clock, and must
    /// not keep a volume from being overdue.
    pub(crate) fn is_overdue(&self, now_seconds: u64) -> bool {
        self.schedule.is_some_and(|(every_seconds, since)| {
            let times = [since, self.last.map_or(0, |it| it.taken_at_seconds)].into_iter();
            let latest = times
                .filter(|it| *it <= now_seconds + MAX_STEP_BACK_SECONDS)
                .max();
            now_seconds.saturating_sub(latest.unwrap_or(0)) > every_seconds.saturating_mul(2)
        })
    }
}

impl Registry {
    pub(crate) fn want_backup(&mut self, volume: VolumeId) {
        let newest = PinId(self.meta.last_number);
        self.edit_backup_notes(volume, |it| it.wanted_after = Some(newest));
    }

    pub(crate) fn note_backup(&mut self, volume: VolumeId, news: BackupNews, now_seconds: u64) {
        self.edit_backup_notes(volume, |notes| match news {
            BackupNews::Scheduled(every) => notes.schedule = every.map(|it| (it, now_seconds)),
            BackupNews::Done(snapshot, last) => {
                notes.wanted_after.take_if(|it| snapshot > *it);
                (notes.last, notes.failure) = (Some(last), None);
            }
            BackupNews::Failed(why) => {
                let shown = why.chars().filter(|it| !it.is_control());
                notes.failure = Some(shown.take(MAX_FAILURE_CHARS).collect());
            }
        });
    }

    /// A back-up's snapshot from before a flattening would keep all that the clone had inherited, which may be
    /// plain, until the next back-up. Nobody has chosen that, so the next back-up is full instead.
    pub(super) fn delete_inheriting_backup_snapshots(&mut self, volume: VolumeId) {
        let entry = &self.volumes[&volume];
        if entry.record.view.inherits
            || entry.is_deleted
            || entry.needs_relearning
            || !self.is_current()
        {
            return;
        }
        let inheriting = (entry.record.snapshots())
            .filter(|it| it.view.inherits && is_backup_snapshot_name(&it.name))
            .filter(|it| !entry.deleted_snapshots.contains(&it.id));
        for id in Vec::from_iter(inheriting.map(|it| it.id)) {
            destroy(self, Proof::VolumeIsFlat(volume, id));
        }
    }

    fn edit_backup_notes(&mut self, volume: VolumeId, edit: impl FnOnce(&mut BackupNotes)) {
        if self.volumes.get(&volume).is_some_and(|it| !it.is_deleted) {
            let mut notes = self.backups.get(&volume).cloned().unwrap_or_default();
            edit(&mut notes);
            self.state.backups.insert(volume, notes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_was_ahead_once_keeps_no_volume_from_being_overdue() {
        let notes = |since, taken_at_seconds| BackupNotes {
            schedule: Some((100, since)),
            last: Some(LastBackup {
                number: 1,
                taken_at_seconds,
            }),
            ..BackupNotes::default()
        };
        assert!(!notes(0, 1000).is_overdue(990) && !notes(9000, 1000).is_overdue(1200));
        for (since, taken) in [(1000, 9000), (9000, 1000), (9000, 9000)] {
            assert!(notes(since, taken).is_overdue(1201));
        }
    }

    #[test]
    fn the_stored_bytes_are_pinned() {
        let notes = BackupNotes {
            schedule: Some((1, 2)),
            last: Some(LastBackup {
                number: 3,
                taken_at_seconds: 4,
            }),
            wanted_after: Some(PinId(5)),
            failure: Some("a".into()),
        };
        let plain = (Some([1u64, 2]), Some([3u64, 4]), Some(5u64), Some("a"));
        assert_eq!(
            borsh::to_vec(&notes).unwrap(),
            borsh::to_vec(&plain).unwrap()
        );
    }
}
