//! Copies a volume to a sparse file, with several reads in flight and none for its holes.
//!
//! `cargo run -p stonework-client --example dump -- client.toml vol0 vol0.img`

use std::collections::VecDeque;
use std::error::Error;
use std::fs::File;
use std::os::unix::fs::FileExt;

use stonework_client::{Node, Pending, Reply, Request};

const READ_BYTES: u64 = 1 << 20;
const READS_IN_FLIGHT: usize = 16;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config, name, path] = &arguments[..] else {
        return Err("usage: dump CONFIG VOLUME FILE".into());
    };
    let volume = Node::load(config)?.open(name)?;
    let size_bytes = volume.size_bytes();
    let file = File::create_new(path)?;
    file.set_len(size_bytes)?;

    let save = |(offset, read): (u64, Pending)| -> Result<(), Box<dyn Error>> {
        if let Reply::Read { data, .. } = read.wait()? {
            file.write_all_at(&data.into_bytes(), offset)?;
        }
        Ok(())
    };
    let mut reads = VecDeque::new();
    let mut start = 0;
    while start < size_bytes {
        for span in volume.status(start, size_bytes - start)? {
            let end = start + span.length;
            for offset in (start..end)
                .step_by(READ_BYTES as usize)
                .take_while(|_| !span.hole)
            {
                if reads.len() == READS_IN_FLIGHT {
                    reads.pop_front().map_or(Ok(()), save)?;
                }
                reads.push_back((
                    offset,
                    volume.start(Request::Read {
                        offset,
                        length: READ_BYTES.min(end - offset),
                    }),
                ));
            }
            start = end;
        }
    }
    reads.into_iter().try_for_each(save)?;
    Ok(file.sync_all()?)
}
