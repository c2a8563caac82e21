//! What a new segment is to hold.

use bytes::Bytes;
use stonework_map::{BLOCK_BYTES, Cipher, Grain, SegmentId, Shape};
use stonework_seal::SealedSegment;

/// A segment's blocks before they are encrypted, which is left to the thread that seals them.
pub struct Contents {
    /// Each is a whole number of blocks, and has the address of its first.
    pub runs: Vec<(u64, Bytes)>,
    /// What they are stored under.
    pub cipher: Cipher,
}

impl Contents {
    pub(crate) fn blocks(&self) -> usize {
        self.runs.iter().map(|(_, run)| run.len()).sum::<usize>() / BLOCK_BYTES
    }

    pub(crate) fn seal(&self, segment: SegmentId, shape: Shape) -> SealedSegment {
        let mut encryptor = self.cipher.encryptor(Grain::Block);
        let runs = self.runs.iter();
        let mut blocks = runs.flat_map(|(first, run)| (*first..).zip(run.chunks(BLOCK_BYTES)));
        SealedSegment::of_blocks(&segment.name(), shape, |leaves| {
            let (address, block) = blocks.next().expect("the shape is of these blocks");
            encryptor.append(address, block, leaves);
        })
    }
}
