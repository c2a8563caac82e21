//! The entries of gateways, library clients and admins.

use std::collections::{BTreeMap, BTreeSet};

use stonework_control::{AttachmentId, Refusal, Role};
use stonework_map::{Grants, GroupId, PublicKey, VolumeId};

use super::{AttachmentEntry, Event, NodeEntry, Principal, Registry};
use crate::audit::audit;
use crate::names;

/// Each of these groups once, the most frequent first.
pub(crate) fn most_used(groups: impl Iterator<Item = GroupId>) -> Vec<GroupId> {
    let mut counts = BTreeMap::<GroupId, usize>::new();
    groups.for_each(|it| *counts.entry(it).or_default() += 1);
    let mut groups = Vec::from_iter(counts.keys().copied());
    groups.sort_by_key(|it| std::cmp::Reverse(counts[it]));
    groups
}

impl Registry {
    /// The node's attachments, or a refusal if there is no such node.
    pub(crate) fn attachments_of(&self, node: &str) -> Result<&BTreeSet<AttachmentId>, Refusal> {
        self.node_attachments
            .get(node)
            .ok_or_else(|| names::not_found("node", node))
    }

    /// The groups of the volumes that are attached to a node, those with most of the volumes first.
    pub(crate) fn groups_used_by(&self, node: &str) -> Result<Vec<GroupId>, Refusal> {
        self.attachments_of(node)?;
        let volumes = self.attached_volumes(node).map(|id| self.state.volume(id));
        let shares = volumes.flat_map(|volume| &volume.shares);
        Ok(most_used(shares.map(|it| it.group)))
    }

    /// The volume of each of the node's attachments.
    pub(crate) fn attached_volumes(&self, node: &str) -> impl Iterator<Item = VolumeId> {
        let attachments = self.node_attachments.get(node).into_iter().flatten();
        attachments.map(|id| self.state.attachments[id].volume)
    }

    pub(crate) fn add_node(&mut self, name: String, key: PublicKey, role: Role) {
        self.principals.insert(key, Principal::of_node(&name, role));
        self.node_attachments.entry(name.clone()).or_default();
        self.node_names.insert(key, name.clone());
        self.state.nodes.insert(name, NodeEntry { key, role });
    }

    /// Ends the node's attachments too.
    pub(crate) fn remove_node(&mut self, name: &str) {
        for id in self.node_attachments[name].clone() {
            self.detach(id);
        }
        self.node_attachments.remove(name);
        self.remove_token(name);

        let node = self
            .state
            .nodes
            .remove(&name.to_owned())
            .expect("the index has only registered nodes");
        if node.role == Role::Ephemeral {
            self.delete_abandoned_snapshots();
        }
        self.principals.remove(&node.key);
        self.node_names.remove(&node.key);
        self.events.push(Event::NodeRemoved {
            node: name.into(),
            key: node.key,
        });
        audit!(INFO, node = name, "removed a node");
    }

    /// If a node with a retired key has the new name, this one takes its place and its attachments.
    pub(crate) fn rename_node(&mut self, old: &str, new: String) {
        let node = self
            .state
            .nodes
            .remove(&old.to_owned())
            .expect("only registered nodes are renamed");
        let attachments = self.node_attachments.remove(old).unwrap_or_default();
        for id in &attachments {
            self.state.attachments.edit(id).node = new.clone();
        }

        (self.node_attachments.entry(new.clone()).or_default()).extend(attachments);
        // The key may have been revoked, and then it has no entry.
        if let Some(Principal::Node(name)) = self.principals.get_mut(&node.key) {
            name.clone_from(&new);
        }
        self.node_names.insert(node.key, new.clone());
        self.state.nodes.insert(new.clone(), node);
        self.events.push(Event::NodeRenamed {
            old: old.into(),
            new,
        });
    }

    /// The node keeps its attachments, and must open them again.
    pub(crate) fn change_node_key(&mut self, name: &str, key: PublicKey) {
        let NodeEntry { key: old, role } = self.state.nodes[name];
        self.retire_key(old, name, None);
        self.add_node(name.into(), key, role);

        for id in self.node_attachments[name].clone() {
            if let AttachmentEntry {
                volume,
                snapshot: None,
                access,
                ..
            } = self.state.attachments[&id]
            {
                self.want_fence(volume);
                // Any attached host can relay an entry that the old key has signed, while its grant is valid.
                if access.may_write() {
                    (self.want(volume).ended_attachments).push(Grants::id_of_key(&old));
                }
            }
        }
        self.events
            .push(Event::NodeKeyChanged { node: name.into() });
    }
}
