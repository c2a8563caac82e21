//! The fuzz target for pages and roots, which a lying holder may have filled with anything.

use stonework_map::{Generation, Mark, SegmentId, View};

use crate::page::{Child, Page, span};
use crate::root::Root;

/// Parses the bytes as a root and as a page of each level, and panics if a result passes its bounds.
pub fn run(bytes: &[u8]) {
    let mark = Mark {
        generation: Generation(1 << 20),
        number: 1 << 20,
    };
    let own = SegmentId {
        mark,
        ..SegmentId::default()
    };
    let view = View {
        mark,
        root: bytes.to_vec(),
        size_bytes: 1 << 20,
        ..View::default()
    };
    assert!(Root::of(own.volume, &view).blocks <= 256);

    for level in 0..3 {
        if let Some(page) = Page::parse(bytes.into(), own, level) {
            assert!(
                page.extents(0, 0..u64::MAX)
                    .all(|extent| extent.end <= span(level))
            );
            let is_below = |child: Child| child.site().is_none_or(|site| site.level < level);
            assert!(page.children(0..u64::MAX).all(|(_, child)| is_below(child)));
        }
    }
}
