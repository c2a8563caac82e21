//! What is promised of each server's space.
//!
//! A server refuses only what would pass a volume's quota, so the quotas on one server must fit its disk.
//!
//! **Invariant.** No quota is raised beyond what each member has left after the signed records, the
//! proposed ones, and the lowered ones that the member has yet to act on. Only an
//! [undersized](crate::small_disks) member is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use stonework_map::{GroupId, ServerId, Share, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_volume::quota_parts;

use super::disks::{Purpose, limit_parts, room_parts, usable_log_bytes, usable_parts};
use crate::liveness::{Liveness, MAX_SILENCE};
use crate::needs::{Needs, Space};
use crate::registry::{Registry, log_members, members, sources};

/// Space that the registry's records do not promise, and that is not free all the same.
struct Hold {
    volume: VolumeId,
    revision: u64,
    space: Space,
    /// `None` while the record that takes the space is a proposal. Otherwise a record has given the space
    /// up, and this is how long the server gets to say that it has acted on that.
    until: Option<Instant>,
    /// Whether that time is over, and the members still store more than the quota.
    is_littered: bool,
}

#[derive(Default)]
pub(crate) struct Promises {
    holds: BTreeMap<ServerId, Vec<Hold>>,
    /// The servers at which each volume's proposals have holds.
    proposed_on: BTreeMap<VolumeId, BTreeSet<ServerId>>,
}

impl Promises {
    /// A proposal that the last manager has left may yet be signed, so its space stays set aside.
    pub(super) fn new(registry: &Registry) -> Self {
        let mut promises = Self::default();
        for entry in registry.volumes.values() {
            promises.hold(entry.proposed_space.clone(), &entry.record, None);
        }
        promises
    }

    /// The parts that the server is known to have left for holders.
    pub(crate) fn free_parts(&self, registry: &Registry, server: ServerId) -> u64 {
        let usable_parts = usable_parts(registry, server).unwrap_or(0);
        usable_parts.saturating_sub(self.promised_parts(registry, server))
    }

    /// The bytes that the server can still promise to logs.
    pub(crate) fn free_log_bytes(&self, registry: &Registry, server: ServerId) -> u64 {
        let held_bytes: u64 = self.held(server).map(|it| it.log_bytes).sum();
        usable_log_bytes(registry, server)
            .saturating_sub(registry.logs_on(server).quota_bytes + held_bytes)
    }

    pub(super) fn promised_parts(&self, registry: &Registry, server: ServerId) -> u64 {
        let groups = (registry.groups_of(server)).chain(registry.coming_groups(server));
        let quotas = groups.map(|it| registry.volumes_in(it.id).quota_parts);
        quotas.chain(self.held(server).map(|it| it.parts)).sum()
    }

    fn held(&self, server: ServerId) -> impl Iterator<Item = Space> {
        self.holds
            .get(&server)
            .into_iter()
            .flatten()
            .map(|it| it.space)
    }

    /// Whether a record has given up parts of the server, which are about to be free.
    pub(super) fn is_freeing(&self, server: ServerId) -> bool {
        let mut holds = self.holds.get(&server).into_iter().flatten();
        holds.any(|hold| hold.until.is_some() && hold.space.parts > 0 && !hold.is_littered)
    }

    /// Raises the lowest quotas towards this sum. If it is not reached, returns the servers that are full.
    pub(super) fn raise(
        &self,
        registry: &Registry,
        next: &mut Volume,
        target_parts: u64,
        purpose: Purpose,
    ) -> Vec<ServerId> {
        if target_parts <= quota_parts(next) {
            return Vec::new();
        }
        let mut left = self.left_parts(registry, next, purpose);
        raise_within(registry, next, target_parts, &mut left)
    }

    /// What each of the volume's servers has left for this purpose, once the volume has its `next` record.
    pub(super) fn left_parts(
        &self,
        registry: &Registry,
        next: &Volume,
        purpose: Purpose,
    ) -> BTreeMap<ServerId, u64> {
        let mut left = BTreeMap::new();
        let raised = excess(registry, next, registry.volume(next.id));
        for server in next
            .shares
            .iter()
            .flat_map(|it| sources(registry.group(it.group)).chain(registry.newcomer(it.group)))
        {
            let limit_parts = limit_parts(registry, server, purpose).unwrap_or(u64::MAX);
            let taken_parts = self.promised_parts(registry, server)
                + raised.get(&server).map_or(0, |it| it.parts);
            left.insert(server, limit_parts.saturating_sub(taken_parts));
        }

        left
    }

    /// Sets aside what a proposal takes beyond the volume's record.
    pub(crate) fn handle_proposal(&mut self, registry: &mut Registry, next: &Volume) {
        let spaces = excess(registry, next, registry.volume(next.id));
        let mut most = registry.volumes[&next.id].proposed_space.clone();
        for (&server, space) in &spaces {
            let most = most.entry(server).or_default();
            most.parts = most.parts.max(space.parts);
            most.log_bytes = most.log_bytes.max(space.log_bytes);
        }
        if !spaces.is_empty() {
            registry.set_proposed_space(next.id, most);
        }
        self.hold(spaces, next, None);
    }

    /// The registry now has the `new` record, and the servers are yet to give up what only the `old` one
    /// took.
    pub(super) fn handle_record(
        &mut self,
        registry: &Registry,
        old: &Volume,
        new: &Volume,
        now: Instant,
    ) {
        for server in self.proposed_on.remove(&new.id).unwrap_or_default() {
            let holds = self.holds.entry(server).or_default();
            holds.retain(|hold| hold.volume != new.id || hold.until.is_some());
        }
        self.hold(excess(registry, old, new), new, Some(now + MAX_SILENCE));
    }

    fn hold(&mut self, spaces: BTreeMap<ServerId, Space>, record: &Volume, until: Option<Instant>) {
        let (volume, revision) = (record.id, record.revision);
        for (server, space) in spaces {
            if until.is_none() {
                self.proposed_on.entry(volume).or_default().insert(server);
            }
            self.holds.entry(server).or_default().push(Hold {
                volume,
                revision,
                space,
                until,
                is_littered: false,
            });
        }
    }

    /// Frees what the server has given up, by its last report. Returns whether there was any.
    ///
    /// A server that is down or says nothing must not stop the others' growth. It hears of the lower
    /// quota as soon as it is back, and until then can only refuse a part for a moment. But a lying holder can
    /// return parts that it has filled, and those are not free until a close has swept them away.
    pub(crate) fn release(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        server: ServerId,
    ) -> bool {
        let Some(holds) = self.holds.get_mut(&server) else {
            return false;
        };
        let is_released = |hold: &mut Hold| {
            let status = liveness.get(server).and_then(|it| it.volume(hold.volume));
            let has_acted = status.is_none_or(|status| {
                let volume = registry.volume(hold.volume);
                let quota = |group| {
                    volume
                        .share(group)
                        .filter(|_| !volume.is_deleted)
                        .map_or(0, |it| it.quota_parts)
                };
                status.revision >= hold.revision
                    && status
                        .shares
                        .iter()
                        .all(|it| it.stored_parts <= quota(it.group))
            });
            let is_late = hold.until.is_some_and(|until| until <= liveness.now());
            hold.is_littered = is_late && stores_beyond_quota(registry, liveness, hold.volume);
            hold.until.is_some() && has_acted || is_late && !hold.is_littered
        };
        holds.extract_if(.., |hold| is_released(hold)).count() > 0
    }
}

/// Whether f+1 members of a group say that they store more for the volume than its quota.
fn stores_beyond_quota(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    mutant!(lends_littered_parts => return false);
    let volume = registry.volume(id);
    !volume.is_deleted
        && volume.shares.iter().any(|share| {
            let up = members(registry.group(share.group)).filter(|&it| liveness[it].is_up());
            let statuses = up.filter_map(|it| liveness[it].share(id, share.group));
            statuses
                .filter(|it| it.stored_parts > share.quota_parts)
                .count()
                > volume.code.faults()
        })
}

/// Whether the volume's charge could rise to so many parts, once all loans were back.
pub(super) fn fits_beside_charges(registry: &Registry, volume: &Volume, charge_parts: u64) -> bool {
    let mut bare = volume.clone();
    for (share, present) in bare.shares.iter_mut().zip(&volume.shares) {
        share.quota_parts = Needs::of(volume, present).present_parts;
    }
    let servers = (volume.shares.iter()).flat_map(|it| registry.members_to_be(it.group));
    let left = servers.map(|it| (it, room_parts(registry, it).unwrap_or(u64::MAX)));
    raise_within(registry, &mut bare, charge_parts, &mut left.collect()).is_empty()
}

/// Raises the lowest quotas towards this sum, given what each member has left. If the sum is not reached,
/// returns the servers that have nothing left.
pub(super) fn raise_within(
    registry: &Registry,
    next: &mut Volume,
    target_parts: u64,
    left: &mut BTreeMap<ServerId, u64>,
) -> Vec<ServerId> {
    while let missing_parts @ 1.. = target_parts.saturating_sub(quota_parts(next)) {
        let shares = next.shares.len() as u64;
        let room = |share: &Share| {
            (registry.members_to_be(share.group))
                .map(|it| left[&it])
                .min()
                .unwrap_or(0)
        };
        let open = next.shares.iter_mut().filter(|share| room(share) > 0);
        let Some(share) = open.min_by_key(|share| share.quota_parts) else {
            let full = left.iter().filter(|&(_, &parts)| parts == 0);
            return full.map(|(&server, _)| server).collect();
        };

        // Groups share their servers, so the first must not take all the room.
        let step_parts = missing_parts.min(room(share)).div_ceil(shares);
        share.quota_parts += step_parts;
        for server in registry.members_to_be(share.group) {
            left.entry(server).and_modify(|parts| *parts -= step_parts);
        }
    }
    Vec::new()
}

/// Lowers the quotas by what a commit returns. It may be a liar's, so their sum stays at least at `kept_parts`.
pub(super) fn take_back(next: &mut Volume, returned: &[(GroupId, u64)], kept_parts: u64) {
    let mut excess_parts = quota_parts(next).saturating_sub(kept_parts);
    for &(group, parts) in returned.iter().take(next.shares.len()) {
        if let Some(at) = next.shares.iter().position(|it| it.group == group) {
            let unused_parts = next.shares[at]
                .quota_parts
                .saturating_sub(next.held_parts(&next.shares[at]));
            let parts = parts.min(unused_parts).min(excess_parts);
            next.shares[at].quota_parts -= parts;
            excess_parts -= parts;
        }
    }
}

/// Lowers the quotas towards this sum, in proportion to what each has unused.
pub(super) fn cut(next: &mut Volume, kept_parts: u64) {
    let excess_parts = quota_parts(next).saturating_sub(kept_parts);
    let unused = |share: &Share| share.quota_parts.saturating_sub(next.held_parts(share));
    let unused = Vec::from_iter(next.shares.iter().map(unused));
    let (mut excess_parts, mut unused_parts) = (excess_parts, unused.iter().sum::<u64>());
    for (share, own_parts) in next.shares.iter_mut().zip(unused).filter(|(_, it)| *it > 0) {
        let cut = u128::from(excess_parts) * u128::from(own_parts) / u128::from(unused_parts);
        let cut_parts = (cut as u64).min(own_parts);
        share.quota_parts -= cut_parts;
        excess_parts -= cut_parts;
        unused_parts -= own_parts;
    }
}

/// What a record takes at each server.
fn footprint(registry: &Registry, volume: &Volume) -> BTreeMap<ServerId, Space> {
    let mut spaces = BTreeMap::<_, Space>::new();
    if volume.is_deleted {
        return spaces;
    }
    for share in &volume.shares {
        for server in sources(registry.group(share.group)).chain(registry.newcomer(share.group)) {
            spaces.entry(server).or_default().parts += share.quota_parts;
        }
    }
    for server in log_members(volume) {
        spaces.entry(server).or_default().log_bytes = volume.log.quota_bytes;
    }
    spaces
}

/// What one record of a volume takes beyond another, at each server where it takes more.
fn excess(registry: &Registry, one: &Volume, other: &Volume) -> BTreeMap<ServerId, Space> {
    let (mut spaces, others) = (footprint(registry, one), footprint(registry, other));
    spaces.retain(|server, space| {
        let other = others.get(server).copied().unwrap_or_default();
        space.parts = space.parts.saturating_sub(other.parts);
        space.log_bytes = space.log_bytes.saturating_sub(other.log_bytes);
        *space != Space::default()
    });
    spaces
}
