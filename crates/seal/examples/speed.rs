//! Prints what each call of the data path costs on one core, in microseconds.
//!
//!     cargo run --release -p stonework-seal --example speed

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use mimalloc::MiMalloc;
use stonework_seal::*;

/// The system's allocator gives a segment's columns back to the kernel, and faults them in again.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Prints the best of many short trials, since other work on the machine only ever adds time.
fn measure<T>(name: &str, bytes: usize, mut call: impl FnMut() -> T) {
    let calls = ((1 << 20) / bytes.max(BLOCK_BYTES)).max(1);
    let trial = |_| {
        let start = Instant::now();
        (0..calls).for_each(|_| drop(black_box(call())));
        start.elapsed().as_secs_f64() * 1e6 / calls as f64
    };
    let micros = (0..200).map(trial).fold(f64::INFINITY, f64::min);
    println!(
        "  {name:34}{micros:9.2} us{:7.1} GB/s",
        bytes as f64 / micros / 1e3
    );
}

fn entries(code: LogCode, data: &[u8]) {
    println!("{0}+{0}", code.data());
    for bytes in [BLOCK_BYTES + 32, 64 << 10] {
        let payload = [&data[..bytes]];
        let (seal, fragments) = EntrySeal::new(code, &payload);
        measure(&format!("seal an entry of {bytes} bytes"), bytes, || {
            EntrySeal::new(code, &payload)
        });
        measure("check a fragment of it", fragments[5].len(), || {
            seal.check(code, 5, fragments[5].clone()).unwrap()
        });
    }
}

fn segments(code: Code, data: &[Bytes; 1]) {
    let shape = Shape::new(code, MAX_PART_ROWS, MAX_SEGMENT_BLOCKS).unwrap();
    let sealed = SealedSegment::new(b"name", shape, data);
    let check = |at: u8| {
        sealed.columns[usize::from(at)]
            .check(b"name", shape, at)
            .unwrap()
    };
    let images = (0..code.width() as u8).map(|at| check(at).parts.remove(0));
    let images: Vec<_> = images.collect();
    let part = Part {
        descriptor: sealed.descriptor,
        shape,
        number: 0,
    };

    let serve = |column: u8, count: usize| {
        let (image, rows) = (&images[usize::from(column)], Rows::first(count));
        let (proof, leaves) = (
            prove(&image.proof, rows).unwrap(),
            image.leaves.slice(..count * BLOCK_BYTES),
        );
        move || {
            part.check_leaves(column, rows, &proof, leaves.clone())
                .unwrap()
        }
    };
    let others = 1..=code.data() as u8;
    let row: Vec<_> = others.clone().map(|column| serve(column, 1)()).collect();
    let rebuild = || {
        let offer = |at: u8| {
            part.check_image(at, images[usize::from(at)].clone())
                .unwrap()
        };
        let offers: Vec<_> = others.clone().map(offer).collect();
        part.recover(&offers).unwrap().image(0)
    };

    println!(
        "{code}: {} bytes of evidence, {} of stored proof, {} for one leaf",
        sealed.columns[0].evidence.len(),
        images[0].proof.len(),
        prove(&images[0].proof, Rows(1)).unwrap().len(),
    );
    measure("seal 4 MiB", data[0].len(), || {
        SealedSegment::new(b"name", shape, data)
    });
    measure("check a column", sealed.columns[0].leaves.len(), || {
        check(5)
    });
    measure("prove a leaf", BLOCK_BYTES, || {
        prove(&images[0].proof, Rows(1))
    });
    measure("check a leaf", BLOCK_BYTES, serve(0, 1));
    measure("check 16 leaves", 16 * BLOCK_BYTES, serve(0, 16));
    measure("decode a leaf", BLOCK_BYTES, || {
        part.decode(0, &row).unwrap()
    });
    measure("check m images and rebuild one", 16 * BLOCK_BYTES, rebuild);
}

fn main() {
    let mut data = vec![0; MAX_SEGMENT_BLOCKS * BLOCK_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    let data = [Bytes::from(data)];
    entries(Code::ALL[0].log(), &data[0]);
    entries(Code::ALL[3].log(), &data[0]);
    Code::ALL.into_iter().for_each(|code| segments(code, &data));
}
