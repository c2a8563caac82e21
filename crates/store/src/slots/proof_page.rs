//! The first page of a slot: the part's proof, and a footer that vouches for the whole slot.
//!
//! ```text
//! | proof, padded to 3,840 bytes | footer, padded to 252 bytes | checksum of the page |
//! ```
//!
//! The footer names the part, so a page from the slot's earlier life or from another slot is not
//! taken for it. It also has the checksum of each leaf, which does the same for those.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_map::{BLOCK_BYTES, Digest, MAX_PART_ROWS, SegmentId};
use stonework_seal::{MAX_PROOF_BYTES, PartImage};

use crate::checksum;
use crate::io::PAGE_BYTES;

const CHECKSUM_START: usize = PAGE_BYTES - 4;

/// What a slot should hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartName {
    pub segment: SegmentId,
    pub descriptor: Digest,
    pub column: u8,
    pub part: u8,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    name: PartName,
    proof_bytes: u16,
    rows: u8,
    leaf_checksums: [u32; MAX_PART_ROWS],
}

/// A proof page that has been checked, or was made here.
#[derive(Clone)]
pub(crate) struct ProofPage<Proof = Bytes> {
    /// It has an allocation of its own, so that the cache keeps nothing else alive.
    pub proof: Proof,
    pub rows: u8,
    leaf_checksums: [u32; MAX_PART_ROWS],
}

impl<Proof> ProofPage<Proof> {
    /// The same page, with its proof in another form.
    pub fn with_proof<Other>(&self, proof: Other) -> ProofPage<Other> {
        ProofPage {
            proof,
            rows: self.rows,
            leaf_checksums: self.leaf_checksums,
        }
    }
}

impl ProofPage {
    pub fn of(image: &PartImage) -> Self {
        let rows = image.leaves.len() / BLOCK_BYTES;
        assert!(image.leaves.len().is_multiple_of(BLOCK_BYTES) && rows <= MAX_PART_ROWS);
        assert!(image.proof.len() <= MAX_PROOF_BYTES);

        let mut leaf_checksums = [0; MAX_PART_ROWS];
        for (sum, leaf) in leaf_checksums
            .iter_mut()
            .zip(image.leaves.chunks(BLOCK_BYTES))
        {
            *sum = checksum(leaf);
        }
        Self {
            proof: Bytes::copy_from_slice(&image.proof),
            rows: rows as u8,
            leaf_checksums,
        }
    }

    /// `page` is all zeros.
    pub fn encode(&self, name: PartName, page: &mut [u8; PAGE_BYTES]) {
        page[..self.proof.len()].copy_from_slice(&self.proof);
        let footer = Footer {
            name,
            proof_bytes: self.proof.len() as u16,
            rows: self.rows,
            leaf_checksums: self.leaf_checksums,
        };
        footer
            .serialize(&mut &mut page[MAX_PROOF_BYTES..CHECKSUM_START])
            .expect("the footer has room");
        let sum = checksum(&page[..CHECKSUM_START]);
        page[CHECKSUM_START..].copy_from_slice(&sum.to_le_bytes());
    }

    /// Checks a page, which may be any bytes at all.
    pub fn parse(page: &[u8], name: PartName) -> Option<Self> {
        let (body, sum) = page.split_last_chunk()?;
        if body.len() != CHECKSUM_START || u32::from_le_bytes(*sum) != checksum(body) {
            return None;
        }
        let (proof, mut footer) = body.split_at(MAX_PROOF_BYTES);
        let footer = Footer::deserialize(&mut footer).ok()?;
        let proof = proof.get(..footer.proof_bytes.into())?;
        (footer.name == name && usize::from(footer.rows) <= MAX_PART_ROWS).then(|| Self {
            proof: Bytes::copy_from_slice(proof),
            rows: footer.rows,
            leaf_checksums: footer.leaf_checksums,
        })
    }

    pub fn vouches_for(&self, row: u8, leaf: &[u8]) -> bool {
        self.leaf_checksums[usize::from(row)] == checksum(leaf)
    }
}
