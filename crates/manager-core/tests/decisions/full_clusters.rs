//! A random search of full clusters, with the real manager, steward, members and holders.
//!
//! Several tenants fill small disks, and go on writing and trimming while hosts crash or ignore demands, volumes come, go
//! and are shared, the manager restarts, and one server at a time is dead or lies. The judge demands that only writes
//! to holes are refused, that everything else ends, that no block is lost, and that in the end most of
//! the disks can be filled with data.
//!
//! `FULL_CLUSTER_SEEDS=100..200` plays other seeds than the usual few. From 2,000,000 on, the code is 8+4.
//! In the million before, hosts take all the quota that they can, and litter it before they crash.
//!
//! From 3,000,000 on, the code is 4+2 again, and snapshots come and go. A write of blocks that one keeps may be
//! refused too, and so may a snapshot. Each other one must be taken and keep its contents, and its deletion must give the space back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::message::AdminRequest;
use stonework_control::{RefusalKind, VolumeSpec};
use stonework_map::{Code, Petition};
use stonework_task::Task;
use stonework_volume::{Error, Holder, Reply, Request};

use crate::world::*;

const BLOCK: u64 = 4096;
const ROW_BYTES: u64 = 8 * MIB;

const FIRST_LYING_SEED: u64 = 1_000_000;
const FIRST_WIDE_SEED: u64 = 2_000_000;
const FIRST_SNAPSHOT_SEED: u64 = 3_000_000;

#[test]
fn only_new_blocks_are_refused_and_everything_else_ends() {
    search(seeds("FULL_CLUSTER_SEEDS"));
}

#[test]
fn that_holds_with_a_wide_code() {
    search(FIRST_WIDE_SEED..FIRST_WIDE_SEED + 1);
}

#[test]
fn snapshots_on_full_disks_stall_nothing_and_give_their_space_back() {
    search(FIRST_SNAPSHOT_SEED..FIRST_SNAPSHOT_SEED + 2);
}

fn search(seeds: Range<u64>) {
    play_seeds(seeds, |seed| Search::new(seed).play());
}

struct Tenant {
    name: String,
    host: Option<usize>,
    /// Whether the other host writes too.
    is_shared: bool,
    unit_blocks: u64,
    units: u64,
    /// The byte that each unit is full of, unless it is a hole.
    data: BTreeMap<u64, u8>,
    /// The bytes that each unit of each snapshot may have, unless it must be a hole.
    snapshots: BTreeMap<String, BTreeMap<u64, [u8; 2]>>,
    /// Whether it has had one since the changes in progress began.
    has_had_snapshot: bool,
    /// The units whose present contents a snapshot may have taken, and the one that has just been asked for.
    kept: BTreeSet<u64>,
    pending: Option<String>,
}

/// A write of one byte to whole units, or a trim if that is 0.
struct Change {
    tenant: usize,
    units: Range<u64>,
    byte: u8,
    task: Task<Result<Reply, Error>>,
}

struct Search {
    world: World,
    rng: ChaCha8Rng,
    code: Code,
    has_lying_hosts: bool,
    has_snapshots: bool,
    tenants: Vec<Tenant>,
    /// What each server really has.
    slots: Vec<u64>,
    faulty: Option<usize>,
    removed: BTreeSet<usize>,
    created: u32,
    refusals: u64,
}

impl Search {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let has_snapshots = seed >= FIRST_SNAPSHOT_SEED;
        let code: Code = if seed < FIRST_WIDE_SEED || has_snapshots {
            "4+2"
        } else {
            "8+4"
        }
        .parse()
        .unwrap();
        let servers = code.width() + *[0, 0, 1, 2, 3].choose(&mut rng).unwrap();
        let (least, spread) = (rng.random_range(60..200), rng.random_range(0..2) * 50);
        let mut search = Self {
            world: World::with_disks(0, least, ROW_BYTES),
            rng,
            code,
            has_lying_hosts: (FIRST_LYING_SEED..FIRST_WIDE_SEED).contains(&seed),
            has_snapshots,
            tenants: Vec::new(),
            slots: Vec::new(),
            faulty: None,
            removed: BTreeSet::new(),
            created: 0,
            refusals: 0,
        };
        for _ in 0..servers {
            let slots = least + search.rng.random_range(0..=spread);
            search.add_server(slots);
        }
        search.world.run(5 * SECOND);
        for _ in 0..search.rng.random_range(2..5) {
            search.add_random_tenant();
        }
        search
    }

    fn play(mut self) {
        for _ in 0..24 {
            let changes = self.begin_changes();
            let pause = Duration::from_millis(self.rng.random_range(0..80));
            self.world.run(pause);
            if self.has_snapshots {
                self.change_snapshots(&changes);
            }
            self.interrupt(changes);
            (0..self.tenants.len()).for_each(|index| self.await_snapshots(index));
            self.rearrange();
        }
        println!("{} writes were refused", self.refusals);
        self.heal();
        for index in 0..self.tenants.len() {
            self.delete_snapshots(index, 0.5);
            self.await_snapshots(index);
        }
        self.fill_what_is_left();
        for index in 0..self.tenants.len() {
            self.delete_snapshots(index, 1.0);
            self.await_snapshots(index);
            self.take_over(index, A);
            self.overwrite_and_trim(index);
        }
    }

    fn add_server(&mut self, slots: u64) {
        self.world.add_server(&format!("rack-{}", self.slots.len()));
        self.slots.push(slots);
        let server = self.world.servers.last_mut().unwrap();
        server.usage.slots = slots;
        server.disk.limit(slots);
        server.disk_delay = Duration::from_millis(self.rng.random_range(1..6));
    }

    fn add_random_tenant(&mut self) {
        let size_bytes = [4 * MIB, 16 * MIB, 64 * MIB, 1 << 30, 1 << 44].choose(&mut self.rng);
        let unit_blocks = [1, 1, 16].choose(&mut self.rng);
        self.add_tenant(*size_bytes.unwrap(), *unit_blocks.unwrap());
    }

    fn add_tenant(&mut self, size_bytes: u64, unit_blocks: u64) {
        self.created += 1;
        let name = format!("v{}", self.created);
        let created = self.world.admin(AdminRequest::CreateVolume(VolumeSpec {
            name: name.clone(),
            size_bytes,
            block_bytes: (unit_blocks * BLOCK) as u32,
            code: self.code,
        }));
        // A new group needs n servers that are up.
        if created.is_err() && self.faulty.is_some() {
            return;
        }
        created.unwrap();
        self.tenants.push(Tenant {
            name,
            host: None,
            is_shared: false,
            unit_blocks,
            units: size_bytes / BLOCK / unit_blocks,
            data: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            has_had_snapshot: false,
            kept: BTreeSet::new(),
            pending: None,
        });
        let host = self.rng.random_range(A..=B);
        self.take_over(self.tenants.len() - 1, host);
    }

    fn take_over(&mut self, index: usize, host: usize) {
        if self.tenants[index].is_shared {
            self.detach(index);
        }
        let tenant = &mut self.tenants[index];
        self.world.attach(host, &tenant.name, true).unwrap();
        self.world.open(host, &tenant.name);
        tenant.host = Some(host);
    }

    // The guests.

    fn begin_changes(&mut self) -> Vec<Change> {
        let mut changes = Vec::new();
        for index in 0..self.tenants.len() {
            for (units, byte) in self.draw_changes(index) {
                changes.push(self.begin(index, units, byte));
            }
        }
        changes
    }

    /// Changes of one size that do not overlap: mostly new blocks, overwrites or trims.
    fn draw_changes(&mut self, index: usize) -> Vec<(Range<u64>, u8)> {
        let (tenant, rng) = (&self.tenants[index], &mut self.rng);
        let blocks = *[1, 1, 3, 16, 61, 64, 256u64].choose(rng).unwrap();
        let count = rng.random_range(0..=3000 / blocks.max(tenant.unit_blocks).max(4));
        let moods = [
            (1.0, 0.0),
            (1.0, 0.0),
            (0.0, 0.0),
            (0.0, 0.0),
            (0.0, 1.0),
            (0.3, 0.2),
        ];
        let &(new_share, trim_share) = moods.choose(rng).unwrap();

        let written = Vec::from_iter(tenant.data.keys().copied());
        let (mut changes, mut taken) = (Vec::new(), BTreeSet::new());
        for _ in 0..count * u64::from(tenant.host.is_some()) {
            let old = written.choose(rng).filter(|_| !rng.random_bool(new_share));
            let start = old.copied().unwrap_or(rng.random_range(0..tenant.units));
            let fits = |unit: &u64| {
                !taken.contains(unit) && (old.is_none() || tenant.data.contains_key(unit))
            };
            let units = (start..tenant.units).take(blocks.div_ceil(tenant.unit_blocks) as usize);
            let units = start..start + units.take_while(fits).count() as u64;
            let byte = u8::from(!rng.random_bool(trim_share)) * rng.random_range(1..=255);
            taken.extend(units.clone());
            changes.extend((!units.is_empty()).then_some((units, byte)));
        }
        changes
    }

    fn begin(&mut self, tenant: usize, units: Range<u64>, byte: u8) -> Change {
        let task = self.call(tenant, &units, |offset, length| match byte {
            0 => Request::Trim { offset, length },
            _ => Request::Write {
                offset,
                data: vec![byte; length as usize].into(),
            },
        });
        Change {
            tenant,
            units,
            byte,
            task,
        }
    }

    fn call(
        &mut self,
        index: usize,
        units: &Range<u64>,
        request: impl FnOnce(u64, u64) -> Request,
    ) -> Task<Result<Reply, Error>> {
        let tenant = &self.tenants[index];
        let unit_bytes = tenant.unit_blocks * BLOCK;
        let request = request(
            units.start * unit_bytes,
            (units.end - units.start) * unit_bytes,
        );
        let host = match tenant.is_shared {
            true => self.rng.random_range(A..=B),
            false => tenant.host.unwrap(),
        };
        self.world.request(host, &tenant.name, request)
    }

    // The judge.

    fn judge(&mut self, changes: Vec<Change>, deposed: &[usize]) {
        let is_over = |it: &Change| it.task.is_finished() || deposed.contains(&it.tenant);
        self.world.run_until(|_| changes.iter().all(is_over));

        for Change {
            tenant,
            units,
            byte,
            task,
        } in changes
        {
            let data = &self.tenants[tenant].data;
            let old = Vec::from_iter(units.clone().map(|it| data.get(&it).copied().unwrap_or(0)));
            let found = match task.fallible().now_or_never().flatten() {
                Some(Ok(_)) => {
                    let owner = &mut self.tenants[tenant];
                    for unit in units.clone().filter(|_| owner.pending.is_none()) {
                        owner.kept.remove(&unit);
                    }
                    vec![byte; old.len()]
                }
                Some(Err(Error::Full)) => {
                    let is_new = byte != 0 && old.contains(&0);
                    let owner = &self.tenants[tenant];
                    let is_kept = owner.kept.range(units.clone()).next().is_some();
                    assert!(
                        is_new || byte != 0 && owner.has_had_snapshot && is_kept,
                        "no new or kept block of {} was refused\n{}",
                        owner.name,
                        self.world.describe()
                    );
                    self.refusals += 1;
                    self.read(tenant, &units)
                }
                outcome => {
                    assert!(deposed.contains(&tenant), "{outcome:?}");
                    self.read(tenant, &units)
                }
            };
            for ((unit, old), found) in units.zip(old).zip(found) {
                assert!(found == old || found == byte, "a wrong answer");
                match found {
                    0 => self.tenants[tenant].data.remove(&unit),
                    _ => self.tenants[tenant].data.insert(unit, found),
                };
            }
        }
    }

    fn read(&mut self, index: usize, units: &Range<u64>) -> Vec<u8> {
        let task = self.call(index, units, |offset, length| Request::Read {
            offset,
            length,
        });
        self.await_read(index, task)
    }

    fn await_read(&mut self, index: usize, task: Task<Result<Reply, Error>>) -> Vec<u8> {
        let Ok(Reply::Read { data, .. }) = self.world.wait_for(task) else {
            panic!("a read has failed")
        };
        let byte_of = |unit: &[u8]| {
            assert!(unit[1..] == unit[..unit.len() - 1], "a unit is torn");
            unit[0]
        };
        let unit_bytes = (self.tenants[index].unit_blocks * BLOCK) as usize;
        data.into_bytes().chunks(unit_bytes).map(byte_of).collect()
    }

    /// Garbage and spare quota must not keep a newcomer out. Each volume may keep its reserves.
    fn fill_what_is_left(&mut self) {
        self.add_tenant(1 << 30, 16);
        let newcomer = self.tenants.len() - 1;
        for start in (0..).step_by(16) {
            let change = self.begin(newcomer, start..start + 16, 1);
            self.judge(vec![change], &[]);
            if !self.tenants[newcomer].data.contains_key(&start) {
                break;
            }
        }

        let mut needed_parts = 0;
        for tenant in &self.tenants {
            let blocks = tenant.data.len() as u64 * tenant.unit_blocks;
            let record = self.world.record(&tenant.name);
            needed_parts += stonework_volume::working_quota_parts(
                &record,
                blocks + 4 * stonework_segment::part_blocks(self.code) as u64,
            );
        }
        let slots = *self.slots.iter().min().unwrap();
        assert!(
            needed_parts >= slots * 85 / 100,
            "full with {needed_parts} of {slots}\n{}",
            self.world.describe()
        );
    }

    fn overwrite_and_trim(&mut self, index: usize) {
        let data = self.tenants[index].data.clone();
        for (&unit, &byte) in &data {
            assert_eq!(
                self.read(index, &(unit..unit + 1)),
                [byte],
                "a write is lost"
            );
        }
        let units = data.keys().choose_multiple(&mut self.rng, 500);
        let changes = units
            .iter()
            .map(|&&unit| self.begin(index, unit..unit + 1, 7));
        let changes = changes.collect();
        self.judge(changes, &[]);

        let trim = self.begin(index, 0..self.tenants[index].units, 0);
        self.world.wait_for(trim.task).unwrap();
    }

    // Snapshots.

    /// Asks for some and deletes some, while these changes are under way.
    fn change_snapshots(&mut self, changes: &[Change]) {
        for index in 0..self.tenants.len() {
            if self.rng.random_ratio(1, 4) {
                self.created += 1;
                let tenant = &mut self.tenants[index];
                let name = format!("{}@s{}", tenant.name, self.created);
                if let Err(refusal) = self.world.admin(create_snapshot(&name)) {
                    assert_eq!(refusal, RefusalKind::NoPlacement);
                    self.assert_lacks_room_for_snapshot(index);
                    continue;
                }

                let mut contents =
                    BTreeMap::from_iter(tenant.data.iter().map(|(&unit, &byte)| (unit, [byte; 2])));
                for change in changes.iter().filter(|it| it.tenant == index) {
                    (change.units.clone())
                        .for_each(|unit| contents.entry(unit).or_default()[1] = change.byte);
                }
                (tenant.kept, tenant.pending) =
                    (contents.keys().copied().collect(), Some(name.clone()));
                tenant.snapshots.insert(name, contents);
                tenant.has_had_snapshot = true;
            } else {
                self.delete_snapshots(index, 0.12);
            }
        }
    }

    fn assert_lacks_room_for_snapshot(&mut self, index: usize) {
        let record = self.world.record(&self.tenants[index].name);
        let rise_parts = stonework_volume::committed_parts(&record) + 16;
        let is_tight = |at| self.world.promised_parts(at) + rise_parts > self.slots[at] * 97 / 100;
        assert!(
            (0..self.slots.len()).any(is_tight),
            "a snapshot is refused beside room"
        );
    }

    /// The one that was pending may have been called off, if the changes beside it have filled the disks.
    fn await_snapshots(&mut self, index: usize) {
        let tenant = &mut self.tenants[index];
        if tenant.has_had_snapshot {
            self.world.await_snapshots(&tenant.name);
            let taken = self.world.snapshots(&tenant.name);
            let is_taken =
                |name: &String| taken.iter().any(|it| name.ends_with(&format!("@{}", it.0)));
            if let Some(name) = tenant.pending.take().filter(|it| !is_taken(it)) {
                tenant.snapshots.remove(&name);
                self.assert_lacks_room_for_snapshot(index);
            }

            let tenant = &mut self.tenants[index];
            tenant.has_had_snapshot = !tenant.snapshots.is_empty();
        }
    }

    /// Deletes each with this probability, after a look at its contents.
    fn delete_snapshots(&mut self, index: usize, probability: f64) {
        let snapshots = &mut self.tenants[index].snapshots;
        for (name, contents) in
            Vec::from_iter(snapshots.extract_if(.., |_, _| self.rng.random_bool(probability)))
        {
            let (id, length) = (
                self.world.open_snapshot(B, &name),
                self.tenants[index].unit_blocks * BLOCK,
            );
            let reads = contents.into_iter().map(|(unit, bytes)| {
                let offset = unit * length;
                (
                    self.world
                        .request_of_snapshot(B, id, Request::Read { offset, length }),
                    bytes,
                )
            });
            for (task, bytes) in Vec::from_iter(reads) {
                assert!(
                    bytes.contains(&self.await_read(index, task)[0]),
                    "{name} has changed"
                );
            }
            self.world.admin(delete_snapshot(&name, true)).unwrap();
        }
    }

    // What happens to the cluster.

    /// Does something while the changes are under way, and then judges them.
    fn interrupt(&mut self, changes: Vec<Change>) {
        let (mut deposed, host) = (Vec::new(), self.rng.random_range(A..=B));
        let guests = (0..self.tenants.len())
            .filter(|&it| self.tenants[it].host == Some(host) || self.tenants[it].is_shared);
        match self.rng.random_range(0..8) {
            0 | 1 => {
                deposed.extend(guests);
                if self.has_lying_hosts {
                    deposed.iter().for_each(|&index| self.lie(index, host));
                }
                self.world.kill_host(host);
                self.world.hosts[host].is_cut_off = false;
            }
            2 => deposed.extend(guests.choose(&mut self.rng)),
            3 => self.world.restart_manager(),
            4 => self.break_a_server(),
            5 => self.world.hosts[host].is_deaf = true,
            _ => {}
        }
        for &index in &deposed {
            if self.rng.random() {
                self.detach(index);
            }
            self.take_over(index, 1 - host);
        }
        self.judge(changes, &deposed);
        self.world.hosts[host].is_deaf = false;
    }

    fn lie(&mut self, index: usize, host: usize) {
        let Tenant {
            name,
            is_shared: false,
            ..
        } = &self.tenants[index]
        else {
            return;
        };
        if self.rng.random() {
            let attachment = self.world.find(host, name).unwrap().attachment;
            let room = Petition::Room {
                quota_parts: u64::MAX,
                wished_parts: u64::MAX,
            };
            let answer = self.world.petition(host, &attachment, room);
            assert!(matches!(answer, Ok(_) | Err(RefusalKind::Unavailable)));
        }
        // A commit would sweep the litter away.
        self.world.hosts[host].is_cut_off = true;
        self.world.litter(host, name);
    }

    fn rearrange(&mut self) {
        let index = self.rng.random_range(0..self.tenants.len());
        match (self.rng.random_range(0..12), self.tenants[index].host) {
            (0, Some(host)) if !self.tenants[index].is_shared => {
                let task = (self.world).begin(host, &self.tenants[index].name, Holder::release);
                self.world.wait_for(task).unwrap();
                self.detach(index);
            }
            (1, Some(_)) => self.detach(index),
            (0..4, None) => self.take_over(index, B),
            (4, _) if self.tenants.len() > 1 => {
                let (name, force) = (self.tenants.remove(index).name, true);
                (self.world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
                self.add_random_tenant();
            }
            (5, _) => self.heal(),
            (6, _) => self.replace_the_faulty_server(),
            (8 | 9, host) => {
                if host.is_some() {
                    self.detach(index);
                }
                let tenant = &mut self.tenants[index];
                (tenant.host, tenant.is_shared) = (Some(A), true);
                (A..=B).for_each(|host| self.world.share(host, &tenant.name));
            }
            (7, _) => self.world.run(self.rng.random_range(1..90) * SECOND),
            _ => {}
        }
    }

    fn detach(&mut self, index: usize) {
        let tenant = &mut self.tenants[index];
        (tenant.host, tenant.is_shared) = (None, false);
        self.world.detach(&tenant.name);
        (self.world).run_until(|world| world.record(&tenant.name).is_idle());
    }

    fn break_a_server(&mut self) {
        if self.faulty.is_some() {
            return;
        }
        let present = (0..self.slots.len()).filter(|it| !self.removed.contains(it));
        let index = *self.faulty.insert(present.choose(&mut self.rng).unwrap());
        let server = &mut self.world.servers[index];
        match self.rng.random_range(0..6) {
            0 => server.is_deaf = true,
            1 => (server.usage.slots, server.usage.row_bytes) = (1, 0),
            2 => server.usage.slots = 1 << 40,
            3 => server.disk.limit(0),
            _ => self.world.kill(index),
        }
        self.world.servers[index].is_faulty = true;
    }

    /// The faulty server comes back, perhaps empty, and must be able to rebuild all that it lacks. One that
    /// has lied about its size may have been given more than it has, and is then no cure.
    fn heal(&mut self) {
        let Some(index) = self.faulty else { return };
        if self.world.promised_parts(index) > self.slots[index] {
            return self.replace_the_faulty_server();
        }
        match self.rng.random() {
            true => self.world.wipe(index),
            false => self.world.restart(index),
        }
        let server = &mut self.world.servers[index];
        (server.usage.slots, server.usage.row_bytes) = (self.slots[index], ROW_BYTES);
        server.is_deaf = false;
        server.disk.limit(self.slots[index]);
        self.world.run_until(|world| world.is_whole(index));

        // It counts as faulty until its logs are retired.
        self.world.run(40 * SECOND);
        (self.faulty, self.world.servers[index].is_faulty) = (None, false);
    }

    fn replace_the_faulty_server(&mut self) {
        let Some(index) = self.faulty.take() else {
            return;
        };
        self.add_server(self.world.promised_parts(index).max(self.slots[index]) * 5 / 4);
        self.world.kill(index);
        self.removed.insert(index);
        let (name, force) = (format!("s{index}"), true);
        (self.world.admin(AdminRequest::RemoveServer { name, force })).unwrap();

        let left = self.slots.len() - self.removed.len();
        (self.world).run_until(|world| world.server_views().len() == left);
    }
}
