//! The changes to a record that only shared mode needs.
//!
//! A volume enters shared mode by [`share`] if it is idle, and otherwise by the steward's commit with
//! [`Afterwards::Share`](stonework_map::Afterwards::Share).
//! It leaves shared mode only by a close.

use stonework_map::{
    AttachmentId, Claim, Grant, Grants, Incarnation, Mode, PublicKey, SharedRoom, Sharing, Volume,
};
use stonework_mutant::mutant;

use crate::next::{LogPlan, begin_generation_afresh, copy, fence, needs_close};

/// Gives an idle volume a shared log, which needs no commit. The log has no room, which suits readers.
/// The first writer has it closed, and the steward finds room for the next.
pub fn share(volume: &Volume, mode: Mode, plan: impl FnOnce() -> LogPlan) -> Option<Volume> {
    (volume.is_idle() && !volume.is_deleted).then(|| {
        let mut next = copy(volume);
        begin_shared_log(&mut next, mode, plan(), SharedRoom::default());
        next
    })
}

/// Takes the volume from a user that cannot commit, and gives it to its readers, if the last commit has all its
/// writes. Its writers, if it has any, only read until the log could be closed.
///
/// A shared log without room is opened again, and not replaced. Its fence may not have reached a quorum, so a
/// reader could go on in it after the next log has had writes.
pub fn share_with_readers(volume: &Volume, plan: impl FnOnce() -> LogPlan) -> Option<Volume> {
    let (mut next, log) = (copy(volume), &volume.log);
    if !needs_close(volume) {
        begin_shared_log(&mut next, Mode::SharedReads, plan(), SharedRoom::default());
    } else if log.is_fenced
        && log.sharing.is_some()
        && log.quota_bytes == 0
        && log.lost_members.count() == 0
    {
        (next.log.is_fenced, next.user) = (false, None);
        next.last_writer = Incarnation(0);
        begin_generation_afresh(&mut next);
    } else {
        return None;
    }
    (!volume.is_deleted).then_some(next)
}

/// The grant of an attachment that has not ended. It stays the same for a whole epoch, so the manager
/// need not store it.
pub fn grant(volume: &Volume, attachment: AttachmentId, key: PublicKey, may_write: bool) -> Grant {
    Grant {
        volume: volume.id,
        epoch: volume.grants.epoch,
        attachment,
        key,
        may_write,
        pin: None,
    }
}

/// An attachment's next claim. Its number is at least the revision, which a restored manager relearns, so
/// that it is also above the claims that a back-up lacks.
pub fn claim(volume: &Volume, last: Claim, incarnation: Incarnation, after: u64) -> Option<Claim> {
    (last.number == after || mutant!(late_claim) && last.incarnation != incarnation).then(|| {
        Claim {
            number: volume.revision.max(last.number + 1),
            incarnation,
        }
    })
}

/// Voids the grant of an attachment that ends. It is needed whenever one may have been given out.
///
/// A writer's unacknowledged entries must not take effect after it has left, so a shared log is fenced
/// too, and the steward closes it. A reader leaves the log open. A new epoch does not, since readers
/// could no longer write back the entries that the old grants have signed.
pub fn revoke(volume: &Volume, attachment: AttachmentId, may_write: bool) -> Option<Volume> {
    revoke_among(volume, attachment, may_write, Grants::MAX_FENCED)
}

/// Like [`revoke`], for an epoch that may fence so many attachments.
pub fn revoke_among(
    volume: &Volume,
    attachment: AttachmentId,
    may_write: bool,
    max_fenced: usize,
) -> Option<Volume> {
    if volume.grants.fenced.contains(&attachment) {
        return None;
    }
    let is_full = volume.grants.fenced.len() >= max_fenced;
    let mut next = match volume.is_shared() && (may_write || is_full) {
        true => fence(volume),
        false => copy(volume),
    };
    if is_full {
        next.grants = Grants {
            epoch: next.revision,
            fenced: Vec::new(),
        };
    }
    next.grants.fenced.push(attachment);
    Some(next)
}

pub(crate) fn begin_shared_log(next: &mut Volume, mode: Mode, plan: LogPlan, room: SharedRoom) {
    let sharing = Sharing {
        keys: plan.keys.clone(),
        takes_new_blocks: room.takes_new_blocks,
    };
    next.log = plan.into_log(next.revision);
    next.log.quota_bytes = next.log.quota_bytes.min(room.log_bytes);
    next.log.sharing = Some(sharing);
    next.user = None;
    begin_generation_afresh(next);

    // Others may write from now on. A deposed holder's attachment has ended, so the manager refuses it anyway, but
    // this tells it as soon as a server shows it the record.
    if mode == Mode::Shared {
        next.last_writer = Incarnation(0);
    }
}
