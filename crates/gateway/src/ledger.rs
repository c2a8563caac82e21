//! Keeps, through a crash of the gateway, the writes that a sharer's client may [send again](crate::resends).
//!
//! Each shared attachment has a *ledger*, which is a file with one entry for each such write. Only one
//! process has it open at a time.
//!
//! The file is synced only when it is opened and closed. So a crash of the host loses entries, and
//! from then on the attachment takes no write of a client that may have outlived the host.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stonework_client::Request;
use stonework_control::{Attachment, Capability};
use stonework_map::BLOCK_BYTES;

use crate::refusals::Refusals;

/// A full ledger forgets its oldest entry. It has room for all the requests of one connection.
pub(crate) const MAX_ENTRIES: usize = 2048;

/// A client sends its second copies before it has made this many other writes since its connection was lost.
const MAX_SUSPECT_WRITES: u64 = 1 << 16;

/// The rows for [`Leftover`]s, and the writes after which a guest has sent its copies of those.
const MAX_LEFTOVERS: usize = 1024;
const MAX_WRITES_BEFORE_COPY: u64 = 1024;

const EXTENSION: &str = "ledger";
const FORMAT: u64 = u64::from_le_bytes(*b"ledger-2");

pub(crate) type Row = [u64; 4];
pub(crate) const ROW_BYTES: usize = size_of::<Row>();
const LEFTOVERS_OFFSET: usize = (1 + MAX_ENTRIES) * ROW_BYTES;
const REFUSALS_OFFSET: usize = LEFTOVERS_OFFSET + MAX_LEFTOVERS * ROW_BYTES;

/// Stands in the header in place of a boot, when the file is synced and nobody has it open.
const CLOSED: u64 = 0;

/// The states of an entry. Releases that know no origins take any other for 0.
const SETTLED: u64 = 1;
const FIRST_ORIGIN: u64 = 2;

/// What a write or a trim is known by.
#[derive(Clone, Copy)]
pub(crate) struct Fingerprint {
    /// A hash of its kind, offset and length, which all its copies have in common.
    pub place: u64,
    /// A hash of its first data. Copies may differ in that, so it never shows that a write is new.
    pub contents: u64,
}

impl Fingerprint {
    /// The request covers these bytes, or is the first of their [parts](crate::parts).
    pub fn of(bytes: &Range<u64>, request: &Request) -> Self {
        let (is_trim, data) = match request {
            Request::Write { data, .. } => (false, &data[..]),
            _ => (true, &[][..]),
        };
        // A first part may end at the first boundary of a block.
        let first_bytes = BLOCK_BYTES - (bytes.start % BLOCK_BYTES as u64) as usize;
        Self {
            place: hash(encode([bytes.start, bytes.end, is_trim.into(), 0]).as_flattened()),
            contents: hash(&data[..first_bytes.min(data.len())]),
        }
    }
}

/// What is known of the reply to an entry's write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Receipt {
    /// The write's connection will soon tell.
    Awaited,
    /// A TCP client has read the reply, or any client a refusal. That counts for as long as the connection lasts.
    Arrived,
    /// The client has read it, or has been refused a write to this place since. Only this is stored.
    Settled,
    /// The client may lack it.
    Missing,
}

pub(crate) struct Entry {
    row: usize,
    pub fingerprint: Fingerprint,
    pub receipt: Receipt,
    /// Where the guest's write may have begun, if this one may be a later [piece](crate::pieces) of it.
    pub origin: Option<u64>,
    /// The number of the write's connection, or 0 for one of an earlier process.
    connection: u64,
    /// The ledger's last number when the write's connection was lost, or else when the file was opened.
    lost_at: Option<u64>,
}

impl Entry {
    fn to_row(&self, number: u64) -> Row {
        let Fingerprint { place, contents } = self.fingerprint;
        let state = match self.receipt {
            Receipt::Settled => SETTLED,
            _ => self.origin.map_or(0, |offset| FIRST_ORIGIN + offset),
        };
        [number, place, contents, state]
    }
}

/// Bytes that a change had covered when an earlier release answered it with ENOSPC. Its guest may have stayed
/// stopped through the upgrade, and then sends it again. This release makes no leftovers.
struct Leftover {
    row: usize,
    bytes: Range<u64>,
    is_trim: bool,
}

/// The ledgers of all shared attachments.
pub(crate) struct Ledgers {
    directory: PathBuf,
    open: Mutex<BTreeMap<PathBuf, Ledger>>,
}

impl Ledgers {
    /// The directory is made when it is first needed.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            open: Mutex::default(),
        }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] while another process has the ledger open.
    pub fn open(&self, capability: &Capability) -> io::Result<Ledger> {
        let path = self.path_of(capability);
        let mut open = lock(&self.open);
        if let Some(ledger) = open.get(&path) {
            return Ok(ledger.clone());
        }

        fs::create_dir_all(&self.directory)?;
        let boot = hash(&fs::read("/proc/sys/kernel/random/boot_id")?);
        let ledger = Ledger::open(&path, boot)?;
        for directory in std::path::absolute(&path)?.ancestors().skip(1).take(2) {
            // The parent of a directory that somebody else has made may be unreadable.
            File::open(directory).map_or(Ok(()), |it| it.sync_all())?;
        }
        open.insert(path, ledger.clone());
        Ok(ledger)
    }

    /// Removes the ledgers of all other attachments, including those that ended while no gateway ran.
    pub fn retain(&self, attachments: &[Attachment]) {
        let paths = attachments.iter().map(|it| self.path_of(&it.capability));
        let paths: BTreeSet<_> = paths.collect();
        lock(&self.open).retain(|path, _| paths.contains(path));

        let entries = fs::read_dir(&self.directory).into_iter().flatten();
        for path in entries.flatten().map(|entry| entry.path()) {
            if path.extension().is_some_and(|it| it == EXTENSION) && !paths.contains(&path) {
                let _ = fs::remove_file(path);
            }
        }
    }

    /// Makes every ledger last through a restart of the host. No write may start after this.
    pub fn close(&self) {
        for (path, ledger) in lock(&self.open).iter() {
            if let Err(error) = ledger.lock().close() {
                tracing::error!(%error, "cannot save {}", path.display());
            }
        }
    }

    fn path_of(&self, capability: &Capability) -> PathBuf {
        let name = format!("{}.{EXTENSION}", capability.label());
        self.directory.join(name)
    }
}

/// One attachment's ledger.
#[derive(Clone)]
pub(crate) struct Ledger(Arc<Mutex<LedgerFile>>);

impl Ledger {
    pub fn open(path: &Path, boot: u64) -> io::Result<Self> {
        LedgerFile::open(path, boot).map(|file| Self(Arc::new(Mutex::new(file))))
    }

    pub fn lock(&self) -> MutexGuard<'_, LedgerFile> {
        lock(&self.0)
    }
}

/// The file is made of rows of four little-endian `u64`. No row crosses a page, so the death of the
/// process tears none.
///
/// ```text
///   row 0                 the boot that has the file open, or CLOSED | 1 if entries have been lost | FORMAT | 0
///   rows 1..=MAX_ENTRIES  an entry's number, or 0 if the row is free | place | contents | 0, SETTLED, or FIRST_ORIGIN + origin
///   MAX_LEFTOVERS more    the start of a leftover | its end, or 0 if the row is free | unused | 0 for a trim
///   the rest              see `Refusals`
/// ```
pub(crate) struct LedgerFile {
    /// Holds the lock, until the ledger is closed.
    file: Option<File>,
    /// By their numbers, which rise.
    entries: BTreeMap<u64, Entry>,
    free_rows: Vec<usize>,
    last_number: u64,
    connections: u64,
    has_lost_entries: bool,
    leftovers: Vec<Leftover>,
    refusals: Refusals,
    /// The last number when the file was opened.
    opened_at: u64,
}

impl LedgerFile {
    fn open(path: &Path, boot: u64) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(path)?;
        // A gateway that is stopping has given up its port, and has yet to write `CLOSED`.
        file.try_lock()?;
        let mut bytes = Vec::new();
        let file_bytes = REFUSALS_OFFSET + Refusals::FILE_BYTES;
        (&file).take(file_bytes as u64).read_to_end(&mut bytes)?;
        bytes.resize(file_bytes, 0);

        let [last_boot, had_lost_entries, format, _] = decode(&bytes);
        if format != FORMAT && bytes.iter().any(|&byte| byte != 0) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the notes of its writes are of another release; stop the guest, and give it a new \
                 URI with `stonework volume attach --mode shared --force`",
            ));
        }
        let has_crashed = last_boot != CLOSED && last_boot != boot;
        let has_lost_entries = has_crashed || had_lost_entries != 0;
        if has_crashed {
            // The clients that may still write have started since.
            bytes.fill(0);
        }
        // All rows are written now, so that none needs room later.
        let header = encode([boot, has_lost_entries.into(), FORMAT, 0]);
        bytes[..ROW_BYTES].copy_from_slice(header.as_flattened());
        file.write_all_at(&bytes, 0)?;
        file.sync_all()?;

        let refusals = Refusals::decode(&bytes, REFUSALS_OFFSET);
        let (bytes, leftover_bytes) = bytes[..REFUSALS_OFFSET].split_at(LEFTOVERS_OFFSET);
        let rows = bytes.chunks(ROW_BYTES).map(decode).enumerate().skip(1);
        let numbers =
            (rows.clone().map(|(_, it)| it[0])).chain(refusals.iter().map(|it| it.number));
        let last_number = numbers.max().unwrap_or(0);
        let (mut entries, mut free_rows) = (BTreeMap::new(), Vec::new());
        for (row, [number, place, contents, state]) in rows {
            let entry = Entry {
                row,
                fingerprint: Fingerprint { place, contents },
                receipt: match state {
                    SETTLED => Receipt::Settled,
                    _ => Receipt::Missing,
                },
                origin: state.checked_sub(FIRST_ORIGIN),
                connection: 0,
                lost_at: Some(last_number),
            };
            match number {
                0 => free_rows.push(row),
                _ => drop(entries.insert(number, entry)),
            }
        }
        let leftovers = (1 + MAX_ENTRIES..)
            .zip(leftover_bytes.chunks(ROW_BYTES).map(decode))
            .filter(|(_, [start, end, ..])| start < end)
            .map(|(row, [start, end, _, has_data])| Leftover {
                row,
                bytes: start..end,
                is_trim: has_data == 0,
            });
        Ok(Self {
            leftovers: leftovers.collect(),
            refusals,
            opened_at: last_number,
            file: Some(file),
            entries,
            free_rows,
            last_number,
            connections: 0,
            has_lost_entries,
        })
    }

    pub fn has_lost_entries(&self) -> bool {
        self.has_lost_entries
    }

    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// With the file that has them, unless that is closed.
    pub fn refusals(&mut self) -> (&mut Refusals, Option<&File>) {
        (&mut self.refusals, self.file.as_ref())
    }

    /// Returns the connection's number.
    pub fn add_connection(&mut self) -> u64 {
        self.connections += 1;
        self.connections
    }

    /// The other connections' entries for this place that are recent enough to matter, with their numbers.
    pub fn others_at(&self, place: u64, connection: u64) -> impl Iterator<Item = (u64, &Entry)> {
        let entries = self.entries.iter().map(|(&number, entry)| (number, entry));
        entries.filter(move |(_, entry)| {
            entry.fingerprint.place == place
                && entry.connection != connection
                && (entry.lost_at).is_none_or(|it| self.last_number - it < MAX_SUSPECT_WRITES)
        })
    }

    /// Returns the entry's number. The entry takes the row of the one that it `replaces`, if any.
    pub fn add(
        &mut self,
        fingerprint: Fingerprint,
        receipt: Receipt,
        origin: Option<u64>,
        connection: u64,
        replaces: Option<u64>,
    ) -> io::Result<u64> {
        let oldest = self.entries.keys().next().copied();
        let replaces = replaces.or(oldest.filter(|_| self.free_rows.is_empty()));
        let row = match replaces {
            Some(number) => self.entries[&number].row,
            None => *(self.free_rows.last()).expect("a row is free or has an entry"),
        };
        let entry = Entry {
            row,
            fingerprint,
            receipt,
            origin,
            connection,
            lost_at: None,
        };

        let number = self.last_number + 1;
        self.write_row(row, entry.to_row(number))?;
        match replaces {
            Some(number) => drop(self.entries.remove(&number)),
            None => drop(self.free_rows.pop()),
        }
        self.entries.insert(number, entry);
        self.last_number = number;
        Ok(number)
    }

    /// An entry that is settled stays so.
    pub fn note_receipt(&mut self, number: u64, receipt: Receipt) {
        let entry = self.entries.get_mut(&number);
        let Some(entry) = entry.filter(|it| it.receipt != Receipt::Settled) else {
            return;
        };
        entry.receipt = receipt;
        if receipt == Receipt::Settled {
            let (row, values) = (entry.row, entry.to_row(number));
            // A row that stays as it was costs at most one needless refusal.
            let _ = self.write_row(row, values);
        }
    }

    /// The entry's connection has ended.
    pub fn note_loss(&mut self, number: u64) {
        self.note_receipt(number, Receipt::Missing);
        if let Some(entry) = self.entries.get_mut(&number) {
            entry.lost_at = Some(self.last_number);
        }
    }

    pub fn remove(&mut self, number: u64) {
        if let Some(Entry { row, .. }) = self.entries.remove(&number) {
            // An entry that stays in the file costs only needless refusals.
            let _ = self.write_row(row, Row::default());
            self.free_rows.push(row);
        }
    }

    /// Whether a change of these bytes may be a [`Leftover`]'s copy. One of the other kind ends the leftover.
    pub fn may_repeat_leftover(&mut self, bytes: &Range<u64>, is_trim: bool) -> bool {
        let is_late = self.last_number - self.opened_at > MAX_WRITES_BEFORE_COPY;
        self.end_leftovers(|it| is_late || it.is_trim != is_trim && overlap(&it.bytes, bytes));
        self.leftovers.iter().any(|it| overlap(&it.bytes, bytes))
    }

    /// A guest that runs has read these bytes, so it awaits no write to them.
    pub fn note_read(&mut self, bytes: &Range<u64>) {
        self.end_leftovers(|it| overlap(&it.bytes, bytes));
    }

    fn end_leftovers(&mut self, is_over: impl Fn(&Leftover) -> bool) {
        for Leftover { row, .. } in Vec::from_iter(self.leftovers.extract_if(.., |it| is_over(it)))
        {
            // A row that stays in the file costs only needless refusals.
            let _ = self.write_row(row, Row::default());
        }
    }

    pub fn close(&mut self) -> io::Result<()> {
        self.file()?.sync_all()?;
        let header = [CLOSED, self.has_lost_entries.into(), FORMAT, 0];
        let result = (self.write_row(0, header)).and_then(|()| self.file()?.sync_all());
        self.file = None;
        result
    }

    fn file(&self) -> io::Result<&File> {
        (self.file.as_ref()).ok_or_else(|| io::Error::other("the gateway is stopping"))
    }

    fn write_row(&self, row: usize, values: Row) -> io::Result<()> {
        let offset = (row * ROW_BYTES) as u64;
        (self.file()?).write_all_at(encode(values).as_flattened(), offset)
    }
}

pub(crate) fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

pub(crate) fn encode(row: Row) -> [[u8; 8]; 4] {
    row.map(u64::to_le_bytes)
}

pub(crate) fn decode(mut row: &[u8]) -> Row {
    [(); 4].map(|()| bytes::Buf::get_u64_le(&mut row))
}

fn hash(bytes: &[u8]) -> u64 {
    decode(blake3::hash(bytes).as_bytes())[0]
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn error_of(path: &Path) -> Option<io::ErrorKind> {
        Ledger::open(path, 1).err().map(|error| error.kind())
    }

    #[test]
    fn a_gateway_that_is_stopping_hides_no_crash_of_its_successors_host() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let stopping = Ledger::open(file.path(), 1).unwrap();
        assert_eq!(error_of(file.path()), Some(io::ErrorKind::WouldBlock));

        stopping.lock().close().unwrap();
        assert_eq!(error_of(file.path()), None);
        assert!(stopping.lock().close().is_err());
        let after_crash = Ledger::open(file.path(), 2).unwrap();
        assert!(after_crash.lock().has_lost_entries());
    }

    /// That had rows of two numbers, and no name.
    #[test]
    fn a_ledger_in_the_first_format_is_refused_untouched() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut bytes = vec![0; (1 + MAX_ENTRIES) * 16];
        bytes[MAX_ENTRIES * 16..].fill(1);
        fs::write(&file, &bytes).unwrap();
        assert_eq!(error_of(file.path()), Some(io::ErrorKind::InvalidData));
        assert!(fs::read(&file).unwrap() == bytes);
    }

    /// Byte for byte what the first release with this format wrote for two entries and two leftovers.
    fn released_file() -> tempfile::NamedTempFile {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut ledger = LedgerFile::open(file.path(), 1).unwrap();
        let (offset, data) = (512, vec![7; 8192].into());
        let fingerprint = Fingerprint::of(&(512..8704), &Request::Write { offset, data });
        for receipt in [Receipt::Missing, Receipt::Settled] {
            ledger.add(fingerprint, receipt, None, 1, None).unwrap();
        }
        ledger.write_row(MAX_ENTRIES + 1, [1, 2, 3, 1]).unwrap();
        ledger.write_row(MAX_ENTRIES + 2, [4, 5, 0, 0]).unwrap();
        file.as_file().set_len(REFUSALS_OFFSET as u64).unwrap();
        assert_eq!(hash(&fs::read(&file).unwrap()), 7201641754631131722);
        file
    }

    #[test]
    fn format() {
        let ledger = LedgerFile::open(released_file().path(), 1).unwrap();
        assert_eq!((ledger.entries.len(), ledger.leftovers.len()), (2, 2));
    }

    #[test]
    fn a_change_that_got_enospc_before_an_upgrade_is_refused_until_a_guest_has_gone_on() {
        let file = released_file();
        let open = || LedgerFile::open(file.path(), 1).unwrap();
        drop(open());

        let mut guest =
            crate::resends::ResendGuard::new(Ledger::open(file.path(), 1).unwrap(), false, false);
        let (offset, data) = (0, vec![7; 3].into());
        let (write, trim) = (
            Request::Write { offset, data },
            Request::Trim { offset, length: 2 },
        );
        let verdicts = [&write, &write, &trim, &write].map(|request| {
            let verdict = guest.admit(1, &request.bytes(), request, &mut None);
            guest.handle_reply(1);
            matches!(verdict, std::task::Poll::Ready(Ok(())))
        });
        assert_eq!(verdicts, [false, false, true, true]);
        guest.handle_read(&(4..9));
        drop(guest);
        assert!(open().leftovers.is_empty());
    }
}
