//! Merges neighbouring writes that arrive together.
//!
//! **Problem.** A guest that writes in sequence may send many small requests at once. Each would be
//! a write of its own, with its own messages and records. If they are not aligned, each would also
//! read the blocks at its ends.
//!
//! **Rule.** A small write is held until the thread has taken all the requests at hand. If the next
//! request is a write that starts where the held one ends, they become one. Any other request
//! releases the held write first, so the order of requests is kept, and no write waits for one that
//! has yet to arrive.
//!
//! A merged write is a copy, and the caller may keep the originals until they have ended. So a thread
//! merges nothing while it has [`MAX_COPIED_BYTES`] of such copies.
//!
//! **Invariant.** Merged requests end together, with the same result, unless the disks have no room
//! for some part. Each then goes on by itself, so that an overwrite does not share the fate of a
//! new block beside it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use stonework_map::{Volume, VolumeId};

use super::layout::within;
use super::request::{CheckedRequest, Request, RequestId, RequestIds};

/// Beyond this, copying the data would cost more than the messages that it saves.
const MAX_MERGED_BYTES: usize = 128 << 10;

/// As much as one volume may have in flight. Beyond that, copies would only wait.
const MAX_COPIED_BYTES: usize = super::WINDOW_BYTES;

/// The data of a merged write, which counts in its merger's total for as long as it is kept.
struct MergedData {
    data: Vec<u8>,
    copied_bytes: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for MergedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for MergedData {
    fn drop(&mut self) {
        self.copied_bytes
            .fetch_sub(self.data.len(), Ordering::Relaxed);
    }
}

/// One write, or several that follow each other without a gap.
struct MergedWrite {
    /// The record that the last write was checked against. The volume may have grown since the
    /// first.
    volume: Arc<Volume>,
    offset: u64,
    ids: RequestIds,
    parts: SmallVec<[Bytes; 1]>,
    bytes: usize,
}

/// A merged write that has been started, with what it takes to part its requests again.
pub(super) struct StartedMerge {
    offset: u64,
    data: Bytes,
    lengths: Vec<usize>,
    /// The bytes of the volume for which the disks had no room.
    refused: Vec<Range<u64>>,
}

/// What is left to write of one request, as offsets with their data.
pub(super) type Remainder = Vec<(u64, Bytes)>;

impl StartedMerge {
    pub fn new(offset: u64, data: Bytes, lengths: Vec<usize>) -> Self {
        Self {
            offset,
            data,
            lengths,
            refused: Vec::new(),
        }
    }

    pub fn handle_refusal(&mut self, bytes: Range<u64>) {
        self.refused.push(bytes);
    }

    /// The remainder of each request, if anything was refused. What has been written is in none,
    /// since a reader could see it twice.
    pub fn remainders(&self) -> Option<Vec<Remainder>> {
        let mut start = self.offset;
        let remainder = |&length: &usize| {
            let own = start..start + length as u64;
            start = own.end;
            let refused = self.refused.iter();
            refused
                .map(|refused| refused.start.max(own.start)..refused.end.min(own.end))
                .filter(|bytes| !bytes.is_empty())
                .map(|bytes| (bytes.start, self.data.slice(within(bytes, self.offset))))
                .collect()
        };
        (!self.refused.is_empty()).then(|| self.lengths.iter().map(remainder).collect())
    }
}

/// Holds a thread's last request, if that is a write which the next one could continue.
#[derive(Default)]
pub(super) struct WriteMerger {
    held: Option<MergedWrite>,
    merged_count: u64,
    copied_bytes: Arc<AtomicUsize>,
}

impl WriteMerger {
    /// Holds a write that has been checked against `volume`. Unless the write continues the one
    /// that was held before, that one is returned, and must be started.
    pub fn push(
        &mut self,
        id: RequestId,
        volume: Arc<Volume>,
        offset: u64,
        data: Bytes,
    ) -> Option<(Arc<Volume>, CheckedRequest)> {
        if let Some(held) = &mut self.held
            && held.volume.id == volume.id
            && held.offset + held.bytes as u64 == offset
            && held.bytes + data.len() <= MAX_MERGED_BYTES
            && self.copied_bytes.load(Ordering::Relaxed) < MAX_COPIED_BYTES
        {
            held.volume = volume;
            held.bytes += data.len();
            held.ids.push(id);
            held.parts.push(data);
            self.merged_count += 1;
            return None;
        }

        let released = self.take();
        self.held = Some(MergedWrite {
            volume,
            offset,
            ids: smallvec![id],
            bytes: data.len(),
            parts: smallvec![data],
        });
        released
    }

    /// Releases the held write.
    pub fn take(&mut self) -> Option<(Arc<Volume>, CheckedRequest)> {
        let mut held = self.held.take()?;
        let offset = held.offset;
        let (data, merged_lengths) = match held.parts.len() {
            1 => (held.parts.remove(0), Vec::new()),
            _ => (
                self.copy(&held.parts),
                held.parts.iter().map(Bytes::len).collect(),
            ),
        };
        let request = CheckedRequest {
            ids: held.ids,
            request: Request::Write { offset, data },
            bytes: offset..offset + held.bytes as u64,
            merged_lengths,
        };
        Some((held.volume, request))
    }

    fn copy(&self, parts: &[Bytes]) -> Bytes {
        let (data, copied_bytes) = (parts.concat(), self.copied_bytes.clone());
        copied_bytes.fetch_add(data.len(), Ordering::Relaxed);
        Bytes::from_owner(MergedData { data, copied_bytes })
    }

    /// Abandons the held write if it belongs to `volume`, and returns the ids of its requests.
    pub fn remove_volume(&mut self, volume: VolumeId) -> RequestIds {
        let held = self.held.take_if(|held| held.volume.id == volume);
        held.map(|held| held.ids).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_none()
    }

    /// How many writes have been merged into the one before them.
    pub fn merged_count(&self) -> u64 {
        self.merged_count
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::Access;

    use super::super::fixtures::credentials;
    use super::*;

    #[test]
    fn nothing_is_merged_while_too_many_copies_are_kept() {
        let volume = Arc::new(Volume::clone(&credentials(Access::Exclusive).volume));
        let mut merger = WriteMerger::default();
        let mut merge_pair = || {
            let data = Bytes::from(vec![1; MAX_MERGED_BYTES / 2]);
            merger.push(1, volume.clone(), 0, data.clone());
            merger.push(2, volume.clone(), data.len() as u64, data);
            merger.take().filter(|(_, write)| write.ids.len() == 2)
        };
        let mut kept: Vec<_> = (0..1000).filter_map(|_| merge_pair()).collect();
        assert_eq!(kept.len(), MAX_COPIED_BYTES / MAX_MERGED_BYTES);
        kept.pop();
        assert!(merge_pair().is_some());
    }

    #[test]
    fn each_request_goes_on_with_only_its_own_refused_bytes() {
        let mut merge = StartedMerge::new(100, Bytes::from_static(b"aabbbbcc"), vec![2, 4, 2]);
        assert_eq!(merge.remainders(), None);

        merge.handle_refusal(102..103);
        merge.handle_refusal(105..200);
        let part = |offset, text: &'static str| (offset, Bytes::from(text));
        let expected = vec![
            vec![],
            vec![part(102, "b"), part(105, "b")],
            vec![part(106, "cc")],
        ];
        assert_eq!(merge.remainders(), Some(expected));
    }
}
