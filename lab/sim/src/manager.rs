//! The plumbing of a manager around the real rules of `stonework_ledger`, for one volume.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use stonework_ledger::next::{self, LogPlan};
use stonework_ledger::{Relearned, Standing, may_dismiss_former, propose, relearn, replace_member};
use stonework_map::*;
use stonework_mutant::mutant;
use stonework_task::{Context, PetitionId, Session, Signal};
use stonework_volume::{Resources, least_quota_parts, settle};

use crate::network::Event;
use crate::sharing::Attachments;
use crate::{Judge, NodeId, Setup, keys};

/// What no restore takes back.
pub(crate) struct Facts {
    pub groups: Vec<Verified<Group>>,
    /// The records of the volumes that the volume descends from.
    pub ancestors: Vec<Verified<Volume>>,
    /// The host that may open the volume.
    pub attached: Option<PublicKey>,
    /// The pins that have been asked for, and not yet made.
    pub wanted_pins: Vec<PinId>,
    /// A log that should be left, though all its members are well.
    pub unwanted_log: Option<LogId>,
    /// The liars follow the volume into every log.
    pub liars: BTreeSet<ServerId>,
    /// The servers of every new log, unless it is empty.
    pub log_servers: Vec<ServerId>,
    pub max_quota_parts: u64,
    pub sharers: Attachments,
    servers: usize,
    term: Term,
}

impl Facts {
    pub fn new(setup: &Setup, servers: usize) -> Self {
        let group = |number: usize| {
            let seat = |position| Seat {
                endpoint: keys::endpoint(ServerId(((number + position) % servers) as u32)),
                since: Epoch(1),
            };
            let members = (0..setup.code.width()).map(seat).collect();
            sign(Group {
                id: GroupId(number as u32 + 1),
                revision: 1,
                epoch: Epoch(1),
                code: setup.code,
                members,
                abandoned: Vec::new(),
                former: None,
            })
        };
        let (attached, wanted_pins, unwanted_log, liars, term) = Default::default();
        Self {
            groups: (0..setup.groups).map(group).collect(),
            attached,
            wanted_pins,
            unwanted_log,
            liars,
            log_servers: Vec::new(),
            ancestors: Vec::new(),
            max_quota_parts: setup.max_quota_parts,
            sharers: Attachments::default(),
            servers,
            term,
        }
    }
}

/// The database.
#[derive(Clone)]
pub(crate) struct Rows {
    pub volume: Verified<Volume>,
    pub standings: BTreeMap<ServerId, Standing>,
    pub must_relearn: bool,
}

impl Rows {
    pub fn new(setup: &Setup, facts: &Facts) -> Self {
        // No real manager gives a seat to a server before its first run.
        let seat = |server| LogSeat {
            server: ServerId(server as u32),
            start: Start(Start::beginning_of(Term(1)).0 + 1),
        };
        let members = (0..setup.code.log().width()).map(seat).collect();
        let share = |group: &Verified<Group>| Share {
            group: group.id,
            epoch: group.epoch,
            quota_parts: setup.quota_parts,
            pinned: Default::default(),
        };
        let volume = Volume {
            id: VolumeId(1),
            revision: 1,
            size_bytes: setup.blocks * BLOCK_BYTES as u64,
            block_bytes: setup.unit_blocks * BLOCK_BYTES as u32,
            code: setup.code,
            limits: Limits::default(),
            generation: Generation(1),
            user: None,
            last_writer: Incarnation(0),
            log: LogPlan {
                members,
                quota_bytes: setup.log_quota_bytes,
                keys: Vec::new(),
            }
            .into_log(1),
            mark: Mark {
                generation: Generation(1),
                number: 0,
            },
            view: View::default(),
            pins: Vec::new(),
            shares: facts.groups.iter().map(share).collect(),
            ancestry: Default::default(),
            is_deleted: false,
            grants: Default::default(),
            name: "v".into(),
        };
        Self {
            volume: sign(volume),
            standings: BTreeMap::new(),
            must_relearn: false,
        }
    }
}

/// Leaves just what a holder needs for the committed parts.
fn lower_quotas(volume: &mut Volume) {
    let parts: u64 = volume
        .view
        .catalogs
        .iter()
        .map(|(_, root)| root.parts)
        .sum();
    let blocks = parts * stonework_segment::part_blocks(volume.code) as u64;
    let spare =
        (least_quota_parts(volume.code, blocks) - parts).div_ceil(volume.shares.len() as u64);
    for share in &mut volume.shares {
        share.quota_parts = (share.quota_parts)
            .min(volume.view.catalog(share.group).parts + share.pinned.retained_parts() + spare);
    }
}

pub(crate) fn sign<T: Record>(record: T) -> Verified<T> {
    Signed::new(record, keys::manager())
        .verified_before()
        .expect("the manager's records are well formed")
}

/// One run of a manager, with its steward.
pub(crate) struct Manager {
    context: Context,
    setup: Setup,
    term: Term,
    rows: Rc<RefCell<Rows>>,
    facts: Rc<RefCell<Facts>>,
    judge: Rc<RefCell<Judge>>,
    is_amending: Cell<bool>,
    is_free: Signal,
    is_settling: Cell<bool>,
    statuses: RefCell<BTreeMap<(VolumeId, GroupId, ServerId), ShareStatus>>,
    /// For each group and epoch, the first revision of the volume that was seen to have answered it.
    answered_at: RefCell<BTreeMap<(GroupId, Epoch), u64>>,
    verdicts: RefCell<Vec<Event>>,
}

impl Manager {
    pub fn start(
        context: &Context,
        setup: Setup,
        rows: Rc<RefCell<Rows>>,
        facts: Rc<RefCell<Facts>>,
        judge: Rc<RefCell<Judge>>,
    ) -> Rc<Self> {
        facts.borrow_mut().term.0 += 1;
        let term = facts.borrow().term;
        let (is_amending, is_free, is_settling, statuses, answered_at, verdicts) =
            Default::default();
        let context = context.clone();
        let manager = Rc::new(Self {
            context,
            setup,
            term,
            rows,
            facts,
            judge,
            is_amending,
            is_free,
            is_settling,
            statuses,
            answered_at,
            verdicts,
        });
        manager.context.spawn(manager.clone().relearn()).detach();
        manager
    }

    pub fn is_ready(&self) -> bool {
        !self.rows.borrow().must_relearn
    }

    pub fn is_idle(&self) -> bool {
        self.is_ready() && !self.is_amending.get() && !self.is_settling.get()
    }

    pub fn credentials(&self) -> Credentials {
        let (rows, facts) = (self.rows.borrow(), self.facts.borrow());
        let log = &rows.volume.log;
        let has_restarted = |seat: &LogSeat| {
            rows.standings
                .get(&seat.server)
                .is_some_and(|standing| standing.has_forgotten(*seat))
        };
        let is_unwanted =
            facts.unwanted_log == Some(log.id) || log.members.iter().any(has_restarted);
        Credentials {
            volume: rows.volume.clone(),
            groups: facts.groups.clone(),
            endpoints: log
                .members
                .iter()
                .map(|seat| keys::endpoint(seat.server))
                .collect(),
            demands: Demands {
                claim: Default::default(),
                clean: false,
                retire: is_unwanted.then_some(log.id),
                pins: facts.wanted_pins.clone(),
                mode: facts.sharers.mode(),
            },
            grant: None,
        }
    }

    pub fn take_verdicts(&self) -> impl Iterator<Item = Event> + use<> {
        self.verdicts.take().into_iter()
    }

    pub fn handle_petition(
        self: &Rc<Self>,
        from: NodeId,
        caller: PublicKey,
        id: PetitionId,
        petition: Petition,
    ) {
        let manager = self.clone();
        let answer = async move {
            if manager.is_ready() || petition == Petition::Share {
                let volume = manager.credentials().volume;
                (manager.facts.borrow_mut().sharers).note_petition(&caller, &volume, &petition);
            }
            manager
                .amend(|present| {
                    manager
                        .is_allowed(&caller)
                        .then(|| manager.grant(present, caller, &petition))?
                })
                .await;
            let verdict = if let Petition::RefreshSnapshot(pin) = petition {
                Ok(crate::inspectors::grant(manager.credentials(), pin))
            } else if manager.is_allowed(&caller) {
                let credentials = manager.credentials();
                Ok(manager.facts.borrow().sharers.grant(&caller, credentials))
            } else {
                Err(Declined::Detached)
            };
            manager.verdicts.borrow_mut().push(Event::Verdict {
                to: from,
                id,
                verdict,
                is_refresh: matches!(petition, Petition::Refresh | Petition::RefreshSnapshot(_)),
            });
        };
        self.context.spawn(answer).detach();
    }

    fn is_allowed(&self, caller: &PublicKey) -> bool {
        *caller == keys::manager().public()
            || self.facts.borrow().attached == Some(*caller)
            || self.facts.borrow().sharers.has(caller)
    }

    fn grant(
        self: &Rc<Self>,
        present: &Credentials,
        key: PublicKey,
        petition: &Petition,
    ) -> Option<Volume> {
        let volume = &*present.volume;
        match *petition {
            Petition::Refresh | Petition::RefreshSnapshot(_) | Petition::Rest => None,
            Petition::Claim { .. } => self.facts.borrow().sharers.replacement(&key, volume),
            Petition::Share if volume.is_used_by(&key) => {
                self.settle();
                None
            }
            Petition::Share if present.demands.mode == Mode::Sole => None,
            Petition::Share => next::share(volume, present.demands.mode, || self.plan_log()),
            Petition::Retire(log) => {
                if volume.log.id == log && volume.is_shared() {
                    self.settle();
                }
                None
            }
            Petition::Open { .. } if !self.facts.borrow().sharers.may_open(&key, volume) => None,
            Petition::Open { incarnation, after } => next::open(
                volume,
                User { key, incarnation },
                after,
                &keys::manager().public(),
                || self.plan_log(),
            ),
            Petition::Commit(ref commit) => {
                let present = self.facts.borrow().sharers.for_steward(present.clone());
                let mut next = next::commit(&present, &key, commit, &Default::default(), || {
                    self.plan_log()
                })?;
                if self.setup.lowers_quotas
                    && next.log.id != volume.log.id
                    && next.log.sharing.is_none()
                {
                    lower_quotas(&mut next);
                }
                Some(next)
            }
            Petition::Room { wished_parts, .. } => {
                let each = wished_parts
                    .div_ceil(volume.shares.len() as u64)
                    .min(self.facts.borrow().max_quota_parts);
                let mut next = next::copy(volume);
                next.shares
                    .iter_mut()
                    .for_each(|share| share.quota_parts = share.quota_parts.max(each));
                (next.shares != volume.shares).then_some(next)
            }
        }
    }

    pub fn plan_log(&self) -> LogPlan {
        let (rows, facts) = (self.rows.borrow(), self.facts.borrow());
        let mut servers: Vec<_> = (0..facts.servers as u32).map(ServerId).collect();
        servers.sort_by_cached_key(|server| {
            (
                !facts.log_servers.contains(server),
                !facts.liars.contains(server),
                self.context.is_down(*server),
                self.context.random::<u8>(),
            )
        });
        let seat = |server| {
            rows.standings
                .get(&server)
                .cloned()
                .unwrap_or_default()
                .seat(server, self.term)
        };
        let members: Vec<_> = servers
            .into_iter()
            .take(self.setup.code.log().width())
            .map(seat)
            .collect();
        LogPlan {
            keys: members
                .iter()
                .map(|seat| keys::server(seat.server).public())
                .collect(),
            members,
            quota_bytes: self.setup.log_quota_bytes,
        }
    }

    /// Begins a change that no petition has asked for.
    pub fn change(self: &Rc<Self>, change: impl FnOnce(&Credentials) -> Option<Volume> + 'static) {
        let manager = self.clone();
        self.context
            .spawn(async move { manager.amend(change).await })
            .detach();
    }

    async fn amend(&self, change: impl FnOnce(&Credentials) -> Option<Volume>) {
        self.is_free
            .until(|| self.is_ready() && !self.is_amending.get())
            .await;
        if let Some(next) = change(&self.credentials()) {
            self.is_amending.set(true);
            self.make(&Session::new(&self.context, self.credentials()), next)
                .await;
            self.is_amending.set(false);
            self.is_free.notify();
        }
    }

    async fn make(&self, session: &Session, volume: Volume) {
        let proposal = Signed::new(
            Proposal {
                term: self.term,
                volume: volume.clone(),
            },
            keys::manager(),
        );
        propose(session, proposal, session.volume().closing_quorum()).await;
        self.adopt(sign(volume));
    }

    pub fn adopt(&self, volume: Verified<Volume>) {
        self.facts.borrow_mut().review_ancestors(&volume);
        self.judge.borrow_mut().handle_record(&volume);
        self.facts
            .borrow_mut()
            .wanted_pins
            .retain(|&id| volume.pins.iter().all(|pin| pin.id != id));
        self.rows.borrow_mut().volume = volume;
    }

    async fn relearn(self: Rc<Self>) {
        while !self.is_ready() {
            let session = Session::new(&self.context, self.credentials());
            match relearn(
                &session,
                self.term,
                session.volume().log.lost_members,
                false,
            )
            .await
            {
                Relearned::Record(volume) => self.adopt(volume),
                Relearned::Proposal(found) if mutant!(trusts_proposal) => {
                    self.adopt(sign(found.volume))
                }
                // The members refuse the proposal if they have got later records since they answered.
                Relearned::Proposal(found) => {
                    let is_outdated = || session.newest().revision > session.volume().revision;
                    let outdated = async {
                        session.changed().until(is_outdated).await;
                        self.adopt(session.newest());
                    };
                    stonework_task::first(outdated, self.make(&session, found.volume)).await;
                }
                Relearned::Nothing => self.rows.borrow_mut().must_relearn = false,
            }
        }
        self.is_free.notify();
    }

    /// Has the steward take the volume and settle it, unless the steward is at work.
    pub fn settle(self: &Rc<Self>) {
        if !self.is_ready() || self.is_settling.replace(true) {
            return;
        }
        let (manager, resources) = (
            self.clone(),
            Resources::new(&self.context, self.setup.memory_bytes),
        );
        let work = async move {
            let credentials = manager.credentials();
            let credentials = manager.facts.borrow().sharers.for_steward(credentials);
            settle(resources, manager.setup.tuning, credentials, || ()).await;
            manager.is_settling.set(false);
        };
        self.context.spawn(work).detach();
    }

    /// Whether a lying user has left a correct member no room in the quota for what it must rebuild.
    pub fn is_littered(&self) -> bool {
        let (volume, judge) = (&self.rows.borrow().volume, self.judge.borrow());
        let lacks_room =
            |((id, group, server), status): (&(VolumeId, GroupId, ServerId), &ShareStatus)| {
                let quota_parts = volume.share(*group).map_or(u64::MAX, |it| it.quota_parts);
                *id == volume.id
                    && !judge.faulty.contains(server)
                    && status.lacking_parts > quota_parts.saturating_sub(status.stored_parts)
            };
        (volume.user).is_some_and(|user| judge.lying_hosts.contains(&user.key))
            && self.statuses.borrow().iter().any(lacks_room)
    }

    pub fn handle_report(&self, server: ServerId, report: MemberReport) -> Option<Orders> {
        let admission = (self.rows.borrow_mut().standings.entry(server).or_default())
            .handle_report(server, &report, self.term);
        // Only an admitted server is a witness, so the real manager admits while it relearns too.
        if !self.is_ready() {
            return Some(Orders {
                admission,
                ..Orders::default()
            });
        }
        for status in &report.volumes {
            let shares = status
                .shares
                .iter()
                .map(|it| ((status.volume, it.group, server), *it));
            self.statuses.borrow_mut().extend(shares);
        }
        self.dismiss_formers();

        // A server gets the records that it asks about, and those that name it.
        let (rows, groups) = (self.rows.borrow(), &self.facts.borrow().groups);
        let mut seats = groups.iter().flat_map(|group| group.sources());
        let is_concerned = !report.volumes.is_empty()
            || rows.volume.log.seat_of(server).is_some()
            || seats.any(|(_, seat)| seat.endpoint.server == server);
        Some(Orders {
            admission,
            groups: groups.clone(),
            volumes: (self.facts.borrow().ancestors.iter())
                .chain(is_concerned.then_some(&rows.volume))
                .cloned()
                .collect(),
            rebuild_bytes_per_second: None,
        })
    }

    /// Gives a random seat of the first group to a server outside it, unless a replacement is under way.
    pub fn replace_a_member(&self) -> Option<()> {
        let (position, joiner) = {
            let facts = self.facts.borrow();
            let group = &facts.groups[0];
            let is_outside = |server: &ServerId| {
                (group.sources()).all(|(_, seat)| seat.endpoint.server != *server)
            };
            let outside = (0..facts.servers as u32).map(ServerId).filter(is_outside);
            let joiner = outside.min_by_key(|_| self.context.random::<u8>())?;
            (
                self.context.random::<u8>() % group.code.width() as u8,
                joiner,
            )
        };
        self.replace(position, joiner);
        Some(())
    }

    pub fn replace(&self, position: Position, joiner: ServerId) {
        let group = &mut self.facts.borrow_mut().groups[0];
        if let Some(next) = replace_member(group, position, keys::endpoint(joiner)) {
            *group = sign(next);
        }
    }

    pub fn abandon(&self, position: Position, joiner: ServerId) {
        let group = &mut self.facts.borrow_mut().groups[0];
        let next = stonework_ledger::abandon_member(group, position, keys::endpoint(joiner));
        *group = sign(next.expect("the group has a former member"));
    }

    fn dismiss_formers(&self) {
        let (volume, statuses) = (self.rows.borrow().volume.clone(), self.statuses.borrow());
        let facts = &mut *self.facts.borrow_mut();
        facts.review_ancestors(&volume);
        for group in &mut facts.groups {
            if group.former.is_none()
                || volume
                    .share(group.id)
                    .is_some_and(|share| share.epoch < group.epoch)
            {
                continue;
            }
            let answered_at = *self
                .answered_at
                .borrow_mut()
                .entry((group.id, group.epoch))
                .or_insert(volume.revision);
            let may_dismiss = |volume: &Volume, answered_at| {
                may_dismiss_former(group, volume, answered_at, |server| {
                    statuses.get(&(volume.id, group.id, server)).copied()
                })
            };
            let mut remnants = facts.ancestors.iter().filter(|it| !it.is_deleted);
            if may_dismiss(&volume, answered_at) && remnants.all(|it| may_dismiss(it, it.revision))
            {
                *group = sign(Group {
                    revision: group.revision + 1,
                    abandoned: Vec::new(),
                    former: None,
                    ..(**group).clone()
                });
            }
        }
    }
}
