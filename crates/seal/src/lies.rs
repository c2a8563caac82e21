//! What a lying writer seals and a lying server serves, for tests, the simulator and the lab.
//!
//! A *junk* share is one whose sealed hash is of other bytes than the code's. Its member refuses it,
//! but the rest may take theirs, and they may be enough.
//!
//! A *twin* of a share is other bytes with the same fingerprint. Anybody who knows the point can make
//! one, so it is the best forgery that there is: only a hash tells it from the share.

use bytes::Bytes;

use crate::descriptor::Descriptor;
use crate::field::{self, SYMBOL_LEN};
use crate::hash::{self, Domain, Hash};
use crate::proof::{Labelled, Stored};
use crate::segment::{self, Draft};
use crate::tree::Tree;
use crate::{BLOCK_BYTES, EntrySeal, LogCode, PartImage, Position, SealedSegment, Shape};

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

/// Like [`EntrySeal::new`], but these positions have the fragments of `other`, and their true hashes.
/// Only the fingerprints keep different sets of k members from decoding different payloads.
pub fn entry_with_strays(
    code: LogCode,
    [payload, other]: [&[u8]; 2],
    strays: &[Position],
) -> (EntrySeal, Vec<Bytes>) {
    let (mut mixed, others) = (
        EntrySeal::new(code, &[payload]).1,
        EntrySeal::new(code, &[other]).1,
    );
    for at in strays.iter().copied().map(usize::from) {
        mixed[at] = others[at].clone();
    }
    let hash = |at, _: &[u8]| hash::hash_fragment(&mixed[usize::from(at)]);
    (EntrySeal::with_hashes(code, &[payload], hash).0, mixed)
}

/// Changes one of the k fingerprints of a seal.
pub fn spoil_fingerprint(seal: &mut EntrySeal, position: Position) {
    seal.fingerprints[usize::from(position)] ^= 1;
}

/// Like [`SealedSegment::new`], with junk in these columns.
pub fn segment_with_junk(name: &[u8], shape: Shape, data: &[Bytes], junk: &[u8]) -> SealedSegment {
    draft_with_junk(name, shape, data, junk).finish()
}

/// Like [`SealedSegment::new`], but the tree of this column of the last part is over twins. A reader
/// would take them. The writer's accomplice stores the image that is returned.
pub fn segment_with_twins(
    name: &[u8],
    shape: Shape,
    data: &[Bytes],
    column: u8,
) -> (SealedSegment, PartImage) {
    let mut draft = draft_with_junk(name, shape, data, &[]);
    let last = shape.parts() - 1;
    let start = shape.rows_of(last as u8).start * BLOCK_BYTES;
    let leaves = twins(&draft.seed, &draft.columns[usize::from(column)][start..]);

    let tree = tree_over(draft.seed, &leaves);
    draft.roots[last * shape.code().width() + usize::from(column)] = tree.root();
    let proof = draft.part_seals()[last].proof(column, &tree);
    (draft.finish(), PartImage { proof, leaves })
}

/// A twin of a fragment that has passed its check.
pub fn twin_of_fragment(code: LogCode, seal: &EntrySeal, fragment: &[u8]) -> Bytes {
    let mut twin = fragment.to_vec();
    make_twin(&seal.seed(code), &mut twin);
    twin.into()
}

/// Twins of the leaves that go with this served proof, unless it is a substitute's.
pub fn twins_of_leaves(proof: &[u8], leaves: &[u8]) -> Option<Bytes> {
    Some(twins(Labelled::parse(proof)?.hashes.first()?, leaves))
}

/// A substitute made of twins. It passes [`Part::check_image`](crate::Part::check_image), and only
/// encoding the part again shows that it is false.
pub fn false_substitute(image: &PartImage) -> Option<PartImage> {
    let seed = *Stored::parse(&image.proof)?.head.hashes.first()?;
    let leaves = twins(&seed, &image.leaves);
    let tree = tree_over(seed, &leaves);
    let nodes = tree.nodes().as_flattened();
    let kept = &image.proof[..image.proof.len().checked_sub(nodes.len())?];
    let proof = [kept, nodes].concat().into();
    Some(PartImage { proof, leaves })
}

fn twins(seed: &Hash, leaves: &[u8]) -> Bytes {
    let mut twins = leaves.to_vec();
    (twins.chunks_exact_mut(BLOCK_BYTES)).for_each(|leaf| make_twin(seed, leaf));
    twins.into()
}

/// Adds a polynomial of which the point is a root.
fn make_twin(seed: &Hash, share: &mut [u8]) {
    let changes = [1, field::dot(1, hash::point(seed))].map(u128::to_le_bytes);
    let bytes = share[..2 * SYMBOL_LEN].iter_mut();
    bytes
        .zip(changes.as_flattened())
        .for_each(|(byte, change)| *byte ^= change);
}

/// The tree that a reader works out from the leaves of one part.
fn tree_over(seed: Hash, leaves: &[u8]) -> Tree {
    let table = Hash::default();
    let pairs = Descriptor { seed, table }.pairs_of(leaves);
    Tree::new(Domain::RowNode, &pairs)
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
mod attempts;
#[cfg(test)]
mod tests;
