//! The store on the file system, with io_uring and with threads.

use std::fs;

use super::*;
use crate::OpenError;

#[test]
fn rows_and_parts_outlive_the_process() {
    for io_uring in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let options = Options {
            io_uring,
            capacity_bytes: Some(128 << 20),
            ..Options::default()
        };
        let store = Store::open(directory.path(), &options).unwrap();
        assert!(matches!(
            Store::open(directory.path(), &options),
            Err(OpenError::InUse(_))
        ));

        // This is more than the journal holds, so that it is recycled.
        let value = noise(0, 1 << 20);
        for round in 0..40 {
            store.apply(vec![put(round.min(3), value.slice(round as usize..))]);
            store.block_on(store.sync()).unwrap();
        }
        let write = store.write_parts(
            segment(1),
            DESCRIPTOR,
            COLUMN,
            images(segment(1), Parts::first(64)),
        );
        store.block_on(write).unwrap().unwrap();
        drop(store);

        let store = Store::open(directory.path(), &options).unwrap();
        assert_eq!((store.position(), store.has_lost_rows()), (40, false));
        for (number, skipped) in [(0, 0), (3, 39)] {
            assert!(
                store.block_on(store.read_row(key(number))).unwrap() == Ok(value.slice(skipped..))
            );
        }
        for part in 0..64 {
            assert!(
                store
                    .block_on(store.read_part(segment(1), part, None))
                    .unwrap()
                    == Ok(image(segment(1), part))
            );
        }

        assert!(!store.has_vanished());
        fs::remove_dir_all(directory.path()).unwrap();
        assert!(store.has_vanished());
    }
}

#[test]
fn a_small_disk_goes_mostly_to_parts_and_keeps_its_rows_when_it_grows_or_shrinks() {
    for capacities in [[32 << 20, 1 << 30], [1 << 30, 32 << 20]] {
        let directory = tempfile::tempdir().unwrap();
        let open = |capacity_bytes| {
            let options = Options {
                capacity_bytes: Some(capacity_bytes),
                ..Options::default()
            };
            Store::open(directory.path(), &options).unwrap()
        };

        let (store, value) = (open(capacities[0]), noise(0, 300_000));
        let usage = store.usage();
        assert!(usage.slots * stonework_map::SLOT_BYTES > usage.capacity_bytes / 8 * 7);
        for round in 0..40 {
            store.apply(vec![put(round.min(1), value.clone())]);
            store.block_on(store.sync()).unwrap();
        }
        drop(store);

        let store = open(capacities[1]);
        assert_eq!((store.position(), store.has_lost_rows()), (40, false));
        assert!(store.block_on(store.read_row(key(0))).unwrap() == Ok(value));
    }
}

#[test]
fn a_directory_of_the_earlier_format_opens_and_is_then_closed_to_its_release() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Store::open(directory.path(), &Options::default()).unwrap();
    let store = open();
    store.apply(vec![put(1, noise(1, 10))]);
    store.close().unwrap();
    drop(store);
    let [earlier, present] =
        ["format-parts-2", "format-parts-3"].map(|it| directory.path().join(it));
    fs::rename(&present, &earlier).unwrap();

    let store = open();
    assert!(store.block_on(store.read_row(key(1))).unwrap() == Ok(noise(1, 10)));
    assert!(present.exists() && !earlier.exists() && !store.has_vanished());
}

#[test]
fn a_directory_of_another_format_or_with_foreign_files_is_refused_untouched() {
    for (name, message) in [
        ("format-slots-8", "has the format \"slots-8\""),
        ("photos", "it holds \"photos\""),
    ] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(name), "").unwrap();
        fs::write(directory.path().join(JOURNAL), "precious").unwrap();

        let error = Store::open(directory.path(), &Options::default())
            .err()
            .unwrap()
            .to_string();
        assert!(
            error.contains(message) && error.contains("hint:"),
            "{error}"
        );
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
        assert_eq!(
            fs::read(directory.path().join(JOURNAL)).unwrap(),
            b"precious"
        );
    }
}

#[test]
fn a_store_notices_that_any_one_of_its_files_is_deleted_or_replaced_by_a_copy() {
    for (name, is_replaced) in [
        ("slots-0", false),
        ("slots-0", true),
        ("journal-small", false),
        ("journal-small", true),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let options = Options {
            capacity_bytes: Some(32 << 20),
            ..Options::default()
        };
        let store = Store::open(directory.path(), &options).unwrap();
        let [file, copy] = [name, "copy"].map(|it| directory.path().join(it));
        fs::copy(&file, &copy).unwrap();
        assert!(!store.has_vanished());
        match is_replaced {
            true => fs::rename(copy, file).unwrap(),
            false => fs::remove_file(file).unwrap(),
        }
        assert!(store.has_vanished(), "{name}");
    }
}
