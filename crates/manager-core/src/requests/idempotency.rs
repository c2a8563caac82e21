//! Which requests must not be applied twice, or late.
//!
//! An admin who gets no response asks again, perhaps of the next leader. A second `delete` could
//! then hit a new volume of the same name, and a second `attach --force` could take the volume back
//! from whoever was given it meanwhile. So such a request carries an idempotency key, which the
//! registry commits together with the request's changes.
//!
//! An admin who gives up and runs the command anew uses another key, and the first request may
//! still arrive, at any time. So a request also says how many changes had been applied when it was
//! made, and is refused if a later one has a [`Target`] in common with it.

use stonework_control::message::{AdminRequest, Stamp};
use stonework_control::{BackupRequest, Refusal, RefusalKind, SnapshotName, TrashRequest};

use super::attachments;
use crate::names;
use crate::registry::{Registry, Target};

/// What the response to a request shows. A request that was applied before gets that as it is now.
pub(crate) enum Subject {
    Volume(String),
    DeletedVolume(String),
    Snapshots(String),
    SnapshotSet(Vec<SnapshotName>),
    Server(String),
    Nothing,
}

/// `None` for a request that it does no harm to apply again, unless it has been overtaken, for one
/// that makes a token, and for `resume`.
pub(crate) fn subject(request: &AdminRequest) -> Option<Subject> {
    Some(match request {
        AdminRequest::CreateVolume(spec) | AdminRequest::PlaceVolume(spec, _) => {
            Subject::Volume(spec.name.clone())
        }
        AdminRequest::ResizeVolume { name, .. }
        | AdminRequest::ReconnectClients { name }
        | AdminRequest::LimitVolume { name, .. }
        | AdminRequest::RenameVolume { new: name, .. }
        | AdminRequest::CloneVolume { name, .. }
        | AdminRequest::Trash(TrashRequest::Restore { name, .. })
        | AdminRequest::FlattenVolume { name, .. }
        | AdminRequest::SalvageVolume { name, .. }
        | AdminRequest::RollBack { volume: name, .. }
        | AdminRequest::Attach { volume: name, .. }
        | AdminRequest::AttachStandby { volume: name, .. }
        | AdminRequest::Detach { volume: name, .. } => Subject::Volume(name.clone()),
        AdminRequest::AddServer { name, .. } | AdminRequest::DrainServer { name, .. } => {
            Subject::Server(name.clone())
        }
        AdminRequest::DeleteVolume { name, .. } | AdminRequest::PurgeVolume { name, .. } => {
            Subject::DeletedVolume(name.clone())
        }
        AdminRequest::CreateSnapshot(name) | AdminRequest::DeleteSnapshot { name, .. } => {
            Subject::Snapshots(name.volume.clone())
        }
        AdminRequest::CreateSnapshotSet(names) => Subject::SnapshotSet(names.clone()),
        AdminRequest::RemoveServer { .. }
        | AdminRequest::MoveServers { .. }
        | AdminRequest::StateSize { .. }
        | AdminRequest::AcceptDisks { .. }
        | AdminRequest::SetMaintenance { .. }
        | AdminRequest::AddNode { .. }
        | AdminRequest::RemoveNode { .. }
        | AdminRequest::Revoke { .. }
        | AdminRequest::Rename { .. }
        | AdminRequest::Tenancy(_)
        | AdminRequest::Trash(TrashRequest::Purge(_))
        | AdminRequest::Backups(BackupRequest::Ask { .. })
        | AdminRequest::SetRebuildRate { .. } => Subject::Nothing,
        _ => return None,
    })
}

/// There are none for a request that is no [change](AdminRequest::is_change), or that is true at any time.
pub(crate) fn targets(registry: &Registry, request: &AdminRequest) -> Vec<Target> {
    use AdminRequest::*;
    use stonework_control::TenancyRequest::*;
    let volume_named = |name: &String| Target::Volume(name.clone());
    let node_named = |name: &String| Target::Node(name.clone());
    let attachment = |volume: &String, node: &String| Target::Attachment {
        volume: volume.clone(),
        node: node.clone(),
    };

    match request {
        CreateVolume(spec) | PlaceVolume(spec, _) => vec![volume_named(&spec.name)],
        ResizeVolume { name, .. }
        | ReconnectClients { name }
        | LimitVolume { name, .. }
        | ConfirmName { name, .. }
        | FlattenVolume { name, .. }
        | CloneVolume { name, .. }
        | SalvageVolume { name, .. }
        | RollBack { volume: name, .. }
        | DeleteVolume { name, .. }
        | PurgeVolume { name, .. }
        | Detach {
            volume: name,
            node: None,
        } => vec![volume_named(name)],
        Attach {
            volume,
            node,
            force: true,
            ..
        }
        | AttachStandby {
            volume,
            node,
            force: true,
        } => {
            vec![volume_named(volume), attachment(volume, node)]
        }
        Attach { volume, node, .. }
        | AttachStandby { volume, node, .. }
        | Detach {
            volume,
            node: Some(node),
        } => vec![attachment(volume, node)],
        AddServer { name, .. }
        | DrainServer { name, .. }
        | RemoveServer { name, .. }
        | AddNode { name, .. }
        | RemoveNode { name, .. } => vec![node_named(name)],
        RenameVolume { old, new } => vec![volume_named(old), volume_named(new)],
        MoveServers { names, .. }
        | StateSize { names, .. }
        | AcceptDisks { names }
        | SetMaintenance { names, .. } => names.iter().map(node_named).collect(),
        Revoke { who, .. } => {
            let key = who.parse().ok().filter(|key| registry.is_registered(key));
            let owner = key.map(|key| registry.name_of(&key));
            [who].into_iter().chain(&owner).map(node_named).collect()
        }
        Invite(invitation) => vec![node_named(&invitation.name)],
        Rename { old, new, .. } => {
            vec![
                volume_named(old),
                volume_named(new),
                node_named(old),
                node_named(new),
            ]
        }
        CreateSnapshot(name) | DeleteSnapshot { name, .. } => {
            vec![Target::Volume(name.to_string())]
        }
        CreateSnapshotSet(names) => {
            Vec::from_iter(names.iter().map(|it| Target::Volume(it.to_string())))
        }
        Tenancy(SetTenant { name, .. } | RemoveTenant { name }) => {
            vec![Target::Tenancy(format!("tenant {name}"))]
        }
        Tenancy(Publish(name) | Unpublish(name)) => {
            vec![
                Target::Tenancy(format!("image {name}")),
                Target::Volume(name.to_string()),
            ]
        }
        Tenancy(CreateToken { name, .. } | RevokeToken { name }) => {
            vec![Target::Tenancy(format!("token {name}"))]
        }
        Trash(TrashRequest::Restore { id, name }) => vec![volume_named(name), Target::Id(id.0)],
        Backups(BackupRequest::Ask { volume }) => {
            vec![Target::Volume(format!("back-up of {volume}"))]
        }
        Trash(TrashRequest::Purge(id)) => vec![Target::Id(id.0)],
        SetRebuildRate { .. } => vec![Target::RebuildRate],
        Resume { .. } => vec![Target::Everything],
        ListVolumes { .. }
        | ShowVolume { .. }
        | ListSnapshots { .. }
        | NoteOrigin { .. }
        | SwitchFormat { .. }
        | ListServers
        | ListNodes { .. }
        | Status { .. }
        | CanStop { .. }
        | StartSyncCheck
        | StartScrub
        | Overview
        | CountChanges
        | CheckName { .. }
        | CheckSettings { .. }
        | CheckDeletion(_)
        | CheckRevocation(_)
        | Tenancy(ShowTenant { .. } | ListTenants { .. } | ShowToken { .. } | ListTokens { .. })
        | SelectVolumes { .. }
        | SelectHealth(_)
        | Tenancy(ListImages { .. })
        | Backups(_)
        | Trash(TrashRequest::List { .. } | TrashRequest::Show(_))
        | ShowNode { .. }
        | CheckChange(_) => Vec::new(),
    }
}

/// Refuses a request if one of its `targets` may have been changed since its sender looked.
pub(crate) fn check_not_overtaken(
    registry: &Registry,
    stamp: Stamp,
    targets: &[Target],
) -> Result<(), Refusal> {
    let log = &registry.idempotency_keys;
    // The log drops its oldest entries, and a restored manager's lacks the newest.
    let is_logged =
        stamp.seen_changes == registry.count_applied() || log.contains_key(&stamp.seen_changes);
    let mut changed = log
        .range(stamp.seen_changes..)
        .filter(|(_, applied)| applied.request != stamp.key)
        .flat_map(|(_, applied)| &applied.targets);
    let is_shared = |a| targets.iter().any(|b| includes(a, b) || includes(b, a));
    if is_logged && !changed.any(is_shared) {
        return Ok(());
    }

    // A manager that has been lost since may have applied an earlier copy of the request.
    let message = if registry.has_applied(stamp.key) {
        "this command took effect once, but things have changed since, so the manager does not \
         repeat it"
    } else if is_logged && stamp.seen_changes >= registry.meta.first_number {
        "another command has changed the same thing since this one began, so it did nothing"
    } else {
        "things have changed since this command began, so the manager refuses it now; whether an \
         earlier attempt took effect is unknown"
    };
    Err(Refusal::new(RefusalKind::Overtaken, message)
        .hint("look at how things are now, and run it again if you still mean it"))
}

/// What the request's names mean now: the id of its volume, and after that the id of the attachment or snapshot that it makes.
pub(crate) fn ids(registry: &Registry, request: &AdminRequest) -> Vec<u64> {
    if let AdminRequest::CreateSnapshotSet(names) = request {
        let members = super::snapshots::find_set(registry, names)
            .into_iter()
            .flatten();
        return members.map(|(_, pin)| pin.0).collect();
    }
    let volume = match subject(request) {
        Some(Subject::Volume(name) | Subject::DeletedVolume(name) | Subject::Snapshots(name)) => {
            registry.find_volume(names::volume_of(&name)).ok()
        }
        _ => None,
    };
    let mut ids = Vec::from_iter(volume.map(|it| it.0));
    if let AdminRequest::Attach { volume, node, .. }
    | AdminRequest::AttachStandby { volume, node, .. } = request
        && let Ok((attachment, _)) = attachments::find(registry, node, volume)
    {
        ids.push(attachment.0);
    }
    if let AdminRequest::CreateSnapshot(name) = request
        && let Some(pin) = volume.and_then(|it| registry.snapshot_named(it, &name.snapshot))
    {
        ids.push(pin.0);
    }
    ids
}

/// Refuses a repeat whose response would describe another volume or snapshot, or have the address of another attachment.
pub(crate) fn check_same_ids(
    registry: &Registry,
    applied_to: &[u64],
    request: &AdminRequest,
) -> Result<(), Refusal> {
    if (applied_to.iter().zip(ids(registry, request))).all(|(&then, now)| then == now) {
        return Ok(());
    }
    let message = "this command took effect once, but its name means another volume, snapshot or attachment by now";
    Err(Refusal::new(RefusalKind::Overtaken, message)
        .hint("see `stonework volume list`; a volume that was renamed keeps the change"))
}

/// Refuses a `resume` that would end a later recovery than its sender saw.
/// A command that is still waiting asks anew after this kind of refusal.
pub(crate) fn check_may_resume(registry: &Registry, stamp: Stamp) -> Result<(), Refusal> {
    if registry.is_current() || stamp.seen_changes >= registry.meta.first_number {
        return Ok(());
    }
    let message = "the manager has restarted or begun a recovery since this command began";
    Err(Refusal::new(RefusalKind::Unavailable, message)
        .hint("look at how things are now, and run it again if you still mean it"))
}

fn includes(whole: &Target, part: &Target) -> bool {
    match (whole, part) {
        (Target::Everything, _) => true,
        (Target::Volume(name), Target::Attachment { volume, .. } | Target::Volume(volume)) => {
            name == volume || name == names::volume_of(volume)
        }
        (Target::Node(name), Target::Attachment { node, .. }) => name == node,
        _ => whole == part,
    }
}
