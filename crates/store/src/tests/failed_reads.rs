//! Read errors that pass or last, at random moments, under a caller that acts as a member does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Unbounded;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{BlockId, Generation};
use stonework_protocol::storage::{Damage, PendingRequest, PendingRoom, Sequence, Storage};
use stonework_protocol::{Revealed, Run, Version};

use super::fake::FakeFiles;
use super::harsh::{for_each_seed, open};
use super::model::extent;
use super::{PIECE_BYTES, Rig, TINY, block, data, sized, trim};
use crate::Options;
use crate::io::PAGE_BYTES;

fn numbers() -> impl Iterator<Item = usize> {
    (24..40).chain(1024..1032)
}

fn number_of(block: BlockId) -> usize {
    block.extent.index as usize * 1024 + usize::from(block.index)
}

fn spilled_count(rig: &Rig) -> usize {
    rig.store.state.table.spilled_from(Unbounded).count()
}

/// N1245.
#[test]
fn a_start_strands_no_piece_that_its_record_holds_or_does_not_need() {
    for (committed, is_held) in [(data(1), true), (trim(1), false)] {
        let files = FakeFiles::new(0);
        let mut rig = Rig::open(&files);
        rig.write(1, &data(1));
        if is_held {
            rig.prepare(0, &committed);
        }
        rig.store.set_record(block(0), &committed);
        rig.close();

        // The record is lost until the next start, so the piece is taken for a pending one.
        let mut rig = Rig::open(&files);
        files.state().fails_all_reads = true;
        rig.prepare(0, &committed);
        files.state().fails_all_reads = false;
        rig.close();

        let mut rig = Rig::open(&files);
        let listed = rig.store.noncurrent_pieces().len();
        assert_eq!((spilled_count(&rig), listed), (1, 1));
        rig.store.remove_piece(block(0), &committed.version);
        assert_eq!(rig.store.record(block(0)).unwrap().held, is_held);
    }
}

/// N1246. A member quarantines a committed version by making its block unwritten.
#[test]
fn a_stranded_piece_outlives_a_lower_record_as_a_held_one_does() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.prepare(0, &data(2));
    rig.rest();
    files.state().fails_all_reads = true;
    rig.store.set_record(block(0), &data(2));
    rig.store.remove_piece(block(0), &data(2).version);
    rig.store.set_record(block(0), &Revealed::UNWRITTEN);
    files.state().fails_all_reads = false;
    rig.rest();
    assert_eq!(rig.store.noncurrent_pieces().len(), 1);

    rig.store.set_record(block(0), &data(2));
    assert!(rig.holds(0, &data(2)));
}

/// Commits version 2 of block 0 while its spilled piece cannot be read.
fn strand_a_piece(files: &FakeFiles) -> Rig {
    let mut rig = Rig::open(files);
    rig.write(1, &data(1));
    rig.prepare(0, &data(2));
    rig.rest();
    files.state().fails_all_reads = true;
    rig.store.set_record(block(0), &data(2));
    files.state().fails_all_reads = false;
    rig.rest();
    assert!(rig.store.state.has_stranded(extent(0).volume));
    rig
}

/// N1246, where the record has to be read from its slot, and the disk fails again just after that.
#[test]
fn a_stranded_piece_outlives_a_quarantine_after_a_start_and_a_power_cut_at_any_change() {
    for (changes, fails_reads) in (0..40).flat_map(|it| [(it, false), (it, true)]) {
        let files = FakeFiles::new(changes);
        strand_a_piece(&files).close();
        let mut rig = Rig::open(&files);
        assert_eq!(rig.store.record(block(0)).unwrap().committed, data(2));

        files.state().fails_all_reads = fails_reads;
        rig.store.remove_piece(block(0), &data(2).version);
        rig.store.set_record(block(0), &Revealed::UNWRITTEN);
        files.state().fails_all_reads = false;
        let mut rig = cut_power(rig, &files, changes);

        rig.store.set_record(block(0), &data(2));
        assert!(rig.holds(0, &data(2)), "{changes}, {fails_reads}");
        rig.rest();
        assert_eq!(spilled_count(&rig), 0);
    }
}

fn cut_power(mut rig: Rig, files: &FakeFiles, changes: u64) -> Rig {
    files.state().changes_left = changes;
    _ = (0..600).try_for_each(|_| rig.turn(100).map(drop));
    drop(rig);
    files.state().restore_power();
    files.state().changes_left = u64::MAX;
    Rig::open(files)
}

/// N1245. The copy that the member removes has the same key as the piece that must stay.
#[test]
fn the_removal_of_a_spare_copy_costs_no_held_piece_in_a_power_cut_at_any_change() {
    for (changes, is_quarantined) in (0..40).flat_map(|it| [(it, false), (it, true)]) {
        let files = FakeFiles::new(changes);
        let mut rig = Rig::open(&files);
        rig.write(0, &data(1));
        rig.close();
        let mut rig = Rig::open(&files);
        files.state().fails_all_reads = true;
        rig.prepare(0, &data(1));
        files.state().fails_all_reads = false;
        rig.close();

        let mut rig = Rig::open(&files);
        assert_eq!(rig.store.noncurrent_pieces().len(), 1);
        rig.store.remove_piece(block(0), &data(1).version);
        if is_quarantined {
            rig.store.set_record(block(0), &Revealed::UNWRITTEN);
        }
        let mut rig = cut_power(rig, &files, changes);

        if rig.store.record(block(0)).unwrap().committed == data(1) {
            rig.store.remove_piece(block(0), &data(1).version);
        } else {
            rig.store.set_record(block(0), &data(1));
        }
        rig.close();
        let mut rig = Rig::open(&files);
        assert!(rig.holds(0, &data(1)), "{changes}, {is_quarantined}");
        assert_eq!(spilled_count(&rig), 0);
    }
}

/// N1247. Only a rebuild or a write would remove those pieces.
#[test]
fn stranded_pieces_do_not_take_the_room_for_their_own_rebuild() {
    let files = FakeFiles::new(0);
    let options = Options {
        capacity_bytes: Some(8 << 20),
        ..Options::default()
    };
    let mut rig = Rig::try_open(&files, &options, TINY, 0).unwrap();
    for first in (0..).step_by(32) {
        if !rig.has_room_for(first, 32) {
            break;
        }
        rig.write_all(first..first + 32, &data(1));
    }
    rig.rest();

    let mut count = 0;
    while rig.has_room_for(count, 8) {
        (count..count + 8).for_each(|number| rig.prepare(number, &data(2)));
        rig.rest();
        count += 8;
    }
    files.state().fails_all_reads = true;
    for number in 0..count {
        (rig.store).overwrite_record(block(number), &data(2), &data(1).version);
    }
    files.state().fails_all_reads = false;
    rig.rest();
    assert!(count > 0 && rig.store.noncurrent_pieces().is_empty());
    assert_eq!(spilled_count(&rig), count);
    let volume = extent(0).volume;
    assert!(rig.store.state.is_overdrawn(volume, Generation(0)));

    for number in 0..count {
        assert!(rig.has_room_for(number, 1), "no room to rebuild {number}");
        rig.prepare(number, &data(2));
        rig.sync();
    }
    rig.rest();
    assert!((0..count).all(|number| rig.holds(number, &data(2))));
    assert_eq!(spilled_count(&rig), 0);
}

/// One piece stays stranded, so the allowance holds up no rebuild. The others bring pieces that are
/// twice as long as their slots, and pass the checks that a member makes.
#[test]
fn a_stranded_piece_does_not_let_its_volume_overfill_the_disk() {
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = 16 << 20;
    let mut rig = Rig::try_open(&files, &Options::default(), TINY, 0).unwrap();
    let mut count = 0;
    while rig.has_room_for(count, 32) {
        rig.write_all(count..count + 32, &data(1));
        count += 32;
    }
    rig.prepare(0, &data(2));
    rig.rest();
    files.state().fails_all_reads = true;
    (rig.store).overwrite_record(block(0), &data(2), &data(1).version);
    files.state().fails_all_reads = false;

    let (long, volume) = (sized(2, 2 * PIECE_BYTES), extent(0).volume);
    let mut rebuilt = Vec::new();
    for number in (32..count).step_by(32) {
        let run = Run {
            first: block(number),
            count: 1,
        };
        assert!(rig.admits(run));
        if rig.store.has_room_to_grow(run, 2 * PIECE_BYTES) {
            rig.write_all([number], &long);
            rebuilt.push(number);
        }
    }
    rig.rest();
    assert!(rig.store.state.has_stranded(volume) && rig.store.state.free_bytes() > 0);
    assert!((1..count / 64).contains(&rebuilt.len()));
    let request = PendingRequest {
        volume,
        generation: Generation(1),
        versions: 1,
        piece_bytes: PIECE_BYTES,
        is_under_way: true,
    };
    assert!(rig.store.room_for_pending(request) == PendingRoom::Overdrawn);

    rig.prepare(0, &data(2));
    rig.close();
    let mut rig = Rig::open(&files);
    assert!(rig.holds(0, &data(2)) && rebuilt.iter().all(|&number| rig.holds(number, &long)));
}

/// What a member knows of its store.
#[derive(Default)]
struct Member {
    /// The records that each block has had since the last start, with the changes that set them.
    records: BTreeMap<usize, Vec<(Sequence, Revealed)>>,
    pending: BTreeSet<(usize, Version)>,
    /// The pieces that must be read again once the errors have passed.
    owed: BTreeSet<(usize, Version)>,
}

fn revealed_of(version: Version) -> Revealed {
    Revealed {
        version,
        ..sized(version.rank.timestamp, 0)
    }
}

impl Member {
    fn committed(&self, number: usize) -> Revealed {
        let last = self.records.get(&number).and_then(|all| all.last());
        last.map_or(Revealed::UNWRITTEN, |(_, record)| *record)
    }

    fn note_record(&mut self, rig: &Rig, number: usize, record: Revealed) {
        let all = self.records.entry(number).or_default();
        all.push((rig.store.written(), record));
    }

    fn remove(&mut self, rig: &mut Rig, number: usize, version: Version) {
        self.pending.remove(&(number, version));
        self.owed.remove(&(number, version));
        rig.store.remove_piece(block(number), &version);
    }

    fn pending_of(&self, number: usize) -> Vec<Version> {
        let all = self.pending.iter().filter(|key| key.0 == number);
        all.map(|key| key.1).collect()
    }

    fn commit(&mut self, rig: &mut Rig, number: usize, new: Revealed, is_watched: bool) {
        let old = self.committed(number).version;
        if is_watched {
            rig.store.set_record(block(number), &new);
        } else {
            rig.store.overwrite_record(block(number), &new, &old);
        }
        self.note_record(rig, number, new);
        self.pending.remove(&(number, new.version));
        for lower in self.pending_of(number).into_iter().chain([old]) {
            if lower < new.version {
                self.remove(rig, number, lower);
            }
        }
    }

    fn step(&mut self, rig: &mut Rig, random: &mut ChaCha8Rng, timestamp: u64) {
        let new = [data, data, data, trim][random.random_range(0..4)](timestamp);
        let kind = random.random_range(0..100);
        let first = numbers().choose(random).unwrap();
        let count = random.random_range(1..6);
        for number in numbers().filter(|&number| number >= first).take(count) {
            let record = rig.store.record(block(number)).ok();
            self.poll_damage(rig, true);
            let committed = self.committed(number);
            assert!(record.is_none_or(|record| record.committed == committed));
            let is_written = committed != Revealed::UNWRITTEN;
            let other = self.pending_of(number).into_iter().choose(random);
            match (kind, other) {
                (0..25, _) if !rig.store.is_congested() => {
                    rig.prepare(number, &new);
                    self.pending.insert((number, new.version));
                    self.owed.insert((number, new.version));
                }
                (25..55, Some(other)) if other >= committed.version => {
                    self.commit(rig, number, revealed_of(other), random.random())
                }
                (55..58, _) => self.commit(rig, number, new, random.random()),
                (58..61, Some(other)) => self.remove(rig, number, other),
                (61..68, _) if is_written && record.is_none_or(|record| !record.held) => {
                    rig.prepare(number, &committed);
                    if record.is_none() {
                        self.pending.insert((number, committed.version));
                    }
                }
                (68..73, _) if is_written && record.is_some() => {
                    rig.store.set_record(block(number), &Revealed::UNWRITTEN);
                    self.note_record(rig, number, Revealed::UNWRITTEN);
                    let mut kept = rig.store.noncurrent_pieces().into_iter();
                    if kept.any(|it| (it.block, it.version) == (block(number), committed.version)) {
                        self.pending.insert((number, committed.version));
                    }
                }
                (73..75, _)
                    if record.is_some() && !self.pending.contains(&(number, committed.version)) =>
                {
                    rig.store.remove_piece(block(number), &committed.version)
                }
                (75..85, _) => _ = rig.has_piece(number, &other.unwrap_or(committed.version)),
                _ => {}
            }
        }

        let run = Run {
            first: block(first),
            count: count as u16,
        };
        match kind {
            85..95 => _ = rig.store.read_ahead(run, random.random(), 0),
            95..98 => _ = rig.store.scrub_now(),
            98 => self.discard(rig, first / 1024),
            _ => {}
        }
    }

    fn discard(&mut self, rig: &mut Rig, index: usize) {
        let numbers = || numbers().filter(|number| number / 1024 == index);
        for number in numbers() {
            for version in self.pending_of(number) {
                self.remove(rig, number, version);
            }
        }
        rig.store.remove_extent(extent(index as u32));
        numbers().for_each(|number| self.note_record(rig, number, Revealed::UNWRITTEN));
        self.owed.retain(|key| key.0 / 1024 != index);
    }

    fn poll_damage(&mut self, rig: &mut Rig, errors_pass: bool) {
        while let Some(damage) = rig.store.poll_damage() {
            match damage {
                Damage::Piece(block, version) => {
                    let key = (number_of(block), version);
                    let is_listed = |rig: &mut Rig| {
                        let mut all = rig.store.noncurrent_pieces().into_iter();
                        all.any(|it| (it.block, it.version) == (block, version))
                    };
                    if !is_listed(rig) {
                        self.pending.remove(&key);
                    }
                    if !errors_pass {
                        self.owed.remove(&key);
                    }
                }
                Damage::Records(extent, set) => {
                    for number in set.iter().map(|index| number_of(extent.block(index))) {
                        let last = self.records.get(&number).into_iter().flatten().rev();
                        for (_, record) in last.take(2) {
                            self.owed.remove(&(number, record.version));
                        }
                    }
                }
            }
        }
    }

    /// `durable` is the last change of the life before that must have survived.
    fn start(&mut self, rig: &mut Rig, durable: Sequence) {
        let before = std::mem::take(self);
        let mut owed = before.owed;
        for number in numbers() {
            let all = before.records.get(&number).map_or(&[][..], Vec::as_slice);
            let certain = all.partition_point(|(sequence, _)| *sequence <= durable);
            let mut possible = all[certain.saturating_sub(1)..].iter();
            let committed = match rig.store.record(block(number)) {
                Ok(record) => {
                    let is_possible = possible.any(|(_, one)| *one == record.committed);
                    assert!(is_possible || all.is_empty(), "a wrong record");
                    record.committed
                }
                Err(_) => {
                    owed.remove(&(
                        number,
                        all.last().map_or(Version::UNWRITTEN, |it| it.1.version),
                    ));
                    rig.store.set_record(block(number), &Revealed::UNWRITTEN);
                    Revealed::UNWRITTEN
                }
            };
            self.note_record(rig, number, committed);
        }
        for piece in rig.store.noncurrent_pieces() {
            let number = number_of(piece.block);
            if piece.version > self.committed(number).version {
                self.pending.insert((number, piece.version));
            } else {
                rig.store.remove_piece(piece.block, &piece.version);
            }
        }
        if durable == Sequence::MAX {
            self.owed = owed;
        }
        self.poll_damage(rig, true);
    }

    /// Waits for the retries on a disk that reads again, and checks what the store has kept.
    fn check(&mut self, rig: &mut Rig, errors_pass: bool) {
        rig.run_until(50, |store| !store.suspects_damage());
        let owed = self.owed.clone().into_iter();
        let missing = Vec::from_iter(owed.filter(|key| !rig.has_piece(key.0, &key.1)));
        self.poll_damage(rig, errors_pass);
        let is_excused = |key| !errors_pass || !self.owed.contains(key);
        assert!(
            missing.iter().all(is_excused),
            "of {missing:?}, one is gone"
        );

        let listed = rig.store.noncurrent_pieces().into_iter();
        let listed = BTreeSet::from_iter(listed.map(|it| (number_of(it.block), it.version)));
        assert_eq!(listed, self.pending);

        // Any other spilled piece must be one that the member is going to rebuild.
        for (key, spilled) in Vec::from_iter(rig.store.state.table.spilled_from(Unbounded)) {
            let is_wanted = rig.store.record(key.block).ok().is_none_or(|record| {
                record.committed.version == key.version && !record.held && spilled.span.length > 0
            });
            let is_listed = listed.contains(&(number_of(key.block), key.version));
            assert!(is_listed || is_wanted, "nobody will remove a piece");
        }
    }
}

fn cure(files: &FakeFiles) {
    let mut state = files.state();
    (state.fails_all_reads, state.unreadable) = (false, None);
    state.capacity_bytes = 1 << 40;
}

fn fail_reads(files: &FakeFiles, random: &mut ChaCha8Rng) {
    let mut state = files.state();
    let names = state.names().into_iter();
    let name = names.filter(|it| it.starts_with("cells")).choose(random);
    match name.filter(|_| random.random()) {
        Some(name) => {
            let pages = state.file(&name).len() / PAGE_BYTES;
            state.unreadable = Some((name, random.random_range(0..=pages)));
            state.reads_short = random.random();
        }
        None => state.fails_all_reads = true,
    }
}

/// An error that passes lasts for less than five seconds. Others can outlast all retries.
fn run(seed: u64, errors_pass: bool) {
    let files = FakeFiles::new(seed);
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut rig = open(&files, random).unwrap();
    let mut member = Member::default();
    member.start(&mut rig, 0);
    rig.sync();
    let mut timestamp = 0;

    for _ in 0..12 {
        let is_cut = random.random();
        if is_cut {
            files.state().changes_left = random.random_range(0..400);
        }
        'life: for _ in 0..random.random_range(1..8) {
            let has_errors = random.random_ratio(2, 3);
            if has_errors {
                fail_reads(&files, random);
            }
            if random.random_ratio(1, 4) {
                let used_bytes = files.state().used_bytes();
                files.state().capacity_bytes = used_bytes;
            }
            for _ in 0..random.random_range(1..40) {
                timestamp += 1;
                member.step(&mut rig, random, timestamp);
                let (turns, milliseconds) = match random.random_range(0..80) {
                    0 if !errors_pass => (2600, 250),
                    0..12 if !errors_pass || !has_errors => (60, 250),
                    _ => (random.random_range(0..4), 30),
                };
                if (0..turns).any(|_| rig.turn(milliseconds).is_err()) {
                    break 'life;
                }
                member.poll_damage(&mut rig, errors_pass);
            }
            cure(&files);
            if (0..12).any(|_| rig.turn(250).is_err()) {
                break;
            }
            if !is_cut {
                member.check(&mut rig, errors_pass);
            }
        }

        cure(&files);
        let durable = if is_cut {
            rig.store.durable()
        } else {
            rig.sync();
            member.poll_damage(&mut rig, errors_pass);
            Sequence::MAX
        };
        drop(rig);
        if random.random() {
            files.state().restore_power();
        }
        files.state().changes_left = u64::MAX;
        if random.random_ratio(1, 3) {
            fail_reads(&files, random);
        }
        rig = open(&files, random).unwrap_or_else(|_| {
            cure(&files);
            open(&files, random).unwrap()
        });
        member.start(&mut rig, durable);
        cure(&files);
        rig.sync();
        member.check(&mut rig, errors_pass);
    }

    (0..2).for_each(|index| member.discard(&mut rig, index));
    rig.rest();
    assert_eq!((spilled_count(&rig), rig.store.usage().data_bytes), (0, 0));
    assert!(!rig.store.suspects_damage());
}

#[test]
fn read_errors_that_pass_cost_no_spilled_piece_and_leave_none_behind() {
    for_each_seed(0..20, |seed| run(seed, true));
}

#[test]
fn read_errors_that_last_bring_no_wrong_answer_and_leave_no_piece_behind() {
    for_each_seed(0..20, |seed| run(seed, false));
}
