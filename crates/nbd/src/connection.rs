//! The server's side of one NBD connection, which negotiates an export and then serves requests.
//!
//! The client may be hostile, so the connection stops asking for input while too much is unparsed,
//! or too many replies are unread.

use std::io::{self, Read, Write};

use bytes::Bytes;

use crate::buffers::{Input, Output};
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
    ended: bool,
    transmission_chunk_bytes: usize,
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
            ended: false,
            transmission_chunk_bytes: TRANSMISSION_CHUNK_BYTES,
        }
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
        while !self.ended {
            let step = match &mut self.phase {
                Phase::Negotiation(negotiation) => {
                    negotiation.step(&mut self.input, &mut self.output)
                }
                Phase::Transmission(transmission) => {
                    transmission.step(&mut self.input, &mut self.output)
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

    /// Reports that a write, flush, trim or zeroing is done.
    pub fn reply_done(&mut self, ticket: Ticket) {
        if let Phase::Transmission(transmission) = &self.phase {
            transmission.reply_done(ticket, &mut self.output);
        }
    }

    /// Answers a read with its data, in any number of pieces. If they do not add up, the client
    /// gets an I/O error.
    pub fn reply_read(
        &mut self,
        ticket: Ticket,
        pieces: impl AsRef<[Bytes]> + IntoIterator<Item = Bytes>,
    ) {
        if let Phase::Transmission(transmission) = &self.phase {
            transmission.reply_read(ticket, pieces, &mut self.output);
        }
    }

    /// Answers a request for status with consecutive extents, from its offset on.
    ///
    /// They are merged, and cut to what the client asked for. There must be at least one.
    pub fn reply_status(&mut self, ticket: Ticket, extents: impl IntoIterator<Item = Extent>) {
        if let Phase::Transmission(transmission) = &self.phase {
            transmission.reply_status(ticket, extents, &mut self.output);
        }
    }

    /// Fails any request.
    pub fn reply_failure(&mut self, ticket: Ticket, failure: Failure) {
        if let Phase::Transmission(transmission) = &self.phase {
            transmission.reply_failure(ticket, failure, "", &mut self.output);
        }
    }

    /// Queues one more byte of the next reply, whichever that will be, so that the driver can see
    /// whether the client still takes data. Call it only while a reply is owed. Returns false if all
    /// the bytes that replies have in common have been sent, which are six or seven.
    pub fn send_byte_ahead(&mut self) -> bool {
        match &self.phase {
            Phase::Transmission(transmission) => transmission.send_byte_ahead(&mut self.output),
            Phase::Negotiation(_) => false,
        }
    }

    /// The bytes that wait to be sent.
    pub fn output_bytes(&self) -> usize {
        self.output.len()
    }

    /// Sends all queued output, in as few vectored writes as it can.
    ///
    /// If `sink` takes no more, this fails with [`WouldBlock`](io::ErrorKind::WouldBlock) and the
    /// rest stays queued.
    pub fn write_to(&mut self, sink: &mut impl Write) -> io::Result<()> {
        self.output.write_to(sink)
    }
}
