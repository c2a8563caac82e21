//! The manager's decisions for a simulator, which brings the clock and the network.
//!
//! A model of the manager would only share its author's beliefs about when a record is safe. So a
//! simulator runs this very state machine, over a database in memory, beside a
//! [`Steward`](crate::Steward).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use stonework_control::message::{Request, Response};
use stonework_control::{Attachment, AttachmentId};
use stonework_map::{
    Credentials, Group, GroupId, Incarnation, NodeKey, PinId, PublicKey, ServerId, Term, Verified,
    Volume, VolumeId, VolumeStatus,
};

use crate::manager::{Intervention, Manager};
use crate::overrides::Overrides;
use crate::registry::{LOOKUPS, State};
use crate::requests::attachments;
use crate::settings::Settings;
use crate::steward::{StewardCommand, StewardReport};

/// What a simulator may choose about its manager.
#[derive(Clone, Copy, Debug)]
pub struct SimulatedSettings {
    /// How long a server may be down before it is replaced, and how much longer one may hold up its
    /// group.
    pub grace: Duration,
    /// How long a holder may be out of touch while it is needed.
    pub holder_grace: Duration,
    /// How long a deleted volume stays in the trash.
    pub trash: Duration,
    /// No group is founded on a server that has this many shards. A few keep a run short.
    pub shards_per_server: usize,
    /// So many volumes are reviewed twice a second. With a few, a small cluster waits as a fleet does.
    pub reviews_per_tick: usize,
    /// How many groups a server may be joining at once. With none, the planner begins no move of its own.
    pub moves_per_server: usize,
}

/// The rows of a simulated manager's database, as of one moment.
#[derive(Clone, Debug, Default)]
pub struct DatabaseCopy(BTreeMap<Vec<u8>, Vec<u8>>);

impl DatabaseCopy {
    /// The same state, after a term of a release in which 2f+1 members sufficed for any proposal.
    pub fn of_earlier_release(self, manager: PublicKey) -> Self {
        self.changed(manager, |state| state.meta.term.0 += 1)
    }

    /// The same state, if release 0.3.0 had made the tokens that tokens have asked for.
    pub fn with_unlinked_tokens(self, manager: PublicKey) -> Self {
        self.changed(manager, State::unlink_tokens)
    }

    fn changed(mut self, manager: PublicKey, change: impl FnOnce(&mut State)) -> Self {
        let rows = Vec::from_iter(self.0.clone());
        let mut state = State::load(&rows, manager).expect("the rows are a manager's own");
        change(&mut state);
        for (key, value) in state.take_changes() {
            self.0.extend(value.map(|value| (key, value)));
        }
        self
    }
}

/// How a database has come to a manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// The manager cannot tell it from its own: it is that, or a snapshot of a disk or of etcd.
    Snapshot,
    /// Its directory was copied.
    Copy,
    /// `manager restore` has made it.
    Backup,
}

/// A manager without sockets, a clock or a disk. Its own key is also its admin's.
pub struct Simulated {
    manager: Manager,
    key: NodeKey,
    admins: Vec<PublicKey>,
    settings: SimulatedSettings,
    rows: DatabaseCopy,
    /// How many successors the first manager has had, which tells their processes apart.
    successors: Rc<Cell<u128>>,
    /// When the wall clock showed 1970.
    origin: Instant,
    commands: Vec<StewardCommand>,
    are_vote_checks_paused: bool,
    lookups: u64,
}

impl Simulated {
    /// Starts a new cluster.
    pub fn new(key: NodeKey, settings: SimulatedSettings, now: Instant) -> Self {
        let state = State::of_new_cluster(key.public());
        let admins = vec![key.public()];
        let manager = start(
            state,
            &key,
            Incarnation(0),
            &admins,
            settings,
            Duration::ZERO,
            now,
        );
        let mut simulated = Self {
            manager,
            key,
            admins,
            settings,
            rows: DatabaseCopy::default(),
            successors: Rc::default(),
            origin: now,
            commands: Vec::new(),
            are_vote_checks_paused: false,
            lookups: 0,
        };
        simulated.advance(now);
        simulated
    }

    /// Starts another manager with this one's key and file, on a copy of its database. It has no overrides.
    pub fn successor(&self, copy: DatabaseCopy, provenance: Provenance, now: Instant) -> Self {
        let rows = Vec::from_iter(copy.0.clone());
        let mut state =
            State::load(&rows, self.key.public()).expect("the rows are this manager's own");
        match provenance {
            Provenance::Snapshot => {}
            Provenance::Copy => state.doubt(&self.admins),
            Provenance::Backup => state.begin_recovery(),
        }
        let wall_clock = now - self.origin;
        self.successors.update(|it| it + 1);
        Self {
            manager: start(
                state,
                &self.key,
                Incarnation(self.successors.get()),
                &self.admins,
                self.settings,
                wall_clock,
                now,
            ),
            key: self.key.clone(),
            admins: self.admins.clone(),
            rows: copy,
            successors: self.successors.clone(),
            commands: Vec::new(),
            ..*self
        }
    }

    /// Takes these choices from the manager, and gives all others back.
    pub fn set_overrides(&mut self, overrides: &Overrides) {
        self.manager.set_overrides(overrides);
    }

    /// Returns whether the manager's state has allowed it.
    pub fn intervene(&mut self, intervention: Intervention, now: Instant) -> bool {
        self.manager.intervene(intervention, now)
    }

    /// Adds an admin to the manager's file, which it reads at its next start.
    pub fn list_admin(&mut self, key: PublicKey) {
        self.admins.push(key);
    }

    /// Stops or resumes the threads that check the votes of commits.
    pub fn pause_vote_checks(&mut self, are_paused: bool) {
        self.are_vote_checks_paused = are_paused;
    }

    /// Has the manager take each of its turns to have been so long.
    pub fn set_turn_time(&mut self, time: Duration) {
        self.manager.set_turn_time(time);
    }

    /// How often the manager has looked into its tables for its turns, since the last call.
    pub fn take_lookups(&mut self) -> u64 {
        std::mem::take(&mut self.lookups)
    }

    fn count(&mut self, work: impl FnOnce(&mut Manager)) {
        LOOKUPS.take();
        work(&mut self.manager);
        self.lookups += LOOKUPS.take();
    }

    /// Changes [`SimulatedSettings::trash`], from the next start on.
    pub fn set_trash_time(&mut self, time: Duration) {
        self.settings.trash = time;
    }

    /// Sets the wall clock back to 1970.
    pub fn reset_wall_clock(&mut self, now: Instant) {
        self.origin = now;
    }

    /// All that has been committed.
    pub fn copy(&self) -> DatabaseCopy {
        self.rows.clone()
    }

    /// Forgets all that is not committed, and every link. The caller starts a new steward.
    pub fn restart(&mut self, now: Instant) {
        self.start_on(self.copy(), Provenance::Snapshot, now);
    }

    /// The same on another database.
    pub fn start_on(&mut self, copy: DatabaseCopy, provenance: Provenance, now: Instant) {
        *self = self.successor(copy, provenance, now);
    }

    /// Takes a request on a link that is owed no answer.
    pub fn handle_request(&mut self, link: u64, key: PublicKey, request: Request, now: Instant) {
        self.manager.set_wall_clock(now - self.origin);
        self.count(|it| it.handle_request(link, key, request, now));
    }

    /// The link has closed.
    pub fn handle_link_down(&mut self, link: u64, key: PublicKey, now: Instant) {
        self.manager.handle_link_down(link, key, now);
    }

    /// Does what joining with a token for a change of key does. A token is random, and a simulation
    /// must not be.
    pub fn change_key(&mut self, name: &str, key: PublicKey, now: Instant) -> Response {
        self.manager.change_key(name, key, now)
    }

    /// Takes what the steward has to tell.
    pub fn handle_steward_report(&mut self, report: StewardReport, now: Instant) {
        self.manager.set_wall_clock(now - self.origin);
        self.count(|it| it.handle_steward_report(report, now));
    }

    /// Does the work that is due, commits it, and returns the responses to send.
    pub fn advance(&mut self, now: Instant) -> Vec<(u64, Response)> {
        if !self.are_vote_checks_paused {
            for check in self.manager.take_vote_checks() {
                self.manager.handle_vote_check(check.run());
            }
        }
        self.count(|it| it.advance(now));

        let outputs = self.manager.take_outputs();
        for (key, value) in outputs.changes {
            match value {
                Some(value) => self.rows.0.insert(key, value),
                None => self.rows.0.remove(&key),
            };
        }
        self.commands.extend(outputs.commands);
        outputs.responses
    }

    /// What the steward is to do, after [`Simulated::advance`].
    pub fn take_steward_commands(&mut self) -> Vec<StewardCommand> {
        std::mem::take(&mut self.commands)
    }

    /// When to call [`Simulated::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Instant {
        self.manager.poll_timeout()
    }

    /// What the manager takes to be the server's last word on its volumes, in the order of their ids.
    pub fn reported(&self, server: ServerId) -> Vec<VolumeStatus> {
        let mut statuses = Vec::from_iter(self.manager.views().liveness[server].volumes().cloned());
        statuses.sort_by_key(|it| it.volume);
        statuses
    }

    /// The newest record of each group.
    pub fn groups(&self) -> impl Iterator<Item = &Verified<Group>> {
        self.manager
            .registry()
            .groups
            .values()
            .map(|record| &record.0)
    }

    /// Whether the group's next record waits for its members' ballots.
    pub fn is_changing(&self, group: GroupId) -> bool {
        self.manager.registry().is_changing(group)
    }

    /// The newest record of each volume, deleted or not.
    pub fn records(&self) -> impl Iterator<Item = &Verified<Volume>> {
        let volumes = self.manager.registry().volumes.values();
        volumes.map(|it| &it.record.0)
    }

    /// The term in which it makes proposals.
    pub fn term(&self) -> Term {
        self.manager.registry().meta.term
    }

    /// Whether the manager waits for an admin to resume it.
    pub fn is_recovering(&self) -> bool {
        !self.manager.registry().is_current()
    }

    /// Whether an admin must confirm the volume's name.
    pub fn doubts_name(&self, volume: VolumeId) -> bool {
        self.manager.registry().doubts_name(volume)
    }

    /// Whether a server has returned, and no commit of the volume has named that.
    pub fn is_exposed(&self, volume: VolumeId) -> bool {
        self.manager.registry().volumes[&volume].is_exposed()
    }

    /// Something that the manager has begun or been asked for, and that would end if all were well.
    pub fn unfinished_work(&self) -> Option<String> {
        self.manager.unfinished_work()
    }

    /// The volume's newest credentials with its keys, unless the manager has yet to relearn them.
    pub fn credentials(&self, volume: VolumeId) -> Option<Credentials> {
        let registry = self.manager.registry();
        (!registry.volumes.get(&volume)?.needs_relearning)
            .then(|| registry.with_keys(registry.credentials(volume)))
    }

    /// The same for the node that has this attachment.
    pub fn credentials_of(&self, id: AttachmentId) -> Option<Credentials> {
        let registry = self.manager.registry();
        let volume = registry.attachments.get(&id)?.volume;
        (!registry.volumes[&volume].needs_relearning)
            .then(|| registry.with_keys(registry.credentials_of(id)))
    }

    /// Whether the manager knows of the attachment.
    pub fn has_attachment(&self, id: AttachmentId) -> bool {
        self.manager.registry().attachments.contains_key(&id)
    }

    /// The attachments of the node with this name, as it would be told of them.
    pub fn attachments_of(&self, node: &str) -> Vec<Attachment> {
        attachments::list(self.manager.registry(), node).map_or(Vec::new(), |it| it.list)
    }

    /// The pin of the snapshot with this name, whether that is taken or pending.
    pub fn snapshot_named(&self, volume: VolumeId, name: &str) -> Option<PinId> {
        self.manager.registry().snapshot_named(volume, name)
    }

    /// The newest credentials of each volume, deleted or not, with its keys.
    pub fn volumes(&self) -> impl Iterator<Item = Credentials> {
        let registry = self.manager.registry();
        (registry.volumes.keys()).map(|&id| registry.with_keys(registry.credentials(id)))
    }
}

fn start(
    state: State,
    key: &NodeKey,
    process: Incarnation,
    admins: &[PublicKey],
    given: SimulatedSettings,
    wall_clock: Duration,
    now: Instant,
) -> Manager {
    let settings = Settings {
        grace: given.grace,
        stall: given.grace,
        holder_grace: given.holder_grace,
        trash: given.trash,
        max_down: None,
        moves_per_server: given.moves_per_server,
        max_provisioned_percent: None,
        default_code: None,
        shards_per_server: given.shards_per_server,
        reviews_per_tick: given.reviews_per_tick,
    };
    Manager::new(
        state,
        key.clone(),
        process,
        admins,
        settings,
        wall_clock,
        now,
    )
}
