//! A random search of full stores: many volumes, whose writers take space in every way that a member
//! allows, at every code and block size.
//!
//! Each store has the sizes of the product and a small file system to itself, so that a sum which
//! nobody has made stops it. `SEEDS=1000..2000 cargo test -p stonework-store full::` runs other seeds.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{BlockId, ExtentId, Generation, VolumeId};
use stonework_protocol::storage::{PendingRequest, PendingRoom, Progress, Storage};
use stonework_protocol::{Revealed, Run};
use stonework_seal::Code;

use super::fake::FakeFiles;
use super::harsh::for_each_seed;
use super::{Rig, TIGHT, sized};
use crate::Options;
use crate::options::Tuning;

const EXTENT_BYTES: usize = 4 << 20;

/// What a writer does. A search draws a few of these, so that each gets its chance to go far.
#[derive(Clone, Copy)]
enum Deed {
    Write,
    Trim,
    AbandonWrite,
    AbandonTrim,
    /// Trims or writes unwritten blocks of an extent that nobody has used.
    AbandonScattered,
    /// The group commits a write without this member.
    WritePast,
    /// The member reconstructs a piece that has a list of hashes.
    LongPiece,
    /// Commits a version that was prepared long ago.
    CommitLate,
    Reopen,
}

const DEEDS: [Deed; 9] = [
    Deed::Write,
    Deed::Trim,
    Deed::AbandonWrite,
    Deed::AbandonTrim,
    Deed::AbandonScattered,
    Deed::WritePast,
    Deed::LongPiece,
    Deed::CommitLate,
    Deed::Reopen,
];

struct Volume {
    generation: u32,
    block_bytes: usize,
    code: Code,
}

/// A member's rules for its disk, on top of a store.
struct Search {
    rig: Rig,
    random: ChaCha8Rng,
    volumes: Vec<Volume>,
    timestamp: u64,
    /// Whether the writers say of every write that other members hold it already.
    claims_under_way: bool,
    /// Whether they also borrow, with as many tags as they like.
    borrows: bool,
    is_loan: bool,
    pending: BTreeMap<BlockId, Vec<Revealed>>,
    prepared: Vec<(Run, Revealed)>,
}

fn open(files: &FakeFiles, tuning: Tuning, seed: u64) -> Rig {
    Rig::try_open(files, &Options::default(), tuning, seed).unwrap()
}

fn run_of(volume: usize, index: u32, first: usize, count: usize) -> Run {
    let volume = VolumeId(volume as u64);
    Run {
        first: ExtentId { volume, index }.block(first as u16),
        count: count as u16,
    }
}

fn piece_bytes(version: &Revealed) -> usize {
    let [low, high, ..] = version.version.digest.0;
    u16::from_le_bytes([low, high]).into()
}

impl Search {
    fn version(&mut self, volume: usize, piece_bytes: usize) -> Revealed {
        self.timestamp += 1;
        let mut new = sized(self.timestamp, piece_bytes);
        new.version.rank.generation = Generation(self.volumes[volume].generation);
        new
    }

    fn data(&mut self, volume: usize) -> Revealed {
        let Volume {
            code, block_bytes, ..
        } = self.volumes[volume];
        self.version(volume, code.piece_len(block_bytes))
    }

    /// See `admit_prepare`.
    fn admits(&mut self, run: Run, new: &Revealed) -> bool {
        self.rig.run_until(10, |store| !store.is_congested());
        let store = &mut self.rig.store;
        let bytes = piece_bytes(new);
        let has_room = if bytes == 0 {
            store.has_room_for_records(run)
        } else {
            let is_overwrite = run
                .blocks()
                .all(|block| !store.record(block).unwrap().committed.version.is_empty());
            (store.has_room_for(run) || is_overwrite && store.has_room_for_repairs())
                && store.has_room_to_grow(run, bytes)
        };

        let versions = usize::from(run.count);
        let request = PendingRequest {
            volume: run.extent().volume,
            generation: new.version.rank.generation,
            versions,
            piece_bytes: versions * bytes,
            is_under_way: self.claims_under_way,
        };
        let progress = Progress {
            tags: 4,
            needed_tags: 5,
        };
        let is_enough = store.room_for_pending(request) == PendingRoom::Enough;
        self.is_loan = !is_enough && self.borrows && store.can_lend(request, progress);
        has_room && (is_enough || self.is_loan)
    }

    fn put(&mut self, block: BlockId, new: &Revealed) {
        let piece = vec![3; piece_bytes(new)];
        self.rig.store.put_piece(block, &new.version, piece.into());
    }

    fn prepare(&mut self, run: Run, new: &Revealed) -> bool {
        let is_admitted = self.admits(run, new);
        for block in run.blocks().filter(|_| is_admitted) {
            self.put(block, new);
            if self.is_loan {
                self.rig.store.lend(block, &new.version);
            }
            self.pending.entry(block).or_default().push(*new);
        }
        is_admitted
    }

    /// See `commit_run`.
    fn commit(&mut self, run: Run, new: &Revealed) {
        for first in run.blocks() {
            let store = &mut self.rig.store;
            let old = store.record(first).unwrap().committed.version;
            let pending = self.pending.entry(first).or_default();
            let has_room =
                store.has_room_for_records(Run { first, count: 1 }) || pending.contains(new);
            if old < new.version && has_room {
                store.overwrite_record(first, new, &old);
                for lower in pending.extract_if(.., |other| other.version <= new.version) {
                    store.remove_piece(first, &lower.version);
                }
            }
        }

        // A client's next request may come before the sync, but not all of its requests do.
        if self.random.random_ratio(1, 4) {
            self.rig
                .run_until(1, |store| store.durable() == store.written());
        }
    }

    fn write(&mut self, run: Run, new: &Revealed) -> bool {
        let is_prepared = self.prepare(run, new);
        if is_prepared {
            self.commit(run, new);
        }
        is_prepared
    }

    /// A run in the volume's first extents, of no more than `max_bytes`.
    fn any_run(&mut self, volume: usize, max_bytes: usize) -> Run {
        let block_bytes = self.volumes[volume].block_bytes;
        let (blocks, longest) = (EXTENT_BYTES / block_bytes, max_bytes / block_bytes);
        let count = [1, 1, 4, 17, 1024, 1024][self.random.random_range(0..6)].min(longest);
        let first = self.random.random_range(0..=blocks - count);
        let first = [0, first, first / 32 * 32][self.random.random_range(0..3)];
        let index = [0, 0, 1, 2][self.random.random_range(0..4)];
        run_of(volume, index, first, count)
    }

    fn act(&mut self, deed: Deed, volume: usize) {
        let (data, trim) = (self.data(volume), self.version(volume, 0));
        let short = self.any_run(volume, Run::MAX_BYTES);
        let long = self.any_run(volume, EXTENT_BYTES);
        let mut scattered = short;
        scattered.first.extent.index = self.random.random_range(1 << 20..1 << 21);

        let abandoned = match deed {
            Deed::Write => {
                self.write(short, &data);
                return;
            }
            Deed::Trim => {
                let run = [long, scattered][self.random.random_range(0..2)];
                self.write(run, &trim);
                return;
            }
            Deed::WritePast => return self.commit(short, &data),
            Deed::LongPiece => return self.reconstruct_long_piece(volume, short.first),
            Deed::CommitLate if self.prepared.is_empty() => return,
            Deed::CommitLate => {
                let index = self.random.random_range(0..self.prepared.len());
                let (run, old) = self.prepared.swap_remove(index);
                return self.commit(run, &old);
            }
            Deed::Reopen => return self.volumes[volume].generation += 1,
            Deed::AbandonWrite => (short, data),
            Deed::AbandonTrim => (long, trim),
            Deed::AbandonScattered => (scattered, [data, trim][self.random.random_range(0..2)]),
        };
        if self.prepare(abandoned.0, &abandoned.1) {
            self.prepared.push(abandoned);
        }
    }

    /// See `has_room_to_reconstruct` and `decode_and_store`.
    fn reconstruct_long_piece(&mut self, volume: usize, first: BlockId) {
        let Volume {
            code, block_bytes, ..
        } = self.volumes[volume];
        let new = self.version(volume, code.piece_len(block_bytes) + code.hash_list_len());
        let run = Run { first, count: 1 };
        self.commit(run, &new);

        self.rig.run_until(10, |store| !store.is_far_behind());
        let store = &mut self.rig.store;
        if store.record(first).unwrap().committed == new
            && store.has_room_for(run)
            && !store.is_overdrawn(first.extent.volume, Generation(0))
            && store.has_room_to_grow(run, piece_bytes(&new))
        {
            self.put(first, &new);
        }
    }

    /// Gives each volume a little data, and then lets the last one fill the disk.
    fn fill(&mut self) {
        let longest = |volume: &Volume| Run::MAX_BYTES / volume.block_bytes;
        for volume in 0..self.volumes.len() {
            let new = self.data(volume);
            self.write(run_of(volume, 0, 0, longest(&self.volumes[volume])), &new);

            let blocks = EXTENT_BYTES / self.volumes[volume].block_bytes;
            for first in (0..blocks).step_by(32) {
                self.write(run_of(volume, 1, first, 1), &new);
            }
        }

        let filler = self.volumes.len() - 1;
        let (new, count) = (self.data(filler), longest(&self.volumes[filler]));
        let mut runs =
            (12..).map(|number| run_of(filler, number / 4, number as usize % 4 * count, count));
        for _ in 0..2 {
            while self.write(runs.next().unwrap(), &new) {}
            self.rig.rest();
        }
    }

    fn assert_has_settled(&mut self) {
        self.rig.rest();
        let store = &self.rig.store;
        assert!(
            store.is_asleep() && !store.is_congested(),
            "the store is stuck"
        );
        assert!(store.usage().used_bytes <= store.usage().capacity_bytes);
    }
}

fn search(seed: u64, tuning: Tuning) {
    search_with(seed, tuning, false);
}

fn search_with(seed: u64, tuning: Tuning, borrows: bool) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let files = FakeFiles::new(seed);
    files.state().capacity_bytes = [32, 48, 128][random.random_range(0..3)] << 20;

    // The first volume is a bystander's. The seeds go through the codes and the block sizes in turn.
    let count = [2, 4, 12, 48][random.random_range(0..4)];
    let volumes = (0..count).map(|_| Volume {
        generation: 1,
        block_bytes: 4096 << (seed / 4 % 5),
        code: Code::ALL[seed as usize % 4],
    });
    let deeds: Vec<_> = (0..random.random_range(1..6))
        .map(|_| DEEDS[random.random_range(0..DEEDS.len())])
        .collect();
    let mut search = Search {
        rig: open(&files, tuning, seed),
        random,
        volumes: volumes.collect(),
        timestamp: 0,
        claims_under_way: false,
        borrows: false,
        is_loan: false,
        pending: BTreeMap::new(),
        prepared: Vec::new(),
    };
    search.fill();
    search.claims_under_way = search.random.random();
    search.borrows = borrows;

    for _ in 0..1500 {
        let deed = deeds[search.random.random_range(0..deeds.len())];
        let volume = search.random.random_range(1..count);
        search.act(deed, volume);

        match search.random.random_range(0..300) {
            0 => {
                search
                    .rig
                    .run_until(1, |store| store.durable() == store.written());
                drop(search.rig);
                files.state().restore_power();
                search.rig = open(&files, tuning, search.random.random());
            }
            1..4 => (0..600).for_each(|_| search.rig.turn(10).unwrap()),
            4..150 => search.rig.turn(1).unwrap(),
            _ => {}
        }
    }
    search.assert_has_settled();

    search.claims_under_way = false;
    search.borrows = false;

    // If the bystander has to wait, those who are in its way are reported, and are collected.
    let own = run_of(0, 0, 0, Run::MAX_BYTES / search.volumes[0].block_bytes);
    let new = search.data(0);
    if !search.write(own, &new) {
        let store = &mut search.rig.store;
        let crowding: Vec<_> = (search.pending.iter())
            .filter(|(block, _)| {
                let Volume { generation, .. } = search.volumes[block.extent.volume.0 as usize];
                store.is_crowded_by(block.extent.volume, Generation(generation))
            })
            .collect();
        for (block, versions) in crowding {
            for abandoned in versions {
                store.remove_piece(*block, &abandoned.version);
            }
        }
        search.assert_has_settled();
        assert!(search.write(own, &new), "the bystander cannot overwrite");
    }
    search.assert_has_settled();
}

#[test]
fn no_writers_stop_a_full_store() {
    for_each_seed(0..20, |seed| search(seed, Tuning::USUAL));
}

#[test]
fn no_writers_stop_a_full_store_with_loans() {
    for_each_seed(0..20, |seed| search_with(seed, Tuning::USUAL, true));
}

#[test]
fn no_writers_stop_a_full_store_without_spare_room() {
    for_each_seed(0..20, |seed| search(seed, TIGHT));
}

/// These seeds stop a store that has no bound for all volumes, or no margin for its overdraft.
#[test]
fn no_writers_stop_a_full_store_with_the_seeds_that_go_furthest() {
    [44, 57, 80, 499, 1556]
        .into_iter()
        .for_each(|seed| search(seed, TIGHT));
}
