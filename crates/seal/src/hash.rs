//! Every hash of the seals. Each is keyed BLAKE3, and the key is a public label that names the
//! domain, so that no hash made for one purpose can stand for another.
//!
//! BLAKE3 hashes up to 1 KiB serially, but 16 such inputs side by side in little more than twice
//! the time of one. So data is cut into chunks, and even a lone leaf fills the vector lanes.

use arrayvec::ArrayVec;
use blake3::{IncrementCounter, platform::Platform};

use crate::BLOCK_BYTES;
use crate::field::Symbol;

pub(crate) const HASH_BYTES: usize = 32;

pub(crate) type Hash = [u8; HASH_BYTES];

/// The most inputs that BLAKE3 hashes side by side.
const LANES: usize = 16;

const CHUNK_BYTES: usize = 256;
const LEAF_CHUNKS: usize = BLOCK_BYTES / CHUNK_BYTES;

/// What a hash is of.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    /// [`CHUNK_BYTES`] of a leaf or a fragment.
    Chunk = 1,
    /// A fragment's chunk hashes, and the bytes after its last whole chunk.
    Fragment = 2,
    /// An entry's code, length and fragment hashes.
    EntrySeed = 3,
    /// An entry's header and seal.
    Entry = 4,
    /// A leaf's chunk hashes.
    Leaf = 5,
    /// A column's leaf hashes and number.
    List = 6,
    /// A segment's shape, list hashes and name.
    SegmentSeed = 7,
    /// The fingerprints of a segment's data leaves.
    Table = 8,
    /// A leaf's hash and fingerprint.
    Pair = 9,
    /// Two nodes of the tree over the rows of one column of one part.
    RowNode = 10,
    /// Two nodes of the tree over a part's columns.
    ColumnNode = 11,
    /// Two nodes of the tree over a segment's parts.
    PartNode = 12,
    /// A segment's descriptor.
    Descriptor = 13,
}

impl Domain {
    fn key(self) -> [u8; 32] {
        let mut key = *b"stonework seal, format 2\0\0\0\0\0\0\0\0";
        key[31] = self as u8;
        key
    }

    /// The hash of the fields, laid end to end. Within a domain, the bytes must split into fields in
    /// only one way.
    pub fn hash(self, fields: &[&[u8]]) -> Hash {
        if let [field] = fields {
            return blake3::keyed_hash(&self.key(), field).into();
        }
        let mut hasher = blake3::Hasher::new_keyed(&self.key());
        for field in fields {
            hasher.update(field);
        }
        hasher.finalize().into()
    }

    /// The hash of each input.
    pub fn hash_each<const BYTES: usize>(self, inputs: &[[u8; BYTES]], hashes: &mut [Hash]) {
        assert_eq!(inputs.len(), hashes.len());
        let mut output = [[0; HASH_BYTES]; LANES];
        for (inputs, hashes) in inputs.chunks(LANES).zip(hashes.chunks_mut(LANES)) {
            self.hash_lanes(inputs.iter().collect(), &mut output);
            hashes.copy_from_slice(&output[..inputs.len()]);
        }
    }

    /// The same, for inputs and hashes that do not lie end to end.
    pub fn hash_scattered<'a, const BYTES: usize>(
        self,
        mut inputs: impl Iterator<Item = &'a [u8; BYTES]>,
        mut hashes: impl Iterator<Item = &'a mut Hash>,
    ) {
        let mut output = [[0; HASH_BYTES]; LANES];
        while let lanes = ArrayVec::from_iter(inputs.by_ref().take(LANES))
            && let count @ 1.. = lanes.len()
        {
            self.hash_lanes(lanes, &mut output);
            for &hash in &output[..count] {
                *hashes.next().expect("each input has a hash") = hash;
            }
        }
    }

    /// An input of whole 64-byte blocks, 1 KiB at most, is one BLAKE3 chunk that is also the root of its tree.
    fn hash_lanes<const BYTES: usize>(
        self,
        mut lanes: ArrayVec<&[u8; BYTES], LANES>,
        output: &mut [Hash; LANES],
    ) {
        const CHUNK_START: u8 = 1;
        const CHUNK_END: u8 = 2;
        const ROOT: u8 = 8;
        const KEYED_HASH: u8 = 16;
        const { assert!(BYTES.is_multiple_of(64) && 0 < BYTES && BYTES <= 1024) };

        // A lone input is one chain of dependent steps, which take longer in vector registers.
        let platform = match lanes.len() {
            1 => Platform::portable(),
            _ => Platform::detect(),
        };
        // BLAKE3 takes 7 inputs in passes of 4, 2 and 1. One pass of 8 with a lane wasted is
        // quicker.
        while !lanes.len().is_power_of_two() {
            lanes.push(lanes[0]);
        }
        platform.hash_many(
            &lanes,
            &blake3::platform::words_from_le_bytes_32(&self.key()),
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END | ROOT,
            output.as_flattened_mut(),
        );
    }
}

/// The hash of each leaf.
pub(crate) fn hash_leaves(leaves: &[u8], hashes: &mut [Hash]) {
    assert_eq!(leaves.len(), hashes.len() * BLOCK_BYTES);
    for (leaves, hashes) in (leaves.chunks(LANES * BLOCK_BYTES)).zip(hashes.chunks_mut(LANES)) {
        let chunk_hashes = &mut ArrayVec::<Hash, { LANES * LEAF_CHUNKS }>::new();
        chunk_hashes.extend((0..hashes.len() * LEAF_CHUNKS).map(|_| Hash::default()));
        Domain::Chunk.hash_each(leaves.as_chunks::<CHUNK_BYTES>().0, chunk_hashes);
        let (lists, _) = chunk_hashes
            .as_flattened()
            .as_chunks::<{ LEAF_CHUNKS * HASH_BYTES }>();
        Domain::Leaf.hash_each(lists, hashes);
    }
}

/// The hash of an entry's fragment. It tells apart only fragments of one length, which a seal fixes.
pub(crate) fn hash_fragment(fragment: &[u8]) -> Hash {
    let (chunks, tail) = fragment.as_chunks::<CHUNK_BYTES>();
    let mut chunk_hashes = vec![[0; HASH_BYTES]; chunks.len()];
    Domain::Chunk.hash_each(chunks, &mut chunk_hashes);
    Domain::Fragment.hash(&[chunk_hashes.as_flattened(), tail])
}

/// Where fingerprints are taken. The seed covers every share's hash, so a writer learns the point
/// only after it has fixed every share.
pub(crate) fn point(seed: &Hash) -> Symbol {
    Symbol::from_le_bytes(seed.as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashing_side_by_side_equals_the_plain_call() {
        fn compare<const BYTES: usize>(bytes: &[u8]) {
            for count in 0..=35 {
                let inputs = &bytes.as_chunks::<BYTES>().0[..count];
                let plain = inputs.iter().map(|input| Domain::Chunk.hash(&[input]));
                let mut wide = vec![[0; HASH_BYTES]; count];
                Domain::Chunk.hash_each(inputs, &mut wide);
                assert!(plain.eq(wide), "{count} inputs of {BYTES} bytes");
            }
        }

        let mut bytes = vec![0; 40 * 512];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        compare::<64>(&bytes[1..]);
        compare::<256>(&bytes[1..]);
        compare::<512>(&bytes[1..]);
    }
}
