//! Keeps guests away from a volume that an import has half written, however that import ends.
//!
//! Before it changes anything, an import takes a snapshot whose name says that it is unfinished. The manager lets
//! only imports use a volume that has such a snapshot, and a restored manager finds it in the volume's record.
//! The snapshot is also what a failed import rolls back to. Each import takes its own, so that one which has
//! lost the volume cannot delete that of the next.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stonework_client::Volume;
use stonework_control::{
    Error, ManagerClient, RefusalKind, SnapshotName, SnapshotState, VolumeView,
    is_unfinished_import,
};
use stonework_map::{Pin, VolumeId};

use super::attachment::{CopyMonitor, EphemeralAttachment, RESTART_SECONDS};
use crate::volume::{SETTINGS_SECONDS, ask_patiently, await_confirmation, await_fence};

/// A volume that an import may have begun to write.
pub(super) struct Unfinished {
    admin: ManagerClient,
    volume: VolumeId,
    mark: SnapshotName,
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
        let mark = SnapshotName::of_unfinished_import(name, attachment.node());
        let snapshot = admin.create_snapshot(&mark).map_err(anyhow::Error::from);
        if let Err(error) = snapshot.and_then(|it| monitor.await_snapshot(&mut admin, &it)) {
            let _ = admin.delete_snapshot(&mark, true);
            return Err(error.context(format!(
                "the import failed, and {name} holds what it held before"
            )));
        }
        let volume = view.id;
        Ok(Self {
            admin,
            volume,
            mark,
        })
    }

    /// Call it once all is written. It also deletes the marks of the imports that came before, whose work
    /// this one has replaced. Returns the volume's present name, and a client that keeps to that.
    pub fn finish(mut self, monitor: &CopyMonitor) -> Result<(String, ManagerClient)> {
        let deleted = monitor.await_confirmation(|| {
            self.follow_renaming()?;
            let mut marks = self.admin.list_snapshots(&self.mark.volume)?;
            marks.retain(|it| is_unfinished_import(&it.name));
            let own = marks.iter().position(|it| it.name == self.mark.snapshot);
            marks.truncate(own.map_or(0, |index| index + 1));
            for mark in marks
                .iter()
                .filter(|it| it.state != SnapshotState::Deleting)
            {
                self.admin.delete_snapshot(&mark.full_name(), true)?;
            }
            // A restore could otherwise bring a mark back, after a guest has used the volume.
            marks.first().map_or(Ok(()), |it| {
                Err(it.full_name().unconfirmed_deletion().into())
            })
        });
        deleted.with_context(|| {
            format!(
                "the copy is whole, but {} may still count as unfinished\n\
                 hint: run `stonework snap rm {}`",
                self.mark.volume, self.mark
            )
        })?;
        Ok((self.mark.volume, self.admin))
    }

    /// Detaches the volume of an import that has failed, and gives it its old data back. Adds the outcome
    /// to the error.
    pub fn undo(mut self, attachment: EphemeralAttachment, error: anyhow::Error) -> anyhow::Error {
        drop(attachment);
        let is_undone = self.roll_back().is_ok();
        let name = &self.mark.volume;
        error.context(match is_undone {
            true => format!("the import failed, and {name} holds what it held before"),
            false => format!(
                "{name} holds only a part of the import, and nobody can use it, unless another command has taken it over\n\
                 hint: import it again, with --overwrite; or run `stonework snap rollback {0}` and `stonework snap rm {0}`",
                self.mark
            ),
        })
    }

    /// The manager refuses this while another import has the volume, and after one has finished.
    fn roll_back(&mut self) -> Result<()> {
        ask_patiently(Instant::now(), RESTART_SECONDS, || self.follow_renaming())?;
        let Self { admin, mark, .. } = self;
        let volume = admin.roll_back(&mark.volume, &mark.snapshot)?;
        await_fence(admin, volume, |_| false, SETTINGS_SECONDS)?;
        admin.delete_snapshot(mark, true)?;
        await_confirmation(SETTINGS_SECONDS, || admin.check_snapshot_deletion(mark))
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
