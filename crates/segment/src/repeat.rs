//! Short segments that any one data column restores.
//!
//! **Problem.** A segment that was stored beside f absent servers is lost with f+1 more disks. That is beyond the
//! fault bound. But if it has the top page of an index, all older data goes with it, though m servers still have that.
//!
//! **Rule.** A segment takes a whole slot on each member anyway. So one that fits a column is **repeated**: it is laid
//! end to end m times, which puts a copy into each data column. Nothing marks such a segment. A reader that cannot
//! decode it seals m copies of one column, and believes them only if that gives the segment's descriptor.

use bytes::Bytes;
use stonework_map::{BLOCK_BYTES, Line, MAX_PART_ROWS};
use stonework_mutant::mutant;
use stonework_seal::SealedSegment;
use stonework_task::Unavailable;
use stonework_wire::Priority;

use crate::Segments;

impl Segments {
    /// What to [put](Self::put) for these blocks, so that they are repeated if they are few enough.
    pub fn repeat(&self, blocks: Bytes) -> Vec<Bytes> {
        let fits = blocks.len() <= MAX_PART_ROWS * BLOCK_BYTES && !mutant!(repeats_no_pages);
        let columns = self.session.volume().code.data();
        vec![blocks; if fits { columns } else { 1 }]
    }

    /// Like [`Self::read`], from any one data column. It fails unless the segment is repeated.
    pub async fn read_repeated(
        &self,
        line: &Line,
        blocks: &[u16],
        priority: Priority,
    ) -> Result<Vec<Bytes>, Unavailable> {
        let (columns, rows) = (line.shape.code().data(), line.shape.rows());
        if line.shape.parts() > 1 || line.shape.blocks() != columns * rows {
            return Err(Unavailable);
        }

        for column in 0..columns {
            let own = Vec::from_iter((column * rows..(column + 1) * rows).map(|it| it as u16));
            let Ok(copy) = self.read_anywhere(line, &own, priority).await else {
                continue;
            };
            let guess = Vec::from_iter(copy.data.iter().cycle().take(columns * rows).cloned());
            let sealed = SealedSegment::new(&line.segment.name(), line.shape, &guess);
            let wanted = blocks.iter().map(|&it| guess[usize::from(it)].clone());
            return (sealed.descriptor == line.descriptor)
                .then(|| wanted.collect())
                .ok_or(Unavailable);
        }
        Err(Unavailable)
    }
}
