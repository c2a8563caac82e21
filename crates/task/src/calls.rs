//! The requests that wait for an answer, and their retransmission.
//!
//! A request that has no answer may be lost, but more often it waits in a queue, which copies would only
//! lengthen. So it is sent again only if its server has answered a later one and is not still at earlier ones,
//! or if it is the latest that the server has left unanswered. The answer to that one then releases the rest.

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
use crate::replies::Replies;
use crate::{Answer, SendMark, Session, Time};

/// Links are reliable until they break, so a request is lost only with its link or a full queue.
const FIRST_RESEND: Duration = Duration::from_secs(1);
const LONGEST_RESEND: Duration = Duration::from_secs(4);

/// A refusal often has a cause that is about to pass, such as a server's admission.
const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// The ages of the waiting reads are kept for this long for each call, since they take a look at every one.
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

pub(crate) struct Calls {
    first_id: u64,
    last_id: u64,
    highest_sent: u64,
    /// Boxed, since the map moves its values about with every change.
    waiting: BTreeMap<u64, Box<Call>>,
    unsent: VecDeque<(ServerId, Request)>,
    replies: BTreeMap<ServerId, Replies>,
    pub pauses: Pauses,
    /// The highest id that each server has granted or refused.
    highest_answered: FxHashMap<ServerId, u64>,
    /// When each server's oldest unanswered read was sent, by whether that is a guest's, and when that was so.
    oldest_reads: (FxHashMap<(ServerId, bool), Time>, Time),
    /// No call is due before this.
    next_due: Option<Time>,
}

impl Calls {
    pub fn new(last_id: u64) -> Self {
        Self {
            first_id: last_id + 1,
            last_id,
            highest_sent: last_id,
            waiting: BTreeMap::new(),
            unsent: VecDeque::new(),
            replies: BTreeMap::new(),
            pauses: Pauses::default(),
            highest_answered: FxHashMap::default(),
            oldest_reads: Default::default(),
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
        (self.replies.get(&server)).is_some_and(|replies| replies.are_recent(now))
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
        let highest = self.highest_answered.entry(server).or_default();
        *highest = response.id.max(*highest);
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
        if self.next_due.is_none_or(|due| due > now) {
            return;
        }
        let unanswered = self.waiting.iter().filter(|(_, call)| call.is_unanswered());
        let latest = FxHashMap::from_iter(unanswered.map(|(&id, call)| (call.server, id)));
        for (&id, call) in self.waiting.iter_mut().filter(|(_, call)| call.due <= now) {
            let is_queued = || {
                let is_overtaken =
                    (self.highest_answered.get(&call.server)).is_some_and(|&it| it >= id);
                !is_overtaken && latest[&call.server] != id
                    || (self.replies.get(&call.server)).is_some_and(|it| it.are_before(id, now))
            };
            if call.is_unanswered() && is_queued() {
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
        self.next_due
    }

    fn wake_by(&mut self, due: Time) {
        self.next_due = Some(self.next_due.map_or(due, |next| next.min(due)));
    }
}
