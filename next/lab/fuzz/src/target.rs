//! A fuzz target, and the mutations on which the ordinary tests run it.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One thing to fuzz.
pub struct Target {
    /// Its name in `fuzz/`.
    pub name: &'static str,
    /// Takes any bytes, and panics if the product goes wrong on them.
    pub run: fn(&[u8]),
    /// Inputs that get past the first checks.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    /// The seeds, and then `count` mutations of them, the same every time.
    pub fn inputs(&self, count: usize) -> impl Iterator<Item = Vec<u8>> + use<> {
        let (seeds, mut rng) = ((self.seeds)(), ChaCha8Rng::seed_from_u64(1));
        seeds
            .clone()
            .into_iter()
            .chain((0..count).map(move |index| {
                let mut input = seeds[index % seeds.len()].clone();
                for _ in 0..rng.random_range(1..=4) {
                    mutate(&mut input, &mut rng);
                }
                input
            }))
    }
}

fn mutate(input: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let at = rng.random_range(0..=input.len());
    let end = input.len().min(at + rng.random_range(1..=8));
    match rng.random_range(0..8) {
        0 => input.insert(at, rng.random()),
        1 => drop(input.drain(at..end)),
        2 => input.extend_from_within(at..),
        3 => input[at..end].fill(0),
        4 => input[at..end].fill(0xff),
        5 => rng.fill(&mut input[at..end]),
        _ => input[at..]
            .iter_mut()
            .take(1)
            .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
}
