//! The threads that run a node's [errands](stonework_task::Crew), each with its own links to the servers.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use stonework_control::ManagerClient;
use stonework_links::ServerLinks;
use stonework_map::{NodeKey, ServerId};
use stonework_task::{Crew, Desk, Staffing};

use crate::alarm::Alarm;
use crate::mutex::lock;
use crate::uplink::Helpers;

const WAKER: mio::Token = mio::Token(0);

/// What a lane keeps for slow servers, beside a crew. A keeper fills only one of its two lanes, and a courier both.
pub(crate) const LANE_BYTES: usize = 16 << 20;

/// A node's crew. Its threads end when this is dropped.
pub(crate) struct CrewThreads {
    pub crew: Arc<Crew>,
    shared: Arc<Shared>,
}

struct Shared {
    helpers: Helpers,
    key: NodeKey,
    manager: ManagerClient,
    avoided: Mutex<BTreeSet<ServerId>>,
    /// The messages and the batches that no network has counted yet.
    uncounted: [AtomicU64; 2],
}

impl CrewThreads {
    pub fn new(
        staffing: Staffing,
        helpers: &Helpers,
        key: NodeKey,
        manager: ManagerClient,
    ) -> Self {
        let shared = Arc::new(Shared {
            helpers: helpers.clone(),
            key,
            manager,
            avoided: Mutex::default(),
            uncounted: Default::default(),
        });
        let own = shared.clone();
        let start = move |desk| {
            let started = own.clone().start(desk);
            (started.inspect_err(|it| {
                tracing::warn!("cannot start a thread, and goes on without it: {it}")
            }))
            .is_ok()
        };
        let crew = Crew::new(staffing, start);
        Self { crew, shared }
    }

    /// See [`Network::avoid`](crate::network::Network::avoid).
    pub fn avoid(&self, servers: BTreeSet<ServerId>) {
        *lock(&self.shared.avoided) = servers;
    }

    /// The messages and the batches that have been sent since the last call.
    pub fn take_counts(&self) -> [u64; 2] {
        (self.shared.uncounted.each_ref()).map(|count| match count.load(Ordering::Relaxed) {
            0 => 0,
            _ => count.swap(0, Ordering::Relaxed),
        })
    }
}

impl Drop for CrewThreads {
    fn drop(&mut self) {
        self.crew.dismiss();
    }
}

impl Shared {
    fn start(self: Arc<Self>, desk: Desk) -> io::Result<()> {
        let poll = mio::Poll::new()?;
        let alarm = Arc::new(Alarm::new(poll.registry(), WAKER)?);
        let mut links = ServerLinks::new(poll.registry(), &self.key, Instant::now())?;
        let (name, lane_bytes) = match desk.title() {
            (true, number) => (format!("keeper-{number}"), LANE_BYTES),
            (false, number) => (format!("courier-{number}"), LANE_BYTES / 2),
        };
        links.keep_at_most(lane_bytes);
        links.take_long_turns();
        let thread = std::thread::Builder::new().name(name);
        thread
            .spawn(move || self.run(desk, poll, alarm, links))
            .map(drop)
    }

    fn run(&self, desk: Desk, mut poll: mio::Poll, alarm: Arc<Alarm>, mut links: ServerLinks) {
        let driver = (self.helpers).driver(self.manager.manager_key(), alarm.clone().into());
        let office = desk.open(&driver, alarm.clone().into());
        let mut reporter = self.helpers.accusations().reporter(&self.manager);
        let (mut events, mut avoided) = (mio::Events::with_capacity(256), BTreeSet::new());
        let mut follow = |links: &mut ServerLinks| {
            let newest = lock(&self.avoided);
            if *newest != avoided {
                avoided.clone_from(&newest);
                links.avoid(&driver, avoided.clone());
            }
            avoided.clone()
        };
        loop {
            alarm.acknowledge();
            follow(&mut links);
            links.receive(&driver, Instant::now());
            driver.run();
            if office.is_finished() {
                return;
            }

            // An errand may have come since the turn began, and be younger than the list.
            let (avoided, now, before) = (follow(&mut links), Instant::now(), links.sent());
            links.send(&driver, now);
            if before < links.sent() {
                self.uncounted[0].fetch_add(links.sent() - before, Ordering::Relaxed);
                self.uncounted[1].fetch_add(1, Ordering::Relaxed);
            }
            reporter.pass_on(&driver, &avoided, now);

            let timeout = (links.poll_timeout(&driver))
                .map(|due| due.saturating_duration_since(Instant::now()));
            if let Err(error) = crate::poll(&mut poll, &mut events, timeout) {
                return tracing::error!("cannot wait for the network: {error}");
            }
            events
                .iter()
                .for_each(|event| _ = links.handle_event(event));
        }
    }
}
