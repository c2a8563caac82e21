//! Fuzzes a live manager with whatever a registered server or gateway can send. The manager must go
//! on responding to its admin, and obey nobody else as one.
//!
//! An input is a series of steps, each of which alters a request that would be right just then.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use stonework_control::message::{
    self, AdminRequest, NodeRequest, Reply, Request, Response, Stamp,
};
use stonework_control::{HeartbeatReport, RefusalKind, Role, Usage, VolumeSpec};
use stonework_manager_core::{Simulated, SimulatedSettings, StewardCommand, StewardReport};
use stonework_map::*;

use crate::script::Script;

/// Nodes are numbered: first the servers, and then these.
const SERVERS: u8 = 7;
const GATEWAYS: [u8; 2] = [7, 8];
const STRANGER: u8 = 9;
const ADMIN: u8 = 10;

const VOLUMES: [&str; 2] = ["held", "shared"];

fn key(node: u8) -> NodeKey {
    static KEYS: LazyLock<Vec<NodeKey>> = LazyLock::new(|| {
        (0..=ADMIN)
            .map(|node| NodeKey::from_seed([node; 32]))
            .collect()
    });
    KEYS[usize::from(node)].clone()
}

/// A manager whose servers store every proposal at once.
struct Cluster {
    manager: Simulated,
    now: Instant,
    last_link: u64,
    /// The link of each server's last report.
    reporting: BTreeMap<u8, u64>,
}

pub(crate) fn run(input: &[u8]) {
    let (script, mut cluster) = (&mut Script(input), Cluster::new());
    let pinned = (crate::messages::CONTROL.seeds)().into_iter();
    let pinned: Vec<Request> = pinned.filter_map(|it| message::decode(&it).ok()).collect();

    while !script.is_over() {
        let gateway = GATEWAYS[script.below(2)];
        let (node, request) = match script.below(8) {
            0 => {
                cluster.pass(Duration::from_millis(script.below(4000) as u64), true);
                continue;
            }
            1 | 2 => (0, cluster.report(0, true)),
            3 | 4 => (
                [0, gateway, STRANGER][script.below(3)],
                pinned[script.below(pinned.len())].clone(),
            ),
            _ => match cluster.petition(gateway, script) {
                Some(petition) => (gateway, petition),
                None => continue,
            },
        };
        let mut bytes = message::encode(&request);
        (0..script.below(3)).for_each(|_| script.patch(&mut bytes));
        if let Ok(request) = message::decode::<Request>(&bytes) {
            let is_for_nodes = matches!(request, Request::Heartbeat(_) | Request::Node(_));
            let is_obeyed = matches!(cluster.call(node, request.clone()), Some(Ok(_)));
            assert!(
                is_for_nodes || !is_obeyed,
                "{request:?} was obeyed, and came from no admin"
            );
        }
    }

    cluster.pass(Duration::from_secs(1), true);
    cluster.admin(AdminRequest::Overview);
    let servers = cluster.admin(AdminRequest::ListServers);
    assert!(matches!(servers, Reply::Servers(all) if all.len() == usize::from(SERVERS)));
    let volumes = cluster.admin(AdminRequest::ListVolumes { after: None });
    assert!(matches!(volumes, Reply::Volumes(all) if all.len() == VOLUMES.len()));
    cluster.manager.restart(cluster.now);
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    Script::random(200, 600)
}

impl Cluster {
    fn new() -> Self {
        let (now, grace) = (Instant::now(), Duration::from_secs(10));
        let settings = SimulatedSettings {
            grace,
            holder_grace: grace,
            trash: Duration::from_secs(60),
            shards_per_server: 2,
            reviews_per_tick: 1024,
            moves_per_server: 2,
        };
        let mut cluster = Self {
            manager: Simulated::new(key(ADMIN), settings, now),
            now,
            last_link: 0,
            reporting: BTreeMap::new(),
        };
        for server in 0..SERVERS {
            let (name, key) = (format!("s{server}"), key(server).public());
            let domain = name.clone();
            cluster.admin(AdminRequest::AddServer { name, key, domain });
        }
        for gateway in GATEWAYS {
            let (name, key, role) = (format!("g{gateway}"), key(gateway).public(), Role::Gateway);
            cluster.admin(AdminRequest::AddNode { name, key, role });
        }
        (0..5).for_each(|round| cluster.pass(Duration::from_secs(1), round > 0));

        let modes = [
            (Access::Exclusive, &GATEWAYS[..1]),
            (Access::Shared, &GATEWAYS),
        ];
        for (name, (access, gateways)) in VOLUMES.into_iter().zip(modes) {
            cluster.admin(AdminRequest::CreateVolume(VolumeSpec {
                name: name.into(),
                size_bytes: 1 << 30,
                block_bytes: 4096,
                code: Code::default(),
            }));
            for gateway in gateways {
                cluster.admin(AdminRequest::Attach {
                    volume: name.into(),
                    node: format!("g{gateway}"),
                    access,
                    force: false,
                });
            }
        }
        cluster
    }

    /// Lets time pass, and has every server report the truth.
    fn pass(&mut self, time: Duration, is_admitted: bool) {
        self.now += time;
        for server in 0..SERVERS {
            self.call(server, self.report(server, is_admitted));
        }
    }

    fn report(&self, server: u8, is_admitted: bool) -> Request {
        let status = |Credentials { volume, groups, .. }| {
            let share = |group: &Verified<Group>| ShareStatus {
                group: group.id,
                epoch: group.epoch,
                whole_at: volume.revision,
                lacking_parts: 0,
                stored_parts: 1,
            };
            VolumeStatus {
                volume: volume.id,
                revision: volume.revision,
                log: Some(volume.log.id),
                log_bytes: 0,
                shares: groups.iter().map(share).collect(),
            }
        };
        Request::Heartbeat(Box::new(HeartbeatReport {
            address: format!("s{server}:1"),
            member: MemberReport {
                incarnation: Incarnation(1),
                is_admitted,
                position: 1 << 40,
                volumes: self.manager.volumes().map(status).collect(),
                ..MemberReport::default()
            },
            usage: Usage {
                slots: 1 << 20,
                row_bytes: 1 << 30,
                ..Usage::default()
            },
            ..HeartbeatReport::default()
        }))
    }

    fn petition(&mut self, gateway: u8, script: &mut Script) -> Option<Request> {
        let volume = VOLUMES[script.below(2)].into();
        let Ok(Reply::Attachment(found)) =
            self.call(gateway, Request::Node(NodeRequest::Find { volume }))?
        else {
            return None;
        };
        let (record, incarnation) = (
            found.credentials.volume.claim(),
            Incarnation(script.byte().into()),
        );
        let room = SharedRoom {
            log_bytes: 1 << 20,
            takes_new_blocks: true,
            quota_parts: u64::MAX >> script.below(64),
        };
        let afterwards = [
            Afterwards::Continue,
            Afterwards::NewLog,
            Afterwards::Release,
            Afterwards::Share(room),
        ];
        let petition = match script.below(11) {
            0 => Petition::Share,
            1 => Petition::Retire(record.log.id),
            2 => Petition::Claim {
                incarnation,
                after: script.below(3) as u64,
            },
            3 => Petition::ClaimAndOpen {
                incarnation,
                after: script.below(3) as u64,
            },
            4 | 10 => Petition::Open {
                incarnation,
                after: record.generation,
            },
            5 | 6 => Petition::Room {
                quota_parts: u64::MAX >> script.below(64),
                wished_parts: u64::MAX >> script.below(64),
            },
            _ => Petition::Commit(Box::new(Commit {
                after: record.view.commit,
                mark: Mark {
                    generation: record.generation,
                    number: record.mark.number.wrapping_add(1),
                },
                root: vec![1; 8],
                catalogs: Vec::new(),
                epochs: record
                    .shares
                    .iter()
                    .map(|it| (it.group, it.epoch))
                    .collect(),
                pins: Vec::new(),
                lost_entries: 0,
                flattened_blocks: 0,
                barrier: None,
                repair: Default::default(),
                loan: Default::default(),
                afterwards: afterwards[script.below(4)],
            })),
        };
        Some(Request::Node(NodeRequest::Petition {
            attachment: found.attachment.id,
            volume: record.id,
            petition,
        }))
    }

    fn admin(&mut self, request: AdminRequest) -> Reply {
        let request = if request.is_change()
            && let Reply::Number(seen_changes) = self.admin(AdminRequest::CountChanges)
        {
            let key = self.last_link.into();
            Request::Once(Stamp { key, seen_changes }, request)
        } else {
            Request::Admin(request)
        };
        let response = self.call(ADMIN, request);
        response.expect("the admin is answered").unwrap()
    }

    /// `None` if the manager holds the request.
    fn call(&mut self, node: u8, request: Request) -> Option<Response> {
        self.last_link += 1;
        let (link, key, now) = (self.last_link, key(node).public(), self.now);
        self.manager.handle_request(link, key, request.clone(), now);
        let mut responses = BTreeMap::from_iter(self.manager.advance(now));

        // As a server does with the first report of a run.
        if matches!(request, Request::Heartbeat(_))
            && matches!(responses.get(&link), Some(Err(it)) if it.kind == RefusalKind::NotFound)
        {
            responses.remove(&link);
            self.manager.handle_request(link, key, request, now);
        }

        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            responses.extend(self.manager.advance(now));
            for command in self.manager.take_steward_commands() {
                if let StewardCommand::Propose(_, proposal, ..) = command {
                    let Proposal { term, volume } = proposal.claim();
                    let stored = StewardReport::Stored {
                        volume: volume.id,
                        revision: volume.revision,
                        term: *term,
                    };
                    self.manager.handle_steward_report(stored, now);
                    is_busy = true;
                } else if let StewardCommand::Introduce(credentials) = command {
                    let done = StewardReport::Introduced(credentials.volume.id);
                    self.manager.handle_steward_report(done, now);
                    is_busy = true;
                }
            }
        }

        let closed = match node < SERVERS {
            true => self.reporting.insert(node, link),
            false => Some(link),
        };
        closed.inspect(|&link| self.manager.handle_link_down(link, key, now));
        responses.remove(&link)
    }
}
