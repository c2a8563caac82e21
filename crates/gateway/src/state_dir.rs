//! The files in which the gateway keeps, for its next process, what it knows of each attachment's clients.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use stonework_control::Attachment;
use stonework_nbd::Slot;

use crate::sharers::Sharers;
use crate::sole_writer::SoleWriter;

const DOUBTS: &str = "doubts";
const WRITER: &str = "writer";

/// Also has the [`Sharers`] of all attachments. Each outlasts its attachment's exports, of which there may be several in turn.
pub(crate) struct StateDir {
    pub path: PathBuf,
    open: BTreeMap<PathBuf, Arc<Sharers>>,
}

impl StateDir {
    pub fn new(path: PathBuf) -> Self {
        let open = BTreeMap::new();
        Self { path, open }
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] while another process serves the attachment from this directory.
    /// The connections in the slots `arriving` are about to be [resumed](Sharers::resume).
    pub fn open(&mut self, attachment: &Attachment, arriving: &[Slot]) -> io::Result<Arc<Sharers>> {
        let path = self.path_of(attachment, DOUBTS);
        if self.open.get(&path).is_none_or(|it| it.is_left()) {
            let sharers = Sharers::open_for(&path, &attachment.name, arriving)?;
            self.open.insert(path.clone(), sharers);
        }
        Ok(self.open[&path].clone())
    }

    pub fn sole_writer(&self, attachment: &Attachment) -> SoleWriter {
        SoleWriter::open(self.path_of(attachment, WRITER))
    }

    /// Removes the files of all other attachments, including those that ended while no gateway ran, and the
    /// ledgers of release 0.2.
    pub fn retain(&mut self, attachments: &[Attachment]) {
        let paths_of = |it| [DOUBTS, WRITER].map(|extension| self.path_of(it, extension));
        let paths = BTreeSet::from_iter(attachments.iter().flat_map(paths_of));
        self.open.retain(|path, _| paths.contains(path));

        let entries = fs::read_dir(&self.path).into_iter().flatten();
        for path in entries.flatten().map(|entry| entry.path()) {
            let is_own =
                (path.extension()).is_some_and(|it| it == DOUBTS || it == WRITER || it == "ledger");
            if is_own && !paths.contains(&path) {
                let _ = fs::remove_file(path);
            }
        }
    }

    fn path_of(&self, attachment: &Attachment, extension: &str) -> PathBuf {
        let label = attachment.capability.label();
        self.path.join(format!("{label}.{extension}"))
    }
}
