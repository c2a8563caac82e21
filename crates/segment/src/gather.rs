//! Asking a group's servers for leaves of one part, until there are enough.
//!
//! A wanted leaf is asked of the server that holds its column. If that server is avoided, refuses,
//! lies or is late, the leaf's row is asked of m other columns. A late request stays open, so the
//! first of the two ways to finish ends the read.
//!
//! The second way brings up to n times what the guest has been charged for, so it waits for [`Room`].

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use smallvec::SmallVec;
use stonework_map::{BLOCK_BYTES, Group, Line, Misbehaviour, Rows, ServerId, Verified};
use stonework_seal::{Inconsistent, MAX_WIDTH, Part, Unusable};
use stonework_task::{Answer, Lane, Room, Round, Session, Time, Unavailable, first};
use stonework_wire::{Body, Refusal, Reply};

use crate::peers::{self, Class, Peers, Standing};

/// How long a part is asked for, unless its servers are merely overloaded.
const DEADLINE: Duration = Duration::from_secs(5);

/// A request is hedged even without a budget once it is this old, and has had so many times the
/// patience. Otherwise a silent server could hold up reads whenever the budget is spent.
const OVERDUE: Duration = Duration::from_millis(50);
const OVERDUE_PATIENCES: u32 = 8;

/// Background reads leave the budget to the guests, but a guest waits for the cleaner sooner or later. So they
/// are hedged after so many times their patience, if others are prompter.
const BACKGROUND_PATIENCES: u32 = 2;

/// A hedge is considered at least this often, since the patience outlives the load that has stretched it.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Some rows of each column.
pub(crate) type Grid = [Rows; MAX_WIDTH];

/// What the parts of one read have in common.
pub(crate) struct Reader<'a> {
    session: &'a Session,
    peers: &'a Peers,
    pub line: &'a Line,
    group: Verified<Group>,
    class: Class,
    /// Background reads are few, and have none.
    pub lane: Option<Rc<Lane>>,
}

impl<'a> Reader<'a> {
    pub fn new(
        session: &'a Session,
        peers: &'a Peers,
        line: &'a Line,
        class: Class,
    ) -> Result<Self, Unavailable> {
        let group = session.credentials().group(line.segment.group).cloned();
        let group = group.filter(|group| group.code == line.shape.code());
        Ok(Self {
            session,
            peers,
            line,
            group: group.ok_or(Unavailable)?,
            class,
            lane: None,
        })
    }

    pub fn part(&self, number: u8) -> Part {
        Part {
            descriptor: self.line.descriptor,
            shape: self.line.shape,
            number,
        }
    }

    /// The servers that may hold a column: its member, and then the former one.
    fn sources(&self, column: u8) -> impl Iterator<Item = Source> + Clone {
        let position = self.line.segment.position_of(column, self.group.code);
        let member = (
            usize::from(column),
            &self.group.members[usize::from(position)],
        );
        let former = self.group.former.as_ref();
        let former = former.filter(|former| former.position == position);
        let seats = [member]
            .into_iter()
            .chain(former.map(|former| (MAX_WIDTH, &former.seat)));
        seats.map(move |(index, seat)| Source {
            index,
            column,
            server: seat.endpoint.server,
        })
    }

    fn columns(&self) -> impl Iterator<Item = u8> + use<> {
        0..self.group.code.width() as u8
    }
}

#[derive(Clone, Copy)]
struct Source {
    /// The column, or [`MAX_WIDTH`] for the former member.
    index: usize,
    column: u8,
    server: ServerId,
}

/// What is gathered.
#[derive(Clone, Copy)]
pub(crate) enum Goal {
    /// These leaves, or m columns of their rows.
    Leaves(Grid),
    /// The stored image of this column from its former member, or those of m columns.
    Image(u8),
    /// The stored images of m columns.
    Part,
}

/// An answer that is yet to be checked, and then accepted or rejected.
pub(crate) struct Served {
    request: usize,
    pub column: u8,
    pub rows: Rows,
    pub proof: Bytes,
    pub leaves: Bytes,
}

struct Request {
    source: Source,
    rows: Rows,
    sent: Time,
    /// The round trips from the start of the read to this request's answer.
    rounds: u32,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The read counts on its answer.
    Awaited,
    /// Others have been asked in its place, but its answer is still welcome.
    Late,
    Ended,
}

pub(crate) struct Gather<'a> {
    reader: &'a Reader<'a>,
    part: Part,
    wants_images: bool,
    wanted: Grid,
    /// Rows that are wanted of any m columns.
    wanted_rows: Rows,
    /// The consistent leaves that have come.
    held: Grid,
    /// The rows that each source has been asked for, which are all for one that has failed.
    asked: [Rows; MAX_WIDTH + 1],
    /// A bit for each source that has refused, or whose answer was of no use.
    failed: u32,
    /// The requests that members have refused, though they are up, and whether they denied having the part.
    refused: Vec<(usize, bool)>,
    /// The volume's commit when the first request was sent.
    commit: u64,
    /// A bit for each column of which a server has a substitute.
    substitutes: u32,
    round: Round,
    /// In the order of [`Answer::index`].
    requests: SmallVec<[Request; 1]>,
    /// The round trips up to the last answer.
    rounds: u32,
    /// No hedge is considered before this.
    next_hedge: Time,
    deadline: Time,
    /// For the leaves that are asked for in order to decode.
    room: Option<Room>,
    /// The wait for that room, and the round trips of the requests that need it.
    deferred: Option<(LocalBoxFuture<'static, Room>, u32)>,
}

impl<'a> Gather<'a> {
    /// Sends the first requests.
    pub fn start(reader: &'a Reader<'a>, part: Part, goal: Goal) -> Self {
        let now = reader.session.context().now();
        let mut gather = Self {
            reader,
            part,
            wants_images: !matches!(goal, Goal::Leaves(_)),
            wanted: Grid::default(),
            wanted_rows: Rows::default(),
            held: Grid::default(),
            asked: Default::default(),
            failed: 0,
            refused: Vec::new(),
            commit: reader.session.credentials().volume.view.commit,
            substitutes: 0,
            round: reader.session.round(reader.class.priority()),
            requests: SmallVec::new(),
            rounds: 0,
            next_hedge: now,
            deadline: now + DEADLINE,
            room: None,
            deferred: None,
        };

        let all = Rows::first(part.rows());
        match goal {
            Goal::Leaves(wanted) => gather.wanted = wanted,
            Goal::Image(column) => {
                gather.wanted[usize::from(column)] = all;
                // The column's own member is the one that asks.
                gather.asked[usize::from(column)] = all;
            }
            Goal::Part => gather.wanted_rows = all,
        }
        gather.plan(1);
        reader.peers.note_requests(gather.requests.len(), false);
        gather
    }

    /// The next answer. It fails if the answers that may still come cannot suffice, or if they are
    /// all late and substitutes could be tried.
    pub async fn next(&mut self) -> Result<Served, Unavailable> {
        let context = self.reader.session.context();
        loop {
            if let Some(served) = self.wait_for_room().await {
                return Ok(served);
            }
            let oldest = self
                .requests
                .iter()
                .find(|request| request.state == State::Awaited);
            let patience = (self.reader.peers.patience(self.reader.class)).min(MAX_HEDGE_DELAY);
            let hedge_due = oldest.map(|oldest| (oldest.sent + patience).max(self.next_hedge));
            let may_substitute = self.has_met_substitute() && !self.wants_images;
            if oldest.is_none() && (may_substitute || !self.has_hope()) {
                return Err(Unavailable);
            }

            let due = hedge_due.map_or(self.deadline, |due| due.min(self.deadline));
            let wait = due.saturating_sub(context.now());
            match context.timeout(wait, self.round.next()).await {
                Some(answer) => {
                    if let Some(served) = self.take(answer) {
                        return Ok(served);
                    }
                }
                None if context.now() < self.deadline => self.hedge(patience),
                None if self.awaits_a_correct_server() => {
                    self.deadline = context.now() + MAX_HEDGE_DELAY
                }
                None => return Err(Unavailable),
            }
        }
    }

    /// Ends once no request waits for room, or with an answer that comes sooner.
    async fn wait_for_room(&mut self) -> Option<Served> {
        while let Some((room, rounds)) = &mut self.deferred {
            let rounds = *rounds;
            match first(self.round.next().map(Err), room.map(Ok)).await {
                Ok(room) => {
                    (self.room, self.deferred) = (Some(room), None);
                    self.deadline = self.reader.session.context().now() + DEADLINE;
                    let earlier = self.requests.len();
                    self.plan(rounds);
                    if self.requests.iter().any(|it| it.state == State::Late) {
                        (self.reader.peers).note_requests(self.requests.len() - earlier, true);
                    }
                }
                Err(answer) => {
                    if let Some(served) = self.take(answer) {
                        return Some(served);
                    }
                }
            }
        }
        None
    }

    /// Whether all columns may be asked for the wanted rows. If not, the read waits for room.
    fn has_room(&mut self, rounds: u32) -> bool {
        let Some(lane) = self.reader.lane.as_ref().filter(|_| self.room.is_none()) else {
            return true;
        };
        if self.deferred.is_none() {
            let rows = self.wanted.into_iter().fold(self.wanted_rows, Rows::union);
            let mut room = lane.take(rows.len() * self.part.shape.code().width() * BLOCK_BYTES);
            self.room = (&mut room).now_or_never();
            self.deferred = self.room.is_none().then(|| (room.boxed_local(), rounds));
        }
        self.room.is_some()
    }

    /// The answer is consistent.
    pub fn accept(&mut self, served: &Served) {
        let Request { source, sent, .. } = self.requests[served.request];
        (self.reader.peers).note_answer(source.server, self.reader.class, sent);
        let held = &mut self.held[usize::from(served.column)];
        *held = held.union(served.rows);
    }

    /// The answer is of no use by itself, so others are asked.
    pub fn reject(&mut self, served: &Served, why: Unusable) {
        let (peers, server) = (
            self.reader.peers,
            self.requests[served.request].source.server,
        );
        match why {
            // That proves no lie, but the member lacks the part as much as one that says so.
            Unusable::Rival => self.refused.push((served.request, false)),
            Unusable::Substitute => self.substitutes |= 1 << served.column,
            Unusable::False(Inconsistent::Malformed) => {
                peers.note_lie(server, Misbehaviour::Malformed)
            }
            Unusable::False(_) => peers.note_lie(server, Misbehaviour::FalseFragment),
        }
        self.give_up_on(served.request);
    }

    /// Whether the consistent leaves suffice.
    pub fn is_done(&self) -> bool {
        self.short_rows(&self.held, 0).is_empty()
    }

    pub fn has_met_substitute(&self) -> bool {
        self.substitutes != 0
    }

    /// The round trips so far.
    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    /// Ends with this answer, which has beaten the late requests that were sent before its own.
    pub fn finish(self, last: &Served) -> u32 {
        let sent = self.requests[last.request].sent;
        let mut beaten = Vec::new();
        for (index, request) in self.requests.iter().enumerate() {
            if request.state == State::Late && request.sent < sent {
                (self.reader.peers).note_beaten(request.source.server, request.sent);
                beaten.push((index, request.source.server));
            }
        }
        if !self.refused.is_empty() {
            self.blame_refusers();
        }
        if !beaten.is_empty() && self.reader.class != Class::Background {
            for &(index, server) in &beaten {
                (self.reader.session.context()).note_passed(server, self.requests[index].sent);
            }
            self.reader.peers.watch_for_stalls(self.round, beaten);
        }
        self.rounds
    }

    /// A later commit may have freed the part, at some members sooner than at others.
    fn blame_refusers(&self) {
        let Reader {
            session,
            peers,
            line,
            ..
        } = self.reader;
        let newest = session.newest();
        if newest.view.commit != self.commit || newest.revision > session.volume().revision {
            return;
        }
        for &(index, is_denial) in &self.refused {
            let Request { source, sent, .. } = self.requests[index];
            if !peers.note_refusal(source.server, sent) {
                continue;
            }
            // No part is freed before its commit. Afterwards the read may have been overtaken by the next
            // one, or a correct member may be about to rebuild what it has missed.
            if !newest.is_settled(line.segment.mark) {
                if is_denial && peers.has_signed(source.server, line.descriptor) {
                    session
                        .context()
                        .accuse(source.server, Misbehaviour::Forgot);
                }
            } else if self.reader.group.former.is_none() {
                session
                    .context()
                    .accuse(source.server, Misbehaviour::Outvoted);
            }
        }
    }

    fn take(&mut self, answer: Answer) -> Option<Served> {
        let request = &mut self.requests[answer.index];
        let is_down = self.reader.session.context().is_down(answer.server);
        match answer.result {
            // To go round a busy server at once would put m times the load on the others.
            Err(Refusal::Busy) if !is_down => return None,
            Err(_) if request.state == State::Ended => return None,
            Err(_) if is_down || request.source.index == MAX_WIDTH => {}
            Err(refusal) => self
                .refused
                .push((answer.index, refusal == Refusal::Missing)),
            Ok(Reply::Leaves { proof, .. }) => {
                request.state = State::Ended;
                self.rounds = self.rounds.max(request.rounds);
                return Some(Served {
                    request: answer.index,
                    column: request.source.column,
                    rows: request.rows,
                    proof,
                    leaves: answer.payload,
                });
            }
            Ok(_) => (self.reader.peers).note_lie(answer.server, Misbehaviour::Malformed),
        }
        self.give_up_on(answer.index);
        None
    }

    fn give_up_on(&mut self, index: usize) {
        let request = &mut self.requests[index];
        request.state = State::Ended;
        self.asked[request.source.index] = Rows::first(Rows::MAX);
        self.failed |= 1 << request.source.index;
        let rounds = request.rounds + 1;
        self.plan(rounds);
    }

    /// Asks others in place of the requests that have outlasted the patience, if the budget allows.
    fn hedge(&mut self, patience: Duration) {
        let (peers, now) = (self.reader.peers, self.reader.session.context().now());
        let is_late =
            |request: &Request| request.state == State::Awaited && now - request.sent >= patience;
        let Some(oldest) = self.requests.iter().find(|request| is_late(request)) else {
            return;
        };

        let (age, is_background) = (now - oldest.sent, self.reader.class == Class::Background);
        let overdue = match is_background {
            true => BACKGROUND_PATIENCES * patience,
            false => OVERDUE.max(OVERDUE_PATIENCES * patience),
        };
        let overdue = oldest.sent + overdue.min(DEADLINE / 4);
        let is_long = age >= OVERDUE || is_background && now >= overdue;
        if is_long && !self.has_prompter_sources(oldest.source, age) {
            self.next_hedge = now + (age / 8).min(MAX_HEDGE_DELAY);
            if self.is_worth_waiting_for(oldest.source) {
                self.deadline = now + DEADLINE;
            }
            return;
        }

        let has_budget = !is_background && peers.may_hedge(age >= peers::limit(patience));
        if !has_budget && now < overdue {
            let limit = peers::limit(patience);
            self.next_hedge = overdue.min(oldest.sent + if age < limit { limit } else { 2 * age });
            return;
        }

        let (rounds, earlier) = (oldest.rounds + 1, self.requests.len());
        let late = self.requests.iter_mut().filter(|request| is_late(request));
        late.for_each(|request| request.state = State::Late);
        self.plan(rounds);
        if has_budget {
            peers.note_requests(self.requests.len() - earlier, true);
        }
    }

    /// To start afresh would only join the same queue again, unless the group has other members by now.
    /// But a background read's caller has other work, which servers that are gone must not hold up.
    fn is_worth_waiting_for(&self, source: Source) -> bool {
        let Reader {
            session,
            group,
            class,
            ..
        } = self.reader;
        session.credentials().group(group.id) == Some(group)
            && (*class != Class::Background || session.context().is_answering(source.server))
    }

    /// Whether others could soon stand in for a source that has been silent for this long.
    fn has_prompter_sources(&self, late: Source, silence: Duration) -> bool {
        let Reader { peers, class, .. } = *self.reader;
        let is_prompter = |column: &u8| {
            let mut sources = self.reader.sources(*column);
            sources.any(|it| it.index != late.index && peers.is_prompter(it.server, class, silence))
        };
        is_prompter(&late.column)
            || self.reader.columns().filter(is_prompter).count() >= self.part.shape.code().data()
    }

    /// Sends what is needed beside the leaves that are held and the requests that are awaited.
    fn plan(&mut self, rounds: u32) {
        let mut expected = self.held_or(|request| request.state == State::Awaited);
        for column in self.reader.columns() {
            let at = usize::from(column);
            let rows = self.wanted[at].without(expected[at]);
            if rows.is_empty() {
                continue;
            }
            let Some((standing, source)) = self.best_source(column, rows) else {
                continue;
            };
            if standing == Standing::Good || !self.has_better_columns(standing) {
                self.ask(source, rows, rounds, &mut expected);
            } else if standing == Standing::Late {
                let Reader {
                    session,
                    peers,
                    class,
                    ..
                } = *self.reader;
                peers.probe(session, source.server, class, self.body(rows));
            }
        }
        if self.short_rows(&expected, 0).is_empty() || !self.has_room(rounds) {
            return;
        }

        // Among equals the lowest columns come first, which are the cheapest to decode from.
        let sources = self
            .reader
            .columns()
            .flat_map(|column| self.reader.sources(column));
        let mut sources: Vec<_> = sources.collect();
        sources.sort_by_cached_key(|source| self.reader.peers.standing(source.server));
        let spares = if rounds > 1 { self.spares() } else { 0 };
        for source in sources {
            let rows = self.short_rows(&expected, spares);
            let rows =
                rows.without(expected[usize::from(source.column)].union(self.asked[source.index]));
            if !rows.is_empty() {
                self.ask(source, rows, rounds, &mut expected);
            }
        }
    }

    /// How many columns beyond m a guest's second round asks, so that it needs no third: one for each
    /// faulty server that has not yet shown itself.
    fn spares(&self) -> usize {
        if self.reader.class == Class::Background {
            return 0;
        }
        let is_troubled = |source: Source| {
            let is_late = |request: &Request| {
                request.source.index == source.index && request.state == State::Late
            };
            self.failed >> source.index & 1 == 1
                || self.requests.iter().any(is_late)
                || self.reader.peers.standing(source.server) != Standing::Good
        };
        let troubled = self
            .reader
            .columns()
            .filter(|&column| self.reader.sources(column).any(is_troubled));
        self.part
            .shape
            .code()
            .faults()
            .saturating_sub(troubled.count())
    }

    /// The best source of a column that has been asked for none of these rows.
    fn best_source(&self, column: u8, rows: Rows) -> Option<(Standing, Source)> {
        let sources = self.reader.sources(column);
        let fresh = sources.filter(|source| rows.without(self.asked[source.index]) == rows);
        let ranked = fresh.map(|source| (self.reader.peers.standing(source.server), source));
        ranked.min_by_key(|&(standing, _)| standing)
    }

    /// Whether m columns have a source of better standing.
    fn has_better_columns(&self, standing: Standing) -> bool {
        let is_better = |source: Source| self.reader.peers.standing(source.server) < standing;
        let better = self
            .reader
            .columns()
            .filter(|&column| self.reader.sources(column).any(is_better));
        better.count() >= self.part.shape.code().data()
    }

    fn ask(&mut self, source: Source, rows: Rows, rounds: u32, expected: &mut Grid) {
        let index = self
            .round
            .send(source.server, self.body(rows), Bytes::new());
        assert_eq!(index, self.requests.len());
        self.requests.push(Request {
            source,
            rows,
            sent: self.reader.session.context().now(),
            rounds,
            state: State::Awaited,
        });
        self.asked[source.index] = self.asked[source.index].union(rows);
        let expected = &mut expected[usize::from(source.column)];
        *expected = expected.union(rows);
    }

    fn body(&self, rows: Rows) -> Body {
        let (segment, part) = (self.reader.line.segment, self.part.number);
        match self.wants_images {
            true => Body::GetPart { segment, part },
            false => Body::Get {
                segment,
                part,
                rows,
            },
        }
    }

    /// Whether an answer is sure to come. To start afresh would then throw it away, and join the same queue again.
    fn awaits_a_correct_server(&self) -> bool {
        let context = self.reader.session.context();
        let open = self.requests.iter().filter(|request| {
            request.state != State::Ended && context.is_answering(request.source.server)
        });
        let sources = open.fold(0u32, |bits, request| bits | 1 << request.source.index);
        sources.count_ones() as usize > self.part.shape.code().faults()
    }

    /// Whether the late requests to servers that are up could still end the read.
    fn has_hope(&self) -> bool {
        let context = self.reader.session.context();
        let is_open = |request: &Request| {
            request.state == State::Late && !context.is_down(request.source.server)
        };
        let mut possible = self.held_or(is_open);
        for column in (0..MAX_WIDTH).filter(|column| self.substitutes >> column & 1 == 1) {
            possible[column] = Rows::first(self.part.rows());
        }
        self.requests.iter().any(is_open) && self.short_rows(&possible, 0).is_empty()
    }

    /// The leaves that are held, or that these requests are for.
    fn held_or(&self, counts: impl Fn(&Request) -> bool) -> Grid {
        let mut grid = self.held;
        for request in self.requests.iter().filter(|request| counts(request)) {
            let rows = &mut grid[usize::from(request.source.column)];
            *rows = rows.union(request.rows);
        }
        grid
    }

    /// The rows in which these leaves lack a wanted one, and have fewer than m columns and `spares`.
    fn short_rows(&self, leaves: &Grid, spares: usize) -> Rows {
        let lacking = self
            .wanted
            .iter()
            .zip(leaves)
            .map(|(wanted, &rows)| wanted.without(rows));
        let columns_in = |row| leaves.iter().filter(|rows| rows.contains(row)).count();
        let rows = lacking.fold(self.wanted_rows, Rows::union).iter();
        rows.filter(|&row| columns_in(row) < self.part.shape.code().data() + spares)
            .collect()
    }
}
