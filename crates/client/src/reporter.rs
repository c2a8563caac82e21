//! Tells the log and the manager how servers have misbehaved.
//!
//! **Problem.** A liar can misbehave in every response. Reporting that must neither hold up the
//! thread that does I/O, nor flood the log or the manager.
//!
//! **Rule.** Every misbehaviour is counted, but the same accusation is made only now and then. A
//! thread of its own takes accusations to the manager, through a bounded queue. A server may lie
//! only once, so the thread keeps each certain accusation until a manager has taken it. Any other counts
//! only if it keeps being made.
//!
//! **Invariant.** No reply depends on an accusation, so nothing waits for one.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use stonework_control::ManagerClient;
use stonework_map::{Accusation, Endpoint, ServerId, Suspect};
use stonework_task::Driver;

use crate::mutex::lock;

/// The same accusation is repeated only this often.
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);

/// An accusation that does not fit is dropped. A server that goes on misbehaving is accused again.
const MAX_QUEUED_ACCUSATIONS: usize = 256;

/// The pause before a failed call is repeated doubles from this up to [`REPEAT_INTERVAL`].
const MIN_RETRY_PAUSE: Duration = Duration::from_millis(100);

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

/// Delivers what comes through the queue, until that is closed. `deliver` says whether it has succeeded.
fn carry<M>(queue: Receiver<(M, Accusation)>, mut deliver: impl FnMut(&mut M, Accusation) -> bool) {
    let (mut undelivered, mut pause) = (HashMap::new(), Duration::MAX);
    loop {
        match queue.recv_timeout(pause) {
            Ok((mut manager, accusation)) => {
                if !deliver(&mut manager, accusation) {
                    if accusation.misbehaviour.is_certain() {
                        undelivered.insert(accusation, manager);
                        pause = MIN_RETRY_PAUSE;
                    }
                    continue;
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }

        let mut has_failed = false;
        undelivered.retain(|&accusation, manager| {
            has_failed = has_failed || !deliver(manager, accusation);
            has_failed
        });
        pause = match has_failed {
            true => pause.saturating_mul(2).min(REPEAT_INTERVAL),
            false => Duration::MAX,
        };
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
                carry(accusations, |manager, accusation| {
                    (manager.accuse(&[accusation]))
                        .inspect_err(|it| tracing::debug!("cannot pass on an accusation: {it}"))
                        .is_ok()
                })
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
    /// Reports the driver's accusations, except those of servers that it was told to avoid.
    pub(crate) fn pass_on(&mut self, driver: &Driver, avoided: &BTreeSet<ServerId>, now: Instant) {
        while let Some(accusation) = driver.poll_accusation() {
            let endpoint = match accusation.suspect {
                Suspect::Server(server) if avoided.contains(&server) => continue,
                Suspect::Server(server) => driver.endpoint(server),
                Suspect::Caller(_) => None,
            };
            self.accuse(accusation, endpoint.as_deref(), now);
        }
    }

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

#[cfg(test)]
mod tests {
    use stonework_map::{Misbehaviour, ServerId, Suspect};

    use super::*;

    #[test]
    fn lies_that_were_told_while_the_manager_was_away_are_reported() {
        let lies = [1, 2].map(|server| Accusation {
            suspect: Suspect::Server(ServerId(server)),
            misbehaviour: Misbehaviour::FalseFragment,
        });
        let ((queue, accusations), (manager, heard)) = (mpsc::channel(), mpsc::channel());
        let mut calls = 0;
        let thread = std::thread::spawn(move || {
            carry(accusations, |(), accusation| {
                calls += 1;
                calls > 3 && manager.send(accusation).is_ok()
            })
        });

        lies.iter().for_each(|&lie| queue.send(((), lie)).unwrap());
        let mut reported = lies.map(|_| heard.recv_timeout(Duration::from_secs(120)).unwrap());
        reported.sort();
        assert_eq!(reported, lies);

        drop(queue);
        thread.join().unwrap();
        assert!(heard.recv().is_err(), "a lie was reported twice");
    }
}
