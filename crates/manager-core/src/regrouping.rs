//! How a volume that was created before its host was known comes to be near that host.
//!
//! **Problem.** In a fleet, a host keeps links to all servers of its volumes, and batches worse the more those
//! are. But a volume is usually created first, and attached later.
//!
//! **Rule.** A volume that has no data of its own is placed again when it is attached to a holder, as if it
//! had been created near that one. The record with its new groups goes before the holder's opening, and the
//! volume is then [introduced](crate::new_volumes) to those. No data is copied.
//!
//! Nothing here is stored. If the manager dies before it has proposed the record, the volume stays where it is.

use std::collections::BTreeMap;

use stonework_control::Role;
use stonework_ledger::next;
use stonework_map::{GroupId, Volume, VolumeId};

use crate::heartbeats::Heartbeats;
use crate::liveness::Liveness;
use crate::new_volumes::Introductions;
use crate::planner::Planner;
use crate::registry::{Registry, most_used};
use crate::spreading;

/// The groups that volumes are to have, until their records do.
#[derive(Default)]
pub(crate) struct Regroupings(BTreeMap<VolumeId, Vec<GroupId>>);

impl Regroupings {
    /// The volume has been attached.
    pub(crate) fn plan(
        &mut self,
        registry: &mut Registry,
        (liveness, heartbeats): (&Liveness, &Heartbeats),
        (planner, introductions): (&mut Planner, &Introductions),
        id: VolumeId,
    ) {
        stonework_mutant::mutant!(stays_where_it_was_made => return);
        let Some(host) = only_holder(registry, id) else {
            return;
        };
        if self.0.contains_key(&id) || !is_free_to_go(registry, id) {
            return;
        }

        let neighbours = registry.attached_volumes(&host).filter(|&it| it != id);
        let nearby = most_used(neighbours.flat_map(|it| self.groups_of(registry, it)));
        let present = self.groups_of(registry, id);
        let Some(groups) = planner.place_again(registry, liveness, id, &nearby, &self.0) else {
            return;
        };

        // No proposal may name a group that only the manager's database has.
        let is_known = |&it: &GroupId| {
            let mut volumes = registry.volumes_in(it).live.iter();
            spreading::is_ready(registry, liveness, heartbeats, registry.group(it))
                || liveness.can_write(registry.group(it))
                    && volumes.any(|&it| introductions.is_done(it))
        };
        let added = Vec::from_iter(groups.iter().copied().filter(|it| !present.contains(it)));
        // A volume that is near already moves only to have fewer groups.
        let is_near = present.iter().all(|it| nearby.contains(it));
        if (groups.len() < present.len() || !is_near && !added.is_empty())
            && added.iter().all(is_known)
        {
            self.0.insert(id, groups);
            registry.want_record(id);
        }
    }

    /// The volume's next record, if it is to have other groups and still may.
    pub(crate) fn next_record(&mut self, registry: &Registry, id: VolumeId) -> Option<Volume> {
        let (groups, volume) = (self.0.get(&id)?, registry.volume(id));
        let is_done = (volume.shares.iter().map(|it| &it.group)).eq(groups);
        let is_frozen = groups.iter().any(|&it| registry.is_frozen(it));
        if is_done || is_frozen || !is_free_to_go(registry, id) {
            self.0.remove(&id);
            return None;
        }
        let groups = Vec::from_iter(groups.iter().map(|&it| registry.group(it)));
        Some(next::regroup(volume, &groups))
    }

    fn groups_of(&self, registry: &Registry, id: VolumeId) -> Vec<GroupId> {
        (self.0.get(&id).cloned()).unwrap_or_else(|| registry.volumes[&id].placed_groups())
    }
}

/// The node that alone has the volume attached, and may write it. An import's own client is no host.
fn only_holder(registry: &Registry, id: VolumeId) -> Option<String> {
    let node = registry.holder(id)?;
    let is_alone = registry.all_attached(id).nth(1).is_none();
    (is_alone && registry.nodes[node].role != Role::Ephemeral).then(|| node.into())
}

fn is_free_to_go(registry: &Registry, id: VolumeId) -> bool {
    let entry = &registry.volumes[&id];
    registry.is_current()
        && !entry.is_deleted
        && entry.wanted_groups.is_empty()
        && next::may_regroup(&entry.record)
}

/// Whether a manager with this state could have given the volume the groups of the `next` record.
pub(crate) fn explains(registry: &Registry, next: &Volume) -> bool {
    let is_known = |group, epoch| (registry.groups.get(&group)).is_some_and(|it| epoch <= it.epoch);
    next::may_regroup(registry.volume(next.id))
        && next::may_regroup(next)
        && next.shares.iter().all(|it| is_known(it.group, it.epoch))
}
