//! Takes each [change of a group](stonework_ledger::GroupChange) through its two rounds, which the heartbeats carry.
//!
//! A round ends once the members that have answered it [vouch](Liveness::vouches_for) for the group's record. That
//! takes m of them, and enough that remember the group.

use stonework_map::{Ballot, GroupId, GroupProposal, ServerId, Signed, VolumeId};
use stonework_mutant::mutant;

use crate::liveness::Liveness;
use crate::registry::Registry;

/// Takes a report's proposals and answers, up to the first forgery. Returns whether a record may now be signed.
pub(crate) fn handle_report(
    registry: &mut Registry,
    liveness: &Liveness,
    server: ServerId,
    answers: &[Ballot],
    unasked: &[Signed<GroupProposal>],
) -> bool {
    let answers = || answers.iter().take(Ballot::PAGE);
    let unasked = unasked.iter().take(Ballot::PAGE);
    let unasked = unasked.filter(|_| !mutant!(finds_only_when_asking));
    let mut proposals = unasked.chain(answers().filter_map(|it| it.proposal.as_ref()));
    if proposals.any(|it| registry.find_group_proposal(it).is_err()) {
        return false;
    }

    let mut may_sign = false;
    for answer in answers() {
        if registry.count_ballot(server, answer) {
            may_sign |= advance(registry, liveness, answer.record.claim().id);
        }
    }
    may_sign
}

/// Signs the records that enough members have stored. A plan must follow at once, or a group that is between two
/// moves would seem to be at rest.
pub(crate) fn finish_changes(registry: &mut Registry, liveness: &Liveness) {
    let changing = Vec::from_iter(registry.changing_groups()).into_iter();
    let stored = Vec::from_iter(changing.filter(|&id| advance(registry, liveness, id)));
    for id in stored {
        registry.finish_group_change(id);
    }
}

/// Makes the proposal if enough members have promised, and returns whether enough have stored it.
fn advance(registry: &mut Registry, liveness: &Liveness, id: GroupId) -> bool {
    if !has_quorum(registry, liveness, id) {
        return false;
    }
    if (registry.change_of(id)).is_some_and(|it| it.proposal().is_some()) {
        return true;
    }

    // No volume is placed on a group while a member shows a narrower code for it. So if one has been, too few had
    // stored that proposal for it to be signed. But an old state may have a volume that is long deleted.
    if registry.is_narrowing(registry.group(id)) && !mutant!(narrows_under_volumes) {
        let volumes = Vec::from_iter(registry.volumes_in(id).readers());
        let is_certain = |it: &VolumeId| !registry.unchecked().contains(it);
        if volumes.iter().any(is_certain) {
            registry.pass_over_group_proposal(id);
        } else if !volumes.is_empty() {
            return false;
        }
    }
    registry.propose_group(id);
    has_quorum(registry, liveness, id)
}

fn has_quorum(registry: &Registry, liveness: &Liveness, id: GroupId) -> bool {
    let change = registry.change_of(id).filter(|_| registry.may_change(id));
    change.is_some_and(|change| {
        mutant!(proposes_unpromised_groups => if change.proposal().is_none() { return true });
        mutant!(signs_unstored_groups => if change.proposal().is_some() { return true });
        liveness.some_vouch_for(registry, registry.group(id), |it| change.has_answered(it))
    })
}
