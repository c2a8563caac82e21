//! The event loop of a lying client. The caller drives it, so that an attack can be written as
//! sequential code.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::pin::pin;
use std::rc::Rc;
use std::task::{self, Waker};
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Poll};
use stonework_control::ManagerClient;
use stonework_map::{AttachmentId, Credentials, NodeKey};
use stonework_net::{Event, LinkId, Links};
use stonework_task::{Driver, Session};
use stonework_wire::{Refusal, Reply, Request, Response};

use super::Report;

const LONGEST_TURN: Duration = Duration::from_millis(100);

pub(super) struct Network {
    poll: Poll,
    events: Events,
    pub links: Links,
    driver: Driver,
    origin: Instant,
    manager: ManagerClient,
    attachment: AttachmentId,
    /// Where the requests and the answers are counted.
    report: Rc<RefCell<Report>>,
}

impl Network {
    pub fn new(
        key: &NodeKey,
        manager: ManagerClient,
        attachment: AttachmentId,
        report: Rc<RefCell<Report>>,
    ) -> Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            links: Links::new(poll.registry(), key, crate::link_options())?,
            poll,
            events: Events::with_capacity(256),
            driver: Driver::new(manager.manager_key(), rand::random()),
            origin: Instant::now(),
            manager,
            attachment,
            report,
        })
    }

    /// Shows the servers this key from now on.
    pub fn pose_as(&mut self, key: &NodeKey) -> Result<()> {
        self.links = Links::new(self.poll.registry(), key, crate::link_options())?;
        Ok(())
    }

    pub fn session(&self, credentials: Credentials) -> Session {
        Session::new(self.driver.context(), credentials)
    }

    /// Carries the requests and the petitions of `steps`, until they end.
    pub fn run<T>(&mut self, steps: impl Future<Output = T>) -> Result<T> {
        let (mut steps, mut task) = (pin!(steps), task::Context::from_waker(Waker::noop()));
        loop {
            self.driver.set_time(self.origin.elapsed());
            self.driver.run();
            let polled = steps.as_mut().poll(&mut task);
            while let Some((server, request)) = self.driver.poll_request() {
                let link = (self.driver.endpoint(server)).and_then(|to| self.links.reach(&to));
                link.inspect(|&link| _ = self.send_as_it_is(link, &request));
            }
            if let task::Poll::Ready(output) = polled {
                self.links.flush(Instant::now());
                return Ok(output);
            }

            if let Some((id, volume, petition)) = self.driver.poll_petition() {
                let verdict = self.manager.petition(self.attachment, volume, petition);
                self.report.borrow_mut().petitions += u64::from(verdict.is_ok());
                (self.driver).handle_verdict(id, verdict.map_err(|error| error.declined()));
            } else {
                let due = self.driver.poll_timeout().map(|due| self.origin + due);
                self.turn(due.unwrap_or(Instant::now() + LONGEST_TURN))?;
            }
        }
    }

    /// Sends the request under a new id, since a server drops the copies of one that is in progress.
    pub fn send(&mut self, link: LinkId, request: &Request) -> bool {
        let id = self.report.borrow().requests + 1;
        self.send_as_it_is(
            link,
            &Request {
                id,
                ..request.clone()
            },
        )
    }

    /// False if it was dropped, because the server is away or is not reading.
    fn send_as_it_is(&mut self, link: LinkId, request: &Request) -> bool {
        self.report.borrow_mut().requests += 1;
        let mut head = Vec::new();
        let tail = request.encode(&mut head);
        self.links.send(link, &head, tail).is_ok()
    }

    /// Writes what is queued, and waits until something happens or `until`. Returns the links that
    /// have come up.
    pub fn turn(&mut self, until: Instant) -> Result<Vec<LinkId>> {
        self.links.flush(Instant::now());
        let due = (self.links.poll_timeout()).map_or(until, |due| due.min(until));
        let timeout = due.saturating_duration_since(Instant::now());
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => (self.events.iter()).for_each(|event| _ = self.links.handle_event(event)),
        }

        let (now, mut new_links) = (Instant::now(), Vec::new());
        while let Some(event) = self.links.poll_event(now) {
            match event {
                Event::Up { link, .. } => new_links.push(link),
                Event::Frame { server, frame, .. } => {
                    if let Ok(response) = Response::decode(frame) {
                        let answers = &mut self.report.borrow_mut().answers;
                        *answers.entry(label(&response.result)).or_default() += 1;
                        server.inspect(|&server| self.driver.handle_response(server, response));
                    }
                }
                _ => {}
            }
        }
        Ok(new_links)
    }
}

fn label(result: &Result<Reply, Refusal>) -> &'static str {
    match result {
        Ok(Reply::Done) => "done",
        Ok(Reply::Tags(_)) => "tags",
        Ok(Reply::Receipt { .. }) => "receipt",
        Ok(Reply::Vote { .. }) => "vote",
        Ok(Reply::Lacks(_)) => "lacks a certificate",
        Ok(_) => "answer to a read",
        Err(Refusal::Superseded(_)) => "refused: superseded",
        Err(Refusal::OverQuota) => "refused: over quota",
        Err(Refusal::Busy) => "refused: busy",
        Err(Refusal::Unauthorized) => "refused: unauthorized",
        Err(Refusal::Invalid) => "refused: invalid",
        Err(_) => "refused otherwise",
    }
}
