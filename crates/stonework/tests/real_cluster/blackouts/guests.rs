//! Guests that load one volume over NBD, and record every call.
//!
//! A *tenure* is the time for which one gateway process serves one attachment. Beyond
//! linearizability, the record must show that:
//!
//! - no call fails, and no connection breaks, until the test ends its tenure;
//! - a write without an answer does not take effect once a later tenure has answered anything.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, iter};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stonework_lab_history::clock::monotonic_ns;
use stonework_lab_history::{Action, NEVER, Record, SECTOR_BYTES, Value, Verdict, pattern};
use stonework_nbd::Probe;

use crate::{MIB, TIMEOUT, eventually};

const SECTOR: u64 = SECTOR_BYTES as u64;
const HOT_SECTORS: u64 = 512;
/// The writes that a crash is likeliest to lose are the last ones, and later writes would hide the
/// loss. So each guest of a new tenure first reads this many of them.
const RECENT_WRITES: usize = 16;

/// A volume, and how hard it is used.
#[derive(Clone, Copy)]
pub struct Plan {
    pub name: &'static str,
    pub size_bytes: u64,
    pub block_bytes: u32,
    pub guests: usize,
    pub pause: Duration,
}

/// Where an attachment is served.
#[derive(Clone)]
pub struct Export {
    pub address: SocketAddr,
    pub name: String,
}

pub struct Guests {
    export: Export,
    history: Arc<History>,
    tenures: Vec<Arc<Tenure>>,
    threads: Vec<JoinHandle<()>>,
}

struct History {
    plan: Plan,
    seed: u64,
    clients: AtomicU32,
    /// Each record, with the number of its tenure.
    records: Mutex<Vec<(usize, Record)>>,
    recent_writes: Mutex<VecDeque<Range<u64>>>,
    failures: Mutex<Vec<String>>,
}

struct Tenure {
    number: usize,
    export: Export,
    /// Calls may fail from now on, and no guest connects again.
    is_ending: AtomicBool,
    is_stopping: AtomicBool,
    /// When each guest began its latest call that has succeeded.
    progress_ns: Vec<AtomicU64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Read,
    Write,
    Trim,
    WriteZeroes,
}

impl Guests {
    pub fn start(plan: Plan, export: Export, seed: u64) -> Self {
        let history = Arc::new(History {
            plan,
            seed,
            clients: AtomicU32::new(1),
            records: Mutex::default(),
            recent_writes: Mutex::default(),
            failures: Mutex::default(),
        });
        let mut guests = Self {
            export,
            history,
            tenures: Vec::new(),
            threads: Vec::new(),
        };
        guests.begin_tenure();
        guests
    }

    pub fn name(&self) -> &'static str {
        self.history.plan.name
    }

    fn tenure(&self) -> &Arc<Tenure> {
        self.tenures.last().unwrap()
    }

    /// Starts new guests. Those of earlier tenures go on for as long as their connections last.
    pub fn begin_tenure(&mut self) {
        let guests = self.history.plan.guests;
        let tenure = Arc::new(Tenure {
            number: self.tenures.len(),
            export: self.export.clone(),
            is_ending: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            progress_ns: (0..guests).map(|_| AtomicU64::new(0)).collect(),
        });
        for index in 0..guests {
            let (history, tenure) = (self.history.clone(), tenure.clone());
            self.threads.push(thread::spawn(move || {
                if let Some(mut guest) = Guest::connect(&history, &tenure) {
                    let _ = guest.run(index);
                }
            }));
        }
        self.tenures.push(tenure);
    }

    /// Comes before the gateway is killed.
    pub fn end_tenure(&self) {
        self.tenure().is_ending.store(true, SeqCst);
    }

    /// Waits until every guest has had a new call answered.
    pub fn await_progress(&self) {
        let now_ns = monotonic_ns();
        eventually(&format!("the guests of {} go on", self.name()), || {
            self.check_failures();
            (self.tenure().progress_ns.iter()).all(|it| it.load(SeqCst) > now_ns)
        });
    }

    pub fn read_everything(&self) {
        let mut guest = Guest::connect(&self.history, self.tenure()).unwrap();
        let step = MIB / SECTOR;
        for first in (0..self.history.plan.size_bytes / SECTOR).step_by(step as usize) {
            let _ = guest.call(Command::Read, first..first + step);
            self.check_failures();
        }
    }

    fn check_failures(&self) {
        let failures = self.history.failures.lock().unwrap().clone();
        assert!(failures.is_empty(), "{}: {failures:#?}", self.name());
    }

    /// Ends the load. Every call must end.
    pub fn stop(&mut self) {
        self.tenure().is_stopping.store(true, SeqCst);
        eventually(&format!("every call on {} has ended", self.name()), || {
            self.threads.iter().all(JoinHandle::is_finished)
        });
        self.threads.drain(..).for_each(|it| it.join().unwrap());
        self.check_failures();
    }

    pub fn judge(self) -> Verdict {
        let records = std::mem::take(&mut *self.history.records.lock().unwrap());

        // The first answer in each tenure or in any later one.
        let mut first_answers_ns = vec![NEVER; self.tenures.len() + 1];
        for (tenure, record) in &records {
            if !matches!(record.action, Action::Attempt(_)) {
                first_answers_ns[*tenure] = first_answers_ns[*tenure].min(record.ended_ns);
            }
        }
        for tenure in (0..self.tenures.len()).rev() {
            first_answers_ns[tenure] = first_answers_ns[tenure].min(first_answers_ns[tenure + 1]);
        }

        let bound = |(tenure, mut record): (usize, Record)| {
            if matches!(record.action, Action::Attempt(_)) {
                record.ended_ns = first_answers_ns[tenure + 1];
            }
            // A write that began only after its tenure was over must never be seen.
            (record.invoked_ns <= record.ended_ns).then_some(record)
        };
        stonework_lab_history::check(&mut records.into_iter().filter_map(bound).collect::<Vec<_>>())
    }
}

impl Drop for Guests {
    fn drop(&mut self) {
        self.end_tenure();
    }
}

/// One connection, with one call at a time.
struct Guest<'a> {
    history: &'a History,
    tenure: &'a Tenure,
    disk: Probe<TcpStream>,
    client: u32,
    serial: u32,
}

impl<'a> Guest<'a> {
    fn connect(history: &'a History, tenure: &'a Tenure) -> Option<Self> {
        loop {
            let disk = TcpStream::connect(tenure.export.address).and_then(|stream| {
                stream.set_read_timeout(Some(2 * TIMEOUT))?;
                stream.set_nodelay(true)?;
                Probe::open(stream, &tenure.export.name)
            });
            // This comes second, or the connection might be one to the gateway's next process.
            if tenure.is_ending.load(SeqCst) {
                return None;
            }
            if let Ok(disk) = disk {
                return Some(Self {
                    history,
                    tenure,
                    disk,
                    client: history.clients.fetch_add(1, SeqCst),
                    serial: 0,
                });
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn run(&mut self, index: usize) -> io::Result<()> {
        let recent_writes = self.history.recent_writes.lock().unwrap().clone();
        for sectors in (recent_writes.into_iter().skip(index)).step_by(self.history.plan.guests) {
            self.call(Command::Read, sectors)?;
        }

        let mut random = SmallRng::seed_from_u64(self.history.seed << 32 | u64::from(self.client));
        while !self.tenure.is_stopping.load(SeqCst) {
            let began_ns = monotonic_ns();
            let (command, sectors) = choose_call(self.history.plan, &mut random);
            self.call(command, sectors)?;
            self.tenure.progress_ns[index].store(began_ns, SeqCst);
            thread::sleep(self.history.plan.pause);
        }
        Ok(())
    }

    fn call(&mut self, command: Command, sectors: Range<u64>) -> io::Result<()> {
        self.serial += 1;
        let number = u64::from(self.client) << 32 | u64::from(self.serial);
        let offset = sectors.start * SECTOR;
        let length = ((sectors.end - sectors.start) * SECTOR) as u32;
        let volume = pattern::volume_number(self.history.plan.name);
        let (mut data, mut value) = (Vec::new(), Value::Zeros);
        if command == Command::Write {
            (data, value) = (vec![0; length as usize], Value::Written(number));
            pattern::fill(volume, sectors.start, number, &mut data);
        }

        let invoked_ns = monotonic_ns();
        let result = match command {
            Command::Read => self.disk.read(offset, length).map(|read| data = read),
            Command::Write => self.disk.write(offset, &data),
            Command::Trim => self.disk.trim(offset, length),
            Command::WriteZeroes => self.disk.write_zeroes(offset, length),
        };
        let call = Record {
            serial: self.serial,
            ..Record::whole(
                volume,
                0,
                self.client,
                invoked_ns,
                monotonic_ns(),
                Action::Lie,
            )
        };

        match (command, &result) {
            (Command::Read, Ok(())) => {
                let values = pattern::identify(volume, sectors.start, &data);
                self.record(call, sectors.clone(), values.map(Action::Read));
            }
            (Command::Read, Err(_)) => {}
            (_, Ok(())) => self.record(call, sectors.clone(), iter::repeat(Action::Write(value))),
            (_, Err(_)) => self.record(call, sectors.clone(), iter::repeat(Action::Attempt(value))),
        }
        if let Err(error) = &result
            && !self.tenure.is_ending.load(SeqCst)
        {
            let failure = format!("{command:?} of sectors {sectors:?}: {error}");
            self.history.failures.lock().unwrap().push(failure);
        }
        if command != Command::Read {
            let mut recent_writes = self.history.recent_writes.lock().unwrap();
            recent_writes.push_front(sectors);
            recent_writes.truncate(RECENT_WRITES * self.history.plan.guests);
        }
        result
    }

    /// Adds a record for each stretch of one block in which the call did the same to every sector.
    fn record(&self, call: Record, sectors: Range<u64>, actions: impl Iterator<Item = Action>) {
        let block_sectors = u64::from(self.history.plan.block_bytes) / SECTOR;
        let mut records = Vec::<Record>::new();
        for (sector, action) in sectors.zip(actions) {
            let (block, within) = (sector / block_sectors, (sector % block_sectors) as u8);
            match records.last_mut() {
                Some(last) if last.block == block && last.action == action => last.end_sector += 1,
                _ => records.push(Record {
                    block,
                    first_sector: within,
                    end_sector: within + 1,
                    action,
                    ..call
                }),
            }
        }
        let records = records.into_iter().map(|it| (self.tenure.number, it));
        self.history.records.lock().unwrap().extend(records);
    }
}

/// A fifth of the calls race in a hot spot. The rest are spread, so that a lost write stays lost,
/// and leave the last eighth of the volume unwritten.
fn choose_call(plan: Plan, random: &mut SmallRng) -> (Command, Range<u64>) {
    let command = match random.random_range(0..100) {
        0..30 => Command::Read,
        30..96 => Command::Write,
        96..98 => Command::Trim,
        _ => Command::WriteZeroes,
    };
    let (length, alignment) = match random.random_range(0..100) {
        0..55 => (8, 8),
        55..80 => (random.random_range(1..24), 1),
        80..96 => (random.random_range(2..=16) * 8, 8),
        96..99 => (random.random_range(1..=4) * 128, 128),
        _ => (random.random_range(256..4096), 1),
    };
    let span = match random.random_ratio(1, 5) {
        true => HOT_SECTORS,
        false => plan.size_bytes / SECTOR / 8 * 7 - length,
    };
    let first = random.random_range(0..span) / alignment * alignment;
    (command, first..first + length)
}
