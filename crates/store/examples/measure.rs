//! Times the store's common requests on real files: `cargo run --example measure DIRECTORY`.
//!
//! It takes about 1 GB in a new directory within that one, and removes it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use stonework_map::{BLOCK_BYTES, Digest, MAX_PART_ROWS, Parts, Rows, SegmentId};
use stonework_seal::PartImage;
use stonework_storage::{Change, Key, Storage};
use stonework_store::{Options, Store};

const LOAD_TIME: Duration = Duration::from_secs(2);
const SEGMENTS: u32 = 512;
const PARTS: u8 = 16;
/// The fragment of a 4 KiB write, with its header and seal.
const ENTRY_BYTES: usize = 1900;
const LIVE_ENTRIES: u64 = 2000;

type Request<'a> = &'a dyn Fn(&Store, u64) -> LocalBoxFuture<'static, ()>;

fn main() {
    let parent = std::env::args().nth(1).expect("name a directory");
    let directory = tempfile::tempdir_in(parent).unwrap();
    let store = Store::open(directory.path(), &Options::default()).unwrap();
    let leaves: Bytes = (0..MAX_PART_ROWS * BLOCK_BYTES)
        .map(|_| rand::random::<u8>())
        .collect();

    let append: Request = &|store, number| {
        let key = |number| Key {
            number,
            ..Key::default()
        };
        let dropped = key(0)..=key(number.saturating_sub(LIVE_ENTRIES));
        store.apply(vec![
            Change::Remove(dropped),
            Change::Put(key(number), Vec::new(), leaves.slice(..ENTRY_BYTES)),
        ]);
        store.sync()
    };
    let segment = |number: u64| SegmentId {
        counter: number as u32 % SEGMENTS,
        ..SegmentId::default()
    };
    let put: Request = &|store, number| {
        store.free_parts(segment(number), Parts::first(PARTS.into()));
        let image = PartImage {
            proof: leaves.slice(..2000),
            leaves: leaves.clone(),
        };
        let images = (0..PARTS).map(|part| (part, image.clone())).collect();
        store
            .write_parts(segment(number), Digest::default(), 0, images)
            .map(Result::unwrap)
            .boxed_local()
    };
    let get: Request = &|store, _| {
        let (part, row) = (
            rand::random_range(0..PARTS),
            rand::random_range(0..MAX_PART_ROWS),
        );
        let read = store.read_part(segment(rand::random()), part, Some(Rows(1 << row)));
        read.map(|image| drop(image.unwrap())).boxed_local()
    };

    for number in 0..SEGMENTS {
        store.block_on(put(&store, number.into())).unwrap();
    }
    let loads: [&[(&str, Request, usize)]; 7] = [
        &[("append", append, 1)],
        &[("append", append, 32)],
        &[("get of 4 KiB", get, 1)],
        &[("get of 4 KiB", get, 32)],
        &[("put of 1 MiB", put, 1)],
        &[("put of 1 MiB", put, 8)],
        &[("append beside puts", append, 1), ("put of 1 MiB", put, 8)],
    ];
    let next = std::cell::Cell::new(0);
    for load in loads {
        let end = Instant::now() + LOAD_TIME;
        let (store, next) = (&store, &next);
        let kinds = load.iter().map(|&(name, request, depth)| async move {
            let count = std::cell::Cell::new(next.get());
            let client = async |_| {
                let mut times = Vec::new();
                while Instant::now() < end {
                    let started = Instant::now();
                    request(store, count.replace(count.get() + 1)).await;
                    times.push(started.elapsed());
                }
                times
            };
            let mut times = join_all((0..depth).map(client)).await.concat();
            next.set(count.get());
            times.sort();
            let rate = times.len() as f64 / LOAD_TIME.as_secs_f64();
            let (median, slow) = (times[times.len() / 2], times[times.len() * 99 / 100]);
            println!("{name:20} {depth:2} at once: {rate:7.0} a second, median {median:8.0?}, 99% {slow:8.0?}");
        });
        store.block_on(join_all(kinds)).unwrap();
    }
}
