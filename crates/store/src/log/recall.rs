//! A hash map for keys that come many times in a row, as a page's does for the blocks of a run.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use slab::Slab;

struct Shard<K, V> {
    entries: Slab<(K, V)>,
    numbers: HashMap<K, usize>,
}

/// It tries the last entry found before it hashes. A large one has many `SHARDS`, so that it doubles a part at a time.
pub(super) struct Recall<K, V, const SHARDS: usize = 1> {
    shards: [Shard<K, V>; SHARDS],
    hasher: RandomState,
    len: usize,
    /// A shard, and a number in it.
    last: Cell<(usize, usize)>,
}

impl<K, V, const SHARDS: usize> Default for Recall<K, V, SHARDS> {
    fn default() -> Self {
        let shards = std::array::from_fn(|_| Shard { entries: Slab::new(), numbers: HashMap::default() });
        Self { shards, hasher: RandomState::default(), len: 0, last: Cell::new((0, 0)) }
    }
}

impl<K: Copy + Eq + Hash, V, const SHARDS: usize> Recall<K, V, SHARDS> {
    #[inline]
    fn shard(&self, key: &K) -> usize {
        if SHARDS == 1 { 0 } else { self.hasher.hash_one(key) as usize % SHARDS }
    }

    #[inline]
    fn find(&self, key: &K) -> Option<(usize, usize)> {
        let (shard, number) = self.last.get();
        if self.shards[shard % SHARDS].entries.get(number).is_none_or(|(last, _)| last != key) {
            let shard = self.shard(key);
            self.last.set((shard, *self.shards[shard].numbers.get(key)?));
        }
        Some(self.last.get())
    }

    /// Has the processor fetch the key's entry, without waiting for it as a look-up would.
    #[inline]
    pub fn anticipate(&self, key: &K) {
        let shard = &self.shards[self.shard(key)];
        if let Some(entry) = shard.numbers.get(key).and_then(|&number| shard.entries.get(number)) {
            stonework_seal::prefetch(entry);
        }
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).is_some()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).map(|(shard, number)| &self.shards[shard % SHARDS].entries[number].1)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).map(|(shard, number)| &mut self.shards[shard % SHARDS].entries[number].1)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.shards.iter().flat_map(|shard| shard.entries.iter().map(|(_, entry)| entry))
    }

    pub fn insert(&mut self, key: K, value: V) {
        let at = self.shard(&key);
        let shard = &mut self.shards[at];
        let number = shard.entries.insert((key, value));
        self.last.set((at, number));
        match shard.numbers.insert(key, number) {
            Some(replaced) => _ = shard.entries.remove(replaced),
            None => self.len += 1,
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let shard = &mut self.shards[self.shard(key)];
        let number = shard.numbers.remove(key)?;
        self.len -= 1;
        Some(shard.entries.remove(number).1)
    }
}
