//! Encoding and decoding, for the fragments of entries and the columns of segments alike.
//!
//! The code is systematic: the first shares are the data itself. Parity share r is the sum of each
//! data share c times x^(-rc), which takes only shifts. To decode, each missing data share is stood
//! in for by a parity share. Subtracting the data that is present from those leaves sums over the
//! missing shares alone, and the inverse of a minor of the parity matrix turns them into these shares.
//!
//! No minor is singular. Its determinant is a polynomial in 1/x whose highest term comes from one
//! permutation alone, and whose degree is below the field's 128.

use std::cell::RefCell;
use std::collections::BTreeMap;

use arrayvec::ArrayVec;

use crate::field::{self, DOT_IDENTITY, Symbol};
use crate::kernel::{Kernel, Matrix, Term};

pub(crate) const MAX_DATA: usize = 16;
pub(crate) const MAX_PARITY: usize = 6;

type Indices = ArrayVec<usize, MAX_PARITY>;

thread_local! {
    /// Every code's parity matrix is a corner of 16+4's or of 6+6's, which have 5,767 minors.
    static INVERSES: RefCell<BTreeMap<u32, Matrix>> = const { RefCell::new(BTreeMap::new()) };
}

/// Writes parity share `row` of the data shares.
pub(crate) fn encode<'a>(data: impl Iterator<Item = &'a [u8]>, row: usize, parity: &mut [u8]) {
    let terms = data.enumerate().map(|(column, bytes)| Term {
        bytes,
        exponent: field::exponent(row, column),
    });
    Kernel::best().combine(&terms.collect::<ArrayVec<_, MAX_DATA>>(), parity);
}

/// The fingerprint that the share at `position` must have, given those of the data shares.
pub(crate) fn coded_fingerprint(
    data: impl ExactSizeIterator<Item = Symbol>,
    position: usize,
) -> Symbol {
    let parity_row = position.checked_sub(data.len());
    let mut data = data.enumerate();
    match parity_row {
        None => data.nth(position).expect("it is a data share").1,
        Some(row) => data.fold(0, |sum, (column, fingerprint)| {
            sum ^ field::shift_down(fingerprint, field::exponent(row, column))
        }),
    }
}

/// The data shares, laid end to end, or `None` unless `data_shares` of the shares are present. They
/// are given by position, and have one length.
pub(crate) fn decode(data_shares: usize, shares: &[Option<&[u8]>]) -> Option<Vec<u8>> {
    let share_bytes = shares.iter().flatten().nth(data_shares - 1)?.len();
    let (data, parity) = shares.split_at(data_shares);
    let mut decoded = vec![0; data_shares * share_bytes];

    let mut columns = Indices::new();
    let mut missing = ArrayVec::<&mut [u8], MAX_PARITY>::new();
    for (column, (output, share)) in decoded.chunks_mut(share_bytes).zip(data).enumerate() {
        if let Some(share) = share {
            output.copy_from_slice(share);
        } else {
            columns.push(column);
            missing.push(output);
        }
    }

    let mut rows = Indices::new();
    for (output, (row, bytes)) in missing.iter_mut().zip(present(parity)) {
        let mut terms = ArrayVec::<Term, MAX_DATA>::new();
        terms.push(Term { bytes, exponent: 0 });
        terms.extend(present(data).map(|(column, bytes)| Term {
            bytes,
            exponent: field::exponent(row, column),
        }));
        Kernel::best().combine(&terms, output);
        rows.push(row);
    }
    assert_eq!(rows.len(), columns.len());

    // Row 0 is the plain sum, so with it alone the sum is already the missing share.
    if !matches!(rows[..], [] | [0]) {
        Kernel::best().multiply(&cached_inverse(&rows, &columns), &mut missing);
    }
    drop(missing);
    Some(decoded)
}

fn present<'a>(shares: &[Option<&'a [u8]>]) -> impl Iterator<Item = (usize, &'a [u8])> {
    let numbered = shares.iter().enumerate();
    numbered.filter_map(|(index, share)| Some((index, (*share)?)))
}

fn cached_inverse(rows: &[usize], columns: &[usize]) -> Matrix {
    let bits = rows
        .iter()
        .map(|row| MAX_DATA + row)
        .chain(columns.iter().copied());
    let key = bits.fold(0, |key, bit| key | 1 << bit);
    INVERSES.with_borrow_mut(|inverses| {
        *inverses
            .entry(key)
            .or_insert_with(|| inverse(rows, columns).expect("no minor is singular"))
    })
}

/// Gauss-Jordan elimination. It never swaps rows, since a zero pivot would mean that a smaller
/// minor is singular.
fn inverse(rows: &[usize], columns: &[usize]) -> Option<Matrix> {
    let size = rows.len();
    let mut left = Matrix::default();
    let mut right = Matrix::default();
    for (index, &row) in rows.iter().enumerate() {
        for (entry, &column) in left[index].iter_mut().zip(columns) {
            *entry = field::shift_down(DOT_IDENTITY, field::exponent(row, column));
        }
        right[index][index] = DOT_IDENTITY;
    }

    for pivot in 0..size {
        if left[pivot][pivot] == 0 {
            return None;
        }
        let scale = field::invert(left[pivot][pivot]);
        let factors = left.map(|row| row[pivot]);
        for matrix in [&mut left, &mut right] {
            let scaled = matrix[pivot].map(|entry| field::dot(entry, scale));
            for (row, factor) in matrix.iter_mut().zip(factors) {
                row.iter_mut()
                    .zip(scaled)
                    .for_each(|(entry, scaled)| *entry ^= field::dot(scaled, factor));
            }
            matrix[pivot] = scaled;
        }
    }
    Some(right)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_subset_of_every_code_decodes() {
        const SHARE_BYTES: usize = 64;
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut subsets = 0;
        for (data, parity) in [(3, 3), (6, 6), (4, 2), (8, 2), (8, 4), (16, 4)] {
            let mut word = vec![0; (data + parity) * SHARE_BYTES];
            let (original, parities) = word.split_at_mut(data * SHARE_BYTES);
            random.fill(original);
            for (row, share) in parities.chunks_mut(SHARE_BYTES).enumerate() {
                encode(original.chunks(SHARE_BYTES), row, share);
            }

            let decode_from = |subset: u32| {
                let shares = word.chunks(SHARE_BYTES).enumerate();
                let shares = shares.map(|(at, share)| (subset >> at & 1 == 1).then_some(share));
                decode(data, &shares.collect::<Vec<_>>())
            };
            for subset in (0u32..1 << (data + parity)).filter(|s| s.count_ones() == data as u32) {
                assert_eq!(decode_from(subset).unwrap(), word[..data * SHARE_BYTES]);
                assert_eq!(decode_from(subset & (subset - 1)), None);
                subsets += 1;
            }
        }
        assert_eq!(subsets, 20 + 924 + 15 + 45 + 495 + 4845);
    }

    #[test]
    fn a_singular_matrix_is_noticed() {
        assert_eq!(inverse(&[1, 1], &[2, 3]), None);
    }
}
