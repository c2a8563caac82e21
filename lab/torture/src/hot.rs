//! Thousands of clients, each with its own key and connections, on a few blocks.
//!
//! The clients need more descriptors than one process may have, so this program runs itself as several workers. Each
//! says `ready`, is told when to stop, records a history of its own, and ends with its counts as a line of JSON.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command as Program, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use stonework_client::{Access, Node, Reply, Runtime, Volume};
use stonework_control::{ManagerClient, NodeConfig, Role, VolumeSpec};
use stonework_dev::Shape;
use stonework_lab_history::clock::{Clock, monotonic_ns};
use stonework_lab_nbd::{Command, Request};
use stonework_map::NodeKey;

use crate::by_hand::check_files;
use crate::load::{Caller, Recorder};
use crate::nodes::PATIENCE;
use crate::testbed::{Testbed, TestbedArguments};

const VOLUME: &str = "hot";
const BLOCK_BYTES: u32 = 4096;
const SETTLE_LIMIT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The last count is of this many rounds or more.
const MOST_ROUNDS: usize = 8;

/// Start a cluster, and have thousands of clients rewrite and read a few blocks as fast as they can
#[derive(clap::Args)]
pub struct Arguments {
    /// Each has its own key and connections, and one call in progress at all times
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// The blocks that they share, all in one group
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..=1024))]
    blocks: u64,
    /// Seconds of load
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// The processes that the clients are spread over
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    processes: u32,
    /// Fail if a smaller percentage of the reads takes at most two rounds
    #[arg(long, default_value_t = 99.0)]
    two_round_percent: f64,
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
}

#[derive(Default, Serialize, Deserialize)]
struct Counts {
    reads_by_rounds: [u64; MOST_ROUNDS + 1],
    /// A histogram, as pairs of microseconds and calls.
    latencies: Vec<(u64, u64)>,
    calls_by_client: Vec<u64>,
}

/// Dropping it ends the process.
struct Worker {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    fn start(testbed: &Testbed, history: &Path, clients: u32, blocks: u64) -> Result<Self> {
        let mut program = Program::new(std::env::current_exe()?);
        program.arg("hot-worker").arg(testbed.cluster.admin_config()).arg(history);
        program.args([clients.to_string(), blocks.to_string()]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = program.spawn()?;
        Ok(Self { output: BufReader::new(child.stdout.take().context("no pipe")?).lines(), child })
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

/// Fails unless the history is linearizable, every call ends, reads are brief and the extra versions go away.
pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { clients, blocks, processes, .. } = *arguments;
    let code = arguments.testbed.code;
    let mut testbed = Testbed::create(&arguments.testbed, Shape::default())?;
    testbed.cluster.up()?;
    let mut admin = testbed.cluster.admin()?;
    let size_bytes = blocks * u64::from(BLOCK_BYTES);
    admin.create_volume(VolumeSpec { name: VOLUME.into(), size_bytes, block_bytes: BLOCK_BYTES, code })?;

    let started = Instant::now();
    let histories: Vec<_> = (0..processes).map(|index| testbed.directory().join(format!("history-{index}"))).collect();
    let start =
        |(index, history): (u32, &PathBuf)| Worker::start(&testbed, history, (clients + index) / processes, blocks);
    let mut workers = (0..).zip(&histories).map(start).collect::<Result<Vec<_>>>()?;
    workers.iter_mut().try_for_each(|worker| worker.line().map(drop))?;
    println!("{clients} clients attached and connected at {code} in {:.1} s", started.elapsed().as_secs_f64());

    let end_ns = monotonic_ns() + arguments.duration * 1_000_000_000;
    for worker in &mut workers {
        writeln!(worker.child.stdin.as_mut().context("no pipe")?, "{end_ns}")?;
    }
    let (counts, versions) = std::thread::scope(|scope| {
        let finish = |worker: &mut Worker| Ok(serde_json::from_str(&worker.line()?)?);
        let counts = scope.spawn(move || workers.iter_mut().map(finish).collect::<Result<Vec<Counts>>>());
        let versions = watch_versions(&mut admin, || counts.is_finished());
        (counts.join().unwrap_or_else(|_| bail!("the workers cannot be heard")), versions)
    });
    let counted = counts.and_then(|counts| report(&counts, arguments));
    let died = testbed.cluster.nodes().into_iter().find(|node| node.pid().is_none());
    let alive = died.map_or(Ok(()), |node| bail!("{} died by itself", node.name));
    testbed.conclude([counted, versions, check_files(&histories, false, |_| {}), alive, testbed.check_logs()])
}

/// Follows what the servers say that they hold beyond one version of each block.
fn watch_versions(admin: &mut ManagerClient, load_has_ended: impl Fn() -> bool) -> Result<()> {
    let (mut most_pending, mut most_recent, mut ended) = (0, 0, None);
    let held = loop {
        if ended.is_none() && load_has_ended() {
            ended = Some(Instant::now());
        }
        std::thread::sleep(POLL_INTERVAL);
        let servers = admin.list_servers()?;
        most_pending = servers.iter().map(|server| server.pending_versions).fold(most_pending, u64::max);
        most_recent = servers.iter().map(|server| server.recent_versions).fold(most_recent, u64::max);
        let held: u64 = servers.iter().map(|server| server.pending_versions + server.recent_versions).sum();
        if ended.is_some_and(|ended| held == 0 || ended.elapsed() > SETTLE_LIMIT) {
            break held;
        }
    };
    println!("versions on one server, at their peaks: {most_pending} pending, {most_recent} recent");
    ensure!(held == 0, "the servers hold {held} extra versions {} s after the end", SETTLE_LIMIT.as_secs());
    ended.inspect(|ended| {
        println!("back to one version of each block {:.1} s after the end", ended.elapsed().as_secs_f64())
    });
    Ok(())
}

fn report(counts: &[Counts], arguments: &Arguments) -> Result<()> {
    let mut latencies = Histogram::<u64>::new(3)?;
    counts.iter().flat_map(|counts| &counts.latencies).try_for_each(|&(us, calls)| latencies.record_n(us, calls))?;
    let milliseconds = |quantile| latencies.value_at_quantile(quantile) as f64 / 1e3;
    let (calls, rate) = (latencies.len(), latencies.len() / arguments.duration.max(1));
    let (median, p99, slowest) = (milliseconds(0.5), milliseconds(0.99), milliseconds(1.0));
    println!("{calls} calls, {rate} a second: median {median:.1} ms, p99 {p99:.1} ms, slowest {slowest:.1} ms");
    let by_client = || counts.iter().flat_map(|counts| &counts.calls_by_client).copied();
    println!("calls by one client: {} to {}", by_client().min().unwrap_or(0), by_client().max().unwrap_or(0));

    let reads: Vec<u64> =
        (0..=MOST_ROUNDS).map(|rounds| counts.iter().map(|it| it.reads_by_rounds[rounds]).sum()).collect();
    let percent = 100.0 * reads[..=2].iter().sum::<u64>() as f64 / reads.iter().sum::<u64>() as f64;
    println!("reads of 1, 2, … {MOST_ROUNDS} or more rounds: {:?}; {percent:.3}% took at most two", &reads[1..]);
    ensure!(percent >= arguments.two_round_percent, "too many reads took more than two rounds");
    Ok(())
}

/// Plays some of the clients.
pub fn run_worker(arguments: &WorkerArguments) -> Result<()> {
    stonework_net::raise_descriptor_limit()?;
    let (config, runtime) = (NodeConfig::load(&arguments.admin_config)?, Runtime::new()?);
    let (mut admin, recorder) = (config.client()?, Recorder::create(&arguments.history, Clock::local())?);
    let mut clients = Vec::new();
    for _ in 0..arguments.clients {
        let (key, mut caller) = (NodeKey::from_seed(rand::random()), Caller::new(&recorder, VOLUME));
        let name = format!("client-{:x}", caller.client);
        admin.add_node(&name, key.public(), Role::Client)?;
        admin.attach(VOLUME, &name, Access::Shared, false)?;
        caller.connected(BLOCK_BYTES);
        clients.push((caller, Node::new(&runtime, key, config.manager.clone())?.open(VOLUME)?));
    }
    // One call each makes the connections. With no end in the future, none makes a second.
    storm(&mut clients, arguments.blocks, 0)?;
    println!("ready");
    let end_ns = std::io::stdin().lines().next().context("`hot` has ended")??.parse()?;
    let counts = storm(&mut clients, arguments.blocks, end_ns);
    recorder.finish(|_| None)?;
    println!("{}", serde_json::to_string(&counts?)?);
    Ok(())
}

fn storm(clients: &mut [(Caller, Volume)], blocks: u64, end_ns: u64) -> Result<Counts> {
    let (answer, answers) = mpsc::channel();
    let begin = |index: usize, (caller, volume): &mut (Caller, Volume)| {
        let command = if rand::random() { Command::Write } else { Command::Read };
        let offset = rand::random_range(0..blocks) * u64::from(BLOCK_BYTES);
        let (call, answer) = (caller.begin(Request { command, offset, length: BLOCK_BYTES }), answer.clone());
        volume.submit(caller.library_request(call), move |result| drop(answer.send((index, call, result))));
    };
    clients.iter_mut().enumerate().for_each(|(index, client)| begin(index, client));
    let mut counts = Counts { calls_by_client: vec![0; clients.len()], ..Counts::default() };
    let (mut open, mut latencies) = (clients.len(), Histogram::<u64>::new(3)?);
    while open > 0 {
        let patience = PATIENCE + Duration::from_nanos(end_ns.saturating_sub(monotonic_ns()));
        let (index, call, result) = answers.recv_timeout(patience).with_context(|| format!("{open} calls starved"))?;
        latencies.record((monotonic_ns() - call.invoked_ns) / 1000)?;
        counts.calls_by_client[index] += 1;
        if let Ok(Reply::Read { rounds, .. }) = result {
            counts.reads_by_rounds[MOST_ROUNDS.min(rounds as usize)] += 1;
        }
        let error = result.as_ref().err().copied();
        ensure!(clients[index].0.library_ended(call, result)?, "{:?} failed: {error:?}", call.request);
        if monotonic_ns() < end_ns { begin(index, &mut clients[index]) } else { open -= 1 }
    }
    counts.latencies =
        latencies.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect();
    Ok(counts)
}
