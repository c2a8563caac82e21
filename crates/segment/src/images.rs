//! The blocks that a host's clones share.
//!
//! **Problem.** Hundreds of clones of one image boot at once, and each would fetch the same blocks from the image's
//! few servers.
//!
//! **Rule.** A host keeps the inherited blocks that it has fetched and checked, and a read of one that is on its way
//! waits for that. A block is named by its segment's descriptor, so none is ever stale, and is kept as the servers
//! have it, which is encrypted.
//!
//! **Invariant.** A volume gets from here only what a server would give it: a live part of a line of an ancestor's
//! catalog, which its own record names by hash. Its fence check is not affected.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::{FxBuildHasher, FxHashMap};
use stonework_map::{BLOCK_BYTES, Digest, Line, SegmentId};
use stonework_task::{Context, Unavailable};

use crate::Blocks;

/// What a block takes, with its allocation's header and its place in the tables.
const ITEM_BYTES: usize = BLOCK_BYTES + 384;

/// Another volume's read may be stuck for a reason of its own, so it is waited for only this long.
const MAX_WAIT: Duration = Duration::from_secs(1);

type Key = (SegmentId, Digest, u16);

/// A read that waits for a block, and what causes a turn of its thread.
type Waiter = (oneshot::Sender<Bytes>, Waker);

struct State {
    /// It resists scans, so a back-up of one clone does not evict what all others boot from.
    blocks: Cache<Key, Bytes, UnitWeighter, FxBuildHasher>,
    arriving: FxHashMap<Key, Vec<Waiter>>,
}

/// One thread's handle on the inherited blocks that its host keeps. Cheap to clone.
#[derive(Clone)]
pub struct ImageCache {
    state: Arc<Mutex<State>>,
    waker: Waker,
}

impl Default for ImageCache {
    /// A cache without memory, in which reads share only what is on its way.
    fn default() -> Self {
        let state = State {
            blocks: Cache::with(0, UnitWeighter, FxBuildHasher, DefaultLifecycle::default()),
            arriving: FxHashMap::default(),
        };
        Self {
            state: Arc::new(state.into()),
            waker: Waker::noop().clone(),
        }
    }
}

impl ImageCache {
    /// Lets the cache take about this much memory.
    pub fn set_limit(&self, bytes: usize) {
        self.lock().blocks.set_capacity((bytes / ITEM_BYTES) as u64);
    }

    /// The same cache, for a thread of which `waker` causes a turn.
    pub fn for_thread(&self, waker: Waker) -> Self {
        let state = self.state.clone();
        Self { state, waker }
    }

    /// Reads these blocks of an inherited segment. `fetch` gets some of them from the servers.
    pub(crate) async fn read(
        &self,
        context: &Context,
        (line, blocks): (&Line, &[u16]),
        fetch: impl AsyncFn(&[u16]) -> Result<Blocks, Unavailable>,
    ) -> Result<Blocks, Unavailable> {
        let mut data = vec![None; blocks.len()];
        let (mut claim, mut awaited) = (Claim::new(self, line), Vec::new());
        {
            let State {
                blocks: kept,
                arriving,
            } = &mut *self.lock();
            for (&block, item) in blocks.iter().zip(&mut data) {
                *item = kept.get(&claim.key(block)).cloned();
                if item.is_some() {
                    continue;
                }
                match arriving.entry(claim.key(block)) {
                    Entry::Vacant(entry) => {
                        entry.insert(Vec::new());
                        claim.blocks.push(block);
                    }
                    Entry::Occupied(mut entry) => {
                        let (sender, receiver) = oneshot::channel();
                        entry.get_mut().retain(|(it, _)| !it.is_canceled());
                        entry.get_mut().push((sender, self.waker.clone()));
                        awaited.push(async move { Some((block, receiver.await.ok()?)) });
                    }
                }
            }
        }

        let mut place = |block: u16, bytes: Bytes| {
            data[blocks.partition_point(|&it| it < block)] = Some(bytes);
        };
        let mut rounds = 1;
        if !claim.blocks.is_empty() {
            let fetched = fetch(&claim.blocks).await?;
            rounds = fetched.rounds;
            claim.fill(&fetched.data, &mut place);
        }
        if !awaited.is_empty() {
            let arrived = context.timeout(MAX_WAIT, join_all(awaited)).await;
            let arrived = arrived.into_iter().flatten().flatten();
            arrived.for_each(|(block, bytes)| place(block, bytes));
        }

        let lacking = blocks.iter().zip(&data).filter(|(_, it)| it.is_none());
        let lacking = Vec::from_iter(lacking.map(|(&block, _)| block));
        let mut rest = Vec::new().into_iter();
        if !lacking.is_empty() {
            let fetched = fetch(&lacking).await?;
            (rounds, rest) = (rounds + fetched.rounds, fetched.data.into_iter());
        }
        let data = data.into_iter().filter_map(|it| it.or_else(|| rest.next()));
        let data = data.collect();
        Ok(Blocks { data, rounds })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The blocks of one segment that a read fetches for all. If it fails, each of the others fetches for itself.
struct Claim<'a> {
    cache: &'a ImageCache,
    line: &'a Line,
    blocks: Vec<u16>,
}

impl<'a> Claim<'a> {
    fn new(cache: &'a ImageCache, line: &'a Line) -> Self {
        let blocks = Vec::new();
        Self {
            cache,
            line,
            blocks,
        }
    }

    fn key(&self, block: u16) -> Key {
        (self.line.segment, self.line.descriptor, block)
    }

    fn fill(&mut self, data: &[Bytes], mut place: impl FnMut(u16, Bytes)) {
        for (block, bytes) in std::mem::take(&mut self.blocks).into_iter().zip(data) {
            // A slice would keep the whole frame in which it came.
            let copy = Bytes::copy_from_slice(bytes);
            self.settle(block, Some(copy));
            place(block, bytes.clone());
        }
    }

    fn settle(&self, block: u16, bytes: Option<Bytes>) {
        let waiters = {
            let mut state = self.cache.lock();
            if let Some(bytes) = &bytes {
                state.blocks.insert(self.key(block), bytes.clone());
            }
            state.arriving.remove(&self.key(block))
        };
        for (sender, waker) in waiters.into_iter().flatten() {
            match &bytes {
                Some(bytes) => _ = sender.send(bytes.clone()),
                None => drop(sender),
            }
            waker.wake();
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.blocks.iter().for_each(|&it| self.settle(it, None));
    }
}
