//! Requests to several servers, whose answers are taken as they come.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use smallvec::SmallVec;
use stonework_map::ServerId;
use stonework_wire::{Body, Priority, Refusal, Reply};

use crate::Session;
use crate::calls::{Inbox, Question};

/// What one server has said to one request.
#[derive(Debug)]
pub struct Answer {
    /// Counts the round's requests from 0, in the order in which they were sent.
    pub index: usize,
    /// The server.
    pub server: ServerId,
    /// A request gets at most one reply that is not rejected, and before that any number of refusals.
    /// A link that goes down counts as [`Refusal::Busy`].
    pub result: Result<Reply, Refusal>,
    /// The reply's payload.
    pub payload: Bytes,
}

/// Each request is sent again and again, until it has a reply or the round is dropped.
pub struct Round {
    inbox: Rc<Inbox>,
    ids: SmallVec<[u64; 4]>,
    /// The request of the last answer, if that was a reply.
    replied: Option<(usize, ServerId, Question)>,
    /// The servers that have said that this node's key is revoked.
    revoked_at: Vec<ServerId>,
}

impl Round {
    pub(crate) fn new(session: Session, priority: Priority) -> Self {
        let inbox = Inbox {
            session,
            priority,
            // Most rounds have one request.
            answers: VecDeque::with_capacity(1).into(),
            waker: Default::default(),
            patience: Default::default(),
        };
        Self {
            inbox: Rc::new(inbox),
            ids: SmallVec::new(),
            replied: None,
            revoked_at: Vec::new(),
        }
    }

    /// Sends a request, and returns its [`Answer::index`].
    pub fn send(&mut self, server: ServerId, body: Body, payload: Bytes) -> usize {
        let (context, index) = (self.inbox.session.context(), self.ids.len());
        let mut calls = context.0.calls.borrow_mut();
        self.ids
            .push(calls.start(&self.inbox, index, server, (body, payload), context.now()));
        index
    }

    /// The next answer. It never comes if every request has had its reply. No answer is lost if this
    /// future is dropped.
    pub async fn next(&mut self) -> Answer {
        self.next_of(1).await
    }

    /// Like [`Self::next`], for a caller that can do nothing before so many answers have said [`Reply::Done`].
    /// Its task is woken only by the last of those, or by any other answer.
    pub async fn next_of(&mut self, needed: usize) -> Answer {
        self.inbox.patience.set(needed.saturating_sub(1));
        let (answer, question) =
            poll_fn(|task| match self.inbox.answers.borrow_mut().pop_front() {
                Some(answer) => Poll::Ready(answer),
                None => {
                    self.inbox.waker.replace(Some(task.waker().clone()));
                    Poll::Pending
                }
            })
            .await;
        self.replied = question.map(|question| (answer.index, answer.server, question));

        match &answer.result {
            Err(Refusal::Superseded(record)) => self.inbox.session.hear_of(answer.server, record),
            Err(Refusal::Revoked) if !self.revoked_at.contains(&answer.server) => {
                self.revoked_at.push(answer.server);
                self.inbox.session.hear_of_revocation(&self.revoked_at);
            }
            _ => {}
        }
        answer
    }

    /// Takes the last answer for silence, so that its server is asked again. A liar may become correct,
    /// and by then the round may be unable to end without it.
    pub fn reject(&mut self) {
        if let Some((index, server, question)) = self.replied.take() {
            let context = self.inbox.session.context();
            let mut calls = context.0.calls.borrow_mut();
            self.ids[index] =
                calls.start_later(&self.inbox, index, server, question, context.now());
        }
    }

    /// Waits until this many more requests have been answered with [`Reply::Done`].
    pub async fn count_done(&mut self, needed: usize) {
        let mut done = 0;
        while done < needed {
            match self.next_of(needed - done).await.result {
                Ok(Reply::Done) => done += 1,
                _ => self.reject(),
            }
        }
    }
}

impl Drop for Round {
    fn drop(&mut self) {
        let context = self.inbox.session.context();
        let mut calls = context.0.calls.borrow_mut();
        (self.ids.iter()).for_each(|&id| calls.cancel(id, context.now()));
    }
}
