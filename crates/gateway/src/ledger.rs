//! Remembers, through a crash of the gateway, which of a sharer's writes its client may send again.
//!
//! **Problem.** A client that loses its connection sends its unanswered writes again. The first copy
//! may have taken effect, and another sharer may have read it and then replaced it. The second copy
//! would undo that acknowledged write. NBD does not mark a second copy, and the servers cannot say
//! what became of the first.
//!
//! **Rule.** Before a write starts, its [`Fingerprint`] goes into the attachment's *ledger*, which is
//! a file. A reply may be lost, so the entry stays until the client shows that it has the reply: it
//! uses the request's cookie again, or says that it is leaving. A write that matches another
//! connection's entry is refused, since the gateway may not have seen that connection end. It takes
//! the entry's place, since the refusal may be lost too. A new write that happens to match is
//! refused as well.
//!
//! A client that repeats a refused write normally means a new one. But a QEMU with `werror=stop`
//! hides the error from its guest: it stops, flushes, and sends a third copy when it is continued. So
//! a refusal that a flush has followed *stands*, and the next copy is refused too, even if it has been
//! merged with its neighbours. That ends when the client reads those bytes or writes others to them,
//! which no guest does while it awaits the write.
//!
//! The file is synced only when it is opened and closed. So a crash of the host loses entries, and
//! from then on the attachment takes no write of a client that may have outlived the host.
//!
//! **Invariant.** No write starts unless the file has its entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stonework_client::Request;
use stonework_control::{Attachment, Capability};

/// A full ledger forgets its oldest entry. It has room for all the requests of one connection.
const MAX_ENTRIES: usize = 2048;

/// Some clients never use a cookie again. Such a client is taken to have a reply once this many later
/// writes have been answered. QEMU has at most 16 requests in flight, and Linux 128.
const MAX_ANSWERED_WRITES: usize = 256;

/// A client sends its second copies before it has made this many other writes since its connection was lost.
const MAX_SUSPECT_WRITES: u64 = 1 << 16;

/// QEMU stops its guest before that has made this many writes since a refusal.
const MAX_WRITES_AFTER_REFUSAL: u64 = 1024;

/// The smallest block. The first part of a write in [parts](crate::parts) has at least so much.
const FINGERPRINTED_BYTES: usize = 4096;

const EXTENSION: &str = "ledger";
const ROW_BYTES: usize = 16;

/// Stands in the header in place of a boot, when the file is synced and nobody has it open.
const CLOSED: u64 = 0;

/// Equal for the two copies of a write.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Fingerprint(u64);

impl Fingerprint {
    /// Of what a write or a trim does to these of its bytes. The request may be only the first part of a
    /// write, and then cannot tell of the later ones.
    fn of(bytes: &Range<u64>, request: &Request) -> Option<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(encode([bytes.start, bytes.end]).as_flattened());
        if let Request::Write { offset, data } = request {
            let start = (bytes.start - offset) as usize;
            let end = start + FINGERPRINTED_BYTES.min((bytes.end - bytes.start) as usize);
            if start > 0 && end > data.len() {
                return None;
            }
            hasher.update(&data[start..end.min(data.len())]);
        }
        Some(Self(shorten(hasher.finalize())))
    }
}

/// Why a write must not start. Each text is for the gateway's log.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Doubt {
    #[error(
        "it may have taken effect before its client reconnected, and another sharer may have \
         replaced it since; if QEMU has stopped its guest at this error, restart it with \
         `werror=report`"
    )]
    MayBeResent,
    #[error(
        "this host has crashed, so any write of a remote client may have taken effect before; stop \
         the guest, and give it a new URI with `stonework volume attach --mode shared --force`"
    )]
    EntriesLost,
    #[error("it cannot be noted under `state_dir`: {0}")]
    Unrecorded(#[from] io::Error),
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

    pub fn open(&self, capability: &Capability) -> io::Result<Ledger> {
        let path = self.path_of(capability);
        let mut open = lock(&self.open);
        if let Some(ledger) = open.get(&path) {
            return Ok(ledger.clone());
        }

        fs::create_dir_all(&self.directory)?;
        let boot = shorten(blake3::hash(&fs::read("/proc/sys/kernel/random/boot_id")?));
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
            if let Err(error) = lock(&ledger.0).close() {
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

/// The file is made of rows of two little-endian `u64`. No row crosses a page, so the death of the
/// process tears none.
///
/// ```text
///   row 0                 the boot that has the file open, or CLOSED | 1 if entries have been lost
///   rows 1..=MAX_ENTRIES  an entry's number, or 0 if the row is free | its fingerprint
/// ```
struct LedgerFile {
    file: File,
    /// By their numbers, which rise.
    entries: BTreeMap<u64, Entry>,
    free_rows: Vec<usize>,
    last_number: u64,
    connections: u64,
    has_lost_entries: bool,
    is_closed: bool,
}

struct Entry {
    row: usize,
    fingerprint: Fingerprint,
    /// The number of the write's connection, or 0 for one of an earlier process.
    connection: u64,
    /// The ledger's last number when the write's connection was lost, or else when the file was opened.
    lost_at: Option<u64>,
}

impl Entry {
    fn new(row: usize, fingerprint: Fingerprint, connection: u64) -> Self {
        Self {
            row,
            fingerprint,
            connection,
            lost_at: None,
        }
    }
}

impl Ledger {
    fn open(path: &Path, boot: u64) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        let file_bytes = (1 + MAX_ENTRIES) * ROW_BYTES;
        (&file).take(file_bytes as u64).read_to_end(&mut bytes)?;
        bytes.resize(file_bytes, 0);

        let [last_boot, had_lost_entries] = decode(&bytes);
        let has_crashed = last_boot != CLOSED && last_boot != boot;
        let has_lost_entries = has_crashed || had_lost_entries != 0;
        if has_crashed {
            // The clients that may still write have started since.
            bytes.fill(0);
        }
        // All rows are written now, so that none needs room later.
        bytes[..ROW_BYTES].copy_from_slice(encode([boot, has_lost_entries.into()]).as_flattened());
        file.write_all_at(&bytes, 0)?;
        file.sync_all()?;

        let (mut entries, mut free_rows) = (BTreeMap::new(), Vec::new());
        for (row, [number, fingerprint]) in bytes.chunks(ROW_BYTES).map(decode).enumerate().skip(1)
        {
            match number {
                0 => free_rows.push(row),
                _ => drop(entries.insert(number, Entry::new(row, Fingerprint(fingerprint), 0))),
            }
        }
        let last_number = entries.keys().next_back().copied().unwrap_or(0);
        for entry in entries.values_mut() {
            entry.lost_at = Some(last_number);
        }
        Ok(Self(Arc::new(Mutex::new(LedgerFile {
            file,
            last_number,
            connections: 0,
            entries,
            free_rows,
            has_lost_entries,
            is_closed: false,
        }))))
    }
}

impl LedgerFile {
    /// Returns the entry's number. The entry takes the row of the one that it `replaces`, if any.
    fn add(
        &mut self,
        fingerprint: Fingerprint,
        connection: u64,
        replaces: Option<u64>,
    ) -> io::Result<u64> {
        if self.is_closed {
            return Err(io::Error::other("the gateway is stopping"));
        }
        let oldest = self.entries.keys().next().copied();
        let replaces = replaces.or(oldest.filter(|_| self.free_rows.is_empty()));
        let row = match replaces {
            Some(number) => self.entries[&number].row,
            None => *self
                .free_rows
                .last()
                .expect("a row is free or has an entry"),
        };

        let number = self.last_number + 1;
        self.write_row(row, [number, fingerprint.0])?;
        match replaces {
            Some(number) => drop(self.entries.remove(&number)),
            None => drop(self.free_rows.pop()),
        }
        self.entries
            .insert(number, Entry::new(row, fingerprint, connection));
        self.last_number = number;
        Ok(number)
    }

    fn remove(&mut self, number: u64) {
        if let Some(Entry { row, .. }) = self.entries.remove(&number) {
            // An entry that stays in the file costs at most one needless refusal.
            let _ = self.write_row(row, [0, 0]);
            self.free_rows.push(row);
        }
    }

    fn close(&mut self) -> io::Result<()> {
        self.is_closed = true;
        self.file.sync_all()?;
        self.write_row(0, [CLOSED, self.has_lost_entries.into()])?;
        self.file.sync_all()
    }

    fn write_row(&self, row: usize, values: [u64; 2]) -> io::Result<()> {
        let offset = (row * ROW_BYTES) as u64;
        (self.file).write_all_at(encode(values).as_flattened(), offset)
    }
}

/// A write whose reply the client may lack.
struct UnconfirmedWrite {
    cookie: u64,
    /// The number of its entry.
    number: u64,
}

/// A refused write whose error may not have reached the guest. Its entry outlasts its cookie.
struct Refusal {
    /// The number of its entry.
    number: u64,
    bytes: Range<u64>,
    fingerprint: Fingerprint,
    stands: bool,
}

impl Refusal {
    /// Whether this stands, and may be all or a part of the write of these bytes.
    fn forbids(&self, bytes: &Range<u64>, request: &Request) -> bool {
        self.stands
            && bytes.start <= self.bytes.start
            && self.bytes.end <= bytes.end
            && Fingerprint::of(&self.bytes, request).is_none_or(|it| it == self.fingerprint)
    }
}

/// One connection's part in the rule. Its entries stay when it is dropped.
pub(crate) struct ResendGuard {
    ledger: Ledger,
    may_outlive_host: bool,
    connection: u64,
    unanswered: VecDeque<UnconfirmedWrite>,
    answered: VecDeque<UnconfirmedWrite>,
    refusals: Vec<Refusal>,
}

impl ResendGuard {
    pub fn new(ledger: Ledger, may_outlive_host: bool) -> Self {
        let connection = {
            let mut file = lock(&ledger.0);
            file.connections += 1;
            file.connections
        };
        Self {
            ledger,
            may_outlive_host,
            connection,
            unanswered: VecDeque::new(),
            answered: VecDeque::new(),
            refusals: Vec::new(),
        }
    }

    /// Says whether a write may start now. Call `handle_reply` for it in either case.
    ///
    /// The request is a write or a trim of these bytes, or the first part of one.
    pub fn admit(
        &mut self,
        cookie: u64,
        bytes: &Range<u64>,
        request: &Request,
    ) -> Result<(), Doubt> {
        let fingerprint = Fingerprint::of(bytes, request).expect("a write has its first bytes");
        let mut ledger = lock(&self.ledger.0);
        if ledger.has_lost_entries && self.may_outlive_host {
            return Err(Doubt::EntriesLost);
        }

        let may_be_resent = |entry: &Entry| {
            entry.connection != self.connection
                && (entry.lost_at).is_none_or(|it| ledger.last_number - it < MAX_SUSPECT_WRITES)
        };
        let first_copy = ledger.entries.iter().find_map(|(&number, entry)| {
            (entry.fingerprint == fingerprint && may_be_resent(entry)).then_some(number)
        });

        let number = ledger.add(fingerprint, self.connection, first_copy)?;
        (self.unanswered).push_back(UnconfirmedWrite { cookie, number });
        drop(ledger);

        let is_new =
            first_copy.is_none() && !self.refusals.iter().any(|it| it.forbids(bytes, request));
        self.end_refusals(|it| {
            it.number + MAX_WRITES_AFTER_REFUSAL < number
                || it.fingerprint == fingerprint
                || is_new && overlap(&it.bytes, bytes)
        });
        if is_new {
            return Ok(());
        }
        self.refusals.push(Refusal {
            number,
            bytes: bytes.clone(),
            fingerprint,
            stands: false,
        });
        Err(Doubt::MayBeResent)
    }

    pub fn handle_flush(&mut self) {
        self.refusals.iter_mut().for_each(|it| it.stands = true);
    }

    pub fn handle_read(&mut self, bytes: &Range<u64>) {
        self.end_refusals(|it| overlap(&it.bytes, bytes));
    }

    fn end_refusals(&mut self, is_over: impl Fn(&Refusal) -> bool) {
        for refusal in Vec::from_iter(self.refusals.extract_if(.., |it| is_over(it))) {
            let mut unconfirmed = self.unanswered.iter().chain(&self.answered);
            if unconfirmed.all(|it| it.number != refusal.number) {
                lock(&self.ledger.0).remove(refusal.number);
            }
        }
    }

    /// The client has the write's reply.
    fn confirm(&self, write: UnconfirmedWrite) {
        if self.refusals.iter().all(|it| it.number != write.number) {
            lock(&self.ledger.0).remove(write.number);
        }
    }

    /// The reply to the write with this cookie has been queued.
    pub fn handle_reply(&mut self, cookie: u64) {
        self.answered.extend(take(&mut self.unanswered, cookie));
        if self.answered.len() > MAX_ANSWERED_WRITES
            && let Some(oldest) = self.answered.pop_front()
        {
            self.confirm(oldest);
        }
    }

    /// A request of any kind has come with this cookie.
    pub fn handle_request(&mut self, cookie: u64) {
        if let Some(write) = take(&mut self.answered, cookie) {
            self.confirm(write);
        }
    }

    /// The connection takes no further request, so its client may turn to one that is already open.
    pub fn handle_loss(&mut self) {
        let numbers = self.take_numbers();
        let ledger = &mut *lock(&self.ledger.0);
        for number in numbers {
            if let Some(entry) = ledger.entries.get_mut(&number) {
                entry.lost_at = Some(ledger.last_number);
            }
        }
    }

    /// The client has said that it is leaving, and so will send nothing again. But a guest that has
    /// stopped at a refusal may be saved and restored.
    pub fn handle_disconnect(&mut self) {
        self.end_refusals(|it| !it.stands);
        for write in Vec::from_iter(self.answered.drain(..).chain(self.unanswered.drain(..))) {
            self.confirm(write);
        }
        self.handle_loss();
    }

    /// The numbers of all this connection's entries.
    fn take_numbers(&mut self) -> Vec<u64> {
        let writes = self.answered.drain(..).chain(self.unanswered.drain(..));
        let refused = self.refusals.drain(..).map(|it| it.number);
        writes.map(|it| it.number).chain(refused).collect()
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

fn take(writes: &mut VecDeque<UnconfirmedWrite>, cookie: u64) -> Option<UnconfirmedWrite> {
    writes.remove(writes.iter().position(|it| it.cookie == cookie)?)
}

fn encode(row: [u64; 2]) -> [[u8; 8]; 2] {
    row.map(u64::to_le_bytes)
}

fn decode(mut row: &[u8]) -> [u64; 2] {
    [(); 2].map(|()| bytes::Buf::get_u64_le(&mut row))
}

fn shorten(hash: blake3::Hash) -> u64 {
    decode(hash.as_bytes())[0]
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOOT: u64 = 1;
    const NEXT_BOOT: u64 = 2;

    struct Host(tempfile::TempDir);

    impl Host {
        fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        fn start_gateway(&self, boot: u64) -> Ledger {
            Ledger::open(&self.0.path().join("file"), boot).unwrap()
        }
    }

    fn connect(ledger: &Ledger) -> ResendGuard {
        ResendGuard::new(ledger.clone(), true)
    }

    /// `data` is all that is written to these bytes, or its first part.
    fn admit(client: &mut ResendGuard, cookie: u64, bytes: Range<u64>, data: &'static str) -> bool {
        let (offset, data) = (bytes.start, data.into());
        (client.admit(cookie, &bytes, &Request::Write { offset, data })).is_ok()
    }

    /// Plays a write up to its reply, and says whether it was made.
    fn write(client: &mut ResendGuard, cookie: u64, offset: u64) -> bool {
        client.handle_request(cookie);
        let is_admitted = admit(client, cookie, offset..offset + 1, "x");
        client.handle_reply(cookie);
        is_admitted
    }

    #[test]
    fn a_write_is_refused_after_each_crash_until_its_client_has_had_a_reply() {
        let host = Host::new();
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
        assert!(!write(&mut connect(&host.start_gateway(BOOT)), 2, 7));

        let mut client = connect(&host.start_gateway(BOOT));
        assert!(write(&mut client, 1, 8) && !write(&mut client, 3, 7));
        assert!(write(&mut client, 3, 7));
        client.handle_request(3);
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
    }

    /// QEMU has got the error for a second copy, and has stopped its guest.
    fn stopped_qemu(host: &Host) -> ResendGuard {
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
        let mut qemu = connect(&host.start_gateway(BOOT));
        assert!(!write(&mut qemu, 1, 7) && write(&mut qemu, 1, 8));
        qemu.handle_flush();
        qemu
    }

    #[test]
    fn a_qemu_that_is_continued_is_refused_each_time() {
        let host = Host::new();
        let mut qemu = stopped_qemu(&host);
        for _ in 0..3 {
            qemu.handle_read(&(8..9));
            assert!(
                !write(&mut qemu, 1, 7),
                "a promise is broken: a write took effect twice"
            );
            qemu.handle_request(1);
            qemu.handle_flush();
        }
        assert!(!write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
    }

    #[test]
    fn a_qemu_that_is_saved_and_restored_is_refused() {
        let host = Host::new();
        stopped_qemu(&host).handle_disconnect();
        let mut restored = connect(&host.start_gateway(BOOT));
        assert!(!write(&mut restored, 1, 7) && write(&mut restored, 1, 8));
    }

    #[test]
    fn a_third_copy_is_refused_amid_its_neighbours() {
        for data in ["axb", "a"] {
            let mut qemu = stopped_qemu(&Host::new());
            assert!(
                !admit(&mut qemu, 2, 6..9, data) && !write(&mut qemu, 1, 7),
                "a promise is broken: a write took effect twice"
            );
        }
    }

    #[test]
    fn a_guest_that_has_gone_on_may_repeat_its_refused_write() {
        let ways: [fn(&mut ResendGuard); 3] = [
            |guest| guest.handle_read(&(0..8)),
            |guest| assert!(admit(guest, 2, 7..9, "yx")),
            |guest| assert!((0..MAX_WRITES_AFTER_REFUSAL).all(|_| write(guest, 1, 8))),
        ];
        for go_on in ways {
            let mut guest = stopped_qemu(&Host::new());
            go_on(&mut guest);
            assert!(write(&mut guest, 1, 7));
        }
    }

    #[test]
    fn a_write_is_refused_while_its_first_connection_still_seems_alive() {
        let ledger = Host::new().start_gateway(BOOT);
        let (mut old, mut new) = (connect(&ledger), connect(&ledger));
        assert!(write(&mut old, 1, 7) && !write(&mut new, 1, 7));
    }

    #[test]
    fn a_lost_connections_write_is_refused_on_one_that_has_written_before() {
        let ledger = Host::new().start_gateway(BOOT);
        let (mut lost, mut other) = (connect(&ledger), connect(&ledger));
        assert!(write(&mut other, 1, 1) && write(&mut lost, 1, 7));
        lost.handle_loss();
        assert!(!write(&mut other, 1, 7) && write(&mut other, 1, 7));
    }

    #[test]
    fn an_equal_write_is_made_only_on_the_same_connection_or_after_a_disconnect() {
        let ledger = Host::new().start_gateway(BOOT);
        let (mut one, mut other) = (connect(&ledger), connect(&ledger));
        assert!(write(&mut one, 1, 1) && write(&mut other, 1, 2));
        assert!(write(&mut one, 2, 7) && write(&mut one, 3, 7) && !write(&mut other, 2, 7));

        one.handle_disconnect();
        other.handle_disconnect();
        assert!(write(&mut connect(&ledger), 1, 7));
    }

    #[test]
    fn a_stalled_write_is_remembered_however_many_overtake_it() {
        let host = Host::new();
        let mut old = connect(&host.start_gateway(BOOT));
        assert!(admit(&mut old, 0, 0..1, "x"));
        let last = 2 * MAX_ENTRIES as u64;
        assert!((1..=last).all(|cookie| write(&mut old, cookie, cookie)));

        let mut new = connect(&host.start_gateway(BOOT));
        let refused = (0..=last).filter(|&it| !write(&mut new, 0, it));
        let last_answered = last + 1 - MAX_ANSWERED_WRITES as u64..=last;
        assert!(refused.eq([0].into_iter().chain(last_answered)));
    }

    #[test]
    fn a_full_ledger_forgets_its_oldest_entry() {
        let host = Host::new();
        let ledger = host.start_gateway(BOOT);
        assert!((0..=MAX_ENTRIES as u64).all(|it| write(&mut connect(&ledger), 0, it)));

        let mut client = connect(&host.start_gateway(BOOT));
        assert!(!write(&mut client, 0, 1) && !write(&mut client, 0, MAX_ENTRIES as u64));
        assert!(write(&mut client, 0, 0));
    }

    #[test]
    fn only_local_clients_write_after_the_host_has_crashed() {
        let host = Host::new();
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
        for _ in 0..2 {
            let ledger = host.start_gateway(NEXT_BOOT);
            assert!(!write(&mut connect(&ledger), 1, 8));
            let mut local = ResendGuard::new(ledger.clone(), false);
            assert!(write(&mut local, 1, 7));
            local.handle_disconnect();
            lock(&ledger.0).close().unwrap();
        }
    }

    #[test]
    fn a_closed_ledger_takes_no_write_and_lasts_through_a_restart_of_the_host() {
        let host = Host::new();
        let ledger = host.start_gateway(BOOT);
        assert!(write(&mut connect(&ledger), 1, 7));
        lock(&ledger.0).close().unwrap();
        assert!(!write(&mut connect(&ledger), 1, 8));

        let mut client = connect(&host.start_gateway(NEXT_BOOT));
        assert!(write(&mut client, 1, 8) && !write(&mut client, 2, 7));
    }
}
