//! Recalling whole loans, because a charge or a rebuild waits for their space.
//!
//! In a *round* the volume cleans its garbage away in haste, and returns all that is free. A holder does both with
//! its commits. One that does not is told to leave its log, and is deposed if it does not do that either. The
//! steward cleans an idle volume, and its closes clean a shared one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_map::{LoanDemand, ServerId, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_volume::{cleanable_parts, committed_parts, quota_parts};

use crate::needs::{held_parts, settled_quota_parts};
use crate::registry::Registry;

/// How long a holder may clean without gaining anything, and then go without returning anything.
const CLEANING_PATIENCE: Duration = Duration::from_secs(10);
const RETURNING_PATIENCE: Duration = Duration::from_secs(1);

/// How long others wait for a volume that gains nothing. That is time enough to depose its holder.
const RECLAIMING_PATIENCE: Duration = Duration::from_secs(120);

/// So many volumes of one server give space back at a time, beside those that have taken this long.
const ROUNDS_PER_SERVER: usize = 8;
const SLOW_ROUND: Duration = Duration::from_secs(3);

/// The holders are offered their room ahead again once no round has run for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);

/// Each offer brings a petition, and a whole fleet's would queue ahead of the guests' commits.
const OFFERS_AT_ONCE: usize = 64;
const OFFER_INTERVAL: Duration = Duration::from_millis(250);

struct Round {
    /// The fewest parts that its commits have had in this round, and since when.
    fewest: Option<(u64, Instant)>,
    began_at: Option<Instant>,
    /// When it was last told to clean.
    cleaned_at: Option<Instant>,
    is_slow: bool,
    is_overdue: bool,
    has_had_steward: bool,
    /// Whether a shared log has been open in this round, so that its closer knows of the demand.
    has_been_shared: bool,
    /// The sum of its quotas when the round began.
    quota_parts: u64,
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: BTreeMap<VolumeId, Round>,
    /// What each holder has been granted of its need since its last commit, as far as that is credible.
    needs: BTreeMap<VolumeId, u64>,
    /// The spare parts that each of these volumes has lately failed to give back.
    unyielding: BTreeMap<VolumeId, u64>,
    /// The holders that have had to give up their room ahead, and when the next are offered it again.
    stripped: BTreeSet<VolumeId>,
    offer_at: Option<Instant>,
}

impl Rounds {
    /// Begins rounds for some of the server's borrowers. Returns whether any round there is worth waiting for.
    ///
    /// Each round costs commits and copies, and a server has hundreds of volumes. So only a few are
    /// asked at a time, the richest first, for as long as somebody calls for space. Liars must not keep
    /// those places, so a slow round gives its place up, and a holder that has been asked goes last.
    pub(super) fn press(
        &mut self,
        registry: &Registry,
        server: ServerId,
        except: Option<VolumeId>,
    ) -> bool {
        let groups = registry.groups_of(server);
        let borrowers = groups.flat_map(|it| registry.volumes_in(it.id).borrowers.iter().copied());
        let (pressed, others): (BTreeSet<_>, BTreeSet<_>) = borrowers.partition(|&id| self.has(id));
        let has_place =
            |id: &&VolumeId| !self.rounds[id].is_slow || mutant!(slow_rounds_keep_places);
        let places = ROUNDS_PER_SERVER.saturating_sub(pressed.iter().filter(has_place).count());
        mutant!(presses_all_volumes => let places = usize::MAX);

        let can_give =
            |it: &&Volume| Some(it.id) != except && (self.can_yield(it) || it.is_overcounted());
        let others = others.into_iter().filter(|_| places > 0);
        let mut able = Vec::from_iter(others.map(|id| registry.volume(id)).filter(can_give));
        able.sort_by_cached_key(|it| {
            (
                self.stripped.contains(&it.id),
                Reverse(self.yield_parts(it)),
            )
        });
        able.iter().take(places).for_each(|it| self.begin(it));

        let is_awaited = |&id: &VolumeId| Some(id) != except && !self.rounds[&id].is_overdue;
        !able.is_empty() || pressed.iter().any(is_awaited)
    }

    pub(super) fn begin(&mut self, volume: &Volume) {
        self.rounds.entry(volume.id).or_insert(Round {
            fewest: None,
            began_at: None,
            cleaned_at: None,
            is_slow: false,
            is_overdue: false,
            has_had_steward: false,
            has_been_shared: false,
            quota_parts: quota_parts(volume),
        });
    }

    pub(super) fn has(&self, volume: VolumeId) -> bool {
        self.rounds.contains_key(&volume)
    }

    pub(super) fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.rounds.keys().copied()
    }

    /// No round takes so much from the volume before its next commit.
    pub(super) fn note_need(&mut self, volume: VolumeId, parts: u64) {
        self.needs.insert(volume, parts);
    }

    /// The sum below which the volume's quotas never fall, so that overwrites and the cleaner go on.
    pub(super) fn least_parts(&self, volume: &Volume) -> u64 {
        if volume.is_idle() && held_parts(volume) == 0 {
            return 0;
        }
        settled_quota_parts(volume).max(self.asked_parts(volume))
    }

    fn asked_parts(&self, volume: &Volume) -> u64 {
        let asked_parts = self.needs.get(&volume.id).filter(|_| !volume.is_idle());
        asked_parts.copied().unwrap_or(0)
    }

    /// What the volume may be able to give back.
    fn spare_parts(&self, volume: &Volume) -> u64 {
        let kept_parts = (self.least_parts(volume)).saturating_sub(cleanable_parts(volume));
        quota_parts(volume).saturating_sub(kept_parts.max(self.asked_parts(volume)))
    }

    /// The same, less what it has lately failed to give.
    pub(super) fn yield_parts(&self, volume: &Volume) -> u64 {
        let kept_parts = self.unyielding.get(&volume.id).unwrap_or(&0);
        self.spare_parts(volume).saturating_sub(*kept_parts)
    }

    /// A holder is not disturbed for a trifle.
    pub(super) fn can_yield(&self, volume: &Volume) -> bool {
        self.yield_parts(volume) > quota_parts(volume) / 32
    }

    /// Lets the volumes that could give nothing be asked again.
    pub(super) fn forgive(&mut self) {
        self.unyielding.clear();
    }

    /// Tells the volumes what their rounds call for.
    pub(super) fn review(&mut self, registry: &mut Registry, now: Instant) {
        let mut cleanings = BTreeSet::new();
        for (&id, round) in &mut self.rounds {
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
                round.cleaned_at = Some(now);
                cleanings.insert(id);
            }
            if volume.user.is_some() {
                self.stripped.insert(id);
                registry.demand_of_loan(id, LoanDemand::Recall(0));
            }
            self.offer_at = Some(now + QUIET_TIME);
        }
        registry.want_cleanings(cleanings);

        // Otherwise another tenant's passing need would leave a quiet guest unable to write while no manager runs.
        if self.offer_at.is_some_and(|at| at <= now) {
            self.offer_at = Some(now + OFFER_INTERVAL);
            for id in std::iter::from_fn(|| self.stripped.pop_first()).take(OFFERS_AT_ONCE) {
                if registry.volume(id).user.is_some() {
                    registry.demand_of_loan(id, LoanDemand::Offer);
                }
            }
        }
    }

    /// Whether only a new log will lower the volume's quotas.
    pub(super) fn needs_new_log(&self, registry: &Registry, volume: &Volume, now: Instant) -> bool {
        self.rounds.get(&volume.id).is_some_and(|round| {
            let since = round.cleaned_at.or(round.began_at).unwrap_or(now);
            let has_had_time = volume.user.is_none() || since + RETURNING_PATIENCE <= now;
            volume.is_shared() || !registry.is_cleaning_wanted(volume.id) && has_had_time
        })
    }

    /// Whether the volume has cleaned what it will, once it has this record.
    pub(super) fn has_cleaned(&self, registry: &Registry, next: &Volume) -> bool {
        self.rounds
            .get(&next.id)
            .is_some_and(|round| match next.is_shared() {
                true if !round.has_been_shared => false,
                // Only its closes clean a shared volume.
                true => {
                    cleanable_parts(next) == 0
                        || cleanable_parts(next) >= cleanable_parts(registry.volume(next.id))
                }
                false => round.has_had_steward || !registry.is_cleaning_wanted(next.id),
            })
    }

    /// Nobody waits again for a volume that has nothing more to give, or gives nothing.
    pub(super) fn end(&mut self, next: &Volume) {
        if let Some(round) = self.rounds.remove(&next.id)
            && (cleanable_parts(next) == 0 || quota_parts(next) >= round.quota_parts)
        {
            self.unyielding.insert(next.id, self.spare_parts(next));
        }
    }

    /// The volume has committed, or has no holder any more.
    pub(super) fn forget_need(&mut self, volume: VolumeId) {
        self.needs.remove(&volume);
    }

    pub(super) fn forget(&mut self, volume: VolumeId) {
        self.rounds.remove(&volume);
        self.stripped.remove(&volume);
    }
}
