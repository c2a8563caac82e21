//! What clients saw, second by second.
//!
//! Percentiles cannot be added up, so each worker submits whole histograms, and the first machine
//! merges them.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use stonework_lab_history::Record;

/// A histogram of latencies, in microseconds and to within 1%.
#[derive(Clone)]
pub(crate) struct Latencies(Histogram<u32>);

/// Percentiles of latency, in milliseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0
            .record(latency.as_micros() as u64)
            .expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn percentiles(&self) -> Percentiles {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|it| self.0.value_at_quantile(it) as f64 / 1e3);
        Percentiles {
            p50,
            p99,
            p999,
            max,
        }
    }
}

impl BorshSerialize for Latencies {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let pairs: Vec<_> = self
            .0
            .iter_recorded()
            .map(|it| (it.value_iterated_to(), it.count_at_value()))
            .collect();
        BorshSerialize::serialize(&pairs, writer)
    }
}

impl BorshDeserialize for Latencies {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut latencies = Self::default();
        for (micros, count) in Vec::<(u64, u32)>::deserialize_reader(reader)? {
            latencies
                .0
                .record_n(micros, count)
                .map_err(io::Error::other)?;
        }
        Ok(latencies)
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Second {
    /// The latencies of the calls that fell due in this second, counted from then.
    pub read_latencies: Latencies,
    pub write_latencies: Latencies,
    pub echo_latencies: Latencies,
    /// Those of the shared volumes' reads and writes, which are not among the above.
    pub shared_latencies: Latencies,
    /// The calls that ended in this second.
    pub reads: u64,
    pub writes: u64,
    /// The calls that fell due and were not made, because their client had too many in progress.
    pub shed: u64,
    /// The volumes that have had a commit in this second.
    pub commits: u64,
}

impl Second {
    pub fn add(&mut self, other: &Self) {
        self.read_latencies.add(&other.read_latencies);
        self.write_latencies.add(&other.write_latencies);
        self.echo_latencies.add(&other.echo_latencies);
        self.shared_latencies.add(&other.shared_latencies);
        self.reads += other.reads;
        self.writes += other.writes;
        self.shed += other.shed;
        self.commits += other.commits;
    }
}

/// The statistics of one worker, or the sum of many.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stats {
    /// How long each client took to open all its volumes and read from each, while all the others
    /// did.
    pub storm: Latencies,
    pub seconds: Vec<Second>,
    /// The reads that were checked as they ended.
    pub checked_reads: u64,
    pub wrong_answers: u64,
    pub errors: u64,
    pub unanswered: u64,
    /// The first few wrong answers, errors and unanswered calls, in words.
    pub complaints: Vec<String>,
    /// The history of the shared volumes, and of a sample of the other volumes' blocks.
    pub history: Vec<Record>,
}

impl Stats {
    pub fn note_failure(&mut self, complaint: String) {
        self.complaints
            .extend((self.complaints.len() < 5).then_some(complaint));
    }

    pub fn add(&mut self, other: Self) {
        self.storm.add(&other.storm);
        self.seconds
            .resize_with(self.seconds.len().max(other.seconds.len()), Second::default);
        self.seconds
            .iter_mut()
            .zip(&other.seconds)
            .for_each(|(sum, second)| sum.add(second));
        self.checked_reads += other.checked_reads;
        self.wrong_answers += other.wrong_answers;
        self.errors += other.errors;
        self.unanswered += other.unanswered;
        other
            .complaints
            .into_iter()
            .for_each(|complaint| self.note_failure(complaint));
        self.history.extend(other.history);
    }
}
