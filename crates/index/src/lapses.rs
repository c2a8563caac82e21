//! Finds the blocks whose pointers are equal in two commits, but valid in only one.
//!
//! **Problem.** A lying holder can drop a part, or end a flattening, and leave the pointers in place. Their blocks
//! then read as errors, and a rollback turns them into data again. The pages do not show either change, so a
//! difference that went by the pages alone would leave a copy with other contents than its source.
//!
//! **Rule.** If the two commits disagree about any part that both can name, the blocks that seem unchanged are
//! walked, and those that are invalid count as written. Whoever copies them gets the error.
//!
//! Nothing tells which pages point into a part, so that walk reads the pages that the trees share, but for those that
//! are older than all such parts. A correct holder drops parts only after a census, which has read those pages too.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use stonework_map::{Mark, SegmentId};
use stonework_mutant::mutant;
use stonework_wire::Priority;

use crate::Found;
use crate::extent::{Extent, Value};
use crate::index::judge;
use crate::tree::Tree;
use crate::walk::{Sight, Walk};

/// If so many segments have changed, every segment is looked up.
const MAX_CHANGED_SEGMENTS: usize = 1 << 16;

/// About the extents and pages of one tree that one call looks at.
const MAX_STEPS: usize = 8192;

/// The segments about which two commits disagree.
#[derive(Default)]
pub(crate) struct Lapses {
    segments: FxHashSet<SegmentId>,
    /// Set if they are too many to list, or if only one of the commits has the ancestors' segments.
    is_any: bool,
    /// None of them is older than this.
    oldest: Mark,
}

impl Lapses {
    /// The older tree comes first.
    pub async fn between([older, newer]: [&Rc<Tree>; 2]) -> Self {
        let views = [older.view(), newer.view()];
        let mut lapses = Self {
            is_any: views[0].inherits != views[1].inherits && !mutant!(same_without_ancestors),
            ..Self::default()
        };
        let groups = views.iter().flat_map(|view| &view.catalogs);
        let mut groups = Vec::from_iter(groups.map(|&(group, _)| group));
        groups.sort_unstable();
        groups.dedup();

        for group in groups {
            if lapses.is_any {
                break;
            }
            let roots = views.map(|view| view.catalog(group));
            let changed =
                || (newer.backend).changed(group, roots, views[0].mark, MAX_CHANGED_SEGMENTS);
            lapses.segments.extend(newer.retry(changed).await);
            lapses.is_any = lapses.segments.len() >= MAX_CHANGED_SEGMENTS;
        }
        mutant!(same_without_parts => lapses.segments.clear());
        let marks = lapses.segments.iter().map(|it| it.mark);
        lapses.oldest = marks.min().filter(|_| !lapses.is_any).unwrap_or_default();
        lapses
    }

    /// Looks at the start of these ascending ranges. Gives the block at which it has stopped, and runs that are
    /// invalid in one of the trees, in no order.
    pub async fn find(
        &self,
        [older, newer]: [&Rc<Tree>; 2],
        ranges: &[Range<u64>],
    ) -> (u64, Vec<Range<u64>>) {
        let mut invalid = Vec::new();
        if self.segments.is_empty() && !self.is_any {
            return (u64::MAX, invalid);
        }
        let mut end = self.walk(newer, ranges, &mut invalid).await;
        if newer.may_have_revived(older.view()) && !mutant!(same_after_revival) {
            end = end.min(self.walk(older, ranges, &mut invalid).await);
        }
        (end, invalid)
    }

    async fn walk(
        &self,
        tree: &Rc<Tree>,
        ranges: &[Range<u64>],
        invalid: &mut Vec<Range<u64>>,
    ) -> u64 {
        let is_in_doubt = |extent: &Extent| match extent.value {
            Value::Hole => false,
            Value::Data { segment, .. } => self.is_any || self.segments.contains(&segment),
            Value::Invalid | Value::Stamp(_) => true,
        };
        let mut walk = Walk::new(tree, ranges, Priority::Guest).since(self.oldest);
        let (mut extents, mut steps) = (Vec::new(), 0);
        while !walk.is_finished() && steps < MAX_STEPS {
            walk.advance(|sight| {
                steps += 1;
                if let Sight::Extent(extent) = sight {
                    extents.extend(Some(extent).filter(is_in_doubt));
                }
            })
            .await;
            walk.pause().await;
        }

        let segments = extents.iter().filter_map(|it| Some(it.source()?.0));
        let lines = tree.lines(segments).await;
        for extent in extents {
            let runs = judge(&[extent], |segment| Some(lines.get(&segment).copied()));
            let mut start = extent.start;
            for (length, found) in runs.expect("every line is known") {
                invalid.extend((found == Found::Invalid).then_some(start..start + length));
                start += length;
            }
        }
        match walk.is_finished() {
            true => u64::MAX,
            false => walk.position(),
        }
    }
}
