//! Lying clients, alone and in league with f servers.

use std::time::Duration;

use stonework_control::load_key;
use stonework_dev::VOLUME;
use stonework_lab_lies::client::{HonestClient, Mode, Plan, Target, attack, prove};
use stonework_map::Access;
use stonework_protocol::Misbehaviour;

use crate::harness::{BLOCK_LEN, Lab, wait_until};

const MIB: u64 = 1 << 20;

fn misbehaviour(mode: Mode) -> Option<Misbehaviour> {
    match mode {
        Mode::MixedBlocks | Mode::WrongFingerprints => Some(Misbehaviour::InconsistentWrite),
        Mode::JunkHashes => Some(Misbehaviour::InvalidHash),
        Mode::ForgedTags | Mode::ReplayedTags => Some(Misbehaviour::ForgedTags),
        Mode::LargestStamp => Some(Misbehaviour::Unauthorized),
        Mode::Hoard => Some(Misbehaviour::OverQuota),
        Mode::ReadOnly | Mode::OtherVolume | Mode::NoGrant => Some(Misbehaviour::Unauthorized),
        Mode::Deposed => Some(Misbehaviour::Fenced),
        // The first two look like a crash, and the others like a busy client until they have gone
        // on for long.
        Mode::PartialCommit | Mode::NeverCommit | Mode::Flood | Mode::NeverRead => None,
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
    let modes: Vec<_> = Mode::ALL
        .into_iter()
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
    let limits = "protocol.quota_bytes = 4194304\nstore.cache_bytes = 16777216\n\
                  limits = { link_bytes = 4194304, total_bytes = 16777216, unread_seconds = 1 }";
    let lab = Lab::up(code, limits);
    for (mode, in_league) in [
        (Mode::Hoard, false),
        (Mode::Hoard, true),
        (Mode::Flood, false),
        (Mode::NeverRead, false),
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

    // A full quota is no misbehaviour until its versions count as abandoned, and each siege's
    // volume is deleted before that.
    lab.cluster
        .admin()
        .unwrap()
        .attach(VOLUME, "gateway-0", Access::Shared, true)
        .unwrap();
    attack(
        &Target::of(&lab.cluster).unwrap(),
        &plan_against_block_0(Mode::Hoard),
    )
    .unwrap();
    wait_until_named(&lab, Mode::Hoard, Misbehaviour::OverQuota);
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
fn shared_volume(settings: &str, mode: Mode) -> (Lab, HonestClient, Plan) {
    let lab = Lab::up("4+2", settings);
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
    let (lab, mut honest, plan) = shared_volume(
        "protocol = { quota_bytes = 1048576, abandoned_after_seconds = 3 }",
        Mode::Hoard,
    );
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
    let (lab, _honest, plan) = shared_volume("protocol.quota_bytes = 4194304", Mode::Hoard);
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
                .any(|it| it.pending_versions >= 1024)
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
    read_a_block_with_junk_hashes_without(1);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "a correct client's call has not ended")]
fn it_is_read_from_any_four() {
    read_a_block_with_junk_hashes_without(2);
}

fn read_a_block_with_junk_hashes_without(dead: usize) {
    let (lab, mut honest, plan) = shared_volume("", Mode::JunkHashes);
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
    for gone in lab.cluster.servers().chunks(dead) {
        gone.iter()
            .for_each(|server| lab.cluster.kill(&server.name).unwrap());
        assert!(honest.read(0, &[]).unwrap().0 == plan.values[0]);
        lab.cluster.start(&[]).unwrap();
        lab.wait_ok();
    }
}
