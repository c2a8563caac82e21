//! Tells the log and the manager how servers have misbehaved.
//!
//! **Problem.** A liar can misbehave in every response. Reporting that must neither hold up the
//! thread that does I/O, nor flood the log or the manager.
//!
//! **Rule.** Every misbehaviour is counted, but the same accusation is made only now and then. A
//! thread of its own takes accusations to the manager, through a bounded queue.
//!
//! **Invariant.** No reply depends on an accusation, so any accusation may be dropped.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use stonework_control::ManagerClient;
use stonework_map::{Accusation, Endpoint};

use crate::mutex::lock;

/// The same accusation is repeated only this often.
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);

/// An accusation that does not fit is dropped. A server that goes on misbehaving is accused again.
const MAX_QUEUED_ACCUSATIONS: usize = 256;

/// When each accusation was last made. There are only so many servers and misbehaviours.
#[derive(Default)]
struct RecentAccusations(HashMap<Accusation, Instant>);

impl RecentAccusations {
    /// Returns false if the same accusation was made too recently.
    fn try_record(&mut self, accusation: Accusation, now: Instant) -> bool {
        let due = self
            .0
            .get(&accusation)
            .is_none_or(|&last| now.duration_since(last) >= REPEAT_INTERVAL);
        if due {
            self.0.insert(accusation, now);
        }
        due
    }
}

/// A thread that carries accusations to the manager, for any number of [`Reporter`]s. The thread
/// ends with the last of them.
#[derive(Clone)]
pub struct AccusationSender {
    queue: SyncSender<(ManagerClient, Accusation)>,
    logged: Arc<Mutex<RecentAccusations>>,
    counts: Arc<Mutex<HashMap<Accusation, u64>>>,
}

impl AccusationSender {
    /// Starts the thread.
    pub fn start() -> io::Result<Self> {
        let (queue, accusations) =
            mpsc::sync_channel::<(ManagerClient, Accusation)>(MAX_QUEUED_ACCUSATIONS);
        std::thread::Builder::new()
            .name("accusations".into())
            .spawn(move || {
                for (mut manager, accusation) in accusations {
                    if let Err(error) = manager.accuse(&[accusation]) {
                        tracing::debug!("cannot pass on an accusation: {error}");
                    }
                }
            })?;
        Ok(Self {
            queue,
            logged: Arc::default(),
            counts: Arc::default(),
        })
    }

    /// How often its reporters have seen each misbehaviour.
    pub fn counts(&self) -> HashMap<Accusation, u64> {
        lock(&self.counts).clone()
    }

    /// A reporter that speaks to the manager under the key of `manager`.
    pub fn reporter(&self, manager: &ManagerClient) -> Reporter {
        Reporter {
            accusation_sender: self.clone(),
            manager: manager.clone(),
            made: RecentAccusations::default(),
        }
    }
}

/// Reports the misbehaviour that one node sees on one thread.
pub struct Reporter {
    accusation_sender: AccusationSender,
    manager: ManagerClient,
    made: RecentAccusations,
}

impl Reporter {
    /// `endpoint` is the suspect's, if that is a server.
    pub(crate) fn accuse(
        &mut self,
        accusation: Accusation,
        endpoint: Option<&Endpoint>,
        now: Instant,
    ) {
        *lock(&self.accusation_sender.counts)
            .entry(accusation)
            .or_default() += 1;

        let is_due = self.made.try_record(accusation, now);
        if !is_due {
            return;
        }

        // All reporters share one log, so a line is not repeated for each of them.
        let is_to_log = lock(&self.accusation_sender.logged).try_record(accusation, now);
        let misbehaviour = accusation.misbehaviour;
        let kind = misbehaviour.label();
        match endpoint {
            _ if !is_to_log => {}
            Some(Endpoint {
                server, address, ..
            }) => {
                tracing::warn!(
                    server_id = server.0,
                    kind,
                    "server {server} at {address} {misbehaviour}"
                );
            }
            None => tracing::warn!(kind, "a volume's earlier holder {misbehaviour}"),
        }
        let _ = self
            .accusation_sender
            .queue
            .try_send((self.manager.clone(), accusation));
    }
}
