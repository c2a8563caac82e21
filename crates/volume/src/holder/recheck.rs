//! What a holder does each minute in place of a commit that its manager has put off.
//!
//! **Problem.** A server may acknowledge a write and drop it. Servers repair only what is committed, so until a commit
//! that lie uses up the write's redundancy, and a second server's lie loses the write. A large fleet's manager cannot
//! bear a commit of each volume in each minute.
//!
//! **Rule.** The holder gets new quorums for all that is uncommitted, which takes no manager. It packs the logged
//! blocks, appends each earlier notice again, and asks for a leaf of each part that those name. If n − f members do not
//! serve one, it commits at once, and so has the members rebuild the part. It also commits if there is too much to check.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use stonework_log::{Appender, Entry, EntryKind};
use stonework_map::{Line, Rows, SegmentId};
use stonework_mutant::mutant;
use stonework_task::Session;
use stonework_wire::{Body, Priority, Refusal, Reply};

use crate::writing::append::PlainEntry;
use crate::writing::entry::Placed;

/// The most notices and parts that are checked. Beyond that, a commit is the lesser work.
const MAX_ITEMS: usize = 128;

/// The parts that are asked for side by side.
const WINDOW: usize = 8;

struct Notice {
    number: u64,
    kind: EntryKind,
    payload: Vec<u8>,
    lines: Vec<Line>,
}

/// The notices that no commit has, as long as they are few enough to be checked.
#[derive(Default)]
pub struct Notices {
    kept: VecDeque<Notice>,
    /// The highest number of a notice that has not been kept, until a commit has that.
    left_out: Option<u64>,
}

impl Notices {
    /// Notes an entry that is about to be appended. A pack replaces the data entries, so those are not kept.
    pub fn note(&mut self, entry: &PlainEntry, segments: &[Placed]) {
        if entry.kind == EntryKind::Data {
            return;
        }
        let lines = || segments.iter().map(|it| &it.segment.line);
        let all = self.kept.iter().flat_map(|it| &it.lines).chain(lines());
        if self.left_out.is_some()
            || self.kept.len() + all.map(|it| it.shape.parts()).sum::<usize>() >= MAX_ITEMS
        {
            self.left_out = self.left_out.max(Some(entry.number));
            return;
        }
        self.kept.push_back(Notice {
            number: entry.number,
            kind: entry.kind,
            payload: entry.head.clone(),
            lines: lines().cloned().collect(),
        });
    }

    /// The commit with this number has landed.
    pub fn retire(&mut self, commit: u64) {
        self.kept.retain(|it| it.number > commit);
        self.left_out.take_if(|it| *it < commit);
    }

    /// Begins to check the notices up to this number, unless there are too many. The result says whether all is there.
    pub fn recheck(
        &self,
        session: &Session,
        appender: &Appender,
        through: u64,
    ) -> Option<impl Future<Output = bool> + use<>> {
        if self.left_out.is_some() {
            return None;
        }
        let notices = || self.kept.iter().filter(|it| it.number <= through);
        let repeated = notices().filter(|_| !mutant!(recheck_repeats_nothing));
        let appends = join_all(repeated.map(|notice| {
            appender.append(Entry {
                number: notice.number,
                kind: notice.kind,
                payload: &[&notice.payload],
                drop_through: 0,
            })
        }));

        let lines = notices().flat_map(|it| &it.lines);
        let parts_of = |line: &Line| {
            let segment = line.segment;
            (0..line.shape.parts() as u8).map(move |part| (segment, part))
        };
        let (parts, session) = (Vec::from_iter(lines.flat_map(parts_of)), session.clone());
        Some(async move {
            let answers = stream::iter(parts).map(|(id, part)| is_stored(&session, id, part));
            let are_stored = answers.buffer_unordered(WINDOW).all(std::future::ready);
            let are_stored = are_stored.await || mutant!(recheck_ignores_parts);
            appends.await;
            are_stored
        })
    }
}

/// Whether n − f members serve a leaf of the part. That shows as much as a new certificate would. The leaves need no
/// check, since a member that sends a false one is faulty now.
async fn is_stored(session: &Session, segment: SegmentId, part: u8) -> bool {
    let Some(group) = session.credentials().group(segment.group).cloned() else {
        return false;
    };
    let (mut round, rows) = (session.round(Priority::Background), Rows::first(1));
    for seat in &group.members {
        let get = Body::Get {
            segment,
            part,
            rows,
        };
        round.send(seat.endpoint.server, get, Bytes::new());
    }

    let (mut having, mut lacking) = (BTreeSet::new(), BTreeSet::new());
    while having.len() < group.code.quorum() && lacking.len() <= group.code.faults() {
        let answer = round.next().await;
        match answer.result {
            Ok(Reply::Leaves { .. }) => _ = having.insert(answer.index),
            Ok(_) | Err(Refusal::Missing) => _ = lacking.insert(answer.index),
            Err(_) => {}
        }
    }
    having.len() >= group.code.quorum()
}
