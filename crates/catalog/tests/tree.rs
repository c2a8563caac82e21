//! The tree against a plain map, and the cost of its operations.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::FutureExt;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_catalog::{Diff, Node, NodeCache, NodeStore, Nodes, NotApplied, apply, find, lines};
use stonework_map::{
    CatalogChange, CatalogRoot, Code, Digest, GroupId, Line, Mark, Parts, SegmentId, Shape,
};
use stonework_task::Unavailable;

type Model = BTreeMap<SegmentId, Line>;

/// Keeps nodes as bytes, and counts the traffic.
#[derive(Default)]
struct Shelf {
    nodes: RefCell<BTreeMap<Digest, Vec<u8>>>,
    loads: Cell<usize>,
    saves: Cell<usize>,
}

impl Nodes for Shelf {
    async fn load(&self, name: Digest) -> Result<Rc<Node>, Unavailable> {
        self.loads.update(|loads| loads + 1);
        let node = Node::check(name, &self.nodes.borrow()[&name]);
        Ok(Rc::new(node.expect("a saved node is well formed")))
    }
}

impl NodeStore for Shelf {
    async fn save(&self, node: Node) -> Digest {
        self.saves.update(|saves| saves + 1);
        let (bytes, mut nodes) = (node.encode(), self.nodes.borrow_mut());
        assert!(node.links().all(|link| nodes.contains_key(&link.node)));
        let name = Node::name_of(&bytes);
        nodes.insert(name, bytes);
        name
    }
}

impl Shelf {
    fn apply(&self, base: CatalogRoot, change: &CatalogChange) -> CatalogRoot {
        now(apply(self, base, change)).unwrap()
    }

    fn contents(&self, root: CatalogRoot) -> Vec<Line> {
        let mut all: Vec<Line> = Vec::new();
        loop {
            let page = now(lines(self, root, all.last().map(|line| line.segment))).unwrap();
            if page.is_empty() {
                return all;
            }
            all.extend(page);
        }
    }

    fn diff(&self, roots: [CatalogRoot; 2]) -> Vec<SegmentId> {
        let mut diff = now(Diff::new(self, roots)).unwrap();
        std::iter::from_fn(|| now(diff.next()).unwrap()).collect()
    }

    fn size(&self, name: Digest) -> usize {
        let node = now(self.load(name)).unwrap();
        1 + node.links().map(|link| self.size(link.node)).sum::<usize>()
    }
}

fn now<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("the shelf never waits")
}

fn line(number: u64) -> Line {
    let mark = Mark {
        number,
        ..Mark::default()
    };
    Line {
        segment: SegmentId {
            mark,
            ..SegmentId::default()
        },
        descriptor: Digest([number as u8; 32]),
        shape: Shape::new(Code::default(), 16, 256).unwrap(),
        live: Parts::first(4),
    }
}

fn change(
    adds: impl IntoIterator<Item = u64>,
    drops: impl IntoIterator<Item = (u64, Parts)>,
) -> CatalogChange {
    let drops = drops.into_iter();
    CatalogChange {
        group: GroupId::default(),
        after: 0,
        mark: Mark::default(),
        adds: adds.into_iter().map(line).collect(),
        drops: drops.map(|(at, parts)| (line(at).segment, parts)).collect(),
    }
}

/// Grows, thins out or wipes a range, so that nodes split, merge and vanish at every level.
fn random_change(rng: &mut ChaCha8Rng, model: &Model) -> CatalogChange {
    let start = rng.random_range(0..6000);
    let range = start..start + (1 << rng.random_range(0..13));
    let count = rng.random_range(0..=range.clone().count());
    let mut chosen = range.clone().choose_multiple(rng, count);
    chosen.sort_unstable();
    match rng.random_range(0..5) {
        0 | 1 => {
            chosen.retain(|&at| !model.contains_key(&line(at).segment));
            change(chosen, [])
        }
        2 => change([], chosen.into_iter().map(|at| (at, Parts(rng.random())))),
        3 => change([], chosen.into_iter().map(|at| (at, Parts::first(4)))),
        _ => change([], range.map(|at| (at, Parts::first(4)))),
    }
}

fn apply_to_model(model: &mut Model, change: &CatalogChange) {
    model.extend(change.adds.iter().map(|line| (line.segment, *line)));
    for (segment, parts) in &change.drops {
        if let Some(line) = model.get_mut(segment) {
            line.live = line.live.without(*parts);
        }
    }
    model.retain(|_, line| !line.live.is_empty());
}

#[test]
fn every_version_of_a_tree_agrees_with_a_map() {
    for seed in 0..12 {
        let (mut rng, shelf) = (ChaCha8Rng::seed_from_u64(seed), Shelf::default());
        let mut versions = vec![(CatalogRoot::default(), Model::new())];
        for _ in 0..60 {
            let (base, mut model) = versions.last().cloned().unwrap();
            let change = random_change(&mut rng, &model);
            let root = shelf.apply(base, &change);
            apply_to_model(&mut model, &change);

            assert!(shelf.contents(root).iter().eq(model.values()), "{seed}");
            let parts = model.values().map(|line| line.live.len() as u64);
            assert_eq!(root.parts, parts.sum());
            assert_eq!(root == CatalogRoot::default(), model.is_empty());
            for _ in 0..20 {
                let segment = line(rng.random_range(0..10_000)).segment;
                let found = now(find(&shelf, root, segment)).unwrap();
                assert_eq!(found.as_ref(), model.get(&segment));
                let next = now(lines(&shelf, root, Some(segment))).unwrap();
                let expected = model.values().find(|line| line.segment > segment);
                assert_eq!(next.first(), expected);
            }

            let (old_root, old) = &versions[rng.random_range(0..versions.len())];
            let either: BTreeSet<_> = old.keys().chain(model.keys()).copied().collect();
            let differing = either.into_iter().filter(|id| old.get(id) != model.get(id));
            assert!(differing.eq(shelf.diff([*old_root, root])), "{seed}");
            versions.push((root, model));
        }
    }
}

#[test]
fn a_change_and_its_diff_cost_little_in_a_large_catalog() {
    let (shelf, mut root) = (Shelf::default(), CatalogRoot::default());
    for commit in 0..50 {
        root = shelf.apply(root, &change(commit * 4096..(commit + 1) * 4096, []));
    }
    shelf.loads.take();
    shelf.saves.take();

    let drops = [17, 100_000, 150_000].map(|at| (at, Parts::first(1)));
    let changed = shelf.apply(root, &change([300_000], drops));
    assert!(shelf.loads.take() <= 16 && shelf.saves.take() <= 20);

    assert_eq!(shelf.diff([root, changed]).len(), 4);
    assert!(shelf.loads.take() <= 40);
}

#[test]
fn a_catalog_that_is_thinned_out_gives_its_nodes_back() {
    let shelf = Shelf::default();
    let mut root = shelf.apply(CatalogRoot::default(), &change(0..4000, []));
    for remainder in 1..40 {
        let dying = (0..4000).filter(|at| at % 40 == remainder);
        root = shelf.apply(root, &change([], dying.map(|at| (at, Parts::first(4)))));
    }
    assert_eq!(shelf.contents(root).len(), 100);
    assert!(shelf.size(root.node) <= 100 / 8 + 1);
}

#[test]
fn a_segment_cannot_be_added_twice() {
    let shelf = Shelf::default();
    let root = shelf.apply(CatalogRoot::default(), &change(0..100, []));
    for adds in [[50, 200], [200, 200]] {
        let result = now(apply(&shelf, root, &change(adds, [])));
        assert_eq!(result, Err(NotApplied::Duplicate));
    }
}

/// Members of two releases must reach the same root, or their group cannot commit.
#[test]
fn the_root_of_a_given_history_never_changes() {
    let shelf = Shelf::default();
    let root = shelf.apply(CatalogRoot::default(), &change(0..2000, []));
    let drops = (0..1500).filter(|at| at % 7 != 0);
    let drops = drops.map(|at| (at, Parts::first(4)));
    let root = shelf.apply(root, &change(2000..2010, drops));
    assert_eq!(
        (&root.node.0[..4], root.parts),
        (&[216, 54, 8, 184][..], 2900)
    );
}

#[test]
fn the_cache_stays_within_its_bound_and_keeps_what_is_used() {
    let (shelf, cache) = (Shelf::default(), NodeCache::new(20_000));
    let root = shelf.apply(CatalogRoot::default(), &change(0..1000, []));
    let top = now(shelf.load(root.node)).unwrap();
    cache.insert(root.node, (*top).clone());
    for link in top.links() {
        cache.insert(link.node, (*now(shelf.load(link.node)).unwrap()).clone());
        assert!(cache.get(root.node).is_some() && cache.used_bytes() <= 20_000);
    }
    assert!(cache.get(top.links().next().unwrap().node).is_none());
}

#[test]
fn mangled_bytes_are_refused_or_are_the_only_encoding_of_a_node() {
    let (mut rng, shelf) = (ChaCha8Rng::seed_from_u64(1), Shelf::default());
    shelf.apply(CatalogRoot::default(), &change(0..100, []));
    for (name, original) in shelf.nodes.borrow().iter().cycle().take(20_000) {
        let mut bytes = original.clone();
        let at = rng.random_range(0..bytes.len()) >> rng.random_range(0..10);
        bytes[at] ^= rng.random_range(1..=255);
        if rng.random_ratio(1, 4) {
            bytes.resize(rng.random_range(0..5000), 0);
        }
        assert!(Node::parse(&bytes).is_none_or(|node| node.encode() == bytes));
        assert_eq!(Node::check(*name, &bytes), None);
    }
}

#[test]
fn a_cache_works_out_the_catalogs_that_the_members_make() {
    let (shelf, cache) = (Shelf::default(), NodeCache::new(usize::MAX));
    let (mut rng, mut model) = (ChaCha8Rng::seed_from_u64(5), Model::new());
    let mut root = CatalogRoot::default();
    for _ in 0..40 {
        let change = random_change(&mut rng, &model);
        apply_to_model(&mut model, &change);
        let foreseen = now(apply(&cache, root, &change));
        root = shelf.apply(root, &change);
        assert_eq!(foreseen, Ok(root));
    }
    for (&segment, &line) in &model {
        assert_eq!(now(find(&cache, root, segment)), Ok(Some(line)));
    }
    let without_base = now(apply(&NodeCache::new(0), root, &change([7000], [])));
    assert_eq!(without_base, Err(NotApplied::Unavailable));
}
