//! When a restored manager would find a new volume.
//!
//! **Problem.** A volume's first record is signed without a proposal, and may name groups that were made for
//! it. Until servers have those records, only the manager's database does. And a recovery can take no record
//! of a volume while one of its groups is unknown, even if the volume's log has acknowledged writes.
//!
//! **Rule.** The steward *introduces* a new volume: it has 2f+1 members of each group store the records.
//! Until then the volume gets no log that takes writes, and its creation is not confirmed.
//!
//! Nothing here is stored, so the next manager introduces a volume again if that is still unwritten.

use std::collections::BTreeMap;
use std::time::Instant;

use stonework_control::message::{AdminRequest, PETITION_WAIT, Response};
use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Volume, VolumeId};

use crate::quotas;
use crate::registry::Registry;
use crate::steward::{MAX_INTRODUCTION_TIME, StewardCommand};

/// Whether the volume has no data of its own.
pub(crate) fn is_unwritten(volume: &Volume) -> bool {
    volume.log.quota_bytes == 0 && quotas::quota_parts(volume) == 0
}

enum Introduction {
    BegunAt(Instant),
    Done,
}

#[derive(Default)]
pub(crate) struct Introductions(BTreeMap<VolumeId, Introduction>);

impl Introductions {
    /// Whether the `next` record must wait, since it would let the volume be written for the first time.
    pub(crate) fn delay_record(
        &mut self,
        registry: &Registry,
        commands: &mut Vec<StewardCommand>,
        next: &Volume,
        now: Instant,
    ) -> bool {
        is_unwritten(registry.volume(next.id))
            && next.log.quota_bytes > 0
            && self.pursue(registry, commands, next.id, now).is_some()
    }

    /// Whether the answer to a request for a new volume must wait. It is refused if that takes long.
    pub(crate) fn delay_answer(
        &mut self,
        registry: &Registry,
        commands: &mut Vec<StewardCommand>,
        (request, response): (&AdminRequest, &Response),
        now: Instant,
    ) -> Result<bool, Refusal> {
        use AdminRequest::{CloneVolume, CreateVolume, PlaceVolume};
        let name = match request {
            _ if response.as_ref().is_err_and(|it| !it.is_done_already) => return Ok(false),
            CreateVolume(spec) | PlaceVolume(spec, _) => &spec.name,
            CloneVolume { name, .. } => name,
            _ => return Ok(false),
        };
        let begun_at = self.pursue(registry, commands, registry.find_volume(name)?, now);
        match begun_at {
            Some(at) if now > at + PETITION_WAIT => {
                let message =
                    format!("{name} is made, but too few of its servers have confirmed it");
                Err(Refusal::new(RefusalKind::Unconfirmed, message).hint("see `stonework status`"))
            }
            under_way => Ok(under_way.is_some()),
        }
    }

    pub(crate) fn note_done(&mut self, id: VolumeId) {
        self.0.insert(id, Introduction::Done);
    }

    pub(crate) fn is_done(&self, id: VolumeId) -> bool {
        matches!(self.0.get(&id), Some(Introduction::Done))
    }

    /// The volume has got other groups.
    pub(crate) fn begin_again(
        &mut self,
        registry: &Registry,
        commands: &mut Vec<StewardCommand>,
        id: VolumeId,
        now: Instant,
    ) {
        self.0.remove(&id);
        self.pursue(registry, commands, id, now);
    }

    /// Has the volume introduced, unless that is done. Returns when the attempt under way began.
    fn pursue(
        &mut self,
        registry: &Registry,
        commands: &mut Vec<StewardCommand>,
        id: VolumeId,
        now: Instant,
    ) -> Option<Instant> {
        match self.0.get(&id) {
            Some(Introduction::Done) => None,
            Some(&Introduction::BegunAt(at)) if now < at + MAX_INTRODUCTION_TIME => Some(at),
            _ => {
                self.0.insert(id, Introduction::BegunAt(now));
                commands.push(StewardCommand::Introduce(registry.credentials(id)));
                Some(now)
            }
        }
    }
}
