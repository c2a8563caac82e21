//! What a member needs of its disk.
//!
//! The protocol can repair a disk that has forgotten something, but not one that invents.
//! [`Storage`] states that contract. The `store` crate keeps it on real files, and the simulator's
//! store keeps it while losing all that it may.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{BlockId, DiskId, ExtentId, Generation, VolumeId};

use crate::{BlockSet, Rank, Revealed, Run, Version};

/// Counts a store's changes since it was opened.
pub type Sequence = u64;

/// What a store knows of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRecord {
    /// The committed version, as last set.
    pub committed: Revealed,
    /// Whether the store has the piece of the committed version.
    pub held: bool,
}

impl BlockRecord {
    /// The record of a block that was never set.
    pub const UNWRITTEN: Self = Self {
        committed: Revealed::UNWRITTEN,
        held: false,
    };
}

/// The store cannot tell what the block's record was, and will say so until the record is set
/// again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lost;

/// Something that the store found it no longer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The piece is gone, as if it had been removed. That of a committed version may yet be read.
    Piece(BlockId, Version),
    /// These records are [`Lost`].
    Records(ExtentId, BlockSet),
}

/// A piece of any version but its block's committed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoncurrentPiece {
    /// The block that the piece belongs to.
    pub block: BlockId,
    /// The version that the piece belongs to.
    pub version: Version,
    /// The length of the piece.
    pub bytes: u32,
}

/// What a member needs in order to compare an extent with its peers, without reading the extent's
/// records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Members that have the same digest have committed the same versions.
    pub digest: [u8; 32],
    /// Whether some committed version lacks its piece, if that is known.
    pub has_holes: Option<bool>,
}

/// Versions that a writer wants a member to hold as pending ones.
#[derive(Clone, Copy, Debug)]
pub struct PendingRequest {
    /// Their volume.
    pub volume: VolumeId,
    /// Their generation.
    pub generation: Generation,
    /// How many there are.
    pub versions: usize,
    /// The length of all their pieces.
    pub piece_bytes: usize,
    /// The caller says that other members hold them already, so that finishing the write makes room
    /// there. A liar gains only what it could take by opening its volume again.
    pub is_under_way: bool,
}

/// How far a write has come, by its writer's word.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The members that hold it already.
    pub tags: usize,
    /// The tags with which it is durable.
    pub needed_tags: usize,
}

/// Whether a store has room for more pending versions, and if not, who has taken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PendingRoom {
    /// The versions may be stored.
    Enough,
    /// The writer [has taken its allowance](Storage::is_overdrawn).
    Overdrawn,
    /// The versions of all volumes together have taken the room.
    Crowded {
        /// Some of them are this volume's, so that a collection of the volume would make room.
        by_volume: bool,
    },
}

/// A server's disk. It has a record for each block, pieces by block and version, a summary for each
/// extent, and some small entries of metadata.
///
/// A change is visible at once, and becomes durable later. After a crash the store holds a
/// **prefix** of its changes, which includes all up to [`durable`](Storage::durable). There are two
/// exceptions: a removed piece may come back as a noncurrent one, and the piece of a committed
/// version that gave way to a higher one may be gone. A server that returns to a group counts on the
/// first not happening to the pieces that it has discarded, once a later change is durable.
///
/// Whatever else happens to the disk, a store never returns bytes that it was not given, and never
/// passes off a loss as "unwritten". It falls back to an earlier prefix, or says [`Lost`], or comes
/// up empty with a new [`DiskId`].
///
/// A change cannot fail. A store that cannot write stops advancing `durable`, and tells whoever
/// drives it.
pub trait Storage {
    /// The id that was drawn when the store was made.
    fn disk(&self) -> DiskId;

    /// The block's record.
    fn record(&mut self, block: BlockId) -> Result<BlockRecord, Lost>;

    /// Whether the store knows without reading them that all of the run's records have ranks below
    /// `rank`. It may always say no. After a yes, [`overwrite_record`](Storage::overwrite_record)
    /// may be told that `old` is unwritten.
    fn is_below(&mut self, _run: Run, _rank: Rank) -> bool {
        false
    }

    /// The extent's blocks whose records are anything but [`BlockRecord::UNWRITTEN`]. It may name
    /// others too.
    fn occupied(&mut self, extent: ExtentId) -> BlockSet;

    /// Sets the block's record. The piece of the version that was committed before stays, as a
    /// noncurrent piece.
    fn set_record(&mut self, block: BlockId, committed: &Revealed);

    /// Sets the block's record, and gives up the piece of `old`, the version that was committed
    /// before. A store that keeps pieces on disk need not read that piece first, as it may have to
    /// for `set_record`.
    fn overwrite_record(&mut self, block: BlockId, committed: &Revealed, old: &Version) {
        self.set_record(block, committed);
        if *old != Version::UNWRITTEN {
            self.remove_piece(block, old);
        }
    }

    /// Stores a piece, which may have no bytes, before or after its version is committed.
    fn put_piece(&mut self, block: BlockId, version: &Version, piece: Box<[u8]>);

    /// Appends a piece to `out`. If it is missing or damaged, leaves `out` as it was and returns
    /// false.
    fn read_piece(&mut self, block: BlockId, version: &Version, out: &mut Vec<u8>) -> bool;

    /// Gives up a noncurrent piece, if it is there. This need not count as a change.
    fn remove_piece(&mut self, block: BlockId, version: &Version);

    /// Every noncurrent piece. The member calls this at the start, and when the server takes
    /// another shard in a group.
    fn noncurrent_pieces(&mut self) -> Vec<NoncurrentPiece>;

    /// The first extent at or after `from` in which a record has been set since the extent was last
    /// removed.
    fn next_extent(&self, from: ExtentId) -> Option<ExtentId>;

    /// How many such extents there are.
    fn extent_count(&self) -> usize;

    /// The summary that was last set. Setting any of the extent's records drops the summary in the
    /// same change, so that no crash leaves a false one. Storing the piece of a committed version
    /// may drop it too.
    fn summary(&self, extent: ExtentId) -> Option<Summary>;

    /// Sets or drops the summary of an extent that has records.
    fn set_summary(&mut self, extent: ExtentId, summary: Option<Summary>);

    /// Gives up an extent's records, its summary and the pieces of their committed versions.
    fn remove_extent(&mut self, extent: ExtentId);

    /// Says that the volume whose extents and pieces are given up next has been deleted. Nobody
    /// will ask for its data again, so a store that has run out of space may destroy that data
    /// before its removal is durable. After a crash those blocks are then lost.
    fn note_deleted(&mut self, _volume: VolumeId) {}

    /// Visits every entry of metadata, as key and value. The member calls this once, at the start.
    fn visit_metadata(&mut self, visit: &mut dyn FnMut(&[u8], &[u8]));

    /// Whether the extent's records can be read without waiting for the disk. If not, the store
    /// starts to load them, so background work asks again later. This affects only speed.
    fn is_resident(&mut self, _extent: ExtentId) -> bool {
        true
    }

    /// Sets an entry of metadata, or removes it.
    fn set_metadata(&mut self, key: &[u8], value: Option<&[u8]>);

    /// The number of the latest change.
    fn written(&self) -> Sequence;

    /// The number of the latest change that a power cut would not undo.
    fn durable(&self) -> Sequence;

    /// Whether the store refuses blocks of which it holds no data.
    fn is_full(&self) -> bool;

    /// Whether the store can take a piece for each block of the run.
    ///
    /// One tenant that fills the disk must not stop the others, so a full store refuses only blocks
    /// of which it holds no data: overwrites go on. There is always room for metadata.
    fn has_room_for(&mut self, run: Run) -> bool;

    /// Whether the store can take records without data for the run: a trim, or a version whose
    /// piece the member lacks.
    ///
    /// For a block that holds no data, such a record frees nothing and takes space. A store may
    /// refuse those when they have used up its margin. It always has room for the record of a block
    /// that holds data.
    fn has_room_for_records(&mut self, _run: Run) -> bool {
        true
    }

    /// Whether the volume's writers of `generation` should be refused even overwrites, because
    /// earlier ones have taken too much of the free space.
    ///
    /// Only an overwrite retires an abandoned version. So a new holder is not charged for what the
    /// last one left, or it could never close its generation. The lowest generation stands for all
    /// of the volume's writers together.
    fn is_overdrawn(&mut self, _volume: VolumeId, _generation: Generation) -> bool {
        false
    }

    /// Whether the store can take more pending versions. Any of them may be abandoned, and then
    /// takes space of its own, even if it is an overwrite or a trim.
    fn room_for_pending(&mut self, _request: PendingRequest) -> PendingRoom {
        PendingRoom::Enough
    }

    /// Whether a request for which there is no room may be stored all the same. Writes that hold the
    /// last room of different members would otherwise wait for each other. The more tags a write has,
    /// the more it may borrow, so the one that has come furthest ends.
    fn can_lend(&mut self, _request: PendingRequest, _progress: Progress) -> bool {
        false
    }

    /// Notes that a piece has just been stored on such a loan, which lasts while it is pending.
    fn lend(&mut self, _block: BlockId, _version: &Version) {}

    /// Whether the volume's pending versions are among those that leave no room for the writes of
    /// other volumes, or leave none for its own writers of `generation`.
    fn is_crowded_by(&self, _volume: VolumeId, _generation: Generation) -> bool {
        false
    }

    /// Whether the store can give each block of the run the lasting space for a piece of this
    /// length. This is the limit for pieces that [`has_room_for`](Storage::has_room_for) does not
    /// foresee: longer ones than usual, and those that take the room for repairs.
    fn has_room_to_grow(&self, _run: Run, _piece_bytes: usize) -> bool {
        true
    }

    /// Whether the store can take pieces that it lacks, even if
    /// [`has_room_for`](Storage::has_room_for) says no.
    ///
    /// A full server gets room only when a move ends, and a move ends only when every member has
    /// the pieces of the writes that it missed. So a store keeps back a few percent of its capacity
    /// for those.
    fn has_room_for_repairs(&self) -> bool;

    /// Whether the store has fallen so far behind that rebuilding should pause too. Clients' writes
    /// are held up sooner, so that they cannot starve a rebuild. It passes by itself.
    fn is_far_behind(&self) -> bool {
        false
    }

    /// Whether the store found its files damaged at the start, or has failed a read, and is still
    /// finding out what that has cost.
    ///
    /// Anti-entropy compares summaries and reads no records, so it would not show the loss.
    fn suspects_damage(&self) -> bool {
        false
    }

    /// The next damage found: at the start, by a read or by a scrub.
    ///
    /// A summary may say that an extent lacks no piece, and the member withdraws that as soon as it
    /// is told of one that is gone. So after a crash either that change must have survived, or the
    /// store must report the committed piece again.
    fn poll_damage(&mut self) -> Option<Damage>;
}
