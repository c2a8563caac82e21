//! The file in which a server keeps its [`Enrolment`]. If it is missing or damaged, the manager sends
//! another.

use std::path::{Path, PathBuf};

use stonework_control::{Enrolment, replace_file};
use stonework_map::{PublicKey, Signed};

pub(crate) struct EnrolmentFile {
    path: PathBuf,
    enrolment: Option<Signed<Enrolment>>,
}

impl EnrolmentFile {
    pub(crate) fn load(data_dir: &Path, manager: &PublicKey) -> Self {
        let path = data_dir.join("enrolment");
        let bytes = std::fs::read(&path).unwrap_or_default();
        let enrolment = borsh::from_slice::<Signed<Enrolment>>(&bytes).ok();
        let enrolment = enrolment.filter(|it| it.clone().verify(manager).is_ok());
        Self { path, enrolment }
    }

    pub(crate) fn get(&self) -> Option<Signed<Enrolment>> {
        self.enrolment.clone()
    }

    /// The disk may be another now. A restored manager could not send the enrolment again.
    pub(crate) fn save_if_vanished(&mut self) {
        if let Some(enrolment) = self.enrolment.take_if(|_| !self.path.exists()) {
            self.keep(enrolment);
        }
    }

    pub(crate) fn keep(&mut self, enrolment: Signed<Enrolment>) {
        let saved = borsh::to_vec(&enrolment).and_then(|it| replace_file(&self.path, &it, 0o600));
        if let Err(error) = saved {
            tracing::warn!(%error, "cannot write {}", self.path.display());
        }
        self.enrolment = Some(enrolment);
    }
}
