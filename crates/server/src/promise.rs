//! What a server has promised the manager, and the file that keeps it.
//!
//! **Problem.** A manager knows that its state is the newest only from the revisions that servers
//! show it, and relies on their taking no record of an earlier term from anyone else. A power cut
//! must make them forget neither.
//!
//! **Rule.** A report shows only the promise that is on the disk. The file is overwritten in place,
//! so that a full disk does not keep the manager from starting. A power cut can garble the sector
//! that is being written, so the file has two pages, and a write never touches the one with the
//! latest promise. If both are missing or damaged the file counts as empty.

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

const PAGE_BYTES: usize = 4096;

/// A page is a checksum, the number of the write, the promise, and zeros.
fn encode_page(number: u64, promise: &Promise) -> io::Result<Vec<u8>> {
    let mut page = borsh::to_vec(&(0u32, number, promise))?;
    page.resize(PAGE_BYTES, 0);
    let checksum = crc_fast::crc32_iscsi(&page[4..]);
    page[..4].copy_from_slice(&checksum.to_le_bytes());
    Ok(page)
}

fn parse_page(page: &[u8]) -> Option<(u64, Promise)> {
    let (checksum, mut body) = page.split_first_chunk()?;
    let is_intact = crc_fast::crc32_iscsi(body) == u32::from_le_bytes(*checksum);
    is_intact.then(|| BorshDeserialize::deserialize(&mut body).ok())?
}

pub(crate) struct PromiseFile {
    path: PathBuf,
    saved: Promise,
    /// The writes that have succeeded. They take turns between the two pages.
    writes: u64,
    has_failed: bool,
}

impl PromiseFile {
    pub(crate) fn load(data_dir: &Path, manager: &PublicKey) -> Self {
        let path = data_dir.join("revision");
        let is_signed = |proof: &Signed<RevisionProof>| proof.clone().verify(manager).is_ok();

        // A process that was killed may have left a write that is visible but not durable.
        let file = File::open(&path).and_then(|file| file.sync_data().map(|()| file));
        let read = |offset| {
            let mut page = [0; PAGE_BYTES];
            file.as_ref().ok()?.read_exact_at(&mut page, offset).ok()?;
            parse_page(&page)
        };
        let (writes, saved) = [0, PAGE_BYTES as u64]
            .into_iter()
            .filter_map(read)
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
    }

    fn write(&self, promise: &Promise) -> io::Result<()> {
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;

        // The first write takes the space for both pages.
        let is_new = self.writes == 0;
        let mut bytes = encode_page(self.writes + 1, promise)?;
        if is_new {
            bytes.resize(2 * PAGE_BYTES, 0);
        }
        file.write_all_at(&bytes, self.writes % 2 * PAGE_BYTES as u64)?;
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
                is_recovering: false,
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
