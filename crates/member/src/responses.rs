//! The responses, and when each may leave.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use stonework_storage::Storage;
use stonework_task::Context;
use stonework_wire::{Reply, Response};

use crate::call::Outcome;

/// Tells the server's loop where a response goes.
pub type ReplyTo = u64;

/// The right to answer one request. Using it ends it, so no request is answered twice.
pub struct Ticket {
    pub reply_to: ReplyTo,
    pub id: u64,
}

/// How a request that has passed its first checks is answered.
pub enum Answer {
    /// At once.
    Now(Reply),
    /// Once all the rows that were written before are durable.
    OnceDurable(Reply),
    /// When this work is done.
    After(futures::future::LocalBoxFuture<'static, Outcome>),
}

impl Answer {
    pub fn after(work: impl Future<Output = Outcome> + 'static) -> Self {
        Self::After(Box::pin(work))
    }
}

pub struct Responses {
    context: Context,
    storage: Rc<dyn Storage>,
    ready: RefCell<VecDeque<(ReplyTo, Response)>>,
    /// This turn's replies that wait for the disk. They share one task and one sync.
    unsynced: RefCell<Vec<(Ticket, Reply)>>,
}

impl Responses {
    pub fn new(context: &Context, storage: &Rc<dyn Storage>) -> Rc<Self> {
        Rc::new(Self {
            context: context.clone(),
            storage: storage.clone(),
            ready: RefCell::default(),
            unsynced: RefCell::default(),
        })
    }

    pub fn answer(self: &Rc<Self>, ticket: Ticket, answer: Answer) {
        match answer {
            Answer::Now(reply) => self.push(ticket, Ok((reply, Bytes::new()))),
            Answer::OnceDurable(reply) => {
                let mut unsynced = self.unsynced.borrow_mut();
                unsynced.push((ticket, reply));
                if unsynced.len() == 1 {
                    self.context.spawn(self.clone().sync()).detach();
                }
            }
            Answer::After(work) => {
                let this = self.clone();
                let task = async move { this.push(ticket, work.await) };
                self.context.spawn(task).detach();
            }
        }
    }

    async fn sync(self: Rc<Self>) {
        let replies = self.unsynced.take();
        self.storage.sync().await;
        for (ticket, reply) in replies {
            self.push(ticket, Ok((reply, Bytes::new())));
        }
    }

    pub fn push(&self, ticket: Ticket, outcome: Outcome) {
        let (result, payload) = match outcome {
            Ok((reply, payload)) => (Ok(reply), payload),
            Err(refusal) => (Err(refusal), Bytes::new()),
        };
        let response = Response {
            id: ticket.id,
            result,
            payload,
        };
        let mut ready = self.ready.borrow_mut();
        ready.push_back((ticket.reply_to, response));
    }

    pub fn pop(&self) -> Option<(ReplyTo, Response)> {
        self.ready.borrow_mut().pop_front()
    }
}
