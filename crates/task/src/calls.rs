//! The requests that wait for an answer, and their retransmission.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::ServerId;
use stonework_wire::{Body, Priority, Refusal, Reply, Request, Response};

use crate::replies::Replies;
use crate::{Answer, Session, Time};

/// Links are reliable until they break, so a request is lost only with its link or a full queue.
const FIRST_RESEND: Duration = Duration::from_secs(1);
const LONGEST_RESEND: Duration = Duration::from_secs(4);

/// A refusal often has a cause that is about to pass, such as a server's admission.
const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// A request's body and payload.
pub(crate) type Question = (Body, Bytes);

/// The answers that one round has not yet taken.
pub(crate) struct Inbox {
    pub session: Session,
    pub priority: Priority,
    /// A reply comes with its question, in case the round rejects it.
    pub answers: RefCell<VecDeque<(Answer, Option<Question>)>>,
    pub waker: RefCell<Option<Waker>>,
}

impl Inbox {
    fn deliver(&self, answer: Answer, question: Option<Question>) {
        self.answers.borrow_mut().push_back((answer, question));
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

struct Call {
    inbox: Rc<Inbox>,
    index: usize,
    server: ServerId,
    body: Body,
    payload: Bytes,
    due: Time,
    silences: u32,
    refusals: u32,
    /// One refusal is heard for each transmission, so that a liar cannot fill the inbox.
    is_refused: bool,
    /// Whether the last transmission showed the session's records.
    has_shown: bool,
}

impl Call {
    fn new(
        inbox: &Rc<Inbox>,
        index: usize,
        server: ServerId,
        (body, payload): Question,
        due: Time,
    ) -> Self {
        Self {
            inbox: inbox.clone(),
            index,
            server,
            body,
            payload,
            due,
            silences: 0,
            refusals: 0,
            is_refused: false,
            has_shown: false,
        }
    }

    fn transmit(&mut self, id: u64, now: Time) -> (ServerId, Request) {
        let (volume, revision, shown) = self.inbox.session.envelope(self.server);
        self.due = now + doubled(FIRST_RESEND, self.silences, LONGEST_RESEND);
        self.is_refused = false;
        self.has_shown = shown.is_some();
        let (body, payload) = (self.body.clone(), self.payload.clone());
        let priority = self.inbox.priority;
        (
            self.server,
            Request {
                id,
                volume,
                revision,
                shown,
                priority,
                body,
                payload,
            },
        )
    }

    fn answer(&self, result: Result<Reply, Refusal>, payload: Bytes) -> Answer {
        Answer {
            index: self.index,
            server: self.server,
            result,
            payload,
        }
    }

    fn refuse(&self, refusal: Refusal) {
        (self.inbox).deliver(self.answer(Err(refusal), Bytes::new()), None);
    }
}

fn doubled(first: Duration, times: u32, longest: Duration) -> Duration {
    (first * (1 << times.min(10))).min(longest)
}

pub(crate) struct Calls {
    last_id: u64,
    /// Boxed, since the map moves its values about with every change.
    waiting: BTreeMap<u64, Box<Call>>,
    unsent: VecDeque<(ServerId, Request)>,
    replies: BTreeMap<ServerId, Replies>,
    /// No call is due before this.
    next_due: Option<Time>,
}

impl Calls {
    pub fn new(last_id: u64) -> Self {
        Self {
            last_id,
            waiting: BTreeMap::new(),
            unsent: VecDeque::new(),
            replies: BTreeMap::new(),
            next_due: None,
        }
    }

    pub fn start(
        &mut self,
        inbox: &Rc<Inbox>,
        index: usize,
        server: ServerId,
        question: Question,
        now: Time,
    ) -> u64 {
        let mut call = Call::new(inbox, index, server, question, now);
        self.unsent.push_back(call.transmit(self.last_id + 1, now));
        self.add(call)
    }

    /// Like [`Calls::start`], but the request is first sent after a pause.
    pub fn start_later(
        &mut self,
        inbox: &Rc<Inbox>,
        index: usize,
        server: ServerId,
        question: Question,
        now: Time,
    ) -> u64 {
        self.add(Call::new(
            inbox,
            index,
            server,
            question,
            now + FIRST_RESEND,
        ))
    }

    fn add(&mut self, call: Call) -> u64 {
        self.last_id += 1;
        self.wake_by(call.due);
        self.waiting.insert(self.last_id, call.into());
        self.last_id
    }

    /// Stops waiting. What has been queued is still sent.
    pub fn cancel(&mut self, id: u64) {
        self.waiting.remove(&id);
    }

    pub fn is_waiting(&self, id: u64) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn is_answering(&self, server: ServerId, now: Time) -> bool {
        (self.replies.get(&server)).is_some_and(|replies| replies.are_recent(now))
    }

    pub fn handle_response(&mut self, server: ServerId, response: Response, now: Time) {
        if response.result.is_ok() {
            (self.replies.entry(server))
                .and_modify(|replies| replies.note(response.id, now))
                .or_insert(Replies::new(response.id, now));
        }
        let Some(call) = self
            .waiting
            .get_mut(&response.id)
            .filter(|call| call.server == server)
        else {
            return;
        };
        let Err(refusal) = response.result else {
            let call = self.waiting.remove(&response.id).expect("it waits");
            let answer = call.answer(response.result, response.payload);
            return call.inbox.deliver(answer, Some((call.body, call.payload)));
        };
        if std::mem::replace(&mut call.is_refused, true) {
            return;
        }

        if refusal == Refusal::Behind {
            call.inbox.session.show_again(server);
            if !call.has_shown && call.refusals == 0 {
                call.refusals = 1;
                self.unsent.push_back(call.transmit(response.id, now));
                return;
            }
        }

        call.due = now + doubled(FIRST_RETRY, call.refusals, LONGEST_RETRY);
        call.refusals = call.refusals.saturating_add(1);
        call.refuse(refusal);
        let due = call.due;
        self.wake_by(due);
    }

    /// Tells the rounds that wait for this server, so that they can ask another.
    pub fn handle_link_down(&mut self, server: ServerId) {
        for call in self
            .waiting
            .values_mut()
            .filter(|call| call.server == server)
        {
            if !std::mem::replace(&mut call.is_refused, true) {
                call.refuse(Refusal::Busy);
            }
        }
    }

    pub fn resend_to(&mut self, server: ServerId, now: Time) {
        for (&id, call) in self
            .waiting
            .iter_mut()
            .filter(|(_, call)| call.server == server)
        {
            self.unsent.push_back(call.transmit(id, now));
        }
    }

    pub fn resend_overdue(&mut self, now: Time) {
        if self.next_due.is_none_or(|due| due > now) {
            return;
        }
        for (&id, call) in self.waiting.iter_mut().filter(|(_, call)| call.due <= now) {
            // A copy would only lengthen the queue in which the request waits.
            let replies = self.replies.get(&call.server);
            if !call.is_refused && replies.is_some_and(|it| it.are_before(id, now)) {
                call.due = now + FIRST_RESEND;
                continue;
            }
            call.silences = call.silences.saturating_add((!call.is_refused).into());
            self.unsent.push_back(call.transmit(id, now));
        }

        // Each pass looks at every call, so passes keep their distance.
        let earliest = self.waiting.values().map(|call| call.due).min();
        self.next_due = earliest.map(|due| due.max(now + FIRST_RETRY));
    }

    pub fn poll_request(&mut self) -> Option<(ServerId, Request)> {
        self.unsent.pop_front()
    }

    pub fn next_due(&self) -> Option<Time> {
        self.next_due
    }

    fn wake_by(&mut self, due: Time) {
        self.next_due = Some(self.next_due.map_or(due, |next| next.min(due)));
    }
}
