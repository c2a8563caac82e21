//! A member's copies of one share's catalogs.
//!
//! The catalogs of the last commit, of the pins and of a vote share most of their nodes. A node is
//! stored after its children, so a member that has a top node has the catalog. Nodes are collected by
//! marking and sweeping, once enough may be garbage to pay for the marking.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use stonework_catalog::{Node, NodeStore, Nodes};
use stonework_map::{CatalogRoot, Digest, GroupId, VolumeId};
use stonework_storage::{Change, Key};
use stonework_task::{Mutex, MutexGuard, Unavailable};
use stonework_wire::{Refusal, Reply};

use crate::call::Call;
use crate::host::Host;
use crate::inherited::Inheritance;
use crate::place::Place;
use crate::responses::Answer;
use crate::rows::{self, Table};

/// A long change or copy waits for the disk after each so many nodes, which bounds its memory.
const NODES_PER_SYNC: usize = 1024;

/// Making a node takes as long as so many looks at one.
const STEPS_PER_SAVE: usize = 8;

/// The keys that a sweep looks at in one go.
const SWEEP_PAGE: usize = 256;

/// Garbage may take up to this fraction of what is reachable. Catalogs with few nodes have none.
const GARBAGE_DIVISOR: usize = 4;
const FEW_NODES: usize = 64;

type Reached = RefCell<BTreeSet<Digest>>;

pub struct Catalogs {
    place: Rc<Place>,
    /// A sweep would take the nodes of an unfinished vote for garbage, so the two take turns.
    turn: Mutex<()>,
    /// The nodes that the last sweep kept.
    kept: Cell<usize>,
    /// At least the number of nodes that have become garbage since.
    churn: Cell<usize>,
}

/// The right to write a vote's nodes, or to remove any.
pub struct Turn<'a>(#[allow(dead_code, reason = "it is only held")] MutexGuard<'a, ()>);

impl Catalogs {
    pub fn new(place: &Rc<Place>) -> Rc<Self> {
        Rc::new(Self {
            place: place.clone(),
            turn: Mutex::default(),
            kept: Cell::default(),
            churn: Cell::default(),
        })
    }

    pub async fn turn(&self) -> Turn<'_> {
        Turn(self.turn.lock().await)
    }

    /// Fetches from peers whatever the disk lacks of a catalog.
    pub async fn complete(&self, root: CatalogRoot) -> Result<(), Unavailable> {
        self.walk_from(root, None).await
    }

    /// Notes that up to so many nodes have lost their last reference.
    pub fn note_churn(&self, nodes: usize) {
        self.churn.update(|churn| churn + nodes);
    }

    pub fn is_worth_sweeping(&self) -> bool {
        self.churn.get() * GARBAGE_DIVISOR + FEW_NODES >= self.kept.get()
    }

    /// Makes sure of every node of these catalogs, and removes all others.
    pub async fn sweep(&self, _: &Turn<'_>, roots: &[CatalogRoot]) -> Result<(), Unavailable> {
        let (host, reached) = (&self.place.host, Reached::default());
        for &root in roots {
            self.walk_from(root, Some(&reached)).await?;
        }

        let (reached, (mut from, last)) = (reached.into_inner(), self.all_keys().into_inner());
        loop {
            let page = host.storage.keys(from..=last, SWEEP_PAGE);
            let garbage = page.iter().filter(|row| !reached.contains(&row.0.digest));
            let batch: Vec<_> = garbage.map(|&(key, _)| rows::remove(key)).collect();
            if !batch.is_empty() {
                host.storage.apply(batch);
            }
            let Some(&(key, _)) = page.get(SWEEP_PAGE - 1) else {
                break;
            };
            from = key;
            host.prompt_pace.spend(page.len()).await;
        }
        self.kept.set(reached.len());
        self.churn.set(0);
        Ok(())
    }

    /// Removes every node.
    pub fn discard(&self, _: &Turn<'_>) -> Change {
        Change::Remove(self.all_keys())
    }

    async fn walk_from(
        &self,
        root: CatalogRoot,
        reached: Option<&Reached>,
    ) -> Result<(), Unavailable> {
        if root == CatalogRoot::default() {
            return Ok(());
        }
        self.walk(root.node, false, reached).await
    }

    /// Stores what is missing under a node. With `reached` it visits every node and lists it there, and
    /// otherwise takes a stored node's word for its subtree.
    async fn walk(
        &self,
        name: Digest,
        is_leaf: bool,
        reached: Option<&Reached>,
    ) -> Result<(), Unavailable> {
        if reached.is_some_and(|reached| !reached.borrow_mut().insert(name)) {
            return Ok(());
        }
        let is_stored = self.is_stored(name);
        if is_stored && (is_leaf || reached.is_none()) {
            return Ok(());
        }

        let node = self.load(name).await?;
        let (leaves, branches): (Vec<_>, Vec<_>) = node.links().partition(|link| link.level == 0);
        for link in &branches {
            Box::pin(self.walk(link.node, false, reached)).await?;
        }
        let walks = leaves
            .iter()
            .map(|link| self.walk(link.node, true, reached));
        Box::pin(try_join_all(walks)).await?;

        if !is_stored {
            self.save(Node::clone(&node)).await;
        }
        self.place.host.prompt_pace.spend(1 + leaves.len()).await;
        Ok(())
    }

    pub fn is_stored(&self, name: Digest) -> bool {
        let key = self.key(name);
        !self.place.host.storage.keys(key..=key, 1).is_empty()
    }

    fn key(&self, name: Digest) -> Key {
        key(self.place.volume, self.place.group, name)
    }

    fn all_keys(&self) -> RangeInclusive<Key> {
        self.key(Digest::default())..=self.key(Digest::HIGHEST)
    }
}

impl Nodes for Catalogs {
    async fn load(&self, name: Digest) -> Result<Rc<Node>, Unavailable> {
        let host = &self.place.host;
        if let Some(node) = host.nodes.get(name) {
            return Ok(node);
        }
        let row = host.storage.read_row(self.key(name)).await;
        if let Some(node) = row.ok().and_then(|bytes| Node::check(name, &bytes)) {
            return Ok(host.nodes.insert(name, node));
        }
        let (_, peers) = self.place.peers().ok_or(Unavailable)?;
        peers.node(self.place.group, name).await
    }
}

impl NodeStore for Catalogs {
    async fn save(&self, node: Node) -> Digest {
        let (host, bytes) = (&self.place.host, node.encode());
        let name = Node::name_of(&bytes);
        host.nodes.insert(name, node);
        let row = Change::Put(self.key(name), bytes, Bytes::new());
        host.storage.apply(vec![row]);

        self.note_churn(1);
        if self.churn.get().is_multiple_of(NODES_PER_SYNC) {
            host.storage.sync().await;
        }
        host.prompt_pace.spend(STEPS_PER_SAVE).await;
        name
    }
}

fn key(volume: VolumeId, group: GroupId, name: Digest) -> Key {
    Table::Node.hashed_key(volume, group.0.into(), name)
}

/// Serves a node of the volume's own, or else of this inheritance.
pub fn get_node(
    host: &Host,
    call: Call,
    inheritance: Option<Inheritance>,
    group: GroupId,
    name: Digest,
) -> Answer {
    let owner = (inheritance.as_ref()).map_or(call.volume.id, |it| it.catalogs.place.volume);
    let read = host.storage.read_row(key(owner, group, name));
    Answer::after(async move {
        if let Some(inheritance) = inheritance {
            inheritance.require_node(name).await?;
        }
        let node = read.await.map_err(|_| call.superseded_or(Refusal::Missing));
        Ok((Reply::Node, node?))
    })
}
