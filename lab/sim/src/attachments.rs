//! The attachments that the run has made, as their hosts know them. No restore takes these back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{self as control, AttachmentId};
use stonework_map::{Access, Credentials, Declined, NodeKey};

use crate::{NodeId, World, keys};

#[derive(Clone)]
pub(crate) struct Attachment {
    /// With the proof by which its host claims it from a restored manager.
    pub listed: control::Attachment,
    pub key: Arc<NodeKey>,
    /// Whether the last manager that was not recovering had it.
    pub is_present: bool,
    /// Whether any such manager has lacked it, and may have told its host that it has ended.
    pub has_been_missing: bool,
    /// Whether a manager has refused its host's claim.
    pub is_refused: bool,
}

/// What a volume is attached as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Plain(Access),
    Standby,
}

#[derive(Default)]
pub(crate) struct Attachments {
    all: BTreeMap<AttachmentId, Attachment>,
    hosts: usize,
    /// The one in which new holders start.
    pub of_holders: Option<AttachmentId>,
    /// Whether the volume has had handles since its last holders.
    pub are_shared: bool,
    /// The processes whose attachments have newer ones, and that are told nothing.
    pub stale: BTreeSet<NodeId>,
}

impl Attachments {
    pub fn get(&self, id: AttachmentId) -> &Attachment {
        &self.all[&id]
    }

    /// Whether the process is the newest of an attachment that has not ended.
    pub fn serves(&self, node: NodeId, id: AttachmentId) -> bool {
        self.get(id).is_present && !self.stale.contains(&node)
    }

    /// Whether the process may have been told that it is detached or replaced.
    pub fn may_have_ended(&self, node: NodeId, id: AttachmentId) -> bool {
        self.get(id).has_been_missing || self.stale.contains(&node)
    }

    pub fn note_present(&mut self, is_present: impl Fn(AttachmentId) -> bool) {
        for (&id, attachment) in &mut self.all {
            attachment.is_present = is_present(id);
            attachment.has_been_missing |= !attachment.is_present;
        }
    }

    pub fn note_listed(&mut self, listed: control::Attachment) {
        (self.all.entry(listed.id)).and_modify(|it| it.listed = listed);
    }
}

impl World {
    /// Attaches `VOL` or `VOL@SNAP` to a new host, by force if others are in the way.
    pub(crate) fn attach_as(&mut self, volume: String, kind: Kind) -> Option<AttachmentId> {
        self.resume()?;
        self.attachments.borrow_mut().hosts += 1;
        let number = self.attachments.borrow().hosts;
        let (node, key) = (format!("h{number}"), Arc::new(keys::host(number)));
        self.admin(AdminRequest::AddNode {
            name: node.clone(),
            key: key.public(),
            role: control::Role::Gateway,
        })?;

        let request = |force| {
            let (volume, node) = (volume.clone(), node.clone());
            match kind {
                Kind::Plain(access) => AdminRequest::Attach {
                    volume,
                    node,
                    access,
                    force,
                },
                Kind::Standby => AdminRequest::AttachStandby {
                    volume,
                    node,
                    force,
                },
            }
        };
        let may_force = kind != Kind::Standby;
        (self.admin(request(false))).or_else(|| may_force.then(|| self.admin(request(true)))?)?;

        let listed = self.manager()?.attachments_of(&node).pop()?;
        let (id, is_present, is_refused) = (listed.id, true, false);
        let attachment = Attachment {
            listed,
            key,
            is_present,
            has_been_missing: false,
            is_refused,
        };
        self.attachments.borrow_mut().all.insert(id, attachment);
        Some(id)
    }

    pub(crate) fn attachment(&self, id: AttachmentId) -> Attachment {
        self.attachments.borrow().get(id).clone()
    }

    /// What the leader would tell the attachment's host now.
    pub(crate) fn credentials_of(&self, id: AttachmentId) -> Option<Credentials> {
        self.manager()?.credentials_of(id)
    }

    /// A real host ends an attachment as soon as its claim is refused. These go on until they would wait for the
    /// manager, so that only the servers can stop them before that.
    pub(crate) fn meaning_of(&self, declined: Declined, host: NodeId) -> Declined {
        let id = self.nodes.get(&host).and_then(|node| node.attachment);
        match declined {
            Declined::Deferred if id.is_some_and(|id| self.attachment(id).is_refused) => {
                Declined::Detached
            }
            other => other,
        }
    }

    /// Has the host claim its attachment, unless that has been refused before.
    pub(crate) fn claim(&mut self, id: AttachmentId) -> Option<()> {
        let Attachment { listed, key, .. } =
            Some(self.attachment(id)).filter(|it| !it.is_refused)?;
        let (link, claim) = (self.managers.new_link(), NodeRequest::Claim(vec![listed]));
        let response =
            self.with_manager(|it| it.ask(link, key.public(), Request::Node(claim)))??;
        let is_refused = matches!(response, Ok(Reply::Kept(kept)) if kept.is_empty());
        self.attachments.borrow_mut().all.get_mut(&id)?.is_refused = is_refused;
        Some(())
    }
}
