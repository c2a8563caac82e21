//! All the workers, and which of them negotiates with a new connection.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use stonework_client::Uplink;

use crate::config::Config;
use crate::connections::{Connections, Source};
use crate::exports::Exports;
use crate::session::SessionContext;
use crate::socket::Stream;
use crate::worker::Worker;
use crate::worker_handle::{WorkerCommand, WorkerHandle};

/// A request that has not ended this long after the gateway was told to stop waits for servers that are
/// away, or for a client that takes no replies.
const MAX_WIND_DOWN: Duration = Duration::from_secs(5);
const WIND_DOWN_POLL_INTERVAL: Duration = Duration::from_millis(5);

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
        config: &Config,
        uplink: &Uplink,
        context: &Arc<SessionContext>,
    ) -> io::Result<Self> {
        let mut workers = Vec::new();
        let mut seeds = Vec::new();
        let census_memory = stonework_client::CensusMemory::new(config.census_bytes() as usize);
        for _ in 0..config.worker_count() {
            let (handle, seed) =
                WorkerHandle::new(uplink, config.volume_bytes(), census_memory.clone())?;
            workers.push(handle);
            seeds.push(seed);
        }

        let mut pool = Self {
            workers: workers.into(),
            connections: Arc::default(),
            exports: context.exports.clone(),
            threads: Vec::new(),
        };
        for (index, seed) in seeds.into_iter().enumerate() {
            let (workers, context) = (pool.workers(), context.clone());
            let thread = thread::Builder::new().name(format!("worker-{index}"));
            let run = move || Worker::new(index, workers, seed, context).run();
            pool.threads.push(thread.spawn(run)?);
        }
        Ok(pool)
    }

    pub fn workers(&self) -> Arc<[WorkerHandle]> {
        self.workers.clone()
    }

    pub fn connection_table(&self) -> Arc<Connections> {
        self.connections.clone()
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

    /// Gives a connection to the worker that has fewest, until its client has chosen a volume.
    pub fn hand_over(&self, stream: Stream, source: Source) {
        if let Some((worker, handle)) = self
            .workers
            .iter()
            .enumerate()
            .min_by_key(|(_, handle)| handle.connections())
        {
            handle.add_connection();
            handle.send(WorkerCommand::Serve(
                stream,
                self.connections.admit(worker, source),
            ));
        }
    }

    /// Lets the connections answer the requests that they have in hand, and waits for that a while. It does not wait
    /// for as many connections as are `staying`.
    pub fn wind_down(&self, staying: impl Fn() -> usize) {
        for handle in self.workers.iter() {
            handle.send(WorkerCommand::WindDown);
        }
        let began = Instant::now();
        while self.connections.count() > staying() && began.elapsed() < MAX_WIND_DOWN {
            thread::sleep(WIND_DOWN_POLL_INTERVAL);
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
