//! A slot: one block's record and piece, which one read of the disk brings together.
//!
//! Nearly every slot is *compact*. It leaves out what can be derived, so that 32 slots fill whole
//! pages at every code. Anything else, such as a trim, a missing piece or a piece of another
//! length, takes a *general* slot.
//!
//! ```text
//! compact   | checksum 4 | rank 12 | digest 32 | secret 16 | the piece but for its first byte |
//! general   | checksum 4 | record | has a piece 1 | length 2 | piece | zeros |
//! ```
//!
//! A disk may drop or misdirect a write, which leaves a slot that is intact but wrong. So the
//! checksum also covers the [`CellIdentity`], and a slot is valid only where and when the table
//! expects it. A general slot stores the complement of the checksum, which tells the two kinds
//! apart.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_protocol::{Rank, Revealed, Secret, Version};
use stonework_seal::SealDigest;

use super::cell::Cell;
use super::encoding::checksum;
use super::keys::CellKey;
use super::shape::{CHECKSUM_BYTES, CellShape, Contents, SecretHashes};

/// All that the slots of a cell are checked against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CellIdentity {
    pub key: CellKey,
    /// Tells the extent from a removed one of the same name.
    pub salt: u32,
    pub cell: Cell,
}

impl CellIdentity {
    /// Whether the cell has neither moved nor been removed since it was `earlier`.
    pub fn has_not_moved_since(&self, earlier: &Self) -> bool {
        (
            self.salt,
            self.cell.placement,
            self.cell.location.allocation(),
        ) == (
            earlier.salt,
            earlier.cell.placement,
            earlier.cell.location.allocation(),
        )
    }

    fn checksum(&self, shape: CellShape, slot: u8, body: &[u8]) -> u32 {
        let mut identity = [0; 34];
        let fields = (
            self.key,
            slot,
            self.salt,
            self.cell.placement,
            self.cell.counters.get(slot),
            shape,
        );
        fields
            .serialize(&mut &mut identity[..])
            .expect("an identity has 34 bytes");
        checksum(body) ^ checksum(&identity)
    }

    /// Encodes a slot into `out`, which has the slot's length. The contents must fit the cell's
    /// shape.
    pub fn encode(
        &self,
        slot: u8,
        contents: &Contents,
        secret_hashes: &mut SecretHashes,
        out: &mut [u8],
    ) {
        let shape = self
            .cell
            .location
            .shape()
            .expect("only a cell with slots is encoded");
        assert!(
            shape.blocks >> slot & 1 == 1 && out.len() == usize::from(shape.slot_bytes),
            "a record is written only to its own slot"
        );

        let (stored, body) = out.split_at_mut(CHECKSUM_BYTES);
        let piece = contents.piece.unwrap_or_default();
        let mut rest = &mut *body;

        let is_compact = shape.fits_compactly(contents, secret_hashes);
        if is_compact {
            let Revealed { version, secret } = contents.record;
            (version.rank, version.digest, secret)
                .serialize(&mut rest)
                .expect("the contents fit");
            rest.copy_from_slice(&piece[1..]);
        } else {
            let head = (
                contents.record,
                contents.piece.is_some(),
                piece.len() as u16,
            );
            head.serialize(&mut rest).expect("the contents fit");
            rest[..piece.len()].copy_from_slice(piece);
            rest[piece.len()..].fill(0);
        }

        let sum = self.checksum(shape, slot, body);
        stored.copy_from_slice(&if is_compact { sum } else { !sum }.to_le_bytes());
    }

    /// The record and the piece in `bytes`, if those are the slot that the table expects.
    pub fn decode<'a>(
        &self,
        slot: u8,
        bytes: &'a [u8],
        secret_hashes: &mut SecretHashes,
    ) -> Option<(Revealed, Option<Stored<'a>>)> {
        let shape = self.cell.location.shape()?;
        let (stored, mut body) = bytes.split_first_chunk::<CHECKSUM_BYTES>()?;
        let stored = u32::from_le_bytes(*stored);
        let sum = self.checksum(shape, slot, body);
        if stored == !sum {
            return parse_general(body);
        }
        if stored != sum {
            return None;
        }

        let (rank, digest, secret) = <(Rank, SealDigest, Secret)>::deserialize(&mut body).ok()?;
        let committed = Revealed {
            version: Version {
                rank,
                digest,
                secret_hash: secret_hashes.of(secret),
            },
            secret,
        };
        let piece = Stored {
            first_byte: Some(shape.first_byte),
            rest: body,
        };
        Some((committed, Some(piece)))
    }
}

/// A piece as it lies in a slot.
pub(crate) struct Stored<'a> {
    first_byte: Option<u8>,
    rest: &'a [u8],
}

impl Stored<'_> {
    pub fn to_piece(&self) -> Box<[u8]> {
        [self.first_byte.as_slice(), self.rest].concat().into()
    }
}

/// Parses a general slot, after its checksum.
pub(super) fn parse_general(mut body: &[u8]) -> Option<(Revealed, Option<Stored<'_>>)> {
    let (record, has_piece, length) = <(Revealed, bool, u16)>::deserialize(&mut body).ok()?;
    let rest = body.get(..length.into())?;
    Some((
        record,
        has_piece.then_some(Stored {
            first_byte: None,
            rest,
        }),
    ))
}
