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
use crate::tree::Tree;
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

        let mut roots = Vec::with_capacity(shape.parts() * code.width());
        for part in parts(shape) {
            let tree = |(column, list): (u8, &Vec<_>)| row_tree(shape, part, column, list, &table);
            roots.extend((0..).zip(&lists).map(|column| tree(column).root()));
        }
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

        for (neighbour, list) in neighbours(shape, column).zip(evidence.lists.chunks(shape.rows()))
        {
            evidence.check_trees(neighbour, list)?;
        }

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
        let image = |(part, (seal, tree)): (u8, (&PartSeal, &Tree))| PartImage {
            proof: seal.proof(column, tree),
            leaves: self.leaves.slice(bytes_of(shape.rows_of(part))),
        };
        Ok(CheckedColumn {
            descriptor: seals[0].digest,
            parts: (0..).zip(seals.iter().zip(&trees)).map(image).collect(),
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

    /// Checks that a column's list is the one that went into the seed, and that the column's root in
    /// each part is over that list and the code's fingerprints. Returns the tree of each part.
    fn check_trees(&self, column: u8, list: &[Hash]) -> Result<Vec<Tree>, Inconsistent> {
        if hash_list(column, list) != self.list_hashes[usize::from(column)] {
            return Err(Inconsistent::Hash);
        }
        let check = |(part, roots): (u8, &[Hash])| {
            let tree = row_tree(self.shape, part, column, list, self.table);
            let is_sealed = tree.root() == roots[usize::from(column)];
            is_sealed.then_some(tree).ok_or(Inconsistent::Hash)
        };
        let roots = self.roots.chunks(self.shape.code().width());
        (0..).zip(roots).map(check).collect()
    }
}

/// The n columns and their lists of leaf hashes. It goes part by part, so that each byte is coded and
/// hashed while it is in the cache.
pub(crate) fn encode(shape: Shape, data: &[Bytes]) -> (Vec<Vec<u8>>, Vec<Vec<Hash>>) {
    let (code, rows) = (shape.code(), shape.rows());
    assert!(
        data.iter()
            .all(|item| item.len().is_multiple_of(BLOCK_BYTES))
    );
    let data_bytes: usize = data.iter().map(Bytes::len).sum();
    assert_eq!(data_bytes, shape.blocks() * BLOCK_BYTES);

    let mut blocks = data.iter().flat_map(|item| item.chunks(BLOCK_BYTES));
    let columns = (0..code.width()).map(|_| Vec::with_capacity(rows * BLOCK_BYTES));
    let mut columns: Vec<Vec<u8>> = columns.collect();
    let mut lists = vec![vec![[0; HASH_BYTES]; rows]; code.width()];

    for rows in parts(shape).map(|part| shape.rows_of(part)) {
        let range = bytes_of(rows.clone());
        for (column, list) in lists.iter_mut().enumerate() {
            let (earlier, later) = columns.split_at_mut(column);
            let leaves = &mut later[0];
            if column < code.data() {
                let blocks = blocks.by_ref().take(rows.len());
                blocks.for_each(|block| leaves.extend_from_slice(block));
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
    let trees = roots.chunks(shape.code().width());
    let trees: Vec<_> = trees
        .map(|roots| Tree::new(Domain::ColumnNode, roots))
        .collect();
    let top = Tree::new(
        Domain::PartNode,
        &Vec::from_iter(trees.iter().map(Tree::root)),
    );
    let digest = descriptor.digest(shape, top.root());

    let seal = |(part, columns)| PartSeal {
        digest,
        descriptor,
        columns,
        path: top.path(part).collect(),
    };
    (0..).zip(trees).map(seal).collect()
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
