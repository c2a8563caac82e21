//! Attaching volumes to nodes.
//!
//! Servers never ask the manager who may use a volume: they believe its record. An admin attaches a
//! volume to a node, which gives that node the right to petition for it. The end of an attachment is
//! recorded before any other petition is heard.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use stonework_control::{
    Attachment, AttachmentId, Attachments, Cause, Proof, Refusal, RefusalKind, Role,
};
use stonework_map::{Access, Petition, VolumeId};
use stonework_mutant::mutant;

use crate::audit::audit;
use crate::names;
use crate::registry::{AttachmentEntry, MAX_ATTACHMENTS, Registry};
use crate::watchers::Watchers;

/// What an admin may attach a volume as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Plain(Access),
    Standby,
}

impl Kind {
    fn of(entry: &AttachmentEntry) -> Self {
        if entry.is_standby {
            Self::Standby
        } else {
            Self::Plain(entry.access)
        }
    }

    /// Whether a new attachment may be made beside an existing one. A standby is allowed to take
    /// over from one particular holder, so it conflicts with any writer that comes later.
    fn may_join(self, existing: Self) -> bool {
        matches!(
            (self, existing),
            (Self::Plain(Access::ReadOnly), _)
                | (_, Self::Plain(Access::ReadOnly))
                | (Self::Plain(Access::Shared), Self::Plain(Access::Shared))
                | (Self::Standby, Self::Plain(Access::Exclusive))
        )
    }
}

pub(crate) fn attach(
    registry: &mut Registry,
    watchers: &Watchers,
    name: &str,
    node: String,
    kind: Kind,
    force: bool,
) -> Result<VolumeId, Refusal> {
    let (volume, snapshot) = registry.find_subject_to_change(name)?;
    if snapshot.is_some() && kind != Kind::Plain(Access::ReadOnly) {
        return Err(Refusal::new(
            RefusalKind::Invalid,
            format!("{name} is a snapshot, and can only be read"),
        )
        .hint("attach it read-only, or clone it"));
    }
    super::clones::check_not_rolling_back(registry, volume)?;
    if snapshot.is_none() && !super::snapshots::is_importer(registry, &node) {
        registry.check_is_whole(volume)?;
    }
    let attached_to_node = registry.attachments_of(&node)?.len();
    if registry.nodes[&node].role == Role::Admin {
        let message =
            format!("{node} is an admin, and a volume is attached to a gateway or a client");
        return Err(Refusal::new(RefusalKind::Invalid, message)
            .hint("`stonework node list` shows their roles"));
    }

    let own = (registry.attached_to(volume, snapshot)).find(|(_, it)| it.node == node);
    let own = own.map(|(id, entry)| (id, Kind::of(entry)));
    // With `force`, the writer that is to be fenced may be a guest on this very node. Only a new
    // attachment has an address that this guest does not know.
    let ends_writers = force && kind != Kind::Plain(Access::ReadOnly);
    match own {
        Some((_, present)) if present == kind && !ends_writers => return Ok(volume),
        Some((_, Kind::Plain(Access::Exclusive))) if kind == Kind::Standby => {
            return Err(
                Refusal::new(RefusalKind::InUse, format!("{node} already holds {name}"))
                    .because(Cause::OtherMode(node))
                    .hint("name the node that the guest is to move to"),
            );
        }
        _ => {}
    }

    let rivals = snapshot.map_or_else(|| rivals(registry, volume, &node, kind), |_| Vec::new());
    if !force && !rivals.is_empty() {
        let hosts = Vec::from_iter(
            rivals
                .iter()
                .map(|id| registry.attachments[id].node.clone()),
        );
        let nodes = names::list(hosts.iter().map(String::as_str));
        let message = format!("{name} is attached for writing to {nodes}");
        let refusal = Refusal::new(RefusalKind::InUse, message).because(Cause::OtherWriter(hosts));
        return Err(refusal.hint(format!(
            "run `stonework volume detach {name} --node NODE` first, or take it over with --force"
        )));
    }
    if let (Some((id, Kind::Standby)), Kind::Plain(Access::Exclusive)) = (own, kind) {
        check_will_serve(registry, watchers, &node, |other| other < id)?;
        registry.promote_standby(id);
        return Ok(volume);
    }
    if own.is_some() && !force {
        let message = format!(
            "{name} is attached to {node} in another mode, and a change would cut off whoever uses \
             it there"
        );
        let refusal = Refusal::new(RefusalKind::InUse, message);
        return Err(refusal.because(Cause::OtherMode(node.clone())).hint(format!(
            "name another node, run `stonework volume detach {name} --node {node}` first, or use \
             --force"
        )));
    }

    let ended = Vec::from_iter(rivals.into_iter().chain(own.map(|(id, _)| id)));
    let at_limit = |cause, message| {
        let refusal = Refusal::new(RefusalKind::InUse, message);
        Err(refusal.because(cause).hint("detach some first"))
    };
    if attached_to_node >= Attachments::MAX {
        let message = format!(
            "{node} has {} attachments, which is the most",
            Attachments::MAX
        );
        return at_limit(Cause::HostLimit, message);
    }
    if registry.all_attached(volume).count() - ended.len() >= MAX_ATTACHMENTS {
        let message = format!(
            "{} and its snapshots have {MAX_ATTACHMENTS} attachments, which is the most",
            names::volume_of(name)
        );
        return at_limit(Cause::AttachmentLimit, message);
    }
    // A standby may wait for a place, since the holder serves the guest meanwhile.
    if !ended.is_empty() || kind != Kind::Standby && watchers.max_volumes(&node).is_some() {
        check_will_serve(registry, watchers, &node, |other| !ended.contains(&other))?;
    }

    ended.into_iter().for_each(|id| registry.detach(id));
    if snapshot.is_none() {
        if force && kind == Kind::Plain(Access::Exclusive) {
            registry.doubt_inherited_grants(volume);
        }
        registry.end_unknown_attachments(volume);
    }
    audit!(INFO, volume = name, node, mode = ?kind, "attached a volume");
    registry.attach(match kind {
        _ if let Some(id) = snapshot => AttachmentEntry::of_snapshot(volume, id, node),
        Kind::Plain(access) => AttachmentEntry::new(volume, node, access),
        Kind::Standby => AttachmentEntry::standby(volume, node),
    });
    Ok(volume)
}

/// Refuses, as "NAME is attached to NODES", unless there are no such attachments.
pub(super) fn check_detached<'a>(
    name: &str,
    attachments: impl Iterator<Item = (AttachmentId, &'a AttachmentEntry)>,
) -> Result<(), Refusal> {
    let hosts = BTreeSet::from_iter(attachments.map(|(_, it)| it.node.clone()));
    if hosts.is_empty() {
        return Ok(());
    }
    let nodes = names::list(hosts.iter().map(String::as_str));
    let refusal = Refusal::new(RefusalKind::InUse, format!("{name} is attached to {nodes}"));
    Err(refusal.because(Cause::Attached(hosts.into_iter().collect())))
}

/// Whether the later of two attachments of a volume could not have been made beside the earlier.
pub(crate) fn conflict(earlier: &AttachmentEntry, later: &AttachmentEntry) -> bool {
    earlier.node == later.node || !Kind::of(later).may_join(Kind::of(earlier))
}

/// The other nodes' attachments that cannot stay beside a new one of this kind.
fn rivals(registry: &Registry, volume: VolumeId, node: &str, kind: Kind) -> Vec<AttachmentId> {
    // An ephemeral holder is importing an image, so nobody may read beside it either.
    let is_importing = |entry: &AttachmentEntry| {
        entry.access == Access::Exclusive && registry.nodes[&entry.node].role == Role::Ephemeral
    };
    let rivals = registry
        .attached(volume)
        .filter(|(_, it)| it.node != node && (!kind.may_join(Kind::of(it)) || is_importing(it)));
    rivals.map(|(id, _)| id).collect()
}

/// A standby is about to write. The response may be lost, so one that has taken over may ask again.
pub(crate) fn take_over(registry: &mut Registry, id: AttachmentId) -> Result<(), Refusal> {
    let entry = &registry.attachments[&id];
    match Kind::of(entry) {
        Kind::Plain(Access::Exclusive) => {}
        Kind::Standby => {
            registry.check_relearned(entry.volume)?;
            registry.promote_standby(id);
        }
        Kind::Plain(_) => {
            let message = format!("{} is not the volume's standby", entry.node);
            return Err(Refusal::new(RefusalKind::NotAttached, message));
        }
    }
    Ok(())
}

/// Notes what a sharer's or a reader's petition wants of the others: of the holder, or of the steward.
pub(crate) fn note_petition(registry: &mut Registry, id: AttachmentId, petition: &Petition) {
    let AttachmentEntry {
        volume, ref node, ..
    } = registry.attachments[&id];
    let record = registry.volume(volume);
    match *petition {
        // A holder never asks, so the user is an earlier process of this node, or an opening that it has given up.
        Petition::Share if record.is_used_by(&registry.nodes[node].key) => {
            registry.want_fence(volume)
        }
        Petition::Barrier => registry.ask_for_barrier(volume),
        Petition::Retire(log) if record.is_shared() && record.log.id == log => {
            registry.want_new_log(volume)
        }
        _ => {}
    }
}

/// A gateway at its limit would leave a further attachment waiting for good. The limit is not stored, so
/// a gateway that has yet to name it may have the lowest.
fn check_will_serve(
    registry: &Registry,
    watchers: &Watchers,
    node: &str,
    is_ahead: impl Fn(AttachmentId) -> bool,
) -> Result<(), Refusal> {
    let ahead = registry
        .attachments_of(node)?
        .iter()
        .filter(|&&id| is_ahead(id))
        .count();
    let may_have_limit = registry.nodes[node].role == Role::Gateway && !watchers.has_watched(node);
    match watchers.max_volumes(node) {
        None if may_have_limit && ahead >= Attachments::MIN_SERVED => {
            let message = format!(
                "{node} has {ahead} volumes, and has not told this manager how many it can serve"
            );
            Err(Refusal::new(RefusalKind::InUse, message)
                .because(Cause::HostLimit)
                .hint("wait until `stonework node list` shows it as up, or name another node"))
        }
        Some(limit) if ahead >= limit => {
            let message = format!("{node} can serve only {limit} volumes, and has them");
            Err(Refusal::new(RefusalKind::InUse, message)
                .because(Cause::HostLimit)
                .hint("detach one, raise the gateway's `memory_bytes`, or name another node"))
        }
        _ => Ok(()),
    }
}

pub(crate) fn detach(
    registry: &mut Registry,
    name: &str,
    node: Option<&str>,
) -> Result<VolumeId, Refusal> {
    let (volume, snapshot) = registry.find_subject_to_change(name)?;
    if let Some(node) = node.filter(|&node| !registry.nodes.contains_key(node)) {
        return Err(names::not_found("node", node));
    }
    let meant = (registry.attached_to(volume, snapshot))
        .filter(|(_, it)| node.is_none_or(|node| it.node == node));
    let meant = Vec::from_iter(meant.map(|(id, _)| id));
    let is_shared = |it: &Registry| {
        it.attached(volume)
            .any(|(_, it)| it.access == Access::Shared)
    };
    let was_shared = is_shared(registry);
    meant.iter().for_each(|&id| registry.detach(id));

    // Whoever has detached the last sharer in the list counts on it that nobody writes.
    let ends_sharing = was_shared && !is_shared(registry) && !mutant!(spares_unknown_sharers);
    if snapshot.is_none() && (node.is_none() || meant.is_empty() || ends_sharing) {
        registry.doubt_inherited_grants(volume);
    }
    registry.end_unknown_attachments(volume);
    Ok(volume)
}

/// The node's attachment of the volume with this name, and that volume.
pub(crate) fn find(
    registry: &Registry,
    node: &str,
    name: &str,
) -> Result<(AttachmentId, VolumeId), Refusal> {
    // A node is not told whether a volume that is not its own exists.
    let own = registry.find_subject(name).ok().and_then(|subject| {
        let is_meant = |it: &AttachmentEntry| (it.volume, it.snapshot) == subject;
        let mut own = registry.attachments_of(node).ok()?.iter();
        Some((
            *own.find(|id| is_meant(&registry.attachments[id]))?,
            subject.0,
        ))
    });
    if let Some((_, volume)) = own {
        registry.check_name_is_confirmed(volume)?;
    }
    own.ok_or_else(|| {
        let message = format!(
            "no volume named {} is attached to {node}",
            names::quoted(name)
        );
        Refusal::new(RefusalKind::NotAttached, message)
            .hint("attach it with `stonework volume attach`")
    })
}

/// The response to a node's watch. Its digest is never 0, which a node sends when it has seen no
/// list yet.
pub(crate) fn list(registry: &Registry, node: &str) -> Result<Attachments, Refusal> {
    let list = Vec::from_iter(
        registry
            .attachments_of(node)?
            .iter()
            .map(|&id| describe(registry, id)),
    );
    let mut hasher = DefaultHasher::new();
    for it in &list {
        (it.id, &it.name, it.news, it.is_standby, it.is_unopened).hash(&mut hasher);
        it.reconnect_below_bytes.hash(&mut hasher);
    }
    Ok(Attachments {
        digest: hasher.finish() | 1,
        list,
    })
}

pub(crate) fn describe(registry: &Registry, id: AttachmentId) -> Attachment {
    let AttachmentEntry {
        volume,
        snapshot,
        ref node,
        access,
        is_standby,
        ..
    } = registry.attachments[&id];
    let entry = &registry.volumes[&volume];
    let news = match snapshot {
        Some(pin) => registry.news_of_snapshot(volume, pin),
        // A standby makes no commits, which would bring it the records.
        None => registry.news(volume) ^ (u64::from(is_standby) * entry.record.revision),
    };
    let mut attachment = Attachment {
        id,
        volume,
        snapshot,
        name: registry.subject_name(volume, snapshot),
        capability: registry.capability(id),
        access,
        is_standby,
        news,
        size_bytes: snapshot.map_or(entry.record.size_bytes, |_| 0),
        reconnect_below_bytes: snapshot.map_or(entry.reconnect_below_bytes, |_| 0),
        is_unopened: snapshot.is_some()
            || entry.needs_fence
            || !entry.record.is_used_by(&registry.nodes[node].key),
        proof: Proof {
            node: node.clone(),
            role: registry.nodes[node].role,
            revision: entry.record.grants.epoch.max(entry.record.generation.0),
            tag: [0; 32],
        },
    };
    attachment.proof.tag = registry.tag(&attachment, &registry.nodes[node].key).into();
    attachment
}
