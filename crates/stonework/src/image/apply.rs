//! Writes the changes of a stream in one of Ceph's formats into a volume.

use std::collections::VecDeque;
use std::io::Read;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use stonework_client::{Pending, Request, Volume};
use stonework_rbd_diff::{Reader, Record};

use super::CHUNK_BYTES;
use super::attachment::ProgressCounters;
use super::import::WRITES_IN_FLIGHT;

/// A file or a pipe, with the header of its first difference read.
pub(super) type Stream = Reader<Box<dyn Read + Send>>;

/// Applies the difference whose header has been read. `unreadable` says what has failed if the stream does.
///
/// Changes beyond the volume's end are left out, since an image may have had snapshots that were larger
/// than it is now.
pub(super) fn apply(
    stream: &mut Stream,
    unreadable: &'static str,
    volume: &Volume,
    counters: &ProgressCounters,
) -> Result<()> {
    let wait = |pending: Pending| pending.wait().map(drop);
    let (mut in_flight, mut position) = (VecDeque::new(), 0);
    let volume_bytes = volume.size_bytes();
    while let Some(record) = stream.next_record().context(unreadable)? {
        // Requests in flight take effect in any order, and a record may cover an earlier one.
        let (Record::Write(bytes) | Record::Zero(bytes)) = &record;
        if bytes.start < position {
            in_flight.drain(..).try_for_each(wait)?;
        }
        position = bytes.start;

        while position < bytes.end {
            let (offset, is_inside) = (position, position < volume_bytes);
            let length = bytes
                .end
                .min(if is_inside { volume_bytes } else { u64::MAX })
                - offset;
            let request = match record {
                Record::Zero(_) => Request::Trim { offset, length },
                Record::Write(_) => {
                    let length = length.min(CHUNK_BYTES - offset % CHUNK_BYTES);
                    let data = stream.read_data(length as usize).context(unreadable)?;
                    let data = data.into();
                    Request::Write { offset, data }
                }
            };
            position = request.bytes().end;
            if is_inside {
                counters.data_bytes.fetch_add(request.data_bytes(), Relaxed);
                counters.done_bytes.store(position, Relaxed);
                in_flight.push_back(volume.start(request));
            }
            if in_flight.len() > WRITES_IN_FLIGHT {
                in_flight.drain(..1).try_for_each(wait)?;
            }
        }
    }
    in_flight.into_iter().try_for_each(wait)?;

    // A volume cannot shrink, so what lies beyond the difference's size becomes zeros.
    let size_bytes = stream.header().size_bytes.min(volume_bytes);
    volume.trim(size_bytes, volume_bytes - size_bytes)?;
    counters.done_bytes.store(size_bytes, Relaxed);
    Ok(())
}
