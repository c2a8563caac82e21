//! The allocator, and a thread that touches the allocator's memory before the serving threads do.
//!
//! Huge pages save a server a tenth of its CPU time. But the first touch of a huge page stops a
//! thread while the kernel finds and zeroes the page, which takes 5 to 10 ms in a VM. The allocator
//! fills its arenas in order, so the pages that it will use next are known, and a background thread
//! faults them in ahead of time.

use std::ffi::{c_long, c_void};
use std::ops::Range;
use std::ptr::null_mut;
use std::time::Duration;

use libmimalloc_sys as mi;

use crate::allocator::Allocator;

/// The system's allocator hands large buffers back to the kernel at once, and faults them in again
/// for the next request.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Freed memory is kept for this long, which outlasts the usual pauses in a guest's load.
const KEEP_FREED_MEMORY_MS: c_long = 15_000;
/// The size of the second arena. It reserves only address space, and a process that outgrows it
/// carries on in further arenas, which are not touched ahead.
const ARENA_BYTES: usize = 8 << 30;
/// How far beyond the memory in use to touch. The allocator starts a range of 32 MiB for each of
/// four size classes, and this leaves one more range to spare.
const HEADROOM_BYTES: usize = 160 << 20;
/// A process that uses less than this has seen little load, and the headroom would more than double
/// its size, so nothing is touched ahead. Growing to this size costs at most 64 first touches.
const BUSY_BYTES: usize = 128 << 20;
/// Memory is touched in steps of this size, because the kernel locks the process's mappings during
/// each step.
const STEP_BYTES: usize = 4 << 20;
const GROWING_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_millis(400);

/// The addresses that the allocator takes its memory from, in the order in which it fills them.
struct Arenas {
    ranges: Vec<Range<usize>>,
    /// What the allocator counted as in use before anything was.
    base_bytes: usize,
}

pub(crate) fn keep_freed_memory() {
    // SAFETY: it takes two numbers, and no other thread is running yet.
    unsafe { mi::mi_option_set(mi::mi_option_purge_delay, KEEP_FREED_MEMORY_MS) };
}

/// Starts the thread that touches memory ahead. If that fails, the process is only slower.
pub(crate) fn keep_warm() {
    crate::allocator::OFF.store(
        std::env::var("X_COLD").is_ok(),
        std::sync::atomic::Ordering::Relaxed,
    );
    if std::env::var("X_SMALL").is_err() {
        map_code_hugely();
    }
    if let Some(arenas) = Arenas::find() {
        arenas.keep_warm();
    }
}

/// A request passes through code on hundreds of small pages, and each has left the TLB while its thread slept.
/// Huge ones belong to the file, so processes still share them. A kernel that cannot do this refuses.
fn map_code_hugely() {
    if let Some(code) = mapping_of(map_code_hugely as *const () as usize) {
        let start = std::ptr::without_provenance_mut::<c_void>(code.start);
        // SAFETY: this advice changes no byte, and no address or right of a mapping.
        unsafe { libc::madvise(start, code.len(), libc::MADV_COLLAPSE) };
    }
}

/// Finds the allocator's first arena, which is the mapping that a small allocation lies in.
fn first_arena() -> Option<Range<usize>> {
    mapping_of(vec![0u8].as_ptr().addr())
}

fn mapping_of(address: usize) -> Option<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let number = |text| usize::from_str_radix(text, 16).ok();
    let bounds = maps
        .lines()
        .filter_map(|line| line.split_once(' ')?.0.split_once('-'));
    bounds
        .filter_map(|(start, end)| Some(number(start)?..number(end)?))
        .find(|mapping| mapping.contains(&address))
}

/// Reserves the next arena in advance, since the allocator does not reveal the addresses of those
/// that it adds by itself. Returns `None` if the system refuses that much address space.
fn second_arena() -> Option<Range<usize>> {
    let mut id = null_mut();
    let mut length = 0;
    // SAFETY: the pointers are to variables of the right types, and `id` is used only if it was
    // set.
    let start = unsafe {
        (mi::mi_reserve_os_memory_ex(ARENA_BYTES, true, true, false, &mut id) == 0)
            .then(|| mi::mi_arena_area(id, &mut length))
    };
    start.map(|start| start.addr()..start.addr() + length)
}

fn used_bytes() -> usize {
    let mut bytes = 0;
    let none = null_mut();
    // SAFETY: it writes through the pointers that are not null.
    unsafe { mi::mi_process_info(none, none, none, none, none, &mut bytes, none, none) };
    bytes
}

impl Arenas {
    fn find() -> Option<Self> {
        let ranges = [Some(first_arena()?), second_arena()]
            .into_iter()
            .flatten()
            .collect();
        Some(Self {
            ranges,
            base_bytes: used_bytes(),
        })
    }

    fn keep_warm(self) {
        let _ = std::thread::Builder::new()
            .name("memory".into())
            .spawn(move || {
                let mut warmed_for = 0;
                let mut pause = GROWING_PAUSE;
                loop {
                    let used = used_bytes().saturating_sub(self.base_bytes);
                    if used >= BUSY_BYTES && used >= warmed_for + STEP_BYTES {
                        (warmed_for, pause) = (used, GROWING_PAUSE);
                        if !self.touch(used + HEADROOM_BYTES) {
                            return;
                        }
                    }
                    warmed_for = warmed_for.min(used);
                    std::thread::sleep(pause);
                    pause = MAX_PAUSE.min(pause + GROWING_PAUSE);
                }
            });
    }

    /// Faults in the first `bytes` of the arenas, which costs almost nothing for pages that are
    /// already present. Returns false if the kernel is too old for that, or is short of memory.
    fn touch(&self, bytes: usize) -> bool {
        let steps = |range: &Range<usize>| {
            (range.start..=range.end.saturating_sub(STEP_BYTES)).step_by(STEP_BYTES)
        };
        self.ranges
            .iter()
            .flat_map(steps)
            .take(bytes / STEP_BYTES)
            .all(|address| {
                let address = std::ptr::without_provenance_mut::<c_void>(address);
                // SAFETY: this advice changes no byte and no mapping, whatever lies at the address.
                unsafe { libc::madvise(address, STEP_BYTES, libc::MADV_POPULATE_WRITE) == 0 }
            })
    }
}
