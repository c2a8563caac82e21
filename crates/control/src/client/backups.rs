//! An admin's calls about volumes' back-ups.

use stonework_map::VolumeId;

use super::{Error, ManagerClient, all_pages, reply};
use crate::message::{BadMessage, Reply};
use crate::{BackupNews, BackupRequest, BackupView, RefusalKind};

/// For admins: back-ups.
impl ManagerClient {
    /// The volumes whose back-ups the manager has heard of, by id.
    pub fn list_backups(&mut self, only_requested: bool) -> Result<Vec<BackupView>, Error> {
        all_pages(|last: Option<&BackupView>| {
            let request = BackupRequest::List {
                after: last.map(|it| it.id),
                only_requested,
            };
            reply!(self.admin(request.into()), Backups)
        })
    }

    /// What the manager has heard of one volume's back-ups.
    pub fn show_backups(&mut self, volume: &str) -> Result<BackupView, Error> {
        let volume = volume.into();
        let views: Result<Vec<_>, Error> =
            reply!(self.admin(BackupRequest::Show { volume }.into()), Backups);
        views?.pop().ok_or(Error::Message(BadMessage::Malformed))
    }

    /// The same for a volume in the trash, if it is there. A manager of release 0.3.0 does not tell.
    pub fn show_trashed_backups(&mut self, id: VolumeId) -> Result<Option<BackupView>, Error> {
        let Some(trashed) = self.show_trashed(id)? else {
            return Ok(None);
        };
        match self.show_backups(&format!("{}={id}", trashed.name)) {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => Ok(None),
            shown => shown.map(Some),
        }
    }

    /// It does nothing if the volume has been deleted.
    pub fn note_backup(&mut self, volume: VolumeId, news: BackupNews) -> Result<(), Error> {
        self.admin(BackupRequest::Note { volume, news }.into())
            .map(drop)
    }
}
