//! Keeps guests away from a volume that an import has half written, however that import ends.
//!
//! Before its first write, an import takes a snapshot whose name says that it is unfinished. The manager lets
//! only imports use a volume that has such a snapshot, and a restored manager finds it in the volume's record.
//! The snapshot is also what a failed import rolls back to. Each import takes its own, so that one which has
//! lost the volume cannot delete that of the next.
//!
//! That mark keeps the old data, and the disks may have no room for two images. So `--overwrite` empties the marked
//! volume, takes a second mark, and only then deletes the first. The volume is never without one.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stonework_client::Volume;
use stonework_control::{
    Error, ManagerClient, RefusalKind, SnapshotName, SnapshotState, SnapshotView, VolumeView,
    is_unfinished_import,
};
use stonework_map::{Pin, VolumeId};

use super::attachment::{CopyMonitor, EphemeralAttachment, RESTART_SECONDS};
use crate::volume::{SETTINGS_SECONDS, ask_patiently, await_confirmation, await_fence};

/// A volume that an import may have begun to write.
pub(super) struct Unfinished {
    admin: ManagerClient,
    volume: VolumeId,
    /// The first mark, which has the old data.
    mark: SnapshotName,
    /// The name of the mark that may follow the volume's emptying.
    second_mark: String,
    has_old_data: bool,
}

impl Unfinished {
    /// Returns once the volume is marked for good.
    pub fn begin(
        mut admin: ManagerClient,
        attachment: &EphemeralAttachment,
        (view, volume): (&VolumeView, &Volume),
        monitor: &CopyMonitor,
    ) -> Result<Self> {
        let name = &view.name;
        ensure!(
            volume.credentials().volume.pins.len() < Pin::MAX,
            "an import takes a snapshot, and {name} has {}, which is the most\nhint: delete some first",
            Pin::MAX
        );

        admin.keep_to(view);
        let [mark, second] = SnapshotName::of_unfinished_import(name, attachment.node());
        let snapshot = admin.create_snapshot(&mark).map_err(anyhow::Error::from);
        if let Err(error) = snapshot.and_then(|it| monitor.await_snapshot(&mut admin, &it)) {
            let _ = admin.delete_snapshot(&mark, true);
            return Err(error.context(format!(
                "cannot mark {name} for the import, so it is unchanged"
            )));
        }
        Ok(Self {
            admin,
            volume: view.id,
            mark,
            second_mark: second.snapshot,
            has_old_data: true,
        })
    }

    /// Empties the volume, and gives up its old data to make room for the new.
    pub fn empty(&mut self, volume: &Volume, monitor: &mut CopyMonitor) -> Result<()> {
        let trim = |volume: &Volume, _: &_| Ok(volume.trim(0, volume.size_bytes())?);
        monitor.watch(volume.clone(), None, trim)?;

        let second = match self.admin.create_snapshot(&self.second_mark()) {
            // The first mark does as well, if the disks have room for both images.
            Err(error) if error.refusal().is_some() => return Ok(()),
            second => second?,
        };
        monitor.await_snapshot(&mut self.admin, &second)?;

        self.has_old_data = false;
        let first = self.mark.snapshot.clone();
        monitor
            .await_confirmation(|| self.delete_marks(|marks| marks.retain(|it| it.name == first)))
    }

    /// Call it once all is written. It also deletes the marks of the imports that came before, whose work
    /// this one has replaced. Returns the volume's present name, and a client that keeps to that.
    pub fn finish(mut self, monitor: &CopyMonitor) -> Result<(String, ManagerClient)> {
        let own = self.own_marks();
        let deleted = monitor.await_confirmation(|| {
            self.delete_marks(|marks| {
                let last = marks.iter().rposition(|it| own.contains(&it.name));
                marks.truncate(last.map_or(0, |index| index + 1));
            })
        });
        deleted.with_context(|| {
            format!(
                "the copy is whole, but {0} may still count as unfinished\n\
                 hint: run `stonework snap ls {0}`, and `stonework snap rm` on those called unfinished-import-…",
                self.mark.volume
            )
        })?;
        Ok((self.mark.volume, self.admin))
    }

    /// Detaches the volume of an import that has failed, and gives it its old data back if that was kept. Adds
    /// the outcome to the error.
    pub fn undo(mut self, attachment: EphemeralAttachment, error: anyhow::Error) -> anyhow::Error {
        drop(attachment);
        let is_undone = self.has_old_data && self.roll_back().is_ok();
        let name = &self.mark.volume;
        error.context(match is_undone {
            true => format!("the import failed, and {name} holds what it held before"),
            false => format!(
                "{name} holds only a part of the import, and nobody can use it, unless another command has taken it over\n\
                 hint: import it again, with --overwrite; or run `stonework snap rollback {0}` and `stonework snap rm {0}`",
                match self.has_old_data {
                    true => self.mark.clone(),
                    false => self.second_mark(),
                }
            ),
        })
    }

    /// The manager refuses this while another import has the volume, and after one has finished.
    fn roll_back(&mut self) -> Result<()> {
        ask_patiently(Instant::now(), RESTART_SECONDS, || self.follow_renaming())?;
        let Self { admin, mark, .. } = self;
        let volume = admin.roll_back(&mark.volume, &mark.snapshot)?;
        await_fence(admin, volume, |_| false, SETTINGS_SECONDS)?;
        let own = self.own_marks();
        await_confirmation(SETTINGS_SECONDS, || {
            self.delete_marks(|marks| marks.retain(|it| own.contains(&it.name)))
        })
    }

    /// Deletes those of the volume's marks that `choose` leaves in the list, the newest first. It succeeds once they
    /// are gone for good, since a restore could otherwise bring a mark back after a guest has used the volume.
    fn delete_marks(&mut self, choose: impl Fn(&mut Vec<SnapshotView>)) -> Result<(), Error> {
        self.follow_renaming()?;
        let mut marks = self.admin.list_snapshots(&self.mark.volume)?;
        marks.retain(|it| is_unfinished_import(&it.name));
        choose(&mut marks);
        for mark in marks
            .iter()
            .rev()
            .filter(|it| it.state != SnapshotState::Deleting)
        {
            self.admin.delete_snapshot(&mark.full_name(), true)?;
        }
        marks.first().map_or(Ok(()), |it| {
            Err(it.full_name().unconfirmed_deletion().into())
        })
    }

    fn own_marks(&self) -> [String; 2] {
        [self.mark.snapshot.clone(), self.second_mark.clone()]
    }

    fn second_mark(&self) -> SnapshotName {
        SnapshotName {
            volume: self.mark.volume.clone(),
            snapshot: self.second_mark.clone(),
        }
    }

    /// A volume may be renamed while it is in use, and a copy may take hours.
    fn follow_renaming(&mut self) -> Result<(), Error> {
        use RefusalKind::{NotFound, Overtaken};
        match self.admin.show_volume(&self.mark.volume) {
            Err(error) if matches!(error.refusal(), Some(NotFound | Overtaken)) => {
                let mut volumes = self.admin.list_volumes()?.into_iter();
                let volume = volumes.find(|it| it.id == self.volume).ok_or(error)?;
                self.admin.keep_to(&volume);
                self.mark.volume = volume.name;
                Ok(())
            }
            shown => shown.map(drop),
        }
    }
}
