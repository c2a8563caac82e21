//! Which of a sharer's writes its gateway may refuse as a second copy, by the rule in docs/GUESTS.md.
//!
//! Only a connection that was *lost* after a write to that place excuses an error for data. It is lost if it has ended
//! without the gateway having read its `NBD_CMD_DISC`. One that is still open excuses an equal write, and the loads
//! never write the same data twice, so that means zeros.
//!
//! `lab/audit/second_copies.py` applies the same rule to a finished record.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use stonework_lab_harness::nbd::{Command, Request};

/// The gateway forgets a write once it has answered so many later ones on that connection.
const REMEMBERED_WRITES: usize = 256;

/// A write's bytes, and whether it is a trim or a write of zeros.
type Place = (Range<u64>, bool);

/// What the connections to one shared attachment have sent. Times are counts of events.
#[derive(Clone, Default)]
pub(crate) struct SecondCopies(Arc<Mutex<Attachment>>);

#[derive(Default)]
struct Attachment {
    now: u64,
    connections: Vec<Connection>,
    /// A client may learn late that its connection is lost. These refusals, with their times, were
    /// right only if one of these connections was lost by then.
    doubts: Vec<(u64, BTreeSet<usize>)>,
}

#[derive(Default)]
struct Connection {
    places: HashMap<Place, Writes>,
    sent_writes: usize,
    /// When each answer to a write came.
    answered_at: Vec<u64>,
    flushed_at: u64,
    refusals: Vec<Refusal>,
    /// When the latest request that has succeeded was sent. The connection had not been lost by then.
    served_at: u64,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Open,
    Lost,
    DisconnectedAt(u64),
}

/// One connection's writes to one place.
#[derive(Default)]
struct Writes {
    /// How many have not succeeded.
    open: usize,
    /// The connection's `sent_writes` at the last success.
    sent_before_success: usize,
    has_excused: bool,
}

struct Refusal {
    bytes: Range<u64>,
    sent_at: u64,
    read_at: Option<u64>,
}

impl Connection {
    fn is_remembered(&self, place: &Place, at: u64) -> bool {
        // A connection may get answers after its loss, and those make the gateway forget nothing.
        let at = at.min(self.served_at);
        self.places.get(place).is_some_and(|writes| {
            let last_answer = writes.sent_before_success + REMEMBERED_WRITES - 1;
            writes.open > 0 || self.answered_at.get(last_answer).is_none_or(|&it| it > at)
        })
    }

    fn has_standing_refusal(&self, bytes: &Range<u64>, sent_at: u64) -> bool {
        self.refusals.iter().any(|it| {
            (bytes.start <= it.bytes.start && it.bytes.end <= bytes.end)
                && self.flushed_at > it.sent_at
                && it.read_at.is_none_or(|read_at| read_at > sent_at)
        })
    }
}

impl Attachment {
    /// A lost connection excuses one refusal of data at each of its places.
    fn excuse(&mut self, own: usize, place: &Place, sent_at: u64) -> bool {
        let (bytes, is_zeros) = place;
        let mut open = BTreeSet::new();
        for (index, other) in self.connections.iter_mut().enumerate() {
            if index == own || !other.is_remembered(place, sent_at) {
                continue;
            }
            let excuses = match other.stage {
                // A refusal that stands outlasts its connection.
                Stage::DisconnectedAt(at) => {
                    *is_zeros && (sent_at < at || other.has_standing_refusal(bytes, sent_at))
                }
                _ if *is_zeros => true,
                Stage::Lost => {
                    let writes = other.places.get_mut(place).expect("it is remembered");
                    !std::mem::replace(&mut writes.has_excused, true)
                }
                Stage::Open => {
                    open.insert(index);
                    false
                }
            };
            if excuses {
                return true;
            }
        }
        let is_in_doubt = !open.is_empty();
        self.doubts.extend(is_in_doubt.then_some((self.now, open)));
        is_in_doubt
    }

    /// The connection had not been lost at this time. Fails if that leaves a refusal without an excuse.
    fn rule_out(&mut self, index: usize, at: u64) -> Result<(), String> {
        for (refused_at, lost) in &mut self.doubts {
            if *refused_at < at && lost.remove(&index) && lost.is_empty() {
                return Err("a write got EIO, and no lost connection had written there".into());
            }
        }
        Ok(())
    }
}

impl SecondCopies {
    pub fn connect(&self) -> Witness {
        let connections = &mut self.0.lock().unwrap().connections;
        connections.push(Connection::default());
        Witness {
            attachment: self.clone(),
            index: connections.len() - 1,
        }
    }
}

/// Is told what one connection sends and gets. Drop it when the connection ends, which counts as a loss
/// unless [`Self::note_disconnect`] came first.
pub(crate) struct Witness {
    attachment: SecondCopies,
    index: usize,
}

impl Witness {
    /// Call this before the request is sent. Returns the time.
    pub fn note_request(&self, request: Request) -> u64 {
        self.with(|attachment| {
            let (now, own) = (attachment.now, &mut attachment.connections[self.index]);
            if let Some(place) = place_of(request) {
                own.places.entry(place).or_default().open += 1;
                own.sent_writes += 1;
            } else if request.command == Command::Flush {
                own.flushed_at = now;
            } else {
                let read = bytes_of(request);
                for refusal in &mut own.refusals {
                    if read.start < refusal.bytes.end && refusal.bytes.start < read.end {
                        refusal.read_at.get_or_insert(now);
                    }
                }
            }
            now
        })
    }

    /// Fails if this shows that an earlier refusal had no lost connection behind it.
    pub fn note_success(&self, request: Request, sent_at: u64) -> Result<(), String> {
        self.with(|attachment| {
            let own = &mut attachment.connections[self.index];
            own.served_at = own.served_at.max(sent_at);
            if let Some(place) = place_of(request) {
                own.answered_at.push(attachment.now);
                let writes = own.places.get_mut(&place).expect("it was noted");
                writes.open -= 1;
                writes.sent_before_success = own.sent_writes;
            }
            attachment.rule_out(self.index, sent_at)
        })
    }

    /// The gateway has read `NBD_CMD_DISC`, and has hung up. Fails like [`Self::note_success`].
    pub fn note_disconnect(&self) -> Result<(), String> {
        self.with(|attachment| {
            attachment.connections[self.index].stage = Stage::DisconnectedAt(attachment.now);
            attachment.rule_out(self.index, attachment.now)
        })
    }

    /// Takes note of an EIO, and says whether the rule allows it.
    pub fn allows_refusal(&self, request: Request, sent_at: u64) -> bool {
        let Some(place) = place_of(request) else {
            return false;
        };
        self.with(|attachment| {
            let own = &mut attachment.connections[self.index];
            own.answered_at.push(attachment.now);
            let stands = own.has_standing_refusal(&place.0, sent_at);
            own.refusals.push(Refusal {
                bytes: place.0.clone(),
                sent_at,
                read_at: None,
            });
            stands || attachment.excuse(self.index, &place, sent_at)
        })
    }

    fn with<T>(&self, event: impl FnOnce(&mut Attachment) -> T) -> T {
        let mut attachment = self.attachment.0.lock().unwrap();
        attachment.now += 1;
        event(&mut attachment)
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.with(|attachment| {
            let own = &mut attachment.connections[self.index];
            if own.stage == Stage::Open {
                own.stage = Stage::Lost;
            }
        });
    }
}

fn bytes_of(request: Request) -> Range<u64> {
    request.offset..request.offset + u64::from(request.length)
}

fn place_of(request: Request) -> Option<Place> {
    match request.command {
        Command::Read | Command::Flush => None,
        command => Some((bytes_of(request), command != Command::Write)),
    }
}

#[cfg(test)]
mod tests {
    use super::Command::{Flush, Read, Trim, Write};
    use super::*;

    fn send(witness: &Witness, command: Command, offset: u64) -> (Request, u64) {
        let request = Request {
            command,
            offset,
            length: 1,
        };
        (request, witness.note_request(request))
    }

    fn may_succeed(witness: &Witness, command: Command, offset: u64) -> bool {
        let (request, sent_at) = send(witness, command, offset);
        witness.note_success(request, sent_at).is_ok()
    }

    fn may_fail(witness: &Witness, command: Command, offset: u64) -> bool {
        let (request, sent_at) = send(witness, command, offset);
        witness.allows_refusal(request, sent_at)
    }

    #[test]
    fn a_lost_connection_excuses_one_error_at_each_of_its_last_places() {
        let attachment = SecondCopies::default();
        let (lost, new) = (attachment.connect(), attachment.connect());
        assert!((0..=REMEMBERED_WRITES as u64).all(|it| may_succeed(&lost, Write, it)));
        assert!(may_succeed(&lost, Read, 0));
        drop(lost);

        assert!(!may_fail(&new, Write, 0) && !may_fail(&new, Trim, 1) && !may_fail(&new, Read, 1));
        assert!(may_fail(&new, Write, 1) && !may_fail(&new, Write, 1));
        send(&new, Flush, 0);
        assert!(may_fail(&new, Write, 1));
        send(&new, Read, 1);
        assert!(!may_fail(&new, Write, 1));
    }

    #[test]
    fn an_open_connection_excuses_only_equal_zeros() {
        for command in [Trim, Write] {
            let attachment = SecondCopies::default();
            let (one, other) = (attachment.connect(), attachment.connect());
            assert!(may_succeed(&one, command, 0) && may_fail(&other, command, 0));
            assert_eq!(may_succeed(&one, Read, 9), command == Trim);
        }
    }

    #[test]
    fn a_connection_that_is_idle_until_it_disconnects_excuses_no_data() {
        let attachment = SecondCopies::default();
        let (idle, other) = (attachment.connect(), attachment.connect());
        assert!(may_succeed(&idle, Write, 0) && may_fail(&other, Write, 0));
        assert!(idle.note_disconnect().is_err());
    }

    #[test]
    fn a_connection_that_has_disconnected_excuses_nothing() {
        for command in [Trim, Write] {
            let attachment = SecondCopies::default();
            let old = attachment.connect();
            assert!(may_succeed(&old, command, 0));
            old.note_disconnect().unwrap();
            drop(old);
            assert!(!may_fail(&attachment.connect(), command, 0));
        }
    }
}
