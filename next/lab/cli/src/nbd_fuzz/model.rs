//! What a linearizable disk may return, cell by cell. A cell is the unit that every request is
//! aligned to.
//!
//! A *change* is a write, a trim or a zeroing. What a read finds is wrong if that change had ended
//! before another began that was acknowledged or seen before the read began.

use std::ops::Range;

/// The end of a change that may still take effect.
const OPEN: u64 = u64::MAX;

/// Names a change. A read that finds zeros has found [`ZEROS`].
pub(super) type ChangeId = u32;
pub(super) const ZEROS: ChangeId = 0;

#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    /// The latest start of a change that has been acknowledged or seen.
    floor: u64,
    /// What the latest read found, and when that read began.
    seen: ChangeId,
    seen_at: u64,
    /// When the last trim or zeroing ended, and how many are open.
    zeroed_at: u64,
    open_zeroings: u32,
}

#[derive(Clone, Debug, Default)]
struct Change {
    start: u64,
    end: u64,
    cells: Range<usize>,
    is_zeroing: bool,
}

/// A read or a status that is under way, with its cells as they were when it began.
pub(super) struct Reading {
    start: u64,
    first: usize,
    before: Vec<Cell>,
}

pub(super) struct Model {
    clock: u64,
    cells: Vec<Cell>,
    changes: Vec<Change>,
}

impl Model {
    pub fn new(cells: usize) -> Self {
        Self {
            clock: 0,
            cells: vec![Cell::default(); cells],
            changes: vec![Change::default()],
        }
    }

    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn begin_change(&mut self, cells: Range<usize>, is_zeroing: bool) -> ChangeId {
        for cell in &mut self.cells[cells.clone()] {
            cell.open_zeroings += u32::from(is_zeroing);
        }
        let start = self.tick();
        self.changes.push(Change {
            start,
            end: OPEN,
            cells,
            is_zeroing,
        });
        self.changes.len() as ChangeId - 1
    }

    /// From now on the change can no longer take effect.
    pub fn end_change(&mut self, id: ChangeId, is_acknowledged: bool) {
        let now = self.tick();
        let change = &mut self.changes[id as usize];
        change.end = now;
        for cell in &mut self.cells[change.cells.clone()] {
            if is_acknowledged {
                cell.floor = cell.floor.max(change.start);
            }
            if change.is_zeroing {
                cell.open_zeroings -= 1;
                cell.zeroed_at = now;
            }
        }
    }

    pub fn begin_reading(&mut self, cells: Range<usize>) -> Reading {
        Reading {
            start: self.tick(),
            first: cells.start,
            before: self.cells[cells].to_vec(),
        }
    }

    /// The reading has found this change in the cell with this index.
    pub fn observe(&mut self, reading: &Reading, index: usize, id: ChangeId) -> Result<(), String> {
        let before = reading.before[index - reading.first];
        let cell = &mut self.cells[index];
        let (start, end) = match self.changes.get(id as usize) {
            _ if id == ZEROS && cell.open_zeroings > 0 => (0, OPEN),
            _ if id == ZEROS => (0, cell.zeroed_at),
            Some(change) if change.cells.contains(&index) => (change.start, change.end),
            _ => return Err("data that nobody wrote".into()),
        };
        if end < before.floor || (id != before.seen && end < before.seen_at) {
            return Err(format!(
                "change {id}, which ended at {end}, after {before:?}"
            ));
        }

        cell.floor = cell.floor.max(start);
        if reading.start > cell.seen_at {
            (cell.seen, cell.seen_at) = (id, reading.start);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_may_find_a_change_until_a_later_one_has_been_acknowledged_or_seen() {
        let mut model = Model::new(1);
        let finds = |model: &mut Model, id| {
            let reading = model.begin_reading(0..1);
            model.observe(&reading, 0, id).is_ok()
        };
        let old = model.begin_change(0..1, false);
        assert!(finds(&mut model, ZEROS));
        model.end_change(old, true);
        assert!(!finds(&mut model, ZEROS));

        let new = model.begin_change(0..1, false);
        assert!(finds(&mut model, old) && finds(&mut model, new));
        assert!(!finds(&mut model, old) && !finds(&mut model, new + 1));
    }
}
