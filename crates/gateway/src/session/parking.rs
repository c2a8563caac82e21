//! How a sharer's session waits to be [parked](crate::handover::parking) while the gateway stops.

use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mio::Registry;
use stonework_client::Request;
use stonework_nbd::{Doubts, Slot, Suspended, SuspendedDoubt};

use super::{RequestTicket, Session, SessionContext, SessionStage, log_dropped_client};
use crate::handover::Moving;

/// A client that had a write answered this recently may be between two pieces of its guest's write.
const MAX_PAUSE_AMID_WRITE: Duration = Duration::from_secs(1);

/// A session that reads no further request, and keeps its connection.
pub(super) struct Parking {
    /// Whether the client was writing when the gateway began to stop.
    was_writing: bool,
    /// The writes that have changed nothing, as the client sent them.
    input: Vec<u8>,
}

impl Session {
    /// The gateway is stopping. The session ends its requests, and then hangs up or waits to be parked.
    pub fn stop(&mut self, context: &SessionContext) {
        let is_here = (self.export.as_ref()).is_some_and(|it| !it.departure.has_moved());
        let is_parkable = is_here
            && context.exports.may_park.load(Ordering::SeqCst)
            && self.sharer.as_ref().is_some_and(|it| it.is_parkable())
            && self.socket.as_ref().is_some_and(|it| it.can_move())
            && self.stage == SessionStage::Serving
            && !self.is_winding_down
            && !self.has_lost_volume();
        if !is_parkable {
            return self.wind_down();
        }
        self.tell_sharer(Doubts::wind_down);
        let was_writing = self.has_writes()
            || !self.nbd.is_between_requests()
            || (self.written_at).is_some_and(|it| it.elapsed() < MAX_PAUSE_AMID_WRITE);
        self.parking.get_or_insert(Parking {
            was_writing,
            input: Vec::new(),
        });
    }

    /// Whether a hang-up could fall between two pieces of a local sharer's write. Its pause begins only once it has
    /// read its replies. A remote sharer that has written is shut out by any hang-up.
    pub(super) fn may_be_amid_write(&mut self, now: Instant) -> bool {
        let is_local = |it: &Doubts, slot| !it.client(slot).is_remote();
        let Some(sharer) = self.sharer.as_ref().filter(|it| it.ask(is_local)) else {
            return false;
        };
        if self.has_writes() || self.nbd.arriving_bytes() > 0 || sharer.ask(Doubts::awaits_receipt)
        {
            self.written_at = Some(now);
        }
        self.written_at
            .is_some_and(|it| now < it + MAX_PAUSE_AMID_WRITE)
    }

    /// Leaves a whole write that has changed nothing to the next gateway, if the session is to be parked.
    pub(super) fn put_back(&mut self, write: &RequestTicket) -> bool {
        let (Some(parking), Some(ticket)) = (&mut self.parking, &write.nbd) else {
            return false;
        };
        let data = match &write.request {
            Request::Write { data, .. } => &data[..],
            _ => &[],
        };
        ticket.put_request(data, &mut parking.input);
        true
    }

    /// Whether the session could be parked now, with no write in doubt.
    pub fn awaits_only_parking(&mut self) -> bool {
        self.is_parking()
            && self.settle()
            && (self.sharer.as_ref()).is_some_and(|it| !it.ask(Doubts::awaits_receipt))
    }

    /// Whether the session can be parked now. One that was meant to be, and cannot, loses its connection.
    pub fn settle_or_drop(&mut self) -> bool {
        let is_settled = self.is_parking() && self.settle();
        if !is_settled && self.parking.is_some() {
            self.disconnect(&io::Error::new(
                io::ErrorKind::TimedOut,
                "its requests did not end before the gateway stopped",
            ));
        }
        is_settled
    }

    fn is_parking(&self) -> bool {
        self.parking.is_some() && self.is_connected() && !self.is_winding_down
    }

    /// The slot of a sharer that must be shut out if the gateway's stop costs it its connection.
    pub fn parked_writer(&self) -> Option<Slot> {
        let sharer = self.sharer.as_ref()?;
        let was_writing = self.parking.as_ref()?.was_writing;
        (was_writing && !sharer.peer.has_hung_up()).then(|| sharer.ask(|_, slot| slot))
    }

    /// Takes the connection out of a session that has [settled](Self::settle_or_drop).
    pub fn park(&mut self, registry: &Registry) -> Option<Moving> {
        let Parking { input, .. } = self.parking.take()?;
        let mut moving = self
            .suspend(registry)
            .inspect_err(log_dropped_client)
            .ok()??;
        let state = &mut moving.state;
        let mut nbd = Suspended::from(state.nbd.clone());
        nbd.input.splice(..0, input);
        state.nbd = nbd.into();
        state.doubt = state.doubt.map(|it| {
            let doubt = SuspendedDoubt {
                is_winding_down: false,
                ..it.into()
            };
            doubt.into()
        });
        Some(moving)
    }
}
