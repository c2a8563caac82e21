//! How a session [moves to another process](crate::handover).

use std::io;
use std::sync::Arc;
use std::time::Instant;

use mio::Registry;
use stonework_nbd::{Client, Connection, Doubts};

use super::{Session, SessionContext, SessionStage};
use crate::connections::ConnectionPermit;
use crate::disconnects::DisconnectGuard;
use crate::exports::Export;
use crate::handover::{Moving, MovingState};
use crate::peer::Peer;
use crate::socket::Socket;

impl Session {
    /// Whether the session has opened this export, and is at the export's worker or has lost its client.
    pub fn belongs_to(&self, export: &Arc<Export>) -> bool {
        (self.export.as_ref()).is_some_and(|it| Arc::ptr_eq(it, export))
            && self.destination().is_none()
    }

    /// Whether the session must begin no further request, since its volume is leaving.
    pub(super) fn is_paused(&self) -> bool {
        self.export
            .as_ref()
            .is_some_and(|it| it.departure.has_begun())
            && self.nbd.is_between_requests()
    }

    /// Whether nothing keeps the volume here. A connection that could not move is ended, as in a restart.
    pub fn settle(&mut self) -> bool {
        let Some(socket) = &mut self.socket else {
            return self.is_finished();
        };
        if !socket.can_move() {
            self.wind_down();
            return false;
        }
        let is_sent = socket.settle().is_ok();
        let is_idle =
            self.requests == 0 && self.parts.is_none() && self.stage == SessionStage::Serving;
        let owes_nothing =
            (self.sharer.as_ref()).is_none_or(|it| it.ask(Doubts::suspend).is_some());
        is_sent
            && is_idle
            && owes_nothing
            && self.nbd.output_bytes() == 0
            && self.nbd.is_between_requests()
    }

    /// Takes the connection out of a session that has [settled](Self::settle), which leaves that finished.
    pub fn suspend(&mut self, registry: &Registry) -> io::Result<Option<Moving>> {
        let (Some(mut socket), Some(permit)) = (self.socket.take(), self.permit.take()) else {
            return Ok(None);
        };
        let (guard, sharer) = (self.guard.take(), self.sharer.take());
        let export = self.export.as_ref().expect("it belongs to an export");
        socket.leave(registry)?;
        let (stream, socket) = socket.suspend()?;
        let state = MovingState {
            socket,
            has_own_socket: permit.only.is_some(),
            size_bytes: self.size_bytes,
            nbd: self.nbd.suspend().expect("it has settled").into(),
            guard: guard.expect("an open connection has a guard").suspend(),
            is_sole_writer: self
                .process
                .is_some_and(|it| export.sole_writer.is_writer(it.pid)),
            is_guest: sharer.as_ref().is_some_and(|it| it.is_guest()),
            doubt: sharer
                .and_then(|it| it.ask(Doubts::suspend))
                .map(Into::into),
        };
        Ok(Some(Moving { stream, state }))
    }

    /// The session for a connection that has moved here, which has yet to [arrive](Self::arrive) at its worker.
    /// A connection that `is_late` was opened after its volume had moved, and is judged as a new one.
    pub fn resume(
        Moving { stream, state }: Moving,
        is_late: bool,
        export: &Arc<Export>,
        mut permit: ConnectionPermit,
        context: &SessionContext,
    ) -> io::Result<Self> {
        let (socket, path) = (Socket::resume(stream, state.socket)?, state.guard.path);
        let (peer, client) = Peer::identify(socket.stream(), path, state.is_guest);
        let (mut sharer, mut process) = (None, None);
        match (&export.sharers, state.doubt.filter(|_| !is_late), client) {
            (Some(sharers), Some(doubt), client) => {
                sharer = Some(sharers.resume(client, peer, doubt.into()))
            }
            (Some(sharers), None, client) => {
                let admitted = sharers.admit(client, peer);
                sharer = Some(
                    admitted.map_err(|_| io::Error::other("it may not share the volume now"))?,
                );
            }
            (None, _, Client::Guest(pid) | Client::Process(pid)) if state.has_own_socket => {
                process = Some(export.sole_writer.add_connection(pid, peer));
                if state.is_sole_writer {
                    let _ = export.sole_writer.claim(pid);
                }
            }
            (None, ..) => {}
        }

        let described = stonework_nbd::Export {
            size_bytes: state.size_bytes,
            ..export.describe(path)
        };
        let mut nbd = Connection::resume(described, &state.nbd.into());
        if !permit.assign(export.attachment.id(), export.worker) {
            nbd.use_small_buffers();
        }
        Ok(Self {
            nbd,
            size_bytes: state.size_bytes,
            guard: Some(DisconnectGuard::resume(
                &export.claims,
                state.guard,
                is_late,
            )),
            sharer,
            process,
            export: Some(export.clone()),
            ..Self::new(socket, permit, export.worker, context, Instant::now())
        })
    }
}
