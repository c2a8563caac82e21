//! The library's blocking interface to an open volume.
//!
//! Each request is sent to the [runtime](crate::Runtime)'s thread, and its result comes back
//! through a callback. A caller that starts requests faster than they end is made to wait, which
//! bounds the memory.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{Access, Credentials, Declined, Petition, PinId, ServerId};
use stonework_volume::{Difference, Error, Reply, Request, Span};

use crate::attachment::Attachment;
use crate::mutex::lock;
use crate::open_error::OpenError;
use crate::runtime::{NodeHandle, RuntimeCommand, on_any_io_thread};

/// A thread that starts a request waits while the volume has this much in flight.
const MAX_IN_FLIGHT_BYTES: u64 = 64 << 20;

/// What a request counts for beyond its data.
const REQUEST_OVERHEAD_BYTES: u64 = 4 << 10;

/// An open volume, for any number of threads. Dropping the last clone [closes](Volume::close) it.
#[derive(Clone)]
pub struct Volume(Arc<Inner>);

struct Inner {
    node: Arc<NodeHandle>,
    attachment: Attachment,
    in_flight: Arc<InFlightBytes>,
}

impl Inner {
    fn close(&self) {
        self.attachment.close();
        if !on_any_io_thread() {
            Attachment::await_releases([&self.attachment]);
        }
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.close();
    }
}

#[derive(Default)]
struct InFlightBytes {
    bytes: Mutex<u64>,
    room: Condvar,
}

/// One request's part of [`InFlightBytes`], until this is dropped.
struct Charge {
    in_flight: Arc<InFlightBytes>,
    bytes: u64,
}

impl Charge {
    /// If the caller `may_wait`, this first waits until the volume is under its limit.
    fn new(in_flight: &Arc<InFlightBytes>, bytes: u64, may_wait: impl Fn() -> bool) -> Self {
        let must_wait = |total: &mut u64| *total >= MAX_IN_FLIGHT_BYTES && may_wait();
        let total = in_flight.room.wait_while(lock(&in_flight.bytes), must_wait);
        *total.unwrap_or_else(PoisonError::into_inner) += bytes;
        Self {
            in_flight: in_flight.clone(),
            bytes,
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut total = lock(&self.in_flight.bytes);
        if *total >= MAX_IN_FLIGHT_BYTES {
            self.in_flight.room.notify_all();
        }
        *total -= self.bytes;
    }
}

impl Volume {
    pub(crate) fn new(node: Arc<NodeHandle>, attachment: Attachment) -> Self {
        Self(Arc::new(Inner {
            node,
            attachment,
            in_flight: Arc::default(),
        }))
    }

    /// The volume's size, as the manager last gave it.
    pub fn size_bytes(&self) -> u64 {
        self.0.attachment.size_bytes()
    }

    /// The size of request that the volume prefers.
    pub fn block_bytes(&self) -> u32 {
        self.credentials().volume.block_bytes
    }

    /// How the volume is attached.
    pub fn access(&self) -> Access {
        self.0.attachment.access()
    }

    /// The volume's signed records, as the manager last gave them.
    pub fn credentials(&self) -> Credentials {
        self.0.attachment.credentials()
    }

    /// The servers that a small write at this offset goes to, in the order of their positions. They are
    /// the members of the volume's log, whatever the offset is.
    pub fn servers_at(&self, _offset: u64) -> Vec<ServerId> {
        let volume = self.credentials().volume;
        volume.log.members.iter().map(|seat| seat.server).collect()
    }

    /// Reads any range. What was never written reads as zeros.
    pub fn read(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        match self.call(Request::Read {
            offset,
            length: length as u64,
        })? {
            Reply::Read { data, .. } => Ok(data.into_bytes()),
            other => unreachable!("a read was answered with {other:?}"),
        }
    }

    /// Writes, and returns once the data is durable.
    pub fn write(&self, offset: u64, data: impl Into<Bytes>) -> Result<(), Error> {
        self.call(Request::Write {
            offset,
            data: data.into(),
        })
        .map(drop)
    }

    /// Makes a range read as zeros, and gives its space back.
    pub fn trim(&self, offset: u64, length: u64) -> Result<(), Error> {
        self.call(Request::Trim { offset, length }).map(drop)
    }

    /// Tells holes from data, in the range or in a first part of it.
    pub fn status(&self, offset: u64, length: u64) -> Result<Vec<Span>, Error> {
        match self.call(Request::Status { offset, length })? {
            Reply::Status(spans) => Ok(spans),
            other => unreachable!("a status was answered with {other:?}"),
        }
    }

    /// Tells what has changed since an older snapshot, in the range or in a first part of it. Each run has its
    /// length in bytes.
    pub fn difference(
        &self,
        offset: u64,
        length: u64,
        since: PinId,
    ) -> Result<Vec<(u64, Difference)>, Error> {
        match self.call(Request::Difference {
            offset,
            length,
            since,
            with_status: false,
        })? {
            Reply::Difference { runs, .. } => Ok(runs),
            other => unreachable!("a difference was answered with {other:?}"),
        }
    }

    /// Makes any request, and waits for its reply. The reply to a read tells how many rounds it
    /// took.
    pub fn call(&self, request: Request) -> Result<Reply, Error> {
        self.start(request).wait()
    }

    /// Starts a request, to be waited for later. Requests that overlap in time may take effect in
    /// any order.
    ///
    /// # Panics
    ///
    /// In a callback of [`Volume::submit`] on the same runtime, which would wait for itself.
    pub fn start(&self, request: Request) -> Pending {
        assert!(
            !self.0.node.on_io_thread(),
            "a callback must not wait; use `submit`"
        );
        let (sender, reply) = mpsc::sync_channel(1);
        self.submit(request, move |result| drop(sender.send(result)));
        Pending {
            reply,
            _volume: self.clone(),
        }
    }

    /// Starts a request, and has `done` called with its result. The caller waits first if 64 MiB
    /// are already in flight.
    ///
    /// `done` runs on the runtime's thread, so it must be brief. It may submit, on any runtime,
    /// which then never waits.
    pub fn submit(
        &self,
        request: Request,
        done: impl FnOnce(Result<Reply, Error>) + Send + 'static,
    ) {
        let Inner {
            node,
            attachment,
            in_flight,
        } = &*self.0;
        let weight_bytes = REQUEST_OVERHEAD_BYTES + request.data_bytes().min(MAX_IN_FLIGHT_BYTES);
        let charge = Charge::new(in_flight, weight_bytes, || !on_any_io_thread());

        let done = move |result| {
            drop(charge);
            done(result);
        };
        node.send_command(RuntimeCommand::Start(
            attachment.clone(),
            request,
            Box::new(done),
        ));
    }

    /// Asks the manager for the newest records, such as a new size. This also happens by itself,
    /// soon after they change.
    pub fn refresh(&self) -> Result<(), OpenError> {
        let Inner {
            node, attachment, ..
        } = &*self.0;
        let (id, volume) = (attachment.id(), attachment.volume());
        let credentials = (node.uplink)
            .call(|manager| manager.petition(id, volume, Petition::Refresh))
            .inspect_err(|error| {
                if error.declined() == Declined::Detached {
                    attachment.end(Error::Fenced);
                }
            })?;
        attachment.update(&credentials);
        Ok(())
    }

    /// Ends every request in progress or to come with [`Error::Closed`]. Writes among them may yet
    /// take effect.
    ///
    /// It waits up to about two seconds to release the volume, which spares its next user a close.
    pub fn close(&self) {
        self.0.close();
    }
}

/// A request in progress, which keeps its volume open. Dropping it does not cancel the request.
#[must_use = "the request may fail"]
pub struct Pending {
    reply: Receiver<Result<Reply, Error>>,
    _volume: Volume,
}

impl Pending {
    /// Waits for the reply.
    pub fn wait(self) -> Result<Reply, Error> {
        self.reply.recv().unwrap_or(Err(Error::Closed))
    }

    /// Waits for the reply, or gives the request back when the time is up.
    pub fn wait_for(self, timeout: Duration) -> Result<Result<Reply, Error>, Self> {
        match self.reply.recv_timeout(timeout) {
            Ok(result) => Ok(result),
            Err(RecvTimeoutError::Disconnected) => Ok(Err(Error::Closed)),
            Err(RecvTimeoutError::Timeout) => Err(self),
        }
    }
}
