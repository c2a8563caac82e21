//! The threads that serve guests.
//!
//! **Problem.** A system call or a wake-up for each request would cost more than the request
//! itself, but a request that comes alone must not wait for others to form a batch.
//!
//! **Rule.** A worker runs in turns. Each turn reads every socket that has input, starts all the
//! new requests together, and then writes the sockets. So batches form by themselves under load.
//!
//! **Invariant.** Every request that a session has handed over comes back to that session exactly
//! once. A session is kept until all its requests have come back.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::Token;
use rustc_hash::FxHashMap;
use stonework_client::network::{Network, RequestId};
use stonework_client::{Error, Reply, Request};

use crate::busy_poll::BusyPoll;
use crate::connections::{ConnectionPermit, WAKER};
use crate::metrics::{Metrics, RequestStart};
use crate::session::{RequestTicket, Session, SessionContext, log_dropped_client};
use crate::socket::{Socket, Stream};
use crate::worker_handle::{WorkerCommand, WorkerHandle, WorkerSeed};

/// The fewest reads that are worth two frames to each server.
const MIN_READS_TO_SPLIT: usize = 24;

/// Reads are sent before a turn's writes are sealed, unless those are so small that the extra frames would take longer.
const MIN_BYTES_TO_OVERTAKE: u64 = 32 << 10;

/// A guest that gets ENOSPC is paused, or remounts its file system read-only, so even a passing refusal
/// is an outage. A write that finds the disks full is therefore tried again at this interval, for the
/// configured time.
const ROOM_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A sharer's write goes on waiting when that time is over. At ENOSPC, QEMU would stop its guest and later
/// repeat the guest's whole write, which would undo what other sharers have written over its first blocks.
/// Nothing marks those copies, since QEMU cuts and merges requests anew. Such writes are tried again
/// together, and less often.
const OVERDUE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// How often the log names the volumes that have such writes.
const OVERDUE_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Some room shows only in a close of the shared log, which pauses all sharers. So an attempt that forces one
/// is followed by a rest of this many times its length, up to a limit, in which attempts only ask the manager.
const REST_PER_CLOSE: u32 = 5;
const MAX_REST: Duration = Duration::from_secs(60);

/// The manager gets `wait_for_room`, but within these bounds, to find room for a write whose client has gone.
const MIN_ROOM_PATIENCE: Duration = Duration::from_secs(1);
const MAX_ROOM_PATIENCE: Duration = Duration::from_secs(5);

/// What the worker keeps of a request until it ends, so that the reply finds its way back.
struct InFlightRequest {
    session: Token,
    ticket: RequestTicket,
    start: RequestStart,
    /// When its attempt began, if that is a sharer's retry and may force a close.
    forced_at: Option<Instant>,
}

struct SessionEntry {
    session: Session,
    /// The time under which the session is in the worker's timers.
    timer: Option<Instant>,
    /// Whether the session is in the worker's `active`.
    is_active: bool,
    /// Whether the session is in the count of connections in the worker's handle.
    is_counted: bool,
}

pub(crate) struct Worker {
    index: usize,
    workers: Arc<[WorkerHandle]>,
    poll: mio::Poll,
    commands: Receiver<WorkerCommand>,
    context: Arc<SessionContext>,
    network: Network,
    /// Tokens are never reused.
    sessions: FxHashMap<Token, SessionEntry>,
    in_flight_requests: FxHashMap<RequestId, InFlightRequest>,
    /// The writes that have found the disks full, between their attempts.
    waiting_for_room: Vec<InFlightRequest>,
    /// When those are next tried again, and the writes that nobody wants are given up.
    review_at: Instant,
    /// The same for the writes that have waited for longer than `wait_for_room`.
    retry_overdue_at: Instant,
    warn_of_overdue_at: Instant,
    /// Until then, those force no close.
    rest_until: Instant,
    /// The new requests of this turn: the reads, and all others. Both are empty between turns.
    new_reads: Vec<InFlightRequest>,
    new_others: Vec<InFlightRequest>,
    /// The sessions that take part in this turn. The others cost nothing.
    active: Vec<Token>,
    timers: BTreeSet<(Instant, Token)>,
    metrics: Metrics,
    is_winding_down: bool,
}

impl Worker {
    pub fn new(
        index: usize,
        workers: Arc<[WorkerHandle]>,
        seed: WorkerSeed,
        context: Arc<SessionContext>,
    ) -> Self {
        Self {
            metrics: Metrics::new(workers[index].stats.clone()),
            index,
            workers,
            poll: seed.poll,
            commands: seed.commands,
            context,
            network: seed.network.build(),
            sessions: FxHashMap::default(),
            in_flight_requests: FxHashMap::default(),
            waiting_for_room: Vec::new(),
            review_at: Instant::now(),
            retry_overdue_at: Instant::now(),
            warn_of_overdue_at: Instant::now(),
            rest_until: Instant::now(),
            new_reads: Vec::new(),
            new_others: Vec::new(),
            active: Vec::new(),
            timers: BTreeSet::new(),
            is_winding_down: false,
        }
    }

    pub fn run(mut self) {
        let mut events = mio::Events::with_capacity(1024);
        let mut busy_poll = BusyPoll::new();
        loop {
            let due = self.poll_timeout();
            let requests = self.in_flight_requests.len();
            let now = match busy_poll.wait(&mut self.poll, &mut events, due, requests) {
                Ok(now) => now,
                Err(error) => return tracing::error!("cannot wait for the network: {error}"),
            };

            for event in &events {
                if event.token() != WAKER {
                    self.handle_socket_event(event);
                    continue;
                }
                let flow = self.handle_commands(now);
                if flow.is_break() {
                    return;
                }
            }
            self.handle_timers(now);
            self.turn(now);
            self.network.note_work(now);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let is_idle = self.in_flight_requests.is_empty() && self.waiting_for_room.is_empty();
        let timeouts = [
            self.timers.first().map(|&(due, _)| due),
            (!is_idle).then_some(self.review_at),
            self.network.poll_timeout(),
            self.metrics.poll_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn turn(&mut self, now: Instant) {
        // Requests that the servers have answered get their replies first, so that they do not wait
        // while new writes are sealed.
        if !self.active.is_empty() {
            self.network.receive();
            self.handle_results(now);
            self.send_replies(now);
        }

        self.receive_requests(now);
        self.network.turn();
        self.handle_results(now);
        self.end_session_turns(now);

        let is_to_publish = self.metrics.end_turn(now);
        if is_to_publish {
            for id in self.network.rate_limited() {
                (self.in_flight_requests.entry(id)).and_modify(|it| it.start.admitted_at = now);
            }
            let unfinished = (self.in_flight_requests.values()).chain(&self.waiting_for_room);
            (self.metrics).publish(self.network.counters(), unfinished.map(|it| &it.start));
        }
    }

    /// The socket is either a link to a server, or a session's.
    fn handle_socket_event(&mut self, event: &mio::event::Event) {
        let is_link = self.network.handle_event(event);
        if !is_link && let Some(session) = self.activate(event.token()) {
            session.handle_event(event);
        }
    }

    fn handle_timers(&mut self, now: Instant) {
        while let Some(&(due, token)) = self.timers.first()
            && due <= now
        {
            self.timers.pop_first();
            if let Some(entry) = self.sessions.get_mut(&token) {
                entry.timer = None;
            }
            self.activate(token);
        }
        if self.review_at <= now {
            self.review_at = now + ROOM_RETRY_INTERVAL;
            self.abandon_hopeless_writes();
            self.withdraw_unwanted_writes(now);
            self.retry_writes(now);
        }
    }

    fn retry_writes(&mut self, now: Instant) {
        let mut overdue = BTreeSet::new();
        for mut write in std::mem::take(&mut self.waiting_for_room) {
            let is_overdue = self.is_overdue(&write, now);
            if self.is_unwanted(&write) {
                self.finish(write, Err(Error::Full), now);
            } else if !self.sessions[&write.session].session.is_sharer() {
                self.start([write]);
            } else if !is_overdue || self.retry_overdue_at <= now {
                overdue.extend(is_overdue.then_some(write.session));
                write.forced_at = (self.rest_until <= now).then_some(now);
                write.ticket.progress.set_patient(write.forced_at.is_none());
                self.start([write]);
            } else {
                self.waiting_for_room.push(write);
            }
        }
        if overdue.is_empty() {
            return;
        }

        self.retry_overdue_at = now + OVERDUE_RETRY_INTERVAL;
        if self.warn_of_overdue_at <= now {
            self.warn_of_overdue_at = now + OVERDUE_WARNING_INTERVAL;
            let attachments =
                (overdue.iter()).filter_map(|it| self.sessions[it].session.attachment());
            for name in BTreeSet::from_iter(attachments.map(|it| it.name())) {
                tracing::warn!(
                    volume = name,
                    "writes to the shared volume {name} wait for room: {}",
                    Error::Full
                );
            }
        }
    }

    fn is_unwanted(&self, write: &InFlightRequest) -> bool {
        (self.sessions[&write.session].session).gives_up(&write.ticket)
    }

    fn is_overdue(&self, write: &InFlightRequest, now: Instant) -> bool {
        (write.start.refused_at).is_some_and(|it| now - it >= self.context.wait_for_room)
    }

    /// A write that may store nothing more must not hold up a new connection, or the gateway's stop.
    fn abandon_hopeless_writes(&self) {
        for write in (self.in_flight_requests.values()).chain(&self.waiting_for_room) {
            if self.sessions[&write.session]
                .session
                .is_hopeless(&write.ticket)
            {
                write.ticket.progress.abandon();
            }
        }
    }

    /// A write is not refused while the manager wins space back for it, which can take minutes. The next
    /// connection must not wait that long for a client that has gone.
    fn withdraw_unwanted_writes(&mut self, now: Instant) {
        let patience = (self.context.wait_for_room).clamp(MIN_ROOM_PATIENCE, MAX_ROOM_PATIENCE);
        for write in self.in_flight_requests.values() {
            if write.start.refused_at.is_some() || write.start.started_at + patience <= now {
                write.ticket.progress.withdraw(|| self.is_unwanted(write));
            }
        }
    }

    /// Breaks if the worker is to stop.
    fn handle_commands(&mut self, now: Instant) -> ControlFlow<()> {
        self.workers[self.index].acknowledge_wake();
        while let Ok(command) = self.commands.try_recv() {
            match command {
                WorkerCommand::Serve(stream, permit) => self.serve(stream, permit, now),
                WorkerCommand::Evict(token) => {
                    if let Some(session) = self.activate(token) {
                        session.evict();
                    }
                }
                WorkerCommand::Adopt(token, mut session) => {
                    session.arrive(self.index, self.poll.registry());
                    self.insert(token, *session);
                }
                WorkerCommand::ExportsChanged => self.handle_exports_changed(),
                WorkerCommand::Visit(export, visit) => {
                    let own =
                        (self.sessions.iter_mut()).filter(|(_, it)| it.session.belongs_to(&export));
                    let (tokens, sessions): (Vec<_>, _) =
                        own.map(|(&token, it)| (token, &mut it.session)).unzip();
                    visit(sessions, self.poll.registry());
                    tokens
                        .into_iter()
                        .for_each(|token| _ = self.activate(token));
                }
                WorkerCommand::WindDown => {
                    self.is_winding_down = true;
                    self.network.release_replies();
                    for token in Vec::from_iter(self.sessions.keys().copied()) {
                        self.activate(token);
                    }
                }
                WorkerCommand::Stop => return ControlFlow::Break(()),
            }
        }
        ControlFlow::Continue(())
    }

    fn serve(&mut self, stream: Stream, permit: ConnectionPermit, now: Instant) {
        let token = permit.token;
        match Socket::register(stream, self.poll.registry(), token) {
            Ok(socket) => {
                let session = Session::new(socket, permit, self.index, &self.context, now);
                self.insert(token, session);
            }
            Err(error) => {
                self.workers[self.index].remove_connection();
                log_dropped_client(&error);
            }
        }
    }

    /// The session must be in the count of this worker's connections.
    fn insert(&mut self, token: Token, session: Session) {
        let entry = SessionEntry {
            session,
            timer: None,
            is_active: false,
            is_counted: true,
        };
        self.sessions.insert(token, entry);
        self.activate(token);
    }

    /// Has the session take part in this turn.
    fn activate(&mut self, token: Token) -> Option<&mut Session> {
        let entry = self.sessions.get_mut(&token)?;
        if !entry.is_active {
            entry.is_active = true;
            self.active.push(token);
        }
        Some(&mut entry.session)
    }

    /// Reads the active sessions' requests, and starts them.
    fn receive_requests(&mut self, now: Instant) {
        if self.active.is_empty() {
            return;
        }
        let mut reads = std::mem::take(&mut self.new_reads);
        let mut others = std::mem::take(&mut self.new_others);

        for &token in &self.active {
            let Some(entry) = self.sessions.get_mut(&token) else {
                continue;
            };
            if self.is_winding_down {
                entry.session.stop(&self.context);
            }
            let mut route = |ticket: RequestTicket| {
                let in_flight = InFlightRequest {
                    session: token,
                    start: RequestStart::new(&ticket.request, now),
                    ticket,
                    forced_at: None,
                };
                match in_flight.ticket.request {
                    Request::Read { .. } => reads.push(in_flight),
                    _ => others.push(in_flight),
                }
            };
            entry.session.receive(&self.context, now, &mut route);
        }

        // Requests that leave together come back together. If they are most of what the guests have
        // in flight, the worker would be idle while the servers work, and the other way round. So
        // half of the reads are sent ahead.
        if reads.len() >= MIN_READS_TO_SPLIT && reads.len() > 2 * self.in_flight_requests.len() {
            self.start(reads.drain(..reads.len() / 2));
            self.network.turn();
        }
        let has_reads = !reads.is_empty();
        self.start(reads.drain(..));
        let written_bytes = others.iter().map(|it| it.ticket.request.data_bytes());
        if has_reads && written_bytes.sum::<u64>() >= MIN_BYTES_TO_OVERTAKE {
            self.network.turn();
        }
        self.start(others.drain(..));
        self.new_reads = reads;
        self.new_others = others;
    }

    fn start(&mut self, requests: impl IntoIterator<Item = InFlightRequest>) {
        for in_flight in requests {
            let session = &self.sessions[&in_flight.session].session;
            let attachment = session.attachment();
            let attachment = attachment.expect("a session with requests has a volume");
            let request = in_flight.ticket.request.clone();
            let id = (self.network).attempt(attachment, request, in_flight.ticket.progress.clone());
            self.in_flight_requests.insert(id, in_flight);
        }
    }

    fn handle_results(&mut self, now: Instant) {
        while let Some(((id, result), limit_wait)) = self.network.poll_timed_result() {
            let in_flight = self.in_flight_requests.remove(&id);
            let mut in_flight = in_flight.expect("a request ends exactly once");
            in_flight.start.limit_wait += limit_wait;
            self.finish(in_flight, result, now);
        }
    }

    /// Gives a result to the session that the request came from, unless it is to wait for room.
    fn finish(
        &mut self,
        mut in_flight: InFlightRequest,
        result: Result<Reply, Error>,
        now: Instant,
    ) {
        if matches!(result, Err(Error::Full)) {
            in_flight.start.refused_at.get_or_insert(now);
            if let Some(forced_at) = in_flight.forced_at.take() {
                let rest = (REST_PER_CLOSE * (now - forced_at)).min(MAX_REST);
                self.rest_until = self.rest_until.max(now + rest);
            }
            let session = &self.sessions[&in_flight.session].session;
            if (session.outwaits_full_disks(&in_flight.ticket.request)
                || !self.is_overdue(&in_flight, now))
                && !self.is_unwanted(&in_flight)
                && !in_flight.ticket.progress.is_in_doubt()
            {
                return self.waiting_for_room.push(in_flight);
            }
        }

        self.metrics.record(&in_flight.start, &result, now);
        let session = self.activate(in_flight.session);
        let session = session.expect("a session outlasts its requests");
        if let Some(export) = session.export().filter(|_| result.is_ok()) {
            export.count(&in_flight.ticket.request, &in_flight.start, now);
        }
        session.finish(in_flight.ticket, result, now);
    }

    /// Gives a turn to the sessions that wait for an export.
    fn handle_exports_changed(&mut self) {
        for (&token, entry) in &mut self.sessions {
            if entry.session.has_pending_option() && !entry.is_active {
                entry.is_active = true;
                self.active.push(token);
            }
        }
    }

    fn send_replies(&mut self, now: Instant) {
        for token in &self.active {
            if let Some(entry) = self.sessions.get_mut(token) {
                entry.session.send(&self.context, now);
            }
        }
    }

    /// Sends each active session's replies, sets its timer, and removes it if it has finished or
    /// belongs to another worker.
    fn end_session_turns(&mut self, now: Instant) {
        for token in self.active.drain(..) {
            let Some(entry) = self.sessions.get_mut(&token) else {
                continue;
            };
            entry.is_active = false;
            entry.session.send(&self.context, now);

            let destination = entry.session.destination();
            let due = entry
                .session
                .poll_timeout()
                .filter(|_| destination.is_none());
            if due != entry.timer {
                if let Some(old) = entry.timer {
                    self.timers.remove(&(old, token));
                }
                self.timers.extend(due.map(|due| (due, token)));
                entry.timer = due;
            }

            if entry.is_counted && !entry.session.is_connected() {
                entry.is_counted = false;
                self.workers[self.index].remove_connection();
            }
            if entry.session.is_finished() {
                self.sessions.remove(&token);
            } else if let Some(owner) = destination {
                let mut session = self.sessions.remove(&token).expect("it is there").session;
                session.leave(self.poll.registry());
                self.workers[owner].add_connection();
                self.workers[self.index].remove_connection();
                self.workers[owner].send(WorkerCommand::Adopt(token, session.into()));
            }
        }
    }
}
