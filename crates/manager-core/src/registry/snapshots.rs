//! The snapshots that admins have asked for or deleted, until a record says the same.
//!
//! A snapshot that is taken is a pin in the volume's record and nothing else, so a restored manager relearns
//! it with the record. Its deletion takes the pin's name away, and the pin goes once nothing else needs it.

use stonework_control::{
    Cause, Refusal, RefusalKind, Role, SnapshotName, SnapshotOrigin, is_temporary_snapshot_name,
    is_unfinished_import, temporary_snapshot_name,
};
use stonework_ledger::next;
use stonework_map::{Pin, PinId, Volume, VolumeId};

use super::Registry;
use super::state::WantedSnapshot;
use crate::names;

impl Registry {
    /// A snapshot that is taken, and not being deleted.
    pub(crate) fn find_snapshot(&self, name: &SnapshotName) -> Result<(VolumeId, &Pin), Refusal> {
        let volume = self.find_volume(&name.volume)?;
        let id = self.snapshot_named(volume, &name.snapshot);
        let pin = self
            .volume(volume)
            .snapshot(id.ok_or_else(|| names::no_snapshot(name))?);
        Ok((volume, pin.ok_or_else(|| name.not_taken_yet())?))
    }

    /// What `VOL` or `VOL@SNAP` names.
    pub(crate) fn find_subject(&self, name: &str) -> Result<(VolumeId, Option<PinId>), Refusal> {
        match name.parse() {
            Ok(name) => (self.find_snapshot(&name)).map(|(volume, pin)| (volume, Some(pin.id))),
            Err(_) => Ok((self.find_volume(name)?, None)),
        }
    }

    /// The same, for a change.
    pub(crate) fn find_subject_to_change(
        &self,
        name: &str,
    ) -> Result<(VolumeId, Option<PinId>), Refusal> {
        self.find_volume_to_change(names::volume_of(name))?;
        self.find_subject(name)
    }

    /// Changes whenever a snapshot's reader needs new credentials. Each reader fetches and checks the whole record,
    /// and one host may read hundreds of a volume's snapshots. So commits and later snapshots are no news.
    pub(crate) fn news_of_snapshot(&self, id: VolumeId, pin: PinId) -> u64 {
        let volume = self.volume(id);
        let groups = Vec::from_iter(volume.groups().into_iter().map(|it| self.group(it)));
        let servers = groups.iter().flat_map(|it| super::sources(it));
        let relocations: u64 = (servers.filter_map(|it| self.servers.get(&it)))
            .map(|it| it.relocations)
            .sum();
        let awaited = self.awaited_revisions.get(&id).copied().unwrap_or(0);
        super::volumes::digest(&(
            (self.meta.term, volume.limits, volume.grants.epoch),
            volume.snapshots().take_while(|it| it.id != pin).count(),
            Vec::from_iter(groups.iter().map(|it| it.revision)),
            relocations,
            volume.revision.min(awaited),
        ))
    }

    /// Has the readers of the volume's snapshots follow its records up to this one.
    pub(crate) fn await_revision(&mut self, id: VolumeId, revision: u64) {
        self.awaited_revisions.insert(id, revision);
    }

    /// The names of the volume's snapshots, also of those that are pending or being deleted.
    fn snapshot_names(&self, volume: VolumeId) -> impl Iterator<Item = &String> {
        let entry = &self.volumes[&volume];
        let taken = entry.record.snapshots().map(|it| &it.name);
        taken.chain(entry.wanted_snapshots.iter().map(|it| &it.name))
    }

    /// The snapshot that has this name, whether it is taken or pending.
    pub(crate) fn snapshot_named(&self, volume: VolumeId, name: &str) -> Option<PinId> {
        let entry = &self.volumes[&volume];
        let taken = entry.record.snapshots().map(|it| (it.id, &it.name));
        let mut all = taken.chain(entry.wanted_snapshots.iter().map(|it| (it.id, &it.name)));
        let found = all.find(|(id, it)| *it == name && !entry.deleted_snapshots.contains(id));
        found.map(|(id, _)| id)
    }

    pub(crate) fn want_snapshot(
        &mut self,
        volume: VolumeId,
        name: String,
        asked_at_seconds: u64,
    ) -> PinId {
        let id = PinId(super::next(&mut self.state.meta.last_number));
        self.want(volume).wanted_snapshots.push(WantedSnapshot {
            id,
            name,
            asked_at_seconds,
        });
        self.index_temporary_snapshots(volume);
        self.tell_attached(volume);
        id
    }

    /// Ends the snapshot's attachments too. A pending one stays wanted, since a proposal may have it.
    pub(crate) fn want_snapshot_deleted(&mut self, volume: VolumeId, id: PinId) {
        for attachment in Vec::from_iter(self.attached_to(volume, Some(id)).map(|(it, _)| it)) {
            self.detach(attachment);
        }
        self.want(volume).deleted_snapshots.push(id);
    }

    pub(crate) fn note_origin(&mut self, volume: VolumeId, id: PinId, origin: SnapshotOrigin) {
        if (self.volumes.get(&volume)).is_some_and(|it| it.record.snapshot(id).is_some()) {
            self.state.origins.insert((volume, id), origin);
        }
    }

    /// Drops what is noted of the snapshots that the volume's new entry lacks, and of a deleted volume's back-ups.
    pub(super) fn prune_notes(&mut self, id: VolumeId) {
        let (entry, all) = (
            &self.state.volumes[&id],
            (id, PinId(0))..=(id, PinId(u64::MAX)),
        );
        let is_taken = |&(_, pin): &(VolumeId, PinId)| entry.record.snapshot(pin).is_some();
        (self.state.backups).retain_in(id..=id, |_| !entry.is_deleted);
        self.state.origins.retain_in(all.clone(), is_taken);
        (self.state.images).retain_in(all.clone(), |it| is_taken(it) && !entry.is_deleted);
        (self.state.snapshot_sets).retain_in(all, |it| {
            is_taken(it) || entry.demanded_pins().any(|pin| pin == it.1)
        });
    }

    /// Refuses a volume that an import is writing, or has left half written.
    pub(crate) fn check_is_whole(&self, volume: VolumeId) -> Result<(), Refusal> {
        stonework_mutant::mutant!(hands_out_unfinished => return Ok(()));
        let is_mark =
            |it: &&String| is_unfinished_import(it) && self.snapshot_named(volume, it).is_some();
        let marks = Vec::from_iter(self.snapshot_names(volume).filter(is_mark));
        let Some(oldest) = marks.first() else {
            return Ok(());
        };
        let name = &self.volumes[&volume].name;
        let deletions = marks
            .iter()
            .rev()
            .map(|it| format!(", then `stonework snap rm {name}@{it}`"));
        let deletions = String::from_iter(deletions);
        let message = format!("an import into {name} has not finished");
        Err(Refusal::new(RefusalKind::InUse, message).because(Cause::ImportUnfinished).hint(format!(
            "if it has failed or was killed, import again with --overwrite; or go back to what it began \
             with: `stonework snap rollback {name}@{oldest}`{deletions}"
        )))
    }

    /// Whether this is the name of a temporary snapshot whose ephemeral client is gone.
    pub(crate) fn is_abandoned(&self, snapshot: &str) -> bool {
        is_temporary_snapshot_name(snapshot)
            && !(self.nodes.values()).any(|node| {
                node.role == Role::Ephemeral && temporary_snapshot_name(&node.key) == snapshot
            })
    }

    /// A command that is killed cannot delete the snapshot that it has taken for its own use, and a
    /// recovery forgets both deletions and clients.
    pub(super) fn delete_abandoned_snapshots(&mut self) {
        for volume in std::mem::take(&mut self.with_temporary_snapshots) {
            self.delete_abandoned_snapshots_of(volume);
            self.index_temporary_snapshots(volume);
        }
    }

    pub(super) fn index_temporary_snapshots(&mut self, volume: VolumeId) {
        if (self.snapshot_names(volume)).any(|it| is_temporary_snapshot_name(it)) {
            self.with_temporary_snapshots.insert(volume);
        }
    }

    pub(super) fn delete_abandoned_snapshots_of(&mut self, volume: VolumeId) {
        // Until a recovery ends, the client may yet call.
        let entry = &self.volumes[&volume];
        if !self.is_current() || entry.is_deleted {
            return;
        }
        let abandoned = self
            .snapshot_names(volume)
            .filter(|name| self.is_abandoned(name));
        for id in Vec::from_iter(abandoned.filter_map(|name| self.snapshot_named(volume, name))) {
            self.want_snapshot_deleted(volume, id);
        }
    }

    /// The next record, if the volume's pins call for one that needs no commit. It deletes only snapshots that
    /// have had their [notice](crate::records).
    pub(crate) fn change_of_pins(&self, id: VolumeId, noticed: &[PinId]) -> Option<Volume> {
        let (entry, volume) = (&self.volumes[&id], self.volume(id));
        let is_dropped = |pin: &Pin| pin.name.is_empty() && self.may_drop_pin(id, pin);
        let is_committed = volume.is_idle()
            || volume.user.is_none() && volume.log.sharing.is_some() && volume.log.quota_bytes == 0;
        let taken = Vec::from_iter(entry.demanded_pins().filter(|_| is_committed));
        let is_due = !taken.is_empty()
            || !entry.deleted_snapshots.is_empty()
            || volume.pins.iter().any(is_dropped);
        if !is_due || volume.is_deleted {
            return None;
        }

        let mut next = next::copy(volume);
        let deleted = (next.pins.iter_mut()).filter(|it| noticed.contains(&it.id));
        deleted.for_each(|pin| pin.name.clear());
        next::unpin(&mut next, is_dropped);
        taken
            .into_iter()
            .for_each(|it| _ = next::pin(&mut next, it));
        self.name_snapshots(&mut next);
        Some(next)
    }

    /// Gives the pins that a record adds their names and times.
    pub(crate) fn name_snapshots(&self, next: &mut Volume) {
        for wanted in &self.volumes[&next.id].wanted_snapshots {
            if let Some(pin) = next.pins.iter_mut().rfind(|pin| pin.id == wanted.id) {
                (pin.name, pin.taken_at_seconds) = (wanted.name.clone(), wanted.asked_at_seconds);
            }
        }
    }
}
