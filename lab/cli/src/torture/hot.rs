//! `stonework-lab hot`: thousands of clients, each with its own key and connections, on a few
//! blocks.
//!
//! Under such contention, reads could take ever more rounds and servers could hold ever more
//! versions. This checks that both stay bounded, and that the history stays linearizable.
//!
//! The clients need more descriptors than one process may have, so the program runs itself as
//! several workers. Each says `ready`, is told when to stop, records a history of its own, and ends
//! with its counts as a line of JSON.
//!
//! With `--faults`, some clients die in the middle of a write, others lie, and so does one server.
//! The volume then has cold blocks too, on which nothing but a close can remove what
//! they leave.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command as Program, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hdrhistogram::Histogram;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use stonework_client::{Access, Node, Reply, Runtime, Volume};
use stonework_control::{Confidence, ManagerClient, NodeConfig, Role, VolumeSpec};
use stonework_dev::{Cluster, Shape};
use stonework_lab_harness::nbd::{Command, Export, Request};
use stonework_lab_harness::{Profile, Workload};
use stonework_lab_history::clock::{Clock, monotonic_ns};
use stonework_lab_lies::{client, server};
use stonework_map::NodeKey;

use crate::torture::load::{Call, Caller, Recorder};
use crate::torture::manual::check_files;
use crate::torture::nodes::{MANAGER, TIMEOUT};
use crate::torture::testbed::{Testbed, TestbedArguments};

const VOLUME: &str = "hot";
const BLOCK_BYTES: u32 = 4096;
const SETTLE_LIMIT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The most blocks that a server may hold in its logs, whoever their writers are.
const MAX_LOGGED_BLOCKS: u64 = 131_072;
const LYING_SERVER: &str = "server-0";
/// The volume's size with `--faults`.
const HOT_AND_COLD_BLOCKS: u64 = 1024;
/// One client in this many dies.
const DYING_ONE_IN: usize = 20;
/// The last count is of this many rounds or more.
const MAX_ROUNDS: usize = 8;

/// Start a cluster, and have thousands of clients rewrite and read a few blocks as fast as they can
#[derive(clap::Args)]
pub struct Arguments {
    /// Each has its own key and connections, and one call in progress at all times
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// The blocks that they share
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..=1024))]
    blocks: u64,
    /// Seconds of load
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// The processes that the clients are spread over
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    processes: u32,
    /// Fail if a smaller percentage of the reads takes at most three rounds
    #[arg(long, default_value_t = 99.0)]
    three_round_percent: f64,
    /// One client in twenty dies in a write, others lie, and one server lists blocks and reports
    /// garbage falsely
    #[arg(long)]
    faults: bool,
    /// Kill the manager once all clients are connected, so that no close can empty the log
    #[arg(long, conflicts_with = "faults")]
    without_manager: bool,
    #[command(flatten)]
    testbed: TestbedArguments,
}

/// What `hot` tells each of its workers.
#[derive(clap::Args)]
pub struct WorkerArguments {
    admin_config: PathBuf,
    history: PathBuf,
    clients: u32,
    blocks: u64,
    #[arg(long)]
    faults: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Counts {
    reads_by_rounds: [u64; MAX_ROUNDS + 1],
    /// A histogram, as pairs of microseconds and calls.
    latencies: Vec<(u64, u64)>,
    /// The number of calls by each client that did not die.
    calls_by_client: Vec<u64>,
}

/// A worker process, which is killed when this is dropped.
struct Worker {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    fn start(
        testbed: &Testbed,
        history: &Path,
        clients: u32,
        arguments: &Arguments,
    ) -> Result<Self> {
        let mut program = Program::new(std::env::current_exe()?);
        program
            .arg("hot-worker")
            .arg(testbed.cluster.admin_config())
            .arg(history);
        program
            .args([clients.to_string(), arguments.blocks.to_string()])
            .args(arguments.faults.then_some("--faults"));
        program.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = program.spawn()?;
        Ok(Self {
            output: BufReader::new(child.stdout.take().context("no pipe")?).lines(),
            child,
        })
    }

    fn line(&mut self) -> Result<String> {
        Ok(self.output.next().context("a worker has failed")??)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
    }
}

/// Fails unless the history is linearizable, every call ends, reads are brief and the extra
/// versions go away.
pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments {
        clients,
        blocks,
        processes,
        ..
    } = *arguments;
    let code = arguments.testbed.code;
    ensure!(
        !arguments.faults || blocks <= HOT_AND_COLD_BLOCKS / 2,
        "--faults needs half of the blocks to be cold"
    );
    // The lying server must be a member of the volume's group.
    let shape = Shape {
        servers: arguments.faults.then_some(code.width() as u16),
        ..Shape::default()
    };
    let mut testbed = Testbed::create(&arguments.testbed, shape)?;
    testbed.cluster.up()?;
    let mut admin = testbed.cluster.admin()?;
    let size_bytes = if arguments.faults {
        HOT_AND_COLD_BLOCKS
    } else {
        blocks
    } * u64::from(BLOCK_BYTES);
    admin.create_volume(VolumeSpec {
        name: VOLUME.into(),
        size_bytes,
        block_bytes: BLOCK_BYTES,
        code,
    })?;
    if arguments.faults {
        server::set_mode(
            &testbed.cluster,
            LYING_SERVER,
            server::Mode::Overlist,
            &std::env::current_exe()?,
        )?;
    }

    let started = Instant::now();
    let mut histories: Vec<_> = (0..processes)
        .map(|index| testbed.directory().join(format!("history-{index}")))
        .collect();
    let start = |(index, history): (u32, &PathBuf)| {
        Worker::start(&testbed, history, (clients + index) / processes, arguments)
    };
    let mut workers = (0..)
        .zip(&histories)
        .map(start)
        .collect::<Result<Vec<_>>>()?;
    workers
        .iter_mut()
        .try_for_each(|worker| worker.line().map(drop))?;
    println!(
        "{clients} clients attached and connected at {code} in {:.1} s",
        started.elapsed().as_secs_f64()
    );

    if arguments.without_manager {
        testbed.cluster.kill(MANAGER)?;
    }
    let end_ns = monotonic_ns() + arguments.duration * 1_000_000_000;
    for worker in &mut workers {
        writeln!(worker.child.stdin.as_mut().context("no pipe")?, "{end_ns}")?;
    }
    let liars_history = testbed.directory().join("history-of-liars");
    let (counts, versions, lies) = std::thread::scope(|scope| {
        let finish = |worker: &mut Worker| Ok(serde_json::from_str(&worker.line()?)?);
        let counts = scope.spawn(move || {
            workers
                .iter_mut()
                .map(finish)
                .collect::<Result<Vec<Counts>>>()
        });
        let lies = scope.spawn(|| {
            if arguments.faults {
                lie(&testbed.cluster, &liars_history, blocks, end_ns)
            } else {
                Ok(())
            }
        });
        let load_has_ended = || counts.is_finished() && lies.is_finished();
        let resumed = match arguments.without_manager {
            true => start_manager_after(&testbed.cluster, load_has_ended),
            false => Ok(()),
        };
        let liar = arguments.faults.then_some(LYING_SERVER);
        let versions = resumed.and_then(|()| watch_versions(&mut admin, liar, load_has_ended));
        let lies = lies
            .join()
            .unwrap_or_else(|_| bail!("the liars have failed"));
        (
            counts
                .join()
                .unwrap_or_else(|_| bail!("the workers cannot be heard")),
            versions,
            lies,
        )
    });
    histories.extend(arguments.faults.then_some(liars_history));
    println!(
        "the volume has had {} generations",
        admin.show_volume(VOLUME)?.generation
    );
    let blamed = check_suspects(&mut admin, arguments.faults);
    let counted = counts.and_then(|counts| report(&counts, arguments));
    let died = testbed
        .cluster
        .nodes()
        .into_iter()
        .find(|node| node.pid().is_none());
    let alive = died.map_or(Ok(()), |node| bail!("{} died by itself", node.name));
    let checked = check_files(&histories, false, |_| {});
    testbed.conclude([counted, versions, lies, blamed, checked, alive])
}

fn start_manager_after(cluster: &Cluster, load_has_ended: impl Fn() -> bool) -> Result<()> {
    while !load_has_ended() {
        std::thread::sleep(POLL_INTERVAL);
    }
    cluster.start(&[MANAGER]).map(drop)
}

/// Has one lying client after another attack a hot block, until `end_ns`.
fn lie(cluster: &Cluster, history: &Path, blocks: u64, end_ns: u64) -> Result<()> {
    use client::Mode::*;
    let target = client::Target::of(cluster)?;
    let recorder = Recorder::create(history, Clock::local())?;

    let modes = [
        Hoard,
        OnlyAnnounce,
        PartialCommit,
        MixedBlocks,
        LargestStamp,
        ForgedTags,
    ]
    .into_iter()
    .cycle();
    for mode in modes.take_while(|_| monotonic_ns() < end_ns) {
        let mut caller = Caller::new(&recorder, VOLUME);
        let block = rand::random_range(0..blocks);
        caller.connected(BLOCK_BYTES);
        let request = Request {
            command: Command::Write,
            offset: block * u64::from(BLOCK_BYTES),
            length: BLOCK_BYTES,
        };
        let calls = [caller.begin(request), caller.begin(request)];
        let values = calls.map(|call| {
            let mut value = vec![0; BLOCK_BYTES as usize];
            caller.fill(call, &mut value);
            value
        });

        let league = vec![LYING_SERVER.into()];
        let duration = Duration::from_secs(3);
        let plan = client::Plan {
            mode,
            volume: VOLUME.into(),
            block,
            values,
            league,
            duration,
            seed: rand::random(),
        };
        let report = client::attack(&target, &plan)?;
        report
            .may_have_written
            .iter()
            .try_for_each(|value| caller.may_have_written(calls[0], value))?;
        ensure!(
            report.breaches.is_empty(),
            "correct servers agreed to {}",
            report.breaches.join("; ")
        );
        std::thread::sleep(Duration::from_secs(1));
    }
    recorder.finish(|_| None)
}

/// Fails if a correct node is accused of anything but being slow, which any node may be under such
/// a load.
fn check_suspects(admin: &mut ManagerClient, has_liars: bool) -> Result<()> {
    let is_liar = |name: &str| has_liars && (name == LYING_SERVER || name.starts_with("liar-"));
    let suspects = admin.status()?.suspects;
    let blamed = suspects
        .iter()
        .find(|suspect| suspect.weight > Confidence::Slow && !is_liar(&suspect.name));
    blamed.map_or(Ok(()), |suspect| {
        bail!(
            "{} is honest, and is said to be one who {}",
            suspect.name,
            suspect.misbehaviour
        )
    })
}

/// Follows what the servers say that they hold beyond one version of each block. A `liar` shows its
/// own garbage to nobody, and so keeps it, but within the same bound as the others.
fn watch_versions(
    admin: &mut ManagerClient,
    liar: Option<&str>,
    load_has_ended: impl Fn() -> bool,
) -> Result<()> {
    let (mut peak_pending, mut ended) = (0, None);
    let held = loop {
        if ended.is_none() && load_has_ended() {
            ended = Some(Instant::now());
        }
        std::thread::sleep(POLL_INTERVAL);
        let mut servers = admin.list_servers()?;
        peak_pending = servers
            .iter()
            .map(|server| server.pending_versions)
            .fold(peak_pending, u64::max);
        servers.retain(|server| Some(server.name.as_str()) != liar);
        let held: u64 = servers.iter().map(|server| server.pending_versions).sum();
        if ended.is_some_and(|ended| held == 0 || ended.elapsed() > SETTLE_LIMIT) {
            break held;
        }
    };
    println!("versions in the log of one server, at their peak: {peak_pending}");
    ensure!(
        peak_pending <= MAX_LOGGED_BLOCKS,
        "a server held more than {MAX_LOGGED_BLOCKS} blocks in logs"
    );
    ensure!(
        held == 0,
        "the servers hold {held} extra versions {} s after the end",
        SETTLE_LIMIT.as_secs()
    );
    ended.inspect(|ended| {
        println!(
            "back to one version of each block {:.1} s after the end",
            ended.elapsed().as_secs_f64()
        )
    });
    Ok(())
}

fn report(counts: &[Counts], arguments: &Arguments) -> Result<()> {
    let mut latencies = Histogram::<u64>::new(3)?;
    counts
        .iter()
        .flat_map(|counts| &counts.latencies)
        .try_for_each(|&(us, calls)| latencies.record_n(us, calls))?;
    let milliseconds = |quantile| latencies.value_at_quantile(quantile) as f64 / 1e3;
    let calls = latencies.len();
    let rate = latencies.len() / arguments.duration.max(1);
    let median = milliseconds(0.5);
    let p99 = milliseconds(0.99);
    let slowest = milliseconds(1.0);
    println!(
        "{calls} calls, {rate} a second: median {median:.1} ms, p99 {p99:.1} ms, slowest {slowest:.1} ms"
    );
    let by_client = || {
        counts
            .iter()
            .flat_map(|counts| &counts.calls_by_client)
            .copied()
    };
    println!(
        "calls by one client: {} to {}",
        by_client().min().unwrap_or(0),
        by_client().max().unwrap_or(0)
    );

    let reads: Vec<u64> = (0..=MAX_ROUNDS)
        .map(|rounds| counts.iter().map(|it| it.reads_by_rounds[rounds]).sum())
        .collect();
    let percent = 100.0 * reads[..=3].iter().sum::<u64>() as f64 / reads.iter().sum::<u64>() as f64;
    println!(
        "reads of 1, 2, … {MAX_ROUNDS} or more rounds: {:?}; {percent:.3}% took at most three",
        &reads[1..]
    );
    ensure!(
        percent >= arguments.three_round_percent,
        "too many reads took more than three rounds"
    );
    Ok(())
}

/// Runs a worker process, which plays some of the clients.
pub fn run_worker(arguments: &WorkerArguments) -> Result<()> {
    stonework_net::raise_descriptor_limit()?;
    let config = NodeConfig::load(&arguments.admin_config)?;
    let runtime = Runtime::new()?;
    let mut admin = config.client()?;
    let recorder = Recorder::create(&arguments.history, Clock::local())?;
    let mut clients = Vec::new();
    for _ in 0..arguments.clients {
        let key = NodeKey::from_seed(rand::random());
        let mut caller = Caller::new(&recorder, VOLUME);
        let name = format!("client-{:x}", caller.client);
        admin.add_node(&name, key.public(), Role::Client)?;
        admin.attach(VOLUME, &name, Access::Shared, false)?;
        caller.connected(BLOCK_BYTES);
        let node = Node::new(&runtime, key, config.manager.clone())?;
        clients.push(Client {
            caller,
            volume: node.open(VOLUME)?,
            node,
            dies_at_ns: u64::MAX,
        });
    }
    // One call each makes the connections. With no end in the future, none makes a second.
    run_load(&mut clients, arguments.blocks, 0)?;
    println!("ready");
    let end_ns: u64 = std::io::stdin()
        .lines()
        .next()
        .context("`hot` has ended")??
        .parse()?;
    for client in clients
        .iter_mut()
        .step_by(DYING_ONE_IN)
        .filter(|_| arguments.faults)
    {
        client.dies_at_ns = rand::random_range(monotonic_ns().min(end_ns)..=end_ns);
    }
    let counts = run_load(&mut clients, arguments.blocks, end_ns).and_then(|counts| {
        // What the dead left must read alike before and after it is collected, so one survivor
        // reads it.
        let cold = if arguments.faults {
            arguments.blocks..HOT_AND_COLD_BLOCKS
        } else {
            0..0
        };
        let survivor = clients
            .iter_mut()
            .find(|client| client.dies_at_ns == u64::MAX);
        survivor
            .map_or(Ok(()), |client| {
                cold.into_iter().try_for_each(|block| client.read(block))
            })
            .map(|()| counts)
    });
    recorder.finish(|_| None)?;
    println!("{}", serde_json::to_string(&counts?)?);
    Ok(())
}

struct Client {
    caller: Caller,
    node: Node,
    volume: Volume,
    dies_at_ns: u64,
}

impl Client {
    fn begin(&mut self, command: Command, block: u64) -> Call {
        self.caller.begin(Request {
            command,
            offset: block * u64::from(BLOCK_BYTES),
            length: BLOCK_BYTES,
        })
    }

    fn read(&mut self, block: u64) -> Result<()> {
        let call = self.begin(Command::Read, block);
        let result = self
            .volume
            .start(self.caller.library_request(call))
            .wait_for(TIMEOUT);
        let Ok(result) = result else {
            bail!("block {block} cannot be read")
        };
        ensure!(
            self.caller.library_ended(call, result)?,
            "the read of block {block} failed"
        );
        Ok(())
    }

    /// Starts a write that reaches any number of the servers, on any block, and is never heard from
    /// again.
    fn die(&mut self) {
        let call = self.begin(Command::Write, rand::random_range(0..HOT_AND_COLD_BLOCKS));
        let mut servers = self.volume.servers_at(0);
        servers.shuffle(&mut rand::rng());
        servers.truncate(rand::random_range(0..servers.len()));
        self.node.avoid(servers);

        let write = self.volume.start(self.caller.library_request(call));
        let volume = self.volume.clone();
        std::thread::spawn(move || {
            drop(write.wait_for(Duration::from_millis(rand::random_range(0..1000))));
            volume.close();
        });
        self.caller.gave_up(call);
    }
}

fn run_load(clients: &mut [Client], blocks: u64, end_ns: u64) -> Result<Counts> {
    let (answer, answers) = mpsc::channel();
    let size_bytes = blocks * u64::from(BLOCK_BYTES);
    let export = Export {
        size_bytes,
        minimum_bytes: BLOCK_BYTES,
        preferred_bytes: BLOCK_BYTES,
        can_zero: false,
    };
    let mut workload = Workload::new(Profile::Pages { write_share: 0.5 }, export, 0..size_bytes);
    let mut begin = |index: usize, client: &mut Client| {
        let call = client.caller.begin(workload.next(&mut rand::rng()));
        let answer = answer.clone();
        client
            .volume
            .submit(client.caller.library_request(call), move |result| {
                drop(answer.send((index, call, result)))
            });
    };
    clients
        .iter_mut()
        .enumerate()
        .for_each(|(index, client)| begin(index, client));
    let mut counts = Counts {
        calls_by_client: vec![0; clients.len()],
        ..Counts::default()
    };
    let mut open = clients.len();
    let mut latencies = Histogram::<u64>::new(3)?;
    while open > 0 {
        let timeout = TIMEOUT + Duration::from_nanos(end_ns.saturating_sub(monotonic_ns()));
        let (index, call, result) = answers
            .recv_timeout(timeout)
            .with_context(|| format!("{open} calls starved"))?;
        latencies.record((monotonic_ns() - call.invoked_ns) / 1000)?;
        counts.calls_by_client[index] += 1;
        if let Ok(Reply::Read { rounds, .. }) = result {
            counts.reads_by_rounds[MAX_ROUNDS.min(rounds as usize)] += 1;
        }
        let error = result.as_ref().err().copied();
        ensure!(
            clients[index].caller.library_ended(call, result)?,
            "{:?} failed: {error:?}",
            call.request
        );
        match monotonic_ns() {
            now_ns if now_ns >= clients[index].dies_at_ns => clients[index].die(),
            now_ns if now_ns < end_ns => {
                begin(index, &mut clients[index]);
                continue;
            }
            _ => {}
        }
        open -= 1;
    }
    let survivors = counts
        .calls_by_client
        .iter()
        .zip(&*clients)
        .filter(|(_, client)| client.dies_at_ns == u64::MAX);
    counts.calls_by_client = survivors.map(|(&calls, _)| calls).collect();
    counts.latencies = latencies
        .iter_recorded()
        .map(|step| (step.value_iterated_to(), step.count_at_value()))
        .collect();
    Ok(counts)
}
