//! One process's clients, under open-loop load: calls fall due at random times, whether or not
//! earlier ones have ended.
//!
//! A history of every call would be too large to merge. So a read of a client's own volume is
//! checked as it ends, by the harness's [`Checker`]. Only the shared blocks, and a sample of the
//! others, also go into a history.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::ThreadRng;
use rand_distr::{Exp1, Zipf};
use rustc_hash::{FxHashMap, FxHashSet};
use stonework_client::{Error, Reply, Request, Runtime};
use stonework_dev::wait_until;
use stonework_lab_harness::{Checker, Tolerance, nbd};
use stonework_lab_history::clock::Clock;
use stonework_lab_history::{Action, NEVER, Record, SECTOR_BYTES, Value, pattern};

use crate::fleet::barrier::{Participant, Summary};
use crate::fleet::client::{Client, count_commits};
use crate::fleet::plan::{BLOCK_BYTES, Plan, SKEW};
use crate::fleet::stats::{Second, Stats};
use crate::fleet::steps::{Start, Steps, sleep_until};
use crate::fleet::{echo, in_parallel};

const SECTORS: u64 = BLOCK_BYTES / SECTOR_BYTES as u64;
const WRITE_SHARE: f64 = 0.75;
/// The share of the calls that go to shared volumes, and the blocks that they go to there.
const SHARED_SHARE: f64 = 0.01;
const SHARED_BLOCKS: u32 = 16;
/// Each run has shared blocks of its own. After this many runs, those of the first are used again.
const SHARED_RANGES: u32 = 150_000;
/// This is odd, so it permutes any power of two of blocks. It puts the hottest blocks far
/// apart.
const SCATTER: u32 = 0x9e37_79b1;
/// How long the calls in progress at the end may take, and then the last reads.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
/// Reads go to the blocks of so many earlier writes. So they are as skewed as the writes, and
/// always find data.
const REMEMBERED_WRITES: usize = 1024;
/// The report tells of the opening only at the end, and only if no worker is stuck.
const LONG_OPENING_SECONDS: u64 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The load. Every machine must be given the same.
#[derive(Clone, clap::Args)]
pub(crate) struct Load {
    /// Each as NAME=SECONDS@CALLS_A_SECOND, and then perhaps +stall, +kill, +outage, +grow, +roll or
    /// +failover; with commas between
    #[arg(long)]
    pub steps: Steps,
    /// The calls that a client of average weight may have in progress. Those that fall due beyond
    /// are counted as shed
    #[arg(long, default_value_t = 32)]
    pub depth: u32,
    /// The part of each volume that is used is 2 to this power of blocks
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u32).range(10..=21))]
    pub span_bits: u32,
    /// Write all of that part first
    #[arg(long)]
    pub fill: bool,
    /// Every read is checked as it ends. One block in this many also has a history, and is read
    /// once more at the end
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..))]
    pub sample: u32,
    /// Write this number to every client's own volumes before the steps. A later run can then tell
    /// that a power cut of the clients has lost none of those writes
    #[arg(long, value_name = "NUMBER")]
    pub leave_marker: Option<u32>,
    /// Fail unless each of those volumes has this marker when it is opened
    #[arg(long, value_name = "NUMBER")]
    pub expect_marker: Option<u32>,
}

impl Load {
    pub fn to_arguments(&self) -> Vec<String> {
        let Self {
            steps,
            depth,
            span_bits,
            fill,
            sample,
            leave_marker,
            expect_marker,
        } = self;
        let numbers = format!("--depth={depth} --span-bits={span_bits} --sample={sample}");
        numbers
            .split(' ')
            .chain(fill.then_some("--fill"))
            .map(Into::into)
            .chain(leave_marker.map(|it| format!("--leave-marker={it}")))
            .chain(expect_marker.map(|it| format!("--expect-marker={it}")))
            .chain([format!("--steps={}", steps.text)])
            .collect()
    }
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    plan: PathBuf,
    index: usize,
    #[command(flatten)]
    load: Load,
}

/// What a client knows of a volume that only it uses. As under a guest's file system, a block has
/// at most one write in progress.
struct OwnVolume {
    checker: Checker,
    being_written: FxHashSet<u32>,
    /// Every block with an acknowledged write.
    written: FxHashSet<u32>,
    /// The blocks of some earlier writes, for reads to choose from.
    remembered: Vec<u32>,
}

fn block_request(command: nbd::Command, block: u32) -> nbd::Request {
    nbd::Request {
        command,
        offset: u64::from(block) * BLOCK_BYTES,
        length: BLOCK_BYTES as u32,
    }
}

impl OwnVolume {
    fn new(number: u32, span_bits: u32) -> Self {
        let checker = Checker::new(number, 0..BLOCK_BYTES << span_bits, Tolerance::default());
        Self {
            checker,
            being_written: FxHashSet::default(),
            written: FxHashSet::default(),
            remembered: Vec::new(),
        }
    }

    /// Returns the write's number, unless the block is being written.
    fn begin_write(&mut self, block: u32) -> Option<u64> {
        let write = || {
            self.checker
                .begin_write(block_request(nbd::Command::Write, block))
        };
        self.being_written
            .insert(block)
            .then(write)
            .map(|write| self.checker.number_of(write))
    }

    fn end_write(&mut self, block: u32, number: u64) {
        self.checker
            .end_write(block_request(nbd::Command::Write, block), number as u32);
        self.being_written.remove(&block);
        self.written.insert(block);

        if self.remembered.len() < REMEMBERED_WRITES {
            self.remembered.push(block);
        } else {
            self.remembered[rand::random_range(0..REMEMBERED_WRITES)] = block;
        }
    }
}

struct Call {
    /// The index of the call's client in the worker.
    client: usize,
    /// The index of the call's volume in the client.
    disk: usize,
    /// When the call fell due. The last reads have no such time, and are not timed.
    due: Option<Instant>,
    /// The call's record, as if it would never end.
    record: Record,
    is_recorded: bool,
    /// For a read of the client's own volume, the checker's floors when the read began.
    floors: Vec<u32>,
}

/// What the thread that makes the calls shares with the one that ends them.
struct State {
    start: Start,
    clock: Clock,
    /// Each client's own volumes. Its last volume is the shared one, which is not among these.
    own_volumes: Vec<Vec<OwnVolume>>,
    in_progress: Vec<u32>,
    calls: FxHashMap<u32, Call>,
    last_serial: u32,
    stats: Stats,
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder of the lock panics")
}

impl State {
    fn end(&mut self, serial: u32, result: Result<Reply, Error>) {
        let now = Instant::now();
        let ended_ns = self.clock.latest_ns();
        let Some(mut call) = self.calls.remove(&serial) else {
            return;
        };
        self.in_progress[call.client] -= 1;

        let Record {
            volume,
            block,
            action,
            ..
        } = call.record;
        call.record.action = match (action, result) {
            (Action::Attempt(value @ Value::Written(number)), Ok(Reply::Done)) => {
                if let Some(own) = self.own_volumes[call.client].get_mut(call.disk) {
                    own.end_write(block as u32, number);
                }
                Action::Write(value)
            }
            (Action::Read(_), Ok(Reply::Read { data, .. })) => {
                let data = data.into_bytes();
                let value = value_of_block(volume, block, &data);
                if let Err(error) = self.check_read(&call, value, &data) {
                    self.stats.wrong_answers += 1;
                    self.stats
                        .note_failure(format!("volume {volume:#x}, block {block}: {error}"));
                }
                Action::Read(value)
            }
            (_, result) => {
                self.stats.errors += 1;
                self.stats
                    .note_failure(format!("{}: {:?}", call.record, result.err()));
                return self.abandon(call);
            }
        };
        self.stats
            .history
            .extend(call.is_recorded.then_some(Record {
                ended_ns,
                ..call.record
            }));

        let Some(due) = call.due else { return };
        let is_read = matches!(action, Action::Read(_));
        if let Some(second) = self.stats.seconds.get_mut(self.start.second_of(now)) {
            *if is_read {
                &mut second.reads
            } else {
                &mut second.writes
            } += 1;
        }
        let second = &mut self.stats.seconds[self.start.second_of(due)];
        if call.disk == self.own_volumes[call.client].len() {
            &mut second.shared_latencies
        } else if is_read {
            &mut second.read_latencies
        } else {
            &mut second.write_latencies
        }
        .record(now - due);
    }

    /// Which write a read of a shared volume may return is left to the check of the history.
    fn check_read(&mut self, call: &Call, value: Value, data: &[u8]) -> Result<()> {
        if let Some(own) = self.own_volumes[call.client].get(call.disk) {
            self.stats.checked_reads += 1;
            own.checker.end_read(
                block_request(nbd::Command::Read, call.record.block as u32),
                &call.floors,
                data,
            )?;
        }
        ensure!(
            !matches!(value, Value::Foreign(_)),
            "the block does not hold the whole of any one write"
        );
        Ok(())
    }

    fn abandon(&mut self, call: Call) {
        let is_write = matches!(call.record.action, Action::Attempt(_));
        self.stats
            .history
            .extend((is_write && call.is_recorded).then_some(call.record));
    }
}

/// Returns the one value that all sectors of a block hold, or else a foreign value.
fn value_of_block(volume: u32, block: u64, data: &[u8]) -> Value {
    let values: Vec<_> = pattern::identify(volume, block * SECTORS, data).collect();
    let is_whole =
        values.len() == SECTORS as usize && values.iter().all(|&value| value == values[0]);
    if is_whole {
        values[0]
    } else {
        Value::Foreign(0)
    }
}

struct Worker<'a> {
    load: &'a Load,
    clients: Vec<Client>,
    depths: Vec<u32>,
    blocks: Zipf<f64>,
    state: Arc<Mutex<State>>,
    rng: ThreadRng,
}

impl Worker<'_> {
    fn is_sampled(&self, volume: u32, block: u32) -> bool {
        ((volume.rotate_left(16) ^ block).wrapping_mul(SCATTER) >> 16)
            .is_multiple_of(self.load.sample)
    }

    /// Chooses what a call that has fallen due does, and makes it.
    fn arrive(&mut self, client: usize, disk: usize, due: Instant) {
        let shared = self.state.clone();
        let mut state = lock(&shared);
        let State {
            start,
            own_volumes,
            in_progress,
            stats,
            last_serial,
            ..
        } = &mut *state;
        if in_progress[client] >= self.depths[client] {
            stats.seconds[start.second_of(due)].shed += 1;
            return;
        }

        let is_write = self.rng.random_bool(WRITE_SHARE);
        let (block, number) = match own_volumes[client].get_mut(disk) {
            None => {
                let block = (1 + start.run % SHARED_RANGES) * SHARED_BLOCKS
                    + self.rng.random_range(0..SHARED_BLOCKS);
                (
                    block,
                    is_write.then_some(
                        (self.clients[client].index as u64 + 1) << 32 | u64::from(*last_serial),
                    ),
                )
            }
            Some(own) if !is_write && !own.remembered.is_empty() => (
                own.remembered[self.rng.random_range(0..own.remembered.len())],
                None,
            ),
            Some(own) => {
                // If the block of the drawn rank is being written, the next rank's block takes its
                // place.
                let mut rank = self.rng.sample(self.blocks) as u32;
                let salt = self.clients[client].disks[disk].number;
                loop {
                    let block =
                        rank.wrapping_add(salt).wrapping_mul(SCATTER) % (1 << self.load.span_bits);
                    match own.begin_write(block) {
                        Some(number) => break (block, Some(number)),
                        None => rank += 1,
                    }
                }
            }
        };
        self.call(state, (client, disk, block), number, Some(due));
    }

    /// Starts the write with this number on a client's disk and block, or without a number a read.
    fn call(
        &self,
        mut state: MutexGuard<State>,
        place: (usize, usize, u32),
        number: Option<u64>,
        due: Option<Instant>,
    ) {
        let (client, disk, block) = place;
        let Client { index, disks } = &self.clients[client];
        let volume = disks[disk].number;
        let own = state.own_volumes[client].get(disk);
        let is_recorded = own.is_none() || self.is_sampled(volume, block);
        let floors = match (own, number) {
            (Some(own), None) => own
                .checker
                .begin_read(block_request(nbd::Command::Read, block)),
            _ => Vec::new(),
        };

        state.last_serial += 1;
        let serial = state.last_serial;
        let action = number.map_or(Action::Read(Value::Zeros), |number| {
            Action::Attempt(Value::Written(number))
        });
        let record = Record::whole(
            volume,
            block.into(),
            *index as u32,
            state.clock.earliest_ns(),
            NEVER,
            action,
        );
        let record = Record { serial, ..record };
        state.calls.insert(
            serial,
            Call {
                client,
                disk,
                due,
                record,
                is_recorded,
                floors,
            },
        );
        state.in_progress[client] += 1;
        drop(state);

        let offset = u64::from(block) * BLOCK_BYTES;
        let request = number.map_or(
            Request::Read {
                offset,
                length: BLOCK_BYTES,
            },
            |number| {
                let mut data = vec![0; BLOCK_BYTES as usize];
                pattern::fill(volume, u64::from(block) * SECTORS, number, &mut data);
                Request::Write {
                    offset,
                    data: data.into(),
                }
            },
        );
        let state = self.state.clone();
        disks[disk]
            .volume
            .submit(request, move |result| lock(&state).end(serial, result));
    }

    fn follow_steps(&mut self, start: Start, shares: &[f64], volumes_each: usize) -> Result<()> {
        let mut weights: Vec<_> = (1..=volumes_each)
            .map(|rank| (rank as f64).powf(-SKEW))
            .collect();
        weights.push(weights.iter().sum::<f64>() * SHARED_SHARE / (1.0 - SHARED_SHARE));
        let clients = WeightedIndex::new(shares)?;
        let disks = WeightedIndex::new(weights)?;
        for (first, step) in self.load.steps.iter().filter(|(_, step)| step.rate > 0.0) {
            let rate = step.rate * shares.iter().sum::<f64>();
            let mut due = start.after(first);
            loop {
                due += Duration::from_secs_f64(self.rng.sample::<f64, _>(Exp1) / rate);
                if due >= start.after(first + step.seconds) {
                    break;
                }
                sleep_until(due);
                let client = self.rng.sample(&clients);
                let disk = self.rng.sample(&disks);
                self.arrive(client, disk, due);
            }
        }
        Ok(())
    }

    /// Waits until at most `max_calls` are in progress. Returns false if the deadline has passed.
    fn drain(&self, max_calls: usize, deadline: Instant) -> bool {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let _ = wait_until(timeout, POLL_INTERVAL, || {
            Ok(lock(&self.state).calls.len() <= max_calls)
        });
        Instant::now() < deadline
    }

    fn read_the_sample(&self, deadline: Instant) {
        let mut places = Vec::new();
        for (client, own_volumes) in lock(&self.state).own_volumes.iter().enumerate() {
            for (disk, own) in own_volumes.iter().enumerate() {
                let volume = self.clients[client].disks[disk].number;
                let sampled = own
                    .written
                    .iter()
                    .filter(|&&block| self.is_sampled(volume, block));
                places.extend(sampled.map(|&block| (client, disk, block)));
            }
        }

        for place in places
            .into_iter()
            .take_while(|_| self.drain(self.clients.len().max(32), deadline))
        {
            self.call(lock(&self.state), place, None, None);
        }
    }
}

pub(crate) fn run(Arguments { plan, index, load }: &Arguments) -> Result<()> {
    let plan = Plan::load(plan)?;
    let runtime = Runtime::new()?;
    let started = Instant::now();
    let (indices, shares): (Vec<_>, Vec<_>) = plan.clients_of(*index).into_iter().unzip();
    let mut stats = Stats {
        seconds: vec![Second::default(); load.steps.seconds()],
        ..Stats::default()
    };
    let opened = in_parallel(indices, |client| {
        let client = Client::open(&plan, &runtime, client, load.expect_marker)?;
        Ok((client, started.elapsed()))
    })?;
    let clients: Vec<_> = opened
        .into_iter()
        .inspect(|(_, took)| stats.storm.record(*took))
        .map(|it| it.0)
        .collect();
    let opened_s = started.elapsed().as_secs();
    if opened_s >= LONG_OPENING_SECONDS {
        eprintln!("worker {index}: every volume has answered after {opened_s} s");
    }
    if load.fill {
        in_parallel(&clients, |client| {
            client.fill(BLOCK_BYTES << load.span_bits)
        })?;
    }
    if let Some(marker) = load.leave_marker {
        in_parallel(&clients, |client| client.leave_marker(marker))?;
    }
    let clock = Clock::follow(&plan.barrier_address()?.to_string())?;
    let (participant, start) = Participant::join(&plan, &load.steps.text)?;

    let own_volumes_of = |client: &Client| {
        let own_disks = &client.disks[..plan.volumes_each];
        own_disks
            .iter()
            .map(|disk| OwnVolume::new(disk.number, load.span_bits))
            .collect()
    };
    let own_volumes = clients.iter().map(own_volumes_of).collect();
    let (in_progress, calls) = (vec![0; clients.len()], FxHashMap::default());
    let state = Arc::new(Mutex::new(State {
        start,
        clock,
        own_volumes,
        in_progress,
        calls,
        last_serial: 0,
        stats,
    }));
    let max_depth = 1 << (load.span_bits - 1);
    let depth = |share: &f64| {
        ((share * plan.clients as f64 * f64::from(load.depth)).ceil() as u32).min(max_depth)
    };
    let depths = shares.iter().map(depth).collect();
    let blocks = Zipf::new(f64::from(1 << load.span_bits), SKEW)?;
    let mut worker = Worker {
        load,
        clients,
        depths,
        blocks,
        state,
        rng: rand::rng(),
    };
    let its_plan = plan.clone();
    let index = *index;
    let seconds = load.steps.seconds();
    let echoes = std::thread::spawn(move || echo::time(&its_plan, index, start, seconds));
    let disks = Vec::from_iter(
        worker
            .clients
            .iter()
            .flat_map(|it| it.disks[..plan.volumes_each].to_vec()),
    );
    let commits = std::thread::spawn(move || count_commits(&disks, start, seconds));
    if !shares.is_empty() {
        worker.follow_steps(start, &shares, plan.volumes_each)?;
    }
    sleep_until(start.after(load.steps.seconds()));
    let deadline = Instant::now() + TIMEOUT;
    worker.drain(0, deadline);
    worker.read_the_sample(deadline);
    let is_late = !worker.drain(0, deadline);

    let echoes = echoes.join().unwrap_or_default();
    let commits = commits.join().unwrap_or_default();
    let mut state = lock(&worker.state);
    for (second, commits) in state.stats.seconds.iter_mut().zip(commits) {
        second.commits = commits;
    }
    state
        .stats
        .seconds
        .iter_mut()
        .zip(echoes)
        .for_each(|(second, echoes)| second.echo_latencies = echoes);
    state.stats.unanswered = (state.calls.len() as u64).max(is_late.into());
    for call in std::mem::take(&mut state.calls).into_values() {
        state.stats.note_failure(format!(
            "no answer: volume {:#x}, {}",
            call.record.volume, call.record
        ));
        state.abandon(call);
    }
    let stats = std::mem::take(&mut state.stats);
    drop(state);
    participant.submit(&Summary::Worker(index, Box::new(stats)))
}
