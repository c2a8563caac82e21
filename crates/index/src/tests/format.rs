//! The bytes of pages and roots, which stay on the servers' disks.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{Generation, GroupId, Mark, SegmentId, View, VolumeId};

use crate::extent::{Extent, Value};
use crate::page::{
    Child, Link, MAX_CHILD_BYTES, MAX_EXTENT_BYTES, MAX_LEVEL, Page, Pointer, Site, span,
};
use crate::root::{Root, SincePin};

const SEGMENT: SegmentId = SegmentId {
    volume: VolumeId(9),
    group: GroupId(3),
    mark: Mark {
        generation: Generation(4),
        number: 300,
    },
    counter: 5,
};

const POINTER: Pointer = Pointer {
    segment: SEGMENT,
    site: Site {
        level: 0,
        offset: 4096,
        length: 17,
        tree_bytes: 18,
        growth_bytes: 19,
    },
};

const PAGE: &str = "0101 03 010200 000140 04068703 04ac0205 0708 \
                    03 000140 01018b 0304ac0205 008020111213 0001c6 008020111213";
const ROOT: &str = "01 8002 0a 0b 02 0304ac0205 008020111213";

fn bytes(hex: &str) -> Vec<u8> {
    hex::decode(hex.replace(' ', "")).unwrap()
}

fn view(root: Vec<u8>) -> View {
    View {
        mark: SEGMENT.mark,
        root,
        size_bytes: 1 << 20,
        ..View::default()
    }
}

#[test]
fn a_page_has_these_bytes() {
    let data = Value::Data {
        segment: SEGMENT,
        first: 7,
        commit: 8,
    };
    let base = 1 << 16;
    let extents = [(1..3, Value::Hole), (3..4, Value::Invalid), (8..14, data)];
    let extents = extents.map(|(run, value)| Extent::new(base + run.start..base + run.end, value));
    let children = [
        (0, Link::Stored(Child::Invalid)),
        (2, Link::Stored(Child::Page(POINTER))),
        (3, Link::Local(POINTER.site)),
    ];
    assert_eq!(Page::encode(1, base, &extents, &children), bytes(PAGE));

    let page = Page::parse(bytes(PAGE).into(), SEGMENT, 1).unwrap();
    assert!(page.extents(base, base..2 * base).eq(extents));
    let expected = [Child::Invalid, Child::Page(POINTER), Child::Page(POINTER)];
    assert!(
        page.children(0..256)
            .eq([0, 2, 3].into_iter().zip(expected))
    );
}

#[test]
fn a_root_has_these_bytes() {
    let root = Root {
        blocks: 256,
        live_blocks: 10,
        churn_blocks: 11,
        top: Some(Child::Page(POINTER)),
        ..Root::default()
    };
    assert_eq!(root.encode(), bytes(ROOT));
    assert_eq!(Root::of(SEGMENT.volume, &view(bytes(ROOT))), root);

    let since_pin = Some(SincePin {
        commit: 7,
        live_blocks: 4,
        changed_blocks: 5,
    });
    let encoded = bytes(&format!("03 07 04 05 {ROOT}"));
    let root = Root { since_pin, ..root };
    assert_eq!(root.encode(), encoded);
    assert_eq!(Root::of(SEGMENT.volume, &view(encoded)), root);
}

#[test]
fn the_largest_values_stay_within_the_bounds() {
    let segment = SegmentId {
        volume: VolumeId(0),
        group: GroupId(u32::MAX),
        mark: Mark {
            generation: Generation(u64::MAX),
            number: u64::MAX,
        },
        counter: u32::MAX,
    };
    let data = Value::Data {
        segment,
        first: 512,
        commit: u64::MAX,
    };
    let site = Site {
        level: 0,
        offset: 1 << 21,
        length: 1 << 17,
        tree_bytes: u64::MAX,
        growth_bytes: u64::MAX,
    };
    let empty = Page::encode(1, 0, &[], &[]).len();

    let end = span(MAX_LEVEL);
    let extent = Extent::new(end - 512..end, data);
    assert!(Page::encode(MAX_LEVEL, 0, &[extent], &[]).len() - empty <= MAX_EXTENT_BYTES);
    let child = (255, Link::Stored(Child::Page(Pointer { segment, site })));
    assert!(Page::encode(1, 0, &[], &[child]).len() - empty <= MAX_CHILD_BYTES);
}

#[test]
fn damaged_bytes_are_refused_or_parse_to_something_within_the_page() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut accepted = 0;
    for _ in 0..200_000 {
        let [page, root] = [PAGE, ROOT].map(bytes).map(|mut bytes| {
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(0..bytes.len());
                match rng.random_range(0..4) {
                    0 => drop(bytes.remove(at)),
                    1 => drop(bytes.splice(at..at, vec![0xff; rng.random_range(1..10)])),
                    _ => bytes[at] = rng.random(),
                }
            }
            bytes
        });
        assert!(Root::of(SEGMENT.volume, &view(root)).blocks <= 256);
        if let Some(page) = Page::parse(page.into(), SEGMENT, 1) {
            assert!(page.extents(0, 0..u64::MAX).all(|e| e.end <= span(1)));
            let is_below = |child: Child| child.site().is_none_or(|site| site.level == 0);
            assert!((page.children(0..u64::MAX)).all(|(slot, c)| slot < 256 && is_below(c)));
            accepted += 1;
        }
    }
    assert!(accepted > 1000);
}
