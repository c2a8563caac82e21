//! The steps of which scripts are made.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_lying_host::Misdeed;
use stonework_manager_core::{Intervention, Provenance};
use stonework_map::ServerId;
use stonework_volume::Holder;

use crate::history::SECTORS_IN_BLOCK;
use crate::world::Role;
use crate::{Lie, LyingHost, NodeId, Site, World};

/// A write of this many blocks goes straight into a segment.
pub(crate) const LARGE_BLOCKS: u64 = 32;

/// So many runs overflow the delta of the index's top page.
const FLOOD_RUNS: u64 = 2100;

/// The start and the end of a volume of so many blocks, and where the first page of each level ends.
pub(crate) fn landmarks(blocks: u64) -> impl Iterator<Item = u64> {
    let spans = (0..=8).map(stonework_index::lies::span);
    (spans.take_while(move |&span| span < blocks)).chain([0, blocks])
}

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
    /// Writes so many scattered blocks that the index gets more pages, once, and if the volume is large.
    Flood,
    /// Trims some sectors, or the whole volume.
    Trim,
    /// Reads.
    Read,
    /// Asks which blocks are holes.
    Status,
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
    /// The manager demands a commit that gives up some seats of the log.
    Reseat,
    /// The holder releases the volume.
    Release,
    /// The volume is attached to a new host, and the old holder goes on running.
    Takeover,
    /// The volume is attached to a lying host, which opens it and closes nothing.
    LiarTakeover,
    /// A lying host does one misdeed. It is mostly the newest.
    Lie,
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
    /// The volume grows.
    Grow,
    /// A member of the first group is replaced.
    Replace,
    /// The servers report, and get the newest records.
    Tidy,
    /// The servers report, and those that have started are admitted.
    Admit,
    /// The hosts get the newest credentials, an admin resumes the manager, and that looks after the volume.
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
    /// A server starts on its copy or on an empty disk, within the bound or as [`Setup::loses_logs`] allows.
    ///
    /// [`Setup::loses_logs`]: crate::Setup::loses_logs
    OldDisk,
    /// A server starts with the logs and records of its copy, within the bound, and reports. The manager may not notice.
    Slip,
    /// That server counts as correct again if the manager says so, and another begins to lie.
    Turn,
    /// A part or a row rots on a server, within the bound.
    Rot,
    /// The manager stops, or starts again.
    Outage,
    /// A new manager starts from the copy of the database.
    Restore,
    /// The same, but the manager is not told that its database is old, or only that it is a copy.
    Revert,
    /// Some seconds pass.
    Wait,
    /// The oldest step that is held up goes on.
    Go,
}

impl Action {
    /// The sites that the step's messages are likely to pass.
    pub(crate) fn sites(self) -> &'static [Site] {
        use {Action::*, Site::*};
        match self {
            Write | OldWrite | Trim => &[Append, Append, Answer],
            Patch => &[Get, Append],
            Large | Pack | Burst => &[Put, Append, Answer],
            Read | OldRead | Status | Inspect => &[Confirm, Get, Answer],
            Commit | Move | Reseat | Release | Snapshot | Replace | Notify | Lie | Wait => {
                &[Put, Append, Amend, Submit, Propose, Learn]
            }
            Takeover | Reopen | Reclose => &[
                Open, Learn, Propose, List, Fetch, Put, Amend, Submit, Answer,
            ],
            LiarTakeover | Detach | Delete | Grow => &[Propose],
            Tidy | Admit => &[Report, Orders, Get],
            Restore | Revert => &[Promise, Propose, Answer],
            _ => &Site::ALL,
        }
    }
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
        self.network.end_step();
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
                let [large, all] =
                    [LARGE_BLOCKS, self.blocks_of(newest?)].map(|end| 0..end * SECTORS_IN_BLOCK);
                let range = self.pick([blocks, sectors, large, all])?;
                self.trim(newest?, range);
            }
            Action::Flood => self.flood(newest?),
            Action::Status => _ = self.status(newest?, 0..4),
            Action::LiarTakeover => _ = self.start_liar(),
            Action::Lie => self.lie()?,
            Action::Burst => self.burst(newest?),
            Action::Read => self.read_hot_blocks(newest?),
            Action::OldRead => self.read_hot_blocks(older?),
            Action::Pack => self.tell_holder(newest?, Holder::pack),
            Action::Commit => self.commit(newest?),
            Action::Release => self.with_holder(newest?, |holder| holder.release().map(drop)),
            Action::Kill => self.kill(newest?),
            Action::Reopen => _ = self.start_holder(),
            Action::Takeover => {
                self.attach()?;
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
        let volume = self.volume();
        match action {
            Action::Move => self.intervene(Intervention::RetireLog(volume))?,
            Action::Reseat => {
                let faults = self.setup.code.faults();
                let leavers = BTreeSet::from_iter((0..faults).map(|_| self.log_member()));
                self.intervene(Intervention::Reseat(volume, Vec::from_iter(leavers)))?
            }
            Action::Replace => self.replace_a_member()?,
            Action::Notify => {}
            Action::Snapshot => _ = self.ask_for_snapshot()?,
            Action::Grow => {
                let factor = self.pick([2, 2, 300])?;
                return self.grow(factor);
            }
            Action::Detach => return self.detach_from(None),
            Action::Delete => return self.delete_oldest_snapshot(),
            Action::Inspect => {
                let record = self.judge.borrow().latest_record().clone();
                record.snapshots().for_each(|pin| _ = self.inspect(pin.id));
                return Some(());
            }
            Action::Reclose => return self.with_manager(|it| it.to_settle = Some(volume)),
            Action::Outage if self.managers.leader.is_some() => self.stop_manager(),
            Action::Outage => self.start_manager(),
            Action::Restore if !self.setup.loses_logs => self.restore_manager(Provenance::Backup),
            Action::Revert if !self.setup.loses_logs => {
                let provenance = self.pick([Provenance::Snapshot, Provenance::Copy])?;
                self.restore_manager(provenance)
            }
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
            Action::Mend => {
                // A real link may outlast a cut, or be dialled anew.
                let cut_off = std::mem::take(&mut self.network.cut_off);
                if self.network.weather.has_jitter && self.rng.random() {
                    self.redial(cut_off.first().copied().unwrap_or(any));
                }
            }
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
            Action::Backup => self.back_up(),
            Action::OldDisk if self.setup.loses_logs => self.lose_log(any)?,
            Action::OldDisk => {
                let (victim, is_emptied) = (self.victim()?, self.rng.random());
                self.slipped = None;
                self.lose_disk(victim, is_emptied);
            }
            Action::Slip if !self.setup.loses_logs && !self.setup.has_real_stores => self.slip()?,
            Action::Turn => {
                self.forgive_the_slip()?;
                return self.act_on_servers(Action::Corrupt);
            }
            Action::Rot => {
                let victim = self.victim()?;
                self.judge.borrow_mut().count_as_faulty(victim);
                self.slipped = None;
                self.machine(victim).disk.clone().rot(&mut self.rng)?;
            }
            _ => return None,
        }
        Some(())
    }

    /// What happens by itself unless the run goes step by step, and the end of a recovery.
    pub(crate) fn notify(&mut self) -> Option<()> {
        self.resume();
        self.watch_all();
        self.intervene(Intervention::Review(self.volume()))?;
        self.watch_all();
        Some(())
    }

    fn lie(&mut self) -> Option<()> {
        let liars = self.liars();
        let newest = *liars.last()?;
        let any = self.pick(liars)?;
        let liar = self.pick([newest, newest, any])?;

        let rng = ChaCha8Rng::from_rng(&mut self.rng);
        let mut known = self.judge.borrow().segments.clone();
        let news = self.credentials().filter(|_| self.rng.random_ratio(1, 4));
        let misdeed = async |host: LyingHost| {
            news.into_iter().for_each(|news| host.overhear(news));
            known.retain(|it| host.volume().groups().contains(&it.line.segment.group));
            Misdeed { host, rng, known }.commit().await
        };
        self.with_liar(liar, misdeed).detach();
        Some(())
    }

    /// A member of the newest log or of the first group loses its rows, if the manager can notice that.
    fn lose_log(&mut self, member: ServerId) -> Option<()> {
        let group = self.judge.borrow().groups[0].clone();
        let other = self.pick(&group.members)?.endpoint.server;
        let server = self.pick([member, member, other])?;
        if self.rng.random() {
            self.heartbeat(server, false);
        }
        let is_emptied = !self.machine(server).is_image_behind || self.rng.random_ratio(1, 4);
        self.lose_rows(server, is_emptied);
        Some(())
    }

    fn slip(&mut self) -> Option<()> {
        let victim = self.victim()?;
        let was_correct = !self.judge.borrow().faulty.contains(&victim);
        self.judge.borrow_mut().count_as_faulty(victim);
        self.slipped = self.slipped.or(was_correct.then_some(victim));
        self.lose_rows(victim, false);
        for _ in 0..2 {
            self.run_for(Duration::from_millis(2));
            self.heartbeat(victim, true);
        }
        Some(())
    }

    /// A fault lasts until the server is admitted, the volume is no longer exposed, the server lacks nothing, and every
    /// round that it has answered has ended. Only a deposed manager or holder can have an older round.
    fn forgive_the_slip(&mut self) -> Option<()> {
        let (server, volume) = (self.slipped?, self.volume());
        let record = self.credentials()?.volume;
        let report = self.report(server).filter(|it| it.is_admitted)?;
        let status = report.volumes.iter().find(|it| it.volume == volume)?;
        let is_whole = (status.shares.iter())
            .all(|it| it.whole_at >= record.revision && it.lacking_parts == 0)
            && (status.log.is_some() || record.log.seat_of(server).is_none());

        let managers = self
            .nodes
            .values()
            .filter(|it| matches!(it.role, Role::Manager(_)));
        let is_alone = managers.count() == 1 && self.holders().len() + self.liars().len() <= 1;
        let manager = self.manager()?;
        let is_over = !manager.is_exposed(volume)
            && manager.unfinished_work().is_none()
            && record.user.is_some();
        (is_whole && is_alone && is_over && self.machine(server).lie.is_none()).then(|| {
            self.slipped = None;
            self.judge.borrow_mut().faulty.remove(&server);
        })
    }

    fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut self.rng)
    }

    pub(crate) fn log_member(&mut self) -> ServerId {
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
        let group = self.judge.borrow().groups[0].clone();
        self.pick(
            group
                .members
                .iter()
                .map(|seat| seat.endpoint.server)
                .filter(|server| !faulty.contains(server)),
        )
    }

    pub(crate) fn hot_blocks(&mut self) -> Range<u64> {
        let blocks = [0..1, 0..1, 0..1, 1..2, 0..2]
            .choose(&mut self.rng)
            .expect("there are choices");
        blocks.start * SECTORS_IN_BLOCK..blocks.end * SECTORS_IN_BLOCK
    }

    pub(crate) fn hot_sectors(&mut self) -> Range<u64> {
        let start = self.rng.random_range(0..SECTORS_IN_BLOCK);
        start..start + self.rng.random_range(1..=SECTORS_IN_BLOCK)
    }

    pub(crate) fn read_hot_blocks(&mut self, node: NodeId) {
        for block in 0..2 {
            self.read(
                node,
                block * SECTORS_IN_BLOCK..(block + 1) * SECTORS_IN_BLOCK,
            );
        }
    }

    /// The volume's size, as far as the holder knows.
    fn blocks_of(&self, node: NodeId) -> u64 {
        self.holder(node).credentials().volume.blocks()
    }

    fn burst(&mut self, node: NodeId) {
        let blocks = self.blocks_of(node);
        let end = blocks * SECTORS_IN_BLOCK;
        for _ in 0..self.rng.random_range(4..40) {
            let landmark = self.pick(landmarks(blocks)).expect("there are landmarks");
            let around = landmark.saturating_sub(128)..blocks.min(landmark + 128);
            let span = if self.rng.random() { around } else { 0..4 };
            let per_block = if self.rng.random_ratio(1, 4) {
                SECTORS_IN_BLOCK
            } else {
                1
            };
            let unit = SECTORS_IN_BLOCK / per_block;

            let start = self
                .rng
                .random_range(span.start * per_block..span.end * per_block)
                * unit;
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

    fn flood(&mut self, node: NodeId) {
        let written = self.judge.borrow().history.written_blocks().len() as u64;
        let stride = (self.blocks_of(node) / FLOOD_RUNS).min(self.rng.random_range(2..60));
        if stride < 2 || written >= FLOOD_RUNS {
            return;
        }
        for block in (0..FLOOD_RUNS).map(|run| run * stride) {
            self.write(
                node,
                block * SECTORS_IN_BLOCK..(block + 1) * SECTORS_IN_BLOCK,
            );
        }
        self.run_for(Duration::from_millis(300));
    }
}
