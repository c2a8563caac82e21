//! Storing, reading and rebuilding segments.
#![allow(unused_variables)]

use bytes::Bytes;
use stonework_map::{Certified, Code, Line, Mark};
use stonework_seal::PartImage;
use stonework_task::{Context, Session, Unavailable};
use stonework_wire::Priority;

/// The blocks in a whole part of a new segment.
pub fn part_blocks(code: Code) -> usize {
    stonework_map::MAX_PART_ROWS * code.data()
}

/// What one thread knows of how quickly each server answers, for all its volumes. Cheap to clone.
#[derive(Clone)]
pub struct Peers {}

impl Peers {
    /// Knows nothing yet.
    pub fn new(context: &Context) -> Self {
        unimplemented!()
    }
}

/// One volume's segments. Cheap to clone.
///
/// It also counts what the volume takes of its quotas: the parts of the record's catalogs, pinned
/// ones too, and those of every segment that was stored or adopted here and is not yet settled.
#[derive(Clone)]
pub struct Segments {}

/// The bytes of a read.
pub struct Blocks {
    /// One item for each block that was asked for, in order.
    pub data: Vec<Bytes>,
    /// The round trips that the slowest block took.
    pub rounds: u32,
}

impl Segments {
    /// Uses the session's groups.
    pub fn new(session: &Session, peers: &Peers) -> Self {
        unimplemented!()
    }

    /// The session.
    pub fn session(&self) -> &Session {
        unimplemented!()
    }

    /// Stores one segment under this mark and its next counter, and ends with its certificate.
    ///
    /// Laid end to end, `data` is from 1 to `MAX_SEGMENT_BLOCKS` blocks, and each item is a whole
    /// number of blocks. The segment takes `blocks.div_ceil(part_blocks)` parts of the group with the
    /// most room. If that group has too few, this waits. The parts are counted from this call on.
    pub fn put(
        &self,
        mark: Mark,
        data: Vec<Bytes>,
        priority: Priority,
    ) -> impl Future<Output = Certified> + use<> {
        async { unimplemented!() }
    }

    /// Counts a segment of the deposed holder, which a closer has found in a notice.
    pub fn adopt(&self, line: &Line) {
        unimplemented!()
    }

    /// The parts that the quotas still allow, over all groups. It rises only with a new record.
    pub fn free_parts(&self) -> u64 {
        unimplemented!()
    }

    /// Reads these blocks of the segment, which ascend and lie within its shape. Each comes from one
    /// server, or is decoded from m others if that one is late or lies.
    ///
    /// It fails only when so many servers have refused, lied or gone down that a row cannot be decoded,
    /// or after some seconds.
    pub async fn read(
        &self,
        line: &Line,
        blocks: &[u16],
        priority: Priority,
    ) -> Result<Blocks, Unavailable> {
        unimplemented!()
    }

    /// Makes this column of one part from m of the group's members, for a member that lacks it.
    pub async fn rebuild(
        &self,
        line: &Line,
        part: u8,
        column: u8,
    ) -> Result<PartImage, Unavailable> {
        unimplemented!()
    }
}
