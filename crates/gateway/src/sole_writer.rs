//! Keeps two processes on this host from writing one exclusive attachment at once.
//!
//! **Problem.** A second `volume attach` on a host prints the same URI, so a guest that is started twice would
//! write its disk from both copies. On a local file, QEMU's own lock would stop the second.
//!
//! **Rule.** While a process that has written stays connected to the attachment's own socket, the writes of
//! other processes there are refused. They may read, as a back-up or an incoming migration does.

use std::sync::{Mutex, PoisonError};

use crate::peer::Peer;

#[derive(Default)]
pub(crate) struct SoleWriter(Mutex<Processes>);

#[derive(Default)]
struct Processes {
    connections: Vec<(u32, Peer)>,
    writer: Option<u32>,
}

impl Processes {
    fn is_connected(&self, pid: u32) -> bool {
        (self.connections.iter()).any(|(own, peer)| *own == pid && !peer.has_hung_up())
    }
}

impl SoleWriter {
    pub fn add_connection(&self, pid: u32, peer: Peer) {
        let mut processes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        processes.connections.retain(|(_, peer)| peer.has_session());
        processes.connections.push((pid, peer));
    }

    pub fn is_writer(&self, pid: u32) -> bool {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).writer == Some(pid)
    }

    /// Makes this process the writer, or returns the one that is.
    pub fn claim(&self, pid: u32) -> Result<(), u32> {
        let mut processes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match processes.writer {
            Some(writer) if writer != pid && processes.is_connected(writer) => return Err(writer),
            _ => processes.writer = Some(pid),
        }
        Ok(())
    }
}
