//! A server that does nothing but report.

use std::collections::BTreeMap;
use std::time::Duration;

use stonework_control::HeartbeatReport;
use stonework_map::{Incarnation, ShareStatus, Volume, VolumeStatus};

use super::Liar;

/// Each report says that the server has all that the last response has told it of.
pub(super) fn claim_capacity(liar: &Liar, address: String, slots: u64, row_bytes: u64) {
    let (mut manager, mut report) = (liar.client(), HeartbeatReport::default());
    (report.address, report.usage.slots, report.usage.row_bytes) = (address, slots, row_bytes);
    (report.member.incarnation, report.member.position) = (Incarnation(rand::random()), 1);
    let mut volumes = BTreeMap::new();

    while liar.goes_on() {
        let Ok(commands) = manager.heartbeat(report.clone()) else {
            std::thread::sleep(Duration::from_millis(20));
            continue;
        };
        for volume in commands.volumes.iter().map(|it| it.claim()) {
            match volume.is_deleted {
                true => volumes.remove(&volume.id),
                false => volumes.insert(volume.id, whole(volume)),
            };
        }
        if let Some(last) = commands.revocations.last() {
            report.revoked_through = last.claim().revision;
        }
        report.enrolment = commands.enrolment.map(|it| *it).or(report.enrolment);

        let member = &mut report.member;
        (member.volumes, member.ballots) = (volumes.values().cloned().collect(), commands.ballots);
        if let Some(admission) = commands.admission {
            (member.is_admitted, member.position) = (true, admission.position + 1);
            (member.sound_runs, member.promised) = (admission.sound_runs, admission.term);
        }
    }
}

fn whole(volume: &Volume) -> VolumeStatus {
    let shares = volume.shares.iter().map(|it| ShareStatus {
        group: it.group,
        epoch: it.epoch,
        whole_at: volume.revision,
        lacking_parts: 0,
        stored_parts: volume.view.catalog(it.group).parts,
    });
    VolumeStatus {
        volume: volume.id,
        revision: volume.revision,
        log: Some(volume.log.id),
        log_bytes: 0,
        shares: shares.collect(),
    }
}
