//! Shared mode: several attachments at once, each with a [`Handle`], and the manager's part in that.

mod liars;
mod scripts;
mod story;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stonework_ledger::next;
use stonework_map::{
    AttachmentId, Claim, Credentials, Mode, NodeKey, Petition, PublicKey, ServerId, Volume,
};
use stonework_task::Session;
use stonework_volume::{Error, Handle, Resources, Role};

pub use liars::FalseWrite;
pub(crate) use scripts::play_in;
pub use scripts::{FIRST_SHARED_SEED, SHARED_SCRIPTS};

use crate::hosts::Host;
use crate::manager::sign;
use crate::{Action, NodeId, Verdict, World, world};

/// The process of a host that shares the volume.
pub(crate) enum Sharer {
    Correct(Rc<Handle>),
    /// With the logical time at which it was attached.
    Lying(Session, u64),
}

#[derive(Clone)]
struct Attachment {
    id: AttachmentId,
    key: Arc<NodeKey>,
    role: Role,
    is_in_use: bool,
    claim: Claim,
    /// The claim before that.
    replaced: Claim,
}

/// The manager's list of the attachments that have handles or lie. No restore takes it back.
#[derive(Default)]
pub(crate) struct Attachments {
    present: BTreeMap<PublicKey, Attachment>,
    ended: Vec<Attachment>,
    /// The processes whose attachments have newer ones.
    stale: Vec<NodeId>,
    last_id: u64,
    /// Whether the volume will have only one writer.
    is_exclusive: bool,
    hides_claims: bool,
}

impl Attachments {
    pub fn has(&self, key: &PublicKey) -> bool {
        self.present.contains_key(key)
    }

    /// Whether the process is the newest of an attachment that has not ended.
    pub fn serves(&self, node: NodeId, key: &PublicKey) -> bool {
        self.has(key) && !self.stale.contains(&node)
    }

    pub fn clear(&mut self) {
        *self = Self {
            last_id: self.last_id,
            ..Self::default()
        };
    }

    pub fn are_in_charge(&self) -> bool {
        !self.present.is_empty() || !self.ended.is_empty()
    }

    pub fn note_petition(&mut self, key: &PublicKey, volume: &Volume, petition: &Petition) {
        let Some(own) = self.present.get_mut(key) else {
            return;
        };
        match *petition {
            Petition::Share => own.is_in_use = true,
            Petition::Rest => own.is_in_use = own.role != Role::Standby,
            Petition::Claim { incarnation, .. } if self.hides_claims => {
                own.claim.incarnation = incarnation
            }
            Petition::Claim { incarnation, after } => {
                if let Some(claim) = next::claim(volume, own.claim, incarnation, after) {
                    own.replaced = std::mem::replace(&mut own.claim, claim);
                }
            }
            _ => {}
        }
    }

    /// The record that voids the process which the node's last claim has replaced.
    pub fn replacement(&self, key: &PublicKey, volume: &Volume) -> Option<Volume> {
        let replaced = self.present.get(key)?.replaced;
        next::revoke(volume, replaced.id(), false).filter(|_| replaced.number > 0)
    }

    pub fn mode(&self) -> Mode {
        let in_use = || self.present.values().filter(|one| one.is_in_use);
        match (
            in_use().take(2).count(),
            in_use().any(|one| one.role == Role::Writer),
        ) {
            (0, _) | (1, true) => Mode::Sole,
            (_, true) if self.has_one_writer() => Mode::Watched,
            (_, true) => Mode::Shared,
            (_, false) => Mode::SharedReads,
        }
    }

    fn has_one_writer(&self) -> bool {
        self.is_exclusive
            || self
                .present
                .values()
                .filter(|one| one.role == Role::Writer)
                .count()
                == 1
    }

    /// The credentials by which the steward works. It keeps a log shared for as long as that has a writer.
    pub fn for_steward(&self, mut credentials: Credentials) -> Credentials {
        let has_writer = || self.present.values().any(|one| one.role == Role::Writer);
        if credentials.volume.log.sharing.is_some() && has_writer() {
            credentials.demands.mode = match self.has_one_writer() {
                true => Mode::Watched,
                false => Mode::Shared,
            };
        }
        credentials
    }

    /// Whether the node may open the volume, if it is attached at all.
    pub fn may_open(&self, key: &PublicKey, volume: &Volume) -> bool {
        self.present.get(key).is_none_or(|attachment| {
            attachment.role == Role::Writer && next::may_open(volume, self.mode())
        })
    }

    /// The credentials with the node's grant and claim.
    pub fn grant(&self, key: &PublicKey, mut credentials: Credentials) -> Credentials {
        if *key == crate::keys::manager().public() {
            return self.for_steward(credentials);
        }
        let grant = self.present.get(key).map(|attachment| {
            credentials.demands.claim = attachment.claim;
            let may_write = attachment.role == Role::Writer;
            sign(next::grant(
                &credentials.volume,
                attachment.id,
                *key,
                may_write,
            ))
        });
        Credentials {
            grant,
            ..credentials
        }
    }

    /// The next record that an ended attachment calls for.
    fn revocation(&self, volume: &Volume) -> Option<Volume> {
        self.ended.iter().find_map(
            |attachment| match volume.is_used_by(&attachment.key.public()) {
                true => Some(next::fence(volume)),
                false => next::revoke(volume, attachment.id, attachment.role == Role::Writer),
            },
        )
    }
}

impl World {
    /// Attaches the volume to one more host, and starts its handle, if a manager is up.
    pub fn join(&mut self, role: Role) -> Option<NodeId> {
        self.manager().filter(|manager| manager.is_ready())?;
        let attachment = self.add_attachment(role);
        self.start_handle(attachment)
    }

    /// Like [`World::join`], for the only writer that the volume will have.
    pub fn join_exclusively(&mut self) -> Option<NodeId> {
        self.facts.borrow_mut().sharers.is_exclusive = true;
        self.join(Role::Writer)
    }

    /// Like [`World::join`], for a host that does nothing but what [`World::write_falsely`] says.
    pub fn join_lying(&mut self, role: Role) -> Option<NodeId> {
        self.manager().filter(|manager| manager.is_ready())?;
        let attachment = self.add_attachment(role);
        let credentials = self.credentials_of(&attachment.key.public())?;
        let since = self.judge.borrow_mut().history.tick();
        (self.judge.borrow_mut().lying_hosts).insert(attachment.key.public());
        Some(self.start_sharer(&attachment, |context| {
            Sharer::Lying(Session::new(context, credentials), since)
        }))
    }

    /// Starts another handle for a host's attachment. The first one goes on running, and is told nothing.
    pub fn start_twin(&mut self, node: NodeId) -> Option<NodeId> {
        let twin = self.start_handle(self.attachment_of(node)?)?;
        self.facts.borrow_mut().sharers.stale.push(node);
        Some(twin)
    }

    /// From now on no process learns of a later one's claim, which a liar with its key need not make.
    pub fn hide_claims(&mut self) {
        self.facts.borrow_mut().sharers.hides_claims = true;
    }

    /// Kills a host's handle, and starts another for its attachment.
    pub fn restart_handle(&mut self, node: NodeId) -> Option<NodeId> {
        let attachment = self.attachment_of(node)?;
        let successor = self.start_handle(attachment)?;
        self.kill(node);
        Some(successor)
    }

    /// Ends a host's attachment. Its process goes on running, and is not told.
    pub fn detach(&mut self, node: NodeId) {
        let sharers = &mut self.facts.borrow_mut().sharers;
        let attachment = sharers.present.remove(&self.nodes[&node].key);
        sharers.ended.extend(attachment);
    }

    /// A host's handle.
    pub fn handle_of(&self, node: NodeId) -> Option<Rc<Handle>> {
        match self.sharer(node)? {
            Sharer::Correct(handle) => Some(handle.clone()),
            Sharer::Lying(..) => None,
        }
    }

    /// Puts a server's wall clock days ahead, until it restarts.
    pub fn advance_clock(&mut self, server: ServerId) -> Option<()> {
        let clock = self.now + Duration::from_secs(1 << 20);
        self.turn(self.machine(server).node?, |node| {
            node.server().member.set_wall_clock(clock)
        })
    }

    /// What the log takes of its quota at a server.
    pub fn log_bytes(&mut self, server: ServerId) -> u64 {
        let volumes = self
            .report(server)
            .into_iter()
            .flat_map(|report| report.volumes);
        volumes.map(|volume| volume.log_bytes).sum()
    }

    /// What a manager does by itself: it revokes grants, tells the handles what it wants, and sends the
    /// steward unless a correct holder is at work.
    pub(crate) fn notify_sharers(&mut self) -> Option<()> {
        let credentials = self
            .manager()
            .filter(|manager| manager.is_ready())?
            .credentials();
        let volume = &credentials.volume;
        if self.facts.borrow().sharers.revocation(volume).is_some() {
            let facts = self.facts.clone();
            let revoke =
                move |present: &Credentials| facts.borrow().sharers.revocation(&present.volume);
            self.with_manager(|manager| manager.change(revoke));
        }

        let nodes = self.attached_handles();
        for &node in &nodes {
            let (handle, own) = (
                self.handle_of(node)?,
                self.credentials_of(&self.nodes[&node].key)?,
            );
            self.turn(node, |_| handle.update(own));
        }

        let is_behind = |share: &stonework_map::Share| {
            (credentials.group(share.group)).is_some_and(|group| group.epoch > share.epoch)
        };
        let demands = &credentials.demands;
        let has_work = volume.log.is_fenced
            || !demands.pins.is_empty()
            || volume.is_overcounted()
            || volume.is_flattening()
            || volume.shares.iter().any(is_behind)
            || volume.is_shared() && demands.retire.is_some()
            || volume.user.is_some() && demands.mode != Mode::Sole;
        let is_looked_after =
            (self.judge.borrow().user()).is_some_and(|user| nodes.contains(&user));
        if has_work && !is_looked_after {
            self.with_manager(|manager| manager.settle());
        }
        Some(())
    }

    /// Has every handle that is still attached read the hot blocks, and then detaches them all.
    pub(crate) fn end_sharing(&mut self) -> Option<()> {
        if !self.facts.borrow().sharers.are_in_charge() {
            return Some(());
        }
        self.settle()?;
        let nodes = self.attached_handles();
        for &node in nodes.iter().take(4) {
            self.read_hot_blocks(node);
        }
        self.settle()?;

        for node in nodes {
            let ending = self.handle_of(node)?.ending();
            if let Some(error) = ending.filter(|&error| error != Error::Closed) {
                let evidence = format!("node {node} is attached, and has ended with {error:?}");
                self.judge.borrow_mut().convict(Verdict::Stall, evidence);
            }
        }
        self.facts.borrow_mut().sharers = Attachments::default();
        self.act(Action::Detach);
        Some(())
    }

    /// The correct hosts that run and are attached, from the oldest on.
    fn attached_handles(&self) -> Vec<NodeId> {
        let is_wanted = |node: &NodeId| {
            self.handle_of(*node).is_some()
                && self
                    .facts
                    .borrow()
                    .sharers
                    .serves(*node, &self.nodes[node].key)
        };
        self.nodes.keys().copied().filter(is_wanted).collect()
    }

    fn sharer(&self, node: NodeId) -> Option<&Sharer> {
        match &self.nodes.get(&node)?.role {
            world::Role::Host(host) => host.sharer.as_ref(),
            _ => None,
        }
    }

    fn attachment_of(&self, node: NodeId) -> Option<Attachment> {
        let sharers = &self.facts.borrow().sharers;
        sharers.present.get(&self.nodes.get(&node)?.key).cloned()
    }

    fn credentials_of(&self, key: &PublicKey) -> Option<Credentials> {
        let credentials = self
            .manager()
            .filter(|manager| manager.is_ready())?
            .credentials();
        Some(self.facts.borrow().sharers.grant(key, credentials))
    }

    fn add_attachment(&mut self, role: Role) -> Attachment {
        let sharers = &mut self.facts.borrow_mut().sharers;
        sharers.last_id += 1;
        let mut seed = [0xff; 32];
        seed[..8].copy_from_slice(&sharers.last_id.to_le_bytes());
        let attachment = Attachment {
            id: AttachmentId(sharers.last_id),
            key: NodeKey::from_seed(seed).into(),
            role,
            is_in_use: role != Role::Standby,
            claim: Claim::default(),
            replaced: Claim::default(),
        };
        sharers
            .present
            .insert(attachment.key.public(), attachment.clone());
        attachment
    }

    fn start_handle(&mut self, attachment: Attachment) -> Option<NodeId> {
        let (credentials, setup) = (self.credentials_of(&attachment.key.public())?, self.setup);
        let is_exclusive = self.facts.borrow().sharers.is_exclusive;
        Some(self.start_sharer(&attachment, |context| {
            let (resources, key) = (
                Resources::new(context, setup.memory_bytes),
                attachment.key.clone(),
            );
            let handle = Handle::start(&resources, setup.tuning, key, attachment.role, credentials);
            if is_exclusive {
                handle.set_exclusive();
            }
            Sharer::Correct(handle.into())
        }))
    }

    fn start_sharer(
        &mut self,
        attachment: &Attachment,
        start: impl FnOnce(&stonework_task::Context) -> Sharer,
    ) -> NodeId {
        let node = self.start_node(attachment.key.public(), |driver| {
            world::Role::Host(Host::sharing(start(driver.context())))
        });
        self.note(|| format!("node {node} is {:?} {}", attachment.role, attachment.id));

        let judge = &mut *self.judge.borrow_mut();
        judge.history.enter_era(node, judge.history.era());
        judge.sharers.insert(node, attachment.id);
        node
    }
}
