//! Hands a gateway's open connections to its successor, so that no guest has to connect again.
//!
//! **Problem.** A client that loses its connection gets errors unless it reconnects, and a sharer with a write in
//! doubt is shut out. A gateway must be replaced for each upgrade, and its successor may fail to start.
//!
//! **Rule.** The successor starts beside the gateway, and volumes move one at a time:
//!
//! 1. The successor gets the volume's credentials, and the predecessor commits, while the guest goes on.
//! 2. The volume's connections begin no further request. Once all have answered all theirs, they leave their worker,
//!    with the bytes that they have read ahead. If that takes too long they go on, and the volume is tried again later.
//! 3. The predecessor releases the volume, and sends the connections. The successor claims the attachment, says that
//!    it has taken them, and only then reads them.
//!
//! The predecessor accepts all new connections until the last volume has moved, and passes on those that open a
//! volume which has. If the successor ends, the predecessor opens all volumes again. If the predecessor ends, the
//! successor does.
//!
//! **Invariants.** A connection moves with no request in hand, so no request is ever repeated. One process at a time
//! reads a socket. The notes of writes in doubt stay in their file, so the death of either process at any step is
//! no worse than a crash.

mod channel;
mod departure;
mod door;
mod keeper;
mod messages;
pub(crate) mod parking;
mod parts;
mod predecessor;
mod successor;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use stonework_map::PublicKey;

pub(crate) use self::departure::Departure;
use self::door::{Door, HANDOVER};
pub use self::keeper::keep;
use self::messages::Hello;
pub(crate) use self::messages::{Moving, MovingState};
pub(crate) use self::parts::{Parts, slots_of};
use self::predecessor::Predecessor;
pub(crate) use self::successor::Agreement;
use self::successor::Successor;
use crate::config::Config;
use crate::error::Error;
use crate::listener::{Listener, Step};
use crate::served::Custody;

/// What two gateways must have in common.
#[derive(Clone)]
pub(crate) struct Terms(Arc<Hello>);

impl Terms {
    pub fn new(config: &Config, key: PublicKey, max_volumes: usize) -> Self {
        Self(Hello::new(config, key, max_volumes).into())
    }

    /// Asks the gateway that runs to hand over. Also returns what its listener has lent.
    pub fn propose(&self, config: &Config) -> Result<(Agreement, Vec<OwnedFd>), Error> {
        Agreement::reach(config, Hello::clone(&self.0)).map_err(Error::TakeOver)
    }
}

enum Role {
    /// After a failure the thread keeps the channel open, since the predecessor takes its end for this process's.
    Successor(JoinHandle<(io::Result<()>, channel::Channel)>),
    Alone,
    Predecessor(JoinHandle<Option<Predecessor>>),
    Replaced(Box<Predecessor>),
    Failed {
        _channel: channel::Channel,
    },
}

/// The main thread's view of the handovers to and from this process.
pub(crate) struct Handover {
    parts: Parts,
    terms: Terms,
    door: Option<Door>,
    has_files_in_common: Arc<AtomicBool>,
    role: Role,
}

impl Handover {
    pub fn start(
        config: &Config,
        (terms, agreement): (Terms, Option<Agreement>),
        parts: Parts,
        listener: &Listener,
        inherited: Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let (channel, lent) = agreement.map(|it| (it.channel, it.door)).unzip();
        let has_files_in_common = listener.has_files_in_common();
        let door = Door::open(&config.state_dir(), HANDOVER, lent, &has_files_in_common);
        let door = door.inspect_err(
            |error| tracing::warn!(%error, "no successor can take over from this gateway"),
        );

        let successor = Successor {
            parts: parts.clone(),
            inherited,
        };
        let role = match channel {
            Some(mut channel) => {
                Role::Successor(spawn(move || (successor.run(&mut channel), channel))?)
            }
            None => Role::Alone,
        };
        Ok(Self {
            parts,
            terms,
            door: door.ok(),
            has_files_in_common,
            role,
        })
    }

    /// Whether a predecessor still runs.
    pub fn is_inheriting(&self) -> bool {
        matches!(self.role, Role::Successor(_))
    }

    /// Whether a successor has taken over.
    pub fn is_replaced(&self) -> bool {
        matches!(self.role, Role::Replaced(_))
    }

    /// Notes what has ended, lets a successor in, and says what the listener is to do.
    pub fn advance(&mut self, listener: &Listener) -> Result<Step, Error> {
        self.role = match std::mem::replace(&mut self.role, Role::Alone) {
            Role::Successor(thread) if thread.is_finished() => {
                match thread.join().map_err(|_| Error::Crashed)? {
                    (Ok(()), _) => self.be_alone(),
                    (Err(error), _channel) => {
                        self.role = Role::Failed { _channel };
                        return Err(Error::TakeOver(error));
                    }
                }
            }
            Role::Predecessor(thread) if thread.is_finished() => {
                match thread.join().map_err(|_| Error::Crashed)? {
                    Some(predecessor) => Role::Replaced(predecessor.into()),
                    None => self.be_alone(),
                }
            }
            Role::Alone => self.admit_successor(listener).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot hand over");
                self.be_alone()
            }),
            role => role,
        };
        Ok(match self.role {
            Role::Replaced(_) => Step::Stop,
            Role::Successor(_) if self.parts.served.lock().custody != Custody::This => Step::Wait,
            _ => Step::Accept,
        })
    }

    /// The listener has stopped. Passes the last clients on, if a successor has taken over.
    pub fn finish(&mut self) -> Result<(), Error> {
        // Parked connections are taken up under this lock, and must reach their worker before it winds down.
        let served = self.parts.served.lock();
        self.parts.is_stopping.store(true, Ordering::SeqCst);
        drop(served);
        match std::mem::replace(&mut self.role, Role::Alone) {
            Role::Replaced(predecessor) => return predecessor.finish(),
            role => self.role = role,
        }
        Ok(())
    }

    fn be_alone(&self) -> Role {
        self.has_files_in_common.store(false, Ordering::SeqCst);
        Role::Alone
    }

    fn admit_successor(&self, listener: &Listener) -> io::Result<Role> {
        let Some((door, channel)) = self.door.as_ref().and_then(|it| Some((it, it.accept()?)))
        else {
            return Ok(Role::Alone);
        };
        let lent = Vec::from_iter([door.lend()?].into_iter().chain(listener.lend()?));
        self.has_files_in_common.store(true, Ordering::SeqCst);
        let (predecessor, terms) = (
            Predecessor::new(self.parts.clone(), channel),
            self.terms.clone(),
        );
        spawn(move || predecessor.run(&terms.0, lent)).map(Role::Predecessor)
    }
}

fn spawn<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name("handover".into()).spawn(run)
}
