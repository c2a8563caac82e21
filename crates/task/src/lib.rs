//! Deterministic tasks, timers and calls, with no I/O.
//!
//! A close or a commit is a long sequence of rounds, which reads best as an `async fn`. But the
//! simulator must run the very code that ships, so that code may touch no socket, clock or thread.
//! This crate joins the two. To the event loop or the simulator, a [`Driver`] is a state machine
//! with `handle_*` inputs and `poll_*` outputs. To the tasks that it runs, all on one thread, it is a
//! [`Context`]. The same seed and the same inputs give the same outputs.
//!
//! A [`Session`] is a task's view of one volume: its newest credentials, and [`Round`]s of requests
//! to its servers. Dropping a [`Task`] or a `Round` cancels it.
//!
//! Several drivers may share a [`Crew`] of other drivers, to which they hand bulky work.

mod calls;
mod confirmations;
mod context;
mod crew;
mod driver;
mod endpoints;
mod mutex;
mod pauses;
mod round;
mod session;
mod signal;
mod timers;
mod token_bucket;
mod window;

pub use async_executor::Task;
pub use confirmations::{Confirmations, SendMark};
pub use context::Context;
pub use crew::{Crew, Desk, Place, Site, Staffing, Station, Stay, Trip, Weight};
pub use driver::{Driver, Job, PetitionId};
pub use mutex::{Mutex, MutexGuard};
pub use round::{Answer, Round};
pub use session::Session;
pub use signal::Signal;
pub use timers::Sleep;
pub use token_bucket::TokenBucket;
pub use window::{Lane, Room, Window};

/// A moment on a monotonic clock, as the time since any fixed origin.
pub type Time = std::time::Duration;

/// Too few servers have given what was asked for. The caller waits a little and tries again, with
/// the newest commit, since the one that it was reading may have been freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unavailable;

/// The output of whichever future ends first, and the first one's if both have.
pub fn first<T>(
    preferred: impl Future<Output = T>,
    other: impl Future<Output = T>,
) -> impl Future<Output = T> {
    use futures::FutureExt;

    // An `async fn` would keep each future twice, so that nested calls would double their size each time.
    let end = Err::<std::convert::Infallible, T>;
    futures::future::try_join(preferred.map(end), other.map(end)).map(|Err(output)| output)
}
