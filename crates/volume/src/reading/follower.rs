//! Reading a volume that somebody else holds, without making that holder pause.
//!
//! Only the holder knows what is in its log, so a follower reads commits. Before it answers, it makes sure that its
//! commit has every write that was acknowledged when the request arrived. It has two ways, and takes the first that
//! ends: the log's members [confirm](confirm_current) that they know of nothing later, or the holder makes a commit
//! that names a [barrier](stonework_map::Barriers) which the follower has asked for since.
//!
//! No pin keeps that commit, and the next one may free its parts. But every later commit is as good an answer: it
//! was signed before the request ended, and from then on neither a follower nor the holder returns anything older.

use std::cell::Cell;
use std::future::pending;

use futures::FutureExt;
use futures::future::maybe_done;
use stonework_log::confirm_current;
use stonework_map::{Credentials, Petition};
use stonework_mutant::mutant;
use stonework_task::{Mutex, Session, Signal, first};

use crate::committing::commit::Committer;
use crate::petitions::forwarding::may_read;
use crate::petitions::petitioner::Petitioner;
use crate::reading::snapshot::look_at_commit;
use crate::{Error, Reply, Request, Resources};

/// A follower that waits for a barrier asks the manager again after this fraction of the time that it has waited.
const POLL_FRACTION: u32 = 8;

pub struct Follower {
    /// Only reads segments and the index.
    committer: Committer,
    /// The checks that have begun, and the number of the last that has ended. One at a time serves all the requests
    /// that had arrived when it began.
    begun_checks: Cell<u64>,
    ended_check: Mutex<u64>,
}

impl Follower {
    pub fn new(manager: &Petitioner, resources: &Resources) -> Self {
        Self {
            committer: Committer::new(manager, resources),
            begun_checks: Cell::new(0),
            ended_check: Mutex::new(0),
        }
    }

    /// Takes the later records that servers show, until it is dropped.
    pub async fn run<Never>(&self) -> Never {
        let session = self.session();
        loop {
            let (own, volume) = (session.credentials(), session.newest());
            if volume.revision > own.volume.revision
                && may_read(&own, &volume)
                && !mutant!(follows_only_the_manager)
            {
                session.update_records(&Credentials {
                    volume,
                    ..(*own).clone()
                });
            }
            session.changed().next().await;
        }
    }

    /// The outcome of a read or a status of a range that is not empty. The commit at hand is read beside the check,
    /// so that a volume which nobody has written since takes one round.
    pub async fn look(&self, request: &Request) -> Result<Reply, Error> {
        let commit = || self.session().volume().view.commit;
        let look = || look_at_commit(&self.committer, request);

        let (at_hand, mut early) = (commit(), Box::pin(maybe_done(look())));
        first(self.catch_up(), early.as_mut().then(|()| pending())).await;
        if commit() != at_hand && !mutant!(keeps_early_read) {
            early.set(maybe_done(look()));
        }
        early.as_mut().await;
        early.as_mut().take_output().expect("it has ended")
    }

    /// Ends once the session's commit has every write that was acknowledged, or read, before this call.
    async fn catch_up(&self) {
        let arrival = self.begun_checks.get();
        mutant!(joins_begun_check => let arrival = arrival.saturating_sub(self.ended_check.is_locked().into()));
        let mut ended = self.ended_check.lock().await;
        if *ended > arrival {
            return;
        }

        // The other requests of this turn share the check.
        let context = self.session().context();
        context.quiet().await;
        self.begun_checks.update(|count| count + 1);
        let doubted = Signal::default();
        let ask_holder = async {
            let patience = self.committer.manager.tuning().patience;
            context.timeout(patience, doubted.next()).await;
            self.pass_barrier().await;
        };
        first(ask_holder, self.confirm(|| doubted.notify())).await;
        *ended = self.begun_checks.get();
    }

    /// Asks about one record after the other, until one is current.
    async fn confirm(&self, on_doubt: impl Fn()) {
        let session = self.session();
        loop {
            let volume = session.volume();
            let confirmed = confirm_current(session, &volume, &on_doubt).map(|()| true);
            let is_replaced = || session.volume().revision != volume.revision;
            if first(
                confirmed,
                (session.changed().until(is_replaced)).map(|()| false),
            )
            .await
            {
                return;
            }
        }
    }

    /// Ends once the session has a commit that began after this call. A volume without a holder gets none.
    async fn pass_barrier(&self) {
        let manager = &self.committer.manager;
        let mut backoff = manager.backoff();
        loop {
            let answer = manager.consult(Petition::Barrier).await;
            if let Some(barrier) = answer.ok().and_then(|it| it.barriers.newest()) {
                let barriers = || self.session().credentials().demands.barriers;
                let is_decided =
                    || barriers().has_passed(barrier) || barriers().term != barrier.term;
                first(self.session().changed().until(is_decided), self.poll()).await;
                if barriers().has_passed(barrier) {
                    return;
                }
            }
            backoff.pause().await;
        }
    }

    /// Refreshes the credentials until it is dropped. A log that no writer has had takes fewer members to read once
    /// it is shared, and a manager that misses too many for a quorum shares it.
    async fn poll<Never>(&self) -> Never {
        let (manager, context) = (&self.committer.manager, self.session().context());
        let (tuning, began) = (manager.tuning(), context.now());
        loop {
            let pause = (context.now() - began) / POLL_FRACTION;
            context
                .sleep(pause.clamp(tuning.retry, tuning.patience))
                .await;
            let petition = match self.session().volume().log.quota_bytes {
                0 => Petition::Share,
                _ => Petition::Refresh,
            };
            manager.ask(petition).await;
        }
    }

    fn session(&self) -> &Session {
        self.committer.session()
    }
}
