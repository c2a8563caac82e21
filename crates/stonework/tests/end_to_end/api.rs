//! The HTTP API as a platform uses it, and what it keeps from tenants and hosts.

use serde_json::{Value, json};

use crate::harness::{
    Answer, Api, Disk, MIB, Region, Run, TestCluster, connect, eventually, export_name, tool,
};

pub const FLAGS: &str = "--servers 6 --size 64M";

#[track_caller]
pub fn create(api: &Api, name: &str, mebibytes: u64) -> Answer {
    let body = json!({ "name": name, "size_bytes": mebibytes * MIB });
    api.send("POST /volumes", body)
}

/// Attaches a volume or a snapshot to the first gateway, and connects to the address in the response.
#[track_caller]
pub fn open(cluster: &TestCluster, api: &Api, name: &str) -> Disk {
    let mode = ["exclusive", "read-only"][usize::from(name.contains('@'))];
    let line = format!("PUT /volumes/{name}/attachments/gateway-0");
    let attachment = api.send(&line, json!({ "mode": mode })).is(200);
    let uri = attachment["uri"].as_str().unwrap();
    connect(cluster.nbd(), export_name(uri)).unwrap()
}

#[track_caller]
pub fn snapshot(api: &Api, volume: &str, name: &str) -> Answer {
    let line = format!("POST /volumes/{volume}/snapshots");
    api.send(&line, json!({ "name": name }))
}

#[track_caller]
pub fn clone(api: &Api, volume: &str, snapshot: Option<&str>, name: &str) -> Answer {
    let line = format!("POST /volumes/{volume}/clones");
    api.send(&line, json!({ "name": name, "snapshot": snapshot }))
}

#[track_caller]
fn resize(api: &Api, volume: &str, mebibytes: u64) -> Answer {
    let line = format!("PUT /volumes/{volume}/size");
    api.send(&line, json!({ "size_bytes": mebibytes * MIB }))
}

#[test]
fn a_platform_takes_a_volume_through_its_life_and_may_repeat_every_step() {
    let cluster = TestCluster::up(FLAGS);
    let (url, certificate) = cluster.api().unwrap();
    let mut curl = tool("curl");
    curl.args(["--fail", "--noproxy", "*", &format!("{url}/ready")]);
    curl.arg("--cacert").arg(certificate).succeeds();

    let admin = cluster.api_as("platform --admin");
    let allowance = json!({ "quota_bytes": 64 * MIB, "limits": { "iops": 50_000 } });
    admin.send("PUT /tenants/acme", allowance).is(200);
    let issue = || {
        let token = json!({ "name": "csi", "tenant": "acme" });
        admin.keyed("k").send("POST /tokens", token).is(201)
    };
    let mut api = admin.clone();
    api.token = issue()["secret"].as_str().unwrap().into();
    assert_eq!(issue()["secret"], api.token);
    assert_eq!(api.ask("GET /whoami").is(200)["tenant"], "acme");

    assert_eq!(create(&api, "acme:v", 4).is(201)["limits"]["iops"], 50_000);
    create(&api, "acme:v", 4).is(200);
    create(&api, "acme:v", 8).fails(409, "exists");
    let mut disk = open(&cluster, &api, "acme:v");
    let mut region = Region::filled(&mut disk, 0..4 * MIB);
    snapshot(&api, "acme:v", "s").is(201);
    Region::filled(&mut disk, 0..4 * MIB);
    snapshot(&api, "acme:v", "s").is(200);
    region.check(&mut open(&cluster, &api, "acme:v@s"));
    assert_eq!(api.names("/volumes/acme:v/snapshots"), ["s"]);

    (api.ask("DELETE /volumes/acme:v/snapshots/s")).fails(409, "in_use");
    api.ask("DELETE /volumes/acme:v").fails(409, "in_use");
    admin.ask("DELETE /tenants/acme").fails(409, "in_use");
    assert!(api.ask("GET /tenants/acme").is(200)["usage"]["used_bytes"].as_u64() >= Some(4 * MIB));
    assert!(admin.ask("GET /capacity").is(200)["available"][0]["bytes"].as_u64() > Some(0));
    for _ in 0..2 {
        assert_eq!(resize(&api, "acme:v", 8).is(200)["size_bytes"], 8 * MIB);
        (api.ask("DELETE /volumes/acme:v/snapshots/s?force=true")).is(204);
        (api.ask("DELETE /volumes/acme:v/attachments/gateway-0")).is(204);
    }
    assert!(region.write(&mut disk, 0..4096).is_err());
    resize(&api, "acme:v", 4).fails(422, "invalid");
    for _ in 0..2 {
        api.ask("DELETE /volumes/acme:v").is(204);
    }
    api.ask("GET /volumes/acme:v").fails(404, "not_found");

    admin.ask("DELETE /tenants/acme").is(204);
    api.ask("GET /whoami").fails(401, "unauthorized");
    let log = std::fs::read_to_string(cluster.manager().log).unwrap();
    let deletion = log.lines().find(|it| it.contains("deleted a volume"));
    assert!(deletion.unwrap().contains("api-token:csi"));
    assert!(!log.contains("stonework_api_"));
}

/// Every operation that can name a volume.
fn operations_on(volume: &str) -> Vec<(String, Value)> {
    let size = json!({ "size_bytes": 8 * MIB });
    let clone = |name: &str, snapshot| json!({ "name": name, "snapshot": snapshot });
    let on = |method, rest, body| (format!("{method} /volumes/{volume}{rest}"), body);
    vec![
        (
            "POST /volumes".into(),
            json!({ "name": volume, "size_bytes": 4 * MIB }),
        ),
        ("POST /volumes/a:v/clones".into(), clone(volume, Some("s"))),
        ("POST /volumes/a:v/clones".into(), clone(volume, None)),
        on("GET", "", Value::Null),
        on("GET", "@s", Value::Null),
        on("PUT", "/size", size),
        on("PUT", "/limits", json!({ "iops": 1 })),
        on("GET", "/attachments/gateway-0", Value::Null),
        on("PUT", "/attachments/gateway-1", json!({ "force": true })),
        on(
            "PUT",
            "@s/attachments/gateway-1",
            json!({ "mode": "read-only" }),
        ),
        on(
            "PUT",
            "/attachments/gateway-1",
            json!({ "mode": "standby" }),
        ),
        on("GET", "/snapshots", Value::Null),
        on("GET", "/snapshots/s", Value::Null),
        on("POST", "/snapshots", json!({ "name": "t" })),
        on("POST", "/clones", clone("a:stolen", Some("s"))),
        on("POST", "/clones", clone("a:stolen", None)),
        on("POST", "/flatten", Value::Null),
        on("POST", "/rollback", json!({ "snapshot": "s" })),
        on("DELETE", "/attachments/gateway-0", Value::Null),
        on("DELETE", "/attachments/gateway-1", Value::Null),
        on("DELETE", "/snapshots/s?force=true", Value::Null),
        on("DELETE", "?force=true", Value::Null),
    ]
}

#[test]
fn no_answer_to_a_tenant_or_a_host_depends_on_a_volume_that_is_not_its_own() {
    let cluster = TestCluster::up(&format!("{FLAGS} --gateways 2"));
    let admin = cluster.api_as("platform --admin");
    let tenant = cluster.tenant("a", "--quota 64M");
    let host = cluster.api_as("host --host gateway-1");
    create(&tenant, "a:v", 4).is(201);
    snapshot(&tenant, "a:v", "s").is(201);
    cluster.command("volume detach vol0").succeeds();

    // These sort just before and just after the tenant's own.
    let others = ["a", "a.:v", "a9:v", "aa:v", "A:v", "v"];
    let probe = |when: &str| {
        let lists = "volumes volumes?limit=1 volumes?after=a:v volumes?tenant=aa health?tenant=aa \
                     volumes?host=gateway-0 hosts/gateway-0 tenants tenants/a tenants/aa tokens capacity";
        let lists = lists.split(' ').map(|it| format!("GET /{it}"));
        let mut answers = Vec::from_iter(lists.flat_map(|it| [tenant.ask(&it), host.ask(&it)]));
        for (line, body) in others.into_iter().flat_map(operations_on) {
            // The host's `not_attached` spends its key.
            for api in [
                tenant.keyed("shared"),
                host.keyed(&format!("{when} {}", answers.len())),
            ] {
                let answer = api.send(&line, body.clone());
                assert!([403, 404].contains(&answer.0), "{line}: {answer:?}");
                answers.push(answer);
            }
        }
        answers
    };
    let before = probe("before");

    let neighbour = cluster.tenant("aa", "--quota 64M");
    create(&neighbour.keyed("shared"), "aa:w", 4).is(201);
    let mut guests = others.map(|name| {
        create(&admin, name, 4).is(201);
        let mut disk = open(&cluster, &admin, name);
        let region = Region::filled(&mut disk, 0..MIB);
        snapshot(&admin, name, "s").is(201);
        (disk, region)
    });
    for (before, after) in before.into_iter().zip(probe("after")) {
        assert_eq!(before, after);
    }
    for (disk, region) in &mut guests {
        region.check(disk);
        region.fill(disk);
    }
    create(&tenant.keyed("shared"), "a:w", 4).is(201);
    assert_eq!(tenant.names("/volumes"), ["a:v", "a:w"]);
    assert_eq!(admin.names("/volumes").len(), others.len() + 4);

    // A host sees its own attachment of a volume, and not another host's address.
    open(&cluster, &tenant, "a:v");
    let attachment = "/volumes/a:v/attachments/gateway-1";
    let made = tenant.send(&format!("PUT {attachment}"), json!({ "mode": "read-only" }));
    let seen = host.ask("GET /volumes").is(200);
    assert_eq!(seen["items"][0]["attachments"], json!([made.is(200)]));
    for _ in 0..2 {
        host.keyed("d").ask(&format!("DELETE {attachment}")).is(204);
    }
    host.ask("GET /volumes/a:v").fails(404, "not_attached");

    cluster.kill("server-0").unwrap();
    let expected = json!({
        "health": "degraded", "degraded_volumes": ["a:v", "a:w"], "unavailable_volumes": [], "reasons": []
    });
    eventually("the tenant hears of its own volumes alone", || {
        tenant.ask("GET /health").is(200) == expected
    });
}

#[test]
fn a_tenant_stays_within_its_allowance_even_in_a_race() {
    let cluster = TestCluster::up(&format!("{FLAGS} --gateways 2"));
    let api = &cluster.tenant("a", "--quota 20M --max-volumes 6 --hosts gateway-1");
    let statuses = std::thread::scope(|scope| {
        let racer = |index| scope.spawn(move || create(api, &format!("a:{index}"), 4).0);
        let racers: [_; 16] = std::array::from_fn(racer);
        racers.map(|it| it.join().unwrap())
    });
    assert_eq!(statuses.iter().filter(|&&it| it == 201).count(), 5);
    let names = api.names("/volumes");
    let volume = &names[0];
    create(api, volume, 4).is(200);
    resize(api, volume, 5).fails(409, "over_quota");
    snapshot(api, volume, "s").fails(409, "over_quota");

    api.ask(&format!("DELETE /volumes/{}", names[1])).is(204);
    snapshot(api, volume, "s").is(201);
    snapshot(api, volume, "s").is(200);
    create(api, "a:more", 1).fails(409, "over_quota");
    clone(api, volume, Some("s"), "a:clone").fails(409, "over_quota");
    cluster
        .command("tenant set a --quota 1G --max-volumes 4")
        .succeeds();
    create(api, "a:more", 1).fails(409, "over_quota");

    let elsewhere = format!("PUT /volumes/{volume}/attachments/gateway-0");
    api.send(&elsewhere, json!({})).fails(404, "not_found");
    for (line, body) in [
        (&*format!("PUT /volumes/{volume}/limits"), json!({})),
        (
            &format!("PUT /volumes/{volume}/size"),
            json!({ "size_bytes": 8 * MIB, "force": true }),
        ),
        (
            "POST /volumes",
            json!({ "name": "a:x", "size_bytes": MIB, "limits": { "iops": 9 } }),
        ),
        ("PUT /tenants/a", json!({ "quota_bytes": i64::MAX })),
        ("POST /tokens", json!({ "name": "t", "tenant": "a" })),
    ] {
        api.send(line, body).fails(403, "forbidden");
    }

    let slow = cluster.tenant("slow", "--quota 1G --changes-per-minute 1");
    create(&slow.keyed("first"), "slow:v", 4).is(201);
    let mut answers = (5..).map(|size| resize(&slow, "slow:v", size));
    (answers.find(|it| it.0 != 200).unwrap()).fails(429, "too_fast");
    create(&slow.keyed("first"), "slow:v", 4).is(201);
    resize(api, volume, 8).is(200);
}

#[test]
fn clones_have_their_sources_data_count_in_full_and_name_no_other_tenant() {
    let cluster = TestCluster::up(FLAGS);
    let admin = cluster.api_as("platform --admin");
    let [a, b] = ["a", "b"].map(|name| cluster.tenant(name, "--quota 16M"));
    let charged =
        |api: &Api, name| api.ask(&format!("GET /tenants/{name}")).is(200)["charged_bytes"].take();
    create(&a, "a:v", 4).is(201);
    let mut disk = open(&cluster, &a, "a:v");
    let mut region = Region::filled(&mut disk, 0..4 * MIB);

    clone(&a, "a:v", None, "a:copy").is(201);
    clone(&a, "a:v", None, "a:copy").is(200);
    clone(&a, "a:copy", None, "a:v").fails(409, "exists");
    clone(&a, "a:v", None, "a:more").fails(409, "over_quota");
    assert!(a.names("/volumes/a:v/snapshots").is_empty());
    assert_eq!(charged(&a, "a"), 12 * MIB);

    snapshot(&a, "a:v", "s").is(201);
    Region::filled(&mut disk, 0..4 * MIB);
    region.check(&mut open(&cluster, &a, "a:copy"));
    let gift = clone(&admin, "a:v", Some("s"), "b:gift").is(201);
    assert_eq!(gift["parent"]["snapshot"], "a:v@s");
    clone(&admin, "a:v", Some("s"), "b:gift").is(200);
    assert!(!b.ask("GET /volumes").is(200).to_string().contains("a:v"));
    region.check(&mut open(&cluster, &b, "b:gift"));

    let roll_back = |api: &Api| api.send("POST /volumes/a:v/rollback", json!({ "snapshot": "s" }));
    roll_back(&a).fails(422, "invalid");
    roll_back(&a.keyed("early")).fails(409, "in_use");
    a.ask("DELETE /volumes/a:v/attachments/gateway-0").is(204);
    roll_back(&a.keyed("back")).is(200);
    let mut disk = open(&cluster, &a, "a:v");
    region.check(&mut disk);
    let mut later = Region::filled(&mut disk, 0..MIB);
    roll_back(&a.keyed("back")).is(200);
    later.check(&mut disk);

    // What a tenant's own clone keeps alive still counts, and what another's keeps alive does not.
    a.ask("DELETE /volumes/a:v/snapshots/s").is(204);
    assert_eq!(charged(&a, "a"), 12 * MIB);
    a.ask("DELETE /volumes/a:v?force=true").is(204);
    assert_eq!([charged(&a, "a"), charged(&b, "b")], [8 * MIB, 4 * MIB]);
    a.ask("POST /volumes/a:copy/flatten").is(202);
    eventually("the clone is flat", || charged(&a, "a") == 4 * MIB);
    a.ask("POST /volumes/a:copy/flatten").is(202);
    region.check(&mut open(&cluster, &a, "a:copy"));
}

/// `cargo xtask test` installs schemathesis, and names its directory in `STONEWORK_SCHEMATHESIS`.
#[test]
fn schemathesis_finds_no_fault() {
    let cluster = TestCluster::up(FLAGS);
    let admin = cluster.api_as("fuzzer --admin");
    let (url, certificate) = cluster.api().unwrap();
    let config = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/schemathesis.toml");

    let mut command = tool("python3");
    command
        .args([
            "-B",
            "-m",
            "schemathesis.cli",
            "--config-file",
            config,
            "run",
        ])
        .arg(format!("{url}/openapi.json"))
        .envs(std::env::var_os("STONEWORK_SCHEMATHESIS").map(|it| ("PYTHONPATH", it)))
        .env("TOKEN", &admin.token)
        .env("CERTIFICATE", certificate)
        .env("no_proxy", "*")
        .current_dir(cluster.directory());
    println!("{}", command.succeeds());

    create(&admin, "afterwards", 4).is(201);
    let mut disk = open(&cluster, &admin, "afterwards");
    Region::filled(&mut disk, 0..MIB).check(&mut disk);
}

#[test]
fn a_late_copy_of_a_request_that_was_done_already_does_nothing() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("a", "--quota 64M");
    let [late_creation, late_deletion] = ["create", "delete"].map(|it| api.keyed(it));
    create(&api, "a:v", 4).is(201);
    for _ in 0..2 {
        create(&late_creation, "a:v", 4).is(200);
    }
    api.ask("DELETE /volumes/a:v").is(204);
    late_deletion.ask("DELETE /volumes/a:v").is(204);

    create(&api, "a:v", 8).is(201);
    late_deletion.ask("DELETE /volumes/a:v").is(204);
    assert_eq!(api.names("/volumes"), ["a:v"]);
    api.ask("DELETE /volumes/a:v").is(204);
    create(&late_creation, "a:v", 4).fails(404, "not_found");
}

#[test]
fn a_clone_of_a_volume_is_neither_taken_for_an_older_clone_nor_denied_once_it_is_flat() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("a", "--quota 64M");
    create(&api, "a:v", 4).is(201);
    snapshot(&api, "a:v", "old").is(201);
    clone(&api, "a:v", Some("old"), "a:stale").is(201);
    Region::filled(&mut open(&cluster, &api, "a:v"), 0..MIB);
    clone(&api, "a:v", None, "a:stale").fails(409, "exists");

    clone(&api.keyed("k"), "a:v", None, "a:copy").is(201);
    cluster.command("volume flatten a:copy").succeeds();
    clone(&api.keyed("k"), "a:v", None, "a:copy").is(201);
    clone(&api, "a:v", None, "a:copy").fails(409, "exists");
}

#[test]
fn copies_of_a_request_to_clone_a_volume_agree_whenever_they_come() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("a", "--quota 64M");
    let send = |key| clone(&api.keyed(key), "a:v", None, "a:copy");
    send("refused").fails(404, "not_found");
    create(&api, "a:v", 4).is(201);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| send("made").is(201));
        }
    });
    send("found").is(200);

    api.ask("DELETE /volumes/a:copy").is(204);
    for key in ["refused", "made", "found"] {
        send(key).fails(404, "not_found");
    }
    assert_eq!(api.names("/volumes"), ["a:v"]);
}

#[test]
fn a_clone_whose_snapshot_was_refused_stays_refused() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("a", "--quota 12M");
    create(&api, "a:v", 4).is(201);
    create(&api, "a:filler", 8).is(201);
    let send = |key| clone(&api.keyed(key), "a:v", None, "a:copy");
    send("early").fails(409, "over_quota");

    api.ask("DELETE /volumes/a:filler").is(204);
    send("early").fails(409, "over_quota");
    send("late").is(201);
}
