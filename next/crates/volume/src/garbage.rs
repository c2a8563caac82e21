//! Giving back the space that garbage takes.
//!
//! A holder cleans only when its own quota runs short, and an idle volume has no holder at all. So when
//! others need the space, the manager demands a cleaning. It judges from the record alone. A lying holder
//! can falsify the hints in there, but only to keep space that it could also have filled with data.

use stonework_index::{Changes, Cleaning, Hints};
use stonework_map::{Afterwards, Mode, Volume};
use stonework_segment::part_blocks;
use stonework_task::first;

use crate::commit::Committer;
use crate::space::settled_parts;

/// The parts of the last commit, with their garbage.
pub fn committed_parts(volume: &Volume) -> u64 {
    let parts = volume.view.catalogs.iter().map(|(_, root)| root.parts);
    parts.fold(0, u64::saturating_add)
}

/// At least the parts that the live data of the last commit would fill.
pub fn live_parts(volume: &Volume) -> u64 {
    parts_of(volume, Hints::of(volume).live_blocks)
}

/// The garbage beyond that for which every quota has room.
pub fn excess_garbage_parts(volume: &Volume) -> u64 {
    excess_over(volume, live_parts(volume))
}

/// What a cleaning may gain. If much has changed since the live blocks were counted, that is more than
/// the garbage which is certain.
pub fn cleanable_parts(volume: &Volume) -> u64 {
    let Hints {
        live_blocks,
        churn_blocks,
    } = Hints::of(volume);
    let index_blocks = stonework_index::rewrite_parts(volume) * part_blocks(volume.code) as u64;
    let is_stale = churn_blocks > live_blocks / 8 + index_blocks;
    let live_blocks = live_blocks.saturating_sub(u64::from(is_stale) * churn_blocks);
    excess_over(volume, parts_of(volume, live_blocks))
}

fn parts_of(volume: &Volume, blocks: u64) -> u64 {
    (blocks.div_ceil(part_blocks(volume.code) as u64)).min(committed_parts(volume))
}

fn excess_over(volume: &Volume, live_parts: u64) -> u64 {
    let index_parts = stonework_index::rewrite_parts(volume);
    let stamp_parts = stonework_index::rewrite_stamp_parts(volume);
    committed_parts(volume).saturating_sub(settled_parts(live_parts, index_parts) + 2 * stamp_parts)
}

/// The steward's work on a volume that was idle: commits that clean, and then one that releases it.
/// Each cleaning can use the room that the last one has gained, so even a full quota takes few.
pub(crate) async fn clean_and_release(committer: &Committer) {
    let (session, mut numbers) = (committer.session(), 1..);
    let mut commit = async |afterwards, cleaning| {
        let draft = committer.draft(numbers.next().expect("they do not end"), afterwards);
        // Nothing may be prepared on a later generation's record.
        if !committer.manager.is_current(committer.generation) {
            return std::future::pending().await;
        }
        let prepare = (committer.index).prepare(draft.mark, Changes::default(), cleaning);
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
        };
        let has_more = commit(Afterwards::Continue, cleaning).await;
        if !has_more && committed_parts(&session.volume()) >= committed_parts(volume) {
            break;
        }
    }
    commit(committer.parting(), Cleaning::default()).await;
}
