//! A stand-in for a server: it reports that it has acted on every record, and answers the steward.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::TcpListener;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, RwLock};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use stonework_control::{Abridger, HeartbeatReport, ManagerClient, Usage};
use stonework_map::{
    GroupId, Incarnation, NodeKey, SLOT_BYTES, ServerId, ShareStatus, Signed, Volume, VolumeId,
    VolumeStatus,
};
use stonework_net::{Connection, tls};
use stonework_wire::{self as wire, Body, Reply, Request, Response};

use super::managers::Managers;
use super::worker::Seed;
use super::{PATIENCE, RACKS, SharedTally, new_key, spawn, wait_for};

const DISK_BYTES: u64 = 8 << 40;

/// As a real server's.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The newest record that any server has of each volume. One copy serves them all.
type Records = Arc<RwLock<HashMap<VolumeId, Signed<Volume>>>>;

/// How often a server has been told to restart, and after how many of those it has spoken for all its logs again.
#[derive(Default)]
pub(super) struct Restarts {
    ordered: AtomicU32,
    done: AtomicU32,
}

impl Restarts {
    pub(super) fn order(&self) {
        self.ordered.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn are_done(&self) -> bool {
        self.done.load(Ordering::Relaxed) == self.ordered.load(Ordering::Relaxed)
    }
}

/// Returns the servers' keys once all are up.
pub(super) fn start_all(
    restarts: &[Arc<Restarts>],
    managers: &Managers,
    tally: &SharedTally,
) -> Result<Vec<Seed>> {
    let (mut admin, records) = (managers.admin(), Records::default());
    let mut keys = Vec::new();
    for (index, own_restarts) in restarts.iter().cloned().enumerate() {
        let (key, listener) = (new_key(), TcpListener::bind("127.0.0.1:0")?);
        let (name, rack) = (format!("server-{index}"), format!("rack-{}", index % RACKS));
        admin.add_server(&name, key.public(), &rack)?;

        let address = listener.local_addr()?.to_string();
        let client = managers.client(key.clone()).with_timeout(CALL_TIMEOUT);
        let (kept, shown, own_key) = (records.clone(), records.clone(), key.clone());
        spawn(tally, move |_| {
            report_for_ever(client, address, &kept, &own_restarts)
        })?;
        spawn(tally, move |tally| {
            listen(&listener, &own_key, &shown, tally)
        })?;
        keys.push(key.seed());
    }
    wait_for("the servers to come up", || {
        Ok(admin.status()?.servers.up as usize == restarts.len())
    })?;
    Ok(keys)
}

fn report_for_ever(
    mut manager: ManagerClient,
    address: String,
    records: &Records,
    restarts: &Restarts,
) -> Result<()> {
    let mut report = HeartbeatReport {
        address,
        usage: Usage {
            used_bytes: 0,
            free_bytes: DISK_BYTES,
            slots: DISK_BYTES / SLOT_BYTES,
            row_bytes: DISK_BYTES / 256,
        },
        ..HeartbeatReport::default()
    };
    report.member.incarnation = Incarnation(rand::random());
    let (mut abridger, mut groups) = (Abridger::default(), BTreeSet::new());
    let mut statuses = BTreeMap::<_, VolumeStatus>::new();
    // The logs for which it has yet to speak in this run.
    let (mut run, mut mute) = (0, BTreeSet::new());

    loop {
        if std::mem::replace(&mut run, restarts.ordered.load(Ordering::Relaxed)) != run {
            manager.disconnect();
            abridger = Abridger::default();
            report.member.incarnation = Incarnation(rand::random());
            report.member.is_admitted = false;
            let logs = statuses.values_mut();
            mute.extend(logs.filter_map(|it| it.log.take().map(|_| it.volume)));
        }
        report.member.position += 1;
        let mut whole = report.clone();
        whole.member.volumes = statuses.values().cloned().collect();
        let commands = match manager.heartbeat(abridger.abridge(whole)) {
            Ok(commands) => commands,
            Err(error) => {
                if !error.refusal().is_some_and(Abridger::calls_for_whole) {
                    thread::sleep(RETRY_PAUSE);
                }
                continue;
            }
        };

        abridger.handle_commands(&commands);
        report.member.is_admitted |= commands.admission.is_some();
        report.enrolment = commands.enrolment.map(|it| *it).or(report.enrolment);
        groups.extend(commands.groups.iter().map(|it| it.claim().id));
        for volume in commands.volumes.iter().map(Signed::claim) {
            mute.remove(&volume.id);
            match status(commands.server, &groups, volume) {
                Some(status) => statuses.insert(volume.id, status),
                None => statuses.remove(&volume.id),
            };
        }
        if report.member.is_admitted && mute.is_empty() {
            restarts.done.store(run, Ordering::Relaxed);
        }
        let mut records = records.write().unwrap();
        for signed in &commands.volumes {
            let Volume { id, revision, .. } = *signed.claim();
            if (records.get(&id)).is_none_or(|it| it.claim().revision < revision) {
                records.insert(id, signed.clone());
            }
        }
    }
}

/// That of a member of these groups which lacks nothing, if the record names the member at all.
fn status(server: ServerId, groups: &BTreeSet<GroupId>, volume: &Volume) -> Option<VolumeStatus> {
    let own = volume.shares.iter().filter(|it| groups.contains(&it.group));
    let shares = own.map(|share| ShareStatus {
        group: share.group,
        epoch: share.epoch,
        whole_at: volume.revision,
        lacking_parts: 0,
        stored_parts: volume.view.catalog(share.group).parts,
    });
    let status = VolumeStatus {
        volume: volume.id,
        revision: volume.revision,
        log: volume.log.seat_of(server).map(|_| volume.log.id),
        log_bytes: 0,
        shares: shares.collect(),
    };
    (status.log.is_some() || !status.shares.is_empty()).then_some(status)
}

fn listen(
    listener: &TcpListener,
    key: &NodeKey,
    records: &Records,
    tally: &SharedTally,
) -> Result<()> {
    let config = tls::server_config(key, wire::PROTOCOL_NAME);
    loop {
        let (stream, config, records) = (listener.accept()?.0, config.clone(), records.clone());
        // A link fails when its manager is killed.
        spawn(tally, move |_| {
            match Connection::accept(stream, config, PATIENCE) {
                Ok(link) => answer_steward(link, &records),
                Err(_) => Ok(()),
            }
        })?;
    }
}

fn answer_steward(mut link: Connection, records: &Records) -> Result<()> {
    while let Ok(frame) = link.receive(wire::MAX_MESSAGE_BYTES) {
        let request = Request::decode(frame.into())?;
        let reply = match request.body {
            Body::Promise { .. } => match records.read().unwrap().get(&request.volume) {
                Some(volume) => Reply::Newest {
                    is_witness: true,
                    volume: volume.clone().into(),
                    proposal: None,
                },
                None => continue,
            },
            _ => Reply::Done,
        };
        let response = Response {
            id: request.id,
            result: Ok(reply),
            payload: Default::default(),
        };
        let mut frame = Vec::new();
        response.encode(&mut frame);
        if link.send(&frame).is_err() {
            break;
        }
    }
    Ok(())
}
