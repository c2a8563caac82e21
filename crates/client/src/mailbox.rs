//! How other threads reach a [`Network`](crate::network::Network).

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::Instant;

use stonework_control as control;
use stonework_map::{Credentials, Declined};
use stonework_task::PetitionId;

use crate::attachment::Attachment;
use crate::mutex::lock;

/// What has become of an attachment.
pub(crate) enum Message {
    Open,
    /// It has ended, or has new credentials.
    Changed,
    /// The manager has news of it.
    Stale,
    /// The manager lists a standby as the holder.
    TakeOver,
    /// The sender is to hear whether a standby still wants to take over.
    WantsTakeover(Sender<bool>),
    /// Its holder is to commit, and the sender is then dropped.
    Commit(Sender<()>),
    /// It is to be released.
    Close,
    /// The outcome of one of the holder's petitions, or else of the network's own refresh.
    Verdict(Option<PetitionId>, Box<Result<Credentials, Declined>>),
}

/// A network's address. The numbers of attachments and of their petitions bound its queue.
#[derive(Clone)]
pub struct Mailbox {
    messages: Sender<(Attachment, Message)>,
    waker: Waker,
    /// When the watch last had an answer. That is no reason for a turn, so it is no message.
    watched_at: Arc<Mutex<Option<Instant>>>,
}

impl Mailbox {
    pub(crate) fn new(waker: Waker) -> (Self, Receiver<(Attachment, Message)>) {
        let (messages, inbox) = mpsc::channel();
        let mailbox = Self {
            messages,
            waker,
            watched_at: Arc::default(),
        };
        (mailbox, inbox)
    }

    pub(crate) fn note_watch(&self) {
        *lock(&self.watched_at) = Some(Instant::now());
    }

    pub(crate) fn take_watch(&self) -> Option<Instant> {
        lock(&self.watched_at).take()
    }

    /// Has the network open a volume, in place of any earlier opening there. That deposes the
    /// volume's holder. Requests may be started at once, and wait until the volume is ready.
    pub fn open(&self, listed: &control::Attachment, credentials: Credentials) -> Attachment {
        let attachment = Attachment::new(listed, credentials, self.clone());
        self.post(&attachment, Message::Open);
        attachment
    }

    /// A message for a network that is gone is dropped.
    pub(crate) fn post(&self, attachment: &Attachment, message: Message) {
        if self.messages.send((attachment.clone(), message)).is_ok() {
            self.waker.wake_by_ref();
        }
    }
}
