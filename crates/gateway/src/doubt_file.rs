//! Keeps, through a crash of the gateway, which connections to a shared attachment have [a write in
//! doubt](stonework_nbd::Doubts).
//!
//! The file has a line of [`ROW_BYTES`] for each slot, which is blank or has the host's boot, the kind of client
//! and its name. No line crosses a page, so the death of the process tears none. A crash of the host ends the
//! clients on that host too, so only a remote client's line is synced, or counts after another boot.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use stonework_nbd::{Client, Slot};

const ROW_BYTES: usize = 128;

/// Only one process has the file open at a time.
pub(crate) struct DoubtFile {
    /// None once it has been left to another process.
    file: Option<File>,
    boot: String,
}

impl DoubtFile {
    /// Also returns the note of each slot. Fails with [`io::ErrorKind::WouldBlock`] while another process has the file.
    pub fn open(path: &Path, boot: &str) -> io::Result<(Self, Vec<Option<Client>>)> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(path)?;
        file.try_lock()?;
        for directory in std::path::absolute(path)?.ancestors().skip(1).take(2) {
            // The parent of a directory that somebody else has made may be unreadable.
            File::open(directory).map_or(Ok(()), |it| it.sync_all())?;
        }

        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let notes = bytes.chunks(ROW_BYTES).map(|row| parse(row, boot));
        let boot = boot.to_owned();
        let file = Some(file);
        Ok((Self { file, boot }, notes.collect()))
    }

    /// Leaves the file as it is to another process. No write of a guest may be stored afterwards.
    pub fn leave(&mut self) {
        self.file = None;
    }

    pub fn is_left(&self) -> bool {
        self.file.is_none()
    }

    pub fn write(&self, slot: Slot, note: Option<&Client>) -> io::Result<()> {
        let (Some(file), boot) = (&self.file, &self.boot) else {
            return Ok(());
        };
        let text = match note {
            None => String::new(),
            Some(Client::Guest(pid)) => format!("{boot} guest {pid}"),
            Some(Client::Process(pid)) => format!("{boot} process {pid}"),
            Some(Client::Local(name)) => format!("{boot} local {name}"),
            Some(Client::Remote(name)) => format!("{boot} remote {name}"),
        };
        let row = format!("{text:0$.0$}\n", ROW_BYTES - 1);
        file.write_all_at(row.as_bytes(), (slot * ROW_BYTES) as u64)?;
        match note.is_some_and(Client::is_remote) {
            true => file.sync_data(),
            false => Ok(()),
        }
    }
}

/// A damaged line may have named anybody.
fn parse(row: &[u8], boot: &str) -> Option<Client> {
    let text = String::from_utf8_lossy(row);
    let damaged = || Client::Remote("a client whose note is damaged".into());
    let words = Vec::from_iter(text.trim_matches([' ', '\n', '\0']).splitn(3, ' '));
    Some(match words[..] {
        [""] => return None,
        [_, "remote", name] => Client::Remote(name.into()),
        [other, "guest" | "process" | "local", _] if other != boot => return None,
        [_, "guest", pid] => pid.parse().map_or_else(|_| damaged(), Client::Guest),
        [_, "process", pid] => pid.parse().map_or_else(|_| damaged(), Client::Process),
        [_, "local", name] => Client::Local(name.into()),
        _ => damaged(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_outlast_the_process_and_only_a_remote_clients_outlasts_the_boot() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state/a.doubts");
        let remote = Some(Client::Remote("the client at [fe80::1]:4000".into()));
        let notes = [
            Some(Client::Guest(1)),
            None,
            Some(Client::Process(2)),
            Some(Client::Local("the client at 127.0.0.1:4000".into())),
            remote.clone(),
        ];
        let (file, _) = DoubtFile::open(&path, "first").unwrap();
        for (slot, note) in notes.iter().enumerate() {
            file.write(slot, remote.as_ref()).unwrap();
            file.write(slot, note.as_ref()).unwrap();
        }
        let twin = DoubtFile::open(&path, "first").map(drop);
        assert_eq!(twin.unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(file);

        assert_eq!(DoubtFile::open(&path, "first").unwrap().1, notes);
        let later = DoubtFile::open(&path, "second").unwrap().1;
        assert_eq!(later, [None, None, None, None, remote]);
    }

    #[test]
    fn a_damaged_line_shuts_everybody_out_and_one_that_was_never_written_nobody() {
        for row in [&b"boot guest x"[..], b"boot gue", b"\xff\xfe", b"a b c"] {
            assert!(parse(row, "boot").is_some_and(|it| it.is_remote()));
        }
        assert_eq!(parse(&[0; ROW_BYTES], "boot"), None);
    }
}
