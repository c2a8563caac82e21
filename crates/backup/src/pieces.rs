//! A back-up's stream on its way to and from the bucket. Several pieces travel at once, and each is sealed or
//! opened on the thread that carries it.

use std::collections::VecDeque;
use std::io::{self, Cursor, Read};

use tokio::task::JoinHandle;

use crate::names::{self, Part};
use crate::secret::SEAL_BYTES;
use crate::{BackupId, Bucket, Error, Manifest, Repository, Result, Series};

/// The length of each piece but the last. It is part of the stored format.
pub(crate) const PIECE_BYTES: usize = 8 << 20;

/// A bucket takes only some tens of megabytes a second on each connection.
const PIECES_IN_FLIGHT: usize = 16;

/// One wrong reply must not end a restore that has taken hours.
const READS_OF_A_PIECE: usize = 3;

/// How many pieces a stream has.
pub(crate) fn count(stream_bytes: u64) -> u64 {
    stream_bytes.div_ceil(PIECE_BYTES as u64)
}

/// Requests whose outcomes are taken in order. Dropping this calls off the rest.
struct InFlight<T> {
    repository: Repository,
    requests: VecDeque<JoinHandle<Result<T>>>,
}

impl<T: Send + 'static> InFlight<T> {
    fn new(repository: &Repository) -> Self {
        Self {
            repository: repository.patient(),
            requests: VecDeque::new(),
        }
    }

    fn is_full(&self) -> bool {
        self.requests.len() >= PIECES_IN_FLIGHT
    }

    fn start(&mut self, request: impl Future<Output = Result<T>> + Send + 'static) {
        (self.requests).push_back(self.repository.runtime.spawn(request));
    }

    fn finish_oldest(&mut self) -> Result<Option<T>> {
        let oldest = self.requests.pop_front();
        let outcome = oldest.map(|it| self.repository.runtime.block_on(it));
        (outcome.map(|it| it.expect("a request does not panic"))).transpose()
    }
}

impl<T> Drop for InFlight<T> {
    fn drop(&mut self) {
        self.requests.iter().for_each(JoinHandle::abort);
    }
}

/// A back-up that is being written. It counts for nothing until it is [finished](Repository::finish), and is
/// of no use after an error.
pub struct Upload {
    /// As it was when this began.
    pub(crate) series: Series,
    pub(crate) id: BackupId,
    /// What has been handed to the bucket.
    sent_bytes: u64,
    piece: Vec<u8>,
    puts: InFlight<()>,
}

impl Upload {
    pub(crate) fn new(repository: &Repository, series: Series, id: BackupId) -> Self {
        Self {
            id,
            series,
            sent_bytes: 0,
            piece: Vec::new(),
            puts: InFlight::new(repository),
        }
    }

    /// Adds to the stream.
    pub fn put(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let room = PIECE_BYTES - self.piece.len();
            let (first, rest) = bytes.split_at(room.min(bytes.len()));
            self.piece.reserve_exact(room + SEAL_BYTES);
            self.piece.extend(first);
            bytes = rest;
            if self.piece.len() == PIECE_BYTES {
                self.send_piece()?;
            }
        }
        Ok(())
    }

    fn send_piece(&mut self) -> Result<()> {
        if self.puts.is_full() {
            self.puts.finish_oldest()?;
        }
        assert!(
            self.sent_bytes.is_multiple_of(PIECE_BYTES as u64),
            "the stream has ended"
        );
        let index = self.sent_bytes / PIECE_BYTES as u64;
        let name = names::part(&self.series.key, self.id, Part::Piece(index));
        let piece = std::mem::take(&mut self.piece);
        self.sent_bytes += piece.len() as u64;
        let bucket = self.puts.repository.bucket.clone();
        (self.puts).start(async move { bucket.put(&name, piece).await });
        Ok(())
    }

    /// Ends the stream. Returns its length, once the bucket has all of it.
    pub fn drain(&mut self) -> Result<u64> {
        if !self.piece.is_empty() {
            self.send_piece()?;
        }
        while self.puts.finish_oldest()?.is_some() {}
        Ok(self.sent_bytes)
    }
}

/// A back-up's stream. It gives no byte that has not been checked, and fails rather than end early. It
/// fetches nothing before it is first read, and is of no use after an error.
pub struct Download {
    series: String,
    id: BackupId,
    unasked: std::ops::Range<u64>,
    piece: Cursor<Vec<u8>>,
    gets: InFlight<Vec<u8>>,
}

impl Download {
    pub(crate) fn new(repository: &Repository, series: &str, backup: &Manifest) -> Self {
        Self {
            series: series.into(),
            id: backup.id,
            unasked: 0..count(backup.stream_bytes),
            piece: Cursor::default(),
            gets: InFlight::new(repository),
        }
    }

    fn next_piece(&mut self) -> Result<Option<Vec<u8>>> {
        while !self.gets.is_full()
            && let Some(index) = self.unasked.next()
        {
            let name = names::part(&self.series, self.id, Part::Piece(index));
            let bucket = self.gets.repository.bucket.clone();
            self.gets.start(get_piece(bucket, name));
        }
        self.gets.finish_oldest()
    }
}

async fn get_piece(bucket: Bucket, name: String) -> Result<Vec<u8>> {
    for _ in 1..READS_OF_A_PIECE {
        match bucket.get(&name).await {
            Err(Error::Missing(_) | Error::Damaged(_)) => {}
            outcome => return outcome,
        }
    }
    bucket.get(&name).await
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            let piece = self.next_piece().map_err(io::Error::other)?;
            self.piece = Cursor::new(piece.unwrap_or_default());
        }
        self.piece.read(buffer)
    }
}
