//! The threads that serve guests.
//!
//! **Problem.** A system call or a wake-up for each request would cost more than the request
//! itself, but a request that comes alone must not wait for others to form a batch.
//!
//! **Rule.** A worker runs in turns. Each turn reads every socket that has input, starts all the
//! new requests together, and then writes the sockets. So batches form by themselves under load.
//!
//! **Invariant.** Every request that a session has handed over comes back to that session exactly
//! once, whichever worker has executed it. A session is kept until all its requests have come back.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use mio::Token;
use rustc_hash::FxHashMap;
use stonework_client::disk::{Attachment, Error, Event, Reply, Request, RequestId};
use stonework_client::network::{Network, poll_waker};
use stonework_client::reporter::Reporter;
use stonework_map::NodeKey;

use crate::busy_poll::BusyPoll;
use crate::connections::{ConnectionPermit, WAKER};
use crate::metrics::{Metrics, RequestStart};
use crate::offload::{OffloadPolicy, least_busy};
use crate::session::{Session, SessionContext, log_dropped_client};
use crate::socket::{Socket, Stream};
use crate::worker_handle::{InFlightRequest, WorkerCommand, WorkerHandle};

/// The fewest reads that are worth two frames to each server.
const MIN_READS_TO_SPLIT: usize = 24;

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
    offload: OffloadPolicy,
    /// The new requests of this turn: the reads, and all others. Both are empty between turns.
    new_reads: Vec<(Request, InFlightRequest)>,
    new_others: Vec<(Request, InFlightRequest)>,
    /// The sessions that take part in this turn. The others cost nothing.
    active: Vec<Token>,
    timers: BTreeSet<(Instant, Token)>,
    metrics: Metrics,
}

impl Worker {
    pub fn new(
        index: usize,
        workers: Arc<[WorkerHandle]>,
        poll: mio::Poll,
        commands: Receiver<WorkerCommand>,
        context: Arc<SessionContext>,
        key: &NodeKey,
        reporter: Reporter,
    ) -> io::Result<Self> {
        let mut network = Network::new(
            poll.registry(),
            key,
            reporter,
            poll_waker(workers[index].waker.clone()),
        )?;
        network.set_wait_for_room(context.wait_for_room);

        Ok(Self {
            metrics: Metrics::new(workers[index].stats.clone()),
            index,
            workers,
            poll,
            commands,
            context,
            network,
            sessions: FxHashMap::default(),
            in_flight_requests: FxHashMap::default(),
            offload: OffloadPolicy::default(),
            new_reads: Vec::new(),
            new_others: Vec::new(),
            active: Vec::new(),
            timers: BTreeSet::new(),
        })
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
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.timers.first().map(|&(due, _)| due),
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
        self.network.end_turn(now);

        let is_to_publish = self.metrics.end_turn(now);
        if is_to_publish {
            let unfinished = self.in_flight_requests.values().map(|it| &it.start);
            self.metrics.publish(self.network.counters(), unfinished);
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
                WorkerCommand::Open(attachment) => self.network.open(&attachment),
                WorkerCommand::ExportsChanged => self.handle_exports_changed(),
                WorkerCommand::Execute(attachment, request, in_flight) => {
                    let id = self
                        .network
                        .start(&attachment, request, self.network.clock());
                    self.in_flight_requests.insert(id, in_flight);
                }
                WorkerCommand::Finish(in_flight, result) => self.finish(in_flight, result, now),
                WorkerCommand::Stop => return ControlFlow::Break(()),
            }
        }
        ControlFlow::Continue(())
    }

    fn serve(&mut self, stream: Stream, permit: ConnectionPermit, now: Instant) {
        let token = permit.token;
        match Socket::register(stream, self.poll.registry(), token) {
            Ok(socket) => {
                let session = Session::new(socket, permit, &self.context, now);
                self.sessions.insert(
                    token,
                    SessionEntry {
                        session,
                        timer: None,
                        is_active: false,
                        is_counted: true,
                    },
                );
                self.activate(token);
            }
            Err(error) => {
                self.workers[self.index].remove_connection();
                log_dropped_client(&error);
            }
        }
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

    /// Reads the active sessions' requests, and starts or offloads each.
    fn receive_requests(&mut self, now: Instant) {
        if self.active.is_empty() {
            return;
        }
        let clock = self.network.clock();
        let mut reads = std::mem::take(&mut self.new_reads);
        let mut others = std::mem::take(&mut self.new_others);
        self.offload.begin_turn();

        for &token in &self.active {
            let Some(entry) = self.sessions.get_mut(&token) else {
                continue;
            };
            let mut route = |attachment: &Attachment, request: Request, ticket| {
                let in_flight = InFlightRequest {
                    worker: self.index,
                    session: token,
                    ticket,
                    start: RequestStart::new(&request, now),
                    load_bytes: self.offload.load_of(&request),
                };

                if in_flight.load_bytes > 0 {
                    let other_requests = self.in_flight_requests.len() + reads.len() + others.len();
                    let may_offload = self.offload.begin_large_request(other_requests);
                    let target = if may_offload && !attachment.is_flow_limited(clock.now) {
                        least_busy(&self.workers, self.index)
                    } else {
                        self.index
                    };

                    self.workers[target].add_load(in_flight.load_bytes);
                    if target != self.index {
                        let command =
                            WorkerCommand::Execute(attachment.clone(), request, in_flight);
                        return self.workers[target].send(command);
                    }
                }

                self.offload.note_kept(&request);
                match request {
                    Request::Read { .. } => reads.push((request, in_flight)),
                    _ => others.push((request, in_flight)),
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
        self.start(reads.drain(..));
        self.start(others.drain(..));
        self.new_reads = reads;
        self.new_others = others;
    }

    fn start(&mut self, requests: impl ExactSizeIterator<Item = (Request, InFlightRequest)>) {
        if requests.len() == 0 {
            return;
        }
        let clock = self.network.clock();
        for (request, in_flight) in requests {
            let session = &self.sessions[&in_flight.session].session;
            let attachment = session
                .attachment()
                .expect("a session with requests has a volume");
            let id = self.network.start(attachment, request, clock);
            self.in_flight_requests.insert(id, in_flight);
        }
    }

    fn handle_results(&mut self, now: Instant) {
        while let Some(event) = self.network.poll_event() {
            match event {
                Event::Ended(request, result) => {
                    let in_flight = self.in_flight_requests.remove(&request);
                    let in_flight = in_flight.expect("a request ends exactly once");
                    self.metrics.record(&in_flight.start, &result, now);
                    if in_flight.load_bytes > 0 {
                        self.workers[self.index].remove_load(in_flight.load_bytes);
                    }

                    if in_flight.worker == self.index {
                        self.finish(in_flight, result, now);
                    } else {
                        self.workers[in_flight.worker]
                            .send(WorkerCommand::Finish(in_flight, result));
                    }
                }
                Event::WaitsForRoom(request) => {
                    if self.in_flight_requests[&request].ticket.is_unwanted() {
                        self.network.stop_waiting_for_room(request);
                    }
                }
                Event::Closed(volume, reason) => {
                    // The first worker has every volume open, so it alone logs this.
                    if self.index == 0 && reason == Error::Fenced {
                        tracing::warn!(
                            volume_id = volume.0,
                            "volume {volume} was fenced; the gateway opens it again if that was \
                             the steward's doing"
                        );
                    } else if self.index == 0 && reason != Error::Closed {
                        tracing::warn!(
                            volume_id = volume.0,
                            error = %reason,
                            "volume {volume} is closed"
                        );
                    }
                }
                Event::Revoked(volume) => {
                    tracing::info!(
                        volume_id = volume.0,
                        "volume {volume} waits for a new grant from the manager"
                    )
                }
                // The watcher asks the attachments what there is to report.
                Event::GenerationClosed(_)
                | Event::GenerationExhausted(_)
                | Event::Ready(_)
                | Event::Accused(_) => {}
            }
        }
    }

    /// Gives a result to the session that the request came from.
    fn finish(&mut self, in_flight: InFlightRequest, result: Result<Reply, Error>, now: Instant) {
        if in_flight.load_bytes > 0 {
            self.offload.end_large_request();
        }
        let session = self.activate(in_flight.session);
        let session = session.expect("a session outlasts its requests");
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

    /// Sends each active session's replies, sets its timer, and removes it if it has finished.
    fn end_session_turns(&mut self, now: Instant) {
        for token in self.active.drain(..) {
            let Some(entry) = self.sessions.get_mut(&token) else {
                continue;
            };
            entry.is_active = false;
            entry.session.send(&self.context, now);

            let due = entry.session.poll_timeout();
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
            }
        }
    }
}
