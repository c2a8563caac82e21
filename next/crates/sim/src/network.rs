//! What becomes of a message: it is delayed, lost, repeated, or held until the script lets it go.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use stonework_map::{Credentials, Declined, Orders, Petition, PublicKey, ServerId};
use stonework_task::{PetitionId, Time};
use stonework_wire::{Body, Request, Response};

use crate::NodeId;

/// Something that happens at a node.
#[derive(Clone, Debug)]
pub(crate) enum Event {
    Request {
        from: NodeId,
        caller: PublicKey,
        to: ServerId,
        request: Request,
    },
    Response {
        from: ServerId,
        to: NodeId,
        response: Response,
    },
    Petition {
        from: NodeId,
        caller: PublicKey,
        id: PetitionId,
        petition: Petition,
    },
    Verdict {
        to: NodeId,
        id: PetitionId,
        verdict: Result<Credentials, Declined>,
    },
    Orders {
        to: NodeId,
        orders: Orders,
    },
    Timer(NodeId),
    Sync(NodeId),
}

/// A place at which a step of a script can be held up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "most are named after their requests")]
pub enum Site {
    Append,
    Confirm,
    List,
    Fetch,
    Put,
    Get,
    Amend,
    Propose,
    Promise,
    /// A petition to open, on its way to the manager.
    Open,
    /// A petition to commit, on its way to the manager.
    Submit,
    /// The manager's answer to a petition.
    Learn,
    /// The manager's answer to a heartbeat.
    Orders,
}

impl Site {
    /// Every site.
    pub const ALL: [Self; 13] = {
        use Site::*;
        [
            Append, Confirm, List, Fetch, Put, Get, Amend, Propose, Promise, Open, Submit, Learn,
            Orders,
        ]
    };
}

impl Event {
    /// The site, and what stays the same when the message is sent again.
    fn identity(&self) -> Option<(Site, (NodeId, u64))> {
        match self {
            Self::Request { from, request, .. } => {
                let site = match request.body {
                    Body::Append { .. } => Site::Append,
                    Body::Confirm { .. } => Site::Confirm,
                    Body::List { .. } => Site::List,
                    Body::Fetch { .. } => Site::Fetch,
                    Body::Put { .. } => Site::Put,
                    Body::Get { .. } | Body::GetPart { .. } | Body::GetNode { .. } => Site::Get,
                    Body::Amend { .. } => Site::Amend,
                    Body::Propose(_) => Site::Propose,
                    Body::Promise { .. } => Site::Promise,
                    Body::Show => return None,
                };
                Some((site, (*from, request.id)))
            }
            Self::Petition {
                from,
                id,
                petition: Petition::Open { .. },
                ..
            } => Some((Site::Open, (*from, *id))),
            Self::Petition {
                from,
                id,
                petition: Petition::Commit(_),
                ..
            } => Some((Site::Submit, (*from, *id))),
            Self::Verdict {
                to,
                id,
                verdict: Ok(_),
            } => Some((Site::Learn, (*to, *id))),
            Self::Orders { to, .. } => Some((Site::Orders, (*to, 0))),
            _ => None,
        }
    }

    fn server(&self) -> Option<ServerId> {
        match self {
            Self::Request { to: server, .. } | Self::Response { from: server, .. } => Some(*server),
            _ => None,
        }
    }
}

/// How badly the network treats messages. The default is calm.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// The chance that a message is lost.
    pub loss: f64,
    /// The chance that it arrives twice, the second time much later.
    pub repetition: f64,
    /// The chance that it takes so long that whole commits and closes overtake it.
    pub hiccup: f64,
}

/// Stops the messages of one site that are first sent during one step, except those for some servers.
struct Hold {
    site: Site,
    spared: Vec<ServerId>,
    is_catching: bool,
    caught: BTreeSet<(NodeId, u64)>,
    parked: Vec<Event>,
}

/// The messages and timers that are on their way.
pub(crate) struct Network {
    pub weather: Weather,
    /// Messages to and from these servers are lost.
    pub cut_off: BTreeSet<ServerId>,
    /// These servers answer first, so that they are in every quorum.
    pub eager: BTreeSet<ServerId>,
    rng: ChaCha8Rng,
    queue: BTreeMap<(Time, u64), Event>,
    serial: u64,
    holds: VecDeque<Hold>,
}

impl Network {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (weather, cut_off, eager, queue, holds) = Default::default();
        Self {
            weather,
            cut_off,
            eager,
            rng,
            queue,
            serial: 0,
            holds,
        }
    }

    pub fn schedule(&mut self, due: Time, event: Event) {
        self.serial += 1;
        self.queue.insert((due, self.serial), event);
    }

    pub fn next_by(&mut self, deadline: Time) -> Option<(Time, Event)> {
        let next = self
            .queue
            .first_entry()
            .filter(|next| next.key().0 <= deadline)?;
        Some((next.key().0, next.remove()))
    }

    pub fn send(&mut self, now: Time, event: Event) {
        let server = event.server();
        if server.is_some_and(|server| self.cut_off.contains(&server)) {
            return;
        }
        let Some(event) = self.pass_holds(event) else {
            return;
        };

        if self.rng.random_bool(self.weather.repetition) {
            let due = now + self.long_delay();
            self.schedule(due, event.clone());
        }
        let delay = if server.is_some_and(|server| self.eager.contains(&server)) {
            Duration::from_micros(20)
        } else if self.rng.random_bool(self.weather.loss) {
            return;
        } else if self.rng.random_bool(self.weather.hiccup) {
            self.long_delay()
        } else {
            Duration::from_micros(self.rng.random_range(50..200))
        };
        self.schedule(now + delay, event);
    }

    fn long_delay(&mut self) -> Duration {
        Duration::from_millis(1 << self.rng.random_range(0..12))
    }

    fn pass_holds(&mut self, event: Event) -> Option<Event> {
        let Some((site, identity)) = event.identity() else {
            return Some(event);
        };
        let catches = |hold: &&mut Hold| {
            hold.site == site
                && (hold.is_catching || hold.caught.contains(&identity))
                && event
                    .server()
                    .is_none_or(|server| !hold.spared.contains(&server))
        };
        let Some(hold) = self.holds.iter_mut().find(catches) else {
            return Some(event);
        };
        hold.caught.insert(identity);
        hold.parked.push(event);
        None
    }

    /// Holds this site's new messages until [`Network::stop_catching`], but not those for `spared`.
    pub fn hold(&mut self, site: Site, spared: Vec<ServerId>) {
        let (caught, parked) = Default::default();
        self.holds.push_back(Hold {
            site,
            spared,
            is_catching: true,
            caught,
            parked,
        });
    }

    pub fn stop_catching(&mut self) {
        self.holds
            .iter_mut()
            .for_each(|hold| hold.is_catching = false);
    }

    /// Lets the messages of the oldest hold go on, and says whether there was one.
    pub fn release(&mut self, now: Time) -> bool {
        let Some(mut hold) = self.holds.pop_front() else {
            return false;
        };
        hold.parked.shuffle(&mut self.rng);
        for event in hold.parked {
            self.schedule(now, event);
        }
        true
    }
}
