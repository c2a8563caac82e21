//! Buffers for pieces and blocks on their way, used again while they are still in the processor's cache.
//!
//! The allocator goes round all of its memory of one size before it repeats itself. On a server that includes every gap
//! between the cached pieces.

use std::cell::RefCell;

use bytes::Bytes;

/// Capacities are powers of two up to this one. Larger buffers would not stay in the cache anyway.
const LARGEST_POWER: usize = 16;
const KEPT_BYTES_OF_A_SIZE: usize = 256 << 10;
const SMALLEST_BYTES: usize = 2 << 10;

thread_local! {
    /// Empty buffers, by size. The last was used last.
    static KEPT: RefCell<[Vec<Vec<u8>>; LARGEST_POWER + 1]> = RefCell::default();
}

fn is_kept(capacity: usize) -> bool {
    capacity.is_power_of_two() && (SMALLEST_BYTES..=1 << LARGEST_POWER).contains(&capacity)
}

/// An empty buffer with room for `bytes`.
pub(crate) fn buffer(bytes: usize) -> Vec<u8> {
    let capacity = bytes.next_power_of_two();
    if !is_kept(capacity) {
        return Vec::with_capacity(bytes);
    }
    KEPT.with_borrow_mut(|kept| kept[capacity.ilog2() as usize].pop()).unwrap_or_else(|| Vec::with_capacity(capacity))
}

/// The buffer goes back to the thread that drops the last of these bytes.
pub(crate) fn share(buffer: Vec<u8>) -> Bytes {
    if is_kept(buffer.capacity()) { Bytes::from_owner(Lent(buffer)) } else { buffer.into() }
}

struct Lent(Vec<u8>);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let mut buffer = std::mem::take(&mut self.0);
        buffer.clear();
        // It fails only while the thread ends.
        let _ = KEPT.try_with(|kept| {
            let alike = &mut kept.borrow_mut()[buffer.capacity().ilog2() as usize];
            if alike.len() * buffer.capacity() < KEPT_BYTES_OF_A_SIZE {
                alike.push(buffer);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_comes_back_empty_and_only_once_nothing_points_into_it() {
        let mut first = buffer(3000);
        first.extend_from_slice(b"piece");
        let (address, part) = (first.as_ptr(), share(first).slice(1..));
        let other = buffer(3000);
        assert_ne!(other.as_ptr(), address);
        drop(part);
        let again = buffer(4096);
        assert!(again.as_ptr() == address && again.is_empty());
    }

    #[test]
    fn a_thread_keeps_only_so_many() {
        drop((0..1000).map(|_| share(buffer(4096))).collect::<Vec<_>>());
        let kept_bytes: usize = KEPT.with_borrow(|kept| kept.iter().flatten().map(Vec::capacity).sum());
        assert_eq!(kept_bytes, KEPT_BYTES_OF_A_SIZE);
    }
}
