//! All the workers, and which of them gets a connection.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use stonework_client::reporter::Reporter;
use stonework_map::NodeKey;

use crate::connections::{Connections, Source};
use crate::exports::Exports;
use crate::session::SessionContext;
use crate::socket::Stream;
use crate::worker::Worker;
use crate::worker_handle::{WorkerCommand, WorkerHandle};

/// The first connections get a worker each, up to this number. Later ones share those workers, and
/// a further worker is used only when each has [`CONNECTIONS_PER_WORKER`].
const MIN_WORKERS_IN_USE: usize = 4;
const CONNECTIONS_PER_WORKER: usize = 8;

/// While this many evicted connections have yet to be closed by their workers, no more are
/// accepted.
const MAX_CLOSING_CONNECTIONS: usize = 1024;

/// Dropping the pool stops the workers.
pub(crate) struct WorkerPool {
    workers: Arc<[WorkerHandle]>,
    connections: Arc<Connections>,
    exports: Arc<Exports>,
    threads: Vec<JoinHandle<()>>,
}

impl WorkerPool {
    pub fn start(
        count: usize,
        key: &NodeKey,
        context: &Arc<SessionContext>,
        reporter: impl Fn() -> Reporter,
    ) -> io::Result<Self> {
        let mut workers = Vec::new();
        let mut polls = Vec::new();
        for _ in 0..count {
            let poll = mio::Poll::new()?;
            let (handle, inbox) = WorkerHandle::new(&poll)?;
            workers.push(handle);
            polls.push((poll, inbox));
        }

        let mut pool = Self {
            workers: workers.into(),
            connections: Arc::default(),
            exports: context.exports.clone(),
            threads: Vec::new(),
        };
        for (index, (poll, inbox)) in polls.into_iter().enumerate() {
            let worker = Worker::new(
                index,
                pool.workers(),
                poll,
                inbox,
                context.clone(),
                key,
                reporter(),
            )?;
            pool.threads.push(
                thread::Builder::new()
                    .name(format!("worker-{index}"))
                    .spawn(|| worker.run())?,
            );
        }
        Ok(pool)
    }

    pub fn workers(&self) -> Arc<[WorkerHandle]> {
        self.workers.clone()
    }

    pub fn connections(&self) -> usize {
        self.workers.iter().map(WorkerHandle::connections).sum()
    }

    /// Evicts a connection if that is what it takes to have room for another. Says whether there is
    /// room.
    pub fn make_room(&self, max_connections: usize) -> bool {
        if self.connections() >= max_connections.saturating_add(MAX_CLOSING_CONNECTIONS) {
            return false;
        }
        if self.connections.count() < max_connections {
            return true;
        }

        let offered = self.exports.offered();
        let even_share = max_connections / offered.len().max(1);
        let ended = self.connections.evict_ended(&offered);
        let Some((worker, token)) = ended.or_else(|| self.connections.evict(even_share)) else {
            return false;
        };
        self.workers[worker].send(WorkerCommand::Evict(token));
        true
    }

    /// Gives a connection to the worker that has fewest, among as few workers as will do. A worker
    /// that is not used dials no server, and those that are used send fuller frames.
    pub fn hand_over(&self, stream: Stream, source: Source) {
        let needed = MIN_WORKERS_IN_USE.max(1 + self.connections() / CONNECTIONS_PER_WORKER);
        if let Some((worker, handle)) = self
            .workers
            .iter()
            .enumerate()
            .take(needed)
            .min_by_key(|(_, handle)| handle.connections())
        {
            handle.add_connection();
            handle.send(WorkerCommand::Serve(
                stream,
                self.connections.admit(worker, source),
            ));
        }
    }

    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.workers
            .iter()
            .for_each(|handle| handle.send(WorkerCommand::Stop));
        self.threads
            .drain(..)
            .for_each(|thread| drop(thread.join()));
    }
}
