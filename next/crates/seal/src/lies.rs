//! What a lying writer seals, for tests and the simulator.
//!
//! A *junk* share is one whose sealed hash is of other bytes than the code's. Its member refuses it,
//! but the rest may take theirs, and they may be enough.

use bytes::Bytes;

use crate::segment::{self, Draft};
use crate::{EntrySeal, LogCode, Position, SealedSegment, Shape, hash};

/// Like [`EntrySeal::new`], with junk at these positions.
pub fn entry_with_junk(
    code: LogCode,
    payload: &[&[u8]],
    junk: &[Position],
) -> (EntrySeal, Vec<Bytes>) {
    let spoil = |at, bytes: &[u8]| match junk.contains(&at) {
        true => inverted(bytes),
        false => bytes.to_vec(),
    };
    let hash = |at, bytes: &[u8]| hash::hash_fragment(&spoil(at, bytes));
    let (seal, fragments) = EntrySeal::with_hashes(code, payload, hash);
    let fragments = (0..)
        .zip(fragments)
        .map(|(at, bytes)| spoil(at, &bytes).into());
    (seal, fragments.collect())
}

/// Like [`SealedSegment::new`], with junk in these columns.
pub fn segment_with_junk(name: &[u8], shape: Shape, data: &[Bytes], junk: &[u8]) -> SealedSegment {
    draft_with_junk(name, shape, data, junk).finish()
}

fn draft_with_junk(name: &[u8], shape: Shape, data: &[Bytes], junk: &[u8]) -> Draft {
    let (columns, mut lists) = segment::encode(shape, data);
    let mut sent = columns.clone();
    for at in junk.iter().copied().map(usize::from) {
        sent[at] = inverted(&columns[at]);
        hash::hash_leaves(&sent[at], &mut lists[at]);
    }
    Draft {
        columns: sent,
        ..Draft::new(name, shape, columns, lists)
    }
}

fn inverted(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

#[cfg(test)]
mod tests;
