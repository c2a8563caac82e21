//! Checks each read as it ends, in constant time for each sector.
//!
//! A recorded history gives the strongest verdict, but it grows with every request and is checked
//! only at the end. A benchmark makes too many requests for that, and a test should fail at the
//! read that went wrong. This checker keeps two numbers instead:
//!
//! - Writes are numbered in the order in which they begin. A sector's *floor* is the highest write
//!   that is known to have taken effect there, because it was acknowledged or because a read has
//!   returned it.
//! - A write's *successor* is the first write that began after its acknowledgement.
//!
//! The rule: a read must return the data of a write to that very sector. That write must have
//! begun, and the floor at the start of the read must not be its successor or later, for then it
//! had been overwritten.
//!
//! With one request in flight at a time, the rule allows exactly one value. With more, it raises no
//! false alarm, and is weaker than linearizability only in the order of writes that overlap in
//! time. `stonework-lab torture` checks that order.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use anyhow::{Result, bail, ensure};
use stonework_lab_history::{SECTOR_BYTES, Value, pattern};

use crate::nbd::{Command, Request};

/// Stands for the contents that a sector had before the first write.
const INITIAL: u32 = 0;
/// The successor of a write that got no answer and has been [settled](Checker::settle).
const SETTLED: u32 = u32::MAX;

/// What a [`Checker`] accepts besides the data of its own writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tolerance {
    /// A sector that this checker has not written may hold an earlier checker's data, and not only
    /// zeros.
    pub earlier_data: bool,
    /// A sector may match no write. NBD lets a server mix the bytes of requests that overlap, and
    /// nbdkit does.
    pub torn_sectors: bool,
}

/// What each sector in a range of one volume may hold. All threads that use the range share one
/// checker.
///
/// A trim or a write of zeros counts as a write. Zeros do not say which write they came from, so
/// two such writes to one sector must not be in flight together.
pub struct Checker {
    volume: u32,
    first_sector: u64,
    tolerance: Tolerance,
    /// The high half of the number in each write's data, which tells this checker's data from an
    /// earlier one's.
    run: u32,
    next_write: AtomicU32,
    floors: Box<[AtomicU32]>,
    /// For each sector, the last write of zeros that has begun.
    zeroed_by: Box<[AtomicU32]>,
    /// Chunk k has the successors of writes 2^k to 2^(k+1) - 1, or 0 for those without an
    /// acknowledgement.
    successors: [OnceLock<Box<[AtomicU32]>>; u32::BITS as usize],
}

/// The operating system provides the pages only as they are used, so a large and sparsely written
/// range is cheap.
fn zeroed(count: usize) -> Box<[AtomicU32]> {
    // SAFETY: an `AtomicU32` has the representation of a `u32`, for which zero is a valid value.
    unsafe { Box::new_zeroed_slice(count).assume_init() }
}

impl Checker {
    /// Checks the bytes in `range`. `volume` is mixed into the data, so that another volume's data
    /// does not pass.
    pub fn new(volume: u32, range: Range<u64>, tolerance: Tolerance) -> Self {
        let sectors = (range.end - range.start) as usize / SECTOR_BYTES;
        Self {
            volume,
            first_sector: range.start / SECTOR_BYTES as u64,
            tolerance,
            run: rand::random(),
            next_write: AtomicU32::new(INITIAL + 1),
            floors: zeroed(sectors),
            zeroed_by: zeroed(sectors),
            successors: Default::default(),
        }
    }

    /// Numbers a write, a trim or a write of zeros that is about to be sent.
    pub fn begin_write(&self, request: Request) -> u32 {
        let write = self.next_write.fetch_add(1, SeqCst);
        if request.command != Command::Write {
            self.zeroed_by[self.indices(request)]
                .iter()
                .for_each(|last| last.store(write, SeqCst));
        }
        write
    }

    /// The number by which a write's data identifies itself, as [`Value::Written`] reports it.
    pub fn number_of(&self, write: u32) -> u64 {
        u64::from(self.run) << 32 | u64::from(write)
    }

    /// Makes the data of a write.
    pub fn fill(&self, request: Request, write: u32, data: &mut [u8]) {
        pattern::fill(
            self.volume,
            request.offset / SECTOR_BYTES as u64,
            self.number_of(write),
            data,
        );
    }

    /// Notes that a write was acknowledged. A write that fails is never ended, and may take effect
    /// at any later time.
    pub fn end_write(&self, request: Request, write: u32) {
        self.successor(write)
            .store(self.next_write.load(SeqCst), Relaxed);
        for floor in &self.floors[self.indices(request)] {
            floor.fetch_max(write, Release);
        }
    }

    /// Returns the floors to give to [`Checker::end_read`]. Call it before the read is sent.
    pub fn begin_read(&self, request: Request) -> Vec<u32> {
        self.floors[self.indices(request)]
            .iter()
            .map(|floor| floor.load(Acquire))
            .collect()
    }

    /// Fails, and names the first wrong sector, unless the read may return `data`.
    pub fn end_read(&self, request: Request, floors: &[u32], data: &[u8]) -> Result<()> {
        ensure!(
            data.len() == request.length as usize,
            "a read of {} bytes returned {}",
            request.length,
            data.len()
        );

        for ((index, value), &floor) in self.identify(request, data).zip(floors) {
            let sector = self.first_sector + index as u64;
            let write = match value {
                Value::Written(number) if number >> 32 == u64::from(self.run) => number as u32,
                Value::Written(_) if self.tolerance.earlier_data => INITIAL,
                Value::Written(_) => bail!("sector {sector} holds another writer's data"),
                Value::Zeros => self.zeroed_by[index].load(SeqCst),
                Value::Foreign(_) if self.tolerance.torn_sectors => continue,
                Value::Foreign(_) => bail!("sector {sector} holds bytes that nobody wrote there"),
            };
            if write == floor {
                continue;
            }
            self.check_other_than_floor(sector, write, floor)?;

            // Later reads must not go back. Zeros prove nothing, since an earlier write may have
            // left them.
            if value != Value::Zeros {
                self.floors[index].fetch_max(write, Release);
            }
        }
        Ok(())
    }

    fn check_other_than_floor(&self, sector: u64, write: u32, floor: u32) -> Result<()> {
        ensure!(write != INITIAL, "sector {sector} has lost write {floor}");
        ensure!(
            write < self.next_write.load(SeqCst),
            "sector {sector} holds write {write}, which has not begun"
        );

        let successor = self.successor(write).load(Relaxed);
        ensure!(
            successor != SETTLED,
            "sector {sector} holds unanswered write {write}, after it had held write {floor}"
        );
        let is_overwritten = (1..=floor).contains(&successor);
        ensure!(
            !is_overwritten,
            "sector {sector} holds write {write}, which write {floor} had overwritten"
        );
        Ok(())
    }

    /// Decides a write that got no answer, given the `data` of the next read of the same range.
    /// Each sector may be old or new, and from now on that must not change. This is the promise of
    /// an exclusive volume, so it is only for a volume's sole client, with nothing else in flight.
    pub fn settle(&self, request: Request, write: u32, data: &[u8]) -> Result<()> {
        self.end_read(request, &self.begin_read(request), data)?;

        for (index, value) in self.identify(request, data) {
            if value == Value::Zeros && request.command != Command::Write {
                self.floors[index].fetch_max(write, Release);
            }
        }
        self.successor(write).store(SETTLED, Relaxed);
        Ok(())
    }

    fn indices(&self, request: Request) -> Range<usize> {
        let first = (request.offset / SECTOR_BYTES as u64 - self.first_sector) as usize;
        first..first + request.length as usize / SECTOR_BYTES
    }

    fn identify(&self, request: Request, data: &[u8]) -> impl Iterator<Item = (usize, Value)> {
        self.indices(request).zip(pattern::identify(
            self.volume,
            request.offset / SECTOR_BYTES as u64,
            data,
        ))
    }

    fn successor(&self, write: u32) -> &AtomicU32 {
        let chunk = write.ilog2();
        &self.successors[chunk as usize].get_or_init(|| zeroed(1 << chunk))
            [(write - (1 << chunk)) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Data = [u8; SECTOR_BYTES];

    const WRITE: Request = Request {
        command: Command::Write,
        offset: 8192,
        length: SECTOR_BYTES as u32,
    };
    const TRIM: Request = Request {
        command: Command::Trim,
        ..WRITE
    };
    const ZEROS: Data = [0; SECTOR_BYTES];

    fn checker(tolerance: Tolerance) -> Checker {
        Checker::new(7, 4096..16384, tolerance)
    }

    fn data_at(checker: &Checker, offset: u64, write: u32) -> Data {
        let mut data = ZEROS;
        checker.fill(Request { offset, ..WRITE }, write, &mut data);
        data
    }

    fn data(checker: &Checker, write: u32) -> Data {
        data_at(checker, WRITE.offset, write)
    }

    fn acknowledged(checker: &Checker, request: Request) -> u32 {
        let write = checker.begin_write(request);
        checker.end_write(request, write);
        write
    }

    fn passes(checker: &Checker, data: &[u8]) -> bool {
        checker
            .end_read(WRITE, &checker.begin_read(WRITE), data)
            .is_ok()
    }

    #[test]
    fn after_an_acknowledged_write_every_other_answer_is_wrong() {
        for tolerance in [
            Tolerance::default(),
            Tolerance {
                earlier_data: true,
                torn_sectors: false,
            },
        ] {
            let checker = checker(tolerance);
            let old = acknowledged(&checker, WRITE);
            let new = acknowledged(&checker, WRITE);

            let mut flipped = data(&checker, new);
            flipped[300] ^= 1;
            let torn = [&data(&checker, new)[..256], &data(&checker, old)[256..]].concat();
            let of_another_volume = Checker {
                volume: 8,
                run: checker.run,
                ..self::checker(tolerance)
            };

            assert!(!passes(&checker, &ZEROS), "a lost write");
            assert!(
                !passes(&checker, &data(&checker, old)),
                "an overwritten write"
            );
            assert!(
                !passes(&checker, &data(&checker, new + 1)),
                "a write that has not begun"
            );
            assert!(
                !passes(&checker, &data(&self::checker(tolerance), new)),
                "an earlier run's write"
            );
            assert!(
                !passes(&checker, &data_at(&checker, 4096, new)),
                "another sector's data"
            );
            assert!(
                !passes(&checker, &data(&of_another_volume, new)),
                "another volume's data"
            );
            assert!(!passes(&checker, &flipped), "a flipped bit");
            assert!(!passes(&checker, &torn), "a torn sector");
            assert!(!passes(&checker, &[]), "a short answer");
            assert!(passes(&checker, &data(&checker, new)));
        }
    }

    #[test]
    fn an_unwritten_sector_holds_zeros_unless_more_is_tolerated() {
        let earlier = data(&checker(Tolerance::default()), 1);
        let verdicts = |tolerance| {
            [ZEROS, earlier, [1; SECTOR_BYTES]].map(|data| passes(&checker(tolerance), &data))
        };

        assert_eq!(verdicts(Tolerance::default()), [true, false, false]);
        assert_eq!(
            verdicts(Tolerance {
                earlier_data: true,
                torn_sectors: false
            }),
            [true, true, false]
        );
        assert_eq!(
            verdicts(Tolerance {
                earlier_data: false,
                torn_sectors: true
            }),
            [true, false, true]
        );
    }

    #[test]
    fn either_of_two_racing_writes_passes_until_a_later_one_is_acknowledged() {
        let checker = checker(Tolerance::default());
        let racers = [checker.begin_write(WRITE), checker.begin_write(WRITE)];
        racers
            .iter()
            .for_each(|&write| checker.end_write(WRITE, write));
        let last = checker.begin_write(WRITE);
        let verdicts =
            || [racers[0], racers[1], last].map(|write| passes(&checker, &data(&checker, write)));

        assert_eq!(verdicts(), [true, true, true]);
        checker.end_write(WRITE, last);
        assert_eq!(verdicts(), [false, false, true]);
    }

    #[test]
    fn once_a_read_has_returned_a_write_in_flight_no_later_read_goes_back() {
        let checker = checker(Tolerance::default());
        let old = acknowledged(&checker, WRITE);
        let new = checker.begin_write(WRITE);
        let floors_of_an_earlier_read = checker.begin_read(WRITE);

        assert!(passes(&checker, &data(&checker, old)) && passes(&checker, &data(&checker, new)));
        assert!(!passes(&checker, &data(&checker, old)));
        checker
            .end_read(WRITE, &floors_of_an_earlier_read, &data(&checker, old))
            .unwrap();
    }

    #[test]
    fn a_trim_replaces_data_and_is_replaced_like_any_write() {
        let checker = checker(Tolerance::default());
        let old = acknowledged(&checker, WRITE);

        acknowledged(&checker, TRIM);
        assert!(passes(&checker, &ZEROS) && !passes(&checker, &data(&checker, old)));
        acknowledged(&checker, WRITE);
        assert!(!passes(&checker, &ZEROS));
    }

    #[test]
    fn a_write_without_an_answer_is_old_or_new_and_then_stays_so() {
        for (request, has_taken_effect) in
            [(WRITE, false), (WRITE, true), (TRIM, false), (TRIM, true)]
        {
            let checker = checker(Tolerance::default());
            let older = data(&checker, acknowledged(&checker, WRITE));
            let old = data(&checker, acknowledged(&checker, WRITE));
            let write = checker.begin_write(request);
            let new = if request == TRIM {
                ZEROS
            } else {
                data(&checker, write)
            };
            let (seen, unseen) = if has_taken_effect {
                (new, old)
            } else {
                (old, new)
            };

            assert!(checker.settle(request, write, &older).is_err());
            checker.settle(request, write, &seen).unwrap();
            assert!(
                passes(&checker, &seen) && !passes(&checker, &unseen),
                "{request:?} {has_taken_effect}"
            );

            acknowledged(&checker, WRITE);
            assert!(
                !passes(&checker, &seen) && !passes(&checker, &unseen),
                "{request:?} {has_taken_effect}"
            );
        }
    }
}
