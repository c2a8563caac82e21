//! Reads the parts of a volume that an export needs, several at a time, and hands them on in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use bytes::Bytes;
use stonework_client::{Difference, Error, Pending, Reply, Request, Span, Volume};

use super::CHUNK_BYTES;
use super::attachment::ProgressCounters;

const PARTS_IN_FLIGHT: usize = 64;

/// Zeros go in steps too, so that a pipe's progress can be seen.
const ZEROS_STEP_BYTES: u64 = 256 * CHUNK_BYTES;

pub(super) enum Part {
    Zeros(u64),
    Data(Bytes),
}

/// Consecutive runs from the start of the range on, in which data counts as written.
pub(super) fn data_runs(
    volume: &Volume,
    bytes: Range<u64>,
    hole: Difference,
) -> Result<Vec<(u64, Difference)>, Error> {
    let spans = volume.status(bytes.start, bytes.end - bytes.start)?;
    let run = |it: Span| (it.length, if it.hole { hole } else { Difference::Written });
    Ok(spans.into_iter().map(run).collect())
}

/// Gives `save` each part that has changed, with its offset. `runs` tells what follows an offset.
pub(super) fn read_in_order(
    volume: &Volume,
    size_bytes: u64,
    counters: &ProgressCounters,
    runs: impl Fn(u64) -> Result<Vec<(u64, Difference)>, Error>,
    mut save: impl FnMut(u64, Part) -> Result<()>,
) -> Result<()> {
    let mut finish = |(bytes, read): (Range<u64>, Option<Pending>)| {
        let length = bytes.end - bytes.start;
        let part = match read.map(Pending::wait).transpose()? {
            None => Part::Zeros(length),
            Some(Reply::Read { data, .. }) => {
                counters.data_bytes.fetch_add(length, Relaxed);
                Part::Data(data.into_bytes())
            }
            Some(_) => bail!("a read returned no data"),
        };
        save(bytes.start, part)?;
        counters.done_bytes.fetch_max(bytes.end, Relaxed);
        Ok(())
    };

    let (mut parts, mut offset) = (VecDeque::new(), 0);
    while offset < size_bytes {
        for (length, difference) in runs(offset)? {
            let (end, is_data) = (offset + length, difference == Difference::Written);
            let step_bytes = if is_data {
                CHUNK_BYTES
            } else {
                ZEROS_STEP_BYTES
            };
            while difference != Difference::Unchanged && offset < end {
                let length = (step_bytes - offset % step_bytes).min(end - offset);
                let read = is_data.then(|| volume.start(Request::Read { offset, length }));
                parts.push_back((offset..offset + length, read));
                offset += length;
                if parts.len() > PARTS_IN_FLIGHT {
                    parts.pop_front().map(&mut finish).transpose()?;
                }
            }
            offset = end;
            if difference == Difference::Unchanged {
                counters.done_bytes.fetch_max(offset, Relaxed);
            }
        }
    }
    parts.into_iter().try_for_each(finish)
}
