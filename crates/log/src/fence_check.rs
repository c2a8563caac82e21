//! The check that a holder has not been deposed.
//!
//! A holder reads from its own memory and from segments, neither of which knows of a takeover. So a
//! read is answered only once 2f+1 members have said that the log is open, to a request that was first
//! sent after the read arrived. A close needs q members to have stored the fence, and one of those is
//! then among the 2f+1 and correct.
//!
//! Any such request will do, since the answers to `Get`s and `Append`s say the same. So a lone read's check asks
//! only for what the read's own `Get`s will not bring. No read is made to wait for another's disk, or for an `Append`'s
//! sync. But a check prefers the members to which something goes anyway, so that its `Confirm`s share those packets.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::WeakShared;
use smallvec::SmallVec;
use stonework_map::{Log, LogId, ServerId};
use stonework_mutant::mutant;
use stonework_task::{Round, Session, Task, first};
use stonework_wire::{Body, Priority, Reply};

use crate::isolation::Lease;

/// Each member that is asked costs a wake-up at both ends, so only 2f+1 are counted on at first. The others
/// are asked when those have taken this many times as long as usual, within these bounds.
const PATIENCE_FACTOR: u32 = 3;
const MIN_PATIENCE: Duration = Duration::from_micros(500);
const MAX_PATIENCE: Duration = Duration::from_millis(20);

type Members = SmallVec<[ServerId; 12]>;

struct State {
    session: Session,
    log: LogId,
    /// The members, with those that answered the last check in front.
    members: RefCell<Vec<ServerId>>,
    /// How long a check takes that counts on no `Get`, and one that does.
    usual: [Cell<Duration>; 2],
    /// The check that has sent nothing yet, and so covers every read that arrives.
    unsent: RefCell<Option<WeakShared<Task<()>>>>,
    /// Whether that check covers only one.
    is_lone: Cell<bool>,
    lease: Lease,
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
            usual: Default::default(),
            unsent: RefCell::new(None),
            is_lone: Cell::new(false),
            lease: Lease::new(session),
        }))
    }

    /// Ends once the log is known to have been open at some time after this call. One round serves all the calls
    /// of a turn. It has a task of its own, so that its answers do not wake each of those callers.
    pub fn check(&self) -> impl Future<Output = ()> + use<> {
        let mut unsent = self.0.unsent.borrow_mut();
        let joined = unsent.as_ref().and_then(|check| check.upgrade());
        self.0.is_lone.set(joined.is_none());
        joined.unwrap_or_else(|| {
            let check = self.0.session.context().spawn(self.clone().run()).shared();
            *unsent = check.downgrade();
            check
        })
    }

    async fn run(self) {
        let State {
            session,
            log,
            members,
            usual,
            unsent,
            ..
        } = &*self.0;
        let (context, confirmations) = (session.context(), session.confirmations());
        context.quiet().await;
        if !mutant!(joins_sent_check) {
            unsent.take();
        }

        let (since, began) = (context.send_mark(), context.now());
        // The answers to this count for the check too.
        self.0.lease.require(session, *log).await;
        let needed =
            session.volume().code.log().witnesses() - usize::from(mutant!(few_confirmations));
        let has_confirmed = |server: &ServerId| confirmations.has_confirmed(*server, *log, since);
        let is_done = || {
            members
                .borrow()
                .iter()
                .copied()
                .filter(has_confirmed)
                .count()
                >= needed
        };

        let (order, expected) = self.rank();
        let asked = expected..needed.max(expected);
        let mut round = session.round(Priority::Guest);
        if !is_done() {
            self.ask(&mut round, order[asked.clone()].iter().copied());
        }

        let usual = &usual[usize::from(expected > 0)];
        let patience = (usual.get() * PATIENCE_FACTOR).clamp(MIN_PATIENCE, MAX_PATIENCE);
        let ask_the_rest = async {
            context.timeout(patience, next_no(&mut round)).await;
            let rest = order[..asked.start].iter().chain(&order[asked.end..]);
            self.ask(&mut round, rest.copied().filter(|it| !has_confirmed(it)));
            loop {
                next_no(&mut round).await;
            }
        };
        first(confirmations.changed().until(is_done), ask_the_rest).await;

        usual.set((usual.get() * 7 + (context.now() - began).min(MAX_PATIENCE)) / 8);
        members.borrow_mut().sort_by_key(|it| !has_confirmed(it));
    }

    /// The members in the order in which they are counted on, and how many of the first need no asking.
    fn rank(&self) -> (Members, usize) {
        let State { session, log, .. } = &*self.0;
        let (context, volume) = (session.context(), session.volume().id);
        let members = self.0.members.borrow();
        let mut ranked: SmallVec<[_; 12]> = members.iter().map(|&it| (Cost::Packet, it)).collect();
        context.preview_requests(|server, request| {
            if request.priority == Priority::Guest
                && let Some((cost, _)) = ranked.iter_mut().find(|(_, it)| *it == server)
            {
                *cost = (*cost).min(match request.body {
                    Body::Get { .. } if self.0.is_lone.get() && request.volume == volume => {
                        Cost::Nothing
                    }
                    Body::Put { .. } => Cost::Packet,
                    _ => Cost::Message,
                });
            }
        });
        for (cost, server) in &mut ranked {
            if context.is_down(*server) {
                *cost = Cost::Down;
            } else if context.has_paused(*server) {
                *cost = Cost::Paused;
            } else if !session.confirmations().is_confirming(*server, *log) {
                *cost = Cost::Packet;
            }
        }

        ranked.sort_by_key(|&(cost, _)| cost);
        let expected = ranked.partition_point(|&(cost, _)| cost == Cost::Nothing);
        (ranked.into_iter().map(|(_, it)| it).collect(), expected)
    }

    fn ask(&self, round: &mut Round, servers: impl Iterator<Item = ServerId>) {
        for server in servers {
            round.send(server, Body::Confirm { log: self.0.log }, Bytes::new());
        }
    }
}

/// What it takes to hear from a member in this turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    Nothing,
    Message,
    Packet,
    Paused,
    Down,
}

/// Ends when a member answers anything but yes.
async fn next_no(round: &mut Round) {
    while round.next_of(usize::MAX).await.result == Ok(Reply::Done) {}
    round.reject();
}
