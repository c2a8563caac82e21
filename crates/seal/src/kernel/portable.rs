//! The loops as their definitions read, for any processor and any whole number of symbols.

use arrayvec::ArrayVec;

use super::{Fingerprints, Kernel, Matrix, Term};
use crate::{
    erasure::MAX_PARITY,
    field::{self, SYMBOL_LEN, Symbol},
};

pub(super) static KERNEL: Kernel = Kernel {
    combine,
    multiply,
    fingerprints,
};

fn combine(terms: &[Term], sum: &mut [u8]) {
    sum.fill(0);
    for term in terms {
        for (sum, symbol) in sum
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(field::symbols(term.bytes))
        {
            *sum = (Symbol::from_le_bytes(*sum) ^ field::shift_down(symbol, term.exponent))
                .to_le_bytes();
        }
    }
}

fn multiply(matrix: &Matrix, fragments: &mut [&mut [u8]]) {
    for index in 0..fragments[0].len() / SYMBOL_LEN {
        let column: ArrayVec<Symbol, MAX_PARITY> = fragments
            .iter()
            .map(|fragment| Symbol::from_le_bytes(fragment.as_chunks().0[index]))
            .collect();
        for (fragment, row) in fragments.iter_mut().zip(matrix) {
            let sum = row
                .iter()
                .zip(&column)
                .fold(0, |sum, (&entry, &symbol)| sum ^ field::dot(entry, symbol));
            fragment.as_chunks_mut().0[index] = sum.to_le_bytes();
        }
    }
}

fn fingerprints(point: Symbol, fragments: &[&[u8]]) -> Fingerprints {
    fragments
        .iter()
        .map(|fragment| field::polyval(point, fragment))
        .collect()
}
