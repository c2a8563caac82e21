//! The close: turning what a fenced log holds into a commit.
//!
//! The last holder may have lied, so its entries are hostile input. An entry that a correct holder
//! would not have written is skipped as a whole. Nothing is read from the volume before the commit has
//! landed, since another closer may decide otherwise about an entry that was never acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use stonework_index::{Changes, Cleaning};
use stonework_map::{
    Afterwards, CatalogChange, Credentials, GroupId, Mark, Petition, Share, Statement, Volume,
};
use stonework_mutant::mutant;
use stonework_segment::part_blocks;
use stonework_task::{Session, first};
use stonework_wire::{EntryName, Priority};

use crate::committing::commit::{Committer, MAX_RUNS, MAX_SEGMENTS};
use crate::committing::flatten;
use crate::committing::salvage::Survey;
use crate::holder::litter::Litter;
use crate::petitions::petitioner::Petitioner;
use crate::space::charge::quota_parts;
use crate::space::garbage::clean_and_release;
use crate::writing::buffer::Layer;
use crate::writing::entry::{Body, Payload, Placed};
use crate::writing::extents::Place;
use crate::writing::pack::Layout;
use crate::{Resources, Tuning, sharing};

/// The numbers that a closer takes in its generation.
const PACK_NUMBER: u64 = 1;
const COMMIT_NUMBER: u64 = 2;

/// The most segments of data that a close adds: those of notices, and its own. The rest of what a commit may
/// add is for the index and the cleaner.
const MAX_DATA_SEGMENTS: u64 = MAX_SEGMENTS.midpoint(CatalogChange::MAX_ADDS as u64);

/// What was amiss in a log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Findings {
    pub lost_entries: u64,
    pub skipped_entries: u64,
}

/// The steward's work: opens the volume in the generation after that of these credentials, and closes its
/// log, or cleans it if it was idle. It leaves the volume idle, or shared if the manager wants that.
/// It ends early if somebody else gets the volume. `on_progress` is called from time to time while a close gets on.
pub async fn settle(
    resources: Resources,
    tuning: Tuning,
    credentials: Credentials,
    on_progress: impl Fn(),
) {
    let (context, after) = (&resources.context, credentials.volume.generation);
    let manager = Petitioner::new(Session::new(context, credentials), tuning);

    let work = async {
        let steward = manager.new_user(context.manager_key());
        if !manager.try_open(steward, after).await {
            return;
        }
        let committer = Committer::new(&manager, &resources);
        let release = async {
            match manager.session().volume().log.is_fenced {
                true => _ = close(&committer, committer.parting()).await,
                false => clean_and_release(&committer).await,
            }
        };
        let refresh = async {
            loop {
                context.sleep(tuning.patience).await;
                // Cleaning keeps what it has committed, and must not hold the steward for hours.
                if manager.session().take_progress() && manager.session().volume().log.is_fenced {
                    on_progress();
                }
                manager.ask(Petition::Refresh).await;
            }
        };
        let deposed = manager.deposed(committer.generation);
        first(deposed, first(release, refresh)).await;
    };
    first(manager.detached(), work).await;
}

/// Commits all that counts in the log of the session's record. It never ends if the closer is deposed.
pub async fn close(committer: &Committer, afterwards: Afterwards) -> Findings {
    let volume = committer.session().volume();
    let (mut stamps, mut findings, mut litter) = Default::default();
    let mut layer = Layer::default();
    if volume.log.is_fenced && volume.log.sharing.is_some() {
        (layer, stamps) = sharing::replay(committer, &volume).await;
    } else if volume.log.is_fenced {
        let unapplied;
        (layer, findings, unapplied) = replay(committer, &volume).await;
        let is_steward = volume.is_used_by(&committer.session().context().manager_key());
        litter = is_steward.then(|| Litter::new(unapplied, &layer));
    }

    // Nobody would trust the stamps of a closer that goes on as the holder.
    if afterwards == Afterwards::Continue {
        stamps = Vec::new();
    }
    for segment in layer.segments.values() {
        committer.segments.adopt(&segment.line);
    }

    let in_memory = (layer.extents.iter()).filter(|one| matches!(one.place, Place::Memory(_)));
    let in_memory: Vec<_> = in_memory.cloned().collect();
    let blocks: u64 = in_memory.iter().map(|extent| extent.len()).sum();
    let parts = |runs| {
        let stamp_parts = if stamps.is_empty() {
            0
        } else {
            committer.index.stamp_parts(stamps.len())
        };
        blocks.div_ceil(part_blocks(volume.code) as u64)
            + committer.index.commit_parts(runs)
            + stamp_parts
    };
    let (cleaning, copied_blocks) = match afterwards {
        Afterwards::Share(_) => {
            let parts = parts(layer.extents.len());
            let (copied_blocks, copied_parts) = flatten::make_room(committer, blocks, parts).await;
            let cleaning =
                sharing::room::prepare(committer, blocks + copied_blocks, parts + copied_parts);
            (cleaning.await, copied_blocks)
        }
        _ => (Cleaning::default(), 0),
    };

    // A petition may have brought a later generation's record, on which nothing may be prepared.
    if !committer.manager.is_current(committer.generation) {
        return std::future::pending().await;
    }
    // A correct holder counts each unpacked part as a segment. A liar need not, and the commit must still fit.
    let spare_segments = MAX_DATA_SEGMENTS - layer.segments.len() as u64;
    let min_parts = blocks.div_ceil(spare_segments * part_blocks(volume.code) as u64);
    let layout = Layout::with_min_parts(&committer.segments, in_memory, min_parts);
    let parts = parts(layer.extents.len() + layout.segments() as usize);

    let mut draft = committer.draft(COMMIT_NUMBER, afterwards);
    draft.lost_entries = findings.lost_entries;
    let store = async {
        let mark = committer.mark(PACK_NUMBER);
        for placed in layout
            .store(&committer.segments, mark, Priority::Guest)
            .await
        {
            layer.extents.extend(placed.extents(u64::MAX));
            layer.add_segment(&placed.segment);
        }
        let changes = Changes {
            stamps,
            copied_blocks,
            ..layer.into_changes()
        };
        committer
            .index
            .prepare_aside(draft.mark, changes, cleaning)
            .await
    };
    let room = first(
        committer.ask_for_lacking_room(),
        find_room(committer, parts, litter),
    );
    let prepared = first(store, room).await;
    sharing::room::allot(committer, &mut draft, &prepared);
    committer.land(draft, prepared, async |_| ()).await;
    findings
}

/// A correct holder has left room for its closer. A liar may have filled the members with segments that
/// no notice names, even beyond the quota: before it fell, or before they rebuilt what they had missed.
/// So a closer whose Puts are refused needs its own room beyond the quota, and wishes for twice as much.
/// A full cluster has none to lend, so the steward first has that litter freed.
async fn find_room<Never>(committer: &Committer, parts: u64, litter: Option<Litter>) -> Never {
    let (session, manager) = (committer.session(), &committer.manager);
    let volume = session.volume();
    let needed = quota_parts(&volume) + parts * volume.shares.len() as u64;
    let refusal = async || loop {
        session.context().sleep(manager.tuning().patience).await;
        if committer.segments.take_refusal() {
            break;
        }
    };
    loop {
        if let Some(litter) = &litter {
            refusal().await;
            litter.free(committer).await;
            committer.segments.take_refusal();
        }

        refusal().await;
        let wished = needed.max(2 * quota_parts(&session.volume()));
        mutant!(borrows_only_its_own => let wished = needed);
        let petition = Petition::Room {
            quota_parts: needed,
            wished_parts: wished,
        };
        manager.ask(petition).await;
    }
}

/// Applies the entries that count, in order. It also gives the names of all the others.
async fn replay(committer: &Committer, volume: &Volume) -> (Layer, Findings, BTreeSet<EntryName>) {
    let (recovered, mut unapplied) = stonework_log::recover(committer.session(), volume).await;
    let found = recovered.len();
    let entries: Vec<(EntryName, Payload)> = (recovered.into_iter())
        .filter_map(|entry| Some((entry.name, Payload::parse(&entry.payload, volume.blocks())?)))
        .collect();

    let placed = entries.iter().flat_map(|(_, entry)| entry.body.segments());
    let segments = Vec::from_iter(placed.map(|it| &it.segment));
    crate::committing::newer_groups::learn(committer.session(), &committer.manager, &segments)
        .await;

    let credentials = committer.session().credentials();
    let (mut layer, mut applied, mut unreadable) = (Layer::default(), 0, 0);
    let (mut room, survey) = (Room::of(volume), Survey::new(committer.session()));
    for (name, entry) in &entries {
        let segments = entry.body.segments();
        let mark = Mark {
            generation: volume.mark.generation,
            number: name.number,
        };
        let is_within_bounds = (layer.segments.len() + segments.len()) as u64 <= MAX_SEGMENTS
            && layer.extents.len() as u64 <= MAX_RUNS;
        let is_proven = |placed| is_proven(placed, mark, &credentials);
        if is_within_bounds && segments.iter().all(is_proven) && room.take(segments) {
            let lines = segments.iter().map(|placed| &placed.segment.line);
            if committer.session().volume().is_being_salvaged() && survey.is_any_lost(lines).await {
                unreadable += 1;
                continue;
            }
            applied += 1;
            unapplied.remove(name);
            let cipher = committer.session().own_cipher();
            layer.extents.extend(entry.extents(applied, cipher));
            (segments.iter()).for_each(|placed| layer.add_segment(&placed.segment));
        }
    }

    let findings = Findings {
        lost_entries: count_lost(&entries, volume.mark.number) + unreadable,
        skipped_entries: found as u64 - applied - unreadable,
    };
    report(findings, volume);
    (layer, findings, unapplied)
}

/// What the last commit has left of each quota. A liar that sends each segment to only n − f members can
/// have more certified than that, and no commit may keep it.
struct Room(BTreeMap<GroupId, u64>);

impl Room {
    fn of(volume: &Volume) -> Self {
        let left = |share: &Share| {
            let committed = volume.held_parts(share);
            (share.group, share.quota_parts.saturating_sub(committed))
        };
        Self(volume.shares.iter().map(left).collect())
    }

    /// Takes room for all these segments, or for none.
    fn take(&mut self, segments: &[Placed]) -> bool {
        let mut left = self.0.clone();
        let fits = segments.iter().try_for_each(|Placed { segment, .. }| {
            let parts = left.get_mut(&segment.line.segment.group)?;
            *parts = parts.checked_sub(segment.line.shape.parts() as u64)?;
            Some(())
        });
        fits.map(|()| self.0 = left).is_some() || mutant!(keeps_notices_past_quota)
    }
}

/// A notice counts only if its segment has the notice's own mark, for then no commit can have passed
/// the segment over, and only with a certificate, without which the members would not add it.
fn is_proven(Placed { segment, .. }: &Placed, mark: Mark, credentials: &Credentials) -> bool {
    let (line, volume) = (&segment.line, &credentials.volume);
    let is_its_own = line.segment.mark == mark || mutant!(any_notice);
    mutant!(late_pack_number => let is_its_own = true);
    mutant!(late_write_number => let is_its_own = true);
    let is_certified = credentials.group(line.segment.group).is_some_and(|group| {
        (segment.certificate).proves(&Statement::receipt(line), group, volume)
            || mutant!(uncertified_notices)
    });
    line.segment.volume == volume.id
        && line.shape.code() == volume.code
        && is_its_own
        && is_certified
}

/// The entries above `mark` that later ones say were acknowledged, but that were not found. Data
/// entries below a pack may have been dropped, so they are not missed.
fn count_lost(entries: &[(EntryName, Payload)], mark: u64) -> u64 {
    let found: BTreeSet<u64> = entries.iter().map(|(name, _)| name.number).collect();
    let histories = entries.iter().map(|(_, entry)| entry.history);
    let acknowledged_below = histories.clone().map(|one| one.acknowledged_below).max();
    let packs = (entries.iter()).filter(|(_, entry)| matches!(entry.body, Body::Pack(_)));
    let last_pack = packs.map(|(name, _)| name.number).max().unwrap_or(0);

    let named = histories.flat_map(|history| {
        let previous = Some(history.previous).filter(|&number| number > last_pack);
        previous.into_iter().chain([history.previous_notice])
    });
    let lost = named.filter(|&number| {
        number > mark && Some(number) < acknowledged_below && !found.contains(&number)
    });
    lost.collect::<BTreeSet<_>>().len() as u64
}

fn report(findings: Findings, volume: &Volume) {
    if findings.lost_entries > 0 {
        tracing::error!(
            volume = %volume.id,
            entries = findings.lost_entries,
            "acknowledged writes are missing from the log: more servers have failed than the \
             volume's code tolerates, or the host that wrote them is faulty"
        );
    }
    if findings.skipped_entries > 0 {
        tracing::warn!(
            volume = %volume.id,
            entries = findings.skipped_entries,
            "the host that last held the volume is faulty: its invalid writes are skipped"
        );
    }
}
