//! Joins the rule for [writes in doubt](stonework_nbd::Doubts) to the sockets of a shared attachment, and to
//! [its file](crate::doubt_file).
//!
//! **Invariant.** The file has a connection's note before any of its writes is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use stonework_control::ShutOut;
use stonework_nbd::{Client, Doubts, Slot, SuspendedDoubt, Verdict};

use crate::doubt_file::DoubtFile;
use crate::peer::{self, Peer};
use crate::socket::Socket;

/// The kernel does not announce that a reply has been read. So a connection looks again after half of the time
/// for which it has been idle, within these limits.
const MIN_RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Why a client gets no connection now.
pub(crate) enum Denial {
    /// See [`Verdict::Wait`].
    Wait,
    /// The text is for the client's user.
    Refused(String),
}

/// The clients of one shared attachment.
pub(crate) struct Sharers {
    volume: String,
    table: Mutex<Table>,
}

struct Table {
    doubts: Doubts,
    file: DoubtFile,
    /// The open connections whose notes the file is sure to have.
    noted: BTreeSet<Slot>,
    peers: BTreeMap<Slot, Peer>,
}

impl Sharers {
    #[cfg(test)]
    pub fn open(path: &Path, volume: &str) -> io::Result<Arc<Self>> {
        Self::open_for(path, volume, &[])
    }

    pub fn open_for(path: &Path, volume: &str, arriving: &[Slot]) -> io::Result<Arc<Self>> {
        let (file, notes) = DoubtFile::open(path, &peer::boot()?)?;
        let doubts = Doubts::restore(notes);
        for (_, client) in doubts
            .shut_out()
            .filter(|(slot, _)| !arriving.contains(slot))
        {
            log_shut_out(volume, client);
        }
        let (volume, peers) = (volume.into(), BTreeMap::new());
        let table = Mutex::new(Table {
            doubts,
            file,
            noted: BTreeSet::new(),
            peers,
        });
        Ok(Arc::new(Self { volume, table }))
    }

    /// Whether the file has been left to another process.
    pub fn is_left(&self) -> bool {
        self.table().file.is_left()
    }

    /// The widest refusal that is in force.
    pub fn shut_out(&self) -> Option<ShutOut> {
        let table = self.table_without_exited();
        let is_guest = |client: &&Client| matches!(client, Client::Guest(_));
        let clients = table.doubts.shut_out().map(|(_, client)| client);
        clients.min_by_key(is_guest).map(|it| match is_guest(&it) {
            true => ShutOut::Guest(it.to_string()),
            false => ShutOut::All(it.to_string()),
        })
    }

    pub fn admit(self: &Arc<Self>, client: Client, peer: Peer) -> Result<Arc<Sharer>, Denial> {
        let mut table = self.table_without_exited();
        let reason = match (table.doubts).judge(&client, |it| table.peers[&it].has_hung_up()) {
            Verdict::Admit => {
                let slot = table.doubts.open(client);
                // The line takes its space now, so that a full disk refuses a connection and no write.
                if let Err(error) = table.file.write(slot, None) {
                    table.doubts.close(slot);
                    tracing::error!(%error, "cannot write to `state_dir`");
                    return Err(Denial::Refused(format!(
                        "the gateway's `state_dir`: {error}"
                    )));
                }
                table.peers.insert(slot, peer.clone());
                let sharers = self.clone();
                return Ok(Arc::new(Sharer {
                    sharers,
                    slot,
                    peer,
                }));
            }
            Verdict::Wait => return Err(Denial::Wait),
            Verdict::Taken => {
                "a remote sharer has one connection, and one that has written is open"
            }
            Verdict::ShutOut(_) => {
                "this client is shut out, since a connection was lost with a write in doubt; \
                 `stonework volume show` says what to do"
            }
        };
        Err(Denial::Refused(reason.into()))
    }

    /// Takes up a connection that has moved here, before any other is admitted.
    pub fn resume(
        self: &Arc<Self>,
        client: Client,
        peer: Peer,
        doubt: SuspendedDoubt,
    ) -> Arc<Sharer> {
        let (mut table, slot) = (self.table(), doubt.slot);
        table.doubts.resume(client, doubt);
        table.noted.extend(doubt.unread_until.map(|_| slot));
        table.peers.insert(slot, peer.clone());
        let sharers = self.clone();
        Arc::new(Sharer {
            sharers,
            slot,
            peer,
        })
    }

    /// Leaves the file, with its notes, to the process that the connections move to.
    pub fn leave(&self) {
        self.table().file.leave();
    }

    fn table_without_exited(&self) -> MutexGuard<'_, Table> {
        let mut table = self.table();
        for slot in table.doubts.forget_exited(peer::has_exited) {
            // A line that stays is forgotten again at the next start.
            let _ = table.file.write(slot, None);
        }
        table
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One connection. Its session drops this together with the socket, which ends the connection.
pub(crate) struct Sharer {
    sharers: Arc<Sharers>,
    slot: Slot,
    pub peer: Peer,
}

impl Sharer {
    /// Whether the client has said that its guest ends with it.
    pub fn is_guest(&self) -> bool {
        self.ask(|it, slot| matches!(it.client(slot), Client::Guest(_)))
    }

    /// Asks the rule about this connection.
    pub fn ask<T>(&self, question: impl FnOnce(&Doubts, Slot) -> T) -> T {
        question(&self.sharers.table().doubts, self.slot)
    }

    /// Tells the rule of an event, and keeps the file true. Returns `None` if that has failed.
    pub fn tell<T>(&self, event: impl FnOnce(&mut Doubts, Slot) -> T) -> Option<T> {
        let Table {
            doubts,
            file,
            noted,
            ..
        } = &mut *self.sharers.table();
        let outcome = event(doubts, self.slot);
        let note = doubts.note(self.slot);
        if note.is_some() != noted.contains(&self.slot) {
            noted.remove(&self.slot);
            if let Err(error) = file.write(self.slot, note) {
                tracing::error!(%error, "cannot write to `state_dir`");
                doubts.wind_down(self.slot);
                return None;
            }
            noted.extend(note.map(|_| self.slot));
        }
        Some(outcome)
    }

    /// What the volume asks before each time that it stores some of this write.
    pub fn gate(self: &Arc<Self>, write: u64) -> impl Fn() -> bool + use<> {
        let sharer = Arc::downgrade(self);
        move || {
            sharer.upgrade().is_some_and(|sharer| {
                // No new connection is judged between the kernel's answer and the note.
                let may_store =
                    |it: &mut Doubts, slot| it.may_store(slot, write, sharer.peer.listens());
                sharer.tell(may_store) == Some(true)
            })
        }
    }

    /// Judges the writes that have been read so far.
    pub fn judge_writes(&self) -> Verdict {
        let table = self.sharers.table();
        (table.doubts).judge_write(self.slot, |it| table.peers[&it].has_hung_up())
    }

    /// Finds out whether the client has read its replies. Returns when to look again, if it has not.
    pub fn poll_receipt(
        &self,
        socket: &Socket,
        idle_since: Instant,
        now: Instant,
    ) -> Option<Instant> {
        if self.ask(Doubts::awaits_receipt) {
            self.tell(|it, slot| it.handle_receipt(slot, socket.read_bytes()));
        }
        let interval = now.saturating_duration_since(idle_since) / 2;
        self.ask(Doubts::awaits_receipt)
            .then(|| now + interval.clamp(MIN_RECEIPT_POLL_INTERVAL, MAX_RECEIPT_POLL_INTERVAL))
    }
}

impl Drop for Sharer {
    fn drop(&mut self) {
        let mut table = self.sharers.table();
        table.doubts.close(self.slot);
        table.peers.remove(&self.slot);
        table.noted.remove(&self.slot);
        if let Some(client) = table
            .doubts
            .note(self.slot)
            .filter(|_| !table.file.is_left())
        {
            log_shut_out(&self.sharers.volume, client);
        }
    }
}

fn log_shut_out(volume: &str, client: &Client) {
    tracing::warn!(
        volume,
        "{client} is shut out of {volume}, since it lost its connection with a write in doubt; \
         `stonework volume show {volume}` says what to do"
    );
}
