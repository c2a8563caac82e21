//! Reading a snapshot.
//!
//! A pinned commit never changes, so its reader needs no log, no fence check and no generation, and the
//! volume's users do not notice it. Every block is checked against the pin, so the parts that a deletion
//! frees can only be missed, and never be taken for other bytes.

use stonework_map::PinId;

use crate::committing::commit::Committer;
use crate::petitions::petitioner::Petitioner;
use crate::reading::reader::{difference, load_committed, locate_committed, reply_of, spans_of};
use crate::request::blocks_of;
use crate::{Error, Reply, Request, Resources};

pub struct Snapshot {
    /// Only reads segments and the index.
    committer: Committer,
    id: PinId,
}

impl Snapshot {
    /// `None` if the session's record has no such snapshot.
    pub fn open(manager: &Petitioner, resources: &Resources, id: PinId) -> Option<Self> {
        let mut committer = Committer::new(manager, resources);
        committer.index = committer.index.pinned(id)?;
        manager.session().volume().snapshot(id)?;
        Some(Self { committer, id })
    }

    /// For a range within the snapshot that is not empty. It may never end once the snapshot is [deleted](Self::deleted).
    pub async fn call(&self, request: Request) -> Result<Reply, Error> {
        look_at_commit(&self.committer, &request).await
    }

    /// Ends when a record lacks the snapshot, which a server may tell before the manager.
    pub async fn deleted(&self) {
        let session = self.committer.session();
        let is_deleted = || session.newest().snapshot(self.id).is_none();
        session.changed().until(is_deleted).await;
    }
}

/// The outcome of a request whose range is not empty, as of the commit that the committer's index shows.
pub async fn look_at_commit(committer: &Committer, request: &Request) -> Result<Reply, Error> {
    let (bytes, blocks) = (request.bytes(), blocks_of(&request.bytes()));
    match *request {
        Request::Read { .. } => {
            let (items, rounds) = load_committed(committer, blocks).await?;
            Ok(reply_of(bytes, items, rounds))
        }
        Request::Status { .. } => Ok(spans_of(locate_committed(committer, blocks).await, bytes)),
        Request::Difference {
            since, with_status, ..
        } => difference(committer, bytes, since, with_status).await,
        Request::Write { .. } | Request::Trim { .. } => Err(Error::ReadOnly),
    }
}
