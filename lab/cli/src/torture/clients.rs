//! Torture's volumes, and the correct clients that use them.
//!
//! A fault finds a defect only if some client takes the affected path at that moment. So there is a
//! volume for each way of using one: shared, exclusive with takeovers, with large blocks, and
//! through the library. All are loaded at all times, and every call goes into one history.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::seq::IndexedRandom;
use stonework_client::{Node, Runtime, Volume};
use stonework_control::{VolumeSpec, load_key};
use stonework_dev::Cluster;
use stonework_lab_harness::nbd::{Command, Request, Uri};
use stonework_lab_harness::{HOT_SPOT_BYTES, Profile};
use stonework_lab_history::clock::{Clock, monotonic_ns};
use stonework_map::Access;

use crate::performance::machine::metrics;
use crate::torture::load::{BALLAST, BALLAST_BYTES, FILLER, Filler, Plan, Recorder, Session};
use crate::torture::nodes::{LAB, Nodes, TIMEOUT};

pub(crate) const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];
/// The shared volume, which is written through both gateways, by two library clients and by the
/// lying clients.
pub(crate) const SHARED: &str = stonework_dev::VOLUME;
/// An exclusive volume that the gateways take from each other. The clients at the fenced gateway
/// never stop trying.
pub(crate) const ROAMING: &str = "roaming";
/// An exclusive volume at the second gateway, with 64 KiB blocks.
pub(crate) const WIDE: &str = "wide";
/// An exclusive volume of a library client.
const PRIVATE: &str = "private";
/// A volume that the gateways share, and write so seldom that its entries stay in the log for many
/// rounds.
pub(crate) const CALM: &str = "calm";
pub(crate) const VOLUMES: [&str; 5] = [ROAMING, WIDE, PRIVATE, CALM, SHARED];
/// The library clients that hold [`PRIVATE`], that share [`SHARED`], and that only read.
const OWNER: &str = "owner";
const SHARERS: [&str; 2] = ["plain", "picky"];
const ONLOOKER: &str = "onlooker";
const PAGE_BYTES: u32 = 4 << 10;
const CALM_PAGES: u32 = 64;
pub(crate) const VOLUME_BYTES: u64 = 32 << 20;
/// This much of each volume is filled at the start, and the rest begins unwritten.
const FILLED_BYTES: u64 = 22 << 20;
/// The load leaves the end of each volume alone.
const QUIET_BYTES: u32 = 64 << 10;
const READ_ALL: Plan = Plan::Sweep {
    command: Command::Read,
    span_bytes: VOLUME_BYTES,
};
const READMISSION_TIMEOUT: Duration = Duration::from_secs(2);
const AVOID_INTERVAL: Duration = Duration::from_millis(70);

pub(crate) struct Clients {
    pub recorder: Arc<Recorder>,
    /// The gateway that [`ROAMING`] is attached to.
    pub holder: &'static str,
    /// The host and the volume of every client that has existed, by the client's number.
    pub locations: HashMap<u32, (String, String)>,
    sessions: Vec<Session>,
    private: Volume,
    owner: Node,
    sharers: [Node; 2],
    onlooker: Node,
    /// Dropping this sender ends [`avoid_servers`].
    avoiding: Option<mpsc::Sender<()>>,
}

impl Clients {
    /// Has the gateways offer the volumes by name. A client at a fenced gateway can then go on
    /// trying, and gets in again when the volume returns, which tests the fences harder than an
    /// address that has ended.
    pub(crate) fn name_volumes(cluster: &Cluster) -> Result<()> {
        let names = || vec![SHARED, ROAMING, WIDE, CALM].into();
        let name = |gateway: &stonework_dev::Node| {
            gateway.configure(|table| table["named_volumes"] = names())
        };
        cluster.gateways().iter().try_for_each(name)
    }

    /// Makes the volumes, attaches them and fills them.
    pub(crate) fn set_up(nodes: &Nodes) -> Result<Self> {
        let cluster = &nodes.testbed.cluster;
        let mut admin = nodes.admin()?;
        let runtime = Runtime::new()?;
        let code = cluster.settings().code;
        for (name, block_bytes) in [
            (ROAMING, 4 << 10),
            (WIDE, 64 << 10),
            (PRIVATE, 16 << 10),
            (CALM, PAGE_BYTES),
        ] {
            admin.create_volume(VolumeSpec {
                name: name.into(),
                size_bytes: VOLUME_BYTES,
                block_bytes,
                code,
            })?;
        }
        admin.attach(ROAMING, GATEWAYS[0], Access::Exclusive, false)?;
        admin.attach(WIDE, GATEWAYS[1], Access::Exclusive, false)?;
        for gateway in GATEWAYS {
            admin.attach(CALM, gateway, Access::Shared, false)?;
        }
        let join = |name: &str| -> Result<Node> {
            let key = load_key(&cluster.add_client(name)?.key_file)?;
            Ok(Node::new(&runtime, key, nodes.manager.clone())?)
        };
        let owner = join(OWNER)?;
        admin.attach(PRIVATE, OWNER, Access::Exclusive, false)?;

        let mut clients = Self {
            recorder: Recorder::create(&nodes.testbed.directory().join("history"), Clock::local())?,
            holder: GATEWAYS[0],
            locations: HashMap::new(),
            sessions: Vec::new(),
            private: owner.open(PRIVATE)?,
            owner,
            sharers: [join(SHARERS[0])?, join(SHARERS[1])?],
            onlooker: join(ONLOOKER)?,
            avoiding: None,
        };
        clients.sweep(nodes, Command::Write, FILLED_BYTES)?;
        Ok(clients)
    }

    /// Names a node that the volume is attached to.
    pub(crate) fn host_of(&self, volume: &str) -> &'static str {
        match volume {
            ROAMING => self.holder,
            PRIVATE => OWNER,
            _ => GATEWAYS[1],
        }
    }

    fn over_nbd(
        &mut self,
        nodes: &Nodes,
        gateway: &str,
        volume: &str,
        plan: Plan,
    ) -> Result<Session> {
        let uri: Uri = nodes
            .node(gateway)?
            .uri(volume)
            .context("not a gateway")?
            .parse()
            .map_err(|error| anyhow!("{error}"))?;
        Ok(self.located(Session::over_nbd(
            &self.recorder,
            gateway,
            volume,
            &uri,
            plan,
        )))
    }

    fn over_library(&mut self, name: &str, volume: &Volume, plan: Plan) -> Session {
        self.located(Session::over_library(
            &self.recorder,
            LAB,
            name,
            volume,
            plan,
        ))
    }

    fn located(&mut self, session: Session) -> Session {
        self.locations.insert(
            session.client,
            (session.host.clone(), session.volume.clone()),
        );
        session
    }

    pub(crate) fn start_load(&mut self, nodes: &Nodes, seed: u64, rate: u32) -> Result<()> {
        for host in GATEWAYS.into_iter().chain(SHARERS) {
            nodes.admin()?.attach(SHARED, host, Access::Shared, false)?;
        }
        let [plain, picky] = self.sharers.clone();
        let shared = [plain.open(SHARED)?, picky.open(SHARED)?];
        let (avoiding, ended) = mpsc::channel();
        self.avoiding = Some(avoiding);
        let volume = shared[1].clone();
        let max_avoided = 2 * nodes.testbed.cluster.settings().code.faults();
        std::thread::spawn(move || avoid_servers(&picky, &volume, max_avoided, &ended));

        let mut seeds = seed << 16..;
        let mut plan = |profile, rate, depth| Plan::Random {
            profile,
            seed: seeds.next().unwrap_or(0),
            rate,
            depth,
            span_bytes: VOLUME_BYTES - u64::from(QUIET_BYTES),
        };
        let mut sessions = Vec::new();
        // In the hot spot the next write hides a lost one, so some writes are spread.
        for (profile, rate, depth) in [
            (Profile::HotSpot, rate, 2),
            (Profile::HotSpot, rate, 12),
            (Profile::Spread, rate.div_ceil(2), 4),
        ] {
            for gateway in GATEWAYS {
                sessions.push(self.over_nbd(nodes, gateway, SHARED, plan(profile, rate, depth))?);
                sessions.push(self.over_nbd(
                    nodes,
                    gateway,
                    ROAMING,
                    plan(profile, rate, depth),
                )?);
            }
            sessions.push(self.over_nbd(
                nodes,
                GATEWAYS[1],
                WIDE,
                plan(profile, rate.div_ceil(3), depth),
            )?);
            sessions.push(self.over_library(
                PRIVATE,
                &self.private.clone(),
                plan(profile, rate.div_ceil(2), 1),
            ));
            for volume in shared.clone() {
                sessions.push(self.over_library(
                    SHARED,
                    &volume,
                    plan(profile, rate.div_ceil(2), 1),
                ));
            }
        }
        self.sessions = sessions;
        Ok(())
    }

    /// Adds the client that fills and empties the disks to the load.
    pub(crate) fn start_filler(&mut self, nodes: &Nodes, seed: u64) -> Result<()> {
        let (cluster, mut admin) = (&nodes.testbed.cluster, nodes.admin()?);
        admin.create_volume(VolumeSpec {
            name: BALLAST.into(),
            size_bytes: BALLAST_BYTES,
            block_bytes: PAGE_BYTES,
            code: cluster.settings().code,
        })?;
        let key = load_key(&cluster.add_client(FILLER)?.key_file)?;
        admin.attach(BALLAST, FILLER, Access::Exclusive, false)?;
        let node = Node::new(&Runtime::new()?, key, nodes.manager.clone())?;

        self.recorder.expect_full_disks();
        let neighbours = vec![ROAMING, WIDE, PRIVATE, SHARED];
        let filler = Filler::new(admin, node, neighbours, seed)?;
        let session = self.located(Session::filling(&self.recorder, LAB, filler));
        self.sessions.push(session);
        Ok(())
    }

    /// Waits until every attached client that `chosen` picks has ended all its earlier calls and
    /// made a new one.
    pub(crate) fn wait_progress(
        &self,
        nodes: &Nodes,
        chosen: impl Fn(&Session) -> bool,
    ) -> Result<()> {
        self.wait_progress_unless(nodes, chosen, || false).map(drop)
    }

    /// Like [`Self::wait_progress`], but returns `false` as soon as the clients that wait have an
    /// excuse.
    pub(crate) fn wait_progress_unless(
        &self,
        nodes: &Nodes,
        chosen: impl Fn(&Session) -> bool,
        has_excuse: impl Fn() -> bool,
    ) -> Result<bool> {
        let (now_ns, mut is_excused) = (monotonic_ns(), false);
        let attached = |session: &&Session| {
            chosen(session) && (session.volume != ROAMING || session.host == self.holder)
        };
        nodes.wait(|| {
            let sessions = self.sessions.iter().filter(attached);
            let stuck = sessions.filter(|session| !session.is_served_through(now_ns));
            if stuck.clone().any(|session| session.volume == SHARED) {
                readmit_sharers(nodes);
            }
            let stuck: Vec<_> = stuck.map(Session::to_string).collect();
            is_excused = !stuck.is_empty() && has_excuse();
            Ok((!stuck.is_empty() && !is_excused)
                .then(|| format!("calls have not ended for {}", stuck.join(", "))))
        })?;
        Ok(!is_excused)
    }

    /// Whether any volume at this one's host is between two logs.
    pub(crate) fn is_host_changing_logs(&self, nodes: &Nodes, volume: &str) -> bool {
        if volume == PRIVATE {
            return self.owner.counters().changing_logs > 0;
        }
        let gateway = nodes.node(self.host_of(volume)).ok();
        gateway
            .and_then(|it| metrics(it.metrics, ["stonework_gateway_volumes_changing_logs"]))
            .is_some_and(|[volumes]| volumes > 0.0)
    }

    /// Has each gateway write one page of [`CALM`], and read all that are ever written.
    pub(crate) fn use_calm_volume(&mut self, nodes: &Nodes) -> Result<()> {
        let write = Request {
            command: Command::Write,
            offset: (rand::random_range(0..CALM_PAGES) * PAGE_BYTES).into(),
            length: PAGE_BYTES,
        };
        let read = Request {
            command: Command::Read,
            offset: 0,
            length: CALM_PAGES * PAGE_BYTES,
        };
        self.call_at_each_gateway(nodes, CALM, &[read, write])
    }

    /// Reads the blocks of [`SHARED`] that no load writes, on connections where no write is waiting.
    pub(crate) fn read_quiet_blocks(&mut self, nodes: &Nodes) -> Result<()> {
        let read = Request {
            command: Command::Read,
            offset: VOLUME_BYTES - u64::from(QUIET_BYTES),
            length: QUIET_BYTES,
        };
        self.call_at_each_gateway(nodes, SHARED, &[read])
    }

    fn call_at_each_gateway(
        &mut self,
        nodes: &Nodes,
        volume: &str,
        calls: &[Request],
    ) -> Result<()> {
        let start = |gateway| self.over_nbd(nodes, gateway, volume, Plan::Listed(calls.into()));
        Self::await_passes(
            nodes,
            GATEWAYS.into_iter().map(start).collect::<Result<_>>()?,
        )
    }

    pub(crate) fn read_everything(&mut self, nodes: &Nodes) -> Result<()> {
        nodes.note("read everything");
        self.sweep(nodes, Command::Read, VOLUME_BYTES)
    }

    fn sweep(&mut self, nodes: &Nodes, command: Command, span_bytes: u64) -> Result<()> {
        let plan = Plan::Sweep {
            command,
            span_bytes,
        };
        let mut sessions = self.at_each_holder(nodes, &plan)?;
        sessions.push(self.over_nbd(nodes, GATEWAYS[0], SHARED, plan)?);
        Self::await_passes(nodes, sessions)
    }

    fn at_each_holder(&mut self, nodes: &Nodes, plan: &Plan) -> Result<Vec<Session>> {
        Ok(vec![
            self.over_nbd(nodes, self.holder, ROAMING, plan.clone())?,
            self.over_nbd(nodes, GATEWAYS[1], WIDE, plan.clone())?,
            self.over_library(PRIVATE, &self.private.clone(), plan.clone()),
        ])
    }

    pub(crate) fn read_at_each_holder(&mut self, nodes: &Nodes) -> Result<()> {
        nodes.note("read everything at the holders");
        Self::await_passes(nodes, self.at_each_holder(nodes, &READ_ALL)?)
    }

    pub(crate) fn attach_reader(&self, nodes: &Nodes, volume: &str) -> Result<Volume> {
        nodes.note(&format!("  attach a reader to {volume}"));
        nodes
            .admin()?
            .attach(volume, ONLOOKER, Access::ReadOnly, false)?;
        Ok(self.onlooker.open(volume)?)
    }

    pub(crate) fn detach_reader(&self, nodes: &Nodes, volume: &str) -> Result<()> {
        nodes.note(&format!("  detach the reader from {volume}"));
        nodes.wait_with_admin(|admin| admin.detach(volume, Some(ONLOOKER)).map(|_| None))
    }

    pub(crate) fn read_through(
        &mut self,
        nodes: &Nodes,
        name: &str,
        reader: &Volume,
    ) -> Result<()> {
        Self::await_passes(nodes, vec![self.over_library(name, reader, READ_ALL)])
    }

    fn await_passes(nodes: &Nodes, sessions: Vec<Session>) -> Result<()> {
        let waited = nodes.wait(|| {
            let stuck = sessions.iter().find(|session| !session.has_ended());
            if stuck.is_some_and(|session| session.volume == SHARED) {
                readmit_sharers(nodes);
            }
            Ok(stuck.map(|session| format!("a pass has not ended for {session}")))
        });
        Session::finish(sessions, Duration::ZERO).and(waited)
    }

    /// Ends the load. Every call must end, unless they may stall.
    pub(crate) fn stop_load(&mut self, may_stall: bool) -> Result<()> {
        self.avoiding = None;
        self.sessions.iter().for_each(Session::stop);
        let stuck = Session::finish(
            std::mem::take(&mut self.sessions),
            if may_stall { Duration::ZERO } else { TIMEOUT },
        )?;
        ensure!(
            may_stall || stuck.is_empty(),
            "calls never ended for {}",
            stuck.join(", ")
        );
        Ok(())
    }
}

/// A gateway that has died amid writes has shut its sharers out. This does what `status` then tells an admin to do,
/// if the manager answers. The clients never send a write again, so they are as good as restarted.
fn readmit_sharers(nodes: &Nodes) {
    let Ok(mut admin) = nodes.admin().map(|it| it.with_timeout(READMISSION_TIMEOUT)) else {
        return;
    };
    let attachments = admin.show_volume(SHARED).map(|it| it.attachments);
    for attachment in attachments
        .iter()
        .flatten()
        .filter(|it| it.shut_out.is_some())
    {
        nodes.note(&format!("  attach {SHARED} anew to {}", attachment.node));
        let _ = admin.attach(SHARED, &attachment.node, Access::Shared, true);
    }
}

/// Makes a client avoid a changing set of servers, so that it reads from other sets of m than the
/// other clients do.
fn avoid_servers(node: &Node, volume: &Volume, max_avoided: usize, ended: &mpsc::Receiver<()>) {
    while ended.recv_timeout(AVOID_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let servers = volume.servers_at(HOT_SPOT_BYTES - rand::random_range(0..2));
        let count = if rand::random() {
            0
        } else {
            rand::random_range(1..=max_avoided)
        };
        node.avoid(servers.choose_multiple(&mut rand::rng(), count).copied());
    }
    node.avoid([]);
}
