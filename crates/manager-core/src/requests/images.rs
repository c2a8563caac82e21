//! Public images: the snapshots that any tenant may clone.
//!
//! That is a right, as an API token is. So it is only in the manager's database, a recovery voids it, and its end
//! leaves a trace by which an older state finds itself out of date.

use stonework_control::{ImageView, Refusal, SnapshotName};

use crate::audit::audit;
use crate::registry::Registry;

/// It is more than a page of the HTTP API has, which therefore knows whether another follows.
const MAX_PAGE_ROWS: usize = 256;

pub(super) fn set_public(
    registry: &mut Registry,
    name: &SnapshotName,
    is_public: bool,
) -> Result<(), Refusal> {
    let volume = registry.find_volume_to_change(&name.volume)?;
    let snapshot = (volume, registry.find_snapshot(name)?.1.id);
    if registry.is_public(snapshot) && !is_public {
        registry.note_ended_right(&format!("the public image {name}"));
    }
    registry.set_public(snapshot, is_public);
    audit!(
        INFO,
        volume = name.volume,
        snapshot = name.snapshot,
        public = is_public,
        "set who may clone a snapshot"
    );
    Ok(())
}

pub(super) fn list(registry: &Registry, after: Option<String>) -> Vec<ImageView> {
    let public = registry.images.keys().filter(|&&it| registry.is_public(it));
    let mut views = Vec::from_iter(public.filter_map(|&(volume, id)| {
        let pin = registry.volume(volume).snapshot(id)?;
        Some(ImageView {
            name: registry.subject_name(volume, Some(id)),
            size_bytes: pin.size_bytes,
            taken_at_seconds: pin.taken_at_seconds,
            is_being_copied: registry.copy_of((volume, id)).is_none(),
        })
    }));
    views.retain(|it| Some(&it.name) > after.as_ref());
    views.sort_by(|a, b| a.name.cmp(&b.name));
    views.truncate(MAX_PAGE_ROWS);
    views
}
