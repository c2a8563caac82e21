//! The real manager in a random run, and the servers' heartbeats.
//!
//! Moves, sources and closes are safe only if the manager decides them at the right moments, from
//! reports that are late and may be lies. So a random run uses the real manager and no model of it.
//! The manager's clock runs faster than the others, because its timeouts are seconds long and a
//! whole run takes about one second of virtual time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_control::message::{AdminRequest, Reply, Request, Response};
use stonework_control::{
    Cursor, Garbage, HeartbeatReport, ManagerCommands, RevisionProof, Role, SignedRecord, Usage,
    VolumeSpec,
};
use stonework_manager::{Simulated, SimulatedSettings};
use stonework_map::{NodeKey, PublicKey, ServerId, Signed, VolumeId};
use stonework_protocol::Time;
use stonework_protocol::member::Abandoned;
use stonework_protocol::storage::Storage;

use crate::manager::{
    HOST_KEYS, host_key, initial_disk, lying_writer_key, manager_key, server_key_after, steward_key,
};
use crate::marks::Mark;
use crate::network::Node;
use crate::plan::{BLOCK_BYTES, Plan};
use crate::world::{Event, World};

/// The name under which the lying client is registered.
pub const LYING_NODE: &str = "liar";

/// On the manager's clock. A storm can outlast it.
const HOLDER_GRACE: Duration = Duration::from_secs(5);

/// One step of a server's heartbeats, in which it sends a report and gets the manager's commands.
pub struct Heartbeat {
    connection: u64,
    step: Step,
}

enum Step {
    Connect,
    Report(Box<HeartbeatReport>),
    Answer(Box<Response>),
}

/// What one life of a server keeps between heartbeats.
struct Session {
    key: PublicKey,
    /// The manager's name for its connection.
    connection: u64,
    cursor: Cursor,
    sync_check: u64,
    proof: Option<Signed<RevisionProof>>,
}

pub struct Control {
    manager: Simulated,
    origin: Instant,
    timer: Option<Time>,
    last_connection: u64,
    sessions: BTreeMap<ServerId, Session>,
    /// The servers that cannot reach the manager.
    pub cut_off: Vec<ServerId>,
}

impl Control {
    pub fn new(plan: &Plan) -> Self {
        let settings = SimulatedSettings {
            grace: plan.grace,
            holder_grace: HOLDER_GRACE,
            shards_per_server: plan.shards_per_server,
        };
        let origin = Instant::now();
        let mut manager = Simulated::new(manager_key().clone(), settings, origin);
        manager.set_steward(steward_key().public());
        Self {
            manager,
            origin,
            timer: None,
            last_connection: 0,
            sessions: BTreeMap::new(),
            cut_off: Vec::new(),
        }
    }

    fn session_on(&self, connection: u64) -> Option<(ServerId, PublicKey)> {
        let mut sessions = self.sessions.iter();
        sessions
            .find(|(_, session)| session.connection == connection)
            .map(|(&server, session)| (server, session.key))
    }

    fn new_connection(&mut self) -> u64 {
        self.last_connection += 1;
        self.last_connection
    }
}

pub fn server_name(server: ServerId) -> String {
    format!("server-{server}")
}

pub fn node_name(node: usize) -> String {
    format!("gateway-{node}")
}

pub fn volume_name(volume: VolumeId) -> String {
    format!("volume-{volume}")
}

impl World {
    pub fn control(&mut self) -> &mut Control {
        self.control
            .as_mut()
            .expect("a story plays the manager by hand")
    }

    fn manager_time(&mut self) -> Instant {
        self.control().origin + self.now * self.plan.manager_speed
    }

    /// Registers everybody, and creates the volumes once the servers have reported.
    pub fn found_cluster(&mut self) {
        for server in self.plan.servers() {
            let (name, key) = (server_name(server), self.manager.key_of(server).public());
            self.admin(AdminRequest::AddServer {
                domain: name.clone(),
                name,
                key,
            })
            .expect("the name is free");
        }
        let gateways = (0..HOST_KEYS).map(|node| (node_name(node), host_key(node)));
        for (name, key) in gateways.chain([(LYING_NODE.to_owned(), lying_writer_key())]) {
            let request = AdminRequest::AddNode {
                name,
                key: key.public(),
                role: Role::Gateway,
            };
            self.admin(request).expect("the name is free");
        }

        self.correct_servers()
            .into_iter()
            .for_each(|server| self.start_server(server));
        self.liars
            .servers
            .clone()
            .into_iter()
            .for_each(|liar| self.start_heartbeats(liar));
        self.run_for(self.plan.unit * 2);

        for volume in self.plan.volumes() {
            let (size_bytes, code) = (self.plan.volume_bytes, self.plan.code);
            let spec = VolumeSpec {
                name: volume_name(volume),
                size_bytes,
                block_bytes: BLOCK_BYTES as u32,
                code,
            };
            self.admin(AdminRequest::CreateVolume(spec))
                .expect("enough servers are up");
        }
        self.schedule(self.plan.unit, Event::Gateways);
    }

    /// `None` if the manager refuses, or does not answer at once.
    pub fn admin(&mut self, request: AdminRequest) -> Option<Reply> {
        self.call_manager(manager_key(), Request::Admin(request))?
            .ok()
    }

    /// A call that takes no time. If the manager holds its answer, the caller gives up.
    pub fn call_manager(&mut self, caller: &NodeKey, request: Request) -> Option<Response> {
        let (connection, now) = (self.control().new_connection(), self.manager_time());
        let text = self.is_traced.then(|| format!("{request:?}"));
        self.control()
            .manager
            .handle_request(connection, caller.public(), request, now);
        let response = self.advance_manager(Some(connection));
        self.control()
            .manager
            .handle_link_down(connection, caller.public(), now);

        let verdict = response
            .as_ref()
            .map(|it| it.as_ref().map(|_| ()).map_err(|refusal| &refusal.message));
        self.note(|_| {
            format!(
                "the manager is asked {}: {verdict:?}",
                text.unwrap_or_default()
            )
        });
        response
    }

    /// Has the manager give the server's shards to its next key. Says whether it did.
    pub fn change_key(&mut self, server: ServerId) -> bool {
        let (key, now) = (
            server_key_after(server, self.manager.key_changes(server) + 1),
            self.manager_time(),
        );
        if self
            .control()
            .manager
            .change_key(&server_name(server), key.public(), now)
            .is_err()
        {
            return false;
        }
        self.manager.note_key_change(server);
        self.note(|_| format!("server {server} has a new key"));
        self.marks.note(Mark::KeyChanged);
        self.advance_manager(None);
        true
    }

    pub fn restart_manager(&mut self) {
        self.note(|_| "the manager restarts".to_owned());
        self.marks.note(Mark::ManagerRestart);
        let (seed, now) = (u64::from_le_bytes(self.rng.bytes()), self.manager_time());
        self.control().manager.restart(seed, now);
        self.control().manager.set_steward(steward_key().public());
        self.crash_steward();

        for server in self.control().sessions.keys().copied().collect::<Vec<_>>() {
            self.reconnect(server);
        }
        self.advance_manager(None);
    }

    pub fn report_as_steward(&mut self, report: stonework_steward::StewardReport) {
        self.note(|_| format!("the steward says {report:?}"));
        let now = self.manager_time();
        self.control().manager.handle_steward_report(report, now);
        self.advance_manager(None);
    }

    pub fn wake_manager(&mut self) {
        let now = self.now;
        if self.control().timer.is_some_and(|timer| timer <= now) {
            self.advance_manager(None);
        }
    }

    /// Sends the manager's answers to the servers, and returns the one for `caller`.
    fn advance_manager(&mut self, caller: Option<u64>) -> Option<Response> {
        let now = self.manager_time();
        let responses = self.control().manager.advance(now);
        self.archive_records();
        for order in self.control().manager.take_steward_commands() {
            self.order_steward(order);
        }

        let mut answer = None;
        for (connection, response) in responses {
            if self.control().session_on(connection).is_some() {
                self.send_heartbeat(connection, Step::Answer(Box::new(response)));
            } else if caller == Some(connection) {
                answer = Some(response);
            }
        }

        let (speed, now) = (self.plan.manager_speed, self.now);
        let control = self.control();
        let due =
            (control.manager.poll_timeout() - control.origin) / speed + Duration::from_nanos(1);
        if control
            .timer
            .is_none_or(|timer| timer <= now || due < timer)
        {
            control.timer = Some(due.max(now));
            self.schedule(due.saturating_sub(now), Event::WakeManager);
        }
        answer
    }

    /// Keeps every record that the manager has signed, for the liars and the checks.
    fn archive_records(&mut self) {
        let Some(Control { manager, .. }) = &self.control else {
            return;
        };
        let known = self.manager.last_revision();
        let groups: Vec<_> = manager
            .groups()
            .filter(|it| it.claim().revision > known)
            .cloned()
            .collect();
        let volumes: Vec<_> = manager
            .volumes()
            .filter(|it| it.claim().revision > known)
            .cloned()
            .collect();

        for volume in volumes {
            self.note(|_| format!("the manager signs {:?}", volume.claim()));
            self.manager.volumes.push(
                volume
                    .verified_before()
                    .expect("the manager signs well-formed records"),
            );
        }
        for group in groups {
            let group = group
                .verified_before()
                .expect("the manager signs well-formed records");
            self.note(|_| format!("the manager signs {}", crate::trace::group(&group)));
            self.note_move(&group);
            self.manager.groups.push(group);
        }
    }

    fn send_heartbeat(&mut self, connection: u64, step: Step) {
        let units = self.rng.pick(&[1, 1, 1, 1, 1, 1, 10, 60]);
        let delay = if self.network.is_calm {
            self.plan.unit / 2
        } else {
            self.rng.wait(self.plan.unit * units)
        };
        self.schedule(delay, Event::Heartbeat(Heartbeat { connection, step }));
    }

    /// Begins the loop of a server that has just started, or that the liars have just taken.
    pub fn start_heartbeats(&mut self, server: ServerId) {
        let key = self
            .key_in_life(server, self.servers[server.0 as usize].life)
            .public();
        let Some(control) = &mut self.control else {
            return;
        };

        let connection = control.new_connection();
        control.sessions.insert(
            server,
            Session {
                key,
                connection,
                cursor: Cursor::default(),
                sync_check: 0,
                proof: None,
            },
        );
        self.schedule(
            Duration::ZERO,
            Event::Heartbeat(Heartbeat {
                connection,
                step: Step::Connect,
            }),
        );
    }

    /// The manager notices some crashes at once, and the others only by the silence.
    pub fn stop_heartbeats(&mut self, server: ServerId) {
        let Some(session) = self
            .control
            .as_mut()
            .and_then(|control| control.sessions.remove(&server))
        else {
            return;
        };
        if self.rng.chance(0.7) {
            let now = self.manager_time();
            self.control()
                .manager
                .handle_link_down(session.connection, session.key, now);
        }
    }

    /// The server gives its connection up, and tries a new one after a pause.
    fn reconnect(&mut self, server: ServerId) {
        let connection = self.control().new_connection();
        let Some(session) = self.control().sessions.get_mut(&server) else {
            return;
        };
        session.connection = connection;
        self.schedule(
            self.plan.unit * 10,
            Event::Heartbeat(Heartbeat {
                connection,
                step: Step::Connect,
            }),
        );
    }

    pub fn handle_heartbeat(&mut self, heartbeat: Heartbeat) {
        let Heartbeat { connection, step } = heartbeat;
        let Some((server, key)) = self.control().session_on(connection) else {
            return;
        };
        if self.control().cut_off.contains(&server) {
            return self.reconnect(server);
        }

        match step {
            Step::Connect => self.send_report(server),
            Step::Report(report) => {
                let now = self.manager_time();
                self.control().manager.handle_request(
                    connection,
                    key,
                    Request::Heartbeat(report),
                    now,
                );
                self.advance_manager(None);
            }
            Step::Answer(response) => match *response {
                Ok(Reply::ManagerCommands(orders)) => {
                    self.apply_commands(server, orders);
                    self.send_report(server);
                }
                _ => self.reconnect(server),
            },
        }
    }

    fn send_report(&mut self, server: ServerId) {
        let Session {
            connection,
            cursor,
            sync_check: check,
            ..
        } = self.control().sessions[&server];
        let usage = Usage {
            used_bytes: 1 << 30,
            free_bytes: 1 << 40,
            data_capacity_bytes: 1 << 40,
            full: false,
        };
        let proof = self.control().sessions[&server].proof.clone();
        let mut report = HeartbeatReport {
            cursor,
            durable_through: cursor.received_through,
            newest: proof.map(SignedRecord::RevisionProof).into_iter().collect(),
            address: format!("{}:1", server_name(server)),
            usage,
            ..HeartbeatReport::default()
        };

        if let Some(member) = self.server(server).member() {
            (report.groups, report.counters) = (member.groups(), member.counters());
            let garbage = |it: &Abandoned| Garbage {
                volume: it.volume,
                group: it.group,
                is_near_cap: it.is_near_cap,
            };
            report.garbage = member.abandoned().iter().map(garbage).collect();
            (report.disk, report.usage.full) = (member.storage().disk(), member.storage().full);
        } else {
            report.disk = initial_disk(server);
            if !self.fill_in_false_report(server, check, &mut report) {
                return self.reconnect(server);
            }
        }
        if !self.liars.includes(Node::Server(server)) {
            report
                .groups
                .iter()
                .for_each(|status| self.check_in_sync_member(server, status));
        }
        if let Some(member) = self.server(server).member() {
            report.groups.extend(member.overdue_sources());
        }
        self.send_heartbeat(connection, Step::Report(Box::new(report)));
    }

    fn apply_commands(&mut self, server: ServerId, orders: ManagerCommands) {
        let session = self
            .control()
            .sessions
            .get_mut(&server)
            .expect("only a session is answered");
        let is_new_check = orders.sync_check > session.sync_check;
        (session.cursor, session.sync_check) =
            (orders.cursor, orders.sync_check.max(session.sync_check));
        let term_of =
            |proof: &Option<Signed<RevisionProof>>| proof.as_ref().map_or(0, |it| it.claim().term);
        let term = term_of(&orders.revision_proof);
        let is_new_term = term != term_of(&session.proof);
        session.proof.clone_from(&orders.revision_proof);
        if orders.groups.is_empty() && orders.volumes.is_empty() && !is_new_check && !is_new_term {
            return;
        }

        self.note(|_| format!("server {server} obeys {}", crate::trace::orders(&orders)));
        self.tell_server(server, |member, clock| {
            member.set_relay_floor(term);
            let groups = orders
                .groups
                .into_iter()
                .flat_map(|group| group.verified_before());
            groups.for_each(|group| member.handle_group(group, clock));
            let volumes = orders
                .volumes
                .into_iter()
                .flat_map(|volume| volume.verified_before());
            volumes.for_each(|volume| member.handle_volume(volume, clock));
            if is_new_check {
                member.start_sync_check(orders.sync_check, clock);
            }
        });
    }
}
