//! The steps of which scripts are made.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use stonework_ledger::next;
use stonework_map::{PinId, ServerId};
use stonework_storage::Storage;
use stonework_volume::Holder;

use crate::history::SECTORS_IN_BLOCK;
use crate::judge::Snapshot;
use crate::{Lie, NodeId, Site, World};

/// A write of this many blocks goes straight into a segment.
const LARGE_BLOCKS: u64 = 32;

macro_rules! actions {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// One step. Calls go to the newest holder, and mostly concern the volume's first few blocks. A step that
        /// is not possible does nothing.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Action {
            $($(#[$doc])* $name,)*
        }

        impl Action {
            /// Every action.
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

actions! {
    /// Writes a block or two.
    Write,
    /// Writes a few sectors, which need not be whole blocks.
    Patch,
    /// Writes so much that it goes straight into a segment.
    Large,
    /// Many small writes, trims and reads at once, all over the volume.
    Burst,
    /// Trims some sectors.
    Trim,
    /// Reads.
    Read,
    /// The holder before the newest reads.
    OldRead,
    /// The holder before the newest writes.
    OldWrite,
    /// The holder packs.
    Pack,
    /// The holder commits.
    Commit,
    /// The manager demands a new log.
    Move,
    /// The holder releases the volume.
    Release,
    /// The volume is attached to a new host, and the old holder goes on running.
    Takeover,
    /// A new process opens the volume at the same host, and the old holder goes on running.
    Reopen,
    /// The steward takes the volume from whoever has it.
    Reclose,
    /// The volume is detached.
    Detach,
    /// The newest holder dies.
    Kill,
    /// A snapshot is asked for.
    Snapshot,
    /// Every snapshot is read.
    Inspect,
    /// The oldest snapshot is deleted.
    Delete,
    /// A member of the first group is replaced.
    Replace,
    /// The servers report, and get the newest records.
    Tidy,
    /// The servers report, and those that have started are admitted.
    Admit,
    /// The holder gets the newest credentials, and the steward does what nobody else will.
    Notify,
    /// A server begins to lie, within the bound.
    Corrupt,
    /// One server or all lose their power, and start again.
    Restart,
    /// A server loses its power, or those that are down start.
    Down,
    /// A server is cut off without anybody's noticing, in place of any other.
    Cut,
    /// No server is cut off any longer.
    Mend,
    /// Every disk and the manager's database are copied.
    Backup,
    /// A server starts on its copy or on an empty disk, within the bound.
    OldDisk,
    /// A part rots on a server, within the bound.
    Rot,
    /// The manager stops, or starts again.
    Outage,
    /// A new manager starts from the copy of the database.
    Restore,
    /// Some seconds pass.
    Wait,
    /// The oldest step that is held up goes on.
    Go,
}

impl World {
    /// From now until the end of the step, holds this site's new messages, except those for `spared`.
    pub fn hold(&mut self, site: Site, spared: Vec<ServerId>) {
        self.note(|| format!("-- {site:?} is held, but for {spared:?}"));
        self.network.hold(site, spared);
    }

    /// Takes one step, and lets this much time pass.
    pub fn step(&mut self, action: Action, duration: Duration) {
        self.note(|| format!("-- {action:?}"));
        self.act(action);
        self.run_for(duration);
        self.network.stop_catching();
        self.check_holders();
    }

    pub(crate) fn act(&mut self, action: Action) -> Option<()> {
        let holders = self.holders();
        let (newest, older) = (
            holders.last().copied(),
            holders.iter().rev().nth(1).copied(),
        );
        let (blocks, sectors) = (self.hot_blocks(), self.hot_sectors());
        match action {
            Action::Write => _ = self.write(newest?, blocks),
            Action::OldWrite => _ = self.write(older?, blocks),
            Action::Patch => _ = self.write(newest?, sectors),
            Action::Large => {
                _ = self.write(newest?, 0..LARGE_BLOCKS * SECTORS_IN_BLOCK + blocks.start)
            }
            Action::Trim => {
                _ = self
                    .pick([blocks, sectors, 0..LARGE_BLOCKS * SECTORS_IN_BLOCK])
                    .and_then(|range| Some(self.trim(newest?, range)))
            }
            Action::Burst => self.burst(newest?),
            Action::Read => self.read_hot_blocks(newest?),
            Action::OldRead => self.read_hot_blocks(older?),
            Action::Pack => self.tell_holder(newest?, Holder::pack),
            Action::Commit => self.with_holder(newest?, |holder| ignore(holder.commit())),
            Action::Release => self.with_holder(newest?, |holder| ignore(holder.release())),
            Action::Kill => self.kill(newest?),
            Action::Reopen => _ = self.start_holder(),
            Action::Takeover => {
                self.manager().filter(|manager| manager.is_ready())?;
                self.attach();
                self.start_holder();
            }
            Action::Wait => {
                let seconds = self.rng.random_range(1..6);
                self.run_for(Duration::from_secs(seconds));
            }
            Action::Go => _ = self.network.release(self.now),
            _ => {
                return self
                    .act_on_the_manager(action)
                    .or_else(|| self.act_on_servers(action));
            }
        }
        Some(())
    }

    fn act_on_the_manager(&mut self, action: Action) -> Option<()> {
        let pins: Vec<_> = self
            .judge
            .borrow()
            .latest_record()
            .pins
            .iter()
            .map(|pin| pin.id)
            .collect();
        match action {
            Action::Move => {
                self.facts.borrow_mut().unwanted_log =
                    Some(self.judge.borrow().latest_record().log.id)
            }
            Action::Replace => self.manager()?.replace_a_member(),
            Action::Notify => {}
            Action::Snapshot => {
                let mut judge = self.judge.borrow_mut();
                let now = judge.history.tick();
                judge.snapshots.insert(
                    PinId(now),
                    Snapshot {
                        times: now..now,
                        ..Snapshot::default()
                    },
                );
                self.facts.borrow_mut().wanted_pins.push(PinId(now));
            }
            Action::Detach => {
                self.with_manager(|manager| {
                    manager.change(|present| Some(next::fence(&present.volume)))
                })?;
                self.facts.borrow_mut().attached = None;
                return Some(());
            }
            Action::Delete => return self.delete_pin(*pins.first()?),
            Action::Inspect => return pins.into_iter().try_for_each(|pin| self.inspect(pin)),
            Action::Reclose => return self.with_manager(|manager| manager.settle()),
            Action::Outage if self.leader.is_some() => self.stop_manager(),
            Action::Outage => self.start_manager(false),
            Action::Restore => self.start_manager(true),
            _ => return None,
        }
        self.notify()
    }

    fn act_on_servers(&mut self, action: Action) -> Option<()> {
        let any = self.log_member();
        match action {
            Action::Tidy => self.heartbeats(true),
            Action::Admit => self.heartbeats(false),
            Action::Cut => self.network.cut_off = [any].into(),
            Action::Mend => self.network.cut_off.clear(),
            Action::Corrupt => {
                let (victim, lie) = (self.victim()?, self.pick(Lie::ALL)?);
                self.corrupt(victim, lie);
            }
            Action::Restart => {
                let servers: Vec<_> = if self.rng.random() {
                    vec![any]
                } else {
                    self.server_ids().collect()
                };
                servers.iter().for_each(|&server| self.stop_server(server));
                servers.iter().for_each(|&server| self.start_server(server));
            }
            Action::Down if self.machines.iter().all(|machine| machine.node.is_some()) => {
                self.stop_server(any)
            }
            Action::Down => self
                .server_ids()
                .for_each(|server| self.start_server(server)),
            Action::Backup => {
                self.heartbeats(false);
                self.machines
                    .iter_mut()
                    .for_each(|machine| machine.image = machine.disk.after_crash(0));
                self.backup = self.rows.borrow().clone();
            }
            Action::OldDisk => {
                let (victim, is_emptied) = (self.victim()?, self.rng.random());
                self.lose_disk(victim, is_emptied);
            }
            Action::Rot => {
                let victim = self.victim()?;
                self.judge.borrow_mut().count_as_faulty(victim);
                let disk = self.machine(victim).disk.clone();
                let (segment, piece) = self.pick(disk.pieces(Default::default(), usize::MAX))?;
                disk.rot(segment, self.pick(piece.held.iter())?);
            }
            _ => return None,
        }
        Some(())
    }

    /// What a manager does by itself: it tells a correct holder what it wants, and otherwise sends the steward.
    pub(crate) fn notify(&mut self) -> Option<()> {
        let credentials = self
            .manager()
            .filter(|manager| manager.is_ready())?
            .credentials();
        let (attached, holders) = (self.facts.borrow().attached, self.holders());
        for &node in &holders {
            if Some(self.nodes[&node].key) == attached {
                self.tell_holder(node, |holder| holder.update(credentials.clone()));
            }
        }

        let volume = &credentials.volume;
        let is_looked_after = self
            .judge
            .borrow()
            .user()
            .is_some_and(|user| holders.contains(&user))
            && attached.is_some_and(|key| volume.is_used_by(&key));
        let is_behind = |share: &stonework_map::Share| {
            credentials
                .group(share.group)
                .is_some_and(|group| group.epoch > share.epoch)
        };
        let has_work = volume.log.is_fenced
            || !credentials.demands.pins.is_empty()
            || volume.shares.iter().any(is_behind);
        if has_work && !is_looked_after {
            self.with_manager(|manager| manager.settle());
        }
        Some(())
    }

    pub(crate) fn delete_pin(&mut self, id: PinId) -> Option<()> {
        // An inspector of a deleted snapshot would wait for ever.
        self.nodes.retain(
            |_, node| !matches!(&node.role, crate::world::Role::Host(host) if host.is_inspector()),
        );
        self.with_manager(|manager| {
            manager.change(move |present| {
                let mut next = next::copy(&present.volume);
                next.pins.retain(|pin| pin.id != id);
                Some(next)
            })
        })
    }

    fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut self.rng)
    }

    fn log_member(&mut self) -> ServerId {
        let record = self.judge.borrow().latest_record().clone();
        record
            .log
            .members
            .choose(&mut self.rng)
            .expect("a log has members")
            .server
    }

    /// A server that may become faulty: one that is already, or a member of the first group if the bound has room.
    fn victim(&mut self) -> Option<ServerId> {
        let faulty = self.judge.borrow().faulty.clone();
        if faulty.len() >= self.setup.code.faults() {
            return self.pick(faulty);
        }
        let group = self.facts.borrow().groups[0].clone();
        self.pick(
            group
                .members
                .iter()
                .map(|seat| seat.endpoint.server)
                .filter(|server| !faulty.contains(server)),
        )
    }

    fn hot_blocks(&mut self) -> Range<u64> {
        let blocks = [0..1, 0..1, 0..1, 1..2, 0..2]
            .choose(&mut self.rng)
            .expect("there are choices");
        blocks.start * SECTORS_IN_BLOCK..blocks.end * SECTORS_IN_BLOCK
    }

    fn hot_sectors(&mut self) -> Range<u64> {
        let start = self.rng.random_range(0..SECTORS_IN_BLOCK);
        start..start + self.rng.random_range(1..=SECTORS_IN_BLOCK)
    }

    fn read_hot_blocks(&mut self, node: NodeId) {
        for block in 0..2 {
            self.read(
                node,
                block * SECTORS_IN_BLOCK..(block + 1) * SECTORS_IN_BLOCK,
            );
        }
    }

    fn burst(&mut self, node: NodeId) {
        let end = self.setup.blocks * SECTORS_IN_BLOCK;
        for _ in 0..self.rng.random_range(4..40) {
            let unit = if self.rng.random_ratio(1, 4) {
                1
            } else {
                SECTORS_IN_BLOCK
            };
            let span = if self.rng.random() {
                end
            } else {
                4 * SECTORS_IN_BLOCK
            };
            let start = self.rng.random_range(0..span / unit) * unit;
            let sectors = start..end.min(start + unit * (1 << self.rng.random_range(0..4)));
            match self.rng.random_range(0..8) {
                0 => self.trim(node, sectors),
                1..3 => self.read(node, sectors),
                _ => self.write(node, sectors),
            };
            let pause = Duration::from_micros(self.rng.random_range(0..200));
            self.run_for(pause);
        }
    }
}

async fn ignore<T>(future: impl Future<Output = T>) {
    future.await;
}
