//! Tells the other parts what has changed in the registry.

use stonework_map::ServerId;

use super::Manager;
use crate::quotas::Quotas;
use crate::registry::Event;
use crate::steward::StewardCommand;

impl Manager {
    /// Call it before any part relies on a change.
    pub(super) fn dispatch_events(&mut self) {
        for event in self.registry.take_events() {
            self.handle_event(event);
        }
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        match event {
            Event::RecordChanged(server, record) => {
                self.heartbeats.queue_record(server, record);
                self.wake_server(server);
            }
            Event::CommandsChanged => {
                for server in self.liveness.servers().collect::<Vec<_>>() {
                    self.heartbeats.note_new_commands(server);
                    self.wake_server(server);
                }
            }
            Event::BallotsChanged(server) => {
                self.heartbeats.note_new_commands(server);
                self.wake_server(server);
            }
            Event::RecordWanted(volume) => {
                self.records.wake(volume);
                self.upkeep.attend_to([volume]);
            }
            Event::AttachmentsChanged { node } => self.wake_node(&node),
            Event::Detached { node, attachment } => {
                self.watchers.forget_attachment(&node, attachment);
                self.wake_node(&node);
            }
            Event::ServerRegistered(server) => {
                self.liveness.add_server(server);
                self.heartbeats.remove_server(server);
            }
            Event::ServerKeyChanged(server) => self.liveness.mark_down(server),
            Event::ServerRelocated(server) => {
                let endpoint = self.registry.endpoint(server);
                self.commands.extend(endpoint.map(StewardCommand::Locate));
            }
            Event::ServerRemoved(server, key) => {
                self.liveness.remove_server(server);
                self.listings.forget(server);
                self.heartbeats.remove_server(server);
                self.suspects.forget_accuser(&key);
                self.suspects.forget_suspect(&key);
            }
            Event::NodeKeyChanged { node } => {
                self.wake_node(&node);
                self.watchers.forget_watches(&node);
            }
            Event::NodeRenamed { old, new } => {
                self.wake_node(&old);
                self.watchers.rename_node(&old, new);
            }
            Event::NodeRemoved { node, key } => {
                self.wake_node(&node);
                self.watchers.remove_node(&node);
                self.liveness.forget_complaints(&key);
                self.suspects.forget_accuser(&key);
            }
            Event::KeyRetired(key) => self.suspects.forget_accuser(&key),
            Event::RevocationRelearned => self.heartbeats.resend_revocations(),
            Event::FoundStale => self.quotas = Quotas::new(&self.registry),
        }
    }

    /// Has the server's report, if one is held, responded to as soon as the server's pace allows.
    fn wake_server(&mut self, server: ServerId) {
        if let Some(link) = self.liveness.get(server).and_then(|server| server.link()) {
            self.polls
                .expedite(link, self.heartbeats.earliest_response(server));
        }
    }

    /// Has the node's watches responded to in this turn.
    pub(super) fn wake_node(&mut self, node: &str) {
        self.listed.remove(node);
        for link in self.watchers.links(node) {
            self.polls.expedite(link, self.liveness.now());
        }
    }
}
