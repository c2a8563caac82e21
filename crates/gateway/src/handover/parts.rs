//! What a handover does to the gateway's own parts, on either side: it takes a volume's connections out of their
//! worker, and puts them into one.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use mio::Registry;
use stonework_control::{self as control, AttachmentId, ManagerClient};
use stonework_map::Credentials;
use stonework_nbd::{Slot, SuspendedDoubt};

use super::departure::Stage;
use super::messages::Moving;
use crate::connections::{Connections, Source};
use crate::exports::Export;
use crate::served::SharedServed;
use crate::session::{Session, SessionContext, log_dropped_client};
use crate::sockets::Sockets;
use crate::worker_handle::{WorkerCommand, WorkerHandle};

/// Neither a claim nor the end of a session's requests is announced to this thread, and a guest waits meanwhile.
pub(super) const POLL_INTERVAL: Duration = Duration::from_micros(250);

/// The watcher of a gateway that has just started has no list yet, and a dying one may still have a file.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Parts {
    pub served: SharedServed,
    pub context: Arc<SessionContext>,
    pub workers: Arc<[WorkerHandle]>,
    pub connections: Arc<Connections>,
    pub sockets: Option<Arc<Sockets>>,
    pub manager: ManagerClient,
    pub is_stopping: Arc<AtomicBool>,
}

/// What it takes to open an attachment.
pub(super) struct Prepared {
    pub listed: control::Attachment,
    credentials: Credentials,
}

impl Parts {
    /// Runs `visit` on the export's worker, and waits for it.
    pub(super) fn visit<T: Send + 'static>(
        &self,
        export: &Arc<Export>,
        visit: impl FnOnce(Vec<&mut Session>, &Registry) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (sender, outcome) = mpsc::channel();
        let visit = move |sessions: Vec<&mut Session>, registry: &Registry| {
            _ = sender.send(visit(sessions, registry))
        };
        self.workers[export.worker].send(WorkerCommand::Visit(export.clone(), Box::new(visit)));
        outcome
            .recv()
            .map_err(|_| io::Error::new(io::ErrorKind::BrokenPipe, "the gateway is stopping"))
    }

    /// Takes all of a pausing export's connections at one moment, if all have settled.
    pub(super) fn take_all(&self, export: &Arc<Export>) -> io::Result<Option<Vec<Moving>>> {
        let leaving = export.clone();
        self.visit(export, move |mut sessions, registry| {
            let unsettled = sessions
                .iter_mut()
                .map(|it| it.settle())
                .filter(|it| !it)
                .count();
            (unsettled == 0).then(|| {
                leaving.departure.enter(Stage::Moved);
                leaving.sharers.iter().for_each(|it| it.leave());
                suspend(sessions, registry)
            })
        })
    }

    /// Takes the connections that have opened an export after it had moved.
    pub(super) fn take_late(&self, export: &Arc<Export>) -> io::Result<Vec<Moving>> {
        self.visit(export, |mut sessions, registry| {
            sessions.retain_mut(|it| it.settle());
            suspend(sessions, registry)
        })
    }

    /// Fails with the reason why the attachment could not be opened now.
    pub(super) fn prepare(&mut self, id: AttachmentId) -> Result<Prepared, String> {
        if self.is_stopping.load(Ordering::SeqCst) {
            return Err("the gateway that would open it is stopping".into());
        }
        let began = Instant::now();
        while self.served.lock().listed(id).is_none() && began.elapsed() < PATIENCE {
            std::thread::sleep(POLL_INTERVAL);
        }
        let listed = self.served.lock().listed(id).cloned();
        let listed = listed.ok_or("the manager has not listed it to the successor")?;
        let found = self
            .manager
            .find_by_id(&listed)
            .map_err(|it| it.to_string())?;
        Ok(Prepared {
            listed,
            credentials: found.credentials,
        })
    }

    /// Opens an attachment that another export has released, and waits until its connections may be read. A write that
    /// was read before the claim could land on those of a process that has claimed the attachment meanwhile.
    pub(super) fn open(
        &self,
        prepared: Prepared,
        connections: &[Moving],
    ) -> io::Result<Arc<Export>> {
        let slots = slots_of(connections);
        let began = Instant::now();
        let export = loop {
            let mut served = self.served.lock();
            let export = match served.open(&prepared.listed, prepared.credentials.clone(), &slots) {
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock && began.elapsed() < PATIENCE =>
                {
                    drop(served);
                    std::thread::sleep(POLL_INTERVAL);
                    continue;
                }
                opened => opened?,
            };
            export.departure.enter(Stage::Arriving);
            export.claims.inherit();
            served.offer(&prepared.listed, &export);
            break export;
        };
        await_claim(&export);
        Ok(export)
    }

    /// Serves connections that have moved here. None begins before all are back in their places.
    pub(super) fn resume(&self, export: &Arc<Export>, connections: Vec<Moving>, is_late: bool) {
        let (id, worker) = (export.attachment.id(), &self.workers[export.worker]);
        let resume = |moving: Moving| {
            let source = match moving.state.has_own_socket {
                true => Source::OwnSocket(id),
                false => Source::SharedSocket,
            };
            let permit = self.connections.admit(export.worker, source);
            let token = permit.token;
            let session = Session::resume(moving, is_late, export, permit, &self.context);
            Some((token, session.inspect_err(log_dropped_client).ok()?))
        };
        for (token, session) in Vec::from_iter(connections.into_iter().filter_map(resume)) {
            worker.add_connection();
            worker.send(WorkerCommand::Adopt(token, session.into()));
        }
        export.departure.enter(Stage::Staying);
    }
}

/// The slots of those connections that are sharers'.
pub(crate) fn slots_of(connections: &[Moving]) -> Vec<Slot> {
    let doubts = connections.iter().filter_map(|it| it.state.doubt);
    doubts.map(|it| SuspendedDoubt::from(it).slot).collect()
}

pub(super) fn await_claim(export: &Export) {
    while !export.attachment.is_claimed() && export.attachment.ended().is_none() {
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn suspend(sessions: Vec<&mut Session>, registry: &Registry) -> Vec<Moving> {
    let suspend = |it: &mut Session| it.suspend(registry).inspect_err(log_dropped_client).ok()?;
    sessions.into_iter().filter_map(suspend).collect()
}
