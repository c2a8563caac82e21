//! Which pins the clones need, and the rollbacks and flattenings that admins have asked for.
//!
//! A snapshot's record says nothing of its clones, so any number of them cost it nothing. Each clone's own
//! record names the pins that it inherits. An old copy of the state may lack a clone, and would take such
//! a pin for needless. So the servers that store a pin also keep the records of its heirs, and report them.
//!
//! **Invariant.** A clone is confirmed once 2f+1 members of one of a pin's groups have its record. A pin
//! goes only after n − f members of each have reported, in this term, no record that the state lacks. One
//! correct member is in both sets.

use stonework_control::tenant_of;
use stonework_map::{Ancestor, GroupId, Pin, PinId, ServerId, Verified, Volume, VolumeId};
use stonework_mutant::mutant;

use super::{Registry, members};

impl Registry {
    /// Whether nothing needs a pin that has no name.
    pub(crate) fn may_drop_pin(&self, volume: VolumeId, pin: &Pin) -> bool {
        !self.may_have_heirs(volume, pin) && !self.volume(volume).is_fork(pin)
    }

    pub(crate) fn may_have_heirs(&self, volume: VolumeId, pin: &Pin) -> bool {
        let has_agreed = |&(group, _): &(GroupId, _)| {
            let group = self.group(group);
            let agreeing = members(group).filter(|it| self.agreeing_servers.contains(it));
            agreeing.count() >= group.code.quorum() || mutant!(trusts_list_of_clones)
        };
        let is_meant = |it: &Ancestor| key_of(it) == (volume, pin.id);
        self.heir_counts.contains_key(&(volume, pin.id)) && !mutant!(clone_without_pin)
            || self.is_copy(volume, pin.id)
            || (self.strays.values()).any(|it| it.ancestors().iter().any(is_meant))
            || !pin.view.catalogs.iter().all(has_agreed)
    }

    /// The volumes that the state knows to inherit from this pin.
    pub(crate) fn count_heirs(&self, volume: VolumeId, pin: PinId) -> usize {
        self.heir_counts.get(&(volume, pin)).copied().unwrap_or(0)
    }

    /// Whether each of the clone's ancestors has a group in which more than `faults` times f members pass
    /// the test.
    pub(crate) fn has_witnesses(
        &self,
        clone: &Volume,
        faults: usize,
        test: impl Fn(ServerId) -> bool,
    ) -> bool {
        let is_enough = |&(group, _): &(GroupId, _)| {
            let group = self.group(group);
            members(group).filter(|&it| test(it)).count() > faults * group.code.faults()
        };
        let mut ancestors = clone.ancestors().iter();
        ancestors.all(|it| it.catalogs.is_empty() || it.catalogs.iter().any(is_enough))
    }

    /// The server has reported no record that the state lacks.
    pub(crate) fn note_agreement(&mut self, server: ServerId) {
        if self.agreeing_servers.insert(server) {
            let mut pinned = self.volumes_on(server);
            pinned.retain(|&id| !self.volume(id).pins.is_empty());
            pinned.into_iter().for_each(|id| self.want_record(id));
        }
    }

    /// A recovery does without this record's groups. Its servers would otherwise never agree, and so
    /// keep every pin for ever.
    pub(crate) fn note_stray(&mut self, record: Verified<Volume>) {
        if record.revision > self.known_revision(record.id) {
            mutant!(ignores_strays => return);
            self.strays.insert(record.id, record);
        }
    }

    /// Takes out the strays whose groups are known by now.
    pub(crate) fn take_strays_with_groups(&mut self) -> Vec<Verified<Volume>> {
        let mut strays = std::mem::take(&mut self.strays);
        let found = strays.extract_if(.., |_, it| self.has_groups_of(it));
        let found = Vec::from_iter(found.map(|(_, it)| it));
        self.strays = strays;
        found
    }

    /// The newest of the volume's revisions that is no news, or 0.
    pub(crate) fn known_revision(&self, id: VolumeId) -> u64 {
        let kept = self.volumes.get(&id).map_or(0, |it| it.record.revision);
        kept.max(self.strays.get(&id).map_or(0, |it| it.revision))
    }

    pub(crate) fn want_rollback(&mut self, id: VolumeId, pin: PinId) {
        if !mutant!(rollback_keeps_grants) {
            self.doubt_inherited_grants(id);
        }
        self.end_unknown_attachments(id);
        let entry = self.want(id);
        (entry.wanted_rollback, entry.wanted_flattening) = (Some(pin), None);
        entry.needs_fence = !mutant!(resets_unfenced);
    }

    pub(crate) fn want_flattening(&mut self, id: VolumeId, is_wanted: bool) {
        self.want(id).wanted_flattening = Some(is_wanted);
    }

    /// The pins of `ancestor` that the clone or its tenant's other clones inherit, and how many clones do each.
    pub(crate) fn pins_inherited_beside(
        &self,
        clone: VolumeId,
        ancestor: VolumeId,
    ) -> impl Iterator<Item = (PinId, u64)> {
        let key = |pin| (ancestor, self.tenant_key(clone), PinId(pin));
        let pins = self.tenants_heirs.range(key(0)..=key(u64::MAX));
        pins.map(|(&(_, _, pin), &count)| (pin, count))
    }

    fn tenant_key(&self, id: VolumeId) -> String {
        tenant_of(&self.volumes[&id].name)
            .unwrap_or_default()
            .into()
    }

    fn keys_as_tenants_heir(&self, id: VolumeId) -> Vec<(VolumeId, String, PinId)> {
        let volume = self.volume(id);
        let ancestors = volume.ancestors().iter().filter(|_| volume.is_live());
        Vec::from_iter(ancestors.map(|it| (it.volume, self.tenant_key(id), it.pin)))
    }

    pub(super) fn index_heir(&mut self, id: VolumeId) {
        for key in self.keys_as_tenants_heir(id) {
            *self.tenants_heirs.entry(key).or_default() += 1;
        }
        let volume = self.state.volume(id);
        for ancestor in volume.ancestors() {
            *self.heir_counts.entry(key_of(ancestor)).or_default() += 1;
        }
        for group in volume.inherited_groups() {
            self.group_volumes
                .entry(group)
                .or_default()
                .heirs
                .insert(id);
        }
    }

    pub(super) fn unindex_heir(&mut self, id: VolumeId) {
        for key in self.keys_as_tenants_heir(id) {
            let count = self.tenants_heirs.remove(&key);
            if let left @ 1.. = count.expect("the heir was counted") - 1 {
                self.tenants_heirs.insert(key, left);
            }
        }
        let volume = self.state.volumes[&id].record.clone();
        for group in volume.inherited_groups() {
            self.group_volumes
                .entry(group)
                .or_default()
                .heirs
                .remove(&id);
        }
        for ancestor in volume.ancestors() {
            let count = self.heir_counts.remove(&key_of(ancestor));
            if let left @ 1.. = count.expect("the heir was counted") - 1 {
                self.heir_counts.insert(key_of(ancestor), left);
            } else if self.volumes.contains_key(&ancestor.volume) {
                self.want_record(ancestor.volume);
            }
        }
    }
}

fn key_of(ancestor: &Ancestor) -> (VolumeId, PinId) {
    (ancestor.volume, ancestor.pin)
}
