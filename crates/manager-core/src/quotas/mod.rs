//! How the servers' space is promised to volumes. Volumes are thin, and one rule says who may be refused:
//!
//! > A volume's *charge* follows from its signed record alone. Only an act that raises a charge may be refused,
//! > and only if the charges would not fit. All other quota is a *loan*.
//!
//! The [charge](crate::needs) is the least quota in which the volume can be overwritten and trimmed for ever. New
//! blocks and snapshots raise it. What a holder *needs* for those is granted while there is any room, and loans
//! are recalled to make more. What it *wishes* for is lent only up to a [fair share](loans) of the spare space.
//! A need for much more than the volume stores is granted too, but can be recalled as a loan can.
//!
//! A holder counts on its quota for the writes that it has acknowledged since its last commit. So a
//! quota falls only in a record that ends a log, when there are none. To win space back from a live
//! holder, the manager has it clean its garbage away, and then leave its log. The steward cleans an idle volume.

mod disks;
mod loans;
mod promises;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_control::is_temporary_snapshot_name;
use stonework_ledger::next;
use stonework_map::{Mode, PinId, ServerId, Share, Volume, VolumeId};
use stonework_mutant::mutant;
pub(crate) use stonework_volume::quota_parts;
use stonework_volume::{cleanable_parts, committed_parts, live_parts, rewrite_parts};

use self::disks::{FULL_MARGIN_PARTS, Purpose, is_binding};
pub(crate) use self::disks::{
    is_full, is_nearly_full, is_out_of_room, is_outgrown, room_parts, usable_log_bytes,
    usable_parts,
};
use self::loans::{FIRST_WRITES_BYTES, ahead_parts, fair_parts};
use self::promises::{Promises, cut, fits_beside_charges};
use crate::liveness::Liveness;
use crate::needs::{
    full_need, held_parts, need, parts_for, settled_quota_parts, size_parts, trim_charge,
};
use crate::registry::{Registry, members};

/// How often idle volumes are searched for garbage, and those that could give nothing are forgiven.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// How long a holder may clean without gaining anything.
const CLEANING_PATIENCE: Duration = Duration::from_secs(10);

/// How long others wait for a volume that gains nothing. That is time enough to depose its holder.
const RECLAIMING_PATIENCE: Duration = Duration::from_secs(120);

/// So many volumes of one server give space back at a time, beside those that have taken this long.
const ROUNDS_PER_SERVER: usize = 8;
const SLOW_ROUND: Duration = Duration::from_secs(3);

const QUIET_TIME: Duration = Duration::from_secs(5);

/// The most that the volume's user may ask for. No correct holder asks for more, and a liar must not take
/// what it could not fill. The steward has no limit, since a liar may have filled all this with litter.
pub(crate) fn limit_parts(registry: &Registry, volume: &Volume) -> u64 {
    match volume.is_used_by(&registry.meta.manager) {
        true => u64::MAX / 2,
        false => 2 * full_need(volume),
    }
}

/// One round of winning a volume's spare space back.
struct Shrinking {
    /// The fewest parts that its commits have had in this round, and since when.
    fewest: Option<(u64, Instant)>,
    began_at: Option<Instant>,
    is_slow: bool,
    is_overdue: bool,
    has_had_steward: bool,
    /// Whether a shared log has been open in this round, so that its closer knows of the demand.
    has_been_shared: bool,
    /// The sum of its quotas when the round began.
    quota_parts: u64,
}

#[derive(Default)]
pub(crate) struct Quotas {
    pub(crate) promises: Promises,
    /// What each holder has been granted of its need since its last commit, as far as that is credible.
    needs: BTreeMap<VolumeId, u64>,
    /// The volumes whose spare space is wanted back.
    shrinking: BTreeMap<VolumeId, Shrinking>,
    /// The spare parts that each of these volumes has lately failed to give back.
    unyielding: BTreeMap<VolumeId, u64>,
    sweep_at: Option<Instant>,
    /// The servers that may have been promised more than they now have, and on which there is space to win.
    shrunken: BTreeSet<ServerId>,
    /// The holders that have had to give up their room ahead, and when any volume last had to shrink.
    stripped: BTreeSet<VolumeId>,
    pressed_at: Option<Instant>,
    /// The most that each volume has needed or stored since its quotas last fell.
    peaks: BTreeMap<VolumeId, u64>,
    /// The volumes that need less than half of that, each with the time of its last commit.
    surplus_since: BTreeMap<VolumeId, Instant>,
    /// The servers on which a wish lacks a quarter of its fair share, and when they are next looked at.
    contested: BTreeSet<ServerId>,
    contest_at: Option<Instant>,
    is_spare_space_withheld: bool,
    /// The volumes that have been refused all that they need since the last review.
    refused: BTreeSet<VolumeId>,
}

/// A snapshot makes overwrites need new space. Nobody has chosen that for one that a command has taken for
/// itself, so the command fails rather than the guest.
fn delete_temporary_snapshots(registry: &mut Registry, volume: VolumeId) {
    let Some(entry) = registry.volumes.get(&volume).filter(|it| !it.is_deleted) else {
        return;
    };
    let temporary = (entry.record.snapshots()).filter(|it| is_temporary_snapshot_name(&it.name));
    for id in Vec::from_iter(temporary.filter_map(|it| registry.snapshot_named(volume, &it.name))) {
        let snapshot = registry.subject_name(volume, Some(id));
        tracing::warn!(
            snapshot,
            "deleting a temporary snapshot, since its volume has no room for writes"
        );
        registry.want_snapshot_deleted(volume, id);
    }
}

/// Whether the volume has room for trims after a snapshot. That freezes the next commit, which may have all
/// that the members store, another pack and a new index.
pub(crate) fn has_room_for_snapshot(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
) -> bool {
    let volume = registry.volume(id);
    let mut pinned = volume.clone();
    next::pin(&mut pinned, PinId::default());
    if !volume.is_idle() {
        let uncommitted =
            stored_parts(registry, liveness, volume).saturating_sub(held_parts(volume));
        pinned.shares[0].pinned.parts += uncommitted + 1 + rewrite_parts(volume);
    }
    let charge_parts = trim_charge(&pinned, registry.mode(id));
    !may_judge_snapshots(registry, volume)
        || charge_parts <= quota_parts(volume)
        || fits_beside_charges(registry, volume, charge_parts)
        || mutant!(snapshots_take_the_reserves)
}

/// A snapshot of a volume that has stored nothing freezes nothing.
fn may_judge_snapshots(registry: &Registry, volume: &Volume) -> bool {
    held_parts(volume) > 0 && registry.is_current() && registry.overrides.quota.is_none()
}

/// The space is held by others, who are about to give it back.
pub(crate) struct Reclaiming;

impl Quotas {
    /// The last manager's wishes are lost, so what it would recall follows from the records.
    pub(crate) fn new(registry: &Registry) -> Self {
        let mut quotas = Self {
            promises: Promises::new(registry),
            ..Self::default()
        };
        for &id in registry.kept_volumes() {
            quotas.make_way_for_new_shares(registry, registry.volume(id));
        }
        quotas
    }

    /// Raises the quotas in a volume's `next` record. It fails if none of the need can be met until others
    /// have given space back. What is free is taken at once, or their wishes would take it again.
    pub(crate) fn grant(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        next: &mut Volume,
        needed_parts: u64,
        wished_parts: u64,
    ) -> Result<(), Reclaiming> {
        if let Some(fixed) = registry.overrides.quota {
            fixed.grant(next, wished_parts.max(needed_parts));
            return Ok(());
        }
        let limit_parts = limit_parts(registry, next);
        let needed_parts = needed_parts.min(limit_parts);
        let mut granted = next.clone();
        let is_sharing = next.log.sharing.is_some();
        if next.log.is_fenced {
            // A closer cannot tell how much litter takes its room, so its wish may be its need. Sharers
            // leave no litter, and what their closer asks for is mostly room for new blocks.
            let borrowed_parts = match is_sharing {
                true if committed_parts(next) == 0 => 0,
                true => needed_parts.min(settled_quota_parts(next) + 2),
                false => wished_parts.min(limit_parts).max(needed_parts),
            };
            // Any host can pose as a closer, and even a correct one would go on holding what it got.
            let purpose = match next.is_used_by(&registry.meta.manager) {
                true => Purpose::Close,
                false => Purpose::Need,
            };
            self.promises
                .raise(registry, &mut granted, borrowed_parts, purpose);
        }
        let short = self
            .promises
            .raise(registry, &mut granted, needed_parts, Purpose::Need);
        // No sharer can read while a close waits.
        let may_wait = next.is_shared() || !is_sharing && registry.mode(next.id) == Mode::Sole;
        if self.reclaim(registry, &short, Some(next.id))
            && granted.shares == next.shares
            && may_wait
        {
            return Err(Reclaiming);
        }
        if !short.is_empty() && granted.shares == next.shares && may_wait && !next.log.is_fenced {
            self.refused.insert(next.id);
        }
        let credible_parts = needed_parts.min(credible_parts(registry, liveness, next));
        (self.needs).insert(next.id, credible_parts.min(quota_parts(&granted)));

        let least_parts = needed_parts.max(need(next, live_parts(next)));
        let wished_parts = wished_parts
            .min(limit_parts)
            .max(least_parts + ahead_parts(registry, next));
        self.grant_wish(registry, &mut granted, needed_parts, wished_parts);
        *next = granted;
        Ok(())
    }

    /// Raises the quotas to what the volume's data needs, as far as there is room.
    pub(crate) fn restore_reserves(&self, registry: &Registry, next: &mut Volume) {
        if registry.is_current() {
            self.promises
                .raise(registry, next, self.least_parts(next), Purpose::Need);
        }
    }

    /// Raises the quotas in a record that adds pins, since those freeze the garbage and the index that the
    /// reserves had room for. A snapshot that would leave no room for trims is called off, before anybody is
    /// told that it is taken. [`has_room_for_snapshot`] has refused nearly all such.
    pub(crate) fn charge_pins(&mut self, registry: &mut Registry, next: &mut Volume) {
        let volume = registry.volume(next.id);
        let added = (next.pins.iter()).filter(|pin| volume.pins.iter().all(|it| it.id != pin.id));
        let added = Vec::from_iter(added.map(|it| it.id));
        if added.is_empty() || !may_judge_snapshots(registry, next) {
            return;
        }

        let charge_parts = trim_charge(next, registry.mode(next.id));
        let short = (self.promises).raise(registry, next, charge_parts, Purpose::Need);
        if short.is_empty() || fits_beside_charges(registry, volume, charge_parts) {
            self.reclaim(registry, &short, Some(next.id));
            return;
        }
        mutant!(snapshots_take_the_reserves => return);
        for id in added {
            if !registry.volumes[&next.id].deleted_snapshots.contains(&id) {
                let volume = &registry.volumes[&next.id].name;
                tracing::warn!(
                    volume,
                    "calling a snapshot off, since the disks have filled"
                );
                registry.want_snapshot_deleted(next.id, id);
            }
        }
    }

    /// On small disks a volume's room ahead may take most of the servers that its new groups have in common with
    /// its old ones. Those groups would starve, so the volume gives its spare space back, and asks anew.
    pub(crate) fn make_way_for_new_shares(&mut self, registry: &Registry, next: &Volume) {
        let volume = registry.volume(next.id);
        let most_parts = next.shares.iter().map(|it| it.quota_parts).max();
        let is_new =
            |it: &&Share| next.held_parts(it) == 0 && Some(2 * it.quota_parts) < most_parts;
        let added = next.shares.iter().filter(is_new);
        let mut servers = added.flat_map(|it| members(registry.group(it.group)));
        let spare_parts = self.yield_parts(volume);
        if spare_parts > FULL_MARGIN_PARTS
            && servers.any(|it| self.promises.free_parts(registry, it) < spare_parts)
        {
            self.begin_round(volume);
        }
    }

    /// Restores the room ahead in a commit's record, once data has taken some of it.
    pub(crate) fn top_up(&mut self, registry: &Registry, next: &mut Volume) {
        let (least_parts, ahead_parts) =
            (need(next, live_parts(next)), ahead_parts(registry, next));
        if quota_parts(next) < least_parts + ahead_parts / 16 * 15
            && !next.is_used_by(&registry.meta.manager)
            && !self.surplus_since.contains_key(&next.id)
        {
            self.grant_wish(registry, next, 0, least_parts + ahead_parts);
        }
    }

    /// Whether the holder should commit to get its room ahead back. Otherwise another tenant's passing need
    /// would leave a quiet guest unable to write at all while no manager runs.
    pub(crate) fn is_owed_room(&self, volume: VolumeId, now: Instant) -> bool {
        self.stripped.contains(&volume) && self.pressed_at.is_some_and(|at| at + QUIET_TIME <= now)
    }

    /// Gives that room in a commit's record.
    pub(crate) fn give_owed_room(&mut self, registry: &Registry, next: &mut Volume, now: Instant) {
        if self.is_owed_room(next.id, now) && next.user.is_some() && registry.is_current() {
            self.stripped.remove(&next.id);
            self.top_up(registry, next);
        }
    }

    fn grant_wish(
        &mut self,
        registry: &Registry,
        next: &mut Volume,
        needed_parts: u64,
        wished_parts: u64,
    ) {
        let is_fixed = registry.overrides.quota.is_some();
        if !self.is_spare_space_withheld && !self.shrinking.contains_key(&next.id) && !is_fixed {
            let due_parts = wished_parts.min(fair_parts(registry, next, needed_parts));
            let short = self
                .promises
                .raise(registry, next, due_parts, Purpose::Wish);
            let share_parts = due_parts.saturating_sub(need(next, live_parts(next)));
            if quota_parts(next) + share_parts / 4 < due_parts {
                self.contested.extend(short);
            }
        }
    }

    /// What was fair on empty disks is not once they have filled, and a volume without its share of the
    /// spare space copies twice as much. So the holders that have more than theirs give it back.
    fn settle_contests(&mut self, registry: &Registry) {
        let has_too_much = |quotas: &Self, volume: &Volume| {
            let share_parts =
                fair_parts(registry, volume, 0).saturating_sub(need(volume, live_parts(volume)));
            let trifle_parts = (quota_parts(volume) / 64)
                .max(share_parts / 8)
                .max(FULL_MARGIN_PARTS);
            volume.user.is_some() && quotas.yield_parts(volume) > share_parts + trifle_parts
        };
        for server in std::mem::take(&mut self.contested) {
            if registry.servers.contains_key(&server) {
                self.press(registry, server, has_too_much);
            }
        }
    }

    /// Asks for the spare space of the holders on these servers. Returns whether any is on its way.
    pub(crate) fn reclaim(
        &mut self,
        registry: &Registry,
        servers: &[ServerId],
        except: Option<VolumeId>,
    ) -> bool {
        // A holder is not disturbed for a trifle.
        let can_give = |quotas: &Self, volume: &Volume| {
            Some(volume.id) != except
                && (quotas.yield_parts(volume) > quota_parts(volume) / 32
                    || volume.is_overcounted())
        };
        for &server in servers {
            self.press(registry, server, can_give);
        }

        let volumes = servers.iter().flat_map(|&it| volumes_on(registry, it));
        let others = volumes.filter(|&id| Some(id) != except);
        let mut rounds = others.filter_map(|id| self.shrinking.get(&id));
        servers.iter().any(|&it| self.promises.is_freeing(it)) || rounds.any(|it| !it.is_overdue)
    }

    /// Begins rounds for some of the server's volumes that `can_give`.
    ///
    /// Each round costs commits and pauses a guest, and a server has hundreds of volumes. So only a few are
    /// asked at a time, the richest first, for as long as somebody calls for space. Liars must not keep
    /// those places, so a slow round gives its place up, and a holder that has been asked goes last.
    fn press(
        &mut self,
        registry: &Registry,
        server: ServerId,
        can_give: impl Fn(&Self, &Volume) -> bool,
    ) {
        let (pressed, others): (BTreeSet<_>, BTreeSet<_>) =
            volumes_on(registry, server).partition(|id| self.shrinking.contains_key(id));
        let has_place =
            |id: &&VolumeId| !self.shrinking[id].is_slow || mutant!(slow_rounds_keep_places);
        let places = ROUNDS_PER_SERVER.saturating_sub(pressed.iter().filter(has_place).count());
        mutant!(presses_all_volumes => let places = usize::MAX);
        if places == 0 {
            return;
        }

        let others = others.into_iter().map(|id| registry.volume(id));
        let mut able = Vec::from_iter(others.filter(|it| can_give(self, it)));
        able.sort_by_cached_key(|it| {
            (
                self.stripped.contains(&it.id),
                Reverse(self.yield_parts(it)),
            )
        });
        for volume in able.into_iter().take(places) {
            self.begin_round(volume);
        }
    }

    fn begin_round(&mut self, volume: &Volume) {
        self.shrinking.entry(volume.id).or_insert(Shrinking {
            fewest: None,
            began_at: None,
            is_slow: false,
            is_overdue: false,
            has_had_steward: false,
            has_been_shared: false,
            quota_parts: quota_parts(volume),
        });
    }

    /// Whether the volume's spare space is wanted back.
    pub(crate) fn is_pressed(&self, volume: VolumeId) -> bool {
        self.shrinking.contains_key(&volume)
    }

    /// All such volumes.
    pub(crate) fn pressed(&self) -> impl Iterator<Item = VolumeId> {
        self.shrinking.keys().copied()
    }

    /// What the volume may be able to give back.
    fn spare_parts(&self, volume: &Volume) -> u64 {
        let kept_parts = self
            .least_parts(volume)
            .saturating_sub(cleanable_parts(volume));
        quota_parts(volume).saturating_sub(kept_parts.max(self.asked_parts(volume)))
    }

    /// The same, less what it has lately failed to give.
    fn yield_parts(&self, volume: &Volume) -> u64 {
        let kept_parts = self.unyielding.get(&volume.id).unwrap_or(&0);
        self.spare_parts(volume).saturating_sub(*kept_parts)
    }

    /// Says which of the volumes that are to shrink must be cleaned first.
    pub(crate) fn review(&mut self, registry: &mut Registry, now: Instant) {
        if *self.sweep_at.get_or_insert(now + SWEEP_INTERVAL) <= now {
            self.sweep_at = None;
            self.sweep(registry);
        }
        self.relieve_shrunken(registry);
        for volume in std::mem::take(&mut self.refused) {
            delete_temporary_snapshots(registry, volume);
        }
        if *self.contest_at.get_or_insert(now + QUIET_TIME) <= now {
            self.contest_at = None;
            self.settle_contests(registry);
        }

        if !self.shrinking.is_empty() {
            self.pressed_at = Some(now);
            self.stripped.extend(self.shrinking.keys());
        }
        (self.stripped).retain(|&id| registry.volume(id).user.is_some());

        let mut cleanings = BTreeSet::new();
        for (&id, round) in &mut self.shrinking {
            let volume = registry.volume(id);
            let parts = committed_parts(volume);
            let earlier = round.fewest.filter(|&(fewest, _)| fewest <= parts);
            let (_, since) = *round.fewest.insert(earlier.unwrap_or((parts, now)));
            round.is_slow = *round.began_at.get_or_insert(now) + SLOW_ROUND <= now;
            round.is_overdue = since + RECLAIMING_PATIENCE <= now;

            let is_stewards = volume.is_used_by(&registry.meta.manager) && !volume.log.is_fenced;
            round.has_had_steward |= is_stewards;
            round.has_been_shared |= volume.is_shared();
            let is_gaining = !round.has_had_steward && now < since + CLEANING_PATIENCE;
            if is_stewards
                || volume.log.sharing.is_some()
                || is_gaining && cleanable_parts(volume) > 0
            {
                cleanings.insert(id);
            }
        }
        registry.want_cleanings(cleanings);
    }

    /// Servers allocate what they promise, so an idle volume gives much garbage back unasked. So does
    /// every volume on a server whose capacity has been lowered below its promises.
    fn sweep(&mut self, registry: &Registry) {
        if registry.overrides.quota.is_some() {
            return;
        }
        self.unyielding.clear();
        self.shrunken.extend(registry.servers.keys());

        for &id in registry.kept_volumes() {
            let volume = registry.volume(id);
            if volume.is_idle() && cleanable_parts(volume) > quota_parts(volume) / 4 {
                self.begin_round(volume);
            }
        }
    }

    fn relieve_shrunken(&mut self, registry: &Registry) {
        for id in std::mem::take(&mut self.shrunken) {
            let slots = registry.servers.get(&id).map(|it| it.capacity.slots);
            if slots.is_some_and(|slots| self.promises.promised_parts(registry, id) > slots)
                && is_binding(registry, id, Purpose::Wish)
                && self.reclaim(registry, &[id], None)
            {
                self.shrunken.insert(id);
            }
        }
    }

    /// While a rebuild waits for the space that is being reclaimed, no wish may take it.
    pub(crate) fn withhold_spare_space(&mut self, is_withheld: bool) {
        self.is_spare_space_withheld = is_withheld;
    }

    /// Whether the volume should leave its log, so that its quotas can fall. That pauses the guest, so a
    /// surplus that nobody needs waits until the volume has been quiet for a while.
    pub(crate) fn is_shrinking(
        &self,
        registry: &Registry,
        liveness: &Liveness,
        volume: &Volume,
    ) -> bool {
        let has_waited = |since: &Instant| *since + QUIET_TIME <= liveness.now();
        self.shrinking.contains_key(&volume.id)
            && (volume.is_shared() || !registry.is_cleaning_wanted(volume.id))
            || self.surplus_since.get(&volume.id).is_some_and(has_waited)
                && stored_parts(registry, liveness, volume) <= held_parts(volume)
    }

    /// The sum below which the volume's quotas never fall, so that overwrites and the cleaner go on.
    fn least_parts(&self, volume: &Volume) -> u64 {
        if volume.is_idle() && held_parts(volume) == 0 {
            return 0;
        }
        settled_quota_parts(volume).max(self.asked_parts(volume))
    }

    fn asked_parts(&self, volume: &Volume) -> u64 {
        let asked_parts = self.needs.get(&volume.id).filter(|_| !volume.is_idle());
        asked_parts.copied().unwrap_or(0)
    }

    /// Takes a commit's record, before it is proposed. Servers allocate what they promise, so a volume
    /// whose guest has trimmed half its data is to give the space back unasked.
    pub(crate) fn handle_commit(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        next: &Volume,
    ) {
        self.needs.remove(&next.id);
        if registry.overrides.quota.is_some() {
            return;
        }
        let least_parts = need(next, live_parts(next));
        let peak_parts = self.peaks.entry(next.id).or_default();
        *peak_parts = least_parts
            .max(stored_parts(registry, liveness, next).min(size_parts(next)))
            .max(*peak_parts);
        match least_parts <= *peak_parts / 2 {
            true => self.surplus_since.insert(next.id, liveness.now()),
            false => self.surplus_since.remove(&next.id),
        };
    }

    /// Takes the spare space out of a record that begins a new log, if the volume is idle or its space is
    /// wanted back. A shared log keeps the parts that it counts on.
    pub(crate) fn lower(&mut self, registry: &Registry, next: &mut Volume, counted_on_parts: u64) {
        assert_eq!(
            next.log.id.0, next.revision,
            "acknowledged writes may count on the quota"
        );
        let has_surplus = self.surplus_since.remove(&next.id).is_some();
        let is_over = |it: &Shrinking| match next.is_shared() {
            true if !it.has_been_shared => false,
            // Only its closes clean a shared volume.
            true => {
                cleanable_parts(next) == 0
                    || cleanable_parts(next) >= cleanable_parts(registry.volume(next.id))
            }
            false => it.has_had_steward || !registry.is_cleaning_wanted(next.id),
        };
        let ends_round = self.shrinking.get(&next.id).is_some_and(is_over);
        let is_wanted = ends_round || has_surplus || next.is_idle();
        let fixed = registry.overrides.quota;
        if !fixed.map_or(is_wanted, |it| it.is_lowered && next.log.sharing.is_none()) {
            return;
        }

        self.peaks.remove(&next.id);
        let ahead_parts = match ends_round || next.is_idle() || fixed.is_some() {
            true => 0,
            false => ahead_parts(registry, next) / 4,
        };
        let kept_parts = (self.least_parts(next) + ahead_parts)
            .max(counted_on_parts.min(limit_parts(registry, registry.volume(next.id))));
        let excess_parts = quota_parts(next).saturating_sub(kept_parts);
        cut(next, excess_parts);

        // Nobody waits again for a volume that has nothing more to give, or gives nothing.
        if ends_round
            && let Some(round) = self.shrinking.remove(&next.id)
            && (cleanable_parts(next) == 0 || quota_parts(next) >= round.quota_parts)
        {
            self.unyielding.insert(next.id, self.spare_parts(next));
        }
    }

    /// The registry now has the `new` record, and the servers are yet to give up what only the `old` one
    /// took.
    pub(crate) fn handle_record(
        &mut self,
        registry: &Registry,
        old: &Volume,
        new: &Volume,
        now: Instant,
    ) {
        self.promises.handle_record(registry, old, new, now);
        if new.is_idle() || new.is_deleted {
            self.needs.remove(&new.id);
            self.peaks.remove(&new.id);
            self.surplus_since.remove(&new.id);
        }
        if new.is_deleted {
            self.shrinking.remove(&new.id);
        }
    }
}

/// The volumes in the server's groups, each as often as it has such a group.
fn volumes_on(registry: &Registry, server: ServerId) -> impl Iterator<Item = VolumeId> {
    let groups = registry.groups_of(server);
    groups.flat_map(|it| registry.volumes_in(it.id).live.iter().copied())
}

/// The parts that the volume has, committed or not, by what f+1 members of each group say.
fn stored_parts(registry: &Registry, liveness: &Liveness, volume: &Volume) -> u64 {
    let of_share = |share: &Share| {
        let statuses = members(registry.group(share.group))
            .filter_map(|it| liveness[it].share(volume.id, share.group));
        let mut claims = Vec::from_iter(statuses.map(|it| it.stored_parts.min(share.quota_parts)));
        claims.sort_unstable();
        claims
            .into_iter()
            .nth_back(volume.code.faults())
            .unwrap_or(0)
    };
    volume.shares.iter().map(of_share).sum()
}

/// The most that a holder can keep for its need while others lack room. A liar would claim all that there is.
fn credible_parts(registry: &Registry, liveness: &Liveness, volume: &Volume) -> u64 {
    let parts = stored_parts(registry, liveness, volume).max(live_parts(volume));
    need(volume, 2 * parts + parts_for(volume, FIRST_WRITES_BYTES))
}

/// Whether a member says that it has no room in the quota for what it must rebuild. Only a lying holder
/// can cause that, and only a close frees its litter.
pub(crate) fn is_littered(registry: &Registry, liveness: &Liveness, volume: &Volume) -> bool {
    volume.shares.iter().any(|share| {
        let up = members(registry.group(share.group)).filter(|&it| liveness[it].is_up());
        up.filter_map(|it| liveness[it].share(volume.id, share.group))
            .any(|it| it.stored_parts.saturating_add(it.lacking_parts) > share.quota_parts)
    })
}
