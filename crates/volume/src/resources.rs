//! What the volumes of one thread share.

use std::rc::Rc;

use stonework_catalog::NodeCache;
use stonework_index::PageCache;
use stonework_segment::{ImageCache, Peers};
use stonework_task::{Context, Window};

use crate::holder::budget::Budget;

/// The least and the most room for the answers to reads. A volume can take half of it.
const MIN_ANSWER_BYTES: usize = 16 << 20;
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// What all the volumes of one thread share: caches, and a budget for unpacked writes. Cheap to clone.
#[derive(Clone)]
pub struct Resources {
    pub(crate) context: Context,
    pub(crate) peers: Peers,
    pub(crate) pages: PageCache,
    pub(crate) nodes: NodeCache,
    pub(crate) answers: Window,
    pub(crate) budget: Rc<Budget>,
    pub(crate) images: Option<ImageCache>,
}

impl Resources {
    /// The volumes take at most about this much memory, beside the requests in flight.
    pub fn new(context: &Context, memory_bytes: usize) -> Self {
        // Two sixteenths are left for the parity of the packs in flight.
        let sixteenth = memory_bytes / 16;
        Self {
            context: context.clone(),
            peers: Peers::new(context),
            pages: PageCache::new(5 * sixteenth),
            nodes: NodeCache::new(sixteenth),
            answers: Window::new((memory_bytes / 2).clamp(MIN_ANSWER_BYTES, MAX_ANSWER_BYTES)),
            budget: Budget::new(8 * sixteenth),
            images: None,
        }
    }

    /// Has the clones share what they inherit, through a cache that other threads may use too.
    pub fn with_images(self, images: ImageCache) -> Self {
        let images = Some(images);
        Self { images, ..self }
    }
}
