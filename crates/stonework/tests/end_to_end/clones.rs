//! `volume clone`, `volume flatten` and `snap rollback`.

use crate::harness::{Load, MIB, Region, Run, TestCluster, eventually};

const SIZE: u64 = 16 * MIB;

/// A cluster with the attached volume `image`, and what its snapshot `image@1` has.
fn with_image() -> (TestCluster, Region) {
    let cluster = TestCluster::up("--servers 7");
    run(
        &cluster,
        "volume create image --size 16M; volume attach image",
    );
    let region = Region::filled(&mut cluster.open_volume("image"), 0..SIZE / 2);
    run(&cluster, "snap create image@1");
    (cluster, region)
}

#[track_caller]
fn run(cluster: &TestCluster, commands: &str) {
    for words in commands.split("; ") {
        cluster.command(words).succeeds();
    }
}

fn used_bytes(cluster: &TestCluster) -> u64 {
    let servers = cluster.admin().unwrap().list_servers().unwrap();
    servers.iter().map(|it| it.used_bytes).sum()
}

#[test]
fn clones_outlive_their_parent_and_are_flattened_under_load_while_processes_die() {
    let (cluster, mut image) = with_image();
    run(
        &cluster,
        "volume clone image@1 busy; volume clone image@1 idle; volume attach busy",
    );
    assert!(
        cluster
            .command("volume show idle")
            .succeeds()
            .contains("clone of image@1")
    );
    Region::filled(&mut cluster.open_volume("image"), 0..SIZE);
    run(&cluster, "volume delete image --force");

    let load = Load::at(cluster.nbd(), &cluster.export_name("busy"), SIZE / 2..SIZE);
    load.await_progress();
    cluster.kill("server-2").unwrap();
    image.check(&mut cluster.open_volume("busy"));
    run(&cluster, "volume flatten busy --no-wait");
    cluster.kill("manager").unwrap();
    cluster.start(&["manager", "server-2"]).unwrap();
    run(&cluster, "volume flatten idle; volume attach idle");
    eventually("the busy clone is flat", || {
        cluster.command("volume show busy --json").json()["parent"].is_null()
    });

    load.finish();
    for name in ["busy", "idle"] {
        image.check(&mut cluster.open_volume(name));
    }
    let before = used_bytes(&cluster);
    run(
        &cluster,
        "volume delete busy --force; volume delete idle --force; trash purge --all",
    );
    eventually("the space is back", || used_bytes(&cluster) + SIZE < before);
}

/// With half of the servers dead, no row can be decoded, but a fence check still passes.
#[test]
fn clones_on_any_worker_read_what_one_of_them_has_fetched() {
    let cluster = TestCluster::up("--servers 6 --size 16M");
    let mut image = Region::filled(&mut cluster.disk(), 0..SIZE / 2);
    run(&cluster, "snap create vol0@1");
    let mut clones = ["a", "b", "c", "d", "e"].map(|name| {
        run(
            &cluster,
            &format!("volume clone vol0@1 {name}; volume attach {name}"),
        );
        let mut clone = cluster.open_volume(name);
        clone.read(0, 4096).unwrap();
        clone
    });

    image.check(&mut clones[0]);
    for server in ["server-0", "server-2", "server-4"] {
        cluster.kill(server).unwrap();
    }
    clones.iter_mut().for_each(|clone| image.check(clone));
}

#[test]
fn a_rollback_keeps_the_volumes_size_limits_and_snapshots() {
    let (cluster, mut first) = with_image();
    let mut second = Region::filled(&mut cluster.open_volume("image"), 0..SIZE);
    run(
        &cluster,
        "snap create image@2; volume resize image --size 32M; volume limit image --iops 90000",
    );
    cluster
        .command("snap rollback image@1")
        .fails_with("volume detach image");

    for (name, region) in [("image@1", &mut first), ("image@2", &mut second)] {
        run(
            &cluster,
            &format!(
                "volume detach image; snap rollback {name}; snap rm {name}; volume attach image"
            ),
        );
        region.check(&mut cluster.open_volume("image"));
        Region::filled(&mut cluster.open_volume("image"), 0..MIB);
    }
    let shown = cluster.command("volume show image --json").json();
    assert_eq!(shown["size_bytes"], 2 * SIZE);
    assert_eq!(shown["limits"]["iops"], 90000);
}

#[test]
fn mistakes_with_clones_are_explained() {
    let (cluster, _) = with_image();
    run(&cluster, "volume clone image@1 web");
    for (words, explanation) in [
        ("volume clone image web2", "VOL@SNAP"),
        ("volume clone image@2 web2", "stonework snap ls image"),
        ("volume clone image@1 image", "choose another name"),
        ("volume clone image@1 a@b", "hint:"),
        ("volume flatten nothing", "stonework volume list"),
        ("snap rollback web@1", "stonework snap ls web"),
    ] {
        cluster.command(words).fails_with(explanation);
    }
    for done_already in ["volume clone image@1 web", "volume flatten image"] {
        assert_eq!(
            cluster
                .command(done_already)
                .output()
                .unwrap()
                .status
                .code(),
            Some(3)
        );
    }
}

#[test]
fn an_image_has_more_clones_than_one_page_of_a_report_lists() {
    let cluster = TestCluster::up("--servers 6");
    run(
        &cluster,
        "volume create image --size 16T; snap create image@1",
    );
    std::thread::scope(|scope| {
        for thread in 0..8 {
            let mut admin = cluster.admin().unwrap();
            scope.spawn(move || {
                for name in (0..350).map(|number| format!("c{thread}-{number}")) {
                    let clone = admin.clone_volume("image", "1", &name, Default::default());
                    assert!(clone.unwrap().groups.len() >= 8);
                }
            });
        }
    });

    // Only a link's first report lists them all.
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.wait_ok();
    let status = cluster.admin().unwrap().status().unwrap();
    assert_eq!((status.volumes, status.servers.up), (2802, 6));
}

#[test]
fn a_narrow_image_is_widened_to_the_default_code_of_a_large_cluster() {
    let cluster = TestCluster::up("--servers 13 --size 4M");
    let said = |words| cluster.command(words).succeeds();
    assert!(said("volume create new --size 4M").contains("code 8+4"));
    assert!(said("server set-size server-0 server-1 --size 1G").contains("should have 1 GiB"));

    let mut image = Region::filled(&mut cluster.disk(), 0..4 * MIB);
    run(&cluster, "snap create vol0@1");
    assert!(said("volume clone vol0@1 narrow").contains("code 4+2"));
    assert!(said("volume clone vol0@1 wide --code 8+4").contains("code 8+4"));
    run(&cluster, "volume attach wide");
    image.check(&mut cluster.open_volume("wide"));

    run(&cluster, "volume flatten wide");
    cluster.wait_ok();
    for server in ["server-0", "server-1"] {
        cluster.kill(server).unwrap();
    }
    image.check(&mut cluster.open_volume("wide"));
    Region::filled(&mut cluster.open_volume("wide"), 0..MIB);
}
