//! Loans on a full disk whose room for pending versions is gone (N684).

use stonework_map::Generation;
use stonework_protocol::Run;
use stonework_protocol::storage::{PendingRequest, PendingRoom, Progress, Storage};
use stonework_seal::Code;

use super::fake::FakeFiles;
use super::{Rig, block, data, sized};
use crate::Options;
use crate::options::Tuning;

const VOLUMES: u64 = 12;

/// A member's disk, on which each volume overwrites its first MiB and commits nothing.
struct Member {
    files: FakeFiles,
    options: Options,
    rig: Rig,
    code: Code,
    generation: Generation,
    timestamp: u64,
    /// Whether the writes are trims.
    trims: bool,
}

fn open(files: &FakeFiles, options: &Options) -> Rig {
    Rig::try_open(files, options, Tuning::USUAL, 0).unwrap()
}

impl Member {
    fn full(code: Code, capacity_bytes: u64) -> Self {
        let files = FakeFiles::new(0);
        files.state().capacity_bytes = capacity_bytes;
        Self::fill(code, files, Options::default())
    }

    fn fill(code: Code, files: FakeFiles, options: Options) -> Self {
        let mut member = Self {
            rig: open(&files, &options),
            files,
            options,
            code,
            generation: Generation(1),
            timestamp: 1,
            trims: false,
        };
        let (rig, piece_bytes) = (&mut member.rig, code.piece_len(4096));
        let old = sized(1, piece_bytes);
        for volume in 1..=VOLUMES {
            for block in run_of(volume).blocks() {
                (rig.store).put_piece(block, &old.version, vec![3; piece_bytes].into());
                rig.store.set_record(block, &old);
            }
            rig.sync();
        }
        let mut first = 0;
        for _ in 0..2 {
            while rig.has_room_for(first, 32) {
                rig.write_all(first..first + 32, &data(1));
                first += 32;
            }
            rig.rest();
        }
        member
    }

    /// Whether the member takes a Prepare that shows so many tags: see `admit_prepare`.
    fn prepare(&mut self, volume: u64, tags: usize) -> bool {
        let store = &mut self.rig.store;
        let piece_bytes = usize::from(!self.trims) * self.code.piece_len(4096);
        let request = PendingRequest {
            volume: run_of(volume).extent().volume,
            generation: self.generation,
            versions: 256,
            piece_bytes: 256 * piece_bytes,
            is_under_way: tags > 0,
        };
        let needed_tags = self.code.durability_quorum();
        let is_loan = store.room_for_pending(request) != PendingRoom::Enough;
        if is_loan && !store.can_lend(request, Progress { tags, needed_tags }) {
            return false;
        }

        self.timestamp += 1;
        let mut version = sized(self.timestamp, piece_bytes).version;
        version.rank.generation = self.generation;
        for block in run_of(volume).blocks() {
            store.put_piece(block, &version, vec![3; piece_bytes].into());
            if is_loan {
                store.lend(block, &version);
            }
        }
        (0..800).for_each(|_| self.rig.turn(10).unwrap());
        true
    }

    /// Has writes with so many tags take all that they can, and returns their number.
    fn crowd(&mut self, tags: usize) -> usize {
        let mut count = 0;
        loop {
            let more = (1..=VOLUMES).filter(|&it| self.prepare(it, tags)).count();
            if more == 0 {
                return count;
            }
            count += more;
        }
    }

    fn assert_that_each_tag_finds_room(&mut self) {
        for tags in 1..self.code.durability_quorum() {
            assert!(
                self.crowd(tags) > 0,
                "{}: a write with {tags} tags waits for those with fewer",
                self.code
            );
        }
    }

    fn assert_has_settled(&mut self) {
        self.rig.rest();
        let store = &self.rig.store;
        assert!(store.is_asleep() && !store.is_congested());
        assert!(store.usage().used_bytes <= store.usage().capacity_bytes);
    }
}

fn run_of(volume: u64) -> Run {
    let mut first = block(0);
    first.extent.volume.0 += volume;
    Run { first, count: 256 }
}

#[test]
fn a_write_with_more_tags_than_those_that_have_taken_the_room_is_never_refused() {
    for (code, mib) in Code::ALL.into_iter().zip([32, 72, 80, 128]) {
        let mut member = Member::full(code, mib << 20);
        member.crowd(0);
        member.assert_that_each_tag_finds_room();
        member.assert_has_settled();
    }
}

/// The gateway dies while its writes have borrowed all that they could.
#[test]
fn nor_is_a_new_holders_write_beside_the_loans_of_its_predecessor() {
    let mut member = Member::full(Code::default(), 128 << 20);
    member.crowd(4);
    member.generation = Generation(2);
    member.crowd(0);
    member.assert_that_each_tag_finds_room();
    member.assert_has_settled();
}

#[test]
fn no_number_of_generations_and_restarts_lets_a_liar_borrow_more_than_the_disk_has() {
    let mut member = Member::full(Code::default(), 48 << 20);
    for generation in 1..12 {
        member.generation = Generation(generation);
        member.crowd(99);
        member.assert_has_settled();
        if generation % 2 == 0 {
            drop(member.rig);
            member.rig = open(&member.files, &member.options);
        }
    }
    assert_eq!(member.crowd(99), 0);
}

/// A liar borrows for overwrites and trims in turn, through generations and restarts, beside a file
/// system with much more room. Returns the most that the files can come to.
fn peak_bytes_of_a_liar(capacity_bytes: u64, with_trims: bool) -> u64 {
    let options = Options {
        capacity_bytes: Some(capacity_bytes),
        ..Options::default()
    };
    let mut member = Member::fill(Code::default(), FakeFiles::new(0), options);
    for generation in 1..12 {
        member.generation = Generation(generation);
        member.trims = with_trims && generation % 3 != 1;
        member.crowd(99);
        if generation % 2 == 0 {
            drop(member.rig);
            member.rig = open(&member.files, &member.options);
        }
    }
    let (files, store) = (member.files.state(), &member.rig.store);
    files.used_bytes() - files.used_bytes_of("catalog")
        + store.catalog.max_file_bytes(&store.state.table)
}

#[test]
fn loans_lie_within_a_configured_capacity() {
    for (mebibytes, with_trims) in [(32, false), (96, false), (384, true)] {
        let peak_bytes = peak_bytes_of_a_liar(mebibytes << 20, with_trims);
        assert!(peak_bytes <= mebibytes << 20, "{mebibytes}: {peak_bytes}");
    }
}

/// N353: on a smaller disk the trims and the loans have the same room.
#[test]
fn with_loans_trims_pass_a_small_capacity_by_less_than_17_mib() {
    for mebibytes in [32, 96, 360] {
        let peak_bytes = peak_bytes_of_a_liar(mebibytes << 20, true);
        assert!(
            peak_bytes < (mebibytes + 17) << 20,
            "{mebibytes}: {peak_bytes}"
        );
    }
}

/// Beside its own file system, the store must still be able to start and to delete.
#[test]
fn a_store_whose_loans_a_liar_has_taken_for_trims_too_deletes_its_volumes() {
    for mebibytes in [32, 128] {
        let mut member = Member::full(Code::default(), mebibytes << 20);
        for generation in 1..9 {
            member.generation = Generation(generation);
            member.trims = generation % 3 != 1;
            member.crowd(99);
            member.assert_has_settled();
            if generation % 2 == 1 {
                drop(member.rig);
                member.rig = open(&member.files, &member.options);
            }
        }

        let store = &mut member.rig.store;
        for piece in store.noncurrent_pieces() {
            store.remove_piece(piece.block, &piece.version);
        }
        (1..=VOLUMES).for_each(|volume| store.remove_extent(run_of(volume).extent()));
        member.assert_has_settled();
        assert!(member.rig.store.has_room_for(run_of(1)));
    }
}

#[test]
fn what_one_volume_borrows_is_not_taken_from_the_others() {
    let mut member = Member::full(Code::default(), 96 << 20);
    while member.prepare(1, 0) {}
    let free_bytes = member.rig.store.state.free_bytes();
    assert!(member.prepare(1, 4));
    while member.prepare(1, 4) {}
    assert!(member.rig.store.state.free_bytes() + (64 << 10) > free_bytes);
}

#[test]
fn a_loan_ends_with_its_version() {
    let mut member = Member::full(Code::default(), 32 << 20);
    member.crowd(4);
    let store = &mut member.rig.store;
    assert!(store.state.loans.total_bytes() > 0);
    for (number, piece) in store.noncurrent_pieces().into_iter().enumerate() {
        let mut committed = data(1);
        committed.version = piece.version;
        match number % 2 {
            _ if piece.block.extent.volume.0 % 2 == 0 => store.remove_extent(piece.block.extent),
            0 => store.overwrite_record(piece.block, &committed, &data(1).version),
            _ => store.remove_piece(piece.block, &piece.version),
        }
    }
    assert_eq!(store.state.loans.total_bytes(), 0);
    assert_eq!(store.state.credited_bytes(), 0);
}
