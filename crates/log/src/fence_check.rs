//! The check that a holder has not been deposed.
//!
//! A holder reads from its own memory and from segments, neither of which knows of a takeover. So a
//! read is answered only once 2f+1 members have said that the log is open, to a request that was first
//! sent after the read arrived. A close needs q members to have stored the fence, and one of those is
//! then among the 2f+1 and correct.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use stonework_map::{Log, LogId, ServerId};
use stonework_mutant::mutant;
use stonework_task::{Round, Session, Sleep, first};
use stonework_wire::{Body, Priority, Reply};

/// Each member that is asked costs a wake-up at both ends, so only 2f+1 are asked at first. The others
/// are asked when those have taken this many times as long as usual, within these bounds.
const PATIENCE_FACTOR: u32 = 3;
const MIN_PATIENCE: Duration = Duration::from_micros(500);
const MAX_PATIENCE: Duration = Duration::from_millis(20);

type Check = Shared<LocalBoxFuture<'static, ()>>;

struct State {
    session: Session,
    log: LogId,
    /// The members, with those that answered the last check in front.
    members: RefCell<Vec<ServerId>>,
    usual: Cell<Duration>,
    /// The check that has sent nothing yet, and so covers every read that arrives.
    unsent: RefCell<Option<futures::future::WeakShared<LocalBoxFuture<'static, ()>>>>,
}

/// The fence checks of one log. Cheap to clone.
#[derive(Clone)]
pub struct FenceCheck(Rc<State>);

impl FenceCheck {
    /// For a log that the session's process holds.
    pub fn new(session: &Session, log: &Log) -> Self {
        Self(Rc::new(State {
            session: session.clone(),
            log: log.id,
            members: RefCell::new(log.members.iter().map(|seat| seat.server).collect()),
            usual: Cell::new(Duration::ZERO),
            unsent: RefCell::new(None),
        }))
    }

    /// Ends once the log is known to have been open at some time after this call. Nothing is sent until
    /// the future is polled, so join it with the read. One round serves all the calls of a turn.
    pub fn check(&self) -> impl Future<Output = ()> + use<> {
        let mut unsent = self.0.unsent.borrow_mut();
        unsent
            .as_ref()
            .and_then(|check| check.upgrade())
            .unwrap_or_else(|| {
                let check: Check = self.clone().run().boxed_local().shared();
                *unsent = check.downgrade();
                check
            })
    }

    async fn run(self) {
        let State {
            session,
            members,
            usual,
            unsent,
            ..
        } = &*self.0;
        let context = session.context();
        context.quiet().await;
        if !mutant!(joins_sent_check) {
            unsent.take();
        }

        let needed =
            session.volume().code.log().witnesses() - usize::from(mutant!(few_confirmations));
        let mut order = members.borrow().clone();
        order.sort_by_key(|&server| context.is_down(server));
        let (asked, mut spare) = order.split_at(needed);

        let began = context.now();
        let mut patience =
            context.sleep((usual.get() * PATIENCE_FACTOR).clamp(MIN_PATIENCE, MAX_PATIENCE));
        let mut round = session.round(Priority::Guest);
        self.ask(&mut round, asked);

        let mut confirmed = Vec::with_capacity(needed);
        while confirmed.len() < needed {
            match next_yes(&mut round, (!spare.is_empty()).then_some(&mut patience)).await {
                Some(server) => confirmed.push(server),
                None => self.ask(&mut round, std::mem::take(&mut spare)),
            }
        }

        usual.set((usual.get() * 7 + (context.now() - began).min(MAX_PATIENCE)) / 8);
        members
            .borrow_mut()
            .sort_by_key(|server| !confirmed.contains(server));
    }

    fn ask(&self, round: &mut Round, servers: &[ServerId]) {
        for &server in servers {
            round.send(server, Body::Confirm { log: self.0.log }, Bytes::new());
        }
    }
}

/// The next member that says yes, or `None` if one refuses or patience runs out first.
async fn next_yes(round: &mut Round, patience: Option<&mut Sleep>) -> Option<ServerId> {
    let answer = async {
        let answer = round.next().await;
        (answer.result == Ok(Reply::Done)).then_some(answer.server)
    };
    match patience {
        Some(patience) => first(answer, patience.map(|()| None)).await,
        None => answer.await,
    }
}
