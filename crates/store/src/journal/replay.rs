//! Reading the journal at a start.
//!
//! A bad page is either a write that a crash has torn, which nobody was told of, or rot. The newest
//! pages say how far the journal was durable. A bad page below that has rotted, and the replay goes
//! on behind it. The first bad page beyond that is the end.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::sync_channel;

use super::chunks::{ChunkPlace, Chunks};
use super::{Header, Parsed, Parser, Record};
use crate::io::{Buffer, File, PAGE_BYTES, read_at_start};

/// The threads that read ahead and check pages, and how much they read at a time.
const THREADS: usize = 8;
const CHUNKS_PER_ROUND: usize = 4 * THREADS;

/// How a replay has ended.
pub(crate) struct Replay {
    pub(super) chunks: Chunks,
    /// The header of the new run's first page.
    pub next: Header,
    /// The last chunk in which a page has rotted.
    pub rotten_chunk: Option<u64>,
    /// The page after the last rotten one that may have had records about rows, live or not.
    pub page_after_loss: Option<u64>,
}

/// Some pages at the start of a place.
#[derive(Default)]
struct Stretch {
    bytes: Buffer,
    /// For each page that is sound, and may lie where it does.
    headers: Vec<Option<Header>>,
    has_failed: bool,
}

/// What the places of the file hold.
#[derive(Default)]
struct Survey {
    /// The newest header of each place that has a sound page.
    newest: BTreeMap<ChunkPlace, Header>,
    /// The highest of any header.
    durable: u64,
    tail: u64,
    run: u64,
    /// The places that could not be read, and have no sound page.
    unreadable: usize,
}

/// Gives `apply` the records of all whole batches and the records outside batches, in order.
pub(crate) fn replay(
    file: &dyn File,
    chunk_pages: u64,
    apply: impl FnMut(Parsed),
) -> io::Result<Replay> {
    // A process that was killed may have left writes that can be read, but are not yet durable.
    file.sync()?;
    let end = file.length()?.div_ceil(chunk_pages * PAGE_BYTES as u64);
    let survey = Survey::take(file, chunk_pages, end)?;
    let mut chunks = survey.chunks(chunk_pages, end);

    let mut reader = Reader::new(&survey, chunk_pages, apply);
    let places: Vec<_> = chunks.places.iter().copied().collect();
    let read = |place: Option<_>| match place {
        Some(place) => read_stretch(file, chunk_pages, place, chunk_pages),
        None => Ok(Stretch::default()),
    };
    let mut rounds = (places.chunks(CHUNKS_PER_ROUND)).map(|round| in_parallel(round, read));
    std::thread::scope(|scope| {
        // The next round is read while this one is parsed.
        let (sender, read_rounds) = sync_channel(0);
        scope.spawn(move || rounds.try_for_each(|round| sender.send(round).ok()));
        for stretch in read_rounds.into_iter().flatten() {
            if !reader.take_chunk(&stretch?) {
                break;
            }
        }
        io::Result::Ok(())
    })?;
    if reader.unreadable_pages > reader.sound_pages {
        return Err(fails_its_reads());
    }

    let rotten_chunk = reader.last_rotten.map(|page| page / chunk_pages);
    let next = reader.finish(&survey);
    let kept = next.number / chunk_pages + 1 - chunks.first;
    let beyond = chunks
        .places
        .split_off(chunks.places.len().min(kept as usize));
    chunks.ready.extend(beyond.into_iter().flatten());
    Ok(Replay {
        chunks,
        next,
        rotten_chunk,
        page_after_loss: reader.page_after_loss,
    })
}

/// To go on would discard what the disk may well have.
fn fails_its_reads() -> io::Error {
    io::Error::other("the disk fails most reads of the journal")
}

fn read_stretch(
    file: &dyn File,
    chunk_pages: u64,
    place: ChunkPlace,
    pages: u64,
) -> io::Result<Stretch> {
    let mut bytes = Buffer::zeroed(pages as usize * PAGE_BYTES);
    let has_failed = read_at_start(file, &mut bytes, place * chunk_pages * PAGE_BYTES as u64)?;
    let parse =
        |(index, page)| Header::parse(page).filter(|header| header.number % chunk_pages == index);
    let headers = (0..).zip(bytes.chunks(PAGE_BYTES)).map(parse).collect();
    Ok(Stretch {
        bytes,
        headers,
        has_failed,
    })
}

fn in_parallel<I: Copy + Sync, O: Send>(inputs: &[I], work: impl Fn(I) -> O + Sync) -> Vec<O> {
    let run = |share: &[I]| share.iter().copied().map(&work).collect::<Vec<_>>();
    if inputs.len() < CHUNKS_PER_ROUND {
        return run(inputs);
    }
    std::thread::scope(|scope| {
        let shares = inputs.chunks(inputs.len().div_ceil(THREADS));
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| run(share))).collect();
        let outputs = threads
            .into_iter()
            .map(|thread| thread.join().expect("reading does not panic"));
        outputs.flatten().collect()
    })
}

impl Survey {
    fn take(file: &dyn File, chunk_pages: u64, end: ChunkPlace) -> io::Result<Self> {
        let (mut written, chunk_bytes) = (Vec::new(), chunk_pages * PAGE_BYTES as u64);
        for place in 0..end {
            if !file.is_hole(place * chunk_bytes, chunk_bytes)? {
                written.push(place);
            }
        }
        let read = |pages| {
            move |place| {
                let stretch = read_stretch(file, chunk_pages, place, pages)?;
                let sound = stretch.headers.into_iter().flatten();
                let newest = sound.max_by_key(|header| (header.run, header.number));
                io::Result::Ok((place, newest, stretch.has_failed))
            }
        };

        let mut survey = Self::default();
        // A place whose first page fails is read again below.
        for (place, header, _) in in_parallel(&written, read(1)).into_iter().flatten() {
            survey.note(place, header);
        }

        // The first page tells all of a chunk that is durable and in use. Any other place may have
        // newer pages further on. So may two that claim one chunk, since a write may have gone astray.
        let settled = survey.tail..survey.durable / chunk_pages;
        let mut claims = BTreeMap::<u64, usize>::new();
        for header in survey.newest.values() {
            *claims.entry(header.number / chunk_pages).or_default() += 1;
        }
        let is_settled = |chunk| settled.contains(&chunk) && claims[&chunk] == 1;
        written.retain(|place| {
            let first = survey.newest.get(place);
            first.is_none_or(|header| !is_settled(header.number / chunk_pages))
        });
        for found in in_parallel(&written, read(chunk_pages)) {
            let (place, header, has_failed) = found?;
            survey.unreadable += usize::from(has_failed && header.is_none());
            survey.note(place, header);
        }
        if survey.unreadable > survey.newest.len() {
            return Err(fails_its_reads());
        }
        survey.find_hidden_chunks(file, chunk_pages, &written)?;
        Ok(survey)
    }

    /// A page that has gone astray makes its place look like a newer chunk's. So a chunk that is in use and
    /// seems to be nowhere is looked for in these places, and gets one of which it has most pages.
    fn find_hidden_chunks(
        &mut self,
        file: &dyn File,
        chunk_pages: u64,
        places: &[ChunkPlace],
    ) -> io::Result<()> {
        let chunk_of = |header: &Header| header.number / chunk_pages;
        let found = BTreeSet::from_iter(self.newest.values().map(chunk_of));
        let settled = self.tail..self.durable / chunk_pages;
        if settled.clone().all(|chunk| found.contains(&chunk)) {
            return Ok(());
        }
        for &place in places {
            let headers = read_stretch(file, chunk_pages, place, chunk_pages)?.headers;
            let is_hidden = |chunk| settled.contains(&chunk) && !found.contains(&chunk);
            let hidden = Vec::from_iter(
                headers
                    .iter()
                    .flatten()
                    .filter(|it| is_hidden(chunk_of(it))),
            );
            if let Some(&&header) = hidden.get(chunk_pages as usize / 2) {
                self.newest.insert(place, header);
            }
        }
        Ok(())
    }

    fn note(&mut self, place: ChunkPlace, header: Option<Header>) {
        if let Some(header) = header {
            self.durable = self.durable.max(header.durable);
            self.tail = self.tail.max(header.tail);
            self.run = self.run.max(header.run);
            self.newest.insert(place, header);
        }
    }

    /// A crash may have left a place with pages of a chunk that a later run has written elsewhere.
    fn chunks(&self, chunk_pages: u64, end: ChunkPlace) -> Chunks {
        let mut by_run: Vec<_> = self.newest.iter().collect();
        by_run.sort_by_key(|(_, header)| header.run);
        let claims = by_run
            .iter()
            .map(|&(&place, header)| (header.number / chunk_pages, place));
        let place_of: BTreeMap<_, _> = claims.filter(|&(chunk, _)| chunk >= self.tail).collect();

        let last = place_of
            .last_key_value()
            .map_or(self.tail, |(&chunk, _)| chunk);
        let taken: BTreeSet<_> = place_of.values().collect();
        Chunks {
            first: self.tail,
            places: (self.tail..=last)
                .map(|chunk| place_of.get(&chunk).copied())
                .collect(),
            ready: self
                .newest
                .keys()
                .filter(|place| !taken.contains(place))
                .copied()
                .collect(),
            vacant: (0..end)
                .filter(|place| !self.newest.contains_key(place))
                .collect(),
            end,
        }
    }
}

/// Takes the pages in order, and decides which records count.
struct Reader<F> {
    apply: F,
    parser: Parser,
    /// The steps of a batch whose end has not yet come.
    batch: Vec<Parsed>,
    chunk_pages: u64,
    /// See [`Header::durable`].
    durable: u64,
    next_page: u64,
    last_sound: Option<Header>,
    last_rotten: Option<u64>,
    page_after_loss: Option<u64>,
    has_lost_rows: bool,
    sound_pages: u64,
    unreadable_pages: u64,
}

impl<F: FnMut(Parsed)> Reader<F> {
    fn new(survey: &Survey, chunk_pages: u64, apply: F) -> Self {
        Self {
            apply,
            parser: Parser::default(),
            batch: Vec::new(),
            chunk_pages,
            durable: survey.durable,
            next_page: survey.tail * chunk_pages,
            last_sound: None,
            last_rotten: None,
            page_after_loss: None,
            // Such a place may have held the newest chunk.
            has_lost_rows: survey.unreadable > 0,
            sound_pages: 0,
            unreadable_pages: 0,
        }
    }

    /// Returns whether the journal goes on.
    fn take_chunk(&mut self, stretch: &Stretch) -> bool {
        for index in 0..self.chunk_pages as usize {
            let run = self.last_sound.map_or(0, |header| header.run);
            let header = stretch.headers.get(index).copied().flatten();
            match header.filter(|header| header.number == self.next_page && header.run >= run) {
                Some(header) => {
                    self.check_continuity(header);
                    self.feed(Some((
                        header,
                        &stretch.bytes[index * PAGE_BYTES..][..PAGE_BYTES],
                    )));
                    self.last_sound = Some(header);
                    self.sound_pages += 1;
                }
                None if self.next_page < self.durable => {
                    self.feed(None);
                    self.last_rotten = Some(self.next_page);
                    self.unreadable_pages += u64::from(stretch.has_failed);
                }
                None => {
                    // A write that was merely torn can be read.
                    self.has_lost_rows |= stretch.has_failed && header.is_none();
                    return false;
                }
            }
            self.next_page += 1;
        }
        true
    }

    /// Looks at what lies between the last sound page and this one.
    fn check_continuity(&mut self, header: Header) {
        if self.follows_rot() && self.parser.row_records != header.row_records {
            self.handle_loss();
        }
        if self.last_sound.is_some_and(|last| last.run != header.run) {
            self.parser.restart();
            self.batch.clear();
        }
        self.parser.recount(header);
    }

    fn follows_rot(&self) -> bool {
        self.last_rotten
            .is_some_and(|page| page + 1 == self.next_page)
    }

    /// The end of the batch may be among what is lost, so its steps count.
    fn handle_loss(&mut self) {
        self.page_after_loss = Some(self.next_page);
        self.batch.drain(..).for_each(&mut self.apply);
    }

    fn feed(&mut self, page: Option<(Header, &[u8])>) {
        self.parser.feed(page, &mut |parsed| match parsed.record {
            Record::Put(..) | Record::Remove(..) => self.batch.push(parsed),
            Record::Commit => self.batch.drain(..).for_each(&mut self.apply),
            _ => (self.apply)(parsed),
        });
    }

    fn finish(&mut self, survey: &Survey) -> Header {
        if self.follows_rot() {
            self.handle_loss();
        }
        let last = self.last_sound.unwrap_or_default();
        Header {
            number: self.next_page,
            run: survey.run + 1,
            tail: survey.tail,
            batches: last.batches,
            row_records: self.parser.row_records,
            has_lost_rows: self.has_lost_rows || last.has_lost_rows,
            ..Header::default()
        }
    }
}
