//! The writes and trims that have no number yet.
//!
//! A request is atomic for each of the volume's *units*, which are one to sixteen blocks. Changes are
//! acknowledged in any order, and a crash may keep any of those that are not. So every change covers
//! whole units: a request is widened to them, and is cut only between them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use smallvec::SmallVec;
use stonework_log::Tops;
use stonework_map::{BLOCK_BYTES, MAX_SEGMENT_BLOCKS, Volume};
use stonework_segment::part_blocks;

use crate::Progress;
use crate::request::zeros;
use crate::writing::edges::{Edge, Edges};
use crate::writing::extents::{Extent, Extents, Place};
use crate::writing::gathering::MIN_WRITE_BLOCKS;
use crate::writing::ticket::Ticket;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// A write or a trim is cut into at most three pieces: its whole units, and a patch at each end.
pub enum Piece {
    Whole(Extent),
    /// Bytes for a part of one unit.
    Patch {
        edge: Rc<Edge>,
        offset: usize,
        bytes: Bytes,
        is_trim: bool,
    },
}

pub type Pieces = SmallVec<[Piece; 3]>;

impl Piece {
    pub fn edge(&self) -> Option<&Edge> {
        match self {
            Self::Whole(_) => None,
            Self::Patch { edge, .. } => Some(edge),
        }
    }

    pub fn blocks(&self) -> Range<u64> {
        match self {
            Self::Whole(extent) => extent.blocks.clone(),
            Self::Patch { edge, .. } => edge.blocks(),
        }
    }

    /// The number of blocks that get data, or `None` for a trim. Zeros in a part of a hole leave it a
    /// hole, so that no trim needs new space.
    fn data_blocks(&self) -> Option<u64> {
        match self {
            Self::Whole(extent) => (extent.place != Place::Zeros).then(|| extent.len()),
            Self::Patch { edge, is_trim, .. } => {
                (!(*is_trim && edge.is_hole())).then(|| edge.blocks().count() as u64)
            }
        }
    }

    /// The whole blocks, given the changes that have begun so far.
    fn merged(&self) -> Extent {
        match self {
            Self::Whole(extent) => extent.clone(),
            Self::Patch {
                edge,
                offset,
                bytes,
                ..
            } => Extent {
                blocks: self.blocks(),
                number: 0,
                place: match self.data_blocks() {
                    Some(_) => Place::Memory(edge.merge(*offset, bytes)),
                    None => Place::Zeros,
                },
            },
        }
    }
}

struct Waiting {
    piece: Piece,
    /// How many of its blocks may have been holes.
    new_blocks: u64,
    ticket: Ticket,
}

/// What can take one number, from the front of the backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// So many blocks of small writes, in at most so many runs.
    Data { blocks: u64, runs: u64 },
    /// So many trims.
    Trim { runs: u64 },
    /// So many blocks that go straight into segments, in at most so many runs.
    Write { blocks: u64, runs: u64 },
}

/// What has been taken from the backlog for one number.
#[derive(Default)]
pub struct Batch {
    pub extents: Extents,
    pub new_blocks: u64,
    pub tickets: Vec<Ticket>,
}

/// The changes take their numbers in the order of this queue, which outlasts a deposition.
pub struct Backlog {
    queue: VecDeque<Waiting>,
    /// The pieces that wait to hear whether they may fill these holes, and later ones that overlap them.
    held: Vec<(Waiting, Vec<Extent>)>,
    edges: Edges,
    new_blocks: u64,
    unit_blocks: u64,
    part_blocks: u64,
    /// The fewest blocks that are worth a part of their own, which takes a whole slot.
    direct_blocks: u64,
}

impl Backlog {
    pub fn new(volume: &Volume, direct_blocks: u64) -> Self {
        let part_blocks = part_blocks(volume.code) as u64;
        Self {
            queue: VecDeque::new(),
            held: Vec::new(),
            edges: Edges::default(),
            new_blocks: 0,
            unit_blocks: volume.unit_blocks(),
            part_blocks,
            direct_blocks: direct_blocks.clamp(1, part_blocks - part_blocks / 16),
        }
    }

    /// The blocks of the units that these bytes touch.
    pub fn blocks_of(&self, bytes: &Range<u64>) -> Range<u64> {
        let unit_bytes = self.unit_blocks * BLOCK;
        let units = bytes.start / unit_bytes..bytes.end.div_ceil(unit_bytes);
        units.start * self.unit_blocks..units.end * self.unit_blocks
    }

    /// Cuts up a write of `data`, or else a trim. The patches' edges must then be filled.
    pub fn cut(&self, bytes: Range<u64>, data: Option<Bytes>) -> Pieces {
        let unit_bytes = self.unit_blocks * BLOCK;
        let head_end = bytes.start.next_multiple_of(unit_bytes).min(bytes.end);
        let tail_start = (bytes.end - bytes.end % unit_bytes).max(head_end);
        let ranges = [
            bytes.start..head_end,
            head_end..tail_start,
            tail_start..bytes.end,
        ];

        let pieces = ranges.into_iter().filter(|range| !range.is_empty());
        let pieces = pieces.map(|range| {
            let (skipped, length) = (range.start - bytes.start, range.end - range.start);
            let own = skipped as usize..(skipped + length) as usize;
            let data = data.as_ref().map(|data| data.slice(own));
            if length < unit_bytes {
                return Piece::Patch {
                    edge: self.edges.watch(self.blocks_of(&range)),
                    offset: (range.start % unit_bytes) as usize,
                    is_trim: data.is_none(),
                    bytes: data.unwrap_or_else(|| zeros(length as usize)),
                };
            }
            Piece::Whole(Extent {
                blocks: self.blocks_of(&range),
                number: 0,
                place: data.map_or(Place::Zeros, Place::Memory),
            })
        });
        pieces.collect()
    }

    /// Queues a request, of whose blocks at most `new_blocks` are holes.
    pub fn push(&mut self, pieces: Pieces, mut new_blocks: u64, ticket: Ticket) {
        for piece in pieces {
            let own = new_blocks.min(piece.data_blocks().unwrap_or(0));
            new_blocks -= own;
            self.new_blocks += own;
            let waiting = Waiting {
                ticket: ticket.share(piece.blocks()),
                piece,
                new_blocks: own,
            };
            self.queue_or_hold(waiting, Vec::new());
        }
        ticket.finish();
    }

    /// A held piece may have been merged already, so it would undo a change that overtook it in a unit.
    fn queue_or_hold(&mut self, waiting: Waiting, holes: Vec<Extent>) {
        let overlaps = |(held, _): &(Waiting, _)| {
            let (own, other) = (waiting.piece.blocks(), held.piece.blocks());
            own.start < other.end && other.start < own.end
        };
        match holes.is_empty() && !self.held.iter().any(overlaps) {
            true => self.queue.push_back(waiting),
            false => self.held.push((waiting, holes)),
        }
    }

    /// Queues the changes that a deposition has interrupted, ahead of all others.
    ///
    /// Only each block's newest change is repeated. An older one may have shown through a merge or a
    /// pack already, and would take effect twice.
    pub fn repeat(&mut self, newest: Extents, tickets: Vec<Ticket>) {
        self.release();
        let later = std::mem::take(&mut self.queue);
        let all = Ticket::new(|refused| {
            for ticket in tickets {
                ticket.finish_repeated(&refused);
            }
        });
        let pieces = newest.into_iter().map(|extent| {
            self.edges.take_back(&extent);
            Piece::Whole(Extent {
                number: 0,
                ..extent
            })
        });
        self.push(pieces.collect(), u64::MAX, all);
        self.queue.extend(later);
    }

    /// The edges that have seen a repeated change begin. They must be filled again before any piece is taken.
    pub fn outdated_edges(&self) -> Vec<Rc<Edge>> {
        self.edges.outdated()
    }

    /// For each queued piece, the blocks that it gives data.
    pub fn written_blocks(&self) -> Vec<Range<u64>> {
        let of =
            |Waiting { piece, .. }: &Waiting| piece.data_blocks().map_or(0..0, |_| piece.blocks());
        self.queue.iter().map(of).collect()
    }

    /// The first pieces are known to fill just these ascending holes. Those that fill any stand aside,
    /// until they are released or refused.
    pub fn hold(&mut self, holes: Vec<Vec<Extent>>) {
        let mut holes = holes.into_iter();
        for mut waiting in std::mem::take(&mut self.queue) {
            let own = holes.next();
            if let Some(own) = &own {
                self.new_blocks -= waiting.new_blocks;
                let holes: u64 = own.iter().map(Extent::len).sum();
                waiting.new_blocks = (waiting.piece.data_blocks()).map_or(0, |all| {
                    all.min(holes + self.trimmed_blocks(&waiting.piece.blocks()))
                });
                self.new_blocks += waiting.new_blocks;
            }
            self.queue_or_hold(waiting, own.unwrap_or_default());
        }
    }

    /// At least the number of these blocks that the waiting trims will make holes.
    pub fn trimmed_blocks(&self, blocks: &Range<u64>) -> u64 {
        let all = self
            .queue
            .iter()
            .chain(self.held.iter().map(|(waiting, _)| waiting));
        all.map(|waiting| match &waiting.piece {
            Piece::Whole(extent) => extent.zeros_in(blocks),
            Piece::Patch { .. } => 0,
        })
        .sum()
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// The requests whose pieces wait to fill holes, each once.
    pub fn held_requests(&self) -> Vec<Progress> {
        let held = self.held.iter().filter(|(_, holes)| !holes.is_empty());
        let mut seen = BTreeSet::new();
        let requests = held.filter_map(|(it, _)| it.ticket.request());
        requests
            .filter(|it| seen.insert(it.id()))
            .cloned()
            .collect()
    }

    /// Queues the held pieces again.
    pub fn release(&mut self) {
        (self.queue).extend(self.held.drain(..).map(|(waiting, _)| waiting));
    }

    /// Cuts the units with holes out of the held pieces. The rest of each is still written, since a
    /// repeated piece may stand for overwrites that it has replaced.
    pub fn refuse(&mut self) {
        self.refuse_if(|_| true);
    }

    /// The same for one request.
    pub fn withdraw(&mut self, request: &Progress) {
        self.refuse_if(|ticket| ticket.request().is_some_and(|it| it.id() == request.id()));
    }

    fn refuse_if(&mut self, is_refused: impl Fn(&Ticket) -> bool) {
        for (waiting, holes) in std::mem::take(&mut self.held) {
            if holes.is_empty() || !is_refused(&waiting.ticket) {
                self.queue_or_hold(waiting, holes);
                continue;
            }

            let (mut dropped, blocks) = (Tops::default(), waiting.piece.blocks());
            for Range { start, end } in holes.iter().map(|hole| &hole.blocks) {
                dropped.raise(self.blocks_of(&(start * BLOCK..end * BLOCK)), ());
            }
            let mut rest = Pieces::new();
            if let Piece::Whole(extent) = &waiting.piece {
                let runs = dropped.gaps(blocks.clone());
                rest.extend(runs.map(|run| Piece::Whole(extent.clip(&run))));
            }

            let empty_blocks: u64 = holes.iter().map(|hole| hole.zeros_in(&blocks)).sum();
            let dropped = Vec::from_iter(dropped.runs(blocks).map(|(run, ())| run));
            let may_hold_data = empty_blocks < dropped.iter().map(|run| run.end - run.start).sum();
            self.new_blocks -= waiting.new_blocks;
            waiting.ticket.refuse(&dropped, may_hold_data);
            self.push(rest, 0, waiting.ticket);
        }
    }

    /// Refuses every piece, whether it is an overwrite or a trim.
    pub fn refuse_all(&mut self) {
        self.release();
        self.new_blocks = 0;
        for Waiting { piece, ticket, .. } in self.queue.drain(..) {
            ticket.refuse(&[piece.blocks()], true);
            ticket.finish();
        }
    }

    /// Drops everything, unacknowledged.
    pub fn clear(&mut self) {
        self.queue.clear();
        self.held.clear();
        self.new_blocks = 0;
    }

    /// At least the number of holes that the queued writes fill.
    pub fn new_blocks(&self) -> u64 {
        self.new_blocks
    }

    /// The most that can take the next number, with at most so many blocks or trims in the log. A data
    /// entry ends where `unpacked` reaches `pack_blocks`, so that the pack has only whole parts.
    pub fn peek(&self, max_blocks: u64, unpacked: &Extents, pack_blocks: u64) -> Option<Next> {
        let pieces = self.queue.iter().map(|waiting| &waiting.piece);
        match self.queue.front()?.piece.data_blocks() {
            None => {
                let trims = pieces.take_while(|piece| piece.data_blocks().is_none());
                let runs = trims.take(max_blocks as usize).count() as u64;
                Some(Next::Trim { runs })
            }
            Some(blocks) if blocks >= self.direct_blocks => Some(Next::Write {
                blocks: self.direct_share(blocks),
                runs: 1,
            }),
            Some(_) => {
                let is_small = |blocks: u64| blocks < self.direct_blocks;
                let mut small =
                    pieces.take_while(|piece| piece.data_blocks().is_some_and(is_small));
                let (mut blocks, mut runs, mut room) = (0, 0, pack_blocks - unpacked.blocks());
                while blocks < max_blocks
                    && room > 0
                    && let Some(own) = small.next().map(Piece::blocks)
                {
                    let known = unpacked.blocks_in(&own);
                    let taken = (own.end - own.start).min(known + room);
                    (blocks, runs, room) = (blocks + taken, runs + 1, room - (taken - known));
                }
                let blocks = blocks.min(max_blocks.next_multiple_of(self.unit_blocks));
                Some(Next::Data { blocks, runs })
            }
        }
    }

    /// What fills one whole part, two, and so on, from the writes at the front. In the log they would cost twice
    /// their size, and then be packed all the same. A small write waits for a large one only if `takes_large`.
    pub fn gather(&self, takes_large: bool) -> Vec<Next> {
        let is_taken = |blocks: u64| takes_large || blocks < self.direct_blocks;
        let pieces = self.queue.iter().map(|waiting| &waiting.piece);
        let writes = pieces.take_while(|piece| piece.data_blocks().is_some_and(is_taken));
        let mut sums = writes.clone().scan(0, |sum, piece| {
            *sum += piece.blocks().count() as u64;
            Some(*sum)
        });
        if !sums.any(|sum| sum >= self.part_blocks) {
            return Vec::new();
        }

        // A block that is written twice is stored once, and the second write may split the first.
        let (mut offers, mut covered) = (Vec::new(), Tops::default());
        let (mut taken, mut runs, mut room) = (0, 0, self.part_blocks);
        for mut own in writes.map(Piece::blocks) {
            own.end = own.end.min(own.start + MAX_SEGMENT_BLOCKS as u64 - taken);
            if own.is_empty() {
                break;
            }
            runs += 1 + u64::from(covered.runs(own.clone()).next().is_some());
            for mut gap in covered.gaps(own.clone()) {
                while gap.end - gap.start >= room {
                    gap.start += std::mem::replace(&mut room, self.part_blocks);
                    let blocks = taken + gap.start - own.start;
                    offers.push(Next::Write { blocks, runs });
                }
                room -= gap.end - gap.start;
            }
            taken += own.end - own.start;
            covered.raise(own, ());
        }
        offers
    }

    /// The blocks in the queue, if all its changes are writes that may wait to be [gathered](Self::gather), and
    /// one segment could take them.
    pub fn patient_blocks(&self) -> Option<u64> {
        self.queue.iter().try_fold(0, |sum, Waiting { piece, .. }| {
            let blocks = piece.data_blocks().filter(|_| piece.edge().is_none())?;
            let is_patient = (MIN_WRITE_BLOCKS..self.direct_blocks).contains(&blocks);
            Some(sum + blocks).filter(|&sum| is_patient && sum <= MAX_SEGMENT_BLOCKS as u64)
        })
    }

    /// About half as much, unless it is the least already.
    pub fn halve(&self, next: Next) -> Option<Next> {
        match next {
            Next::Data { blocks, runs } => {
                let units = blocks / self.unit_blocks / 2;
                (units > 0).then_some(Next::Data {
                    blocks: units * self.unit_blocks,
                    runs: runs.min(units),
                })
            }
            Next::Trim { runs } => (runs > 1).then_some(Next::Trim { runs: runs / 2 }),
            Next::Write { blocks, runs } => (blocks > self.part_blocks).then_some(Next::Write {
                blocks: (blocks / 2).next_multiple_of(self.part_blocks),
                runs,
            }),
        }
    }

    /// How many of a large write's blocks go into its next segment.
    fn direct_share(&self, blocks: u64) -> u64 {
        let blocks = blocks.min(MAX_SEGMENT_BLOCKS as u64);
        match blocks % self.part_blocks {
            rest if rest < self.direct_blocks => blocks - rest,
            _ => blocks,
        }
    }

    /// Takes what `peek`, `gather` or `halve` has offered. The caller gives it the next number at once.
    ///
    /// No piece changes its kind meanwhile, since data entries make no holes, and trims fill none.
    pub fn take(&mut self, next: Next) -> Batch {
        let mut batch = Batch::default();
        match next {
            Next::Data { mut blocks, .. } => {
                while blocks > 0 {
                    blocks -= self.take_front(blocks, &mut batch);
                }
            }

            Next::Trim { runs } => {
                (0..runs).for_each(|_| _ = self.take_front(u64::MAX, &mut batch))
            }
            Next::Write { mut blocks, .. } => {
                while blocks > 0 {
                    blocks -= self.take_front(blocks, &mut batch);
                }
                self.detach_front();
            }
        }
        batch
    }

    /// Moves at most so many blocks of the first piece into the batch, and says how many.
    fn take_front(&mut self, max_blocks: u64, batch: &mut Batch) -> u64 {
        let mut front = self.queue.pop_front().expect("it was offered");
        let mut extent = front.piece.merged();
        let new_blocks = front.new_blocks.min(max_blocks);

        if extent.len() > max_blocks {
            let cut = extent.blocks.start + max_blocks;
            front.piece = Piece::Whole(extent.clip(&(cut..u64::MAX)));
            front.new_blocks -= new_blocks;
            extent = extent.clip(&(0..cut));
            batch.tickets.push(front.ticket.split_to(cut));
            self.queue.push_front(front);
        } else {
            batch.tickets.push(front.ticket);
        }

        assert!(extent.blocks.start.is_multiple_of(self.unit_blocks));
        assert!(extent.blocks.end.is_multiple_of(self.unit_blocks));
        self.new_blocks -= new_blocks;
        batch.new_blocks += new_blocks;
        self.edges.overwrite(&extent);
        let blocks = extent.len();
        batch.extents.insert(extent);
        blocks
    }

    /// The small rest of a large write stays in the buffer until a pack, and would keep the whole
    /// write's memory.
    fn detach_front(&mut self) {
        if let Some(Piece::Whole(extent)) = self.queue.front_mut().map(|front| &mut front.piece)
            && extent.len() < self.direct_blocks
            && let Place::Memory(data) = &mut extent.place
        {
            *data = Bytes::copy_from_slice(data);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn extent(blocks: Range<u64>, byte: u8) -> Extent {
        let data = vec![byte; blocks.clone().count() * BLOCK_BYTES];
        Extent {
            blocks,
            number: 0,
            place: Place::Memory(data.into()),
        }
    }

    fn hole(blocks: Range<u64>) -> Extent {
        Extent {
            place: Place::Zeros,
            ..extent(blocks, 0)
        }
    }

    fn write(backlog: &mut Backlog, extent: Extent) {
        let pieces = Pieces::from_iter([Piece::Whole(extent)]);
        backlog.push(pieces, 0, Ticket::new(|_| ()));
    }

    fn backlog() -> Backlog {
        Backlog {
            queue: VecDeque::new(),
            held: Vec::new(),
            edges: Edges::default(),
            new_blocks: 0,
            unit_blocks: 1,
            part_blocks: 64,
            direct_blocks: 32,
        }
    }

    #[test]
    fn gathered_writes_fill_whole_parts_however_they_overlap() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..500 {
            let mut backlog = backlog();
            for _ in 0..rng.random_range(1..60) {
                let start = rng.random_range(0..400);
                write(
                    &mut backlog,
                    extent(start..start + rng.random_range(1..80), 1),
                );
            }
            let offers = backlog.gather(rng.random());
            let parts = rng.random_range(0..=offers.len());
            if let Some(&next @ Next::Write { runs, .. }) = offers[..parts].last() {
                let extents = backlog.take(next).extents;
                assert_eq!(extents.blocks(), parts as u64 * 64);
                assert!(extents.len() as u64 <= runs);
            }
        }
    }

    /// Its first block has been trimmed since, and a second attempt would write it again.
    #[test]
    fn a_write_is_not_refused_for_a_block_that_it_has_written() {
        let (mut backlog, (sender, refusals)) = (backlog(), std::sync::mpsc::channel());
        let ticket = Ticket::new(move |refused| sender.send(refused.runs).unwrap());
        backlog.push(
            Pieces::from_iter([Piece::Whole(extent(0..2, 1))]),
            0,
            ticket,
        );
        let first = backlog.take(Next::Data { blocks: 1, runs: 1 });
        first.tickets.into_iter().for_each(Ticket::finish);

        write(&mut backlog, extent(0..1, 2));
        let begun = backlog.take(Next::Data { blocks: 2, runs: 2 });
        backlog.repeat(begun.extents, begun.tickets);
        backlog.hold(vec![vec![hole(0..1)], Vec::new()]);
        backlog.refuse();
        let last = backlog.take(Next::Data { blocks: 1, runs: 1 });
        last.tickets.into_iter().for_each(Ticket::finish);
        assert_eq!(refusals.try_recv(), Ok(Vec::new()));
    }

    /// A lying holder can leave a unit of which only some blocks hold data.
    #[test]
    fn a_dropped_trim_has_had_its_effect_only_if_its_whole_unit_is_a_hole() {
        for (holes, may_hold_data) in [(2..16, true), (0..16, false)] {
            let (mut backlog, (sender, refusals)) = (backlog(), std::sync::mpsc::channel());
            backlog.unit_blocks = 16;
            let pieces = backlog.cut(0..BLOCK, None);
            backlog.edges.overwrite(&extent(0..16, 1));
            let ticket = Ticket::new(move |refused| sender.send(refused.may_hold_data).unwrap());
            backlog.push(pieces, 0, ticket);
            backlog.hold(vec![vec![hole(holes)]]);
            backlog.refuse();
            assert_eq!(refusals.try_recv(), Ok(may_hold_data));
        }
    }

    /// The repeated block may be one sector, merged with contents that the later write replaces.
    #[test]
    fn a_repeated_write_stays_ahead_of_a_later_one_that_is_held() {
        let mut backlog = backlog();
        write(&mut backlog, extent(1..3, 1));
        backlog.hold(vec![vec![hole(2..3)]]);

        write(&mut backlog, extent(0..1, 2));
        let begun = backlog.take(Next::Data { blocks: 1, runs: 1 });
        write(&mut backlog, extent(0..2, 3));
        backlog.repeat(begun.extents, begun.tickets);
        backlog.release();
        assert_eq!(backlog.written_blocks(), [0..1, 1..3, 0..2]);
    }
}
