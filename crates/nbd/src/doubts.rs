//! Decides which clients of a shared export are shut out, because they could send a write twice.
//!
//! **Problem.** A client that loses its connection sends its unanswered writes again. The first copy may have
//! taken effect, and another sharer may have read it and replaced it since. The second copy would undo that
//! acknowledged write. NBD has no ids, and QEMU cuts and merges its requests anew, so nothing tells a copy
//! from a new write.
//!
//! **Rule.** A write is *in doubt* from the moment when it may be stored until its client has read the reply,
//! or has said that it is leaving. If a connection ends with a write in doubt, its client is *shut out*: it
//! gets no connection again. To refuse only its writes would not do, since a QEMU that can flush can migrate,
//! and would send the copy to another host.
//!
//! A new process may carry on an old one's guest, as a restarted storage daemon does. So all clients count as
//! one, except for processes that are known to be their own guests.
//!
//! **Invariant.** The driver keeps each [`Doubts::note`] where its successor finds it, before it stores the write.

use std::collections::BTreeSet;

use stonework_mutant::mutant;

/// The other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Client {
    /// A process on this host whose guest ends with it, such as a QEMU.
    Guest(u32),
    /// Any other process on this host.
    Process(u32),
    /// A client on this host whose process is not known. The text is for people.
    Local(String),
    /// A client of which the kernel shows neither what it has read, nor that it has gone.
    Remote(String),
}

impl Client {
    /// Whether `other` may send this client's writes again.
    fn may_go_on_as(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Guest(own), Self::Guest(pid) | Self::Process(pid)) => own == pid,
            (Self::Process(own), Self::Process(pid)) if mutant!(takes_processes_for_guests) => {
                own == pid
            }
            _ => true,
        }
    }

    /// Whether the client may be on another host.
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Remote(_))
    }
}

impl std::fmt::Display for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Guest(pid) | Self::Process(pid) => write!(formatter, "process {pid}"),
            Self::Local(name) | Self::Remote(name) => formatter.write_str(name),
        }
    }
}

/// A connection's number. It is used again once the connection has ended without a doubt.
pub type Slot = usize;

#[derive(Clone, PartialEq, Eq, Hash)]
enum State {
    /// The client has the reply to every write that may have been stored.
    Clear,
    /// The writes with these numbers may have been stored, and have no reply yet.
    Writing(BTreeSet<u64>),
    /// They all have replies, which are not yet all in the socket.
    Replying,
    /// The replies are within so many first bytes of the connection's output.
    Unread(u64),
    /// The client has sent `NBD_CMD_DISC`, so it repeats nothing.
    Leaving,
    /// The connection has ended with a write in doubt.
    ShutOut,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Entry {
    client: Client,
    state: State,
    /// The connection is to end at no cost to its client, so no further write may come into doubt.
    is_winding_down: bool,
}

impl Entry {
    fn new(client: Client, state: State) -> Self {
        Self {
            client,
            state,
            is_winding_down: false,
        }
    }

    fn is_in_doubt(&self) -> bool {
        !matches!(self.state, State::Clear | State::Leaving)
    }
}

/// What the rule knows of a connection that moves to another process, with all its replies in the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SuspendedDoubt {
    /// The slot, whose note stays where it is.
    pub slot: Slot,
    /// A write is in doubt until the client has read so many bytes of the connection's output.
    pub unread_until: Option<u64>,
    /// Whether no further write may come into doubt.
    pub is_winding_down: bool,
}

/// Whether a client may open a connection, or start a write on one. The later variants prevail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It may.
    Admit,
    /// Another connection with a write in doubt has hung up. Ask again when that has been read to its end.
    Wait,
    /// A remote connection has a write in doubt, and its client may have given it up unseen.
    Taken,
    /// The client may carry on the one that was shut out in this slot.
    ShutOut(Slot),
}

/// The connections to one shared export, and the clients that are shut out of it.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Doubts(Vec<Option<Entry>>);

impl Doubts {
    /// Begins with the [note](Self::note) of each slot that an earlier process has left.
    pub fn restore(notes: impl IntoIterator<Item = Option<Client>>) -> Self {
        let shut_out = |client| Entry::new(client, State::ShutOut);
        let notes = notes.into_iter().filter(|_| !mutant!(forgets_doubts));
        Self(notes.map(|note| note.map(shut_out)).collect())
    }

    /// The client that is to be shut out if this process dies now.
    pub fn note(&self, slot: Slot) -> Option<&Client> {
        let entry = self.0.get(slot)?.as_ref()?;
        entry.is_in_doubt().then_some(&entry.client)
    }

    /// The other end of an open connection.
    pub fn client(&self, slot: Slot) -> &Client {
        &self.entry(slot).client
    }

    /// The clients that are shut out.
    pub fn shut_out(&self) -> impl Iterator<Item = (Slot, &Client)> {
        let shut_out = self.entries().filter(|(_, it)| it.state == State::ShutOut);
        shut_out.map(|(slot, it)| (slot, &it.client))
    }

    /// Judges a new connection of this client. `has_hung_up` asks the kernel about another connection.
    pub fn judge(&self, client: &Client, has_hung_up: impl Fn(Slot) -> bool) -> Verdict {
        match self.judge_beside(None, client, has_hung_up) {
            Verdict::ShutOut(_) if mutant!(refuses_only_writes) => Verdict::Admit,
            verdict => verdict,
        }
    }

    /// Judges a write that has been read. A client gives a connection up before it sends a copy on another.
    pub fn judge_write(&self, slot: Slot, has_hung_up: impl Fn(Slot) -> bool) -> Verdict {
        let has_hung_up = |other| has_hung_up(other) && !mutant!(ignores_other_connections);
        self.judge_beside(Some(slot), &self.entry(slot).client, has_hung_up)
    }

    fn judge_beside(
        &self,
        own: Option<Slot>,
        client: &Client,
        has_hung_up: impl Fn(Slot) -> bool,
    ) -> Verdict {
        let verdict = |(slot, other): (Slot, &Entry)| match other.state {
            State::ShutOut => Verdict::ShutOut(slot),
            _ if has_hung_up(slot) => Verdict::Wait,
            _ if other.client.is_remote() && !mutant!(trusts_remote_connections) => Verdict::Taken,
            _ => Verdict::Admit,
        };
        let others = self.entries().filter(|&(slot, other)| {
            Some(slot) != own && other.is_in_doubt() && other.client.may_go_on_as(client)
        });
        others.map(verdict).max().unwrap_or(Verdict::Admit)
    }

    /// Adds a connection that has been [admitted](Self::judge). It may succeed any remote one, which
    /// therefore stores no more.
    pub fn open(&mut self, client: Client) -> Slot {
        for other in self.0.iter_mut().flatten() {
            other.is_winding_down |=
                other.client.is_remote() && !mutant!(keeps_older_remote_connections);
        }
        let slot = self.0.iter().position(Option::is_none).unwrap_or_else(|| {
            self.0.push(None);
            self.0.len() - 1
        });
        self.0[slot] = Some(Entry::new(client, State::Clear));
        slot
    }

    /// Whether more of a write may be stored, which puts the write in doubt. `listens` is the kernel's
    /// word, of this moment, that the client can still read the reply.
    pub fn may_store(&mut self, slot: Slot, write: u64, listens: bool) -> bool {
        if !listens && !mutant!(stores_for_the_departed) || !self.may_begin(slot, write) {
            return false;
        }
        match &mut self.entry_mut(slot).state {
            State::Leaving => {}
            State::Writing(writes) => drop(writes.insert(write)),
            state => *state = State::Writing([write].into()),
        }
        true
    }

    /// Whether the write may come into doubt, or is in doubt already.
    pub fn may_begin(&self, slot: Slot, write: u64) -> bool {
        !self.entry(slot).is_winding_down
            || self.is_leaving(slot)
            || self.has_begun(slot, write)
            || mutant!(begins_writes_as_it_stops)
    }

    /// Whether the write may get an error, or be left unanswered, at no risk. A QEMU with `werror=stop`
    /// repeats a write that has failed.
    pub fn may_fail(&self, slot: Slot, write: u64) -> bool {
        !self.has_begun(slot, write) || mutant!(fails_writes_in_doubt)
    }

    fn has_begun(&self, slot: Slot, write: u64) -> bool {
        matches!(&self.entry(slot).state, State::Writing(writes) if writes.contains(&write))
    }

    /// Whether the client has sent `NBD_CMD_DISC`.
    pub fn is_leaving(&self, slot: Slot) -> bool {
        self.entry(slot).state == State::Leaving
    }

    /// The write's reply has been queued.
    pub fn handle_reply(&mut self, slot: Slot, write: u64) {
        let state = &mut self.entry_mut(slot).state;
        if let State::Writing(writes) = state
            && writes.remove(&write)
            && (writes.is_empty() || mutant!(one_reply_ends_all_doubts))
        {
            *state = State::Replying;
        }
    }

    /// All the output that has been queued is in the socket, which has taken so many bytes by now.
    pub fn handle_all_sent(&mut self, slot: Slot, sent_bytes: u64) {
        let state = &mut self.entry_mut(slot).state;
        if *state == State::Replying {
            *state = State::Unread(sent_bytes);
            mutant!(takes_sent_for_read => *state = State::Clear);
        }
    }

    /// Whether the doubt would end if the client read on.
    pub fn awaits_receipt(&self, slot: Slot) -> bool {
        let entry = self.entry(slot);
        matches!(entry.state, State::Unread(_))
            && (!entry.client.is_remote() || mutant!(trusts_remote_receipts))
    }

    /// The kernel shows that at least so many bytes of the output have been taken. For a remote client that
    /// proves nothing, since its host or its proxy may have them.
    pub fn handle_receipt(&mut self, slot: Slot, taken_bytes: u64) {
        if self.awaits_receipt(slot)
            && matches!(self.entry(slot).state, State::Unread(it) if it <= taken_bytes)
        {
            self.entry_mut(slot).state = State::Clear;
        }
    }

    /// The client has sent `NBD_CMD_DISC`.
    pub fn handle_disconnect(&mut self, slot: Slot) {
        self.entry_mut(slot).state = State::Leaving;
    }

    /// Lets only the writes go on that are in doubt already.
    pub fn wind_down(&mut self, slot: Slot) {
        self.entry_mut(slot).is_winding_down = true;
    }

    /// The connection is to end while its client may be between two pieces of one write, and could repeat them all.
    pub fn handle_interruption(&mut self, slot: Slot) {
        if !self.is_leaving(slot) {
            self.entry_mut(slot).state = State::Replying;
        }
    }

    /// The connection has ended, and stores nothing more.
    pub fn close(&mut self, slot: Slot) {
        match self.entry(slot).is_in_doubt() && !mutant!(shuts_nobody_out) {
            true => self.entry_mut(slot).state = State::ShutOut,
            false => self.0[slot] = None,
        }
    }

    /// The state of a connection that owes no reply and is not leaving.
    pub fn suspend(&self, slot: Slot) -> Option<SuspendedDoubt> {
        let entry = self.entry(slot);
        let unread_until = match entry.state {
            State::Clear => None,
            State::Unread(bytes) => Some(bytes),
            _ => return None,
        };
        Some(SuspendedDoubt {
            slot,
            unread_until,
            is_winding_down: entry.is_winding_down,
        })
    }

    /// Takes up a connection that has moved here. Its note has not shut it out, since it never ended.
    pub fn resume(&mut self, client: Client, suspended: SuspendedDoubt) {
        let slots = self.0.len().max(suspended.slot + 1);
        self.0.resize(slots, None);
        self.0[suspended.slot] = Some(Entry {
            client,
            state: suspended.unread_until.map_or(State::Clear, State::Unread),
            is_winding_down: suspended.is_winding_down,
        });
    }

    /// Frees the slots of the guests that were shut out and have exited since, and returns them.
    pub fn forget_exited(&mut self, has_exited: impl Fn(u32) -> bool) -> Vec<Slot> {
        let exited = (self.shut_out())
            .filter(|(_, client)| matches!(client, Client::Guest(pid) if has_exited(*pid)));
        let slots = Vec::from_iter(exited.map(|(slot, _)| slot));
        slots.iter().for_each(|&slot| self.0[slot] = None);
        slots
    }

    fn entries(&self) -> impl Iterator<Item = (Slot, &Entry)> {
        (self.0.iter().enumerate()).filter_map(|(slot, entry)| Some((slot, entry.as_ref()?)))
    }

    fn entry(&self, slot: Slot) -> &Entry {
        self.0[slot].as_ref().expect("the connection is open")
    }

    fn entry_mut(&mut self, slot: Slot) -> &mut Entry {
        self.0[slot].as_mut().expect("the connection is open")
    }
}
