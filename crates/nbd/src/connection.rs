//! The server's side of one NBD connection, which negotiates an export and then serves requests.
//!
//! The client may be hostile, so the connection stops asking for input while too much is unparsed,
//! or too many replies are unread.

use std::io::{self, Read, Write};

use bytes::Bytes;

use crate::buffers::{Input, Output};
use crate::contexts::Contexts;
use crate::event::Step;
use crate::negotiation::Negotiation;
use crate::transmission::Transmission;
use crate::{Event, Export, Extent, Failure, Ticket, TlsPolicy, Violation};

/// How much is read at a time. A client that has not chosen an export gets little memory.
const NEGOTIATION_CHUNK_BYTES: usize = 4 << 10;
const TRANSMISSION_CHUNK_BYTES: usize = 256 << 10;
const SMALL_CHUNK_BYTES: usize = 8 << 10;
/// No more is read from a client while it leaves this many chunks' worth of replies unread.
/// The driver cannot charge a negotiation to anybody, so that may leave only one.
const MAX_BACKLOG_CHUNKS: usize = 64;

/// The server's side of one NBD connection. The [crate's documentation](crate) shows how to drive
/// it.
///
/// The connection's memory is bounded as long as the driver heeds
/// [`wants_input`](Self::wants_input). The driver bounds the requests in progress, by not polling
/// for more.
pub struct Connection {
    phase: Phase,
    input: Input,
    output: Output,
    open_read: Option<OpenRead>,
    ended: bool,
    transmission_chunk_bytes: usize,
}

/// All that another process needs to go on with a connection that is between two requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suspended {
    /// Whether the client has chosen structured replies.
    pub is_structured: bool,
    /// Whether it has selected `base:allocation`.
    pub has_allocation: bool,
    /// The id of the dirty bitmap that it has selected.
    pub bitmap: Option<u64>,
    /// The bytes that have been read, and not parsed.
    pub input: Vec<u8>,
}

/// A read whose reply has begun, and lacks some of its data.
struct OpenRead {
    missing_bytes: usize,
    /// The replies that have been made meanwhile. The client would take them for the read's data.
    later_replies: Output,
}

enum Phase {
    Negotiation(Negotiation),
    Transmission(Transmission),
}

impl Connection {
    /// Starts a connection, with the greeting queued.
    pub fn new(tls: TlsPolicy) -> Self {
        let mut output = Output::default();
        let phase = Phase::Negotiation(Negotiation::greet(tls, &mut output));
        Self {
            phase,
            input: Input::default(),
            output,
            open_read: None,
            ended: false,
            transmission_chunk_bytes: TRANSMISSION_CHUNK_BYTES,
        }
    }

    /// Goes on with a connection whose client was told of this export.
    pub fn resume(export: Export, suspended: &Suspended) -> Self {
        let contexts = Contexts {
            allocation: suspended.has_allocation,
            bitmap: suspended.bitmap,
        };
        let transmission = Transmission::new(export, suspended.is_structured, contexts);
        let mut connection = Self {
            phase: Phase::Transmission(transmission),
            output: Output::default(),
            ..Self::new(TlsPolicy::Off)
        };
        connection.handle_input(&suspended.input);
        connection
    }

    /// Whether an export is open, and no request has been parsed in part.
    pub fn is_between_requests(&self) -> bool {
        matches!(&self.phase, Phase::Transmission(it) if !self.ended && it.is_between_requests())
    }

    /// The connection's state, if it is between two requests and has no output. The driver must owe it no reply.
    pub fn suspend(&self) -> Option<Suspended> {
        let Phase::Transmission(transmission) = &self.phase else {
            return None;
        };
        let (is_structured, contexts) = transmission.options();
        let is_quiet =
            self.is_between_requests() && self.open_read.is_none() && self.output.len() == 0;
        is_quiet.then(|| Suspended {
            is_structured,
            has_allocation: contexts.allocation,
            bitmap: contexts.bitmap,
            input: self.input.unparsed().0.to_vec(),
        })
    }

    /// Trades system calls for memory: an idle connection then keeps about 60 KiB at most, and not
    /// 1.3 MiB.
    pub fn use_small_buffers(&mut self) {
        self.transmission_chunk_bytes = SMALL_CHUNK_BYTES;
    }

    fn chunk_bytes(&self) -> usize {
        if self.is_negotiating() {
            NEGOTIATION_CHUNK_BYTES
        } else {
            self.transmission_chunk_bytes
        }
    }

    /// Whether the client has yet to open an export.
    pub fn is_negotiating(&self) -> bool {
        matches!(self.phase, Phase::Negotiation(_))
    }

    /// Whether to read more. Polling and writing can each make this true again.
    pub fn wants_input(&self) -> bool {
        let chunk_bytes = self.chunk_bytes();
        let backlog_chunks = if self.is_negotiating() {
            1
        } else {
            MAX_BACKLOG_CHUNKS
        };
        !self.ended
            && self.input.surplus() < chunk_bytes
            && self.output.len() < backlog_chunks * chunk_bytes
    }

    /// Whether some bytes have been read, and are not yet parsed.
    pub fn has_input(&self) -> bool {
        self.input.len() > 0
    }

    /// The length of a write whose header has been polled and whose data is still on its way, or 0.
    pub fn arriving_bytes(&self) -> u32 {
        if let Phase::Transmission(transmission) = &self.phase {
            transmission.arriving_bytes()
        } else {
            0
        }
    }

    /// Reads once from `source`, straight into the buffer that payloads are cut from, and returns
    /// what it returned.
    pub fn read_from(&mut self, source: &mut impl Read) -> io::Result<usize> {
        self.input.read_from(source, self.chunk_bytes())
    }

    /// Takes in bytes that the driver already holds.
    pub fn handle_input(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.read_from(&mut bytes).is_ok() {}
    }

    /// The next thing for the driver to do. Poll again after new input, and after answering a list
    /// or a lookup.
    pub fn poll_event(&mut self) -> Result<Option<Event>, Violation> {
        self.poll_event_within(usize::MAX, |_| true)
    }

    /// Like [`poll_event`](Self::poll_event), but asks once for each write whether the driver has
    /// room for that many bytes. If not, the write is an [`Event::LongWrite`].
    ///
    /// The connection answers some messages by itself. It stops once that has made more than
    /// `output_bytes`, so poll again if the output has grown.
    pub fn poll_event_within(
        &mut self,
        output_bytes: usize,
        mut has_room: impl FnMut(u32) -> bool,
    ) -> Result<Option<Event>, Violation> {
        let max_output_bytes = self.output.len().saturating_add(output_bytes);
        while !self.ended && self.open_read.is_none() && self.output.len() <= max_output_bytes {
            let step = match &mut self.phase {
                Phase::Negotiation(negotiation) => {
                    negotiation.step(&mut self.input, &mut self.output)
                }
                Phase::Transmission(transmission) => {
                    transmission.step(&mut self.input, &mut self.output, &mut has_room)
                }
            };
            self.ended = matches!(step, Err(_) | Ok(Step::Emit(Event::Disconnect)));
            match step? {
                Step::Wait => break,
                Step::Again => {}
                Step::Emit(event) => return Ok(Some(event)),
            }
        }
        Ok(None)
    }

    /// Whether the next request is a read, or its header has yet to arrive.
    pub fn may_be_at_read(&self) -> bool {
        matches!(&self.phase, Phase::Transmission(it) if it.may_be_at_read(&self.input))
    }

    /// Whether an [`Event::Disconnect`] is still to come, if these `later` bytes follow the input. A payload
    /// that looks like one does not count.
    pub fn will_disconnect(&self, later: &[u8]) -> bool {
        matches!(&self.phase, Phase::Transmission(it) if !self.ended && it.will_disconnect(&self.input, later))
    }

    /// The next `length` bytes of an [`Event::LongWrite`], if they have all arrived.
    pub fn take_payload(&mut self, length: usize) -> Option<Bytes> {
        match &mut self.phase {
            Phase::Transmission(transmission) => transmission.take_payload(length, &mut self.input),
            Phase::Negotiation(_) => None,
        }
    }

    /// Answers [`Event::List`].
    pub fn handle_list(&mut self, names: impl IntoIterator<Item = impl AsRef<str>>) {
        if let Phase::Negotiation(negotiation) = &mut self.phase {
            negotiation.handle_list(names, &mut self.output);
        }
    }

    /// Answers [`Event::Lookup`], with the export or with an error message for the client's user.
    pub fn handle_lookup(&mut self, lookup: Result<Export, String>) {
        if let Phase::Negotiation(negotiation) = &mut self.phase
            && let Some(transmission) = negotiation.handle_lookup(lookup, &mut self.output)
        {
            self.phase = Phase::Transmission(transmission);
        }
    }

    /// What makes the next reply, and where that goes.
    fn replier(&mut self) -> Option<(&Transmission, &mut Output)> {
        let Phase::Transmission(transmission) = &self.phase else {
            return None;
        };
        let open_read = self.open_read.as_mut();
        let output = open_read.map_or(&mut self.output, |read| &mut read.later_replies);
        Some((transmission, output))
    }

    /// Reports that a write, flush, trim or zeroing is done.
    pub fn reply_done(&mut self, ticket: Ticket) {
        if let Some((transmission, output)) = self.replier() {
            transmission.reply_done(ticket, output);
        }
    }

    /// Answers a read with its data, in any number of pieces. If they do not add up, the client
    /// gets an I/O error.
    pub fn reply_read(
        &mut self,
        ticket: Ticket,
        pieces: impl AsRef<[Bytes]> + IntoIterator<Item = Bytes>,
    ) {
        if let Some((transmission, output)) = self.replier() {
            transmission.reply_read(ticket, pieces, output);
        }
    }

    /// Begins the reply to a read, which can then no longer fail. Until
    /// [`continue_read`](Self::continue_read) has been given all its data, no event comes and other
    /// replies are held back.
    pub fn begin_read(&mut self, ticket: Ticket) {
        assert!(self.open_read.is_none(), "two reads are answered in parts");
        if let Phase::Transmission(transmission) = &self.phase {
            self.open_read = Some(OpenRead {
                missing_bytes: ticket.length_bytes as usize,
                later_replies: Output::default(),
            });
            transmission.read_header(ticket, &mut self.output);
        }
    }

    /// Queues the next piece of the read whose reply has begun.
    pub fn continue_read(&mut self, piece: Bytes) {
        let Some(read) = &mut self.open_read else {
            return;
        };
        let missing_bytes = read.missing_bytes.checked_sub(piece.len());
        read.missing_bytes = missing_bytes.expect("a read gets no more data than it asked for");
        self.output.push(piece);
        if let Some(read) = self.open_read.take_if(|read| read.missing_bytes == 0) {
            self.output.append(read.later_replies);
        }
    }

    /// Answers a request for status with consecutive extents, from its offset on.
    ///
    /// They are merged, and cut to what the client asked for. There must be at least one.
    pub fn reply_status(&mut self, ticket: Ticket, extents: impl IntoIterator<Item = Extent>) {
        self.reply_dirty_status(ticket, extents, []);
    }

    /// The same, with consecutive runs of the bitmap too: each one's length, and whether it is dirty.
    pub fn reply_dirty_status(
        &mut self,
        ticket: Ticket,
        extents: impl IntoIterator<Item = Extent>,
        runs: impl IntoIterator<Item = (u64, bool)>,
    ) {
        if let Some((transmission, output)) = self.replier() {
            transmission.reply_status(ticket, extents, runs, output);
        }
    }

    /// Fails any request.
    pub fn reply_failure(&mut self, ticket: Ticket, failure: Failure) {
        if let Some((transmission, output)) = self.replier() {
            transmission.reply_failure(ticket, failure, "", output);
        }
    }

    /// Queues one more byte of the next reply, whichever that will be, so that the driver can see
    /// whether the client still takes data. Call it only while a reply is owed. Returns false if all
    /// the bytes that replies have in common have been sent, which are six or seven, or if a
    /// reply is half made.
    pub fn send_byte_ahead(&mut self) -> bool {
        match &self.phase {
            Phase::Transmission(transmission) => {
                self.open_read.is_none() && transmission.send_byte_ahead(&mut self.output)
            }
            Phase::Negotiation(_) => false,
        }
    }

    /// How many bytes of the next reply have been [sent ahead](Self::send_byte_ahead).
    pub fn ahead_bytes(&self) -> usize {
        self.output.ahead_bytes
    }

    /// Has a [resumed](Self::resume) connection leave out what another process has sent ahead of the next reply.
    pub fn inherit_ahead_bytes(&mut self, count: usize) {
        self.output.ahead_bytes = count;
    }

    /// The bytes that wait to be sent.
    pub fn output_bytes(&self) -> usize {
        self.output.len()
    }

    /// The bytes of the replies that wait for the rest of a read, and cannot be sent yet.
    pub fn held_back_bytes(&self) -> usize {
        let open_read = self.open_read.as_ref();
        open_read.map_or(0, |read| read.later_replies.len())
    }

    /// Sends all queued output, in as few vectored writes as it can.
    ///
    /// If `sink` takes no more, this fails with [`WouldBlock`](io::ErrorKind::WouldBlock) and the
    /// rest stays queued.
    pub fn write_to(&mut self, sink: &mut impl Write) -> io::Result<()> {
        self.output.write_to(sink)
    }
}
