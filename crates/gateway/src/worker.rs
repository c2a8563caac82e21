//! The threads that serve. Each turn reads every socket that has input, advances once, and writes each socket once.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::Token;
use rustc_hash::FxHashMap;
use stonework_client::disk::{Attachment, Error, Event, RequestId};
use stonework_client::network::{Network, poll_waker};
use stonework_client::witness::Witness;
use stonework_map::{NodeKey, VolumeId};
use stonework_nbd::TlsPolicy;

use crate::exports::Exports;
use crate::session::{Job, Session};
use crate::socket::{Socket, Stream};

const WAKER: Token = Token(0);

/// What every worker reads.
pub(crate) struct Common {
    pub exports: Arc<Exports>,
    pub tls: Option<Arc<rustls::ServerConfig>>,
    pub tls_policy: TlsPolicy,
}

/// What another thread may ask of a worker. `max_connections` and the number of attachments bound the queue.
pub(crate) enum Order {
    Serve(Stream),
    Open(Attachment),
    Stop,
}

/// The way to a worker.
#[derive(Clone)]
pub(crate) struct Door {
    orders: Sender<Order>,
    waker: Arc<mio::Waker>,
    connections: Arc<AtomicUsize>,
}

impl Door {
    /// A worker that has failed takes no orders, and the listener finds that out for itself.
    pub fn send(&self, order: Order) {
        let _ = self.orders.send(order);
        self.knock();
    }

    /// Has the worker look at its orders, and at the exports that its clients wait for.
    pub fn knock(&self) {
        let _ = self.waker.wake();
    }

    fn connections(&self) -> usize {
        self.connections.load(Ordering::Relaxed)
    }
}

/// All the workers.
pub(crate) struct Crew {
    doors: Vec<Door>,
    threads: Vec<JoinHandle<()>>,
}

impl Crew {
    pub fn start(count: usize, key: &NodeKey, common: &Arc<Common>, witness: impl Fn() -> Witness) -> io::Result<Self> {
        let mut crew = Self { doors: Vec::new(), threads: Vec::new() };
        for index in 0..count {
            let (worker, door) = Worker::new(key, common.clone(), witness())?;
            crew.threads.push(thread::Builder::new().name(format!("worker-{index}")).spawn(|| worker.run())?);
            crew.doors.push(door);
        }
        Ok(crew)
    }

    pub fn doors(&self) -> Vec<Door> {
        self.doors.clone()
    }

    pub fn connections(&self) -> usize {
        self.doors.iter().map(Door::connections).sum()
    }

    /// Ties go to the first, so that workers which are not needed never dial a server.
    pub fn hand_over(&self, stream: Stream) {
        if let Some(door) = self.doors.iter().min_by_key(|door| door.connections()) {
            door.connections.fetch_add(1, Ordering::Relaxed);
            door.send(Order::Serve(stream));
        }
    }

    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.doors.iter().for_each(|door| door.send(Order::Stop));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Logs why a client was dropped, at most once a second: anyone who can connect can cause it.
pub(crate) fn complain(why: &io::Error) {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    if let Ok(mut last) = LAST.lock()
        && last.is_none_or(|last| last.elapsed() >= Duration::from_secs(1))
    {
        *last = Some(Instant::now());
        tracing::warn!("dropped an NBD client: {why}");
    }
}

struct Seat {
    session: Session,
    /// Its entry in the worker's timers.
    timer: Option<Instant>,
    /// Whether it is in the worker's `active`.
    active: bool,
    /// Whether it is in the door's count of connections.
    counted: bool,
}

struct Worker {
    poll: mio::Poll,
    orders: Receiver<Order>,
    connections: Arc<AtomicUsize>,
    common: Arc<Common>,
    network: Network,
    /// Tokens are never reused.
    seats: FxHashMap<Token, Seat>,
    last_token: Token,
    jobs: FxHashMap<RequestId, (Token, Job)>,
    /// The sessions that take part in this turn. The others cost nothing.
    active: Vec<Token>,
    timers: BTreeSet<(Instant, Token)>,
}

impl Worker {
    fn new(key: &NodeKey, common: Arc<Common>, witness: Witness) -> io::Result<(Self, Door)> {
        let poll = mio::Poll::new()?;
        let waker = Arc::new(mio::Waker::new(poll.registry(), WAKER)?);
        let network = Network::new(poll.registry(), key, witness, poll_waker(waker.clone()))?;
        let (sender, orders) = mpsc::channel();
        let door = Door { orders: sender, waker, connections: Arc::default() };
        let (seats, jobs, active, timers) = Default::default();
        let connections = door.connections.clone();
        Ok((Self { poll, orders, connections, common, network, seats, last_token: WAKER, jobs, active, timers }, door))
    }

    fn run(mut self) {
        let mut events = mio::Events::with_capacity(1024);
        loop {
            let due = self.timers.first().map(|&(due, _)| due).into_iter().chain(self.network.poll_timeout()).min();
            match self.poll.poll(&mut events, due.map(|due| due.saturating_duration_since(Instant::now()))) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return tracing::error!("cannot wait for the network: {error}");
                }
                _ => {}
            }
            let now = Instant::now();
            for event in &events {
                if event.token() == WAKER {
                    if !self.take_orders(now) {
                        return;
                    }
                } else if !self.network.handle_event(event)
                    && let Some(session) = self.activate(event.token())
                {
                    session.handle_event(event);
                }
            }
            while let Some(&(due, token)) = self.timers.first()
                && due <= now
            {
                self.timers.pop_first();
                self.seats.entry(token).and_modify(|seat| seat.timer = None);
                self.activate(token);
            }
            self.receive(now);
            self.network.turn();
            self.take_results();
            self.send(now);
        }
    }

    /// Says whether to go on.
    fn take_orders(&mut self, now: Instant) -> bool {
        while let Ok(order) = self.orders.try_recv() {
            match order {
                Order::Serve(stream) => self.serve(stream, now),
                Order::Open(attachment) => self.network.open(&attachment),
                Order::Stop => return false,
            }
        }
        // Only a session with a timer can be waiting for the watcher.
        let waiting = self.timers.iter().map(|&(_, token)| token);
        for token in waiting.filter(|token| self.seats[token].session.has_question()).collect::<Vec<_>>() {
            self.activate(token);
        }
        true
    }

    fn serve(&mut self, stream: Stream, now: Instant) {
        self.last_token.0 += 1;
        match Socket::register(stream, self.poll.registry(), self.last_token) {
            Ok(socket) => {
                let session = Session::new(socket, &self.common, now);
                self.seats.insert(self.last_token, Seat { session, timer: None, active: false, counted: true });
                self.activate(self.last_token);
            }
            Err(error) => {
                self.connections.fetch_sub(1, Ordering::Relaxed);
                complain(&error);
            }
        }
    }

    fn activate(&mut self, token: Token) -> Option<&mut Session> {
        let seat = self.seats.get_mut(&token)?;
        if !std::mem::replace(&mut seat.active, true) {
            self.active.push(token);
        }
        Some(&mut seat.session)
    }

    fn receive(&mut self, now: Instant) {
        if self.active.is_empty() {
            return;
        }
        let clock = self.network.clock();
        for &token in &self.active {
            let Some(seat) = self.seats.get_mut(&token) else { continue };
            // Any worker may serve any attachment, so this is where a large request could go to a less busy one.
            seat.session.receive(&self.common, now, &mut |attachment, request, job| {
                self.jobs.insert(self.network.start(attachment, request, clock), (token, job));
            });
        }
    }

    fn take_results(&mut self) {
        while let Some(event) = self.network.poll_event() {
            match event {
                Event::Ended(request, result) => {
                    if let Some((token, job)) = self.jobs.remove(&request)
                        && let Some(session) = self.activate(token)
                    {
                        session.finish(job, result);
                    }
                }
                Event::Closed(volume, reason) => self.volume_closed(volume, reason),
                Event::Revoked(volume) => tracing::info!("volume {volume} waits for a new grant from the manager"),
                Event::Ready(_) | Event::Accused(_) => {}
            }
        }
    }

    fn volume_closed(&mut self, volume: VolumeId, reason: Error) {
        let lost = self.seats.iter().filter(|(_, seat)| seat.session.has_lost_volume());
        let tokens: Vec<_> = lost.map(|(&token, _)| token).collect();
        if !tokens.is_empty() && reason != Error::Closed {
            tracing::warn!("closing {} NBD connections to volume {volume}: {reason}", tokens.len());
        }
        tokens.into_iter().for_each(|token| _ = self.activate(token));
    }

    fn send(&mut self, now: Instant) {
        for token in self.active.drain(..) {
            let Some(seat) = self.seats.get_mut(&token) else { continue };
            seat.active = false;
            seat.session.send(&self.common, now);
            let due = seat.session.due();
            if due != seat.timer {
                std::mem::replace(&mut seat.timer, due).map(|old| self.timers.remove(&(old, token)));
                self.timers.extend(due.map(|due| (due, token)));
            }
            if !seat.session.is_connected() && std::mem::take(&mut seat.counted) {
                self.connections.fetch_sub(1, Ordering::Relaxed);
            }
            if seat.session.is_finished() {
                self.seats.remove(&token);
            }
        }
    }
}
