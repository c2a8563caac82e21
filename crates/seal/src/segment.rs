//! Sealing a segment, and a member's check of its column.
//!
//! A reader takes a single leaf on the word of the trees, so the trees must be right even in the
//! columns whose members lie or never got a Put. Otherwise a writer could put into one tree a leaf that
//! it chose after it knew the point, or a fingerprint that is not the code's, and a reader of that leaf
//! would disagree with one that decodes the row. So a member checks the trees of all the columns, and
//! one correct signer vouches for them. Fewer checks would do against f liars, but a writer can hoard the
//! receipts of servers that lie in turn.
//!
//! A member's evidence is, end to end:
//!
//! | what | how many |
//! |---|---|
//! | the hash of each column's list of leaf hashes | n |
//! | the roots, part after part | n for each part |
//! | the lists of the other columns, from the next one on | n − 1 for each row |
//! | the table of the data leaves' fingerprints, row after row | m for each row |

use std::ops::Range;

use bytes::Bytes;
use stonework_mutant::mutant;

use crate::descriptor::{self, Descriptor};
use crate::field::{self, SYMBOL_LEN};
use crate::hash::{self, Domain, HASH_BYTES, Hash};
use crate::proof::PartSeal;
use crate::tree::{Forest, Tree};
use crate::{BLOCK_BYTES, Digest, Inconsistent, PartImage, Shape, erasure};

/// A segment that is ready to send.
pub struct SealedSegment {
    /// The digest of its descriptor.
    pub descriptor: Digest,
    /// The n columns.
    pub columns: Vec<Column>,
}

/// What a writer sends to one member.
#[derive(Clone)]
pub struct Column {
    /// All that the member needs to check its leaves.
    pub evidence: Bytes,
    /// The column's leaves, part after part.
    pub leaves: Bytes,
}

/// A column that has passed every check.
pub struct CheckedColumn {
    /// The digest of the segment's descriptor, which covers its name and its shape.
    pub descriptor: Digest,
    /// Each part, in order.
    pub parts: Vec<PartImage>,
}

impl SealedSegment {
    /// Codes and seals `data`, which laid end to end is the shape's blocks. Each item is a whole
    /// number of blocks. `name` is the segment's id.
    pub fn new(name: &[u8], shape: Shape, data: &[Bytes]) -> Self {
        let (columns, lists) = encode(shape, data);
        Draft::new(name, shape, columns, lists).finish()
    }

    /// The same for blocks that are yet to be made, as by a cipher. Each call of `append_block` puts the next
    /// one onto the end of its column, which saves a pass through memory.
    pub fn of_blocks(name: &[u8], shape: Shape, append_block: impl FnMut(&mut Vec<u8>)) -> Self {
        let (columns, lists) = encode_blocks(shape, append_block);
        Draft::new(name, shape, columns, lists).finish()
    }
}

/// All that a writer works out, before it is divided among the members.
#[derive(Clone)]
pub(crate) struct Draft {
    pub shape: Shape,
    pub columns: Vec<Vec<u8>>,
    pub lists: Vec<Vec<Hash>>,
    pub list_hashes: Vec<Hash>,
    pub seed: Hash,
    pub table: Vec<u8>,
    pub roots: Vec<Hash>,
}

impl Draft {
    pub fn new(name: &[u8], shape: Shape, columns: Vec<Vec<u8>>, lists: Vec<Vec<Hash>>) -> Self {
        Self::with_seed(shape, columns, lists, |hashes| seed(name, shape, hashes))
    }

    /// Takes the point from what `seed` gives for the hashes of the lists.
    pub fn with_seed(
        shape: Shape,
        columns: Vec<Vec<u8>>,
        lists: Vec<Vec<Hash>>,
        seed: impl FnOnce(&[Hash]) -> Hash,
    ) -> Self {
        let code = shape.code();
        let list_hashes = (0..)
            .zip(&lists)
            .map(|(column, list)| hash_list(column, list));
        let list_hashes: Vec<_> = list_hashes.collect();
        let seed = seed(&list_hashes);

        let mut table = vec![[0; SYMBOL_LEN]; shape.rows() * code.data()];
        for (column, leaves) in columns[..code.data()].iter().enumerate() {
            let of_part = |part| &leaves[bytes_of(shape.rows_of(part))];
            let fingerprints =
                parts(shape).flat_map(|part| descriptor::fingerprint_leaves(&seed, of_part(part)));
            for (row, fingerprint) in table.chunks_mut(code.data()).zip(fingerprints) {
                row[column] = fingerprint.to_le_bytes();
            }
        }
        let table = table.into_flattened();

        let trees = RowTrees::new(shape, |column| &lists[usize::from(column)], &table);
        let roots = trees.roots().collect();
        Self {
            shape,
            columns,
            lists,
            list_hashes,
            seed,
            table,
            roots,
        }
    }

    pub fn part_seals(&self) -> Vec<PartSeal> {
        part_seals(self.shape, self.seed, &self.table, &self.roots)
    }

    pub fn finish(self) -> SealedSegment {
        let descriptor = self.part_seals()[0].digest;
        let column = |(column, leaves): (u8, Vec<u8>)| {
            let lists = neighbours(self.shape, column).map(|at| &self.lists[usize::from(at)]);
            let hashes = [&self.list_hashes, &self.roots].into_iter().chain(lists);
            let mut fields: Vec<_> = hashes.map(|hashes| hashes.as_flattened()).collect();
            fields.push(&self.table);
            Column {
                evidence: fields.concat().into(),
                leaves: leaves.into(),
            }
        };
        SealedSegment {
            descriptor,
            columns: (0..).zip(self.columns).map(column).collect(),
        }
    }
}

impl Column {
    /// A member's check of a writer's bytes.
    pub fn check(
        &self,
        name: &[u8],
        shape: Shape,
        column: u8,
    ) -> Result<CheckedColumn, Inconsistent> {
        let evidence = Evidence::parse(shape, &self.evidence).ok_or(Inconsistent::Malformed)?;
        if usize::from(column) >= shape.code().width()
            || self.leaves.len() != shape.rows() * BLOCK_BYTES
        {
            return Err(Inconsistent::Malformed);
        }
        // The lab's `intake` measures this mutant as the crash-only server.
        mutant!(checks_no_column => return Ok(CheckedColumn {
            descriptor: Digest([0; HASH_BYTES]),
            parts: Vec::from_iter(parts(shape).map(|part| PartImage {
                proof: Bytes::new(),
                leaves: self.leaves.slice(bytes_of(shape.rows_of(part))),
            })),
        }));

        // Part by part, so that the fingerprints find the leaves in the cache.
        let seed = seed(name, shape, evidence.list_hashes);
        let mut list = vec![[0; HASH_BYTES]; shape.rows()];
        let mut has_coded_fingerprints = true;
        for rows in parts(shape).map(|part| shape.rows_of(part)) {
            let leaves = &self.leaves[bytes_of(rows.clone())];
            hash::hash_leaves(leaves, &mut list[rows.clone()]);
            let coded = coded_fingerprints(shape, rows, column, evidence.table);
            has_coded_fingerprints &= coded.eq(descriptor::fingerprint_leaves(&seed, leaves));
        }
        let trees = evidence.check_trees(column, &list)?;
        if !has_coded_fingerprints {
            return Err(Inconsistent::Fingerprint);
        }

        let seals = part_seals(shape, seed, evidence.table, evidence.roots);
        let image = |(part, seal): (u8, &PartSeal)| PartImage {
            proof: seal.proof(column, &trees.tree(part, column)),
            leaves: self.leaves.slice(bytes_of(shape.rows_of(part))),
        };
        Ok(CheckedColumn {
            descriptor: seals[0].digest,
            parts: (0..).zip(&seals).map(image).collect(),
        })
    }
}

/// The fields of [`Column::evidence`], which have the right lengths and are otherwise unchecked.
struct Evidence<'a> {
    shape: Shape,
    list_hashes: &'a [Hash],
    roots: &'a [Hash],
    lists: &'a [Hash],
    table: &'a [u8],
}

impl<'a> Evidence<'a> {
    fn parse(shape: Shape, mut bytes: &'a [u8]) -> Option<Self> {
        let code = shape.code();
        let mut take = |hashes: usize| Some(bytes.split_off(..hashes * HASH_BYTES)?.as_chunks().0);
        let evidence = Self {
            shape,
            list_hashes: take(code.width())?,
            roots: take(shape.parts() * code.width())?,
            lists: take((code.width() - 1) * shape.rows())?,
            table: bytes,
        };
        (bytes.len() == shape.rows() * code.data() * SYMBOL_LEN).then_some(evidence)
    }

    /// Checks that each column's list is the one that went into the seed, and that its root in each part is over
    /// that list and the code's fingerprints. The evidence lacks the list of the `own` column.
    fn check_trees(&self, own: u8, own_list: &[Hash]) -> Result<RowTrees, Inconsistent> {
        let (width, rows) = (self.shape.code().width() as u8, self.shape.rows());
        let list_of = |column: u8| match (column + width - own) % width {
            0 => own_list,
            step => &self.lists[usize::from(step - 1) * rows..][..rows],
        };
        let list_hashes = (0..width).map(|column| hash_list(column, list_of(column)));
        let trees = RowTrees::new(self.shape, list_of, self.table);
        let is_sealed = list_hashes.eq(self.list_hashes.iter().copied())
            && trees.roots().eq(self.roots.iter().copied());
        is_sealed.then_some(trees).ok_or(Inconsistent::Hash)
    }
}

/// The tree over the rows of every column of every part. They are numbered part after part.
struct RowTrees {
    width: usize,
    of_whole_parts: Forest,
    /// It has no trees unless the last part is short.
    of_last_part: Forest,
}

impl RowTrees {
    fn new<'a>(shape: Shape, list_of: impl Fn(u8) -> &'a [Hash], table: &[u8]) -> Self {
        let width = shape.code().width();
        let mut inputs = Vec::with_capacity(width * shape.rows());
        for (part, column) in itertools::iproduct!(parts(shape), 0..width as u8) {
            let rows = shape.rows_of(part);
            let fingerprints = coded_fingerprints(shape, rows.clone(), column, table);
            inputs.extend(
                list_of(column)[rows]
                    .iter()
                    .zip(fingerprints)
                    .map(descriptor::pair),
            );
        }
        let mut pairs = vec![[0; HASH_BYTES]; inputs.len()];
        Domain::Pair.hash_each(&inputs, &mut pairs);

        let part_rows = shape.rows_in(0);
        let last_rows = shape.rows() % part_rows;
        let (whole, last) = pairs.split_at(pairs.len() - width * last_rows);
        Self {
            width,
            of_whole_parts: Forest::new(Domain::RowNode, part_rows, whole),
            of_last_part: Forest::new(Domain::RowNode, last_rows.max(1), last),
        }
    }

    fn roots(&self) -> impl Iterator<Item = Hash> {
        let whole = self.of_whole_parts.roots().iter();
        whole.chain(self.of_last_part.roots()).copied()
    }

    fn tree(&self, part: u8, column: u8) -> Tree {
        let index = usize::from(part) * self.width + usize::from(column);
        match index.checked_sub(self.of_whole_parts.roots().len()) {
            None => self.of_whole_parts.tree(index),
            Some(index) => self.of_last_part.tree(index),
        }
    }
}

/// The n columns and their lists of leaf hashes.
pub(crate) fn encode(shape: Shape, data: &[Bytes]) -> (Vec<Vec<u8>>, Vec<Vec<Hash>>) {
    assert!(
        data.iter()
            .all(|item| item.len().is_multiple_of(BLOCK_BYTES))
    );
    let data_bytes: usize = data.iter().map(Bytes::len).sum();
    assert_eq!(data_bytes, shape.blocks() * BLOCK_BYTES);

    let mut blocks = data.iter().flat_map(|item| item.chunks(BLOCK_BYTES));
    encode_blocks(shape, |leaves| {
        leaves.extend_from_slice(blocks.next().expect("they have been counted"))
    })
}

/// It goes part by part, so that each byte is coded and hashed while it is in the cache.
fn encode_blocks(
    shape: Shape,
    mut append_block: impl FnMut(&mut Vec<u8>),
) -> (Vec<Vec<u8>>, Vec<Vec<Hash>>) {
    let (code, rows, mut blocks) = (shape.code(), shape.rows(), 0..shape.blocks());
    let columns = (0..code.width()).map(|_| Vec::with_capacity(rows * BLOCK_BYTES));
    let mut columns: Vec<Vec<u8>> = columns.collect();
    let mut lists = vec![vec![[0; HASH_BYTES]; rows]; code.width()];

    for rows in parts(shape).map(|part| shape.rows_of(part)) {
        let range = bytes_of(rows.clone());
        for (column, list) in lists.iter_mut().enumerate() {
            let (earlier, later) = columns.split_at_mut(column);
            let leaves = &mut later[0];
            if column < code.data() {
                let count = blocks.by_ref().take(rows.len()).count();
                (0..count).for_each(|_| append_block(leaves));
                assert_eq!(leaves.len(), range.start + count * BLOCK_BYTES);
            }
            leaves.resize(range.end, 0);
            if let Some(row) = column.checked_sub(code.data()) {
                let data = earlier[..code.data()].iter().map(|all| &all[range.clone()]);
                erasure::encode(data, row, &mut leaves[range.clone()]);
            }
            hash::hash_leaves(&leaves[range.clone()], &mut list[rows.clone()]);
        }
    }
    (columns, lists)
}

pub(crate) fn hash_list(column: u8, list: &[Hash]) -> Hash {
    // With the list first, BLAKE3 hashes its chunks side by side.
    Domain::List.hash(&[list.as_flattened(), &[column]])
}

fn seed(name: &[u8], shape: Shape, list_hashes: &[Hash]) -> Hash {
    Domain::SegmentSeed.hash(&[&shape.tag(), list_hashes.as_flattened(), name])
}

/// The fingerprints that a column's leaves must have in these rows.
fn coded_fingerprints(
    shape: Shape,
    rows: Range<usize>,
    column: u8,
    table: &[u8],
) -> impl Iterator<Item = field::Symbol> {
    let row_bytes = shape.code().data() * SYMBOL_LEN;
    let table = table[rows.start * row_bytes..rows.end * row_bytes].chunks(row_bytes);
    table.map(move |row| erasure::coded_fingerprint(field::symbols(row), column.into()))
}

/// One of the [`RowTrees`] by itself.
#[cfg(test)]
pub(crate) fn row_tree(shape: Shape, part: u8, column: u8, list: &[Hash], table: &[u8]) -> Tree {
    let rows = shape.rows_of(part);
    let fingerprints = coded_fingerprints(shape, rows.clone(), column, table);
    Tree::new(
        Domain::RowNode,
        &descriptor::pairs(&list[rows], fingerprints),
    )
}

fn part_seals(shape: Shape, seed: Hash, table: &[u8], roots: &[Hash]) -> Vec<PartSeal> {
    let descriptor = Descriptor {
        seed,
        table: Domain::Table.hash(&[table]),
    };
    let trees = Forest::new(Domain::ColumnNode, shape.code().width(), roots);
    let top = Tree::new(Domain::PartNode, trees.roots());
    let digest = descriptor.digest(shape, top.root());

    let seal = |part: u8| PartSeal {
        digest,
        descriptor,
        columns: trees.tree(part.into()),
        path: top.path(part).collect(),
    };
    parts(shape).map(seal).collect()
}

/// The other columns, from the next one on.
fn neighbours(shape: Shape, column: u8) -> impl Iterator<Item = u8> {
    let code = shape.code();
    (1..code.width()).map(move |step| ((usize::from(column) + step) % code.width()) as u8)
}

fn parts(shape: Shape) -> Range<u8> {
    0..shape.parts() as u8
}

fn bytes_of(rows: Range<usize>) -> Range<usize> {
    rows.start * BLOCK_BYTES..rows.end * BLOCK_BYTES
}
