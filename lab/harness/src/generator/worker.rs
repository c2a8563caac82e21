//! One thread of the generator, with its connections.
//!
//! Any time that a request spends in the generator counts as the server's latency. So the thread
//! never blocks on a socket, sleeps to the microsecond, and reports how late it was.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use crate::nbd::{Client, Command, Export, Request, Uri};
use anyhow::{Context, Result, anyhow, ensure};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use stonework_lab_history::clock::monotonic_ns;

use crate::Checker;
use crate::generator::arrivals::Arrivals;
use crate::generator::report::StepStats;
use crate::workload::{Pattern, Profile, Workload};

/// An open loop holds back what would exceed this, and still counts the latency from when it was
/// due.
const MAX_IN_FLIGHT: usize = 4096;
/// An open loop that is this far behind gives up.
const MAX_LAG_NS: u64 = 3_000_000_000;
const MAX_SILENCE_NS: u64 = 120_000_000_000;
const MAX_WAIT_NS: u64 = 100_000_000;

/// One stretch of load.
#[derive(Clone, Copy)]
pub struct Step {
    /// The kind of requests.
    pub pattern: Pattern,
    /// The size of each request, for the patterns that have one.
    pub size_bytes: u32,
    /// When the requests are sent.
    pub pace: Pace,
    /// When the step ends.
    pub until: Until,
}

/// An open or a closed loop.
#[derive(Clone, Copy)]
pub enum Pace {
    /// An open loop, at this many I/Os a second over all connections.
    Open(f64),
    /// A closed loop, with this many requests in flight on each connection.
    Closed(usize),
    /// A closed loop, with this many requests in flight on the first connection alone.
    Lone(usize),
}

/// The end of a step.
#[derive(Clone, Copy)]
pub enum Until {
    /// This much time has passed.
    Elapsed(Duration),
    /// Each connection has moved this many times its share of its volume.
    Passes(u64),
    /// As `Passes`, or this much time has passed.
    PassesWithin(u64, Duration),
}

pub(crate) struct Call {
    due_ns: u64,
    write: u32,
    floors: Vec<u32>,
}

pub(crate) struct Connection {
    pub uri: Uri,
    pub client: Client<Call>,
    pub checker: Arc<Checker>,
    /// The connection's part of the volume, for sequential patterns.
    pub share: std::ops::Range<u64>,
    /// The connection's part of an open loop: for the mix, for a provider's load, and for other
    /// patterns. Each adds up to 1 over all connections.
    pub skewed_weight: f64,
    pub provider_weight: f64,
    pub even_weight: f64,
}

impl Connection {
    fn start(&mut self, request: Request, due_ns: u64) {
        let write = if request.command == Command::Write {
            self.checker.begin_write(request)
        } else {
            0
        };
        let floors = if request.command == Command::Read {
            self.checker.begin_read(request)
        } else {
            Vec::new()
        };
        let data = self.client.queue(
            request,
            Call {
                due_ns,
                write,
                floors,
            },
        );
        self.checker.fill(request, write, data);
    }

    fn receive(&mut self, stats: &mut StepStats, counts_write_errors: bool) -> Result<usize> {
        let mut ended = 0;
        let mut verdict = Ok(());
        self.client.receive(|request, call, reply| {
            ended += 1;
            // A write that failed may or may not take effect, which is how the checker treats one
            // that has not ended.
            if counts_write_errors && request.command == Command::Write && reply.is_err() {
                stats.write_errors += 1;
                return;
            }

if monotonic_ns() - call.due_ns > 15_000_000 && std::env::var("SLOWS").is_ok() { eprintln!("SLOW {} {} {:?} {}", call.due_ns / 1000, (monotonic_ns() - call.due_ns) / 1000, request, self.uri.export()); } //P
            stats.add(request, monotonic_ns() - call.due_ns);
            let checked = match (request.command, reply) {
                (_, Err(error)) => Err(anyhow!("{request:?} failed with error {error}")),
                (Command::Read, Ok(data)) => self
                    .checker
                    .end_read(request, &call.floors, data)
                    .context("WRONG ANSWER"),
                (Command::Flush, Ok(_)) => Ok(()),
                (_, Ok(_)) => {
                    self.checker.end_write(request, call.write);
                    Ok(())
                }
            };
            if verdict.is_ok() {
                verdict = checked;
            }
        })?;
        verdict.map(|()| ended)
    }
}

pub(crate) struct Worker {
    connections: Vec<Connection>,
    poll: Poll,
    events: Events,
    random: SmallRng,
    in_flight: usize,
    /// Connections that may have something to send, or room for more requests.
    touched: Vec<usize>,
    last_progress_ns: u64,
    /// Whether a write that fails is only counted. Any other error ends the step.
    pub counts_write_errors: bool,
}

impl Worker {
    pub(crate) fn new(connections: Vec<Connection>, seed: u64) -> Result<Self> {
        let poll = Poll::new()?;
        for (index, connection) in connections.iter().enumerate() {
            let interest = Interest::READABLE | Interest::WRITABLE;
            poll.registry().register(
                &mut SourceFd(&connection.client.as_raw_fd()),
                Token(index),
                interest,
            )?;
        }
        let events = Events::with_capacity(256);
        let random = SmallRng::seed_from_u64(seed);
        Ok(Self {
            connections,
            poll,
            events,
            random,
            in_flight: 0,
            touched: Vec::new(),
            last_progress_ns: 0,
            counts_write_errors: false,
        })
    }

    pub(crate) fn reseed(&mut self, seed: u64) {
        self.random = SmallRng::seed_from_u64(seed);
    }

    pub(crate) fn first_export(&self) -> Export {
        self.connections[0].client.export()
    }

    /// Runs a step from `start_ns`, and waits for every reply.
    pub(crate) fn run(&mut self, step: Step, start_ns: u64) -> Result<StepStats> {
        // SAFETY: this only shortens the slack of the calling thread's timers, which would count as
        // latency.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1_000) };
        let profile = Profile::Benchmark {
            pattern: step.pattern,
            size_bytes: step.size_bytes,
        };
        let requests = |connection: &Connection| {
            Workload::new(
                profile,
                connection.client.export(),
                connection.share.clone(),
            )
        };
        let mut requests: Vec<_> = self.connections.iter().map(requests).collect();
        let (end_ns, passes) = match step.until {
            Until::Elapsed(duration) => (start_ns + duration.as_nanos() as u64, u64::MAX),
            Until::Passes(passes) => (u64::MAX, passes),
            Until::PassesWithin(passes, duration) => {
                (start_ns + duration.as_nanos() as u64, passes)
            }
        };
        let mut stats = StepStats::new();
        match step.pace {
            Pace::Open(rate) => self.run_open(
                step.pattern,
                rate,
                &mut requests,
                start_ns..end_ns,
                &mut stats,
            )?,
            Pace::Closed(depth) => {
                self.run_closed(depth, &mut requests, end_ns, passes, &mut stats)?
            }
            Pace::Lone(depth) => {
                self.run_closed(depth, &mut requests[..1], end_ns, passes, &mut stats)?
            }
        }
        while self.in_flight > 0 {
            self.poll_once(MAX_WAIT_NS, &mut stats)?;
        }
        Ok(stats)
    }

    /// Sends these requests in order on the first connection, and waits for every reply.
    pub(crate) fn replay(&mut self, requests: &[Request], depth: usize) -> Result<StepStats> {
        let mut stats = StepStats::new();
        for &request in requests {
            while self.in_flight >= depth {
                self.poll_once(MAX_WAIT_NS, &mut stats)?;
            }
            self.connections[0].start(request, monotonic_ns());
            self.in_flight += 1;
            self.touched.push(0);
        }
        while self.in_flight > 0 {
            self.poll_once(MAX_WAIT_NS, &mut stats)?;
        }
        Ok(stats)
    }

    fn run_open(
        &mut self,
        pattern: Pattern,
        rate: f64,
        requests: &mut [Workload],
        span_ns: std::ops::Range<u64>,
        stats: &mut StepStats,
    ) -> Result<()> {
        let weight = |connection: &Connection| match pattern {
            Pattern::Provider => connection.provider_weight,
            mix if mix.is_mix() => connection.skewed_weight,
            _ => connection.even_weight,
        };
        let weights: Vec<_> = self.connections.iter().map(weight).collect();

        // Bursty guests each have their own arrivals. All others share one stream, which is dealt
        // out by weight.
        let is_each_by_itself = matches!(pattern, Pattern::Bursty | Pattern::Provider);
        let shares = if is_each_by_itself {
            weights.clone()
        } else {
            vec![weights.iter().sum()]
        };
        let mut streams: Vec<_> = shares
            .iter()
            .map(|share| Arrivals::new(pattern, rate * share, &mut self.random))
            .collect();
        let chooser = WeightedAliasIndex::new(weights)?;
        let mut chosen = self.random.sample(&chooser);

        loop {
            let next = streams
                .iter_mut()
                .enumerate()
                .min_by_key(|(_, arrivals)| arrivals.due_ns());
            let (stream, arrivals) = next.expect("a worker has a connection");
            let index = if is_each_by_itself { stream } else { chosen };
            let now_ns = monotonic_ns();
            let due_ns = span_ns.start + arrivals.due_ns();
            if due_ns >= span_ns.end || now_ns > due_ns + MAX_LAG_NS {
                stats.overloaded = due_ns < span_ns.end;
                return Ok(());
            }
            if self.in_flight >= MAX_IN_FLIGHT {
                self.poll_once(MAX_WAIT_NS, stats)?;
            } else if due_ns > now_ns {
                self.poll_until(due_ns, stats)?;
            } else {
                stats.add_lateness(now_ns - due_ns);
                self.connections[index].start(requests[index].next(&mut self.random), due_ns);
                self.in_flight += 1;
                self.touched.push(index);
                if arrivals.advance(&mut self.random) {
                    chosen = self.random.sample(&chooser);
                    self.poll_until(0, stats)?;
                }
            }
        }
    }

    fn run_closed(
        &mut self,
        depth: usize,
        requests: &mut [Workload],
        end_ns: u64,
        passes: u64,
        stats: &mut StepStats,
    ) -> Result<()> {
        let budget = |connection: &Connection| {
            passes.saturating_mul(connection.share.end - connection.share.start)
        };
        let mut bytes_left: Vec<u64> = self.connections.iter().map(budget).collect();
        self.touched = (0..requests.len()).collect();
        while monotonic_ns() < end_ns {
            let count = requests.len();
            for &index in self.touched.iter().filter(|&&index| index < count) {
                let connection = &mut self.connections[index];
                while connection.client.in_flight() < depth && bytes_left[index] > 0 {
                    let request = requests[index].next(&mut self.random);
                    bytes_left[index] = bytes_left[index].saturating_sub(request.length.into());
                    connection.start(request, monotonic_ns());
                    self.in_flight += 1;
                }
            }
            if self.in_flight == 0 {
                break;
            }
            self.poll_once(MAX_WAIT_NS, stats)?;
        }
        Ok(())
    }

    /// Does as [`Worker::poll_once`], but waits to the microsecond, where `epoll_wait` rounds up to
    /// a millisecond.
    fn poll_until(&mut self, deadline_ns: u64, stats: &mut StepStats) -> Result<()> {
        self.send()?;
        let wait_ns = deadline_ns.saturating_sub(monotonic_ns()).min(MAX_WAIT_NS);
        if wait_ns > 0 {
            let mut readable = libc::pollfd {
                fd: self.poll.as_raw_fd(),
                events: libc::POLLIN,
                revents: 0,
            };
            let timeout = libc::timespec {
                tv_sec: 0,
                tv_nsec: wait_ns as _,
            };
            // SAFETY: both pointers are to live locals, and there is one descriptor.
            if unsafe { libc::ppoll(&mut readable, 1, &timeout, std::ptr::null()) } == 0 {
                return Ok(());
            }
        }
        self.poll_once(0, stats)
    }

    fn send(&mut self) -> Result<()> {
        for index in self.touched.drain(..) {
            let connection = &mut self.connections[index];
            connection
                .client
                .send()
                .with_context(|| connection.uri.to_string())?;
        }
        Ok(())
    }

    /// Sends what is queued, waits for the sockets, and takes the replies.
    fn poll_once(&mut self, wait_ns: u64, stats: &mut StepStats) -> Result<()> {
        self.send()?;
        match self
            .poll
            .poll(&mut self.events, Some(Duration::from_nanos(wait_ns)))
        {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        let now_ns = monotonic_ns();
        if !self.events.is_empty() || self.last_progress_ns < stats.created_ns {
            self.last_progress_ns = now_ns;
        }
        let silent_ns = now_ns - self.last_progress_ns;
        ensure!(
            self.in_flight == 0 || silent_ns < MAX_SILENCE_NS,
            "no reply for {} s",
            silent_ns / 1_000_000_000
        );
        for event in &self.events {
            let connection = &mut self.connections[event.token().0];
            if event.is_readable() {
                self.in_flight -= connection
                    .receive(stats, self.counts_write_errors)
                    .with_context(|| connection.uri.to_string())?;
            }
            self.touched.push(event.token().0);
        }
        Ok(())
    }
}
