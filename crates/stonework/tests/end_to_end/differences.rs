//! Back-ups: exports of snapshots, the differences between them, and dirty bitmaps.

use std::fs;
use std::io::Read;

use rand::{Rng, SeedableRng};
use stonework_dev::Shape;
use stonework_rbd_diff::{END, Header, Record};

use crate::harness::{MIB, Run, TestCluster, eventually};
use crate::images::{interrupt, shell, start};
use crate::seeing::gateway_metric;

/// `vol0` has the snapshots `mon` and `tue`. In between it got 8 KiB at 4 KiB, and lost its second MiB.
fn cluster_with_two_snapshots() -> TestCluster {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let mut disk = cluster.disk();
    disk.write(0, &vec![1; 3 * MIB as usize]).unwrap();
    cluster.command("snap create vol0@mon").succeeds();
    disk.write(4096, &[2; 8192]).unwrap();
    disk.trim(MIB, MIB as u32).unwrap();
    cluster.command("snap create vol0@tue").succeeds();
    disk.write(0, &vec![3; 4 * MIB as usize]).unwrap();
    cluster
}

#[test]
fn a_chain_of_differences_equals_the_source_through_cleaning_growth_and_faults() {
    let shape = Shape {
        servers: Some(6),
        size: "16M".parse().ok(),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "store.capacity_bytes = 33554432");
    let replica = TestCluster::up("--servers 6 --size 4M");
    replica.command("volume detach vol0").succeeds();
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let mut model = vec![0u8; 16 * MIB as usize];

    for day in 0..4 {
        let (mut disk, mut written) = (cluster.disk(), vec![false; model.len() / 4096]);
        for _ in 0..2500 {
            // A quarter of the disk stays as the first day has left it.
            let first = rng.random_range(usize::from(day > 0) * 1024..written.len() - 16);
            let blocks = first..first + rng.random_range(1..16);
            let (offset, data) = (
                first as u64 * 4096,
                &mut model[blocks.start * 4096..blocks.end * 4096],
            );
            let is_write = rng.random_ratio(9, 10);
            written[blocks].fill(is_write);
            if is_write {
                rng.fill(data);
                disk.write(offset, data).unwrap();
            } else {
                data.fill(0);
                disk.trim(offset, data.len() as u32).unwrap();
            }
        }
        match day {
            1 => {
                cluster.command("volume resize vol0 --size 18M").succeeds();
                model.resize(18 * MIB as usize, 0);
                cluster.kill("gateway-0").unwrap();
                cluster.start(&["gateway-0"]).unwrap();
            }
            3 => cluster.kill("server-0").unwrap(),
            _ => {}
        }
        cluster
            .command(&format!("snap create vol0@{day}"))
            .succeeds();

        let from = match day {
            0 => String::new(),
            _ => format!("--from-snap {}", day - 1),
        };
        let there = format!("--config {}", replica.admin_config().display());
        let line = format!(
            "volume export-diff vol0@{day} - {from} | tee diff | volume import-diff - vol0 {there}
             volume export vol0@{day} copy --overwrite {there}"
        );
        shell(&cluster, &line).succeeds();
        assert!(
            fs::read(cluster.path("copy")).unwrap() == model,
            "day {day}"
        );
        let written_bytes = 4096 * written.iter().filter(|&&it| it).count() as u64;
        let diff_bytes = fs::metadata(cluster.path("diff")).unwrap().len();
        assert!((written_bytes..written_bytes + 16384).contains(&diff_bytes));
        if day > 0 {
            cluster
                .command(&format!("snap rm vol0@{}", day - 1))
                .succeeds();
        }
    }
    assert!(gateway_metric(&cluster, "gateway_cleanings_total") > 0.0);
}

#[test]
fn a_difference_is_applied_only_to_what_it_starts_from() {
    let cluster = cluster_with_two_snapshots();
    let prepare = "volume export-diff vol0@mon mon; volume export-diff vol0@tue tue --from-snap mon
        head -c -1 mon >short; volume create copy --size 1M";
    shell(&cluster, prepare).succeeds();
    for (line, words) in [
        ("volume export-diff vol0 out", "VOLUME@SNAPSHOT"),
        ("volume export-diff vol0@wed out", "no snapshot"),
        (
            "volume export-diff vol0@tue out --from-snap sun",
            "no snapshot",
        ),
        (
            "volume export-diff vol0@mon out --from-snap tue",
            "not older",
        ),
        ("volume export-diff vol0@tue mon", "--overwrite"),
        ("volume import-diff mon vol0", "detach"),
        (
            "volume import-diff tue copy",
            "copy@mon, which does not exist",
        ),
        ("volume import-diff /dev/zero copy", "not a difference"),
        ("volume import-diff short copy", "cut short"),
        ("cat mon tue | volume import-diff - copy", "more follows"),
        (
            "volume import copy tue --raw --overwrite; volume import-diff mon copy",
            "holds data",
        ),
        (
            "volume import-diff mon copy --overwrite; volume import-diff mon copy",
            "already exists",
        ),
        (
            "volume import copy tue --raw --overwrite; volume import-diff tue copy",
            "has changed since",
        ),
    ] {
        shell(&cluster, line).fails_with(words);
        assert!(!cluster.path("out").exists());
    }
    let snapshots = cluster.admin().unwrap().list_snapshots("copy").unwrap();
    assert_eq!(Vec::from_iter(snapshots.iter().map(|it| &it.name)), ["mon"]);
    shell(
        &cluster,
        "cmp <(volume export vol0@mon -) <(volume export copy@mon -)",
    )
    .succeeds();
}

/// All that a user can see of a volume, but for the count of its generations.
fn looks(cluster: &TestCluster, volume: &str) -> String {
    let line = format!(r#"volume export {volume} - | cksum; "$0" snap ls {volume} --json"#);
    shell(cluster, &line).succeeds()
}

#[test]
fn a_damaged_or_foreign_difference_leaves_the_volume_as_it_was_from_a_file_or_a_pipe() {
    let cluster = cluster_with_two_snapshots();
    // The twin differs from vol0 in one block, and has snapshots of the same names.
    let prepare = r#"volume export-diff vol0@mon mon; volume export-diff vol0@tue tue --from-snap mon
        volume clone vol0@mon twin; uri=$(volume attach twin)
        qemu-io -f raw -c 'write -P 7 2M 4K' $uri; "$0" snap create twin@mon
        qemu-io -f raw -c 'write -P 8 0 1M' $uri; "$0" snap create twin@tue
        volume export-diff twin@tue foreign --from-snap mon
        volume resize twin --size 8M; "$0" snap create twin@wed; volume export-diff twin@wed grown --from-snap mon
        damage() { cp $1 $2; printf X | dd of=$2 bs=1 seek=$3 conv=notrunc; }
        damage tue bad-data 1000; damage tue bad-size 32; damage mon bad-whole 2000000; head -c -9 tue >cut
        volume create copy --size 4M; volume import-diff mon copy"#;
    shell(&cluster, prepare).succeeds();
    let before = looks(&cluster, "copy");
    for (file, words) in [
        ("bad-data", "checksum"),
        ("bad-size", "checksum"),
        ("cut", "cut short"),
        ("foreign", "another volume's snapshot"),
        ("grown", "another volume's snapshot"),
    ] {
        shell(&cluster, &format!("volume import-diff {file} copy")).fails_with(words);
        shell(&cluster, &format!("cat {file} | volume import-diff - copy")).fails_with(words);
        assert_eq!(looks(&cluster, "copy"), before, "{file}");
    }
    let line = "cat tue | volume import-diff - copy; volume export copy - | cmp - <(volume export vol0@tue -)";
    shell(&cluster, line).succeeds();

    // Nor does --overwrite destroy anything for a damaged pipe. Nor is a volume's own snapshot taken for another's.
    cluster.command("volume detach twin").succeeds();
    let line = r#"for it in mon tue; do "$0" snap rm copy@$it; done; "$0" snap rm twin@tue; "$0" snap rollback twin@mon"#;
    shell(&cluster, line).succeeds();
    let before = ["copy", "twin"].map(|it| looks(&cluster, it));
    shell(
        &cluster,
        "cat bad-whole | volume import-diff - copy --overwrite",
    )
    .fails_with("held before");
    shell(&cluster, "volume import-diff tue twin").fails_with("--same-start");
    assert_eq!(["copy", "twin"].map(|it| looks(&cluster, it)), before);
    shell(&cluster, "volume import-diff tue twin --same-start").succeeds();
}

#[test]
fn a_chain_may_begin_with_a_raw_image_and_go_back_to_its_source() {
    let cluster = cluster_with_two_snapshots();
    let line = r#"volume export vol0@mon seed; volume export-diff vol0@tue tue --from-snap mon
        volume import copy seed --create --size 6M --block-size 64K; "$0" snap create copy@mon
        printf X | dd of=seed bs=1 seek=3500000 conv=notrunc
        volume import other seed --create; "$0" snap create other@mon"#;
    shell(&cluster, line).succeeds();
    shell(&cluster, "volume import-diff tue other").fails_with("is not a copy");
    shell(&cluster, "volume import-diff tue copy").succeeds();

    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    let line = r#"qemu-io -f raw -c 'write -P 9 8K 64K' $(volume attach copy); "$0" snap create copy@wed
        volume detach vol0; "$0" snap rollback vol0@tue
        volume export-diff copy@wed - --from-snap tue | volume import-diff - vol0
        volume export vol0 - | cmp - <(volume export copy@wed -)"#;
    shell(&cluster, line).succeeds();
}

#[test]
fn ceph_joins_our_differences_and_the_chain_goes_on() {
    let cluster = cluster_with_two_snapshots();
    let line = r#""$0" snap create vol0@wed; volume export-diff vol0@tue tue --from-snap mon
        volume export-diff vol0@mon - | rbd merge-diff --no-progress --conf /dev/null - tue joined
        volume create copy --size 4M; volume import-diff joined copy 2>said; grep 'no checksum' said
        volume export copy - | cmp - <(volume export vol0@tue -)
        volume export-diff vol0@wed - --from-snap tue | volume import-diff - copy
        volume export copy - | cmp - <(volume export vol0@wed -)"#;
    shell(&cluster, line).succeeds();
}

#[test]
fn a_chain_is_restored_whatever_ceph_has_called_its_snapshots() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    cluster.command("volume detach vol0").succeeds();
    let long = "x".repeat(70);
    let names = [None, Some("2030-01-01T02:00"), Some("_sync"), Some(&*long)];
    for (value, pair) in (1..).zip(names.windows(2)) {
        let (from, to) = (pair[0].map(String::from), pair[1].map(String::from));
        let size_bytes = 4 * MIB;
        let header = Header {
            from,
            to,
            size_bytes,
        }
        .encode();
        let write = Record::Write(value..value + 1).encode();
        let stream = [header, write, vec![value as u8, END]].concat();
        fs::write(cluster.path("diff"), stream).unwrap();
        shell(&cluster, "volume import-diff diff vol0").succeeds();
    }
    shell(&cluster, "volume import-diff diff vol0").fails_with("already exists");
    shell(&cluster, "volume export vol0 out").succeeds();
    assert_eq!(fs::read(cluster.path("out")).unwrap()[..5], [0, 1, 2, 3, 0]);
}

#[test]
fn another_programs_records_may_overlap_and_need_not_be_aligned() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let (mut rng, mut model) = (rand::rngs::StdRng::seed_from_u64(2), vec![0; 20480]);
    let mut stream = Header {
        size_bytes: 20000,
        ..Header::default()
    }
    .encode();
    for value in 0..200u8 {
        let start = rng.random_range(0..15000);
        let bytes = start..start + rng.random_range(0..5000);
        let data = &mut model[bytes.start as usize..bytes.end as usize];
        if value % 3 == 0 {
            data.fill(0);
            stream.extend(Record::Zero(bytes).encode());
        } else {
            data.fill(value);
            stream.extend(Record::Write(bytes).encode());
            stream.extend(&*data);
        }
    }
    stream.push(END);
    fs::write(cluster.path("diff"), stream).unwrap();
    let line = "volume create v --size 4K; volume import-diff diff v; volume export v out";
    shell(&cluster, line).succeeds();
    assert!(fs::read(cluster.path("out")).unwrap() == model);
}

#[test]
fn nbdinfo_and_qemu_img_read_a_snapshots_dirty_bitmap() {
    let cluster = cluster_with_two_snapshots();
    let uri = cluster.command("volume attach vol0@tue").succeeds();
    let run = |line: &str| shell(&cluster, &line.replace("URI", uri.trim()));
    let contexts = &run("nbdinfo --json URI").json()["exports"][0]["contexts"];
    assert_eq!(
        *contexts,
        serde_json::json!(["base:allocation", "qemu:dirty-bitmap:mon"])
    );
    run("nbdinfo --map=qemu:dirty-bitmap:tue URI").fails_with("context");

    let runs = |map: serde_json::Value, start: &str, key: &str, dirty: serde_json::Value| {
        let runs = map.as_array().unwrap().iter().filter(|it| it[key] == dirty);
        Vec::from_iter(runs.map(|it| [start, "length"].map(|key| it[key].as_u64().unwrap())))
    };
    let map = run("nbdinfo --json --map=qemu:dirty-bitmap:mon URI").json();
    assert_eq!(
        runs(map, "offset", "type", 1.into()),
        [[4096, 8192], [MIB, MIB]]
    );

    // QEMU shows what is dirty as what has no data.
    let (port, export) = (cluster.nbd().port(), crate::harness::export_name(&uri));
    let map = run(&format!(
        "qemu-img map --output=json --image-opts driver=nbd,host=127.0.0.1,port={port},\
         export={export},x-dirty-bitmap=qemu:dirty-bitmap:mon"
    ))
    .json();
    assert_eq!(
        runs(map, "start", "data", false.into()),
        [[4096, 8192], [MIB, MIB]]
    );

    eventually("the snapshots' space shows", || {
        let usage = cluster.admin().unwrap().show_volume("vol0").unwrap().usage;
        (3 * MIB..=4 * MIB).contains(&usage.snapshot_bytes)
    });
}

#[test]
fn a_live_export_is_a_snapshot_and_leaves_none_however_it_ends() {
    let cluster = TestCluster::up("--servers 6 --size 128M");
    let (mut disk, mut admin) = (cluster.disk(), cluster.admin().unwrap());
    (0..128).for_each(|index| disk.write(index * MIB, &[1; 4096]).unwrap());

    for ending in ["finished", "interrupted", "killed"] {
        // Another test's child may hold a pipe open between its fork and its exec, which keeps the unread bytes.
        shell(&cluster, &format!("mkfifo {ending}")).succeeds();
        let mut export = start(&cluster, &format!("volume export vol0 {ending} --live"));
        let (mut pipe, mut image) = (fs::File::open(cluster.path(ending)).unwrap(), vec![0]);
        pipe.read_exact(&mut image).unwrap();
        assert_eq!(admin.list_snapshots("vol0").unwrap().len(), 1);
        match ending {
            "finished" => {
                disk.write(127 * MIB, &[2; 4096]).unwrap();
                pipe.read_to_end(&mut image).unwrap();
                assert!(export.wait().unwrap().success());
                assert_eq!(image[127 * MIB as usize], 1);
            }
            "interrupted" => assert!(interrupt(export).contains("interrupted")),
            _ => _ = export.kill().and_then(|()| export.wait()).unwrap(),
        }
        eventually("the snapshot is gone", || {
            admin.list_snapshots("vol0").unwrap().is_empty()
        });
    }
}

#[test]
fn a_chain_goes_on_through_sharers_a_flattening_and_a_rollback() {
    let cluster = cluster_with_two_snapshots();
    let prepare = "volume clone vol0@tue v; volume create copy --size 4M";
    shell(&cluster, prepare).succeeds();
    let mut from = String::new();
    let mut back_up = |day: &str| {
        cluster.command(&format!("snap create v@{day}")).succeeds();
        let line = format!(
            "volume export-diff v@{day} {day} {from} --json; volume import-diff {day} copy >/dev/null
             volume export v@{day} image --overwrite >/dev/null; volume export copy - | cmp - image"
        );
        from = format!("--from-snap {day}");
        shell(&cluster, &line).json()["data_bytes"].clone()
    };
    assert_eq!(back_up("cloned"), 2 * MIB);

    cluster.command("volume attach v --mode shared").succeeds();
    let mut disk = cluster.open_volume("v");
    disk.write(512, &[4; 512]).unwrap();
    disk.write(3 * MIB, &[5; 4096]).unwrap();
    assert_eq!(back_up("shared"), 8192);

    shell(&cluster, "volume detach v; volume flatten v").succeeds();
    assert_eq!(back_up("flattened"), 0);
    cluster.command("snap rollback v@cloned").succeeds();
    assert_eq!(back_up("restored"), 4096);

    // A rollback also mends a volume that has got half a difference.
    cluster.command("snap rm copy@restored").succeeds();
    shell(&cluster, "volume import-diff restored copy").fails_with("snap rollback copy@flattened");
    cluster.command("snap rollback copy@flattened").succeeds();
    let line = "volume import-diff restored copy; volume export copy - | cmp - image";
    shell(&cluster, line).succeeds();
}

#[test]
fn a_difference_that_is_refused_for_too_many_snapshots_does_not_grow_its_volume() {
    let cluster = cluster_with_two_snapshots();
    let line = r#"volume resize vol0 --size 8M; "$0" snap create vol0@wed; volume export-diff vol0@wed grown
        volume create copy --size 4M"#;
    shell(&cluster, line).succeeds();
    let mut admin = cluster.admin().unwrap();
    for number in 0..stonework_map::Pin::MAX {
        let name = format!("copy@s{number}").parse().unwrap();
        let snapshot = admin.create_snapshot(&name).unwrap();
        eventually("it is taken", || admin.check_snapshot(&snapshot).is_ok());
    }
    shell(&cluster, "volume import-diff grown copy").fails_with("which is the most");
    assert_eq!(admin.show_volume("copy").unwrap().size_bytes, 4 * MIB);
}
