//! The attachments that this process has open, and whether it may open more.
//!
//! The watcher opens them, except during a [handover](crate::handover), which has a thread of its own.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stonework_client::Error;
use stonework_control::{self as control, AttachmentId};
use stonework_map::{Access, Credentials};
use stonework_nbd::Slot;

use crate::exports::{Export, Exports, TOO_MANY_VOLUMES};
use crate::state_dir::StateDir;
use crate::worker_handle::{WorkerCommand, WorkerHandle};

/// Which process opens the node's attachments, and tends their files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Custody {
    This,
    /// This process's predecessor or successor.
    Other,
}

#[derive(Clone)]
pub(crate) struct SharedServed(Arc<Mutex<Served>>);

impl SharedServed {
    pub fn new(served: Served) -> Self {
        Self(Arc::new(Mutex::new(served)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Served> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) struct Served {
    exports: Arc<Exports>,
    workers: Arc<[WorkerHandle]>,
    pub state_dir: StateDir,
    pub custody: Custody,
    /// The manager's last list.
    listed: Vec<control::Attachment>,
    /// An attachment stays here while it is listed, even after it has been fenced. Otherwise this
    /// gateway would open it again, and so take the volume back from the process that fenced it.
    open: BTreeMap<AttachmentId, Arc<Export>>,
}

impl Served {
    pub fn new(
        exports: Arc<Exports>,
        workers: Arc<[WorkerHandle]>,
        state_dir: StateDir,
        custody: Custody,
    ) -> Self {
        Self {
            exports,
            workers,
            state_dir,
            custody,
            listed: Vec::new(),
            open: BTreeMap::new(),
        }
    }

    pub fn get(&self, id: AttachmentId) -> Option<&Arc<Export>> {
        self.open.get(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Export>> {
        self.open.values()
    }

    pub fn listed(&self, id: AttachmentId) -> Option<&control::Attachment> {
        self.listed.iter().find(|it| it.id == id)
    }

    /// The listed attachments that the memory allows for.
    pub fn allowed(&self) -> Vec<control::Attachment> {
        let is_open = |id| self.open.contains_key(&id);
        let (allowed, _) = self.exports.split_at_limit(&self.listed, is_open);
        allowed.into_iter().cloned().collect()
    }

    /// Takes a new list of attachments, and ends those that are no longer on it.
    pub fn handle_list(&mut self, list: &[control::Attachment]) {
        let mut before = std::mem::take(&mut self.open);
        self.open
            .extend(list.iter().filter_map(|it| before.remove_entry(&it.id)));
        for export in before.into_values() {
            let name = export.attachment.name();
            tracing::info!(volume = name, "volume {name} is no longer attached here");
            self.exports.retire(&export, Error::Fenced);
        }

        let (_, refused) = (self.exports).split_at_limit(list, |id| self.open.contains_key(&id));
        if let Some(control::Attachment { name, .. }) = refused.last() {
            tracing::error!(volume = name, "cannot serve {name}: {TOO_MANY_VOLUMES}");
        }
        self.listed = list.to_vec();
        self.publish();
    }

    /// Has a worker take the volume over. Its guests' requests wait until that is done. `arriving` are the slots of
    /// the sharers that move here with it. It fails only for the file of a shared attachment.
    pub fn open(
        &mut self,
        listed: &control::Attachment,
        credentials: Credentials,
        arriving: &[Slot],
    ) -> io::Result<Arc<Export>> {
        let is_shared = listed.access == Access::Shared;
        let sharers = is_shared
            .then(|| self.state_dir.open(listed, arriving))
            .transpose()?;

        let worker = self.least_busy_worker();
        let attachment = self.workers[worker].mailbox.open(listed, credentials);
        let (name, mode) = match listed.is_standby {
            true => (&listed.name, "standby".into()),
            false => (&listed.name, format!("{:?}", listed.access)),
        };
        tracing::info!(volume = name, "serving {name} ({mode})");

        let sole_writer = self.state_dir.sole_writer(listed);
        let export = self.exports.make(attachment, worker, sharers, sole_writer);
        self.open.insert(listed.id, export.clone());
        Ok(export)
    }

    /// Lets clients find an export that has been opened.
    pub fn offer(&self, listed: &control::Attachment, export: &Arc<Export>) {
        self.exports.offer(listed, export);
        self.notify_workers();
    }

    /// Takes out the exports that have moved to a successor which has ended, so that they can be opened again.
    pub fn take_moved(&mut self) -> Vec<Arc<Export>> {
        let moved = self.open.extract_if(.., |_, it| it.departure.has_moved());
        let moved = Vec::from_iter(moved.map(|(_, export)| export));
        moved
            .iter()
            .for_each(|it| self.exports.retire(it, Error::Closed));
        self.publish();
        moved
    }

    fn publish(&self) {
        (self.exports).replace(&self.listed, |id| self.open.get(&id).cloned());
        self.notify_workers();
    }

    fn notify_workers(&self) {
        (self.workers.iter()).for_each(|it| it.send(WorkerCommand::ExportsChanged));
    }

    /// The worker that has fewest volumes.
    fn least_busy_worker(&self) -> usize {
        let mut volumes = vec![0; self.workers.len()];
        for export in self.open.values() {
            volumes[export.worker] += usize::from(export.attachment.ended().is_none());
        }
        (0..volumes.len())
            .min_by_key(|&worker| volumes[worker])
            .unwrap_or(0)
    }
}
