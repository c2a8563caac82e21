//! How much of its clients' requests and replies a gateway holds.
//!
//! **Problem.** The requests of a volume whose servers are away pile up, and so do those of a guest
//! that stops half way. They must neither exhaust the host's memory, nor leave no room for the other
//! volumes.
//!
//! **Rule.** A connection reads its next request only while its volume has room. A volume may take
//! its share of the *shared* budget, and pass that by one request. Once the shared budget is used
//! up, a volume that holds little may draw on the *reserve*. A request that fits into neither is
//! [taken in parts](crate::parts). A connection that holds nothing may take a block even if the
//! volume's other connections have used up its share, since those may be stalled.
//!
//! A volume gets at most [`MAX_RESERVED_BYTES`] of the reserve's first half. The second half is set
//! aside, a block for each volume, and the gateway serves no more volumes than that allows.
//!
//! **Invariant.** A volume that holds nothing has room. The gateway holds no more than both budgets
//! together, and about a block for each worker.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use stonework_client::Request;
use stonework_nbd::MAX_PAYLOAD_BYTES;

const MAX_RESERVED_BYTES: u64 = 1 << 20;

/// A volume's share is at most this many times what is left free. So volumes whose writes pile up leave
/// room for one that holds little, whose write would otherwise go in parts and hold up its reads.
const MAX_HELD_PER_FREE: u64 = 2;

/// What one volume's connections may [borrow](Account::lend). Linux lets a socket hold 6 MiB by default.
const MAX_LENT_BYTES: u64 = 16 << 20;

/// A share that holds the largest request, which may wait for room on full disks, and others beside it.
const AMPLE_SHARE_BYTES: u64 = MAX_PAYLOAD_BYTES as u64 / 2 * 3;

/// What is set aside for each volume: a request of the largest block.
const SET_ASIDE_BYTES: u64 = (64 << 10) + REQUEST_OVERHEAD_BYTES;

/// What a request counts for beyond its data.
const REQUEST_OVERHEAD_BYTES: u64 = 1 << 10;

/// A tiny request counts as much as one of the smallest block. It has no buffer whose allowance could
/// cover its bookkeeping, which takes a few KiB.
const MIN_WEIGHT_BYTES: u64 = (4 << 10) + REQUEST_OVERHEAD_BYTES;

/// A volume with this many writes in hand takes no more from a connection that has any. Each new write
/// is [compared](crate::disconnects) with all of them, by a thread that serves other volumes too.
pub(crate) const MAX_WRITES: usize = 4096;

/// A trim or a status has no data, but keeps its queued steps, its findings and its reply. Those
/// grow with its length, by less than 32 bytes for each block, up to a limit.
const LENGTH_PER_SEARCH_BYTE: u64 = 128;
const MAX_SEARCH_BYTES: u64 = 512 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Read,
    Write,
    Trim,
    Status,
}

impl Kind {
    pub fn of(request: &Request) -> Self {
        match request {
            Request::Read { .. } => Self::Read,
            Request::Write { .. } => Self::Write,
            Request::Trim { .. } => Self::Trim,
            Request::Status { .. } | Request::Difference { .. } => Self::Status,
        }
    }

    /// What a request of this length is charged.
    pub fn weight_of(self, length: u64) -> u64 {
        let bytes = match self {
            Self::Read | Self::Write => length,
            Self::Trim | Self::Status => (length / LENGTH_PER_SEARCH_BYTE).min(MAX_SEARCH_BYTES),
        };
        (REQUEST_OVERHEAD_BYTES + bytes).max(MIN_WEIGHT_BYTES)
    }

    /// What a request of these bytes is charged once it is in hand. A write or a trim keeps the whole of each block
    /// that it covers in part.
    pub fn weight_with_edges(self, bytes: &Range<u64>, block_bytes: u64) -> u64 {
        let length = bytes.end - bytes.start;
        let touched = bytes.end.div_ceil(block_bytes) - bytes.start / block_bytes;
        let covered = (bytes.end / block_bytes).saturating_sub(bytes.start.div_ceil(block_bytes));
        match self {
            Self::Read | Self::Status => self.weight_of(length),
            Self::Write => self.weight_of(touched * block_bytes),
            Self::Trim => self.weight_of(length) + (touched - covered) * block_bytes,
        }
    }

    /// The longest request that fits into this room, or into that of one block.
    pub fn length_within(self, room_bytes: u64, block_bytes: u64) -> u64 {
        let bytes = room_bytes.saturating_sub(REQUEST_OVERHEAD_BYTES);
        match self {
            Self::Read | Self::Write => bytes.max(block_bytes),
            Self::Trim | Self::Status if bytes >= MAX_SEARCH_BYTES => u32::MAX.into(),
            Self::Trim | Self::Status => bytes.max(block_bytes) * LENGTH_PER_SEARCH_BYTE,
        }
    }
}

/// The whole gateway's account.
pub(crate) struct Budget {
    shared_bytes: u64,
    reserve_bytes: u64,
    held_bytes: AtomicU64,
}

impl Budget {
    pub fn new(shared_bytes: u64, reserve_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            shared_bytes,
            reserve_bytes,
            held_bytes: AtomicU64::new(0),
        })
    }

    /// A quarter of the shared budget, or an ample share if that leaves two of the largest requests.
    fn share_bytes(&self) -> u64 {
        let spare_bytes = (self.shared_bytes).saturating_sub(2 * u64::from(MAX_PAYLOAD_BYTES));
        (self.shared_bytes / 4).max(spare_bytes.min(AMPLE_SHARE_BYTES))
    }

    /// How many volumes the reserve has a block for.
    pub fn max_volumes(&self) -> usize {
        (self.reserve_bytes / 2 / SET_ASIDE_BYTES) as usize
    }
}

/// Room that a volume has borrowed, until this is dropped.
pub(crate) struct Loan {
    budget: Arc<Budget>,
    lent_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Drop for Loan {
    fn drop(&mut self) {
        for count in [&self.budget.held_bytes, &self.lent_bytes] {
            count.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}

/// One volume's account, over all its connections.
pub(crate) struct Account {
    budget: Arc<Budget>,
    held_bytes: AtomicU64,
    lent_bytes: Arc<AtomicU64>,
    /// How often a connection that holds nothing has had input, and no room for it.
    shortages: AtomicU64,
    /// The writes and trims that have been read, and have not ended.
    writes: AtomicUsize,
}

impl Account {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self {
            budget,
            held_bytes: AtomicU64::new(0),
            lent_bytes: Arc::default(),
            shortages: AtomicU64::new(0),
            writes: AtomicUsize::new(0),
        }
    }

    pub fn writes(&self) -> usize {
        self.writes.load(Ordering::Relaxed)
    }

    /// The volume had `earlier_writes` when the connection opened it, which may be a dead host's.
    pub fn has_too_many_writes(&self, earlier_writes: usize) -> bool {
        self.writes() >= MAX_WRITES + earlier_writes.min(MAX_WRITES)
    }

    /// A connection that had `before` writes in hand now has `after`.
    pub fn adjust_writes(&self, before: usize, after: usize) {
        if before != after {
            self.writes
                .fetch_add(after.wrapping_sub(before), Ordering::Relaxed);
        }
    }

    /// How much more the volume's connections may take on now. If that is anything, they may take a
    /// request of one block.
    pub fn room_bytes(&self) -> u64 {
        self.room_beside(self.budget.held_bytes.load(Ordering::Relaxed))
    }

    /// Charges a volume that holds nothing one byte, so that only one of its connections takes the
    /// block that is set aside for it.
    pub fn take_first_byte(&self) -> bool {
        let held = &self.held_bytes;
        let is_first = held
            .compare_exchange(0, 1, Ordering::Relaxed, Ordering::Relaxed)
            .is_ok();
        if is_first {
            self.budget.held_bytes.fetch_add(1, Ordering::Relaxed);
        }
        is_first
    }

    pub fn note_shortage(&self) {
        self.shortages.fetch_add(1, Ordering::Relaxed);
    }

    /// This rises for as long as one of the volume's connections is kept out by the others.
    pub fn shortages(&self) -> u64 {
        self.shortages.load(Ordering::Relaxed)
    }

    /// Whether a connection that holds nothing may take a request of one block, although the volume
    /// has no room. That goes on until the volume is well past what one request can take it to.
    pub fn has_room_for_idle(&self) -> bool {
        let limit_bytes =
            self.budget.share_bytes() + u64::from(MAX_PAYLOAD_BYTES) + MAX_RESERVED_BYTES;
        self.held_bytes.load(Ordering::Relaxed) < limit_bytes
            && self.budget.held_bytes.load(Ordering::Relaxed) < self.budget.shared_bytes
    }

    /// Charges the account for a whole request, if that fits.
    pub fn take_all(&self, bytes: u64) -> bool {
        let taken_bytes = self.take(|total| {
            let room_bytes = self.room_beside(total);
            let fits =
                bytes <= room_bytes || room_bytes > 0 && total + bytes <= self.budget.shared_bytes;
            if fits { bytes } else { 0 }
        });
        taken_bytes == bytes
    }

    /// Charges the account for a part of a request, and returns what that may hold. It gets at most
    /// half of the room, since its guest may stop amid it and the volume's next one must get in.
    pub fn take_up_to(&self, bytes: u64) -> u64 {
        self.take(|total| bytes.min(self.room_beside(total) / 2))
    }

    /// Room for input that has been taken out of a socket and has yet to be read. Only the gateway is charged,
    /// since the volume needs its own room to serve that input.
    pub fn lend(&self, bytes: u64) -> Option<Loan> {
        let (budget, lent_bytes) = (self.budget.clone(), self.lent_bytes.clone());
        let fits = [
            (&*lent_bytes, MAX_LENT_BYTES),
            (
                &budget.held_bytes,
                budget.shared_bytes + budget.reserve_bytes / 2,
            ),
        ]
        .map(|(count, limit)| count.fetch_add(bytes, Ordering::Relaxed) + bytes <= limit);
        let loan = Loan {
            budget,
            lent_bytes,
            bytes,
        };
        (fits == [true; 2]).then_some(loan)
    }

    /// No two workers take the same room.
    fn take(&self, amount_beside: impl Fn(u64) -> u64) -> u64 {
        let mut bytes = 0;
        let add = |total| {
            bytes = amount_beside(total);
            Some(total + bytes)
        };
        let total = &self.budget.held_bytes;
        let _ = total.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add);
        self.held_bytes.fetch_add(bytes, Ordering::Relaxed);
        bytes
    }

    /// The volume's room while the gateway holds `total` bytes.
    fn room_beside(&self, total: u64) -> u64 {
        let Budget {
            shared_bytes,
            reserve_bytes,
            ..
        } = *self.budget;
        let reserved_bytes = match total.saturating_sub(shared_bytes) {
            used if used < reserve_bytes / 2 => MAX_RESERVED_BYTES,
            _ => 1,
        };

        let held_here = self.held_bytes.load(Ordering::Relaxed);
        let free_bytes = shared_bytes.saturating_sub(total);
        ((MAX_HELD_PER_FREE * free_bytes).saturating_sub(held_here) / (MAX_HELD_PER_FREE + 1))
            .min(self.budget.share_bytes().saturating_sub(held_here))
            .max(reserved_bytes.saturating_sub(held_here))
    }

    /// A connection that held `before_bytes` now holds `after_bytes`.
    pub fn adjust(&self, before_bytes: u64, after_bytes: u64) {
        if before_bytes != after_bytes {
            // The difference wraps if it is negative, and so does the addition.
            let change = after_bytes.wrapping_sub(before_bytes);
            let total_before = self.held_bytes.fetch_add(change, Ordering::Relaxed);
            debug_assert!(total_before >= before_bytes, "the account was undercharged");
            self.budget.held_bytes.fetch_add(change, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_volumes_never_shut_out_another() {
        let budget = Budget::new(64 << 20, 32 << 20);
        let accounts: Vec<_> = (0..5).map(|_| Account::new(budget.clone())).collect();
        let last_share_bytes = (16 << 20) * 2 / 3;
        let shares = [16 << 20, 16 << 20, 16 << 20, last_share_bytes];
        for (stalled, share_bytes) in accounts.iter().zip(shares) {
            assert_eq!(stalled.room_bytes(), share_bytes);
            stalled.adjust(0, 16 << 20);
            assert_eq!(stalled.room_bytes(), 0);
        }
        assert_eq!(accounts[4].room_bytes(), MAX_RESERVED_BYTES);

        accounts[0].adjust(16 << 20, 0);
        assert_eq!(accounts[4].room_bytes(), last_share_bytes);
    }

    #[test]
    fn a_write_or_a_trim_is_charged_each_block_that_it_covers_in_part() {
        let kib = |kind: Kind, bytes: Range<u64>| kind.weight_with_edges(&bytes, 64 << 10) >> 10;
        assert_eq!(kib(Kind::Write, 4096..8192), 65);
        assert_eq!(kib(Kind::Write, 65535..65537), 129);
        assert_eq!(kib(Kind::Write, 0..65536), 65);
        assert_eq!(kib(Kind::Trim, 4096..8192), 69);
        assert_eq!(kib(Kind::Trim, 4096..200_000), 133);
        assert_eq!(kib(Kind::Trim, 0..65536), 5);
        assert_eq!(kib(Kind::Read, 4096..8192), 5);
    }

    #[test]
    fn the_largest_write_leaves_its_volume_room_in_a_default_gateway() {
        let account = Account::new(Budget::new(124 << 20, 59 << 20));
        assert!(account.take_all(Kind::Write.weight_of(MAX_PAYLOAD_BYTES.into())));
        assert!(account.room_bytes() > 15 << 20);
    }

    #[test]
    fn a_thousand_stalled_volumes_do_not_shut_out_another() {
        let budget = Budget::new(233 << 20, 59 << 20);
        for stalled in (0..1000).map(|_| Account::new(budget.clone())) {
            while stalled.room_bytes() > 0 {
                stalled.adjust(0, Kind::Write.weight_of(64 << 10));
            }
        }
        let room_bytes = Account::new(budget).room_bytes();
        assert!(room_bytes > 0, "stalled volumes have shut out another");
    }

    #[test]
    fn as_many_stalled_volumes_as_are_served_stay_within_the_budget() {
        const BLOCK_BYTES: u64 = 64 << 10;
        let budget = Budget::new(16 << 20, 32 << 20);
        assert_eq!(budget.max_volumes(), 252);
        let accounts: Vec<_> = (0..252).map(|_| Account::new(budget.clone())).collect();
        let stall = |account: &Account| {
            assert!(account.room_bytes() > 0);
            while account.room_bytes() > 0 {
                if !account.take_all(32 << 20) {
                    let part_bytes = account.take_up_to(32 << 20);
                    account.adjust(
                        part_bytes,
                        part_bytes.max(Kind::Write.weight_of(BLOCK_BYTES)),
                    );
                }
            }
        };
        accounts.iter().for_each(stall);
        assert!(budget.held_bytes.load(Ordering::Relaxed) <= 48 << 20);
    }

    #[test]
    fn a_volume_borrows_only_so_much_and_keeps_its_own_room() {
        let account = Account::new(Budget::new(16 << 20, 32 << 20));
        let loan = account.lend(MAX_LENT_BYTES);
        assert!(loan.is_some() && account.lend(1).is_none() && account.room_bytes() > 0);
        drop(loan);
        assert_eq!(account.budget.held_bytes.load(Ordering::Relaxed), 0);
    }

    #[test]
    fn only_one_connection_takes_the_block_that_is_set_aside() {
        let account = Account::new(Budget::new(0, 0));
        assert!(account.take_first_byte() && !account.take_first_byte());
        assert_eq!(account.room_bytes(), 0);
        account.adjust(1, 0);
        assert!(account.take_first_byte());
    }
}
