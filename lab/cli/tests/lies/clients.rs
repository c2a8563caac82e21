//! Lying clients, alone and in league with f servers.

use std::time::Duration;

use stonework_control::load_key;
use stonework_dev::VOLUME;
use stonework_lab_lies::client::{HonestClient, Mode, Plan, Target, attack, prove};
use stonework_map::{Access, Misbehaviour};

use crate::harness::{BLOCK_LEN, Lab, wait_until};

const MIB: u64 = 1 << 20;

fn misbehaviour(mode: Mode) -> Option<Misbehaviour> {
    match mode {
        Mode::MixedBlocks
        | Mode::WrongFingerprints
        | Mode::JunkHashes
        | Mode::InconsistentFragments
        | Mode::JunkSeals => Some(Misbehaviour::InconsistentWrite),
        Mode::ForgedTags | Mode::ReplayedTags => Some(Misbehaviour::ForgedTags),
        Mode::LargestStamp => Some(Misbehaviour::Unauthorized),
        Mode::HoardSegments => Some(Misbehaviour::OverQuota),
        Mode::ReadOnly | Mode::OtherVolume | Mode::NoGrant => Some(Misbehaviour::Unauthorized),
        Mode::Deposed => Some(Misbehaviour::Fenced),
        // The others look like a crash or like a busy client, or differ from run to run.
        _ => None,
    }
}

fn wait_until_named(lab: &Lab, mode: Mode, misbehaviour: Misbehaviour) {
    let (name, misbehaviour) = (format!("liar-{mode}"), misbehaviour.to_string());
    let key = load_key(&lab.cluster.add_client(&name).unwrap().key_file)
        .unwrap()
        .public()
        .to_string();
    // An honest holder is refused in the same way after a takeover, so that earns a note and makes
    // no suspect.
    let is_named = || match mode {
        Mode::Deposed => lab
            .notes()
            .iter()
            .any(|note| note.starts_with(&format!("{name} {misbehaviour}"))),
        _ => lab
            .suspects()
            .iter()
            .any(|suspect| suspect.name == name && suspect.misbehaviour == misbehaviour),
    };
    wait_until(
        &format!("{name} is named as one who {misbehaviour}"),
        || {
            is_named()
                && lab
                    .logs()
                    .lines()
                    .any(|line| line.contains(&key) && line.contains(&misbehaviour))
        },
    );
}

fn play_alone_and_in_league(lab: &Lab, mode: Mode) {
    for league in [&[][..], &["--league"]] {
        let printed = lab.run(
            "lie-client",
            &[&[mode.to_string().as_str()], league].concat(),
        );
        // These go through, so the readers had a liar's write to agree on.
        if matches!(
            mode,
            Mode::MixedBlocks | Mode::JunkHashes | Mode::LargestStamp
        ) {
            assert!(
                printed.contains("its write took effect"),
                "{mode} {league:?}:\n{printed}"
            );
        }
        if mode == Mode::NeverCommit {
            assert!(
                !printed.contains("its write took effect"),
                "{mode} {league:?}:\n{printed}"
            );
        }
    }
    misbehaviour(mode)
        .into_iter()
        .for_each(|misbehaviour| wait_until_named(lab, mode, misbehaviour));
}

fn no_lie_spoils_a_block(code: &str) {
    let lab = Lab::up(code, "");
    let modes: Vec<_> = Mode::all()
        .filter(|mode| !mode.is_denial_of_service())
        .collect();
    std::thread::scope(|scope| {
        for some in modes.chunks(3) {
            scope.spawn(|| {
                some.iter()
                    .for_each(|&mode| play_alone_and_in_league(&lab, mode))
            });
        }
    });
    lab.wait_ok();
}

#[test]
fn no_lying_client_spoils_a_block_on_six_servers() {
    no_lie_spoils_a_block("4+2");
}

#[test]
fn no_lying_client_spoils_a_block_on_twelve_servers() {
    no_lie_spoils_a_block("8+4");
}

fn a_siege_stops_only_the_besieger(code: &str) {
    let limits = "store.cache_bytes = 16777216\n\
                  limits = { link_bytes = 4194304, total_bytes = 16777216, unread_seconds = 1 }";
    let lab = Lab::up(code, limits);
    for (mode, in_league) in [
        (Mode::Hoard, false),
        (Mode::Hoard, true),
        (Mode::Flood, false),
        (Mode::NeverRead, false),
        (Mode::RetireLoop, false),
        (Mode::HoardSegments, false),
        (Mode::FloodSegments, false),
        (Mode::CommitLoop, false),
        (Mode::CloseLoop, false),
    ] {
        let proof = prove(
            &Target::of(&lab.cluster).unwrap(),
            mode,
            in_league,
            Duration::from_secs(4),
            rand::random(),
        )
        .unwrap();
        println!("{mode}: {proof}");
        assert!(
            !proof.took_effect && proof.neighbour_writes > 0,
            "{mode}: {proof}"
        );
        assert!(proof.memory_growth_bytes < 128 * MIB, "{mode}: {proof}");
    }
    wait_until_named(&lab, Mode::NeverRead, Misbehaviour::Flooding);

    wait_until_named(&lab, Mode::HoardSegments, Misbehaviour::OverQuota);
    let mut hoarders = lab
        .suspects()
        .into_iter()
        .filter(|suspect| suspect.misbehaviour == Misbehaviour::OverQuota.to_string());
    assert!(
        hoarders.all(|suspect| suspect.name.starts_with("liar-")),
        "{:?}",
        lab.suspects()
    );
}

#[test]
fn a_siege_of_six_servers_stops_only_the_besieger() {
    a_siege_stops_only_the_besieger("4+2");
}

#[test]
fn a_siege_of_twelve_servers_stops_only_the_besieger() {
    a_siege_stops_only_the_besieger("8+4");
}

/// A cluster whose first volume is shared, a correct client that has written its block 0, and a
/// plan against that.
fn shared_volume(mode: Mode) -> (Lab, HonestClient, Plan) {
    let lab = Lab::up("4+2", "");
    lab.cluster
        .admin()
        .unwrap()
        .attach(VOLUME, "gateway-0", Access::Shared, true)
        .unwrap();
    let mut honest =
        HonestClient::join(&Target::of(&lab.cluster).unwrap(), "witness", VOLUME).unwrap();
    honest.write(0, &[1; BLOCK_LEN]).unwrap();
    (lab, honest, plan_against_block_0(mode))
}

fn plan_against_block_0(mode: Mode) -> Plan {
    let values = [(); 2].map(|()| {
        std::iter::repeat_with(rand::random)
            .take(BLOCK_LEN)
            .collect()
    });
    let (league, duration) = (Vec::new(), Duration::from_secs(60));
    Plan {
        mode,
        volume: VOLUME.into(),
        block: 0,
        values,
        league,
        duration,
        seed: 1,
    }
}

#[test]
fn abandoned_writes_are_collected_and_the_quota_comes_back() {
    let (lab, mut honest, plan) = shared_volume(Mode::Hoard);
    let pending = || {
        lab.cluster
            .admin()
            .unwrap()
            .list_servers()
            .unwrap()
            .iter()
            .map(|it| it.pending_versions)
            .sum::<u64>()
    };
    for seed in 0..2 {
        let report = attack(
            &Target::of(&lab.cluster).unwrap(),
            &Plan {
                seed,
                ..plan.clone()
            },
        )
        .unwrap();
        assert!(
            report.over_quota >= 5 && report.answers["tags"] >= 6,
            "{report:?}"
        );
        // It waits for reports that were made after the attack.
        lab.wait_ok();
        wait_until("nothing is pending", || pending() == 0);
        assert!(honest.read(0, &[]).unwrap().0 == [1; BLOCK_LEN][..]);
    }
}

#[test]
fn a_hoarder_that_is_fenced_opens_the_volume_again_and_goes_on_to_its_quota() {
    let (lab, _honest, plan) = shared_volume(Mode::Hoard);
    let (target, plan) = (
        Target::of(&lab.cluster).unwrap(),
        Plan {
            duration: Duration::from_secs(240),
            ..plan
        },
    );
    let mut admin = lab.cluster.admin().unwrap();

    // Two servers are away until the hoarder's generation is over, so it cannot have finished
    // before that.
    ["server-0", "server-1"]
        .iter()
        .for_each(|server| lab.cluster.kill(server).unwrap());
    let report = std::thread::scope(|scope| {
        let hoarder = scope.spawn(|| attack(&target, &plan).unwrap());
        wait_until("it hoards", || {
            admin
                .list_servers()
                .unwrap()
                .iter()
                .any(|it| it.pending_versions >= 16)
        });
        admin.detach(VOLUME, Some("witness")).unwrap();
        lab.cluster.start(&[]).unwrap();
        hoarder.join().unwrap()
    });
    assert!(
        report.reopenings > 0 && report.over_quota >= 5,
        "{report:?}"
    );
}

#[test]
fn a_block_with_junk_hashes_is_read_from_the_servers_that_had_to_rebuild_it() {
    let (lab, mut honest, plan) = shared_volume(Mode::JunkHashes);
    let plan = Plan {
        league: vec!["server-0".into()],
        ..plan
    };
    assert!(
        attack(&Target::of(&lab.cluster).unwrap(), &plan)
            .unwrap()
            .commits_acknowledged
            >= 4
    );
    lab.wait_ok();
    for gone in lab.cluster.servers() {
        lab.cluster.kill(&gone.name).unwrap();
        assert!(honest.read(0, &[]).unwrap().0 == plan.values[0]);
        lab.cluster.start(&[]).unwrap();
        lab.wait_ok();
    }

    // A holder needs only four servers.
    let mut admin = lab.cluster.admin().unwrap();
    admin.detach(VOLUME, None).unwrap();
    (admin.attach(VOLUME, "gateway-0", Access::Exclusive, false)).unwrap();
    wait_until("it is served", || {
        admin.show_volume(VOLUME).unwrap().attachments[0].serving
    });
    let mut disk = lab.disk();
    let mut check = || assert!(disk.read(0, BLOCK_LEN as u32).unwrap() == plan.values[0]);
    for gone in lab.cluster.servers().chunks(2) {
        lab.wait_ok();
        check();
        (gone.iter()).for_each(|server| lab.cluster.kill(&server.name).unwrap());
        check();
        lab.cluster.start(&[]).unwrap();
    }
}
