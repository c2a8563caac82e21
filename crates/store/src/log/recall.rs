//! A hash map for keys that come many times in a row, as a page's does for the blocks of a run.

use std::cell::Cell;
use std::hash::Hash;

use foldhash::HashMap;
use slab::Slab;

/// It tries the last entry found before it hashes.
pub(super) struct Recall<K, V> {
    entries: Slab<(K, V)>,
    numbers: HashMap<K, usize>,
    last: Cell<usize>,
}

impl<K, V> Default for Recall<K, V> {
    fn default() -> Self {
        Self { entries: Slab::new(), numbers: HashMap::default(), last: Cell::new(0) }
    }
}

impl<K: Copy + Eq + Hash, V> Recall<K, V> {
    #[inline]
    fn number(&self, key: &K) -> Option<usize> {
        if self.entries.get(self.last.get()).is_none_or(|(last, _)| last != key) {
            self.last.set(*self.numbers.get(key)?);
        }
        Some(self.last.get())
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.number(key).is_some()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.number(key).map(|number| &self.entries[number].1)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.number(key).map(|number| &mut self.entries[number].1)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.entries.iter().map(|(_, entry)| entry)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.last.set(self.entries.insert((key, value)));
        if let Some(replaced) = self.numbers.insert(key, self.last.get()) {
            self.entries.remove(replaced);
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.numbers.remove(key).map(|number| self.entries.remove(number).1)
    }
}
