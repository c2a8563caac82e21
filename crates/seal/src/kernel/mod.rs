//! The three loops over a fragment's symbols, each in a portable form and in vector forms that give
//! the same bytes.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use arrayvec::ArrayVec;

use crate::erasure::{MAX_DATA, MAX_PARITY};
use crate::field::{self, Symbol};

/// A fragment times x^(-exponent). The exponent is below 64.
#[derive(Clone, Copy)]
pub(crate) struct Term<'a> {
    pub bytes: &'a [u8],
    pub exponent: u32,
}

/// A square matrix in the top left corner, whose entries multiply by `field::dot`.
pub(crate) type Matrix = [[Symbol; MAX_PARITY]; MAX_PARITY];

pub(crate) type Fingerprints = ArrayVec<Symbol, MAX_DATA>;

/// The vector forms take fragments that are a multiple of this long.
const STRIDE_LEN: usize = 256;

/// The loops of the code also take any multiple of this, as the fragment of an entry is.
pub(crate) const SHORT_STRIDE_LEN: usize = 64;

/// One form of the loops. Only [`Kernel::available`] hands them out, so the processor can run it.
pub(crate) struct Kernel {
    combine: unsafe fn(&[Term], &mut [u8]),
    multiply: unsafe fn(&Matrix, &mut [&mut [u8]]),
    fingerprints: unsafe fn(Symbol, &[&[u8]]) -> Fingerprints,
}

impl Kernel {
    /// The quickest form that this processor has.
    pub fn best() -> &'static Self {
        static BEST: LazyLock<&Kernel> =
            LazyLock::new(|| Kernel::available().next().unwrap_or(&portable::KERNEL));
        &BEST
    }

    /// The vector forms that this processor has, quickest first.
    fn available() -> impl Iterator<Item = &'static Self> {
        #[cfg(target_arch = "x86_64")]
        return x86::available();
        #[cfg(not(target_arch = "x86_64"))]
        return std::iter::empty();
    }

    fn for_len(&self, len: usize, stride_len: usize) -> &Self {
        if len > 0 && len.is_multiple_of(stride_len) {
            self
        } else {
            &portable::KERNEL
        }
    }

    /// Writes the sum of the terms.
    pub fn combine(&self, terms: &[Term], sum: &mut [u8]) {
        assert!(terms.iter().all(|term| term.bytes.len() == sum.len()));
        // SAFETY: the processor has this kernel's features, and the lengths are equal and suit it.
        unsafe { (self.for_len(sum.len(), SHORT_STRIDE_LEN).combine)(terms, sum) }
    }

    /// Replaces the column of one to six `fragments` with its product with `matrix`.
    pub fn multiply(&self, matrix: &Matrix, fragments: &mut [&mut [u8]]) {
        let len = fragments[0].len();
        assert!(fragments.iter().all(|fragment| fragment.len() == len));
        // SAFETY: as in `combine`.
        unsafe { (self.for_len(len, SHORT_STRIDE_LEN).multiply)(matrix, fragments) }
    }

    /// POLYVAL at `point` of each of one to m fragments.
    pub fn fingerprints(&self, point: Symbol, fragments: &[&[u8]]) -> Fingerprints {
        let len = fragments[0].len();
        assert!(fragments.iter().all(|fragment| fragment.len() == len));

        let body_len = len - len % STRIDE_LEN;
        let bodies: ArrayVec<_, MAX_DATA> = fragments.iter().map(|all| &all[..body_len]).collect();
        // SAFETY: as in `combine`.
        let mut sums = unsafe { (self.for_len(body_len, STRIDE_LEN).fingerprints)(point, &bodies) };
        if body_len < len {
            for (sum, fragment) in sums.iter_mut().zip(fragments) {
                *sum = field::resume_polyval(point, *sum, &fragment[body_len..]);
            }
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_vector_kernel_gives_the_portable_bytes() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for kernel in Kernel::available() {
            for (len, count) in [
                (256, 1),
                (256, 16),
                (512, 2),
                (768, 3),
                (1024, 4),
                (16384, 5),
                (48, 4),
                (64, 16),
                (320, 3),
                (1408, 6),
            ] {
                for misalignment in 0..8 {
                    let mut bytes = vec![0xff; misalignment + len * count];
                    if misalignment > 0 {
                        random.fill(&mut bytes[..]);
                    }
                    assert_same(kernel, &bytes[misalignment..], len, &mut random);
                }
            }
        }
    }

    fn assert_same(kernel: &Kernel, bytes: &[u8], len: usize, random: &mut ChaCha8Rng) {
        let fragments: Vec<&[u8]> = bytes.chunks(len).collect();
        let terms: Vec<_> = fragments
            .iter()
            .map(|bytes| Term {
                bytes,
                exponent: random.random_range(0..64),
            })
            .collect();
        let (point, matrix): (Symbol, Matrix) = random.random();
        let run = |kernel: &Kernel| {
            let mut sum = vec![1; len];
            kernel.combine(&terms, &mut sum);
            let mut product = bytes.to_vec();
            kernel.multiply(
                &matrix,
                &mut product.chunks_mut(len).take(MAX_PARITY).collect::<Vec<_>>(),
            );
            let fingerprints = kernel.fingerprints(point, &fragments);
            assert_eq!(fingerprints[0], field::polyval(point, fragments[0]));
            (sum, product, fingerprints)
        };
        assert!(
            run(kernel) == run(&portable::KERNEL),
            "{} fragments of {len} bytes",
            fragments.len()
        );
    }
}
