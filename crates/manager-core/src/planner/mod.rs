//! Where shards go: the groups of a new volume ([`Placer`]), and the one change of membership, a
//! *move*.
//!
//! A move replaces one member of one group in a new epoch. Replacing the dead, draining, rebalancing
//! and changing a key are all this step. The member that leaves stays in the record as the *former*
//! one, from which the joiner can fetch, and no other member is replaced meanwhile. It keeps its copy until
//! the joiner has all of it, and takes its seat back if the joiner dies or is [overdue](joiners).
//!
//! No plan is stored. Each is worked out afresh from the registry and the latest reports, so a
//! restart of any party has nothing to resume.

mod capacity;
pub(crate) mod default_code;
mod joiners;
mod moves;
pub(crate) mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_control::Refusal;
use stonework_map::{Code, GroupId, ServerId, VolumeId};

pub(crate) use self::capacity::rebuild_warning;
use self::moves::{Memory, Plan};
pub(crate) use self::moves::{awaits_maintenance, joiner};
use self::placement::{MAX_SMALL_CLUSTER, Placer};
use crate::liveness::Liveness;
use crate::quotas::Quotas;
use crate::registry::Registry;
use crate::settings::Settings;
use crate::space::{Permille, SpaceModel};
use crate::upkeep::Upkeep;

/// News that comes together is planned for together.
const PLAN_DELAY: Duration = Duration::from_millis(20);
/// A fleet's plan takes longer, and so waits longer.
const PLAN_DELAY_PER_SERVER: Duration = Duration::from_micros(500);
/// Without news, a plan is due after so many of those delays. Only in a fleet is that longer than a tick.
const DELAYS_PER_PLAN: u32 = 8;

pub(crate) struct Planner {
    pub(crate) settings: Settings,
    /// When the next plan is due, if there has been news since the last.
    plan_at: Option<Instant>,
    plan_delay: Duration,
    planned_at: Option<Instant>,
    /// How many servers the last plan has measured. A recovering manager measures none.
    measured_servers: usize,
    /// As of the last plan.
    space: SpaceModel,
    memory: Memory,
    /// The volumes that have more groups than their sizes call for, only because the fleet had few volumes when
    /// they were created. A record does not tell those from one that was given its groups to grow into.
    finely_cut: BTreeSet<VolumeId>,
}

impl Planner {
    pub(crate) fn new(settings: Settings, now: Instant) -> Self {
        Self {
            settings,
            plan_at: None,
            plan_delay: PLAN_DELAY,
            planned_at: None,
            measured_servers: 0,
            space: SpaceModel::default(),
            memory: Memory::new(now),
            finely_cut: BTreeSet::new(),
        }
    }

    pub(crate) fn plan_at(&self) -> Option<Instant> {
        self.plan_at
    }

    /// While servers' reports wait, each turn brings news, and more is sure to come. So only the routine plans are made.
    pub(crate) fn is_due(&self, now: Instant, is_tick: bool, do_reports_wait: bool) -> bool {
        let is_old = |at| at + self.plan_delay * DELAYS_PER_PLAN <= now;
        !do_reports_wait && self.plan_at.is_some_and(|due| due <= now)
            || is_tick && (self.plan_delay == PLAN_DELAY || self.planned_at.is_none_or(is_old))
    }

    pub(crate) fn plan_soon(&mut self, now: Instant) {
        self.plan_at.get_or_insert(now + self.plan_delay);
    }

    /// Ends the moves that are done, and starts those that can be started.
    pub(crate) fn plan(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        quotas: &mut Quotas,
        upkeep: &mut Upkeep,
    ) {
        self.plan_at = None;
        self.planned_at = Some(liveness.now());
        self.plan_delay = PLAN_DELAY.max(PLAN_DELAY_PER_SERVER * registry.servers.len() as u32);
        self.measured_servers = 0;
        if registry.is_current() {
            self.measured_servers = registry.servers.len();
            let Self {
                settings,
                space,
                memory,
                ..
            } = self;
            Plan {
                registry,
                liveness,
                quotas,
                upkeep,
                settings,
                space,
                memory,
            }
            .run();
        }
    }

    /// The list of groups for a new volume, of which some may be new. Those in `nearby` are
    /// preferred in a large cluster.
    pub(crate) fn place_volume(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        code: Code,
        size_bytes: u64,
        nearby: Option<Vec<GroupId>>,
    ) -> Result<Vec<GroupId>, Refusal> {
        if let Some(groups) = &registry.overrides.groups {
            return Ok(groups.clone());
        }
        self.measure_if_outdated(registry, liveness);
        Placer::new(registry, liveness, &self.space, code).place(
            size_bytes,
            nearby,
            self.settings.shards_per_server,
        )
    }

    /// A volume that has no plan to grow has been created with so many groups.
    pub(crate) fn note_groups(&mut self, id: VolumeId, size_bytes: u64, groups: usize) {
        if groups > placement::fleet_list_length(size_bytes, None) {
            self.finely_cut.insert(id);
        }
    }

    /// In a fleet, groups of the pool in place of the volume's own, of which those in `nearby` are preferred.
    /// `planned` has the groups to which other volumes are on their way.
    pub(crate) fn place_again(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        id: VolumeId,
        nearby: &[GroupId],
        planned: &BTreeMap<VolumeId, Vec<GroupId>>,
    ) -> Option<Vec<GroupId>> {
        let may_have_fewer = self.finely_cut.remove(&id);
        if !placement::is_fleet(registry) {
            return None;
        }
        self.measure_if_outdated(registry, liveness);
        let code = registry.volume(id).code;
        let placer = Placer::new(registry, liveness, &self.space, code);
        placer.place_again(id, may_have_fewer, nearby, planned)
    }

    /// Measuring a fleet takes milliseconds, and its last plan is at most a few seconds old.
    fn measure_if_outdated(&mut self, registry: &Registry, liveness: &Liveness) {
        let is_outdated = self.plan_at.is_some() || self.measured_servers != registry.servers.len();
        if registry.servers.len() <= MAX_SMALL_CLUSTER || is_outdated {
            self.space = capacity::measure(registry, liveness);
        }
    }

    /// The groups to add to a volume that grows to this size, of which some may be new.
    pub(crate) fn spread_volume(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        id: VolumeId,
        size_bytes: u64,
    ) -> Result<Vec<GroupId>, Refusal> {
        if registry.overrides.groups.is_some() {
            return Ok(Vec::new());
        }
        self.space = capacity::measure(registry, liveness);
        let entry = &registry.volumes[&id];
        let (code, present) = (entry.record.code, entry.placed_groups());
        let placer = Placer::new(registry, liveness, &self.space, code);
        placer.extend(&present, size_bytes, self.settings.shards_per_server)
    }

    /// Refuses to promise `added_bytes` more if the volumes, once written in full, would pass the
    /// configured limit.
    pub(crate) fn check_overcommit(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        code: Code,
        added_bytes: u64,
    ) -> Result<(), Refusal> {
        let Some(limit_percent) = self.settings.max_provisioned_percent else {
            return Ok(());
        };
        self.space = capacity::measure(registry, liveness);
        capacity::check_overcommit(registry, &self.space, limit_percent, code, added_bytes)
    }

    /// How much of the limit on overcommitment is used, if there is one.
    pub(crate) fn percent_of_overcommit_limit(&self, registry: &Registry) -> Option<u128> {
        let limit_percent = self.settings.max_provisioned_percent?;
        (capacity::promised_bytes(registry) * 100).checked_div(capacity::limit_bytes(
            registry,
            &self.space,
            limit_percent,
        ))
    }

    /// The failure domain that holds most, and how full its loss would make the fullest of the
    /// other servers.
    pub(crate) fn fill_after_rebuild<'a>(
        &self,
        registry: &'a Registry,
    ) -> Option<(&'a str, Permille)> {
        capacity::fill_after_rebuild(registry, &self.space)
    }

    /// Why the server cannot be drained or replaced, by the last plan.
    pub(crate) fn blocked_reason(&self, server: ServerId) -> Option<&String> {
        self.memory.blocked.get(&server)
    }

    /// How many members are down and how many may be, if that is too many for any to be replaced.
    pub(crate) fn too_many_down(
        &self,
        registry: &Registry,
        liveness: &Liveness,
    ) -> Option<(usize, usize)> {
        moves::too_many_down(registry, liveness, &self.settings)
    }

    /// How much longer a server that is down is waited for before it is replaced.
    pub(crate) fn grace_left(&self, liveness: &Liveness, server: ServerId) -> Duration {
        self.memory
            .grace_left(liveness, self.settings.grace, server)
    }
}
