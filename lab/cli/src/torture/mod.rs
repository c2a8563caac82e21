//! `stonework-lab torture`: checked load on real processes while they crash, rot and lie.
//!
//! The simulator tests the protocol, but not the threads, sockets and files around it. So this
//! starts a real cluster, records every call of its clients, injects rounds of faults, and then
//! checks the record. The product is judged only by what its clients and its admin see.
//!
//! | module | its part |
//! |---|---|
//! | `clients`, `load` | the volumes, and the correct clients that record their calls |
//! | `faults` | the nemesis, which injects and heals faults |
//! | `nodes`, `relay`, `testbed` | the processes, the links between them, and their files |
//! | `records` | what the manager has decided, by which faults are aimed |
//! | `outages` | which errors a client may see |
//! | `hot`, `migrate`, `manual` | other commands that are built from the same parts |

mod clients;
mod faults;
pub mod hot;
mod load;
pub mod manual;
pub mod migrate;
mod nodes;
mod outages;
mod records;
mod relay;
mod testbed;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use stonework_control::Size;
use stonework_dev::Shape;

use crate::torture::clients::{Clients, GATEWAYS, ROAMING, SHARED, VOLUME_BYTES, WIDE};
use crate::torture::faults::{FaultPools, Nemesis, exceed_the_bound};
use crate::torture::manual::check_files;
use crate::torture::nodes::Nodes;
use crate::torture::outages::OutageChecker;
use crate::torture::testbed::{Testbed, TestbedArguments};

/// Torture's other volumes take over half of such disks.
const SMALL_DISK_BYTES: i64 = 64 << 20;

/// Start a cluster, break it in every way under checked load, and fail if any promise is broken
#[derive(clap::Args)]
pub struct Arguments {
    /// Seconds after which no further round of faults begins
    #[arg(long)]
    duration: u64,
    /// Chooses the faults and the calls, though not how they interleave; random by default
    #[arg(long)]
    seed: Option<u64>,
    /// Use only the faults whose names start with one of these
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Leave out the faults whose names start with one of these
    #[arg(long, value_delimiter = ',')]
    skip: Vec<String>,
    /// The most calls a second on each connection
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Use small disks, which a further client fills and empties over and over, amid snapshots. This leaves out the faults `manager-`
    #[arg(long)]
    full_disks: bool,
    /// Also have Porcupine judge the start of the busiest blocks. This needs Go and the source tree
    #[arg(long)]
    porcupine: bool,
    #[command(flatten)]
    testbed: TestbedArguments,
}

/// Runs torture. It fails on any violation, and then keeps the history, the logs and the disks.
pub fn run(arguments: &Arguments) -> Result<()> {
    let seed = arguments
        .seed
        .unwrap_or_else(|| rand::random::<u32>().into());
    let code = arguments.testbed.code;
    // Those faults demand that calls go on without a manager, but on full disks only a commit makes room.
    let mut skip = arguments.skip.clone();
    skip.extend(arguments.full_disks.then(|| "manager-".into()));
    let mut pools = FaultPools::new(seed, &arguments.only, &skip)?;
    let shape = Shape {
        servers: Some(code.width() as u16 + 2),
        gateways: Some(GATEWAYS.len() as u16),
        size: Some(Size(VOLUME_BYTES)),
        ..Shape::default()
    };
    let testbed = Testbed::create(&arguments.testbed, shape)?;
    Clients::name_volumes(&testbed.cluster)?;
    println!(
        "torture at {code} with seed {seed}, in {}",
        testbed.directory().display()
    );
    let disk_bytes = arguments.full_disks.then_some(SMALL_DISK_BYTES);
    let nodes = Nodes::up(testbed, disk_bytes)?;
    let mut clients = Clients::set_up(&nodes)?;
    clients.start_load(&nodes, seed, arguments.rate)?;
    if arguments.full_disks {
        clients.start_filler(&nodes, seed)?;
    }

    let mut nemesis = Nemesis::new(nodes, clients, &pools, seed);
    let deadline = Instant::now() + Duration::from_secs(arguments.duration);
    let mut rounds = (1..).take_while(|_| Instant::now() < deadline);
    let played = rounds.try_for_each(|number| nemesis.play_round(&mut pools, number));
    let played = nemesis.clients.stop_load(played.is_err()).and(played);
    let played = played
        .and_then(|()| final_reads(&mut nemesis, seed, 2 * code.faults()).context("at the end"));
    let played = played.and_then(|()| {
        nemesis
            .clients
            .start_load(&nemesis.nodes, !seed, arguments.rate)?;
        let exceeded = exceed_the_bound(&mut nemesis);
        nemesis.clients.stop_load(true).and(exceeded)
    });
    if played.is_err() {
        save_status(&nemesis.nodes);
    }
    for gateway in GATEWAYS {
        let log = std::fs::read(&nemesis.nodes.node(gateway)?.log)?;
        (nemesis.outages).read_log(gateway, &String::from_utf8_lossy(&log));
    }
    let judged = check_run(&nemesis, arguments.porcupine);
    let testbed = &mut nemesis.nodes.testbed;
    testbed.conclude([played].into_iter().chain(judged))?;
    println!("every promise held");
    Ok(())
}

/// Reads everything, and then again without that many servers. A health of `ok` claims that every
/// member holds all its fragments, so any m must be enough, both for a running holder and for the
/// first reader of a volume that was detached.
fn final_reads(nemesis: &mut Nemesis, seed: u64, victims: usize) -> Result<()> {
    let Nemesis { nodes, clients, .. } = nemesis;
    clients.read_everything(nodes)?;
    for volume in [ROAMING, WIDE] {
        clients.read_through(nodes, volume, &clients.attach_reader(nodes, volume)?)?;
        clients.detach_reader(nodes, volume)?;
    }
    nodes.admin()?.detach(SHARED, None)?;
    nodes.wait_ok()?;
    clients.read_at_each_holder(nodes)?;
    nodes.wait_ok()?;

    let victims: Vec<_> = nodes
        .servers()
        .choose_multiple(&mut SmallRng::seed_from_u64(seed), victims)
        .cloned()
        .collect();
    nodes.kill(&victims)?;
    (clients.read_at_each_holder(nodes))
        .and_then(|()| clients.read_through(nodes, SHARED, &clients.attach_reader(nodes, SHARED)?))
        .with_context(|| format!("with {} of the servers killed", victims.len()))?;
    victims.iter().try_for_each(|server| nodes.start(server))?;
    nodes.wait_ok()
}

/// Saves what the manager says of the cluster. It ignores errors, since the manager may be what has
/// failed.
fn save_status(nodes: &Nodes) {
    if let Ok(mut admin) = nodes
        .admin()
        .map(|admin| admin.with_timeout(Duration::from_secs(2)))
    {
        let status = format!(
            "{:#?}\n{:#?}\n{:#?}\n",
            admin.status(),
            admin.list_servers(),
            admin.list_volumes()
        );
        let _ = std::fs::write(nodes.testbed.directory().join("status.txt"), status);
    }
}

fn check_run(nemesis: &Nemesis, porcupine: bool) -> Vec<Result<()>> {
    let Nemesis {
        nodes,
        clients,
        outages,
        counts,
        ..
    } = nemesis;
    let counts: Vec<_> = counts
        .iter()
        .map(|(name, count)| format!("{name} {count}"))
        .collect();
    println!("faults: {}", counts.join(", "));
    for (outcome, count) in &nemesis.tallies {
        println!("{outcome}: {count}");
    }
    println!("partitions held up {} links", nodes.network.held());
    println!("{}", clients.recorder.summary());
    let checker = OutageChecker::new(outages, &clients.locations, clients.recorder.incidents());
    let mut takeovers = checker.takeover_seconds();
    takeovers.sort_by(f64::total_cmp);
    if let Some(slowest) = takeovers.last() {
        println!(
            "takeovers, amid the other faults: median {:.2} s, slowest {slowest:.2} s",
            takeovers[takeovers.len() / 2]
        );
    }
    let mut unfenced = None;
    let checked = clients
        .recorder
        .finish(|attempt| checker.cut_off(attempt))
        .and_then(|()| {
            let inspect =
                |record: &_| unfenced = unfenced.or(checker.is_unfenced(record).then_some(*record));
            check_files(
                &[nodes.testbed.directory().join("history")],
                porcupine,
                inspect,
            )
        });
    let fenced = unfenced.map_or(Ok(()), |call| {
        Err(anyhow!("a fenced gateway answered a call: {call}"))
    });
    vec![checked, fenced, checker.check_incidents()]
}
