//! Attaches a volume to this process for the length of one copy, and runs the copy so that a signal
//! can interrupt it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use stonework_client::{Node, Runtime, Volume};
use stonework_control::{
    AttachmentView, Error, ManagerAddress, ManagerClient, NodeConfig, RefusalKind, Role,
    SnapshotName, SnapshotView, VolumeView, Waiting, temporary_snapshot_name,
};
use stonework_map::{Access, NodeKey};

use crate::volume::await_confirmation;

/// Time enough to depose a holder that does not answer, and to close its log.
pub(super) const CONFIRMATION_SECONDS: u64 = 300;

/// Time enough for a manager to restart.
pub(super) const RESTART_SECONDS: u64 = 15;

/// The manager detaches such a copy within half this time.
const MAX_WAIT_FOR_KILLED_COPY: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WATCH_TIMEOUT: Duration = Duration::from_secs(2);

const STANDSTILL: &str = "the copy waits for its file, pipe or bucket, or for the volume's servers; see `stonework status`";

/// How far a copy has come.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CopyProgress {
    /// The image's size, unless it comes through a pipe that has yet to end.
    pub size_bytes: Option<u64>,
    /// The bytes of the image that have been copied or skipped.
    pub done_bytes: u64,
    /// The part of `done_bytes` that was not zeros.
    pub data_bytes: u64,
}

/// How the command follows a copy, and stops it.
pub struct CopyMonitor<'a> {
    /// Called several times a second.
    pub progress: &'a mut dyn FnMut(CopyProgress),
    /// Setting this flag ends the copy with an error.
    pub interrupted: &'a AtomicBool,
    /// The volume whose id the user has given. The copy attaches no other of that name.
    pub meant: Option<VolumeView>,
}

/// A [`CopyProgress`], as the copying thread keeps it.
#[derive(Default)]
pub(crate) struct ProgressCounters {
    pub done_bytes: AtomicU64,
    pub data_bytes: AtomicU64,
}

/// An ephemeral client, and the volume that is attached to it. Dropping this tries to detach the volume.
/// If the process dies first, the manager detaches it once the client has stopped calling.
pub(crate) struct EphemeralAttachment {
    admin: ManagerClient,
    manager: ManagerAddress,
    name: String,
    key: NodeKey,
    has_ended: bool,
    _alive: Arc<()>,
}

impl EphemeralAttachment {
    /// `prefix` begins the ephemeral client's name, which admins see among a volume's attachments.
    pub fn begin(config: &NodeConfig, prefix: &str) -> Result<Self> {
        let mut admin = config.client()?;
        let key = NodeKey::from_seed(rand::random());
        let alive = Arc::new(());
        let name = format!("{prefix}{:08x}", rand::random::<u32>());
        admin.add_node(&name, key.public(), Role::Ephemeral)?;
        let watcher = ManagerClient::new(key.clone(), config.manager.clone());
        let is_alive = Arc::downgrade(&alive);
        let attachment = Self {
            admin,
            manager: config.manager.clone(),
            name,
            key,
            has_ended: false,
            _alive: alive,
        };
        thread::Builder::new()
            .name("watcher".into())
            .spawn(move || stay_in_touch(watcher, &is_alive))?;
        Ok(attachment)
    }

    /// The ephemeral client's name.
    pub fn node(&self) -> &str {
        &self.name
    }

    pub fn attach(
        &mut self,
        volume: &str,
        access: Access,
        force: bool,
        monitor: &CopyMonitor,
    ) -> Result<VolumeView> {
        let mut admin = self.admin.clone();
        monitor.meant.iter().for_each(|it| admin.keep_to(it));
        Ok(admin.attach(volume, &self.name, access, force)?)
    }

    /// Takes a snapshot that the manager deletes together with the client. Returns it as `VOL@SNAP`.
    pub fn take_temporary_snapshot(
        &mut self,
        volume: &str,
        monitor: &CopyMonitor,
    ) -> Result<String> {
        let name = SnapshotName {
            volume: volume.into(),
            snapshot: temporary_snapshot_name(&self.key.public()),
        };
        let snapshot = self.admin.create_snapshot(&name)?;
        monitor.await_snapshot(&mut self.admin, &snapshot)?;
        Ok(name.to_string())
    }

    pub fn open(&self, volume: &str, monitor: &CopyMonitor) -> Result<Volume> {
        let node = Node::new(&Runtime::new()?, self.key.clone(), self.manager.clone())?;
        let name = volume.to_owned();

        // A reader waits for the volume's generation to be closed, and nothing can interrupt the
        // thread that does.
        let _waiting = Waiting::because(format!("{name} is not open yet; see `stonework status`"));
        let (sender, opened) = mpsc::channel();
        thread::Builder::new()
            .name("opener".into())
            .spawn(move || sender.send(node.open(&name)).is_ok())?;
        loop {
            match opened.recv_timeout(POLL_INTERVAL) {
                Ok(result) => return Ok(result?),
                Err(RecvTimeoutError::Timeout) => {
                    ensure!(!monitor.interrupted.load(Relaxed), "interrupted")
                }
                Err(RecvTimeoutError::Disconnected) => bail!("the opening thread has failed"),
            }
        }
    }

    /// Detaches the volume after a copy that has succeeded, since the next command may need it at once.
    pub fn end(mut self, monitor: &CopyMonitor) -> Result<()> {
        (monitor.await_confirmation(|| self.remove())).context(
            "the copy is whole, but its volume may still be attached\n\
             hint: the manager detaches it within 30 s of its return",
        )
    }

    fn remove(&mut self) -> Result<(), Error> {
        match self.admin.remove_node(&self.name, true) {
            Err(error) if error.refusal() != Some(RefusalKind::NotFound) => return Err(error),
            _ => self.has_ended = true,
        }
        Ok(())
    }
}

impl Drop for EphemeralAttachment {
    fn drop(&mut self) {
        if !self.has_ended {
            let _ = await_confirmation(RESTART_SECONDS, || self.remove());
        }
    }
}

fn stay_in_touch(mut manager: ManagerClient, is_alive: &Weak<()>) {
    let mut seen = 0;
    while is_alive.strong_count() > 0 {
        match manager.watch(seen, &[], WATCH_TIMEOUT) {
            Ok(attachments) => seen = attachments.digest,
            Err(_) => thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Lists the nodes of these attachments for a message, or returns `None` if there are none.
pub(crate) fn node_names<'a>(
    attachments: impl Iterator<Item = &'a AttachmentView>,
) -> Option<String> {
    let names: Vec<_> = attachments
        .map(|attachment| attachment.node.as_str())
        .take(8)
        .collect();
    (!names.is_empty()).then(|| names.join(", "))
}

impl CopyMonitor<'_> {
    /// Waits until the manager has detached any killed copy from the volume. One that is out of touch may
    /// only be looking for the manager, so it is not fenced, and the wait also ends if it comes back.
    pub(crate) fn await_killed_copies(&self, admin: &mut ManagerClient, name: &str) -> Result<()> {
        let started = Instant::now();
        let _waiting = Waiting::because(format!("{name} is attached to a copy that has gone"));
        // The caller reports a volume that is missing, or still attached.
        while let Ok(VolumeView { attachments, .. }) = admin.show_volume(name)
            && !attachments.is_empty()
            && started.elapsed() < MAX_WAIT_FOR_KILLED_COPY
        {
            let mut nodes = admin.list_nodes()?;
            nodes.retain(|node| attachments.iter().any(|it| it.node == node.name));
            // The manager may have removed one between the two questions.
            let is_gone = nodes.len() < attachments.len();
            if !is_gone && nodes.iter().all(|it| it.up || it.role != Role::Ephemeral) {
                break;
            }
            ensure!(!self.interrupted.load(Relaxed), "interrupted");
            thread::sleep(5 * POLL_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn await_snapshot(
        &self,
        admin: &mut ManagerClient,
        snapshot: &SnapshotView,
    ) -> Result<()> {
        self.await_confirmation(|| admin.check_snapshot(snapshot).map(drop))
    }

    /// Repeats `check` while the manager is away or cannot yet say yes, unless a signal comes.
    pub(crate) fn await_confirmation(
        &self,
        mut check: impl FnMut() -> Result<(), Error>,
    ) -> Result<()> {
        await_confirmation(CONFIRMATION_SECONDS, || {
            match self.interrupted.load(Relaxed) {
                true => Ok(()),
                false => check(),
            }
        })?;
        ensure!(!self.interrupted.load(Relaxed), "interrupted");
        Ok(())
    }

    /// Runs `copy` on a thread of its own, since nothing can interrupt a wait for a pipe or for
    /// servers that are away.
    pub(crate) fn watch<T: Send + 'static>(
        &mut self,
        volume: Volume,
        size_bytes: Option<u64>,
        copy: impl FnOnce(&Volume, &ProgressCounters) -> Result<T> + Send + 'static,
    ) -> Result<(CopyProgress, T)> {
        let counters = Arc::<ProgressCounters>::default();
        let (sender, outcome) = mpsc::channel();
        let shared = counters.clone();
        let source = volume.clone();
        thread::Builder::new()
            .name("copier".into())
            .spawn(move || {
                let result = copy(&source, &shared);
                // The last handle releases the volume. If the caller's detach came first, it would fence the log.
                drop(source);
                sender.send(result)
            })?;
        let mut standstill = (0, Waiting::because(STANDSTILL));
        loop {
            let outcome = outcome.recv_timeout(POLL_INTERVAL);
            let done_bytes = counters.done_bytes.load(Relaxed);
            let data_bytes = counters.data_bytes.load(Relaxed);
            if standstill.0 != done_bytes {
                standstill = (done_bytes, Waiting::because(STANDSTILL));
            }
            // An image's last block is written whole.
            let data_bytes = data_bytes.min(done_bytes);
            // A signal also ends the program that feeds a pipe, and that must not pass for the end
            // of the image.
            let is_interrupted = self.interrupted.load(Relaxed);
            if is_interrupted {
                volume.close();
            }
            ensure!(!is_interrupted, "interrupted");
            match outcome {
                Ok(result) => {
                    let copied = CopyProgress {
                        size_bytes: Some(done_bytes),
                        done_bytes,
                        data_bytes,
                    };
                    return result.map(|value| (copied, value));
                }
                Err(RecvTimeoutError::Timeout) => (self.progress)(CopyProgress {
                    size_bytes,
                    done_bytes,
                    data_bytes,
                }),
                Err(RecvTimeoutError::Disconnected) => bail!("the copying thread has failed"),
            }
        }
    }
}
