//! The HTTP API through lost responses, restarts, failovers, restores and clients that misbehave.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use serde_json::{Value, json};
use stonework_dev::Signal;

use crate::api::{FLAGS, create, open};
use crate::backups::{lose_the_manager, manager};
use crate::harness::{Api, Load, MANAGERS, MIB, Region, Run, TestCluster, eventually};

/// Runs `work` over and over on several threads, beside `faults`. That is given a way to wait until each
/// thread has finished a further round.
fn beside(work: impl Fn(usize, u64) + Sync, faults: impl FnOnce(&dyn Fn())) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }

    let (is_over, rounds, work) = (&AtomicBool::new(false), <[AtomicU64; 8]>::default(), &work);
    std::thread::scope(|scope| {
        let _stop = Stop(is_over);
        for (worker, round) in rounds.iter().enumerate() {
            scope.spawn(move || {
                let _stop = Stop(is_over);
                while !is_over.load(SeqCst) {
                    work(worker, round.load(SeqCst));
                    round.fetch_add(1, SeqCst);
                }
            });
        }
        faults(&|| {
            for round in &rounds {
                let seen = round.load(SeqCst);
                eventually("a round ends", || {
                    round.load(SeqCst) > seen || is_over.load(SeqCst)
                });
            }
        });
    });
}

/// Each change is repeated under its key after a later change, which it would undo if it acted again.
fn live_with_late_repeats(api: &Api, name: &str, round: u64) {
    let keyed = |step: &str| api.keyed(&format!("{name} {round} {step}"));
    let attachment = format!("/volumes/{name}/attachments/gateway-0");
    let take = |step| keyed(step).send(&format!("PUT {attachment}"), json!({ "force": true }));
    let detach = || keyed("detach").ask(&format!("DELETE {attachment}"));
    let delete = |step| keyed(step).ask(&format!("DELETE /volumes/{name}?force=true"));

    create(&keyed("create"), name, 4).is(201);
    delete("delete").is(204);
    create(&keyed("create"), name, 4).fails(404, "not_found");
    create(&keyed("create"), name, 8).fails(422, "key_reused");
    create(&keyed("create again"), name, 8).is(201);
    delete("delete").is(204);

    let first = take("take").is(200);
    assert_eq!(take("take").is(200), first);
    detach().is(204);
    take("take").fails(409, "conflict");
    let second = take("take again").is(200);
    assert_ne!(second["uri"], first["uri"]);
    detach().fails(409, "conflict");
    assert_eq!(take("take again").is(200), second);
    delete("delete again").is(204);
}

#[test]
fn each_change_acts_once_while_the_manager_is_killed_under_load() {
    let cluster = TestCluster::up(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);
    let api = cluster.tenant("a", "--quota 64M --changes-per-minute 1000000");
    let work = |worker, round| live_with_late_repeats(&api, &format!("a:{worker}"), round);
    beside(work, |await_rounds| {
        for _ in 0..4 {
            await_rounds();
            cluster.kill("manager").unwrap();
            cluster.start(&["manager"]).unwrap();
        }
    });
    assert_eq!(api.ask("GET /tenants/a").is(200)["charged_bytes"], 0);
    load.finish();
}

#[test]
fn each_change_acts_once_through_failovers_and_only_the_leader_is_ready() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);
    let url = |name| format!("https://{}/v1", cluster.api_address_of(name));
    let mut api = cluster.tenant("a", "--quota 64M --changes-per-minute 1000000");
    api.urls = MANAGERS.map(url).into();
    let mut revoked = cluster.api_as("revoked --admin");
    revoked.urls = api.urls.clone();

    let work = |worker, round| live_with_late_repeats(&api, &format!("a:{worker}"), round);
    beside(work, |await_rounds| {
        await_rounds();
        let killed = cluster.manager_that_leads();
        cluster.kill(killed).unwrap();
        await_rounds();
        cluster.start_manager(killed);

        // A leader that wakes up still has the token in its memory.
        let paused = cluster.manager_that_leads();
        cluster.signal(paused, Signal::STOP).unwrap();
        cluster.command("api-token revoke revoked").succeeds();
        cluster.signal(paused, Signal::CONT).unwrap();
        let answer = revoked.try_at(&url(paused), "GET /volumes", &Value::Null);
        assert!([401, 503].contains(&answer.unwrap().0));
    });
    revoked.ask("GET /volumes").fails(401, "unauthorized");

    eventually(
        "the leader is ready, and the others say that they do not lead",
        || {
            let leader = cluster.manager_that_leads();
            MANAGERS.into_iter().all(|name| {
                let answer = api.try_at(&url(name), "GET /ready", &Value::Null).unwrap();
                match name == leader {
                    true => answer.0 == 200,
                    false => answer.0 == 503 && answer.1["error"]["code"] == "not_leader",
                }
            })
        },
    );
    load.finish();
}

#[test]
fn a_detach_or_a_deletion_does_not_succeed_until_the_servers_have_confirmed_it() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("a", "--quota 64M");
    let mut guests = ["a:v", "a:w"].map(|name| {
        create(&api, name, 4).is(201);
        let mut disk = open(&cluster, &api, name);
        (Region::filled(&mut disk, 0..MIB), disk)
    });
    let signal = |signal| {
        for name in ["server-0", "server-1", "server-2"] {
            cluster.signal(name, signal).unwrap();
        }
    };

    signal(Signal::STOP);
    let lines = [
        "DELETE /volumes/a:v/attachments/gateway-0?wait=0",
        "DELETE /volumes/a:w?force=true&wait=0",
    ];
    for line in lines.repeat(2) {
        let answer = api.try_at(&api.urls[0], line, &Value::Null);
        answer.unwrap().fails(409, "unconfirmed");
    }
    signal(Signal::CONT);
    for (line, (region, disk)) in lines.into_iter().zip(&mut guests) {
        api.ask(line).is(204);
        assert!(region.write(disk, 0..4096).is_err());
    }
}

#[test]
fn a_host_that_a_tenant_has_lost_is_not_called_missing_until_its_detach_is_confirmed() {
    let cluster = TestCluster::up(&format!("{FLAGS} --gateways 2"));
    let api = cluster.tenant("a", "--quota 64M");
    create(&api, "a:v", 4).is(201);
    let mut disk = open(&cluster, &api, "a:v");
    let mut region = Region::filled(&mut disk, 0..MIB);
    (cluster.command("tenant set a --quota 64M --hosts gateway-1")).succeeds();

    let line = "DELETE /volumes/a:v/attachments/gateway-0";
    let servers = ["server-0", "server-1", "server-2"];
    (servers.iter()).for_each(|it| cluster.signal(it, Signal::STOP).unwrap());
    for _ in 0..2 {
        let answer = api.try_at(&api.urls[0], &format!("{line}?wait=0"), &Value::Null);
        answer.unwrap().fails(409, "unconfirmed");
    }
    (servers.iter()).for_each(|it| cluster.signal(it, Signal::CONT).unwrap());
    api.ask(line).fails(404, "not_found");
    assert!(region.write(&mut disk, 0..4096).is_err());
}

#[test]
fn a_token_ends_by_revocation_expiry_or_a_restore_and_a_relearned_volume_keeps_its_tenant() {
    let cluster = TestCluster::up(FLAGS);
    cluster.add_client("host").unwrap();
    let [a, b] = ["a", "b"].map(|name| cluster.tenant(name, "--quota 8M"));
    let [revoked, host] = ["revoked --admin", "host --host host"].map(|it| cluster.api_as(it));
    let brief = cluster.api_as("brief --admin --expires-in 1s");
    eventually("it expires", || brief.ask("GET /volumes").0 == 401);
    manager(&cluster, "backup").succeeds();
    let backup = std::fs::read(cluster.path("backup")).unwrap();
    let digits = a.token.rsplit('_').next().unwrap();
    assert!(!hex::encode(&backup).contains(digits));
    assert!(!String::from_utf8_lossy(&backup).contains(digits));

    for (api, command) in [
        (&revoked, "api-token revoke revoked"),
        (&host, "revoke host"),
    ] {
        api.ask("GET /volumes").is(200);
        cluster.command(command).succeeds();
        api.ask("GET /volumes").fails(401, "unauthorized");
    }
    create(&a, "a:v", 8).is(201);
    let mut disk = open(&cluster, &a, "a:v");
    let mut region = Region::filled(&mut disk, 0..MIB);

    lose_the_manager(&cluster);
    manager(&cluster, "restore").succeeds();
    cluster.start(&["manager"]).unwrap();
    let check_void = || {
        for api in [&a, &b, &revoked, &host] {
            api.ask("GET /volumes").fails(401, "unauthorized");
        }
    };
    check_void();
    cluster.command("manager resume").succeeds();
    check_void();

    let [a, b] = ["a", "b"].map(|name| cluster.api_as(&format!("{name} --tenant {name}")));
    let early = a.try_at(&a.urls[0], "GET /volumes", &Value::Null);
    early.unwrap().fails(503, "unavailable");
    let id = cluster.admin().unwrap().show_volume("a:v").unwrap().id;
    (cluster.command(&format!("manager confirm a:v={id}"))).succeeds();
    assert_eq!(a.names("/volumes"), ["a:v"]);
    assert!(b.names("/volumes").is_empty());
    create(&a, "a:w", 1).fails(409, "over_quota");
    region.check(&mut open(&cluster, &a, "a:v"));
}

#[test]
fn idle_slow_and_hasty_clients_keep_out_neither_a_tenant_nor_a_commit() {
    let cluster = TestCluster::up(FLAGS);
    let [api, hasty] = ["a", "hasty"].map(|name| cluster.tenant(name, "--quota 64M"));
    create(&api, "a:v", 4).is(201);
    let long = json!({ "name": "x".repeat(65 << 10) });
    api.send("POST /volumes", long).fails(413, "malformed");

    let descriptors = || {
        let folder = format!("/proc/{}/fd", cluster.manager().pid().unwrap());
        std::fs::read_dir(folder).unwrap().count()
    };
    let before = descriptors();
    let stall = |index: usize| {
        let mut stream = TcpStream::connect(cluster.api_address_of("manager")).unwrap();
        let _ = stream.write_all(&b"\x16\x03\x01\x02\x00\x01"[..index % 7]);
        stream
    };
    let _idlers = Vec::from_iter((0..800).map(stall));
    let work = |_, _| _ = hasty.ask("GET /health").is(200);
    beside(work, |await_rounds| {
        await_rounds();
        assert!(descriptors() < before + 600);
        let mut disk = open(&cluster, &api, "a:v");
        let mut region = Region::filled(&mut disk, 0..4 * MIB);
        // A snapshot needs a commit.
        (api.send("POST /volumes/a:v/snapshots", json!({ "name": "s" }))).is(201);
        region.check(&mut open(&cluster, &api, "a:v@s"));
    });
}

#[test]
fn a_late_attach_or_detach_undoes_none_that_was_decided_on_after_it() {
    let cluster = TestCluster::up(FLAGS);
    let mut api = cluster.api_as("platform --admin");
    let path = "/volumes/vol0/attachments/gateway-0";
    let mut change = |attaches: bool, decided_at_ms| {
        api.decided_at_ms = Some(decided_at_ms);
        let answer = match attaches {
            true => api.send(&format!("PUT {path}"), json!({ "mode": "exclusive" })),
            false => api.ask(&format!("DELETE {path}")),
        };
        (answer.0, api.ask(&format!("GET {path}")).0 == 200)
    };
    assert_eq!(change(false, 20), (204, false));
    assert_eq!(change(true, 10), (409, false));
    assert_eq!(change(true, 30), (200, true));
    assert_eq!(change(false, 25), (409, true));
    assert_eq!(change(false, 40), (204, false));
}

/// The order of the decisions is only in the leader's memory.
#[test]
#[should_panic(expected = "a late detach has ended a later attachment")]
fn a_late_detach_undoes_no_later_attach_after_a_restart_of_the_manager() {
    let cluster = TestCluster::up(FLAGS);
    let mut api = cluster.api_as("platform --admin");
    let path = "/volumes/vol0/attachments/gateway-0";
    api.decided_at_ms = Some(30);
    (api.send(&format!("PUT {path}"), json!({ "mode": "exclusive" }))).is(200);
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.wait_ok();

    let mut api = api.keyed("late");
    api.decided_at_ms = Some(25);
    let (delete, get) = (format!("DELETE {path}"), format!("GET {path}"));
    eventually("the manager has judged the detach", || {
        let answer = api.try_at(&api.urls[0], &delete, &serde_json::Value::Null);
        answer.is_ok_and(|it| it.0 < 500)
    });
    assert!(
        api.ask(&get).0 == 200,
        "a late detach has ended a later attachment"
    );
}
