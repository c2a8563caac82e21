//! What makes a shared entry valid, and what it costs.
//!
//! A reader must be able to write back every entry that counts. So members and readers judge an entry
//! by the same functions, whose verdict cannot change while its log is open. That is why an entry may
//! reach beyond the volume, which can grow: the close cuts it short.

use std::ops::Range;

use bytes::Bytes;
use stonework_map::{
    BLOCK_BYTES, Grant, LogCode, Misbehaviour, NodeKey, Position, PublicKey, SECTOR_BYTES, Signed,
    Volume, VolumeId,
};
use stonework_mutant::mutant;
use stonework_seal::{EntrySeal, Fragment};
use stonework_task::Session;
use stonework_wire::{Author, EntryHeader, EntryKind, EntryName, Named, Replica, Sectors, Tag};

/// The sectors in a block.
pub const BLOCK_SECTORS: u64 = (BLOCK_BYTES / SECTOR_BYTES) as u64;

/// The sectors of the largest volume.
pub const MAX_SECTORS: u64 = Volume::MAX_BYTES / SECTOR_BYTES as u64;

/// Members take any number up to this one, whatever their clocks show. Counting from a guess never gets this far.
pub const MAX_UNCHECKED_NUMBER: u64 = 1 << 60;

/// What a shared entry takes beyond a holder's, mostly for its author.
const AUTHOR_BYTES: u64 = 320;

/// The entry's name and sectors, if its header and the length of its payload make sense.
pub fn named(replica: &Replica) -> Option<Named> {
    let Replica { header, seal, .. } = replica;
    let EntryKind::Shared(sectors) = header.kind else {
        return None;
    };
    let named = Named {
        name: header.name(seal),
        sectors,
    };
    let written = || (sectors.end - sectors.start) as usize * usize::from(!sectors.is_trim);
    (is_well_formed(&named) && seal.payload_bytes() == written() * SECTOR_BYTES).then_some(named)
}

/// Whether an entry could have this number and these sectors.
pub fn is_well_formed(&Named { name, sectors }: &Named) -> bool {
    name.number > 0
        && sectors.start < sectors.end
        && sectors.end <= MAX_SECTORS
        && (sectors.is_trim || sectors.end - sectors.start <= Sectors::MAX_WRITTEN)
}

/// The sectors in one of the volume's units, which its guests know as blocks.
pub fn unit_sectors(volume: &Volume) -> u64 {
    volume.unit_blocks() * BLOCK_SECTORS
}

/// All the sectors of the units that these touch, which end at [`MAX_SECTORS`] or before.
pub fn whole_units(sectors: &Range<u64>, unit_sectors: u64) -> Range<u64> {
    sectors.start - sectors.start % unit_sectors..sectors.end.next_multiple_of(unit_sectors)
}

/// The length of all the fragments of a replica.
pub fn fragments_bytes(code: LogCode, replica: &Replica) -> usize {
    EntrySeal::fragment_bytes(code, replica.seal.payload_bytes()) * replica.positions.len()
}

/// Checks the fragments that the member at `position` has or is given: its own, or any k.
pub fn check_fragments(
    code: LogCode,
    position: Position,
    replica: &Replica,
    mut payload: Bytes,
) -> Result<Vec<Fragment>, Misbehaviour> {
    let positions = &replica.positions;
    let is_decodable = positions.len() == code.data()
        && positions.is_sorted_by(|a, b| a < b)
        && !mutant!(fragments_only);
    if positions[..] != [position] && !is_decodable
        || payload.len() != fragments_bytes(code, replica)
    {
        return Err(Misbehaviour::Malformed);
    }
    let length = payload.len() / positions.len();
    let check = |&at: &Position| replica.seal.check(code, at, payload.split_to(length));
    let fragments: Result<_, _> = positions.iter().map(check).collect();
    fragments.map_err(|_| Misbehaviour::FalseFragment)
}

/// Signs an entry as the owner of this grant. The name covers the header, and so the log.
pub fn sign(key: &NodeKey, grant: &Signed<Grant>, name: EntryName) -> Author {
    Author {
        signature: key.sign(&message(grant.claim().volume, name)),
        grant: grant.clone(),
    }
}

/// Whether a writer of the volume has made the entry, provided that the manager has signed its grant.
pub fn is_authored(volume: &Volume, author: &Author, name: EntryName) -> bool {
    let grant = author.grant.claim();
    volume.honours(grant)
        && (grant.may_write || mutant!(readers_write))
        && (grant
            .key
            .signed(&message(volume.id, name), &author.signature)
            || mutant!(unsigned_entries))
}

/// Like [`is_authored`], for an author whose grant has yet to be checked.
pub(crate) fn is_signed(
    session: &Session,
    volume: &Volume,
    author: &Author,
    name: EntryName,
) -> bool {
    let manager = session.context().manager_key();
    author.grant.clone().verify(&manager).is_ok() && is_authored(volume, author, name)
}

fn message(volume: VolumeId, name: EntryName) -> Vec<u8> {
    borsh::to_vec(&("stonework 1 shared entry", volume, name))
        .expect("writing to memory cannot fail")
}

/// What new writes may take of a log's quota. The rest is for the write-backs of readers.
pub fn writers_bytes(quota_bytes: u64) -> u64 {
    quota_bytes / 4 * 3
}

/// What so many fragments of a shared entry take of the log's quota. A unit counts in full however
/// little of it changes, as it may in the close, so the quota also bounds what a close stores.
pub fn shared_charge(volume: &Volume, sectors: Sectors, fragments: usize) -> u64 {
    let unit = unit_sectors(volume);
    let touched = sectors.end.div_ceil(unit) - sectors.start / unit;
    let whole = (sectors.end / unit).saturating_sub(sectors.start.div_ceil(unit));
    let units = touched - if sectors.is_trim { whole } else { 0 };
    let bytes = units as usize * volume.block_bytes as usize;
    let fragment_bytes = EntrySeal::fragment_bytes(volume.code.log(), bytes);
    (fragments * fragment_bytes) as u64 + EntryHeader::OVERHEAD_BYTES + AUTHOR_BYTES
}

/// What a member shares with the one that has this key, for the tags between them.
pub struct TagKey([u8; 32]);

impl TagKey {
    /// The same for both members.
    pub fn new(own: &NodeKey, peer: &PublicKey) -> Self {
        Self(blake3::derive_key("stonework 1 tags", &own.agree(peer)))
    }

    /// The tag from the member at one position to that at the other, for an entry of this record's log.
    pub fn tag(&self, volume: &Volume, from: Position, to: Position, name: EntryName) -> Tag {
        let message = borsh::to_vec(&(volume.id, volume.log.id, from, to, name));
        let hash = blake3::keyed_hash(&self.0, &message.expect("writing to memory cannot fail"));
        *hash
            .as_bytes()
            .first_chunk()
            .expect("a tag is shorter than a hash")
    }
}
