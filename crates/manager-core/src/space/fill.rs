//! The measure of how full a disk is.

/// A fill in thousandths. It passes 1000 for a server that lacks the room for all that it should
/// hold.
pub(crate) type Permille = u64;

pub(crate) const FULL: Permille = 1000;

/// Both figures may be a liar's, so neither a capacity of 0 nor any size overflows.
pub(super) fn fill(bytes: u64, capacity_bytes: u64) -> Permille {
    let permille = u128::from(bytes) * u128::from(FULL) / u128::from(capacity_bytes.max(1));
    permille.try_into().unwrap_or(Permille::MAX)
}
