//! The volumes in the [trash](crate::trash).

use std::collections::BTreeSet;

use stonework_map::{ServerId, VolumeId};

use super::{Registry, VolumeEntry, members};
use crate::needs::Needs;

impl Registry {
    pub(crate) fn trash(&self) -> &BTreeSet<VolumeId> {
        &self.trash
    }

    /// Those that the manager may purge by itself. On an old copy of the state, any of the others might have been
    /// restored since.
    pub(crate) fn purgeable(&self) -> impl Iterator<Item = VolumeId> {
        let is_checked = |id: &VolumeId| {
            self.is_current() && !self.unchecked.contains(id)
                || stonework_mutant::mutant!(purges_on_old_state)
        };
        self.trash.iter().copied().filter(is_checked)
    }

    pub(crate) fn purges(&self) -> impl Iterator<Item = VolumeId> {
        self.purges.iter().copied()
    }

    /// The parts that the volume's purge would free on the server, unless it can free none. A clone may be all that
    /// keeps a deleted snapshot, and nobody knows how much only that takes.
    pub(crate) fn freed_by_purge(&self, id: VolumeId, server: ServerId) -> Option<u64> {
        let volume = self.volume(id);
        let has_server = |group| members(self.group(group)).any(|it| it == server);
        let shares = volume.shares.iter().filter(|it| has_server(it.group));
        let own_parts = shares.map(|it| Needs::of(volume, it).present_parts).sum();
        let keeps_pin = volume.ancestors().iter().any(|it| {
            let owner = self.volumes.get(&it.volume);
            owner.is_some_and(|owner| owner.record.snapshot(it.pin).is_none())
                && it.catalogs.iter().any(|&(group, _)| has_server(group))
        });
        (own_parts > 0 || keeps_pin).then_some(own_parts)
    }

    /// Whether some of the server's space could be had from the trash, or is on its way from there.
    pub(crate) fn has_trash_on(&self, server: ServerId) -> bool {
        (self.purgeable().chain(self.purges())).any(|id| self.freed_by_purge(id, server).is_some())
    }

    /// Takes away the volume's name and its attachments at once, and calls its pending snapshots off.
    pub(crate) fn want_trashed(&mut self, id: VolumeId, now_seconds: u64) {
        for pin in Vec::from_iter(self.volumes[&id].demanded_pins()) {
            self.want_snapshot_deleted(id, pin);
        }
        self.want_deletion(id);
        self.want(id).trashed_at_seconds = Some(now_seconds);
        self.trash.insert(id);
    }

    pub(crate) fn want_purge(&mut self, id: VolumeId) {
        assert!(self.trash.remove(&id));
        self.purges.insert(id);
        let entry = self.want(id);
        (entry.trashed_at_seconds, entry.needs_fence) = (None, true);
    }

    /// Forgets the purges that have ended, or that nobody should wait for any more.
    pub(crate) fn review_purges(&mut self, has_stalled: impl Fn(VolumeId) -> bool) {
        let volumes = &self.state.volumes;
        (self.purges).retain(|&id| volumes[&id].awaits_purge() && !has_stalled(id));
    }

    pub(crate) fn want_restored(&mut self, id: VolumeId, name: String) {
        assert!(self.trash.contains(&id) && !self.volume_names.contains_key(&name));
        self.put_volume(VolumeEntry {
            name,
            is_deleted: false,
            trashed_at_seconds: None,
            has_doubtful_name: false,
            ..self.volumes[&id].clone()
        });
        self.delete_abandoned_snapshots_of(id);
        self.want_record(id);
    }
}
