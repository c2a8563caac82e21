//! Asking for a volume's back-up, and showing what has been noted of those.

use stonework_control::message::{Reply, Response};
use stonework_control::{BackupCounts, BackupRequest, BackupView};
use stonework_map::VolumeId;

use crate::names;
use crate::registry::{BackupNotes, Registry};

const MAX_PAGE_ROWS: usize = 512;

pub(crate) fn apply(registry: &mut Registry, request: BackupRequest, now_seconds: u64) -> Response {
    match request {
        BackupRequest::Show { volume } => {
            let id =
                trashed(registry, &volume).map_or_else(|| registry.find_volume(&volume), Ok)?;
            return Ok(Reply::Backups(vec![view(registry, id, now_seconds)]));
        }
        BackupRequest::List {
            after,
            only_requested,
        } => {
            let listed = (registry.backups.range(names::after(after)))
                .filter(|(id, it)| {
                    (it.wanted_after.is_some() || !only_requested) && !registry.is_deleted(**id)
                })
                .map(|(&id, _)| view(registry, id, now_seconds));
            return Ok(Reply::Backups(listed.take(MAX_PAGE_ROWS).collect()));
        }
        BackupRequest::Ask { volume } => {
            registry.want_backup(registry.find_volume_to_change(&volume)?)
        }
        BackupRequest::Note { volume, news } => registry.note_backup(volume, news, now_seconds),
    }
    Ok(Reply::Done)
}

/// The volume in the trash that `NAME=ID` means.
fn trashed(registry: &Registry, text: &str) -> Option<VolumeId> {
    let (name, id) = text.split_once('=')?;
    let id = VolumeId(id.parse().ok()?);
    (registry.trash().contains(&id) && registry.volumes[&id].name == name).then_some(id)
}

fn view(registry: &Registry, id: VolumeId, now_seconds: u64) -> BackupView {
    let notes = registry.backups.get(&id).cloned().unwrap_or_default();
    BackupView {
        volume: registry.volumes[&id].name.clone(),
        id,
        every_seconds: notes.schedule.map(|it| it.0),
        last: notes.last,
        requested: notes.wanted_after.is_some(),
        overdue: notes.is_overdue(now_seconds),
        failure: notes.failure,
    }
}

/// A volume in the trash keeps its notes, and gets no back-up.
fn live_notes(registry: &Registry) -> impl Iterator<Item = (&VolumeId, &BackupNotes)> {
    (registry.backups.iter()).filter(|(id, _)| !registry.is_deleted(**id))
}

pub(crate) fn counts(registry: &Registry, now_seconds: u64) -> BackupCounts {
    let mut counts = BackupCounts::default();
    for (_, notes) in live_notes(registry) {
        counts.scheduled += u64::from(notes.schedule.is_some());
        counts.overdue += u64::from(notes.is_overdue(now_seconds));
        counts.failed += u64::from(notes.failure.is_some());
    }
    counts
}

/// A note for the status, if any volume's back-ups are overdue or failing.
pub(crate) fn trouble(registry: &Registry, now_seconds: u64) -> Option<String> {
    let troubled =
        live_notes(registry).filter(|(_, it)| it.is_overdue(now_seconds) || it.failure.is_some());
    let names = names::list(troubled.map(|(id, _)| &*registry.volumes[id].name));
    (!names.is_empty()).then(|| {
        format!("the back-ups of {names} are overdue or failing; see `stonework backup status`")
    })
}
