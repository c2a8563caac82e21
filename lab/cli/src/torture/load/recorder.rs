//! Turns calls and their answers into the records of a history.
//!
//! Every write carries data that names it, so a read is recorded as the writes that its sectors
//! came from. A write without an acknowledgement is held back until the run ends, because only then
//! is it known how late it may take effect.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use stonework_lab_harness::nbd::{Command, Request};
use stonework_lab_history::clock::Clock;
use stonework_lab_history::file::Writer;
use stonework_lab_history::{Action, NEVER, Record, SECTOR_BYTES, Value, pattern};

const SECTOR: u64 = SECTOR_BYTES as u64;
const MAX_RECENT_WRITES: usize = 16;

/// Something that happened to a client's connection, which only its owner can judge.
#[derive(Clone, Debug)]
pub(crate) struct Incident {
    pub client: u32,
    /// Before the handshake. A gateway may die between its last answer in that and `connected_ns`.
    pub linked_ns: u64,
    pub connected_ns: u64,
    pub at_ns: u64,
    pub kind: IncidentKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum IncidentKind {
    /// The first call on the connection has succeeded.
    Served,
    /// The server hung up, or said that it is shutting down.
    Dropped(String),
    /// A call failed.
    Failed(String),
}

impl std::fmt::Display for Incident {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            out,
            "{:.3} client {:#x}: {:?}",
            self.at_ns as f64 / 1e9,
            self.client,
            self.kind
        )
    }
}

/// The history of one process.
pub(crate) struct Recorder {
    pub clock: Clock,
    next_client: AtomicU32,
    calls: AtomicU64,
    slowest_ns: AtomicU64,
    slowest_began_ns: AtomicU64,
    expects_full_disks: AtomicBool,
    refusals: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    file: Option<Writer>,
    /// The writes without an acknowledgement. Each ends, for now, when its client gave up.
    attempts: Vec<Record>,
    incidents: Vec<Incident>,
    /// Each volume's latest acknowledged writes.
    recent_writes: HashMap<u32, VecDeque<Request>>,
}

impl Recorder {
    pub(crate) fn create(path: &Path, clock: Clock) -> Result<Arc<Self>> {
        let state = State {
            file: Some(Writer::create(path, &clock)?),
            ..State::default()
        };
        // Numbering from a random point keeps the clients of different processes apart.
        let next_client = AtomicU32::new(rand::random_range(1..u32::MAX / 2));
        let (calls, slowest_ns, slowest_began_ns) = Default::default();
        Ok(Arc::new(Self {
            clock,
            next_client,
            calls,
            slowest_ns,
            slowest_began_ns,
            expects_full_disks: AtomicBool::new(false),
            refusals: AtomicU64::new(0),
            state: Mutex::new(state),
        }))
    }

    /// From now on a write may be refused for lack of room, and a trim may leave the blocks that it covers in part.
    pub(crate) fn expect_full_disks(&self) {
        self.expects_full_disks.store(true, SeqCst);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn append(&self, records: &[Record]) -> Result<()> {
        self.state()
            .file
            .as_mut()
            .context("the history is closed")?
            .append(records)
    }

    pub(crate) fn incidents(&self) -> Vec<Incident> {
        self.state().incidents.clone()
    }

    pub(crate) fn summary(&self) -> String {
        let slowest_seconds = self.slowest_ns.load(Relaxed) as f64 / 1e9;
        let calls = self.calls.load(Relaxed);
        let began = self.slowest_began_ns.load(Relaxed) as f64 / 1e9;
        let refusals = match self.refusals.load(Relaxed) {
            0 => String::new(),
            count => format!("; {count} found the disks full"),
        };
        format!(
            "{calls} calls succeeded, the slowest in {slowest_seconds:.3} s, from {began:.3} by the history's clock{refusals}"
        )
    }

    /// Closes the history. `cut_off` may know a time after which a write of unknown outcome must
    /// not surface.
    pub(crate) fn finish(&self, cut_off: impl Fn(&Record) -> Option<u64>) -> Result<()> {
        let mut state = self.state();
        let mut file = state.file.take().context("the history is closed")?;
        for attempt in &state.attempts {
            file.append(&[Record {
                ended_ns: cut_off(attempt).unwrap_or(NEVER),
                ..*attempt
            }])?;
        }
        file.finish()
    }
}

/// A call in progress.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub request: Request,
    pub invoked_ns: u64,
    serial: u32,
}

impl Call {
    /// Sorts one client's calls by their start.
    pub(crate) fn order(&self) -> (u64, u32) {
        (self.invoked_ns, self.serial)
    }
}

/// One client of one volume.
pub(crate) struct Caller {
    pub client: u32,
    recorder: Arc<Recorder>,
    volume: u32,
    block_sectors: u64,
    linked_ns: u64,
    connected_ns: u64,
    served: bool,
    serial: u32,
    records: Vec<Record>,
}

impl Caller {
    pub(crate) fn new(recorder: &Arc<Recorder>, volume: &str) -> Self {
        Self {
            client: recorder.next_client.fetch_add(1, Relaxed),
            recorder: recorder.clone(),
            volume: pattern::volume_number(volume),
            block_sectors: 1,
            linked_ns: 0,
            connected_ns: 0,
            served: false,
            serial: 0,
            records: Vec::new(),
        }
    }

    pub(crate) fn connected(&mut self, block_bytes: u32) {
        self.block_sectors = u64::from(block_bytes) / SECTOR;
        (self.connected_ns, self.served) = (self.recorder.clock.earliest_ns(), false);
        self.linked_ns = self.connected_ns;
    }

    /// The connection had this age when it was reported.
    pub(crate) fn backdate_link(&mut self, age: std::time::Duration) {
        self.linked_ns -= age.as_nanos() as u64;
    }

    pub(crate) fn begin(&mut self, request: Request) -> Call {
        self.serial += 1;
        Call {
            request,
            serial: self.serial,
            invoked_ns: self.recorder.clock.earliest_ns(),
        }
    }

    fn number(&self, call: Call) -> u64 {
        u64::from(self.client) << 32 | u64::from(call.serial)
    }

    /// Makes the data of a write.
    pub(crate) fn fill(&self, call: Call, data: &mut [u8]) {
        pattern::fill(
            self.volume,
            call.request.offset / SECTOR,
            self.number(call),
            data,
        );
    }

    /// Records a call that succeeded, with the data of a read.
    pub(crate) fn succeeded(&mut self, call: Call, data: &[u8]) -> Result<()> {
        let ended_ns = self.recorder.clock.latest_ns();
        self.recorder.calls.fetch_add(1, Relaxed);
        let took_ns = ended_ns.saturating_sub(call.invoked_ns);
        if self.recorder.slowest_ns.fetch_max(took_ns, Relaxed) < took_ns {
            self.recorder
                .slowest_began_ns
                .store(call.invoked_ns, Relaxed);
        }
        if !std::mem::replace(&mut self.served, true) {
            self.note(IncidentKind::Served);
        }
        match self.written(call) {
            Some(value) => {
                self.split(call, ended_ns, std::iter::repeat(Action::Write(value)));
                if call.request.command == Command::Trim && self.may_be_refused() {
                    let sectors = self.block_sectors as u8;
                    let is_edge = |it: &&mut Record| it.end_sector - it.first_sector < sectors;
                    let edges = self.records.iter_mut().filter(is_edge);
                    edges.for_each(|it| it.action = Action::Attempt(value));
                }
                let mut state = self.recorder.state();
                let recent = state.recent_writes.entry(self.volume).or_default();
                recent.push_front(call.request);
                recent.truncate(MAX_RECENT_WRITES);
            }
            None => {
                let values = pattern::identify(self.volume, call.request.offset / SECTOR, data);
                self.split(call, ended_ns, values.map(Action::Read));
            }
        }
        self.recorder.append(&self.records)
    }

    /// The writes that a crash is likeliest to lose are the last ones, and later writes would hide
    /// the loss. So a new connection first reads them.
    pub(crate) fn reads_of_recent_writes(&self) -> Vec<Request> {
        let state = self.recorder.state();
        let writes = state.recent_writes.get(&self.volume).into_iter().flatten();
        let command = Command::Read;
        writes.map(|&write| Request { command, ..write }).collect()
    }

    /// Whether the disks may be full.
    pub(crate) fn may_be_refused(&self) -> bool {
        self.recorder.expects_full_disks.load(SeqCst)
    }

    /// Records a write that found the disks full. Some of it may have taken effect, but none may from now on.
    pub(crate) fn refused(&mut self, call: Call) -> Result<()> {
        let value = self.written(call).context("a read found the disks full")?;
        self.recorder.refusals.fetch_add(1, Relaxed);
        let now_ns = self.recorder.clock.latest_ns();
        self.split(call, now_ns, std::iter::repeat(Action::Attempt(value)));
        self.recorder.append(&self.records)
    }

    /// Another client, which only reads a snapshot of this volume. It notes no incident.
    pub(crate) fn visit(&self, volume: &str, block_bytes: u32) -> Self {
        Self {
            served: true,
            block_sectors: u64::from(block_bytes) / SECTOR,
            ..Self::new(&self.recorder, volume)
        }
    }

    /// Records a call that failed or got no answer.
    pub(crate) fn gave_up(&mut self, call: Call) {
        let written = self.written(call);
        let now_ns = self.recorder.clock.latest_ns();
        self.split(
            call,
            now_ns,
            std::iter::repeat(Action::Attempt(written.unwrap_or(Value::Zeros))),
        );
        if written.is_some() {
            self.recorder.state().attempts.append(&mut self.records);
        }
    }

    /// Records that a lying client's data may take effect, at any time from the start of `call` on.
    pub(crate) fn may_have_written(&mut self, call: Call, data: &[u8]) -> Result<()> {
        self.split(
            call,
            NEVER,
            pattern::identify(self.volume, call.request.offset / SECTOR, data).map(Action::Attempt),
        );
        self.recorder.append(&self.records)
    }

    pub(crate) fn note(&self, kind: IncidentKind) {
        let client = self.client;
        let connected_ns = self.connected_ns;
        let at_ns = self.recorder.clock.latest_ns();
        self.recorder.state().incidents.push(Incident {
            client,
            linked_ns: self.linked_ns,
            connected_ns,
            at_ns,
            kind,
        });
    }

    /// Returns the value that a call writes. NBD lets a trim leave any data behind, but Stonework
    /// promises zeros.
    fn written(&self, call: Call) -> Option<Value> {
        match call.request.command {
            Command::Write => Some(Value::Written(self.number(call))),
            Command::Trim | Command::WriteZeroes => Some(Value::Zeros),
            Command::Read | Command::Flush => None,
        }
    }

    /// Makes a record for each stretch of one block in which the call did the same to every sector.
    fn split(&mut self, call: Call, ended_ns: u64, actions: impl Iterator<Item = Action>) {
        self.records.clear();
        let first = call.request.offset / SECTOR;
        for (sector, action) in
            (first..first + u64::from(call.request.length) / SECTOR).zip(actions)
        {
            let block = sector / self.block_sectors;
            let within = (sector % self.block_sectors) as u8;
            match self.records.last_mut() {
                Some(last) if last.block == block && last.action == action => last.end_sector += 1,
                _ => self.records.push(Record {
                    first_sector: within,
                    end_sector: within + 1,
                    serial: call.serial,
                    ..Record::whole(
                        self.volume,
                        block,
                        self.client,
                        call.invoked_ns,
                        ended_ns,
                        action,
                    )
                }),
            }
        }
    }
}
