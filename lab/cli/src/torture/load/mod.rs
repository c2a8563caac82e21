//! Correct clients, which record all that they send and get.
//!
//! Each [`Session`] is one client on a thread of its own. It never gives up by itself: a call may
//! wait for as long as a fault lasts, and a broken connection is made again. The session's owner
//! knows which faults are in force, so the owner decides whether a stall or an error breaks a
//! promise.

mod filler;
mod library;
mod nbd;
mod recorder;
mod schedule;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, anyhow};
use stonework_client::Volume;
use stonework_dev::wait_until;
use stonework_lab_harness::nbd::Uri;

pub(crate) use filler::{BALLAST, BALLAST_BYTES, FILLER, Filler};
pub(crate) use recorder::{Call, Caller, Incident, IncidentKind, Recorder};
pub(crate) use schedule::Plan;

/// What a client's thread shares with its owner.
#[derive(Default)]
pub(crate) struct SessionState {
    /// A call begun no earlier than this has succeeded, and no earlier call is still open.
    served_through_ns: AtomicU64,
    /// The client is to start no more calls.
    stop: AtomicBool,
    /// The client is to wait for no more answers.
    abandon: AtomicBool,
    /// Another session may have abandoned a write, which shuts out all the TCP clients of a shared attachment.
    may_be_shut_out: AtomicBool,
}

/// One client, on a thread of its own.
pub(crate) struct Session {
    pub client: u32,
    pub volume: String,
    /// The gateway or the library client that it calls through.
    pub host: String,
    state: Arc<SessionState>,
    thread: JoinHandle<Result<()>>,
}

impl Session {
    /// Starts a client that keeps several NBD requests in flight, and reconnects whenever its
    /// connection breaks.
    pub(crate) fn over_nbd(
        recorder: &Arc<Recorder>,
        host: &str,
        volume: &str,
        uri: &Uri,
        plan: Plan,
    ) -> Self {
        let target = uri.clone();
        Self::spawn(recorder, host, volume, move |caller, state| {
            nbd::run(caller, state, &target, plan)
        })
    }

    /// Starts a client that makes one call at a time through the client library.
    pub(crate) fn over_library(
        recorder: &Arc<Recorder>,
        host: &str,
        name: &str,
        volume: &Volume,
        plan: Plan,
    ) -> Self {
        let volume = volume.clone();
        Self::spawn(recorder, host, name, move |caller, state| {
            library::run(caller, state, &volume, plan)
        })
    }

    /// Starts the client that fills and empties the disks.
    pub(crate) fn filling(recorder: &Arc<Recorder>, host: &str, filler: Filler) -> Self {
        Self::spawn(recorder, host, BALLAST, move |caller, state| {
            filler.run(caller, state)
        })
    }

    fn spawn(
        recorder: &Arc<Recorder>,
        host: &str,
        volume: &str,
        run: impl FnOnce(Caller, &SessionState) -> Result<()> + Send + 'static,
    ) -> Self {
        let caller = Caller::new(recorder, volume);
        let state = Arc::<SessionState>::default();
        let client = caller.client;
        let shared = state.clone();
        let thread = std::thread::spawn(move || run(caller, &shared));
        Self {
            client,
            volume: volume.into(),
            host: host.into(),
            state,
            thread,
        }
    }

    pub(crate) fn is_served_through(&self, ns: u64) -> bool {
        self.state.served_through_ns.load(Relaxed) >= ns
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    pub(crate) fn stop(&self) {
        self.state.stop.store(true, Relaxed);
    }

    /// Waits for the sessions to end, and names those that were still waiting for an answer when
    /// time ran out.
    pub(crate) fn finish(sessions: Vec<Self>, timeout: Duration) -> Result<Vec<String>> {
        wait_until(timeout, Duration::from_millis(20), || {
            Ok(sessions.iter().all(Self::has_ended))
        })?;
        let stuck = sessions
            .iter()
            .filter(|session| !session.has_ended())
            .map(Self::to_string)
            .collect();
        (sessions.iter()).for_each(|session| session.state.may_be_shut_out.store(true, SeqCst));
        sessions
            .iter()
            .for_each(|session| session.state.abandon.store(true, Relaxed));
        for session in sessions {
            session
                .thread
                .join()
                .map_err(|_| anyhow!("a client's thread panicked"))??;
        }
        Ok(stuck)
    }
}

impl std::fmt::Display for Session {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            out,
            "client {:#x} of {} at {}",
            self.client, self.volume, self.host
        )
    }
}
