//! The threads beside the event loops, and a node's way to the manager.

use std::io;
use std::sync::{Arc, Mutex};

use stonework_control::ManagerClient;
use stonework_map::{NodeKey, PublicKey};
use stonework_task::Job;
use stonework_volume::ImageCache;

use crate::mutex::lock;
use crate::pool::Pool;
use crate::reporter::{AccusationSender, Reporter};

/// Each call takes a link while it lasts, and the manager allows a key 64 links.
const MAX_CALLS: usize = 32;

/// Each thread has a heap of its own, which takes 2 to 4 MiB of huge pages.
const MAX_FRUGAL_CALLS: usize = 8;

/// Of the links that a burst of calls has made, so many are kept.
const MAX_IDLE_LINKS: usize = 8;

/// A host's cores belong to its guests.
const MAX_SEALERS: usize = 8;

/// The threads that call the manager and seal segments, for any number of nodes. They end with the
/// last clone.
#[derive(Clone)]
pub struct Helpers {
    calls: Arc<Pool>,
    sealers: Arc<Pool>,
    accusations: AccusationSender,
}

impl Helpers {
    /// Starts one thread of each kind. More are added under load.
    pub fn start() -> io::Result<Self> {
        Self::with_max_calls(MAX_CALLS)
    }

    /// Like [`Self::start`], with fewer calls to the manager at once, which saves memory.
    pub fn start_frugal() -> io::Result<Self> {
        Self::with_max_calls(MAX_FRUGAL_CALLS)
    }

    fn with_max_calls(max_calls: usize) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            calls: Pool::new("manager-calls", max_calls)?.into(),
            sealers: Pool::new("sealer", cores.min(MAX_SEALERS))?.into(),
            accusations: AccusationSender::start()?,
        })
    }

    /// What takes the nodes' accusations to the manager, and counts them.
    pub fn accusations(&self) -> &AccusationSender {
        &self.accusations
    }
}

/// One node's key, and its links to the manager. Clones share them.
///
/// The links stay open between calls, because in a large fleet a handshake for each call would take
/// all of the manager's time. A call that finds all of them in use makes another, and does not wait.
#[derive(Clone)]
pub struct Uplink(Arc<Shared>);

struct Shared {
    helpers: Helpers,
    key: NodeKey,
    /// Only ever cloned, to make a link.
    manager: ManagerClient,
    idle: Mutex<Vec<ManagerClient>>,
    images: ImageCache,
}

impl Uplink {
    /// `manager` must show `key`.
    pub fn new(helpers: &Helpers, key: NodeKey, manager: ManagerClient) -> Self {
        Self(Arc::new(Shared {
            helpers: helpers.clone(),
            key,
            manager,
            idle: Mutex::default(),
            images: ImageCache::default(),
        }))
    }

    /// The blocks that the node's clones share, on whichever threads. It keeps none until it is given memory.
    pub fn images(&self) -> &ImageCache {
        &self.0.images
    }

    pub(crate) fn key(&self) -> &NodeKey {
        &self.0.key
    }

    pub(crate) fn manager_key(&self) -> PublicKey {
        self.0.manager.manager_key()
    }

    pub(crate) fn reporter(&self) -> Reporter {
        self.0.helpers.accusations.reporter(&self.0.manager)
    }

    /// A client whose link is its own.
    pub(crate) fn client(&self) -> ManagerClient {
        self.0.manager.clone()
    }

    /// Calls the manager on this thread.
    pub(crate) fn call<T>(&self, call: impl FnOnce(&mut ManagerClient) -> T) -> T {
        let idle = lock(&self.0.idle).pop();
        let mut manager = idle.unwrap_or_else(|| self.client());
        let result = call(&mut manager);

        // A manager may take no new connections and still serve its old ones, so those are used first.
        let mut idle = lock(&self.0.idle);
        let place = if manager.is_connected() {
            idle.len()
        } else {
            0
        };
        idle.insert(place, manager);
        if idle.len() > MAX_IDLE_LINKS {
            idle.remove(0);
        }
        result
    }

    /// Calls the manager on a helper's thread.
    pub(crate) fn call_aside(&self, call: impl FnOnce(&mut ManagerClient) + Send + 'static) {
        let uplink = self.clone();
        self.0.helpers.calls.submit(move || uplink.call(call));
    }

    pub(crate) fn compute(&self, job: Job, when_done: impl FnOnce() + Send + 'static) {
        self.0.helpers.sealers.submit(move || {
            job();
            when_done();
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use stonework_control::ManagerAddress;
    use stonework_control::message::{self, PROTOCOL, Reply, Response};
    use stonework_net::{Connection, tls};

    use super::*;

    #[test]
    fn a_link_that_works_is_used_before_one_that_has_failed_later() {
        let key = NodeKey::from_seed([1; 32]);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = ManagerAddress {
            addresses: vec![listener.local_addr().unwrap().to_string()],
            key: key.public(),
        };
        let config = tls::server_config(&key, PROTOCOL);
        std::thread::spawn(move || {
            let stream = listener.accept().unwrap().0;
            let mut link = Connection::accept(stream, config, Duration::from_secs(60)).unwrap();
            while link.receive(message::MAX_REQUEST_BYTES).is_ok() {
                let answer = Response::Ok(Reply::Number(1));
                link.send(&message::encode(&answer)).unwrap();
            }
        });
        let manager = ManagerClient::new(key.clone(), address);
        let uplink = Uplink::new(&Helpers::start().unwrap(), key, manager);

        uplink.call(|_never_connects| uplink.call(ManagerClient::start_scrub).unwrap());

        assert!(uplink.call(|manager| manager.is_connected()));
    }
}
