//! The nodes that are kept in memory.

use std::cell::RefCell;
use std::rc::Rc;

use lru::LruCache;
use rustc_hash::FxBuildHasher;
use stonework_map::Digest;
use stonework_task::Unavailable;

use crate::{Node, NodeStore, Nodes};

/// What the cache itself takes for a node.
const OVERHEAD_BYTES: usize = 128;

struct State {
    nodes: LruCache<Digest, Rc<Node>, FxBuildHasher>,
    used_bytes: usize,
    max_bytes: usize,
}

/// The nodes that one thread keeps in memory, for all its volumes. Cheap to clone.
///
/// A node is named by its hash, so none is ever stale.
#[derive(Clone)]
pub struct NodeCache(Rc<RefCell<State>>);

impl NodeCache {
    /// A cache that takes at most about this much memory.
    pub fn new(bytes: usize) -> Self {
        Self(Rc::new(RefCell::new(State {
            nodes: LruCache::unbounded_with_hasher(FxBuildHasher),
            used_bytes: 0,
            max_bytes: bytes,
        })))
    }

    /// The node with this name, if it is here.
    pub fn get(&self, name: Digest) -> Option<Rc<Node>> {
        self.0.borrow_mut().nodes.get(&name).cloned()
    }

    /// Keeps a node that is known to have this name, in place of those that were used longest ago.
    pub fn insert(&self, name: Digest, node: Node) -> Rc<Node> {
        let cost = |node: &Node| node.memory_bytes() + OVERHEAD_BYTES;
        let (state, node) = (&mut *self.0.borrow_mut(), Rc::new(node));

        state.used_bytes += cost(&node);
        if let Some(same) = state.nodes.put(name, node.clone()) {
            state.used_bytes -= cost(&same);
        }
        while state.used_bytes > state.max_bytes {
            let (_, oldest) = state.nodes.pop_lru().expect("bytes are used by nodes");
            state.used_bytes -= cost(&oldest);
        }
        node
    }

    /// The memory that the nodes take.
    pub fn used_bytes(&self) -> usize {
        self.0.borrow().used_bytes
    }
}

impl Nodes for NodeCache {
    async fn load(&self, name: Digest) -> Result<Rc<Node>, Unavailable> {
        self.get(name).ok_or(Unavailable)
    }
}

impl NodeStore for NodeCache {
    async fn save(&self, node: Node) -> Digest {
        let name = Node::name_of(&node.encode());
        self.insert(name, node);
        name
    }
}
