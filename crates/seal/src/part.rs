//! Reading and rebuilding one part of a certified segment.
//!
//! A leaf is **consistent** if its hash and its fingerprint, as a pair, are in the segment's tree.
//! The hash shows that the writer fixed the leaf before it knew the point, and the fingerprint then
//! shows that the leaf lies on the row's one codeword. Neither would do alone. A decoded leaf is not
//! checked against a hash, because a lying writer may have sealed junk for it.

use bytes::Bytes;
use itertools::Itertools;

use crate::descriptor::Descriptor;
use crate::hash::{Domain, Hash};
use crate::proof::{Labelled, PartSeal, Stored};
use crate::tree::{self, Known, Tree};
use crate::{BLOCK_BYTES, Digest, Inconsistent, MAX_WIDTH, PartImage, Rows, Shape, erasure};

/// The most sets of substitutes that are tried. Within the fault bound there are at most 3f+1
/// substitutes, true or false, and so at most 35 sets of one size.
const MAX_TRIALS: usize = 64;

/// Names a part of a segment that has a certificate or is in a catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// The digest of the segment's descriptor.
    pub descriptor: Digest,
    /// The segment's shape.
    pub shape: Shape,
    /// The part's number.
    pub number: u8,
}

/// Why a server's answer is of no use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unusable {
    /// It is for another descriptor or column, which a lying writer can leave with a correct server.
    Rival,
    /// The server says that it has a substitute, which only [`Part::recover`] can check.
    Substitute,
    /// No correct server sends it.
    False(Inconsistent),
}

const MALFORMED: Unusable = Unusable::False(Inconsistent::Malformed);
const MISMATCH: Unusable = Unusable::False(Inconsistent::Hash);

/// Consistent leaves of one column. Only [`Part::check_leaves`] makes them.
#[derive(Clone, Debug)]
pub struct CheckedLeaves {
    part: Part,
    column: u8,
    rows: Rows,
    leaves: Bytes,
}

impl CheckedLeaves {
    /// The leaf at this place, if it is one of these. It is not copied.
    pub fn leaf(&self, column: u8, row: u8) -> Option<Bytes> {
        let leaf = self.in_row(row).filter(|_| column == self.column)?;
        Some(self.leaves.slice_ref(leaf))
    }

    fn in_row(&self, row: u8) -> Option<&[u8]> {
        let index = self.rows.iter().position(|own| own == row)?;
        Some(&self.leaves[index * BLOCK_BYTES..][..BLOCK_BYTES])
    }
}

/// A whole column whose proof has the part's true roots. Its leaves are consistent, or else it is a
/// substitute, which may be a liar's. Only [`Part::check_image`] makes one.
pub struct Offer {
    part: Part,
    column: u8,
    seal: PartSeal,
    image: PartImage,
    is_substitute: bool,
}

impl Offer {
    /// Whether the leaves are yet to be proved.
    pub fn is_substitute(&self) -> bool {
        self.is_substitute
    }

    /// The image, if it is of this column and no substitute.
    pub fn image_of(&self, column: u8) -> Option<&PartImage> {
        (self.column == column && !self.is_substitute).then_some(&self.image)
    }
}

/// The data of a whole part, which is known to be right.
pub struct RecoveredPart<'a> {
    part: Part,
    seal: &'a PartSeal,
    /// The m data columns, end to end.
    data: Bytes,
}

impl RecoveredPart<'_> {
    /// The true leaves of one column.
    pub fn leaves(&self, column: u8) -> Bytes {
        let (column, code) = (usize::from(column), self.part.shape.code());
        assert!(column < code.width());
        let column_bytes = self.data.len() / code.data();
        let Some(row) = column.checked_sub(code.data()) else {
            return self
                .data
                .slice(column * column_bytes..(column + 1) * column_bytes);
        };
        let mut parity = vec![0; column_bytes];
        erasure::encode(self.data.chunks(column_bytes), row, &mut parity);
        parity.into()
    }

    /// What the member of this column stores, and whether that is a substitute.
    pub fn image(&self, column: u8) -> (PartImage, bool) {
        let leaves = self.leaves(column);
        let tree = row_tree(self.seal, &leaves);
        let proof = self.seal.proof(column, &tree);
        let is_substitute = tree.root() != self.seal.columns.bottom()[usize::from(column)];
        (PartImage { proof, leaves }, is_substitute)
    }

    /// Whether m of the columns are consistent, which makes this the one codeword.
    fn has_sealed_roots(&self) -> bool {
        let sealed = (0..).zip(self.seal.columns.bottom());
        let mut matches = sealed
            .filter(|&(column, root)| row_tree(self.seal, &self.leaves(column)).root() == *root);
        matches.nth(self.part.shape.code().data() - 1).is_some()
    }
}

impl Part {
    /// The number of rows, which is 0 if the segment has no such part.
    pub fn rows(&self) -> usize {
        self.shape.rows_in(self.number)
    }

    /// Checks what a server has sent for these rows of a column, which may be any bytes at all.
    pub fn check_leaves(
        &self,
        column: u8,
        rows: Rows,
        proof: &[u8],
        leaves: Bytes,
    ) -> Result<CheckedLeaves, Unusable> {
        let served = Labelled::parse(proof).ok_or(MALFORMED)?;
        self.check_label(&served, column)?;
        if served.hashes.is_empty() {
            return Err(Unusable::Substitute);
        }
        let has_rows = !rows.is_empty() && rows.without(Rows::first(self.rows())).is_empty();
        if !has_rows || leaves.len() != rows.len() * BLOCK_BYTES {
            return Err(MALFORMED);
        }

        let (trunk, mut siblings) = self.split_trunk(column, served.hashes).ok_or(MALFORMED)?;
        let pairs = trunk.descriptor.pairs_of(&leaves);
        let root = tree::fold(
            Domain::RowNode,
            self.rows(),
            rows.0.into(),
            pairs,
            &mut siblings,
        );
        let root = root.filter(|_| siblings.is_empty()).ok_or(MALFORMED)?;
        let width = self.shape.code().width();
        let root = fold_one(Domain::ColumnNode, width, column, root, trunk.column_path);
        self.check_part_root(&trunk, root)?;

        Ok(CheckedLeaves {
            part: *self,
            column,
            rows,
            leaves,
        })
    }

    /// The m data leaves of a row, end to end, or `None` unless m columns of it are among these.
    pub fn decode(&self, row: u8, checked: &[CheckedLeaves]) -> Option<Bytes> {
        let mut shares = [None; MAX_WIDTH];
        for leaves in checked.iter().filter(|leaves| leaves.part == *self) {
            let share = &mut shares[usize::from(leaves.column)];
            *share = share.or(leaves.in_row(row));
        }
        let code = self.shape.code();
        erasure::decode(code.data(), &shares[..code.width()]).map(Bytes::from)
    }

    /// Checks what a server says that it stores of a column, which may be any bytes at all.
    pub fn check_image(&self, column: u8, image: PartImage) -> Result<Offer, Unusable> {
        let stored = Stored::parse(&image.proof).ok_or(MALFORMED)?;
        self.check_label(&stored.head, column)?;
        let (trunk, _) = self
            .split_trunk(column, stored.head.hashes)
            .ok_or(MALFORMED)?;
        if stored.roots.len() != self.shape.code().width()
            || image.leaves.len() != self.rows() * BLOCK_BYTES
        {
            return Err(MALFORMED);
        }

        let seal = PartSeal {
            digest: self.descriptor,
            descriptor: trunk.descriptor,
            columns: Tree::new(Domain::ColumnNode, stored.roots),
            path: trunk.part_path.to_vec(),
        };
        self.check_part_root(&trunk, seal.columns.root())?;

        // Every other byte of the proof follows from the leaves. A false one must not be stored, or
        // a correct member would later serve it and be taken for a liar.
        if seal.proof(column, &row_tree(&seal, &image.leaves)) != image.proof {
            return Err(MISMATCH);
        }
        Ok(Offer {
            part: *self,
            column,
            seal,
            is_substitute: stored.is_substitute(),
            image,
        })
    }

    /// The part's data, or `None` unless m columns among the offers are true.
    ///
    /// Where fewer than m columns are consistent, each way to make up the number with substitutes is
    /// tried. It is right if, encoded again, it has m of the sealed roots.
    pub fn recover<'a>(&self, offers: &'a [Offer]) -> Option<RecoveredPart<'a>> {
        let code = self.shape.code();
        let offers = offers.iter().filter(|offer| offer.part == *self);
        let seal = &offers.clone().next()?.seal;
        let decode = |shares: &[Option<&[u8]>; MAX_WIDTH]| {
            let data = erasure::decode(code.data(), &shares[..code.width()])?.into();
            Some(RecoveredPart {
                part: *self,
                seal,
                data,
            })
        };

        let mut consistent = [None; MAX_WIDTH];
        for offer in offers.clone().filter(|offer| !offer.is_substitute) {
            consistent[usize::from(offer.column)] = Some(&offer.image.leaves[..]);
        }
        let lacking = code
            .data()
            .saturating_sub(consistent.iter().flatten().count());
        if lacking == 0 {
            return decode(&consistent);
        }

        let substitutes = offers.filter(|offer| consistent[usize::from(offer.column)].is_none());
        let trials = substitutes.combinations(lacking).take(MAX_TRIALS);
        let mut candidates = trials.filter_map(|chosen| {
            let mut shares = consistent;
            for offer in chosen {
                shares[usize::from(offer.column)] = Some(&offer.image.leaves[..]);
            }
            decode(&shares)
        });
        candidates.find(RecoveredPart::has_sealed_roots)
    }

    fn check_label(&self, proof: &Labelled, column: u8) -> Result<(), Unusable> {
        if (proof.digest, proof.column) != (self.descriptor, column) {
            return Err(Unusable::Rival);
        }
        let exists = self.rows() > 0 && usize::from(column) < self.shape.code().width();
        exists.then_some(()).ok_or(MALFORMED)
    }

    /// The trunk at the front of these hashes, and the rest.
    fn split_trunk<'a>(&self, column: u8, hashes: &'a [Hash]) -> Option<(Trunk<'a>, &'a [Hash])> {
        let (&[seed, table], mut rest) = hashes.split_first_chunk()?;
        let mut path =
            |width, place: u8| rest.split_off(..tree::siblings(width, 1 << place).count());
        let trunk = Trunk {
            descriptor: Descriptor { seed, table },
            column_path: path(self.shape.code().width(), column)?,
            part_path: path(self.shape.parts(), self.number)?,
        };
        Some((trunk, rest))
    }

    fn check_part_root(&self, trunk: &Trunk, root: Hash) -> Result<(), Unusable> {
        let parts = self.shape.parts();
        let root = fold_one(Domain::PartNode, parts, self.number, root, trunk.part_path);
        let is_sealed = trunk.descriptor.digest(self.shape, root) == self.descriptor;
        is_sealed.then_some(()).ok_or(MISMATCH)
    }
}

/// What leads from a column's root to the descriptor's digest. The paths have the right lengths.
struct Trunk<'a> {
    descriptor: Descriptor,
    column_path: &'a [Hash],
    part_path: &'a [Hash],
}

fn fold_one(domain: Domain, width: usize, place: u8, hash: Hash, mut path: &[Hash]) -> Hash {
    let root = tree::fold(
        domain,
        width,
        1 << place,
        Known::from_iter([hash]),
        &mut path,
    );
    root.expect("the path has the right length")
}

fn row_tree(seal: &PartSeal, leaves: &[u8]) -> Tree {
    Tree::new(Domain::RowNode, &seal.descriptor.pairs_of(leaves))
}
