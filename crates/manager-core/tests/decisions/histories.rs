//! A random search of what admins do, while the manager restarts or goes back to any earlier copy of its
//! state, and one server at a time is faulty. Slow disks let each of these fall into the middle of another.
//!
//! The judge demands that a restart begins no recovery, that every recovery, move and close ends, and that
//! in the end each name means its volume, with the confirmed attachment and the last write.
//!
//! `HISTORY_SEEDS=100..200` plays other seeds than the usual few.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::message::{AdminRequest, Reply};
use stonework_manager_core::DatabaseCopy;

use crate::world::*;

#[test]
fn no_history_of_restarts_and_restores_loses_a_volume_or_stalls() {
    play_seeds(seeds("HISTORY_SEEDS"), |seed| History::new(seed).play());
}

struct History {
    world: World,
    rng: ChaCha8Rng,
    copies: Vec<DatabaseCopy>,
    /// Each volume's holder, and the byte in its first block.
    volumes: BTreeMap<&'static str, (Option<usize>, u8)>,
    /// The servers that have not been removed.
    servers: Vec<usize>,
    dead: Option<usize>,
    missed_restore: Option<usize>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let servers = rng.random_range(6..10);
        let world = World::with_volume(servers);
        Self {
            copies: vec![world.first_copy.clone(), world.manager.copy()],
            volumes: [("v", (Some(A), 1))].into(),
            servers: (0..servers).collect(),
            dead: None,
            missed_restore: None,
            world,
            rng,
        }
    }

    fn play(mut self) {
        for _ in 0..40 {
            for server in &mut self.world.servers {
                server.disk_delay = Duration::from_millis(self.rng.random_range(0..30));
            }
            let step = self.rng.random_range(0..12);
            println!("step {step}, dead {:?}, {:?}", self.dead, self.volumes);
            match step {
                0 => self.copies.push(self.world.manager.copy()),
                1 | 2 => self.world.restart_manager(),
                3 => self.restore(),
                4 => self.kill_or_heal(),
                5 => self.replace_a_server(),
                _ => self.change_a_volume(),
            }
            let pause_ms = *[0, 15, 40, 300, 3000].choose(&mut self.rng).unwrap();
            self.world.run(Duration::from_millis(pause_ms));
        }
        self.judge();
    }

    fn change_a_volume(&mut self) {
        let name = *["u", "v", "w"].choose(&mut self.rng).unwrap();
        let (world, host) = (&mut self.world, self.rng.random_range(A..=B));
        let Some((holder, byte)) = self.volumes.get_mut(name) else {
            if world.create(name, 4 * MIB).is_ok() {
                self.volumes.insert(name, (None, 0));
                world.run(SECOND);
            }
            return;
        };
        match (self.rng.random_range(0..6), *holder) {
            (0, _) => {
                let (check, force) = (AdminRequest::CheckDeletion(world.view(name).id), true);
                self.volumes.remove(name);
                let name = name.into();
                (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
                if self.rng.random() {
                    world.restart_manager();
                }
                return world.run_until(|world| world.admin(check.clone()).is_ok());
            }
            (1, _) => {
                world.detach(name);
                *holder = None;
                if self.rng.random() {
                    world.restart_manager();
                }
            }
            (2, _) | (_, None) => {
                // A gateway opens only what a watch has brought it, with the proof.
                let seen = world.hosts[host].seen;
                world.attach(host, name, true).unwrap();
                world.run_until(|world| world.hosts[host].seen != seen);
                world.open(host, name);
                *holder = Some(host);
            }
            (_, Some(host)) => {
                *byte += 1;
                world.write(host, name, 0, 4096, *byte).unwrap();
            }
        }
        world.run_until(|world| world.view(name).fence_holds);
    }

    fn restore(&mut self) {
        let copy = self.copies.choose(&mut self.rng).unwrap().clone();
        let world = &mut self.world;
        world.start_manager_on(copy, Provenance::Backup);
        if self.rng.random() {
            world.run(Duration::from_millis(self.rng.random_range(0..100)));
            world.restart_manager();
        }
        self.missed_restore = self.dead;
        self.resume();
    }

    fn resume(&mut self) {
        let world = &mut self.world;
        world.run(10 * SECOND);
        world.vouch_for("manager");
        world.resume(true).unwrap();
        world.add_hosts();

        for view in world.server_views() {
            let (name, drain, force) = (view.name, false, true);
            let _ = world.admin(
                match self.servers.iter().any(|it| format!("s{it}") == name) {
                    true => AdminRequest::DrainServer { name, drain },
                    false if self.dead.is_none() => AdminRequest::RemoveServer { name, force },
                    false => continue,
                },
            );
        }
    }

    fn kill_or_heal(&mut self) {
        let Some(index) = self.dead.take() else {
            self.world.wait_ok();
            self.dead = self.servers.choose(&mut self.rng).copied();
            return self.world.kill(self.dead.unwrap());
        };
        match self.rng.random() {
            true => self.world.wipe(index),
            false => self.bring_back(index),
        }
    }

    /// A server that has missed a restore may show a record that the manager lacks, which begins a recovery.
    fn bring_back(&mut self, index: usize) {
        self.world.start(index);
        if self.missed_restore == Some(index) {
            self.resume();
        }
    }

    fn replace_a_server(&mut self) {
        let joiner = self.world.servers.len();
        self.world.add_server(&format!("rack-{joiner}"));
        self.world.run(SECOND);
        let alive = self.servers.iter().copied().choose(&mut self.rng);
        let (force, leaver) = (self.dead.is_some(), self.dead.take().or(alive).unwrap());
        self.servers.retain(|&it| it != leaver);
        self.servers.push(joiner);

        let (world, drain) = (&mut self.world, true);
        let key = world.servers[leaver].key.public();
        let Some(view) = world.server_views().into_iter().find(|it| it.key == key) else {
            return;
        };
        let name = view.name.clone();
        (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
        let name = view.name;
        let remove = AdminRequest::RemoveServer { name, force };
        world.run_until(|world| world.admin(remove.clone()).is_ok());
        if !force {
            world.run_until(|world| world.server_views().iter().all(|it| it.key != key));
            world.kill(leaver);
        }
    }

    fn judge(mut self) {
        if let Some(index) = self.dead.take() {
            self.bring_back(index);
        }
        let world = &mut self.world;
        world.wait_ok();
        let Ok(Reply::Volumes(views)) = world.admin(AdminRequest::ListVolumes { after: None })
        else {
            panic!()
        };
        let names = Vec::from_iter(views.iter().map(|it| &it.name));
        assert_eq!(names, Vec::from_iter(self.volumes.keys()));
        for (view, (name, (holder, byte))) in views.iter().zip(self.volumes) {
            assert_eq!(view.attachments.len(), holder.iter().len());
            if holder.is_none() {
                world.attach(A, name, false).unwrap();
                world.open(A, name);
            }
            assert_eq!(world.read(holder.unwrap_or(A), name, 0), Ok(byte));
            world.detach(name);
            world.run_until(|world| world.record(name).is_idle());
        }
    }
}
