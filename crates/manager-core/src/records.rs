//! Makes each volume's records, one at a time.
//!
//! A record is signed only once enough members of the volume's log have stored it as a proposal. While
//! one is on its way, whatever else is asked of the volume waits in its queue, and is judged against the
//! record that results. The admin's changes go before any petition, so a host that has been detached
//! gets nothing more. No volume waits for another.
//!
//! A petition costs the manager signatures and a write, and a host may send them in a loop on many links.
//! So hosts are served in turn: each has only a few judged in one turn of the manager, and the rest wait
//! for the next. The steward's closes go before them all.
//!
//! A fleet's hosts may all petition at once, as they do after a failover. A turn that judged them all would
//! keep the servers' reports waiting until the servers seemed dead. So petitions first stand in one line, from
//! which each turn takes a bounded number.
//!
//! A manager cannot tell its database from an old copy, and a record that the copy lacks may have reached
//! no server yet. So each term begins by *checking* every log for a proposal, and signs that first. The
//! check waits for q members, since only so many are sure to include one that has the proposal.
//!
//! A check may miss a proposal that few members have, and a later term may find it, long after its command
//! has failed. So a recovery *uses up* each volume's next revision, with a *notice*: a record that changes
//! nothing. An admin's change also follows a notice, by which any state that lacks the wish begins a recovery.
//! The fence before a deletion or a rollback serves as one. Earlier releases gave fewer notices, so the first
//! check after theirs uses a revision up too.
//!
//! **Invariant.** A term has one proposal for each revision, so a proposal is never given up while its
//! term lasts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::{Duration, Instant};

use stonework_control::AttachmentId;
use stonework_ledger::{Relearned, next};
use stonework_map::{
    Access, Afterwards, Commit, Generation, GoodSignatures, Grants, LogId, LostMembers, Mode,
    Petition, PinId, PublicKey, User, Volume, VolumeId,
};
use stonework_mutant::mutant;
use stonework_task::PetitionId;

use crate::heartbeats::Heartbeats;
use crate::liveness::Liveness;
use crate::logs::LogPlacer;
use crate::long_polls::Link;
use crate::new_volumes::Introductions;
use crate::quotas::{self, Quotas};
use crate::registry::Registry;
use crate::regrouping::{self, Regroupings};
use crate::spreading;
use crate::steward::StewardCommand;
use crate::upkeep::Upkeep;

/// A host's share of a turn, by [`Ticket::cost`].
const MAX_TURN_COST: usize = 16;

/// All hosts together get so many volumes' petitions judged in a turn, and so many records are signed. The
/// turn's changes then usually fit one transaction of etcd.
pub const MAX_TURN_RECORDS: usize = 100;

const CHECKS_PER_TICK: usize = 1024;

/// A reader that had each log closed at once would keep a distant writer from ever writing. A correct one first
/// doubts an entry for this long, and doubles that with each log in a row, so the manager demands the same.
const MIN_LIFE_FOR_READERS: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 5;

/// A log that leaves the steward waiting for this long shows in the health.
const STALL_TIME: Duration = Duration::from_secs(10);

/// Who waits for a volume's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sender {
    Link(Link),
    Steward(PetitionId),
}

/// A petition that waits for its turn.
pub(crate) struct Ticket {
    pub(crate) sender: Sender,
    pub(crate) key: PublicKey,
    /// The node's right to petition, which is checked when its turn comes.
    pub(crate) attachment: Option<AttachmentId>,
    pub(crate) petition: Petition,
    /// A commit's votes, if they were [checked ahead](crate::vote_checks).
    pub(crate) votes: GoodSignatures,
}

impl Ticket {
    /// A petition counts as one, and so does each certificate that it has.
    pub(crate) fn cost(&self) -> usize {
        match &self.petition {
            Petition::Commit(commit) => 1 + commit.catalogs.len(),
            _ => 1,
        }
    }

    /// A ticket that only waits until the record has all the admin's changes.
    pub(crate) fn to_wait(sender: Sender, key: PublicKey) -> Self {
        Self {
            sender,
            key,
            attachment: None,
            petition: Petition::Refresh,
            votes: GoodSignatures::default(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// The end of an attachment, or a deletion.
    Fence,
    /// A lost manager may have signed this record.
    Relearned,
    /// The record uses up a revision for which a lost manager may have left a proposal.
    Recovered,
    Other,
}

#[derive(Default)]
enum Stage {
    #[default]
    Free,
    Relearning {
        lost: LostMembers,
    },
    /// The log has named a group that the state lacks, and that its members have yet to show.
    AwaitingGroup,
    Proposing {
        next: Box<Volume>,
        cause: Cause,
        sender: Option<Sender>,
        closing_quorum: usize,
    },
}

#[derive(Default)]
struct Work {
    stage: Stage,
    /// Since when the steward has waited for the log's answer.
    asked_at: Option<Instant>,
    queue: VecDeque<Ticket>,
    /// The petitions that wait for something else than their turn, such as space.
    parked: Vec<Ticket>,
    /// The revision of the last notice of an admin's change.
    notice: Option<u64>,
    /// The snapshots that were to be deleted when the last notice of that was proposed.
    noticed: Vec<PinId>,
}

/// What a petition comes to.
enum Outcome {
    Nothing,
    Record(Box<Volume>),
    Wait,
}

impl From<Option<Volume>> for Outcome {
    fn from(next: Option<Volume>) -> Self {
        next.map_or(Self::Nothing, |next| Self::Record(next.into()))
    }
}

/// The log has a proposal that no manager with this state would have made.
pub(crate) struct Stale;

/// The other parts of the manager that a record depends on.
pub(crate) struct Parts<'a> {
    pub(crate) registry: &'a mut Registry,
    pub(crate) liveness: &'a mut Liveness,
    pub(crate) heartbeats: &'a Heartbeats,
    pub(crate) quotas: &'a mut Quotas,
    pub(crate) upkeep: &'a mut Upkeep,
    pub(crate) commands: &'a mut Vec<StewardCommand>,
}

#[derive(Default)]
pub(crate) struct Records {
    work: BTreeMap<VolumeId, Work>,
    /// The volumes that may have a next step.
    due: BTreeSet<VolumeId>,
    /// The volumes that may have parked petitions, or a change that waits for disks.
    parked_in: BTreeSet<VolumeId>,
    answered: Vec<(Sender, VolumeId)>,
    /// What each host's petitions have cost in this turn, and the volumes where more wait for the next.
    spent: BTreeMap<PublicKey, usize>,
    deferred: BTreeSet<VolumeId>,
    /// The volumes where a host's petition has arrived, in order and each once.
    line: VecDeque<VolumeId>,
    in_line: BTreeSet<VolumeId>,
    /// How many this turn has taken from the line.
    taken: usize,
    /// When each shared log that takes writes was made.
    shared_at: BTreeMap<VolumeId, Instant>,
    /// How many of a volume's shared logs in a row were closed for readers, and the last of those.
    readers_closes: BTreeMap<VolumeId, (u32, LogId)>,
    /// The checks have been begun up to this volume.
    checked_through: VolumeId,
    pub(crate) introductions: Introductions,
    pub(crate) regroupings: Regroupings,
}

impl Records {
    /// Begins the checks of some more volumes. One that needs a record does not wait for this.
    pub(crate) fn check_more(&mut self, registry: &Registry) {
        let rest = (Bound::Excluded(self.checked_through), Bound::Unbounded);
        for &id in registry.unchecked().range(rest).take(CHECKS_PER_TICK) {
            self.due.insert(id);
            self.checked_through = id;
        }
    }

    /// Something is wanted of the volume.
    pub(crate) fn wake(&mut self, volume: VolumeId) {
        self.due.insert(volume);
    }

    /// Gives every host a new share.
    pub(crate) fn begin_turn(&mut self) {
        self.spent.clear();
        self.taken = 0;
        self.due.append(&mut self.deferred);
    }

    /// Whether petitions wait for nothing but the next turn.
    pub(crate) fn needs_turn(&self) -> bool {
        !self.deferred.is_empty() || !self.line.is_empty()
    }

    /// Whether more volumes have petitions than one turn takes. No host can bring that about alone.
    pub(crate) fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// When the volume's log was made, if it is a shared one that takes writes.
    pub(crate) fn shared_at(&self, volume: VolumeId) -> Option<Instant> {
        self.shared_at.get(&volume).copied()
    }

    /// Whether a reader may have the volume's log closed now, which is then counted.
    pub(crate) fn allow_readers_close(&mut self, volume: &Volume, now: Instant) -> bool {
        let Some(since) = self.shared_at(volume.id) else {
            return true;
        };
        let (count, last) = self
            .readers_closes
            .get(&volume.id)
            .copied()
            .unwrap_or_default();
        let is_old = now >= since + MIN_LIFE_FOR_READERS * (1 << count.min(MAX_DOUBLINGS));
        if is_old && last != volume.log.id {
            (self.readers_closes).insert(volume.id, (count.saturating_add(1), volume.log.id));
        }
        is_old
    }

    /// Has the parked petitions judged again.
    pub(crate) fn unpark(&mut self) {
        for volume in std::mem::take(&mut self.parked_in) {
            if let Some(work) = self.work.get_mut(&volume) {
                work.queue.extend(work.parked.drain(..));
            }
            self.due.insert(volume);
        }
    }

    /// The sender comes out of [`Self::take_answered`] once the petition has had its effect, if any.
    pub(crate) fn submit(&mut self, volume: VolumeId, ticket: Ticket) {
        if ticket.attachment.is_none() {
            self.due.insert(volume);
        } else if self.in_line.insert(volume) {
            self.line.push_back(volume);
        }
        let queue = &mut self.work.entry(volume).or_default().queue;
        match ticket.sender {
            Sender::Steward(_) => queue.push_front(ticket),
            Sender::Link(_) => queue.push_back(ticket),
        }
    }

    /// The sender waits no longer. Returns whether it had yet to be answered.
    pub(crate) fn withdraw(&mut self, volume: VolumeId, withdrawn: Sender) -> bool {
        let Some(work) = self.work.get_mut(&volume) else {
            return false;
        };
        let before = work.queue.len() + work.parked.len();
        work.queue.retain(|ticket| ticket.sender != withdrawn);
        work.parked.retain(|ticket| ticket.sender != withdrawn);
        let was_proposed = match &mut work.stage {
            Stage::Proposing { sender, .. } => sender.take_if(|it| *it == withdrawn).is_some(),
            _ => false,
        };
        was_proposed || work.queue.len() + work.parked.len() < before
    }

    pub(crate) fn take_answered(&mut self) -> Vec<(Sender, VolumeId)> {
        std::mem::take(&mut self.answered)
    }

    /// Whether the volume's log has long left a proposal or a check without enough answers.
    pub(crate) fn has_stalled(&self, volume: VolumeId, now: Instant) -> bool {
        let asked_at = self.work.get(&volume).and_then(|it| it.asked_at);
        asked_at.is_some_and(|at| at + STALL_TIME <= now)
    }

    /// A new term has begun, so no proposal of the last will be signed as it is. A petition is answered
    /// once the log has told whether it took effect.
    pub(crate) fn begin_term(&mut self, steward: PublicKey) {
        for work in self.work.values_mut() {
            work.noticed.clear();
            if let Stage::Proposing {
                sender: Some(sender),
                ..
            } = std::mem::take(&mut work.stage)
            {
                work.queue.push_front(Ticket::to_wait(sender, steward));
            }
        }
    }

    /// Takes the next step of each volume that has one.
    pub(crate) fn advance(&mut self, parts: &mut Parts) {
        while self.taken < MAX_TURN_RECORDS
            && let Some(id) = self.line.pop_front()
        {
            self.in_line.remove(&id);
            self.due.insert(id);
            // A sender that has stopped waiting must not use up the turn.
            self.taken += usize::from(self.work.get(&id).is_some_and(|it| !it.queue.is_empty()));
        }
        while let Some(id) = self.due.pop_first() {
            let mut work = self.work.remove(&id).unwrap_or_default();
            let asked_at = work.asked_at.filter(|_| !matches!(work.stage, Stage::Free));
            self.step(parts, id, &mut work);
            let is_asking = !matches!(work.stage, Stage::Free);
            work.asked_at = is_asking.then(|| asked_at.unwrap_or(parts.liveness.now()));

            if !work.parked.is_empty() {
                self.parked_in.insert(id);
            }
            let has_tickets = !work.queue.is_empty() || !work.parked.is_empty();
            if is_asking || has_tickets {
                self.work.insert(id, work);
            }
        }
    }

    fn step(&mut self, parts: &mut Parts, id: VolumeId, work: &mut Work) {
        if let Stage::Proposing {
            next,
            closing_quorum,
            ..
        } = &mut work.stage
            && parts.closing_quorum(next) < *closing_quorum
        {
            *closing_quorum = parts.send_proposal(next);
        }
        if matches!(work.stage, Stage::Relearning { lost } if parts.lost_members(id) != lost) {
            work.stage = Stage::Free;
        }
        if !matches!(work.stage, Stage::Free) {
            return;
        }
        if parts.registry.unchecked().contains(&id) {
            work.stage = parts.relearn(id);
            return;
        }
        let entry = &parts.registry.volumes[&id];
        if let Some((next, cause)) = parts.admins_change(id) {
            let follows_own_fence =
                !entry.needs_fence && (entry.needs_deletion() || entry.wanted_rollback.is_some());
            work.stage = if follows_own_fence || work.notice == Some(entry.record.revision) {
                parts.propose_noted(next, cause)
            } else {
                work.notice = Some(next.revision);
                parts.propose_notice(id, Cause::Other)
            };
            return;
        }
        // A copy of the state may be made after this notice, so a later wish needs its own.
        work.notice = None;
        work.noticed
            .retain(|it| entry.deleted_snapshots.contains(it));
        if work.noticed.is_empty() && entry.is_deleting_snapshots() {
            work.noticed.clone_from(&entry.deleted_snapshots);
            work.stage = parts.propose_notice(id, Cause::Other);
            return;
        }
        if let Some(next) = (parts.loss_of_members(id))
            .or_else(|| parts.change_of_pins(id, &work.noticed))
            .or_else(|| parts.spreading(id))
            .or_else(|| self.regroupings.next_record(parts.registry, id))
        {
            work.stage = parts.propose(next, Cause::Other, None);
            return;
        }

        let now = parts.liveness.now();
        let mut has_noted_claims = false;
        while let Some(ticket) = self.next_ticket(&mut work.queue) {
            if matches!(ticket.petition, Petition::Claim { .. }) && !has_noted_claims {
                has_noted_claims = true;
                parts.note_claims(id, [&ticket].into_iter().chain(&work.queue));
            }
            match parts.judge(id, &ticket) {
                Outcome::Nothing => self.answered.push((ticket.sender, id)),
                Outcome::Wait => work.parked.push(ticket),
                Outcome::Record(next)
                    if (self.introductions).delay_record(
                        parts.registry,
                        parts.commands,
                        &next,
                        now,
                    ) =>
                {
                    work.parked.push(ticket)
                }
                Outcome::Record(next) => {
                    work.stage = parts.propose(*next, Cause::Other, Some(ticket.sender));
                    return;
                }
            }
        }
        if !work.queue.is_empty() {
            self.deferred.insert(id);
        }
        // Only a record frees the space of a proposal that a crash has left behind.
        let is_left_over = !parts.registry.volumes[&id].proposed_space.is_empty();
        let successor = is_left_over.then(|| next::copy(parts.registry.volume(id)));
        if let Some(next) = parts.idle_change(id).or(successor) {
            work.stage = parts.propose_noted(next, Cause::Other);
        }
    }

    /// Takes the first ticket whose sender has some of its share left.
    fn next_ticket(&mut self, queue: &mut VecDeque<Ticket>) -> Option<Ticket> {
        let has_share = |it: &Ticket| {
            self.spent
                .get(&it.key)
                .is_none_or(|&cost| cost < MAX_TURN_COST)
        };
        let ticket = queue.remove(queue.iter().position(has_share)?)?;
        if ticket.attachment.is_some() {
            *self.spent.entry(ticket.key).or_default() += ticket.cost();
        }
        Some(ticket)
    }

    /// Enough members have stored the proposal of this revision, in this term.
    pub(crate) fn handle_stored(&mut self, parts: &mut Parts, id: VolumeId, revision: u64) {
        let is_meant = |it: &&mut Work| matches!(&it.stage, Stage::Proposing { next, .. } if next.revision == revision);
        let Some(work) = self.work.get_mut(&id).filter(is_meant) else {
            return;
        };
        let Stage::Proposing {
            next,
            cause,
            sender,
            ..
        } = std::mem::take(&mut work.stage)
        else {
            unreachable!("the stage was just matched");
        };
        self.answered.extend(sender.map(|sender| (sender, id)));
        work.queue.extend(work.parked.drain(..));
        self.due.insert(id);

        let entry = &parts.registry.volumes[&id];
        let (old, was_exposed) = (entry.record.clone(), entry.is_exposed());
        let was_repair_due = parts.registry.due_repair(id).is_some();
        if old.revision + 1 != revision {
            // A recovery has found a later record meanwhile.
            return;
        }
        match cause {
            Cause::Relearned => parts.registry.adopt_proposal(*next),
            _ => parts.registry.sign_volume(*next, cause == Cause::Fence),
        }
        if cause == Cause::Recovered {
            parts.registry.note_checked(id);
        }

        let (registry, new) = (&*parts.registry, parts.registry.volume(id));
        parts
            .quotas
            .handle_record(registry, &old, new, parts.liveness.now());
        if was_exposed && !registry.volumes[&id].is_exposed() {
            parts.liveness.require(new);
            parts.upkeep.handle_end_of_exposure(id);
        }
        if was_repair_due && registry.due_repair(id).is_none() {
            parts.upkeep.handle_repair(id, parts.liveness.now());
        }
        let was_for_readers = |it: &(u32, LogId)| it.1 == old.log.id;
        if old.log.id != new.log.id && !self.readers_closes.get(&id).is_some_and(was_for_readers)
            || new.is_deleted
        {
            self.readers_closes.remove(&id);
        }
        if !new.is_shared() {
            self.shared_at.remove(&id);
        } else if old.log.id != new.log.id && new.log.quota_bytes > 0 {
            self.shared_at.insert(id, parts.liveness.now());
        }
        if old.shares.iter().any(|it| new.share(it.group).is_none()) {
            (self.introductions).begin_again(registry, parts.commands, id, parts.liveness.now());
        }
        if new.is_deleted {
            parts.liveness.note_deletion(id);
        }
        parts.upkeep.handle_record(&old, new, parts.liveness.now());
    }

    /// The log of the record of this revision has been asked what it knows.
    pub(crate) fn handle_relearned(
        &mut self,
        parts: &mut Parts,
        id: VolumeId,
        revision: u64,
        found: Relearned,
    ) -> Result<(), Stale> {
        let Some(work) = self
            .work
            .get_mut(&id)
            .filter(|it| matches!(it.stage, Stage::Relearning { .. }))
        else {
            return Ok(());
        };
        work.stage = Stage::Free;
        self.due.insert(id);
        if parts.registry.volume(id).revision != revision {
            return Ok(());
        }

        let is_doubted = parts.registry.volumes[&id].needs_relearning;
        let lacks_group = |found: &Volume| !parts.registry.has_groups_of(found);
        let found = match found {
            // The admin may have been told that this change failed, and a guest may have written since.
            Relearned::Proposal(it) if it.term < parts.registry.meta.checked_term => {
                Relearned::Nothing
            }
            found => found,
        };
        match found {
            Relearned::Nothing if is_doubted || parts.registry.may_have_legacy_successor(id) => {
                work.stage = parts.propose_notice(id, Cause::Recovered)
            }
            Relearned::Nothing => parts.registry.note_checked(id),
            Relearned::Record(record) if is_doubted && lacks_group(&record) => {
                work.stage = Stage::AwaitingGroup
            }
            Relearned::Proposal(found) if is_doubted && lacks_group(&found.volume) => {
                work.stage = Stage::AwaitingGroup
            }
            Relearned::Record(record) if is_doubted => parts.registry.adopt_volume(record),
            Relearned::Proposal(found) if is_doubted && mutant!(trusts_proposal) => {
                parts.registry.adopt_proposal(found.volume)
            }
            Relearned::Proposal(found) if is_doubted => {
                work.stage = parts.propose(found.volume, Cause::Relearned, None)
            }
            Relearned::Proposal(found) if parts.could_have_proposed(&found.volume) => {
                work.stage = parts.propose(found.volume, Cause::Other, None)
            }
            _ => return Err(Stale),
        }
        Ok(())
    }

    /// A recovery has found a group.
    pub(crate) fn handle_relearned_group(&mut self) {
        for (&id, work) in &mut self.work {
            if matches!(work.stage, Stage::AwaitingGroup) {
                work.stage = Stage::Free;
                self.due.insert(id);
            }
        }
    }

    /// A recovery has replaced the volume's record, whose log may never answer.
    pub(crate) fn start_again(&mut self, id: VolumeId) {
        if let Some(work) = self.work.get_mut(&id) {
            work.stage = Stage::Free;
            work.noticed.clear();
        }
        self.due.insert(id);
    }
}

impl Parts<'_> {
    fn placer(&self) -> LogPlacer<'_> {
        LogPlacer {
            registry: self.registry,
            liveness: self.liveness,
            quotas: self.quotas,
        }
    }

    fn relearn(&mut self, id: VolumeId) -> Stage {
        let registry = &*self.registry;
        let lost = self.lost_members(id);
        let (credentials, term) = (registry.credentials(id), registry.meta.term);
        let legacy = registry.may_have_legacy_successor(id);
        let relearn = StewardCommand::Relearn(credentials, term, registry.process, lost, legacy);
        self.commands.push(relearn);
        Stage::Relearning { lost }
    }

    fn propose(&mut self, next: Volume, cause: Cause, sender: Option<Sender>) -> Stage {
        self.quotas.promises.handle_proposal(self.registry, &next);
        Stage::Proposing {
            closing_quorum: self.send_proposal(&next),
            next: next.into(),
            cause,
            sender,
        }
    }

    /// The wish may be taken back meanwhile. A restart must still know the proposal for its own, and use its
    /// revision up.
    fn propose_noted(&mut self, next: Volume, cause: Cause) -> Stage {
        self.registry.note_proposal(next.id);
        self.propose(next, cause, None)
    }

    fn propose_notice(&mut self, id: VolumeId, cause: Cause) -> Stage {
        self.propose_noted(next::copy(self.registry.volume(id)), cause)
    }

    /// Returns the most members that must store it.
    fn send_proposal(&mut self, next: &Volume) -> usize {
        let proposal = self.registry.sign_proposal(next.clone()).into();
        let (credentials, quorum) = (
            self.registry.credentials(next.id),
            self.closing_quorum(next),
        );
        (self.commands).push(StewardCommand::Propose(credentials, proposal, quorum));
        quorum
    }

    fn closing_quorum(&self, next: &Volume) -> usize {
        let volume = self.registry.volume(next.id);
        let quorum = self.lost_members(next.id).quorum(volume.code.log());
        match next::ends_close(volume, next) {
            true => quorum,
            false => quorum.min(self.placer().proposal_quorum(volume)),
        }
    }

    fn lost_members(&self, id: VolumeId) -> LostMembers {
        let due = self.loss_of_members(id);
        let volume = due.as_ref().unwrap_or(self.registry.volume(id));
        volume.log.lost_members
    }

    /// Whether a crash explains the proposal. An admin's change is stored before it is proposed.
    fn could_have_proposed(&self, next: &Volume) -> bool {
        let (registry, entry) = (&*self.registry, &self.registry.volumes[&next.id]);
        let has_new_generation = next.generation != entry.record.generation;
        let is_fence = has_new_generation
            && next.user.is_none()
            && !next.is_shared()
            && next.grants.epoch == entry.record.grants.epoch
            && next.view.commit == entry.record.view.commit;
        let is_stranger = |user: User| {
            let mut writers = registry.writers(next.id);
            has_new_generation
                && user.key != registry.meta.manager
                && writers.all(|node| registry.nodes[node].key != user.key)
        };
        let has_ended = |id: &AttachmentId| !registry.attachments.contains_key(id);
        let may_turn_epoch =
            entry.is_deleted || entry.has_unknown_grants || !entry.ended_attachments.is_empty();
        let groups = entry.placed_groups();
        let has_cause = entry.is_ahead_of_record()
            || !entry.deleted_snapshots.is_empty()
            || !entry.proposed_space.is_empty();
        (has_cause || *next != next::copy(&entry.record))
            && next.size_bytes <= entry.size_bytes
            && (next.shares.iter().all(|it| groups.contains(&it.group))
                || regrouping::explains(registry, next))
            && (next.name == entry.record.name || next.name == entry.name || next.is_remnant())
            && entry.explains_trash(next)
            && next.grants.fenced.iter().all(has_ended)
            && entry.explains_snapshots(next)
            && (next.grants.epoch == entry.record.grants.epoch || may_turn_epoch)
            && (entry.is_deleted || !next.is_deleted && !next.is_remnant())
            && (next.pins.iter()).all(|it| {
                it.restored_at <= entry.record.view.commit || entry.wanted_rollback == Some(it.id)
            })
            && (entry.is_deleted
                || entry.needs_fence
                || !is_fence && !next.user.is_some_and(is_stranger))
    }

    fn admins_change(&self, id: VolumeId) -> Option<(Volume, Cause)> {
        let entry = &self.registry.volumes[&id];
        if !entry.is_ahead_of_record() {
            return None;
        }
        let (mut next, cause) = match (entry.needs_deletion(), entry.needs_fence) {
            (_, true) => (next::fence(&entry.record), Cause::Fence),
            _ if let Some(next) = self.reset(id) => (next, Cause::Fence),
            (true, false) => (next::delete(&entry.record), Cause::Fence),
            (false, false) if entry.needs_new_epoch() && entry.record.log.sharing.is_some() => {
                (next::fence(&entry.record), Cause::Fence)
            }
            (false, false) => (next::copy(&entry.record), Cause::Other),
        };
        // The trash keeps the volume, but no grant of it, known or not.
        let enters_trash = entry.trashed_at_seconds.is_some() && entry.record.is_live();
        if !entry.awaits_purge() {
            next.trashed_at_seconds = entry.trashed_at_seconds;
        }
        if entry.needs_new_epoch() || enters_trash {
            next.grants = Grants {
                epoch: next.revision,
                fenced: Vec::new(),
            };
        }

        // One record voids them all. A writer's end has called for its fence already.
        let revision = entry.record.revision;
        let max_fenced = match next.is_shared() && !self.placer().can_be_closed(&entry.record) {
            true => Grants::MAX_FENCED_IN_OUTAGE,
            false => Grants::MAX_FENCED,
        };
        for &ended in &entry.ended_attachments {
            let before = Volume {
                revision,
                ..next.clone()
            };
            next = next::revoke_among(&before, ended, false, max_fenced).unwrap_or(next);
        }
        (next.size_bytes, next.limits) = (entry.size_bytes, entry.limits);
        if !next.is_remnant() {
            next.name = entry.claimed_name().into();
        }
        if let Some(is_wanted) = entry.wanted_flattening {
            next::set_flattening(&mut next, is_wanted);
        }
        Some((next, cause))
    }

    /// The next record on the way to a rollback, or to a deletion that leaves pins for clones.
    fn reset(&self, id: VolumeId) -> Option<Volume> {
        let (entry, volume) = (&self.registry.volumes[&id], self.registry.volume(id));
        let is_due = match entry.awaits_purge() {
            true => (volume.pins.iter()).any(|it| self.registry.may_have_heirs(id, it)),
            false => entry.wanted_rollback.is_some(),
        };
        if !is_due || !next::may_be_reset(volume) {
            return is_due.then(|| next::fence(volume));
        }

        let plan = self.placer().idle_plan(volume);
        let Some(pin) = entry.wanted_rollback.filter(|_| !entry.awaits_purge()) else {
            return Some(next::leave_remnant(volume, plan));
        };
        Some(next::roll_back(volume, pin, plan).expect("no pin goes before a rollback"))
    }

    fn change_of_pins(&mut self, id: VolumeId, noticed: &[PinId]) -> Option<Volume> {
        let mut next = self.registry.change_of_pins(id, noticed)?;
        self.quotas.charge_pins(self.registry, &mut next);
        Some(next)
    }

    /// With more groups, a commit may take more parts for the index.
    fn spreading(&mut self, id: VolumeId) -> Option<Volume> {
        let mut next = spreading::next_record(self.registry, self.liveness, self.heartbeats, id)?;
        if quotas::quota_parts(&next) > 0 {
            self.quotas.restore_reserves(self.registry, &mut next);
            self.quotas.make_way_for_new_shares(self.registry, &next);
        }
        Some(next)
    }

    fn loss_of_members(&self, id: VolumeId) -> Option<Volume> {
        self.placer().without_lost_members(self.registry.volume(id))
    }

    fn is_idle_change_due(&self, id: VolumeId) -> bool {
        let entry = &self.registry.volumes[&id];
        let is_due = entry.is_retiring() || self.registry.has_old_epoch(&entry.record);
        is_due && entry.record.is_idle() && !entry.record.is_deleted && self.registry.is_current()
    }

    /// An idle volume has no holder to commit. But it has no entry and no uncommitted segment either, so
    /// any record can give it a new log, or name its groups' epochs.
    fn idle_change(&mut self, id: VolumeId) -> Option<Volume> {
        if !self.is_idle_change_due(id) {
            return None;
        }

        let volume = self.registry.volume(id);
        let mut next = next::copy(volume);
        next.log = self.placer().idle_plan(volume).into_log(next.revision);
        for share in &mut next.shares {
            share.epoch = self.registry.group(share.group).epoch;
        }
        self.quotas.lower(self.registry, &mut next, 0);
        Some(next)
    }

    fn judge(&mut self, id: VolumeId, ticket: &Ticket) -> Outcome {
        let volume = self.registry.volumes[&id].record.clone();
        let has_right =
            (ticket.attachment).is_none_or(|it| self.registry.is_attached(it, id, &ticket.key));
        if !has_right || volume.is_deleted {
            return Outcome::Nothing;
        }
        let mode = self.registry.mode(id);
        // A sharer's close would discard the stamps, from which the others learn what has become of their entries.
        let may_open = (ticket.attachment)
            .is_none_or(|it| self.registry.attachments[&it].access == Access::Exclusive);
        let is_held = || volume.user.is_some() && self.registry.holder(id).is_some();
        let is_sharer = volume.is_shared()
            && (ticket.attachment)
                .is_some_and(|it| self.registry.attachments[&it].access.may_write());
        match ticket.petition {
            Petition::Share | Petition::Open { .. }
                if ticket.attachment.is_some() && self.registry.is_held_still(id) =>
            {
                Outcome::Wait
            }
            Petition::Share if !is_held() && !self.placer().can_be_closed(&volume) => {
                next::share_with_readers(&volume, || self.placer().idle_plan(&volume)).into()
            }
            Petition::Share if mode != Mode::Sole => {
                next::share(&volume, mode, || self.placer().idle_plan(&volume)).into()
            }
            Petition::Claim { incarnation, after }
            | Petition::ClaimAndOpen { incarnation, after }
                if let Some(own) = ticket.attachment =>
            {
                let is_new = self.registry.note_claim(own, incarnation, after);
                let opens = matches!(ticket.petition, Petition::ClaimAndOpen { .. })
                    && may_open
                    && !self.registry.is_held_still(id)
                    && (is_new || mutant!(late_claim_opens));
                let key = ticket.key;
                self.claim(&volume, opens.then_some(User { key, incarnation }))
            }
            Petition::Refresh
            | Petition::RefreshSnapshot(_)
            | Petition::Share
            | Petition::Retire(_)
            | Petition::Claim { .. }
            | Petition::ClaimAndOpen { .. }
            | Petition::Barrier => Outcome::Nothing,
            Petition::Open { .. } if !may_open => Outcome::Nothing,
            Petition::Open { incarnation, after } => self.open(
                &volume,
                User {
                    key: ticket.key,
                    incarnation,
                },
                after,
            ),
            Petition::Commit(ref commit) => self.commit(&volume, ticket, commit).into(),
            // The sharer may have a later log than a recovering manager, and would take an answer for a refusal.
            Petition::Room { .. }
                if volume.log.sharing.is_some()
                    && volume.log.is_fenced
                    && !volume.is_used_by(&ticket.key)
                    && !self.registry.is_current()
                    && !mutant!(refuses_sharers_of_later_logs) =>
            {
                Outcome::Wait
            }
            Petition::Room { .. } if !volume.is_used_by(&ticket.key) && !is_sharer => {
                Outcome::Nothing
            }
            Petition::Room {
                quota_parts,
                wished_parts,
            } => self.make_room(&volume, quota_parts, wished_parts),
        }
    }

    /// A volume's sharers all claim at once after a power cut. Their tickets keep their places, so each is answered
    /// after the one record that voids all their predecessors.
    fn note_claims<'a>(&mut self, id: VolumeId, tickets: impl Iterator<Item = &'a Ticket>) {
        for ticket in tickets {
            if let Petition::Claim { incarnation, after } = ticket.petition
                && let Some(own) = ticket.attachment
                && self.registry.is_attached(own, id, &ticket.key)
            {
                self.registry.note_claim(own, incarnation, after);
            }
        }
    }

    /// The record that voids an attachment's earlier process. A claim does not wait for its opening, since the
    /// sender can ask for that by itself.
    fn claim(&mut self, volume: &Volume, opener: Option<User>) -> Outcome {
        let voiding = self.admins_change(volume.id).map(|(next, _)| next);
        let Some(user) = opener else {
            return voiding.into();
        };
        let voided = Volume {
            revision: volume.revision,
            ..voiding.as_ref().unwrap_or(volume).clone()
        };
        match self.open(&voided, user, volume.generation) {
            Outcome::Nothing | Outcome::Wait => voiding.into(),
            opening => opening,
        }
    }

    fn open(&mut self, volume: &Volume, user: User, after: Generation) -> Outcome {
        let steward = self.registry.meta.manager;
        if volume.generation != after && !mutant!(late_open)
            || user.key == steward && !self.upkeep.is_settling(volume.id, after)
        {
            return Outcome::Nothing;
        }
        if user.key != steward
            && self
                .upkeep
                .is_reserved_for_steward(volume, self.liveness.now())
        {
            return Outcome::Wait;
        }

        if self.liveness.may_lack_named_epoch(self.registry, volume)
            && !mutant!(opens_with_old_group)
        {
            return Outcome::Wait;
        }

        let plan = (!next::needs_close(volume)).then(|| match user.key == steward {
            true => Some(self.placer().idle_plan(volume)),
            false => self.placer().plan(volume),
        });
        if let Some(None) = plan {
            return Outcome::Wait;
        }
        let plan = || {
            plan.flatten()
                .expect("only a volume that needs no close gets a log as it is opened")
        };
        let mut next = next::open(volume, user, after, &steward, plan);
        // A holder's successor on the same host inherits its room, and a look at the servers' books is dear.
        let may_lack_room = user.key != steward && !volume.is_used_by(&user.key);
        if let Some(next) = next
            .as_mut()
            .filter(|_| may_lack_room && self.registry.is_current())
        {
            // With no need there is nothing to wait for.
            let _ = self.quotas.grant(self.registry, self.liveness, next, 0, 0);
        }
        next.into()
    }

    fn commit(&mut self, volume: &Volume, ticket: &Ticket, commit: &Commit) -> Option<Volume> {
        let mut present = self.registry.credentials(volume.id);
        if self.registry.is_held_still(volume.id) {
            present.demands.mode = Mode::Sole;
        }
        let plan = || match commit.afterwards {
            Afterwards::Release => self.placer().idle_plan(volume),
            Afterwards::Share(_) if present.demands.mode != Mode::Shared => {
                self.placer().idle_plan(volume)
            }
            _ => self.placer().successor(volume),
        };
        let mut next = next::commit(&present, &ticket.key, commit, &ticket.votes, plan)?;
        self.registry.name_snapshots(&mut next);
        self.registry.note_commit(volume.id, commit);
        self.registry.note_repairing_commit(volume.id, commit);
        let leavers = next::leavers(&present, commit, &next);
        for (position, joiner) in self.placer().joiners(volume, &leavers).unwrap_or_default() {
            next::reseat(&mut next, position, joiner, self.registry.meta.term);
        }
        (self.quotas).handle_commit(self.registry, self.liveness, &mut next, commit);
        Some(next)
    }

    fn make_room(&mut self, volume: &Volume, needed_parts: u64, wished_parts: u64) -> Outcome {
        // A recovering manager does not know all that has been promised. A refusal would fail writes.
        if !self.registry.is_current() {
            let has_enough = needed_parts <= quotas::quota_parts(volume);
            return if has_enough {
                Outcome::Nothing
            } else {
                Outcome::Wait
            };
        }

        let mut next = next::copy(volume);
        let granted = (self.quotas).grant(
            self.registry,
            self.liveness,
            &mut next,
            needed_parts,
            wished_parts,
        );

        // Only the steward may pass the volume's limit, or borrow the closers' reserve.
        if volume.log.is_fenced
            && !volume.is_used_by(&self.registry.meta.manager)
            && next.shares == volume.shares
            && quotas::quota_parts(volume) < needed_parts.max(wished_parts)
        {
            self.upkeep.call_steward(volume.id);
        }
        match granted {
            Ok(()) => Some(next).filter(|it| it.shares != volume.shares).into(),
            Err(quotas::Reclaiming) => {
                self.upkeep.review_soon();
                Outcome::Wait
            }
        }
    }
}
