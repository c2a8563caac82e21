//! The highest value that each sector has been given.

use std::collections::BTreeMap;
use std::ops::Range;

/// Runs of sectors, each with the highest value that it has been raised to. It takes memory for each
/// run and not for each sector, so a trim of any length costs the same.
#[derive(Clone, Debug)]
pub struct Tops<T>(BTreeMap<u64, (u64, T)>);

impl<T> Default for Tops<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ord + Clone> Tops<T> {
    /// Gives the value to those of the sectors that have a lower one, or none.
    pub fn raise(&mut self, sectors: Range<u64>, value: T) {
        let lower = self.runs(sectors.clone()).filter(|(_, old)| **old < value);
        let lower: Vec<_> = lower.map(|(run, _)| run).collect();
        for run in lower {
            let (&start, _) = (self.0.range(..=run.start).next_back()).expect("it was just found");
            let (end, old) = self.0.remove(&start).expect("it was just found");
            for rest in [start..run.start, run.end..end] {
                if !rest.is_empty() {
                    self.0.insert(rest.start, (rest.end, old.clone()));
                }
            }
        }
        let gaps: Vec<_> = self.gaps(sectors).collect();
        for gap in gaps {
            self.0.insert(gap.start, (gap.end, value.clone()));
        }
    }

    /// The runs within these sectors, in ascending order.
    pub fn runs(&self, sectors: Range<u64>) -> impl Iterator<Item = (Range<u64>, &T)> {
        let Range { start, end } = sectors;
        let before = self.0.range(..start).next_back();
        let all = before
            .into_iter()
            .chain(self.0.range(start..end.max(start)));
        all.map(move |(&first, (last, value))| (first.max(start)..end.min(*last), value))
            .filter(|(run, _)| !run.is_empty())
    }

    /// The runs of these sectors that have no value, in ascending order.
    pub fn gaps(&self, sectors: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let (mut next, end) = (sectors.start, sectors.end..sectors.end);
        let runs = self.runs(sectors).map(|(run, _)| run).chain([end]);
        runs.map(move |run| std::mem::replace(&mut next, run.end)..run.start)
            .filter(|gap| !gap.is_empty())
    }

    /// The value of one sector.
    pub fn at(&self, sector: u64) -> Option<&T> {
        let (_, (end, value)) = self.0.range(..=sector).next_back()?;
        (sector < *end).then_some(value)
    }

    /// The first of the sectors that has no value above this one.
    pub fn first_not_above(&self, sectors: Range<u64>, value: &T) -> Option<u64> {
        let mut next = sectors.start;
        for (run, own) in self.runs(sectors.clone()) {
            if run.start > next || own <= value {
                break;
            }
            next = run.end;
        }
        (next < sectors.end).then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_three_raises_agree_with_an_array() {
        let ranges: Vec<_> = (0..6).flat_map(|a| (a..6).map(move |b| a..b)).collect();
        let raises = Vec::from_iter(ranges.iter().flat_map(|r| (0..2).map(move |v| (r, v))));
        for choice in 0..raises.len().pow(3) {
            let (mut tops, mut array) = (Tops::default(), [None; 6]);
            for step in 0..3 {
                let (range, value) = raises[choice / raises.len().pow(step) % raises.len()];
                tops.raise(range.clone(), value);
                for sector in range.clone() {
                    array[sector as usize] = array[sector as usize].max(Some(value));
                }
            }

            let at = |sector: u64| array[sector as usize];
            assert!((0..6).all(|sector| tops.at(sector).copied() == at(sector)));
            assert!((tops.gaps(1..5).flatten()).eq((1..5).filter(|&s| at(s).is_none())));
            let first = (1..5).find(|&sector| at(sector) <= Some(0));
            assert_eq!(tops.first_not_above(1..5, &0), first);
        }
    }
}
