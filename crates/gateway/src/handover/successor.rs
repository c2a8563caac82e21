//! The side of the gateway that takes the volumes over.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::channel::{Channel, is_hang_up, unexpected};
use super::door::{Door, HANDOVER};
use super::messages::{Hello, Message, Moving};
use super::parts::{Parts, Prepared};
use crate::config::Config;
use crate::served::Custody;

/// A gateway that has agreed to hand over to this process.
pub(crate) struct Agreement {
    pub(super) channel: Channel,
    pub(super) door: OwnedFd,
}

impl Agreement {
    /// Also returns what the gateway's listener has lent.
    pub(super) fn reach(config: &Config, hello: Hello) -> io::Result<(Self, Vec<OwnedFd>)> {
        let state_dir = config.state_dir();
        let mut channel =
            Door::knock(&state_dir, HANDOVER).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => io::Error::other(
                    format!("none runs with the `state_dir` {}", state_dir.display()),
                ),
                _ => error,
            })?;
        channel.send(&Message::Hello(hello), &[])?;
        match channel.receive()? {
            (Message::Welcome(_), mut lent) if !lent.is_empty() => {
                let door = lent.remove(0);
                Ok((Self { channel, door }, lent))
            }
            (Message::Refused(reason), _) => Err(io::Error::other(reason)),
            _ => Err(unexpected()),
        }
    }
}

pub(super) struct Successor {
    pub parts: Parts,
    /// Counts the connections that have come.
    pub inherited: Arc<AtomicU64>,
}

impl Successor {
    /// Takes what the predecessor gives, until it ends. This process then opens whatever is left, as after a crash.
    pub fn run(mut self, channel: &mut Channel) -> io::Result<()> {
        let error = self.take_all(channel).unwrap_err();
        if !is_hang_up(&error) {
            return Err(error);
        }
        let mut served = self.parts.served.lock();
        if std::mem::replace(&mut served.custody, Custody::This) != Custody::This {
            served.parked = super::parking::collect(&served.state_dir.path);
            tracing::warn!("the predecessor has ended before it had handed everything over");
        }
        Ok(())
    }

    fn take_all(&mut self, channel: &mut Channel) -> io::Result<std::convert::Infallible> {
        let (mut prepared, mut connections) = (None, Vec::new());
        loop {
            let (message, mut descriptors) = channel.receive()?;
            match message {
                Message::Prepare(id) => {
                    let outcome = self.parts.prepare(id);
                    let refusal = outcome.as_ref().err().cloned();
                    prepared = outcome.ok();
                    channel.send(&refusal.map_or(Message::Prepared, Message::Refused), &[])?;
                }
                Message::Connection(state) => {
                    let stream = descriptors.pop().ok_or_else(unexpected)?;
                    connections.push(Moving {
                        stream,
                        state: *state,
                        ahead_bytes: 0,
                    });
                }
                Message::Volume => {
                    let prepared = prepared.take().ok_or_else(unexpected)?;
                    self.take(
                        channel,
                        prepared,
                        descriptors.pop(),
                        std::mem::take(&mut connections),
                    )?;
                }
                Message::Late(id) => {
                    let (late, export) = (
                        std::mem::take(&mut connections),
                        self.parts.served.lock().get(id).cloned(),
                    );
                    self.inherited
                        .fetch_add(late.len() as u64, Ordering::Relaxed);
                    export
                        .into_iter()
                        .zip([late])
                        .for_each(|(it, late)| self.parts.resume(&it, late, true));
                }
                Message::Done => self.parts.served.lock().custody = Custody::This,
                Message::Refused(reason) => return Err(io::Error::other(reason)),
                _ => return Err(unexpected()),
            }
        }
    }

    fn take(
        &self,
        channel: &mut Channel,
        prepared: Prepared,
        socket: Option<OwnedFd>,
        connections: Vec<Moving>,
    ) -> io::Result<()> {
        if let Some((sockets, socket)) = self.parts.sockets.as_ref().zip(socket) {
            sockets.bind(&prepared.listed, Some(socket))?;
        }
        let export = self.parts.open(prepared, &connections)?;
        // A predecessor that has ended takes nothing back.
        let told = channel.send(&Message::Taken, &[]);
        if told.as_ref().err().is_none_or(is_hang_up) {
            self.inherited
                .fetch_add(connections.len() as u64, Ordering::Relaxed);
            self.parts.resume(&export, connections, false);
        }
        told
    }
}
