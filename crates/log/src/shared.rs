//! Writing to a shared log, in which each sector is a register with many writers.
//!
//! A write takes two rounds. The first finds a timestamp above that of every write or read that has
//! ended, and of what a dead writer has left. It also proves that the log was open after the write began.
//! The second stores the entry.
//! Each member's acknowledgement has a tag for every other member. The writer passes those on, so that
//! the members learn which entries a quorum has, and drop the older ones by themselves.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{
    AttachmentId, Grant, LogCode, NodeKey, Position, SECTOR_BYTES, Signed, Verified, Volume,
};
use stonework_mutant::mutant;
use stonework_seal::EntrySeal;
use stonework_task::{Lane, Round, Session, Signal, Time, Window};
use stonework_wire::{
    Ask, Author, Body, EntryHeader, EntryKind, EntryName, Priority, Refusal, Replica, Reply,
    Sectors, Tag,
};

use crate::decide::Counted;
use crate::replica::{self, shared_charge};

/// Tags wait this long for the acknowledgements beyond a quorum, and then as long again for the tags of
/// other entries, with which they share a message.
const TAGS_DELAY: Duration = Duration::from_millis(5);

/// How long a client waits for a member whose answer it can do without.
const PATIENCE: Duration = Duration::from_secs(1);

/// How far a timestamp may be above the k-th highest. Each write in flight adds one at most, so only a liar's is
/// further ahead. Members compare timestamps with nanoseconds, so a liar can delay a write by a millisecond.
const MAX_LEAD: u64 = 1 << 20;

/// A signed timestamp does not tell its log, so a lying member can show a writer any that an older log has had. Counting
/// never gets this far, and every clock has passed it, so a timestamp up to this one is believed whatever its lead.
const MAX_COUNTED_TIME: u64 = 1 << 48;

/// The acknowledgements of one entry, each with its member's position.
type Acknowledgements = Vec<(Position, Vec<Tag>)>;

pub(crate) struct State {
    pub session: Session,
    /// A record in which the log is open.
    pub volume: Verified<Volume>,
    /// Where reads take room for their answers.
    pub reads: Rc<Lane>,
    unsent_tags: RefCell<Vec<(EntryName, Acknowledgements)>>,
    /// The latest attachment that is known: the client's own, or one of which a read has found an entry.
    pub latest_author: Cell<AttachmentId>,
    /// How many logs in a row before this one the client has had closed for a doubt, and whether this one too.
    pub doubted_logs: Cell<u32>,
    pub is_doubted: Cell<bool>,
    /// Since when a request has needed the log to be closed, and no manager has answered.
    pub close_needed_at: Cell<Option<Time>>,
    changed: Signal,
}

/// One client's use of one shared log. Cheap to clone.
#[derive(Clone)]
pub struct SharedLog(pub(crate) Rc<State>);

impl SharedLog {
    /// For the log of the session's record, which is shared.
    pub fn new(session: &Session) -> Self {
        Self::within(session, &Window::new(usize::MAX))
    }

    /// The same, for reads that take room in this window.
    pub fn within(session: &Session, answers: &Window) -> Self {
        assert!(session.volume().is_shared());
        let own = session.credentials().grant.as_ref().map(|it| it.attachment);
        Self(Rc::new(State {
            session: session.clone(),
            volume: session.volume(),
            reads: answers.lane(),
            unsent_tags: RefCell::default(),
            latest_author: Cell::new(own.unwrap_or_default()),
            doubted_logs: Cell::new(0),
            is_doubted: Cell::new(false),
            close_needed_at: Cell::new(None),
            changed: Signal::default(),
        }))
    }

    /// A record in which the log is open.
    pub fn volume(&self) -> &Volume {
        &self.0.volume
    }

    /// The most sectors that one entry should write: so few that a writer's share holds several, but at
    /// least a block of the size that the volume writes atomically. It is 0 if the log has no room for that.
    pub fn entry_sectors(&self) -> u64 {
        let quota = self.volume().log.quota_bytes;
        let charge = |end: u64| {
            let sectors = Sectors {
                start: 0,
                end,
                is_trim: false,
            };
            shared_charge(self.volume(), sectors, 1)
        };
        let mut sectors = u64::from(self.volume().block_bytes) / SECTOR_BYTES as u64;
        while sectors < Sectors::MAX_WRITTEN && 8 * charge(2 * sectors) <= quota {
            sectors *= 2;
        }
        if charge(sectors) <= replica::writers_bytes(quota) {
            sectors
        } else {
            0
        }
    }

    /// Notes that a request cannot go on in this log.
    pub fn ask_for_close(&self) {
        let now = self.0.session.context().now();
        self.0.close_needed_at.update(|at| at.or(Some(now)));
        self.0.changed.notify();
    }

    /// Notes that a manager has answered the petition for a close, so that readers go on waiting for it.
    pub fn note_managers_answer(&self) {
        let now = self.0.session.context().now();
        self.0.close_needed_at.update(|at| at.map(|_| now));
    }

    /// Takes over what this client has learned in its last log.
    pub fn follow(&self, last: &Self) {
        (self.0.latest_author).update(|own| own.max(last.0.latest_author.get()));
        if last.0.is_doubted.get() {
            (self.0.doubted_logs).set(last.0.doubted_logs.get().saturating_add(1));
        }
    }

    /// Ends once a request needs the log to be closed.
    pub async fn until_close_is_needed(&self) {
        self.0
            .changed
            .until(|| self.0.close_needed_at.get().is_some())
            .await;
    }

    /// Ends when 2f+1 members have said that the log is open. No later log had begun when they were asked.
    pub(crate) async fn confirm_open(&self) {
        let mut round = self.0.session.round(Priority::Guest);
        for seat in &self.volume().log.members {
            round.send(seat.server, self.body(Ask::Time), Bytes::new());
        }
        let mut missing = self.code().witnesses() - usize::from(mutant!(few_own_witnesses));
        while missing > 0 {
            match round.next().await.result {
                Ok(Reply::Time(..)) => missing -= 1,
                _ => round.reject(),
            }
        }
    }

    /// The first round of a write, which gives its timestamp.
    ///
    /// Whatever has ended is held by k correct members of any quorum, so the k-th highest timestamp covers that.
    /// But a dead writer's entry can count though only one correct member of the quorum has it, and must not land
    /// on this write. So a higher timestamp is believed too, if a writer has signed it. One that is far ahead comes
    /// from a lying writer, and the members might refuse the next.
    pub async fn next_time(&self) -> u64 {
        mutant!(skips_first_round => return self.0.session.context().now().as_nanos() as u64);
        let (code, mut round) = (self.code(), self.0.session.round(Priority::Guest));
        for seat in &self.volume().log.members {
            round.send(seat.server, self.body(Ask::Time), Bytes::new());
        }
        let mut times = Vec::with_capacity(code.quorum());
        while times.len() < code.quorum() - usize::from(mutant!(few_times)) {
            match round.next().await.result {
                Ok(Reply::Time(time, proof)) => times.push((time, proof)),
                _ => round.reject(),
            }
        }

        times.sort_unstable_by_key(|(time, _)| std::cmp::Reverse(*time));
        let rank = code.data() - 1;
        mutant!(highest_time => let rank = 0);
        mutant!(second_highest_time => let rank = code.faults());
        mutant!(low_time => let rank = code.data());
        let ended = times[rank].0;
        mutant!(ignores_signed_times => return ended.saturating_add(1));
        let limit = ended.saturating_add(MAX_LEAD).max(MAX_COUNTED_TIME);
        mutant!(lead_only => let limit = ended.saturating_add(MAX_LEAD));
        let is_believed = |number: u64, &(digest, ref author): &(_, Author)| {
            let name = EntryName { number, digest };
            number > ended
                && (number <= limit || mutant!(any_signed_time))
                && replica::is_signed(&self.0.session, self.volume(), author, name)
        };
        let believed = (times.iter())
            .find(|(time, proof)| proof.as_ref().is_some_and(|it| is_believed(*time, it)));
        believed.map_or(ended, |(time, _)| *time).saturating_add(1)
    }

    /// The second round of a write. It ends when q members have the entry on their disks.
    pub async fn append(
        &self,
        (key, grant): (&NodeKey, &Signed<Grant>),
        time: u64,
        sectors: Sectors,
        data: &[u8],
    ) {
        let header = EntryHeader {
            log: self.volume().log.id,
            number: time,
            kind: EntryKind::Shared(sectors),
        };
        let (seal, fragments) = EntrySeal::new(self.code(), &[data]);
        let replica = Replica {
            author: replica::sign(key, grant, header.name(&seal)),
            header,
            seal,
            positions: Vec::new(),
        };
        let own = |position: Position| (vec![position], fragments[usize::from(position)].clone());
        let needed = self.code().quorum() - usize::from(mutant!(few_shared_acks));
        self.store(replica, own, false, needed).await;
    }

    /// Stores an entry that a read has found, so that no later read can miss it. A member whose hash in
    /// the seal is junk could never check its own fragment, and gets k others.
    pub(crate) async fn write_back(&self, entry: &Counted) {
        let code = self.code();
        let (_, fragments) = EntrySeal::new(code, &[&entry.payload]);
        let mut others: Vec<_> = entry.fragments.iter().collect();
        others.sort_by_key(|fragment| fragment.position());
        others.dedup_by_key(|fragment| fragment.position());
        others.truncate(code.data());

        let share = |position: Position| {
            let own = fragments[usize::from(position)].clone();
            if entry.seal.check(code, position, own.clone()).is_ok() {
                return (vec![position], own);
            }
            let bytes: Vec<_> = others.iter().map(|other| other.bytes()).collect();
            let positions = others.iter().map(|other| other.position());
            (positions.collect(), bytes.concat().into())
        };
        let replica = Replica {
            header: entry.header,
            seal: entry.seal.clone(),
            author: (entry.author.clone()).expect("the author of a doubtful entry is checked"),
            positions: Vec::new(),
        };
        let needed = code.quorum() - usize::from(mutant!(short_write_back));
        self.store(replica, share, true, needed).await;
    }

    /// `share` gives the positions and the fragments for the member at a position.
    async fn store(
        &self,
        replica: Replica,
        share: impl Fn(Position) -> (Vec<Position>, Bytes),
        is_write_back: bool,
        needed: usize,
    ) {
        let (context, code) = (self.0.session.context(), self.code());
        let mut round = self.0.session.round(Priority::Guest);
        for (position, seat) in (0..).zip(&self.volume().log.members) {
            let (positions, payload) = share(position);
            let replica = Box::new(Replica {
                positions,
                ..replica.clone()
            });
            let ask = Ask::Store {
                replica,
                is_write_back,
            };
            round.send(seat.server, self.body(ask), payload);
        }

        // A liar alone must not have the log closed, unless a silent member leaves no quorum without it.
        let (began, mut full, mut acknowledgements) = (context.now(), 0u32, Vec::new());
        while acknowledgements.len() < needed {
            let answer = round.next().await;
            match answer.result {
                Ok(Reply::Tags(tags)) if tags.len() <= code.width() => {
                    acknowledgements.push((answer.index as Position, tags))
                }
                Err(Refusal::OverQuota) => {
                    full |= 1 << answer.index;
                    if full.count_ones() as usize > code.faults()
                        || context.now() > began + PATIENCE
                    {
                        self.ask_for_close();
                    }
                }
                _ => round.reject(),
            }
        }

        let name = replica.header.name(&replica.seal);
        let passing = self.clone().pass_on(name, acknowledgements, round);
        context.spawn(passing).detach();
    }

    /// A liar's tags may be junk, and a silent member's never come. So the tags of a quorum go at once,
    /// and all of them again if the rest arrive later.
    async fn pass_on(
        self,
        name: EntryName,
        mut acknowledgements: Acknowledgements,
        mut round: Round,
    ) {
        let (context, mut passed_on) = (self.0.session.context(), 0);
        for wait in [TAGS_DELAY, PATIENCE] {
            let the_rest = async {
                while acknowledgements.len() < self.code().width() {
                    let answer = round.next().await;
                    if let Ok(Reply::Tags(tags)) = answer.result
                        && tags.len() <= self.code().width()
                    {
                        acknowledgements.push((answer.index as Position, tags));
                    }
                }
            };
            context.timeout(wait, the_rest).await;

            if acknowledgements.len() > passed_on {
                passed_on = acknowledgements.len();
                let mut unsent = self.0.unsent_tags.borrow_mut();
                unsent.push((name, acknowledgements.clone()));
                if unsent.len() == 1 {
                    context.spawn(self.clone().send_tags()).detach();
                }
            }
        }
    }

    async fn send_tags(self) {
        let (session, context) = (&self.0.session, self.0.session.context());
        context.sleep(TAGS_DELAY).await;

        let (mut round, mut sent) = (session.round(Priority::Guest), 0);
        for batch in self.0.unsent_tags.take().chunks(Ask::MAX_COLLECTED) {
            for (position, seat) in self.volume().log.members.iter().enumerate() {
                let entries = batch.iter().map(|(name, acknowledgements)| {
                    let tag = |(from, tags): &(_, Vec<Tag>)| Some((*from, *tags.get(position)?));
                    (*name, acknowledgements.iter().filter_map(tag).collect())
                });
                round.send(
                    seat.server,
                    self.body(Ask::Collect(entries.collect())),
                    Bytes::new(),
                );
                sent += 1;
            }
        }
        context.timeout(2 * PATIENCE, round.count_done(sent)).await;
    }

    pub(crate) fn code(&self) -> LogCode {
        self.volume().code.log()
    }

    pub(crate) fn body(&self, ask: Ask) -> Body {
        let log = self.volume().log.id;
        Body::Shared { log, ask }
    }
}
