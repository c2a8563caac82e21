//! A random search of what happens between a copy of the manager's state and the return to that copy.
//!
//! Disks, servers, keys and addresses change, and deletions succeed or fail. The manager then starts on any
//! earlier copy, perhaps with a slow clock, while some servers are late or lack their disks. Messages of dead
//! managers and servers arrive afterwards.
//!
//! The judge demands that no volume forks, is destroyed or comes back, that no id is given out twice, and that
//! each recovery ends without force once all servers are back.
//!
//! `LOST_MANAGER_SEEDS=100..200` plays other seeds than the usual few.

use std::collections::BTreeMap;
use std::mem::take;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::message::{AdminRequest, Reply};
use stonework_manager_core::DatabaseCopy;
use stonework_map::{Group, GroupId, ServerId, Verified};

use crate::restores::is_recovering;
use crate::world::*;

#[test]
fn no_return_to_an_old_state_forks_destroys_or_revives_a_volume() {
    play_seeds(seeds("LOST_MANAGER_SEEDS"), |seed| Search::new(seed).play());
}

/// Each seed has only some of these, so that the rare effects of one are not hidden by another.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    FailedDeletions,
    NewDisks,
    NewServers,
    NewKeys,
    NewAddresses,
    SlowClocks,
    LateServers,
    UnmountedDisks,
    LateMessages,
}
use Trouble::*;

struct Search {
    world: World,
    rng: ChaCha8Rng,
    troubles: Vec<Trouble>,
    copies: Vec<DatabaseCopy>,
    /// The byte in each volume's first block. No name is used twice.
    volumes: BTreeMap<String, u8>,
    /// The volumes whose creations have failed, and which may exist all the same.
    unconfirmed: Vec<String>,
    names: std::ops::RangeFrom<u32>,
    /// The servers that have not been drained.
    servers: Vec<usize>,
    groups: BTreeMap<(GroupId, u64), Verified<Group>>,
    server_names: BTreeMap<ServerId, String>,
}

impl Search {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let servers = *[6, 7, 18].choose(&mut rng).unwrap();
        let mut troubles = vec![
            FailedDeletions,
            NewDisks,
            NewServers,
            NewKeys,
            NewAddresses,
            SlowClocks,
            LateServers,
            UnmountedDisks,
            LateMessages,
        ];
        troubles.retain(|_| rng.random_bool(0.4));
        println!("{servers} servers, {troubles:?}");
        Self {
            world: World::new(servers),
            rng,
            troubles,
            copies: Vec::new(),
            volumes: BTreeMap::new(),
            unconfirmed: Vec::new(),
            names: 0..,
            servers: (0..servers).collect(),
            groups: BTreeMap::new(),
            server_names: BTreeMap::new(),
        }
    }

    fn play(mut self) {
        self.create();
        self.copies.push(self.world.manager.copy());
        for _ in 0..24 {
            let step = self.rng.random_range(0..14);
            println!("step {step}, {:?}", self.volumes);
            let has = |trouble| self.troubles.contains(&trouble);
            match step {
                0 => self.copies.push(self.world.manager.copy()),
                1 => self.world.restart_manager(),
                2 | 3 => {
                    let late = self.any_volume().map(|it| self.late_group(&it));
                    self.go_back(late.unwrap_or_default(), None)
                }
                4 => self.create(),
                5 => self.delete(),
                6 if has(FailedDeletions) => self.fail_to_delete(),
                7 if has(NewDisks) => self.change_some(Self::swap_disk),
                8 if has(NewServers) => self.change_some(Self::replace_server),
                9 if has(NewKeys) => self.change_some(Self::change_key),
                10 if has(NewAddresses) => self.change_some(Self::change_address),
                11 => self.forget_a_new_volume(),
                _ => self.write(),
            }
            self.world.wait_ok();
            self.check_ids();
        }
        self.go_back(Vec::new(), None);
        for name in Vec::from_iter(self.volumes.keys().cloned()) {
            self.open(&name);
        }
    }

    fn happens(&mut self, trouble: Trouble) -> bool {
        self.troubles.contains(&trouble) && self.rng.random()
    }

    fn any_volume(&mut self) -> Option<String> {
        self.volumes.keys().choose(&mut self.rng).cloned()
    }

    fn create(&mut self) {
        let name = format!("v{}", self.names.next().unwrap());
        match self.world.create(&name, 4 * MIB) {
            Ok(_) => _ = self.volumes.insert(name, 0),
            Err(_) => self.unconfirmed.push(name),
        }
    }

    fn open(&mut self, name: &str) {
        self.world.attach(A, name, true).unwrap();
        self.world.open(A, name);
        let read = self.world.read(A, name, 0);
        assert_eq!(read, Ok(self.volumes[name]), "a write is lost");
    }

    fn write(&mut self) {
        let Some(name) = self.any_volume() else {
            return self.create();
        };
        self.open(&name);
        let byte = self.volumes[&name] + 1;
        self.world.write(A, &name, 0, 4096, byte).unwrap();
        if self.rng.random() {
            self.world.detach(&name);
            self.world.run_until(|world| world.record(&name).is_idle());
        }
        self.volumes.insert(name, byte);
    }

    fn delete(&mut self) {
        let Some(name) = self.any_volume() else {
            return;
        };
        self.volumes.remove(&name);
        let (world, force) = (&mut self.world, true);
        let check = AdminRequest::CheckDeletion(world.view(&name).id);
        (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
        world.run_until(|world| world.admin(check.clone()).is_ok());
    }

    /// The deletion reaches one member, which the next manager hears late.
    fn fail_to_delete(&mut self) {
        let Some(name) = self.any_volume() else {
            return;
        };
        let late = self.late_group(&name);
        let world = &mut self.world;
        let log = world.log_of(&name);
        let reached = *log.iter().choose(&mut self.rng).unwrap();
        (log.iter()).for_each(|&it| world.servers[it].is_deaf = it != reached);
        let deletion = AdminRequest::DeleteVolume {
            name: name.clone(),
            force: true,
        };
        world.admin(deletion).unwrap();
        (log.iter()).for_each(|&it| world.servers[it].is_deaf = false);
        world.hold_stewards_requests(reached);
        self.go_back(late, Some(name));
    }

    /// The servers that are not late may then know nothing that the copy lacks.
    fn forget_a_new_volume(&mut self) {
        self.copies.push(self.world.manager.copy());
        let name = format!("v{}", self.names.start);
        self.create();
        self.open(&name);
        let late = self.late_group(&name);
        self.go_back(late, None);
    }

    fn late_group(&mut self, name: &str) -> Vec<usize> {
        match self.happens(LateServers) {
            true => self.world.group_of(name),
            false => Vec::new(),
        }
    }

    /// Changes one server, or in turn all those of a log.
    fn change_some(&mut self, change: fn(&mut Self, usize)) {
        let changed = match self.any_volume().filter(|_| self.rng.random()) {
            Some(name) => self.world.log_of(&name),
            None => [*self.servers.choose(&mut self.rng).unwrap()].into(),
        };
        for index in changed {
            change(self, index);
            self.world.run(2 * SECOND);
            self.world.wait_ok();
        }
    }

    fn swap_disk(&mut self, index: usize) {
        self.world.wipe(index);
    }

    fn change_key(&mut self, index: usize) {
        let new = key(&format!("key {}", self.names.next().unwrap()));
        let world = &mut self.world;
        world.kill(index);
        let name = format!("s{index}");
        (world.manager.change_key(&name, new.public(), world.now)).unwrap();
        world.servers[index].key = new;
        world.start(index);
    }

    fn change_address(&mut self, index: usize) {
        self.world.servers[index].address = format!("s{index}:{}", 2 + self.names.next().unwrap());
        self.world.restart(index);
    }

    fn add_server(&mut self) {
        let index = self.world.servers.len();
        self.world.add_server(&format!("rack-{index}"));
        self.world.run(SECOND);
        self.servers.push(index);
    }

    /// The leaver keeps running, perhaps on a new disk.
    fn replace_server(&mut self, index: usize) {
        self.add_server();
        self.servers.retain(|&it| it != index);
        self.drain_leavers();
        if self.troubles.contains(&NewDisks) {
            self.world.wipe(index);
        }
    }

    fn drain_leavers(&mut self) {
        let mut leavers = Vec::new();
        for index in 0..self.world.servers.len() {
            let (name, drain) = (format!("s{index}"), !self.servers.contains(&index));
            leavers.extend(drain.then(|| name.clone()));
            (self.world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
        }
        self.world.run_until(|world| {
            let views = world.server_views();
            let mut views = views.iter().filter(|it| leavers.contains(&it.name));
            views.all(|it| it.state == stonework_control::ServerState::Drained)
        });
    }

    /// `in_doubt` is a volume that may or may not turn out to be deleted.
    fn go_back(&mut self, mut late: Vec<usize>, in_doubt: Option<String>) {
        let last = self.copies.len() - 1;
        let copy = self.rng.random_range(0..=2 * last).min(last);
        let provenances = [Provenance::Backup, Provenance::Copy, Provenance::Snapshot];
        let provenance = *provenances.choose(&mut self.rng).unwrap();
        late.shuffle(&mut self.rng);
        let count = 2 * usize::from(late.is_empty() && self.happens(UnmountedDisks));
        let unmounted = (self.servers.iter().copied()).choose_multiple(&mut self.rng, count);
        let (is_slow, has_late_messages) = (self.happens(SlowClocks), self.happens(LateMessages));
        println!("{provenance:?} {copy}, late {late:?}, unmounted {unmounted:?}, slow {is_slow}");

        let world = &mut self.world;
        let laggard = *self.servers.choose(&mut self.rng).unwrap();
        let last_report = world.servers[laggard].report.clone();
        if has_late_messages {
            world.hold_stewards_requests(laggard);
            if in_doubt.is_none() {
                world.restart(laggard);
                world.run(SECOND);
            }
        }
        late.iter().for_each(|&index| world.kill(index));
        let disks = Vec::from_iter(unmounted.iter().map(|&index| {
            world.kill(index);
            let disk = take(&mut world.servers[index].disk);
            world.start(index);
            (index, disk)
        }));
        if is_slow {
            let since_1970 = SECOND / 1000 * self.rng.random_range(0..5000);
            world.manager.reset_wall_clock(world.now - since_1970);
        }
        world.start_manager_on(self.copies[copy].clone(), provenance);
        world.run(10 * SECOND);
        for (index, disk) in disks {
            world.kill(index);
            world.servers[index].disk = disk;
            world.start(index);
        }
        if !late.is_empty() {
            self.go_on_without_the_late();
        }

        let world = &mut self.world;
        for index in late {
            world.start(index);
            world.run(SECOND / 10 * self.rng.random_range(0..20));
        }
        (0..world.servers.len()).for_each(|index| world.deliver_late_requests(index));
        if has_late_messages {
            world.deliver_late_report(laggard, last_report);
        }
        world.run(20 * SECOND);
        world.vouch_for("manager");
        if world.resume(false).is_err() {
            panic!("the recovery does not end: {:?}", world.status().reasons);
        }
        self.check_ids();
        self.check_volumes(in_doubt);
        self.drain_leavers();
        self.world.wait_ok();
    }

    fn go_on_without_the_late(&mut self) {
        if is_recovering(&mut self.world) {
            self.world.resume(true).unwrap();
        }
        self.create();
        self.world.run(2 * SECOND);
        if self.happens(NewServers) && !is_recovering(&mut self.world) {
            self.add_server();
        }
        self.world.run(SECOND);
        self.check_ids();
    }

    fn check_volumes(&mut self, in_doubt: Option<String>) {
        let listed = self.world.admin(AdminRequest::ListVolumes { after: None });
        let Ok(Reply::Volumes(views)) = listed else {
            panic!("{listed:?}")
        };
        let is_listed = |name: &String| views.iter().any(|it| it.name == *name);
        let made = self.unconfirmed.drain(..).filter(is_listed);
        self.volumes.extend(made.map(|name| (name, 0)));
        if let Some(name) = in_doubt.filter(|it| !is_listed(it)) {
            self.volumes.remove(&name);
        }
        assert!(self.volumes.keys().all(is_listed), "a volume is destroyed");
        assert_eq!(views.len(), self.volumes.len(), "a deleted volume is back");
    }

    /// The world itself notices a volume's id that is given out twice.
    fn check_ids(&mut self) {
        for group in self.world.manager.groups() {
            let first = self.groups.entry((group.id, group.revision));
            let is_same = first.or_insert(group.clone()) == group;
            assert!(is_same, "two records of a group have one revision");
        }
        self.world.vouch_for("manager");
        let views = self.world.server_views().into_iter();
        for view in views.filter(|it| it.name.starts_with('s')) {
            let first = self.server_names.entry(view.id);
            let is_same = *first.or_insert(view.name.clone()) == view.name;
            assert!(is_same, "two servers have one id");
        }
    }
}
