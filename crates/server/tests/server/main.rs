//! What the loop adds to the protocol: starting, admitting, shedding and reporting.

mod rig;

use std::io::Write;
use std::net::TcpStream;

use bytes::Bytes;
use rig::{Caller, GROUP, LOG, Rig, VOLUME, key, manager_key, request};
use stonework_control::{ManagerCommands, Revocation, SignedRecord};
use stonework_map::{
    Accusation, BLOCK_BYTES, Code, Epoch, Generation, Mark, Misbehaviour, Rows, SLOT_BYTES,
    SegmentId, Shape, Signed, Suspect,
};
use stonework_seal::{EntrySeal, SealedSegment};
use stonework_server::{Config, Server, relay};
use stonework_wire::{
    Body, EntryHeader, EntryKind, MAX_MESSAGE_BYTES, Priority, Refusal, Reply, Request,
};

fn accusation(seed: u8, misbehaviour: Misbehaviour) -> Accusation {
    Accusation {
        suspect: Suspect::Caller(key(seed).public()),
        misbehaviour,
    }
}

fn code() -> Code {
    "4+2".parse().unwrap()
}

fn segment(number: u64) -> SegmentId {
    SegmentId {
        volume: VOLUME,
        group: GROUP,
        mark: Mark {
            generation: Generation(1),
            number,
        },
        counter: 0,
    }
}

/// The server's column of a segment of 16 parts.
fn put(number: u64) -> Request {
    let (segment, shape) = (segment(number), Shape::new(code(), 16, 1024).unwrap());
    let data: Bytes = (0..1024 * BLOCK_BYTES)
        .map(|index| (index % 251) as u8)
        .collect();
    let mut sealed = SealedSegment::new(&segment.name(), shape, &[data]);
    let column = sealed
        .columns
        .swap_remove(segment.column_at(0, code()).into());
    let body = Body::Put {
        segment,
        epoch: Epoch(1),
        shape,
        evidence: column.evidence,
    };
    Request {
        payload: column.leaves,
        ..request(body)
    }
}

fn get(number: u64) -> Request {
    request(Body::Get {
        segment: segment(number),
        part: 0,
        rows: Rows::first(16),
    })
}

fn append(number: u64) -> Request {
    let (seal, mut fragments) = EntrySeal::new(code().log(), &[&[7; BLOCK_BYTES]]);
    let header = EntryHeader {
        log: LOG,
        number,
        kind: EntryKind::Data,
    };
    Request {
        payload: fragments.swap_remove(0),
        ..request(Body::Append {
            header,
            seal,
            drop_through: 0,
        })
    }
}

#[test]
fn each_bad_start_says_what_is_wrong() {
    let rig = Rig::start(|_| {});
    let refusal = |change: &dyn Fn(&mut Config)| {
        let mut config = Config {
            data_dir: rig.config.data_dir.with_file_name("other"),
            ..rig.config.clone()
        };
        change(&mut config);
        Server::start(config).err().expect("it started").to_string()
    };
    assert!(
        refusal(&|config| config.data_dir = rig.config.data_dir.clone())
            .contains("in use by another process")
    );
    assert!(
        refusal(&|config| config.listen = rig.address.parse().unwrap())
            .contains("cannot listen on")
    );
    assert!(
        refusal(&|config| config.listen = "0.0.0.0:7".parse().unwrap()).contains("set `advertise`")
    );
    assert!(refusal(&|config| config.advertise = Some("host".into())).contains("has no port"));
    assert!(refusal(&|config| config.data_dir.push("..")).contains("lies inside `data_dir`"));
    assert!(refusal(&|config| config.limits.link_bytes = 0).contains("`limits.link_bytes` is 0"));
    assert!(refusal(&|config| config.store.capacity_bytes = Some(500)).contains("128 MiB"));
    assert!(refusal(&|config| config.key_file.set_file_name("missing")).contains("missing"));
    rig.client(1);
}

#[test]
fn an_obsolete_setting_is_called_so() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("server.toml");
    let manager = manager_key().public();
    let text = format!(
        "key_file = 'k'\nlisten = '127.0.0.1:1'\ndata_dir = 'd'\n[manager]\naddresses = ['127.0.0.1:2']\nkey = '{manager}'\n"
    );
    std::fs::write(&path, &text).unwrap();
    Config::load(&path).unwrap();

    std::fs::write(&path, text + "[protocol]\nquota_bytes = 5\n").unwrap();
    let error = Config::load(&path).unwrap_err().to_string();
    assert!(error.contains("[protocol] table is obsolete"), "{error}");
}

#[test]
fn garbage_costs_its_sender_the_link_and_harms_nobody() {
    let mut rig = Rig::start(|_| {});
    let reports = rig.start_manager(ManagerCommands::default());
    let mut neighbour = rig.client(1);
    TcpStream::connect(&rig.address)
        .unwrap()
        .write_all(&[0x16; 3000])
        .unwrap();
    for (seed, garbage) in [
        (2, vec![0xff; 40]),
        (3, vec![]),
        (4, vec![0; MAX_MESSAGE_BYTES + 1]),
    ] {
        let mut vandal = rig.dial(&key(seed));
        let _ = vandal.0.send(&garbage);
        vandal.assert_dropped();
        reports.wait_for(|report| {
            report
                .accusations
                .contains(&accusation(seed, Misbehaviour::Malformed))
        });
    }
    neighbour.assert_served();
}

#[test]
fn an_unknown_peer_is_dropped_and_a_client_stays() {
    let rig = Rig::start(|config| config.limits.stranger_seconds = 2);
    rig.client(1);
    let mut client = rig.dial(&key(1));
    rig.dial(&key(2)).assert_dropped();
    client.assert_served();
}

#[test]
fn the_oldest_link_of_a_key_and_the_oldest_unknown_peer_make_way() {
    let rig = Rig::start(|config| {
        config.limits.links_per_key = 2;
        config.limits.strangers = 2;
        config.limits.stranger_seconds = 3600;
    });
    let mut clients = [1, 1, 1].map(|seed| rig.client(seed));
    let mut strangers = [2, 3, 4].map(|seed| {
        let mut unknown_peer = rig.dial(&key(seed));
        unknown_peer.assert_served();
        unknown_peer
    });
    for links in [&mut clients, &mut strangers] {
        links[0].assert_dropped();
        links[1].assert_served();
        links[2].assert_served();
    }
}

#[test]
fn only_the_servers_own_key_may_speak_for_another() {
    let mut rig = Rig::start(|_| {});
    let reports = rig.start_manager(ManagerCommands::default());
    reports.wait_for(|report| report.member.is_admitted);
    rig.client(1);
    let is_the_holder =
        |caller: &mut Caller| matches!(caller.ask(&put(1)), Ok(Reply::Receipt { .. }));
    assert!(!is_the_holder(&mut rig.dial(&rig.key)));

    let mut impostor = rig.dial(&key(2));
    impostor.0.send(&relay::encode(&key(1).public())).unwrap();
    impostor.assert_dropped();

    let mut proxy = rig.dial(&rig.key);
    proxy.0.send(&relay::encode(&key(1).public())).unwrap();
    assert!(is_the_holder(&mut proxy));
    proxy.0.send(&relay::encode(&key(2).public())).unwrap();
    proxy.assert_dropped();
}

#[test]
fn a_client_that_never_reads_is_cut_off_and_named_while_its_neighbour_is_served() {
    let mut rig = Rig::start(|config| {
        (config.limits.link_bytes, config.limits.unread_seconds) = (64 << 10, 1)
    });
    let reports = rig.start_manager(ManagerCommands::default());
    reports.wait_for(|report| report.member.is_admitted);
    let (mut flooder, mut neighbour) = (rig.client(1), rig.client(2));
    flooder.ask(&put(1)).unwrap();
    let flood = std::thread::spawn(move || while flooder.tell(&get(1)).is_ok() {});
    while !flood.is_finished() {
        neighbour.assert_served();
    }
    reports.wait_for(|report| {
        report
            .accusations
            .contains(&accusation(1, Misbehaviour::Flooding))
    });
    neighbour.assert_served();
}

#[test]
fn every_request_of_a_burst_is_answered_and_what_was_confirmed_outlives_the_server() {
    let mut rig = Rig::start(|config| config.store.capacity_bytes = Some(128 << 20));
    let reports = rig.start_manager(ManagerCommands::default());
    reports.wait_for(|report| report.member.is_admitted);
    let mut holder = rig.client(1);

    let puts: Vec<_> = (1..=20)
        .map(|number| Request {
            priority: Priority::Background,
            ..put(number)
        })
        .collect();
    let appends: Vec<_> = (21..500).map(append).collect();
    puts.iter()
        .chain(&appends)
        .for_each(|request| holder.tell(request).unwrap());
    (1..500).for_each(|_| _ = holder.receive().unwrap().result.unwrap());
    let before = reports
        .wait_for(|report| report.usage.used_bytes > 320 * SLOT_BYTES + 479 * 1366)
        .member;

    rig.restart();
    let after = reports
        .wait_for(|report| report.member.incarnation != before.incarnation)
        .member;
    assert!(after.position >= before.position && !after.is_admitted);
    assert!(after.volumes[0].log_bytes > 479 * 1366);
    let mut holder = rig.client(1);
    for (number, put) in (1..).zip(puts) {
        holder.tell(&get(number)).unwrap();
        assert!(holder.receive().unwrap().payload == put.payload[..16 * BLOCK_BYTES]);
    }
}

#[test]
fn it_serves_before_the_manager_is_up_and_then_applies_its_commands() {
    let mut rig = Rig::start(|config| config.advertise = Some("front.example:9".into()));
    let mut holder = rig.client(1);
    assert_eq!(holder.ask(&append(1)), Err(Refusal::NotAdmitted));
    let reports = rig.start_manager(ManagerCommands {
        scrub: Some(7),
        wanted: vec![VOLUME],
        ..ManagerCommands::default()
    });

    let report = reports.wait_for(|report| report.scrub.finished && report.member.is_admitted);
    assert_eq!(
        (report.scrub.number, report.address.as_str()),
        (7, "front.example:9")
    );
    assert!(
        report
            .shown
            .contains(&SignedRecord::Volume(Box::new(rig.records(1).volume)))
    );
    assert_eq!(holder.ask(&append(1)), Ok(Reply::Done));
}

#[test]
fn a_data_directory_that_vanishes_is_an_empty_disk() {
    let mut rig = Rig::start(|_| {});
    let reports = rig.start_manager(ManagerCommands::default());
    let old = reports.wait_for(|report| report.member.is_admitted).member;
    rig.lose_disk();

    let new = reports
        .wait_for(|report| report.member.incarnation != old.incarnation)
        .member;
    assert_eq!(
        (new.position, new.is_admitted, new.volumes.len()),
        (0, false, 0)
    );
    rig.client(1);
}

#[test]
fn a_disk_that_is_replaced_under_the_server_gets_its_enrolment_and_its_throttle() {
    let mut rig = Rig::start(|_| {});
    let enrolment = stonework_control::Enrolment {
        server: stonework_map::ServerId(0),
        key: rig.key.public(),
        name: "s0".into(),
        domain: "r0".into(),
        domain_revision: 0,
    };
    let reports = rig.start_manager(ManagerCommands {
        enrolment: Some(Signed::new(enrolment, &manager_key()).into()),
        rebuild_bytes_per_second: Some(1 << 20),
        ..ManagerCommands::default()
    });
    let old = reports.wait_for(|report| report.member.is_admitted).member;
    rig.lose_disk();

    reports.wait_for(|it| it.member.incarnation != old.incarnation && it.member.is_admitted);
    for name in ["enrolment", "throttle"] {
        assert!(rig.config.data_dir.join(name).exists(), "{name}");
    }
}

#[test]
fn a_revoked_key_is_refused_even_after_the_disk_has_gone() {
    let mut rig = Rig::start(|_| {});
    let mut holder = rig.client(1);
    let revocation = Revocation {
        revision: 5,
        key: key(1).public(),
        name: "host".into(),
        server: None,
    };
    let revocations = vec![Signed::new(revocation, &manager_key())];
    let reports = rig.start_manager(ManagerCommands {
        revocations,
        ..ManagerCommands::default()
    });
    reports.wait_for(|report| report.revoked_through == 5);
    assert_eq!(holder.ask(&get(1)), Err(Refusal::Revoked));

    drop(reports);
    rig.lose_disk();
    assert_eq!(rig.dial(&key(1)).ask(&get(1)), Err(Refusal::Revoked));
}
