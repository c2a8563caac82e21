//! Keeps two processes on this host from writing one exclusive attachment at once.
//!
//! **Problem.** A second `volume attach` on a host prints the same URI, so a guest that is started twice would
//! write its disk from both copies. On a local file, QEMU's own lock would stop the second.
//!
//! **Rule.** A process that has written through the attachment's own socket stays its only writer until it hangs
//! up or exits. Other processes may read, as a back-up or an incoming migration does.
//!
//! A guest whose connection the gateway has ended comes back only with its next request, so it keeps its place
//! meanwhile. A file carries that through a restart. The file needs no sync, since a crash of the host ends the
//! writer too.

use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::peer::{self, Peer};

/// Without a file, it forgets its writer when it is dropped.
#[derive(Default)]
pub(crate) struct SoleWriter {
    file: Option<PathBuf>,
    processes: Mutex<Processes>,
}

#[derive(Default)]
struct Processes {
    connections: Vec<(Process, Peer)>,
    last_connection: u64,
    writer: Option<Writer>,
}

struct Writer {
    pid: u32,
    /// See [`peer::identity_of`].
    identity: Option<String>,
    /// The gateway has ended its connection, and it has not come back yet.
    is_cut_off: bool,
}

/// The process at the other end of a connection to the attachment's own socket.
#[derive(Clone, Copy)]
pub(crate) struct Process {
    pub pid: u32,
    connection: u64,
    /// It has sent `NBD_CMD_DISC`.
    pub is_leaving: bool,
}

impl Processes {
    fn is_connected(&self, pid: u32) -> bool {
        (self.connections.iter()).any(|(own, peer)| own.pid == pid && !peer.has_hung_up())
    }

    fn keeps_its_place(&self, writer: &Writer) -> bool {
        let is_running =
            || writer.identity.is_some() && peer::identity_of(writer.pid) == writer.identity;
        self.is_connected(writer.pid) || writer.is_cut_off && is_running()
    }
}

impl SoleWriter {
    /// The writer that the file names, if any, has lost its connection to an earlier gateway.
    pub fn open(file: PathBuf) -> Self {
        let writer = fs::read_to_string(&file).ok().and_then(|text| {
            let (pid, identity) = text.split_once(' ')?;
            Some(Writer {
                pid: pid.parse().ok()?,
                identity: Some(identity.into()),
                is_cut_off: true,
            })
        });
        Self {
            file: Some(file),
            processes: Mutex::new(Processes {
                writer,
                ..Processes::default()
            }),
        }
    }

    pub fn add_connection(&self, pid: u32, peer: Peer) -> Process {
        let mut processes = self.processes();
        processes.connections.retain(|(_, peer)| peer.has_session());
        processes.last_connection += 1;
        let process = Process {
            pid,
            connection: processes.last_connection,
            is_leaving: false,
        };
        processes.connections.push((process, peer));
        if let Some(writer) = processes.writer.as_mut().filter(|it| it.pid == pid) {
            writer.is_cut_off = false;
        }
        process
    }

    /// Call it before the connection's socket is closed, so that the writer's place is never free meanwhile.
    pub fn end_connection(&self, process: Process, has_hung_up: bool) {
        let Process {
            pid,
            connection,
            is_leaving,
        } = process;
        let mut processes = self.processes();
        processes
            .connections
            .retain(|(it, _)| it.connection != connection);
        let has_another = processes.is_connected(pid);
        let Some(writer) = processes.writer.as_mut().filter(|it| it.pid == pid) else {
            return;
        };
        writer.is_cut_off = !is_leaving && !has_hung_up;
        if !writer.is_cut_off && !has_another {
            processes.writer = None;
            self.save(None);
        }
    }

    pub fn is_writer(&self, pid: u32) -> bool {
        (self.processes().writer.as_ref()).is_some_and(|it| it.pid == pid)
    }

    /// Makes this process the writer, or returns the one that is.
    pub fn claim(&self, pid: u32) -> Result<(), u32> {
        let mut processes = self.processes();
        match &processes.writer {
            Some(writer) if writer.pid == pid => return Ok(()),
            Some(writer) if processes.keeps_its_place(writer) => return Err(writer.pid),
            _ => {}
        }
        let writer = Writer {
            pid,
            identity: peer::identity_of(pid),
            is_cut_off: false,
        };
        self.save(Some(&writer));
        processes.writer = Some(writer);
        Ok(())
    }

    /// A failure here must not cost the guest its write.
    fn save(&self, writer: Option<&Writer>) {
        let line = writer.and_then(|it| Some(format!("{} {}", it.pid, it.identity.as_ref()?)));
        if let Some(file) = &self.file
            && let Err(error) = fs::write(file, line.unwrap_or_default())
        {
            let file = file.display();
            tracing::warn!(%error, "cannot write {file}, so a restart would forget which process writes its volume");
        }
    }

    fn processes(&self) -> MutexGuard<'_, Processes> {
        self.processes
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}
