//! The bytes on disk, and what is made of bytes that no store has written.

use rand::Rng;

use super::*;
use crate::directory::FORMAT;
use crate::io::PAGE_BYTES;
use crate::journal::{Header, PAYLOAD_BYTES};

#[test]
fn the_format_is_pinned() {
    let rig = Rig::new();
    rig.settle();
    rig.commit(vec![
        put(1, noise(1, 5000)),
        put(2, noise(2, 3)),
        Change::Remove(key(2)..=key(4)),
    ]);
    rig.write(1, 5).unwrap();
    rig.free_parts(segment(1), Parts(0b110));
    rig.settle();
    rig.close().unwrap();

    // Each page ends or begins with its own checksum, which the same function would cancel out.
    let sum_of = |name| {
        let pages = rig.disk.state().file(name).pages.clone();
        let bytes: Vec<_> = pages.values().flat_map(|page| **page).collect();
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes)
    };
    let small = (Tuning::SMALL.journal_name, Tuning::SMALL.chunk_pages);
    assert_eq!(small, ("journal-small", 32), "new bytes need a new format");
    let usual = (Tuning::USUAL.chunk_pages, Tuning::USUAL.file_slots);
    assert_eq!(
        (FORMAT, usual, sum_of(JOURNAL), sum_of(SLOTS)),
        (
            "parts-3",
            (256, 1 << 27),
            974797033675588278,
            13369876346190324843
        ),
        "new bytes need a new format"
    );
}

#[test]
fn a_journal_whose_records_are_noise_under_sound_checksums_opens() {
    let rig = Rig::new();
    for number in 0..30 {
        rig.commit(vec![
            put(number, noise(number, number as usize * 50)),
            Change::Remove(key(3)..=key(5)),
        ]);
        rig.write(number, 1).unwrap();
    }
    rig.close().unwrap();
    let sound = rig.disk.state().clone();

    for seed in 0..300 {
        let (mut state, mut random) = (sound.clone(), ChaCha8Rng::seed_from_u64(seed));
        for page in state.file(JOURNAL).pages.values_mut() {
            if let Some(mut header) = Header::parse(&page[..]).filter(|_| random.random_bool(0.3)) {
                let page: &mut [u8; PAGE_BYTES] = Arc::make_mut(page);
                Header::payload_mut(page)[random.random_range(0..90)] = random.random();
                if random.random_bool(0.2) {
                    header.length = random.random_range(0..=PAYLOAD_BYTES as u16);
                    header.continued = random.random_range(0..=header.length);
                }
                header.seal(page);
            }
        }
        let rig = Rig::open(FakeDisk::with(state), Options::default()).unwrap();
        rig.scrub();
        rig.commit(vec![put(99, noise(99, 10))]);
        assert_eq!(rig.restart().row(99), Ok(noise(99, 10)));
    }
}
