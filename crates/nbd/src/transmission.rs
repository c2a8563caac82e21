//! The transmission phase: requests on an open export, and their replies.
//!
//! Every request is checked here against the export and the negotiated options. So the driver sees
//! only requests that it can carry out, and the client gets the error that the specification
//! prescribes for the others.

use bytes::{Buf, BufMut, Bytes};

use crate::buffers::{Input, Output};
use crate::contexts::{ALLOCATION_CONTEXT_ID, BITMAP_CONTEXT_ID, Contexts};
use crate::event::Step;
use crate::wire::*;
use crate::{Command, Event, Export, Extent, Failure, MAX_PAYLOAD_BYTES, Ticket, Violation};

const REQUEST_BYTES: usize = 28;
/// A client that wants more asks again from where the reply ends.
const MAX_EXTENTS: usize = 1 << 16;

/// A shorter zeroing is no faster than a write.
const MIN_FAST_ZERO_BYTES: u64 = 64 << 10;

/// How every simple reply begins: its magic, and the high bytes of its error, which are zero.
const SIMPLE_START: [u8; 7] = {
    let [a, b, c, d] = SIMPLE_REPLY_MAGIC.to_be_bytes();
    [a, b, c, d, 0, 0, 0]
};

/// How the last chunk of every reply begins: its magic, and its flags.
const CHUNK_START: [u8; 6] = {
    let [a, b, c, d] = STRUCTURED_REPLY_MAGIC.to_be_bytes();
    let [e, f] = REPLY_FLAG_DONE.to_be_bytes();
    [a, b, c, d, e, f]
};

/// Only a status for two contexts has another chunk.
const EARLIER_CHUNK_START: [u8; 6] = {
    let [a, b, c, d, ..] = CHUNK_START;
    [a, b, c, d, 0, 0]
};

pub(crate) struct Transmission {
    export: Export,
    structured: bool,
    contexts: Contexts,
    /// A write whose payload is still arriving. A refused one is answered only after its payload
    /// has gone by, since clients do not expect a reply to what they are still sending.
    arriving: Option<(Ticket, Validity)>,
    /// How much of the payload of an [`Event::LongWrite`] the driver has yet to take.
    untaken_bytes: usize,
}

/// Whether a request is valid; if not, the error and the message to reply with.
type Validity = Result<(), (Failure, &'static str)>;

impl Transmission {
    pub fn new(export: Export, structured: bool, contexts: Contexts) -> Self {
        Self {
            export: Export {
                dirty_bitmaps: Vec::new(),
                ..export
            },
            structured,
            contexts,
            arriving: None,
            untaken_bytes: 0,
        }
    }

    pub fn is_between_requests(&self) -> bool {
        self.arriving.is_none() && self.untaken_bytes == 0
    }

    /// Whether replies are structured, and the selected contexts.
    pub fn options(&self) -> (bool, Contexts) {
        (self.structured, self.contexts)
    }

    pub fn arriving_bytes(&self) -> u32 {
        if let Some((ticket, Ok(()))) = &self.arriving {
            ticket.length_bytes
        } else {
            0
        }
    }

    /// Parses the next request, if all of it has arrived.
    pub fn step(
        &mut self,
        input: &mut Input,
        output: &mut Output,
        has_room: &mut impl FnMut(u32) -> bool,
    ) -> Result<Step, Violation> {
        if self.untaken_bytes > 0 {
            return Ok(Step::Wait);
        }
        let (ticket, validity) = match self.arriving.take() {
            Some(write) => write,
            None => {
                let Some(ticket) = input.peek(REQUEST_BYTES).map(parse).transpose()? else {
                    return Ok(Step::Wait);
                };
                input.advance(REQUEST_BYTES);
                let validity = self.check(&ticket);
                if ticket.kind == CMD_WRITE && validity.is_err() {
                    input.skip(ticket.length_bytes);
                } else if ticket.kind == CMD_WRITE && !has_room(ticket.length_bytes) {
                    self.untaken_bytes = ticket.length_bytes as usize;
                    let bytes = ticket.offset..ticket.offset + u64::from(ticket.length_bytes);
                    return Ok(Step::Emit(Event::LongWrite { ticket, bytes }));
                }
                (ticket, validity)
            }
        };

        let Ticket {
            offset,
            length_bytes,
            ..
        } = ticket;
        let command = match (ticket.kind, validity) {
            (CMD_DISC, _) => return Ok(Step::Emit(Event::Disconnect)),
            // An empty peek succeeds once the payload of a refused write has been skipped.
            (_, Err((failure, reason))) if input.peek(0).is_some() => {
                self.reply_failure(ticket, failure, reason, output);
                return Ok(Step::Again);
            }
            (CMD_WRITE, Ok(())) if let Some(data) = input.take(length_bytes as usize) => {
                Command::Write { offset, data }
            }
            (CMD_WRITE, _) | (_, Err(_)) => {
                self.arriving = Some((ticket, validity));
                return Ok(Step::Wait);
            }
            (CMD_READ, _) => Command::Read {
                offset,
                length_bytes,
            },
            (CMD_FLUSH, _) => Command::Flush,
            (CMD_TRIM, _) => Command::Trim {
                offset,
                length_bytes,
            },
            (CMD_WRITE_ZEROES, _) => Command::WriteZeroes {
                offset,
                length_bytes,
                no_hole: ticket.flags & CMD_FLAG_NO_HOLE != 0,
            },
            (CMD_BLOCK_STATUS, _) if let Some(bitmap) = self.contexts.bitmap => {
                Command::DirtyStatus {
                    offset,
                    length_bytes,
                    bitmap,
                    with_allocation: self.contexts.allocation,
                }
            }
            (CMD_BLOCK_STATUS, _) => Command::BlockStatus {
                offset,
                length_bytes,
            },
            // All that is left is a request to cache, which is only a hint.
            _ => {
                self.reply_done(ticket, output);
                return Ok(Step::Again);
            }
        };
        Ok(Step::Emit(Event::Request { ticket, command }))
    }

    pub fn may_be_at_read(&self, input: &Input) -> bool {
        let (held, unwanted_bytes) = input.unparsed();
        let is_between_requests =
            self.arriving.is_none() && self.untaken_bytes == 0 && unwanted_bytes == 0;
        let is_read = |header| parse(header).is_ok_and(|it| it.kind == CMD_READ);
        is_between_requests && held.get(..REQUEST_BYTES).is_none_or(is_read)
    }

    pub fn will_disconnect(&self, input: &Input, later: &[u8]) -> bool {
        let (held, unwanted_bytes) = input.unparsed();
        let mut rest = held.chain(later);
        let mut payload_bytes =
            unwanted_bytes as usize + self.untaken_bytes + self.arriving_bytes() as usize;
        while rest.remaining() >= payload_bytes + REQUEST_BYTES {
            let mut header = [0; REQUEST_BYTES];
            rest.advance(payload_bytes);
            rest.copy_to_slice(&mut header);
            payload_bytes = match parse(&header).map(|it| (it.kind, it.length_bytes)) {
                Ok((CMD_DISC, _)) => return true,
                Ok((CMD_WRITE, length_bytes)) => length_bytes as usize,
                Ok(_) => 0,
                Err(_) => return false,
            };
        }
        false
    }

    pub fn take_payload(&mut self, length: usize, input: &mut Input) -> Option<Bytes> {
        let part = input.take(length.min(self.untaken_bytes))?;
        self.untaken_bytes -= part.len();
        Some(part)
    }

    fn check(
        &self,
        &Ticket {
            flags,
            kind,
            offset,
            length_bytes,
            ..
        }: &Ticket,
    ) -> Validity {
        let own_flags = match kind {
            CMD_READ if self.structured => CMD_FLAG_DF,
            CMD_READ | CMD_WRITE | CMD_FLUSH | CMD_TRIM | CMD_CACHE => 0,
            CMD_WRITE_ZEROES => CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO,
            CMD_BLOCK_STATUS if self.contexts != Contexts::default() => CMD_FLAG_REQ_ONE,
            CMD_BLOCK_STATUS => return Err((Failure::Invalid, "no metadata context was selected")),
            _ => return Err((Failure::Invalid, "this server does not know the command")),
        };

        let writes = matches!(kind, CMD_WRITE | CMD_WRITE_ZEROES);
        let length = u64::from(length_bytes);
        if flags & !(own_flags | CMD_FLAG_FUA) != 0 {
            Err((Failure::Invalid, "the command does not take these flags"))
        } else if kind == CMD_FLUSH {
            Ok(())
        } else if self.export.read_only && (writes || kind == CMD_TRIM) {
            Err((Failure::NotPermitted, "the export is read-only"))
        } else if matches!(kind, CMD_READ | CMD_WRITE) && length_bytes > MAX_PAYLOAD_BYTES {
            let failure = if flags & CMD_FLAG_DF != 0 {
                Failure::Overflow
            } else {
                Failure::Invalid
            };
            Err((failure, "a request carries at most 32 MiB"))
        } else if offset
            .checked_add(length)
            .is_none_or(|end| end > self.export.size_bytes)
        {
            let failure = if writes {
                Failure::NoSpace
            } else {
                Failure::Invalid
            };
            Err((failure, "the request passes the end of the export"))
        } else if flags & CMD_FLAG_NO_HOLE != 0 && flags & CMD_FLAG_FAST_ZERO != 0 {
            Err((
                Failure::NotSupported,
                "allocating is no faster than writing",
            ))
        } else if length == 0
            || !(offset | length).is_multiple_of(self.export.minimum_block_bytes.into())
        {
            Err((
                Failure::Invalid,
                "the request is empty, or not aligned to the minimum block size",
            ))
        } else if flags & CMD_FLAG_FAST_ZERO != 0 && !self.zeroes_quickly(offset, length) {
            Err((Failure::NotSupported, "a write would be as fast"))
        } else {
            Ok(())
        }
    }

    /// Zeroing spares only the data of whole blocks, and a few of those cost no more than the round trip.
    fn zeroes_quickly(&self, offset: u64, length: u64) -> bool {
        let block_bytes = u64::from(self.export.preferred_block_bytes);
        let blocks = ((offset + length) / block_bytes).saturating_sub(offset.div_ceil(block_bytes));
        blocks * block_bytes >= MIN_FAST_ZERO_BYTES
    }

    pub fn reply_done(&self, ticket: Ticket, output: &mut Output) {
        if returns_data(&ticket) {
            return self.reply_failure(ticket, Failure::Io, "the device returned no data", output);
        }
        if self.structured && output.ahead_bytes > 0 {
            return chunk_header(output, &ticket, REPLY_TYPE_NONE, 0);
        }
        simple_header(output, &ticket, 0);
    }

    pub fn send_byte_ahead(&self, output: &mut Output) -> bool {
        let start: &[u8] = if self.contexts.bitmap.is_some() {
            &CHUNK_START[..5]
        } else if self.structured {
            &CHUNK_START
        } else {
            &SIMPLE_START
        };
        let Some(&byte) = start.get(output.ahead_bytes) else {
            return false;
        };
        output.tail.put_u8(byte);
        output.ahead_bytes += 1;
        true
    }

    pub fn reply_read(
        &self,
        ticket: Ticket,
        pieces: impl AsRef<[Bytes]> + IntoIterator<Item = Bytes>,
        output: &mut Output,
    ) {
        let length = pieces.as_ref().iter().map(Bytes::len).sum::<usize>();
        if ticket.kind != CMD_READ || length != ticket.length_bytes as usize {
            return self.reply_failure(
                ticket,
                Failure::Io,
                "the device returned the wrong length",
                output,
            );
        }
        self.read_header(ticket, output);
        pieces.into_iter().for_each(|piece| output.push(piece));
    }

    pub fn read_header(&self, ticket: Ticket, output: &mut Output) {
        if self.structured {
            // One chunk for the whole read also satisfies a client that forbids fragments.
            let length = 8 + ticket.length_bytes as usize;
            chunk_header(output, &ticket, REPLY_TYPE_OFFSET_DATA, length);
            output.tail.put_u64(ticket.offset);
        } else {
            simple_header(output, &ticket, 0);
        }
    }

    pub fn reply_status(
        &self,
        ticket: Ticket,
        extents: impl IntoIterator<Item = Extent>,
        bitmap: impl IntoIterator<Item = (u64, bool)>,
        output: &mut Output,
    ) {
        let holes = extents
            .into_iter()
            .map(|it| (it.length_bytes, !it.allocated));
        let mut chunks = Vec::new();
        if self.contexts.allocation {
            chunks.push((
                ALLOCATION_CONTEXT_ID,
                STATE_HOLE | STATE_ZERO,
                merge(&ticket, holes),
            ));
        }
        if self.contexts.bitmap.is_some() {
            chunks.push((BITMAP_CONTEXT_ID, STATE_DIRTY, merge(&ticket, bitmap)));
        }
        if ticket.kind != CMD_BLOCK_STATUS || chunks.iter().any(|(.., runs)| runs.is_empty()) {
            return self.reply_failure(
                ticket,
                Failure::Io,
                "the device returned no status",
                output,
            );
        }

        for (index, (id, state, runs)) in chunks.iter().enumerate() {
            let start = if index + 1 == chunks.len() {
                CHUNK_START
            } else {
                EARLIER_CHUNK_START
            };
            begin_chunk(
                output,
                &start,
                &ticket,
                REPLY_TYPE_BLOCK_STATUS,
                4 + 8 * runs.len(),
            );
            output.tail.put_u32(*id);
            for &(length_bytes, is_set) in runs {
                output.tail.put_u32(length_bytes as u32);
                output.tail.put_u32(if is_set { *state } else { 0 });
            }
        }
    }

    pub fn reply_failure(
        &self,
        ticket: Ticket,
        failure: Failure,
        reason: &str,
        output: &mut Output,
    ) {
        if !self.structured {
            return simple_header(output, &ticket, failure as u8);
        }
        chunk_header(output, &ticket, REPLY_TYPE_ERROR, 6 + reason.len());
        output.tail.put_u32(failure as u32);
        output.tail.put_u16(reason.len() as u16);
        output.tail.put_slice(reason.as_bytes());
    }
}

fn parse(mut header: &[u8]) -> Result<Ticket, Violation> {
    if header.get_u32() != REQUEST_MAGIC {
        return Err(Violation::Magic);
    }
    Ok(Ticket {
        flags: header.get_u16(),
        kind: header.get_u16(),
        cookie: header.get_u64(),
        offset: header.get_u64(),
        length_bytes: header.get_u32(),
    })
}

/// Joins the neighbouring runs that are alike, and cuts them to what the client has asked for.
fn merge(ticket: &Ticket, runs: impl IntoIterator<Item = (u64, bool)>) -> Vec<(u64, bool)> {
    let max_runs = if ticket.flags & CMD_FLAG_REQ_ONE != 0 {
        1
    } else {
        MAX_EXTENTS
    };
    let mut merged: Vec<(u64, bool)> = Vec::new();
    let mut left_bytes = u64::from(ticket.length_bytes);
    for (length_bytes, is_set) in runs {
        let length_bytes = length_bytes.min(left_bytes);
        left_bytes -= length_bytes;
        if let Some(last) = merged.last_mut().filter(|last| last.1 == is_set) {
            last.0 += length_bytes;
        } else if length_bytes > 0 && merged.len() == max_runs {
            break;
        } else if length_bytes > 0 {
            merged.push((length_bytes, is_set));
        }
    }
    merged
}

fn returns_data(ticket: &Ticket) -> bool {
    matches!(ticket.kind, CMD_READ | CMD_BLOCK_STATUS)
}

/// Queues what has not been sent ahead of a header's `start`.
fn begin_header(output: &mut Output, start: &[u8]) {
    // Room is made for many headers at once, since each large payload splits the tail off.
    if output.tail.capacity() - output.tail.len() < 32 {
        output.tail.reserve(4096);
    }
    let ahead_bytes = std::mem::take(&mut output.ahead_bytes);
    output.tail.put_slice(&start[ahead_bytes..]);
}

fn simple_header(output: &mut Output, ticket: &Ticket, error: u8) {
    begin_header(output, &SIMPLE_START);
    output.tail.put_u8(error);
    output.tail.put_u64(ticket.cookie);
}

fn chunk_header(output: &mut Output, ticket: &Ticket, kind: u16, length: usize) {
    begin_chunk(output, &CHUNK_START, ticket, kind, length);
}

fn begin_chunk(output: &mut Output, start: &[u8], ticket: &Ticket, kind: u16, length: usize) {
    begin_header(output, start);
    output.tail.put_u16(kind);
    output.tail.put_u64(ticket.cookie);
    output.tail.put_u32(length as u32);
}
