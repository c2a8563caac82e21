//! What a seed plays: an aimed script with a few random steps mixed in, or a random one.

use std::hash::Hasher;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{Code, ServerId};
use stonework_volume::least_quota_parts;

use crate::bare::{self, FIRST_BARE_SEED};
use crate::sharing::{self, FIRST_SHARED_SEED};
use crate::{Action, Control, FIRST_CLONED_SEED, Setup, Site, Violation, Weather, World};

/// The aimed scripts, each with its name. `Write@Append` is a write whose Appends reach only some members until `Go`.
/// With `Write@Append/45` they miss just the last two sixths of the log, whose first sixth has the liars.
pub const SCRIPTS: &[(&str, &str)] = &[
    (
        "takeover",
        "Write Write@Append Read Takeover Read Go Write OldRead OldWrite Read",
    ),
    (
        "packs",
        "Write Large Pack Write Trim Pack Write Takeover Read",
    ),
    (
        "slow-notice",
        "Write Large@Append Pack Write@Append Takeover Read",
    ),
    ("slow-pack", "Write Pack@Put Write Commit Go Takeover Read"),
    (
        "slow-pack-notice",
        "Write Pack@Append Write Commit@Submit Go Go Takeover Read",
    ),
    ("slow-large-write", "Large@Put Commit Tidy Go Takeover Read"),
    (
        "slow-read",
        "Write Commit Read@Get Write Commit Tidy Go Read",
    ),
    (
        "slow-check",
        "Write Read@Confirm Takeover Write OldRead Go Read",
    ),
    (
        "patches",
        "Write Commit Patch@Get Patch Patch@Append Large Go Patch Go Read Takeover Read",
    ),
    (
        "late-commit",
        "Write Commit Write Commit@Submit Wait Write Commit Go Tidy Read",
    ),
    (
        "cleaning",
        "Burst Commit Burst Commit@Put Write@Append Go Tidy Takeover Read",
    ),
    ("move", "Write Move Write Takeover Write OldRead Read"),
    ("unheard-move", "Write Move@Learn Takeover Write OldRead"),
    (
        "reseat",
        "Write Reseat@Submit Write@Append Write Read Go Kill Takeover Read",
    ),
    (
        "unheard-reseat",
        "Reseat@Learn Write Write Takeover Write OldRead OldWrite Read",
    ),
    (
        "slow-reseat",
        "Write Reseat@Put Write@Append Write Go Grow Takeover Read",
    ),
    (
        "two-reseats",
        "Reseat@Submit Write@Append Reseat Write Go Write Go Takeover Read OldRead",
    ),
    (
        "restored-reseat",
        "Write Backup Reseat@Propose Restore Write Reseat Go Write Restore Takeover Read",
    ),
    (
        "slip",
        "Backup Write Commit@Submit Backup Write@Append Slip Go Tidy Turn Notify Tidy Tidy Turn Kill Takeover Read",
    ),
    (
        "closers",
        "Write@Append Takeover@Submit Takeover Read Go Go OldRead Tidy",
    ),
    (
        "late-open",
        "Write Reopen@Open Kill Reopen Write Go Write Read",
    ),
    (
        "deposed",
        "Write Write@Append Reclose Notify Read Go Write@Append Reclose Takeover Write Read Go Read",
    ),
    (
        "release",
        "Write Release Reopen Write Large Kill Reopen Read",
    ),
    (
        "snapshots",
        "Write Commit@Submit Write Snapshot Go Inspect Write Commit Tidy Inspect Delete Tidy Read",
    ),
    (
        "replacement",
        "Write Commit@Submit Large Replace Go Tidy Takeover Tidy Read Replace Tidy",
    ),
    (
        "restore",
        "Write Move Restore Write Takeover Restore Write Tidy OldRead Read",
    ),
    (
        "restore-detached",
        "Write Snapshot Detach Backup Delete Tidy Takeover@List Restore Takeover Go Write Read",
    ),
    (
        "restores",
        "Write Move@Propose Restore Write Restore Takeover Go Write Restore Tidy Read",
    ),
    (
        "overtaken-restore",
        "Write Backup Restore@Promise Grow Restore Takeover Tidy Go Takeover Write Read",
    ),
    (
        "bare-acks",
        "Write@Append/15 Takeover@List/4 Wait Wait Read",
    ),
    (
        "bare-lists",
        "Write@Append/5 Takeover@List/34 Wait Wait Read",
    ),
    (
        "bare-verdicts",
        "Write@Append/5 Takeover@Fetch/34 Wait Wait Read",
    ),
    (
        "bare-stores",
        "Write Backup Grow@Propose/2345 Restore@Promise/1 Takeover Read",
    ),
    (
        "bare-promises",
        "Write Backup Grow@Propose/345 Restore@Promise/12 Takeover Read",
    ),
    (
        "power-cut",
        "Write Burst Restart Kill Outage Outage Admit Reopen Read",
    ),
    (
        "old-disk",
        "Admit Backup Write OldDisk Write Write Write Admit Restart Admit Takeover Read",
    ),
    (
        "late-admission",
        "Restart Admit@Orders Admit Write OldDisk Go Takeover Read",
    ),
    (
        "forgotten-list",
        "Takeover@List OldDisk OldDisk OldWrite Go Read",
    ),
    (
        "lost-fence",
        "Write Takeover Write OldDisk OldDisk OldDisk Admit OldRead OldWrite Read",
    ),
    (
        "lying-closer",
        "Write LiarTakeover Lie Lie Lie Takeover Write OldRead OldWrite Read",
    ),
    (
        "lying-closers",
        "Write LiarTakeover Lie Lie Reclose Tidy Lie Lie Lie Takeover Large Read",
    ),
    (
        "lying-holder",
        "Release LiarTakeover Lie Lie Snapshot Lie Lie Tidy Lie Lie Lie Takeover Read Large Read Delete Read",
    ),
    (
        "lying-log",
        "Write Release LiarTakeover Lie Lie Lie Lie Takeover@Submit Takeover Read Go",
    ),
    (
        "false-drop",
        "Write Snapshot LiarTakeover Lie Lie Takeover Read Delete Tidy Read",
    ),
    (
        "re-adding",
        "Release LiarTakeover Lie Lie Lie Tidy Lie Tidy Lie Tidy Lie",
    ),
    (
        "lying-index",
        "LiarTakeover Lie Lie Lie Takeover Read Status Burst Commit Grow Notify Burst Commit Read",
    ),
    (
        "lying-replacement",
        "Release LiarTakeover Lie Lie Replace@Get Lie Lie Tidy Lie Lie Go Lie",
    ),
    (
        "churn",
        "Burst Burst Large Burst Kill Reopen Burst Burst Large Commit Burst Reclose Burst Read",
    ),
    (
        "growth",
        "Burst Commit Grow Write@Append Notify Burst Go Snapshot Grow Takeover Burst Read",
    ),
];

/// An action, the site at which it is held up, and the sixths of the log for which it is, unless that is random.
type Step = (Action, Option<(Site, Option<&'static str>)>);

fn parse(script: &'static str) -> Vec<Step> {
    fn named<T: Copy + std::fmt::Debug>(all: &[T], name: &str) -> T {
        let found = all.iter().find(|item| format!("{item:?}") == name);
        *found.unwrap_or_else(|| panic!("a script has the unknown word {name}"))
    }
    let step = |word: &'static str| match word.split_once('@') {
        Some((action, hold)) => {
            let (site, sixths) = hold.split_once('/').unzip();
            let site = named(&Site::ALL, site.unwrap_or(hold));
            (named(Action::ALL, action), Some((site, sixths)))
        }
        None => (named(Action::ALL, word), None),
    };
    script.split_whitespace().map(step).collect()
}

/// Plays one seed. The odd ones take the aimed scripts in turn.
pub fn play(seed: u64) -> Result<(), Violation> {
    if seed >= FIRST_BARE_SEED {
        return bare::play(seed);
    }
    play_in(&mut world_of(seed), seed)
}

/// Like [`play`], but each host has couriers and keepers. The seeds of bare quorums have no hosts.
pub fn play_with_crew(seed: u64) -> Result<(), Violation> {
    let mut world = world_of(seed);
    world.has_crews = true;
    play_in(&mut world, seed)
}

/// Like [`play`], but `patch` may alter the encoding of each message that a liar sends.
pub fn play_tampered(seed: u64, patch: impl FnMut(&mut [u8]) + 'static) -> Result<(), Violation> {
    let mut world = world_of(seed);
    world.tamper = Some(crate::tamper::Tamper(Box::new(patch)));
    play_in(&mut world, seed)
}

/// The hash of every step and message of one seed.
pub fn fingerprint(seed: u64) -> u64 {
    let mut world = world_of(seed);
    world.fingerprint = Some(Default::default());
    _ = play_in(&mut world, seed);
    world
        .fingerprint
        .take()
        .expect("it was set")
        .borrow()
        .finish()
}

fn aimed_script(seed: u64) -> Option<&'static str> {
    (seed % 2 == 1).then(|| SCRIPTS[(seed / 2) as usize % SCRIPTS.len()].1)
}

fn play_in(world: &mut World, seed: u64) -> Result<(), Violation> {
    let mut is_shared = seed >= FIRST_SHARED_SEED;
    if seed >= FIRST_CLONED_SEED {
        if world.descend().is_none() {
            return world.finish();
        }
        is_shared = world.rng.random_ratio(1, 3);
    }
    if is_shared {
        return sharing::play_in(world, seed);
    }
    let (rng, aimed) = (&mut ChaCha8Rng::seed_from_u64(!seed), aimed_script(seed));
    let script = embroider(parse(aimed.unwrap_or_default()), &world.setup, rng);
    let is_stormy = aimed.is_none() || rng.random_ratio(1, 4);

    world.note(|| format!("-- {:?}", world.setup));
    let may_slip = script.iter().any(|(action, _)| *action == Action::Slip);
    for _ in
        0..(world.setup.code.faults() - usize::from(may_slip)) * usize::from(rng.random_ratio(4, 5))
    {
        world.step(Action::Corrupt, Duration::ZERO);
    }
    world.step(Action::Takeover, Duration::from_millis(10));
    world.set_weather(weather(is_stormy, rng));

    let longest_pause_us = pick(rng, [1_000, 5_000, 50_000]);
    for (action, site) in script {
        if let Some((site, sixths)) = site {
            let spared = sixths.map_or_else(|| spared(world, rng), |sixths| outside(world, sixths));
            world.hold(site, spared);
        }
        let pause_us = if is_stormy {
            rng.random_range(0..longest_pause_us)
        } else {
            30_000
        };
        world.step(action, Duration::from_micros(pause_us));
        world.interject();

        // A closer waits for the members beyond its quorum, which hides what a quorum alone would do.
        if matches!(action, Action::Takeover | Action::Reopen) && rng.random_ratio(1, 4) {
            world.run_for(Duration::from_millis(2200));
        }
    }
    world.finish()
}

pub(crate) fn weather(is_stormy: bool, rng: &mut ChaCha8Rng) -> Weather {
    let mut chance = || pick(rng, [0.0, 0.0, 0.01, 0.08]) * f64::from(is_stormy);
    Weather {
        loss: chance(),
        repetition: chance(),
        hiccup: chance(),
        has_jitter: rng.random(),
    }
}

/// The servers that are not in these sixths of the log.
fn outside(world: &World, sixths: &str) -> Vec<ServerId> {
    let log = world.judge.borrow().latest_record().log.clone();
    let is_inside = |&server: &ServerId| {
        log.seat_of(server).is_some_and(|(position, _)| {
            let sixth = position / world.setup.code.faults() as u8;
            sixths.contains(char::from(b'0' + sixth))
        })
    };
    world.server_ids().filter(|id| !is_inside(id)).collect()
}

/// The servers that a hold lets pass: any number, or all but a few of the log's, which leaves a round
/// with just a quorum or just too few.
pub(crate) fn spared(world: &World, rng: &mut ChaCha8Rng) -> Vec<ServerId> {
    if rng.random() {
        let count = rng.random_range(0..world.machines.len());
        return world.server_ids().choose_multiple(rng, count);
    }
    let (log, faults) = (
        world.judge.borrow().latest_record().log.clone(),
        world.setup.code.faults(),
    );
    let count = rng.random_range(faults..=3 * faults + 1);
    let held: Vec<_> = log
        .members
        .choose_multiple(rng, count)
        .map(|seat| seat.server)
        .collect();
    world.server_ids().filter(|id| !held.contains(id)).collect()
}

fn world_of(seed: u64) -> World {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(32) ^ 1);
    let (usual, code) = (Setup::default(), Code::ALL[rng.random_range(1..4)]);
    let code = if rng.random_ratio(1, 8) {
        code
    } else {
        usual.code
    };
    let groups = pick(rng, [1, 1, 1, 2]);

    // A volume that may hold little more than one large write, and that is cleaned all the time.
    let tight = least_quota_parts(code, pick(rng, [40, 100, 256])) + 16 * (groups as u64 - 1);
    let max_quota_parts = if rng.random_ratio(1, 4) {
        tight
    } else {
        usual.max_quota_parts
    };

    let loses_logs = aimed_script(seed).is_none_or(|script| script.contains("OldDisk"));
    let setup = Setup {
        has_real_stores: false,
        code,
        blocks: pick(rng, [256, 256, 256, 256, 5000, 1 << 17, 1 << 27, 1 << 41]),
        unit_blocks: 1,
        groups,
        spare_servers: pick(rng, [0, 1, 1, 6]),
        quota_parts: pick(rng, [0, 24, usual.quota_parts]).min(max_quota_parts),
        max_quota_parts,
        log_quota_bytes: pick(
            rng,
            [32 << 10, usual.log_quota_bytes, usual.log_quota_bytes],
        ),
        memory_bytes: pick(
            rng,
            [64 << 10, 1 << 20, usual.memory_bytes, usual.memory_bytes],
        ),
        tuning: usual.tuning,
        lowers_quotas: rng.random_ratio(1, 3),
        loses_logs: loses_logs && rng.random_ratio(1, if seed % 2 == 1 { 2 } else { 8 }),
        control: pick(
            rng,
            [
                Control::Steps,
                Control::Steps,
                Control::Choices,
                Control::None,
            ],
        ),
    };
    let has_real_stores = !setup.loses_logs && rng.random_ratio(1, 8);
    World::new(
        Setup {
            has_real_stores,
            ..setup
        },
        seed,
    )
}

/// Mixes random steps in. They are of only a few kinds, so that those meet often.
fn embroider(mut script: Vec<Step>, setup: &Setup, rng: &mut ChaCha8Rng) -> Vec<Step> {
    use Action::*;
    let mut kinds = vec![Write, Read, Go];
    let count = rng.random_range(2..11);
    kinds.extend(Action::ALL.choose_multiple(rng, count));
    kinds.extend(script.iter().map(|(action, _)| action));

    // A flood takes as long as twenty whole runs.
    if !rng.random_ratio(1, 8) {
        kinds.retain(|&kind| kind != Flood);
    }
    if kinds.contains(&LiarTakeover) {
        kinds.extend([Lie; 4]);
    }
    if kinds.contains(&Slip) {
        kinds.extend([Backup, Notify, Tidy, Turn]);
    }
    if setup.loses_logs {
        kinds.extend([
            OldDisk, Backup, Admit, Admit, Restart, Takeover, OldRead, OldWrite,
        ]);
    }

    let extra = if script.is_empty() {
        rng.random_range(8..40)
    } else {
        rng.random_range(0..4)
    };
    for _ in 0..extra {
        let action = *kinds.choose(rng).expect("there are kinds");
        let site = action.sites().choose(rng).copied();
        let site = site
            .filter(|_| rng.random_ratio(1, 4))
            .map(|site| (site, None));
        script.insert(rng.random_range(0..=script.len()), (action, site));
    }
    script
}

pub(crate) fn pick<T: Copy, const N: usize>(rng: &mut ChaCha8Rng, choices: [T; N]) -> T {
    choices[rng.random_range(0..N)]
}
