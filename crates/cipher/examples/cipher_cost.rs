//! Prints the time that the cipher takes on one core, with the expansion of its key and its allocations.

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use stonework_cipher::{Cipher, Grain, Key, Pass};

const TOTAL_BYTES: usize = 64 << 20;

fn main() {
    let cipher = Cipher::Xts(Key::from_bytes([1; 32]));
    let data = Bytes::from(vec![7; 4 << 20]);
    for grain in [Grain::Block, Grain::Sector] {
        for run_bytes in [grain.bytes(), 32 << 10, 1 << 20] {
            let encrypt = seconds_per_gb(&data, run_bytes, || cipher.encryptor(grain));
            let decrypt = seconds_per_gb(&data, run_bytes, || cipher.decryptor(grain));
            println!(
                "{grain:?}, runs of {run_bytes} bytes: {encrypt:.3} s/GB to encrypt, {decrypt:.3} to decrypt"
            );
        }
    }
}

/// The best of many trials, so that other programs count for little.
fn seconds_per_gb(data: &Bytes, run_bytes: usize, pass: impl Fn() -> Pass) -> f64 {
    let trial = |_| {
        let began = Instant::now();
        for at in (0..TOTAL_BYTES).step_by(run_bytes) {
            let start = at % data.len();
            black_box(pass().apply(at as u64, data.slice(start..start + run_bytes)));
        }
        began.elapsed().as_secs_f64() * 1e9 / TOTAL_BYTES as f64
    };
    (0..20).map(trial).fold(f64::MAX, f64::min)
}
