//! What a member needs of a disk.
//!
//! A disk has two kinds of contents. **Rows** are small values that change in atomic batches, in one
//! order: records, entries and the nodes of catalogs. **Parts** are immutable, and each takes one
//! slot. The keys of both are always in memory, so a member decides without waiting for the disk.
//!
//! A disk may forget, but never invents. After a crash it shows a prefix of its batches that includes
//! all that were reported durable, and every part that was reported durable and not freed since.

mod memory;

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use stonework_map::{Digest, GroupId, Parts, Rows, SegmentId, VolumeId};
use stonework_seal::PartImage;

pub use memory::Memory;

/// The outcome of work that has begun, and goes on even if this is dropped. It never ends if the
/// disk has failed for good.
pub type Pending<T> = LocalBoxFuture<'static, T>;

/// Names a row. Its fields mean nothing to the disk but their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    /// The volume, or 0 for what belongs to the server as a whole.
    pub volume: VolumeId,
    /// The kind of row. Table 255 is the server process's, and no member's.
    pub table: u8,
    /// A number, such as an entry's or a group's.
    pub number: u64,
    /// A hash, such as an entry's or a node's.
    pub digest: Digest,
}

/// One step of a batch.
#[derive(Clone, Debug)]
pub enum Change {
    /// Sets a row to the first bytes followed by the second, at most [`MAX_ROW_BYTES`] in all.
    Put(Key, Vec<u8>, Bytes),
    /// Removes every row in the range.
    Remove(RangeInclusive<Key>),
}

/// The longest value of a row.
pub const MAX_ROW_BYTES: usize = 1 << 20;

/// What a disk has of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The digest of the descriptor under which the parts were written.
    pub descriptor: Digest,
    /// The column that they belong to.
    pub column: u8,
    /// The parts that are durable.
    pub held: Parts,
    /// The parts that are being written.
    pub arriving: Parts,
}

/// Why a read has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// There is no such row, part or leaf.
    Absent,
    /// The bytes have failed their checksum, or the device has failed to read them.
    Damaged,
}

/// The disk has no free slot, though the manager never promises more than it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

/// Something that the disk has found damaged, in a read or a scrub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The row stays listed, and reads of it fail, until it is put again or removed.
    Row(Key),
    /// The part is no longer held, and its slot is free.
    Part(SegmentId, u8),
}

/// A server's disk. Every call returns at once, and later calls see its effect.
pub trait Storage {
    /// Applies a batch atomically, after all earlier ones. Quotas bound the rows, so this cannot fail.
    fn apply(&self, batch: Vec<Change>);

    /// Ends once every batch that was applied before is durable.
    fn sync(&self) -> Pending<()>;

    /// Counts the durable batches since the disk was made.
    fn position(&self) -> u64;

    /// Whether this start has found that rows which were once durable may be missing.
    fn has_lost_rows(&self) -> bool;

    /// Whether many parts may be damaged that no read has found yet. A scrub is then looking for them.
    fn is_in_doubt(&self) -> bool {
        false
    }

    /// The first `limit` rows in the range, in order, each with the length of its value.
    fn keys(&self, range: RangeInclusive<Key>, limit: usize) -> Vec<(Key, u32)>;

    /// The value that a row has now.
    fn read_row(&self, key: Key) -> Pending<Result<Bytes, Unreadable>>;

    /// Stores parts of a column that are neither held nor arriving. If the disk has a piece of this
    /// segment, it is under the same descriptor and column. The parts are *arriving* until the result
    /// is known. Batches do not wait for them.
    fn write_parts(
        &self,
        segment: SegmentId,
        descriptor: Digest,
        column: u8,
        parts: Vec<(u8, PartImage)>,
    ) -> Pending<Result<(), Full>>;

    /// Like [`Self::write_parts`], for parts that no guest waits for.
    fn write_parts_in_background(
        &self,
        segment: SegmentId,
        descriptor: Digest,
        column: u8,
        parts: Vec<(u8, PartImage)>,
    ) -> Pending<Result<(), Full>> {
        self.write_parts(segment, descriptor, column, parts)
    }

    /// Frees those of the parts that are held. A crash may bring them back.
    fn free_parts(&self, segment: SegmentId, parts: Parts);

    /// The proof of a part that is held, and the leaves of these rows, or of all rows if `None`.
    fn read_part(
        &self,
        segment: SegmentId,
        part: u8,
        rows: Option<Rows>,
    ) -> Pending<Result<PartImage, Unreadable>>;

    /// Like [`Self::read_part`], for rows that no guest waits for.
    fn read_part_in_background(
        &self,
        segment: SegmentId,
        part: u8,
        rows: Option<Rows>,
    ) -> Pending<Result<PartImage, Unreadable>> {
        self.read_part(segment, part, rows)
    }

    /// What the disk has of a segment, if any part is held or arriving.
    fn piece(&self, segment: SegmentId) -> Option<Piece>;

    /// The first `limit` pieces from this id on, in order.
    fn pieces(&self, from: SegmentId, limit: usize) -> Vec<(SegmentId, Piece)>;

    /// The number of a volume's parts on a group that are held or arriving.
    fn stored_parts(&self, volume: VolumeId, group: GroupId) -> u64;

    /// Whether the disk has been promised more than it has, and so many more parts would reach into its
    /// last eighth.
    fn is_overflowing(&self, parts: u64) -> bool;

    /// The next damage that has been found.
    fn poll_damage(&self) -> Option<Damage>;
}
