//! Deleting a volume, in three records.
//!
//! **Problem.** A manager can be lost with a record that only a liar has. A later manager that is
//! shown a deletion cannot tell whether it was confirmed, and must be obeyed, or whether the volume
//! has been in use ever since.
//!
//! **Rule.** Each record is signed only once the one before it is [confirmed](crate::confirmation):
//!
//! 1. The *announcement* is a live record with a mark. It takes nothing from anybody.
//! 2. The *deletion* fences every grant, and keeps the data.
//! 3. The last record has the servers discard the data.
//!
//! A recovery adopts the newest record of a volume, as it always does, and signs it anew if it is
//! one of the first two. That withdraws an announcement, and outranks any deletion that followed it
//! and that nobody has shown. Such a deletion was not confirmed, so nothing has been discarded.
//!
//! So a manager that hears of no announcement knows that no deletion has been signed, and one that
//! hears of no deletion knows that none has been confirmed. It never has to judge a record.

use stonework_map::VolumeId;

use crate::liveness::{Liveness, ServerLiveness};
use crate::registry::{Intent, Registry, members};
use crate::{confirmation, staleness};

/// Signs the announcements and the deletions that are due.
pub(crate) fn advance(registry: &mut Registry, liveness: &Liveness) {
    for id in registry.deletions.keys().copied().collect::<Vec<_>>() {
        // An announcement is a live record, and so must not outrank a deletion that the state lacks.
        if confirmation::awaited_revision(registry, id).is_none()
            || staleness::check_volume(registry, liveness, id).is_err()
        {
            continue;
        }
        if !registry.volume(id).keeps_data {
            registry.announce_deletion(id);
        } else if is_kept(registry, liveness, id, false) {
            registry.delete_volume(id);
        }
    }
}

/// Whether a volume whose deletion the manager has lost needs a record of this term, before the admin
/// is told so. A server that loses its disk forgets the term, but relearns the record from its peers.
pub(crate) fn awaits_withdrawal(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    registry.volumes.contains_key(&id)
        && !registry.is_deleted(id)
        && registry.volume(id).revision < registry.meta.term
        && confirmation::awaited_revision(registry, id).is_some()
        && staleness::check_volume(registry, liveness, id).is_ok()
}

/// Lets the servers discard each deleted volume that no later manager can take for a live one.
pub(crate) fn discard_deleted(registry: &mut Registry, liveness: &Liveness) {
    let kept = registry.kept_volumes().iter().copied();
    let due =
        kept.filter(|&id| registry.volume(id).deleted && is_kept(registry, liveness, id, true));
    for id in due.collect::<Vec<_>>() {
        registry.discard_volume(id);
    }
}

/// Whether each of the volume's groups keeps its newest record with the quorum of a [confirmation].
///
/// The margin is m+f members, among which a server that the admin has removed by force counts. Such a
/// server does not count towards the quorum, since a manager on an old copy would not know of its
/// removal.
fn is_kept(registry: &Registry, liveness: &Liveness, id: VolumeId, needs_margin: bool) -> bool {
    let Some(revision) = confirmation::awaited_revision(registry, id) else {
        return false;
    };
    let since =
        |server: &ServerLiveness| server.keeps_deletion_since(registry.volume(id), revision);
    let is_not_awaited = |&server: &_| {
        since(&liveness[server]).is_some() || registry.servers[&server].intent == Intent::Abandon
    };
    registry.volume(id).groups.iter().all(|&id| {
        let group = registry.group(id);
        let has_margin =
            || members(group).filter(is_not_awaited).count() >= group.code.durability_quorum();
        confirmation::has_quorum(registry, liveness, id, since) && (!needs_margin || has_margin())
    })
}
