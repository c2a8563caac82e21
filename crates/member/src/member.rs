//! A member as a whole: its start, and the way of each input to the job that it concerns.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use stonework_map::{
    Ancestor, Group, GroupId, Incarnation, Mark, MemberReport, Misbehaviour, NodeKey, Orders,
    Proposal, PublicKey, Record, SegmentId, Signed, Term, Verified, Volume, VolumeId, VolumeStatus,
};
use stonework_mutant::mutant;
use stonework_seal::Column;
use stonework_storage::{Damage, Storage};
use stonework_task::Driver;
use stonework_wire::{Ask, Body, Refusal, Reply, Request, Response, Shown};

use crate::ballots::Ballots;
use crate::call::{Call, convict};
use crate::catalogs::{self, Catalogs};
use crate::delay::Delay;
use crate::host::Host;
use crate::inherited::Inheritance;
use crate::log::Log;
use crate::pieces::{Get, Pieces, Put};
use crate::place::{Duty, Place};
use crate::reconcile::Reconciler;
use crate::responses::{Answer, ReplyTo, Responses, Ticket};
use crate::rows::{self, Table};
use crate::summaries::{Changes, Reported, Summaries, Summary};
use crate::vote::{Amend, Voter};

/// So many removals of single rows go into one batch.
const MAX_REMOVALS: usize = 1024;

/// One server, as tasks on a [`Driver`]. The driver's own requests are those of rebuilds.
pub struct Member(Rc<State>);

enum Input {
    Request(ReplyTo, PublicKey, Request),
    Orders(Orders),
}

/// One volume on one group.
struct Share {
    place: Rc<Place>,
    pieces: Rc<Pieces>,
    catalogs: Rc<Catalogs>,
    voter: Rc<Voter>,
    reconciler: Reconciler,
}

struct State {
    host: Rc<Host>,
    responses: Rc<Responses>,
    /// One for each volume that has a record.
    logs: RefCell<BTreeMap<VolumeId, Log>>,
    /// Those that the member must keep, and those of which it has something left.
    shares: RefCell<BTreeMap<(VolumeId, GroupId), Rc<Share>>>,
    summaries: RefCell<Summaries>,
    /// The revisions with which this run began, of the volumes that have changed before its admission.
    first_revisions: RefCell<BTreeMap<VolumeId, u64>>,
    ballots: Ballots,
    delay: Delay,
    /// Whether the disk was in doubt when they were last brought up to date.
    was_in_doubt: Cell<bool>,
    /// What has arrived while the records are being read. It is `None` afterwards.
    early: RefCell<Option<Vec<Input>>>,
}

impl Member {
    /// Starts on a disk. Requests and orders wait until its records have been read.
    pub fn new(driver: &Driver, key: NodeKey, storage: Rc<dyn Storage>) -> Self {
        let context = driver.context();
        let state = Rc::new(State {
            responses: Responses::new(context, &storage),
            host: Rc::new(Host::new(context, key, storage)),
            logs: RefCell::default(),
            shares: RefCell::default(),
            summaries: RefCell::default(),
            first_revisions: RefCell::default(),
            ballots: Ballots::default(),
            delay: Delay::new(context),
            was_in_doubt: Cell::default(),
            early: RefCell::new(Some(Vec::new())),
        });
        context.spawn(state.clone().start()).detach();
        Self(state)
    }

    /// Takes a request, which may be anything at all, from the owner of `caller`. Each request gets
    /// exactly one response, so that the loop can bound what is in flight.
    pub fn handle_request(&self, reply_to: ReplyTo, caller: PublicKey, request: Request) {
        self.0.handle(Input::Request(reply_to, caller, request));
    }

    /// Takes the manager's orders.
    pub fn handle_orders(&self, orders: Orders) {
        self.0.handle(Input::Orders(orders));
    }

    /// Limits rebuilding until the next orders. `None` is no limit, and 0 stops it.
    pub fn set_throttle(&self, bytes_per_second: Option<u64>) {
        self.0.host.throttle.set(bytes_per_second);
    }

    /// Sets the wall clock, as the time since 1970. It bounds only the numbers that a lying sharer
    /// takes, so a wrong clock does no harm.
    pub fn set_wall_clock(&self, now: Duration) {
        self.0.host.context.set_wall_clock(now);
    }

    /// The next response.
    pub fn poll_response(&self) -> Option<(ReplyTo, Response)> {
        let response = self.0.responses.pop();
        if response.is_none() && self.0.has_started() {
            self.0.handle_damage();
        }
        response
    }

    /// What to tell the manager, or `None` until the records have been read. A debug build checks that no
    /// change has been missed, so every simulation does.
    pub fn report(&self) -> Option<MemberReport> {
        let mut report = self.0.report()?;
        if cfg!(debug_assertions) {
            self.0.assert_summaries_are_current();
        }
        (report.volumes).extend(self.0.summaries.borrow().statuses().cloned());
        for status in report.volumes.iter_mut().filter(|_| !report.is_admitted) {
            let first = self.0.first_revisions.borrow().get(&status.volume).copied();
            status.revision = first.unwrap_or(status.revision);
        }
        Some(report)
    }

    /// The same without its volumes, and what has changed in those since the last call.
    pub fn report_changes(&self) -> Option<(MemberReport, Changes)> {
        let report = self.0.report()?;
        Some((report, self.0.summaries.borrow_mut().take_changes()))
    }

    /// How often a volume has been looked at since the last call, for reports and for [`Self::promised`].
    pub fn take_volume_reviews(&self) -> u64 {
        std::mem::take(&mut self.0.summaries.borrow_mut().count)
    }

    /// Whether the key is the manager's, or one that a record names as a user's or a member's, or
    /// one whose grant has been shown.
    pub fn knows(&self, key: &PublicKey) -> bool {
        let host = &self.0.host;
        *key == host.context.manager_key() || host.records.names(key) || host.grants.names(*key)
    }

    /// The sums of this server's quotas: the parts of its shares, and the bytes of its logs.
    pub fn promised(&self) -> (u64, u64) {
        if self.0.has_started() {
            self.0.summarize_stale();
        }
        self.0.summaries.borrow().promised()
    }

    /// The newest record of a volume, with those of its groups that the server has.
    pub fn records(&self, volume: VolumeId) -> Option<Shown> {
        self.0.records(volume)
    }

    /// The records of the next few deleted volumes of the server's groups, if any are wanted.
    pub fn deletions(&self, after: Option<VolumeId>) -> impl Iterator<Item = Box<Signed<Volume>>> {
        const PAGE: usize = 64;
        let (records, key) = (&self.0.host.records, self.0.host.key.public());
        let ids = after.map(|it| records.deletions(&key, it, PAGE));
        (ids.into_iter().flatten())
            .filter_map(|id| Some(records.volume(id)?.signed().clone().into()))
    }

    /// The server's groups that no volume's records would bring along, as far as they fit in a report.
    pub fn empty_groups(&self) -> Vec<Signed<Group>> {
        const MAX_GROUPS: usize = 128;
        let (records, key) = (&self.0.host.records, self.0.host.key.public());
        let is_live = |id| records.volume(id).is_some_and(|it| !it.is_deleted);
        let is_used = |group| records.volumes_in(group).into_iter().any(is_live);
        let groups = records.groups();
        let empty = (groups.iter()).filter(|it| it.position_of(&key).is_some() && !is_used(it.id));
        empty
            .take(MAX_GROUPS)
            .map(|it| it.signed().clone())
            .collect()
    }
}

impl State {
    async fn start(self: Rc<Self>) {
        let (host, storage) = (&self.host, &*self.host.storage);
        let found = rows::survey(storage);
        let unreadable = host.records.load(&found).await;
        host.standing.load(!unreadable.is_empty()).await;
        host.counters.borrow_mut().damaged += unreadable.len() as u64;

        let mut strays: Vec<_> = unreadable.into_iter().map(rows::remove).collect();
        for (table, key) in found {
            match table {
                Table::Data | Table::Notice | Table::Shared
                    if host.records.volume(key.volume).is_none() =>
                {
                    strays.extend(Log::forget(key.volume));
                }
                Table::Vote | Table::Node => {
                    self.open_share(key.volume, GroupId(key.number as u32))
                }
                _ => {}
            }
        }
        if !strays.is_empty() {
            storage.apply(strays);
        }

        let mut from = SegmentId::default();
        while let Some(&(segment, _)) = storage.pieces(from, 1).first() {
            self.open_share(segment.volume, segment.group);
            from = SegmentId::default();
            (from.volume, from.group) = match segment.group.0.checked_add(1) {
                Some(group) => (segment.volume, GroupId(group)),
                None if segment.volume.0 == u64::MAX => break,
                None => (VolumeId(segment.volume.0 + 1), GroupId(0)),
            };
        }
        for record in host.records.volumes() {
            if storage.has_lost_rows() {
                let leftovers = Log::leftovers(&record, storage).await;
                for batch in leftovers.chunks(MAX_REMOVALS) {
                    storage.apply(batch.to_vec());
                }
            }
            let log = Log::load(&record, storage);
            self.logs.borrow_mut().insert(record.id, log);
            self.review_shares(&record);
        }

        for input in self.early.take().into_iter().flatten() {
            self.handle(input);
        }
    }

    fn has_started(&self) -> bool {
        self.early.borrow().is_none()
    }

    fn handle(self: &Rc<Self>, input: Input) {
        if let Some(early) = &mut *self.early.borrow_mut() {
            return early.push(input);
        }
        match input {
            Input::Orders(orders) => self.obey(orders),
            Input::Request(reply_to, caller, request) => {
                let id = request.id;
                let ticket = Ticket { reply_to, id };
                let is_timed = matches!(
                    request.body,
                    Body::Put { .. } | Body::Amend { .. } | Body::Fetch { .. }
                );
                match self.serve(caller, request) {
                    Ok(answer) if is_timed => {
                        self.responses.answer(ticket, self.delay.time(answer))
                    }
                    Ok(answer) => self.responses.answer(ticket, answer),
                    Err(refusal) => self.responses.push(ticket, Err(refusal)),
                }
            }
        }
    }

    fn obey(self: &Rc<Self>, orders: Orders) {
        self.take_groups(orders.groups);
        for record in orders.volumes {
            self.take_volume(record.clone());
            self.with_log(record.id, |log| log.vouch(record.log.id));
        }
        if let Some(admission) = orders.admission {
            self.host.standing.admit(admission);
            self.mark_all();
        }
        self.take_groups(orders.ballots.iter().map(|it| it.record.clone()));
        self.ballots.handle(&self.host, orders.ballots);
        self.host.throttle.set(orders.rebuild_bytes_per_second);
    }

    fn serve(self: &Rc<Self>, caller: PublicKey, mut request: Request) -> Result<Answer, Refusal> {
        let (host, id, shown) = (&*self.host, request.volume, request.shown.take());
        if let Some(shown) = &shown {
            self.take_shown(caller, id, shown)?;
        }
        if request.body == Body::Reminder {
            return Err(Refusal::Lost);
        }
        let record = host.records.volume(id);
        let call = Call {
            context: host.context.clone(),
            caller,
            volume: (record.filter(|record| record.revision >= request.revision))
                .ok_or(Refusal::Behind)?,
            revision: request.revision,
        };

        let outcome = self.dispatch(call, request, shown.as_deref());
        if let Err(Refusal::Superseded(record)) = &outcome {
            self.require_insider(caller, record.claim(), shown)?;
        }
        outcome
    }

    /// A record tells the volume's name, size and use, and anybody can claim to have an older one. But a deposed
    /// host needs it to learn of its fence. So a caller whose right is not known must show a genuine record.
    fn require_insider(
        &self,
        caller: PublicKey,
        record: &Volume,
        shown: Option<Box<Shown>>,
    ) -> Result<(), Refusal> {
        let manager = self.host.context.manager_key();
        if caller != manager
            && !record.is_used_by(&caller)
            && !self.host.grants.cover(caller, record, Mark::default())
        {
            let verdict = shown.ok_or(Refusal::Behind)?.volume.verify(&manager);
            verdict.map_err(|_| convict(&self.host.context, caller, Misbehaviour::Forgery))?;
        }
        Ok(())
    }

    fn dispatch(
        self: &Rc<Self>,
        call: Call,
        request: Request,
        shown: Option<&Shown>,
    ) -> Result<Answer, Refusal> {
        let (host, id, caller) = (&*self.host, request.volume, call.caller);
        let has_shown = shown.is_some();
        let attachment = shown.and_then(|it| Some(it.grant.as_ref()?.claim().attachment));
        match request.body {
            Body::Show => {
                // The steward asks this before it deposes a holder, and a hung disk must not answer.
                if call.is_managers() && call.volume.user.is_some() && !mutant!(shows_from_memory) {
                    host.standing.save();
                }
                Ok(Answer::OnceDurable(Reply::Done))
            }
            Body::Append {
                header,
                seal,
                drop_through,
            } => {
                let is_replaced = call.volume.user.is_some_and(|user| user.key != caller);
                if is_replaced && call.revision < call.volume.generation.0 {
                    call.convict(Misbehaviour::Fenced);
                }
                let entry = (header, seal, request.payload);
                self.with_log(id, |log| log.append(host, &call, entry, drop_through))
            }
            Body::Confirm { log: named } => {
                self.with_log(id, |log| log.confirm(host, &call, named))
            }
            Body::Current { revision } if host.grants.has(caller, id) => {
                self.with_log(id, |log| log.confirm_current(host, &call, revision))
            }
            Body::Current { .. } => Err(call.turn_away(has_shown)),
            Body::List { log: named } => self.with_log(id, |log| log.list(host, &call, named)),
            Body::Fetch { log: named, entry } => {
                self.with_log(id, |log| log.fetch(host, &call, named, entry))
            }
            Body::Put {
                segment,
                epoch,
                shape,
                evidence,
            } => {
                let leaves = request.payload;
                let put = Put {
                    segment,
                    epoch,
                    shape,
                    column: Column { evidence, leaves },
                    priority: request.priority,
                };
                self.put(call, put)
            }
            Body::Get { segment, part, .. } | Body::GetPart { segment, part } => {
                self.require_reader(&call, segment.group, segment.mark, has_shown)?;
                let get = Get {
                    segment,
                    part,
                    rows: match request.body {
                        Body::Get { rows, .. } => Some(rows),
                        _ => None,
                    },
                    priority: request.priority,
                    inheritance: self.inheritance_of(&call, segment)?,
                    open_log: self.with_log(id, |log| log.open_for(host, &call)),
                };
                get.serve(host, call)
            }
            Body::GetNode { group, node } => {
                self.require_reader(&call, group, Mark::default(), has_shown)?;
                let inheritance = (call.volume.ancestors().iter())
                    .filter_map(|ancestor| self.inheritance(ancestor, group))
                    .find(|it| it.catalogs.is_stored(node));
                Ok(catalogs::get_node(host, call, inheritance, group, node))
            }
            Body::Amend {
                change,
                epoch,
                certificates,
            } => {
                let amend = Amend {
                    change,
                    epoch,
                    certificates,
                };
                self.amend(call, amend)
            }
            Body::DropEntries {
                generation,
                entries,
            } => {
                call.require_closing_steward(generation)?;
                self.with_log(id, |log| log.drop_entries(host, &call, &entries))
            }
            Body::FreeLitter {
                generation,
                group,
                kept,
            } => {
                call.require_closing_steward(generation)?;
                call.require_well_formed(kept.is_sorted())?;
                let share = self.share(id, group).ok_or(Refusal::Behind)?;
                Ok(Answer::after(async move {
                    share.pieces.free_litter(&call.volume, &kept).await
                }))
            }
            Body::Reminder => unreachable!("it needs no record"),
            Body::Propose(proposal) => self.propose(&call, *proposal),
            Body::Records
                if call.volume.is_used_by(&caller)
                    || host.grants.cover(caller, &call.volume, Mark::default()) =>
            {
                let records = self.records(id).expect("the call has a record");
                Ok(Answer::Now(Reply::Records(records.into())))
            }
            Body::Records => Err(call.turn_away(has_shown)),
            Body::Promise { term, to } => self.promise(&call, term, to),
            Body::Shared { log: named, ask } => {
                let is_detached =
                    attachment.is_some_and(|it| call.volume.grants.fenced.contains(&it));
                if is_detached && matches!(ask, Ask::Store { .. }) {
                    call.convict(Misbehaviour::Fenced);
                }
                let is_granted = match host.grants.has(caller, id) {
                    true => Ok(()),
                    false => Err(call.turn_away(has_shown)),
                };
                let question = (named, ask, request.payload);
                self.with_log(id, |log| log.ask(host, &call, question, is_granted))
            }
        }
    }

    fn records(&self, volume: VolumeId) -> Option<Shown> {
        let records = &self.host.records;
        let volume = records.volume(volume)?;
        let groups = (volume.groups().into_iter()).filter_map(|group| records.group(group));
        Some(Shown {
            groups: groups.map(|group| group.signed().clone()).collect(),
            volume: volume.signed().clone(),
            grant: None,
        })
    }

    /// Lets the user, the manager, the group's members and those with a grant read what has this mark.
    fn require_reader(
        &self,
        call: &Call,
        group: GroupId,
        mark: Mark,
        has_shown: bool,
    ) -> Result<(), Refusal> {
        let is_peer = || {
            let group = self.host.records.group(group);
            let group = group.filter(|group| call.volume.share(group.id).is_some());
            group.is_some_and(|group| {
                (group.sources()).any(|(_, seat)| seat.endpoint.key == call.caller)
            })
        };
        if call.volume.is_used_by(&call.caller)
            || call.is_managers()
            || self.host.grants.cover(call.caller, &call.volume, mark)
            || is_peer()
        {
            Ok(())
        } else {
            Err(call.turn_away(has_shown))
        }
    }

    /// The catalog by which the segment is inherited, unless it is the volume's own.
    fn inheritance_of(
        &self,
        call: &Call,
        segment: SegmentId,
    ) -> Result<Option<Inheritance>, Refusal> {
        if segment.volume == call.volume.id {
            return Ok(None);
        }
        let ancestor = (call.volume.ancestors().iter()).find(|it| it.volume == segment.volume);
        // The clone may have been flattened since the caller looked the segment up.
        call.require_well_formed(
            (call.volume.ancestry.ancestors.iter()).any(|it| it.volume == segment.volume),
        )?;
        let inheritance = ancestor.and_then(|it| self.inheritance(it, segment.group));
        inheritance
            .map(Some)
            .ok_or_else(|| call.superseded_or(Refusal::Missing))
    }

    fn inheritance(&self, ancestor: &Ancestor, group: GroupId) -> Option<Inheritance> {
        Some(Inheritance {
            root: ancestor.catalog(group)?,
            catalogs: self.share(ancestor.volume, group)?.catalogs.clone(),
        })
    }

    fn put(&self, call: Call, put: Put) -> Result<Answer, Refusal> {
        put.authorize(&call)?;
        let share = self.share(call.volume.id, put.segment.group);
        let share = share.ok_or_else(|| call.superseded_or(Refusal::Behind))?;
        let seated = (share.place.duty()).for_signing(&self.host, &call, put.epoch)?;
        let claim = share.pieces.claim(put.segment).ok_or(Refusal::Busy)?;
        Ok(Answer::after(async move {
            let _claim = claim;
            let tidied = async || share.reconciler.until_tidy().await;
            share.pieces.put(call, seated, put, tidied).await
        }))
    }

    fn amend(&self, call: Call, amend: Amend) -> Result<Answer, Refusal> {
        amend.authorize(&call)?;
        let share = self.share(call.volume.id, amend.change.group);
        let share = share.ok_or_else(|| call.superseded_or(Refusal::Behind))?;
        let seated = (share.place.duty()).for_signing(&self.host, &call, amend.epoch)?;
        let permit = share.voter.permit().ok_or(Refusal::Busy)?;
        Ok(Answer::after(async move {
            let _permit = permit;
            share.voter.amend(call, seated, amend).await
        }))
    }

    /// Needs no admission, or no manager could start after a power cut.
    fn propose(
        self: &Rc<Self>,
        call: &Call,
        proposal: Signed<Proposal>,
    ) -> Result<Answer, Refusal> {
        call.require_manager()?;
        let proposal = proposal.verify(&call.caller);
        let proposal = proposal.map_err(|_| call.convict(Misbehaviour::Forgery))?;
        call.require_well_formed(proposal.volume.id == call.volume.id)?;

        // A manager on an old copy of its database would sign a second record under this revision.
        if call.volume.revision >= proposal.volume.revision && *call.volume != proposal.volume {
            return Err(Refusal::Superseded(call.volume.signed().clone().into()));
        }
        if mutant!(acts_on_proposal) {
            let record = Signed::new(proposal.volume.clone(), &self.host.key).verified_before();
            self.take_volume(record.expect("a proposal is well formed"));
        }
        // A restored manager has had a promise only from the log that it found. An earlier manager that is
        // still relearning follows the records to the logs that the restored one has made since.
        let promised = self.host.standing.promised().max(call.volume.log.term());
        mutant!(new_log_takes_any_term => let promised = self.host.standing.promised());
        if proposal.term < promised && !mutant!(no_promise) {
            return Err(Refusal::Conflict);
        }
        self.host.records.offer_proposal(proposal);
        mutant!(stores_unsynced => return Ok(Answer::Now(Reply::Done)));
        Ok(Answer::OnceDurable(Reply::Done))
    }

    fn promise(&self, call: &Call, term: Term, to: Incarnation) -> Result<Answer, Refusal> {
        call.require_manager()?;
        // A request from before this log does not ask it, and may be a late one of the manager that has made it.
        // Its answer only shows the newer record.
        let asks_this_log =
            call.revision >= call.volume.log.last_seated_at() || mutant!(late_request_ends_term);
        let log_term = asks_this_log.then(|| call.volume.log.term());
        if !(self.host.standing).promise_to(to, term, log_term) {
            return Err(Refusal::Conflict);
        }
        let proposal = self.host.records.proposal(call.volume.id);
        let seat = (self.host.standing.server()).and_then(|it| call.volume.log.seat_of(it));
        Ok(Answer::OnceDurable(Reply::Newest {
            is_witness: seat.is_some_and(|(_, it)| self.host.standing.is_witness(it)),
            volume: Box::new(call.volume.signed().clone()),
            proposal: proposal.map(|proposal| Box::new(proposal.signed().clone())),
        }))
    }

    /// Checks the signatures only of records that would be kept, and none after a false one.
    fn take_shown(
        self: &Rc<Self>,
        caller: PublicKey,
        id: VolumeId,
        shown: &Shown,
    ) -> Result<(), Refusal> {
        let (host, manager) = (&self.host, self.host.context.manager_key());
        let forgery = |_| convict(&host.context, caller, Misbehaviour::Forgery);
        if shown.volume.claim().id != id {
            return Err(convict(&host.context, caller, Misbehaviour::Malformed));
        }

        for group in &shown.groups {
            let (claim, known) = (group.claim(), host.records.group_revision(group.claim().id));
            let is_named = || claim.sources().any(|(_, seat)| host.is_own(&seat.endpoint));
            if claim.revision > known && (known > 0 || claim.is_well_formed() && is_named()) {
                self.take_groups([group.clone().verify(&manager).map_err(forgery)?]);
            }
        }
        if shown.volume.claim().revision > host.records.revision(id) {
            self.take_volume(shown.volume.clone().verify(&manager).map_err(forgery)?);
        }
        if let Some((grant, record)) = shown.grant.as_ref().zip(host.records.volume(id)) {
            host.grants
                .take(&record, grant, &manager)
                .map_err(forgery)?;
        }
        Ok(())
    }

    fn take_groups(self: &Rc<Self>, groups: impl IntoIterator<Item = Verified<Group>>) {
        let (records, mut changed) = (&self.host.records, BTreeSet::new());
        for group in groups {
            if group.revision > records.group_revision(group.id) {
                changed.insert(group.id);
                records.keep_group(group);
            }
        }
        let volumes = changed.into_iter().flat_map(|it| records.volumes_in(it));
        for id in BTreeSet::from_iter(volumes) {
            self.review_shares(&records.volume(id).expect("it has a record"));
        }
    }

    fn take_volume(self: &Rc<Self>, record: Verified<Volume>) {
        if record.revision <= self.host.records.revision(record.id) {
            return;
        }
        if let Some(old) = self.host.records.volume(record.id) {
            self.host.grants.follow(&old, &record);
            if !self.host.standing.is_admitted() {
                let mut first = self.first_revisions.borrow_mut();
                first.entry(old.id).or_insert(old.revision);
            }
        }
        let obsolete = (self.logs.borrow_mut().entry(record.id))
            .or_insert_with(|| Log::new(&record))
            .follow(&self.host, &record);
        self.host.records.keep_volume(record.clone(), obsolete);
        self.review_shares(&record);
    }

    /// Opens the shares that the records give the member, and has all of the volume's reconciled.
    fn review_shares(self: &Rc<Self>, record: &Volume) {
        self.host.stale.mark(record.id);
        for share in &record.shares {
            if matches!(Duty::of(&self.host, record.id, share.group), Duty::Keep(_)) {
                self.open_share(record.id, share.group);
            }
        }
        for share in self.shares_of(record.id) {
            share.place.changed.notify();
        }
    }

    fn open_share(self: &Rc<Self>, volume: VolumeId, group: GroupId) {
        if self.share(volume, group).is_some() {
            return;
        }
        let place = Place::new(&self.host, volume, group);
        let (pieces, catalogs) = (Pieces::new(&place), Catalogs::new(&place));
        let voter = Voter::new(&place, &catalogs);
        let share = Rc::new(Share {
            reconciler: Reconciler::new(&place, &pieces, &catalogs, &voter),
            place,
            pieces,
            catalogs,
            voter,
        });
        (self.shares.borrow_mut()).insert((volume, group), share.clone());
        self.mark_with_heirs(volume);

        let this = self.clone();
        let life = async move {
            share.reconciler.run().await;
            this.shares.borrow_mut().remove(&(volume, group));
            this.mark_with_heirs(volume);
        };
        self.host.context.spawn(life).detach();
    }

    fn share(&self, volume: VolumeId, group: GroupId) -> Option<Rc<Share>> {
        self.shares.borrow().get(&(volume, group)).cloned()
    }

    fn shares_of(&self, volume: VolumeId) -> Vec<Rc<Share>> {
        let shares = self.shares.borrow();
        let of_volume = shares.range((volume, GroupId(0))..=(volume, GroupId(u32::MAX)));
        of_volume.map(|(_, share)| share.clone()).collect()
    }

    fn with_log<T>(&self, volume: VolumeId, action: impl FnOnce(&mut Log) -> T) -> T {
        self.host.stale.mark(volume);
        let mut logs = self.logs.borrow_mut();
        action(logs.get_mut(&volume).expect("every record has a log"))
    }

    fn handle_damage(&self) {
        let host = &self.host;
        while let Some(damage) = host.storage.poll_damage() {
            host.counters.borrow_mut().damaged += 1;
            let key = match damage {
                Damage::Row(key) => key,
                Damage::Part(segment, part) => {
                    let share = self.share(segment.volume, segment.group);
                    share.inspect(|share| share.reconciler.handle_damaged_part(segment, part));
                    continue;
                }
            };
            match Table::of(key) {
                Some(Table::Standing) => host.standing.save(),
                Some(
                    table @ (Table::Group | Table::GroupProposal | Table::Record | Table::Proposal),
                ) => {
                    host.records.mend(table, key);
                }
                Some(Table::Data | Table::Notice | Table::Shared) => {
                    let mut logs = self.logs.borrow_mut();
                    logs.entry(key.volume)
                        .and_modify(|log| log.note_damage(key));
                    host.stale.mark(key.volume);
                }
                Some(Table::Vote | Table::Node) => {
                    let share = self.share(key.volume, GroupId(key.number as u32));
                    share.inspect(|share| share.reconciler.handle_damaged_row(key));
                }
                Some(Table::Floor) => host.storage.apply(vec![rows::put(key, &())]),
                None => {}
            }
        }
    }

    /// Every volume of which the member has a record, or anything else.
    fn volumes(&self) -> BTreeSet<VolumeId> {
        let mut volumes = BTreeSet::from_iter(self.logs.borrow().keys().copied());
        volumes.extend(self.shares.borrow().keys().map(|&(volume, _)| volume));
        volumes
    }

    fn mark_all(&self) {
        (self.volumes().into_iter()).for_each(|id| self.host.stale.mark(id));
    }

    fn mark_with_heirs(&self, volume: VolumeId) {
        let summaries = self.summaries.borrow();
        (summaries.heirs_of(volume).chain([volume])).for_each(|id| self.host.stale.mark(id));
    }

    fn summarize_stale(&self) {
        let is_in_doubt = self.host.storage.is_in_doubt();
        if self.was_in_doubt.replace(is_in_doubt) != is_in_doubt {
            self.mark_all();
        }
        for id in self.host.stale.take() {
            self.summaries.borrow_mut().set(id, self.summarize(id));
        }
    }

    fn assert_summaries_are_current(&self) {
        for id in self.volumes() {
            assert_eq!(self.summaries.borrow().get(id), self.summarize(id));
        }
    }

    /// Brings the summaries up to date, and gives the rest of a report.
    fn report(&self) -> Option<MemberReport> {
        if !self.has_started() {
            return None;
        }
        let host = &self.host;
        self.handle_damage();
        self.summarize_stale();
        for id in self.summaries.borrow().with_shared_entries() {
            self.with_log(id, |log| log.collect_due(host));
        }
        self.summarize_stale();
        Some(MemberReport {
            incarnation: host.standing.incarnation(),
            is_admitted: host.standing.is_admitted(),
            position: host.standing.position(),
            sound_runs: host.standing.sound_runs(),
            promised: host.standing.promised(),
            deletions: host.records.deletions_digest(&host.key.public()),
            volumes: Vec::new(),
            counters: *host.counters.borrow(),
            ballots: self.ballots.durable(),
            group_proposals: host.records.group_proposals(),
            delay_ms: self.delay.take_milliseconds(),
        })
    }

    fn summarize(&self, volume: VolumeId) -> Summary {
        let (record, shares) = (self.host.records.volume(volume), self.shares_of(volume));
        let promised_parts = shares.iter().filter_map(|share| {
            let seated = share.place.seated()?;
            match seated.present_position() {
                Some(_) => Some(seated.volume.share(share.place.group)?.quota_parts),
                // The quota rises with the room of the present members, which get all new segments.
                None => Some(share.place.stored_parts()),
            }
        });
        let live = record.as_deref().filter(|it| !it.is_deleted);
        let seat = |it: &Volume| it.log.seat_of(self.host.standing.server()?);
        let seated_log = live.filter(|it| seat(it).is_some()).map(|it| &it.log);

        let reported = self.status(volume, &shares).map(|status| {
            let is_mute = seated_log.is_some() && status.log.is_none();
            let unsettled = shares.iter().filter_map(|share| {
                let (seated, group) = (share.place.seated()?, share.place.group);
                let has_joined = seated.seat().1.since > seated.volume.share(group)?.epoch;
                (!seated.volume.is_idle() && (has_joined || is_mute)).then_some(group)
            });
            Reported {
                status,
                unsettled_groups: unsettled.collect(),
            }
        });
        let ancestors = record.iter().flat_map(|it| it.ancestors());
        Summary {
            promised_parts: promised_parts.fold(0, u64::saturating_add),
            promised_log_bytes: seated_log.map_or(0, |it| it.quota_bytes),
            ancestors: ancestors.map(|it| it.volume).collect(),
            has_shared_entries: live.is_some_and(|it| it.log.sharing.is_some())
                && self.logs.borrow()[&volume].used_bytes() > 0,
            reported,
        }
    }

    /// The status of a volume that concerns the server. Pieces whose record is lost are reported under
    /// revision 0, so that the manager sends one.
    fn status(&self, volume: VolumeId, shares: &[Rc<Share>]) -> Option<VolumeStatus> {
        let host = &self.host;
        let mut status = VolumeStatus {
            volume,
            revision: host.records.durable_revision(volume),
            log: None,
            log_bytes: 0,
            shares: (shares.iter().filter_map(|share| share.reconciler.status())).collect(),
        };
        let Some(record) = host.records.volume(volume) else {
            return (!shares.is_empty()).then_some(status);
        };

        let log = &self.logs.borrow()[&volume];
        status.log = log.is_sound(host, &record).then_some(record.log.id);
        status.log_bytes = log.used_bytes();
        let may_be_in_log = !record.is_deleted
            && (host.standing.server()).is_none_or(|server| record.log.seat_of(server).is_some());
        // A manager that has forgotten a clone must hear of it from those who would free its blocks.
        let keeps_inheritance = record.ancestors().iter().any(|ancestor| {
            (ancestor.catalogs.iter())
                .any(|&(group, _)| self.share(ancestor.volume, group).is_some())
        });
        mutant!(reports_no_heirs => let keeps_inheritance = false);
        let keeps_parts = !shares.is_empty() || keeps_inheritance;
        (may_be_in_log || keeps_parts || status.revision < record.revision).then_some(status)
    }
}
