//! Hostile indexes: well formed for the most part, and pointing wherever it might do harm.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use stonework_index::Target;
use stonework_index::lies::{self, Claim, span};
use stonework_map::{BLOCK_BYTES, SegmentId};

/// The blocks of data with which the segment begins, before its pages.
const DATA_BLOCKS: usize = 2;

/// The bytes of the segment `own`, and the root of an index whose pages it has. The pointers lead into
/// `own` and into `others`. Every slot of a page has the same child, which is mostly the page before it.
pub fn hostile_index(
    rng: &mut ChaCha8Rng,
    own: SegmentId,
    others: &[SegmentId],
    blocks: u64,
) -> (Vec<u8>, Vec<u8>) {
    let mut bytes = vec![rng.random(); DATA_BLOCKS * BLOCK_BYTES];
    let any_segment =
        |rng: &mut ChaCha8Rng| *others.choose(rng).filter(|_| rng.random()).unwrap_or(&own);

    let (mut level, mut below) = (rng.random_range(0..2), None);
    let top = loop {
        let runs = runs(rng, level, &any_segment);
        let children = below.map_or(Vec::new(), |child: Claim| {
            let slots = span(level) / span(level - 1);
            let slots = [0, 1, slots - 1]
                .into_iter()
                .filter(|_| rng.random_ratio(2, 3));
            slots.map(|slot| (slot, child.clone())).collect()
        });

        let start = bytes.len();
        bytes.extend(lies::page(level, &runs, &children));
        let mut claim = Claim {
            segment: own,
            bytes: start as u32..bytes.len() as u32,
            level,
            hint: *[0, 1, 100, 1 << 40, u64::MAX]
                .choose(rng)
                .expect("there are hints"),
        };
        match rng.random_range(0..24) {
            0 => bytes[rng.random_range(start..claim.bytes.end as usize)] = rng.random(),
            1 => claim.segment = any_segment(rng),
            // A page that claims its parent's level could close a cycle.
            2 => claim.level += 1,
            3 => claim.bytes.end += rng.random_range(1..1 << 18),
            _ => {}
        }

        level += if rng.random_ratio(1, 4) { 3 } else { 1 };
        if level > 8 || rng.random_ratio(2, 5) {
            break claim;
        }
        below = Some(claim);
    };

    let claimed_blocks = [blocks, blocks, blocks, blocks, 1, blocks + 1];
    let claimed_blocks = *claimed_blocks.choose(rng).expect("there are choices");
    (bytes, lies::root(claimed_blocks, &top))
}

/// A few runs at the start and the end of a page.
fn runs(
    rng: &mut ChaCha8Rng,
    level: u8,
    any_segment: &impl Fn(&mut ChaCha8Rng) -> SegmentId,
) -> Vec<(std::ops::Range<u64>, Target)> {
    let mut runs = BTreeMap::new();
    for _ in 0..rng.random_range(0..5) {
        let places = [0..1, 0..1, 1..2, 2..4, 4..104, span(level) - 2..span(level)];
        let blocks = places.choose(rng).expect("there are places").clone();
        let target = match rng.random_range(0..8) {
            0 => Target::Hole,
            choice => Target::Data {
                segment: any_segment(rng),
                first: [0, 0, 0, 0, 0, 1, 63, 900][choice],
            },
        };
        runs.insert(blocks.start, (blocks, target));
    }
    runs.into_values().collect()
}
