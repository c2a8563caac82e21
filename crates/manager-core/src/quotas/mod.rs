//! How the servers' space is promised to volumes. Volumes are thin, and one rule says who may be refused:
//!
//! > A volume's *charge* follows from its signed record alone. Only an act that raises a charge may be refused,
//! > and only if the charges would not fit. All other quota is a *loan*.
//!
//! The [charge](crate::needs) is the least quota in which the volume can be overwritten and trimmed for ever. New
//! blocks and [snapshots] raise it. What a holder *needs* for those is granted while there is any room, and whole
//! loans are recalled in [rounds] to make more. What it *wishes* for is [lent](loans) out of the rest, and is
//! recalled in the background if others can use it better, or if it is [surplus](surpluses). A need for much more
//! than the volume stores is granted too, but can be recalled as a loan can.
//!
//! A holder counts on its quota for the writes that it has acknowledged since its last commit. So a quota falls only
//! by what a commit returns, which the holder has stopped counting on, or in a record that ends a log.

mod disks;
mod loans;
mod promises;
mod rounds;
mod snapshots;
mod surpluses;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use stonework_map::{
    Afterwards, Commit, Loan, LoanDemand, LogId, Mode, ServerId, Share, Volume, VolumeId,
};
use stonework_mutant::mutant;
pub(crate) use stonework_volume::quota_parts;
use stonework_volume::{charge_parts, cleanable_parts, committed_parts, live_parts};

use self::disks::{FULL_MARGIN_PARTS, Purpose, is_binding};
pub(crate) use self::disks::{
    excess_parts, excess_parts_with, is_full, is_nearly_full, is_out_of_room, is_outgrown,
    refuses_blocks, room_parts, usable_log_bytes, usable_parts,
};
use self::loans::{FIRST_WRITES_BYTES, Loans, TRIFLE_PARTS, Wish, ahead_parts, max_garbage_parts};
use self::promises::{Promises, cut, take_back};
use self::rounds::Rounds;
pub(crate) use self::snapshots::has_room_for_snapshot;
use self::surpluses::Surpluses;
use crate::liveness::Liveness;
use crate::needs::{charge, full_need, parts_for, settled_quota_parts};
use crate::registry::{Registry, members};
use crate::rota::Rota;

/// How often loans are reviewed, and how many at most. None is while no server is contested.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const LOANS_PER_REVIEW: usize = 64;

/// How often the servers' promises are compared with their sizes, and volumes that could give nothing are forgiven.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// Twice the largest write of an NBD client. A holder that has room for so much more can store something, and so
/// prove a greater need. Nothing is destroyed for it until then.
const BACKLOG_BYTES: u64 = 64 << 20;

pub(crate) struct Quotas {
    pub(crate) promises: Promises,
    loans: Loans,
    rounds: Rounds,
    surpluses: Surpluses,
    rota: Rota,
    review_at: Option<Instant>,
    sweep_at: Option<Instant>,
    /// The servers that may have been promised more than they now have, and on which there is space to win.
    shrunken: BTreeSet<ServerId>,
    is_spare_space_withheld: bool,
    /// The volumes that have been refused all that they need since the last review.
    refused: BTreeSet<VolumeId>,
    starved: BTreeSet<ServerId>,
}

/// The space is held by others, who are about to give it back.
pub(crate) struct Reclaiming;

impl Quotas {
    /// The last manager's wishes are lost, so what it would recall follows from the records.
    pub(crate) fn new(registry: &Registry) -> Self {
        let mut quotas = Self {
            promises: Promises::new(registry),
            loans: Loans::new(registry),
            rounds: Rounds::default(),
            surpluses: Surpluses::default(),
            rota: Rota::default(),
            review_at: None,
            sweep_at: None,
            shrunken: BTreeSet::new(),
            is_spare_space_withheld: false,
            refused: BTreeSet::new(),
            starved: BTreeSet::new(),
        };
        for &id in registry.kept_volumes() {
            quotas.make_way_for_new_shares(registry, registry.volume(id));
            quotas.surpluses.handle_record(registry.volume(id));
        }
        quotas
    }

    // Raising quotas.

    /// Raises the quotas in a volume's `next` record. It fails if none of the need can be met until others
    /// have given space back. What is free is taken at once, or their wishes would take it again.
    pub(crate) fn grant(
        &mut self,
        registry: &mut Registry,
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
        let (needed_parts, wished_parts) =
            (needed_parts.min(limit_parts), wished_parts.min(limit_parts));
        *next = self.grant_need((registry, liveness), next, needed_parts, wished_parts)?;
        let credible_parts = credible_parts(registry, liveness, next, FIRST_WRITES_BYTES);
        let credible_parts = credible_parts.min(needed_parts);
        (self.rounds).note_need(next.id, credible_parts.min(quota_parts(next)));

        // A holder whose quota must rise is in no position to return any.
        if self.may_lend(next.id) {
            registry.demand_of_loan(next.id, LoanDemand::None);
            let mut lend = |next: &mut Volume, parts, wish| {
                let books = (&*registry, &self.promises);
                (self.loans).lend(books, next, (needed_parts, parts), wish, liveness.now())
            };
            let least_parts = needed_parts.max(settled_quota_parts(next));
            let with_ahead = least_parts + ahead_parts(registry, next, 0);
            lend(next, wished_parts.max(with_ahead), Wish::Ahead);
            if needed_parts == 0 && wished_parts > quota_parts(next) {
                lend(
                    next,
                    wished_parts.min(charge(next) + max_garbage_parts(next)),
                    Wish::Burst,
                );
            }
        }
        Ok(())
    }

    fn grant_need(
        &mut self,
        (registry, liveness): (&Registry, &Liveness),
        next: &Volume,
        needed_parts: u64,
        wished_parts: u64,
    ) -> Result<Volume, Reclaiming> {
        let (mut granted, is_sharing) = (next.clone(), next.log.sharing.is_some());
        if next.log.is_fenced {
            // A closer cannot tell how much litter takes its room, so its wish may be its need. Sharers
            // leave no litter, and what their closer asks for is mostly room for new blocks.
            let borrowed_parts = match is_sharing {
                true if committed_parts(next) == 0 => 0,
                true => needed_parts.min(settled_quota_parts(next) + 2),
                false => wished_parts.max(needed_parts),
            };
            // Any host can pose as a closer, and even a correct one would go on holding what it got.
            let purpose = match next.is_used_by(&registry.meta.manager) {
                true => Purpose::Close,
                false => Purpose::Need,
            };
            (self.promises).raise(registry, &mut granted, borrowed_parts, purpose);
        }
        let short = (self.promises).raise(registry, &mut granted, needed_parts, Purpose::Need);
        let is_credible = || {
            next.is_used_by(&registry.meta.manager)
                || quota_parts(&granted) < credible_parts(registry, liveness, next, BACKLOG_BYTES)
                || mutant!(purges_for_any_need)
        };
        let is_credible = !short.is_empty() && is_credible();
        let mut is_reclaiming = false;
        for &server in &short {
            is_reclaiming |= self.reclaim(registry, &[server], Some(next.id))
                || is_credible && self.call_on_trash(registry, server);
        }

        // No sharer can read while a close waits.
        let may_wait = next.is_shared() || !is_sharing && registry.mode(next.id) == Mode::Sole;
        if !short.is_empty() && granted.shares == next.shares && may_wait {
            if is_reclaiming {
                return Err(Reclaiming);
            } else if !next.log.is_fenced && is_credible {
                self.refused.insert(next.id);
            }
        }
        Ok(granted)
    }

    fn may_lend(&self, volume: VolumeId) -> bool {
        !self.is_spare_space_withheld && !self.rounds.has(volume)
    }

    /// While a rebuild waits for the space that is being reclaimed, no wish may take it.
    pub(crate) fn withhold_spare_space(&mut self, is_withheld: bool) {
        self.is_spare_space_withheld = is_withheld;
    }

    /// Raises the quotas to the volume's charge, as far as there is room.
    pub(crate) fn restore_reserves(&self, registry: &Registry, next: &mut Volume) {
        if registry.is_current() {
            let least_parts = self.rounds.least_parts(next);
            (self.promises).raise(registry, next, least_parts, Purpose::Need);
        }
    }

    /// Raises the quotas in a record that adds pins.
    pub(crate) fn charge_pins(&mut self, registry: &mut Registry, next: &mut Volume) {
        let short = snapshots::charge_pins(registry, &self.promises, next);
        self.reclaim(registry, &short, Some(next.id));
    }

    // Commits.

    /// Sets the quotas in a commit's record, before it is proposed.
    pub(crate) fn handle_commit(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        next: &mut Volume,
        commit: &Commit,
    ) {
        let has_new_log = next.log.id == LogId(next.revision);
        self.rounds.forget_need(next.id);
        if registry.overrides.quota.is_none() {
            self.surpluses.handle_commit(registry, liveness, next);
            if commit.loan.copied_parts > 0 {
                (self.loans).note_copies(registry, next, commit.loan.copied_parts);
            }
        }

        if has_new_log {
            let counted_on_parts = match commit.afterwards {
                Afterwards::Share(room) if next.is_shared() => room.quota_parts,
                _ => 0,
            };
            self.lower(registry, next, counted_on_parts);
        } else if let LoanDemand::Recall(level_parts) = registry.loan_demand(next.id) {
            self.take_returned(registry, next, &commit.loan, level_parts);
        } else if let Some(fixed) = registry.overrides.quota {
            fixed.handle_commit(registry, next, &commit.loan);
        } else if registry.is_current() {
            self.top_up(registry, next, &commit.loan, liveness.now());
        }
        self.charge_pins(registry, next);
    }

    /// Lowers the quotas by what the commit returns, and ends the recall if that was enough.
    fn take_returned(
        &mut self,
        registry: &mut Registry,
        next: &mut Volume,
        loan: &Loan,
        level_parts: u64,
    ) {
        let kept_parts = self.rounds.least_parts(next).max(level_parts);
        mutant!(takes_back_the_charge => let kept_parts = 0);
        take_back(next, &loan.returned, kept_parts);

        let is_over = if self.rounds.has(next.id) {
            let has_cleaned = self.rounds.has_cleaned(registry, next) || cleanable_parts(next) == 0;
            has_cleaned && !next.is_overcounted() && !self.rounds.can_yield(next)
        } else {
            // The volume may have earned its loan again meanwhile.
            let is_earned = || {
                loan.copied_parts > 0 && quota_parts(next) <= self.loans.fair_parts(registry, next)
            };
            quota_parts(next) <= level_parts.max(charge(next)) + TRIFLE_PARTS / 2
                || level_parts == 0
                || is_earned()
        };
        if is_over {
            self.rounds.end(next);
            self.surpluses.forget_peak(next.id);
            registry.demand_of_loan(next.id, LoanDemand::None);
        }
    }

    /// Lends the holder room ahead of what it stores, and room for garbage if it copies.
    fn top_up(&mut self, registry: &mut Registry, next: &mut Volume, loan: &Loan, now: Instant) {
        if !self.may_lend(next.id)
            || next.is_used_by(&registry.meta.manager)
            || self.surpluses.is_trimmed(next.id)
        {
            return;
        }
        if let Some(level_parts) = self.loans.recall_level(registry, next, now) {
            return registry.demand_of_loan(next.id, LoanDemand::Recall(level_parts));
        }

        let (charge_parts, earlier) = (charge(next), next.shares.clone());
        let most_parts = charge_parts + max_garbage_parts(next);
        let with_ahead = settled_quota_parts(next).min(most_parts)
            + ahead_parts(registry, next, loan.ahead_parts);
        let for_copies = (loan.copied_parts > 0).then_some((most_parts, Wish::Copies));

        // A record that takes more space costs a further transaction, so it must be worth that.
        let present_parts = quota_parts(next);
        let is_much_more =
            |parts: u64| parts > present_parts + parts.saturating_sub(charge_parts) / 16;
        for (parts, wish) in for_copies.into_iter().chain([(with_ahead, Wish::Ahead)]) {
            if is_much_more(parts) && parts > quota_parts(next) {
                (self.loans).lend((registry, &self.promises), next, (0, parts), wish, now);
            }
        }
        if !is_much_more(quota_parts(next)) {
            next.shares = earlier;
        }
    }

    // Lowering quotas.

    /// Takes the loan out of a record that begins a new log, if the volume is idle or that is wanted back. A shared
    /// log keeps the parts that it counts on.
    pub(crate) fn lower(
        &mut self,
        registry: &mut Registry,
        next: &mut Volume,
        counted_on_parts: u64,
    ) {
        assert_eq!(
            next.log.id.0, next.revision,
            "acknowledged writes may count on the quota"
        );
        let (ends_round, least_parts) = (
            self.rounds.has_cleaned(registry, next),
            self.rounds.least_parts(next),
        );
        let level_parts = match (registry.overrides.quota, registry.loan_demand(next.id)) {
            (Some(fixed), _) if fixed.is_lowered && next.log.sharing.is_none() => 0,
            (Some(_), _) => return,
            _ if ends_round || next.is_idle() => 0,
            _ if self.surpluses.is_trimmed(next.id) => {
                least_parts + ahead_parts(registry, next, 0) / 4
            }
            (_, LoanDemand::Recall(level_parts @ 1..)) => level_parts,
            _ => return,
        };

        let counted_on_parts =
            counted_on_parts.min(limit_parts(registry, registry.volume(next.id)));
        cut(next, least_parts.max(level_parts).max(counted_on_parts));
        if ends_round {
            self.rounds.end(next);
        }
        self.surpluses.forget_peak(next.id);
        registry.demand_of_loan(next.id, LoanDemand::None);
    }

    /// Recalls the loans on these servers. Returns whether any space is on its way.
    pub(crate) fn reclaim(
        &mut self,
        registry: &Registry,
        servers: &[ServerId],
        except: Option<VolumeId>,
    ) -> bool {
        let mut is_coming = false;
        for &server in servers {
            is_coming |=
                self.rounds.press(registry, server, except) | self.promises.is_freeing(server);
        }
        is_coming
    }

    /// A real need has found no room on the server, and no loan to recall. Returns whether the trash has some.
    pub(crate) fn call_on_trash(&mut self, registry: &Registry, server: ServerId) -> bool {
        let has_trash = registry.has_trash_on(server);
        self.starved.extend(has_trash.then_some(server));
        has_trash
    }

    /// The servers on which only the trash can meet a need.
    pub(crate) fn take_starved(&mut self) -> BTreeSet<ServerId> {
        std::mem::take(&mut self.starved)
    }

    /// On small disks a volume's room ahead may take much of the servers that its new groups have in common with
    /// its old ones. Those groups would starve, so the volume gives its loan back, and asks anew.
    pub(crate) fn make_way_for_new_shares(&mut self, registry: &Registry, next: &Volume) {
        let volume = registry.volume(next.id);
        let most_parts = next.shares.iter().map(|it| it.quota_parts).max();
        let is_new =
            |it: &&Share| next.held_parts(it) == 0 && Some(2 * it.quota_parts) < most_parts;
        let added = next.shares.iter().filter(is_new);
        let mut servers = added.flat_map(|it| members(registry.group(it.group)));
        let spare_parts = self.rounds.yield_parts(volume);
        if spare_parts > FULL_MARGIN_PARTS
            && servers.any(|it| self.promises.free_parts(registry, it) < 2 * spare_parts)
        {
            self.rounds.begin(volume);
        }
    }

    /// Whether somebody waits for the volume's loan.
    pub(crate) fn is_pressed(&self, volume: VolumeId) -> bool {
        self.rounds.has(volume)
    }

    /// All such volumes.
    pub(crate) fn pressed(&self) -> impl Iterator<Item = VolumeId> {
        self.rounds.volumes()
    }

    /// Whether the volume should leave its log, since no commit of a holder will return its loan.
    pub(crate) fn is_shrinking(
        &self,
        registry: &Registry,
        liveness: &Liveness,
        volume: &Volume,
    ) -> bool {
        self.rounds.needs_new_log(registry, volume, liveness.now())
            || volume.is_shared() && self.surpluses.is_due(registry, liveness, volume)
    }

    /// Makes the demands that are due.
    pub(crate) fn review(&mut self, registry: &mut Registry, liveness: &Liveness) {
        let now = liveness.now();
        for volume in std::mem::take(&mut self.refused) {
            snapshots::delete_temporary(registry, volume);
        }
        if *self.review_at.get_or_insert(now + REVIEW_INTERVAL) <= now
            && registry.overrides.quota.is_none()
        {
            self.review_at = None;
            self.sweep(registry, now);
            self.recall_in_background(registry, liveness);
            self.relieve_shrunken(registry);
        }
        self.rounds.review(registry, now);
    }

    fn recall_in_background(&mut self, registry: &mut Registry, liveness: &Liveness) {
        let now = liveness.now();
        for id in self.surpluses.take_idle(now) {
            self.rounds.begin(registry.volume(id));
        }
        for id in Vec::from_iter(self.surpluses.trimmed()) {
            let volume = registry.volume(id);
            if !volume.is_shared()
                && !self.rounds.has(id)
                && self.surpluses.is_due(registry, liveness, volume)
            {
                let level_parts =
                    settled_quota_parts(volume) + ahead_parts(registry, volume, 0) / 4;
                if level_parts + TRIFLE_PARTS < quota_parts(volume) {
                    registry.demand_of_loan(id, LoanDemand::Recall(level_parts));
                }
                self.surpluses.forget_peak(id);
            }
        }

        self.loans.expire(now);
        if !self.loans.has_contests() || !registry.is_current() {
            return;
        }
        for id in self.rota.next(registry.kept_volumes(), LOANS_PER_REVIEW) {
            let volume = registry.volume(id);
            let is_asked =
                self.rounds.has(id) || matches!(registry.loan_demand(id), LoanDemand::Recall(_));
            match self.loans.recall_level(registry, volume, now) {
                Some(level_parts) if !is_asked && !volume.is_idle() => {
                    registry.demand_of_loan(id, LoanDemand::Recall(level_parts))
                }
                // The steward has few places, and closes need them more.
                Some(_)
                    if !is_asked
                        && self.rounds.can_yield(volume)
                        && self.pressed().next().is_none() =>
                {
                    self.rounds.begin(volume)
                }
                _ => {}
            }
        }
    }

    /// A demand that has not been met lapses, and is made again if it is still called for.
    fn sweep(&mut self, registry: &mut Registry, now: Instant) {
        if *self.sweep_at.get_or_insert(now + SWEEP_INTERVAL) <= now {
            self.sweep_at = None;
            self.rounds.forgive();
            self.shrunken.extend(registry.servers.keys());
            for id in Vec::from_iter(registry.loan_demands().filter(|&it| !self.rounds.has(it))) {
                registry.demand_of_loan(id, LoanDemand::None);
            }
        }
    }

    /// Every volume on a server whose capacity has been lowered below its promises gives its loan back.
    fn relieve_shrunken(&mut self, registry: &Registry) {
        for id in std::mem::take(&mut self.shrunken) {
            let slots = registry.servers.get(&id).and_then(|it| it.slots());
            if slots.is_some_and(|slots| self.promises.promised_parts(registry, id) > slots)
                && is_binding(registry, id, Purpose::Wish)
                && self.reclaim(registry, &[id], None)
            {
                self.shrunken.insert(id);
            }
        }
    }

    /// The registry now has the `new` record.
    pub(crate) fn handle_record(
        &mut self,
        registry: &Registry,
        old: &Volume,
        new: &Volume,
        now: Instant,
    ) {
        self.promises.handle_record(registry, old, new, now);
        self.surpluses.handle_record(new);
        if new.is_idle() || new.is_deleted {
            self.rounds.forget_need(new.id);
        }
        if new.is_deleted {
            self.rounds.forget(new.id);
            self.loans.forget(new.id);
        }
    }
}

/// The most that the volume's user may ask for. No correct holder asks for more, and a liar must not take
/// what it could not fill. The steward has no limit, since a liar may have filled all this with litter.
pub(crate) fn limit_parts(registry: &Registry, volume: &Volume) -> u64 {
    match volume.is_used_by(&registry.meta.manager) {
        true => u64::MAX / 2,
        false => 2 * full_need(volume),
    }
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

/// The most that a holder's need is believed while others lack room, with so many bytes that it has yet to store.
/// A liar would claim all that there is.
fn credible_parts(registry: &Registry, liveness: &Liveness, volume: &Volume, bytes: u64) -> u64 {
    let parts = stored_parts(registry, liveness, volume).max(live_parts(volume));
    charge_parts(volume, 2 * parts + parts_for(volume, bytes))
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
