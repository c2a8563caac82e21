//! A seeded search for writes that are lost when true disks are put back.
//!
//! Any servers start on blank disks, on what such starts have left beneath their mounts, and on old copies. They
//! report in any order, beside restarted and restored managers, while hosts write. Each round ends with every true
//! disk back. The cluster must then heal with no admin's word on disks, and have every acknowledged write.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::Health;
use stonework_control::message::{AdminRequest, Reply};
use stonework_manager_core::DatabaseCopy;
use stonework_storage::Memory;
use stonework_task::Task;
use stonework_volume as volume;

use crate::world::*;

const VOLUMES: [&str; 2] = ["v", "w"];
const STRIPES: usize = 12;
const STRIPE_BYTES: u64 = MIB / 2;

type Write = Task<Result<volume::Reply, volume::Error>>;

/// The disks that a server does not run on.
#[derive(Default)]
struct Shelf {
    /// `None` while the server runs on it.
    true_disk: Option<Rc<Memory>>,
    others: Vec<Rc<Memory>>,
}

struct Search {
    world: World,
    rng: ChaCha8Rng,
    shelves: Vec<Shelf>,
    backup: DatabaseCopy,
    holder: usize,
    last_byte: u8,
    /// What the first block of each stripe may have: the last acknowledged write, and those in doubt.
    contents: [[Vec<u8>; STRIPES]; 2],
    writes: Vec<(usize, usize, Write)>,
}

impl Search {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(*[6, 6, 7, 8].choose(&mut rng).unwrap());
        for name in VOLUMES {
            world.create_on(A, name, STRIPES as u64 * STRIPE_BYTES);
        }
        Self {
            rng,
            shelves: world.servers.iter().map(|_| Shelf::default()).collect(),
            backup: world.manager.copy(),
            world,
            holder: A,
            last_byte: 0,
            contents: [(); 2].map(|()| [(); STRIPES].map(|()| vec![0])),
            writes: Vec::new(),
        }
    }

    fn begin_write(&mut self) {
        let (index, stripe) = (
            self.rng.random_range(0..2),
            self.rng.random_range(0..STRIPES),
        );
        if self.writes.iter().any(|it| (it.0, it.1) == (index, stripe)) {
            return;
        }
        self.last_byte = self.last_byte % 255 + 1;
        let length = *[4096, STRIPE_BYTES].choose(&mut self.rng).unwrap();
        let write = volume::Request::Write {
            offset: stripe as u64 * STRIPE_BYTES,
            data: vec![self.last_byte; length as usize].into(),
        };
        self.contents[index][stripe].push(self.last_byte);
        let task = self.world.request(self.holder, VOLUMES[index], write);
        self.writes.push((index, stripe, task));
    }

    /// Lets time pass. A disk becomes its server's true one if the status says that it has been rebuilt.
    fn run(&mut self, time: Duration) {
        self.world.run(time);
        for (index, stripe, task) in self.writes.extract_if(.., |it| it.2.is_finished()) {
            if task.now_or_never().unwrap().is_ok() {
                let contents = &mut self.contents[index][stripe];
                contents.drain(..contents.len() - 1);
            }
        }

        // A manager that has just started may still expect servers.
        let asked = self.world.admin(AdminRequest::Status { sync_check: 0 });
        let Ok(Reply::Status(status)) = asked else {
            return;
        };
        for (index, shelf) in self.shelves.iter_mut().enumerate() {
            let note =
                format!("s{index} is back with an empty or different disk, which now counts");
            let is_told = status.notes.iter().any(|it| it.starts_with(&note));
            if (is_told || status.health == Health::Ok)
                && self.world.is_admitted(index)
                && let Some(former) = shelf.true_disk.take()
            {
                println!("s{index} has a new true disk");
                shelf.others.push(former);
                // A manager cannot know that a disk was replaced after its back-up.
                self.backup = self.world.manager.copy();
            }
        }
    }

    fn swap(&mut self, index: usize, disk: Rc<Memory>, is_true: bool) {
        self.world.kill(index);
        let former = std::mem::replace(&mut self.world.servers[index].disk, disk);
        let shelf = &mut self.shelves[index];
        match shelf.true_disk {
            None if !is_true => shelf.true_disk = Some(former),
            _ => shelf.others.push(former),
        }
        self.start(index);
    }

    fn start(&mut self, index: usize) {
        self.world.start(index);
        let delay = *[0, 0, 0, 1, 3, 20].choose(&mut self.rng).unwrap();
        self.world.delay_first_report(index, delay * SECOND);
    }

    fn unmount(&mut self, index: usize) {
        let others = &mut self.shelves[index].others;
        let choice = self.rng.random_range(0..=2 * others.len()) / 2;
        println!("s{index} gets disk {choice} of {}", others.len());
        let disk = (choice < others.len()).then(|| others.remove(choice));
        self.swap(index, disk.unwrap_or_default(), false);
    }

    fn mount(&mut self, index: usize) {
        if let Some(disk) = self.shelves[index].true_disk.take() {
            println!("s{index} gets its true disk");
            self.swap(index, disk, true);
        }
    }

    fn step(&mut self, victims: &[usize]) {
        let index = *victims.choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..12) {
            0..3 => self.unmount(index),
            3..5 => victims.iter().for_each(|&it| self.unmount(it)),
            5 => self.mount(index),
            6 => {
                println!("s{index} restarts");
                self.world.kill(index);
                self.start(index);
            }
            7 => {
                println!("the manager restarts");
                self.world.restart_manager();
            }
            8 => {
                println!("the manager is backed up");
                self.backup = self.world.manager.copy();
            }
            9 => {
                println!("the manager is restored");
                (self.world).start_manager_on(self.backup.clone(), Provenance::Backup);
                self.run(6 * SECOND);
                self.world.vouch_for("manager");
                _ = self.world.resume(true);
            }
            10 => {
                let index = self.rng.random_range(0..self.shelves.len());
                println!("s{index} is deaf for a while");
                self.world.servers[index].is_deaf = true;
            }
            _ => {}
        }
        (0..3).for_each(|_| self.begin_write());
        let ms = *[0, 20, 700, 700, 5000, 5000, 30_000, 700_000]
            .choose(&mut self.rng)
            .unwrap();
        let ms = if self.rng.random() { ms } else { ms.min(5000) };
        println!("{ms} ms pass");
        self.run(Duration::from_millis(ms));
        if self.rng.random() {
            (self.world.servers.iter_mut()).for_each(|it| it.is_deaf = false);
        }
    }

    fn play_round(&mut self) {
        // A copy is known as old once the manager has saved a later heartbeat.
        for (shelf, server) in self.shelves.iter_mut().zip(&self.world.servers) {
            if self.rng.random_ratio(1, 3) {
                shelf.others.push(server.disk.after_crash(0).into());
            }
        }
        (0..self.shelves.len()).for_each(|index| self.world.restart(index));
        (0..4).for_each(|_| self.begin_write());
        self.run(10 * SECOND);
        self.world.wait_ok();
        self.backup = self.world.manager.copy();

        let count = *[2, 2, 3, 3, 3, 4, 6].choose(&mut self.rng).unwrap();
        let victims = (0..self.shelves.len()).choose_multiple(&mut self.rng, count);
        (0..self.rng.random_range(2..10)).for_each(|_| self.step(&victims));

        if self.rng.random() {
            println!("the holder dies");
            self.writes.clear();
            self.world.kill_host(self.holder);
        }
        victims.iter().for_each(|&it| self.mount(it));
        (self.world.servers.iter_mut()).for_each(|it| it.is_deaf = false);
        self.run(30 * SECOND);
        self.check();
    }

    fn check(&mut self) {
        self.world.vouch_for("manager");
        self.world.run_until(|world| world.resume(false).is_ok());
        self.writes.clear();
        self.world.kill_host(self.holder);
        self.holder = 1 - self.holder;
        self.world.hosts[self.holder].is_cut_off = false;
        for (name, stripes) in VOLUMES.into_iter().zip(&mut self.contents) {
            self.world.attach(self.holder, name, true).unwrap();
            self.world.open(self.holder, name);
            for (stripe, contents) in (0..).zip(stripes) {
                let read = self.world.read(self.holder, name, stripe * STRIPE_BYTES);
                assert!(
                    read.is_ok_and(|it| contents.contains(&it)),
                    "a promise is broken: Wrong: {name} has {read:?} for {contents:?}"
                );
                *contents = vec![read.unwrap()];
            }
        }
        self.world.wait_ok();
    }
}

#[test]
fn putting_true_disks_back_loses_no_write() {
    play_seeds(seeds("SWAP_SEEDS"), |seed| {
        let mut search = Search::new(seed);
        (0..3).for_each(|_| search.play_round());
    });
}
