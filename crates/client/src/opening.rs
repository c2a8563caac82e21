//! What an attachment's kind adds to its [`Handle`], which treats all writers alike.
//!
//! - A standby's changes wait until it has taken the volume over.
//! - An exclusive writer takes any bytes, even while readers keep the volume shared.
//! - A sharer writes whole sectors, even while it is alone.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use stonework_map::{Access, NodeKey, SECTOR_BYTES};
use stonework_task::{Signal, first};
use stonework_volume::{Error, Handle, Progress, Reply, Request, Resources, Role, Tuning};

use crate::attachment::Attachment;

const SECTOR: u64 = SECTOR_BYTES as u64;

/// One attachment, on the thread of its network.
pub(crate) struct Opening {
    pub handle: Handle,
    access: Access,
    is_standby: Cell<bool>,
    /// The changes that the handle has, apart from those of a patch.
    changes: Cell<usize>,
    /// Whether a part of a sector is being rewritten, which no other change may overlap.
    is_patching: Cell<bool>,
    changed: Signal,
}

impl Opening {
    pub fn start(resources: &Resources, key: Arc<NodeKey>, attachment: &Attachment) -> Rc<Self> {
        let (access, is_standby) = (attachment.access(), attachment.is_standby());
        let role = match access {
            _ if is_standby => Role::Standby,
            _ if let Some(id) = attachment.snapshot() => Role::Snapshot(id),
            Access::ReadOnly => Role::Reader,
            Access::Exclusive | Access::Shared => Role::Writer,
        };
        let credentials = attachment.credentials();
        let handle = Handle::start(resources, Tuning::default(), key, role, credentials);
        if access == Access::Exclusive {
            handle.set_exclusive();
        }
        Rc::new(Self {
            handle,
            access,
            is_standby: Cell::new(is_standby),
            changes: Cell::new(0),
            is_patching: Cell::new(false),
            changed: Signal::default(),
        })
    }

    /// The outcome of a request that has nothing to do, and so must cost no rate and no takeover.
    pub fn at_once(&self, request: &Request) -> Option<Result<Reply, Error>> {
        if request.is_change() && !self.access.may_write() {
            return Some(Err(Error::ReadOnly));
        }
        self.handle.at_once(request)
    }

    /// Whether this request cannot begin before a takeover.
    pub fn needs_takeover(&self, request: &Request) -> bool {
        self.is_standby.get() && request.is_change()
    }

    /// The manager has made the standby the holder, and the handle has the credentials that say so.
    pub fn handle_takeover(&self) {
        if self.is_standby.replace(false) {
            self.handle.take_over();
            self.changed.notify();
        }
    }

    /// Does what earlier attempts have left of a request.
    pub async fn attempt(&self, request: Request, progress: Progress) -> Result<Reply, Error> {
        let Some(rest) = progress.rest_of(&request) else {
            return self.call(request, progress).await;
        };
        for write in rest {
            Box::pin(self.call(write, progress.clone())).await?;
        }
        Ok(Reply::Done)
    }

    async fn call(&self, request: Request, progress: Progress) -> Result<Reply, Error> {
        if !request.is_change() {
            return self.handle.attempt(request, progress).await;
        }

        let Range { start, end } = request.bytes();
        let is_aligned = (start | end).is_multiple_of(SECTOR) || start == end;
        if self.access == Access::Shared && !is_aligned {
            let block_bytes = SECTOR as u32;
            return Err(Error::PartialBlock { block_bytes });
        }
        let again = (!is_aligned).then(|| request.clone());

        self.until(|| self.may_change()).await?;
        self.changes.update(|count| count + 1);
        let outcome = self.handle.attempt(request, progress.clone()).await;
        self.changes.update(|count| count - 1);
        if self.is_patching.get() {
            self.changed.notify();
        }

        match (outcome, again) {
            (Err(Error::PartialBlock { .. }), Some(request)) => {
                self.until(|| self.may_change()).await?;
                self.is_patching.set(true);
                let outcome = Box::pin(self.patch(request, progress)).await;
                self.is_patching.set(false);
                self.changed.notify();
                outcome
            }
            (outcome, _) => outcome,
        }
    }

    fn may_change(&self) -> bool {
        !(self.is_standby.get() || self.is_patching.get())
    }

    /// Makes a change with whole sectors, by reading those at its edges.
    async fn patch(&self, request: Request, progress: Progress) -> Result<Reply, Error> {
        self.until(|| self.changes.get() == 0).await?;
        let Range { start, end } = request.bytes();
        if let Request::Write { data, .. } = request {
            return self.rewrite(start, &data, progress).await;
        }

        let offset = start.next_multiple_of(SECTOR).min(end);
        let mut trimmed = offset..offset + (end - offset) / SECTOR * SECTOR;

        // A write would fill a hole, which no trim does, so only an edge with data gets one. A block must
        // change all at once, so that write covers all that the request has of the edge's block.
        let block_bytes = u64::from(self.handle.credentials().volume.block_bytes);
        let mut written = Vec::new();
        for edge in [start..trimmed.start, trimmed.end..end] {
            if self.read(edge.clone()).await?.iter().any(|&byte| byte != 0) {
                let block = edge.start / block_bytes * block_bytes;
                written.push(block.max(start)..(block + block_bytes).min(end));
                match block <= start {
                    true => trimmed.start = block + block_bytes,
                    false => trimmed.end = block,
                }
            }
        }
        written.dedup();

        if !trimmed.is_empty() {
            let (offset, length) = (trimmed.start, trimmed.end - trimmed.start);
            let trim = Request::Trim { offset, length };
            self.handle.attempt(trim, progress.clone()).await?;
        }
        for Range { start, end } in written {
            let zeros = vec![0; (end - start) as usize];
            self.rewrite(start, &zeros, progress.clone()).await?;
        }
        Ok(Reply::Done)
    }

    async fn rewrite(&self, start: u64, data: &[u8], progress: Progress) -> Result<Reply, Error> {
        let (offset, end) = (start / SECTOR * SECTOR, start + data.len() as u64);
        let before = self.read(offset..start).await?;
        let after = self.read(end..end.next_multiple_of(SECTOR)).await?;
        let data = [&before, data, &after].concat().into();
        self.handle
            .attempt(Request::Write { offset, data }, progress)
            .await
    }

    async fn read(&self, bytes: Range<u64>) -> Result<Bytes, Error> {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        match self.handle.call(Request::Read { offset, length }).await? {
            Reply::Read { data, .. } => Ok(data.into_bytes()),
            other => unreachable!("a read was answered with {other:?}"),
        }
    }

    /// Waits for the condition, unless the handle ends first.
    async fn until(&self, condition: impl Fn() -> bool) -> Result<(), Error> {
        while !condition() {
            let changed = async {
                self.changed.next().await;
                Ok(())
            };
            first(async { Err(self.handle.ended().await) }, changed).await?;
        }
        Ok(())
    }
}
