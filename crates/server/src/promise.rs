//! What a server has promised the manager, and the file that keeps it.
//!
//! **Problem.** A manager knows that its state is the newest only from the revisions that servers
//! show it, and relies on their taking no record of an earlier term from anyone else. A power cut
//! must make them forget neither.
//!
//! **Rule.** A report shows only the promise that is on the disk. The file is overwritten in place,
//! within one sector, so that a full disk does not keep the manager from starting. If it is missing
//! or damaged it counts as empty.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{HeartbeatReport, ManagerCommands, RevisionProof, SignedRecord};
use stonework_map::{PublicKey, Signed};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Promise {
    /// The highest that the server has been given.
    proof: Option<Signed<RevisionProof>>,
    /// The last manager that answered was recovering.
    is_recovering: bool,
}

impl Promise {
    pub(crate) fn update(&mut self, commands: &ManagerCommands) {
        let proofs = self.proof.iter().chain(&commands.revision_proof);
        self.proof = proofs.max_by_key(|proof| proof.claim().revision).cloned();
        self.is_recovering = commands.is_recovering;
    }

    /// The lowest revision that the member may take from a peer or a client.
    pub(crate) fn relay_floor(&self) -> u64 {
        if self.is_recovering {
            return u64::MAX;
        }
        self.proof.as_ref().map_or(0, |proof| proof.claim().term)
    }
}

pub(crate) struct PromiseFile {
    path: PathBuf,
    saved: Promise,
    has_failed: bool,
}

impl PromiseFile {
    pub(crate) fn load(data_dir: &Path, manager: &PublicKey) -> Self {
        let path = data_dir.join("revision");
        let is_signed = |proof: &Signed<RevisionProof>| proof.clone().verify(manager).is_ok();
        let saved = std::fs::read(&path)
            .ok()
            .and_then(|bytes| Promise::deserialize(&mut &bytes[..]).ok())
            .filter(|promise| promise.proof.iter().all(is_signed))
            .unwrap_or_default();
        Self {
            path,
            saved,
            has_failed: false,
        }
    }

    pub(crate) fn saved(&self) -> &Promise {
        &self.saved
    }

    /// Saves the promise under which the report was made, and shows it there. If that fails, the
    /// report shows the last one that was saved, and no page of records.
    pub(crate) fn keep_and_show_in(&mut self, promise: Promise, report: &mut HeartbeatReport) {
        // The directory may have been emptied.
        if !self.path.exists() {
            self.saved = Promise::default();
        }
        if promise != self.saved {
            let written = self.write(&promise);
            match &written {
                Ok(()) => self.saved = promise,
                Err(error) => {
                    if !self.has_failed {
                        tracing::warn!(%error, "cannot write {}", self.path.display());
                    }
                    report.record_page = None;
                }
            }
            self.has_failed = written.is_err();
        }
        let proof = self.saved.proof.clone().map(SignedRecord::RevisionProof);
        report.newest.splice(..0, proof);
    }

    fn write(&self, promise: &Promise) -> io::Result<()> {
        let is_new = !self.path.exists();
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;
        file.write_all_at(&borsh::to_vec(promise)?, 0)?;
        file.sync_data()?;
        match self.path.parent() {
            Some(directory) if is_new => File::open(directory)?.sync_all(),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::NodeKey;

    use super::*;

    #[test]
    fn a_report_shows_only_a_promise_that_outlives_the_process() {
        let directory = tempfile::tempdir().unwrap();
        let manager = NodeKey::from_seed([1; 32]);
        let promise = Promise {
            proof: Some(Signed::new(
                RevisionProof {
                    revision: 9,
                    term: 7,
                },
                &manager,
            )),
            is_recovering: false,
        };
        let shown = |path: &Path| {
            let mut report = HeartbeatReport::default();
            PromiseFile::load(path, &manager.public())
                .keep_and_show_in(promise.clone(), &mut report);
            report.newest.len()
        };

        assert_eq!(shown(&directory.path().join("missing")), 0);
        assert_eq!(shown(directory.path()), 1);
        let restarted = PromiseFile::load(directory.path(), &manager.public());
        assert_eq!(restarted.saved().relay_floor(), 7);
    }
}
