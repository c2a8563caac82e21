//! Passing a name from one volume to another.
//!
//! **Problem.** A manager on an old copy takes a name for the volume that had it then. It need not
//! hear the servers of the volume that has the name now, and may not even know them. But it does hear
//! the old volume's servers before it lets anybody use that one.
//!
//! **Rule.** A name is free only once the record that took it from its last volume is
//! [confirmed](crate::confirmation). That record is a deletion, or one whose naming is *given up*.
//! Such a naming still has the hash of the old name, so any manager that has the record knows which
//! name is waiting. The volume can have another name only after the confirmation.
//!
//! **Doubt.** A manager that this one knows nothing of may have given any name to another volume, on
//! servers that this one does not hear. No record can show that. So after a recovery, nothing is done to
//! a volume by its name until the admin has [confirmed](confirm) which id the name means. Gateways go on
//! serving, since a guest's URI names an attachment.
//!
//! **Invariant.** A volume's name is in its record, unless that name is `recovered-volume-ID`.

use stonework_control::{Refusal, RefusalKind};
use stonework_map::VolumeId;

use crate::audit::audit;
use crate::liveness::Liveness;
use crate::registry::Registry;
use crate::{confirmation, staleness};

/// Refuses unless the name may go to a new volume, or to `taker`. No volume is called so, but one that
/// a recovery has left without a name may have it in its record. That volume begins to give it up.
pub(crate) fn free(
    registry: &mut Registry,
    liveness: &Liveness,
    name: &str,
    taker: Option<VolumeId>,
) -> Result<(), Refusal> {
    let holders: Vec<_> = (registry.namesakes(name))
        .filter(|it| Some(it.id) != taker)
        .filter(|it| match registry.volumes.contains_key(&it.id) {
            true => !registry.is_deleted(it.id),
            false => !it.is_discarded(),
        })
        .map(|it| it.id)
        .collect();
    if holders.is_empty() && !confirmation::has_unconfirmed_deletion(registry, liveness, name) {
        return Ok(());
    }

    // If only some gave the name up, a late grant could give it to one of the others.
    if holders.iter().all(|&id| may_revise(registry, liveness, id)) {
        holders.into_iter().for_each(|id| registry.give_up_name(id));
    }
    let message = format!(
        "the name {name} is not free yet: too few servers have confirmed that its last volume is \
         deleted or has lost it"
    );
    Err(Refusal::new(RefusalKind::Unconfirmed, message)
        .hint("bring that volume's servers back, or choose another name"))
}

/// Names a volume that a recovery has left without a name. If its record has another, it begins to give
/// that up, and the caller must ask again.
pub(crate) fn rename(
    registry: &mut Registry,
    liveness: &Liveness,
    id: VolumeId,
    name: String,
) -> Result<(), Refusal> {
    free(registry, liveness, &name, Some(id))?;
    let (naming, old) = (registry.volume(id).naming, &registry.volumes[&id].name);
    if naming.is_of(&name) || naming.is_of(old) {
        registry.rename_volume(id, name);
        registry.confirm_name(id);
        return Ok(());
    }

    let message = format!(
        "{old} is not renamed yet: too few servers have confirmed that it gives up its last name"
    );
    registry.give_up_name(id);
    Err(Refusal::new(RefusalKind::Unconfirmed, message)
        .hint("see `stonework status`, and run the command again; or give it its last name"))
}

/// Ends the doubt about a name, if it means the volume that the admin expects.
pub(crate) fn confirm(registry: &mut Registry, name: &str, id: VolumeId) -> Result<(), Refusal> {
    let found = registry.find_volume(name)?;
    if found != id {
        let message = format!("the volume named {name} has the id {found}, and not {id}");
        return Err(Refusal::new(RefusalKind::Invalid, message).hint(
            "check the id; if it is right, bring back that volume's servers, or restore a back-up \
             that has it, and see `stonework volume list`",
        ));
    }
    audit!(
        INFO,
        volume = name,
        volume_id = id.0,
        "confirmed the name of a volume"
    );
    registry.confirm_name(id);
    Ok(())
}

/// Takes the old name out of the record of each volume whose servers have confirmed that it gives that up.
pub(crate) fn advance(registry: &mut Registry, liveness: &Liveness) {
    for id in registry.giving_up_names().clone() {
        if may_revise(registry, liveness, id) && confirmation::is_confirmed(registry, liveness, id)
        {
            registry.rename_volume(id, registry.volumes[&id].name.clone());
        }
    }
}

/// A live record must not outrank a deletion that the state lacks.
fn may_revise(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    registry.volumes.contains_key(&id)
        && confirmation::awaited_revision(registry, id).is_some()
        && staleness::check_volume(registry, liveness, id).is_ok()
}
