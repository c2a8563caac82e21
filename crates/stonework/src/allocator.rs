//! mimalloc, behind a few freed blocks of each size that every thread keeps for itself.
//!
//! **Problem.** mimalloc hands a freed block out again only once the rest of its page is used up. A loop that
//! allocates twenty blocks for each request thus walks through megabytes, and misses the cache on every one.
//!
//! **Rule.** A thread takes the block that it has freed last. Each of its [`CLASSES`] keeps at most
//! [`MAX_KEPT_BYTES`], and gives them back when the thread ends.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, null_mut};

use mimalloc::MiMalloc;

pub static OFF: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);

/// Every block of a class has this alignment, and sizes up to [`FINE_BYTES`] are rounded to it.
const ALIGNMENT: usize = 16;
const FINE_BYTES: usize = 128;
/// Above that, each doubling has four classes, as in mimalloc itself.
const MAX_BYTES: usize = 16 << 10;
const CLASSES: usize = FINE_BYTES / ALIGNMENT + 4 * (MAX_BYTES / FINE_BYTES).ilog2() as usize;

const MAX_KEPT_BYTES: usize = 32 << 10;

pub(crate) struct Allocator;

/// The sizes that are rounded to the same block.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        if layout.size() > MAX_BYTES || layout.align() > ALIGNMENT {
            return None;
        }
        let last = layout.size().saturating_sub(1);
        let step_bits = (last | (FINE_BYTES / 2)).ilog2() - 2;
        Some(Self {
            index: 4 * (step_bits - ALIGNMENT.ilog2()) as usize + (last >> step_bits),
            bytes: ((last >> step_bits) + 1) << step_bits,
        })
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes, ALIGNMENT).expect("it is small")
    }
}

/// The freed blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

impl Stack {
    #[inline]
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|it| !it.is_null())?;
        // SAFETY: the stack owns the block, and `push` has written an address at its start.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.update(|bytes| bytes - class.bytes);
        Some(block)
    }

    /// Says whether it has taken the block, which must be a freed one of this class.
    #[inline]
    unsafe fn push(&self, class: Class, block: *mut u8) -> bool {
        let has_room = self.bytes.get() + class.bytes <= MAX_KEPT_BYTES
            && !OFF.load(std::sync::atomic::Ordering::Relaxed);
        if has_room {
            // SAFETY: nobody else uses the block, and the smallest is long and aligned enough for an address.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.bytes.update(|bytes| bytes + class.bytes);
        }
        has_room
    }
}

struct Stacks([Stack; CLASSES]);

impl Drop for Stacks {
    fn drop(&mut self) {
        let mut bytes = 1;
        while let Some(class) = Layout::array::<u8>(bytes).ok().and_then(Class::of) {
            while let Some(block) = self.0[class.index].pop(class) {
                // SAFETY: mimalloc has made every block of a class with that class's layout.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
            bytes = class.bytes + 1;
        }
    }
}

thread_local! {
    static FREED: Stacks = const {
        Stacks([const { Stack { top: Cell::new(null_mut()), bytes: Cell::new(0) } }; CLASSES])
    };
}

// SAFETY: every block comes from mimalloc, with its class's layout if it has a class, and goes back with the same.
// A block on a stack has been freed, and is handed out once. A thread whose stacks are gone uses mimalloc alone.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let pop = |class: Class| FREED.try_with(|it| it.0[class.index].pop(class)).ok()?;
        // SAFETY: neither layout is empty.
        let fresh = || unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) };
        class.and_then(pop).unwrap_or_else(fresh)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        // SAFETY: the caller has given the block up, and it was made for this layout.
        unsafe {
            let push = |class: Class| FREED.try_with(|it| it.0[class.index].push(class, block));
            if class.map(push) != Some(Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, Class::layout));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty, and only a block that exists is written, for its length.
        unsafe {
            // mimalloc leaves fresh pages untouched.
            if Class::of(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises a block of this layout, and a size that is valid with its alignment. The two
        // blocks of a move are distinct, and both have the bytes that are copied.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(bytes, layout.align());
            match (Class::of(layout), Class::of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, bytes),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, layout.size().min(bytes));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_classes_follow_each_other_and_hold_their_sizes() {
        let mut last = Class::of(Layout::new::<u8>()).unwrap();
        assert_eq!((last.index, last.bytes), (0, ALIGNMENT));
        for bytes in 2..=MAX_BYTES {
            let class = Class::of(Layout::array::<u8>(bytes).unwrap()).unwrap();
            assert_eq!(class.index, last.index + usize::from(bytes > last.bytes));
            assert!(class.index > last.index || class == last);
            assert!((bytes..=bytes + ALIGNMENT.max(bytes / 4)).contains(&class.bytes));
            last = class;
        }
        assert_eq!(last.index, CLASSES - 1);
    }

    /// This program's vectors use the allocator.
    #[test]
    fn blocks_keep_their_bytes_through_every_class_and_across_threads() {
        let make = |round: usize| {
            let sizes = (1..2 * MAX_BYTES).step_by(97 + round);
            Vec::from_iter(sizes.map(|bytes| {
                let mut block = vec![0u8; bytes];
                assert!(block.iter().all(|&it| it == 0));
                block.fill(bytes as u8);
                block.resize(bytes * 3 / 2, bytes as u8);
                block.truncate(bytes.div_ceil(3));
                block.shrink_to_fit();
                (bytes, block)
            }))
        };
        for round in 0..8 {
            let theirs = std::thread::spawn(move || make(round)).join().unwrap();
            for (bytes, block) in make(round).into_iter().chain(theirs) {
                assert_eq!(block, vec![bytes as u8; bytes.div_ceil(3)]);
            }
        }
    }
}
