//! Gives a node back the attachments that a lost manager has made, so that its guests carry on.
//!
//! Each attachment that a node is told of bears a [`Proof`](stonework_control::Proof). A node claims the
//! attachments that vanish from its list. A proof shows that the attachment existed, and the volume's
//! record shows whether it has ended since: within an epoch of grants it lists every one that has.
//!
//! **Invariant.** No claim undoes a confirmed detach, or anything that an admin has done to the volume's
//! attachments since the restore.

use std::collections::BTreeMap;

use stonework_control::{Attachment, AttachmentId};
use stonework_map::{Access, PublicKey, VolumeId};

use crate::registry::{AttachmentEntry, Principal, Registry, VolumeEntry, provisional_node_name};
use crate::requests::attachments::conflict;

/// The genuine claims that wait for the checks of their volumes' logs. Their nodes repeat them only at their
/// next watches, and the recovery may have ended by then.
#[derive(Default)]
pub(crate) struct Claims(BTreeMap<VolumeId, BTreeMap<(AttachmentId, PublicKey), Attachment>>);

impl Claims {
    /// Returns whether the node is to keep the attachment: it is valid, or cannot be judged yet.
    pub(crate) fn submit(
        &mut self,
        registry: &mut Registry,
        key: PublicKey,
        claim: &Attachment,
    ) -> bool {
        let is_kept = judge(registry, key, claim);
        if is_kept && checked_entry(registry, claim.volume).is_none() {
            // The proof does not cover the name, so that may have any length.
            let name = String::new();
            let waiting = self.0.entry(claim.volume).or_default();
            waiting.insert(
                (claim.id, key),
                Attachment {
                    name,
                    ..claim.clone()
                },
            );
        }
        is_kept
    }

    /// The volume's log has answered.
    pub(crate) fn review(&mut self, registry: &mut Registry, volume: VolumeId) {
        for ((_, key), claim) in self.0.remove(&volume).unwrap_or_default() {
            if registry.is_registered(&key) || !registry.is_current() {
                self.submit(registry, key, &claim);
            }
        }
    }
}

fn checked_entry(registry: &Registry, volume: VolumeId) -> Option<&VolumeEntry> {
    let entry = registry.volumes.get(&volume);
    entry.filter(|_| !registry.unchecked().contains(&volume))
}

fn judge(registry: &mut Registry, key: PublicKey, claim: &Attachment) -> bool {
    let (id, volume) = (claim.id, claim.volume);
    if registry.tag(claim, &key) != claim.proof.tag {
        return false;
    }
    let Some(entry) = checked_entry(registry, volume) else {
        return is_awaited(registry, id, volume);
    };

    let is_deleted =
        |id| entry.record.snapshot(id).is_none() || entry.deleted_snapshots.contains(&id);
    if claim.snapshot.is_some_and(is_deleted) {
        return false;
    }

    let is_user = entry.record.is_used_by(&key) && claim.snapshot.is_none();
    let is_standby = claim.is_standby && !is_user;
    let is_attached = registry.is_attached(id, volume, &key);
    // The end of the user's attachment would also have begun a generation.
    let may_have_ended = claim.proof.revision < entry.record.grants.epoch
        && (!is_user || claim.proof.revision < entry.record.generation.0);
    let is_known = is_attached && (is_standby || !registry.attachments[&id].is_standby);
    if is_known || may_have_ended || !is_awaited(registry, id, volume) {
        return is_attached;
    }
    let Some(node) = register(registry, key, claim) else {
        return false;
    };
    // Its node has changed its key, and no server has shown the revocation of the old one yet.
    let owner = registry
        .attachments
        .get(&id)
        .map(|it| registry.nodes[&it.node].key);
    if owner.is_some_and(|it| it != key && registry.is_registered(&it)) {
        return true;
    }

    let entry = match (is_standby, claim.is_standby) {
        _ if let Some(id) = claim.snapshot => AttachmentEntry::of_snapshot(volume, id, node),
        (true, _) => AttachmentEntry::standby(volume, node),
        (false, true) => AttachmentEntry::new(volume, node, Access::Exclusive),
        (false, false) => AttachmentEntry::new(volume, node, claim.access),
    };
    // A takeover that no record tells of is lost, unless the claimant has since become the user.
    let rivals = rivals(registry, id, &entry);
    if !rivals.is_empty() && !is_user {
        return is_attached;
    }
    rivals.into_iter().for_each(|rival| registry.detach(rival));
    registry.adopt_attachment(id, entry);
    true
}

/// Whether a claim of this attachment might succeed, now or later.
pub(crate) fn is_awaited(registry: &Registry, id: AttachmentId, volume: VolumeId) -> bool {
    let may_be_restored = |entry: &VolumeEntry| {
        entry.trashed_at_seconds.is_some() && registry.unchecked().contains(&volume)
    };
    let may_be_lacking = |entry: &VolumeEntry| {
        // Until the log has answered, a wish to void grants may be an old copy's, and long fulfilled.
        (registry.unchecked().contains(&volume)
            || (!registry.is_current() || entry.has_unknown_grants)
                && !entry.must_void_unknown_grants)
            && (!entry.is_deleted || may_be_restored(entry))
            && !entry.record.grants.fenced.contains(&id)
            && !entry.ended_attachments.contains(&id)
    };
    // The id must not be one of this term. A lost manager's are higher if this one's clock is behind.
    let is_own = (registry.meta.first_number..=registry.meta.last_number).contains(&id.0);
    !is_own && registry.volumes.get(&volume).is_none_or(may_be_lacking)
}

fn rivals(registry: &Registry, id: AttachmentId, entry: &AttachmentEntry) -> Vec<AttachmentId> {
    let rivals = (registry.attached_to(entry.volume, entry.snapshot)).filter(|&(other, it)| {
        other < id && conflict(it, entry) || other > id && conflict(entry, it)
    });
    rivals.map(|(other, _)| other).collect()
}

/// The claimant's name. A recovery registers a node that it lacks, or that has changed its key.
fn register(registry: &mut Registry, key: PublicKey, claim: &Attachment) -> Option<String> {
    if let Some(Principal::Node(name)) = registry.principal(&key) {
        return Some(name.clone());
    }
    registry.check_key_is_unused(&key).ok()?;

    let mut name = claim.proof.node.clone();
    let has_retired_key =
        (registry.nodes.get(&name)).is_some_and(|it| !registry.is_registered(&it.key));
    if registry.kind_of(&name).is_some() && !has_retired_key {
        name = provisional_node_name(key, &name);
    }
    registry.add_node(name.clone(), key, claim.proof.role);
    Some(name)
}
