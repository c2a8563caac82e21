//! A user's way to the manager.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, join3};
use stonework_map::{
    Claim, Declined, Demands, Generation, Group, Incarnation, LogId, Petition, PinId, PublicKey,
    ServerId, User,
};
use stonework_mutant::mutant;
use stonework_task::{Context, Session, Sleep, first};
use stonework_wire::{Ask, Body, Priority};

use crate::{Error, Tuning};

/// A repeated round may take this long, and then twice as long each time, since the servers may only be slow.
const SLOW_ROUND: Duration = Duration::from_secs(5);

/// The pauses between the attempts at one thing, which double.
pub struct Backoff {
    context: Context,
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub fn pause(&mut self) -> Sleep {
        let pause = self.next;
        self.next = (pause * 2).min(self.longest);
        self.context.sleep(pause)
    }
}

/// Sends a volume's petitions, and tells when its user has lost it. Cheap to clone.
#[derive(Clone)]
pub struct Petitioner {
    session: Session,
    tuning: Tuning,
    is_detached: Rc<Cell<bool>>,
    /// This process's claim, if it has made one.
    claim: Rc<Cell<Option<Claim>>>,
    /// The opening that the claim has asked for, until a holder has looked whether it took place.
    claims_opening: Rc<Cell<Option<Incarnation>>>,
    /// Set if the process only reads this snapshot.
    pub snapshot: Option<PinId>,
}

impl Petitioner {
    pub fn new(session: Session, tuning: Tuning) -> Self {
        Self {
            session,
            tuning,
            is_detached: Rc::default(),
            claim: Rc::default(),
            claims_opening: Rc::default(),
            snapshot: None,
        }
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn tuning(&self) -> &Tuning {
        &self.tuning
    }

    pub fn backoff(&self) -> Backoff {
        Backoff {
            context: self.session.context().clone(),
            next: self.tuning.retry,
            longest: self.tuning.patience,
        }
    }

    /// Sends a petition once, and says whether a manager has answered.
    pub async fn ask(&self, petition: Petition) -> bool {
        self.send(petition).await.is_ok()
    }

    /// Like [`Self::ask`], but tells a manager that cannot answer yet from none.
    pub async fn send(&self, petition: Petition) -> Result<(), Declined> {
        self.consult(petition).await.map(drop)
    }

    /// Like [`Self::send`], and gives the demands of that very answer.
    pub async fn consult(&self, petition: Petition) -> Result<Demands, Declined> {
        let petition = match self.snapshot {
            Some(id) if petition == Petition::Refresh => Petition::RefreshSnapshot(id),
            _ => petition,
        };
        let verdict = self.session.consult(petition).await;
        if verdict == Err(Declined::Detached) {
            self.is_detached.set(true);
            self.session.changed().notify();
        }
        verdict
    }

    /// Repeats a petition until a manager has answered.
    pub async fn insist(&self, petition: Petition) {
        let mut backoff = self.backoff();
        while !self.ask(petition.clone()).await {
            backoff.pause().await;
        }
    }

    /// Whether the attachment has ended, or a later process has claimed it.
    pub fn is_detached(&self) -> bool {
        let newest = self.session.credentials().demands.claim.number;
        let is_replaced = self.claim.get().is_some_and(|own| {
            own.number < newest
                || self.session.newest().grants.fenced.contains(&own.id())
                    && !mutant!(keeps_voided_claims)
        });
        (self.is_detached).update(|known| known || is_replaced && !mutant!(ignores_claims));
        self.is_detached.get() || self.session.is_revoked()
    }

    /// Ends when the process [is detached](Self::is_detached).
    pub async fn detached(&self) {
        self.session.changed().until(|| self.is_detached()).await;
    }

    /// Makes this the one process of its attachment, and says whether the attachment has had another.
    /// If it `opens`, the same record may make this process the user, which spares the next [`Self::open`] its own.
    pub async fn claim(&self, key: &PublicKey, opens: bool) -> bool {
        let newest = || self.session.credentials().demands.claim;
        loop {
            // The last attempt may have taken effect, and another process's claim has then voided it for good.
            let incarnation = Claim::incarnation_for(key, self.session.context().random());
            let after = newest().number;
            let petition = match opens {
                true => Petition::ClaimAndOpen { incarnation, after },
                false => Petition::Claim { incarnation, after },
            };
            self.insist(petition).await;
            if newest().incarnation == incarnation {
                self.claim.set(Some(newest()));
                self.claims_opening.set(opens.then_some(incarnation));
                return after > 0;
            }
        }
    }

    /// Whether the generation is the newest that is known.
    pub fn is_current(&self, generation: Generation) -> bool {
        self.session.newest().generation == generation
    }

    /// Ends when a later generation is known.
    pub async fn deposed(&self, generation: Generation) {
        let changed = self.session.changed();
        changed.until(|| !self.is_current(generation)).await;
    }

    /// Becomes the volume's user, and gives the incarnation. The session's record is then the user's.
    ///
    /// `previous` is the incarnation in which this process was deposed. Its caller goes on as if it
    /// had held the volume throughout, so there must have been no other writer.
    pub async fn open(
        &self,
        key: PublicKey,
        mut previous: Option<Incarnation>,
    ) -> Result<Incarnation, Error> {
        if let Some(incarnation) = self.claims_opening.take()
            && self.session.volume().user == Some(User { key, incarnation })
        {
            return Ok(incarnation);
        }
        loop {
            let seen = self.session.newest();
            let has_another_written = previous.is_some_and(|own| own != seen.last_writer);
            if seen.is_deleted || has_another_written && !mutant!(holder_retries) {
                return Err(Error::Fenced);
            }

            let user = self.new_user(key);
            if self.try_open(user, seen.generation).await {
                return Ok(user.incarnation);
            }
            // The petition may have taken effect, and the steward may have deposed it since.
            if self.session.newest().last_writer == user.incarnation {
                previous = Some(user.incarnation);
            }
        }
    }

    /// Waits until quorums of the log and of each group have answered, and `then` has ended soon after. A change of
    /// logs stops all reads, and cannot end without those. The manager takes seconds to miss a server, so its demand
    /// is no proof that they run.
    pub async fn reach_quorums(&self, then: impl AsyncFn()) {
        mutant!(leaves_without_quorums => return then().await);
        // The first to answer may have died before the last one came back, so a slow round is repeated.
        let (session, mut max_age) = (&self.session, self.tuning.patience);
        loop {
            let (known, open_log) = (session.credentials(), self.open_shared_log());
            let members = || known.volume.log.members.iter().map(|it| it.server);
            let needed = known.volume.closing_quorum();
            let log = self.reach(members(), Body::Show, needed);
            // A member with a new disk answers that too, but helps no close.
            let speakers = open_log.map(|log| {
                let ask = Ask::Confirm;
                self.reach(members(), Body::Shared { log, ask }, needed)
            });
            let shares = (known.groups.iter()).filter(|it| known.volume.share(it.id).is_some());
            let groups = join_all(shares.map(|it| self.reach_group(it)));

            let is_outdated = || {
                session.volume().log != known.volume.log
                    || session.credentials().groups != known.groups
                    || self.open_shared_log() != open_log
            };
            let began = session.context().now();
            let answered = async {
                join3(log, join_all(speakers), groups).await;
                then().await;
            };
            first(answered, session.changed().until(is_outdated)).await;
            if !is_outdated() {
                if session.context().now() - began <= max_age {
                    return;
                }
                max_age = (max_age * 2).max(SLOW_ROUND);
            }
        }
    }

    /// The shared log that this user may ask about, if there is one.
    fn open_shared_log(&self) -> Option<LogId> {
        let (known, newest) = (self.session.credentials(), self.session.newest());
        let has_grant = known.grant.as_ref().is_some_and(|it| newest.honours(it));
        let log = known.volume.log.id;
        (has_grant && newest.is_shared() && newest.log.id == log).then_some(log)
    }

    async fn reach_group(&self, group: &Group) {
        let members = group.members.iter().map(|it| it.endpoint.server);
        self.reach(members, Body::Show, group.code.quorum()).await;
    }

    async fn reach(&self, servers: impl Iterator<Item = ServerId>, body: Body, needed: usize) {
        let mut round = self.session.round(Priority::Guest);
        for server in servers {
            round.send(server, body.clone(), Bytes::new());
        }
        for _ in 0..needed {
            while round.next().await.result.is_err() {
                round.reject();
            }
        }
    }

    /// The steward's opening fences the log, and nobody reads until its close has ended. A holder that a reader
    /// waits for may only be unable to commit, beside servers that the manager does not miss, such as hung disks.
    async fn spare_guests(&self) {
        let is_in_use = || {
            let known = self.session.credentials();
            let is_followed = known.demands.has_readers && !mutant!(deposes_without_quorums);
            let is_held = known.volume.user.is_some() && !known.volume.log.is_fenced;
            known.volume.is_shared() || is_held && is_followed
        };
        let refresh = async {
            while is_in_use() {
                self.session.context().sleep(self.tuning.patience).await;
                self.ask(Petition::Refresh).await;
            }
        };
        first(refresh, self.reach_quorums(async || ())).await;
    }

    /// A user that has never had a generation.
    pub fn new_user(&self, key: PublicKey) -> User {
        let incarnation = Incarnation(self.session.context().random());
        User { key, incarnation }
    }

    /// Asks for the generation after this one until somebody has it, and says whether `user` has it now.
    pub async fn try_open(&self, user: User, after: Generation) -> bool {
        let petition = Petition::Open {
            incarnation: user.incarnation,
            after,
        };
        let is_decided = || {
            let volume = self.session.volume();
            volume.generation > after || volume.is_deleted
        };

        if user.key == self.session.context().manager_key() {
            self.spare_guests().await;
        }
        let mut backoff = self.backoff();
        while !is_decided() {
            self.ask(petition.clone()).await;
            if !is_decided() {
                backoff.pause().await;
            }
        }
        self.session.volume().user == Some(user)
    }
}
