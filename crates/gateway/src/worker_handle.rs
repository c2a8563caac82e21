//! A worker as other threads see it: its queue of commands, and how busy it is.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::{Wake, Waker};

use mio::Token;
use stonework_client::network::NetworkBuilder;
use stonework_client::{Alarm, CensusMemory, Mailbox, Uplink};
use stonework_observe::SharedSnapshot;

use crate::connections::{ConnectionPermit, WAKER};
use crate::exports::Export;
use crate::metrics::Stats;
use crate::session::Session;
use crate::socket::Stream;

/// What another thread may ask of a worker. The limits on connections and attachments bound
/// the queue.
pub(crate) enum WorkerCommand {
    /// Begin a session on a new connection.
    Serve(Stream, ConnectionPermit),
    /// Close a connection, to make room for another.
    Evict(Token),
    /// Go on with a session that has chosen one of this worker's volumes.
    Adopt(Token, Box<Session>),
    /// The exports have changed, so a session that waits for one should look again.
    ExportsChanged,
    /// Call this on the export's sessions, and then give them a turn.
    Visit(Arc<Export>, Visit),
    /// Have every session answer what it has in hand, and close.
    WindDown,
    Stop,
}

/// What another thread wants done to some of a worker's sessions.
pub(crate) type Visit = Box<dyn FnOnce(Vec<&mut Session>, &mio::Registry) + Send>;

/// What a worker's thread begins with.
pub(crate) struct WorkerSeed {
    pub poll: mio::Poll,
    pub commands: Receiver<WorkerCommand>,
    pub network: NetworkBuilder,
}

pub(crate) struct WorkerHandle {
    commands: Sender<WorkerCommand>,
    alarm: Arc<Alarm>,
    /// Opens volumes on this worker.
    pub mailbox: Mailbox,
    connections: AtomicUsize,
    pub stats: SharedSnapshot<Stats>,
}

impl WorkerHandle {
    /// The worker's volumes will share `volume_bytes` of memory.
    pub fn new(
        uplink: &Uplink,
        volume_bytes: usize,
        census_memory: CensusMemory,
    ) -> io::Result<(Self, WorkerSeed)> {
        let poll = mio::Poll::new()?;
        let alarm = Arc::new(Alarm::new(poll.registry(), WAKER)?);
        let waker = Waker::from(alarm.clone());
        let network =
            NetworkBuilder::new(poll.registry(), uplink, waker, volume_bytes, census_memory)?;

        let (sender, commands) = mpsc::channel();
        let handle = Self {
            commands: sender,
            alarm,
            mailbox: network.mailbox(),
            connections: AtomicUsize::new(0),
            stats: SharedSnapshot::default(),
        };
        Ok((
            handle,
            WorkerSeed {
                poll,
                commands,
                network,
            },
        ))
    }

    /// A command for a worker that has failed is dropped. The listener notices the failure itself.
    pub fn send(&self, command: WorkerCommand) {
        if self.commands.send(command).is_ok() {
            self.alarm.wake_by_ref();
        }
    }

    /// The worker calls this before it reads its queues, so that anything later wakes it again.
    pub fn acknowledge_wake(&self) {
        self.alarm.acknowledge();
    }

    pub fn connections(&self) -> usize {
        self.connections.load(Ordering::Relaxed)
    }

    pub fn add_connection(&self) {
        self.connections.fetch_add(1, Ordering::Relaxed);
    }

    pub fn remove_connection(&self) {
        let before = self.connections.fetch_sub(1, Ordering::Relaxed);
        debug_assert!(before > 0, "a connection was removed twice");
    }
}
