//! The requests that wait for an answer, and their retransmission.
//!
//! A link delivers a request or ends, and all that wait for a server are sent again as soon as it has a new link.
//! So the timers here are only for what a server has swallowed, and to find a link that has died in silence.
//!
//! A silent server is asked again only about its latest request. Once it has answered that or a later one, it is
//! asked about all the earlier ones together. None waits for another's repetition, and a real link carries only a
//! [reminder](Body::Reminder) for each.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use stonework_map::ServerId;
use stonework_wire::{Body, Priority, Refusal, Reply, Request, Response};

use crate::pauses::Pauses;
use crate::{Answer, SendMark, Session, Time};

/// The longest is less than a link bears of silence, since a link is judged only while it is wanted.
const FIRST_RESEND: Duration = Duration::from_secs(1);
const LONGEST_RESEND: Duration = Duration::from_secs(4);

/// A refusal often has a cause that is about to pass, such as a server's admission.
const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// A server counts as answering for this long after a reply. That is longer than a read takes to give up and
/// begin again, so the late replies to one attempt keep the next one waiting.
const SILENCE: Duration = Duration::from_secs(7);

/// Looks at all the calls are this far apart for each call, so that they take little of an overloaded thread.
const SURVEY_INTERVAL_PER_CALL: Duration = Duration::from_micros(2);

/// A request's body and payload.
pub(crate) type Question = (Body, Bytes);

/// The answers that one round has not yet taken.
pub(crate) struct Inbox {
    pub session: Session,
    pub priority: Priority,
    /// A reply comes with its question, in case the round rejects it.
    pub answers: RefCell<VecDeque<(Answer, Option<Question>)>>,
    pub waker: RefCell<Option<Waker>>,
    /// So many answers that say [`Reply::Done`] can wait for a later one.
    pub patience: Cell<usize>,
}

impl Inbox {
    fn deliver(&self, answer: Answer, question: Option<Question>) {
        let (mut answers, is_done) = (self.answers.borrow_mut(), answer.result == Ok(Reply::Done));
        answers.push_back((answer, question));
        let can_wait = is_done && answers.len() <= self.patience.get();
        drop(answers);
        if let Some(waker) = self.waker.borrow_mut().take_if(|_| !can_wait) {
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
    /// When it was first sent.
    sent_at: Option<Time>,
    due: Time,
    silences: u32,
    refusals: u32,
    /// One refusal is heard for each transmission, so that a liar cannot fill the inbox.
    is_refused: bool,
    /// Whether the last transmission showed the session's records.
    has_shown: bool,
    /// Whether the server has said anything since the last transmission.
    is_heard: bool,
    /// Whether the last transmission followed one that the server may still answer.
    is_repeat: bool,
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
            sent_at: None,
            due,
            silences: 0,
            refusals: 0,
            is_refused: false,
            has_shown: false,
            is_heard: false,
            is_repeat: false,
        }
    }

    fn transmit(&mut self, id: u64, now: Time) -> (ServerId, Request) {
        let (volume, revision, shown) = self.inbox.session.envelope(self.server);
        self.due = now + doubled(FIRST_RESEND, self.silences, LONGEST_RESEND);
        self.is_repeat = self.sent_at.is_some() && !std::mem::take(&mut self.is_heard);
        self.sent_at.get_or_insert(now);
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

    /// Whether it has been sent, and nothing has come of that yet.
    fn is_unanswered(&self) -> bool {
        self.sent_at.is_some() && !self.is_refused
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

/// What one server has said so far.
#[derive(Default)]
struct Heard {
    /// The highest id that it has granted or refused.
    highest_id: u64,
    granted_at: Option<Time>,
}

pub(crate) struct Calls {
    first_id: u64,
    last_id: u64,
    highest_sent: u64,
    /// Boxed, since the map moves its values about with every change.
    waiting: BTreeMap<u64, Box<Call>>,
    unsent: VecDeque<(ServerId, Request)>,
    heard: FxHashMap<ServerId, Heard>,
    pub pauses: Pauses,
    /// When each server's oldest unanswered read was sent, by whether that is a guest's, and when that was so.
    oldest_reads: (FxHashMap<(ServerId, bool), Time>, Time),
    /// No call is due before this.
    next_due: Option<Time>,
    /// No look for the calls that are due comes before this.
    next_look: Time,
}

impl Calls {
    pub fn new(last_id: u64) -> Self {
        Self {
            first_id: last_id + 1,
            last_id,
            highest_sent: last_id,
            waiting: BTreeMap::new(),
            unsent: VecDeque::new(),
            heard: FxHashMap::default(),
            pauses: Pauses::default(),
            oldest_reads: Default::default(),
            next_due: None,
            next_look: Time::ZERO,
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
    pub fn cancel(&mut self, id: u64, now: Time) {
        if let Some(call) = self.waiting.remove(&id)
            && let Some(sent_at) = call.sent_at.filter(|_| !call.is_refused)
            && matches!(call.body, Body::Append { .. } | Body::Confirm { .. })
        {
            self.pauses.note_passed(call.server, sent_at, now);
        }
    }

    pub fn has_sent(&self, id: u64) -> bool {
        (self.first_id..=self.last_id).contains(&id)
    }

    pub fn is_waiting(&self, id: u64) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn is_repeat(&self, id: u64) -> bool {
        self.waiting.get(&id).is_some_and(|call| call.is_repeat)
    }

    pub fn is_answering(&self, server: ServerId, now: Time) -> bool {
        let granted_at = self.heard.get(&server).and_then(|it| it.granted_at);
        granted_at.is_some_and(|at| now < at + SILENCE)
    }

    pub fn longest_read(&mut self, server: ServerId, priority: Priority, now: Time) -> Duration {
        let (oldest, surveyed_at) = &mut self.oldest_reads;
        if now >= *surveyed_at + SURVEY_INTERVAL_PER_CALL * self.waiting.len() as u32 {
            *surveyed_at = now;
            oldest.clear();
            for call in self.waiting.values() {
                if let (Body::Get { .. } | Body::GetPart { .. }, Some(sent_at), 0) =
                    (&call.body, call.sent_at, call.refusals)
                {
                    let is_guests = call.inbox.priority == Priority::Guest;
                    oldest.entry((call.server, is_guests)).or_insert(sent_at);
                }
            }
        }
        let sent_at = oldest.get(&(server, priority == Priority::Guest));
        sent_at.map_or(Duration::ZERO, |&sent_at| now - sent_at)
    }

    pub fn handle_response(&mut self, server: ServerId, response: Response, now: Time) {
        self.pauses.note_response(server);
        let heard = self.heard.entry(server).or_default();
        heard.highest_id = heard.highest_id.max(response.id);
        if response.result.is_ok() {
            heard.granted_at = Some(now);
        }
        let Some(call) = self
            .waiting
            .get_mut(&response.id)
            .filter(|call| call.server == server)
        else {
            return;
        };
        if let Ok(reply) = &response.result {
            (call.inbox.session.confirmations()).note(server, (response.id, &call.body), reply);
        }
        let Err(refusal) = response.result else {
            let call = self.waiting.remove(&response.id).expect("it waits");
            let answer = call.answer(response.result, response.payload);
            return call.inbox.deliver(answer, Some((call.body, call.payload)));
        };
        // The request is sent again once, however many reminders the server answers.
        if refusal == Refusal::Lost {
            if call.is_repeat && !std::mem::replace(&mut call.is_heard, true) {
                self.unsent.push_back(call.transmit(response.id, now));
            }
            return;
        }
        call.is_heard = true;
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
        if self.next_due().is_none_or(|due| due > now) {
            return;
        }
        let unanswered = self.waiting.iter().filter(|(_, call)| call.is_unanswered());
        let latest = FxHashMap::from_iter(unanswered.map(|(&id, call)| (call.server, id)));
        for (&id, call) in self.waiting.iter_mut().filter(|(_, call)| call.due <= now) {
            let is_overtaken = (self.heard.get(&call.server)).is_some_and(|it| it.highest_id >= id);
            if call.is_unanswered() && !is_overtaken && latest[&call.server] != id {
                call.due = now + FIRST_RESEND;
                continue;
            }
            call.silences = call.silences.saturating_add((!call.is_refused).into());
            self.unsent.push_back(call.transmit(id, now));
        }

        // Each pass looks at every call, so passes keep their distance.
        let earliest = self.waiting.values().map(|call| call.due).min();
        self.next_due = earliest.map(|due| due.max(now + FIRST_RETRY));
        self.next_look = now + SURVEY_INTERVAL_PER_CALL * self.waiting.len() as u32;
    }

    pub fn poll_request(&mut self) -> Option<(ServerId, Request)> {
        let (server, request) = self.unsent.pop_front()?;
        self.highest_sent = self.highest_sent.max(request.id);
        Some((server, request))
    }

    pub fn send_mark(&self) -> SendMark {
        SendMark(self.highest_sent)
    }

    /// The requests that will be sent for the first time at the end of this turn.
    pub fn new_requests(&self) -> impl Iterator<Item = &(ServerId, Request)> {
        (self.unsent.iter()).filter(|(_, request)| request.id > self.highest_sent)
    }

    pub fn next_due(&self) -> Option<Time> {
        self.next_due.map(|due| due.max(self.next_look))
    }

    fn wake_by(&mut self, due: Time) {
        self.next_due = Some(self.next_due.map_or(due, |next| next.min(due)));
    }
}
