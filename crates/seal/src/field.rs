//! POLYVAL's field (RFC 8452): GF(2^128) modulo x^128 + x^127 + x^126 + x^121 + 1, little-endian.
//!
//! The code and the fingerprint share it, which is what makes the fingerprint of a parity fragment
//! the parity of the fingerprints.

use polyval::{Polyval, universal_hash::UniversalHash};

/// An element of the field. Bit k is the coefficient of x^k.
pub(crate) type Symbol = u128;

pub(crate) const SYMBOL_LEN: usize = 16;

/// x^128, the identity of [`dot`].
pub(crate) const DOT_IDENTITY: Symbol = 0xc2 << 120 | 1;

/// Reads the symbols of `bytes`.
pub(crate) fn symbols(bytes: &[u8]) -> impl ExactSizeIterator<Item = Symbol> {
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|chunk| Symbol::from_le_bytes(*chunk))
}

/// `value · x^(-exponent)`, for an exponent below 64.
///
/// The modulus is 1 below x^121, so adding `low · modulus` clears the low bits and leaves a plain
/// shift.
#[inline]
pub(crate) fn shift_down(value: Symbol, exponent: u32) -> Symbol {
    let low = value << 1 << (127 - exponent);
    value >> exponent ^ low ^ low >> 1 ^ low >> 2 ^ low >> 7
}

/// The power of 1/x by which data fragment `column` enters parity fragment `row`.
pub(crate) fn exponent(row: usize, column: usize) -> u32 {
    (row * column) as u32
}

/// POLYVAL of `bytes`, a whole number of symbols.
pub(crate) fn polyval(point: Symbol, bytes: &[u8]) -> Symbol {
    let mut state = Polyval::new_with_init_block(&point.to_le_bytes().into(), 0);
    state.update_padded(bytes);
    Symbol::from_le_bytes(state.finalize().into())
}

/// POLYVAL of some bytes whose POLYVAL is `so_far`, followed by the symbols of `rest`.
pub(crate) fn resume_polyval(point: Symbol, so_far: Symbol, rest: &[u8]) -> Symbol {
    let (first, rest) = rest.split_first_chunk().expect("the rest has a symbol");
    let mut state = Polyval::new_with_init_block(&point.to_le_bytes().into(), 0);
    state.update_padded(&(so_far ^ Symbol::from_le_bytes(*first)).to_le_bytes());
    state.update_padded(rest);
    Symbol::from_le_bytes(state.finalize().into())
}

/// `left · right · x^(-128)`, POLYVAL's product. With one factor scaled by [`DOT_IDENTITY`] it is
/// the plain product.
pub(crate) fn dot(left: Symbol, right: Symbol) -> Symbol {
    polyval(left, &right.to_le_bytes())
}

/// The inverse under [`dot`] of a value that is not zero: its power 2^128 - 2.
pub(crate) fn invert(value: Symbol) -> Symbol {
    let mut square = value;
    let mut product = DOT_IDENTITY;
    for _ in 1..128 {
        square = dot(square, square);
        product = dot(product, square);
    }
    product
}
