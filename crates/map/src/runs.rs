//! Sets of a server's runs, which say for which logs one of its disks may speak.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Start;

/// Some of a server's runs. The default is all of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Runs(Vec<Range<Start>>);

impl Runs {
    /// The end of a range that has all later runs.
    pub const END: Start = Start(u64::MAX);

    /// This run and all later ones.
    pub fn since(start: Start) -> Self {
        Self::from_iter(Some(start..Self::END))
    }

    /// Whether this run is one.
    pub fn contains(&self, start: Start) -> bool {
        self.0.iter().any(|range| range.contains(&start))
    }

    /// The ranges, of which an intersection merges none.
    pub fn ranges(&self) -> &[Range<Start>] {
        &self.0
    }

    /// The runs that are in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        let pairs = (self.0.iter()).flat_map(|a| other.0.iter().map(move |b| (a, b)));
        let common = pairs.map(|(a, b)| a.start.max(b.start)..a.end.min(b.end));
        common.filter(|range| !range.is_empty()).collect()
    }
}

impl Default for Runs {
    fn default() -> Self {
        Self::since(Start(0))
    }
}

/// The ranges must not overlap.
impl FromIterator<Range<Start>> for Runs {
    fn from_iter<T: IntoIterator<Item = Range<Start>>>(ranges: T) -> Self {
        Self(ranges.into_iter().collect())
    }
}
