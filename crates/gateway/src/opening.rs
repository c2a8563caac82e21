//! Carries a holder's NBD connections over a fence that is not a takeover.
//!
//! **Problem.** The steward may fence a correct holder, which keeps its attachment and opens it
//! again. A client that does not reconnect would lose its disk if the gateway hung up. But to the
//! servers, a takeover looks just the same, and no request may be repeated after that.
//!
//! **Rule.** A holder that is fenced is *suspended*, and its requests wait. It is resumed only by an
//! opening of the same attachment, two generations later, which the watcher makes after the manager
//! has said that the attachment has no holder. That took the one generation in between, and every
//! holder takes one, so nobody else has held the volume. In any other case the opening ends.
//!
//! **Invariant.** An opening that has ended stays ended.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use stonework_client::disk::{Attachment, Error};
use stonework_map::Access;

/// The manager keeps a holder out for 30 s at most. A gateway that has heard nothing from it by now
/// must tell its clients that they may have lost the volume.
const MAX_SUSPENSION: Duration = Duration::from_secs(45);

pub(crate) enum State {
    Open(Attachment),
    Suspended,
    Ended(Error),
}

/// An export's attachment, in whichever generation it now is.
pub(crate) struct Opening(Mutex<Inner>);

struct Inner {
    attachment: Attachment,
    /// When somebody first saw that the attachment is fenced.
    suspended_at: Option<Instant>,
    is_final: bool,
}

impl Inner {
    fn state(&mut self) -> State {
        let Some(reason) = self.attachment.ended() else {
            return State::Open(self.attachment.clone());
        };
        self.is_final = self.is_final
            || reason != Error::Fenced
            || self.attachment.credentials().grant.access != Access::Exclusive
            || self.suspended_at.get_or_insert_with(Instant::now).elapsed() >= MAX_SUSPENSION;
        match self.is_final {
            true => State::Ended(reason),
            false => State::Suspended,
        }
    }
}

impl Opening {
    pub fn new(attachment: Attachment) -> Self {
        Self(Mutex::new(Inner {
            attachment,
            suspended_at: None,
            is_final: false,
        }))
    }

    pub fn state(&self) -> State {
        self.inner().state()
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state(), State::Ended(_))
    }

    /// The latest attachment, even if it has been fenced.
    pub fn attachment(&self) -> Attachment {
        self.inner().attachment.clone()
    }

    pub fn end(&self, reason: Error) {
        let mut inner = self.inner();
        inner.is_final = true;
        inner.attachment.end(reason);
    }

    /// Goes on with `next`, if that is safe. The manager must have said, before it gave that, that
    /// the attachment had no holder.
    pub fn try_resume(&self, next: &Attachment) -> bool {
        let mut inner = self.inner();
        let [old, new] = [&inner.attachment, next].map(|it| it.credentials().grant.generation.0);
        let may_resume =
            matches!(inner.state(), State::Suspended) && new.checked_sub(old) == Some(2);
        if may_resume {
            inner.attachment = next.clone();
            inner.suspended_at = None;
        }
        may_resume
    }

    fn inner(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
