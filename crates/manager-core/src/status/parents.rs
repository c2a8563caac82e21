//! How a clone stands to its parent.

use stonework_control::{ParentView, SnapshotName};
use stonework_map::{BLOCK_BYTES, Pin, View, VolumeId};

use crate::registry::Registry;

/// What an admin is told of the parent of one of the volume's commits.
pub(crate) fn parent_of(registry: &Registry, id: VolumeId, view: &View) -> Option<ParentView> {
    let (entry, volume) = (&registry.volumes[&id], registry.volume(id));
    let ancestor = volume.ancestors().last().filter(|_| view.inherits)?;
    let (source, pin) = registry.source_of(ancestor);
    let parent = registry.volumes.get(&source).filter(|it| !it.is_deleted);
    let is_named = parent.is_some_and(|it| {
        let is_lasting = |it: &Pin| !it.name.starts_with(SnapshotName::FOR_CLONE_PREFIX);
        it.record.snapshot(pin).is_some_and(is_lasting) && !it.deleted_snapshots.contains(&pin)
    });

    let is_flattening = entry.wanted_flattening.unwrap_or(volume.is_flattening());
    let blocks = volume
        .ancestry
        .flattened_blocks
        .unwrap_or(0)
        .min(volume.blocks());
    Some(ParentView {
        public: registry.is_public((source, pin)),
        volume: parent.map(|it| it.name.clone()),
        snapshot: is_named.then(|| registry.subject_name(source, Some(pin))),
        flattened_bytes: is_flattening.then_some(blocks * BLOCK_BYTES as u64),
    })
}
