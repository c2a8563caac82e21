//! Where shards go: the groups of a new volume ([`Placer`]), and the one change of membership, a
//! *move*.
//!
//! A move replaces one member of one group in a new epoch. Replacing the dead, draining, rebalancing
//! and changing a key are all this step. The member that leaves stays in the record as the *former*
//! one, from which the joiner can fetch, and no other member is replaced meanwhile.
//!
//! No plan is stored. Each is worked out afresh from the registry and the latest reports, so a
//! restart of any party has nothing to resume.

mod capacity;
mod moves;
pub(crate) mod placement;

use std::time::{Duration, Instant};

use stonework_control::Refusal;
use stonework_map::{Code, GroupId, ServerId};

pub(crate) use self::capacity::rebuild_warning;
pub(crate) use self::moves::joiner;
use self::moves::{Memory, Plan};
use self::placement::Placer;
use crate::liveness::Liveness;
use crate::quotas::Quotas;
use crate::registry::Registry;
use crate::settings::Settings;
use crate::space::{Permille, SpaceModel};
use crate::upkeep::Upkeep;

/// News that comes together is planned for together.
const PLAN_DELAY: Duration = Duration::from_millis(20);

pub(crate) struct Planner {
    pub(crate) settings: Settings,
    /// When the next plan is due, if there has been news since the last.
    plan_at: Option<Instant>,
    /// As of the last plan.
    space: SpaceModel,
    memory: Memory,
}

impl Planner {
    pub(crate) fn new(settings: Settings, now: Instant) -> Self {
        Self {
            settings,
            plan_at: None,
            space: SpaceModel::default(),
            memory: Memory::new(now),
        }
    }

    pub(crate) fn plan_at(&self) -> Option<Instant> {
        self.plan_at
    }

    pub(crate) fn plan_soon(&mut self, now: Instant) {
        self.plan_at.get_or_insert(now + PLAN_DELAY);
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
        if registry.is_current() {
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
        self.space = capacity::measure(registry, liveness);
        Placer::new(registry, liveness, &self.space, code).place(
            size_bytes,
            nearby,
            self.settings.shards_per_server,
        )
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
