//! Reading places: many ahead of time, or one at once.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::disk::Disk;
use super::format::{Kind, Place, Position};
use super::io::{Buffer, SECTOR_BYTES, Task, Transfer};
use super::ledger::Pool;
use super::prefetch::Want;

/// Reading through a gap this small is cheaper than a second read.
const GAP_BYTES: u64 = 16 << 10;
const SPAN_BYTES: u64 = 1 << 20;
/// A fetch sends so much at a time, so that no sync and no small read finds a long queue in the device.
const VOLLEY_BYTES: usize = 256 << 10;
const GENTLE_VOLLEY_BYTES: usize = 96 << 10;
/// The least that a read counts for in a volley.
const READ_COST_BYTES: usize = 12 << 10;
/// Background work waits for a gap for at most so many turns of the loop.
const MOST_PASSED_OVER: usize = 8;
/// Past this, a request reads for itself, which slows the loop to the disk's pace.
const FETCHING_BYTES: usize = 64 << 20;

/// Who waits for a fetch.
#[derive(Clone)]
pub(super) enum Reader {
    Request(Box<Want>),
    Census,
    Remains,
    Collector(Pool),
    Scrubber,
    Replay,
}

/// Stretches of segments, in order and unchecked.
#[derive(Default)]
pub(super) struct Fetched(Vec<(Position, Buffer)>);

impl Reader {
    fn is_background(&self) -> bool {
        !matches!(self, Self::Request(_) | Self::Replay)
    }
}

impl Fetched {
    /// The span that `place` would be in, and its offset.
    fn span(&self, place: Place) -> Option<(&[u8], u32)> {
        let after = self.0.partition_point(|(start, _)| (start.segment, start.offset) <= (place.segment, place.offset));
        let (start, span) = self.0[..after].last().filter(|(start, _)| start.segment == place.segment)?;
        (place.end() <= u64::from(start.offset) + span.len() as u64).then_some((span, start.offset))
    }

    /// The bytes at `place`, if they are here and intact.
    pub fn get(&self, place: Place) -> Option<&[u8]> {
        self.span(place).and_then(|(span, offset)| place.within(span, offset))
    }
}

struct Fetch {
    reader: Reader,
    fetched: Fetched,
    /// The lengths of its spans, of which the first `sent` have gone to the queue.
    lengths: Vec<usize>,
    sent: usize,
    flying: usize,
}

/// What was fetched for the requests of this turn, in the order in which they are handled.
#[derive(Default)]
pub(super) struct AtHand {
    fetched: Vec<Fetched>,
    last: usize,
}

impl AtHand {
    pub fn push(&mut self, fetched: Fetched) {
        if !fetched.0.is_empty() {
            self.fetched.push(fetched);
        }
    }

    pub fn clear(&mut self) {
        self.fetched.clear();
        self.last = 0;
    }

    /// Whether `place` is here and intact. If so, `found` gives its bytes.
    fn find(&mut self, place: Place) -> bool {
        let mut order = (self.last..self.fetched.len()).chain((0..self.last).rev());
        order.find(|&at| self.fetched[at].get(place).is_some()).inspect(|&at| self.last = at).is_some()
    }

    fn found(&self, place: Place) -> Option<&[u8]> {
        let (span, offset) = self.fetched[self.last].span(place)?;
        Some(&span[(place.offset - offset) as usize..][..place.length as usize])
    }
}

#[derive(Default)]
pub(super) struct Reads {
    next_number: u64,
    fetching: HashMap<u64, Fetch>,
    fetching_bytes: usize,
    /// How many of them somebody waits for.
    awaited: usize,
    /// Background fetches that wait for a gap, and the turns that have passed since there was one.
    yielding: VecDeque<u64>,
    passed_over: usize,
    /// While background work may take its time: how many gentle volleys it sends as one.
    pub gentleness: Option<usize>,
    pub finished: VecDeque<(Reader, Fetched)>,
    pub at_hand: AtHand,
}

impl Reads {
    pub fn is_saturated(&self) -> bool {
        self.fetching_bytes > FETCHING_BYTES
    }

    fn end(&mut self, fetch: Fetch) {
        self.fetching_bytes -= fetch.lengths.iter().sum::<usize>();
        self.awaited -= usize::from(!fetch.reader.is_background());
        self.finished.push_back((fetch.reader, fetch.fetched));
    }
}

/// The whole sectors from `first` to `end`.
fn sectors(first: Place, end: u64) -> (Position, usize) {
    let offset = first.offset - first.offset % SECTOR_BYTES as u32;
    (Position { segment: first.segment, offset }, ((end - u64::from(offset)) as usize).next_multiple_of(SECTOR_BYTES))
}

impl Disk {
    /// Starts reading `places`, neighbours together. Whatever becomes of them, `reader` turns up in `reads.finished`.
    pub fn fetch(&mut self, reader: Reader, mut places: Vec<Place>) {
        places.retain(|&place| place.length > 0 && self.stream(place.segment.kind()).unwritten(place).is_none());
        places.sort_unstable();
        let number = self.reads.next_number;
        self.reads.next_number += 1;
        let mut fetch = Fetch { reader, fetched: Fetched::default(), lengths: Vec::new(), sent: 0, flying: 0 };
        let mut places = places.into_iter().peekable();
        while let Some(first) = places.next() {
            let mut end = first.end();
            while let Some(next) = places.next_if(|next| {
                let near = u64::from(next.offset) <= end + GAP_BYTES && end - u64::from(first.offset) < SPAN_BYTES;
                next.segment == first.segment && near
            }) {
                end = end.max(next.end());
            }
            let (start, bytes) = sectors(first, end);
            fetch.fetched.0.push((start, Buffer::default()));
            fetch.lengths.push(bytes);
        }
        let (bytes, is_background) = (fetch.lengths.iter().sum::<usize>(), fetch.reader.is_background());
        self.traffic.read_bytes += bytes as u64;
        self.traffic.reads += fetch.lengths.len() as u64;
        if fetch.lengths.is_empty() {
            return self.reads.finished.push_back((fetch.reader, fetch.fetched));
        }
        self.reads.fetching_bytes += bytes;
        self.reads.awaited += usize::from(!is_background);
        self.reads.fetching.insert(number, fetch);
        if is_background { self.reads.yielding.push_back(number) } else { self.send_volley(number) }
    }

    /// Sends a fetch's next spans, or ends it if it has no more.
    fn send_volley(&mut self, number: u64) {
        let Some(mut fetch) = self.reads.fetching.remove(&number) else { return };
        let mut room_bytes = match fetch.reader {
            Reader::Request(_) => VOLLEY_BYTES,
            Reader::Replay => usize::MAX,
            _ => self.reads.gentleness.map_or(usize::MAX, |volleys| volleys * GENTLE_VOLLEY_BYTES),
        };
        while room_bytes > 0 && fetch.sent < fetch.lengths.len() {
            let (span, start, bytes) = (fetch.sent, fetch.fetched.0[fetch.sent].0, fetch.lengths[fetch.sent]);
            fetch.sent += 1;
            let Some(file) = self.file(start.segment, false) else { continue };
            let read = Transfer::Read { fetch: number, span, buffer: Buffer::zeroed(bytes) };
            self.queue.push(Task::Transfer(file, start.offset.into(), read));
            fetch.flying += 1;
            room_bytes = room_bytes.saturating_sub(bytes.max(READ_COST_BYTES));
        }
        if fetch.flying > 0 {
            self.reads.fetching.insert(number, fetch);
        } else {
            self.reads.end(fetch);
        }
    }

    pub fn handle_read(&mut self, number: u64, span: usize, buffer: Buffer) {
        let Some(fetch) = self.reads.fetching.get_mut(&number) else { return };
        fetch.fetched.0[span].1 = buffer;
        fetch.flying -= 1;
        match fetch.flying {
            0 if fetch.sent < fetch.lengths.len() && fetch.reader.is_background() => {
                self.reads.yielding.push_back(number)
            }
            0 => self.send_volley(number),
            _ => {}
        }
    }

    /// Background work goes into the gaps between the reads of requests and the syncs, but waits for one only so long.
    pub fn is_backgrounds_turn(&mut self) -> bool {
        let is_awaited = self.reads.awaited > 0 || !self.stream(Kind::Journal).writes.is_empty();
        let yields = is_awaited && self.reads.gentleness.is_some() && self.reads.passed_over < MOST_PASSED_OVER;
        self.reads.passed_over = if yields { self.reads.passed_over + 1 } else { 0 };
        !yields
    }

    pub fn start_background_reads(&mut self) {
        while let Some(number) = self.reads.yielding.pop_front() {
            self.send_volley(number);
        }
    }

    /// Whether `place` is among what was fetched, be it intact or not, or has yet to be written.
    pub fn has_in_memory(&self, place: Place, fetched: &Fetched) -> bool {
        fetched.span(place).is_some() || self.stream(place.segment.kind()).unwritten(place).is_some()
    }

    /// The bytes at `place`, unless they are damaged. Waits for the disk if `fetched` lacks them.
    pub fn read<'a>(&'a mut self, place: Place, fetched: &'a Fetched) -> Option<&'a [u8]> {
        if place.length == 0 {
            return Some(&[]);
        }
        if let Some(bytes) = fetched.get(place) {
            return Some(bytes);
        }
        if self.stream(place.segment.kind()).unwritten(place).is_some() {
            return self.stream(place.segment.kind()).unwritten(place);
        }
        if self.reads.at_hand.find(place) {
            return self.reads.at_hand.found(place);
        }
        let file = self.file(place.segment, false)?;
        self.traffic.reads += 1;
        self.traffic.waiting_reads += 1;
        let (start, bytes) = sectors(place, place.end());
        self.traffic.read_bytes += bytes as u64;
        self.scratch.resize(bytes);
        let read = file.read(&mut self.scratch, start.offset.into()).ok()?;
        place.within(&self.scratch[..read], start.offset)
    }
}
