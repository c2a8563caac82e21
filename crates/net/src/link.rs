//! One non-blocking connection, and the table that holds them.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use mio::net::TcpStream;
use stonework_map::{PublicKey, ServerId};

use crate::handshake::Handshake;
use crate::outbox::Outbox;
use crate::record::{Session, opened_bytes, whole_record};
use crate::{Deframer, Error, LinkId, Options};

/// The most that one system call moves, and so the most that a link reads in one turn. It fits in a core's cache.
const SCRATCH_BYTES: usize = 288 << 10;
const HANDSHAKE_READ_BYTES: usize = 4 << 10;

/// The one buffer that all links' records pass through, so that an idle link has none.
pub(crate) struct Scratch(Box<[u8]>);

impl Scratch {
    pub(crate) fn new() -> Self {
        Self(vec![0; SCRATCH_BYTES].into())
    }
}

enum Phase {
    Shaking(Box<Handshake>),
    Up(PublicKey, Box<Session>),
    Over,
}

/// What a link has next.
pub(crate) enum Step {
    Up(PublicKey, SocketAddr),
    Frame(PublicKey, Bytes),
    /// Nothing more in this turn.
    Rest,
}

pub(crate) struct Link {
    /// None while its name is being looked up.
    pub(crate) socket: Option<(TcpStream, SocketAddr)>,
    pub(crate) server: Option<ServerId>,
    pub(crate) accepted: bool,
    pub(crate) paused: bool,
    pub(crate) made_at: Instant,
    pub(crate) used_at: Instant,
    pub(crate) outbox: Outbox,
    phase: Phase,
    /// Bytes that were read, but not opened: the start of a record, as a rule.
    unopened: Vec<u8>,
    frames: Deframer,
    /// Ends the link once the frames that came before it are delivered.
    failure: Option<Error>,
    readable: bool,
    writable: bool,
    /// The end of the stream is waiting, so a short read does not mean that there is nothing left to learn.
    ending: bool,
    in_ready: bool,
    in_dirty: bool,
    /// The frames delivered in this turn, and whether it has had its one read.
    share_frames: usize,
    share_read: bool,
}

impl Link {
    pub(crate) fn new(
        handshake: Handshake,
        server: Option<ServerId>,
        accepted: bool,
        options: &Options,
        now: Instant,
    ) -> Self {
        Self {
            socket: None,
            server,
            accepted,
            paused: false,
            made_at: now,
            used_at: now,
            outbox: Outbox::default(),
            phase: Phase::Shaking(Box::new(handshake)),
            unopened: Vec::new(),
            frames: Deframer::new(options.max_frame_bytes),
            failure: None,
            readable: false,
            writable: false,
            ending: false,
            in_ready: false,
            in_dirty: false,
            share_frames: 0,
            share_read: false,
        }
    }

    pub(crate) fn is_up(&self) -> bool {
        matches!(self.phase, Phase::Up(..))
    }

    pub(crate) fn handle_event(&mut self, event: &mio::event::Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        // A dialler speaks first, as soon as it is connected.
        let connected = event.is_writable() && !self.accepted && !self.is_up();
        self.readable |= event.is_readable() || self.ending || connected;
        self.writable |= event.is_writable() || event.is_error();
    }

    /// Whether the link must now join the queue of those with input.
    pub(crate) fn mark_ready(&mut self) -> bool {
        let has_input = self.readable || self.frames.has_frame() || self.failure.is_some();
        let joins = has_input && !self.in_ready && !(self.paused && self.is_up());
        self.in_ready |= joins;
        joins
    }

    /// Whether the link must now join the list of those with output.
    pub(crate) fn mark_dirty(&mut self) -> bool {
        let bytes = if self.is_up() { self.outbox.queued_bytes() } else { self.outbox.sealed.len() };
        let joins = bytes > 0 && self.writable && !self.in_dirty;
        self.in_dirty |= joins;
        joins
    }

    pub(crate) fn end_share(&mut self) {
        (self.in_ready, self.share_frames, self.share_read) = (false, 0, false);
    }

    pub(crate) fn step(&mut self, options: &Options, scratch: &mut Scratch) -> Result<Step, Error> {
        let Phase::Up(key, _) = self.phase else { return self.shake_hands(scratch) };
        if self.paused || self.share_frames >= options.turn_frames {
            return Ok(Step::Rest);
        }
        if !self.frames.has_frame() && self.failure.is_none() && self.readable && !self.share_read {
            self.share_read = true;
            self.failure = self.receive(scratch).err();
        }
        self.share_frames += 1;
        match self.frames.next_frame() {
            Some(frame) => Ok(Step::Frame(key, frame)),
            None => self.failure.take().map_or(Ok(Step::Rest), Err),
        }
    }

    pub(crate) fn flush(&mut self, scratch: &mut Scratch, now: Instant) -> Result<(), Error> {
        self.in_dirty = false;
        let Some((stream, _)) = &mut self.socket else { return Ok(()) };
        let session = if let Phase::Up(_, session) = &mut self.phase { Some(&mut **session) } else { None };
        self.writable = self.outbox.flush(stream, session, &mut scratch.0, now)?;
        Ok(())
    }

    fn shake_hands(&mut self, scratch: &mut Scratch) -> Result<Step, Error> {
        let read = self.read(&mut scratch.0[..HANDSHAKE_READ_BYTES])?;
        self.unopened.extend_from_slice(&scratch.0[..read]);
        let (Phase::Shaking(handshake), Some((_, address))) = (&mut self.phase, &self.socket) else {
            return Ok(Step::Rest);
        };
        let address = *address;
        match handshake.advance(&mut self.unopened, &mut self.outbox.sealed) {
            Ok(true) => {}
            Ok(false) => return Ok(Step::Rest),
            Err(error) => {
                // The alert tells the peer why.
                let _ = self.flush(scratch, self.made_at);
                return Err(error);
            }
        }
        if let Phase::Shaking(handshake) = std::mem::replace(&mut self.phase, Phase::Over) {
            let (key, session) = handshake.finish()?;
            self.phase = Phase::Up(key, Box::new(session));
            self.readable |= !self.unopened.is_empty();
            return Ok(Step::Up(key, address));
        }
        Ok(Step::Rest)
    }

    /// Reads once, and opens every whole record.
    fn receive(&mut self, scratch: &mut Scratch) -> Result<(), Error> {
        let kept = std::mem::take(&mut self.unopened);
        scratch.0[..kept.len()].copy_from_slice(&kept);
        let read = self.read(&mut scratch.0[kept.len()..]);
        let mut rest = &scratch.0[..kept.len() + read.as_ref().map_or(0, |&read| read)];
        let Phase::Up(_, session) = &mut self.phase else { return Ok(()) };
        while let Some(length) = whole_record(rest)? {
            self.frames.add(opened_bytes(length), rest.len(), |room| session.open(&rest[..length], room))?;
            rest = &rest[length..];
        }
        self.unopened = rest.to_vec();
        read.map(drop)
    }

    /// A short read has emptied the socket, and the poll reports any later byte: no second call is needed to find out.
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize, Error> {
        let Some((stream, _)) = &mut self.socket else {
            self.readable = false;
            return Ok(0);
        };
        match stream.read(buffer) {
            Ok(0) => Err(Error::Closed),
            Ok(read) => {
                self.readable = read == buffer.len() || self.ending;
                Ok(read)
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(0),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(0)
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Links by id. An id is a slot, and above it a count of all the links made.
#[derive(Default)]
pub(crate) struct Table {
    slots: Vec<Option<(LinkId, Link)>>,
    free: Vec<usize>,
    made: u64,
}

impl Table {
    pub(crate) const SLOT_BITS: u32 = 24;

    pub(crate) fn slot(link: LinkId) -> usize {
        (link.0 % (1 << Self::SLOT_BITS)) as usize
    }

    pub(crate) fn count(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub(crate) fn ids(&self) -> Vec<LinkId> {
        self.slots.iter().flatten().map(|(link, _)| *link).collect()
    }

    pub(crate) fn get(&self, link: LinkId) -> Option<&Link> {
        self.slots.get(Self::slot(link))?.as_ref().filter(|(id, _)| *id == link).map(|(_, state)| state)
    }

    pub(crate) fn get_mut(&mut self, link: LinkId) -> Option<&mut Link> {
        self.at_slot(Self::slot(link)).filter(|(id, _)| *id == link).map(|(_, state)| state)
    }

    pub(crate) fn at_slot(&mut self, slot: usize) -> Option<(LinkId, &mut Link)> {
        self.slots.get_mut(slot)?.as_mut().map(|(link, state)| (*link, state))
    }

    pub(crate) fn insert(&mut self, state: Link) -> LinkId {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.made += 1;
        let link = LinkId(self.made << Self::SLOT_BITS | slot as u64);
        self.slots[slot] = Some((link, state));
        link
    }

    pub(crate) fn remove(&mut self, link: LinkId) -> Option<Link> {
        self.get(link)?;
        self.free.push(Self::slot(link));
        self.slots[Self::slot(link)].take().map(|(_, state)| state)
    }
}
