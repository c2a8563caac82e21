//! Brings the calls of the HTTP API into the manager's loop, and takes the responses back.
//!
//! TLS, HTTP and JSON are the work of the API's own thread. The calls themselves run on the thread that
//! signs every commit. So all of them together get a fixed share of that thread's time, in short spells.

use std::collections::HashMap;
use std::task::Waker;
use std::time::{Duration, Instant};

use stonework_api::{ApiConfig, Responder, Server, StartError};
use stonework_control::BearerRequest;
use stonework_control::message::Response;
use stonework_manager_core::Link;

/// The calls get one part in so many of the loop's time.
const TIME_SHARE: u32 = 4;
/// A turn begins no further call after this long.
const MAX_SPELL: Duration = Duration::from_millis(2);
/// The network's links are numbered far below this.
const FIRST_LINK: Link = 1 << 63;

pub(crate) struct ApiCalls {
    server: Option<Server>,
    responders: HashMap<Link, Responder>,
    next_link: Link,
    /// When the time that calls have taken so far will have been their share.
    paid_at: Instant,
    /// Whether the last turn may have left calls waiting.
    is_behind: bool,
}

impl ApiCalls {
    pub(crate) fn open(config: Option<&ApiConfig>, waker: Waker) -> Result<Self, StartError> {
        Ok(Self {
            server: config.map(|it| Server::start(it, waker)).transpose()?,
            responders: HashMap::new(),
            next_link: FIRST_LINK,
            paid_at: Instant::now(),
            is_behind: false,
        })
    }

    /// When the loop must take a turn, if nothing else happens.
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.is_behind.then_some(self.paid_at)
    }

    /// Has `handle` take this turn's share of the calls, each on a link of its own.
    pub(crate) fn read(&mut self, mut handle: impl FnMut(Link, BearerRequest)) {
        let Some(server) = &mut self.server else {
            return;
        };
        loop {
            let began = Instant::now();
            self.is_behind = self.paid_at > began + MAX_SPELL * (TIME_SHARE - 1);
            let call = (!self.is_behind).then(|| server.poll_call()).flatten();
            let Some((request, responder)) = call else {
                return;
            };
            self.next_link += 1;
            self.responders.insert(self.next_link, responder);
            handle(self.next_link, request);
            self.paid_at = self.paid_at.max(began) + began.elapsed() * TIME_SHARE;
        }
    }

    /// Returns the response if the link is not that of a call.
    pub(crate) fn respond(&mut self, link: Link, response: Response) -> Option<Response> {
        match self.responders.remove(&link) {
            Some(responder) => _ = responder.send(response),
            None => return Some(response),
        }
        None
    }

    /// Tells the callers that this manager does not lead.
    pub(crate) fn abandon(&mut self) {
        self.responders.clear();
    }
}
