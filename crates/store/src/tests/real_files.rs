//! Tests of the public interface, on real files.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::Run;
use stonework_protocol::storage::Storage;

use super::model::{Model, extent, has_piece, piece, revealed};
use crate::directory::FORMAT;
use crate::io::{Buffer, Durability, Files, LocalFiles, PAGE_BYTES};
use crate::{OpenError, Options, Store};

fn keeps_the_contract(options: &Options) {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::default();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut disk = None;
    for round in 0..6 {
        let mut store = Store::open(directory.path(), options).unwrap();
        assert_eq!(*disk.get_or_insert(store.disk()), store.disk());
        let found = Model::of(&mut store);
        assert!(model.may_restart_as(&found));
        model = found;
        for _ in 0..5000 {
            model.step(&mut store, &mut random);
            if random.random_ratio(1, 20) {
                turn(&mut store);
            }
        }
        while store.durable() < store.written() {
            turn(&mut store);
        }
        if round % 2 == 0 {
            store.close().unwrap();
        }
    }
}

fn turn(store: &mut Store) {
    store.poll().unwrap();
    store.flush();
    std::thread::yield_now();
}

#[test]
fn the_store_keeps_the_contract() {
    keeps_the_contract(&Options::default());
}

#[test]
fn the_store_keeps_the_contract_on_threads_with_hardly_a_cache() {
    keeps_the_contract(&Options {
        io_uring: false,
        cache_bytes: 64 << 10,
        ..Options::default()
    });
}

#[test]
fn after_a_read_ahead_a_run_is_read_from_memory() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Store::open(directory.path(), &Options::default()).unwrap();
    let run = Run {
        first: extent(0).block(10),
        count: 256,
    };
    let committed = revealed(1, 1280);
    let mut store = open();
    for block in run.blocks() {
        store.put_piece(
            block,
            &committed.version,
            piece(block, &committed.version).into(),
        );
        store.set_record(block, &committed);
    }
    store.close().unwrap();

    let mut store = open();
    assert!(store.read_ahead(
        Run {
            first: extent(0).block(u16::MAX - 1),
            count: u16::MAX
        },
        true,
        1
    ));
    assert!(!store.read_ahead(run, true, 2));
    while store.poll_read_ahead() != Some(2) {
        turn(&mut store);
    }
    let read_bytes = store.usage().read_bytes;
    assert!(
        run.blocks()
            .all(|block| has_piece(&mut store, block, &committed.version))
    );
    assert!(store.read_ahead(run, true, 3));
    assert_eq!(
        (store.usage().read_bytes, store.poll_read_ahead()),
        (read_bytes, None)
    );
}

#[test]
fn a_directory_that_is_not_ours_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let open = |name: &str| Store::open(&directory.path().join(name), &Options::default());
    let _first = open("busy").unwrap();
    assert!(matches!(open("busy"), Err(OpenError::InUse(_))));
    std::fs::create_dir_all(directory.path().join("home/photos")).unwrap();
    assert!(matches!(open("home"), Err(OpenError::Foreign { .. })));
    std::fs::create_dir_all(directory.path().join("future/format-99")).unwrap();
    assert!(matches!(open("future"), Err(OpenError::Format { .. })));
}

/// N1200. The loss of the journal leaves the file `damaged`, and no scrub has removed that yet.
#[test]
fn a_damaged_store_starts_without_the_file_that_names_its_format() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Store::open(directory.path(), &Options::default());
    let marker = format!("format-{FORMAT}{}", stonework_seal::VARIANT);
    let starts_without = |name: &str| {
        std::fs::remove_file(directory.path().join(name)).unwrap();
        open().map(drop)
    };
    drop(open().unwrap());
    starts_without(&marker).unwrap();
    starts_without("journal").unwrap();
    match starts_without(&marker) {
        Err(OpenError::Foreign { file, .. }) => {
            panic!("the store takes its own file for a foreign one: {file}")
        }
        result => result.unwrap(),
    }
}

#[test]
fn only_the_exact_names_of_its_marks_belong_to_the_store() {
    for (name, is_own) in [("gap", true), ("gap-year", false), ("damaged.jpg", false)] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(name);
        std::fs::write(&path, "").unwrap();
        let opened = Store::open(directory.path(), &Options::default());
        assert_eq!((opened.is_ok(), path.exists()), (is_own, !is_own), "{name}");
    }
}

#[test]
fn a_store_may_change_threads_only_until_it_is_polled() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(directory.path(), &Options::default()).unwrap();
    let mut poll_on_a_new_thread =
        || std::thread::scope(|scope| scope.spawn(|| store.poll().unwrap()).join());

    assert!(poll_on_a_new_thread().is_ok());
    assert!(poll_on_a_new_thread().is_err());
}

/// A transfer in flight keeps its file open, even after its process has been killed.
#[test]
fn a_store_opens_only_when_the_writes_of_its_predecessor_have_ended() {
    for name in ["journal", "cells-9", "double-write"] {
        let directory = tempfile::tempdir().unwrap();
        let open = || Store::open(directory.path(), &Options::default()).unwrap();
        drop(open());
        let in_flight = LocalFiles(directory.path().into())
            .open(name, Durability::OnSync)
            .unwrap();

        let has_ended = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_secs(1));
                has_ended.store(true, Ordering::SeqCst);
                drop(in_flight);
            });
            let _store = open();
            assert!(
                has_ended.load(Ordering::SeqCst),
                "a write to {name} may yet land"
            );
        });
    }
}

#[test]
fn the_stores_in_one_directory_are_counted() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["a", "b", "c"] {
        Store::open(&directory.path().join(name), &Options::default()).unwrap();
    }
    std::fs::create_dir(directory.path().join("manager")).unwrap();
    assert_eq!(LocalFiles(directory.path().join("b")).count_stores(), 3);
}

#[test]
fn a_page_of_zeros_is_no_hole() {
    let directory = tempfile::tempdir().unwrap();
    let files = LocalFiles(directory.path().into());
    let file = files.open("cells", Durability::OnSync).unwrap();
    file.write(&Buffer::zeroed(PAGE_BYTES), 0).unwrap();

    // A file system that compresses may make a hole of the zeros once they are synced.
    assert!(!file.is_hole(0).unwrap() || files.occupied_bytes() < PAGE_BYTES as u64);
    assert!(file.is_hole(PAGE_BYTES as u64).unwrap());
}
