//! The barrier at which a run's machines and workers meet.
//!
//! The steps of a run must begin together on machines whose clocks differ. So each participant
//! connects to the first machine when it is ready, and is told how long to wait. At the end it
//! submits its summary over the same connection.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::fleet::machine::listening;
use crate::fleet::plan::Plan;
use crate::fleet::stats::Stats;
use crate::fleet::steps::Start;
use crate::fleet::usage::MachineUsage;

/// How long the barrier waits for the last participant.
const TIMEOUT: Duration = Duration::from_secs(900);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The run starts this long after the last participant is ready, so that all have heard of it.
const START_DELAY: Duration = Duration::from_secs(1);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Summary {
    Machine(MachineUsage),
    /// A worker's index, and what its clients saw.
    Worker(usize, Box<Stats>),
}

/// The password keeps out other programs, and participants that follow another plan or other steps.
fn password(plan: &Plan, steps: &str) -> [u8; 32] {
    plan.key(&format!("barrier {steps}")).seed()
}

/// The first machine's end of the barrier.
pub(crate) struct Barrier(Vec<TcpStream>);

impl Barrier {
    /// Waits for every machine and worker, and starts them.
    pub fn gather(plan: &Plan, steps: &str) -> Result<(Self, Start)> {
        let address = listening(plan.barrier_address()?);
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let expected = plan.hosts.len() + plan.worker_count();
        let deadline = Instant::now() + TIMEOUT;
        let mut streams = Vec::new();
        while streams.len() < expected {
            let count = streams.len();
            ensure!(
                Instant::now() < deadline,
                "only {count} of {expected} machines and workers became ready"
            );
            let Ok((mut stream, _)) = listener.accept() else {
                std::thread::sleep(RETRY_PAUSE);
                continue;
            };
            let mut shown = [0; 32];
            stream.set_read_timeout(Some(START_DELAY * 10))?;
            if stream.read_exact(&mut shown).is_ok() && shown == password(plan, steps) {
                streams.push(stream);
            }
        }
        let run = SystemTime::now()
            .duration_since(SystemTime::UNIX_EPOCH)?
            .as_secs() as u32;
        let start = Start {
            at: Instant::now() + START_DELAY,
            run,
        };
        for stream in &mut streams {
            let wait_us = start
                .at
                .saturating_duration_since(Instant::now())
                .as_micros() as u64;
            stream.write_all(&borsh::to_vec(&(run, wait_us))?)?;
        }
        Ok((Self(streams), start))
    }

    /// Returns the summaries that arrive. A machine may have been lost, so none is waited for much
    /// longer than the workers are.
    pub fn collect(self, workers: usize, timeout: Duration) -> Vec<Summary> {
        let (sender, arrivals) = std::sync::mpsc::channel();
        for stream in self.0 {
            let sender = sender.clone();
            std::thread::spawn(move || {
                stream.set_read_timeout(Some(timeout))?;
                sender
                    .send(Summary::deserialize_reader(&mut BufReader::new(stream))?)
                    .map_err(io::Error::other)
            });
        }
        drop(sender);
        let (mut summaries, mut awaited) = (Vec::new(), workers);
        while let Ok(summary) = arrivals.recv_timeout(if awaited > 0 {
            timeout
        } else {
            START_DELAY * 3
        }) {
            awaited -= usize::from(matches!(summary, Summary::Worker(..)));
            summaries.push(summary);
        }
        summaries
    }
}

/// A machine's or a worker's end of the barrier.
pub(crate) struct Participant(TcpStream);

impl Participant {
    /// Says that it is ready, and waits to hear of the start.
    pub fn join(plan: &Plan, steps: &str) -> Result<(Self, Start)> {
        let address = plan.barrier_address()?;
        let deadline = Instant::now() + TIMEOUT;
        let mut stream = loop {
            match TcpStream::connect(address) {
                Ok(stream) => break stream,
                Err(error) => {
                    ensure!(
                        Instant::now() < deadline,
                        "cannot reach the first machine at {address}: {error}"
                    )
                }
            }
            std::thread::sleep(RETRY_PAUSE);
        };
        stream.write_all(&password(plan, steps))?;
        let (run, wait_us) = <(u32, u64)>::deserialize_reader(&mut stream).context(
            "the first machine gave no start\nhint: give every machine the same plan and steps",
        )?;
        Ok((
            Self(stream),
            Start {
                at: Instant::now() + Duration::from_micros(wait_us),
                run,
            },
        ))
    }

    pub fn submit(self, summary: &Summary) -> Result<()> {
        let mut out = BufWriter::new(self.0);
        summary
            .serialize(&mut out)
            .and_then(|()| out.flush())
            .context("cannot hand in to the first machine")
    }
}
