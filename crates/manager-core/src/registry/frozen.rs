//! The groups whose records may be old, and how such a group ends if nobody is left to tell.
//!
//! **Problem.** After a back-up, a group may have got volumes and have moved to other servers. If those are away,
//! and its old members have blank disks, nobody tells a restored manager so. A record that it then signed would
//! outrank the true one, and a new volume's log would seem to vouch for the old one.
//!
//! **Rule.** A recovery *freezes* every group, and a blank disk freezes its groups that have no volume. A frozen
//! group gets no new record and no new volume. It thaws once its members [vouch](crate::liveness::Liveness::vouches_for)
//! for it, and a member that has come with a blank disk meanwhile does not remember it. Both facts are stored.
//!
//! If the disks are truly lost, an empty group never thaws. New groups take its place. When one of its members is
//! to leave, it is *retired*: it counts as no server's group any more, which takes no signature. A volume that
//! turns up with it brings it back.

use stonework_map::{GroupId, ServerId, Volume};
use stonework_mutant::mutant;

use super::state::Freeze;
use super::{Registry, sources};

impl Registry {
    /// Whether the group is frozen or retired.
    pub(crate) fn is_frozen(&self, group: GroupId) -> bool {
        self.frozen_groups.contains_key(&group)
    }

    /// The groups that may yet thaw.
    pub(crate) fn awaiting_thaw(&self) -> impl Iterator<Item = GroupId> {
        let frozen = self.frozen_groups.iter();
        frozen.filter_map(|(&id, &it)| (it == Freeze::Frozen).then_some(id))
    }

    /// The server's first report to this process has come from a blank disk.
    pub(crate) fn note_blank_arrival(&mut self, server: ServerId) {
        let groups = self.shards_of(server).map(|it| it.id);
        let empty = groups.filter(|&it| self.volumes_in(it).live.is_empty());
        for id in Vec::from_iter(empty.filter(|_| !mutant!(blank_disks_freeze_nothing))) {
            self.state.frozen_groups.insert(id, Freeze::Frozen);
        }
        if !self.is_current() || self.awaiting_thaw().next().is_some() {
            self.state.blank_arrivals.insert(server, ());
        }
    }

    /// Whether the server's disk can say nothing for the group's record.
    pub(crate) fn has_come_blank(&self, server: ServerId, group: GroupId) -> bool {
        self.is_frozen(group) && self.blank_arrivals.contains_key(&server)
    }

    /// Thaws the groups that pass the test.
    pub(crate) fn thaw(&mut self, is_vouched_for: impl Fn(&Self, GroupId) -> bool) {
        assert!(self.is_current());
        for id in Vec::from_iter(self.awaiting_thaw().filter(|&it| is_vouched_for(self, it))) {
            self.state.frozen_groups.remove(&id);
        }
        if self.awaiting_thaw().next().is_none() {
            for server in Vec::from_iter(self.blank_arrivals.keys().copied()) {
                self.state.blank_arrivals.remove(&server);
            }
        }
    }

    pub(crate) fn retire_group(&mut self, id: GroupId) {
        assert!(self.is_frozen(id) && self.volumes_in(id).readers().next().is_none());
        tracing::warn!(
            group = id.0,
            "retiring an empty group that too few disks remember"
        );
        self.state.frozen_groups.insert(id, Freeze::Retired);
        let wants = |it: &&_| self.volumes[it].wanted_groups.contains(&id);
        for volume in Vec::from_iter(self.kept_volumes.iter().filter(wants).copied()) {
            self.want(volume).wanted_groups.retain(|&it| it != id);
        }
    }

    /// Brings back the retired groups that a volume's record names.
    pub(super) fn reinstate_groups_of(&mut self, volume: &Volume) {
        if self.frozen_groups.is_empty() || volume.is_deleted {
            return;
        }
        for id in volume.groups() {
            if self.is_retired(id) {
                self.adopt_group(self.groups[&id].0.clone());
            }
        }
    }

    /// Freezes a group whose record a recovery has found. Its servers must be registered, though some may have
    /// been removed while it was retired.
    pub(super) fn freeze_adopted(&mut self, id: GroupId) {
        mutant!(retires_for_good => if self.is_retired(id) { return });
        self.state.frozen_groups.insert(id, Freeze::Frozen);
        for server in Vec::from_iter(sources(self.group(id))) {
            self.state.servers.edit(&server).groups_ever.insert(id);
        }
    }
}
