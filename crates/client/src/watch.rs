//! Tells the library's open volumes of the manager's news.
//!
//! The manager never calls a node, and has a log closed if its holder ignores a demand. So a node
//! keeps a long poll open, on a thread of its own, for as long as it has a volume open.

use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use stonework_control::{Attachments, ManagerClient, RefusalKind, Serving};
use stonework_volume::Error;

use crate::attachment::Attachment;
use crate::mutex::lock;
use crate::uplink::Uplink;

/// The thread outlives the node's last volume by at most this long.
const POLL_WAIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// One node's open volumes. The thread runs while there are any.
#[derive(Clone, Default)]
pub(crate) struct Watch {
    open: Arc<Mutex<Vec<Attachment>>>,
    /// What openings have found since the last poll. The manager may be lost before a poll lists it.
    found: Arc<Mutex<Vec<stonework_control::Attachment>>>,
}

impl Watch {
    pub fn add(
        &self,
        uplink: &Uplink,
        attachment: &Attachment,
        found: stonework_control::Attachment,
    ) -> io::Result<()> {
        let mut open = lock(&self.open);
        lock(&self.found).push(found);
        if open.is_empty() {
            let (watch, manager) = (self.clone(), uplink.client());
            let thread = thread::Builder::new().name("watcher".into());
            thread.spawn(move || watch.run(manager))?;
        }
        open.retain(|earlier| earlier.ended().is_none());
        open.push(attachment.clone());
        Ok(())
    }

    fn run(&self, mut manager: ManagerClient) {
        let (mut seen, mut last) = (0, Attachments::default());
        loop {
            let (open, found) = {
                let mut open = lock(&self.open);
                open.retain(|attachment| attachment.ended().is_none());
                (open.clone(), std::mem::take(&mut *lock(&self.found)))
            };
            if open.is_empty() {
                return;
            }

            // A new opening must be compared with a list, and the one that has just come will do.
            let is_listed = |id| last.list.iter().any(|it| it.id == id);
            if !found.iter().all(|it| is_listed(it.id)) {
                seen = 0;
            } else if !found.is_empty() {
                self.follow(&last);
            }
            found.into_iter().for_each(|it| manager.remember(it));
            let serving = open.iter().map(|attachment| Serving {
                shut_out: None,
                size_bytes: attachment.size_bytes(),
                reconnects_below_bytes: 0,
                attachment: attachment.id(),
                volume: attachment.volume(),
                revision: attachment.credentials().volume.revision,
                uri: None,
            });
            match manager.watch(seen, &serving.collect::<Vec<_>>(), POLL_WAIT) {
                Ok(listed) => {
                    seen = listed.digest;
                    end_refused(&open, &listed);
                    self.follow(&listed);
                    last = listed;
                }
                Err(error) => {
                    last = Attachments::default();
                    tracing::debug!("cannot watch the attachments: {error}");
                    if error.refusal() == Some(RefusalKind::Unauthorized) {
                        self.follow(&Attachments::default());
                    }
                    thread::sleep(RETRY_PAUSE.mul_f64(rand::random_range(0.5..1.5)));
                }
            }
        }
    }

    /// The list may be older than an attachment, so a petition's verdict decides about one that it lacks.
    fn follow(&self, listed: &Attachments) {
        for attachment in lock(&self.open).iter() {
            match listed.list.iter().find(|it| it.id == attachment.id()) {
                Some(listed) => attachment.follow(listed),
                None => attachment.refresh(),
            }
        }
    }
}

/// These attachments are older than the list, so the manager has refused the claim of any that it lacks. A restored
/// manager could not say so in a verdict: a petition has no proof, and may be that of a host that has yet to claim.
fn end_refused(older: &[Attachment], listed: &Attachments) {
    for attachment in older.iter().filter(|it| it.ended().is_none()) {
        if listed.list.iter().all(|it| it.id != attachment.id()) {
            let name = attachment.name();
            tracing::warn!(volume = name, "volume {name} is no longer attached here");
            attachment.end(Error::Fenced);
        }
    }
}
