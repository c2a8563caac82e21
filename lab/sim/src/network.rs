//! What becomes of a message: it is delayed, lost, repeated, or held until the script lets it go.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use stonework_control::{AttachmentId, message};
use stonework_manager_core::Link;
use stonework_map::{Credentials, Declined, Petition, PublicKey, ServerId, VolumeId};
use stonework_task::{PetitionId, Time};
use stonework_wire::{Ask, Body, Request, Response};

use crate::NodeId;
use crate::long_polls::Poll;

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
        /// The manager that leads when it is sent.
        to: Option<NodeId>,
        /// A steward has none.
        attachment: Option<AttachmentId>,
        id: PetitionId,
        volume: VolumeId,
        petition: Petition,
    },
    Verdict {
        to: NodeId,
        id: PetitionId,
        verdict: Result<Credentials, Declined>,
        /// Whether it answers a petition that changes nothing.
        is_refresh: bool,
    },
    Orders {
        server: ServerId,
        /// The run that has reported.
        to: NodeId,
        link: Link,
        response: Box<message::Response>,
    },
    /// The answer to a watch.
    News {
        to: NodeId,
        link: Link,
        response: Box<message::Response>,
    },
    Poll(Box<Poll>),
    /// It may be time for the node's next report or watch.
    Call(NodeId),
    Timer(NodeId),
    Sync(NodeId),
    /// One of the jobs ends that the node has given to other threads.
    Job(NodeId),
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
    /// A server's answer to any request.
    Answer,
    /// A petition to open, on its way to the manager.
    Open,
    /// A petition to commit, on its way to the manager.
    Submit,
    /// The manager's answer to a petition.
    Learn,
    /// The manager's answer to a heartbeat.
    Orders,
    /// A server's heartbeat, on its way to the manager.
    Report,
    /// The manager's answer to a host's watch.
    News,
    /// An announcement, or a question for a shared log's highest entries.
    Name,
    /// The tags of shared entries, and the news that their writes have finished.
    Collect,
    DropEntries,
}

impl Site {
    /// Every site of sole mode.
    pub const ALL: [Self; 16] = {
        use Site::*;
        [
            Append, Confirm, List, Fetch, Put, Get, Amend, Propose, Promise, Answer, Open, Submit,
            Learn, Orders, Report, News,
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
                    Body::Confirm { .. } | Body::Current { .. } => Site::Confirm,
                    Body::List { .. } => Site::List,
                    Body::Fetch { .. } => Site::Fetch,
                    Body::Put { .. } => Site::Put,
                    Body::Get { .. } | Body::GetPart { .. } | Body::GetNode { .. } => Site::Get,
                    Body::Amend { .. } => Site::Amend,
                    Body::Propose(_) => Site::Propose,
                    Body::Promise { .. } => Site::Promise,
                    Body::Shared { ref ask, .. } => match ask {
                        Ask::Confirm | Ask::Announce(_) | Ask::Highest { .. } => Site::Name,
                        Ask::Store { .. } => Site::Append,
                        Ask::Fetch(_) => Site::Fetch,
                        Ask::Collect { .. } => Site::Collect,
                    },
                    Body::DropEntries { .. } => Site::DropEntries,
                    Body::Records => Site::Learn,
                    Body::Show | Body::FreeLitter { .. } | Body::Reminder => return None,
                };
                Some((site, (*from, request.id)))
            }
            Self::Response { to, response, .. } => Some((Site::Answer, (*to, response.id))),
            Self::Petition {
                from,
                id,
                petition:
                    Petition::Open { .. } | Petition::Claim { .. } | Petition::ClaimAndOpen { .. },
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
                ..
            } => Some((Site::Learn, (*to, *id))),
            Self::Orders { to, .. } => Some((Site::Orders, (*to, 0))),
            Self::News { to, .. } => Some((Site::News, (*to, 0))),
            Self::Poll(poll) if poll.server.is_some() => Some((Site::Report, (poll.from, 0))),
            _ => None,
        }
    }

    /// Whether it is one of the messages of a long poll, which come in turn on one link.
    fn is_long_polls(&self) -> bool {
        matches!(
            self,
            Self::Poll(_) | Self::Orders { .. } | Self::News { .. }
        )
    }

    fn server(&self) -> Option<ServerId> {
        match self {
            Self::Request { to: server, .. } | Self::Response { from: server, .. } => Some(*server),
            Self::Poll(poll) => poll.server,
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
    /// Whether work within a node ends in any order too: its disk's reads and syncs, and its other threads'
    /// jobs. A node then also takes several inputs before its tasks run.
    pub has_jitter: bool,
}

/// Names some messages that are held up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldId(u64);

/// For how long a hold takes new messages. It always takes the repetitions of those that it has.
#[derive(Clone, Copy, PartialEq)]
enum Catching {
    ThisStep,
    UntilTold,
    NoLonger,
}

/// Stops the messages of one site, except those for some servers.
struct Hold {
    id: HoldId,
    site: Site,
    spared: Vec<ServerId>,
    /// The only host whose messages it stops, if there is one.
    host: Option<NodeId>,
    catching: Catching,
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

        if !event.is_long_polls() && self.rng.random_bool(self.weather.repetition) {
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

    /// Loses the requests and responses that are on their way to and from this server.
    pub fn break_links(&mut self, server: ServerId) {
        (self.queue).retain(|_, event| event.is_long_polls() || event.server() != Some(server));
    }

    /// With jitter, how long some work within a node takes.
    pub fn jitter(&mut self) -> Option<Duration> {
        self.weather
            .has_jitter
            .then(|| match self.rng.random_ratio(1, 32) {
                true => Duration::from_micros(500 << self.rng.random_range(0..7)),
                false => Duration::from_micros(self.rng.random_range(0..200)),
            })
    }

    fn long_delay(&mut self) -> Duration {
        Duration::from_millis(1 << self.rng.random_range(0..12))
    }

    /// Returns the event unless a hold takes it.
    pub fn pass_holds(&mut self, event: Event) -> Option<Event> {
        let Some((site, identity)) = event.identity() else {
            return Some(event);
        };
        // A step's hold is aimed at the answer to its commit, and a refresh may come before that.
        let is_refresh = matches!(
            event,
            Event::Verdict {
                is_refresh: true,
                ..
            }
        );
        let catches = |hold: &&mut Hold| {
            hold.site == site
                && !(is_refresh && hold.catching == Catching::ThisStep)
                && hold.host.is_none_or(|host| host == identity.0)
                && (hold.catching != Catching::NoLonger || hold.caught.contains(&identity))
                && event
                    .server()
                    .is_none_or(|server| !hold.spared.contains(&server))
        };
        let Some(hold) = self.holds.iter_mut().find(catches) else {
            return Some(event);
        };
        // These are never sent again: the next ones belong to another poll.
        if !event.is_long_polls() {
            hold.caught.insert(identity);
        }
        hold.parked.push(event);
        None
    }

    /// Holds this site's new messages until [`Network::end_step`], but not those for `spared`.
    pub fn hold(&mut self, site: Site, spared: Vec<ServerId>) {
        self.hold_until_told(site, spared, None);
        self.holds.back_mut().expect("it was added").catching = Catching::ThisStep;
    }

    /// Holds this site's new messages until [`Network::let_new_ones_pass`].
    pub fn hold_until_told(
        &mut self,
        site: Site,
        spared: Vec<ServerId>,
        host: Option<NodeId>,
    ) -> HoldId {
        self.serial += 1;
        let (id, (caught, parked)) = (HoldId(self.serial), Default::default());
        self.holds.push_back(Hold {
            id,
            site,
            spared,
            host,
            catching: Catching::UntilTold,
            caught,
            parked,
        });
        id
    }

    pub fn let_new_ones_pass(&mut self, id: HoldId) {
        for hold in self.holds.iter_mut().filter(|hold| hold.id == id) {
            hold.catching = Catching::NoLonger;
        }
    }

    /// A hold that has caught nothing is forgotten, so that no `Go` is spent on it.
    pub fn end_step(&mut self) {
        self.holds.retain_mut(|hold| {
            if hold.catching != Catching::ThisStep {
                return true;
            }
            hold.catching = Catching::NoLonger;
            !hold.parked.is_empty()
        });
    }

    /// Lets the messages of the oldest hold go on, and says whether there was one.
    pub fn release(&mut self, now: Time) -> bool {
        let oldest = self.holds.front().map(|hold| hold.id);
        oldest.inspect(|&id| self.release_one(id, now)).is_some()
    }

    /// Ends a hold, and loses its messages.
    pub fn discard(&mut self, id: HoldId) {
        self.holds.retain(|hold| hold.id != id);
    }

    pub fn release_one(&mut self, id: HoldId, now: Time) {
        let at = self.holds.iter().position(|hold| hold.id == id);
        let hold = at.and_then(|at| self.holds.remove(at));
        let mut parked = hold.expect("a hold is released once").parked;
        parked.shuffle(&mut self.rng);
        for event in parked {
            self.schedule(now, event);
        }
    }
}
