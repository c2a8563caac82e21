//! The first round of a shared write, in which it takes its name and tells q members.
//!
//! **Problem.** A writer may die with its entry on the way, or on too few members for a reader to decode. That entry
//! must not appear after another client has written the block, or has read it without the entry.
//!
//! **Rule.** An entry is sent only once q members know its name. So every later write goes above it, and every later
//! read [waits for it](crate::shared_read). The writer guesses a number from its clock, and the members answer with the
//! highest that the blocks had. If the guess is too low, it announces a higher number in its place. That one is never
//! replaced, whatever the answers say, so no writer can starve another.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use stonework_map::{Grant, NodeKey, Position, Signed};
use stonework_mutant::mutant;
use stonework_seal::EntrySeal;
use stonework_wire::{
    Announcement, Ask, EntryHeader, EntryKind, Finished, Named, Replica, Reply, Sectors, WriterId,
};

use crate::SharedLog;
use crate::replica::{self, MAX_UNCHECKED_NUMBER};
use crate::shared::{PATIENCE, Refusers};

/// No clock makes a guess so high that a member would compare it with its own.
const MAX_GUESS: u64 = MAX_UNCHECKED_NUMBER / 2 - 1;

/// How far a number may be above the k-th highest. Each write in flight adds one at most, so only a liar's is
/// further ahead. Members compare such numbers with nanoseconds, so a liar can delay a write by a millisecond.
const MAX_LEAD: u64 = 1 << 20;

/// One client's writes in one log.
pub(crate) struct Writer {
    id: WriterId,
    next_serial: u64,
    unfinished: BTreeSet<u64>,
    last_guess: u64,
}

impl Writer {
    pub fn new(id: WriterId) -> Self {
        Self {
            id,
            next_serial: 0,
            unfinished: BTreeSet::new(),
            last_guess: 0,
        }
    }

    /// The writes that q members have stored, as far as one message can tell them.
    pub fn finished(&self) -> Finished {
        let mut unfinished = self.unfinished.iter().copied();
        Finished {
            writer: self.id,
            except: unfinished.by_ref().take(Finished::MAX_EXCEPTIONS).collect(),
            below: unfinished.next().unwrap_or(self.next_serial),
        }
    }

    /// The serial and the guess of a new write.
    fn begin(&mut self, clock_us: u128) -> (u64, u64) {
        let serial = self.next_serial;
        self.next_serial += 1;
        self.unfinished.insert(serial);
        self.last_guess = clock_us
            .max((self.last_guess + 1).into())
            .min(MAX_GUESS.into()) as u64;
        (serial, self.last_guess)
    }
}

/// An entry whose name q members know. Readers wait for it, so it has the log closed if it is dropped unstored.
pub struct Announced<'a> {
    log: &'a SharedLog,
    serial: u64,
    header: EntryHeader,
    seal: EntrySeal,
    fragments: Vec<Bytes>,
}

impl SharedLog {
    /// Takes a name for a write or a trim. This also proves that the log was open after the call.
    pub async fn announce(&self, sectors: Sectors, data: &[u8]) -> Announced<'_> {
        let clock_us = self.0.session.context().wall_clock().as_micros();
        let (serial, guess) = self.0.writer.borrow_mut().begin(clock_us);
        let (seal, fragments) = EntrySeal::new(self.code(), &[data]);
        let header = EntryHeader {
            log: self.volume().log.id,
            number: guess,
            kind: EntryKind::Shared(sectors),
        };
        let mut entry = Announced {
            log: self,
            serial,
            header,
            seal,
            fragments,
        };
        mutant!(skips_first_round => return entry);

        let taken = entry.tell(sectors, true).await;
        if taken >= guess && !mutant!(keeps_beaten_guess) {
            entry.header.number = taken.saturating_add(1);
            if !mutant!(no_second_announcement) {
                entry.tell(sectors, false).await;
            }
        }
        entry
    }
}

impl Announced<'_> {
    /// The entry's number.
    pub fn number(&self) -> u64 {
        self.header.number
    }

    /// The last round of a write. It ends when q members have the entry on their disks.
    pub async fn store(self, (key, grant): (&NodeKey, &Signed<Grant>)) {
        let replica = Replica {
            author: replica::sign(key, grant, self.header.name(&self.seal)),
            header: self.header,
            seal: self.seal.clone(),
            positions: Vec::new(),
        };
        let own = |at: Position| (vec![at], self.fragments[usize::from(at)].clone());
        let needed = self.log.code().quorum() - usize::from(mutant!(few_shared_acks));
        mutant!(finishes_unstored => self.log.0.writer.borrow_mut().unfinished.remove(&self.serial));
        self.log.store(replica, own, false, needed).await;
        self.log
            .0
            .writer
            .borrow_mut()
            .unfinished
            .remove(&self.serial);
    }

    /// Announces the present name to q members, and gives the number that a write of these blocks must exceed.
    ///
    /// That is the (f+1)-th highest answer, so some correct member has it. The k-th highest would cover the names that q
    /// members know, but a read also returns names that it has heard from only f+1 correct members.
    ///
    /// A lying member can repeat a number that only a member with a fast clock has taken, and the others would refuse
    /// the next. Any q answers will do, so the writer then waits a while for more, and takes the lowest q. If the
    /// number stays, it is used all the same, and the refusals have the log closed.
    async fn tell(&self, sectors: Sectors, is_guess: bool) -> u64 {
        let (log, code, context) = (self.log, self.log.code(), self.log.0.session.context());
        let name = self.header.name(&self.seal);
        let mut round = log.ask_all(Ask::Announce(Announcement {
            writer: log.0.writer.borrow().id,
            serial: self.serial,
            named: Named { name, sectors },
        }));
        let mut refusers = Refusers::new(log);
        let mut hear_one = async |numbers: &mut Vec<u64>| loop {
            let answer = round.next().await;
            match answer.result {
                Ok(Reply::Number(number)) => return numbers.push(number),
                Ok(_) => round.reject(),
                Err(_) => refusers.note(&answer),
            }
        };

        let needed = code.quorum() - usize::from(mutant!(few_announcement_acks));
        let mut numbers = Vec::with_capacity(code.width());
        while numbers.len() < needed {
            hear_one(&mut numbers).await;
        }

        let due = context.now() + PATIENCE;
        loop {
            numbers.sort_unstable_by_key(|&number| Reverse(number));
            let lowest = &numbers[numbers.len() - needed..];
            let (taken, known) = (lowest[code.faults()], lowest[code.data() - 1]);
            mutant!(highest_number => return lowest[0]);
            mutant!(writer_takes_kth => return known);
            mutant!(low_number => return lowest[code.data()]);

            let is_ahead = taken >= known.saturating_add(MAX_LEAD).max(MAX_UNCHECKED_NUMBER);
            if !(is_guess && is_ahead) || numbers.len() == code.width() || mutant!(follows_any_lead)
            {
                return taken;
            }
            let left = due.saturating_sub(context.now());
            if context
                .timeout(left, hear_one(&mut numbers))
                .await
                .is_none()
            {
                return taken;
            }
        }
    }
}

impl Drop for Announced<'_> {
    fn drop(&mut self) {
        let is_unstored = self.log.0.writer.borrow().unfinished.contains(&self.serial);
        if is_unstored && !mutant!(leaves_dropped_announcements) {
            self.log.ask_for_close();
        }
    }
}
