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
use stonework_lab_harness::nbd::{Command, Uri};
use stonework_lab_harness::{HOT_SPOT_BYTES, Profile};
use stonework_lab_history::clock::{Clock, monotonic_ns};
use stonework_map::Access;

use crate::torture::load::{Plan, Recorder, Session, Zeroings};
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
pub(crate) const VOLUME_BYTES: u64 = 32 << 20;
/// This much of each volume is filled at the start, and the rest begins unwritten.
const FILLED_BYTES: u64 = 22 << 20;
const AVOID_INTERVAL: Duration = Duration::from_millis(70);

pub(crate) struct Clients {
    pub recorder: Arc<Recorder>,
    /// The gateway that [`ROAMING`] is attached to.
    pub holder: &'static str,
    /// The host and the volume of every client that has existed, by the client's number.
    pub locations: HashMap<u32, (String, String)>,
    sessions: Vec<Session>,
    /// Those of [`SHARED`], by gateway.
    zeroings: HashMap<String, Arc<Zeroings>>,
    private: Volume,
    shared: [Volume; 2],
    readers: Vec<(&'static str, Volume)>,
    /// Dropping this sender ends [`avoid_servers`].
    avoiding: Option<mpsc::Sender<()>>,
}

impl Clients {
    /// Has the gateways offer the volumes by name. A client at a fenced gateway can then go on
    /// trying, and gets in again when the volume returns, which tests the fences harder than an
    /// address that has ended.
    pub(crate) fn name_volumes(cluster: &Cluster) -> Result<()> {
        let names = || vec![SHARED, ROAMING, WIDE].into();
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
        for (name, block_bytes) in [(ROAMING, 4 << 10), (WIDE, 64 << 10), (PRIVATE, 16 << 10)] {
            admin.create_volume(VolumeSpec {
                name: name.into(),
                size_bytes: VOLUME_BYTES,
                block_bytes,
                code,
            })?;
        }
        admin.attach(ROAMING, GATEWAYS[0], Access::Exclusive, false)?;
        admin.attach(WIDE, GATEWAYS[1], Access::Exclusive, false)?;
        let mut open = |name: &str, volume: &str, access| -> Result<(Node, Volume)> {
            let node = Node::new(
                &runtime,
                load_key(&cluster.add_client(name)?.key_file)?,
                nodes.manager.clone(),
            )?;
            admin.attach(volume, name, access, false)?;
            Ok((node.clone(), node.open(volume)?))
        };
        let private = open("owner", PRIVATE, Access::Exclusive)?.1;
        let (plain, (avoider_node, avoider)) = (
            open("plain", SHARED, Access::Shared)?.1,
            open("picky", SHARED, Access::Shared)?,
        );
        let (avoiding, ended) = mpsc::channel();
        let volume = avoider.clone();
        let max_avoided = 2 * code.faults();
        std::thread::spawn(move || avoid_servers(&avoider_node, &volume, max_avoided, &ended));

        let mut clients = Self {
            recorder: Recorder::create(&nodes.testbed.directory().join("history"), Clock::local())?,
            holder: GATEWAYS[0],
            locations: HashMap::new(),
            sessions: Vec::new(),
            zeroings: HashMap::new(),
            private,
            shared: [plain, avoider],
            readers: Vec::new(),
            avoiding: Some(avoiding),
        };
        clients.sweep(nodes, Command::Write, FILLED_BYTES)?;
        Ok(clients)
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
        let zeroings =
            (volume == SHARED).then(|| self.zeroings.entry(gateway.into()).or_default().clone());
        Ok(self.located(Session::over_nbd(
            &self.recorder,
            gateway,
            volume,
            &uri,
            plan,
            zeroings,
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
        let mut seeds = seed << 16..;
        let mut plan = |rate, depth| Plan::Random {
            profile: Profile::HotSpot,
            seed: seeds.next().unwrap_or(0),
            rate,
            depth,
            span_bytes: VOLUME_BYTES,
        };
        let mut sessions = Vec::new();
        for depth in [2, 12] {
            for gateway in GATEWAYS {
                sessions.push(self.over_nbd(nodes, gateway, SHARED, plan(rate, depth))?);
                sessions.push(self.over_nbd(nodes, gateway, ROAMING, plan(rate, depth))?);
            }
            sessions.push(self.over_nbd(
                nodes,
                GATEWAYS[1],
                WIDE,
                plan(rate.div_ceil(3), depth),
            )?);
            sessions.push(self.over_library(
                PRIVATE,
                &self.private.clone(),
                plan(rate.div_ceil(2), 1),
            ));
            for volume in self.shared.clone() {
                sessions.push(self.over_library(SHARED, &volume, plan(rate.div_ceil(2), 1)));
            }
        }
        self.sessions = sessions;
        Ok(())
    }

    /// Waits until every attached client that `chosen` picks has ended all its earlier calls and
    /// made a new one.
    pub(crate) fn wait_progress(
        &self,
        nodes: &Nodes,
        chosen: impl Fn(&Session) -> bool,
    ) -> Result<()> {
        let now_ns = monotonic_ns();
        nodes.wait(|| Ok(self.describe_stuck(now_ns, &chosen)))
    }

    /// Names the attached clients, among those that `chosen` picks, that have made no such progress
    /// since `since_ns`.
    pub(crate) fn describe_stuck(
        &self,
        since_ns: u64,
        chosen: impl Fn(&Session) -> bool,
    ) -> Option<String> {
        let attached = |session: &&Session| {
            chosen(session) && (session.volume != ROAMING || session.host == self.holder)
        };
        let stuck = self
            .sessions
            .iter()
            .filter(attached)
            .filter(|session| !session.is_served_through(since_ns));
        let stuck: Vec<_> = stuck.map(Session::to_string).collect();
        (!stuck.is_empty()).then(|| format!("calls have not ended for {}", stuck.join(", ")))
    }

    /// Names a sharer that may have had only a fenced grant since `since_ns`. A spared grant serves
    /// reads and writes, but not the search with which every trim begins.
    pub(crate) fn describe_ungranted(&self, since_ns: u64) -> Option<String> {
        let mut sharers = self.sessions.iter().filter(|it| it.volume == SHARED);
        let session = sharers.find(|it| !it.has_trimmed_since(since_ns))?;
        Some(format!("no trim has ended for {session}"))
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
        let sessions = vec![
            self.over_nbd(nodes, GATEWAYS[0], SHARED, plan.clone())?,
            self.over_nbd(nodes, self.holder, ROAMING, plan.clone())?,
            self.over_nbd(nodes, GATEWAYS[1], WIDE, plan.clone())?,
            self.over_library(PRIVATE, &self.private.clone(), plan),
        ];
        Self::await_sweeps(nodes, sessions)
    }

    /// Attaches a reader to each volume whose holders have died, and has it read everything.
    pub(crate) fn attach_readers(&mut self, nodes: &Nodes) -> Result<()> {
        let key = load_key(&nodes.testbed.cluster.add_client("onlooker")?.key_file)?;
        let node = Node::new(&Runtime::new()?, key, nodes.manager.clone())?;
        for name in [ROAMING, WIDE] {
            nodes
                .admin()?
                .attach(name, "onlooker", Access::ReadOnly, false)?;
            self.readers.push((name, node.open(name)?));
        }
        self.read_everything_without_writing(nodes)
    }

    /// Reads everything in a way that needs only m servers of each group. A reader is admitted only
    /// after the holder has closed its generation, so no rewrite is left to do.
    pub(crate) fn read_everything_without_writing(&mut self, nodes: &Nodes) -> Result<()> {
        nodes.note("read everything, without writing");
        let plan = Plan::Sweep {
            command: Command::Read,
            span_bytes: VOLUME_BYTES,
        };
        let mut sessions = vec![self.over_nbd(nodes, GATEWAYS[0], SHARED, plan.clone())?];
        for (name, holder) in [(ROAMING, self.holder), (WIDE, GATEWAYS[1])] {
            sessions.push(self.over_nbd(nodes, holder, name, plan.clone())?);
        }
        for (name, volume) in self
            .readers
            .clone()
            .into_iter()
            .chain([(PRIVATE, self.private.clone())])
        {
            sessions.push(self.over_library(name, &volume, plan.clone()));
        }
        Self::await_sweeps(nodes, sessions)
    }

    fn await_sweeps(nodes: &Nodes, sessions: Vec<Session>) -> Result<()> {
        let waited = nodes.wait(|| {
            let stuck = sessions.iter().find(|session| !session.has_ended());
            Ok(stuck
                .map(|session| format!("a pass over the whole volume has not ended for {session}")))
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
