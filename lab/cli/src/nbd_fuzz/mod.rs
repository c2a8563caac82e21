//! A differential fuzzer for NBD. It keeps deep queues of overlapping reads, writes, trims, zeroings
//! and requests for status on several connections, and checks every reply against a model of a
//! linearizable disk. `lab/reproducers/fuzz_with_faults.py` runs it under random faults.

mod connection;
mod model;

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use rand::SeedableRng;
use rand::rngs::StdRng;

use model::Model;

/// Check deep, overlapping NBD queues against a model. It overwrites a part of the volume, which
/// must be all zeros
#[derive(Args, Clone)]
pub struct Arguments {
    /// A file of lines "HOST:PORT EXPORT rw|ro", which may change meanwhile. The connections take
    /// the lines in turn
    targets: PathBuf,
    /// Where the part begins
    #[arg(long, default_value_t = 0)]
    offset: u64,
    /// Its length
    #[arg(long)]
    bytes: usize,
    /// The unit of all requests, a multiple of 8
    #[arg(long, default_value_t = 512)]
    cell_bytes: usize,
    /// How many connections to keep open
    #[arg(long, default_value_t = 4)]
    connections: usize,
    /// The requests in flight on each
    #[arg(long, default_value_t = 32)]
    depth: usize,
    /// How long to run
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Repeats the requests, but not their timing
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// What the connections share.
struct Fuzz {
    arguments: Arguments,
    model: Mutex<Model>,
    is_over: AtomicBool,
    replies: AtomicU64,
    failures: AtomicU64,
}

impl Fuzz {
    fn report(&self, connection: usize, failure: String) {
        if self.failures.fetch_add(1, SeqCst) < 5 {
            println!("WRONG: connection {connection}: {failure}");
        }
    }
}

/// Fails on a wrong answer, a hang, or any error but ENOSPC.
pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments {
        bytes, cell_bytes, ..
    } = *arguments;
    ensure!(
        (8..=bytes).contains(&cell_bytes) && cell_bytes % 8 == 0 && arguments.depth > 0,
        "a cell must be a multiple of 8 bytes, and fit in the part, and the depth must not be 0"
    );
    let fuzz = &Fuzz {
        arguments: arguments.clone(),
        model: Mutex::new(Model::new(bytes / cell_bytes)),
        is_over: false.into(),
        replies: 0.into(),
        failures: 0.into(),
    };
    std::thread::scope(|scope| {
        for number in 0..arguments.connections {
            let rng = StdRng::seed_from_u64(arguments.seed << 16 | number as u64);
            scope.spawn(move || connection::run(fuzz, number, rng));
        }
        std::thread::sleep(Duration::from_secs(arguments.seconds));
        fuzz.is_over.store(true, SeqCst);
    });

    let (replies, failures) = (fuzz.replies.load(SeqCst), fuzz.failures.load(SeqCst));
    println!("{replies} right replies, {failures} failures");
    ensure!(failures == 0 && replies > 0, "the fuzzer has failed");
    Ok(())
}
