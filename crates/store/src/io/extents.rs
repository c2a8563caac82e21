//! Asking Linux which ranges of a file have space.
//!
//! `SEEK_DATA` cannot tell, since it counts space that was allocated and never written as a hole.

use std::fs::File;
use std::io;
use std::ops::Range;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

const EXTENTS_PER_CALL: usize = 256;
const FS_IOC_FIEMAP: Opcode = opcode::read_write::<Head>(b'f', 11);

/// The kernel's `struct fiemap`.
#[repr(C)]
#[derive(Default)]
struct Head {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extents: u32,
    extent_count: u32,
    reserved: u32,
}

/// The kernel's `struct fiemap_extent`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    flags_and_reserved: [u64; 4],
}

#[repr(C)]
struct Request {
    head: Head,
    extents: [Extent; EXTENTS_PER_CALL],
}

/// The longest ranges that have space and overlap this one, in order.
pub(super) fn allocated(file: &File, mut within: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let mut found: Vec<Range<u64>> = Vec::new();
    while !within.is_empty() {
        let mut request = Request {
            head: Head {
                start: within.start,
                length: within.end - within.start,
                extent_count: EXTENTS_PER_CALL as u32,
                ..Head::default()
            },
            extents: [Extent::default(); EXTENTS_PER_CALL],
        };
        // SAFETY: The request has the layout that this call expects, and room for `extent_count` extents.
        unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut request))? };

        let extents = &request.extents[..request.head.mapped_extents as usize];
        for extent in extents {
            within.start = extent.logical + extent.length;
            match found.last_mut() {
                Some(last) if last.end == extent.logical => last.end = within.start,
                _ => found.push(extent.logical..within.start),
            }
        }
        if extents.len() < EXTENTS_PER_CALL {
            break;
        }
    }
    Ok(found)
}
