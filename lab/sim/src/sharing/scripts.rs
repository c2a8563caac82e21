//! What the seeds of shared mode play. Their scripts may also have the steps of sole mode that concern the
//! servers and the manager.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_lying_host::false_announcements;
use stonework_map::Position;
use stonework_volume::Role;

use super::{FalseWrite, Sharer};
use crate::history::SECTORS_IN_BLOCK;
use crate::scripts::{pick, spared, weather};
use crate::{Action, NodeId, Site, Violation, World};

/// The seeds from this one on share the volume.
pub const FIRST_SHARED_SEED: u64 = 1_000_000_000_000;

/// The aimed scripts, each with its name. Every run begins with one writer, which is a sharer if the first step
/// attaches another.
#[rustfmt::skip]
pub const SHARED_SCRIPTS: &[(&str, &str)] = &[
    ("sharers", "Join Write Write@Append Read Read Go Read"),
    ("sectors", "Join Write Patch@Append Patch Read Write@Append Patch Read Trim Read Go Read Reclose Read Go Read"),
    ("hot-block", "Join Join Write Read Write Write Read Burst Wait Write Read Burst Read Reclose Read"),
    ("collected-fetch", "Join Write Write@Append Read@Fetch Write Wait Go Go Read"),
    ("collected-names", "Join Write Read@Name Write Write Wait Write Go Reclose Read"),
    ("replaced-guess", "Join Join Write@Name Patch Write@Name Read Go Patch@Append Read Go Go Read"),
    ("collected-restart", "Join Write Write Write Wait Read Restart Admit Write@Append Read Reclose Read"),
    ("interrupted", "Join Write@Append Reclose Read Write Read Reclose Go Read"),
    ("interrupted-answer", "Join Write@Answer Read Patch Write Reclose Read Go Read"),
    ("interrupted-sectors", "Join Write@Append Read Patch Reclose Read Go Read Patch Read"),
    ("interrupted-holder", "Write@Append Join Reclose Read Write Read Go Read"),
    ("deposed-sharer", "Join Join Write Leave Write Reclose Write OldRead OldWrite Read"),
    ("narrowing", "Watch Write@Append Narrow Read Write Wait Go Read Join Write Read"),
    ("narrowing-answer", "Join Write@Answer Read Write Read Narrow Reclose Go Read Write Read"),
    ("holder-to-sharers", "Write Large Stand Write Read Write@Append Read Go Leave Read Join Write Read"),
    ("export", "Write Large Leave Watch Read Status Join Write Read Status Leave Read"),
    ("lying-sharer", "JoinLiar Write Lie Read Lie Lie Read Read Write Wait Read Reclose Read"),
    ("junk-seal", "JoinLiar Write Lie Read Lie Wait Read Read"),
    ("fast-clock", "JoinLiar Clock Lie Lie Write Read Lie Write Read"),
    ("lying-reader", "Join WatchLiar Write Lie Read Lie Read"),
    ("full-logs", "Join Join Large Burst Large Burst Large Large Burst Read Status"),
    ("snapshots", "Join Write Snapshot Write@Append Inspect Go Write Grow Burst Replace Tidy Inspect Delete Read"),
    ("no-manager", "Join Write Outage Burst Wait Burst Read Restart Outage Admit Read"),
    ("restore", "Backup Join Write Reclose Restore Write Leave Restore Write Read OldRead"),
    ("restarted-sharer", "Join Write@Append Crash Read Write Go Read Narrow Crash Read"),
    ("watched-holder", "Write@Append Watch Reclose Read Go Read Write Crash Read Write Read"),
    ("followers", "Watch Stand Write Read Notify Write@Append Read Read Notify Go Read Trim Status Notify Burst Notify Read"),
    ("late-commit", "Watch Watch Write Read Notify@Submit Write Read Read Go Notify Write Read Read Notify"),
    ("unheard-commit", "Watch Write@Append Read Notify@Learn Read Read Go Read Write Read Move Notify Read Read"),
    ("old-follower", "Watch Write Read Notify Read@Confirm Move Notify Write Large Read Go OldDisk Admit Write Read Notify"),
    ("followed-restore", "Watch Backup Write Read Notify@Submit Restore Write Read Go Notify Outage Read Outage Write Read"),
    ("migration", "Write Large Stand Read Write Read Notify Write@Append Read Promote Write Read Go OldRead Stand Read Promote Read"),
    ("sharers-to-holder", "Join Watch Write@Append Read Hold Read Write Read Notify Go Read OldRead Join Write Read"),
];

/// A step of a script. A call goes to any host that is attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// One more sharer is attached, in place of any holder.
    Join,
    /// A holder is attached, in place of all writers.
    Hold,
    /// A standby takes the volume over.
    Promote,
    /// A reader is attached.
    Watch,
    /// A standby is attached.
    Stand,
    JoinLiar,
    WatchLiar,
    /// The oldest host is detached.
    Leave,
    /// All hosts but the oldest writer are detached.
    Narrow,
    /// A host's process is killed, and started again.
    Crash,
    /// A member's clock runs far ahead.
    Clock,
    Other(Action),
}

impl Step {
    fn all() -> impl Iterator<Item = Self> {
        use {Action::*, Step::*};
        let own = [
            Join, Hold, Promote, Watch, Stand, JoinLiar, WatchLiar, Leave, Narrow, Crash, Clock,
        ];
        let others = [
            Write, Patch, Large, Burst, Trim, Read, Status, OldRead, OldWrite, Lie, Move, Reclose,
            Snapshot, Inspect, Delete, Grow, Replace, Tidy, Admit, Notify, Corrupt, Restart, Down,
            Cut, Mend, Backup, OldDisk, Rot, Outage, Restore, Revert, Wait, Go,
        ];
        own.into_iter().chain(others.map(Other))
    }

    fn sites(self) -> &'static [Site] {
        use {Action::*, Site::*};
        match self {
            Self::Other(Write | OldWrite | Patch | Trim | Large | Burst | Lie) => {
                &[Name, Append, Append, Answer]
            }
            Self::Other(Read | OldRead | Status) => &[Name, Confirm, Fetch, Append, Get, Answer],
            Self::Other(Notify) => &[Put, Amend, Submit, Propose, Learn],
            Self::Other(other) => other.sites(),
            _ => &[Open, Learn, Propose, List, Fetch, Put, Submit, Answer],
        }
    }

    fn parse(word: &str) -> (Self, Option<Site>) {
        let (name, site) = word.split_once('@').unwrap_or((word, ""));
        let is_meant = |step: &Self| {
            [name.to_owned(), format!("Other({name})")].contains(&format!("{step:?}"))
        };
        let step = Self::all()
            .find(is_meant)
            .unwrap_or_else(|| panic!("a script has the unknown word {name}"));
        let found = step
            .sites()
            .iter()
            .find(|known| format!("{known:?}") == site);
        assert_eq!(
            found.is_none(),
            site.is_empty(),
            "a script has the unknown site {site}"
        );
        (step, found.copied())
    }
}

/// Plays one seed. The odd ones take the aimed scripts in turn.
pub(crate) fn play_in(world: &mut World, seed: u64) -> Result<(), Violation> {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    let aimed =
        (seed % 2 == 1).then(|| SHARED_SCRIPTS[(seed / 2) as usize % SHARED_SCRIPTS.len()].1);
    let script = embroider(aimed, rng);
    let is_stormy = aimed.is_none() || rng.random_ratio(1, 4);

    world.note(|| format!("-- {:?}", world.setup));
    for _ in 0..world.setup.code.faults() * usize::from(rng.random_ratio(4, 5)) {
        world.step(Action::Corrupt, Duration::ZERO);
    }
    if rng.random_ratio(1, 8) && !world.setup.loses_logs {
        inherit_from_a_liar(world);
    }
    match script[0].0 {
        Step::Join | Step::JoinLiar => world.join(Role::Sharer),
        _ => world.join(Role::Holder),
    };
    world.run_for(Duration::from_millis(10));
    world.set_weather(weather(is_stormy, rng));

    let longest_pause_us = pick(rng, [1_000, 5_000, 50_000]);
    for (step, site) in script {
        if let Some(site) = site {
            let spared = spared(world, rng);
            world.hold(site, spared);
        }
        world.note(|| format!("-- {step:?}"));
        world.take(step, rng);

        let pause_us = if is_stormy {
            rng.random_range(0..longest_pause_us)
        } else {
            30_000
        };
        world.run_for(Duration::from_micros(pause_us));
        world.network.end_step();
        world.check_holders();
        world.interject();
    }
    world.finish()
}

/// The sharers get an index that a lying holder has written.
fn inherit_from_a_liar(world: &mut World) {
    use Action::*;
    for action in [LiarTakeover, Lie, Lie, Lie, Lie, Detach] {
        world.step(action, Duration::from_millis(30));
    }
    world.liars().into_iter().for_each(|liar| world.kill(liar));
    world.lift_the_quota();
    world.settle();
}

/// Mixes random steps in. They are of only a few kinds, so that those meet often.
fn embroider(aimed: Option<&str>, rng: &mut ChaCha8Rng) -> Vec<(Step, Option<Site>)> {
    let beginnings = ["Join", "Join Join", "JoinLiar Join", "Watch", "Watch Stand"];
    let words = aimed.unwrap_or_else(|| pick(rng, beginnings));
    let mut script: Vec<_> = words.split_whitespace().map(Step::parse).collect();
    let kept = if aimed.is_some() { 1 } else { script.len() };

    let mut kinds =
        Vec::from([Action::Write, Action::Read, Action::Read, Action::Go].map(Step::Other));
    let count = rng.random_range(2..11);
    kinds.extend(Step::all().choose_multiple(rng, count));
    kinds.extend(script.iter().skip(kept).map(|(step, _)| step));
    if words.contains("Liar") || kinds.contains(&Step::JoinLiar) {
        kinds.extend([Step::Other(Action::Lie); 3]);
    }
    if words.starts_with("Watch") {
        kinds.push(Step::Other(Action::Notify));
    }

    for _ in 0..rng.random_range(if aimed.is_some() { 0..4 } else { 8..40 }) {
        let step = *kinds.choose(rng).expect("there are kinds");
        let site = step
            .sites()
            .choose(rng)
            .copied()
            .filter(|_| rng.random_ratio(1, 4));
        script.insert(rng.random_range(kept..=script.len()), (step, site));
    }
    script
}

impl World {
    fn take(&mut self, step: Step, rng: &mut ChaCha8Rng) -> Option<()> {
        let sharers = || {
            self.nodes
                .keys()
                .copied()
                .filter(|&node| self.sharer(node).is_some())
        };
        let (attached, detached): (Vec<_>, Vec<_>) =
            sharers().partition(|&node| self.attachment_of(node).is_some());
        let is_writer = |node: &NodeId| {
            let may_write = |id| self.attachment(id).listed.access.may_write();
            self.handle_of(*node).is_some() && self.nodes[node].attachment.is_some_and(may_write)
        };
        let is_correct = |node: &NodeId| self.handle_of(*node).is_some();
        let mut choose = |nodes: &[NodeId], is_fit: &dyn Fn(&NodeId) -> bool| {
            nodes.iter().copied().filter(is_fit).choose(rng)
        };
        let (writer, reader) = (
            choose(&attached, &is_writer),
            choose(&attached, &is_correct),
        );
        let (old_writer, old_reader) = (
            choose(&detached, &is_writer),
            choose(&detached, &is_correct),
        );
        let liar = sharers()
            .filter(|&node| matches!(self.sharer(node), Some(Sharer::Lying(..))))
            .choose(rng);
        let oldest_writer = attached.iter().copied().find(is_writer);

        let (blocks, sectors) = (self.hot_blocks(), self.hot_sectors());
        match step {
            Step::Join => {
                let (node, lead_us) = (
                    self.join(Role::Sharer)?,
                    pick(rng, [0, 0, 100, 100_000, 1 << 40]),
                );
                self.skew_clock(node, Duration::from_micros(lead_us))?
            }
            Step::Hold => _ = self.join(Role::Holder),
            Step::Promote => _ = (attached.into_iter()).find_map(|node| self.promote(node)),
            Step::Watch => _ = self.join(Role::Reader),
            Step::Stand => _ = self.join(Role::Standby),
            Step::JoinLiar => _ = self.join_lying(Role::Sharer),
            Step::WatchLiar => _ = self.join_lying(Role::Reader),
            Step::Leave => self.detach(*attached.first()?),
            Step::Narrow => {
                let others = attached
                    .into_iter()
                    .filter(|&node| Some(node) != oldest_writer);
                others.for_each(|node| self.detach(node));
            }
            Step::Crash => _ = self.restart_handle(reader?),
            Step::Clock if self.fast_clocks < self.setup.code.faults() => {
                self.fast_clocks += 1;
                let member = self.log_member();
                self.advance_clock(member)?
            }
            Step::Clock => {}
            Step::Other(Action::Write) => _ = self.write(writer?, blocks),
            Step::Other(Action::OldWrite) => _ = self.write(old_writer?, blocks),
            Step::Other(Action::Patch) => _ = self.write(writer?, sectors),
            Step::Other(Action::Large) => {
                _ = self.write(writer?, sectors.start..40 * SECTORS_IN_BLOCK)
            }
            Step::Other(Action::Trim) => {
                let all =
                    0..self.handle_of(writer?)?.credentials().volume.blocks() * SECTORS_IN_BLOCK;
                self.trim(writer?, [blocks, sectors, all].choose(rng)?.clone());
            }
            Step::Other(Action::Burst) => self.crowd(rng),
            Step::Other(Action::Read) => self.read_hot_blocks(reader?),
            Step::Other(Action::OldRead) => self.read_hot_blocks(old_reader?),
            Step::Other(Action::Status) => _ = self.status(reader?, 0..4),
            Step::Other(Action::Lie) if rng.random_ratio(1, 3) => {
                let FalseWrite { time, reaches, .. } = self.false_write(blocks.clone(), rng);
                let asks = false_announcements(blocks, time, rng).into_iter();
                self.ask_falsely(liar?, &reaches, asks.map(|it| (it, Bytes::new())).collect())?
            }
            Step::Other(Action::Lie) => {
                let write = self.false_write([blocks, sectors].choose(rng)?.clone(), rng);
                self.write_falsely(liar?, write)?
            }
            Step::Other(action) => self.act(action)?,
        }
        if !matches!(step, Step::Other(_)) {
            self.notify()?;
        }
        Some(())
    }

    /// All the hosts write, trim and read at once, mostly the hot sectors.
    fn crowd(&mut self, rng: &mut ChaCha8Rng) {
        let nodes = self.attached_handles();
        for _ in 0..rng.random_range(4..40) {
            let Some(&node) = nodes.choose(rng) else {
                return;
            };
            let start = rng.random_range(0..250 * SECTORS_IN_BLOCK);
            let choices = [
                self.hot_blocks(),
                self.hot_sectors(),
                start..start + rng.random_range(1..40),
            ];
            let sectors = choices[rng.random_range(0..3)].clone();

            let may_write = self
                .attachment_of(node)
                .is_some_and(|it| it.listed.access.may_write());
            match rng.random_range(0..8) {
                0 if may_write => self.trim(node, sectors),
                1..5 if may_write => self.write(node, sectors),
                _ => self.read(node, sectors),
            };
            self.run_for(Duration::from_micros(rng.random_range(0..200)));
        }
    }

    fn false_write(&self, sectors: Range<u64>, rng: &mut ChaCha8Rng) -> FalseWrite {
        let (code, now) = (self.setup.code.log(), self.now.as_micros() as u64);
        let some = |rng: &mut ChaCha8Rng, left_out: usize| {
            (0..code.width() as Position)
                .choose_multiple(rng, code.width() - left_out * code.faults())
        };
        let left_out = [
            pick(rng, [6, 6, 5, 4]),
            pick(rng, [0, 1, 1, 2, 3, 4]),
            pick(rng, [0, 0, 1, 2, 4, 6]),
        ];
        FalseWrite {
            sectors,
            time: pick(
                rng,
                [
                    0,
                    1,
                    now.saturating_sub(30_000),
                    now,
                    now,
                    now + 30_000,
                    FalseWrite::AHEAD,
                    FalseWrite::AHEAD,
                    FalseWrite::LEAP,
                    u64::MAX,
                ],
            ),
            junk: some(rng, left_out[0]),
            reaches: some(rng, left_out[1]),
            tags_reach: some(rng, left_out[2]),
            forges_tags: rng.random(),
            is_unsigned: rng.random_ratio(1, 10),
        }
    }
}
