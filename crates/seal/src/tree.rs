//! Merkle trees over at most 64 hashes, with one proof for any set of them.
//!
//! A node without a sibling moves up a level unchanged. That is safe because a verifier takes the
//! number of hashes and their places from the segment's shape, and never from a proof.

use arrayvec::ArrayVec;

use crate::MAX_PART_ROWS;
use crate::hash::{Domain, HASH_BYTES, Hash};

/// The hashes that one proof is for.
pub(crate) type Known = ArrayVec<Hash, MAX_PART_ROWS>;

/// All the nodes, level after level, from the hashes at the bottom to the root.
pub(crate) struct Tree {
    width: usize,
    nodes: Vec<Hash>,
}

impl Tree {
    pub fn new(domain: Domain, bottom: &[Hash]) -> Self {
        let Forest { width, nodes, .. } = Forest::new(domain, bottom.len(), bottom);
        Self { width, nodes }
    }

    pub fn bottom(&self) -> &[Hash] {
        &self.nodes[..self.width]
    }

    pub fn nodes(&self) -> &[Hash] {
        &self.nodes
    }

    pub fn root(&self) -> Hash {
        self.nodes[self.nodes.len() - 1]
    }

    /// The proof of one hash.
    pub fn path(&self, place: u8) -> impl Iterator<Item = Hash> {
        siblings(self.width, 1 << place).map(|index| self.nodes[index])
    }
}

/// Trees of one width. The upper levels of a lone tree would leave most vector lanes empty, so each level is
/// hashed for all the trees together.
pub(crate) struct Forest {
    width: usize,
    trees: usize,
    /// Level after level, and within a level tree after tree.
    nodes: Vec<Hash>,
}

impl Forest {
    /// `bottoms` has `width` hashes for each tree.
    pub fn new(domain: Domain, width: usize, bottoms: &[Hash]) -> Self {
        assert!((1..=64).contains(&width) && bottoms.len().is_multiple_of(width));
        let trees = bottoms.len() / width;
        let mut nodes = Vec::with_capacity(trees * node_count(width));
        nodes.extend_from_slice(bottoms);
        nodes.resize(trees * node_count(width), [0; HASH_BYTES]);

        let mut rest = &mut nodes[..];
        for width in level_widths(width) {
            let (level, above) = rest.split_at_mut(trees * width);
            if width.is_multiple_of(2) {
                domain.hash_each(pairs_in(level), &mut above[..level.len() / 2]);
            } else {
                let pairs = level.chunks(width).flat_map(pairs_in);
                let parents = above.chunks_mut(width.div_ceil(2)).take(trees);
                domain.hash_scattered(pairs, parents.flat_map(|it| &mut it[..width / 2]));
                for (tree, own) in level.chunks(width).enumerate() {
                    above[(tree + 1) * width.div_ceil(2) - 1] = own[width - 1];
                }
            }
            rest = above;
        }
        Self { width, trees, nodes }
    }

    pub fn roots(&self) -> &[Hash] {
        &self.nodes[self.nodes.len() - self.trees..]
    }

    pub fn tree(&self, index: usize) -> Tree {
        let (mut nodes, mut start) = (Vec::with_capacity(node_count(self.width)), 0);
        for width in level_widths(self.width).chain([1]) {
            nodes.extend_from_slice(&self.nodes[start + index * width..][..width]);
            start += self.trees * width;
        }
        Tree {
            width: self.width,
            nodes,
        }
    }
}

/// An odd hash at the end is left out.
fn pairs_in(level: &[Hash]) -> &[[u8; 2 * HASH_BYTES]] {
    level.as_flattened().as_chunks().0
}

/// The number of nodes in a tree over `width` hashes.
pub(crate) fn node_count(width: usize) -> usize {
    level_widths(width).sum::<usize>() + 1
}

/// The indexes of the nodes that prove the hashes whose places are the bits of `places`.
pub(crate) fn siblings(width: usize, places: u64) -> impl Iterator<Item = usize> {
    let levels = level_widths(width).scan((0, places), |(start, places), width| {
        let level = (*start, *places, width);
        *start += width;
        *places = parents(*places);
        Some(level)
    });
    levels.flat_map(|(start, places, width)| {
        let needed = move |&sibling: &usize| sibling < width && places >> sibling & 1 == 0;
        let siblings = bits(places).map(|place| place ^ 1).filter(needed);
        siblings.map(move |sibling| start + sibling)
    })
}

/// The root that follows from the hashes at `places` and their [`siblings`], which are taken from the
/// front of `proof`. It is `None` if the proof is too short.
pub(crate) fn fold(
    domain: Domain,
    width: usize,
    mut places: u64,
    mut known: Known,
    proof: &mut &[Hash],
) -> Option<Hash> {
    assert!(places.count_ones() as usize == known.len() && places.unbounded_shr(width as u32) == 0);
    for width in level_widths(width) {
        let mut pairs = ArrayVec::<[Hash; 2], MAX_PART_ROWS>::new();
        let mut own = known.iter();
        let mut node = |place: usize| match places >> place & 1 {
            1 => own.next().copied(),
            _ => proof.split_off_first().copied(),
        };
        for parent in bits(parents(places)).filter(|parent| 2 * parent + 1 < width) {
            pairs.push([node(2 * parent)?, node(2 * parent + 1)?]);
        }
        let odd = own.next().copied();

        known.truncate(pairs.len());
        let (inputs, _) = pairs
            .as_flattened()
            .as_flattened()
            .as_chunks::<{ 2 * HASH_BYTES }>();
        domain.hash_each(inputs, &mut known);
        known.extend(odd);
        places = parents(places);
    }
    known.pop()
}

/// The widths of the levels below the root.
fn level_widths(width: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(width), |width| Some(width.div_ceil(2)))
        .take_while(|&width| width > 1)
}

fn parents(places: u64) -> u64 {
    bits(places).fold(0, |parents, place| parents | 1 << (place / 2))
}

fn bits(mut set: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        lowest
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tree_of_a_forest_is_the_one_that_it_would_be_alone() {
        for (width, trees) in itertools::iproduct!(1..=20, [0, 1, 3, 19]) {
            let bottoms = Vec::from_iter((0..width * trees).map(|it| Domain::Leaf.hash(&[&usize::to_le_bytes(it)])));
            let forest = Forest::new(Domain::RowNode, width, &bottoms);
            for (index, bottom) in bottoms.chunks(width).enumerate() {
                let alone = Tree::new(Domain::RowNode, bottom);
                assert_eq!(forest.tree(index).nodes, alone.nodes);
                assert_eq!(forest.roots()[index], alone.root());
            }
        }
    }

    #[test]
    fn any_set_of_places_folds_to_the_root_with_exactly_its_siblings() {
        for width in 1..=64 {
            let bottom: Vec<Hash> = (0..width).map(|place| [place as u8; HASH_BYTES]).collect();
            let tree = Tree::new(Domain::RowNode, &bottom);
            let singles = (0..width).map(|place| 1 << place);
            for places in singles.chain(1..1 << width.min(9)) {
                let proof: Vec<_> = siblings(width, places).map(|at| tree.nodes[at]).collect();
                let known: Known = bits(places).map(|place| bottom[place]).collect();
                let fold = |proof: &mut &[Hash]| {
                    fold(Domain::RowNode, width, places, known.clone(), proof)
                };

                let mut rest = &proof[..];
                assert_eq!(fold(&mut rest), Some(tree.root()));
                assert!(rest.is_empty());
                assert!(proof.is_empty() || fold(&mut &proof[1..]).is_none());
            }
        }
    }
}
