//! What an attachment adds to its [`Handle`]: a standby's changes wait until it has taken the volume over.
//!
//! That wait can outlast the change's client, whose guest may have gone on at the old host since. So a takeover is
//! wanted only while a change that waits for it passes its [gate](Progress::set_gate), and the change must pass that
//! again once the old host has been fenced.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use stonework_map::{Access, NodeKey};
use stonework_task::{Signal, first};
use stonework_volume::{Error, Handle, Progress, Reply, Request, Resources, Role, Tuning};

use crate::attachment::Attachment;

/// One attachment, on the thread of its network.
pub(crate) struct Opening {
    pub handle: Handle,
    access: Access,
    is_standby: Cell<bool>,
    /// The changes that wait for the takeover.
    waiting: RefCell<Vec<Progress>>,
    changed: Signal,
}

impl Opening {
    pub fn start(resources: &Resources, key: Arc<NodeKey>, attachment: &Attachment) -> Rc<Self> {
        let (access, is_standby) = (attachment.access(), attachment.is_standby());
        let role = match access {
            _ if is_standby => Role::Standby,
            _ if let Some(id) = attachment.snapshot() => Role::Snapshot(id),
            Access::ReadOnly => Role::Reader,
            Access::Exclusive => Role::Holder,
            Access::Shared => Role::Sharer,
        };
        let credentials = attachment.credentials();
        let handle = Handle::start(resources, Tuning::default(), key, role, credentials);
        Rc::new(Self {
            handle,
            access,
            is_standby: Cell::new(is_standby),
            waiting: RefCell::default(),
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

    /// Notes a change that waits for the takeover, and says whether it is the only one.
    pub fn want_takeover(&self, change: &Progress) -> bool {
        let is_first = !self.wants_takeover();
        self.waiting.borrow_mut().push(change.clone());
        is_first
    }

    /// Whether a change that waits for the takeover still has its client.
    pub fn wants_takeover(&self) -> bool {
        let mut waiting = self.waiting.borrow_mut();
        while waiting.pop_if(|it| it.pass_gate().is_err()).is_some() {}
        !waiting.is_empty()
    }

    /// The manager has made the standby the holder, and the handle has the credentials that say so.
    pub fn handle_takeover(&self) {
        if self.is_standby.replace(false) {
            self.waiting.take();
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
        if self.needs_takeover(&request) {
            let has_taken_over = async {
                self.changed.until(|| !self.is_standby.get()).await;
                self.handle.ready().await
            };
            let wait = first(async { Err(self.handle.ended().await) }, has_taken_over);
            progress.unless_abandoned(wait).await?;
        }
        // A sharer asks later, right before it stores.
        if self.access == Access::Exclusive {
            progress.pass_gate()?;
        }
        self.handle.attempt(request, progress).await
    }
}
