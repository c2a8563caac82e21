//! One thread's volumes, inside the caller's event loop.
//!
//! A [`Handle`](stonework_volume::Handle) does no I/O. This module gives it all that it needs: links to the servers, a way to
//! the manager for its petitions, and other threads for its sealing and its errands.
//!
//! **Invariant.** Every request ends exactly once, and every petition gets a verdict. The thread
//! waits for neither.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::rc::Rc;
use std::sync::mpsc::Receiver;
use std::task::Waker;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stonework_links::ServerLinks;
use stonework_map::{Access, Credentials, Declined, Petition, ServerId};
use stonework_task::{Context, Driver, PetitionId, Task, Time, first};
use stonework_volume::{CensusMemory, Counters, Error, Progress, Reply, Request, Resources};

use crate::attachment::{Attachment, RELEASE_TIMEOUT, Stage, Subject};
use crate::counters::add_counters;
use crate::mailbox::{Mailbox, Message};
use crate::opening::Opening;
use crate::rate_limit::RateLimiter;
use crate::reporter::Reporter;
use crate::uplink::Uplink;

/// The pause before a refresh that no manager has answered is repeated.
const REFRESH_PAUSE: Duration = Duration::from_millis(500);

/// Names a request until it ends.
pub type RequestId = u64;

/// A request that has ended, and its result.
pub type Ended = (RequestId, Result<Reply, Error>);

/// A [`Network`] that can still move to the thread that will own it.
pub struct NetworkBuilder {
    links: ServerLinks,
    uplink: Uplink,
    waker: Waker,
    mailbox: Mailbox,
    inbox: Receiver<(Attachment, Message)>,
    memory_bytes: usize,
    census_memory: CensusMemory,
}

impl NetworkBuilder {
    /// The sockets are registered in the poll of `registry`, under tokens whose highest bit is set.
    /// `waker` must cause a turn. The volumes share about `memory_bytes` for their caches and their
    /// unpacked writes. Large ones also draw on `census_memory`.
    pub fn new(
        registry: &mio::Registry,
        uplink: &Uplink,
        waker: Waker,
        memory_bytes: usize,
        census_memory: CensusMemory,
    ) -> io::Result<Self> {
        let (mailbox, inbox) = Mailbox::new(waker.clone());
        let mut links = ServerLinks::new(registry, uplink.key(), Instant::now())?;
        if uplink.crew().is_some() {
            links.keep_at_most(crate::crew::LANE_BYTES);
        }
        Ok(Self {
            links,
            uplink: uplink.clone(),
            waker,
            mailbox,
            inbox,
            memory_bytes,
            census_memory,
        })
    }

    /// How any thread opens volumes on the network.
    pub fn mailbox(&self) -> Mailbox {
        self.mailbox.clone()
    }

    /// The numbers of its sets of links, one of which each of its tokens contains.
    pub(crate) fn set_numbers(&self) -> [usize; 2] {
        self.links.set_numbers()
    }

    /// Binds the network to this thread.
    pub fn build(self) -> Network {
        let images = self.uplink.images().clone();
        let driver = self.uplink.driver(self.waker);
        Network {
            volumes: FxHashMap::default(),
            resources: Resources::new(driver.context(), self.memory_bytes)
                .with_census_memory(&self.census_memory)
                .with_images(images),
            driver,
            links: self.links,
            reporter: self.uplink.reporter(),
            uplink: self.uplink,
            mailbox: self.mailbox,
            inbox: self.inbox,
            avoided: BTreeSet::new(),
            last_id: 0,
            delays_replies: true,
            new_requests: Vec::new(),
            timers: BTreeSet::new(),
            outbox: Rc::default(),
            past_counters: Counters::default(),
        }
    }
}

/// One key's volumes and its links to their servers, on one thread.
///
/// Each turn of the loop [polls](crate::poll) until [`Network::poll_timeout`], passes the poll's events to
/// [`Network::handle_event`], starts the requests at hand, calls [`Network::turn`] once, and drains
/// [`Network::poll_result`]. The caller bounds the number of requests.
pub struct Network {
    volumes: FxHashMap<Subject, HeldVolume>,
    resources: Resources,
    driver: Driver,
    links: ServerLinks,
    uplink: Uplink,
    reporter: Reporter,
    mailbox: Mailbox,
    inbox: Receiver<(Attachment, Message)>,
    avoided: BTreeSet<ServerId>,
    last_id: RequestId,
    /// Whether sharers' changes have [their replies throttled](Throttled::Reply).
    delays_replies: bool,
    /// These wait for the turn, in which the time is set and the mailbox is read first.
    new_requests: Vec<(RequestId, Attachment, Request, Progress)>,
    /// When to look at a volume again. An entry may outlast its reason.
    timers: BTreeSet<(Time, Subject)>,
    outbox: Rc<RefCell<Outbox>>,
    /// The counters of the links, and of the holders that are gone.
    past_counters: Counters,
}

type TimedResult = (Result<Reply, Error>, Instant);

/// What the tasks tell their network.
#[derive(Default)]
struct Outbox {
    results: VecDeque<Ended>,
    /// The requests whose replies are throttled, each with its result and the time of that, once it has one.
    withheld: FxHashMap<RequestId, Option<TimedResult>>,
    /// How long requests have waited for their rate limits, if at all.
    limit_waits: FxHashMap<RequestId, Duration>,
    /// The attachments whose holders have ended or are given up, and why.
    ended: Vec<(Attachment, Error)>,
    /// Counts the requests that have succeeded.
    counters: Counters,
}

impl Outbox {
    fn deliver(&mut self, id: RequestId, is_trim: bool, result: Result<Reply, Error>) {
        match result {
            Ok(Reply::Read { rounds, .. }) => {
                self.counters.reads += 1;
                self.counters.read_rounds += u64::from(rounds);
            }
            Ok(Reply::Done) if is_trim => self.counters.trims += 1,
            Ok(Reply::Done) => self.counters.writes += 1,
            _ => {}
        }
        match self.withheld.get_mut(&id) {
            Some(place) => *place = Some((result, Instant::now())),
            None => self.results.push_back((id, result)),
        }
    }

    fn release(&mut self, id: RequestId) {
        if let Some((result, since)) = self.withheld.remove(&id).flatten() {
            self.limit_waits.insert(id, since.elapsed());
            self.results.push_back((id, result));
        }
    }

    /// Takes requests that leave their limiter early. Those that have not started end with this error.
    fn abandon(&mut self, requests: impl Iterator<Item = (RequestId, Throttled)>, reason: Error) {
        for (id, throttled) in requests {
            match throttled {
                Throttled::Start(_) => self.results.push_back((id, Err(reason))),
                Throttled::Reply => self.release(id),
            }
        }
    }
}

/// What of a request waits for its volume's rate limit.
enum Throttled {
    Start(Progress),
    /// A sharer's change that waited could outlive its client, and land on a survivor's. So it starts at once.
    Reply,
}

struct HeldVolume {
    attachment: Attachment,
    opening: Rc<Opening>,
    limiter: RateLimiter<(RequestId, Throttled)>,
    /// When to ask for the newest credentials, if the manager has news.
    refresh_at: Option<Time>,
    is_refreshing: bool,
    /// The handle's last claim, whose verdict may not yet fence an earlier opening.
    claim: Option<PetitionId>,
    _observer: Task<()>,
    release: Option<Task<()>>,
}

impl HeldVolume {
    fn start(
        &mut self,
        context: &Context,
        outbox: &Rc<RefCell<Outbox>>,
        (id, progress): (RequestId, Progress),
        request: Request,
    ) {
        if self.opening.needs_takeover(&request) && self.opening.want_takeover(&progress) {
            self.refresh_at = Some(context.now());
        }
        let (opening, outbox) = (self.opening.clone(), outbox.clone());
        let deliver = async move {
            let is_trim = matches!(request, Request::Trim { .. });
            let result = opening.attempt(request, progress).await;
            outbox.borrow_mut().deliver(id, is_trim, result);
        };
        context.spawn(deliver).detach();
    }
}

impl Drop for HeldVolume {
    fn drop(&mut self) {
        self.opening.handle.end(Error::Closed);
        self.attachment.note_end(Error::Closed);
        self.attachment.advance(Stage::Gone);
    }
}

impl Network {
    /// Starts a request in the next turn. The attachment must have been opened on this network.
    pub fn start(&mut self, attachment: &Attachment, request: Request) -> RequestId {
        self.attempt(attachment, request, Progress::default())
    }

    /// Like [`Self::start`], for a write that may be tried again after [`Error::Full`], with the same `progress`.
    pub fn attempt(
        &mut self,
        attachment: &Attachment,
        request: Request,
        progress: Progress,
    ) -> RequestId {
        self.last_id += 1;
        (self.new_requests).push((self.last_id, attachment.clone(), request, progress));
        self.last_id
    }

    /// The requests that wait for their volumes' rate limits. The admin wants that wait, so it is no hang.
    pub fn rate_limited(&self) -> impl Iterator<Item = RequestId> {
        self.volumes
            .values()
            .flat_map(|it| it.limiter.waiting().map(|&(id, _)| id))
    }

    /// From now on no sharer's reply waits for its rate limit. A caller that is about to stop needs that, since
    /// those changes have been made.
    pub fn release_replies(&mut self) {
        self.delays_replies = false;
        let outbox = &mut *self.outbox.borrow_mut();
        Vec::from_iter(outbox.withheld.keys().copied())
            .into_iter()
            .for_each(|id| outbox.release(id));
    }

    /// Treats exactly these servers as unreachable from now on.
    pub fn avoid(&mut self, servers: BTreeSet<ServerId>) {
        self.links.avoid(&self.driver, servers.clone());
        self.uplink.crew().inspect(|it| it.avoid(servers.clone()));
        self.avoided = servers;
    }

    /// Takes note of an event from the poll. Returns false if it is for some other socket.
    pub fn handle_event(&mut self, event: &mio::event::Event) -> bool {
        self.links.handle_event(event)
    }

    /// Takes what has arrived and advances every request, so that results need not wait for the
    /// rest of the turn.
    pub fn receive(&mut self) {
        self.links.receive(&self.driver, Instant::now());
        if let Some(at) = self.mailbox.take_watch() {
            self.driver.handle_watch(self.links.time_at(at));
        }
        (self.context()).set_wall_clock(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
        while let Ok((attachment, message)) = self.inbox.try_recv() {
            self.handle_message(attachment, message);
        }

        let now = self.context().now();
        while let Some(&(_, volume)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            self.advance(volume);
        }

        let mut new_requests = std::mem::take(&mut self.new_requests);
        for (id, attachment, request, progress) in new_requests.drain(..) {
            if let Some(error) = attachment.ended() {
                (self.outbox.borrow_mut().results).push_back((id, Err(error)));
                continue;
            }
            // The message that opens the attachment came before any request, and has been read.
            let held = self.volumes.get_mut(&attachment.subject());
            let held = held.filter(|held| held.attachment.is(&attachment));
            let held = held.expect("it is open here until it ends");
            if let Some(result) = held.opening.at_once(&request) {
                let is_trim = matches!(request, Request::Trim { .. });
                self.outbox.borrow_mut().deliver(id, is_trim, result);
            } else if !progress.begin_attempt() {
                // A write that waits for room must not use up the rate of those that overtake it.
                held.start(self.driver.context(), &self.outbox, (id, progress), request);
            } else if attachment.access() == Access::Shared && request.is_change() {
                if self.delays_replies {
                    self.outbox.borrow_mut().withheld.insert(id, None);
                    held.limiter
                        .push((id, Throttled::Reply), request.clone(), now);
                }
                held.start(self.driver.context(), &self.outbox, (id, progress), request);
            } else {
                held.limiter
                    .push((id, Throttled::Start(progress)), request, now);
            }
            self.advance(attachment.subject());
        }
        self.new_requests = new_requests;

        self.driver.run();
        self.remove_ended_holders();
    }

    /// Takes what has arrived, advances every request, and writes each socket once.
    pub fn turn(&mut self) {
        self.receive();
        let (now, before) = (Instant::now(), self.links.sent());
        self.links.send(&self.driver, now);
        let [messages, batches] = self.uplink.crew().map_or([0; 2], |it| it.take_counts());
        self.past_counters.messages += messages + self.links.sent() - before;
        self.past_counters.batches += batches + u64::from(before < self.links.sent());
        self.send_petitions();
        self.reporter.pass_on(&self.driver, &self.avoided, now);
    }

    /// Says that the caller has been busy from then until now. A thread that has time to spare uses no couriers for small requests.
    pub fn note_work(&self, since: Instant) {
        (self.driver).note_work(self.links.time_at(since), since.elapsed());
    }

    /// The next request that has ended.
    pub fn poll_result(&mut self) -> Option<Ended> {
        self.poll_timed_result().map(|(ended, _)| ended)
    }

    /// The same, with the time that the request has waited for its volume's rate limits.
    pub fn poll_timed_result(&mut self) -> Option<(Ended, Duration)> {
        let outbox = &mut *self.outbox.borrow_mut();
        let ended = outbox.results.pop_front()?;
        let wait = outbox.limit_waits.remove(&ended.0).unwrap_or_default();
        Some((ended, wait))
    }

    /// When the next turn is due if the poll reports nothing. It may be in the past.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let own = (self.timers.first()).and_then(|&(due, _)| self.links.instant_at(due));
        let links = self.links.poll_timeout(&self.driver);
        own.into_iter().chain(links).min()
    }

    /// What has been done so far.
    pub fn counters(&self) -> Counters {
        let present = self
            .volumes
            .values()
            .map(|held| held.opening.handle.counters());
        let own = add_counters(self.past_counters, self.outbox.borrow().counters);
        present.fold(own, add_counters)
    }

    fn context(&self) -> &Context {
        self.driver.context()
    }

    fn held(&mut self, attachment: &Attachment) -> Option<&mut HeldVolume> {
        let held = self.volumes.get_mut(&attachment.subject());
        held.filter(|held| held.attachment.is(attachment))
    }

    fn handle_message(&mut self, attachment: Attachment, message: Message) {
        let (volume, now) = (attachment.subject(), self.context().now());
        match (message, self.held(&attachment)) {
            (Message::Open, _) => self.open(attachment),
            (Message::Verdict(id, verdict), _) => self.handle_verdict(&attachment, id, *verdict),
            (_, None) => return,
            (Message::Changed, Some(held)) => match attachment.ended() {
                Some(error) => return self.remove(volume, error),
                None => {
                    let credentials = attachment.credentials();
                    held.limiter.set_limits(credentials.volume.limits);
                    held.opening.handle.update(credentials);
                }
            },
            (Message::Stale, Some(held)) => held.refresh_at = Some(now),
            (Message::TakeOver, Some(held)) => {
                held.opening.want_takeover(&Progress::default());
                held.refresh_at = Some(now);
            }
            (Message::WantsTakeover(answer), Some(held)) => {
                _ = answer.send(held.opening.wants_takeover())
            }
            (Message::Commit(done), Some(held)) => {
                let commit = held.opening.handle.holder().map(|it| it.commit());
                let report = async move {
                    if let Some(commit) = commit {
                        let _ = commit.await;
                    }
                    drop(done);
                };
                self.context().spawn(report).detach();
            }
            (Message::Close, Some(_)) => self.release(volume),
        }
        self.advance(volume);
    }

    fn open(&mut self, attachment: Attachment) {
        let (volume, credentials) = (attachment.subject(), attachment.credentials());
        self.remove(volume, Error::Fenced);

        let limiter = RateLimiter::new(credentials.volume.limits);
        let key = self.uplink.key().clone().into();
        let opening = Opening::start(&self.resources, key, &attachment);

        let observed = opening.clone();
        let (opened, outbox) = (attachment.clone(), self.outbox.clone());
        let observer = self.context().spawn(async move {
            let opening = async {
                // This counts as a request, so after its claim it would make a standby ask for the log.
                let ready = observed.handle.ready();
                observed.handle.claimed().await;
                opened.note_claim();
                if ready.await.is_ok() {
                    opened.advance(Stage::Ready);
                }
                std::future::pending().await
            };
            let ended = first(opening, observed.handle.ended());
            let voided = async {
                observed.handle.voided(opened.id()).await;
                Error::Fenced
            };
            let reason = first(ended, voided).await;
            outbox.borrow_mut().ended.push((opened, reason));
        });
        let held = HeldVolume {
            attachment,
            opening,
            limiter,
            refresh_at: None,
            is_refreshing: false,
            claim: None,
            _observer: observer,
            release: None,
        };
        self.volumes.insert(volume, held);
    }

    fn release(&mut self, volume: Subject) {
        let context = self.context().clone();
        let outbox = self.outbox.clone();
        let Some(held) = self.volumes.get_mut(&volume) else {
            return;
        };
        (outbox.borrow_mut()).abandon(held.limiter.drain(), Error::Closed);

        let (release, attachment) = (held.opening.handle.release(), held.attachment.clone());
        held.release = Some(self.driver.context().spawn(async move {
            context.timeout(RELEASE_TIMEOUT, release).await;
            outbox.borrow_mut().ended.push((attachment, Error::Closed));
        }));
    }

    /// Starts whatever is due for the volume, and sets a timer for the rest.
    fn advance(&mut self, volume: Subject) {
        let context = self.driver.context();
        let Some(held) = self.volumes.get_mut(&volume) else {
            return;
        };

        while let Some(((id, throttled), request, wait)) = held.limiter.poll(context.now()) {
            match throttled {
                Throttled::Start(it) => {
                    if !wait.is_zero() {
                        self.outbox.borrow_mut().limit_waits.insert(id, wait);
                    }
                    held.start(context, &self.outbox, (id, it), request)
                }
                Throttled::Reply => self.outbox.borrow_mut().release(id),
            }
        }
        self.timers
            .extend(held.limiter.poll_timeout().map(|due| (due, volume)));

        match held.refresh_at.filter(|_| !held.is_refreshing) {
            Some(due) if due <= context.now() => {
                (held.refresh_at, held.is_refreshing) = (None, true);
                if held.attachment.is_standby() && held.opening.wants_takeover() {
                    send_takeover(&self.uplink, &held.attachment);
                } else {
                    send_petition(&self.uplink, &held.attachment, None, Petition::Refresh);
                }
            }
            due => self.timers.extend(due.map(|due| (due, volume))),
        }
    }

    fn send_petitions(&mut self) {
        while let Some((id, volume, petition)) = self.driver.poll_petition() {
            let snapshot = match petition {
                Petition::RefreshSnapshot(id) => Some(id),
                _ => None,
            };
            match self.volumes.get_mut(&(volume, snapshot)) {
                Some(held) => {
                    if let Petition::Claim { .. } | Petition::ClaimAndOpen { .. } = petition {
                        held.claim = Some(id);
                    }
                    send_petition(&self.uplink, &held.attachment, Some(id), petition)
                }
                None => self.driver.handle_verdict(id, Err(Declined::Detached)),
            }
        }
    }

    fn handle_verdict(
        &mut self,
        attachment: &Attachment,
        id: Option<PetitionId>,
        verdict: Result<Credentials, Declined>,
    ) {
        if let Ok(credentials) = &verdict {
            attachment.note_credentials(credentials);
        }
        if let Some(id) = id {
            self.driver.handle_verdict(id, verdict.clone());
            let claim = self.held(attachment).and_then(|held| held.claim);
            let has_opened = |it: &Credentials| {
                (it.volume.user)
                    .is_some_and(|user| user.incarnation == it.demands.claim.incarnation)
            };
            if claim != Some(id) || verdict.as_ref().map_or(true, has_opened) {
                attachment.advance(Stage::Petitioned);
            }
        }

        let now = self.context().now();
        let Some(held) = self.held(attachment) else {
            return;
        };
        held.is_refreshing &= id.is_some();
        match verdict {
            Ok(credentials) => {
                (held.limiter).set_limits(attachment.credentials().volume.limits);
                if id.is_none() {
                    held.opening.handle.update(credentials);
                    if !held.attachment.is_standby() {
                        held.opening.handle_takeover();
                    }
                }
            }
            Err(Declined::Detached) => self.remove(attachment.subject(), Error::Fenced),
            Err(_) if held.release.is_some() => self.remove(attachment.subject(), Error::Closed),
            Err(_) if id.is_none() => held.refresh_at = Some(now + REFRESH_PAUSE),
            Err(_) => {}
        }
    }

    fn remove_ended_holders(&mut self) {
        loop {
            let Some((attachment, reason)) = self.outbox.borrow_mut().ended.pop() else {
                return;
            };
            if self.held(&attachment).is_some() {
                self.remove(attachment.subject(), reason);
            }
        }
    }

    /// Ends the volume's holder, if it has one, and all its requests.
    fn remove(&mut self, volume: Subject, reason: Error) {
        let Some(mut held) = self.volumes.remove(&volume) else {
            return;
        };
        if held.attachment.note_end(reason) {
            let name = held.attachment.name();
            tracing::warn!(volume = name, error = %reason, "volume {name} is closed");
        }
        let reason = held.attachment.ended().unwrap_or(reason);

        held.opening.handle.end(reason);
        self.driver.run();
        (self.outbox.borrow_mut()).abandon(held.limiter.drain(), reason);
        self.past_counters = add_counters(self.past_counters, held.opening.handle.counters());

        // The volume's next holder must not have this one's petitions sent in its name.
        drop(held);
        self.send_petitions();
    }
}

fn send_petition(
    uplink: &Uplink,
    attachment: &Attachment,
    id: Option<PetitionId>,
    petition: Petition,
) {
    let attachment = attachment.clone();
    uplink.call_aside(move |manager| {
        let verdict = manager.petition(attachment.id(), attachment.volume(), petition);
        let verdict = verdict.map_err(|error| {
            tracing::debug!(volume = attachment.name(), %error, "a petition has failed");
            error.declined()
        });
        attachment.post(Message::Verdict(id, verdict.into()));
    });
}

fn send_takeover(uplink: &Uplink, attachment: &Attachment) {
    let attachment = attachment.clone();
    uplink.call_aside(move |manager| {
        let is_wanted = || attachment.wants_takeover();
        let verdict = manager.take_over(attachment.id(), attachment.volume(), is_wanted);
        match &verdict {
            Ok(_) => attachment.note_takeover(),
            Err(error) => {
                tracing::debug!(volume = attachment.name(), %error, "a takeover has failed")
            }
        }
        let verdict = verdict.map_err(|it| it.declined());
        attachment.post(Message::Verdict(None, verdict.into()));
    });
}
