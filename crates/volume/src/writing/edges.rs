//! The units of which a write covers only a part.
//!
//! Every change covers whole units. So such a write is merged with the unit's contents, at the moment
//! when it takes its number. Those must be the contents after every change that has begun,
//! acknowledged or not, or the merged unit would undo a concurrent write to its other bytes.
//!
//! The contents are read once, while the write waits. Every change that begins from then on replaces
//! them, so they are never out of date, and no write waits for another's acknowledgement. Only a
//! deposition takes changes back, and their units are then read again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use stonework_map::BLOCK_BYTES;
use stonework_mutant::mutant;
use stonework_task::Mutex;

use crate::Error;
use crate::writing::extents::{Extent, Place};

type Watched = RefCell<BTreeMap<u64, Weak<Edge>>>;

/// The units that waiting writes cover in part.
#[derive(Default)]
pub struct Edges(Rc<Watched>);

impl Edges {
    /// Follows the changes to the unit that has these blocks, for as long as the result is kept.
    pub fn watch(&self, blocks: Range<u64>) -> Rc<Edge> {
        let block = blocks.start;
        let known = self.0.borrow().get(&block).and_then(Weak::upgrade);
        known.unwrap_or_else(|| {
            let edge = Rc::new(Edge {
                blocks,
                contents: RefCell::new(None),
                is_current: Cell::new(false),
                reading: Mutex::new(()),
                watched: self.0.clone(),
            });
            self.0.borrow_mut().insert(block, Rc::downgrade(&edge));
            edge
        })
    }

    /// A change begins.
    pub fn overwrite(&self, extent: &Extent) {
        for edge in self.within(&extent.blocks) {
            edge.set(extent.clip(&edge.blocks).place);
        }
    }

    /// A change that has begun may yet be refused, and must then not take effect through a merge.
    pub fn take_back(&self, extent: &Extent) {
        for edge in self.within(&extent.blocks) {
            edge.is_current.set(mutant!(merges_refused_writes));
        }
    }

    /// The units whose changes have been taken back.
    pub fn outdated(&self) -> Vec<Rc<Edge>> {
        let mut edges = self.within(&(0..u64::MAX));
        edges.retain(|edge| !edge.is_current.get() && edge.contents.borrow().is_some());
        edges
    }

    fn within(&self, blocks: &Range<u64>) -> Vec<Rc<Edge>> {
        let upgrade = |(_, edge): (_, &Weak<Edge>)| edge.upgrade().expect("an edge removes itself");
        self.0.borrow().range(blocks.clone()).map(upgrade).collect()
    }
}

/// One unit that waiting writes cover in part.
pub struct Edge {
    blocks: Range<u64>,
    /// In memory, or zeros.
    contents: RefCell<Option<Place>>,
    is_current: Cell<bool>,
    /// Lets one read serve all the writes.
    reading: Mutex<()>,
    watched: Rc<Watched>,
}

impl Edge {
    pub fn blocks(&self) -> Range<u64> {
        self.blocks.clone()
    }

    /// Ends once the contents are known. `read` gives the unit's newest contents.
    pub async fn fill(
        &self,
        read: impl Future<Output = Result<Place, Error>>,
    ) -> Result<(), Error> {
        let _turn = self.reading.lock().await;
        if !self.is_current.get() {
            let found = read.await;
            if !self.is_current.get() {
                self.set(found?);
            }
        }
        Ok(())
    }

    fn set(&self, contents: Place) {
        self.contents.replace(Some(contents));
        self.is_current.set(true);
    }

    /// Whether the unit, which has been filled, is a hole.
    pub fn is_hole(&self) -> bool {
        *self.contents.borrow() == Some(Place::Zeros)
    }

    /// The whole unit, which has been filled, with these bytes at this offset.
    pub fn merge(&self, offset: usize, bytes: &[u8]) -> Bytes {
        let mut unit = match &*self.contents.borrow() {
            Some(Place::Memory(data)) => data.to_vec(),
            Some(Place::Zeros) => vec![0; self.blocks().count() * BLOCK_BYTES],
            _ => panic!("the edge has not been filled"),
        };
        unit[offset..][..bytes.len()].copy_from_slice(bytes);
        unit.into()
    }
}

impl Drop for Edge {
    fn drop(&mut self) {
        self.watched.borrow_mut().remove(&self.blocks.start);
    }
}
