//! The loops on x86-64, written once over a vector of one, two or four symbols.
//!
//! Everything here but `available` needs the processor features of its vector type, and is inlined
//! into the entry points that `kernel!` makes, which enable them. Fragments must have one length, a
//! multiple of the stride.

use std::{arch::x86_64::*, array, mem::transmute};

use super::{Fingerprints, Kernel, Matrix, SHORT_STRIDE_LEN, STRIDE_LEN, Term};
use crate::field::{SYMBOL_LEN, Symbol};

pub(super) fn available() -> impl Iterator<Item = &'static Kernel> {
    let narrow = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("pclmulqdq");
    let middle = narrow && is_x86_feature_detected!("vpclmulqdq");
    let wide = middle && is_x86_feature_detected!("avx512f");
    [
        (wide, &AVX512),
        (middle, &AVX2_VPCLMUL),
        (narrow, &AVX2_PCLMUL),
    ]
    .into_iter()
    .filter_map(|(present, kernel)| present.then_some(kernel))
}

macro_rules! kernel {
    ($name:ident, $vector:ty, $features:literal) => {
        static $name: Kernel = {
            #[target_feature(enable = $features)]
            unsafe fn combine_entry(terms: &[Term], sum: &mut [u8]) {
                // SAFETY: the features are enabled, and `Kernel` has checked the lengths.
                unsafe {
                    match sum.len().is_multiple_of(STRIDE_LEN) {
                        true => combine::<$vector, UNROLL>(terms, sum),
                        false => combine::<$vector, { SHORT_STRIDE_LEN / size_of::<$vector>() }>(
                            terms, sum,
                        ),
                    }
                }
            }
            #[target_feature(enable = $features)]
            unsafe fn multiply_entry(matrix: &Matrix, fragments: &mut [&mut [u8]]) {
                // SAFETY: as above.
                unsafe {
                    match fragments.len() {
                        1 => multiply::<$vector, 1>(matrix, fragments),
                        2 => multiply::<$vector, 2>(matrix, fragments),
                        3 => multiply::<$vector, 3>(matrix, fragments),
                        4 => multiply::<$vector, 4>(matrix, fragments),
                        5 => multiply::<$vector, 5>(matrix, fragments),
                        _ => multiply::<$vector, 6>(matrix, fragments),
                    }
                }
            }
            #[target_feature(enable = $features)]
            unsafe fn fingerprints_entry(point: Symbol, fragments: &[&[u8]]) -> Fingerprints {
                // SAFETY: as above.
                unsafe { fingerprints::<$vector>(point, fragments) }
            }
            Kernel {
                combine: combine_entry,
                multiply: multiply_entry,
                fingerprints: fingerprints_entry,
            }
        };
    };
}

kernel!(AVX512, __m512i, "avx2,pclmulqdq,vpclmulqdq,avx512f");
kernel!(AVX2_VPCLMUL, __m256i, "avx2,pclmulqdq,vpclmulqdq");
kernel!(AVX2_PCLMUL, __m128i, "avx2,pclmulqdq");

/// The vectors that one iteration of a loop takes.
const UNROLL: usize = 4;

/// Symbols side by side. Each has a low and a high half of 64 bits.
trait Vector: Copy {
    const LEN: usize = size_of::<Self>();
    const SYMBOLS: usize = Self::LEN / SYMBOL_LEN;

    unsafe fn splat(symbol: Symbol) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn swap_halves(self) -> Self;
    /// Shifts each half by the count in the same half of `counts`. A count of 64 gives zero.
    unsafe fn shift_halves_left(self, counts: Self) -> Self;
    unsafe fn shift_halves_right(self, counts: Self) -> Self;
    /// The carry-less product of one half of each symbol: bit 0 of `HALVES` picks this one's, and
    /// bit 4 the other's.
    unsafe fn multiply_halves<const HALVES: i32>(self, other: Self) -> Self;
}

macro_rules! vector {
    (
        $vector:ty, $splat:path,
        $xor:ident, $shuffle:ident, $left:ident, $right:ident, $multiply:ident
    ) => {
        impl Vector for $vector {
            #[inline(always)]
            unsafe fn splat(symbol: Symbol) -> Self {
                // SAFETY: both are 16 plain bytes; and here, as below, the caller has the features.
                unsafe { $splat(transmute::<Symbol, __m128i>(symbol)) }
            }
            #[inline(always)]
            unsafe fn xor(self, other: Self) -> Self {
                // SAFETY: see `splat`.
                unsafe { $xor(self, other) }
            }
            #[inline(always)]
            unsafe fn swap_halves(self) -> Self {
                // SAFETY: see `splat`.
                unsafe { $shuffle::<0x4e>(self) }
            }
            #[inline(always)]
            unsafe fn shift_halves_left(self, counts: Self) -> Self {
                // SAFETY: see `splat`.
                unsafe { $left(self, counts) }
            }
            #[inline(always)]
            unsafe fn shift_halves_right(self, counts: Self) -> Self {
                // SAFETY: see `splat`.
                unsafe { $right(self, counts) }
            }
            #[inline(always)]
            unsafe fn multiply_halves<const HALVES: i32>(self, other: Self) -> Self {
                // SAFETY: see `splat`.
                unsafe { $multiply::<HALVES>(self, other) }
            }
        }
    };
}

vector! { __m128i, std::convert::identity, _mm_xor_si128, _mm_shuffle_epi32,
_mm_sllv_epi64, _mm_srlv_epi64, _mm_clmulepi64_si128 }
vector! { __m256i, _mm256_broadcastsi128_si256, _mm256_xor_si256, _mm256_shuffle_epi32,
_mm256_sllv_epi64, _mm256_srlv_epi64, _mm256_clmulepi64_epi128 }
vector! { __m512i, _mm512_broadcast_i32x4, _mm512_xor_si512, _mm512_shuffle_epi32,
_mm512_sllv_epi64, _mm512_srlv_epi64, _mm512_clmulepi64_epi128 }

/// `offset + V::LEN` must be within `bytes`.
#[inline(always)]
unsafe fn load<V: Vector>(bytes: &[u8], offset: usize) -> V {
    debug_assert!(offset + V::LEN <= bytes.len());
    // SAFETY: the caller keeps it in bounds, and any bytes are a vector.
    unsafe { bytes.as_ptr().add(offset).cast::<V>().read_unaligned() }
}

/// `offset + V::LEN` must be within `bytes`.
#[inline(always)]
unsafe fn store<V: Vector>(bytes: &mut [u8], offset: usize, vector: V) {
    debug_assert!(offset + V::LEN <= bytes.len());
    // SAFETY: the caller keeps it in bounds.
    unsafe {
        bytes
            .as_mut_ptr()
            .add(offset)
            .cast::<V>()
            .write_unaligned(vector)
    }
}

/// `value · x^(-64)`: adding the low half times the modulus clears that half.
#[inline(always)]
unsafe fn fold<V: Vector>(value: V) -> V {
    // SAFETY: the caller has the features.
    unsafe {
        value
            .swap_halves()
            .xor(value.multiply_halves::<0x00>(V::splat(0xc2 << 56)))
    }
}

/// A sum of products before reduction: `low + middle · x^64 + high · x^128`.
#[derive(Clone, Copy)]
struct Products<V> {
    low: V,
    middle: V,
    high: V,
}

impl<V: Vector> Products<V> {
    #[inline(always)]
    unsafe fn of(left: V, right: V) -> Self {
        // SAFETY: the caller has the features.
        unsafe {
            let middle = left
                .multiply_halves::<0x01>(right)
                .xor(left.multiply_halves::<0x10>(right));
            Self {
                low: left.multiply_halves::<0x00>(right),
                middle,
                high: left.multiply_halves::<0x11>(right),
            }
        }
    }

    #[inline(always)]
    unsafe fn plus(self, left: V, right: V) -> Self {
        // SAFETY: the caller has the features.
        unsafe {
            let more = Self::of(left, right);
            Self {
                low: self.low.xor(more.low),
                middle: self.middle.xor(more.middle),
                high: self.high.xor(more.high),
            }
        }
    }

    /// The sum times x^(-128), as `field::dot` gives it.
    #[inline(always)]
    unsafe fn reduce(self) -> V {
        // SAFETY: the caller has the features.
        unsafe { self.high.xor(fold(self.middle.xor(fold(self.low)))) }
    }
}

/// The bits that the shifts push out of each half are summed apart, and folded back once for all
/// the terms.
#[inline(always)]
unsafe fn combine<V: Vector, const VECTORS: usize>(terms: &[Term], sum: &mut [u8]) {
    const BOTH_HALVES: Symbol = 1 << 64 | 1;
    // SAFETY: the caller has the features, and every length is `sum`'s, a multiple of the step.
    unsafe {
        for offset in (0..sum.len()).step_by(VECTORS * V::LEN) {
            let mut kept = [V::splat(0); VECTORS];
            let mut shifted_out = kept;
            for term in terms {
                let right = V::splat(Symbol::from(term.exponent) * BOTH_HALVES);
                let left = V::splat(Symbol::from(64 - term.exponent) * BOTH_HALVES);
                for step in 0..VECTORS {
                    let value: V = load(term.bytes, offset + step * V::LEN);
                    kept[step] = kept[step].xor(value.shift_halves_right(right));
                    shifted_out[step] = shifted_out[step].xor(value.shift_halves_left(left));
                }
            }
            for step in 0..VECTORS {
                store(
                    sum,
                    offset + step * V::LEN,
                    kept[step].xor(fold(shifted_out[step])),
                );
            }
        }
    }
}

#[inline(always)]
unsafe fn multiply<V: Vector, const SIZE: usize>(matrix: &Matrix, fragments: &mut [&mut [u8]]) {
    let fragments = &mut fragments[..SIZE];
    // SAFETY: the caller has the features, and the fragments have one length, a multiple of the
    // step.
    unsafe {
        for offset in (0..fragments[0].len()).step_by(V::LEN) {
            let column: [V; SIZE] = array::from_fn(|index| load(fragments[index], offset));
            for (fragment, row) in fragments.iter_mut().zip(matrix) {
                let mut products = Products::of(column[0], V::splat(row[0]));
                for index in 1..SIZE {
                    products = products.plus(column[index], V::splat(row[index]));
                }
                store(fragment, offset, products.reduce());
            }
        }
    }
}

/// Horner's rule in `UNROLL` vectors at once, each symbol of which takes every
/// `UNROLL * SYMBOLS`-th of the fragment.
#[inline(always)]
unsafe fn fingerprints<V: Vector>(point: Symbol, fragments: &[&[u8]]) -> Fingerprints {
    let mut fingerprints = Fingerprints::new();
    // SAFETY: the caller has the features, and the fragments' length is a multiple of the step, and
    // not zero.
    unsafe {
        let (weights, leap) = powers::<V>(point);
        for fragment in fragments {
            let mut sums: [V; UNROLL] = array::from_fn(|step| load(fragment, step * V::LEN));
            for offset in (UNROLL * V::LEN..fragment.len()).step_by(UNROLL * V::LEN) {
                for (step, sum) in sums.iter_mut().enumerate() {
                    *sum = Products::of(*sum, leap)
                        .reduce()
                        .xor(load(fragment, offset + step * V::LEN));
                }
            }
            let mut products = Products::of(sums[0], weights[0]);
            for step in 1..UNROLL {
                products = products.plus(sums[step], weights[step]);
            }
            let mut symbols = [0; 4 * SYMBOL_LEN];
            store(&mut symbols, 0, products.reduce());
            fingerprints.push(crate::field::symbols(&symbols).fold(0, |sum, symbol| sum ^ symbol));
        }
    }
    fingerprints
}

/// The point's powers from `UNROLL * SYMBOLS` down to 1, and the highest of them in every symbol.
#[inline(always)]
unsafe fn powers<V: Vector>(point: Symbol) -> ([V; UNROLL], V) {
    // SAFETY: the caller has the features, which include the narrowest vector's. `lowest` is as
    // long as the widest.
    unsafe {
        let first = __m128i::splat(point);
        let second = Products::of(first, first).reduce();
        let lowest = [
            Products::of(second, second).reduce(),
            Products::of(second, first).reduce(),
            second,
            first,
        ];
        let lowest = &lowest[4 - V::SYMBOLS..];
        let ones = lowest.as_ptr().cast::<V>().read_unaligned();
        let once = V::splat(transmute::<__m128i, Symbol>(lowest[0]));
        let twice = Products::of(once, once).reduce();
        let twos = Products::of(ones, once).reduce();
        let weights = [
            Products::of(twos, twice).reduce(),
            Products::of(ones, twice).reduce(),
            twos,
            ones,
        ];
        (weights, Products::of(twice, twice).reduce())
    }
}
