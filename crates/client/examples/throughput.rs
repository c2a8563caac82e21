//! Times the library on one volume, which it OVERWRITES. Every read is checked.
//!
//! `cargo run --release -p stonework-client --example throughput -- client.toml vol0`

use std::collections::VecDeque;
use std::error::Error;
use std::time::Instant;

use rand::seq::SliceRandom;
use stonework_client::{Node, Pending, Reply, Request, Volume};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config, name] = &arguments[..] else {
        return Err("usage: throughput CONFIG VOLUME".into());
    };

    let began = Instant::now();
    let volume = Node::load(config)?.open(name)?;
    volume.write(0, vec![1; 4096])?;
    println!("open and write, ms: {}", began.elapsed().as_millis());

    for (length, depth, count) in [(1 << 20, 16, 1024), (4096, 1, 1000), (4096, 128, 40_000)] {
        let pieces = 0..volume.size_bytes() / length;
        let mut offsets: Vec<u64> = pieces.map(|piece| piece * length).collect();
        offsets.shuffle(&mut rand::rng());
        offsets.truncate(count);
        write_and_read(&volume, &offsets, length, depth)?;
    }
    Ok(())
}

fn write_and_read(volume: &Volume, offsets: &[u64], length: u64, depth: usize) -> Result<()> {
    let salt: u64 = rand::random();
    let data_at = |offset: u64| (offset ^ salt).to_le_bytes().repeat(length as usize / 8);
    let finish = |(offset, pending): (u64, Pending)| -> Result<()> {
        if let Reply::Read { data, .. } = pending.wait()?
            && data.into_bytes() != data_at(offset)
        {
            return Err(format!("wrong data at {offset}").into());
        }
        Ok(())
    };

    let time = |what: &str, request: &dyn Fn(u64) -> Request| -> Result<()> {
        let (began, mut in_flight) = (Instant::now(), VecDeque::new());
        for &offset in offsets {
            if in_flight.len() == depth {
                in_flight.pop_front().map_or(Ok(()), finish)?;
            }
            in_flight.push_back((offset, volume.start(request(offset))));
        }
        in_flight.into_iter().try_for_each(finish)?;

        let (kib, rate) = (
            length >> 10,
            offsets.len() as f64 / began.elapsed().as_secs_f64(),
        );
        println!("{kib} KiB {what}/s at depth {depth}: {rate:.0}");
        Ok(())
    };
    time("writes", &|offset| Request::Write {
        offset,
        data: data_at(offset).into(),
    })?;
    time("reads", &|offset| Request::Read { offset, length })
}
