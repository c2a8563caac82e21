//! Giving back the space that garbage takes.
//!
//! A holder cleans only when its own quota runs short, and an idle volume has no holder at all. So when
//! others need the space, the manager demands a cleaning. It judges from the record alone. A lying holder
//! can falsify the hints in there, but only to keep space that it could also have filled with data.

use stonework_index::{Changes, Cleaning, Hints};
use stonework_map::{Afterwards, Mode, Volume};
use stonework_segment::part_blocks;
use stonework_task::first;

use crate::committing::commit::Committer;
use crate::committing::flatten;
use crate::space::charge::{charge_parts, parts_for_pins, settled_parts};

/// The parts of the last commit, with their garbage.
pub fn committed_parts(volume: &Volume) -> u64 {
    let parts = volume.view.catalogs.iter().map(|(_, root)| root.parts);
    parts.fold(0, u64::saturating_add)
}

/// At least the blocks of the last commit that hold data.
pub fn live_blocks(volume: &Volume) -> u64 {
    let stored_blocks = committed_parts(volume).saturating_mul(part_blocks(volume.code) as u64);
    Hints::of(volume).live_blocks.min(stored_blocks)
}

/// At least the number of those that no pin has.
pub fn unpinned_blocks(volume: &Volume) -> u64 {
    Hints::of(volume).unpinned_blocks.min(live_blocks(volume))
}

/// At least the parts that the live data of the last commit would fill.
pub fn live_parts(volume: &Volume) -> u64 {
    parts_of(volume, Hints::of(volume).live_blocks)
}

/// The garbage beyond that for which every quota has room.
pub fn excess_garbage_parts(volume: &Volume) -> u64 {
    excess_without(volume, 0)
}

/// The least quota for the last commit. Garbage takes the place of the room that is meant for it, but not
/// that of the reserves.
pub fn settled_quota_parts(volume: &Volume) -> u64 {
    charge_parts(volume, live_parts(volume)) + excess_garbage_parts(volume)
}

/// What a cleaning may gain. If much has changed since the live blocks were counted, that is more than
/// the garbage which is certain.
pub fn cleanable_parts(volume: &Volume) -> u64 {
    let Hints {
        unpinned_blocks,
        churn_blocks,
        ..
    } = Hints::of(volume);
    let index_blocks = stonework_index::rewrite_parts(volume) * part_blocks(volume.code) as u64;
    let is_stale = churn_blocks > unpinned_blocks / 8 + index_blocks;
    excess_without(volume, u64::from(is_stale) * churn_blocks)
}

fn parts_of(volume: &Volume, blocks: u64) -> u64 {
    (blocks.div_ceil(part_blocks(volume.code) as u64)).min(committed_parts(volume))
}

/// The excess, if so many of the blocks that the hints count are dead.
fn excess_without(volume: &Volume, dead_blocks: u64) -> u64 {
    let hints = Hints::of(volume);
    let [live, unpinned] = [hints.live_blocks, hints.unpinned_blocks]
        .map(|blocks| blocks.saturating_sub(dead_blocks).min(live_blocks(volume)));
    let index_parts = stonework_index::rewrite_parts(volume);
    let stamp_parts = stonework_index::rewrite_stamp_parts(volume);
    let settled = settled_parts(parts_of(volume, live), index_parts)
        + 2 * stamp_parts
        + parts_for_pins(volume, live, unpinned);
    (committed_parts(volume).saturating_add(volume.retained_parts())).saturating_sub(settled)
}

/// The steward's work on a volume that was idle: commits that clean or flatten, and then a release.
/// Each cleaning can use the room that the last one has gained, so even a full quota takes few.
pub(crate) async fn clean_and_release(committer: &Committer) {
    let (session, mut numbers) = (committer.session(), 1..);
    let mut commit = async |afterwards, cleaning, copied_blocks| {
        let draft = committer.draft(numbers.next().expect("they do not end"), afterwards);
        // Nothing may be prepared on a later generation's record.
        if !committer.manager.is_current(committer.generation) {
            return std::future::pending().await;
        }
        let changes = Changes {
            copied_blocks,
            ..Changes::default()
        };
        let prepare = (committer.index).prepare_aside(draft.mark, changes, cleaning);
        let prepared = first(prepare, committer.ask_for_lacking_room()).await;
        let has_more = prepared.has_more;
        committer.land(draft, prepared, async |_| ()).await;
        has_more
    };

    let mut recount = true;
    while let credentials = session.credentials()
        && credentials.demands.mode == Mode::Sole
        && let wanted_parts @ 1.. = cleanable_parts(&credentials.volume)
    {
        let volume = &credentials.volume;
        let most = parts_of(volume, committer.manager.tuning().cleaning_blocks);
        let room =
            (committer.segments.free_parts()).saturating_sub(committer.index.commit_parts(0));
        let cleaning = Cleaning {
            wanted_parts,
            allowed_parts: room.min(most),
            recount: std::mem::take(&mut recount),
            ahead_parts: 0,
            is_gentle: false,
        };
        let has_more = commit(Afterwards::Continue, cleaning, 0).await;
        if !has_more && committed_parts(&session.volume()) >= committed_parts(volume) {
            break;
        }
    }
    while let before = session.credentials()
        && before.demands.mode == Mode::Sole
        && before.demands.retire.is_none()
        && let (blocks @ 1.., _) = flatten::make_room(committer, 0, 0).await
    {
        commit(Afterwards::Continue, Cleaning::default(), blocks).await;
        if session.volume().ancestry == before.volume.ancestry {
            break;
        }
    }
    commit(committer.parting(), Cleaning::default(), 0).await;
}
