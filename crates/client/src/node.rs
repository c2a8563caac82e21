//! A node: one key that the manager knows, and the volumes that are opened with it.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use stonework_control::{self as control, ManagerAddress, ManagerClient, NodeConfig};
use stonework_map::{NodeKey, ServerId};
use stonework_volume::Counters;

use crate::attachment::Stage;
use crate::open_error::OpenError;
use crate::runtime::{NodeHandle, Runtime, RuntimeCommand, on_any_io_thread};
use crate::uplink::Uplink;
use crate::volume::Volume;
use crate::watch::Watch;

/// An opening waits this long for its first petition, which is longer than any call on the manager.
const OPEN_TIMEOUT: Duration = Duration::from_secs(180);

/// A key that the manager knows, with its own connections to servers. Clones share them.
#[derive(Clone)]
pub struct Node {
    handle: Arc<NodeHandle>,
    watch: Watch,
}

impl Node {
    /// The node that a [`NodeConfig`] file describes, on a runtime of its own.
    pub fn load(config_file: impl AsRef<Path>) -> Result<Self, OpenError> {
        let config = NodeConfig::load(config_file.as_ref())?;
        Self::new(
            &Runtime::new()?,
            control::load_key(&config.key_file)?,
            config.manager,
        )
    }

    /// A node on `runtime`, which it may share with thousands of others. It connects to nobody yet.
    pub fn new(
        runtime: &Runtime,
        key: NodeKey,
        manager: ManagerAddress,
    ) -> Result<Self, OpenError> {
        let manager = ManagerClient::new(key.clone(), manager);
        let uplink = Uplink::new(runtime.helpers(), key, manager);
        Ok(Self {
            handle: Arc::new(runtime.add(uplink)?),
            watch: Watch::default(),
        })
    }

    /// Opens a volume that is attached to this node, in place of any earlier opening by this node.
    ///
    /// That fences whoever opened it before. Requests wait until the earlier holder's log is closed.
    ///
    /// `VOL@SNAP` opens an attached snapshot, for reading. That does not affect the users of the volume.
    pub fn open(&self, volume: &str) -> Result<Volume, OpenError> {
        let NodeHandle {
            uplink, mailbox, ..
        } = &*self.handle;
        let found = uplink.call(|manager| manager.find(volume))?;
        let attachment = mailbox.open(&found.attachment, found.credentials);
        let volume = Volume::new(self.handle.clone(), attachment.clone());
        self.watch.add(uplink, &attachment, found.attachment)?;

        // Of two openings, one after the other, the second must be the one that stays.
        if !on_any_io_thread() {
            attachment.wait_for(Stage::Petitioned, OPEN_TIMEOUT);
        }
        Ok(volume)
    }

    /// Treats exactly these servers as unreachable, for all later requests.
    pub fn avoid(&self, servers: impl IntoIterator<Item = ServerId>) {
        self.handle
            .send_command(RuntimeCommand::Avoid(servers.into_iter().collect()));
    }

    /// What the node has done so far, on all its volumes.
    ///
    /// # Panics
    ///
    /// In a callback of [`Volume::submit`] on the same runtime, which would wait for itself.
    pub fn counters(&self) -> Counters {
        assert!(!self.handle.on_io_thread(), "a callback must not wait");
        let (sender, counters) = mpsc::channel();
        self.handle.send_command(RuntimeCommand::Count(sender));
        counters.recv().unwrap_or_default()
    }
}
