//! How much of its file system the store may take.
//!
//! **Problem.** Other programs can fill the file system at any moment, and a deletion needs a
//! little space before it frees any.
//!
//! **Rule.** The store measures the file system at each tick, on another thread. It also keeps a
//! file of *ballast*, which it removes when a write is refused, and makes again when there is room.
//! Anything may take that space. So a second file of ballast is kept for starts alone, and a server
//! that restarts on a full file system can still answer reads.
//!
//! Servers may also share a file system, and must not each promise its last free bytes to their own
//! writers. So when little is free, a store counts only on its share. That share shrinks as the
//! neighbours keep their promises, so the store also keeps the last of it from new blocks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::io::{Disk, Durability, Files, Owner, PAGE_BYTES, Task};
use crate::options::Tuning;

pub(crate) const BALLAST: &str = "ballast";
const BALLAST_FOR_STARTS: &str = "ballast-for-starts";
/// The most that the ballast for starts takes. The other file has as much, and room for moves.
const MAX_BALLAST_BYTES: u64 = 4 << 20;

/// Twice the largest cell, which has blocks of 64 KiB at 4+2.
const MAX_MOVE_BYTES: u64 = 1040 << 10;
/// A disk of up to this size sets no ballast aside for moves. A larger one gives a 32nd of the rest.
const SMALL_DISK_BYTES: u64 = 96 << 20;

/// Stores that share a file system divide its free space once each of them has less than this.
/// Until then, what they have promised and not yet written is small beside it.
const MIN_UNDIVIDED_BYTES: u64 = 1 << 30;

/// The most of a share that is kept from new blocks. See [`Capacity::headroom_bytes`].
const MAX_HEADROOM_BYTES: u64 = 8 << 20;

/// What the measuring thread has last found.
#[derive(Default)]
struct Measurement {
    occupied_bytes: AtomicU64,
    /// The part of `occupied_bytes` that is ballast.
    ballast_bytes: AtomicU64,
    available_bytes: AtomicU64,
    /// Whether `available_bytes` is only a share of what is free.
    is_divided: AtomicBool,
    /// The stores on the file system, and what it had free when they were counted.
    stores: AtomicU64,
    counted_at_bytes: AtomicU64,
}

pub(crate) struct Capacity {
    limit_bytes: u64,
    measurement: Arc<Measurement>,
    is_measuring: bool,
    /// What the store's files take without any surplus of ballast, plus `available_bytes`.
    reachable_bytes: u64,
    /// The store's share of what the file system has free.
    available_bytes: u64,
    is_divided: bool,
}

impl Capacity {
    pub fn new(files: &dyn Files, limit_bytes: Option<u64>) -> Self {
        let limit_bytes = limit_bytes.unwrap_or(u64::MAX);
        let mut capacity = Self {
            limit_bytes,
            measurement: Arc::default(),
            is_measuring: true,
            reachable_bytes: 0,
            available_bytes: 0,
            is_divided: false,
        };
        measure(files, &capacity.measurement);
        capacity.handle_measured();
        capacity
    }

    /// The capacity: the configured limit, or less if the file system has less.
    pub fn bytes(&self) -> u64 {
        self.limit_bytes.min(self.reachable_bytes)
    }

    /// What the file system has beyond the configured limit.
    pub fn excess_bytes(&self) -> u64 {
        self.reachable_bytes - self.bytes()
    }

    /// How much sooner than its sums demand the store must refuse new blocks.
    ///
    /// As the disks fill, the members of a group refuse different writes. What those leave behind is
    /// spilled, and must leave room for overwrites until it is collected. Shares of a file system
    /// rise and fall with the neighbours' work, so there the members differ more.
    pub fn headroom_bytes(&self, tuning: &Tuning) -> u64 {
        let bytes = if self.is_divided {
            (self.bytes() / 8).min(MAX_HEADROOM_BYTES)
        } else {
            (self.bytes() / 16).min(tuning.max_own_headroom_bytes)
        };
        bytes.saturating_sub(self.excess_bytes())
    }

    pub fn available_bytes(&self) -> u64 {
        self.available_bytes
    }

    /// What both files of ballast take together.
    pub fn ballast_bytes(&self) -> u64 {
        self.ballast_files().iter().map(|(_, bytes)| bytes).sum()
    }

    /// The name and the length of each file of ballast.
    ///
    /// A cell that is overwritten often must move, and takes two allocations meanwhile. So the file
    /// that a refusal removes also has room for that.
    fn ballast_files(&self) -> [(&'static str, u64); 2] {
        let bytes = (self.bytes() / 512).min(MAX_BALLAST_BYTES);
        let move_bytes = (self.bytes().saturating_sub(SMALL_DISK_BYTES) / 32).min(MAX_MOVE_BYTES);
        [(BALLAST, bytes + move_bytes), (BALLAST_FOR_STARTS, bytes)]
            .map(|(name, bytes)| (name, bytes.next_multiple_of(PAGE_BYTES as u64)))
    }

    /// Starts a task that removes or restores the ballast and then measures, unless one is in
    /// flight.
    pub fn start_measuring(&mut self, disk: &mut Disk) {
        if self.is_measuring {
            return;
        }
        self.is_measuring = true;

        let files = disk.files.clone();
        let measurement = self.measurement.clone();
        let ballast_files = self.ballast_files();
        let was_refused = std::mem::take(&mut disk.was_refused);
        disk.submit(Task::blocking(Owner::Capacity, move || {
            let result = if was_refused {
                files.remove(BALLAST)
            } else {
                ballast_files
                    .into_iter()
                    .try_for_each(|(name, bytes)| restore_ballast(&*files, name, bytes))
            };
            measure(&*files, &measurement);
            result
        }));
    }

    /// Notes that the file system is full, whatever was last measured.
    pub fn handle_refusal(&mut self) {
        self.reachable_bytes -= std::mem::take(&mut self.available_bytes);
    }

    pub fn handle_measured(&mut self) {
        self.is_measuring = false;
        self.is_divided = self.measurement.is_divided.load(Ordering::Acquire);
        self.available_bytes = self.measurement.available_bytes.load(Ordering::Acquire);
        self.reachable_bytes =
            self.measurement.occupied_bytes.load(Ordering::Acquire) + self.available_bytes;

        // The ballast may have been made for a larger capacity. Its surplus cannot hold any data.
        let ballast_bytes = self.measurement.ballast_bytes.load(Ordering::Acquire);
        self.reachable_bytes -= ballast_bytes.saturating_sub(self.ballast_bytes());
    }
}

fn measure(files: &dyn Files, measurement: &Measurement) {
    let occupied_bytes = files.occupied_bytes();
    let ballast_bytes = measure_ballast(files).unwrap_or(0).min(occupied_bytes);
    let free_bytes = files.available_bytes();

    // Counting looks at every neighbour, so it is repeated only as the free space changes.
    let counted_at_bytes = measurement.counted_at_bytes.load(Ordering::Acquire);
    if free_bytes.abs_diff(counted_at_bytes) > counted_at_bytes / 16 {
        measurement
            .stores
            .store(files.count_stores(), Ordering::Release);
        measurement
            .counted_at_bytes
            .store(free_bytes, Ordering::Release);
    }
    let share_bytes = free_bytes / measurement.stores.load(Ordering::Acquire).max(1);
    let available_bytes = if share_bytes < MIN_UNDIVIDED_BYTES {
        share_bytes
    } else {
        free_bytes
    };

    measurement
        .is_divided
        .store(available_bytes < free_bytes, Ordering::Release);
    measurement
        .occupied_bytes
        .store(occupied_bytes, Ordering::Release);
    measurement
        .available_bytes
        .store(available_bytes, Ordering::Release);
    measurement
        .ballast_bytes
        .store(ballast_bytes, Ordering::Release);
}

fn measure_ballast(files: &dyn Files) -> io::Result<u64> {
    files
        .list()?
        .iter()
        .filter(|name| [BALLAST, BALLAST_FOR_STARTS].contains(&name.as_str()))
        .map(|name| files.open(name, Durability::OnSync)?.length())
        .sum()
}

/// Makes a file of ballast if it is missing or too short, as a power cut or a lack of space may have
/// left it. But it is not made out of the space that its removal has just freed.
fn restore_ballast(files: &dyn Files, name: &str, bytes: u64) -> io::Result<()> {
    if bytes == 0 || files.available_bytes() < 8 * bytes {
        return Ok(());
    }

    // The capacity changes all the time, and the ballast need not follow it closely.
    let file = files.open(name, Durability::OnSync)?;
    if file.length()? < bytes - bytes / 8 {
        file.allocate(0, bytes)?;
        file.sync()?;
    }
    Ok(())
}

/// Gives half of the ballast for starts to the file system, and returns how much that is. The other
/// half is for the starts that follow.
pub(crate) fn halve_ballast_for_starts(files: &dyn Files) -> io::Result<u64> {
    if !files.list()?.iter().any(|name| name == BALLAST_FOR_STARTS) {
        return Ok(0);
    }

    let file = files.open(BALLAST_FOR_STARTS, Durability::OnSync)?;
    let pages = file.length()? / PAGE_BYTES as u64;
    file.truncate(pages / 2 * PAGE_BYTES as u64)?;
    Ok(pages.div_ceil(2) * PAGE_BYTES as u64)
}
