//! Bytes that change, reads that fail, and writes that are lost or land elsewhere.

use rand::Rng;
use stonework_map::{Rows, SLOT_BYTES};

use super::*;
use crate::fake::Page;
use crate::io::PAGE_BYTES;
use crate::journal::Header;

const SLOT_PAGES: u64 = SLOT_BYTES / PAGE_BYTES as u64;

fn flip(disk: &FakeDisk, file: &str, page: u64) {
    Arc::make_mut(disk.state().file(file).pages.get_mut(&page).unwrap())[777] ^= 4;
}

/// The page of a file that has these bytes.
fn page_with(disk: &FakeDisk, file: &str, bytes: &[u8]) -> u64 {
    let mut state = disk.state();
    let has_them = |page: &Page| page.windows(bytes.len()).any(|window| window == bytes);
    *state
        .file(file)
        .pages
        .iter()
        .find(|(_, page)| has_them(page))
        .unwrap()
        .0
}

/// Rows 0 to 19, each in a frame of its own.
fn rig_with_rows() -> Rig {
    let rig = Rig::new();
    (0..20).for_each(|number| rig.commit(vec![put(number, noise(number, 1000))]));
    rig
}

#[test]
fn a_rotten_page_of_the_journal_costs_only_its_own_rows_and_is_reported_until_a_batch_follows() {
    for rotten in 0..20 {
        let rig = rig_with_rows();
        rig.close().unwrap();
        flip(
            &rig.disk,
            JOURNAL,
            page_with(&rig.disk, JOURNAL, &noise(rotten, 1000)),
        );

        let rig = rig.crash(true);
        assert!(rig.has_lost_rows());
        let others = (0..20).filter(|&number| number != rotten);
        let others: BTreeMap<_, _> = others
            .map(|number| (number, Ok(noise(number, 1000))))
            .collect();
        assert!(rig.rows() == others);

        rig.settle();
        let rig = rig.restart();
        assert!(rig.has_lost_rows());
        rig.commit(vec![]);
        let rig = rig.restart();
        assert!(!rig.has_lost_rows() && rig.rows() == others);
    }
}

#[test]
fn rot_in_garbage_loses_no_row_but_rot_that_revives_garbage_does() {
    for (rotten, is_loss) in [(5, false), (105, true)] {
        let rig = rig_with_rows();
        rig.commit(vec![put(5, noise(105, 1000))]);
        rig.commit(vec![put(20, noise(20, 1000))]);
        let rows = rig.rows();
        rig.close().unwrap();
        let page = page_with(&rig.disk, JOURNAL, &noise(rotten, 1000));
        flip(&rig.disk, JOURNAL, page);

        let rig = rig.crash(true);
        assert_eq!(
            (rig.has_lost_rows(), rig.rows() != rows),
            (is_loss, is_loss)
        );
        rig.settle();
        assert_eq!(rig.restart().has_lost_rows(), is_loss);
    }
}

#[test]
fn rot_in_the_last_frame_is_told_from_a_torn_write_after_one_tick() {
    let rig = rig_with_rows();
    rig.pass(1);
    flip(
        &rig.disk,
        JOURNAL,
        page_with(&rig.disk, JOURNAL, &noise(19, 1000)),
    );
    assert!(rig.crash(true).has_lost_rows());
}

#[test]
fn rot_within_a_value_damages_that_row_and_loses_none() {
    let rig = rig_with_rows();
    let value = noise(50, 100_000);
    rig.commit(vec![put(50, value.clone()), put(51, noise(51, 10))]);
    rig.close().unwrap();
    flip(
        &rig.disk,
        JOURNAL,
        page_with(&rig.disk, JOURNAL, &value[50_000..50_016]),
    );

    let rig = rig.crash(true);
    assert!(!rig.has_lost_rows());
    assert_eq!(rig.damage(), [Damage::Row(key(50))]);
    assert_eq!(
        (rig.row(50), rig.row(51)),
        (Err(Unreadable::Damaged), Ok(noise(51, 10)))
    );
    rig.commit(vec![put(50, value.clone())]);
    assert!(rig.restart().row(50) == Ok(value));
}

#[test]
fn rot_that_a_scrub_finds_loses_no_key_at_the_next_start() {
    let rig = rig_with_rows();
    rig.write(1, 3).unwrap();
    flip(
        &rig.disk,
        JOURNAL,
        page_with(&rig.disk, JOURNAL, &noise(7, 1000)),
    );
    flip(
        &rig.disk,
        JOURNAL,
        page_with(
            &rig.disk,
            JOURNAL,
            &borsh::to_vec(&(DESCRIPTOR, COLUMN)).unwrap(),
        ),
    );
    rig.scrub();
    assert_eq!(rig.damage(), [Damage::Row(key(7))]);

    let rig = rig.restart();
    assert!(!rig.has_lost_rows());
    assert_eq!(
        (rig.rows().len(), rig.row(7), rig.check_parts()),
        (20, Err(Unreadable::Damaged), 3)
    );
}

#[test]
fn a_slot_whose_freeing_has_rotted_stays_with_its_new_part() {
    let rig = Rig::new();
    rig.write(1, 16).unwrap();
    rig.free_parts(segment(1), Parts::first(16));
    rig.settle();
    (2..6).for_each(|number| rig.write(number, 16).unwrap());
    rig.close().unwrap();
    let freeing = borsh::to_vec(&(segment(1), DESCRIPTOR, COLUMN, Parts(0))).unwrap();
    flip(&rig.disk, JOURNAL, page_with(&rig.disk, JOURNAL, &freeing));

    let rig = rig.crash(true);
    assert!(!rig.has_lost_rows());
    assert_eq!((rig.piece(segment(1)), rig.check_parts()), (None, 64));
}

#[test]
fn whatever_happens_to_a_page_no_read_is_wrong_and_no_row_goes_silently() {
    let rig = Rig::with_capacity(8 << 20);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut earlier = None;
    for round in 0..600 {
        let number = random.random_range(0..40);
        let value = noise(round, random.random_range(0..9000));
        rig.commit(vec![
            Change::Remove(key(number + 1)..=key(number + 1)),
            put(number, value),
        ]);
        if round % 100 == 0 {
            rig.write(round, 5).unwrap();
            earlier = Some(rig.disk.state().clone());
        }
    }
    let rows = rig.rows();
    rig.settle();
    rig.close().unwrap();
    let (mut sound, mut earlier) = (rig.disk.state().clone(), earlier.unwrap());

    let pages = sound.file(JOURNAL).pages.clone();
    let mut losses = 0;
    for (&number, page) in pages
        .iter()
        .filter(|(_, page)| Header::parse(&page[..]).is_some())
    {
        let disk = FakeDisk::with(sound.clone());
        let other = pages
            .values()
            .nth(random.random_range(0..pages.len()))
            .unwrap();
        let stale = earlier.file(JOURNAL).pages.get(&number).unwrap_or(page);
        match random.random_range(0..4) {
            0 => flip(&disk, JOURNAL, number),
            1 => _ = disk.state().file(JOURNAL).unreadable.insert(number),
            2 => {
                _ = disk
                    .state()
                    .file(JOURNAL)
                    .pages
                    .insert(number, other.clone())
            }
            _ => {
                _ = disk
                    .state()
                    .file(JOURNAL)
                    .pages
                    .insert(number, stale.clone())
            }
        }

        let rig = Rig::open(disk, rig.options.clone()).unwrap();
        let found = rig.rows();
        let is_intact = |(number, value): (&u64, &Result<_, _>)| {
            value.is_err() || rows.get(number) == Some(value)
        };
        assert!(
            rig.has_lost_rows() || found.keys().eq(rows.keys()) && found.iter().all(is_intact),
            "page {number}"
        );
        let kept = found
            .iter()
            .filter(|&(number, value)| rows.get(number) == Some(value));
        assert!(kept.count() + 4 >= rows.len(), "page {number}");
        assert!(rig.check_parts() >= 10, "page {number}");
        losses += u32::from(rig.has_lost_rows());
    }
    assert!(losses > 0);
}

#[test]
fn a_part_with_a_bad_page_is_freed_and_reported_and_its_neighbours_stay() {
    for page in 0..SLOT_PAGES {
        for harm in 0..3 {
            let rig = Rig::new();
            rig.write(1, 3).unwrap();
            let rig = rig.restart();
            let number = SLOT_PAGES + page;
            let misdirected = rig.disk.state().file(SLOTS).pages[&page].clone();
            match harm {
                0 => flip(&rig.disk, SLOTS, number),
                1 => _ = rig.disk.state().file(SLOTS).unreadable.insert(number),
                _ => {
                    _ = rig
                        .disk
                        .state()
                        .file(SLOTS)
                        .pages
                        .insert(number, misdirected)
                }
            }

            let rows = Rows::from_iter([page.saturating_sub(1) as u8]);
            assert_eq!(
                rig.block_on(rig.read_part(segment(1), 1, Some(rows)))
                    .unwrap(),
                Err(Unreadable::Damaged)
            );
            assert_eq!(rig.damage(), [Damage::Part(segment(1), 1)]);
            assert_eq!(rig.restart().check_parts(), 2);
        }
    }
}

#[test]
fn a_slot_whose_write_was_lost_does_not_give_its_earlier_part() {
    let rig = Rig::new();
    rig.write(1, 16).unwrap();
    let earlier = rig.disk.state().file(SLOTS).pages.clone();
    rig.free_parts(segment(1), Parts::first(16));
    rig.settle();
    rig.write(3, 16).unwrap();
    rig.disk.state().file(SLOTS).pages = earlier;

    let cached = rig.read_part(segment(3), 0, Some(Rows(1)));
    assert_eq!(rig.block_on(cached).unwrap(), Err(Unreadable::Damaged));
    rig.scrub();
    assert_eq!(
        (rig.piece(segment(3)), rig.scrub_progress().damaged),
        (None, 16)
    );
}

#[test]
fn a_disk_that_fails_all_reads_loses_nothing() {
    let rig = rig_with_rows();
    (0..4).for_each(|number| rig.write(number, 4).unwrap());
    rig.disk.state().fails_all_reads = true;
    assert_eq!(rig.part(1, 1), Err(Unreadable::Damaged));
    rig.start_scrub();
    assert!(rig.block_on(std::future::pending::<()>()).is_err());
    assert_eq!(rig.damage(), []);

    rig.disk.crash(false);
    assert!(Rig::open(rig.disk.clone(), Options::default()).is_err());
    rig.disk.state().fails_all_reads = false;
    let rig = rig.crash(false);
    assert!(!rig.has_lost_rows() && rig.rows().values().all(Result::is_ok));
    assert_eq!((rig.rows().len(), rig.check_parts()), (20, 16));
}

#[test]
fn the_scrub_in_the_background_spreads_its_reading_over_the_interval() {
    let options = Options {
        scrub_interval: Duration::from_secs(100),
        ..Options::default()
    };
    let rig = Rig::open(FakeDisk::new(0), options).unwrap();
    (0..100).for_each(|number| rig.write(number, 1).unwrap());
    flip(&rig.disk, SLOTS, 40 * SLOT_PAGES + 3);

    rig.pass(50);
    let share = rig.traffic().read_bytes as f64 / (100 * SLOT_BYTES) as f64;
    assert!((0.45..0.65).contains(&share), "{share}");
    rig.pass(160);
    assert_eq!((rig.damage().len(), rig.check_parts()), (1, 99));
}

#[test]
fn a_start_finds_that_the_file_of_slots_is_gone() {
    let rig = rig_with_rows();
    rig.write(1, 3).unwrap();
    rig.close().unwrap();
    rig.disk.state().files.remove(SLOTS);

    let rig = rig.crash(true);
    assert_eq!(
        (rig.piece(segment(1)), rig.damage().len(), rig.rows().len()),
        (None, 3, 20)
    );
    rig.write(1, 3).unwrap();
    assert_eq!(rig.restart().check_parts(), 3);
}

#[test]
fn rot_in_the_record_of_a_removal_loses_no_row() {
    let rig = rig_with_rows();
    rig.commit(vec![
        put(5, noise(105, 100)),
        Change::Remove(key(3)..=key(9)),
    ]);
    let removal = page_with(&rig.disk, JOURNAL, &noise(105, 100));
    rig.apply(vec![Change::Remove(key(12)..=key(16))]);
    rig.commit(vec![put(6, noise(106, 1000)), put(14, noise(114, 1000))]);
    rig.commit(vec![put(20, noise(20, 1000))]);
    let rows = rig.rows();
    assert_eq!((rows.len(), &rows[&14]), (11, &Ok(noise(114, 1000))));
    rig.close().unwrap();
    flip(&rig.disk, JOURNAL, removal);

    let rig = rig.crash(true);
    assert!(!rig.has_lost_rows() && rig.rows() == rows);
}
