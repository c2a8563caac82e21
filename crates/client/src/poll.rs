//! Waiting for sockets, with a timeout that is finer than a millisecond.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};

/// Beside a longer timeout, a millisecond more does not matter.
const MAX_FINE_TIMEOUT: Duration = Duration::from_millis(4);

/// Like [`mio::Poll::poll`], which rounds its timeout up to whole milliseconds. A read goes round a
/// late server after little more than a round trip, so that would multiply its time. A signal ends
/// the wait without an error.
pub fn poll(
    poll: &mut mio::Poll,
    events: &mut mio::Events,
    mut timeout: Option<Duration>,
) -> io::Result<()> {
    if let Some(short) = timeout.filter(|&it| !it.is_zero() && it < MAX_FINE_TIMEOUT) {
        // An epoll descriptor is readable while it has events. A failure only ends the wait early.
        let descriptor = poll.registry().as_fd();
        let short = Timespec::try_from(short).expect("it is short");
        let _ = rustix::event::poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&short));
        timeout = Some(Duration::ZERO);
    }
    match poll.poll(events, timeout) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}
