//! One client's use of a shared log, in which each block is a register with many writers.
//!
//! A write [announces](crate::announce) its entry, and then stores it. Each member's acknowledgement has a tag for
//! every other member. The writer passes those on, so that the members learn which entries a quorum has, and drop the
//! older ones by themselves. The same message tells which of its writes have finished.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{AttachmentId, LogCode, Position, Verified, Volume};
use stonework_mutant::mutant;
use stonework_seal::EntrySeal;
use stonework_task::{Answer, Lane, Round, Session, Signal, Task, Time, Window, first};
use stonework_wire::{Ask, Body, EntryName, Priority, Refusal, Replica, Reply, Sectors, Tag};

use crate::announce::Writer;
use crate::decide::Counted;
use crate::replica::{self, shared_charge};

/// Tags wait at least this long for the acknowledgements beyond a quorum, and then as long again for the tags of
/// other entries, with which they share a message. They wait longer if the members are slow, which busy ones are.
const TAGS_DELAY: Duration = Duration::from_millis(5);

/// How long a client waits for a member whose answer it can do without.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);

/// The acknowledgements of one entry, each with its member's position.
type Acknowledgements = Vec<(Position, Vec<Tag>)>;

pub(crate) struct State {
    pub session: Session,
    /// A record in which the log is open.
    pub volume: Verified<Volume>,
    /// Where reads take room for their answers.
    pub reads: Rc<Lane>,
    pub writer: RefCell<Writer>,
    unsent_tags: RefCell<Vec<(EntryName, Acknowledgements)>>,
    /// Repeats the last tags that some member has not answered, for the sake of the finished writes in them.
    reminder: RefCell<Option<Task<()>>>,
    /// The latest attachment that is known: the client's own, or one of which a read has found an entry.
    pub latest_author: Cell<AttachmentId>,
    /// How many logs in a row before this one the client has had closed for a doubt, and whether this one too.
    pub doubted_logs: Cell<u32>,
    pub is_doubted: Cell<bool>,
    needs_close: Cell<bool>,
    changed: Signal,
    /// Is notified when a round begins.
    asking: Signal,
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
            writer: Writer::new(session.context().random()).into(),
            reminder: RefCell::default(),
            unsent_tags: RefCell::default(),
            latest_author: Cell::new(own.unwrap_or_default()),
            doubted_logs: Cell::new(0),
            is_doubted: Cell::new(false),
            needs_close: Cell::new(false),
            changed: Signal::default(),
            asking: Signal::default(),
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
        let mut sectors = replica::unit_sectors(self.volume());
        while sectors < Sectors::MAX_WRITTEN && 8 * charge(2 * sectors) <= quota {
            sectors *= 2;
        }
        if charge(sectors) <= replica::writers_bytes(quota) {
            sectors
        } else {
            0
        }
    }

    /// Whether both are clones of one handle.
    pub fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    /// Notes that a request cannot go on in this log.
    pub fn ask_for_close(&self) {
        self.0.needs_close.set(true);
        self.0.changed.notify();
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
        self.0.changed.until(|| self.0.needs_close.get()).await;
    }

    /// Ends when 2f+1 members have said that the log is open. No later log had begun when they were asked.
    pub(crate) async fn confirm_open(&self) {
        let needed = self.code().witnesses() - usize::from(mutant!(few_empty_witnesses));
        self.ask_all(Ask::Confirm).count_done(needed).await;
    }

    /// Ends when q members have said that the log is open, so that a close could end.
    pub async fn reach_quorum(&self) {
        self.ask_all(Ask::Confirm)
            .count_done(self.code().quorum())
            .await;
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
    pub(crate) async fn store(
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

        self.0.asking.notify();

        let (mut refusers, mut acknowledgements) = (Refusers::new(self), Vec::new());
        while acknowledgements.len() < needed {
            let answer = round.next().await;
            match answer.result {
                Ok(Reply::Tags(tags)) if tags.len() <= code.width() => {
                    acknowledgements.push((answer.index as Position, tags))
                }
                Ok(_) => round.reject(),
                Err(_) => refusers.note(&answer),
            }
        }

        let name = replica.header.name(&replica.seal);
        let round_trip = (context.now() - refusers.asked_at).min(PATIENCE);
        let passing = self
            .clone()
            .pass_on(name, acknowledgements, round, round_trip);
        context.spawn(passing).detach();
    }

    /// A liar's tags may be junk, and a silent member's never come. So the tags of a quorum go at once,
    /// and all of them again if the rest arrive later.
    async fn pass_on(
        self,
        name: EntryName,
        mut acknowledgements: Acknowledgements,
        mut round: Round,
        round_trip: Duration,
    ) {
        let (context, mut passed_on) = (self.0.session.context(), 0);
        for wait in [TAGS_DELAY.max(round_trip), PATIENCE] {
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
                    context.spawn(self.clone().send_tags(round_trip)).detach();
                }
            }
        }
    }

    /// A member that has missed an entry or a replacement keeps its announcement open until it hears that the write has
    /// finished, and readers may be waiting for that. So this is repeated until each member has answered.
    async fn send_tags(self, round_trip: Duration) {
        let (session, context) = (&self.0.session, self.0.session.context());
        context.sleep(TAGS_DELAY).await;
        // Among thousands of clients, a member spends more on each packet than on what it says.
        context.timeout(2 * round_trip, self.0.asking.next()).await;

        let (mut round, mut unanswered) = (session.round(Priority::Guest), 0);
        let finished = self.0.writer.borrow().finished();
        mutant!(tells_no_finished_writes => let finished = stonework_wire::Finished::default());
        for batch in self.0.unsent_tags.take().chunks(Ask::MAX_COLLECTED) {
            for (position, seat) in self.volume().log.members.iter().enumerate() {
                let tags = batch.iter().map(|(name, acknowledgements)| {
                    let tag = |(from, tags): &(_, Vec<Tag>)| Some((*from, *tags.get(position)?));
                    (*name, acknowledgements.iter().filter_map(tag).collect())
                });
                let (tags, finished) = (tags.collect(), finished.clone());
                round.send(
                    seat.server,
                    self.body(Ask::Collect { tags, finished }),
                    Bytes::new(),
                );
                unanswered += 1;
            }
        }

        let mut answers = Box::pin(async move { round.count_done(unanswered).await });
        let is_answered = context.timeout(2 * PATIENCE, &mut answers).await.is_some();
        if !is_answered && finished.below > 0 && !mutant!(tells_finished_writes_once) {
            let (session, id) = (session.clone(), self.volume().log.id);
            let remind = async move {
                let has_ended = || session.newest().log.id != id || session.newest().log.is_fenced;
                first(session.changed().until(has_ended), answers).await;
            };
            self.0.reminder.replace(Some(context.spawn(remind)));
        }
    }

    /// The answers' indexes are the members' positions.
    pub(crate) fn ask_all(&self, ask: Ask) -> Round {
        let (mut round, body) = (self.0.session.round(Priority::Guest), self.body(ask));
        for seat in &self.volume().log.members {
            round.send(seat.server, body.clone(), Bytes::new());
        }
        self.0.asking.notify();
        round
    }

    pub(crate) fn code(&self) -> LogCode {
        self.volume().code.log()
    }

    pub(crate) fn body(&self, ask: Ask) -> Body {
        let log = self.volume().log.id;
        Body::Shared { log, ask }
    }
}

/// The members that have told one round that only a close can help it.
pub(crate) struct Refusers<'a> {
    log: &'a SharedLog,
    asked_at: Time,
    positions: u32,
}

impl<'a> Refusers<'a> {
    pub fn new(log: &'a SharedLog) -> Self {
        Self {
            log,
            asked_at: log.0.session.context().now(),
            positions: 0,
        }
    }

    /// A liar alone must not have the log closed, unless a silent member leaves no quorum without it.
    pub fn note(&mut self, answer: &Answer) {
        if let Err(Refusal::OverQuota | Refusal::NeedsClose) = answer.result {
            self.positions |= 1 << answer.index;
            if self.positions.count_ones() as usize > self.log.code().faults()
                || self.log.0.session.context().now() > self.asked_at + PATIENCE
            {
                self.log.ask_for_close();
            }
        }
    }
}
