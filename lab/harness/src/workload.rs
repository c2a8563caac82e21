//! Which request a client makes next.
//!
//! A benchmark wants requests like a real guest's, a search for races wants a few very hot blocks,
//! and a test beside a liar wants small writes that it can read back at once. Each of those is a
//! [`Profile`] of the one [`Workload`]. When the requests are sent, and over what connection, is up
//! to the caller.
//!
//! A profile is part of every test and every measurement that uses it. Changing a number here, or
//! the order in which random numbers are drawn, changes what a seed means and makes new results
//! incomparable with old ones.

use std::ops::Range;

use rand::Rng;
use rand_distr::Zipf;

use crate::nbd::{Command, Export, Request};

const KIB: u32 = 1024;
const SECTOR_BYTES: u64 = 512;
/// The size of a guest's page.
const PAGE_BYTES: u64 = 4096;
const FLUSH: Request = Request {
    command: Command::Flush,
    offset: 0,
    length: 0,
};

/// The mix's skew over volumes and over pages, as in YCSB.
pub(crate) const ZIPF_EXPONENT: f64 = 0.99;
pub(crate) const FLUSH_SHARE: f64 = 0.02;
/// The mix's aligned sizes in KiB, each with its share in thousandths. The other 60 thousandths are
/// of 512 B to 7.5 KiB, and start at any sector.
const SIZES: [(u32, u32); 8] = [
    (4, 500),
    (8, 150),
    (16, 130),
    (32, 80),
    (64, 70),
    (128, 6),
    (256, 3),
    (1024, 1),
];
/// The sizes of a provider's load, in the same form. Their mean is 32 KiB, as on a real virtual disk.
const PROVIDER_SIZES: [(u32, u32); 8] = [
    (4, 390),
    (8, 120),
    (16, 110),
    (32, 90),
    (64, 180),
    (128, 30),
    (256, 15),
    (1024, 5),
];
/// Old installers start the first partition at sector 63, which puts each of a guest's pages across
/// two blocks.
const PARTITION_SHIFT_BYTES: u64 = 63 * SECTOR_BYTES % PAGE_BYTES;
/// A prime above any volume's count of pages, so multiplying by it scatters the hot pages and keeps
/// them distinct.
const SCATTER: u128 = 0x9e37_79b9_7f4a_7c55;

/// The centre of [`Profile::HotSpot`], which is a boundary between two leaves of the index.
pub const HOT_SPOT_BYTES: u64 = 4 << 20;
const MAX_HOT_SPOT_REQUEST_BYTES: u64 = 1536 << 10;

/// A distribution of requests.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Profile {
    /// One of the benchmark's patterns. The sequential ones go round the workload's range, and the
    /// others use the whole volume.
    Benchmark {
        /// The kind of requests.
        pattern: Pattern,
        /// The size of each request, for the patterns that have one.
        size_bytes: u32,
    },
    /// Every kind of request, mostly near [`HOT_SPOT_BYTES`]. The range must start at 0.
    ///
    /// Races need a few very hot blocks. Repair needs cold ones, which no new write heals before
    /// they are read again. So writes crowd around the hot spot, reads roam further, and much of
    /// the volume is seldom written.
    HotSpot,
    /// The requests of [`Profile::HotSpot`], spread evenly. A store absorbs a hot spot in memory,
    /// but has to write these to its disk.
    Spread,
    /// Reads, writes, zeros and flushes of up to 256 KiB, uniformly at random. A quarter start at
    /// any sector.
    Uniform,
    /// Writes of one to four sectors or pages, uniformly at random. One in sixteen is of zeros.
    SmallWrites,
    /// Reads and writes of one page, uniformly at random.
    Pages {
        /// The share of the requests that are writes.
        write_share: f64,
    },
}

/// The kinds of request that the benchmark makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Pattern {
    /// A fleet of VMs: skewed, bursty, three writes to a read, of mixed sizes, with some flushes
    Mix,
    /// The mix, from guests that are each idle for most of the time and then ten times as busy
    Bursty,
    /// The mix, from guests whose partitions are not aligned to 4 KiB
    Unaligned,
    /// A provider's host: requests of 32 KiB on average, three writes to two reads, a third of them
    /// to one volume, and volumes that burst to five to ten times their mean
    Provider,
    /// Reads of one size, uniformly at random
    Randread,
    /// Writes of one size, uniformly at random
    Randwrite,
    /// Sequential reads
    Read,
    /// Sequential writes
    Write,
    /// Writes of the mix's sizes, uniformly at random
    Overwrite,
}

impl Pattern {
    /// Whether this is the mix or a variant of it.
    pub(crate) fn is_mix(self) -> bool {
        matches!(
            self,
            Self::Mix | Self::Bursty | Self::Unaligned | Self::Provider
        )
    }

    /// The share of the reads and writes that are writes.
    pub fn write_share(self) -> f64 {
        match self {
            Self::Mix | Self::Bursty | Self::Unaligned => 0.75,
            Self::Provider => 0.6,
            Self::Randread | Self::Read => 0.0,
            Self::Randwrite | Self::Write | Self::Overwrite => 1.0,
        }
    }

    fn sizes(self) -> [(u32, u32); 8] {
        match self {
            Self::Provider => PROVIDER_SIZES,
            _ => SIZES,
        }
    }
}

/// The requests of one client.
pub struct Workload {
    profile: Profile,
    export: Export,
    range: Range<u64>,
    hot_pages: Zipf<f64>,
    /// Where a sequential pattern goes on.
    next_offset: u64,
}

impl Workload {
    /// Requests of a profile, on a range of an export's bytes.
    pub fn new(profile: Profile, export: Export, range: Range<u64>) -> Self {
        let pages = (export.size_bytes / PAGE_BYTES).max(1) as f64;
        let hot_pages =
            Zipf::new(pages, ZIPF_EXPONENT).expect("there is a page, and the exponent is positive");
        Self {
            profile,
            export,
            hot_pages,
            next_offset: range.start,
            range,
        }
    }

    /// Draws the next request.
    pub fn next(&mut self, random: &mut impl Rng) -> Request {
        match self.profile {
            Profile::Benchmark {
                pattern,
                size_bytes,
            } => self.benchmark(pattern, size_bytes, random),
            Profile::HotSpot | Profile::Spread => self.hot_spot(random),
            Profile::Uniform => self.uniform(random),
            Profile::SmallWrites => self.small_write(random),
            Profile::Pages { write_share } => {
                let command = if random.random_bool(write_share) {
                    Command::Write
                } else {
                    Command::Read
                };
                let offset = random.random_range(self.range.clone()) / PAGE_BYTES * PAGE_BYTES;
                Request {
                    command,
                    offset,
                    length: PAGE_BYTES as u32,
                }
            }
        }
    }

    fn benchmark(&mut self, pattern: Pattern, size_bytes: u32, random: &mut impl Rng) -> Request {
        let command = match pattern {
            mix if mix.is_mix() && random.random_bool(FLUSH_SHARE) => return FLUSH,
            mix if mix.is_mix() && random.random_bool(mix.write_share()) => Command::Write,
            Pattern::Mix
            | Pattern::Bursty
            | Pattern::Unaligned
            | Pattern::Provider
            | Pattern::Randread
            | Pattern::Read => Command::Read,
            Pattern::Randwrite | Pattern::Write | Pattern::Overwrite => Command::Write,
        };

        let pages = self.export.size_bytes / PAGE_BYTES;
        let size = u64::from(size_bytes);
        let (offset, length) = match pattern {
            Pattern::Mix | Pattern::Bursty | Pattern::Unaligned | Pattern::Provider => {
                let page =
                    (random.sample(self.hot_pages) as u128 * SCATTER % u128::from(pages)) as u64;
                let shift = if pattern == Pattern::Unaligned {
                    PARTITION_SHIFT_BYTES
                } else {
                    0
                };
                self.range_of_mixed_size(pattern, page * PAGE_BYTES + shift, random)
            }
            Pattern::Overwrite => self.range_of_mixed_size(
                pattern,
                random.random_range(0..pages) * PAGE_BYTES,
                random,
            ),
            Pattern::Randread | Pattern::Randwrite => (
                random.random_range(0..self.export.size_bytes / size) * size,
                size_bytes,
            ),
            Pattern::Read | Pattern::Write => {
                let offset = self.next_offset;
                let end = self.range.end.min(offset + size);
                self.next_offset = if end == self.range.end {
                    self.range.start
                } else {
                    end
                };
                (offset, (end - offset) as u32)
            }
        };
        Request {
            command,
            offset,
            length,
        }
    }

    /// Returns an offset at or near `start`, and one of the pattern's lengths.
    fn range_of_mixed_size(
        &self,
        pattern: Pattern,
        start: u64,
        random: &mut impl Rng,
    ) -> (u64, u32) {
        let draw = random.random_range(0..1000);
        let mut sum = 0;
        let aligned = pattern.sizes().into_iter().find(|(_, permille)| {
            sum += permille;
            draw < sum
        });
        let (shift, length) = match aligned {
            Some((kib, _)) => (0, kib * KIB),
            None => (
                random.random_range(0..8) * SECTOR_BYTES,
                random.random_range(1..16) * SECTOR_BYTES as u32,
            ),
        };

        let length = length.next_multiple_of(self.export.minimum_bytes);
        let offset = (start + shift).min(self.export.size_bytes - u64::from(length));
        (
            offset - offset % u64::from(self.export.minimum_bytes),
            length,
        )
    }

    fn hot_spot(&self, random: &mut impl Rng) -> Request {
        let command = match random.random_range(0..100) {
            0 => return FLUSH,
            1..4 if self.export.can_zero => Command::Trim,
            4..6 if self.export.can_zero => Command::WriteZeroes,
            6..52 => Command::Read,
            _ => Command::Write,
        };

        let span_bytes = self.range.end;
        let block = u64::from(self.export.preferred_bytes);
        let cold_percent = if command == Command::Read { 30 } else { 4 };
        let is_cold = self.profile == Profile::Spread || random.random_ratio(cold_percent, 100);
        let reach_blocks = if random.random_ratio(3, 4) { 3 } else { 48 };
        let mut offset = if is_cold {
            random.random_range(0..span_bytes / block) * block
        } else {
            (HOT_SPOT_BYTES + random.random_range(0..2 * reach_blocks) * block)
                .saturating_sub(reach_blocks * block)
        };
        let mut length = match random.random_range(0..500) {
            0 => random.random_range(1..=MAX_HOT_SPOT_REQUEST_BYTES / block) * block,
            1..100 => random.random_range(2..=4) * block,
            _ => block,
        };

        // Where the export allows it, two requests in five cover only parts of blocks.
        let unit = u64::from(self.export.minimum_bytes);
        if unit < block && random.random_ratio(2, 5) {
            offset += random.random_range(0..block / unit) * unit;
            length = random.random_range(1..=length / unit) * unit;
        }

        let length = length.min(span_bytes);
        Request {
            command,
            offset: offset.min(span_bytes - length),
            length: length as u32,
        }
    }

    fn uniform(&self, random: &mut impl Rng) -> Request {
        let unit = sector_or_page(random).max(self.export.minimum_bytes.into());
        let offset = random.random_range(self.range.clone()) / unit * unit;
        let max_units = [1, 1, 1, 1, 4, 4, 16, 64][random.random_range(0..8)];
        let end = self
            .range
            .end
            .min(offset + unit * random.random_range(1..=max_units));

        let command = match random.random_range(0..20) {
            0 => Command::WriteZeroes,
            1 => return FLUSH,
            2..10 => Command::Read,
            _ => Command::Write,
        };
        Request {
            command,
            offset,
            length: (end - offset) as u32,
        }
    }

    fn small_write(&self, random: &mut impl Rng) -> Request {
        let unit = sector_or_page(random);
        let length = unit * random.random_range(1..=4);
        let spare_units = (self.range.end - self.range.start - length) / unit;
        let offset = self.range.start + unit * random.random_range(0..=spare_units);

        let command = if random.random_ratio(1, 16) {
            Command::WriteZeroes
        } else {
            Command::Write
        };
        Request {
            command,
            offset,
            length: length as u32,
        }
    }
}

fn sector_or_page(random: &mut impl Rng) -> u64 {
    if random.random_ratio(1, 4) {
        SECTOR_BYTES
    } else {
        PAGE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn workload(pattern: Pattern) -> Workload {
        let export = Export {
            size_bytes: 1 << 30,
            minimum_bytes: 512,
            preferred_bytes: 4096,
            can_zero: true,
        };
        let profile = Profile::Benchmark {
            pattern,
            size_bytes: 0,
        };
        Workload::new(profile, export, 0..1 << 30)
    }

    #[test]
    fn a_providers_requests_have_a_mean_of_32_kib() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut requests = workload(Pattern::Provider);
        let requests = (0..100_000).map(|_| requests.next(&mut random));
        let ios = Vec::from_iter(requests.filter(|it| it.command != Command::Flush));

        let bytes: u64 = ios.iter().map(|it| u64::from(it.length)).sum();
        assert!((31 << 10..33 << 10).contains(&(bytes / ios.len() as u64)));
        let writes = ios.iter().filter(|it| it.command == Command::Write);
        assert!((59..=60).contains(&(100 * writes.count() / ios.len())));
    }

    #[test]
    fn an_unaligned_guest_writes_its_pages_across_blocks() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut requests = workload(Pattern::Unaligned);
        let is_aligned =
            |request: &Request| request.length >= 8192 && request.offset.is_multiple_of(PAGE_BYTES);
        assert_eq!(
            (0..1000)
                .map(|_| requests.next(&mut random))
                .filter(is_aligned)
                .count(),
            0
        );
    }
}
