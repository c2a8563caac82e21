//! The parts that the journal names while their slots are being written.
//!
//! **Problem.** A part is held once both its slot and a record that names the slot are durable. One after the other,
//! that takes two rounds of the device. But a record that is written beside the slot may outlive a crash that tears the
//! slot, and the server would then vouch for a part that it lacks.
//!
//! **Rule.** The record beside the slot is only an *announcement*, which a start believes for just those parts that
//! it finds whole in their slots. The piece's own record follows once both are durable, and nobody waits for it.
//!
//! **Invariant.** An announcement stays in the journal until a record of its piece has its parts, or its write has
//! been refused. So a start reads little more than what was being written.

use std::collections::BTreeMap;
use std::io;

use stonework_map::{BLOCK_BYTES, Parts, SLOT_BYTES, SegmentId};
use stonework_mutant::mutant;

use crate::io::{Buffer, PAGE_BYTES, read_at_start};
use crate::journal::{PieceRecord, Position};
use crate::slots::{Allocator, PartName, ProofPage, Slot, SlotFiles};
use crate::table::Table;

/// The live announcements, by their segments and the bits of their parts.
#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<(SegmentId, u64), (Position, PieceRecord)>);

/// The announced parts of one piece that a start has found whole. The name is that of any of them.
pub(crate) type Arrived = (PartName, Vec<(u8, Slot)>);

impl Arrivals {
    pub fn announce(&mut self, at: Position, record: PieceRecord) {
        self.0
            .insert((record.segment, record.parts.0), (at, record));
    }

    /// Ends the announcements of any of these parts.
    pub fn end(&mut self, segment: SegmentId, parts: Parts) {
        let of_segment = (segment, 0)..=(segment, u64::MAX);
        let ended = (self.0).extract_if(of_segment, |(_, announced), _| announced & parts.0 != 0);
        ended.for_each(drop);
    }

    /// Those that begin before this position.
    pub fn before(&self, position: Position) -> Vec<PieceRecord> {
        let older = self.0.values().filter(|(at, _)| *at < position);
        older.map(|(_, record)| record.clone()).collect()
    }

    /// Adds those of other segments.
    pub fn absorb(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// At a start, finds the announced parts that have arrived, and marks their slots as used. Those of the recorded
    /// pieces are marked already.
    ///
    /// An announcement is left over if its write was refused or torn, or if the record that ended it has rotted. Its slots and
    /// its segment may have been used again since. So it yields to the table, and to any later announcement.
    pub fn inspect(
        self,
        pieces: &Table,
        files: &SlotFiles,
        allocator: &mut Allocator,
    ) -> io::Result<Vec<Arrived>> {
        if self.0.is_empty() || mutant!(forgets_arrivals) {
            return Ok(Vec::new());
        }
        // A process that was killed may have left writes that can be read, but are not yet durable.
        files.sync()?;
        let extent = files.extent()?;

        let mut newest_first = Vec::from_iter(self.0.into_values());
        newest_first.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
        let mut arrived = BTreeMap::<_, Arrived>::new();
        for (_, record) in newest_first {
            let name = record.name_of(0);
            let recorded = pieces.get(name.segment);
            let (first, placed) = arrived.entry(name.segment).or_insert((name, Vec::new()));
            if placed.is_empty() {
                *first = name;
            }
            let is_of_another_piece = *first != name
                || (recorded.as_ref())
                    .is_some_and(|it| (it.descriptor, it.column) != (name.descriptor, name.column));
            if is_of_another_piece {
                continue;
            }

            let held = recorded.map(|it| it.parts).unwrap_or_default();
            let held = held.union(placed.iter().map(|&(part, _)| part).collect());
            for (part, slot) in record.slots.placed(record.parts) {
                if !held.contains(part)
                    && u64::from(slot) < extent
                    && (is_whole(files, slot, record.name_of(part))? || mutant!(adopts_torn_parts))
                    && allocator.claim(slot)
                {
                    placed.push((part, slot));
                }
            }
        }
        arrived.retain(|_, (_, placed)| !placed.is_empty());
        Ok(arrived.into_values().collect())
    }
}

/// A damaged page counts as torn.
fn is_whole(files: &SlotFiles, slot: Slot, name: PartName) -> io::Result<bool> {
    let (file, offset) = files.place_of(slot);
    let mut bytes = Buffer::zeroed(SLOT_BYTES as usize);
    read_at_start(&*file, &mut bytes, offset)?;
    let (first, leaves) = bytes.split_at(PAGE_BYTES);
    Ok(ProofPage::parse(first, name).is_some_and(|page| {
        (0..page.rows)
            .zip(leaves.chunks(BLOCK_BYTES))
            .all(|(row, leaf)| page.vouches_for(row, leaf))
    }))
}
