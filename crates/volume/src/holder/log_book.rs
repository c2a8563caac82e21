//! The holder's account of its log: the numbers, the quota, and what the members may drop.

use std::collections::{BTreeMap, VecDeque};

use stonework_mutant::mutant;

use crate::writing::entry::History;

/// What a holder has begun under a number, other than a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Data,
    Trim,
    /// A large write.
    Write,
    Pack,
}

/// What the entries of one kind take of the log's quota, the oldest first.
#[derive(Default)]
struct Charges {
    entries: VecDeque<(u64, u64)>,
    bytes: u64,
}

impl Charges {
    fn add(&mut self, number: u64, bytes: u64) {
        self.entries.push_back((number, bytes));
        self.bytes += bytes;
    }

    fn drop_through(&mut self, through: u64) {
        while let Some((_, bytes)) = self.entries.pop_front_if(|entry| entry.0 <= through) {
            self.bytes -= bytes;
        }
    }
}

/// Knows at least as much to be in the log as any correct member stores, since each `Append` carries
/// all that has let entries go.
#[derive(Default)]
pub struct LogBook {
    last_number: u64,
    history: History,
    unacknowledged: BTreeMap<u64, Kind>,
    /// The packs above `drop_through`.
    packs: VecDeque<u64>,
    drop_through: u64,
    data: Charges,
    notices: Charges,
}

impl LogBook {
    /// Goes on from above this number.
    pub fn new(last_number: u64) -> Self {
        Self {
            last_number,
            ..Self::default()
        }
    }

    /// Whatever the holder begins takes its number at once. That orders it against every pack and
    /// commit, however long its segments then take.
    pub fn take_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// Takes a number, and so much of the quota, for an entry that may be sent later.
    pub fn begin(&mut self, kind: Kind, charge: u64) -> (u64, History) {
        let (number, history) = (self.take_number(), self.history);
        self.unacknowledged.insert(number, kind);
        self.history.previous = number;
        if kind == Kind::Data {
            self.data.add(number, charge);
        } else {
            self.notices.add(number, charge);
            self.history.previous_notice = number;
        }
        if kind == Kind::Pack {
            self.packs.push_back(number);
        }
        self.release_packs();
        (number, history)
    }

    /// A quorum has the entry, or it is obsolete.
    pub fn acknowledge(&mut self, number: u64) {
        self.unacknowledged.remove(&number);
        self.release_packs();
    }

    /// A pack leaves out the blocks that an earlier notice overwrites. If that notice were never
    /// durable, those blocks would need their data entries. So data entries go only up to a pack that
    /// is acknowledged, and only once every notice before it is too.
    fn release_packs(&mut self) {
        let holds_back = |kind: Kind| match kind {
            Kind::Data => false,
            Kind::Pack => !mutant!(drops_before_notice),
            Kind::Trim | Kind::Write => !mutant!(drops_past_notices),
        };
        let mut notices = self.unacknowledged.iter();
        let first_notice = notices.find(|(_, kind)| holds_back(**kind));
        let first_notice = first_notice.map_or(u64::MAX, |(&number, _)| number);

        while let Some(pack) = self.packs.pop_front_if(|pack| *pack < first_notice) {
            self.drop_through = pack;
            self.data.drop_through(pack);
        }
    }

    /// The commit with this number has landed, and every change below it has been acknowledged.
    pub fn retire(&mut self, number: u64) {
        assert!(self.acknowledged_below() > number);
        self.data.drop_through(number);
        self.notices.drop_through(number);
    }

    /// The members may drop the data entries up to here.
    pub fn drop_through(&self) -> u64 {
        self.drop_through
    }

    pub fn acknowledged_below(&self) -> u64 {
        let first = self.unacknowledged.first_key_value();
        first.map_or(self.last_number + 1, |(&number, _)| number)
    }

    /// What packs can free of the quota.
    pub fn data_bytes(&self) -> u64 {
        self.data.bytes
    }

    /// What only a commit can free of the quota.
    pub fn notice_bytes(&self) -> u64 {
        self.notices.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_entries_stay_until_their_pack_and_every_earlier_notice_are_acknowledged() {
        let mut book = LogBook::new(10);
        let kinds = [Kind::Data, Kind::Write, Kind::Pack, Kind::Data];
        let [data, write, pack, later] = kinds.map(|kind| book.begin(kind, 100).0);

        for number in [data, later, pack] {
            book.acknowledge(number);
            assert_eq!((book.drop_through(), book.data_bytes()), (0, 200));
        }
        assert_eq!(book.acknowledged_below(), write);

        book.acknowledge(write);
        assert_eq!((book.drop_through(), book.data_bytes()), (pack, 100));
        assert_eq!(book.notice_bytes(), 200);

        let commit = book.take_number();
        book.retire(commit);
        assert_eq!((book.data_bytes(), book.notice_bytes()), (0, 0));
    }
}
