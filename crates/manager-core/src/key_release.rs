//! When a host may be given a volume's keys.
//!
//! **Problem.** A manager on an old copy of its state does not know that it is old. It may lack the revocation
//! of a host, or the end of an attachment. Servers can void the grant that it then gives out, but nobody can
//! take back a key.
//!
//! **Rule.** A volume's keys wait for two things.
//! - m members of one of its groups have told of their revocations. A confirmed revocation is at 2f+1 correct
//!   members of every group, so m members include one.
//! - Its log has been checked, which would show the record that has ended an attachment. A snapshot must be
//!   readable beside 2f dead servers, where no check ends. So once the servers have had time to report, it is
//!   enough that 4f members of the log have no newer record. A confirmed detach is at 2f+1 correct ones.
//!
//! Only an opening needs keys, so the volumes that are open already do not wait.

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{GroupId, ServerId, VolumeId};
use stonework_mutant::mutant;

use crate::liveness::Liveness;
use crate::recovery::Recovery;
use crate::registry::{Registry, log_members, members};

/// What a volume's keys wait for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeysAwait {
    Revocations,
    Log,
}

impl KeysAwait {
    /// `None` if the volume's keys may go out, or it has none.
    pub(crate) fn of(
        volume: VolumeId,
        registry: &Registry,
        liveness: &Liveness,
        recovery: &Recovery,
    ) -> Option<Self> {
        let record = registry.volume(volume);
        record.needed_keys().next()?;

        let has_told = |group: GroupId| {
            let told = members(registry.group(group))
                .filter(|&it| recovery.has_told_revocations(registry, liveness, it));
            told.count() >= registry.group(group).code.data()
        };
        if !record.groups().into_iter().any(has_told) && !mutant!(keys_before_revocations) {
            return Some(Self::Revocations);
        }

        let agrees = |id: &ServerId| {
            let status = liveness.get(*id).and_then(|it| it.volume(volume));
            status.is_some_and(|it| it.revision <= record.revision)
        };
        let do_survivors_agree = !liveness.is_in_grace_period()
            && log_members(record).filter(agrees).count() >= record.code.log().survivors();
        let is_in_doubt = registry.unchecked().contains(&volume) && !do_survivors_agree;
        (is_in_doubt && !mutant!(keys_before_check)).then_some(Self::Log)
    }
}

impl From<KeysAwait> for Refusal {
    fn from(awaited: KeysAwait) -> Self {
        let doubt = match awaited {
            KeysAwait::Revocations => "this node is revoked",
            KeysAwait::Log => "the volume is still attached to this node",
        };
        let message = format!(
            "the volume's key waits: since the manager's start, too few servers have told whether {doubt}"
        );
        Self::new(RefusalKind::Unavailable, message).hint("start the servers that are down")
    }
}
