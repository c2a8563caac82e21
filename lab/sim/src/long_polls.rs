//! The calls that a node repeats for as long as it runs: a server's reports, and a host's watches.
//!
//! Under [`Control::Steps`] a node calls only when a step says so, and the manager responds at once. Otherwise
//! it calls again as soon as it has a response, and the manager holds that as it does in a cluster.

use std::time::Duration;

use stonework_control::message::{NodeRequest, Reply, Request, Response};
use stonework_control::{Abridger, HeartbeatReport, ManagerCommands, Serving, SignedRecord};
use stonework_manager_core::{Intervention, Link};
use stonework_map::{GroupId, Petition, PublicKey, ServerId};
use stonework_member::Member;
use stonework_task::{Session, Time};

use crate::manager::{Control, Waiter};
use crate::network::Event;
use crate::world::Role;
use crate::{NodeId, World, keys};

/// A call that has had no response for this long is made again, on another link.
const TIMEOUT: Duration = Duration::from_secs(6);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const WATCH_WAIT_MS: u32 = 3000;

/// The manager takes a server's new runs no more often than this.
const MIN_RESTART_INTERVAL: Duration = Duration::from_millis(250);

/// A calm network and a disk take less than this for a ballot.
const BALLOT_TIME: Duration = Duration::from_millis(10);
/// Each of the two rounds takes a question and an answer.
const MAX_BALLOT_EXCHANGES: usize = 4;

/// A node's end of its link to the manager.
#[derive(Default)]
pub(crate) struct Line {
    link: Option<(NodeId, Link)>,
    is_waiting: bool,
    /// When the node calls by itself, unless it has a response before.
    due: Time,
}

/// What a server's process remembers from one report to the next.
#[derive(Default)]
pub(crate) struct Reporter {
    last: ManagerCommands,
    abridger: Abridger,
}

/// A report or a watch on its way.
#[derive(Clone, Debug)]
pub(crate) struct Poll {
    pub from: NodeId,
    /// The server, if it is a report.
    pub server: Option<ServerId>,
    key: PublicKey,
    manager: NodeId,
    link: Link,
    request: Request,
    heeded: Heeded,
}

/// Which responses to a step's report reach the server. The others are lost with their links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Heeded {
    All,
    Admissions,
    /// Only the ballots of each.
    Ballots,
    None,
}

impl World {
    fn is_stepped(&self) -> bool {
        self.setup.control == Control::Steps
    }

    /// Each server reports to the manager. Unless `sends_records`, only those that need an admission get orders.
    /// Servers that report by themselves do nothing more.
    pub fn heartbeats(&mut self, sends_records: bool) {
        for server in self.server_ids() {
            self.heartbeat(server, sends_records);
        }
    }

    pub(crate) fn heartbeat(&mut self, id: ServerId, sends_records: bool) {
        if self.is_stepped() {
            self.send_report(
                id,
                if sends_records {
                    Heeded::All
                } else {
                    Heeded::Admissions
                },
            );
        }
    }

    /// These servers report, and take nothing but ballots from the responses.
    pub(crate) fn exchange_ballots(&mut self, servers: &[ServerId]) {
        if self.is_stepped() {
            (servers.iter()).for_each(|&id| _ = self.send_report(id, Heeded::Ballots));
            self.run_for(BALLOT_TIME);
        }
    }

    pub(crate) fn is_group_changing(&self) -> bool {
        self.manager().is_some_and(|it| it.is_changing(GroupId(1)))
    }

    /// Lets the first group's change end, if these servers are enough for that.
    pub(crate) fn finish_group_change(&mut self, servers: &[ServerId]) {
        for _ in 0..MAX_BALLOT_EXCHANGES {
            if self.is_group_changing() {
                self.exchange_ballots(servers);
            }
        }
    }

    /// The servers find a manager that has just started. They learn nothing from that before a step says so.
    pub(crate) fn find_the_manager(&mut self) {
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.call_after(node, Duration::ZERO);
        }
        for server in self
            .server_ids()
            .filter(|_| self.is_stepped())
            .collect::<Vec<_>>()
        {
            self.send_report(server, Heeded::None);
        }
    }

    /// Has a node call after this pause, if nodes call by themselves.
    pub(crate) fn call_after(&mut self, id: NodeId, pause: Duration) {
        if !self.is_stepped()
            && let Some(node) = self.nodes.get_mut(&id)
        {
            node.line.due = self.now + pause;
            self.network.schedule(node.line.due, Event::Call(id));
        }
    }

    pub(crate) fn call_if_due(&mut self, id: NodeId) -> Option<()> {
        let node = self.nodes.get(&id).filter(|it| it.line.due <= self.now)?;
        let sent = match &node.role {
            Role::Server(server) => self.send_report(server.id, Heeded::All),
            Role::Host(host) if host.is_done() => return None,
            Role::Host(_) => self.send_watch(id),
            Role::Manager(_) => return None,
        };
        self.call_after(id, sent.map_or(RETRY_PAUSE, |()| TIMEOUT));
        sent
    }

    /// Closes the node's link to the manager.
    pub(crate) fn hang_up(&mut self, id: NodeId) -> Option<()> {
        let node = self.nodes.get_mut(&id)?;
        let ((manager, link), key) = (node.line.link.take()?, node.key);
        self.with_manager_at(manager, |it| it.handle_link_down(link, key))
    }

    pub(crate) fn hang_up_all(&mut self) {
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.hang_up(node);
        }
    }

    /// Whether the node's next call needs a new link.
    fn must_dial(&self, id: NodeId) -> bool {
        let line = &self.nodes[&id].line;
        line.is_waiting || line.link.map(|it| it.0) != self.managers.leader
    }

    fn send_poll(
        &mut self,
        from: NodeId,
        server: Option<ServerId>,
        request: Request,
        heeded: Heeded,
    ) -> Option<()> {
        let (manager, new_link) = (self.managers.leader?, self.managers.new_link());
        let must_dial = self.must_dial(from);
        if must_dial && !self.is_stepped() {
            self.hang_up(from);
        }
        let node = self.nodes.get_mut(&from)?;
        node.line.link.take_if(|_| must_dial);
        let (_, link) = *node.line.link.get_or_insert((manager, new_link));
        node.line.is_waiting = true;

        let poll = Event::Poll(Box::new(Poll {
            from,
            server,
            key: node.key,
            manager,
            link,
            request,
            heeded,
        }));
        if !self.is_stepped() {
            self.network.send(self.now, poll);
        } else if let Some(poll) = self.network.pass_holds(poll) {
            self.handle(poll);
        }
        Some(())
    }

    pub(crate) fn deliver_poll(&mut self, poll: Poll) -> Option<()> {
        if self.managers.leader != Some(poll.manager) {
            return None;
        }
        if let (Some(server), Request::Heartbeat(report)) = (poll.server, &poll.request)
            && self.nodes.contains_key(&poll.from)
        {
            self.note_report(server, &report.member);
        }
        if self.is_stepped() {
            return self.answer_at_once(poll);
        }
        let waiter =
            (poll.server).map_or(Waiter::Watch(poll.from), |it| Waiter::Report(it, poll.from));
        self.with_manager(|it| it.handle_request(poll.link, poll.key, poll.request, waiter))
    }

    fn answer_at_once(&mut self, poll: Poll) -> Option<()> {
        let Poll {
            from: to,
            link,
            key,
            ..
        } = poll;
        let ask =
            |world: &mut Self| world.with_manager(|it| it.ask(link, key, poll.request.clone()))?;
        let mut response = ask(self)?;
        let Some(server) = poll.server else {
            let response = response.into();
            self.handle(Event::News { to, link, response });
            return Some(());
        };

        // A new run must report twice, which a dead process cannot, and not too soon after the last run.
        if response.is_err() && self.nodes.contains_key(&to) {
            response = ask(self)?;
            if response.is_err() {
                self.hurry_the_manager(MIN_RESTART_INTERVAL);
                response = ask(self)?;
            }
        }
        self.intervene(Intervention::Plan);
        let admits = matches!(&response, Ok(Reply::ManagerCommands(it)) if it.admission.is_some());
        let mut link = link;
        if let (Heeded::Ballots, Ok(Reply::ManagerCommands(commands))) =
            (poll.heeded, &mut response)
        {
            // The server waits on no such link, so it dials again and is then sent all the rest.
            link = Link::MAX;
            *commands = ManagerCommands {
                ballots: std::mem::take(&mut commands.ballots),
                rebuild_bytes_per_second: commands.rebuild_bytes_per_second,
                ..ManagerCommands::default()
            };
        }
        if matches!(poll.heeded, Heeded::All | Heeded::Ballots)
            || poll.heeded == Heeded::Admissions && admits
        {
            let response = response.into();
            self.network.send(
                self.now,
                Event::Orders {
                    server,
                    to,
                    link,
                    response,
                },
            );
        }
        Some(())
    }

    /// Returns whether the node still waited for this response.
    fn take_response(&mut self, id: NodeId, link: Link, pause: Duration) -> bool {
        let line = self.nodes.get_mut(&id).map(|it| &mut it.line);
        let Some(line) = line.filter(|it| it.link.is_some_and(|it| it.1 == link)) else {
            return false;
        };
        line.is_waiting = false;
        self.call_after(id, pause);
        true
    }

    // Servers.

    fn send_report(&mut self, id: ServerId, heeded: Heeded) -> Option<()> {
        self.managers.leader?;
        let machine = self.machine(id);
        let node = machine
            .node
            .filter(|_| !self.network.cut_off.contains(&id))?;
        let (lie, is_whole) = (machine.lie, self.is_stepped() || self.must_dial(node));
        let mut report = HeartbeatReport {
            address: keys::address(id),
            enrolment: machine.enrolment.clone(),
            usage: self.disk_size,
            ..HeartbeatReport::default()
        };
        let revocations = machine.revocations.clone();

        let report = self.with_server(id, |server| {
            let Reporter { last, abridger } = &mut server.reporter;
            let own = server.member.report()?;
            report.member = lie.map_or(Some(own.clone()), |lie| lie.report(own))?;
            report.shown = shown(&server.member, last);
            revocations.show_in(&mut report, last.wanted_revocations_after);
            if is_whole {
                *abridger = Abridger::default();
            }
            Some(abridger.abridge(report))
        })??;
        self.send_poll(node, Some(id), Request::Heartbeat(report.into()), heeded)
    }

    /// Records reach only the run that has asked, but a later run may get hold of its admission.
    pub(crate) fn deliver_orders(
        &mut self,
        id: ServerId,
        to: NodeId,
        link: Link,
        response: Response,
    ) {
        let is_final = |kind| !Abridger::calls_for_whole(kind);
        let has_failed = response.as_ref().is_err_and(|it| is_final(it.kind));
        let is_awaited = self.take_response(to, link, RETRY_PAUSE * u32::from(has_failed));
        let Ok(Reply::ManagerCommands(mut commands)) = response else {
            return;
        };

        let orders = commands.take_orders(&keys::manager().public());
        let mut orders = orders.expect("the manager has signed them");
        if self.machine(id).node != Some(to) {
            (orders.groups, orders.volumes, orders.ballots) = Default::default();
        } else {
            let machine = self.machine_mut(id);
            for revocation in commands.revocations.drain(..) {
                let revocation = revocation.verified_before();
                (machine.revocations).insert(revocation.expect("it is well formed"));
            }
            if let Some(enrolment) = commands.enrolment.take() {
                machine.enrolment = Some(*enrolment);
            }
        }
        self.with_server(id, |server| {
            server.member.handle_orders(orders);
            if is_awaited {
                server.reporter.abridger.handle_commands(&commands);
                server.reporter.last = commands;
            }
        });
    }

    // Hosts.

    /// Each host that runs watches once, unless hosts do so by themselves.
    pub(crate) fn watch_all(&mut self) {
        for node in self.hosts(|host| self.is_stepped() && !host.is_done()) {
            self.send_watch(node);
        }
    }

    fn send_watch(&mut self, id: NodeId) -> Option<()> {
        let (attachment, host) = (self.nodes[&id].attachment?, self.host(id)?);
        // A liar that stays in touch is borne with for longer than a run with lost logs waits, and can put off
        // the flattening of its own volume for good.
        let is_liar = (self.judge.borrow().lying_hosts).contains(&self.nodes[&id].key);
        if is_liar && (self.setup.loses_logs || self.judge.borrow().latest_record().is_flattening())
        {
            return None;
        }
        let serving = host.credentials().map(|credentials| Serving {
            shut_out: None,
            attachment,
            volume: credentials.volume.id,
            revision: credentials.volume.revision,
            size_bytes: credentials.volume.size_bytes,
            reconnects_below_bytes: 0,
            uri: None,
        });
        let watch = NodeRequest::Watch {
            seen: host.seen,
            serving: Vec::from_iter(serving),
            max_volumes: None,
            wait_ms: WATCH_WAIT_MS,
        };
        self.send_poll(id, None, Request::Node(watch), Heeded::All)
    }

    /// A host claims an attachment that the manager lacks. It takes no notice of the end of one, so that
    /// only the servers can stop it.
    pub(crate) fn deliver_news(
        &mut self,
        to: NodeId,
        link: Link,
        response: Response,
    ) -> Option<()> {
        let pause = RETRY_PAUSE * u32::from(response.is_err());
        self.take_response(to, link, pause).then_some(())?;
        let id = self.nodes[&to].attachment?;
        let Ok(Reply::Attachments(listed)) = response else {
            return self.claim(id);
        };
        self.host_mut(to)?.seen = listed.digest;
        // As for a real host, an attachment is lost too if the manager has forgotten its takeover.
        let was_standby = self.attachment(id).listed.is_standby;
        let own = listed.list.into_iter().find(|it| it.id == id);
        let Some(own) = own.filter(|it| was_standby || !it.is_standby) else {
            return self.claim(id);
        };

        let has_news = self.host_mut(to)?.news.replace(own.news) != Some(own.news);
        self.attachments.borrow_mut().note_listed(own);
        if !self.attachments.borrow().serves(to, id) {
            return None;
        }
        if self.is_stepped() {
            let credentials = self.credentials_of(id)?;
            let update = self.host(to)?.updater()?;
            return self.turn(to, |_| update(credentials));
        }
        has_news.then(|| self.refresh(to))?
    }

    /// Has the host ask for its credentials until it gets them.
    fn refresh(&mut self, id: NodeId) -> Option<()> {
        let host = self.host(id)?;
        let (update, credentials) = (host.updater()?, host.credentials()?);
        self.turn(id, |node| {
            let context = node.driver.context();
            let session = Session::new(context, (*credentials).clone());
            let refresh = async move {
                while session.petition(Petition::Refresh).await.is_err() {
                    session.context().sleep(5 * RETRY_PAUSE).await;
                }
                update((*session.credentials()).clone());
            };
            context.spawn(refresh).detach();
        })
    }
}

/// The records that the last commands have asked for.
fn shown(member: &Member, last: &ManagerCommands) -> Vec<SignedRecord> {
    let deletions = member.deletions(last.wanted_deletions_after);
    let mut shown = Vec::from_iter(deletions.map(SignedRecord::Deletion));
    if last.wants_empty_groups() {
        shown.extend(member.empty_groups().into_iter().map(SignedRecord::Group));
    }
    for records in last.wanted.iter().filter_map(|&id| member.records(id)) {
        shown.extend(records.groups.into_iter().map(SignedRecord::Group));
        shown.push(SignedRecord::Volume(records.volume.into()));
    }
    shown
}
