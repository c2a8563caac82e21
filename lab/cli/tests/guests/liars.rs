//! A guest and fio beside each kind of lying server, through a crash of their gateway.

use std::time::Instant;

use stonework_control::Confidence;

use crate::harness::{Site, TIMEOUT, VOLUME};
use crate::qemu::Qemu;

/// Each mode, with requests that it must have lied about before the next takes over. Only a close
/// lists and fetches entries.
const LIES: [(&str, &[&str]); 13] = [
    ("silent", &["append", "put", "get", "list", "amend"]),
    ("stutter", &["append", "get"]),
    ("corrupt", &["get", "list", "fetch"]),
    ("stale", &["get", "list", "fetch", "amend"]),
    ("zeros", &["get", "list", "fetch", "amend"]),
    ("forget", &["append", "put", "get", "propose"]),
    ("invent", &["append", "get", "list", "fetch", "amend"]),
    ("equivocate", &["get", "fetch"]),
    ("bad-tags", &["put", "amend"]),
    ("garbage", &["append"]),
    ("overlist", &["list", "amend"]),
    ("lose-commits", &["amend", "propose"]),
    ("random", &["append", "put", "get"]),
];

const FIO_VOLUME: &str = "fio";

/// Large writes go into segments. The others come last, so that they are only in the log when the
/// gateway dies.
const FIO_JOBS: &str = "--name=large --rw=write --bs=1M --size=24M --iodepth=4 \
    --name=mixed --stonewall --rw=randwrite --bsrange=512-256k --offset=24M --size=8M --iodepth=16 \
    --name=small --stonewall --rw=randwrite --bs=4k --offset=32M --size=4M --iodepth=16";

/// The command that writes and verifies. Every round has another pattern, so old data fails the check.
/// With the offset the pattern has 257 bytes, so no two blocks of one write are alike either.
fn fio_command(site: &Site, round: u8) -> String {
    let uri = site
        .cluster
        .attachment_uri(FIO_VOLUME, "gateway-0")
        .unwrap();
    let pattern = format!("{round:02x}").repeat(249);
    format!(
        "timeout {} fio --output-format=json --ioengine=nbd --uri={uri} --verify=pattern \
        --verify_pattern=%o0x{pattern} --verify_fatal=1 --verify_state_save=0",
        TIMEOUT.as_secs()
    )
}

fn fio(site: &Site, round: u8, option: &str) {
    let report = site.run(&format!("{} {option} {FIO_JOBS}", fio_command(site, round)));
    let report: serde_json::Value =
        serde_json::from_str(&report[report.find('{').unwrap()..]).unwrap();
    let jobs = report["jobs"].as_array().unwrap();
    let verified = jobs
        .iter()
        .map(|job| job["read"]["io_bytes"].as_u64().unwrap());
    assert!(jobs.iter().all(|job| job["error"] == 0));
    assert!(verified.sum::<u64>() >= 35 << 20, "too little was verified");
}

fn crash_the_gateway(site: &Site, guest: &mut Qemu, round: u8) {
    fio(site, round, "");
    guest.await_files(2);
    let generation = site.volume().generation;
    site.cluster.kill("gateway-0").unwrap();
    site.cluster.start(&["gateway-0"]).unwrap();
    fio(site, round, "--verify_only");
    guest.await_files(6);
    assert!(site.volume().generation > generation);
}

fn carries_a_guest_and_fio_beside_each_liar(code: &str) {
    let site = Site::with(code.parse().unwrap(), 1, "root-init");
    site.run(&format!(
        "stonework volume create {FIO_VOLUME} --size 36M --code {code} && \
        stonework volume attach {FIO_VOLUME} --node gateway-0"
    ));
    for volume in [VOLUME, FIO_VOLUME] {
        let view = site.cluster.admin().unwrap().show_volume(volume).unwrap();
        assert_eq!(view.code.to_string(), code);
    }

    let liars = 0..site.cluster.settings().code.faults();
    let liars: Vec<_> = liars.map(|index| format!("server-{index}")).collect();
    let tell_liars = |mode| liars.iter().for_each(|liar| site.lie(liar, mode));
    let has_lied = |request| {
        liars
            .iter()
            .all(|liar| site.cluster.has_lied(liar, request))
    };

    tell_liars("honest");
    site.wait_ok();
    tell_liars("random");
    let mut guest = Qemu::boot(site.gateway(0), &site.export_name(0));
    guest.await_files(6);

    let mut round = 0;
    for (mode, requests) in LIES {
        tell_liars(mode);
        let began = Instant::now();
        let mut untold = requests.to_vec();
        while !untold.is_empty() {
            assert!(
                began.elapsed() < TIMEOUT,
                "{mode} has not lied about {untold:?}"
            );
            round += 1;
            crash_the_gateway(&site, &mut guest, round);
            untold.retain(|request| !has_lied(*request));
            eprintln!("{code}, round {round}: {mode} for {:.1?}", began.elapsed());
        }
    }

    let other_round = fio_command(&site, round - 1);
    let control = site.run(&format!("! {other_round} --verify_only {FIO_JOBS} 2>&1"));
    assert!(control.contains("bad pattern block offset"), "{control}");

    let suspects = site.cluster.admin().unwrap().status().unwrap().suspects;
    let proven = suspects
        .iter()
        .filter(|it| it.weight == Confidence::Certain);
    let mut proven: Vec<_> = proven.map(|suspect| suspect.name.clone()).collect();
    proven.sort();
    proven.dedup();
    assert_eq!(proven, liars, "{suspects:#?}");
    site.check(guest);
}

#[test]
fn a_guest_and_fio_outlive_their_gateway_beside_each_lie_of_one_server_in_six() {
    carries_a_guest_and_fio_beside_each_liar("4+2");
}

#[test]
fn a_guest_and_fio_outlive_their_gateway_beside_each_lie_of_two_servers_in_twelve() {
    carries_a_guest_and_fio_beside_each_liar("8+4");
}
