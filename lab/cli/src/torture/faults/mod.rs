//! The nemesis: the faults, and the rounds in which they are mixed.
//!
//! Faults that pile up would soon exceed what the code tolerates, and then a stall or a loss would
//! prove nothing. So faults come in rounds. A round makes f servers faulty. On top of that it may
//! break a gateway or the manager, let a client lie, change the membership, aim a crash at a
//! commit or a close, and add a *storm*, which is a fault that goes beyond f but destroys no data.
//!
//! When all but the f servers have healed, calls must end. When those have healed too, health must
//! return to `ok`, so that the next round's faults are again the only ones.

mod aimed;
mod disk;
mod host;
mod lies;
mod manager;
mod membership;
mod server;
mod storm;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use stonework_lab_history::clock::monotonic_ns;
use stonework_map::Credentials;

pub(crate) use self::lies::exceed_the_bound;
use crate::torture::clients::{Clients, GATEWAYS};
use crate::torture::nodes::Nodes;
use crate::torture::outages::Outages;
use crate::torture::records::Records;
use crate::torture::relay::Cut;

/// Begins a fault.
type Inject = Rc<dyn Fn(&mut Nemesis) -> Result<Undo>>;
/// Ends a fault.
type Undo = Box<dyn FnOnce(&mut Nemesis) -> Result<()>>;

#[derive(Clone)]
struct Fault {
    name: String,
    inject: Inject,
}

fn fault(
    name: impl Into<String>,
    inject: impl Fn(&mut Nemesis) -> Result<Undo> + 'static,
) -> Fault {
    Fault {
        name: name.into(),
        inject: Rc::new(inject),
    }
}

fn undo(heal: impl FnOnce(&mut Nemesis) -> Result<()> + 'static) -> Result<Undo> {
    Ok(Box::new(heal))
}

/// Faults of one kind. Each is drawn once, in random order, before any is drawn again.
struct FaultPool {
    all: Vec<Fault>,
    left: Vec<Fault>,
}

impl FaultPool {
    fn draw(&mut self, random: &mut SmallRng, chance: f64) -> Option<Fault> {
        if self.left.is_empty() {
            self.left = self.all.clone();
            self.left.shuffle(random);
        }
        self.left.pop_if(|_| random.random_bool(chance))
    }
}

/// The pools of faults, by the part that they play in a round.
pub(crate) struct FaultPools {
    membership: FaultPool,
    server: FaultPool,
    client: FaultPool,
    aimed: FaultPool,
    host: FaultPool,
    storm: FaultPool,
    /// This is apart from the nemesis's generator, so that a seed draws the same faults however
    /// they turn out.
    random: SmallRng,
}

impl FaultPools {
    /// Keeps the faults whose names start with one of `only`, if that has any, and with none of
    /// `skip`.
    pub(crate) fn new(seed: u64, only: &[String], skip: &[String]) -> Result<Self> {
        let pools = [
            membership::faults(),
            server::faults(),
            lies::client_faults(),
            aimed::faults(),
            host::faults(),
            storm::faults(),
        ];
        let names: Vec<_> = pools
            .iter()
            .flatten()
            .map(|fault| fault.name.as_str())
            .collect();
        for prefix in only.iter().chain(skip) {
            let known = names.iter().any(|name| name.starts_with(prefix));
            ensure!(
                known,
                "no fault's name starts with {prefix}\nhint: the faults are {}",
                names.join(", ")
            );
        }
        let matches = |fault: &Fault, prefixes: &[String]| {
            prefixes.iter().any(|prefix| fault.name.starts_with(prefix))
        };
        let [membership, server, client, aimed, host, storm] = pools.map(|mut all| {
            all.retain(|fault| (only.is_empty() || matches(fault, only)) && !matches(fault, skip));
            FaultPool {
                all,
                left: Vec::new(),
            }
        });
        Ok(Self {
            membership,
            server,
            client,
            aimed,
            host,
            storm,
            random: SmallRng::seed_from_u64(seed),
        })
    }

    /// Returns a count of zero for each fault.
    pub(crate) fn counts(&self) -> BTreeMap<String, u32> {
        let pools = [
            &self.membership,
            &self.server,
            &self.client,
            &self.aimed,
            &self.host,
            &self.storm,
        ];
        pools
            .iter()
            .flat_map(|pool| &pool.all)
            .map(|fault| (fault.name.clone(), 0))
            .collect()
    }
}

/// Injects and heals faults. It owns everything that a fault acts on.
pub(crate) struct Nemesis {
    pub clients: Clients,
    pub nodes: Nodes,
    pub outages: Outages,
    pub counts: BTreeMap<String, u32>,
    /// How often the faults and the checks have met the case that they are for.
    pub tallies: BTreeMap<&'static str, u32>,
    random: SmallRng,
    round: Round,
    records: Records,
    /// The server of whose disk there is an old copy.
    copied: Option<String>,
}

#[derive(Default)]
struct Round {
    /// The servers that no fault has picked, in random order.
    untouched: Vec<String>,
    /// More than f members of a group may be unable to answer until everything has healed.
    may_stall: bool,
    liars: Vec<String>,
    /// What to do once everything has healed, before the next round.
    follow_ups: Vec<Undo>,
}

impl Nemesis {
    pub(crate) fn new(nodes: Nodes, clients: Clients, pools: &FaultPools, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(!seed);
        let counts = pools.counts();
        let (outages, round, records) = Default::default();
        Self {
            nodes,
            clients,
            outages,
            counts,
            random,
            round,
            records,
            tallies: BTreeMap::new(),
            copied: None,
        }
    }

    pub(crate) fn play_round(&mut self, pools: &mut FaultPools, number: u32) -> Result<()> {
        let FaultPools {
            membership,
            server,
            client,
            aimed,
            host,
            storm,
            random,
        } = pools;
        let mut lasting: Vec<_> = membership.draw(random, 0.15).into_iter().collect();
        lasting.extend((0..self.tolerated_faults()).filter_map(|_| server.draw(random, 1.0)));
        lasting.extend(client.draw(random, 0.5));
        lasting.extend(aimed.draw(random, 0.4));
        let passing: Vec<_> = [host.draw(random, 0.6), storm.draw(random, 0.4)]
            .into_iter()
            .flatten()
            .collect();
        let names: Vec<_> = lasting
            .iter()
            .chain(&passing)
            .map(|fault| fault.name.as_str())
            .collect();
        if names.is_empty() && !self.counts.is_empty() {
            return self.play_round(pools, number);
        }
        let title = format!("round {number}: {}", names.join(", "));
        self.begin_round(&title);
        self.play(&lasting, &passing).context(title)
    }

    fn begin_round(&mut self, title: &str) {
        println!("{title}");
        self.nodes.note(title);
        self.round = Round {
            untouched: self.nodes.servers(),
            ..Round::default()
        };
        self.round.untouched.shuffle(&mut self.random);
    }

    fn play(&mut self, lasting: &[Fault], passing: &[Fault]) -> Result<()> {
        let lasting = self.inject(lasting)?;
        let passing = self.inject(passing)?;
        self.sleep_ms(200..1500);
        self.heal(passing)?;
        if !self.round.may_stall {
            self.nodes.note("only f servers are faulty");
            self.clients
                .wait_progress(&self.nodes, |_| true)
                .context("with only f servers faulty")?;
            if self.random.random_bool(0.3) {
                self.clients
                    .read_everything(&self.nodes)
                    .context("with only f servers faulty")?;
            }
        }
        self.sleep_ms(0..500);
        self.heal(lasting)?;
        self.nodes.note("all is healed");
        self.clients
            .wait_progress(&self.nodes, |_| true)
            .context("after healing")?;
        self.nodes.wait_ok().context("after healing")?;
        for follow_up in std::mem::take(&mut self.round.follow_ups) {
            follow_up(self)
                .and_then(|()| self.nodes.wait_ok())
                .context("after healing")?;
        }
        self.clients
            .use_calm_volume(&self.nodes)
            .context("after healing")
    }

    fn tally(&mut self, outcome: &'static str, count: u32) {
        *self.tallies.entry(outcome).or_default() += count;
    }

    fn credentials(&mut self, volume: &str) -> Result<Credentials> {
        self.records
            .fetch(&self.nodes, self.clients.host_of(volume), volume)
    }

    fn inject(&mut self, faults: &[Fault]) -> Result<Vec<Undo>> {
        let inject = |fault: &Fault| {
            self.sleep_ms(0..200);
            self.nodes.note(&fault.name);
            *self.counts.entry(fault.name.clone()).or_default() += 1;
            (fault.inject)(self)
        };
        faults.iter().map(inject).collect()
    }

    fn heal(&mut self, undos: Vec<Undo>) -> Result<()> {
        undos.into_iter().rev().try_for_each(|undo| undo(self))
    }

    fn sleep_ms(&mut self, milliseconds: std::ops::Range<u64>) {
        std::thread::sleep(Duration::from_millis(
            self.random.random_range(milliseconds),
        ));
    }

    /// Returns f, the number of faulty servers that the code tolerates.
    pub(crate) fn tolerated_faults(&self) -> usize {
        self.nodes.testbed.cluster.settings().code.faults()
    }

    /// Returns a server that no other fault of this round has picked.
    fn pick_server(&mut self) -> Result<String> {
        self.round
            .untouched
            .pop()
            .context("every server is faulty already")
    }

    /// Kills nodes, and excuses the clients of any gateway among them.
    fn kill(&mut self, names: &[String]) -> Result<()> {
        self.ending(names, |nodes| nodes.kill(names))
    }

    fn ending(
        &mut self,
        names: &[String],
        end: impl FnOnce(&mut Nodes) -> Result<()>,
    ) -> Result<()> {
        let signalled_ns = monotonic_ns();
        end(&mut self.nodes)?;
        for gateway in names
            .iter()
            .filter(|name| GATEWAYS.contains(&name.as_str()))
        {
            self.outages.died(gateway, signalled_ns, monotonic_ns());
        }
        Ok(())
    }

    /// Kills nodes until the fault ends.
    fn crash(&mut self, mut names: Vec<String>) -> Result<Undo> {
        self.kill(&names)?;
        names.shuffle(&mut self.random);
        undo(move |nemesis| {
            names.iter().try_for_each(|name| {
                nemesis.sleep_ms(0..30);
                nemesis.nodes.start(name)
            })
        })
    }

    fn terminate(&mut self, name: String) -> Result<Undo> {
        self.ending(std::slice::from_ref(&name), |nodes| nodes.stop(&name))?;
        undo(move |nemesis| nemesis.nodes.start(&name))
    }

    fn pause(&mut self, names: Vec<String>) -> Result<Undo> {
        names.iter().try_for_each(|name| self.nodes.pause(name))?;
        undo(move |nemesis| names.iter().try_for_each(|name| nemesis.nodes.resume(name)))
    }

    /// Cuts `side` off from everyone else, in the given directions.
    fn partition(&mut self, side: &[String], outward: bool, inward: bool) -> Result<Undo> {
        self.nodes.note(&format!(
            "  cut {side:?}, outward {outward}, inward {inward}"
        ));
        let mut cuts: Vec<Cut> = Vec::new();
        for other in self
            .nodes
            .everyone()
            .into_iter()
            .filter(|name| !side.contains(name))
        {
            for name in side {
                cuts.extend(outward.then(|| (name.clone(), other.clone())));
                cuts.extend(inward.then(|| (other.clone(), name.clone())));
            }
        }
        self.cut(cuts)
    }

    fn cut(&mut self, cuts: Vec<Cut>) -> Result<Undo> {
        self.nodes.network.cut(&cuts);
        undo(move |nemesis| {
            nemesis.nodes.note("  heal a cut");
            nemesis.nodes.network.heal(&cuts, nemesis.random.random());
            Ok(())
        })
    }
}
