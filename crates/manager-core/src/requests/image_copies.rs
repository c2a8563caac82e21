//! The copy of a public image, from which its clones inherit.
//!
//! **Problem.** Servers give a clone's host whole parts of its ancestors, and the manager gives it their keys. Those
//! parts also have blocks that the image's owner had overwritten or trimmed before the snapshot.
//!
//! **Rule.** No clone of a public image inherits from the image. The manager makes a clone of its own, the *draft*,
//! has the steward flatten that, takes a snapshot of it, and deletes it. The pin that remains has only the blocks that
//! the image shows, under a key of its own. It is kept while the image is public, and then for as long as it has clones.
//!
//! Each step follows from the state alone, so a restart goes on with it, and an image that was published by an earlier
//! release gets its copy too.

use std::collections::BTreeMap;

use stonework_control::{Cause, Placement, Refusal, RefusalKind};
use stonework_map::{PinId, ServerId, VolumeId};
use stonework_mutant::mutant;

use super::clones::{self, New, Placing};
use crate::audit::audit;
use crate::destruction::{Proof, destroy};
use crate::registry::{Registry, draft_name, members};
use crate::{names, quotas};

const SNAPSHOT_NAME: &str = "image";

/// Takes each copy a step further, and lets go of those whose images are private again.
pub(crate) fn review(registry: &mut Registry, placing: &mut Placing, wall_clock_seconds: u64) {
    if !registry.is_current() {
        return;
    }
    registry.forget_needless_copies();
    let uncopied = Vec::from_iter(registry.uncopied_images());
    let wanted = Vec::from_iter(uncopied.iter().map(|it| draft_name(it.1)));
    for draft in registry.drafts() {
        if !wanted.contains(&registry.volumes[&draft].name) {
            destroy(registry, Proof::DraftIsNeedless(draft));
        }
    }

    for (image, name) in uncopied.into_iter().zip(wanted) {
        match registry.volume_names().get(&name) {
            Some(&draft) => advance(registry, image, draft, wall_clock_seconds),
            // Until all servers have reported, the copy would be placed on too few.
            None if placing.liveness.expects_servers(registry) => {}
            // The status names an image that has no room for its copy.
            None => _ = begin(registry, placing, image),
        }
    }
}

/// Makes the draft.
fn begin(
    registry: &mut Registry,
    placing: &mut Placing,
    (volume, pin): (VolumeId, PinId),
) -> Result<(), Refusal> {
    registry.check_relearned(volume)?;
    let (name, record) = (
        registry.subject_name(volume, Some(pin)),
        registry.volume(volume),
    );
    let placement = Placement {
        is_plain: !record.is_encrypted(),
        ..Placement::default()
    };
    let new = New {
        name: draft_name(pin),
        code: record.code,
        limits: Default::default(),
        // An image may have been spread, so that many guests can read it at once.
        least_groups: record.shares.len(),
    };
    let pin = record
        .snapshot(pin)
        .expect("an image is a snapshot")
        .clone();
    let draft = clones::make(registry, placing, (&name, volume, &pin), new, placement)?;
    audit!(
        INFO,
        image = name,
        volume_id = draft.0,
        "began the copy of a public image"
    );
    Ok(())
}

fn advance(registry: &mut Registry, image: (VolumeId, PinId), draft: VolumeId, now_seconds: u64) {
    if !is_settled(registry, draft) {
        return;
    }
    let record = registry.volume(draft);
    let flat = record.snapshots().find(|it| !it.view.inherits);
    if let Some(pin) = flat.map(|it| it.id) {
        registry.note_copy(image, (draft, pin));
        destroy(registry, Proof::DraftIsNeedless(draft));
    } else if !record.view.inherits {
        registry.want_snapshot(draft, SNAPSHOT_NAME.into(), now_seconds);
    } else if !record.is_flattening() && has_spare_room(registry, draft) {
        registry.want_flattening(draft, true);
    }
}

/// Nobody may have asked for the copy, so it must cost no guest its room and no volume its place in the trash.
fn has_spare_room(registry: &Registry, draft: VolumeId) -> bool {
    let is_copying = |it: &VolumeId| {
        *it == draft || registry.volume(*it).is_flattening() || !is_settled(registry, *it)
    };
    let mut coming = BTreeMap::<ServerId, u64>::new();
    for record in registry
        .drafts()
        .into_iter()
        .filter(is_copying)
        .map(|it| registry.volume(it))
    {
        let catalogs = record.ancestors().iter().flat_map(|it| &it.catalogs);
        let inherited_parts: u64 = catalogs.map(|it| it.1.parts).sum();
        for server in record
            .shares
            .iter()
            .flat_map(|it| members(registry.group(it.group)))
        {
            *coming.entry(server).or_default() +=
                inherited_parts.div_ceil(record.shares.len() as u64);
        }
    }

    let lacks_room =
        |it: ServerId| quotas::room_parts(registry, it).is_some_and(|room| room < coming[&it]);
    let gets_nearly_full = |it: &ServerId| quotas::excess_parts_with(registry, *it, coming[it]) > 0;
    let mut groups = registry
        .volume(draft)
        .shares
        .iter()
        .map(|it| registry.group(it.group));
    groups.all(|group| {
        !members(group).any(lacks_room)
            && members(group).filter(gets_nearly_full).count() <= group.code.faults()
    }) || mutant!(copies_images_without_room)
}

/// Whether the record is the newest, and has all that was wanted of it.
fn is_settled(registry: &Registry, draft: VolumeId) -> bool {
    let entry = &registry.volumes[&draft];
    !entry.needs_relearning
        && !registry.unchecked().contains(&draft)
        && !entry.is_ahead_of_record()
        && entry.wanted_snapshots.is_empty()
}

/// The refusal of a clone of an image that has no copy yet.
pub(super) fn not_yet(image: &str) -> Refusal {
    let message = format!("the public image {image} can be cloned once it has been copied");
    (Refusal::new(RefusalKind::Unavailable, message).because(Cause::Flattening))
        .hint("repeat this later; the copy waits while it would fill the disks beyond 80%")
}

/// What the status says of those images.
pub(crate) fn note(registry: &Registry) -> Option<String> {
    let name = |(volume, pin)| registry.subject_name(volume, Some(pin));
    let names = Vec::from_iter(registry.uncopied_images().map(name));
    (!names.is_empty()).then(|| {
        format!(
            "these public images cannot be cloned until they have been copied, which must leave the disks under 80% full: {}",
            names::list(names.iter().map(String::as_str))
        )
    })
}
