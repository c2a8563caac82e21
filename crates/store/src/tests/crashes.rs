//! Random work, given both to the store and to [`Memory`], with crashes in between any two steps.

use futures::FutureExt;
use rand::Rng;
use stonework_map::Rows;
use stonework_storage::{Memory, Pending};

use super::*;

const SEGMENTS: u64 = 12;
const KEYS: u64 = 60;

struct Trial {
    rig: Rig,
    random: ChaCha8Rng,
    /// It has every batch, and counts none of this run's as durable.
    rows: Memory,
    /// It counts every part as held at once.
    parts: Memory,
    /// The batches that a sync has confirmed, and the syncs that may confirm more.
    confirmed: u64,
    syncs: Vec<(u64, Pending<()>)>,
    applied: u64,
    writes: Vec<Pending<Result<(), Full>>>,
    /// Each is true if a read has given what the model had when the read began.
    reads: Vec<Pending<bool>>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let options = Options {
            capacity_bytes: Some(20 << 20),
            cache_bytes: [0, 20_000, 1 << 20][seed as usize % 3],
            scrub_interval: Duration::from_secs(20),
            ..Options::default()
        };
        Self {
            rig: Rig::open(FakeDisk::new(seed), options).unwrap(),
            random: ChaCha8Rng::seed_from_u64(seed),
            rows: Memory::default(),
            parts: Memory::default(),
            confirmed: 0,
            syncs: Vec::new(),
            applied: 0,
            writes: Vec::new(),
            reads: Vec::new(),
        }
    }

    fn step(&mut self) {
        let number = self.random.random_range(0..KEYS);
        let id = segment(number % SEGMENTS);
        let piece = self.rig.piece(id);
        let held = piece.map(|piece| piece.held).unwrap_or_default();
        let some_parts = Parts(self.random.random::<u64>() >> self.random.random_range(54..64));
        match self.random.random_range(0..100) {
            0..20 => self.apply(),
            20..25 => self.syncs.push((self.applied, self.rig.sync())),
            25..28 => {
                let parts = some_parts
                    .without(held)
                    .without(piece.map(|piece| piece.arriving).unwrap_or_default());
                if !parts.is_empty() {
                    self.writes.push(self.rig.write_parts(
                        id,
                        DESCRIPTOR,
                        COLUMN,
                        images(id, parts),
                    ));
                    drop(
                        self.parts
                            .write_parts(id, DESCRIPTOR, COLUMN, images(id, parts)),
                    );
                    self.parts.finish();
                }
            }
            28..31 => {
                self.rig.free_parts(id, some_parts);
                self.parts.free_parts(id, Parts(some_parts.0 & held.0));
            }
            31..36 => {
                let expected = self.rows.read_row(key(number)).now_or_never().unwrap();
                self.reads.push(
                    self.rig
                        .read_row(key(number))
                        .map(move |value| value == expected)
                        .boxed_local(),
                );
            }
            36..41 => {
                let part = self.random.random_range(0..6);
                let rows = Rows(
                    self.random.random::<u16>() >> self.random.random_range(0..16)
                        << self.random.random_range(0..12),
                );
                let rows = self.random.random_bool(0.8).then_some(rows);
                let expected = self.parts.read_part(id, part, rows).now_or_never().unwrap();
                let expected = if held.contains(part) {
                    expected
                } else {
                    Err(Unreadable::Absent)
                };
                self.reads.push(
                    self.rig
                        .read_part(id, part, rows)
                        .map(move |image| image == expected)
                        .boxed_local(),
                );
            }
            41 => self.rig.tick(Duration::from_secs(3)),
            42..55 => self.rig.flush(),
            55..70 => self.poll(),
            _ => _ = self.rig.disk.step(),
        }
    }

    fn apply(&mut self) {
        let random = &mut self.random;
        let steps = random.random_range(0..4);
        let change = |_| {
            // The lowest keys are seldom touched, so that the cleaner must move them.
            let lowest = if random.random_bool(0.05) {
                0
            } else {
                KEYS / 2
            };
            let number = random.random_range(lowest..KEYS);
            if random.random_bool(0.2) {
                return Change::Remove(key(number)..=key(number + random.random_range(0..4)));
            }
            let longest = [0, 100, 4000, 4000, 12_000, 100_000][random.random_range(0..6)];
            put(
                number,
                noise(random.random(), random.random_range(0..=longest)),
            )
        };
        let batch: Vec<_> = (0..steps).map(change).collect();
        self.rows.apply(batch.clone());
        self.rig.apply(batch);
        self.applied += 1;
    }

    fn poll(&mut self) {
        self.rig.poll().unwrap();
        self.syncs.retain_mut(|(batches, sync)| {
            sync.now_or_never()
                .inspect(|()| self.confirmed = self.confirmed.max(*batches))
                .is_none()
        });
        self.writes.retain_mut(|write| {
            write
                .now_or_never()
                .inspect(|result| assert_eq!(*result, Ok(())))
                .is_none()
        });
        self.reads.retain_mut(|read| {
            read.now_or_never()
                .inspect(|is_right| assert!(is_right))
                .is_none()
        });
        assert!((self.confirmed..=self.applied).contains(&self.rig.position()));
        assert_eq!(self.rig.damage(), []);

        assert_eq!(
            self.rig.keys(all_keys(), 50),
            self.rows.keys(all_keys(), 50)
        );
        let listed = |storage: &dyn Storage| {
            let pieces = storage.pieces(segment(3), 5).into_iter();
            let parts: Vec<_> = pieces
                .map(|(id, piece)| (id, piece.held.union(piece.arriving)))
                .collect();
            (parts, storage.stored_parts(VolumeId(1), Default::default()))
        };
        assert_eq!(listed(&self.rig.store), listed(&self.parts));
    }

    fn finish(&mut self) {
        while !(self.syncs.is_empty() && self.writes.is_empty() && self.reads.is_empty()) {
            self.rig.flush();
            self.rig.disk.step();
            self.poll();
        }
    }

    fn crash(mut self) -> Self {
        let durable = self.rig.position();
        let pieces = self.rig.pieces(SegmentId::default(), usize::MAX);
        self.rig = self.rig.crash(self.random.random_bool(0.7));
        (self.syncs, self.writes, self.reads) = Default::default();
        assert!(!self.rig.has_lost_rows());

        let position = self.rig.position();
        assert!((durable..=self.applied).contains(&position));
        self.rows = self
            .rows
            .after_crash((position - self.rows.position()) as usize);
        (self.applied, self.confirmed) = (position, position);
        for (id, piece) in pieces
            .into_iter()
            .filter(|(_, piece)| !piece.held.is_empty())
        {
            assert!(
                piece
                    .held
                    .without(self.rig.piece(id).unwrap().held)
                    .is_empty()
            );
        }

        self.parts = Memory::default();
        for (id, piece) in self.rig.pieces(SegmentId::default(), usize::MAX) {
            drop(
                self.parts
                    .write_parts(id, DESCRIPTOR, COLUMN, images(id, piece.held)),
            );
        }
        self.parts.finish();

        // Reading everything lets the store do some work, which must not always come first.
        if self.random.random_bool(0.5) {
            self.check_everything();
        }
        self
    }

    fn check_everything(&self) {
        self.rig.check_parts();
        assert_eq!(
            self.rig.keys(all_keys(), usize::MAX),
            self.rows.keys(all_keys(), usize::MAX)
        );
        for (number, value) in self.rig.rows() {
            assert!(value == self.rows.read_row(key(number)).now_or_never().unwrap());
        }
    }
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("STONEWORK_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

#[test]
fn the_store_answers_as_the_model_does_through_many_crashes() {
    for seed in seeds(30) {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        for _ in 0..25 {
            let longest = [10, 100, 1000][trial.random.random_range(0..3)];
            (0..trial.random.random_range(0..longest)).for_each(|_| trial.step());
            if trial.random.random_bool(0.2) {
                trial.finish();
            }
            trial = trial.crash();
        }
        trial.check_everything();
    }
}

#[test]
fn a_crash_after_any_step_loses_nothing_that_was_confirmed() {
    for steps in 0..900 {
        let mut trial = Trial::new(1);
        (0..steps).for_each(|_| trial.step());
        trial.crash().check_everything();
    }
}

#[test]
fn a_whole_frame_behind_a_torn_one_never_comes_back() {
    let rig = Rig::new();
    rig.settle();
    for number in [1, 2, 3] {
        rig.apply(vec![put(number, noise(number, 100))]);
        rig.flush();
    }
    while rig.disk.step() {}
    rig.disk
        .state()
        .file(JOURNAL)
        .pages
        .retain(|_, page| !page.windows(100).any(|bytes| *bytes == noise(1, 100)));

    let rig = rig.crash(true);
    assert!(rig.rows().is_empty() && !rig.has_lost_rows());
    rig.settle();
    let rig = rig.crash(true);
    assert!(rig.rows().is_empty() && !rig.has_lost_rows());
}

#[test]
fn nothing_is_confirmed_after_a_failed_write() {
    let rig = Rig::new();
    rig.settle();
    rig.disk.state().fails_writes = true;
    rig.apply(vec![put(1, noise(1, 100))]);
    assert!(rig.block_on(rig.sync()).is_err());

    rig.disk.state().fails_writes = false;
    rig.apply(vec![put(2, noise(2, 100))]);
    let mut sync = rig.sync();
    rig.flush();
    assert!(!rig.disk.step());
    assert!(rig.poll().is_err() && (&mut sync).now_or_never().is_none());
}
