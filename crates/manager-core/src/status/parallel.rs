//! Spreads a look at every volume over a few threads.
//!
//! A status must be of one moment, so the manager's loop waits for it. In a fleet it visits half a million
//! statuses, and nearly all of its time goes in waiting for memory.

use std::panic::resume_unwind;
use std::thread;

use crate::registry::Registry;

/// Fewer are not worth starting a thread for.
const VOLUMES_PER_THREAD: usize = 2048;
const MAX_THREADS: usize = 8;

/// Maps items whose work together grows with the cluster's volumes.
pub(super) fn map<T: Sync, R: Send>(
    registry: &Registry,
    items: &[T],
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let threads = registry.kept_volumes().len() / VOLUMES_PER_THREAD;
    map_on(threads.clamp(1, MAX_THREADS), items, &work)
}

fn map_on<T: Sync, R: Send>(
    threads: usize,
    items: &[T],
    work: &(impl Fn(&T) -> R + Sync),
) -> Vec<R> {
    if threads == 1 {
        return items.iter().map(work).collect();
    }
    let (own, rest) = items.split_at(items.len() / threads);
    thread::scope(|scope| {
        let helper = thread::Builder::new().name("status".into());
        let helper = helper.spawn_scoped(scope, || map_on(threads - 1, rest, work));
        let mut results = map_on(1, own, work);
        results.extend(match helper {
            Ok(helper) => helper.join().unwrap_or_else(|it| resume_unwind(it)),
            Err(_) => map_on(1, rest, work),
        });
        results
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_item_is_mapped_once_and_in_order() {
        for (threads, count) in [(1, 5), (3, 0), (8, 5), (8, 1001)] {
            let items = Vec::from_iter(0..count);
            assert_eq!(super::map_on(threads, &items, &|it| *it), items);
        }
    }
}
