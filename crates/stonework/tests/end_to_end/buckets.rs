//! Back-ups of volumes in a real S3 bucket.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use stonework_dev::Signal;

use crate::api;
use crate::harness::{Background, Disk, MIB, Region, Run, S3, TestCluster, eventually, stonework};
use crate::seeing::metric;

struct Backups {
    s3: S3,
    file: PathBuf,
}

impl Backups {
    fn init(cluster: &TestCluster, schedule: &str) -> Self {
        let (s3, file) = (S3::up(cluster), cluster.path("backup.toml"));
        let settings = format!(
            "bucket = 's3://bucket/site/one'\nendpoint = '{}'\naccess_key_id = 'id'\n\
             secret_access_key = 'key'\nsecret_file = 'backup.secret'\n{schedule}",
            s3.endpoint
        );
        fs::write(&file, settings).unwrap();

        let backups = Self { s3, file };
        backups.alone("init").succeeds();
        stonework("config check").arg(&backups.file).succeeds();
        backups
    }

    fn with(&self, mut command: Command) -> Command {
        command.env("NO_PROXY", "127.0.0.1");
        command.arg("--backup-config").arg(&self.file);
        command
    }

    /// A command that has no cluster.
    fn alone(&self, words: &str) -> Command {
        self.with(stonework(&format!("backup {words}")))
    }

    fn at(&self, cluster: &TestCluster, words: &str) -> Command {
        self.with(cluster.command(&format!("backup {words}")))
    }

    /// Each back-up's number, and whether it is full.
    fn list(&self, volume: &str) -> Vec<(u64, bool)> {
        let listed = self.alone(&format!("list {volume} --json")).json();
        let entry = |it: &Value| (it["number"].as_u64().unwrap(), it["full"] == true);
        listed.as_array().unwrap().iter().map(entry).collect()
    }
}

fn contents(disk: &mut Disk) -> Vec<Vec<u8>> {
    let offsets = (0..disk.export().size_bytes).step_by(MIB as usize);
    offsets
        .map(|it| disk.read(it, MIB as u32).unwrap())
        .collect()
}

fn snapshots(cluster: &TestCluster, volume: &str) -> Vec<String> {
    let listed = cluster.command(&format!("snap ls {volume} --json")).json();
    let kept = (listed.as_array().unwrap().iter()).filter(|it| it["state"] != "deleting");
    kept.map(|it| it["name"].as_str().unwrap().into()).collect()
}

#[test]
fn a_new_cluster_restores_each_back_up_and_a_lying_bucket_is_found_out() {
    let cluster = TestCluster::up("--servers 6 --size 24M");
    let backups = Backups::init(&cluster, "");
    let back_up = || backups.at(&cluster, "create vol0 --json").json();

    let mut disk = cluster.disk();
    Region::filled(&mut disk, 0..20 * MIB);
    let first = contents(&mut disk);
    assert_eq!(back_up()["full"], true);

    disk.write(MIB, &[2; 8192]).unwrap();
    let second = contents(&mut disk);
    cluster.kill("server-1").unwrap();
    let increment = back_up();
    assert_eq!(increment["full"], false);
    assert!(
        increment["stored_bytes"].as_u64() < Some(9000),
        "{increment}"
    );
    cluster.start(&["server-1"]).unwrap();

    // The limit keeps this one from ending before it is killed.
    cluster.command("volume resize vol0 --size 48M").succeeds();
    cluster.command("volume limit vol0 --iops 1").succeeds();
    let mut killed = Background(backups.at(&cluster, "create vol0 --full").spawn().unwrap());
    eventually("it has begun", || snapshots(&cluster, "vol0").len() == 2);
    killed.kill();
    cluster.command("volume limit vol0 --iops off").succeeds();

    drop(disk);
    let mut disk = cluster.disk();
    disk.trim(0, 4 * MIB as u32).unwrap();
    Region::filled(&mut disk, 40 * MIB..41 * MIB);
    back_up();
    assert_eq!(backups.list("vol0"), [(1, true), (2, false), (3, false)]);
    assert_eq!(backups.s3.objects("vol0"), [""; 0]);

    let other = TestCluster::up("--servers 6 --size 4M");
    let restore = |words: &str, name: &str| {
        (backups.at(&other, &format!("restore vol0 {words} --as {name}"))).succeeds();
        (other.command(&format!("volume attach {name} --node gateway-0"))).succeeds();
        contents(&mut other.open_volume(name))
    };
    assert!(restore("--number 1", "first") == first);
    assert!(restore("--number 2", "second") == second);
    assert!(restore("", "newest") == contents(&mut disk));
    backups
        .at(&other, "restore vol0")
        .fails_with("already exists");
    backups
        .alone("verify vol0 --number 4")
        .fails_with("no back-up 4");

    backups.alone("verify vol0").succeeds();
    let mut objects = backups.s3.objects("/1-").into_iter();
    let piece = objects.rfind(|it| !it.ends_with("/confirmed")).unwrap();
    let mut lie = backups.s3.curl("PUT", &format!("/{piece}"));
    lie.args(["--data", "a piece of somebody's choosing"])
        .succeeds();
    backups
        .alone("verify vol0")
        .fails_with("damaged or replaced");
    (backups.at(&other, "restore vol0 --as damaged")).fails_with("deleted again");
    assert!(!other.command("volume list").succeeds().contains("damaged"));

    fs::write(cluster.path("backup.secret"), "0".repeat(64)).unwrap();
    backups.alone("list").fails_with("the secret is not");
    fs::remove_file(cluster.path("backup.secret")).unwrap();
    backups.alone("init").fails_with("no secret was made");
}

#[test]
fn the_service_keeps_the_schedule_and_serves_the_api() {
    let cluster = TestCluster::up(api::FLAGS);
    let schedule =
        "schedule = [{ volumes = 'acme:*', keep_last = 1 }, { volumes = 'vol0', every = '2s' }]";
    let backups = Backups::init(&cluster, schedule);
    let (admin, acme) = (
        cluster.api_as("platform --admin"),
        cluster.tenant("acme", "--quota 8M"),
    );
    api::create(&acme, "acme:v", 4).is(201);
    let mut region = Region::filled(&mut api::open(&cluster, &acme, "acme:v"), 0..4 * MIB);

    let path = "/volumes/acme:v/backups";
    let state = || acme.ask(&format!("GET {path}")).is(200);
    acme.ask(&format!("POST {path}")).fails(403, "forbidden");
    (acme.ask("GET /volumes/vol0/backups")).fails(403, "forbidden");
    assert_eq!(
        admin.ask(&format!("POST {path}")).is(202)["requested"],
        true
    );
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();

    let mut service = Background(backups.at(&cluster, "serve").spawn().unwrap());
    eventually("the request is served", || state()["requested"] == false);
    assert_eq!(state()["last_number"], 1);
    eventually("vol0 has two", || backups.list("vol0").len() >= 2);

    // The back-up's snapshot leaves the tenant its quota, and the tenant cannot have such a one.
    (api::snapshot(&acme, "acme:v", "for-backup-0123456789abcdef")).fails(403, "forbidden");
    let own = snapshots(&cluster, "acme:v").pop().unwrap();
    api::snapshot(&acme, "acme:v", "mine").is(201);

    // Without its snapshot the next is full, and so the first is pruned.
    let deletion = format!("DELETE /volumes/acme:v/snapshots/{own}");
    acme.ask(&deletion).fails(403, "forbidden");
    eventually("the snapshot is deleted", || admin.ask(&deletion).0 == 204);
    admin.send(&format!("POST {path}"), json!(null)).is(202);
    eventually("the first is pruned", || {
        backups.list("acme:v") == [(2, true)]
    });

    service.kill();
    eventually("vol0 is overdue", || {
        metric(&cluster.manager(), "cluster_backups_overdue") == 1.0
    });
    assert!(
        cluster
            .command("status")
            .succeeds()
            .contains("vol0 are overdue")
    );
    assert!(
        backups
            .at(&cluster, "status")
            .succeeds()
            .contains("overdue")
    );

    acme.ask("DELETE /volumes/acme:v?force=true").is(204);
    backups.at(&cluster, "restore acme:v").succeeds();
    region.check(&mut api::open(&cluster, &acme, "acme:v"));
    for volume in ["acme:v", "vol0"] {
        backups.alone(&format!("delete {volume}")).succeeds();
    }
    assert_eq!(backups.s3.objects("manifests/"), [""; 0]);
}

/// Release 0.3.0 has written these objects: a full back-up of the volume `old`, and an increment.
#[test]
fn a_bucket_of_release_0_3_restores_and_a_bare_name_picks_no_namesake() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let backups = Backups::init(&cluster, "");
    for line in include_str!("bucket-0.3.txt").lines() {
        let (name, digits) = line.split_once(' ').unwrap();
        if name == "secret" {
            fs::write(cluster.path("backup.secret"), digits).unwrap();
            continue;
        }
        let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
        let object = Vec::from_iter((0..digits.len()).step_by(2).map(byte));
        fs::write(cluster.path("object"), object).unwrap();
        let mut put = backups.s3.curl("PUT", &format!("/site/one/{name}"));
        put.arg("-T").arg(cluster.path("object")).succeeds();
    }
    let restore = |words: &str, name: &str| {
        (backups.at(&cluster, &format!("restore {words} --as {name}"))).succeeds();
        (cluster.command(&format!("volume attach {name} --node gateway-0"))).succeeds();
        contents(&mut cluster.open_volume(name)).concat()
    };
    let block_at = |offset: usize, byte| {
        let mut image = vec![0; MIB as usize];
        image[offset..offset + 4096].fill(byte);
        image
    };
    assert!(restore("old --number 1", "first") == block_at(0, 1));
    assert!(restore("old", "old") == block_at(8192, 2));

    for _ in 0..2 {
        backups.at(&cluster, "create old").succeeds();
    }
    assert_eq!(
        backups.list("old"),
        [(1, true), (2, false), (3, true), (4, false)]
    );
    (backups.at(&cluster, "restore old --as either")).fails_with("several volumes named old");
    let listed = backups.alone("list --json").json();
    assert_ne!(listed[0]["cluster"], listed[3]["cluster"]);
    backups.alone("delete old --former").succeeds();
    backups
        .alone(&format!("verify old={}", listed[3]["volume_id"]))
        .succeeds();

    // The manifest's copy stands in for it. When that is lost too, the manager still knows of the back-up.
    let lose = |object: String| backups.s3.curl("DELETE", &format!("/{object}")).succeeds();
    let mut objects = backups.s3.objects("/4-");
    objects.sort();
    lose(objects.remove(0));
    assert_eq!(backups.alone("verify old --json").json()["number"], 4);
    objects.into_iter().for_each(|it| _ = lose(it));
    (backups.at(&cluster, "restore old --as older")).fails_with("has heard of back-up 4");

    for words in ["volume rename old broken", "volume delete broken --force"] {
        cluster.command(words).succeeds();
        (backups.at(&cluster, "restore old")).fails_with("has heard of back-up 4");
    }

    // The back-ups under its new name are not missing under the old one.
    cluster.command("trash restore broken").succeeds();
    for _ in 0..4 {
        backups.at(&cluster, "create broken").succeeds();
    }
    backups.at(&cluster, "restore old").succeeds();
}

#[test]
fn the_bucket_says_what_is_due() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let schedule =
        "schedule = [{ volumes = 'vol0', every = '2s' }, { volumes = '*', every = '1d' }]";
    let backups = Backups::init(&cluster, schedule);
    let has_one = |name: &str| {
        eventually("it has a back-up, of which the manager has heard", || {
            let views = backups.at(&cluster, "status --json").json();
            let is_noted = |it: &Value| it["volume"] == name && !it["last"].is_null();
            views.as_array().unwrap().iter().any(is_noted) && !backups.list(name).is_empty()
        });
        let later = backups.list("vol0").len() + 2;
        eventually("the service has looked again", || {
            backups.list("vol0").len() >= later
        });
        assert_eq!(backups.list(name).len(), 1);
    };

    cluster
        .command("volume create unfinished-business --size 4M")
        .succeeds();
    let mut service = Background(backups.at(&cluster, "serve").spawn().unwrap());
    has_one("unfinished-business");
    cluster
        .command("volume rename unfinished-business daily")
        .succeeds();
    has_one("daily");
    backups.alone("delete daily").succeeds();
    has_one("daily");

    service.kill();
    let second = cluster.path("second.toml");
    let settings = fs::read_to_string(&backups.file).unwrap();
    fs::write(
        &second,
        settings.replace("/one", "/two").replace(schedule, ""),
    )
    .unwrap();
    for words in ["init", "create daily", "create daily"] {
        let mut command = cluster.command(&format!("backup {words} --backup-config"));
        command.arg(&second).env("NO_PROXY", "127.0.0.1").succeeds();
    }
    let views = backups.at(&cluster, "status --json").json();
    assert_eq!(views[0]["last"]["number"], backups.list("daily")[0].0);

    cluster.command("volume delete daily").succeeds();
    cluster.command("trash restore daily").succeeds();
    let _service = Background(backups.at(&cluster, "serve").spawn().unwrap());
    has_one("daily");
}

#[test]
fn a_back_up_that_waits_for_its_volume_holds_up_no_other() {
    let cluster = TestCluster::up("--servers 6 --size 32M");
    let backups = Backups::init(
        &cluster,
        "parallel = 1\nschedule = [{ volumes = '*', every = '2s' }]",
    );
    Region::filled(&mut cluster.disk(), 0..32 * MIB);
    cluster
        .command("volume limit vol0 --read-bandwidth 64K")
        .succeeds();
    let _service = Background(backups.at(&cluster, "serve").spawn().unwrap());
    eventually("it has begun", || snapshots(&cluster, "vol0").len() == 1);

    cluster.command("volume create other --size 4M").succeeds();
    eventually("the other has two", || backups.list("other").len() >= 2);
    assert_eq!(backups.list("vol0"), []);
    cluster
        .command("volume limit vol0 --read-bandwidth off")
        .succeeds();
    eventually("the first goes on", || !backups.list("vol0").is_empty());
}

#[test]
fn a_volume_whose_back_ups_are_deleted_beside_a_namesakes_gets_a_new_one() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let schedule =
        "schedule = [{ volumes = 'vol0', every = '2s' }, { volumes = '*', every = '1d' }]";
    let backups = Backups::init(&cluster, schedule);
    cluster.command("volume create db --size 4M").succeeds();
    backups.at(&cluster, "create db").succeeds();
    cluster.command("volume rename db former").succeeds();
    let id = cluster.command("volume create db --size 4M --json").json()["id"].clone();
    backups.at(&cluster, "create db").succeeds();

    let _service = Background(backups.at(&cluster, "serve").spawn().unwrap());
    eventually("it has looked", || backups.list("vol0").len() >= 2);
    backups.alone(&format!("delete db={id}")).succeeds();
    eventually("db has a new one", || {
        backups.list("db") == [(1, true), (3, true)]
    });
}

#[test]
fn a_killed_deletion_of_one_volumes_back_ups_can_be_repeated() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let backups = Backups::init(&cluster, "");
    let id = backups.at(&cluster, "create vol0 --json").json()["volume_id"].clone();

    // The deletion has marked the back-up, and has removed its manifest.
    let confirmation = backups.s3.objects("/confirmed").pop().unwrap();
    let mark = confirmation.replace("/confirmed", "/deleting");
    let mut put = backups.s3.curl("PUT", &format!("/{mark}"));
    put.args(["--data", "mark"]).succeeds();
    let manifest = backups.s3.objects("manifests/").pop().unwrap();
    backups
        .s3
        .curl("DELETE", &format!("/{manifest}"))
        .succeeds();
    assert_eq!(backups.list("vol0"), []);

    backups.alone(&format!("delete vol0={id}")).succeeds();
    assert_eq!(backups.s3.objects("pieces/"), [""; 0]);
}

#[test]
fn back_ups_that_have_waited_for_an_outage_open_their_volumes_in_turn() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let schedule = "parallel = 1\nschedule = [{ volumes = '*', every = '2s' }]";
    let backups = Backups::init(&cluster, schedule);
    let volumes = ["vol0", "a", "b", "c"];
    for name in &volumes[1..] {
        (cluster.command(&format!("volume create {name} --size 4M"))).succeeds();
    }
    let signal_servers = |signal| {
        (0..3).for_each(|it| cluster.signal(&format!("server-{it}"), signal).unwrap());
    };
    let await_snapshots = |is_wanted: fn(&Value) -> bool| {
        for name in volumes {
            let listed = || cluster.command(&format!("snap ls {name} --json")).json();
            eventually("it has its snapshot", || is_wanted(&listed()[0]["state"]));
        }
    };

    signal_servers(Signal::STOP);
    let _service = Background(backups.at(&cluster, "serve").spawn().unwrap());
    await_snapshots(|it| !it.is_null());
    // Without the bucket, none can end and make room.
    cluster.signal("s3", Signal::STOP).unwrap();
    signal_servers(Signal::CONT);
    await_snapshots(|it| it == "ready");
    // The pause can only make this stricter.
    std::thread::sleep(Duration::from_secs(2));
    let nodes = cluster.command("node list").succeeds();
    cluster.signal("s3", Signal::CONT).unwrap();

    assert!(nodes.matches("backup-").count() < volumes.len(), "{nodes}");
    eventually("each has a back-up", || {
        volumes.iter().all(|it| !backups.list(it).is_empty())
    });
}

/// Expected to fail: see journal 4280.
#[test]
#[should_panic(expected = "the older one is restored")]
fn a_lost_back_up_is_noticed_after_one_under_a_new_name() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let backups = Backups::init(&cluster, "");
    for _ in 0..2 {
        backups.at(&cluster, "create vol0").succeeds();
    }
    for object in backups.s3.objects("/2-") {
        backups.s3.curl("DELETE", &format!("/{object}")).succeeds();
    }
    cluster.command("volume rename vol0 broken").succeeds();
    backups.at(&cluster, "create broken").succeeds();

    let restore = backups.at(&cluster, "restore vol0").output().unwrap();
    assert!(!restore.status.success(), "the older one is restored");
}
