//! The load generator: checked and measured load on any NBD server.
//!
//! A generator that waits for each answer sends less when the server is slow, and so hides the
//! stalls that a guest would feel. So the main load is an open loop, in which latency counts from
//! when a request was due. A closed loop is there for measuring throughput.
//!
//! Every read is checked, and the first wrong answer ends the step, so that no figure comes from a
//! server that loses data.

mod arrivals;
pub(crate) mod report;
pub(crate) mod worker;

use std::sync::Arc;
use std::time::Duration;

use crate::nbd::{Client, Export, Request, Uri};
use anyhow::{Result, anyhow, ensure};
use stonework_lab_history::clock::monotonic_ns;
use stonework_lab_history::pattern::volume_number;

use crate::generator::report::{Measurement, StepStats, cpu_seconds};
use crate::generator::worker::{Connection, Pace, Step, Until, Worker};
use crate::workload::ZIPF_EXPONENT;
use crate::{Checker, MIB, Pattern, Tolerance};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// The hottest volume makes at least this share of a provider's requests.
const PROVIDER_HOTTEST_SHARE: f64 = 1.0 / 3.0;

/// How a [`Generator`] connects to its volumes.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The number of connections to each volume.
    pub connections: u16,
    /// The number of threads, of which there is at most one for each connection.
    pub threads: u16,
    /// A request size that every volume must accept.
    pub size_bytes: u64,
    /// Whether to accept sectors that match no write.
    pub tolerate_torn: bool,
    /// Chooses the requests and their times.
    pub seed: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            connections: 1,
            threads: 4,
            size_bytes: 4096,
            tolerate_torn: false,
            seed: 1,
        }
    }
}

/// Checked load on some volumes. It remembers what it has written, from one step to the next.
pub struct Generator {
    workers: Vec<Worker>,
    pids: Vec<u32>,
    data_bytes: u64,
}

impl Generator {
    /// Connects to the volumes, of which the first is the hottest. The CPU time of `pids` is
    /// charged.
    pub fn connect(uris: &[Uri], pids: Vec<u32>, options: Options) -> Result<Self> {
        let per_volume = u64::from(options.connections);
        let total = uris.len() * per_volume as usize;
        let mut by_thread: Vec<Vec<Connection>> = (0..total.min(options.threads.into()))
            .map(|_| Vec::new())
            .collect();
        let skew = |rank: usize| (rank as f64 + 1.0).powf(-ZIPF_EXPONENT);
        let skew_sum: f64 = (0..uris.len()).map(skew).sum();
        let hottest_share = PROVIDER_HOTTEST_SHARE.max(1.0 / skew_sum);
        let provider_share = |rank| match rank {
            0 => hottest_share,
            _ => (1.0 - hottest_share) * skew(rank) / (skew_sum - 1.0),
        };

        for (rank, uri) in uris.iter().enumerate() {
            ensure!(
                !uris[..rank].contains(uri),
                "{uri} is named twice\nhint: use --connections"
            );
            let mut checker = None;
            for index in 0..per_volume {
                let client = Client::connect(uri, CONNECT_TIMEOUT)?;
                let Export {
                    size_bytes,
                    minimum_bytes,
                    ..
                } = client.export();
                ensure!(
                    size_bytes / MIB >= per_volume && size_bytes >= options.size_bytes,
                    "{uri} is too small"
                );
                let is_aligned = options.size_bytes.is_multiple_of(minimum_bytes.into());
                ensure!(
                    is_aligned,
                    "{uri} takes only multiples of {minimum_bytes} bytes"
                );

                let checker = checker.get_or_insert_with(|| {
                    let tolerance = Tolerance {
                        earlier_data: true,
                        torn_sectors: options.tolerate_torn,
                    };
                    Arc::new(Checker::new(
                        volume_number(uri.export()),
                        0..size_bytes,
                        tolerance,
                    ))
                });
                // The connections to a volume divide it among them at whole mebibytes.
                let boundary = |index| {
                    if index == per_volume {
                        size_bytes
                    } else {
                        size_bytes / MIB * index / per_volume * MIB
                    }
                };
                let thread = (rank * per_volume as usize + index as usize) % by_thread.len();
                by_thread[thread].push(Connection {
                    uri: uri.clone(),
                    client,
                    checker: checker.clone(),
                    share: boundary(index)..boundary(index + 1),
                    skewed_weight: skew(rank) / skew_sum / per_volume as f64,
                    provider_weight: provider_share(rank) / per_volume as f64,
                    even_weight: 1.0 / total as f64,
                });
            }
        }

        let data_bytes = by_thread
            .iter()
            .flatten()
            .map(|it| it.share.end - it.share.start)
            .sum();
        let workers = by_thread
            .into_iter()
            .zip(options.seed << 16..)
            .map(|(its, seed)| Worker::new(its, seed));
        Ok(Self {
            workers: workers.collect::<Result<_>>()?,
            pids,
            data_bytes,
        })
    }

    /// Returns the size of all the volumes together.
    pub fn data_bytes(&self) -> u64 {
        self.data_bytes
    }

    /// From now on a write that fails is counted in [`Measurement::write_errors`], and does not end
    /// the step.
    pub fn count_write_errors(&mut self) {
        for worker in &mut self.workers {
            worker.counts_write_errors = true;
        }
    }

    /// Starts the choice of requests anew, so that the next step is the same for every server,
    /// whatever the steps before have drawn.
    pub fn reseed(&mut self, seed: u64) {
        for (worker, seed) in self.workers.iter_mut().zip(seed << 16..) {
            worker.reseed(seed);
        }
    }

    /// Returns what the first volume offers.
    pub fn first_export(&self) -> Export {
        self.workers[0].first_export()
    }

    /// Returns the processes whose CPU time is charged.
    pub fn charged(&self) -> &[u32] {
        &self.pids
    }

    /// Charges these processes from now on.
    pub fn charge(&mut self, pids: Vec<u32>) {
        self.pids = pids;
    }

    /// Writes or reads every volume once, in order, with requests of 1 MiB.
    pub fn sweep(&mut self, pattern: Pattern) -> Result<Measurement> {
        self.run(Step {
            pattern,
            size_bytes: MIB as u32,
            pace: Pace::Closed(4),
            until: Until::Passes(1),
        })
    }

    /// Runs a step, and waits for every reply.
    pub fn run(&mut self, step: Step) -> Result<Measurement> {
        let offered_iops = if let Pace::Open(rate) = step.pace {
            Some(rate)
        } else {
            None
        };
        let busy_workers = match step.pace {
            Pace::Lone(_) => 1,
            Pace::Open(_) | Pace::Closed(_) => self.workers.len(),
        };
        self.measure(offered_iops, |workers, start_ns| {
            std::thread::scope(|scope| {
                let running: Vec<_> = workers[..busy_workers]
                    .iter_mut()
                    .map(|worker| scope.spawn(move || worker.run(step, start_ns)))
                    .collect();
                let mut total = StepStats::new();
                for thread in running {
                    total.merge(&thread.join().map_err(|_| anyhow!("a worker panicked"))??);
                }
                Ok(total)
            })
        })
    }

    /// Sends these requests in order to the first volume, with so many in flight.
    pub fn replay(&mut self, requests: &[Request], depth: usize) -> Result<Measurement> {
        self.measure(None, |workers, _| workers[0].replay(requests, depth))
    }

    /// Times `work`, which is given the workers and the time at which they are to start.
    fn measure(
        &mut self,
        offered_iops: Option<f64>,
        work: impl FnOnce(&mut [Worker], u64) -> Result<StepStats>,
    ) -> Result<Measurement> {
        let own = [std::process::id()];
        let cpu_before = cpu_seconds(&self.pids)?;
        let own_before = cpu_seconds(&own)?;
        // An open loop must not count the start of its threads as latency.
        let start_ns = monotonic_ns() + offered_iops.map_or(0, |_| 10_000_000);

        let total = work(&mut self.workers, start_ns)?;

        let seconds = monotonic_ns().saturating_sub(start_ns) as f64 / 1e9;
        let cpu = Some(cpu_seconds(&self.pids)? - cpu_before).filter(|_| !self.pids.is_empty());
        Ok(Measurement::new(
            &total,
            offered_iops,
            seconds,
            cpu,
            cpu_seconds(&own)? - own_before,
        ))
    }
}
