//! What the manager has been told of each volume's back-ups. The bucket is the authority, and a manager that
//! has lost these notes only causes one more back-up.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{BackupNews, LastBackup};
use stonework_map::{PinId, VolumeId};

use super::Registry;

const MAX_FAILURE_CHARS: usize = 400;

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
    /// A back-up may take as long as the time between two.
    pub(crate) fn is_overdue(&self, now_seconds: u64) -> bool {
        self.schedule.is_some_and(|(every_seconds, since)| {
            let since = since.max(self.last.map_or(0, |it| it.taken_at_seconds));
            now_seconds.saturating_sub(since) > every_seconds.saturating_mul(2)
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
