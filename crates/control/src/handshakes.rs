//! Handshakes with several managers, which go on side by side so that a silent one holds no call
//! up.

use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::Duration;

use stonework_net::{Connection, Error};

/// How long one manager is waited for before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(250);

/// How long it is waited for in each later round. A leader is slow when a whole fleet dials it, and each round
/// costs every other manager a handshake.
const LATER_WAIT: Duration = Duration::from_secs(3);

/// The handshakes that one call has under way, each with the index of its address.
#[derive(Default)]
pub(crate) struct Handshakes(Vec<(usize, Receiver<Result<Connection, Error>>)>);

impl Handshakes {
    /// Begins to `connect`, unless that is under way. After [`Error::TimedOut`] a later call may
    /// yet get the link.
    pub(crate) fn dial(
        &mut self,
        index: usize,
        connect: impl FnOnce() -> Result<Connection, Error> + Send + 'static,
    ) -> Result<Connection, Error> {
        let (outcome, wait) = match self.0.iter().position(|(other, _)| *other == index) {
            Some(found) => (self.0.swap_remove(found).1, LATER_WAIT),
            None => {
                let (sender, outcome) = sync_channel(1);
                std::thread::Builder::new()
                    .name("dial".into())
                    .spawn(move || _ = sender.send(connect()))?;
                (outcome, HEAD_START)
            }
        };
        match outcome.recv_timeout(wait) {
            Ok(link) => link,
            Err(RecvTimeoutError::Disconnected) => Err(Error::Closed),
            Err(RecvTimeoutError::Timeout) => {
                self.0.push((index, outcome));
                Err(Error::TimedOut)
            }
        }
    }
}
