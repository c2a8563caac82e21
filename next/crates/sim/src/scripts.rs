//! What a seed plays: an aimed script with a few random steps mixed in, or a random one.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::Code;

use crate::{Action, Setup, Site, Violation, Weather, World};

/// The aimed scripts, each with its name. `Write@Append` is a write whose Appends reach only some members until `Go`.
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
        "power-cut",
        "Write Burst Restart Kill Outage Outage Admit Reopen Read",
    ),
    (
        "old-disk",
        "Backup Write OldDisk Write Write Write Admit Restart Admit Takeover Read",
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
];

type Step = (Action, Option<Site>);

fn parse(script: &str) -> Vec<Step> {
    fn named<T: Copy + std::fmt::Debug>(all: &[T], name: &str) -> T {
        let found = all.iter().find(|item| format!("{item:?}") == name);
        *found.unwrap_or_else(|| panic!("a script has the unknown word {name}"))
    }
    let step = |word: &str| match word.split_once('@') {
        Some((action, site)) => (named(Action::ALL, action), Some(named(&Site::ALL, site))),
        None => (named(Action::ALL, word), None),
    };
    script.split_whitespace().map(step).collect()
}

/// Plays one seed. The odd ones take the aimed scripts in turn.
pub fn play(seed: u64) -> Result<(), Violation> {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let aimed = (seed % 2 == 1).then(|| SCRIPTS[(seed / 2) as usize % SCRIPTS.len()].1);
    let script = embroider(parse(aimed.unwrap_or_default()), &mut rng);
    let is_stormy = aimed.is_none() || rng.random_ratio(1, 4);

    let mut world = World::new(random_setup(&mut rng), seed);
    world.note(|| format!("-- {:?}", world.setup));
    for _ in 0..world.setup.code.faults() * usize::from(rng.random_ratio(4, 5)) {
        world.step(Action::Corrupt, Duration::ZERO);
    }
    world.step(Action::Takeover, Duration::from_millis(10));
    if is_stormy {
        let mut chance = || {
            *[0.0, 0.0, 0.01, 0.08]
                .choose(&mut rng)
                .expect("there are choices")
        };
        world.set_weather(Weather {
            loss: chance(),
            repetition: chance(),
            hiccup: chance(),
        });
    }

    let longest_pause_us = *[1_000, 5_000, 50_000]
        .choose(&mut rng)
        .expect("there are choices");
    for (action, site) in script {
        if let Some(site) = site {
            let count = rng.random_range(0..world.machines.len());
            let spared = world.server_ids().choose_multiple(&mut rng, count);
            world.hold(site, spared);
        }
        let pause_us = if is_stormy {
            rng.random_range(0..longest_pause_us)
        } else {
            30_000
        };
        world.step(action, Duration::from_micros(pause_us));
    }
    world.finish()
}

fn random_setup(rng: &mut ChaCha8Rng) -> Setup {
    Setup {
        code: if rng.random_ratio(1, 8) {
            Code::ALL[rng.random_range(1..4)]
        } else {
            Code::default()
        },
        groups: 1 + usize::from(rng.random_ratio(1, 4)),
        spare_servers: [0, 1, 1, 6][rng.random_range(0..4)],
        ..Setup::default()
    }
}

/// Mixes random steps in. They are of only a few kinds, so that those meet often.
fn embroider(mut script: Vec<Step>, rng: &mut ChaCha8Rng) -> Vec<Step> {
    let mut kinds = vec![Action::Write, Action::Read, Action::Go];
    let count = rng.random_range(2..11);
    kinds.extend(
        Action::ALL
            .choose_multiple(rng, count)
            .chain(script.iter().map(|(action, _)| action)),
    );

    let extra = if script.is_empty() {
        rng.random_range(8..40)
    } else {
        rng.random_range(0..4)
    };
    for _ in 0..extra {
        let action = *kinds.choose(rng).expect("there are kinds");
        let site = Site::ALL
            .choose(rng)
            .copied()
            .filter(|_| rng.random_ratio(1, 3));
        script.insert(rng.random_range(0..=script.len()), (action, site));
    }
    script
}
