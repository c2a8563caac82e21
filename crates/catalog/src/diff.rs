//! The differences between two catalogs.

use std::cmp::{Ordering, Reverse};

use stonework_map::{CatalogRoot, SegmentId};
use stonework_task::Unavailable;

use crate::Nodes;
use crate::node::Item;

/// The segments whose lines differ between two catalogs, in order. Beside the two top nodes, it reads
/// only nodes that the catalogs do not share.
pub struct Diff<'a, N> {
    nodes: &'a N,
    /// What is left of each catalog, with the lowest item last.
    stacks: [Vec<Item>; 2],
}

impl<'a, N: Nodes> Diff<'a, N> {
    /// Begins at the lowest segment.
    pub async fn new(nodes: &'a N, roots: [CatalogRoot; 2]) -> Result<Self, Unavailable> {
        let mut stacks = [Vec::new(), Vec::new()];
        for (stack, root) in stacks.iter_mut().zip(roots) {
            if roots[0] != roots[1] && root != CatalogRoot::default() {
                stack.push(Item::Link(nodes.load(root.node).await?.link(root.node)));
            }
        }
        Ok(Self { nodes, stacks })
    }

    /// The next segment that only one catalog has, or that has other parts live in each.
    pub async fn next(&mut self) -> Result<Option<SegmentId>, Unavailable> {
        // An item that begins lower than the other side's, or as low and at a higher level, cannot be
        // in what is left of the other side.
        let order = |item: &Item| (item.first(), Reverse(item.link().map(|link| link.level)));
        loop {
            let sides = match self.stacks.each_ref().map(|stack| stack.last()) {
                [None, None] => return Ok(None),
                [Some(left), Some(right)] if left == right => {
                    self.stacks.iter_mut().for_each(|stack| _ = stack.pop());
                    continue;
                }
                [Some(left), Some(right)] => match order(left).cmp(&order(right)) {
                    Ordering::Less => 0..1,
                    Ordering::Equal => 0..2,
                    Ordering::Greater => 1..2,
                },
                [Some(_), None] => 0..1,
                [None, Some(_)] => 1..2,
            };

            let mut differing = None;
            for stack in &mut self.stacks[sides] {
                match stack.pop().expect("the side has an item") {
                    Item::Line(line) => differing = Some(line.segment),
                    Item::Link(link) => {
                        stack.extend(self.nodes.load(link.node).await?.items.iter().rev());
                    }
                }
            }
            if differing.is_some() {
                return Ok(differing);
            }
        }
    }
}
