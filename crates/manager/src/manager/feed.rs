//! The records that one server has yet to hear of.
//!
//! A feed names records and holds none, so a record that changes many times is sent once, as it is by then. It lives
//! only in memory: a cursor that is not one of its last two starts a new feed, of all that concerns the server
//! but the deletions that it has heard of.

use std::collections::BTreeSet;

use stonework_control::Cursor;
use stonework_map::{GroupId, VolumeId};

/// A server checks each record's signature before it reports again, which a page must leave it time for.
const PAGE_GROUPS: usize = 256;
const PAGE_ITEMS: usize = 1024;

/// Groups sort first, so that a volume never arrives before its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Item {
    Group(GroupId),
    Volume(VolumeId),
}

pub(super) struct Feed {
    /// That of the last page.
    cursor: Cursor,
    unsent: BTreeSet<Item>,
    /// The last page, until the server shows its cursor.
    unconfirmed: Vec<Item>,
}

impl Feed {
    pub(super) fn new(number: u64, items: BTreeSet<Item>) -> Self {
        Self { cursor: Cursor { feed: number, ..Cursor::default() }, unsent: items, unconfirmed: Vec::new() }
    }

    /// Takes the server's cursor. False if this feed cannot go on from there.
    pub(super) fn resume(&mut self, cursor: Cursor) -> bool {
        let page = std::mem::take(&mut self.unconfirmed);
        if cursor.feed == self.cursor.feed && cursor.position.checked_add(1) == Some(self.cursor.position) {
            self.unsent.extend(page);
            self.cursor = cursor;
        }
        cursor == self.cursor
    }

    pub(super) fn extend(&mut self, items: impl IntoIterator<Item = Item>) {
        self.unsent.extend(items);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.unsent.is_empty()
    }

    /// `revision` is the newest that any record has.
    pub(super) fn next_page(&mut self, revision: u64) -> (Cursor, &[Item]) {
        while let Some(&item) = self.unsent.first()
            && self.unconfirmed.len() < if matches!(item, Item::Group(_)) { PAGE_GROUPS } else { PAGE_ITEMS }
        {
            self.unsent.pop_first();
            self.unconfirmed.push(item);
        }
        self.cursor.position += 1;
        if self.unsent.is_empty() {
            self.cursor.heard_through = revision;
        }
        (self.cursor, &self.unconfirmed)
    }
}
