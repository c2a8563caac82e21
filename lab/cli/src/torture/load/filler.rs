//! A client that fills the disks and empties them again, over and over, and takes snapshots meanwhile.
//!
//! Loans, recalls and refusals happen only on disks that fill, and the cleaner then works in the least room. Other
//! clients cannot know which of their writes need new space, so any may be refused. This one knows: no trim may be
//! refused, nor any overwrite in a volume without a snapshot.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stonework_client::{Error, Node, Reply, Volume};
use stonework_control::{ManagerClient, RefusalKind, SnapshotName, SnapshotState};
use stonework_lab_harness::nbd::{Command, Request};
use stonework_map::Access;

use super::{Call, Caller, SessionState};

/// The client's name, and its volume, which is larger than the disks.
pub(crate) const FILLER: &str = "filler";
pub(crate) const BALLAST: &str = "ballast";
pub(crate) const BALLAST_BYTES: u64 = 4 << 30;

const STEP_BYTES: u64 = 1 << 20;
const PAGE_BYTES: u64 = 4 << 10;
const CALLS_WHILE_FULL: usize = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The disks stay empty for long enough that the others' writes end, and that they borrow the room.
const EMPTY_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Filler {
    admin: ManagerClient,
    node: Node,
    volume: Volume,
    /// The other volumes of which it takes snapshots.
    neighbours: Vec<&'static str>,
    random: SmallRng,
    snapshots: Vec<SnapshotName>,
}

impl Filler {
    pub(crate) fn new(
        admin: ManagerClient,
        node: Node,
        neighbours: Vec<&'static str>,
        seed: u64,
    ) -> Result<Self> {
        Ok(Self {
            admin,
            volume: node.open(BALLAST)?,
            node,
            neighbours,
            random: SmallRng::seed_from_u64(seed),
            snapshots: Vec::new(),
        })
    }

    /// It leaves the disks empty.
    pub(super) fn run(mut self, mut caller: Caller, state: &SessionState) -> Result<()> {
        caller.connected(self.volume.block_bytes());
        for number in 1.. {
            let neighbour = *self
                .neighbours
                .choose(&mut self.random)
                .expect("it has some");
            self.take_snapshot(&caller, state, neighbour, number)?;
            let filled_bytes = self.fill(&mut caller, state)?;
            let has_snapshot = filled_bytes > 0
                && self.random.random()
                && self.take_snapshot(&caller, state, BALLAST, number)?;
            self.use_full_disks(&mut caller, state, filled_bytes, has_snapshot)?;
            self.empty(&mut caller, state, filled_bytes)?;
            println!("the disks were full with {} MiB more", filled_bytes >> 20);
            if state.stop.load(Relaxed) {
                break;
            }
            std::thread::sleep(EMPTY_TIME);
        }
        Ok(())
    }

    /// Writes until it is refused, and says how far it has come.
    fn fill(&self, caller: &mut Caller, state: &SessionState) -> Result<u64> {
        for offset in (0..BALLAST_BYTES).step_by(STEP_BYTES as usize) {
            if !self.call(caller, state, Command::Write, offset, STEP_BYTES)? {
                return Ok(offset);
            }
        }
        bail!("the disks have taken more than they hold")
    }

    /// Reads and overwrites at random, and then trims a few pages.
    fn use_full_disks(
        &mut self,
        caller: &mut Caller,
        state: &SessionState,
        filled_bytes: u64,
        has_snapshot: bool,
    ) -> Result<()> {
        for number in (0..CALLS_WHILE_FULL).filter(|_| filled_bytes > 0) {
            let length = PAGE_BYTES << self.random.random_range(0..7);
            let offset = self.random.random_range(0..=filled_bytes - length) / PAGE_BYTES;
            let command = match number % 4 {
                0 => Command::Read,
                _ if number < CALLS_WHILE_FULL * 9 / 10 => Command::Write,
                _ => Command::Trim,
            };
            let is_taken = self.call(caller, state, command, offset * PAGE_BYTES, length)?;
            ensure!(
                is_taken || has_snapshot && command == Command::Write,
                "on full disks, a {command:?} of blocks with data was refused"
            );
        }
        Ok(())
    }

    fn empty(
        &mut self,
        caller: &mut Caller,
        state: &SessionState,
        filled_bytes: u64,
    ) -> Result<()> {
        for offset in (0..=filled_bytes).step_by(STEP_BYTES as usize) {
            self.call(caller, state, Command::Read, offset, STEP_BYTES)?;
            let is_taken = self.call(caller, state, Command::Trim, offset, STEP_BYTES)?;
            ensure!(is_taken, "on full disks, a trim was refused");
        }
        for name in std::mem::take(&mut self.snapshots) {
            insist(state, || match self.admin.delete_snapshot(&name, true) {
                Err(error) if error.refusal() == Some(RefusalKind::NotFound) => Ok(()),
                outcome => outcome,
            })?;
        }
        Ok(())
    }

    /// Says whether the snapshot was taken, which full disks may refuse. What it holds is recorded as reads of its
    /// volume that began before it was asked for.
    fn take_snapshot(
        &mut self,
        caller: &Caller,
        state: &SessionState,
        volume: &str,
        number: u32,
    ) -> Result<bool> {
        let view = insist(state, || self.admin.show_volume(volume))?;
        let mut visitor = caller.visit(volume, view.block_bytes);
        let offsets = (0..view.size_bytes.min(32 * STEP_BYTES)).step_by(STEP_BYTES as usize);
        let begin = |offset| visitor.begin(request(Command::Read, offset, STEP_BYTES));
        let reads = Vec::from_iter(offsets.map(begin));

        let name = SnapshotName {
            volume: volume.into(),
            snapshot: format!("s{number}"),
        };
        self.snapshots.push(name.clone());
        insist(state, || match self.admin.create_snapshot(&name) {
            Err(error) if error.refusal().is_none() => Err(error),
            _ => Ok(()),
        })?;
        loop {
            let all = insist(state, || self.admin.list_snapshots(volume))?;
            let found = all.iter().find(|it| it.name == name.snapshot);
            match found.map(|it| it.state) {
                Some(SnapshotState::Ready) => break,
                Some(SnapshotState::Pending) => pause(state)?,
                _ => return Ok(false),
            }
        }

        let name = name.to_string();
        insist(state, || {
            (self.admin).attach(&name, FILLER, Access::ReadOnly, false)
        })?;
        let snapshot = insist(state, || self.node.open(&name))?;
        for read in reads {
            match wait_for(&snapshot, &visitor, state, read)? {
                Ok(Reply::Read { data, .. }) => visitor.succeeded(read, &data.into_bytes())?,
                other => bail!("a read of {name} gave {other:?}"),
            }
        }
        Ok(true)
    }

    /// Says whether the call found room.
    fn call(
        &self,
        caller: &mut Caller,
        state: &SessionState,
        command: Command,
        offset: u64,
        length: u64,
    ) -> Result<bool> {
        let call = caller.begin(request(command, offset, length));
        let result = wait_for(&self.volume, caller, state, call);
        let result = result.inspect_err(|_| caller.gave_up(call))?;
        state.served_through_ns.store(call.invoked_ns, Relaxed);
        match result {
            Err(Error::Full) => caller.refused(call).map(|()| false),
            result => caller.library_ended(call, result),
        }
    }
}

fn request(command: Command, offset: u64, length: u64) -> Request {
    Request {
        command,
        offset,
        length: length as u32,
    }
}

fn wait_for(
    volume: &Volume,
    caller: &Caller,
    state: &SessionState,
    call: Call,
) -> Result<Result<Reply, Error>> {
    let mut pending = volume.start(caller.library_request(call));
    loop {
        match pending.wait_for(POLL_INTERVAL) {
            Ok(result) => return Ok(result),
            Err(still) => pending = still,
        }
        let has_time = !state.abandon.load(Relaxed);
        ensure!(has_time, "the filler's {:?} never ended", call.request);
    }
}

/// Tries until it succeeds, since the manager or the servers may be away.
fn insist<T, E: std::fmt::Display>(
    state: &SessionState,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T> {
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) => pause(state).map_err(|it| it.context(error.to_string()))?,
        }
    }
}

fn pause(state: &SessionState) -> Result<()> {
    ensure!(!state.abandon.load(Relaxed), "the filler was kept waiting");
    std::thread::sleep(POLL_INTERVAL);
    Ok(())
}
