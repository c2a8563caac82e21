//! What goes wrong with the servers and the network in a storm, and what the admin does meanwhile.
//!
//! Any number of servers may crash or be cut off. A fault that counts towards f, such as a lie, a
//! death or a loss of data, strikes only if [`bound`](crate::bound) has room for it.

use stonework_control::message::AdminRequest;
use stonework_map::{Group, ServerId};

use crate::control::server_name;
use crate::manager::MAX_KEY_CHANGES;
use crate::marks::Mark;
use crate::network::{Node, Partition};
use crate::plan::Overlap;
use crate::world::{Event, World};

/// The admin stops moving servers once a run has this many records of groups.
const MAX_GROUP_RECORDS: usize = 12;

impl World {
    pub fn disturb(&mut self) {
        if self.rng.chance(self.plan.restarts) {
            self.restart_some();
        }
        if self.rng.chance(self.plan.manager_restarts) {
            self.restart_manager();
        }
        if self.rng.chance(self.plan.partitions) {
            self.repartition();
        }
        if self.rng.chance(self.plan.full_disks) {
            let (server, is_full) = (self.any_member(), self.rng.chance(0.8));
            self.server(server)
                .disk()
                .into_iter()
                .for_each(|disk| disk.full = is_full);
            self.checker.has_filled_disks = true;
        }

        if self.rng.chance(self.plan.amnesia) {
            self.lose_data();
        }
        if self.rng.chance(self.plan.conversions) {
            self.convert_a_server();
        }
        if self.rng.chance(self.plan.deaths) {
            self.kill_a_member();
        }

        if self.manager.groups.len() < MAX_GROUP_RECORDS {
            if self.rng.chance(self.plan.replacements) {
                self.move_a_member();
            }
            if self.rng.chance(self.plan.key_changes) {
                self.change_a_key();
            }
        }
        if self.rng.chance(0.03) {
            self.network.delay_seed = u64::from_le_bytes(self.rng.bytes());
        }
    }

    /// The network heals, every server that can comes back, and the manager reaches all of them.
    pub fn calm(&mut self) {
        self.note(|_| "the network heals".to_owned());
        (self.network.is_calm, self.network.partition) = (true, None);
        self.control().cut_off.clear();
        self.hasten(self.plan.unit * 20);

        for server in self.correct_servers() {
            self.server(server)
                .disk()
                .into_iter()
                .for_each(|disk| disk.full = false);
            self.stop_if_outdated(server);
            self.start_server(server);
            self.scrub(server);
        }
    }

    pub fn any_member(&mut self) -> ServerId {
        let members = self.correct_members();
        self.rng.pick(&members)
    }

    /// A correct server that is a member or a source.
    fn any_server_with_a_shard(&mut self) -> ServerId {
        let mut servers = self.correct_servers();
        servers.retain(|&server| self.manager.is_member(server) || self.manager.is_source(server));
        self.rng.pick(&servers)
    }

    fn restart_some(&mut self) {
        let is_power_cut = self.rng.chance(0.1);
        self.marks.note_if(is_power_cut, Mark::PowerCut);
        for server in if is_power_cut {
            self.correct_servers()
        } else {
            vec![self.any_server_with_a_shard()]
        } {
            self.crash_server(server);
            self.start_soon(server);
        }
    }

    pub fn start_soon(&mut self, server: ServerId) {
        let units = self.rng.pick(&[0, 0, 3, 30]);
        let (delay, link) = (
            self.rng.wait(self.plan.unit * units),
            self.server(server).link(),
        );
        self.schedule(delay, Event::Start(link));
    }

    fn repartition(&mut self) {
        let servers = self.plan.servers();
        let share = self.rng.pick(&[0.0, 0.15, 0.15, 0.4]);
        let nodes = servers
            .iter()
            .copied()
            .map(Node::Server)
            .chain((0..self.hosts.len() + 3).map(Node::Host));
        let side: Vec<_> = nodes.filter(|_| self.rng.chance(share)).collect();
        let (loses_outgoing, loses_incoming) =
            self.rng.pick(&[(true, true), (true, false), (false, true)]);

        let is_cut_off = |server: &ServerId| {
            self.rng.chance(if side.contains(&Node::Server(*server)) {
                0.7
            } else {
                share
            })
        };
        let cut_off: Vec<_> = servers.into_iter().filter(is_cut_off).collect();
        self.note(|_| {
            format!(
                "partition of {side:?}: loses outgoing {loses_outgoing}, incoming {loses_incoming}"
            )
        });
        self.note(|_| format!("the manager cannot hear {cut_off:?}"));
        self.control().cut_off = cut_off;
        self.network.partition = Some(Partition {
            side,
            loses_outgoing,
            loses_incoming,
        });
    }

    /// The victim of the next fault: as a rule any server, and now and then one that has yet to get
    /// over the last.
    fn next_victim(&mut self) -> ServerId {
        let again = self
            .any_forgetful()
            .filter(|server| self.correct_servers().contains(server));
        again
            .filter(|_| self.rng.chance(0.1))
            .unwrap_or_else(|| self.any_server_with_a_shard())
    }

    pub fn lose_data(&mut self) {
        let server = self.next_victim();
        if !(self.may_fail(server)
            || self.plan.overlap == Overlap::Excess && self.may_exceed_bound(server))
        {
            return;
        }

        let snapshots = &self.servers[server.0 as usize].snapshots;
        let snapshot = match self.rng.below(5) {
            0 => return self.rot(server),
            1 => None,
            2 => self.rng.pick_late(snapshots).cloned(),
            _ => self.rng.pick_any(snapshots).cloned(),
        };
        self.swap_disk(server, snapshot);
        self.start_soon(server);
    }

    fn rot(&mut self, server: ServerId) {
        self.note(|_| format!("the disk of server {server} rots"));
        self.marks.note(Mark::Rot);
        self.note_loss(server);

        let mut blocks = self.plan.blocks.clone();
        blocks.retain(|&block| {
            self.manager
                .group_of(block)
                .shards()
                .any(|shard| shard.endpoint.server == server)
        });
        if let Some(disk) = self.servers[server.0 as usize]
            .disk()
            .filter(|_| !blocks.is_empty())
        {
            disk.rot(&blocks, &mut self.rng);
        }
        let delay = self.rng.wait(self.plan.unit * 30);
        self.schedule(delay, Event::Scrub(server));
    }

    fn kill_a_member(&mut self) {
        let server = self.next_victim();
        if self.may_fail(server) {
            self.kill_server(server);
            self.note_new_fault();
        }
    }

    fn convert_a_server(&mut self) {
        match self.rng.pick_any(&self.liars.servers).copied() {
            Some(liar) if self.rng.chance(0.5) => {
                let has_reformed = self.reform(liar);
                self.marks.note_if(has_reformed, Mark::Reformed);
            }
            _ => _ = self.compromise_a_server(),
        }
    }

    /// Hands a server to the liars, if the bound has room. Its disk stays as it is, for when it
    /// reforms.
    pub fn compromise_a_server(&mut self) -> bool {
        let server = self.next_victim();
        self.compromise(server)
    }

    /// The same with this server.
    pub fn compromise(&mut self, server: ServerId) -> bool {
        let key_changes = self.manager.key_changes(server);
        if key_changes == MAX_KEY_CHANGES || !self.may_fail(server) {
            return false;
        }

        self.crash_server(server);
        self.note(|_| format!("server {server} begins to lie"));
        self.marks.note(Mark::LateLiar);
        self.liars.servers.push(server);
        self.note_new_fault();

        let process = self.server(server);
        process.life += 1;
        process.new_key_lives.resize(key_changes, process.life);
        self.start_heartbeats(server);
        true
    }

    /// Takes a server back from the liars, as an admin would: under a new key, since they have
    /// signed what they liked with the old one. It has an old disk or an empty one. Says whether
    /// the manager agreed.
    pub fn reform(&mut self, liar: ServerId) -> bool {
        self.reform_with(liar, 0.6)
    }

    /// The same, with this chance that it keeps its own disk.
    pub fn reform_with(&mut self, liar: ServerId, own_disk: f64) -> bool {
        let old_key = self.manager.key_of(liar).public();
        if !self.change_key(liar) {
            return false;
        }

        self.note(|_| format!("server {liar} reforms"));
        self.liars.servers.retain(|&other| other != liar);
        self.liars.reformed.push((liar, old_key));
        self.liars.first_epochs = self
            .manager
            .newest_groups()
            .map(|group| (group.id, group.epoch))
            .collect();
        self.stop_heartbeats(liar);
        self.server(liar).life += 1;

        let own = self.server(liar).disk().map(|disk| disk.snapshot());
        let disk = own.filter(|_| self.rng.chance(own_disk));
        self.swap_disk(liar, disk);
        self.start_soon(liar);
        true
    }

    /// The admin drains a server, changes its mind, or gives a server up. The manager decides what
    /// follows, and when.
    pub fn move_a_member(&mut self) {
        if self.plan.spares == 0 {
            return;
        }

        let servers = self.plan.servers();
        let dead = servers
            .iter()
            .copied()
            .find(|server| self.servers[server.0 as usize].is_dead());
        let request = match (dead, self.rng.pick_late(&self.drained).copied()) {
            (Some(dead), _) if self.rng.chance(0.5) => AdminRequest::RemoveServer {
                name: server_name(dead),
                force: true,
            },
            (_, Some(drained)) if self.rng.chance(0.5) => {
                self.drained.retain(|&other| other != drained);
                AdminRequest::DrainServer {
                    name: server_name(drained),
                    drain: false,
                }
            }
            _ => {
                let newest = self
                    .manager
                    .newest_groups()
                    .flat_map(|group| &group.members)
                    .max_by_key(|shard| shard.since);
                let joiner = newest
                    .map(|shard| shard.endpoint.server)
                    .filter(|_| self.rng.chance(0.3));
                let leaver = joiner.unwrap_or_else(|| self.rng.pick(&servers));
                self.drained.push(leaver);
                AdminRequest::DrainServer {
                    name: server_name(leaver),
                    drain: true,
                }
            }
        };
        self.admin(request);
    }

    /// Counts what kind of change a group's new record makes.
    pub fn note_move(&mut self, new: &Group) {
        for shard in new.members.iter().filter(|shard| shard.since == new.epoch) {
            if self
                .manager
                .groups
                .iter()
                .all(|old| (old.id, old.epoch) != (new.id, new.epoch))
            {
                self.note_move_target(shard.endpoint.server);
            }
        }

        let earlier: Vec<_> = self
            .manager
            .groups
            .iter()
            .filter(|old| old.id == new.id)
            .collect();
        let Some(old) = earlier.last() else {
            return self
                .marks
                .note_if(!self.manager.groups.is_empty(), Mark::SeveralGroups);
        };
        self.marks.note_if(
            new.sources.is_empty() && !old.sources.is_empty(),
            Mark::SourcesDropped,
        );

        for joiner in new
            .members
            .iter()
            .filter(|shard| shard.since > old.epoch)
            .map(|shard| shard.endpoint.server)
        {
            self.marks.note(Mark::Replacement);
            self.marks.note_if(
                earlier.iter().any(|it| !it.sources.is_empty()),
                Mark::SecondReplacement,
            );
            self.marks
                .note_if(self.liars.includes(Node::Server(joiner)), Mark::LiarJoined);
            self.marks.note_if(
                earlier.iter().any(|it| it.position_of(joiner).is_some()),
                Mark::Rejoined,
            );
            self.marks.note_if(
                old.sources
                    .iter()
                    .any(|shard| shard.endpoint.server == joiner),
                Mark::SourceSeated,
            );
        }
    }
}
