//! What a server has promised the manager, and the file that keeps it.
//!
//! **Problem.** A manager knows that its state is the newest only from the revisions that servers
//! show it, and relies on their taking no record of an earlier term from anyone else. A power cut
//! must make them forget neither.
//!
//! A store that is stuck for lack of space makes nothing durable until a deleted volume is
//! discarded. But the manager allows that only once a power cut would not undo the deletion. So the
//! promise also holds the deletions that the store has yet to sync.
//!
//! **Rule.** A report shows only the promise that is on the disk. The file is overwritten in place,
//! so that a full disk is no obstacle. A power cut can garble the sector that is being written, so
//! the file has two halves, and a write never touches the one with the latest promise. If both are
//! missing or damaged the file counts as empty.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{HeartbeatReport, ManagerCommands, RevisionProof, SignedRecord};
use stonework_map::{PublicKey, Signed, Volume};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Promise {
    /// The highest that the server has been given.
    proof: Option<Signed<RevisionProof>>,
    /// The manager is recovering. This lasts only as long as the link, since the manager has a server
    /// show its records again on a new one.
    #[borsh(skip)]
    is_recovering: bool,
    deletions: Vec<Signed<Volume>>,
}

impl Promise {
    pub(crate) fn update(&mut self, commands: &ManagerCommands) {
        let proofs = self.proof.iter().chain(&commands.revision_proof);
        self.proof = proofs.max_by_key(|proof| proof.claim().revision).cloned();
        self.is_recovering = commands.is_recovering;
    }

    pub(crate) fn deletions(&self) -> &[Signed<Volume>] {
        &self.deletions
    }

    /// Replaces the deletions with as many of these as the file has room for.
    pub(crate) fn set_deletions<'a>(
        &mut self,
        deletions: impl Iterator<Item = &'a Signed<Volume>>,
    ) {
        let mut bytes = 0;
        let fitting = deletions.take_while(|deletion| {
            bytes += borsh::object_length(deletion).expect("a record is short");
            bytes <= MAX_DELETIONS_BYTES
        });
        self.deletions = fitting.cloned().collect();
    }

    /// A call to the manager has failed, and the next will be on a new link.
    pub(crate) fn handle_failed_call(&mut self) {
        self.is_recovering = false;
    }

    pub(crate) fn ends_with_link(&self) -> bool {
        self.is_recovering
    }

    /// The lowest revision that the member may take from a peer or a client.
    pub(crate) fn relay_floor(&self) -> u64 {
        if self.is_recovering {
            return u64::MAX;
        }
        self.proof.as_ref().map_or(0, |proof| proof.claim().term)
    }
}

const PAGE_BYTES: usize = 4096;
const HALF_BYTES: usize = 32 << 10;
/// What the deletions may take of a half. The rest of a promise is far shorter than a page.
const MAX_DELETIONS_BYTES: usize = HALF_BYTES - PAGE_BYTES;

/// A half has a checksum, a length, the number of the write, the promise, and zeros up to a page.
fn encode_half(number: u64, promise: &Promise) -> io::Result<Vec<u8>> {
    let body = borsh::to_vec(&(number, promise))?;
    let mut half = borsh::to_vec(&(crc_fast::crc32_iscsi(&body), body))?;
    half.resize(half.len().next_multiple_of(PAGE_BYTES), 0);
    assert!(half.len() <= HALF_BYTES, "a write stays in its half");
    Ok(half)
}

/// Reads no more than was written, since an older write may have left an unreadable page beyond.
fn read_half(file: &File, offset: u64) -> Option<(u64, Promise)> {
    let mut head = [0; 8];
    file.read_exact_at(&mut head, offset).ok()?;
    let (checksum, length): (u32, u32) = borsh::from_slice(&head).ok()?;

    let mut body = vec![0; HALF_BYTES.min(length as usize)];
    file.read_exact_at(&mut body, offset + head.len() as u64)
        .ok()?;
    (crc_fast::crc32_iscsi(&body) == checksum).then(|| borsh::from_slice(&body).ok())?
}

pub(crate) struct PromiseFile {
    path: PathBuf,
    saved: Promise,
    /// The writes that have succeeded. They take turns between the two halves.
    writes: u64,
    has_failed: bool,
}

impl PromiseFile {
    pub(crate) fn load(data_dir: &Path, manager: &PublicKey) -> Self {
        let path = data_dir.join("revision");
        let is_signed = |proof: &Signed<RevisionProof>| proof.clone().verify(manager).is_ok();

        // A process that was killed may have left a write that is visible but not durable.
        let file = File::open(&path).and_then(|file| file.sync_data().map(|()| file));
        let (writes, saved) = [0, HALF_BYTES as u64]
            .into_iter()
            .filter_map(|offset| read_half(file.as_ref().ok()?, offset))
            .filter(|(_, promise)| promise.proof.iter().all(is_signed))
            .max_by_key(|(number, _)| *number)
            .unwrap_or_default();
        Self {
            path,
            saved,
            writes,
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
            (self.saved, self.writes) = (Promise::default(), 0);
        }
        if promise != self.saved {
            let written = self.write(&promise);
            match &written {
                Ok(()) => (self.saved, self.writes) = (promise, self.writes + 1),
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
        let deletions = self.saved.deletions.iter().map(Signed::claim);
        report.saved_deletions = deletions.map(|it| (it.id, it.revision)).collect();
    }

    fn write(&self, promise: &Promise) -> io::Result<()> {
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;

        // The first write takes the space for both halves.
        let is_new = self.writes == 0;
        let mut bytes = encode_half(self.writes + 1, promise)?;
        if is_new {
            bytes.resize(2 * HALF_BYTES, 0);
        }
        file.write_all_at(&bytes, self.writes % 2 * HALF_BYTES as u64)?;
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
            ..Promise::default()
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

    /// L27: each write in turn is cut short, and leaves noise in every sector that it has changed.
    #[test]
    fn a_write_that_a_power_cut_garbles_leaves_the_promise_that_was_shown() {
        let directory = tempfile::tempdir().unwrap();
        let manager = NodeKey::from_seed([1; 32]);
        let load = || PromiseFile::load(directory.path(), &manager.public());
        let keep = |term| {
            let proof = RevisionProof {
                revision: term,
                term,
            };
            let promise = Promise {
                proof: Some(Signed::new(proof, &manager)),
                ..Promise::default()
            };
            load().keep_and_show_in(promise, &mut HeartbeatReport::default());
            std::fs::read(load().path).unwrap()
        };

        for term in 1..5 {
            keep(term);
            for _ in 0..2 {
                let before = std::fs::read(load().path).unwrap();
                let mut after = keep(term + 1);
                assert_eq!(after.len(), before.len(), "a write needs no space");
                let sectors = after.chunks_mut(512).zip(before.chunks(512));
                sectors
                    .filter(|(new, old)| new != old)
                    .for_each(|(new, _)| new.fill(0x5a));
                std::fs::write(load().path, after).unwrap();
                assert_eq!(load().saved().relay_floor(), term);
            }
        }
    }
}
