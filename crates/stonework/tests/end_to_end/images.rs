//! `stonework volume import` and `export`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Child, Command, Stdio};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stonework_control::{Role, SnapshotState, VolumeView};
use stonework_dev::{Shape, Signal};

use crate::harness::{MIB, Region, Run, TestCluster, binary, eventually, tool};

/// The place of the call is the seed, since fresh bytes would now and then begin with a format's magic number.
#[track_caller]
fn random(len: u64) -> Vec<u8> {
    let (place, mut data) = (std::panic::Location::caller(), vec![0; len as usize]);
    StdRng::seed_from_u64((place.line() << 8 | place.column()).into()).fill(&mut data[..]);
    data
}

/// Runs a line of shell in the test's directory, in which `volume` is `stonework volume`.
pub fn shell(cluster: &TestCluster, line: &str) -> Command {
    let mut command = tool("bash");
    command.args([
        "-o",
        "pipefail",
        "-ec",
        &format!(r#"volume() {{ "$0" volume "$@"; }}; {line}"#),
        binary(),
    ]);
    command
        .current_dir(cluster.path(""))
        .env("STONEWORK_CONFIG", cluster.admin_config());
    command
}

/// The command itself, with nothing around it to catch a signal.
pub fn start(cluster: &TestCluster, words: &str) -> Child {
    let mut command = Command::new(binary());
    command
        .args(words.split(' '))
        .current_dir(cluster.path(""))
        .env("STONEWORK_CONFIG", cluster.admin_config());
    command
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

pub fn interrupt(mut child: Child) -> String {
    let _input = child.stdin.take();
    signal(&child, "INT");
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

fn ephemeral_clients(cluster: &TestCluster) -> usize {
    cluster
        .admin()
        .unwrap()
        .list_nodes()
        .unwrap()
        .iter()
        .filter(|node| node.role == Role::Ephemeral)
        .count()
}

/// The volume of this name, or the one that an import is making for it.
fn find(cluster: &TestCluster, name: &str) -> Option<VolumeView> {
    let unfinished = format!("unfinished-{name}-");
    let mut volumes = cluster.admin().unwrap().list_volumes().unwrap().into_iter();
    volumes.find(|it| it.name == name || it.name.starts_with(&unfinished))
}

fn is_attached(cluster: &TestCluster, volume: &str) -> bool {
    find(cluster, volume).is_some_and(|view| !view.attachments.is_empty())
}

fn signal(child: &Child, name: &str) {
    let line = format!("kill -{name} {}", child.id());
    tool("sh").args(["-c", &line]).succeeds();
}

#[test]
fn images_come_back_as_they_went_in_and_stay_thin_with_no_gateway() {
    let cluster = TestCluster::up("--servers 6");
    cluster.kill("gateway-0").unwrap();
    let image = File::create(cluster.path("in")).unwrap();
    for (offset, data) in [
        (MIB - 100, random(3 * MIB)),
        (8 * MIB, vec![0; 8 << 20]),
        (40 * MIB + 4096, random(700)),
    ] {
        image.write_all_at(&data, offset).unwrap();
    }
    let data_bytes = 3 * MIB + 2 * 4096;
    assert_eq!(
        shell(&cluster, "volume import a in --create --json").json()["data_bytes"],
        data_bytes
    );
    assert_eq!(
        shell(&cluster, "volume export a out --json").json()["data_bytes"],
        data_bytes
    );
    assert!(fs::metadata(cluster.path("out")).unwrap().blocks() * 512 < 8 * MIB);
    shell(
        &cluster,
        "truncate -s %4096 in; cmp in out; volume export a - | cmp - in",
    )
    .succeeds();
    let redirected = "volume export a - >thin; cmp in thin; volume export a - >>full; cmp in full";
    shell(&cluster, redirected).succeeds();
    assert!(fs::metadata(cluster.path("thin")).unwrap().blocks() * 512 < 8 * MIB);
    let replaced = "chmod 640 out; volume export a out --overwrite; stat -c %a out";
    assert!(shell(&cluster, replaced).succeeds().ends_with("\n640\n"));
    let piped = "volume export a - | volume import b - --create --size 41M --block-size 64K --length $(stat -c %s in); volume export b out --overwrite";
    shell(
        &cluster,
        &format!("{piped}; truncate -s 41M in; cmp in out"),
    )
    .succeeds();

    // Nothing of the old contents is left, in the image's holes or past its end.
    let small = "truncate -s 2M small; echo hello >>small; volume import b small --overwrite";
    shell(
        &cluster,
        &format!("{small}; truncate -s 41M small; volume export b - | cmp - small"),
    )
    .succeeds();
    shell(
        &cluster,
        "truncate -s 1T in; volume import c in --create; volume export c huge; cmp -n 41M in huge",
    )
    .succeeds();
    assert_eq!(fs::metadata(cluster.path("huge")).unwrap().len(), 1 << 40);
    assert_eq!(ephemeral_clients(&cluster), 0);
}

#[test]
fn a_mistake_is_refused_before_anything_is_lost() {
    let cluster = TestCluster::up("--servers 6 --size 8M");
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, 0..MIB);
    fs::write(cluster.path("in"), random(MIB)).unwrap();
    shell(
        &cluster,
        "qemu-img convert -f raw -O qcow2 in in.qcow2; gzip -k in; truncate -s 9M large",
    )
    .succeeds();
    for (line, words) in [
        ("volume import vol0 in", "attached to gateway-0"),
        ("volume import vol0 in --overwrite", "attached to gateway-0"),
        ("volume import vol0 in --force", "--overwrite"),
        ("volume import vol0 in --create", "already exists"),
        (
            "volume import vol0 in.qcow2 --overwrite --force",
            "qemu-img convert -f qcow2",
        ),
        ("volume import vol0 - --overwrite --force <in.gz", "zcat"),
        (
            "volume import vol0 large --overwrite --force",
            "resize vol0 --size 9",
        ),
        (
            "volume import vol0 missing --overwrite --force",
            "cannot open",
        ),
        (
            "true | volume import vol0 - --overwrite --force",
            "is empty",
        ),
        ("volume import new in", "--create"),
        ("cat in | volume import new - --create", "--size"),
        (
            "cat in in | volume import new - --create --size 1M",
            "deleted again",
        ),
        ("volume export vol0 out", "--live"),
        ("volume export vol0 in --live", "--overwrite"),
        ("volume export vol0 /dev/full --live", "No space left"),
    ] {
        shell(&cluster, line).fails_with(words);
    }
    shell(
        &cluster,
        &format!(
            "volume export vol0 out --live; nbdcopy {} - | cmp - out",
            cluster.uri()
        ),
    )
    .succeeds();
    region.check(&mut disk);
    region.fill(&mut disk);

    shell(&cluster, "volume detach vol0; volume import vol0 in").fails_with("holds data");
    cluster.command("volume attach vol0").succeeds();
    let mut disk = cluster.disk();
    region.check(&mut disk);
    shell(
        &cluster,
        "volume import vol0 in.qcow2 --raw --overwrite --force",
    )
    .succeeds();
    assert!(disk.write(0, &[1]).is_err());
    shell(
        &cluster,
        "truncate -s 8M in.qcow2; volume export vol0 - | cmp - in.qcow2",
    )
    .succeeds();
    assert_eq!(
        (
            cluster.admin().unwrap().list_volumes().unwrap().len(),
            ephemeral_clients(&cluster)
        ),
        (1, 0)
    );
}

#[test]
fn only_a_raw_disk_is_imported_from_a_file_or_a_pipe() {
    let cluster = TestCluster::up("--servers 6");
    let import_both_ways = |name: &str| {
        [
            format!("volume import {name} image --create"),
            format!(
                "cat image | volume import {name}-piped - --create --size 16M --length $(stat -c %s image)"
            ),
        ]
    };
    let disk = [&[0; 512][..], &random(2 * MIB - 512)].concat();
    fs::write(cluster.path("disk"), &disk).unwrap();

    for (make, format) in [
        ("gzip <disk >image", "gzip"),
        ("bzip2 <disk >image", "BZ2"),
        ("xz <disk >image", "XZ"),
        ("xz --format=lzma -1 <disk >image", "LZMA"),
        ("tar -cf image disk", "TAR"),
        ("tar --format=v7 -cf image disk", "TAR"),
        ("(printf Salted__; cat disk) >image", "OpenSSL"),
        ("python3 -m zipfile -c image disk", "ZIP"),
        ("qemu-img convert -O qcow disk image", "qcow,"),
        ("qemu-img convert -O qcow2 disk image", "qcow2"),
        ("qemu-img convert -O qed disk image", "QED"),
        ("qemu-img convert -O vdi disk image", "VDI"),
        ("qemu-img convert -O vhdx disk image", "VHDX"),
        ("qemu-img convert -O parallels disk image", "Parallels"),
        ("qemu-img convert -O vpc disk image", "VHD,"),
        (
            "qemu-img convert -O vpc -o subformat=fixed disk image",
            "VHD,",
        ),
        (
            "qemu-img convert -O vpc -o subformat=fixed disk image; truncate -s -1 image",
            "VHD,",
        ),
        ("qemu-img convert -O vmdk disk image", "VMDK"),
        (
            "qemu-img convert -O vmdk -o subformat=monolithicFlat disk image",
            "VMDK descriptor",
        ),
        (
            "echo '<!DOCTYPE html><title>Not Found</title>' >image",
            "HTML",
        ),
        ("echo '404: Not Found' >image", "plain text"),
    ] {
        shell(&cluster, &format!("rm -f image; {make}")).succeeds();
        for line in import_both_ways("refused") {
            shell(&cluster, &line).fails_with(&format!("in the format {format}"));
        }
    }
    assert_eq!(cluster.admin().unwrap().list_volumes().unwrap().len(), 1);

    for (name, offset, magic) in [
        ("mbr", 510, &b"\x55\xaa"[..]),
        ("iso", 32768, b"\x01CD001\x01"),
        ("luks", 0, b"LUKS\xba\xbe"),
        ("squashfs", 0, b"hsqs"),
        ("by-chance", 0, b"\xff\xfb"),
    ] {
        let mut image = disk.clone();
        image[offset..][..magic.len()].copy_from_slice(magic);
        fs::write(cluster.path("image"), image).unwrap();
        for line in import_both_ways(name) {
            shell(&cluster, &line).succeeds();
        }
    }
    let as_it_is = "qemu-img convert -O vpc -o subformat=fixed disk image; cat image | volume import vhd - --create --size 4M --raw --length unknown";
    shell(&cluster, as_it_is).succeeds();
}

#[test]
fn a_copy_that_is_interrupted_or_killed_leaves_no_attachment_and_a_slow_one_keeps_its_own() {
    let cluster = TestCluster::up("--servers 6");
    let data = random(2 * MIB);
    let begin = |volume: &str| {
        let mut import = start(
            &cluster,
            &format!("volume import {volume} - --create --size 4M --length unknown"),
        );
        import.stdin.as_mut().unwrap().write_all(&data).unwrap();
        eventually("the import has begun", || is_attached(&cluster, volume));
        import
    };
    assert!(interrupt(begin("interrupted")).contains("deleted again"));
    assert_eq!(
        (
            cluster.admin().unwrap().list_volumes().unwrap().len(),
            ephemeral_clients(&cluster)
        ),
        (1, 0)
    );

    let (mut slow, mut killed) = (begin("slow"), begin("killed"));
    killed.kill().and_then(|()| killed.wait()).unwrap();
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    eventually("the manager forgets the dead import", || {
        !is_attached(&cluster, "killed")
    });
    assert_eq!(ephemeral_clients(&cluster), 1);
    slow.stdin.take().unwrap().write_all(&data).unwrap();
    assert!(slow.wait().unwrap().success());
    shell(&cluster, "volume export slow out").succeeds();
    shell(&cluster, "volume show killed").fails_with("no volume named");
    shell(&cluster, "volume import killed out --create --raw").succeeds();

    cluster.servers()[..3]
        .iter()
        .for_each(|server| cluster.signal(&server.name, Signal::STOP).unwrap());
    let export = start(&cluster, "volume export slow out --overwrite");
    eventually("the export has begun", || is_attached(&cluster, "slow"));
    assert!(interrupt(export).contains("interrupted"));
    assert!(
        fs::read(cluster.path("out")).unwrap() == data.repeat(2)
            && ephemeral_clients(&cluster) == 0
    );
    assert_eq!(shell(&cluster, "ls").succeeds(), "cluster\nout\n");
}

#[test]
fn the_disk_in_an_export_of_cephs_format_2_is_imported() {
    let cluster = TestCluster::up("--servers 6");
    let export = include_bytes!("../../../rbd-diff/src/pacific.export");
    fs::write(cluster.path("in"), export).unwrap();
    // What a plain `rbd export` gave. The disk has been shrunk twice, which has dropped two more writes.
    let mut disk = vec![0; 2 * MIB as usize];
    for (bytes, value) in [
        (100..700, b'a'),
        (200..300, b'c'),
        (1 << 20..(1 << 20) + 100, b'e'),
    ] {
        disk[bytes].fill(value);
    }
    fs::write(cluster.path("disk"), disk).unwrap();

    let line = "volume import a in --create; volume export a - | cmp - disk
        cat in | volume import b - --create --size 4M; truncate -s 4M disk; volume export b - | cmp - disk
        head -c 4M /dev/urandom | volume import b - --overwrite --raw
        volume import b in --overwrite; volume export b - | cmp - disk";
    shell(&cluster, line).succeeds();
    for (line, words) in [
        (
            "head -c -1 in >cut; volume import b cut --overwrite",
            "cut short",
        ),
        (
            "cat cut | volume import c - --create --size 4M",
            "cut short",
        ),
        ("cat in | volume import c - --create --size 1M", "larger"),
        ("volume import-diff in b", "volume import`"),
    ] {
        shell(&cluster, line).fails_with(words);
    }
    let line = "volume export b - | cmp - disk; volume import c in --create --raw; volume export c out; head -1 out";
    assert!(shell(&cluster, line).succeeds().ends_with("rbd image v2\n"));
}

/// An import into a volume that exists, which has copied a part and waits for more.
fn half_import_into(cluster: &TestCluster, words: &str, head: &[u8]) -> Child {
    let mut import = start(cluster, words);
    // More than the import reads ahead and a pipe holds, so the import is copying when this returns.
    import.stdin.as_mut().unwrap().write_all(head).unwrap();
    import
}

#[test]
fn nobody_gets_the_half_that_a_killed_import_has_left_in_an_existing_volume() {
    let cluster = TestCluster::up("--servers 6");
    let mut admin = cluster.admin().unwrap();
    let (old, new) = (random(4 * MIB), random(4 * MIB));
    fs::write(cluster.path("old"), old).unwrap();
    fs::write(cluster.path("new"), &new).unwrap();
    let line = r#"volume import v old --create --raw; volume import source new --create --raw
        "$0" snap create source@s; volume export-diff source@s diff"#;
    shell(&cluster, line).succeeds();
    let difference = fs::read(cluster.path("diff")).unwrap();

    let back = r#"mark=v@$("$0" snap ls v | grep -o 'unfinished-import-[0-9a-f]*')
        "$0" snap rollback $mark; "$0" snap rm $mark; volume export v - | cmp - old"#;
    let again = "volume import v new --overwrite --raw; volume export v - | cmp - new";
    for (words, input, remedy) in [
        ("volume import-diff - v --overwrite", difference, back),
        ("volume import v - --overwrite --raw", new, again),
    ] {
        let mut import = half_import_into(&cluster, words, &input[..3 * MIB as usize]);
        import.kill().and_then(|()| import.wait()).unwrap();
        let node = &admin.show_volume("v").unwrap().attachments[0].node;
        admin.remove_node(node, true).unwrap();
        for line in [
            "volume attach v",
            "volume attach v --mode read-only",
            "volume attach v --force",
            "volume export v out",
            "volume export v out --live",
            r#""$0" snap create v@half"#,
        ] {
            shell(&cluster, line).fails_with("has not finished");
        }
        shell(&cluster, remedy).succeeds();
        assert_eq!(admin.list_snapshots("v").unwrap(), []);
    }
    (cluster.command("snap create v@unfinished-import-0123abcd")).fails_with("no such import");
}

#[test]
fn an_import_into_an_existing_volume_is_undone_if_interrupted_and_outlasts_a_renaming() {
    let cluster = TestCluster::up("--servers 6");
    let data = random(4 * MIB);
    fs::write(cluster.path("in"), &data).unwrap();
    cluster.command("volume create v --size 4M").succeeds();
    let (head, tail) = data.split_at(3 * MIB as usize);
    let begin = |words| half_import_into(&cluster, words, head);
    assert!(interrupt(begin("volume import v - --raw")).contains("held before"));

    // An import that has lost the volume neither rolls back nor unmarks the work of the next.
    let first = begin("volume import v - --raw");
    let mut second = begin("volume import v - --raw --overwrite --force");
    assert!(interrupt(first).contains("taken it over"));
    cluster.command("volume rename v w").succeeds();
    second.stdin.take().unwrap().write_all(tail).unwrap();
    assert!(second.wait().unwrap().success());
    shell(&cluster, "volume export w - | cmp - in").succeeds();
    assert_eq!(cluster.admin().unwrap().list_snapshots("w").unwrap(), []);
}

/// Each round ends an import at a later one of its steps, which show in the volume's snapshots.
#[test]
fn an_overwrite_that_ends_at_any_step_leaves_the_old_image_or_a_volume_that_nobody_gets() {
    let cluster = TestCluster::up("--servers 6");
    let (mut admin, new) = (cluster.admin().unwrap(), random(4 * MIB));
    fs::write(cluster.path("old"), random(4 * MIB)).unwrap();
    shell(&cluster, "volume import v old --create --raw").succeeds();

    for (steps, is_killed) in (1..=4).flat_map(|it| [(it, true), (it, false)]) {
        let mut import = start(&cluster, "volume import v - --raw --overwrite");
        let (mut input, head) = (
            import.stdin.take().unwrap(),
            new[..3 * MIB as usize].to_vec(),
        );
        let feeder = std::thread::spawn(move || (input.write_all(&head), input));
        let mut seen = vec![Vec::new()];
        while seen.len() <= steps && !feeder.is_finished() {
            let marks = admin.list_snapshots("v").unwrap();
            seen.push(Vec::from_iter(marks.iter().map(|it| it.state)));
            seen.dedup();
        }
        let node = admin.show_volume("v").unwrap().attachments.remove(0).node;
        if is_killed {
            import.kill().and_then(|()| import.wait()).unwrap();
            admin.remove_node(&node, true).unwrap();
        } else {
            interrupt(import);
        }
        drop(feeder.join());

        let is_old_or_refused = "if volume export v out --overwrite 2>said; then cmp old out; else grep 'has not finished' said; fi";
        shell(&cluster, is_old_or_refused).succeeds();

        // The first mark comes before any change, so no moment is without a mark.
        let mut first_mark = || {
            let mut marks = admin.list_snapshots("v").unwrap().into_iter();
            Some(marks.find(|it| it.name.ends_with(&node))?.state)
        };
        eventually("the mark is taken or gone", || {
            matches!(first_mark(), None | Some(SnapshotState::Ready))
        });
        if first_mark().is_some() {
            let back = format!(
                r#""$0" snap rollback v@unfinished-{node}
                for mark in $("$0" snap ls v | grep -o 'unfinished-import-[0-9a-f]*'); do "$0" snap rm v@$mark; done
                volume export v - | cmp - old"#
            );
            shell(&cluster, &back).succeeds();
        }
        shell(&cluster, "volume import v old --overwrite --raw").succeeds();
        assert_eq!(admin.list_snapshots("v").unwrap(), []);
    }
}

#[test]
fn an_overwrite_needs_no_room_for_two_images() {
    let shape = Shape {
        servers: Some(6),
        size: "1M".parse().ok(),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "store.capacity_bytes = 67108864");
    fs::write(cluster.path("old"), random(144 * MIB)).unwrap();
    fs::write(cluster.path("new"), random(144 * MIB)).unwrap();
    let line = "volume import v old --create --raw; volume import v new --overwrite --raw
        volume export v - | cmp - new";
    shell(&cluster, line).succeeds();
    shell(&cluster, "volume import w old --create --raw").fails_with("full");
}

#[test]
fn a_pipe_is_imported_only_if_something_shows_that_it_is_whole() {
    let cluster = TestCluster::up("--servers 6");
    let image = [b"LUKS\xba\xbe", &random(3 * MIB - 6)[..]].concat();
    fs::write(cluster.path("in"), image).unwrap();
    cluster.command("volume create v --size 3M").succeeds();

    let cut = "head -c 2M in | volume import";
    for (line, words) in [
        (format!("{cut} v -"), "nothing shows"),
        (format!("{cut} v - --raw"), "nothing shows"),
        (format!("{cut} new - --create --size 3M"), "nothing shows"),
        (format!("{cut} new - --create --length 3M"), "says 3145728"),
        (format!("{cut} v - --length 1M"), "says 1048576"),
        (format!("{cut} v - --length 4M"), "larger than v"),
        ("volume import v in --length 2M".into(), "not 2097152"),
        (format!("{cut} v - --overwrite"), "nothing shows"),
        ("volume attach v".into(), "has not finished"),
        ("volume show new".into(), "no volume named"),
    ] {
        shell(&cluster, &line).fails_with(words);
    }

    let whole = "cat in | volume import v - --overwrite; volume export v - | cmp - in
        cat in | volume import stated - --create --length 3M; volume export stated - | cmp - in
        cat in | volume import any - --create --size 4M --length unknown
        truncate -s 4M in; volume export any - | cmp - in";
    shell(&cluster, whole).succeeds();
}

#[test]
fn a_copy_that_stands_still_says_what_it_waits_for() {
    let cluster = TestCluster::up("--servers 6");
    let feed = "head -c 2M /dev/urandom
                timeout 60 sh -c 'until grep -qs \"the copy waits\" said; do sleep 0.1; done'";
    let line = format!("({feed}) | volume import v - --create --size 4M --raw --length 2M 2>said");
    shell(&cluster, &line).succeeds();
}

#[test]
fn a_failed_import_deletes_no_volume_that_another_command_has_filled() {
    let cluster = TestCluster::up("--servers 6");
    fs::write(cluster.path("in"), random(4 * MIB)).unwrap();
    for (volume, line) in [
        ("a", "volume import a in --create"),
        (
            "b",
            "volume delete DRAFT --force; volume import b in --create",
        ),
        (
            "c",
            "volume rename DRAFT c; volume import c in --overwrite --force",
        ),
    ] {
        let stuck = half_import(&cluster, volume);
        let draft = find(&cluster, volume).unwrap().name;
        shell(&cluster, &line.replace("DRAFT", &draft)).succeeds();
        interrupt(stuck);
        shell(&cluster, &format!("volume export {volume} - | cmp - in")).succeeds();
    }

    // Nor does one that succeeds take the name from such a volume.
    let late = half_import(&cluster, "d");
    shell(&cluster, "volume import d in --create").succeeds();
    let output = late.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("already exists"));
    shell(&cluster, "volume export d - | cmp - in").succeeds();
    assert_eq!(cluster.admin().unwrap().list_volumes().unwrap().len(), 5);
}

/// An import that has copied a part of its volume, and waits for more.
fn half_import(cluster: &TestCluster, volume: &str) -> Child {
    let mut import = start(
        cluster,
        &format!("volume import {volume} - --create --size 4M --raw --length unknown"),
    );
    // More than a pipe holds, so the import is copying when this returns.
    let input = import.stdin.as_mut().unwrap();
    input.write_all(&random(3 * MIB)).unwrap();
    eventually("the import has begun", || is_attached(cluster, volume));
    import
}

#[test]
fn an_import_that_has_lost_its_attachment_or_its_manager_removes_its_volume() {
    let cluster = TestCluster::up("--servers 6");
    let mut import = half_import(&cluster, "paused");
    signal(&import, "STOP");
    let node = &find(&cluster, "paused").unwrap().attachments[0].node;
    cluster.admin().unwrap().remove_node(node, true).unwrap();
    // Until then the import could still end its copy, and rightly succeed.
    eventually("the import is fenced", || {
        find(&cluster, "paused").unwrap().fence_holds
    });
    signal(&import, "CONT");
    let _ = import.stdin.take().unwrap().write_all(&random(MIB));
    assert!(!import.wait().unwrap().success());
    assert_eq!(find(&cluster, "paused"), None);

    let mut import = half_import(&cluster, "interrupted");
    let _input = import.stdin.take();
    cluster.kill("manager").unwrap();
    signal(&import, "INT");
    cluster.start(&["manager"]).unwrap();
    assert!(!import.wait().unwrap().success());
    assert_eq!(find(&cluster, "interrupted"), None);
}

#[test]
fn a_copy_under_nohup_outlasts_a_logout() {
    let cluster = TestCluster::up("--servers 6");
    let feed = "head -c 3M /dev/urandom; kill -HUP $(cat pid); head -c 1M /dev/urandom";
    let import =
        r#"echo $BASHPID >pid; exec nohup "$0" volume import v - --create --size 4M --raw"#;
    shell(&cluster, &format!("({feed}) | ({import})")).succeeds();
}
