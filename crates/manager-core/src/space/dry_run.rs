//! A dry run of a rebuild: how full must the fullest target become, if these shards are to be
//! spread over these servers?
//!
//! Each shard goes to the emptiest server that may take it. In a small cluster a shard has only one
//! or two such servers, so an unlucky order puts two shards on one while another gets none, and the
//! answer would jump by a whole shard with every small change in the reports. So the fullest server
//! then passes shards on, along chains of others, for as long as that helps.

use std::cmp::Reverse;

use super::fill::{Permille, fill};

/// With more shards than this there are many servers for each, so the order hardly matters, and
/// chains are costly to find.
const MAX_SHARDS_FOR_CHAINS: usize = 64;

pub(super) struct Target {
    pub bytes: u64,
    pub capacity_bytes: u64,
}

pub(super) struct LostShard {
    pub bytes: u64,
    /// The indices of the targets that may take it.
    pub eligible: Vec<usize>,
}

struct DryRun<'a> {
    targets: Vec<Target>,
    /// Each shard, and the target that has it now.
    placed: Vec<(&'a LostShard, usize)>,
}

/// The fill of the fullest target that gets a shard. Shards that no target may take are left out.
pub(super) fn fullest_target(targets: Vec<Target>, mut shards: Vec<LostShard>) -> Option<Permille> {
    shards.sort_by_key(|shard| Reverse(shard.bytes));
    let mut dry_run = DryRun {
        targets,
        placed: Vec::new(),
    };
    shards.iter().for_each(|shard| dry_run.place(shard));

    let rounds = if shards.len() <= MAX_SHARDS_FOR_CHAINS {
        MAX_SHARDS_FOR_CHAINS
    } else {
        0
    };
    for _ in 0..rounds {
        let (limit, fullest) = dry_run.fullest()?;
        if !dry_run.make_room(fullest, 0, limit, &mut vec![false; dry_run.targets.len()]) {
            break;
        }
    }
    dry_run.fullest().map(|(fill, _)| fill)
}

impl Target {
    fn fill_with(&self, added_bytes: u64, removed_bytes: u64) -> Permille {
        fill(
            self.bytes
                .saturating_add(added_bytes)
                .saturating_sub(removed_bytes),
            self.capacity_bytes,
        )
    }
}

impl<'a> DryRun<'a> {
    fn place(&mut self, shard: &'a LostShard) {
        if let Some(&target) = shard
            .eligible
            .iter()
            .min_by_key(|&&target| self.targets[target].fill_with(shard.bytes, 0))
        {
            self.targets[target].bytes = self.targets[target].bytes.saturating_add(shard.bytes);
            self.placed.push((shard, target));
        }
    }

    fn fullest(&self) -> Option<(Permille, usize)> {
        self.placed
            .iter()
            .map(|&(_, target)| (self.targets[target].fill_with(0, 0), target))
            .max()
    }

    /// Sees to it that the target stays below `limit` with so many more bytes, if need be by
    /// passing one of its shards on.
    fn make_room(
        &mut self,
        target: usize,
        bytes: u64,
        limit: Permille,
        visited: &mut [bool],
    ) -> bool {
        if std::mem::replace(&mut visited[target], true) {
            return false;
        }
        if self.targets[target].fill_with(bytes, 0) < limit {
            return true;
        }

        for index in 0..self.placed.len() {
            let (shard, holder) = self.placed[index];
            if holder == target
                && self.targets[target].fill_with(bytes, shard.bytes) < limit
                && let Some(&next) = shard
                    .eligible
                    .iter()
                    .find(|&&next| self.make_room(next, shard.bytes, limit, visited))
            {
                self.targets[target].bytes = self.targets[target].bytes.saturating_sub(shard.bytes);
                self.targets[next].bytes = self.targets[next].bytes.saturating_add(shard.bytes);
                self.placed[index].1 = next;
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unlucky_order_does_not_put_two_shards_on_one_server() {
        let targets = (0..4)
            .map(|_| Target {
                bytes: 600,
                capacity_bytes: 1000,
            })
            .collect();
        let shards = [[2, 3], [1, 2], [0, 1], [0, 1]].map(|eligible| LostShard {
            bytes: 100,
            eligible: eligible.into(),
        });
        assert_eq!(fullest_target(targets, shards.into()), Some(700));
    }
}
