//! The metadata contexts, which are the kinds of block status that a client can ask for.
//!
//! Every export has `base:allocation`, and some have dirty bitmaps. A connection can select one bitmap.

use crate::DirtyBitmap;
use crate::wire::{BASE_ALLOCATION, DIRTY_BITMAP};

pub(crate) const ALLOCATION_CONTEXT_ID: u32 = 1;
pub(crate) const BITMAP_CONTEXT_ID: u32 = 2;

/// A server may leave any query unanswered, so a client cannot have more than these kept.
const MAX_BITMAP_QUERIES: usize = 16;

/// The contexts that a client has selected.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Contexts {
    pub allocation: bool,
    /// A [`DirtyBitmap::id`].
    pub bitmap: Option<u64>,
}

/// What one option asks for.
pub(crate) struct Queries {
    is_listing: bool,
    allocation: bool,
    all_bitmaps: bool,
    bitmaps: Vec<Vec<u8>>,
}

impl Queries {
    /// A list without queries asks for all contexts.
    pub fn new(is_listing: bool, count: u32) -> Self {
        let all = is_listing && count == 0;
        Self {
            is_listing,
            allocation: all,
            all_bitmaps: all,
            bitmaps: Vec::new(),
        }
    }

    pub fn add(&mut self, query: &[u8]) {
        self.allocation |= query == BASE_ALLOCATION || self.is_listing && query == b"base:";
        self.all_bitmaps |= self.is_listing && (query == b"qemu:" || query == DIRTY_BITMAP);
        if self.bitmaps.len() < MAX_BITMAP_QUERIES {
            self.bitmaps
                .extend(query.strip_prefix(DIRTY_BITMAP).map(Vec::from));
        }
    }

    pub fn depend_on_export(&self) -> bool {
        self.all_bitmaps || !self.bitmaps.is_empty()
    }

    /// Gives `reply` the id and the name of each context that matches.
    pub fn answer(&self, bitmaps: &[DirtyBitmap], mut reply: impl FnMut(u32, &[u8])) -> Contexts {
        let mut reply = |id, name: &[u8]| reply(if self.is_listing { 0 } else { id }, name);
        let mut contexts = Contexts {
            allocation: self.allocation,
            bitmap: None,
        };
        if self.allocation {
            reply(ALLOCATION_CONTEXT_ID, BASE_ALLOCATION);
        }
        for DirtyBitmap { name, id } in bitmaps {
            let is_asked = self.all_bitmaps || self.bitmaps.iter().any(|it| it == name.as_bytes());
            if is_asked && (self.is_listing || contexts.bitmap.is_none()) {
                contexts.bitmap = Some(*id);
                reply(BITMAP_CONTEXT_ID, &[DIRTY_BITMAP, name.as_bytes()].concat());
            }
        }
        contexts
    }
}
