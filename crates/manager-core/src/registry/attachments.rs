//! The registry's attachments, and the mode and the grants that follow from them.
//!
//! **Invariants.**
//! - A volume's writers are one exclusive holder or any number of sharers, and never both.
//! - The end of an attachment calls for a record that voids its grant. That of a writer calls for a
//!   fence too.

use std::collections::BTreeSet;

use stonework_control::{Attachment, AttachmentId, Capability};
use stonework_ledger::next::{claim, grant};
use stonework_map::{
    Access, Claim, Credentials, Grant, Incarnation, Mode, PinId, PublicKey, Volume, VolumeId,
};
use stonework_mutant::mutant;

use super::{AttachmentEntry, Event, Registry, next};
use crate::audit::audit;

/// The most nodes that one volume may be attached to.
pub(crate) const MAX_ATTACHMENTS: usize = 8192;

/// The index of one volume's attachments.
#[derive(Default)]
pub(super) struct VolumeAttachments {
    all: BTreeSet<AttachmentId>,
    /// With the standby, and without those of snapshots.
    readers: BTreeSet<AttachmentId>,
    writers: BTreeSet<AttachmentId>,
}

impl Registry {
    /// The attachments of the volume itself, from the oldest on.
    pub(crate) fn attached(
        &self,
        volume: VolumeId,
    ) -> impl Iterator<Item = (AttachmentId, &AttachmentEntry)> {
        self.attached_to(volume, None)
    }

    /// Those of one snapshot, or of the volume itself.
    pub(crate) fn attached_to(
        &self,
        volume: VolumeId,
        snapshot: Option<PinId>,
    ) -> impl Iterator<Item = (AttachmentId, &AttachmentEntry)> {
        (self.all_attached(volume)).filter(move |(_, it)| it.snapshot == snapshot)
    }

    /// Those of the volume and of all its snapshots.
    pub(crate) fn all_attached(
        &self,
        volume: VolumeId,
    ) -> impl Iterator<Item = (AttachmentId, &AttachmentEntry)> {
        let index = self.volume_attachments.get(&volume);
        let ids = index.into_iter().flat_map(|it| &it.all);
        ids.map(|&id| (id, &self.state.attachments[&id]))
    }

    /// `VOL`, or `VOL@SNAP`.
    pub(crate) fn subject_name(&self, volume: VolumeId, snapshot: Option<PinId>) -> String {
        let entry = &self.volumes[&volume];
        match snapshot.and_then(|id| entry.record.snapshot(id)) {
            Some(pin) => format!("{}@{}", entry.name, pin.name),
            None => entry.name.clone(),
        }
    }

    /// The nodes that may write the volume.
    pub(crate) fn writers(&self, volume: VolumeId) -> impl Iterator<Item = &str> {
        let index = self.volume_attachments.get(&volume);
        let ids = index.into_iter().flat_map(|it| &it.writers);
        ids.map(|id| self.state.attachments[id].node.as_str())
    }

    /// The writer that the record names as its user, or else the one that is expected to open it.
    pub(crate) fn holder(&self, volume: VolumeId) -> Option<&str> {
        let user = self.state.volume(volume).user;
        (self.writers(volume)).find(|&node| user.is_none_or(|it| it.key == self.nodes[node].key))
    }

    pub(crate) fn mode(&self, volume: VolumeId) -> Mode {
        let Some(index) = self.volume_attachments.get(&volume) else {
            return Mode::Sole;
        };
        let is_reader = |id: &AttachmentId| !self.attachments[id].is_standby;
        match index.writers.first().map(|id| self.attachments[id].access) {
            Some(Access::Shared) => Mode::Shared,
            None if index.readers.iter().any(is_reader) => Mode::SharedReads,
            _ => Mode::Sole,
        }
    }

    /// Whether the volume itself has a reader or a standby.
    pub(crate) fn has_readers(&self, volume: VolumeId) -> bool {
        (self.volume_attachments.get(&volume)).is_some_and(|it| !it.readers.is_empty())
    }

    /// How many attachments may write the volume.
    pub(crate) fn count_writers(&self, volume: VolumeId) -> usize {
        (self.volume_attachments.get(&volume)).map_or(0, |it| it.writers.len())
    }

    /// Whether the attachment is one of this volume, and of the node that has this key now.
    pub(crate) fn is_attached(&self, id: AttachmentId, volume: VolumeId, key: &PublicKey) -> bool {
        let entry = self.state.attachments.get(&id);
        self.is_registered(key)
            && entry.is_some_and(|it| it.volume == volume && self.nodes[&it.node].key == *key)
    }

    pub(crate) fn capability(&self, id: AttachmentId) -> Capability {
        Capability::derive(&self.key, self.state.attachments[&id].volume, id)
    }

    /// The [`Proof::tag`](stonework_control::Proof::tag) of an attachment of the node with this key.
    pub(crate) fn tag(&self, attachment: &Attachment, node: &PublicKey) -> blake3::Hash {
        let Attachment {
            id,
            volume,
            snapshot,
            access,
            is_standby,
            proof,
            ..
        } = attachment;
        let facts = (
            id,
            volume,
            snapshot,
            access,
            is_standby,
            &proof.node,
            proof.role,
            proof.revision,
            node,
        );
        let secret = blake3::derive_key("stonework 1 attachment proof", &self.key.seed());
        blake3::keyed_hash(
            &secret,
            &borsh::to_vec(&facts).expect("writing to memory cannot fail"),
        )
    }

    /// The credentials of the attachment's volume, with its grant if it may need one.
    pub(crate) fn credentials_of(&self, id: AttachmentId) -> Credentials {
        let entry = &self.state.attachments[&id];
        let (key, may_write) = (self.nodes[&entry.node].key, entry.access.may_write());
        let mut credentials = self.credentials(entry.volume);
        credentials.demands.claim = entry.claim;
        let (volume, pin) = (&credentials.volume, entry.snapshot);
        if entry.access != Access::Exclusive || volume.log.sharing.is_some() {
            let grant = grant(volume, id, key, may_write);
            credentials.grant = Some(self.sign(Grant { pin, ..grant }));
        }
        credentials
    }

    pub(crate) fn attach(&mut self, entry: AttachmentEntry) {
        let id = AttachmentId(next(&mut self.state.meta.last_number));
        self.set_attachment(id, Some(entry));
    }

    pub(crate) fn detach(&mut self, id: AttachmentId) {
        let AttachmentEntry { volume, access, .. } = self.forget_attachment(id);
        let entry = self.want(volume);
        entry.ended_attachments.push(id);
        entry.needs_fence |= access.may_write() && !mutant!(detaches_without_close);
    }

    /// The caller proposes the record that voids the last process, if there was one. Returns whether the claim is taken.
    pub(crate) fn note_claim(
        &mut self,
        id: AttachmentId,
        incarnation: Incarnation,
        after: u64,
    ) -> bool {
        let entry = &self.state.attachments[&id];
        let volume = self.state.volume(entry.volume);
        let claim = claim(volume, entry.claim, incarnation, after);
        let Some(claim) = claim.filter(|it| self.has_own_id(id, it)) else {
            return false;
        };
        let volume = volume.id;
        let last = std::mem::replace(&mut self.state.attachments.edit(&id).claim, claim);
        if last.incarnation != Incarnation(0) {
            (self.state.volumes.edit(&volume).ended_attachments).push(last.id());
        }
        true
    }

    /// Whether the end of this attachment's claim would void no other attachment's process.
    fn has_own_id(&self, id: AttachmentId, claim: &Claim) -> bool {
        let AttachmentEntry { volume, node, .. } = &self.state.attachments[&id];
        let key = &self.nodes[node].key;
        // A holder of release 0.3.0 has not bound its claim to its key. After a restore, only the record may have it.
        let holder = self.volume_attachments[volume].writers.first();
        let noted = holder.filter(|it| **it != id);
        let noted = noted.map(|it| self.state.attachments[it].claim.incarnation);
        let user = self.state.volume(*volume).user.filter(|it| it.key != *key);
        let mut shown = noted.into_iter().chain(user.map(|it| it.incarnation));
        let is_holders = shown.any(|incarnation| {
            Claim {
                incarnation,
                ..*claim
            }
            .id()
                == claim.id()
        });
        if is_holders && !mutant!(takes_old_holders_claim) {
            return false;
        }
        claim.may_be_made_by(key) || mutant!(takes_claim_of_any_key)
    }

    /// A restored manager cannot know that an attachment has had no process.
    pub(super) fn doubt_claims(&mut self) {
        for id in Vec::from_iter(self.state.attachments.keys().copied()) {
            if self.state.attachments[&id].claim.number == 0 {
                self.state.attachments.edit(&id).claim.number = 1;
            }
        }
    }

    /// Makes a standby the volume's only writer. It keeps its address.
    pub(crate) fn promote_standby(&mut self, id: AttachmentId) {
        let AttachmentEntry {
            volume,
            node,
            claim,
            ..
        } = self.state.attachments[&id].clone();
        for writer in self.volume_attachments[&volume].writers.clone() {
            self.detach(writer);
        }
        let name = &self.state.volumes[&volume].name;
        audit!(INFO, volume = name, node, "a standby has taken over");
        let entry = AttachmentEntry::new(volume, node, Access::Exclusive);
        self.set_attachment(id, Some(AttachmentEntry { claim, ..entry }));

        // Clients tell the new grant from the old by the revision that comes with it.
        self.want_fence(volume);
    }

    /// The node has proved that a lost manager gave it this attachment.
    pub(crate) fn adopt_attachment(&mut self, id: AttachmentId, mut entry: AttachmentEntry) {
        // It may have had a process.
        entry.claim.number = 1;
        tracing::info!(volume = %entry.volume, node = entry.node, "relearned an attachment");
        self.set_attachment(id, Some(entry));
    }

    /// A standby that the volume's record names as its user has taken over.
    pub(super) fn relearn_takeover(&mut self, volume: VolumeId) {
        let is_user = |node: &String| self.volume(volume).is_used_by(&self.nodes[node].key);
        let promoted = self
            .attached(volume)
            .find(|(_, it)| it.is_standby && is_user(&it.node));
        if let Some((id, standby)) = promoted {
            let entry = AttachmentEntry::new(volume, standby.node.clone(), Access::Exclusive);
            self.adopt_attachment(id, entry);
        }
    }

    /// Forgets the attachments that may have ended between the state's record and this later one. Within
    /// an epoch the record lists those.
    pub(super) fn forget_ended_attachments(&mut self, later: &Volume) {
        let may_have_ended = |id: &AttachmentId| {
            later.grants.epoch != self.state.volume(later.id).grants.epoch
                || later.grants.fenced.contains(id)
                || !later.is_live()
                || (self.attachments[id].snapshot).is_some_and(|it| later.snapshot(it).is_none())
        };
        let ended = self
            .all_attached(later.id)
            .map(|(id, _)| id)
            .filter(may_have_ended);
        for id in Vec::from_iter(ended) {
            self.forget_attachment(id);
        }
    }

    /// An admin means to end attachments beyond those that the state has. A further sharer needs no
    /// record, so nothing tells a snapshot of the state that it lacks one. Only a new epoch voids such a
    /// grant, and one in each term is enough.
    pub(crate) fn doubt_inherited_grants(&mut self, volume: VolumeId) {
        if self.inherited_epochs.remove(&volume) {
            self.want(volume).has_unknown_grants = true;
        }
    }

    /// An admin decides who has the volume, so whatever a lost manager has given out must end.
    pub(crate) fn end_unknown_attachments(&mut self, volume: VolumeId) {
        if !self.volumes[&volume].has_unknown_grants {
            return;
        }
        let user = self.volume(volume).user;
        let has_unknown_user =
            user.is_some_and(|it| it.key != self.meta.manager) && self.holder(volume).is_none();
        let entry = self.want(volume);
        entry.must_void_unknown_grants = true;
        entry.needs_fence |= has_unknown_user;
    }

    pub(super) fn index_attachment(&mut self, id: AttachmentId) {
        let entry = &self.state.attachments[&id];
        let index = self.volume_attachments.entry(entry.volume).or_default();
        index.all.insert(id);
        match entry.access.may_write() {
            true => _ = index.writers.insert(id),
            false => index.readers.extend(entry.snapshot.is_none().then_some(id)),
        }
        let own = self.node_attachments.entry(entry.node.clone());
        own.or_default().insert(id);
    }

    /// Has every node that the volume is attached to look at its list again.
    pub(super) fn tell_attached(&mut self, volume: VolumeId) {
        let nodes = Vec::from_iter(self.all_attached(volume).map(|(_, it)| it.node.clone()));
        (self.events).extend(
            nodes
                .into_iter()
                .map(|node| Event::AttachmentsChanged { node }),
        );
    }

    /// A standby sends no petition that would bring it the records, and a server's removal waits until it has them.
    pub(super) fn tell_standbys(&mut self, volume: VolumeId) {
        let standbys = self.attached(volume).filter(|(_, it)| it.is_standby);
        let nodes = Vec::from_iter(standbys.map(|(_, it)| it.node.clone()));
        (self.events).extend(
            nodes
                .into_iter()
                .map(|node| Event::AttachmentsChanged { node }),
        );
    }

    fn forget_attachment(&mut self, attachment: AttachmentId) -> AttachmentEntry {
        let entry = self.state.attachments[&attachment].clone();
        let (name, node) = (
            self.subject_name(entry.volume, entry.snapshot),
            entry.node.clone(),
        );
        audit!(INFO, volume = name, node, "detached a volume");
        self.set_attachment(attachment, None);
        self.events.push(Event::Detached { node, attachment });
        entry
    }

    fn set_attachment(&mut self, id: AttachmentId, entry: Option<AttachmentEntry>) {
        let either = entry.as_ref().or(self.state.attachments.get(&id));
        let AttachmentEntry { volume, node, .. } = either.expect("it is old or new").clone();
        let (mode, had_readers) = (self.mode(volume), self.has_readers(volume));

        let index = self.volume_attachments.entry(volume).or_default();
        for set in [&mut index.all, &mut index.readers, &mut index.writers] {
            set.remove(&id);
        }
        if index.all.is_empty() {
            self.volume_attachments.remove(&volume);
        }
        if let Some(old) = self.state.attachments.get(&id) {
            (self.node_attachments.entry(old.node.clone()).or_default()).remove(&id);
        }

        if let Some(entry) = entry {
            self.state.attachments.insert(id, entry);
            self.index_attachment(id);
            self.events.push(Event::AttachmentsChanged { node });
        } else {
            self.state.attachments.remove(&id);
        }
        if (self.mode(volume), self.has_readers(volume)) != (mode, had_readers) {
            self.tell_attached(volume);
        }
    }
}
