//! A node: one key that the manager knows, and the volumes that are opened with it.

use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};

use stonework_control::{self as control, ManagerAddress, ManagerClient, NodeConfig};
use stonework_map::{NodeKey, ServerId};

use crate::disk::Counters;
use crate::grant_refresher::{ManagedAttachment, ManagerConnection};
use crate::open_error::OpenError;
use crate::runtime::{NodeHandle, Runtime, RuntimeCommand};
use crate::takeover::attachment_for;
use crate::volume::Volume;

/// A key that the manager knows, with its own connections to servers. Clones share them.
#[derive(Clone)]
pub struct Node {
    handle: Arc<NodeHandle>,
    connection: Arc<ManagerConnection>,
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
        let reporter = runtime.accusation_sender().reporter(&manager);
        let connection = Arc::new(ManagerConnection::new(manager));
        Ok(Self {
            handle: Arc::new(runtime.add(&key, reporter, connection.clone())?),
            connection,
        })
    }

    /// Opens a volume that is attached to this node, in place of any earlier opening by this node.
    ///
    /// An exclusive attachment fences whoever opened it before. Its requests wait until that is
    /// done. A standby fences the holder at its first write. A reader, a standby or a sharer waits
    /// here until the generation is closed.
    pub fn open(&self, volume: &str) -> Result<Volume, OpenError> {
        let opened = self.connection.call(|manager| manager.open(volume))?;
        let attachment = attachment_for(&opened, &self.connection.manager);
        let managed = Arc::new(ManagedAttachment {
            attachment,
            connection: self.connection.clone(),
            opened: Mutex::new(opened),
        });

        self.handle.keep_renewed(&managed);
        self.handle
            .send_command(RuntimeCommand::Open(managed.attachment.clone()));
        Ok(Volume::new(self.handle.clone(), managed))
    }

    /// Treats exactly these servers as unreachable, for all later requests. [`Volume::servers_at`]
    /// names them.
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
