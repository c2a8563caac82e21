//! `stonework-lab commits`: real managers under a fleet's commits, on one machine.
//!
//! A real fleet of the target's size needs hundreds of cores, most of them for data that the manager never
//! sees. So here the servers and hosts are stand-ins that store nothing. They have real keys and links, and
//! send the manager what real ones would.

mod failover;
mod host;
mod managers;
mod server;
mod worker;

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stonework_control::{Health, ManagerClient, Role, VolumeSpec};
use stonework_dev::wait_until;
use stonework_map::{Access, Code, NodeKey};

use self::failover::Failover;
use self::managers::Managers;
use self::server::Restarts;
pub use self::worker::run_worker;
use self::worker::{Job, MAX_HOSTS, Seed, Worker};

const RACKS: usize = 30;
const VOLUME_BYTES: u64 = 50 << 30;
const ADMINS: usize = 128;
const ROLL_PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(120);

/// Measures the manager alone: how many commits it carries, and how long they wait when it is killed.
#[derive(clap::Args)]
pub struct Arguments {
    /// How many servers there are.
    #[arg(long, default_value_t = 600)]
    servers: usize,
    /// How many gateways there are.
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    hosts: u32,
    /// How many volumes each of them holds.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    volumes_each: u32,
    /// The volumes' code.
    #[arg(long, default_value_t)]
    code: Code,
    /// The commits that are offered in a second.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The length of each step.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// A member of etcd, which two managers then share under a new prefix. Without any, one manager has the
    /// embedded database, and is restarted.
    #[arg(long, value_name = "URL")]
    etcd: Vec<String>,
    /// At the end, restart all servers with the manager, and then the racks one after another.
    #[arg(long)]
    restarts: bool,
}

/// What the stand-ins have seen.
#[derive(Default)]
struct Tally {
    /// How long each commit of this step has taken, with its repeats.
    times: Vec<Duration>,
    failure: Option<anyhow::Error>,
}

type SharedTally = Arc<Mutex<Tally>>;

/// Runs the command.
pub fn run(arguments: &Arguments) -> Result<()> {
    stonework_net::raise_descriptor_limit()?;
    let mut managers = Managers::start(&arguments.etcd)?;
    let (tally, mut admin) = (SharedTally::default(), managers.admin());
    let length = Duration::from_secs(arguments.seconds);
    let step = |name, managers: &Managers, work: &mut dyn FnMut() -> Result<()>| {
        measure(name, managers, &tally, work)
    };
    let wait = &mut || {
        thread::sleep(length);
        Ok(())
    };

    println!("step      seconds  commits/s   p50 ms   p99 ms   max ms  loop's cores  all cores");
    let restarts = Vec::from_iter((0..arguments.servers).map(|_| Arc::<Restarts>::default()));
    let servers = server::start_all(&restarts, &managers, &tally)?;
    let hosts = Vec::from_iter((0..arguments.hosts).map(|host| {
        let names = (0..arguments.volumes_each).map(|index| format!("volume-{host}-{index}"));
        (rand::random(), names.collect())
    }));
    step("create", &managers, &mut || {
        create_volumes(&hosts, arguments.code, &admin)
    })?;

    let mut workers = Vec::new();
    step("open", &managers, &mut || {
        let (opening, opened) = mpsc::channel();
        for hosts in hosts.chunks(MAX_HOSTS) {
            let job = Job {
                manager: managers.address.clone(),
                servers: servers.clone(),
                hosts: hosts.into(),
                mean_gap: Duration::from_secs(arguments.hosts.into()) / arguments.rate,
            };
            workers.push(Worker::start(&job, &tally, opening.clone())?);
        }
        drop(opening);
        let _ = opened.recv();
        Ok(())
    })?;
    step("idle", &managers, wait)?;

    workers.iter_mut().try_for_each(Worker::begin_commits)?;
    step("commits", &managers, wait)?;
    step("top", &managers, &mut || watch_like_top(&mut admin, length))?;
    let failover = Failover::begin(managers.kill_leader()?);
    step("failover", &managers, &mut || {
        failover.follow(arguments.servers, &mut admin)?;
        thread::sleep(length.saturating_sub(failover.age()));
        Ok(())
    })?;
    step("after", &managers, wait)?;
    wait_for("the commits to go on", || {
        Ok(tally.lock().unwrap().times.len() >= hosts.len().min(arguments.rate as usize))
    })?;
    wait_for("the cluster to be ok", || {
        Ok(admin.status()?.health == Health::Ok)
    })?;
    if !arguments.restarts {
        return Ok(());
    }

    let await_servers = || {
        wait_for("the servers to speak for their logs", || {
            Ok(restarts.iter().all(|it| it.are_done()))
        })
    };
    managers.kill_all_and_start_one()?;
    restarts.iter().for_each(|it| it.order());
    step("cut", &managers, &mut || await_servers())?;
    step("after", &managers, wait)?;
    step("roll", &managers, &mut || {
        for rack in 0..RACKS {
            let servers = restarts.iter().skip(rack).step_by(RACKS);
            servers.for_each(|it| it.order());
            thread::sleep(ROLL_PAUSE);
        }
        await_servers()
    })?;
    step("status", &managers, &mut || Ok(admin.status().map(drop)?))
}

fn wait_for(what: &str, is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let is_done = wait_until(PATIENCE, Duration::from_millis(100), is_done)?;
    ensure!(is_done, "it takes too long for {what}");
    Ok(())
}

/// Prints one row, of the commits that end during the work.
fn measure(
    name: &str,
    managers: &Managers,
    tally: &SharedTally,
    work: &mut dyn FnMut() -> Result<()>,
) -> Result<()> {
    let (started, before) = (Instant::now(), managers.cpu_seconds()?);
    work()?;
    let (seconds, after) = (started.elapsed().as_secs_f64(), managers.cpu_seconds()?);
    let Tally { mut times, failure } = std::mem::take(&mut *tally.lock().unwrap());
    failure.map_or(Ok(()), Err)?;

    times.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        let time = times.get(times.len().saturating_sub(1) * percent / 100);
        time.map_or(0.0, |it| it.as_secs_f64() * 1e3)
    });
    let [own, all] = [0, 1].map(|index| (after[index] - before[index]) / seconds);
    let rate = times.len() as f64 / seconds;
    println!(
        "{name:8} {seconds:8.1} {rate:10.0} {p50:8.1} {p99:8.1} {max:8.0} {own:13.2} {all:10.2}"
    );
    Ok(())
}

/// Starts a stand-in's thread, which lasts as long as this process. Its failure fails the step.
fn spawn(
    tally: &SharedTally,
    work: impl FnOnce(&SharedTally) -> Result<()> + Send + 'static,
) -> Result<()> {
    let tally = tally.clone();
    let run = move || {
        if let Err(error) = work(&tally) {
            tally.lock().unwrap().failure.get_or_insert(error);
        }
    };
    thread::Builder::new().stack_size(512 << 10).spawn(run)?;
    Ok(())
}

fn new_key() -> NodeKey {
    NodeKey::from_seed(rand::random())
}

/// Registers the hosts, and attaches their volumes.
fn create_volumes(hosts: &[(Seed, Vec<String>)], code: Code, admin: &ManagerClient) -> Result<()> {
    let create = |first: usize, mut admin: ManagerClient| -> Result<()> {
        for (index, (seed, names)) in hosts.iter().enumerate().skip(first).step_by(ADMINS) {
            let host = format!("host-{index}");
            admin.add_node(&host, NodeKey::from_seed(*seed).public(), Role::Gateway)?;
            for name in names {
                admin.create_volume(VolumeSpec {
                    name: name.clone(),
                    size_bytes: VOLUME_BYTES,
                    block_bytes: 4096,
                    code,
                })?;
                admin.attach(name, &host, Access::Exclusive, false)?;
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let start = |first| {
            let admin = admin.clone();
            scope.spawn(move || create(first, admin))
        };
        let threads = Vec::from_iter((0..ADMINS).map(start));
        threads.into_iter().try_for_each(|it| it.join().unwrap())
    })
}

/// Asks for an overview once a second, as `stonework top` does.
fn watch_like_top(admin: &mut ManagerClient, length: Duration) -> Result<()> {
    let end = Instant::now() + length;
    while Instant::now() < end {
        admin.overview()?;
        thread::sleep(Duration::from_secs(1));
    }
    Ok(())
}
