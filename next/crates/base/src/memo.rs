//! Optional memoization of curve operations, for the simulator, which plays the same few nodes over
//! and over.
//!
//! A signature, its check or a key agreement costs more than a whole simulated write. All three are
//! pure functions, so remembering their results changes nothing but speed.

use std::cell::RefCell;
use std::collections::HashMap;

/// The cache is emptied when it holds this many results.
const MAX_RESULTS: usize = 1 << 16;

thread_local! {
    static RESULTS: RefCell<Option<HashMap<blake3::Hash, Vec<u8>>>> = const { RefCell::new(None) };
}

/// Makes this thread remember its signatures, checks and key agreements. It is for simulations: a
/// node has no use for it, and should not keep shared secrets longer than it must.
pub fn remember_curve_operations() {
    RESULTS.with_borrow_mut(|results| _ = results.get_or_insert_default());
}

/// The result of `operation`, which depends on nothing but `inputs`. Only the last input may vary
/// in length.
pub(crate) fn memoize<const N: usize>(
    inputs: &[&[u8]],
    operation: impl FnOnce() -> [u8; N],
) -> [u8; N] {
    RESULTS.with_borrow_mut(|results| {
        let Some(results) = results else {
            return operation();
        };
        if results.len() >= MAX_RESULTS {
            results.clear();
        }
        let result = results
            .entry(blake3::hash(&inputs.concat()))
            .or_insert_with(|| operation().to_vec());
        std::array::from_fn(|index| result[index])
    })
}
