//! The records that begin with a pinned commit: a clone's first, and a rollback.

use stonework_index::carried_root;
use stonework_map::{
    Ancestor, Ancestry, Code, Commit, Incarnation, Limits, LogId, Pin, PinId, Share, View, Volume,
    VolumeId, WrappedKey,
};
use stonework_mutant::mutant;

use crate::next::{LogPlan, begin_generation_afresh, copy, fence};

/// What a clone of the parent's pin inherits.
pub fn ancestors_of(parent: &Volume, pin: &Pin) -> Vec<Ancestor> {
    let earlier = parent.ancestors().iter().filter(|_| pin.view.inherits);
    let nearest = Ancestor {
        volume: parent.id,
        pin: pin.id,
        mark: pin.view.mark,
        catalogs: pin.view.catalogs.clone(),
    };
    earlier.cloned().chain([nearest]).collect()
}

/// The first record of a volume that has the contents of the parent's pin.
///
/// Its revisions go on from the parent's, so that its marks and its logs lie above all that it inherits.
/// It writes under `key`, or else plain text, and never under its parent's key.
pub fn clone_of(
    parent: &Volume,
    pin: &Pin,
    (id, name, key): (VolumeId, String, Option<WrappedKey>),
    (code, shares): (Code, Vec<Share>),
    plan: impl FnOnce(&Volume) -> LogPlan,
) -> Volume {
    let ancestors = ancestors_of(parent, pin);
    let is_inherited = |key: &&WrappedKey| ancestors.iter().any(|it| it.volume == key.volume);
    let inherited_keys = parent.keys.iter().filter(is_inherited).copied();
    let mut first = Volume {
        keys: inherited_keys.chain(key).collect(),
        id,
        name,
        code,
        shares,
        log: LogPlan::default().into_log(0),
        size_bytes: pin.size_bytes,
        limits: Limits::default(),
        user: None,
        last_writer: Incarnation::default(),
        pins: Vec::new(),
        grants: Default::default(),
        trashed_at_seconds: None,
        ancestry: Ancestry {
            ancestors,
            flattened_blocks: None,
        },
        ..copy(parent)
    };
    begin_generation_afresh(&mut first);
    first.view = View {
        commit: pin.view.commit,
        mark: first.mark,
        root: carried_root(parent.id, &pin.view),
        size_bytes: pin.view.size_bytes,
        stamped_since: LogId(first.revision),
        inherits: true,
        ..View::default()
    };
    first.log = plan(&first).into_log(first.revision);
    first
}

/// Gives the volume the contents of one of its pins, as a new commit.
/// See [`may_be_reset`] for when.
pub fn roll_back(volume: &Volume, pin: PinId, plan: LogPlan) -> Option<Volume> {
    let index = volume.pins.iter().position(|it| it.id == pin)?;
    let mut next = reset(volume, volume.pins[index].view.clone(), plan);
    next.pins[index].restored_at = next.view.commit;
    Some(next)
}

/// Makes a *remnant* of a volume that is deleted while its pins may still be inherited. It has no name and
/// no contents, and its servers go on keeping those pins. See [`may_be_reset`] for when.
pub fn leave_remnant(volume: &Volume, plan: LogPlan) -> Volume {
    let mut next = reset(volume, View::default(), plan);
    next.name.clear();
    next.trashed_at_seconds = None;
    next.pins.iter_mut().for_each(|pin| pin.name.clear());
    next.grants.epoch = next.revision;
    next
}

/// Whether the next record may discard the log without a close. Otherwise it must be a [`fence`], which
/// the proposal of the record after it shows to q members. Nobody can use the discarded log after that.
pub fn may_be_reset(volume: &Volume) -> bool {
    volume.is_idle() || volume.log.is_fenced || mutant!(resets_unfenced)
}

fn reset(volume: &Volume, contents: View, plan: LogPlan) -> Volume {
    assert!(may_be_reset(volume));
    let mut next = fence(volume);
    begin_generation_afresh(&mut next);
    next.log = plan.into_log(next.revision);
    next.ancestry.flattened_blocks = None;
    // A deposed holder must not repeat its writes on other contents.
    next.last_writer = Incarnation::default();

    next.view = View {
        commit: volume.view.commit + 1,
        mark: next.mark,
        stamped_since: LogId(next.revision),
        lost_entries: volume.view.lost_entries,
        root: carried_root(volume.id, &contents),
        ..contents
    };
    for share in &mut next.shares {
        share.pinned.live_parts = next.view.catalog(share.group).parts;
    }
    next
}

/// Has a record that is being made begin or cancel a flattening.
pub fn set_flattening(next: &mut Volume, is_wanted: bool) {
    let done_blocks = next.ancestry.flattened_blocks.unwrap_or(0);
    next.ancestry.flattened_blocks = (is_wanted && next.view.inherits).then_some(done_blocks);
}

/// Takes the user's word on how far it has flattened the volume. A liar harms only blocks that it could as
/// well have overwritten.
pub(crate) fn note_flattening(next: &mut Volume, commit: &Commit) {
    if next.is_flattening() {
        next.view.inherits = commit.flattened_blocks != Ancestry::FLAT;
        next.ancestry.flattened_blocks = next.view.inherits.then_some(commit.flattened_blocks);
    }
}
