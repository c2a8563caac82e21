//! A request that is too large for the gateway's room, and is therefore served in parts.
//!
//! **Problem.** A request may carry 32 MiB. If every volume could always have one in hand, enough
//! volumes would exhaust the memory. If it had to wait for the shared [budget](crate::budget), a few
//! stalled volumes would stop everybody's large requests.
//!
//! **Rule.** Such a request is served in order, one part at a time, each as large as the room
//! allows. Its connection reads no other request meanwhile. It is charged at least one block
//! throughout, so that a next part never waits for room, which the replies behind it might hold, and
//! never takes room that is not there.
//!
//! **Invariant.** Parts end where blocks do, so the request is still atomic for each block. It gets
//! one reply, and a write holds one [claim](crate::disconnects) from its first part to its last.

use std::io;
use std::ops::Range;

use stonework_client::{Reply, Request};
use stonework_nbd::{Connection, Failure, Ticket};

use crate::budget::Kind;
use crate::disconnects::WriteRecord;

/// The most zeros that are written at once.
pub(crate) const MAX_ZEROS_BYTES: u64 = 32 << 20;

/// What the session must do next for a request in parts.
pub(crate) enum Step {
    /// Have these bytes of the volume admitted, and then start the part.
    Admit(Range<u64>, Request),
    /// Start the part, and give its record back with its result.
    Start(Request, Option<WriteRecord>),
    ReadSocket,
    /// The request has its reply.
    End,
}

pub(crate) struct Parts {
    kind: Kind,
    block_bytes: u64,
    /// The request's number on its connection.
    pub number: u64,
    /// `None` once the reply has begun.
    ticket: Option<Ticket>,
    /// The bytes that no part has covered yet.
    rest: Range<u64>,
    /// The length of the part of a write whose data is on its way, or 0.
    arriving_bytes: u64,
    has_begun: bool,
    /// Whether this is a write of zeros, for which the client sends no data.
    is_zeroing: bool,
    /// What the session is charged for the part in hand.
    part_weight_bytes: Option<u64>,
    /// A write's record, between its parts.
    record: Option<WriteRecord>,
    /// Why a part has failed. The rest of a write's data is then dropped.
    failure: Option<Failure>,
}

impl Parts {
    pub fn new(kind: Kind, ticket: Ticket, bytes: Range<u64>, block_bytes: u64) -> Self {
        Self {
            kind,
            block_bytes,
            number: 0,
            ticket: Some(ticket),
            rest: bytes,
            arriving_bytes: 0,
            has_begun: false,
            is_zeroing: false,
            part_weight_bytes: None,
            record: None,
            failure: None,
        }
    }

    /// A write of zeros that must take space.
    pub fn zeroing(ticket: Ticket, bytes: Range<u64>, block_bytes: u64) -> Self {
        Self {
            is_zeroing: true,
            ..Self::new(Kind::Write, ticket, bytes, block_bytes)
        }
    }

    /// What the request is charged, beside its part in hand and its unsent reply.
    pub fn held_bytes(&self, nbd: &Connection) -> u64 {
        let least_bytes = Kind::Write.weight_of(self.block_bytes);
        match self.part_weight_bytes {
            Some(weight_bytes) => least_bytes.saturating_sub(weight_bytes),
            None if self.kind == Kind::Read => {
                least_bytes.saturating_sub(nbd.output_bytes() as u64)
            }
            None => least_bytes.max(Kind::Write.weight_of(self.arriving_bytes)),
        }
    }

    pub fn has_part_in_hand(&self) -> bool {
        self.part_weight_bytes.is_some()
    }

    /// Whether this is a write that other connections may be waiting for, with no part in hand.
    pub fn has_record(&self) -> bool {
        self.record.is_some()
    }

    /// Whether the last part has yet to end, or to be sent to the client.
    pub fn is_busy(&self, nbd: &Connection) -> bool {
        self.has_part_in_hand() || self.kind == Kind::Read && nbd.output_bytes() > 0
    }

    /// Call this only if the request is not busy. `take_up_to` charges the volume for a part.
    pub fn poll(&mut self, nbd: &mut Connection, take_up_to: impl FnOnce(u64) -> u64) -> Step {
        let (offset, rest_bytes) = (self.rest.start, self.rest.end - self.rest.start);
        if rest_bytes == 0 || self.failure.is_some() {
            return self.end(nbd);
        }

        let length = if self.arriving_bytes > 0 {
            self.arriving_bytes
        } else {
            let wanted_bytes = match self.is_zeroing {
                true => rest_bytes.min(MAX_ZEROS_BYTES),
                false => rest_bytes,
            };
            let room_bytes = take_up_to(self.kind.weight_of(wanted_bytes));
            let length = self.kind.length_within(room_bytes, self.block_bytes);
            let end = (offset + length) / self.block_bytes * self.block_bytes;
            if length < rest_bytes {
                end - offset
            } else {
                rest_bytes
            }
        };
        let request = match self.kind {
            Kind::Read => Request::Read { offset, length },
            Kind::Trim => Request::Trim { offset, length },
            Kind::Status => unreachable!("a status is cut short instead"),
            Kind::Write if self.is_zeroing => write_of_zeros(offset, length),
            Kind::Write => {
                self.arriving_bytes = length;
                let Some(data) = nbd.take_payload(length as usize) else {
                    return Step::ReadSocket;
                };
                self.arriving_bytes = 0;
                Request::Write { offset, data }
            }
        };

        self.rest.start += length;
        self.part_weight_bytes =
            Some((self.kind).weight_with_edges(&request.bytes(), self.block_bytes));
        if std::mem::replace(&mut self.has_begun, true) {
            Step::Start(request, self.record.take())
        } else {
            Step::Admit(offset..self.rest.end, request)
        }
    }

    /// A client expects no reply to a write that it is still sending, even if that has failed.
    fn end(&mut self, nbd: &mut Connection) -> Step {
        while self.kind == Kind::Write && !self.is_zeroing && !self.rest.is_empty() {
            match nbd.take_payload(self.block_bytes as usize) {
                Some(dropped) => self.rest.start += dropped.len() as u64,
                None => return Step::ReadSocket,
            }
        }
        if let (Some(ticket), Some(failure)) = (self.ticket.take(), self.failure) {
            nbd.reply_failure(ticket, failure);
        }
        Step::End
    }

    /// Fails if only a hang-up can tell the client that the part has failed.
    pub fn handle_result(
        &mut self,
        result: Result<Reply, Failure>,
        record: Option<WriteRecord>,
        nbd: &mut Connection,
    ) -> io::Result<()> {
        self.part_weight_bytes = None;
        match result {
            Ok(Reply::Read { data, .. }) => {
                if let Some(ticket) = self.ticket.take() {
                    nbd.begin_read(ticket);
                }
                data.0.into_iter().for_each(|it| nbd.continue_read(it));
            }
            Ok(_) => match self.ticket.take_if(|_| self.rest.is_empty()) {
                Some(ticket) => nbd.reply_done(ticket),
                None => self.record = record,
            },
            Err(failure) if self.ticket.is_some() => self.failure = Some(failure),
            Err(_) => return Err(io::Error::other("a read has failed after its reply began")),
        }
        Ok(())
    }
}

pub(crate) fn write_of_zeros(offset: u64, length: u64) -> Request {
    let data = vec![0; length as usize].into();
    Request::Write { offset, data }
}

#[cfg(test)]
mod tests {
    use stonework_nbd::wire::*;
    use stonework_nbd::{Event, Export, TlsPolicy};

    use super::*;

    fn output_of(nbd: &mut Connection) -> Vec<u8> {
        let mut output = Vec::new();
        nbd.write_to(&mut output).unwrap();
        output
    }

    /// A connection that has had the header of one request, for which there is no room.
    fn begin(command: u16, offset: u64, length: u32) -> (Connection, Parts) {
        let mut nbd = Connection::new(TlsPolicy::Off);
        nbd.handle_input(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0");
        assert!(matches!(nbd.poll_event(), Ok(Some(Event::Lookup { .. }))));
        let export = Export::new(1 << 30);
        nbd.handle_lookup(Ok(Export {
            minimum_block_bytes: 1,
            ..export
        }));
        output_of(&mut nbd);

        nbd.handle_input(&REQUEST_MAGIC.to_be_bytes());
        nbd.handle_input(&u32::from(command).to_be_bytes());
        nbd.handle_input([0, offset].map(u64::to_be_bytes).as_flattened());
        nbd.handle_input(&length.to_be_bytes());
        let (kind, ticket) = match nbd.poll_event_within(0, |_| false) {
            Ok(Some(Event::LongWrite { ticket, .. })) => (Kind::Write, ticket),
            Ok(Some(Event::Request { ticket, .. })) => (Kind::Read, ticket),
            other => panic!("{other:?}"),
        };
        let bytes = offset..offset + u64::from(length);
        (nbd, Parts::new(kind, ticket, bytes, 4096))
    }

    fn next_part(parts: &mut Parts, nbd: &mut Connection) -> Option<Range<u64>> {
        match parts.poll(nbd, |_| 0) {
            Step::Admit(_, request) | Step::Start(request, _) => Some(request.bytes()),
            Step::ReadSocket | Step::End => None,
        }
    }

    #[test]
    fn a_write_whose_part_has_failed_is_refused_once_all_its_data_has_come() {
        let (mut nbd, mut parts) = begin(CMD_WRITE, 100, 20_000);
        nbd.handle_input(&[1; 19_999]);
        for (part, result) in [
            (100..4096, Ok(Reply::Done)),
            (4096..8192, Err(Failure::NoSpace)),
        ] {
            assert_eq!(next_part(&mut parts, &mut nbd), Some(part));
            parts.handle_result(result, None, &mut nbd).unwrap();
        }
        assert!(matches!(parts.poll(&mut nbd, |_| 0), Step::ReadSocket));
        assert_eq!(nbd.output_bytes(), 0);

        nbd.handle_input(&[1]);
        assert!(matches!(parts.poll(&mut nbd, |_| 0), Step::End));
        assert_eq!(output_of(&mut nbd)[4..8], [0, 0, 0, Failure::NoSpace as u8]);
        assert_eq!(nbd.poll_event(), Ok(None));
    }

    #[test]
    fn a_disconnect_is_seen_behind_unread_payloads_and_not_within_them() {
        let header = |command: u16, length| {
            [REQUEST_MAGIC, command.into(), 0, 0, 0, 0, length]
                .map(u32::to_be_bytes)
                .concat()
        };
        let (write, disconnect) = (header(CMD_WRITE, 28), header(CMD_DISC, 0));
        let (mut nbd, _) = begin(CMD_WRITE, 0, 28);
        nbd.handle_input(&disconnect[..5]);
        let rest = [&disconnect[5..], &write, &disconnect].concat();
        assert!(!nbd.will_disconnect(&rest));
        assert!(nbd.will_disconnect(&[rest, disconnect].concat()));
    }

    #[test]
    fn a_request_that_gets_no_more_room_is_charged_no_more_than_at_its_start() {
        let (mut nbd, mut parts) = begin(CMD_WRITE, 4095, 20_000);
        assert_eq!(next_part(&mut parts, &mut nbd), None);
        let first_bytes = parts.held_bytes(&nbd);
        for length in [1, 4096] {
            nbd.handle_input(&vec![1; length as usize]);
            assert!(next_part(&mut parts, &mut nbd).is_some());
            let weight_bytes = Kind::Write.weight_of(length);
            assert_eq!(parts.held_bytes(&nbd) + weight_bytes, first_bytes);

            parts
                .handle_result(Ok(Reply::Done), None, &mut nbd)
                .unwrap();
            assert_eq!(next_part(&mut parts, &mut nbd), None);
            assert_eq!(parts.held_bytes(&nbd), first_bytes);
        }
    }

    #[test]
    fn a_read_that_fails_after_its_reply_has_begun_gets_no_other_bytes_for_its_data() {
        let (mut nbd, mut parts) = begin(CMD_READ, 0, 8192);
        assert_eq!(next_part(&mut parts, &mut nbd), Some(0..4096));
        let mut data = stonework_client::Data::default();
        data.0.push(vec![1; 4096].into());
        let first = Ok(Reply::Read { data, rounds: 1 });
        parts.handle_result(first, None, &mut nbd).unwrap();
        assert!(!nbd.send_byte_ahead());

        assert_eq!(output_of(&mut nbd).len(), 16 + 4096);
        assert_eq!(next_part(&mut parts, &mut nbd), Some(4096..8192));
        assert!(
            parts
                .handle_result(Err(Failure::Io), None, &mut nbd)
                .is_err()
        );
        assert_eq!(nbd.output_bytes(), 0);
    }
}
