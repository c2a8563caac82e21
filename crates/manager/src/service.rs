//! Drives the manager over the network and the database, on one thread.
//!
//! Each turn takes all the requests at hand, commits what they changed in one transaction, and only then answers.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use stonework_control::message::{self, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, PROTOCOL, Response};
use stonework_control::{KeyFileError, Refusal, RefusalKind, load_key};
use stonework_map::PublicKey;
use stonework_net::{Event, LinkId, Links, Options};

use crate::Config;
use crate::database::{Database, DatabaseError, Embedded};
use crate::manager::{Manager, Settings};
use crate::state::State;

/// How often the loop looks whether it should stop.
const SHUTDOWN_POLL: Duration = Duration::from_millis(200);
/// The time that a link gets to read why it is being closed.
const LINGER: Duration = Duration::from_secs(1);
const MAX_LINGERING: usize = 256;
/// A key that has this many links loses its oldest to a new one.
const MAX_LINKS_PER_KEY: usize = 64;
const MAX_LINKS_PER_ADMIN: usize = 1024;

/// Why the manager stopped, or could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its key is missing or damaged.
    #[error(transparent)]
    Key(#[from] KeyFileError),
    /// Its state cannot be read or written.
    #[error(transparent)]
    Database(#[from] DatabaseError),
    /// The port is in use, or the address is not this machine's.
    #[error("cannot listen on {0}: {1}\nhint: stop the process that has the port, or change `listen`")]
    Listen(SocketAddr, io::Error),
    /// The system failed it.
    #[error("cannot wait for connections: {0}")]
    Poll(io::Error),
}

/// Runs a manager until `shutdown` is set.
pub fn run(config: Config, shutdown: Arc<AtomicBool>) -> Result<(), Error> {
    Service::start(config)?.run(&shutdown)
}

/// A manager that has its database and its port.
pub struct Service {
    manager: Manager,
    database: Box<dyn Database>,
    poll: mio::Poll,
    links: Links,
    address: SocketAddr,
    admins: Vec<PublicKey>,
    keys: HashMap<LinkId, PublicKey>,
    links_by_key: HashMap<PublicKey, BTreeSet<LinkId>>,
    lingering: VecDeque<(Instant, LinkId)>,
}

impl Service {
    /// Opens the database and listens.
    pub fn start(config: Config) -> Result<Self, Error> {
        let key = load_key(&config.key_file)?;
        let mut database = Embedded::open(&config.data_dir)?;
        let state = State::load(&database.load()?, key.public())?;
        let poll = mio::Poll::new().map_err(Error::Poll)?;
        let options = Options { turn_frames: 2, ..Options::new(PROTOCOL, MAX_RESPONSE_BYTES) };
        let mut links = Links::new(poll.registry(), &key, options).map_err(Error::Poll)?;
        let address = links.listen(config.listen).map_err(|error| Error::Listen(config.listen, error))?;
        tracing::info!(%address, key = %key.public(), servers = state.servers.len(), "the manager is listening");
        let settings = Settings {
            grace: Duration::from_secs(config.grace_seconds),
            max_down: config.max_down,
            moves_per_server: config.moves_per_server.get(),
        };
        Ok(Self {
            manager: Manager::new(state, key, &config.admins, settings, rand::random(), Instant::now()),
            database: Box::new(database),
            poll,
            links,
            address,
            admins: config.admins,
            keys: HashMap::new(),
            links_by_key: HashMap::new(),
            lingering: VecDeque::new(),
        })
    }

    /// Where it listens, with the port filled in.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until `shutdown` is set, or a commit fails.
    pub fn run(mut self, shutdown: &AtomicBool) -> Result<(), Error> {
        let mut events = mio::Events::with_capacity(1024);
        while !shutdown.load(Ordering::Relaxed) {
            let due = self.links.poll_timeout().into_iter().fold(self.manager.poll_timeout(), Instant::min);
            let timeout = due.saturating_duration_since(Instant::now()).min(SHUTDOWN_POLL);
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(Error::Poll(error)),
                _ => events.iter().for_each(|event| _ = self.links.handle_event(event)),
            }
            self.turn(Instant::now())?;
        }
        tracing::info!("the manager has stopped");
        Ok(())
    }

    fn turn(&mut self, now: Instant) -> Result<(), Error> {
        while let Some(event) = self.links.poll_event(now) {
            match event {
                Event::Up { link, key, address, .. } => self.admit(link, key, address, now),
                Event::Frame { link, key, frame, .. } => self.take_frame(link, key, &frame, now),
                Event::Down { link, .. } => self.close(link, now),
            }
        }
        while let Some(&(until, link)) = self.lingering.front()
            && (until <= now || self.lingering.len() > MAX_LINGERING)
        {
            self.lingering.pop_front();
            self.close(link, now);
        }
        self.manager.advance(now);
        let (changes, responses) = self.manager.take_outputs();
        if !changes.is_empty() {
            self.database.commit(&changes)?;
        }
        for (link, response) in responses {
            self.send(LinkId(link), &response, now);
        }
        self.links.flush(Instant::now());
        Ok(())
    }

    fn admit(&mut self, link: LinkId, key: PublicKey, address: SocketAddr, now: Instant) {
        if let Err(refusal) = self.manager.admit(&key) {
            tracing::debug!(%address, %key, "refused a key that is not registered");
            return self.turn_away(link, refusal, now);
        }
        self.keys.insert(link, key);
        let links = self.links_by_key.entry(key).or_default();
        links.insert(link);
        let limit = if self.admins.contains(&key) { MAX_LINKS_PER_ADMIN } else { MAX_LINKS_PER_KEY };
        if let Some(&oldest) = links.first().filter(|_| links.len() > limit) {
            self.close(oldest, now);
        }
    }

    fn take_frame(&mut self, link: LinkId, key: PublicKey, frame: &[u8], now: Instant) {
        // Callers ask and read in turn, so no link ever has more than one answer waiting.
        if self.links.queued_bytes(link) > 0 || self.manager.owes(link.0) || frame.len() > MAX_REQUEST_BYTES {
            return self.close(link, now);
        }
        match message::decode(frame) {
            Ok(request) => self.manager.handle_request(link.0, key, request, now),
            Err(bad) => {
                let refusal = Refusal::new(RefusalKind::Invalid, format!("the manager refuses the request: {bad}"));
                self.turn_away(link, refusal.hint("check that both run compatible releases"), now);
            }
        }
    }

    fn turn_away(&mut self, link: LinkId, refusal: Refusal, now: Instant) {
        self.links.set_paused(link, true);
        self.send(link, &Err(refusal), now);
        self.lingering.push_back((now + LINGER, link));
    }

    fn send(&mut self, link: LinkId, response: &Response, now: Instant) {
        if self.links.send(link, &[], Bytes::from(message::encode(response))).is_err() {
            self.close(link, now);
        }
    }

    fn close(&mut self, link: LinkId, now: Instant) {
        self.links.close(link);
        let Some(key) = self.keys.remove(&link) else { return };
        self.manager.handle_link_down(link.0, key, now);
        if self.links_by_key.get_mut(&key).is_some_and(|links| links.remove(&link) && links.is_empty()) {
            self.links_by_key.remove(&key);
        }
    }
}
