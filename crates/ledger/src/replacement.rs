//! Replacing a member of a group.

use stonework_map::{
    Endpoint, Epoch, Former, Group, Position, Seat, ServerId, ShareStatus, Volume,
};
use stonework_mutant::mutant;

/// The group's next record, in which `joiner` has this position. A group replaces one member at a time,
/// so this is `None` while it has a former one.
pub fn replace_member(group: &Group, position: Position, joiner: Endpoint) -> Option<Group> {
    group.former.is_none().then(|| {
        let (mut next, leaver) = reseat(group, position, joiner);
        next.former = Some(leaver);
        next
    })
}

/// The same for a member that is gone for good, while the group has a former one. A replacement ends
/// only with a commit, which needs n − f members, so several dead ones cannot wait for each other. Nor can a
/// member with a new key, which is then its own `joiner`.
pub fn abandon_member(group: &Group, position: Position, joiner: Endpoint) -> Option<Group> {
    (group.former.is_some() && group.abandoned.len() < Group::MAX_ABANDONED).then(|| {
        let (mut next, leaver) = reseat(group, position, joiner);
        next.abandoned.push(leaver);
        next
    })
}

/// Turns a replacement round: the former member takes its position back as `returner`, and the joiner
/// becomes the former one.
///
/// The joiner may only be slow, and have signed for segments that the other lacks. So both stay as places to
/// fetch from, and the receipts of both count.
pub fn reinstate_former(group: &Group, returner: Endpoint) -> Option<Group> {
    let former = group.former.clone()?;
    assert_eq!(returner.server, former.seat.endpoint.server);
    (group.abandoned.len() < Group::MAX_ABANDONED).then(|| {
        let (mut next, joiner) = reseat(group, former.position, returner);
        next.former = Some(joiner);
        mutant!(reinstated_receipts_void => return next);
        next.abandoned.push(former);
        next
    })
}

/// Whether the replacement under way has been [turned round](reinstate_former).
pub fn is_reinstating(group: &Group) -> bool {
    group.former.as_ref().is_some_and(|former| {
        let joiner = group.members[usize::from(former.position)].endpoint.server;
        group.abandoned.iter().any(|it| {
            (it.position, it.seat.endpoint.server) == (former.position, joiner)
                && it.seat.since < former.seat.since
        })
    })
}

fn reseat(group: &Group, position: Position, joiner: Endpoint) -> (Group, Former) {
    let mut next = group.clone();
    next.revision += 1;
    next.epoch = Epoch(group.epoch.0 + 1);
    let seat = Seat {
        endpoint: joiner,
        since: next.epoch,
    };
    let seat = std::mem::replace(&mut next.members[usize::from(position)], seat);
    (next, Former { position, seat })
}

/// Whether one volume no longer needs the group's former member. It may leave when none does.
///
/// `answered_at` is the revision of a record of the volume whose share has the group's epoch, and `status`
/// gives what each member last reported. Every later segment is certified by present members, so the former
/// one is needless once n − f of those lack nothing of that record or a later one. It must not wait for all,
/// since f may never report.
pub fn may_dismiss_former(
    group: &Group,
    volume: &Volume,
    answered_at: u64,
    status: impl Fn(ServerId) -> Option<ShareStatus>,
) -> bool {
    let is_whole = |seat: &&Seat| {
        status(seat.endpoint.server).is_some_and(|status| {
            status.epoch == group.epoch
                && (status.whole_at >= answered_at || mutant!(stale_reports) && status.whole_at > 0)
        })
    };
    let needed = group.code.quorum() - usize::from(mutant!(few_reports));
    mutant!(all_must_report => let needed = group.code.width());
    volume.share(group.id).is_none_or(|share| {
        share.epoch == group.epoch && group.members.iter().filter(is_whole).count() >= needed
    })
}
