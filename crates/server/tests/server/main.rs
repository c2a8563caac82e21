//! What the driver adds to the protocol: starting, admitting, shedding and reporting.

mod rig;

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rig::{CURSOR, Caller, Rig, TIMEOUT, VOLUME, fenced, grant_of, key, manager_key};
use stonework_control::{Cursor, ManagerCommands, RevisionProof, Revocation, SignedRecord};
use stonework_map::{Epoch, ExtentId, Group, GroupId, ServerId, Signed};
use stonework_protocol::member::GroupStatus;
use stonework_protocol::wire::{
    AuthRecords, MAX_MESSAGE_BYTES, Refusal, RequestBody, ResponseBody,
};
use stonework_protocol::{Accusation, Misbehaviour, Suspect, Version};
use stonework_server::{Config, Server, relay};

fn accusation(seed: u8, misbehaviour: Misbehaviour) -> Accusation {
    Accusation {
        suspect: Suspect::Caller(key(seed).public()),
        misbehaviour,
    }
}

fn fetch() -> RequestBody {
    let wanted = (0..64).map(|index| (index, Version::HIGHEST)).collect();
    RequestBody::Fetch {
        extent: ExtentId {
            volume: VOLUME,
            index: 0,
        },
        wanted,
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
    assert!(refusal(&|config| config.key_file.set_file_name("missing")).contains("missing"));
    rig.client(&key(1));
}

#[test]
fn garbage_costs_its_sender_the_link_and_harms_nobody() {
    let mut rig = Rig::start(|_| {});
    let reports = rig.start_manager(ManagerCommands::default());
    let mut neighbour = rig.client(&key(1));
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
    neighbour.ask(fetch()).unwrap();
}

#[test]
fn an_unknown_peer_is_dropped_and_a_client_stays() {
    let rig = Rig::start(|config| config.limits.stranger_seconds = 2);
    rig.client(&key(1));
    let mut client = rig.dial(&key(1));
    rig.dial(&key(2)).assert_dropped();
    client.ask(fetch()).unwrap();
}

#[test]
fn a_fenced_grant_leaves_its_holder_an_unknown_peer() {
    let rig = Rig::start(|config| config.limits.stranger_seconds = 2);
    let mut holder = rig.dial(&key(1));
    assert!(matches!(
        holder.ask(fenced(rig.auth_records(&key(1)))).unwrap(),
        ResponseBody::Refused(Refusal::Fenced(_))
    ));
    holder.assert_dropped();
}

#[test]
fn only_tenants_and_peers_are_handed_a_groups_record() {
    let rig = Rig::start(|_| {});
    let is_handed = |caller: &mut Caller, grant| {
        caller.tell_in(Epoch(0), grant, fetch()).unwrap();
        matches!(
            caller.receive().unwrap(),
            ResponseBody::Refused(Refusal::NewerEpoch(_))
        )
    };
    let mut tenant = rig.client(&key(1));
    let grant = Some(grant_of(&key(1)));
    assert!(is_handed(&mut tenant, grant));
    assert!(is_handed(&mut rig.dial(&key(101)), None));
    assert!(!is_handed(&mut rig.dial(&key(2)), None));
    assert!(!is_handed(&mut rig.dial(&key(2)), grant));

    tenant.ask(fenced(rig.auth_records(&key(1)))).unwrap();
    assert!(!is_handed(&mut tenant, grant));
    assert!(!is_handed(&mut tenant, None));
}

#[test]
fn the_oldest_link_of_a_key_and_the_oldest_unknown_peer_make_way() {
    let rig = Rig::start(|config| {
        config.limits.links_per_key = 2;
        config.limits.strangers = 2;
        config.limits.stranger_seconds = 3600;
    });
    let mut clients = [1, 1, 1].map(|seed| rig.client(&key(seed)));
    let mut strangers = [2, 3, 4].map(|seed| {
        let mut unknown_peer = rig.dial(&key(seed));
        unknown_peer.ask(fetch()).unwrap();
        unknown_peer
    });
    for links in [&mut clients, &mut strangers] {
        links[0].assert_dropped();
        links[1].ask(fetch()).unwrap();
        links[2].ask(fetch()).unwrap();
    }
}

#[test]
fn only_the_servers_own_key_may_speak_for_another() {
    let rig = Rig::start(|_| {});
    let own_link = || Caller(rig.dial(&rig.key).0, grant_of(&key(1)));
    assert_ne!(
        own_link().ask(rig.auth_records(&key(1))).unwrap(),
        ResponseBody::Authorized
    );

    let mut impostor = rig.dial(&key(2));
    impostor.0.send(&relay::encode(&key(1).public())).unwrap();
    impostor.assert_dropped();

    let mut proxy = own_link();
    proxy.0.send(&relay::encode(&key(1).public())).unwrap();
    assert_eq!(
        proxy.ask(rig.auth_records(&key(1))).unwrap(),
        ResponseBody::Authorized
    );
    proxy.0.send(&relay::encode(&key(2).public())).unwrap();
    proxy.assert_dropped();
}

#[test]
fn a_client_that_never_reads_is_cut_off_and_named_while_its_neighbour_is_served() {
    let mut rig = Rig::start(|config| {
        (config.limits.link_bytes, config.limits.unread_seconds) = (64 << 10, 1)
    });
    let reports = rig.start_manager(ManagerCommands::default());
    let mut neighbour = rig.client(&key(1));
    let mut flooder = rig.client(&key(2));
    let flood = std::thread::spawn(move || while flooder.tell(fetch()).is_ok() {});
    while !flood.is_finished() {
        neighbour.ask(fetch()).unwrap();
    }
    reports.wait_for(|report| {
        report
            .accusations
            .contains(&accusation(2, Misbehaviour::Flooding))
    });
    neighbour.ask(fetch()).unwrap();
}

#[test]
fn it_serves_before_the_manager_is_up_and_then_applies_its_commands() {
    let mut rig = Rig::start(|config| config.advertise = Some("front.example:9".into()));
    rig.client(&key(1));
    let reports = rig.start_manager(ManagerCommands {
        scrub: Some(7),
        ..ManagerCommands::default()
    });
    let report = reports.wait_for(|report| report.scrub.finished);
    assert_eq!(
        (report.scrub.number, report.cursor, report.groups.len()),
        (7, CURSOR, 1)
    );
    assert_eq!(report.address, "front.example:9");
}

#[test]
fn a_data_directory_that_vanishes_is_an_empty_disk() {
    let mut rig = Rig::start(|_| {});
    let reports = rig.start_manager(ManagerCommands {
        groups: vec![rig.group()],
        ..ManagerCommands::default()
    });
    let mut client = rig.client(&key(1));
    let old = reports.wait_for(|report| report.cursor == CURSOR);
    std::fs::rename(
        &rig.config.data_dir,
        rig.config.data_dir.with_file_name("gone"),
    )
    .unwrap();
    client.assert_dropped();

    let first = reports.wait_for(|report| report.disk != old.disk);
    assert_eq!((first.cursor, first.groups.len()), (Cursor::default(), 0));
    reports.wait_for(|report| report.groups.len() == 1);
    rig.client(&key(1));
}

/// What the server reports of its group, once it has missed the move of a peer and has then been
/// replaced itself.
fn states_of_a_source(is_peer_dropped: bool) -> Vec<GroupStatus> {
    let mut rig = Rig::start(|_| {});
    rig.client(&key(1));

    let mut group = rig.group().claim().clone();
    for position in [1u8, 0] {
        group.revision += 1;
        group.epoch.0 += 1;
        let shard = &mut group.members[usize::from(position)];
        group.sources.push(shard.clone());
        shard.endpoint.server = ServerId(10 + u32::from(position));
        shard.endpoint.key = key(110 + position).public();
        shard.since = group.epoch;
    }
    if is_peer_dropped {
        group.sources.remove(0);
    }

    let reports = rig.start_manager(ManagerCommands {
        groups: vec![Signed::new(group, &manager_key())],
        ..ManagerCommands::default()
    });
    reports.wait_for(|report| report.cursor == CURSOR).groups
}

/// N1190.
#[test]
fn a_source_reports_a_state_only_if_its_handover_is_overdue() {
    let overdue = GroupStatus::of_overdue_source(GroupId(1), Epoch(3));
    assert_eq!(states_of_a_source(true), [overdue]);
    assert_eq!(states_of_a_source(false), []);
}

/// What a manager says after a restart: its term is later than all of the rig's records.
fn commands_of_a_later_term(rig: &Rig) -> ManagerCommands {
    let proof = RevisionProof {
        revision: 100,
        term: 100,
    };
    ManagerCommands {
        groups: vec![rig.group()],
        revision_proof: Some(Signed::new(proof, &manager_key())),
        ..ManagerCommands::default()
    }
}

#[test]
fn a_server_whose_directory_vanishes_needs_no_manager_to_learn_its_groups_again() {
    let mut rig = Rig::start(|_| {});
    let reports = rig.start_manager(commands_of_a_later_term(&rig));
    reports.wait_for(|report| report.cursor == CURSOR);
    reports.stop_manager();
    rig.lose_disk();
    rig.client(&key(1));
}

#[test]
fn a_server_whose_directory_vanishes_still_refuses_a_revoked_key() {
    let mut rig = Rig::start(|_| {});
    let revocation = Revocation {
        revision: 2,
        key: key(1).public(),
        name: "thief".into(),
        server: None,
    };
    let reports = rig.start_manager(ManagerCommands {
        revocations: vec![Signed::new(revocation, &manager_key())],
        ..ManagerCommands::default()
    });
    reports.wait_for(|report| report.cursor == CURSOR);
    // A manager sends a revocation only once on each link, so it would not help.
    reports.stop_manager();
    rig.lose_disk();

    let mut thief = rig.dial(&key(1));
    thief.ask(rig.auth_records(&key(1))).unwrap();
    let answer = thief.ask(fetch()).unwrap();
    assert!(
        matches!(answer, ResponseBody::Refused(Refusal::Revoked(_))),
        "{answer:?}"
    );
}

#[test]
fn an_emptied_directory_into_which_the_promise_was_written_is_an_empty_disk() {
    Rig::start(|config| {
        std::fs::create_dir(&config.data_dir).unwrap();
        std::fs::write(config.data_dir.join("revision"), [0, 0]).unwrap();
    });
}

/// A liar has handed the server a lost record just before the manager's first response, and that
/// brings a later record of another group.
#[test]
fn a_record_that_the_manager_lacks_is_shown_though_the_server_has_a_later_one() {
    let mut rig = Rig::start(|_| {});
    let revised = |id, revision| {
        let group = Group {
            id: GroupId(id),
            revision,
            ..rig.group().claim().clone()
        };
        Signed::new(group, &manager_key())
    };
    let (lost, later) = (revised(1, 2), revised(2, 100));
    for group in [&lost, &later] {
        let records = AuthRecords {
            group: group.clone(),
            volume: None,
            grant: None,
        };
        let authorize = RequestBody::Authorize(Box::new(records));
        rig.dial(&key(101)).ask(authorize).unwrap();
    }

    let reports = rig.start_manager(commands_of_a_later_term(&rig));
    let promising = reports.wait_for(|report| report.cursor == CURSOR);
    assert!(promising.newest.contains(&SignedRecord::Group(lost)));
}

/// A known issue: the server cannot tell this record from one that the manager has lost.
#[test]
#[should_panic(expected = "a new holder waits for the manager")]
fn a_server_takes_an_earlier_terms_fence_from_a_client_after_the_manager_has_died() {
    let mut rig = Rig::start(|_| {});
    let mut client = rig.client(&key(1));
    let reports = rig.start_manager(commands_of_a_later_term(&rig));
    reports.wait_for(|report| report.cursor == CURSOR);
    reports.stop_manager();

    client.ask(fenced(rig.auth_records(&key(1)))).unwrap();
    let answer = client.ask(fetch()).unwrap();
    assert!(
        matches!(answer, ResponseBody::Refused(Refusal::Fenced(_))),
        "a new holder waits for the manager"
    );
}

#[test]
fn a_server_takes_records_from_clients_after_a_recovering_manager_has_died() {
    let mut rig = Rig::start(|_| {});
    let mut client = rig.client(&key(1));
    let reports = rig.start_manager(ManagerCommands {
        is_recovering: true,
        ..ManagerCommands::default()
    });
    reports.wait_for(|report| report.cursor == CURSOR);
    reports.stop_manager();

    // The server must first notice that its call has failed, and a client offers its records again.
    let deadline = Instant::now() + TIMEOUT;
    let answer = loop {
        client.ask(fenced(rig.auth_records(&key(1)))).unwrap();
        let answer = client.ask(fetch()).unwrap();
        if matches!(answer, ResponseBody::Refused(Refusal::Fenced(_))) || Instant::now() > deadline
        {
            break answer;
        }
        std::thread::sleep(Duration::from_millis(10));
    };
    assert!(
        matches!(answer, ResponseBody::Refused(Refusal::Fenced(_))),
        "a new holder waits for the manager"
    );
}
