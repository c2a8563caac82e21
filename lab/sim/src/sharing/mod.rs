//! Shared mode: several attachments at once, each with a [`Handle`].

mod liars;
mod order;
mod scripts;
mod story;

use std::rc::Rc;
use std::time::Duration;

use stonework_control::AttachmentId;
use stonework_control::message::AdminRequest;
use stonework_map::{Access, ServerId};
use stonework_task::Session;
use stonework_volume::{Error, Handle, Resources, Role};

pub use liars::FalseWrite;
pub use order::play_one_block;
pub(crate) use scripts::play_in;
pub use scripts::{FIRST_SHARED_SEED, SHARED_SCRIPTS};

use crate::attachments::{Attachment, Kind};
use crate::hosts::Host;
use crate::{Action, NodeId, Verdict, World, world};

/// The process of a host that shares the volume.
pub(crate) enum Sharer {
    Correct(Rc<Handle>),
    /// With the logical time at which it was attached.
    Lying(Session, u64),
}

impl World {
    /// Attaches the volume to one more host, and starts its handle, if a manager is up. Writers that cannot stay
    /// beside it are detached.
    pub fn join(&mut self, role: Role) -> Option<NodeId> {
        let id = self.add_attachment(kind_of(role))?;
        self.start_handle(id)
    }

    /// Has a standby take the volume over, as its guest's first write does. The holder is detached.
    pub fn promote(&mut self, node: NodeId) -> Option<()> {
        let (handle, attachment) = (self.handle_of(node)?, self.attachment_of(node)?);
        let standby = Some(attachment.listed).filter(|it| it.is_standby)?;
        self.resume()?;
        self.admin(AdminRequest::Attach {
            volume: self.volume_name(),
            node: standby.proof.node.clone(),
            access: Access::Exclusive,
            force: true,
        })?;
        let listed = self.manager()?.attachments_of(&standby.proof.node).pop()?;
        self.attachments.borrow_mut().note_listed(listed);
        let credentials = self.credentials_of(standby.id)?;
        self.turn(node, |_| {
            handle.update(credentials);
            handle.take_over();
        })
    }

    /// Like [`World::join`], for a host that does nothing but what [`World::write_falsely`] says.
    pub fn join_lying(&mut self, role: Role) -> Option<NodeId> {
        let id = self.add_attachment(kind_of(role))?;
        let credentials = self.credentials_of(id)?;
        let since = self.judge.borrow_mut().history.tick();
        (self.judge.borrow_mut().lying_hosts).insert(self.attachment(id).key.public());
        Some(self.start_sharer(id, |context| {
            Sharer::Lying(Session::new(context, credentials), since)
        }))
    }

    /// Starts another handle for a host's attachment. The first one goes on running, and is told nothing.
    pub fn start_twin(&mut self, node: NodeId) -> Option<NodeId> {
        let twin = self.start_handle(self.attachment_of(node)?.listed.id)?;
        self.attachments.borrow_mut().stale.insert(node);
        Some(twin)
    }

    /// Kills a host's handle, and starts another for its attachment.
    pub fn restart_handle(&mut self, node: NodeId) -> Option<NodeId> {
        let successor = self.start_handle(self.attachment_of(node)?.listed.id)?;
        self.kill(node);
        Some(successor)
    }

    /// Ends a host's attachment, if a manager is up. Its process goes on running, and is not told.
    pub fn detach(&mut self, node: NodeId) {
        if let Some(attachment) = self.attachment_of(node) {
            self.detach_from(Some(attachment.listed.proof.node));
        }
    }

    /// A host's handle.
    pub fn handle_of(&self, node: NodeId) -> Option<Rc<Handle>> {
        match self.sharer(node)? {
            Sharer::Correct(handle) => Some(handle.clone()),
            Sharer::Lying(..) => None,
        }
    }

    /// Puts a server's wall clock to the year 2038, until it restarts.
    pub fn advance_clock(&mut self, server: ServerId) -> Option<()> {
        let clock = self.now + Duration::from_secs(1 << 31);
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

    /// Has every handle that is still attached read the hot blocks, and then detaches them all.
    pub(crate) fn end_sharing(&mut self) -> Option<()> {
        if !self.attachments.borrow().are_shared {
            return Some(());
        }
        self.settle()?;
        let nodes = self.attached_handles();
        for &node in nodes.iter().take(4) {
            self.read_hot_blocks(node);
        }
        self.settle()?;

        for node in nodes {
            let is_unbroken = self
                .attachment_of(node)
                .is_some_and(|it| !it.has_been_missing);
            let ending = self.handle_of(node)?.ending().filter(|_| is_unbroken);
            if let Some(error) = ending.filter(|&error| error != Error::Closed) {
                let evidence = format!("node {node} is attached, and has ended with {error:?}");
                self.judge.borrow_mut().convict(Verdict::Stall, evidence);
            }
        }
        self.attachments.borrow_mut().are_shared = false;
        self.act(Action::Detach);
        Some(())
    }

    /// The correct hosts that run and are attached, from the oldest on.
    fn attached_handles(&self) -> Vec<NodeId> {
        let is_wanted = |node: &NodeId| {
            let serves = |id| self.attachments.borrow().serves(*node, id);
            self.handle_of(*node).is_some() && self.nodes[node].attachment.is_some_and(serves)
        };
        self.nodes.keys().copied().filter(is_wanted).collect()
    }

    fn sharer(&self, node: NodeId) -> Option<&Sharer> {
        self.host(node)?.sharer.as_ref()
    }

    /// The host's attachment, unless that has ended.
    fn attachment_of(&self, node: NodeId) -> Option<Attachment> {
        Some(self.attachment(self.nodes.get(&node)?.attachment?)).filter(|it| it.is_present)
    }

    fn add_attachment(&mut self, kind: Kind) -> Option<AttachmentId> {
        let id = self.attach_as(self.volume_name(), kind)?;
        self.attachments.borrow_mut().are_shared = true;
        Some(id)
    }

    fn start_handle(&mut self, id: AttachmentId) -> Option<NodeId> {
        self.resume()?;
        let (credentials, setup) = (self.credentials_of(id)?, self.setup);
        let Attachment { listed, key, .. } = self.attachment(id);
        let role = match listed.access {
            _ if listed.is_standby => Role::Standby,
            Access::ReadOnly => Role::Reader,
            Access::Exclusive => Role::Holder,
            Access::Shared => Role::Sharer,
        };
        Some(self.start_sharer(id, |context| {
            let resources = Resources::new(context, setup.memory_bytes);
            let handle = Handle::start(&resources, setup.tuning, key, role, credentials);
            Sharer::Correct(handle.into())
        }))
    }

    fn start_sharer(
        &mut self,
        id: AttachmentId,
        start: impl FnOnce(&stonework_task::Context) -> Sharer,
    ) -> NodeId {
        let Attachment { listed, key, .. } = self.attachment(id);
        let node = self.start_node(key.public(), Some(id), |driver| {
            world::Role::Host(Host::sharing(start(driver.context())))
        });
        self.note(|| format!("node {node} is {:?} {id}", listed.access));

        let judge = &mut *self.judge.borrow_mut();
        judge.history.enter_era(node, judge.history.era());
        judge.sharers.insert(node, id);
        node
    }
}

fn kind_of(role: Role) -> Kind {
    match role {
        Role::Holder => Kind::Plain(Access::Exclusive),
        Role::Sharer => Kind::Plain(Access::Shared),
        Role::Standby => Kind::Standby,
        Role::Reader | Role::Snapshot(_) => Kind::Plain(Access::ReadOnly),
    }
}
