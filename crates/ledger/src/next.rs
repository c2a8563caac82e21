//! A volume's next record, for each kind of change. `None` means that the change does nothing.

use stonework_map::{
    Afterwards, Commit, Credentials, Generation, GoodSignatures, Group, Incarnation, Log, LogId,
    LogSeat, LostMembers, Mark, Mode, Pin, PinId, Pinned, Position, PublicKey, ServerId, Share,
    Term, User, View, Volume,
};
use stonework_mutant::mutant;

use crate::clones::note_flattening;
pub use crate::clones::{
    ancestors_of, clone_of, leave_remnant, may_be_reset, roll_back, set_flattening,
};
use crate::sharing::begin_shared_log;
pub use crate::sharing::{claim, grant, revoke, revoke_among, share, share_with_readers};

/// Where a new log would go.
#[derive(Default)]
pub struct LogPlan {
    /// t servers in distinct failure domains.
    pub members: Vec<LogSeat>,
    /// Their keys, which only a shared log keeps.
    pub keys: Vec<PublicKey>,
    /// See [`Log::quota_bytes`].
    pub quota_bytes: u64,
}

impl LogPlan {
    /// The log, as the record of this revision makes it.
    pub fn into_log(self, revision: u64) -> Log {
        Log {
            id: LogId(revision),
            members: self.members,
            quota_bytes: self.quota_bytes,
            is_fenced: false,
            lost_members: LostMembers::default(),
            reseating: Default::default(),
            sharing: None,
        }
    }
}

/// The same record under the next revision, for changes of size, limits, shares or pins.
///
/// Quotas may fall, and shares may go, only in a record that [`commit`] makes, or by [`regroup`].
pub fn copy(volume: &Volume) -> Volume {
    Volume {
        revision: volume.revision + 1,
        ..volume.clone()
    }
}

/// Gives the volume an empty share of each of these groups.
pub fn spread(volume: &Volume, groups: &[&Group]) -> Option<Volume> {
    if groups.is_empty() {
        return None;
    }
    let mut next = copy(volume);
    for group in groups {
        assert!(group.code == volume.code && next.share(group.id).is_none());
        next.shares.push(Share {
            group: group.id,
            epoch: group.epoch,
            quota_parts: 0,
            // No pin has anything here, so there is nothing for the members to count.
            pinned: Pinned {
                pins: volume.pins.len() as u32,
                ..Pinned::default()
            },
        });
    }
    Some(next)
}

/// Whether the volume has nothing on its groups, and nobody may store anything there.
pub fn may_regroup(volume: &Volume) -> bool {
    volume.is_idle()
        && volume.log.quota_bytes == 0
        && volume.shares.iter().all(|it| it.quota_parts == 0)
        && volume.view.catalogs.is_empty()
        && volume.pins.is_empty()
        && !volume.is_deleted
}

/// Gives a volume that [may have them](may_regroup) these groups in place of its own.
pub fn regroup(volume: &Volume, groups: &[&Group]) -> Volume {
    assert!(may_regroup(volume));
    let without_groups = Volume {
        shares: Vec::new(),
        ..volume.clone()
    };
    spread(&without_groups, groups).expect("a volume has a group")
}

/// Whether a host may have used the log. The steward writes no entry and answers no guest, so a log that it has
/// got with an idle volume is as good as idle.
pub fn needs_close(volume: &Volume) -> bool {
    volume.log.is_fenced || !volume.is_idle() && !is_stewards(volume)
}

/// Whether the next record replaces a fenced log.
pub fn ends_close(volume: &Volume, next: &Volume) -> bool {
    volume.log.is_fenced && next.log.id != volume.log.id
}

/// A host that opens a volume becomes its last writer.
fn is_stewards(volume: &Volume) -> bool {
    (volume.user).is_some_and(|user| user.incarnation != volume.last_writer)
}

/// Gives the next generation to `user`, if the present one is `after`. The caller has checked that the
/// user is the steward, or the volume's exclusive writer.
/// `steward` is the manager's key.
pub fn open(
    volume: &Volume,
    user: User,
    after: Generation,
    steward: &PublicKey,
    plan: impl FnOnce() -> LogPlan,
) -> Option<Volume> {
    let is_late = volume.generation != after && !mutant!(late_open);
    if is_late || volume.is_deleted || volume.user == Some(user) {
        return None;
    }

    let mut next = copy(volume);
    next.user = Some(user);
    if user.key != *steward {
        next.last_writer = user.incarnation;
    }
    if !needs_close(volume) {
        begin_generation_afresh(&mut next);
        next.log = plan().into_log(next.revision);
    } else {
        next.generation = Generation(next.revision);
        next.log.is_fenced = true;
    }
    Some(next)
}

/// Deposes the user, and leaves the log for the next one to close.
///
/// An idle volume gets a new generation too, so that no `Open` that is on its way can take it.
pub fn fence(volume: &Volume) -> Volume {
    let mut next = copy(volume);
    next.user = None;
    if !needs_close(volume) {
        begin_generation_afresh(&mut next);
    } else {
        next.generation = Generation(next.revision);
        next.log.is_fenced = true;
    }
    next
}

/// Lets a close do without these members of the log, if they are more than a quorum can spare. With no
/// members, it calls that off.
pub fn give_up_members(volume: &Volume, lost: LostMembers) -> Option<Volume> {
    let is_valid = lost.count() == 0 || lost.count() > volume.code.faults();
    (is_valid && lost != volume.log.lost_members && !volume.is_deleted).then(|| {
        let mut next = copy(volume);
        next.log.lost_members = lost;
        next
    })
}

/// Has a record that is being made take a fenced log from its closer, and leave it to the steward.
pub fn restart_close(next: Volume, steward: PublicKey) -> Volume {
    assert!(next.log.is_fenced);
    let user = User {
        key: steward,
        incarnation: Incarnation(next.revision.into()),
    };
    Volume {
        generation: Generation(next.revision),
        user: Some(user),
        ..next
    }
}

/// Deposes the user, and lets the servers discard everything.
pub fn delete(volume: &Volume) -> Volume {
    let mut next = fence(volume);
    next.is_deleted = true;
    next.trashed_at_seconds = None;
    // Servers keep this record for good.
    next.keys.clear();
    unpin(&mut next, |_| true);
    next.view = View {
        commit: volume.view.commit + 1,
        ..View::default()
    };
    next
}

/// Adds a pin of its last commit to a record that is being made, and returns it to be named. That commit
/// must have every write that was acknowledged before the pin was asked for.
pub fn pin(next: &mut Volume, id: PinId) -> &mut Pin {
    for share in &mut next.shares {
        let live_parts = next.view.catalog(share.group).parts;
        share.pinned = Pinned {
            pins: share.pinned.pins + 1,
            parts: share.pinned.retained_parts() + live_parts,
            live_parts,
        };
    }
    next.pins.push(Pin {
        id,
        name: id.to_string(),
        taken_at_seconds: 0,
        restored_at: 0,
        open_set: None,
        size_bytes: next.size_bytes,
        view: next.view.clone(),
    });
    next.pins.last_mut().expect("it was just added")
}

/// Takes pins out of a record that is being made. Unless none is left, only the members' next votes tell
/// how much that frees.
pub fn unpin(next: &mut Volume, is_dropped: impl Fn(&Pin) -> bool) {
    next.pins.retain(|pin| !is_dropped(pin));
    if next.pins.is_empty() {
        (next.shares.iter_mut()).for_each(|share| share.pinned = Pinned::default());
    }
}

/// With nothing to close, the new generation's segments are not a closer's, and must not become void at
/// the next fence.
pub(crate) fn begin_generation_afresh(next: &mut Volume) {
    next.generation = Generation(next.revision);
    next.mark = Mark {
        generation: next.generation,
        number: 0,
    };
}

/// Applies a commit from the node with this key, if it follows the last one and has its votes.
/// `present.demands.pins` are the pins that are wanted now.
pub fn commit(
    present: &Credentials,
    sender: &PublicKey,
    commit: &Commit,
    good: &GoodSignatures,
    plan: impl FnOnce() -> LogPlan,
) -> Option<Volume> {
    let volume = &*present.volume;
    let follows = commit.after == volume.view.commit || mutant!(no_predecessor);
    let is_users = volume.is_used_by(sender) && commit.mark.generation == volume.generation;
    let is_valid = follows
        && (is_users || mutant!(any_generation))
        && commit.mark > volume.mark
        && commit.root.len() <= View::MAX_ROOT_BYTES
        && commit.catalogs.len() <= volume.shares.len()
        && (is_within_quotas(volume, commit) || mutant!(commits_past_quota))
        && has_its_votes(present, commit, good);
    if !is_valid {
        return None;
    }

    let mut next = copy(volume);
    next.mark = commit.mark;
    next.view = view_after(volume, commit);
    note_flattening(&mut next, commit);
    for share in &mut next.shares {
        let newest = present
            .group(share.group)
            .map_or(share.epoch, |group| group.epoch);
        let named = commit
            .epochs
            .iter()
            .find(|(group, _)| *group == share.group);
        let named = named.map_or(share.epoch, |&(_, epoch)| epoch);
        mutant!(any_commit_drains => let named = newest);
        share.epoch = share.epoch.max(named.min(newest));

        let voted = commit.catalogs.iter().rfind(|it| it.group == share.group);
        if let Some(voted) = voted.filter(|_| !volume.pins.is_empty()) {
            share.pinned = voted.pinned;
        }
    }

    // A commit that was already on its way when a pin was asked for may lack acknowledged writes. Those
    // of a fenced log are all in the closer's commit, whenever it began.
    let is_served =
        |id: &PinId| commit.pins.contains(id) || volume.log.is_fenced || mutant!(pins_next_commit);
    for &id in present.demands.pins.iter().filter(|id| is_served(id)) {
        if next.pins.iter().all(|pin| pin.id != id) {
            pin(&mut next, id);
        }
    }

    // The sharers may have left while the commit was on its way.
    let afterwards = match commit.afterwards {
        Afterwards::Share(_) if present.demands.mode == Mode::Sole => Afterwards::Release,
        afterwards => afterwards,
    };
    if let Afterwards::Share(room) = afterwards {
        begin_shared_log(&mut next, present.demands.mode, plan(), room);
    } else if volume.log.is_fenced || afterwards != Afterwards::Continue {
        next.log = plan().into_log(next.revision);
    }
    if afterwards == Afterwards::Release {
        next.user = None;
        begin_generation_afresh(&mut next);
    }
    Some(next)
}

/// The members whose seats may be filled anew in `next`, which this commit has made. The sender goes on counting all
/// that its commit does not name, whatever is demanded by now.
pub fn leavers(present: &Credentials, commit: &Commit, next: &Volume) -> Vec<ServerId> {
    let log = &present.volume.log;
    let may_change = next.log.id == log.id && log.lost_members.count() == 0;
    let is_named = |it: &ServerId| commit.repair.leavers.contains(it) || mutant!(fills_own_seats);
    let wanted = present.demands.repair.leavers.iter().copied();
    Vec::from_iter(wanted.filter(|it| may_change && is_named(it) && log.seat_of(*it).is_some()))
}

/// Gives a [leaver's](leavers) seat to a joiner, in a record that is being made. That may be the same server, with the
/// disk that it has now.
pub fn reseat(next: &mut Volume, position: Position, joiner: LogSeat, term: Term) {
    let log = &mut next.log;
    log.reseating.revisions.resize(log.members.len(), log.id.0);
    log.reseating.revisions[usize::from(position)] = next.revision;
    log.members[usize::from(position)] = joiner;
    if !mutant!(joiner_takes_any_term) {
        log.reseating.term = term;
    }
}

/// No member takes more than the quota, but a liar can send each segment to only n − f of them. All would
/// then rebuild the rest, in space that is promised to other volumes.
fn is_within_quotas(volume: &Volume, commit: &Commit) -> bool {
    commit.catalogs.iter().all(|voted| {
        let parts = (voted.catalog.parts).saturating_add(voted.pinned.retained_parts());
        (volume.share(voted.group)).is_some_and(|share| parts <= share.quota_parts)
    })
}

fn has_its_votes(present: &Credentials, commit: &Commit, good: &GoodSignatures) -> bool {
    let volume = &*present.volume;
    commit.catalogs.iter().all(|voted| {
        let vote = commit.vote(volume.id, voted);
        let group = present.group(voted.group);
        group
            .is_some_and(|it| voted.votes.proves_with(good, &vote, it, volume) || mutant!(no_votes))
    })
}

fn view_after(volume: &Volume, commit: &Commit) -> View {
    let before = &volume.view;
    let mut catalogs = before.catalogs.clone();
    for voted in &commit.catalogs {
        catalogs.retain(|(group, _)| *group != voted.group);
        if voted.catalog.parts > 0 {
            catalogs.push((voted.group, voted.catalog));
        }
    }
    catalogs.sort_by_key(|(group, _)| *group);

    let stamped_since = match is_stewards(volume) {
        true => before.stamped_since,
        false => LogId(volume.revision + 1),
    };
    View {
        commit: before.commit + 1,
        mark: commit.mark,
        root: commit.root.clone(),
        catalogs,
        size_bytes: volume.size_bytes,
        stamped_since,
        lost_entries: before.lost_entries.saturating_add(commit.lost_entries),
        inherits: before.inherits,
    }
}
