//! A sorted map whose lookups go by a hash.
//!
//! A review or a record takes hundreds of lookups, and in a fleet a B-tree misses the cache several times for each. A
//! plain hash map would not do, since the manager's decisions must follow the order of the keys.

use std::borrow::Borrow;
use std::collections::{BTreeSet, btree_set};
use std::hash::Hash;
use std::ops::{Index, RangeBounds};

use rustc_hash::FxHashMap;

/// It has the methods of a `BTreeMap` that the manager uses.
pub(crate) struct HashedMap<K, V> {
    values: FxHashMap<K, V>,
    keys: BTreeSet<K>,
}

impl<K: Ord + Hash + Clone, V> HashedMap<K, V> {
    pub(crate) fn get<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.values.get(key)
    }

    pub(crate) fn contains_key<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.values.contains_key(key)
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        if self.values.insert(key.clone(), value).is_none() {
            self.keys.insert(key);
        }
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.keys.remove(key);
        self.values.remove(key)
    }

    pub(crate) fn len(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(crate) fn keys(&self) -> btree_set::Iter<'_, K> {
        self.keys.iter()
    }

    pub(crate) fn iter(&self) -> Iter<'_, K, V> {
        self.range::<K, _>(..)
    }

    pub(crate) fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.keys().map(|key| &self.values[key])
    }

    pub(crate) fn range<Q: Ord + ?Sized, R: RangeBounds<Q>>(&self, range: R) -> Iter<'_, K, V>
    where
        K: Borrow<Q>,
    {
        Iter(self.keys.range(range), &self.values)
    }

    /// Unlike the others, it goes in no order.
    pub(crate) fn change_each(&mut self, change: impl FnMut(&mut V)) {
        self.values.values_mut().for_each(change);
    }
}

impl<K: Ord + Hash + Clone + Borrow<Q>, Q: Hash + Eq + ?Sized, V> Index<&Q> for HashedMap<K, V> {
    type Output = V;

    fn index(&self, key: &Q) -> &V {
        &self.values[key]
    }
}

impl<K: Ord + Hash + Clone, V> FromIterator<(K, V)> for HashedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let values = FxHashMap::from_iter(entries);
        let keys = values.keys().cloned().collect();
        Self { values, keys }
    }
}

pub(crate) struct Iter<'a, K, V>(btree_set::Range<'a, K>, &'a FxHashMap<K, V>);

impl<K, V> Clone for Iter<'_, K, V> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1)
    }
}

impl<'a, K: Hash + Eq, V> Iterator for Iter<'a, K, V> {
    type Item = (&'a K, &'a V);

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next().map(|key| (key, &self.1[key]))
    }
}

impl<K: Hash + Eq, V> DoubleEndedIterator for Iter<'_, K, V> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.0.next_back().map(|key| (key, &self.1[key]))
    }
}
