//! The file in which a server keeps the cluster's last [`Switch`] of format.
//!
//! The new format is used only once every server has shown the manager this file. So no restored manager
//! can forget the switch, and no node that knows only the old format can find a quorum.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use stonework_control::{FIRST_FORMAT, FORMATS, ManagerClient, Switch, replace_file};
use stonework_map::{PublicKey, Signed};

use crate::Error;

pub(crate) struct SwitchFile {
    path: PathBuf,
    saved: Option<Signed<Switch>>,
    floor: FormatFloor,
}

/// The oldest format in which the server serves a request.
#[derive(Clone)]
pub(crate) struct FormatFloor(Arc<AtomicU8>);

impl FormatFloor {
    /// Whether the frame is in a format that the cluster has left.
    pub(crate) fn excludes(&self, frame: &[u8]) -> bool {
        let left = FORMATS.oldest..self.0.load(Ordering::Acquire);
        frame.first().is_some_and(|format| left.contains(format))
    }
}

impl SwitchFile {
    /// If the file is missing or damaged, the manager sends the switch again before it admits the server.
    pub(crate) fn load(data_dir: &Path, manager: &PublicKey) -> Result<Self, Error> {
        let path = data_dir.join("switch");
        let bytes = std::fs::read(&path).unwrap_or_default();
        let saved = borsh::from_slice::<Signed<Switch>>(&bytes).ok();
        let saved = saved.filter(|it| it.clone().verify(manager).is_ok());

        let format = saved.as_ref().map_or(FIRST_FORMAT, |it| it.claim().format);
        if format > FORMATS.newest {
            let path = data_dir.into();
            return Err(Error::LaterFormat { path, format });
        }
        let floor = FormatFloor(Arc::new(format.into()));
        Ok(Self { path, saved, floor })
    }

    pub(crate) fn floor(&self) -> FormatFloor {
        self.floor.clone()
    }

    /// The disk may be another now. If the write fails, the switch is news again.
    pub(crate) fn save_if_vanished(&mut self) {
        if let Some(switch) = self.saved.take_if(|_| !self.path.exists()) {
            self.save(switch);
        }
    }

    fn save(&mut self, switch: Signed<Switch>) {
        match borsh::to_vec(&switch).and_then(|it| replace_file(&self.path, &it, 0o600)) {
            Ok(()) => {
                tracing::info!("the cluster switches to format {}", switch.claim().format);
                self.saved = Some(switch);
            }
            Err(error) => tracing::warn!(%error, "cannot write {}", self.path.display()),
        }
    }

    /// Keeps a switch that the manager has told of, and shows the one that is on the disk. A write that fails
    /// is tried again at the next call.
    pub(crate) fn exchange_with(&mut self, manager: &mut ManagerClient) {
        let saved = self.saved.as_ref().map(|it| it.claim().format);
        let heard = manager.heard_switch();
        let news = heard.filter(|it| Some(it.claim().format) > saved);
        if let Some(switch) = news.and_then(|it| it.clone().verify(&manager.manager_key()).ok()) {
            self.floor.0.store(switch.format, Ordering::Release);
            self.save(switch.signed().clone());
        }
        manager.show_switch(self.saved.clone());
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::NodeKey;

    use super::*;

    #[test]
    fn a_disk_that_was_switched_to_a_later_format_is_refused_but_only_on_the_managers_word() {
        let directory = tempfile::tempdir().unwrap();
        let manager = NodeKey::from_seed([1; 32]);
        let format = FORMATS.newest + 1;
        let load = |signer: &NodeKey| {
            let bytes = borsh::to_vec(&Signed::new(Switch { format }, signer)).unwrap();
            std::fs::write(directory.path().join("switch"), bytes).unwrap();
            SwitchFile::load(directory.path(), &manager.public())
        };
        assert!(matches!(load(&manager), Err(Error::LaterFormat { .. })));
        assert!(load(&NodeKey::from_seed([2; 32])).is_ok());
    }

    #[test]
    fn a_disk_that_is_replaced_under_the_server_gets_the_switch() {
        let (directory, manager) = (tempfile::tempdir().unwrap(), NodeKey::from_seed([1; 32]));
        let load = || SwitchFile::load(directory.path(), &manager.public()).unwrap();
        let (mut file, format) = (load(), FORMATS.newest);
        file.save(Signed::new(Switch { format }, &manager));
        std::fs::remove_file(&file.path).unwrap();

        file.save_if_vanished();
        assert!(load().saved.is_some());
    }
}
