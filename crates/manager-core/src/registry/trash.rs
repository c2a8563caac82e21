//! The volumes in the [trash](crate::trash).

use std::collections::BTreeSet;

use stonework_control::tenant_of;
use stonework_map::{PinId, ServerId, Share, VolumeId};

use super::{Registry, VolumeEntry, members};
use crate::needs::Needs;

/// What a purge would free on one server.
#[derive(Clone, Copy)]
pub(crate) struct Freed {
    pub(crate) parts: u64,
    /// Whether live clones would go on keeping most of the volume's data there.
    pub(crate) is_inherited: bool,
}

impl Registry {
    pub(crate) fn trash(&self) -> &BTreeSet<VolumeId> {
        &self.trash
    }

    /// Whether the manager may purge the volume by itself. On an old copy of the state, one whose log has not
    /// answered might have been restored since.
    pub(crate) fn is_purgeable(&self, id: VolumeId) -> bool {
        let is_checked = self.is_current() && !self.unchecked.contains(&id);
        self.trash.contains(&id) && (is_checked || stonework_mutant::mutant!(purges_on_old_state))
    }

    pub(crate) fn purgeable(&self) -> impl Iterator<Item = VolumeId> {
        (self.trash.iter().copied()).filter(|&id| self.is_purgeable(id))
    }

    /// The tenant's volumes in the trash.
    pub(crate) fn trash_of(&self, tenant: &str) -> impl Iterator<Item = VolumeId> {
        let trash = self.trash.iter().copied();
        trash.filter(move |id| tenant_of(&self.volumes[id].name) == Some(tenant))
    }

    pub(crate) fn purges(&self) -> impl Iterator<Item = VolumeId> {
        self.purges.iter().copied()
    }

    /// What the volume's purge would free on the server, unless it can free nothing. Deleted clones may be all that
    /// keeps a deleted snapshot, and nobody knows how much only that takes.
    pub(crate) fn freed_by_purge(&self, id: VolumeId, server: ServerId) -> Option<Freed> {
        let volume = self.volume(id);
        let has_server = |group| members(self.group(group)).any(|it| it == server);
        let sum = |of: &dyn Fn(&Share) -> u64| -> u64 {
            let shares = volume.shares.iter().filter(|it| has_server(it.group));
            shares.map(of).sum()
        };
        let inherited = (volume.pins.iter()).filter(|it| self.has_live_heirs(id, it.id));
        let kept_parts = inherited.map(|pin| sum(&|it| pin.view.catalog(it.group).parts));
        let kept_parts = kept_parts.max().unwrap_or(0);
        let parts = sum(&|it| Needs::of(volume, it).present_parts).saturating_sub(kept_parts);

        let keeps_pin = volume.ancestors().iter().any(|it| {
            let owner = self.volumes.get(&it.volume);
            owner.is_some_and(|owner| owner.record.snapshot(it.pin).is_none())
                && it.catalogs.iter().any(|&(group, _)| has_server(group))
                && !self.has_live_heirs(it.volume, it.pin)
        });
        (parts > 0 || keeps_pin).then(|| Freed {
            parts,
            is_inherited: 2 * kept_parts > sum(&|it| volume.held_parts(it)),
        })
    }

    fn has_live_heirs(&self, volume: VolumeId, pin: PinId) -> bool {
        let keys = (self
            .tenants_heirs
            .range((volume, String::new(), PinId(0))..))
        .map(|it| it.0);
        keys.take_while(|it| it.0 == volume).any(|it| it.2 == pin)
    }

    /// Whether some of the server's space could be had from the trash, or is on its way from there.
    pub(crate) fn has_trash_on(&self, server: ServerId) -> bool {
        (self.purgeable().chain(self.purges())).any(|id| self.freed_by_purge(id, server).is_some())
    }

    /// How much of it.
    pub(crate) fn trash_parts(&self, server: ServerId) -> u64 {
        let ids = self.purgeable().chain(self.purges());
        let freed = ids.filter_map(|id| self.freed_by_purge(id, server));
        freed.map(|it| it.parts).sum()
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
