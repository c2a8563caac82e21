//! A recorded client that calls through NBD.
//!
//! When a connection breaks, the writes in flight on it may or may not have taken effect. They are
//! recorded as attempts, and the client connects again.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use anyhow::{Result, ensure};
use stonework_lab_harness::nbd::{Client, Command, Uri};

use super::recorder::Call;
use super::schedule::Schedule;
use super::{Caller, IncidentKind, Plan, SessionState};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
const MAX_WAIT: Duration = Duration::from_millis(50);
const ENOSPC: u32 = 28;
const ESHUTDOWN: u32 = 108;

pub(super) fn run(mut caller: Caller, state: &SessionState, uri: &Uri, plan: Plan) -> Result<()> {
    let mut schedule = Schedule::new(plan);
    while !state.stop.load(Relaxed) && !state.abandon.load(Relaxed) {
        let Ok(mut client) = Client::connect(uri, CONNECT_TIMEOUT) else {
            std::thread::sleep(RECONNECT_PAUSE);
            continue;
        };
        let ending = run_connection(&mut client, &mut caller, &mut schedule, state);
        for (request, call) in client.abandon() {
            caller.gave_up(call);
            schedule.lost(request);
        }
        match ending? {
            None => break,
            Some(IncidentKind::Dropped(_)) if state.may_be_shut_out.load(SeqCst) => break,
            Some(incident) => caller.note(incident),
        }
        std::thread::sleep(RECONNECT_PAUSE);
    }
    Ok(())
}

/// Runs one connection until there is nothing more to do, or something goes wrong with it.
fn run_connection(
    client: &mut Client<Call>,
    caller: &mut Caller,
    schedule: &mut Schedule,
    state: &SessionState,
) -> Result<Option<IncidentKind>> {
    let export = client.export();
    let (size_bytes, block_bytes) = (export.size_bytes, export.preferred_bytes);
    ensure!(
        block_bytes <= 64 << 10 && size_bytes >= block_bytes.into(),
        "cannot record calls on {export:?}"
    );
    let age = client.age();
    caller.connected(block_bytes);
    caller.backdate_link(age);
    schedule.begin_with(caller.reads_of_recent_writes());
    let mut open = BTreeSet::new();
    let mut latest_success_ns = 0;
    while !state.abandon.load(Relaxed) {
        let mut exhausted = state.stop.load(Relaxed);
        while !exhausted && client.in_flight() < schedule.depth() && schedule.pause().is_zero() {
            let Some(request) = schedule.next(export) else {
                exhausted = true;
                break;
            };
            let call = caller.begin(request);
            open.insert(call.order());
            caller.fill(call, client.queue(request, call));
        }
        if exhausted && client.in_flight() == 0 {
            // Without the wait, the next fault could kill a gateway that has yet to read this.
            let _ = client.disconnect(DISCONNECT_TIMEOUT);
            return Ok(None);
        }
        let pause = if exhausted || client.in_flight() == schedule.depth() {
            MAX_WAIT
        } else {
            schedule.pause()
        };
        let mut recorded = Ok(());
        let mut incident_kind = None;
        let exchanged = exchange(client, pause.min(MAX_WAIT), |call, reply| {
            open.remove(&call.order());
            match reply {
                // A flush needs no server, so it shows no progress.
                Ok(_) if call.request.command == Command::Flush => {}
                Ok(data) if recorded.is_ok() => {
                    latest_success_ns = call.invoked_ns.max(latest_success_ns);
                    recorded = caller.succeeded(call, data);
                }
                Ok(_) => {}
                Err(ENOSPC)
                    if matches!(call.request.command, Command::Write | Command::WriteZeroes)
                        && caller.may_be_refused() =>
                {
                    let refused = caller.refused(call);
                    recorded = std::mem::replace(&mut recorded, Ok(())).and(refused);
                }
                Err(error) => {
                    caller.gave_up(call);
                    schedule.lost(call.request);
                    let kind = if error == ESHUTDOWN {
                        IncidentKind::Dropped
                    } else {
                        IncidentKind::Failed
                    };
                    incident_kind.get_or_insert(kind(format!(
                        "{:?} failed with error {error}",
                        call.request
                    )));
                }
            }
        });
        recorded?;
        let oldest_ns = open.first().map_or(u64::MAX, |&(invoked_ns, _)| invoked_ns);
        state
            .served_through_ns
            .store(latest_success_ns.min(oldest_ns), Relaxed);
        let broken = exchanged.err().map(|error| match error.kind() {
            ErrorKind::InvalidData => IncidentKind::Failed(error.to_string()),
            _ => IncidentKind::Dropped(error.to_string()),
        });
        if let Some(incident) = incident_kind.or(broken) {
            return Ok(Some(incident));
        }
    }
    Ok(None)
}

fn exchange(
    client: &mut Client<Call>,
    timeout: Duration,
    mut handle: impl FnMut(Call, stonework_lab_harness::nbd::Reply),
) -> io::Result<()> {
    client.send()?;
    let events = libc::POLLIN
        | if client.has_unsent() {
            libc::POLLOUT
        } else {
            0
        };
    let mut socket = libc::pollfd {
        fd: client.as_raw_fd(),
        events,
        revents: 0,
    };
    // SAFETY: the pointer is to one live descriptor.
    unsafe { libc::poll(&mut socket, 1, timeout.as_micros().div_ceil(1000) as _) };
    client.receive(|_, call, reply| handle(call, reply))
}
