//! One opening of one volume, as any thread may see it.
//!
//! The volume's holder lives on the thread of one [`Network`](crate::network::Network). Other threads
//! need its size, must know whether it has ended, and may end it. That state is kept here, and each
//! change by another thread is announced in the network's mailbox.
//!
//! **Invariant.** An attachment that has ended stays ended, and keeps the first reason.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, OnceLock, PoisonError, mpsc};
use std::time::{Duration, Instant};

use stonework_control::{self as control, AttachmentId};
use stonework_map::{Access, Credentials, PinId, VolumeId};
use stonework_volume::Error;

use crate::mailbox::{Mailbox, Message};
use crate::mutex::lock;

/// A release only spares the next user a close, so nobody waits long for it.
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// A volume, or one of its snapshots.
pub(crate) type Subject = (VolumeId, Option<PinId>);

/// How far an opening has come. It never goes back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    New,
    /// The first petition after the claim has its verdict.
    Petitioned,
    /// The volume is open.
    Ready,
    /// The holder has been dropped.
    Gone,
}

/// One opening of one volume. Clones end together, and may go to any thread.
#[derive(Clone)]
pub struct Attachment(Arc<Shared>);

struct Shared {
    id: AttachmentId,
    volume: VolumeId,
    snapshot: Option<PinId>,
    name: String,
    access: Access,
    is_standby: AtomicBool,
    is_claimed: AtomicBool,
    mailbox: Mailbox,
    credentials: Mutex<Credentials>,
    /// The last [`news`](control::Attachment::news) that has been acted on.
    news: AtomicU64,
    ended: OnceLock<Error>,
    stage: Mutex<Stage>,
    has_advanced: Condvar,
}

impl Attachment {
    pub(crate) fn new(
        listed: &control::Attachment,
        credentials: Credentials,
        mailbox: Mailbox,
    ) -> Self {
        Self(Arc::new(Shared {
            id: listed.id,
            volume: credentials.volume.id,
            snapshot: listed.snapshot,
            name: listed.name.clone(),
            access: if listed.is_standby {
                Access::Exclusive
            } else {
                listed.access
            },
            is_standby: AtomicBool::new(listed.is_standby),
            is_claimed: AtomicBool::new(false),
            mailbox,
            credentials: Mutex::new(credentials),
            news: AtomicU64::new(listed.news),
            ended: OnceLock::new(),
            stage: Mutex::new(Stage::New),
            has_advanced: Condvar::new(),
        }))
    }

    /// The manager's id for the attachment.
    pub fn id(&self) -> AttachmentId {
        self.0.id
    }

    /// The id of the volume.
    pub fn volume(&self) -> VolumeId {
        self.0.volume
    }

    /// The snapshot, if that is what is open.
    pub fn snapshot(&self) -> Option<PinId> {
        self.0.snapshot
    }

    /// What is open, of which a network has one opening at a time.
    pub(crate) fn subject(&self) -> Subject {
        (self.0.volume, self.0.snapshot)
    }

    /// The size of what is open, as the manager last gave it. A deleted snapshot has none.
    pub fn size_bytes(&self) -> u64 {
        let volume = &lock(&self.0.credentials).volume;
        match self.0.snapshot {
            Some(id) => volume.snapshot(id).map_or(0, |pin| pin.size_bytes),
            None => volume.size_bytes,
        }
    }

    /// The volume's name when it was opened.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// What may be done through it. A standby's is exclusive, since its first change takes the volume over.
    pub fn access(&self) -> Access {
        self.0.access
    }

    /// Whether it has yet to take the volume over.
    pub fn is_standby(&self) -> bool {
        self.0.is_standby.load(Ordering::Relaxed)
    }

    /// Whether a change waits for the takeover, and still has its client. A network's own thread must not call this.
    pub(crate) fn wants_takeover(&self) -> bool {
        let (sender, answer) = mpsc::channel();
        self.post(Message::WantsTakeover(sender));
        answer.recv().unwrap_or(false)
    }

    pub(crate) fn note_takeover(&self) {
        self.0.is_standby.store(false, Ordering::Relaxed);
    }

    /// The newest records that the manager has given.
    pub fn credentials(&self) -> Credentials {
        lock(&self.0.credentials).clone()
    }

    /// Has the credentials refreshed if the manager's list shows that they have changed.
    pub fn follow(&self, listed: &control::Attachment) {
        self.0.mailbox.note_watch();
        if self.is_standby() && !listed.is_standby {
            self.post(Message::TakeOver);
        }
        if self.0.news.swap(listed.news, Ordering::Relaxed) != listed.news {
            self.refresh();
        }
    }

    /// Whether a process that opens this attachment later is sure to stop this one. A write that is taken
    /// before then could be made on top of that process's writes.
    pub fn is_claimed(&self) -> bool {
        self.0.is_claimed.load(Ordering::Relaxed)
    }

    /// The manager has taken this process's claim, or it needs none. The network notes that by itself.
    #[doc(hidden)]
    pub fn note_claim(&self) {
        self.0.is_claimed.store(true, Ordering::Relaxed);
    }

    /// Whether the volume is open, so that requests need not wait for a close.
    pub fn is_ready(&self) -> bool {
        *lock(&self.0.stage) == Stage::Ready && self.ended().is_none()
    }

    /// Ends the attachment for good. Requests in progress and to come fail with the first `reason`
    /// given.
    pub fn end(&self, reason: Error) {
        if self.note_end(reason) {
            self.post(Message::Changed);
        }
    }

    /// Ends the attachment with [`Error::Closed`], and begins to release the volume, so that its next
    /// user needs no close. That is given up unless the manager and the servers answer quickly.
    pub fn close(&self) {
        if self.note_end(Error::Closed) {
            self.post(Message::Close);
        }
    }

    /// Commits what has been acknowledged so far, which leaves less for a release to do. Returns false if that has
    /// not ended in time. A network's own thread must not call this.
    pub fn commit(&self, timeout: Duration) -> bool {
        let (sender, done) = mpsc::channel();
        self.post(Message::Commit(sender));
        done.recv_timeout(timeout) != Err(mpsc::RecvTimeoutError::Timeout)
    }

    /// Waits until the releases of attachments that have just been closed are done or given up. A
    /// network's own thread must not call this.
    pub fn await_releases<'a>(attachments: impl IntoIterator<Item = &'a Self>) {
        let deadline = Instant::now() + 2 * RELEASE_TIMEOUT;
        for attachment in attachments {
            let timeout = deadline.saturating_duration_since(Instant::now());
            attachment.wait_for(Stage::Gone, timeout);
        }
    }

    /// Why the attachment has ended, if it has.
    pub fn ended(&self) -> Option<Error> {
        self.0.ended.get().copied()
    }

    /// Whether both are the same opening.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Has the network ask for the newest credentials, until the manager answers.
    pub(crate) fn refresh(&self) {
        self.post(Message::Stale);
    }

    /// Takes credentials that the caller has fetched. Requests that start later see them.
    pub(crate) fn update(&self, credentials: &Credentials) {
        self.note_credentials(credentials);
        self.post(Message::Changed);
    }

    pub(crate) fn post(&self, message: Message) {
        self.0.mailbox.post(self, message);
    }

    pub(crate) fn note_credentials(&self, credentials: &Credentials) {
        let mut newest = lock(&self.0.credentials);
        if credentials.volume.revision >= newest.volume.revision {
            // Only the first credentials have keys, and the network may not have opened the volume yet.
            let keys = std::mem::take(&mut newest.keys);
            *newest = Credentials {
                keys,
                ..credentials.clone()
            };
        }
    }

    /// Returns whether this is the first reason.
    pub(crate) fn note_end(&self, reason: Error) -> bool {
        self.0.ended.set(reason).is_ok()
    }

    pub(crate) fn advance(&self, reached: Stage) {
        let mut stage = lock(&self.0.stage);
        if *stage < reached {
            *stage = reached;
            self.0.has_advanced.notify_all();
        }
    }

    pub(crate) fn wait_for(&self, awaited: Stage, timeout: Duration) {
        let is_behind = |stage: &mut Stage| *stage < awaited;
        let stage = lock(&self.0.stage);
        let stage = (self.0.has_advanced).wait_timeout_while(stage, timeout, is_behind);
        drop(stage.unwrap_or_else(PoisonError::into_inner));
    }
}
