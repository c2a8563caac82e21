//! All that a holder has written since its last commit, by address.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use stonework_index::{Changes, Target};
use stonework_map::{Certified, SegmentId};
use stonework_mutant::mutant;

use crate::writing::extents::{Extent, Extents, Place};

/// The changes that one commit covers.
#[derive(Clone, Default)]
pub struct Layer {
    pub extents: Extents,
    pub segments: BTreeMap<SegmentId, Certified>,
}

impl Layer {
    /// Notes the certificate of a segment that extents may name.
    pub fn add_segment(&mut self, segment: &Certified) {
        self.segments.insert(segment.line.segment, segment.clone());
    }

    /// The layer as the index takes it. None of its blocks may be left in memory.
    pub fn into_changes(mut self) -> Changes {
        let mut segments = Vec::new();
        let runs = self.extents.into_iter().map(|extent| {
            let target = match extent.place {
                Place::Zeros => Target::Hole,
                Place::Stored { line, first } => {
                    let segment = line.segment;
                    segments.extend(self.segments.remove(&segment));
                    Target::Data { segment, first }
                }
                Place::Memory(_) | Place::Invalid => panic!("a commit follows a pack"),
            };
            (extent.blocks, target)
        });

        let runs = runs.collect();
        segments.sort_by_key(|segment| segment.line.segment);
        Changes {
            runs,
            segments,
            ..Changes::default()
        }
    }
}

/// The holder's view of each block that has changed since the last commit.
///
/// Changes are acknowledged in any order, so that a slow one holds up no other. A closer applies them
/// in the order of their numbers. So a block always reads as its highest-numbered acknowledged change.
#[derive(Default)]
pub struct Buffer {
    /// The blocks whose newest change is not acknowledged.
    unacknowledged: Extents,
    /// The blocks whose newest change, acknowledged or not, is a data entry that no pack has taken.
    unpacked: Extents,
    /// The acknowledged changes above the commit in flight.
    active: Layer,
    /// The acknowledged changes below the commit in flight, which has the number `frozen_below`.
    frozen: Layer,
    frozen_below: u64,
}

impl Buffer {
    /// A data entry begins.
    pub fn begin_data(&mut self, extent: &Extent) {
        self.unpacked.insert(extent.clone());
        self.unacknowledged.insert(extent.clone());
    }

    /// A trim or a large write begins. A pack that took older data for these blocks would bring it back.
    pub fn begin_notice(&mut self, extent: &Extent) {
        if !mutant!(packs_overwritten) {
            self.unpacked.remove_through(&extent.blocks, extent.number);
        }
        self.unacknowledged.insert(extent.clone());
    }

    /// A pack begins, and takes these blocks.
    pub fn take_unpacked(&mut self) -> Extents {
        mem::take(&mut self.unpacked)
    }

    /// What a pack would take now.
    pub fn unpacked(&self) -> &Extents {
        &self.unpacked
    }

    /// The change with this number is durable.
    pub fn acknowledge<'a>(
        &mut self,
        number: u64,
        extents: impl IntoIterator<Item = Extent>,
        segments: impl IntoIterator<Item = &'a Certified>,
    ) {
        let layer = match number < self.frozen_below {
            true => &mut self.frozen,
            false => &mut self.active,
        };
        for extent in extents {
            self.unacknowledged.remove_through(&extent.blocks, number);
            layer.extents.insert(extent);
        }
        segments.into_iter().for_each(|one| layer.add_segment(one));
    }

    /// A commit takes this number.
    pub fn freeze(&mut self, number: u64) {
        assert_eq!(self.frozen.extents.len(), 0);
        self.frozen = mem::take(&mut self.active);
        self.frozen_below = number;
    }

    /// The acknowledged changes below the commit in flight. Later changes do not count, even where
    /// they have overwritten these, since they may never be durable.
    pub fn frozen(&self) -> Layer {
        let mut frozen = self.frozen.clone();
        let later = self
            .unacknowledged
            .iter()
            .filter(|_| mutant!(cleans_by_present_view));
        for extent in later {
            (frozen.extents).remove_through(&extent.blocks, extent.number);
        }
        frozen
    }

    /// The commit has landed, so the index has every change below it.
    pub fn retire(&mut self) {
        self.frozen = Layer::default();
        (self.unacknowledged).remove_through(&(0..u64::MAX), self.frozen_below);
    }

    /// The acknowledged changes to a prefix of `blocks`, and that prefix. It is shorter only if
    /// there are more than `max_extents` changes.
    pub fn acknowledged(
        &self,
        mut blocks: Range<u64>,
        max_extents: usize,
    ) -> (Extents, Range<u64>) {
        let layers = [&self.frozen.extents, &self.active.extents];
        if blocks.end - blocks.start > max_extents as u64 {
            for layer in layers {
                let excess = layer.overlapping(&blocks).nth(max_extents);
                blocks.end = excess.map_or(blocks.end, |extent| extent.blocks.start);
            }
        }

        let mut found = Extents::default();
        let unacknowledged = mutant!(reads_unacked).then_some(&self.unacknowledged);
        for layer in layers.into_iter().chain(unacknowledged) {
            found.extend(
                layer
                    .overlapping(&blocks)
                    .map(|extent| extent.clip(&blocks)),
            );
        }
        (found, blocks)
    }

    /// The blocks whose newest change is not acknowledged.
    pub fn unacknowledged(&self) -> &Extents {
        &self.unacknowledged
    }

    /// The blocks that have an acknowledged change above the commit in flight, each counted once.
    pub fn changed_blocks(&self) -> u64 {
        self.active.extents.blocks()
    }

    /// What the next commit would free, and what the commit in flight will, apart from any data.
    pub fn extent_bytes(&self) -> (usize, usize) {
        const SEGMENT_BYTES: usize = 1024;
        let bytes = |layer: &Layer| {
            layer.extents.len() * Extents::EXTENT_BYTES + layer.segments.len() * SEGMENT_BYTES
        };
        (bytes(&self.active), bytes(&self.frozen))
    }
}
