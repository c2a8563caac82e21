//! The removals of rows that have yet to be recorded a second time.
//!
//! If the only record of a removal rots, a start finds rows that were gone. It cannot tell that from a loss,
//! and the server then speaks for none of its logs. So a later batch repeats each removal, in another page.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use stonework_storage::Key;

use crate::contents::Row;
use crate::journal::Position;

/// The end of each removal's record, with the ascending keys that it has removed.
#[derive(Default)]
pub(crate) struct Removals(VecDeque<(Position, Vec<Key>)>);

impl Removals {
    pub fn push(&mut self, end: Position, keys: Vec<Key>) {
        self.0.push_back((end, keys));
    }

    /// Takes the removals that are durable. The ranges cover their keys, and none of the `live` rows.
    pub fn take_repeats(
        &mut self,
        is_durable: impl Fn(Position) -> bool,
        live: &BTreeMap<Key, Row>,
    ) -> Vec<RangeInclusive<Key>> {
        let is_vacant = |range: &RangeInclusive<Key>| live.range(range.clone()).next().is_none();
        let span = |keys: &[Key]| Some(*keys.first()?..=*keys.last()?).filter(is_vacant);
        let mut repeats = Vec::new();
        while let Some((_, keys)) = self.0.pop_front_if(|(end, _)| is_durable(*end)) {
            match span(&keys) {
                Some(whole) => repeats.push(whole),
                None => {
                    repeats.extend(keys.chunk_by(|&a, &b| is_vacant(&(a..=b))).filter_map(span))
                }
            }
        }
        repeats
    }
}
