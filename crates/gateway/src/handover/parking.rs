//! Lets sharers' connections outlive a clean restart.
//!
//! **Problem.** QEMU may send one write of its guest in several pieces. If its connection ends between two, no write is
//! [in doubt](stonework_nbd::Doubts). But the next piece may fail, and under `werror=stop` QEMU then sends them all
//! again, on top of what other sharers have written since.
//!
//! **Rule.** A gateway that stops *parks* each connection of a sharer on its host that has written. The writes that
//! have begun end, and the others go back to the connection's input. A [keeper](super::keeper) holds the socket, and the
//! next gateway takes it up as in a handover.
//!
//! **Invariant.** A sharer that was writing at the stop either keeps its connection, or hangs up itself, or is shut
//! out. A second file of notes names such sharers until their connections have been taken up.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustix::fs::{MemfdFlags, memfd_create};
use stonework_control::{AttachmentId, FORMATS, Formats};

use super::departure::Stage;
use super::keeper;
use super::messages::{Moving, MovingState};
use super::parts::Parts;
use crate::exports::Export;

/// The connections that wait for their attachments to be opened.
pub(crate) type Parked = BTreeMap<AttachmentId, Vec<Moving>>;

/// The connections that the last gateway has parked, unless they are lost.
pub(crate) fn collect(state_dir: &Path) -> Parked {
    let descriptors = keeper::collect(state_dir).unwrap_or_default();
    unpack(descriptors)
        .inspect_err(|error| tracing::warn!(%error, "the sharers' connections are lost"))
        .unwrap_or_default()
}

/// The states may hold a guest's data and the keys of TLS, so they never touch a disk.
fn pack(parked: Parked) -> io::Result<Vec<OwnedFd>> {
    let (mut states, mut streams) = (Vec::new(), Vec::new());
    for (id, connections) in parked {
        for Moving {
            stream,
            state,
            ahead_bytes,
        } in connections
        {
            states.push((id, state, ahead_bytes));
            streams.push(stream);
        }
    }
    let mut file = File::from(memfd_create("parked", MemfdFlags::CLOEXEC)?);
    file.write_all(&borsh::to_vec(&(FORMATS, states))?)?;
    streams.insert(0, file.into());
    Ok(streams)
}

fn unpack(descriptors: Vec<OwnedFd>) -> io::Result<Parked> {
    let (mut descriptors, mut parked) = (descriptors.into_iter(), Parked::new());
    let Some(mut file) = descriptors.next().map(File::from) else {
        return Ok(parked);
    };
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    let (formats, states): (Formats, Vec<(AttachmentId, MovingState, usize)>) =
        borsh::from_slice(&bytes)?;
    (FORMATS.agree(formats)).ok_or_else(|| io::Error::other("the releases are not neighbours"))?;
    for ((id, state, ahead_bytes), stream) in states.into_iter().zip(descriptors) {
        parked.entry(id).or_default().push(Moving {
            stream,
            state,
            ahead_bytes,
        });
    }
    Ok(parked)
}

impl Parts {
    /// How many connections of a gateway that is stopping wait only to be parked.
    pub fn count_parkable(&self) -> usize {
        let count = |export| {
            self.visit(export, |mut sessions, _| {
                sessions.retain_mut(|it| it.awaits_only_parking());
                sessions.len()
            })
        };
        self.shared_exports().iter().flat_map(count).sum()
    }

    /// Parks those, and the ones that this process has collected and never taken up.
    pub fn park(&self) {
        let (mut parked, state_dir) = {
            let mut served = self.served.lock();
            served.custody = crate::served::Custody::Other;
            (
                std::mem::take(&mut served.parked),
                served.state_dir.path.clone(),
            )
        };
        for export in self.shared_exports() {
            let leaving = export.clone();
            let connections = self.visit(&export, move |mut sessions, registry| {
                sessions.retain_mut(|it| it.settle_or_drop());
                let writers = Vec::from_iter(sessions.iter().filter_map(|it| it.parked_writer()));
                leaving.sharers.iter().for_each(|it| it.park(&writers));
                Vec::from_iter(sessions.into_iter().filter_map(|it| it.park(registry)))
            });
            let connections = connections.ok().filter(|it| !it.is_empty());
            parked.extend(connections.map(|it| (export.attachment.id(), it)));
        }
        if !parked.is_empty()
            && let Err(error) = pack(parked).and_then(|it| keeper::deposit(&state_dir, &it))
        {
            tracing::warn!(%error, "cannot keep the sharers' connections open");
        }
    }

    /// Takes up the parked connections of an export that has been opened for them, and is yet to be offered. They
    /// stay parked until their worker has them, so that a stop finds them in one place or the other.
    pub fn unpark(&self, export: &Arc<Export>) {
        export.departure.enter(Stage::Arriving);
        export.claims.inherit();
        let (parts, arriving) = (self.clone(), export.clone());
        let thread = super::spawn(move || {
            super::parts::await_claim(&arriving);
            let mut served = parts.served.lock();
            if parts.is_stopping.load(Ordering::SeqCst) {
                return;
            }
            let connections = served.parked.remove(&arriving.attachment.id());
            if arriving.attachment.ended().is_none() {
                arriving.sharers.iter().for_each(|it| it.forget_parked());
            }
            parts.resume(&arriving, connections.unwrap_or_default(), false);
        });
        // The gateway's end leaves the notes to the next one.
        thread.expect("a thread can be started");
    }

    fn shared_exports(&self) -> Vec<Arc<Export>> {
        let served = self.served.lock();
        let is_here = |it: &&Arc<Export>| it.sharers.is_some() && !it.departure.has_moved();
        served.all().filter(is_here).cloned().collect()
    }
}
