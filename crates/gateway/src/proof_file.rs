//! The file in which the gateway keeps its attachments, so that its next process can claim them too.
//!
//! A restored manager gives an attachment back only for its [`Proof`](stonework_control::Proof). The file is [`HEADING`],
//! the list as a message, and a hash of both that is keyed with the gateway's public key. So a damaged file
//! counts as none, and so does that of a former key or another protocol. The next watch then writes it anew.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{fs, io, thread};

use stonework_control::{Attachment, message, replace_file};
use stonework_map::PublicKey;

const HEADING: &[u8] = b"stonework proofs 1\n";

/// Writes on a thread of its own, so that a slow disk delays no news of a volume.
pub(crate) struct ProofFile {
    /// Those of the last list that went to the thread.
    tags: Vec<[u8; 32]>,
    lists: SyncSender<Vec<Attachment>>,
}

impl ProofFile {
    /// Also returns the attachments that the last process with this key has kept.
    pub fn open(path: PathBuf, key: PublicKey) -> io::Result<(Self, Vec<Attachment>)> {
        let kept = read(&path, key).unwrap_or_default();
        let (lists, queue) = sync_channel::<Vec<Attachment>>(1);
        let write_each = move || {
            let mut has_failed = false;
            while let Ok(list) = queue.recv() {
                let outcome = write(&path, key, &list);
                if !std::mem::replace(&mut has_failed, outcome.is_err())
                    && let Err(error) = outcome
                {
                    let path = path.display();
                    tracing::warn!(%error, "cannot write {path}, so a restart during a restore of the manager could lose attachments");
                }
            }
        };
        (thread::Builder::new().name("proofs".into())).spawn(write_each)?;
        let tags = tags_of(&kept);
        Ok((Self { tags, lists }, kept))
    }

    /// Has the list written soon, if one of its proofs has changed. If the thread is behind, the next call does that.
    pub fn keep(&mut self, list: &[Attachment]) {
        let tags = tags_of(list);
        if tags != self.tags && self.lists.try_send(list.to_vec()).is_ok() {
            self.tags = tags;
        }
    }
}

fn tags_of(list: &[Attachment]) -> Vec<[u8; 32]> {
    list.iter().map(|it| it.proof.tag).collect()
}

fn read(path: &Path, key: PublicKey) -> Option<Vec<Attachment>> {
    let bytes = fs::read(path).ok()?;
    let (body, _) = (bytes.split_last_chunk::<32>())
        .filter(|(body, hash)| blake3::keyed_hash(&key.0, body) == **hash)?;
    message::decode(body.strip_prefix(HEADING)?).ok()
}

/// Only the owner may read the file, since it has the capabilities.
fn write(path: &Path, key: PublicKey, list: &[Attachment]) -> io::Result<()> {
    let mut bytes = [HEADING, &message::encode(&list)].concat();
    bytes.extend(*blake3::keyed_hash(&key.0, &bytes).as_bytes());
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    replace_file(path, &bytes, 0o600)
}
