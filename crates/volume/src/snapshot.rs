//! Reading a snapshot.
//!
//! A pinned commit never changes, so its reader needs no log, no fence check and no generation, and the
//! volume's users do not notice it. Every block is checked against the pin, so the parts that a deletion
//! frees can only be missed, and never be taken for other bytes.

use stonework_map::PinId;

use crate::commit::Committer;
use crate::petitioner::Petitioner;
use crate::reader::{difference, load_committed, locate_committed, reply_of, spans_of};
use crate::request::blocks_of;
use crate::{Error, Reply, Request, Resources};

pub struct Snapshot {
    /// Only reads segments and the index.
    committer: Committer,
    id: PinId,
    size_bytes: u64,
}

impl Snapshot {
    /// `None` if the session's record has no such snapshot.
    pub fn open(manager: &Petitioner, resources: &Resources, id: PinId) -> Option<Self> {
        let mut committer = Committer::new(manager, resources);
        committer.index = committer.index.pinned(id)?;
        let size_bytes = manager.session().volume().snapshot(id)?.size_bytes;
        Some(Self {
            committer,
            id,
            size_bytes,
        })
    }

    /// It may never end once the snapshot is [deleted](Self::deleted).
    pub async fn call(&self, request: Request) -> Result<Reply, Error> {
        if let Some(outcome) = request.at_once(self.size_bytes) {
            return outcome;
        }
        let (bytes, blocks) = (request.bytes(), blocks_of(&request.bytes()));
        match request {
            Request::Read { .. } => {
                let (items, rounds) = load_committed(&self.committer, blocks).await?;
                Ok(reply_of(bytes, items, rounds))
            }
            Request::Status { .. } => {
                let extents = locate_committed(&self.committer, blocks).await;
                Ok(spans_of(extents, bytes))
            }
            Request::Difference {
                since, with_status, ..
            } => difference(&self.committer, bytes, since, with_status).await,
            Request::Write { .. } | Request::Trim { .. } => Err(Error::ReadOnly),
        }
    }

    /// Ends when a record lacks the snapshot, which a server may tell before the manager.
    pub async fn deleted(&self) {
        let session = self.committer.session();
        let is_deleted = || session.newest().snapshot(self.id).is_none();
        session.changed().until(is_deleted).await;
    }
}
