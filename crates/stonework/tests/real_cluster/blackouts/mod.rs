//! Recorded guests load three volumes on full disks, while servers fail at the instant of a blackout.
//!
//! A close then finds the log as the crash left it, with f of its members useless and no room to
//! spare. Every guest must go on, and every byte is read, with the [`Fault`] still in place. At the
//! end the record is checked. A seed repeats the faults and the calls, but not how they interleave.
//! For a longer run:
//!
//!     SEED=7 ROUNDS=60 CODE=8+4 cargo test --workspace --test real_cluster blackout -- --nocapture

mod disks;
mod guests;

use std::process::Command;
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use stonework_client::Access;
use stonework_control::{Size, VolumeSpec};
use stonework_dev::{Shape, Signal, binary_or};
use stonework_lab_harness::Fixture;
use stonework_map::Code;

use crate::{MIB, TIMEOUT, eventually};
use guests::{Export, Guests, Plan};

const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];

/// The first volume is overwritten so fast that it is nearly always committing or cleaning. The last
/// is so calm that its writes stay in the log.
const PLANS: [Plan; 3] = [
    Plan {
        name: "busy",
        size_bytes: 16 * MIB,
        block_bytes: 4 << 10,
        guests: 12,
        pause: Duration::from_millis(1),
    },
    Plan {
        name: "wide",
        size_bytes: 64 * MIB,
        block_bytes: 64 << 10,
        guests: 6,
        pause: Duration::from_millis(1),
    },
    Plan {
        name: "calm",
        size_bytes: 8 * MIB,
        block_bytes: 16 << 10,
        guests: 2,
        pause: Duration::from_millis(40),
    },
];

/// What each server takes for its smallest journal, and for the volumes' reserves.
const FIXED_DISK_BYTES: u64 = 10 * MIB;

/// What is wrong with f servers for a whole round.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Dead,
    Paused,
    Wiped,
    RolledBack,
    Rotten,
}

const FAULTS: [Fault; 6] = [
    Fault::None,
    Fault::Dead,
    Fault::Paused,
    Fault::Wiped,
    Fault::RolledBack,
    Fault::Rotten,
];

#[test]
fn servers_that_fail_in_a_blackout_on_full_disks_cost_no_write() {
    let mut run = Run::start();
    for fault in (FAULTS.into_iter().cycle()).take(setting("ROUNDS", FAULTS.len())) {
        run.play_round(fault);
    }
    run.finish();
}

fn setting<T: FromStr>(name: &str, default: T) -> T {
    let parse = |text: String| (text.parse().ok()).unwrap_or_else(|| panic!("bad {name}"));
    env::var(name).map_or(default, parse)
}

struct Run {
    volumes: Vec<Guests>,
    cluster: Fixture,
    random: SmallRng,
    /// The servers that this round's fault keeps dead or paused.
    absent: Vec<String>,
}

impl Run {
    fn start() -> Self {
        let (seed, code) = (setting("SEED", 1), setting("CODE", Code::default()));
        let mut cluster = Fixture::for_test(binary_or(env!("CARGO_BIN_EXE_stonework")));
        let shape = Shape {
            servers: Some(setting("SERVERS", code.width() as u16)),
            gateways: Some(GATEWAYS.len() as u16),
            code: Some(code),
            size: Some(Size(MIB)),
            ..Shape::default()
        };
        cluster.create(shape).unwrap();
        let data_bytes: u64 = PLANS.iter().map(|plan| plan.size_bytes).sum();
        let bytes = FIXED_DISK_BYTES + data_bytes / 4 * 5 / code.data() as u64;
        let store = |_| format!("store.capacity_bytes = {bytes}").parse().unwrap();
        cluster.configure_servers(store).unwrap();
        cluster.up().unwrap();

        let mut admin = cluster.admin().unwrap();
        let start_guests = |(plan, gateway): (Plan, &str)| {
            let spec = VolumeSpec {
                name: plan.name.into(),
                size_bytes: plan.size_bytes,
                block_bytes: plan.block_bytes,
                code,
            };
            admin.create_volume(spec).unwrap();
            (admin.attach(plan.name, gateway, Access::Exclusive, false)).unwrap();
            Guests::start(plan, export(&cluster, plan.name, gateway), seed)
        };
        let plans = PLANS.into_iter().zip(GATEWAYS.into_iter().cycle());
        let volumes: Vec<_> = plans.map(start_guests).collect();
        volumes.iter().for_each(Guests::await_progress);

        Self {
            volumes,
            cluster,
            random: SmallRng::seed_from_u64(seed),
            absent: Vec::new(),
        }
    }

    fn play_round(&mut self, fault: Fault) {
        let victims = self.choose_servers(self.cluster.settings().code.faults());
        let now = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        println!("{now} {fault:?} {victims:?}");
        if fault == Fault::RolledBack {
            self.copy_disks(&victims);
        }

        self.linger();
        let everything = self.everything();
        self.signal(&everything, Signal::STOP);
        (victims.iter()).for_each(|server| self.inflict(fault, server));
        self.linger();
        self.crash_repeatedly();

        let struck = Instant::now();
        self.volumes.iter().for_each(Guests::await_progress);
        let stalled = struck.elapsed();
        self.volumes.iter().for_each(Guests::read_everything);

        let read = Instant::now();
        self.heal(fault, &victims);
        println!(
            "    stalled {stalled:.1?}, healed in {:.1?}",
            read.elapsed()
        );
    }

    /// Takes copies, and lets them grow old.
    fn copy_disks(&mut self, servers: &[String]) {
        for server in servers {
            let disk = self.cluster.node(server).unwrap().data_dir.unwrap();
            self.restart(server, || disks::copy(&disk, &self.cluster.path(server)));
        }
        self.await_health();
        self.volumes.iter().for_each(Guests::await_progress);
        self.linger();
    }

    fn inflict(&mut self, fault: Fault, server: &str) {
        let disk = self.cluster.node(server).unwrap().data_dir.unwrap();
        match fault {
            Fault::None => {}
            Fault::Dead => {
                self.cluster.kill(server).unwrap();
                self.absent.push(server.into());
            }
            Fault::Paused => {
                self.cluster.signal(server, Signal::STOP).unwrap();
                self.absent.push(server.into());
            }
            Fault::Wiped => self.restart(server, || fs::remove_dir_all(&disk).unwrap()),
            Fault::RolledBack => self.restart(server, || {
                fs::remove_dir_all(&disk).unwrap();
                fs::rename(self.cluster.path(server), &disk).unwrap();
            }),
            Fault::Rotten => disks::rot(&disk, &mut self.random),
        }
    }

    /// Damage that lay hidden until a later round would exceed f. Some is found only by a start, and
    /// some only by a scrub.
    fn heal(&mut self, fault: Fault, victims: &[String]) {
        self.absent.clear();
        for server in victims {
            match fault {
                Fault::Dead => self.spawn(server),
                Fault::Paused => self.cluster.signal(server, Signal::CONT).unwrap(),
                Fault::Rotten => self.restart(server, || {}),
                Fault::None | Fault::Wiped | Fault::RolledBack => {}
            }
        }
        self.await_health();

        if fault == Fault::Rotten {
            let mut admin = self.cluster.admin().unwrap();
            let number = admin.start_scrub().unwrap();
            eventually("the scrub ends", || {
                let scrub = admin.status().unwrap().scrub;
                scrub.is_some_and(|it| it.number >= number && it.finished >= it.servers)
            });
            self.await_health();
        }
    }

    /// The first crash strikes the full load, and the others strike starts and closes.
    fn crash_repeatedly(&mut self) {
        let names = &self.everything();
        for remaining in (0..self.random.random_range(1..=4)).rev() {
            self.volumes.iter().for_each(Guests::end_tenure);
            self.signal(names, Signal::KILL);
            for name in names {
                eventually("a node ends", || self.cluster.process(name).is_none());
                self.cluster.kill(name).unwrap();
            }

            self.volumes.iter_mut().for_each(Guests::begin_tenure);
            names.iter().for_each(|name| self.spawn(name));
            if remaining > 0 {
                self.linger();
            }
        }
    }

    /// Reads everything once more after a crash of everything, from the disks alone and without f
    /// servers, and judges the records.
    fn finish(mut self) {
        let victims = self.choose_servers(self.cluster.settings().code.faults());
        (victims.iter()).for_each(|server| self.inflict(Fault::Dead, server));
        self.crash_repeatedly();
        self.volumes.iter().for_each(Guests::await_progress);

        let mut is_right = true;
        for mut guests in self.volumes {
            guests.stop();
            guests.read_everything();
            let (name, verdict) = (guests.name(), guests.judge());
            println!("{name}: {verdict}");
            is_right &= verdict.violations.is_empty() && verdict.reads > 0;
        }
        assert!(is_right, "a record breaks a promise");
    }

    fn await_health(&self) {
        eventually("the manager answers", || {
            self.cluster.admin().unwrap().status().is_ok()
        });
        self.cluster.wait_healthy(TIMEOUT).unwrap();
    }

    /// Every node that is not absent.
    fn everything(&self) -> Vec<String> {
        let names = self.cluster.nodes().into_iter().map(|it| it.name);
        names.filter(|it| !self.absent.contains(it)).collect()
    }

    /// Chooses up to `count` of the servers that are not absent.
    fn choose_servers(&mut self, count: usize) -> Vec<String> {
        let mut names: Vec<_> = (self.cluster.servers().into_iter().map(|it| it.name)).collect();
        names.retain(|name| !self.absent.contains(name));
        names.shuffle(&mut self.random);
        names.truncate(count);
        names
    }

    /// Lets from 10 ms to a second pass, so that the next blow finds the nodes in any state.
    fn linger(&mut self) {
        let milliseconds = 10_f64.powf(self.random.random_range(1.0..3.0));
        thread::sleep(Duration::from_secs_f64(milliseconds / 1000.0));
    }

    /// This fails if one of the nodes has died by itself.
    fn signal(&self, names: &[String], signal: Signal) {
        (names.iter()).for_each(|name| self.cluster.signal(name, signal).unwrap());
    }

    fn restart(&self, server: &str, meanwhile: impl FnOnce()) {
        self.signal(&[server.into()], Signal::KILL);
        self.cluster.kill(server).unwrap();
        meanwhile();
        self.spawn(server);
    }

    /// Starts a node, and does not wait until it is ready.
    fn spawn(&self, name: &str) {
        let node = self.cluster.node(name).unwrap();
        let mut command = Command::new(self.cluster.binary());
        (command.arg(node.role.to_string()).arg("--config")).arg(&node.config);
        self.cluster.spawn(name, command).unwrap();
    }
}

fn export(cluster: &Fixture, volume: &str, gateway: &str) -> Export {
    let uri = cluster.attachment_uri(volume, gateway).unwrap();
    Export {
        address: cluster.node(gateway).unwrap().address,
        name: uri.rsplit('/').next().unwrap().into(),
    }
}
