//! An engine on `fjall`. Changes gather in a map, and a thread writes each map as one synced batch.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Slice};
use foldhash::HashMap;
use rustix::event::{EventfdFlags, eventfd};
use stonework_map::{BlockId, DiskId, ExtentId, MAX_BLOCKS_IN_EXTENT};
use stonework_protocol::storage::{BlockRecord, Damage, LoosePiece, Lost, Sequence, Storage};
use stonework_protocol::{BlockSet, Opened, Run, Version};

use crate::directory::available_bytes;
use crate::{Engine, Fault, OpenError, Options, ScrubProgress, Usage};

// The first byte of a key.
const DISK: u8 = 0;
const RECORD: u8 = 1;
const PIECE: u8 = 2;
const LOOSE: u8 = 3;
const NOTE: u8 = 4;

const CHECKSUM_BYTES: usize = 4;
const RESERVE_BYTES: u64 = 256 << 20;

type Changes = HashMap<Slice, Option<Slice>>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Stored {
    committed: Opened,
    swept: Option<Version>,
    piece_bytes: Option<u32>,
}

#[derive(Clone)]
struct Trees {
    database: Database,
    pieces: Keyspace,
    small: Keyspace,
}

impl Trees {
    fn open(path: &Path, options: &Options) -> fjall::Result<Self> {
        let database = Database::builder(path).cache_size(options.cache_bytes).worker_threads(2).open()?;
        let separated = || KeyspaceCreateOptions::default().with_kv_separation(Some(KvSeparationOptions::default()));
        let pieces = database.keyspace("pieces", separated)?;
        let small = database.keyspace("small", KeyspaceCreateOptions::default)?;
        Ok(Self { database, pieces, small })
    }

    fn holding(&self, key: &[u8]) -> &Keyspace {
        if key[0] == PIECE { &self.pieces } else { &self.small }
    }

    fn write(&self, changes: &Changes) -> fjall::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, value) in changes {
            match value {
                Some(value) => batch.insert(self.holding(key), key.clone(), value.clone()),
                None => batch.remove(self.holding(key), key.clone()),
            }
        }
        batch.commit()
    }
}

pub(crate) struct Lsm {
    trees: Trees,
    path: PathBuf,
    capacity_bytes: u64,
    disk: DiskId,
    gathering: Changes,
    writing: Option<(Arc<Changes>, Sequence)>,
    written: Sequence,
    durable: Sequence,
    writer: Option<(SyncSender<Arc<Changes>>, JoinHandle<()>)>,
    results: Receiver<fjall::Result<()>>,
    bell: Arc<OwnedFd>,
    fault: Option<Fault>,
    damage: VecDeque<Damage>,
    usage: Usage,
    scrub: ScrubProgress,
    scrub_after: Vec<u8>,
}

fn key(kind: u8, name: impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(kind, name)).expect("writing to memory cannot fail")
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (crc_fast::crc32_iscsi(key).rotate_left(1) ^ crc_fast::crc32_iscsi(value)).to_le_bytes()
}

fn verified(key: &[u8], stored: &Slice) -> Result<Vec<u8>, Lost> {
    let (value, sum) = stored.split_last_chunk().ok_or(Lost)?;
    if *sum == checksum(key, value) { Ok(value.to_vec()) } else { Err(Lost) }
}

impl Lsm {
    pub fn open(path: &Path, options: &Options) -> Result<Self, OpenError> {
        let failed = |cause| OpenError::Io { path: path.into(), cause };
        let trees = Trees::open(&path.join("fjall"), options).map_err(|error| failed(io::Error::other(error)))?;
        let flags = EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK;
        let bell = Arc::new(eventfd(0, flags).map_err(|error| failed(error.into()))?);
        let (batches, queue) = mpsc::sync_channel::<Arc<Changes>>(1);
        let (finished, results) = mpsc::sync_channel(1);
        let (their_trees, their_bell) = (trees.clone(), bell.clone());
        let writer = std::thread::spawn(move || {
            for changes in queue {
                _ = finished.send(their_trees.write(&changes));
                _ = rustix::io::write(&their_bell, &1u64.to_ne_bytes());
            }
        });
        let mut lsm = Self {
            trees,
            path: path.into(),
            capacity_bytes: options.capacity_bytes.unwrap_or(u64::MAX),
            disk: DiskId(rand::random()),
            gathering: Changes::default(),
            writing: None,
            written: 0,
            durable: 0,
            writer: Some((batches, writer)),
            results,
            bell,
            fault: None,
            damage: VecDeque::new(),
            usage: Usage::default(),
            scrub: ScrubProgress::default(),
            scrub_after: Vec::new(),
        };
        match lsm.load(&[DISK]) {
            Ok(Some(disk)) => lsm.disk = disk,
            _ => lsm.save(&[DISK], lsm.disk),
        }
        lsm.close().map_err(|fault| failed(io::Error::other(fault)))?;
        lsm.measure();
        Ok(lsm)
    }

    fn measure(&mut self) {
        let used = self.trees.database.disk_space().unwrap_or(0);
        self.usage.used_bytes = used;
        self.usage.capacity_bytes = self.capacity_bytes.min(used + available_bytes(&self.path));
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Lost> {
        let unwritten = self.gathering.get(key).or_else(|| self.writing.as_ref()?.0.get(key));
        let stored = match unwritten {
            Some(stored) => stored.clone(),
            None => self.trees.holding(key).get(key).map_err(|_| Lost)?,
        };
        stored.map(|stored| verified(key, &stored)).transpose()
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let stored = value.map(|value| Slice::from([value, &checksum(key, value)].concat()));
        self.usage.written_bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        self.gathering.insert(key.into(), stored);
    }

    fn load<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>, Lost> {
        self.get(key)?.map(|value| borsh::from_slice(&value).map_err(|_| Lost)).transpose()
    }

    fn save(&mut self, key: &[u8], value: impl BorshSerialize) {
        self.set(key, Some(&borsh::to_vec(&value).expect("writing to memory cannot fail")));
    }

    fn stored(&mut self, block: BlockId) -> Result<Stored, Lost> {
        let stored = self.load(&key(RECORD, block));
        if stored.is_err() {
            self.damage.push_back(Damage::Records(block.extent, BlockSet::from_iter([block.index])));
        }
        Ok(stored?.unwrap_or(Stored { committed: Opened::UNWRITTEN, swept: None, piece_bytes: None }))
    }

    /// Every key of one kind, less its first byte, with its value.
    fn scan(&mut self, kind: u8) -> Vec<(Vec<u8>, Vec<u8>)> {
        _ = self.close();
        let pairs = self.trees.small.prefix([kind]).filter_map(|guard| guard.into_inner().ok());
        pairs.filter_map(|(key, stored)| Some((key[1..].to_vec(), verified(&key, &stored).ok()?))).collect()
    }

    fn finish_write(&mut self, result: fjall::Result<()>) {
        match result {
            Ok(()) => self.durable = self.writing.take().map_or(self.durable, |(_, sequence)| sequence),
            Err(error) => self.fault = Some(Fault(error.to_string())),
        }
        self.usage.syncs += 1;
        if self.usage.syncs.is_multiple_of(256) {
            self.measure();
        }
    }

    fn scrub_some(&mut self) {
        let range = [&self.scrub_after[..], &[0]].concat()..vec![RECORD + 1];
        let keys: Vec<_> = self.trees.small.range(range).take(64).filter_map(|guard| guard.key().ok()).collect();
        for block in keys.iter().filter_map(|key| borsh::from_slice::<BlockId>(&key[1..]).ok()) {
            if let Ok(BlockRecord { committed, held: true, .. }) = self.record(block) {
                self.read_piece(block, &committed.version, &mut Vec::new());
            }
        }
        match keys.last() {
            Some(last) => self.scrub_after = last.to_vec(),
            None => self.scrub = ScrubProgress { passes: self.scrub.passes + 1, running: false, permille: 0 },
        }
    }
}

impl Storage for Lsm {
    fn disk(&self) -> DiskId {
        self.disk
    }

    fn record(&mut self, block: BlockId) -> Result<BlockRecord, Lost> {
        let Stored { committed, swept, piece_bytes } = self.stored(block)?;
        Ok(BlockRecord { committed, swept, held: piece_bytes.is_some() })
    }

    fn set_record(&mut self, block: BlockId, committed: &Opened, swept: Option<&Version>) {
        let old = self.load::<Stored>(&key(RECORD, block)).ok().flatten();
        let mut piece_bytes = old.and_then(|old| old.piece_bytes);
        if old.is_none_or(|old| old.committed.version != committed.version) {
            if let Some((old, bytes)) = old.zip(piece_bytes) {
                self.save(&key(LOOSE, (block, old.committed.version)), bytes);
            }
            let loose = key(LOOSE, (block, committed.version));
            piece_bytes = self.load(&loose).ok().flatten();
            self.set(&loose, None);
        }
        self.save(&key(RECORD, block), Stored { committed: *committed, swept: swept.copied(), piece_bytes });
        self.written += 1;
    }

    fn put_piece(&mut self, block: BlockId, version: &Version, piece: &[u8]) {
        let bytes = piece.len() as u32;
        self.set(&key(PIECE, (block, version)), Some(piece));
        match self.stored(block) {
            Ok(stored) if stored.committed.version == *version => {
                self.save(&key(RECORD, block), Stored { piece_bytes: Some(bytes), ..stored });
            }
            _ => self.save(&key(LOOSE, (block, version)), bytes),
        }
        self.written += 1;
    }

    fn read_piece(&mut self, block: BlockId, version: &Version, out: &mut Vec<u8>) -> bool {
        let found = self.get(&key(PIECE, (block, version)));
        if let Ok(Some(piece)) = found {
            out.extend_from_slice(&piece);
            return true;
        }
        let held = self.stored(block).ok().filter(|old| old.committed.version == *version && old.piece_bytes.is_some());
        if let Some(stored) = held {
            self.save(&key(RECORD, block), Stored { piece_bytes: None, ..stored });
        }
        if held.is_some() || found.is_err() {
            self.set(&key(PIECE, (block, version)), None);
            self.set(&key(LOOSE, (block, version)), None);
            self.damage.push_back(Damage::Piece(block, *version));
        }
        false
    }

    fn remove_piece(&mut self, block: BlockId, version: &Version) {
        let loose = key(LOOSE, (block, version));
        if self.get(&loose) != Ok(None) {
            self.set(&loose, None);
            self.set(&key(PIECE, (block, version)), None);
        }
    }

    fn loose_pieces(&mut self) -> Vec<LoosePiece> {
        let parse = |(key, value): (Vec<u8>, Vec<u8>)| {
            let (block, version) = borsh::from_slice(&key).ok()?;
            Some(LoosePiece { block, version, bytes: borsh::from_slice(&value).ok()? })
        };
        self.scan(LOOSE).into_iter().filter_map(parse).collect()
    }

    fn remove_extent(&mut self, extent: ExtentId) {
        for block in (0..MAX_BLOCKS_IN_EXTENT as u16).map(|index| extent.block(index)) {
            match self.load::<Stored>(&key(RECORD, block)) {
                Ok(None) => continue,
                Ok(Some(stored)) => self.set(&key(PIECE, (block, stored.committed.version)), None),
                Err(Lost) => {}
            }
            self.set(&key(RECORD, block), None);
        }
        self.written += 1;
    }

    fn notes(&mut self) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.scan(NOTE)
    }

    fn set_note(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.set(&[&[NOTE], key].concat(), value);
        self.written += 1;
    }

    fn written(&self) -> Sequence {
        self.written
    }

    fn durable(&self) -> Sequence {
        self.durable
    }

    fn is_full(&self) -> bool {
        let reserve = RESERVE_BYTES.min(self.usage.capacity_bytes / 8);
        self.usage.used_bytes + reserve >= self.usage.capacity_bytes
    }

    fn poll_damage(&mut self) -> Option<Damage> {
        self.damage.pop_front()
    }
}

impl Engine for Lsm {
    fn flush(&mut self) {
        if let (Some((batches, _)), None, false) = (&self.writer, &self.writing, self.gathering.is_empty()) {
            let changes = Arc::new(std::mem::take(&mut self.gathering));
            self.writing = Some((changes.clone(), self.written));
            _ = batches.send(changes);
        } else if self.writing.is_none() && self.fault.is_none() {
            self.durable = self.written;
        }
    }

    fn poll(&mut self) -> Result<(), Fault> {
        if let Ok(result) = self.results.try_recv() {
            self.finish_write(result);
        }
        if self.scrub.running {
            self.scrub_some();
        }
        self.fault.clone().map_or(Ok(()), Err)
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.scrub.running.then_some(Duration::ZERO)
    }

    fn prefetch(&mut self, _run: Run, _with_pieces: bool, _token: u64) -> bool {
        // `fjall` does not say what it has cached, so reads wait for the disk where they are made.
        true
    }

    fn poll_prefetched(&mut self) -> Option<u64> {
        None
    }

    fn scrub_now(&mut self) -> u64 {
        (self.scrub.running, self.scrub_after) = (true, vec![RECORD]);
        self.scrub.passes + 1
    }

    fn scrub_progress(&self) -> ScrubProgress {
        self.scrub
    }

    fn usage(&self) -> Usage {
        self.usage
    }

    fn close(&mut self) -> Result<(), Fault> {
        self.flush();
        while self.writing.is_some() && self.fault.is_none() {
            let result = self.results.recv().map_err(|_| Fault("the writer thread has ended".into()))?;
            self.finish_write(result);
            self.flush();
        }
        self.fault.clone().map_or(Ok(()), Err)
    }
}

impl AsRawFd for Lsm {
    fn as_raw_fd(&self) -> RawFd {
        self.bell.as_raw_fd()
    }
}

impl Drop for Lsm {
    fn drop(&mut self) {
        if let Some((batches, writer)) = self.writer.take() {
            drop(batches);
            _ = writer.join();
        }
    }
}
