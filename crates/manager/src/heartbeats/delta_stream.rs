//! The records that one server has yet to hear of.
//!
//! Sending all of a server's records in each response would not scale, so a server gets only the
//! changes, in pages. Its next report shows the cursor of the last page that it received. A stream
//! holds the names of records and not their contents, so a record that changes many times is sent
//! once, as it is by then.
//!
//! **Invariant.** A record leaves the stream only when the server has shown the cursor of its page.
//! A stream lives only in memory, and a cursor that is not one of its last two makes the manager
//! start a new stream.

use std::collections::BTreeSet;

use stonework_control::Cursor;

use crate::registry::RecordRef;

/// A server checks each record's signature before it reports again, which a page must leave it time
/// for.
const MAX_PAGE_GROUPS: usize = 256;
const MAX_PAGE_RECORDS: usize = 1024;

pub(super) struct DeltaStream {
    /// The cursor of the last page.
    cursor: Cursor,
    unsent: BTreeSet<RecordRef>,
    /// The last page, until the server shows its cursor.
    unconfirmed: Vec<RecordRef>,
}

impl DeltaStream {
    pub(super) fn new(number: u64, records: BTreeSet<RecordRef>) -> Self {
        Self {
            cursor: Cursor {
                stream: number,
                ..Cursor::default()
            },
            unsent: records,
            unconfirmed: Vec::new(),
        }
    }

    /// Handles the server's cursor, and returns whether this stream can go on from there.
    pub(super) fn resume(&mut self, cursor: Cursor) -> bool {
        let page = std::mem::take(&mut self.unconfirmed);
        let has_missed_page = cursor.stream == self.cursor.stream
            && cursor.position.checked_add(1) == Some(self.cursor.position);
        if has_missed_page {
            self.unsent.extend(page);
            self.cursor = cursor;
        }
        cursor == self.cursor
    }

    pub(super) fn insert(&mut self, record: RecordRef) {
        self.unsent.insert(record);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.unsent.is_empty()
    }

    /// An empty page, which leaves the stream as it is.
    pub(super) fn pause(&self) -> (Cursor, &[RecordRef]) {
        (self.cursor, &[])
    }

    /// `revision` is the newest that any record has.
    pub(super) fn next_page(&mut self, revision: u64) -> (Cursor, &[RecordRef]) {
        let limit = |record| {
            if matches!(record, RecordRef::Group(_)) {
                MAX_PAGE_GROUPS
            } else {
                MAX_PAGE_RECORDS
            }
        };
        while let Some(&record) = self.unsent.first()
            && self.unconfirmed.len() < limit(record)
        {
            self.unsent.pop_first();
            self.unconfirmed.push(record);
        }

        self.cursor.position += 1;
        if self.unsent.is_empty() {
            self.cursor.received_through = revision;
        }
        (self.cursor, &self.unconfirmed)
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::{GroupId, VolumeId};

    use super::*;

    #[test]
    fn a_lost_page_is_sent_again_and_an_older_cursor_ends_the_stream() {
        let [group, volume] = [RecordRef::Group(GroupId(9)), RecordRef::Volume(VolumeId(1))];
        let mut stream = DeltaStream::new(5, BTreeSet::new());
        let (first, _) = stream.next_page(0);
        assert!(stream.resume(first));

        stream.insert(volume);
        assert_eq!(stream.next_page(1).1, [volume]);
        stream.insert(group);
        assert!(stream.resume(first), "the server never got that page");
        let (second, page) = stream.next_page(2);
        assert_eq!(page, [group, volume]);

        assert!(stream.resume(second));
        assert_eq!(stream.next_page(2).1, []);
        assert!(!stream.resume(first));
    }
}
