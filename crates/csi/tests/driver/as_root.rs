//! Every test mounts, so `cargo xtask test` skips this module for other users.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{TryRecvError, channel};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use stonework_csi::spec::volume_capability::access_mode::Mode;
use stonework_lab_harness::MIB;
use tonic::Code;

use crate::rig::{PLUGINS, Pod, Rig, eventually, succeeds};

/// From 1 KiB to 512 KiB that no other number gives.
fn contents(number: usize) -> Vec<u8> {
    let mut data = vec![0; 1024 << (number % 10)];
    blake3::Hasher::new()
        .update(&number.to_le_bytes())
        .finalize_xof()
        .fill(&mut data);
    data
}

fn write(directory: &Path, number: usize) -> io::Result<()> {
    let mut file = File::create(directory.join(number.to_string()))?;
    file.write_all(&contents(number))?;
    file.sync_all()?;
    File::open(directory)?.sync_all()
}

#[track_caller]
fn check(pod: &Pod, count: usize) {
    for number in 0..count {
        let found = fs::read(pod.path.join(number.to_string())).unwrap();
        assert!(found == contents(number), "file {number} differs");
    }
}

fn write_device(pod: &Pod, offset: u64, data: &[u8]) -> io::Result<()> {
    let device = File::options().write(true).open(&pod.path)?;
    device.write_all_at(data, offset)?;
    device.sync_all()
}

#[track_caller]
fn check_device(pod: &Pod, offset: u64, data: &[u8]) {
    let mut found = vec![0; data.len()];
    File::open(&pod.path)
        .unwrap()
        .read_exact_at(&mut found, offset)
        .unwrap();
    assert!(found == data);
}

fn passes_sanity(access_type: &str) {
    let rig = Rig::up();
    let program = std::env::var_os("STONEWORK_CSI_SANITY").unwrap_or("csi-sanity".into());
    let mut sanity = Command::new(program);
    sanity.args(["--ginkgo.no-color", "--csi.testvolumesize=335544320"]);
    sanity.args(["--csi.testvolumeaccesstype", access_type]);
    for (flag, scheme, path) in [
        ("endpoint", "unix://", rig.socket("node-0")),
        ("controllerendpoint", "unix://", rig.socket("controller")),
        ("mountdir", "", rig.cluster.path("mounts")),
        ("stagingdir", "", rig.cluster.path("staging")),
    ] {
        sanity.arg(format!("--csi.{flag}={scheme}{}", path.display()));
    }

    let report = succeeds(&mut sanity);

    // It skips, and does not fail, whatever the driver stops offering.
    assert!(report.contains(" 71 Passed | 0 Failed"), "{report}");
    rig.check_nothing_is_left();
}

#[test]
fn csi_sanity_passes_with_file_systems() {
    passes_sanity("mount");
}

#[test]
fn csi_sanity_passes_with_block_volumes() {
    passes_sanity("block");
}

#[test]
fn files_are_found_in_clones_and_after_an_expansion() {
    let rig = Rig::up();
    for kind in ["xfs", "ext4"] {
        let volume = rig.create(kind, 320, None).unwrap();
        let pod = rig.pod(&volume, 0, kind).start();
        (0..10).for_each(|it| write(&pod.path, it).unwrap());
        let snapshot = rig.snapshot(&volume, kind);
        write(&pod.path, 10).unwrap();

        for (source, count) in [(&snapshot, 10), (&volume, 11)] {
            let create = || {
                rig.create(&format!("{kind}-{count}"), 640, Some(source))
                    .unwrap()
            };
            let clone = rig.pod(&create(), 0, kind).start();
            check(&clone, count);
            assert!(!clone.path.join(count.to_string()).exists());
            assert!(clone.mebibytes() > 500);
            fs::write(clone.path.join("0"), "only in the clone").unwrap();
            clone.stop();
            rig.delete(&create()).unwrap();
        }

        assert!(pod.mebibytes() <= 320);
        pod.stop();
        rig.expand(&volume, 1024);
        let pod = rig.pod(&volume, 1, kind).start();
        pod.expand(1024);
        assert!(pod.mebibytes() > 900);
        check(&pod, 11);
        pod.stop();

        assert_eq!(
            rig.delete(&volume).unwrap_err().code(),
            Code::FailedPrecondition
        );
        rig.stonework(&format!("snap rm {snapshot}"));
        rig.delete(&volume).unwrap();
    }
    rig.check_nothing_is_left();
}

#[test]
fn a_busy_pod_notices_no_restart_and_grows_meanwhile() {
    let rig = Rig::up();
    let volume = rig.create("busy", 2048, None).unwrap();
    let pod = rig.pod(&volume, 0, "xfs").start();
    let (count, path) = (&AtomicUsize::new(0), &pod.path);
    // However long a restart takes, the volume must not fill.
    let limit = &AtomicUsize::new(0);
    let goes_on = || {
        let goal = count.load(SeqCst) + 20;
        limit.store(goal + 1000, SeqCst);
        eventually("the pod writes on", || count.load(SeqCst) > goal);
    };

    thread::scope(|scope| {
        let _stop_when_dropped = [(); 4].map(|()| {
            let (stop, stopped) = channel::<()>();
            scope.spawn(move || {
                while stopped.try_recv() == Err(TryRecvError::Empty) {
                    match count.load(SeqCst) < limit.load(SeqCst) {
                        true => write(path, count.fetch_add(1, SeqCst)).unwrap(),
                        false => thread::sleep(Duration::from_millis(10)),
                    }
                }
            });
            stop
        });

        goes_on();
        for plugin in ["node-0", "controller"] {
            rig.cluster.kill(plugin).unwrap();
            goes_on();
            rig.start(plugin);
        }
        pod.stage().and_then(|()| pod.publish()).unwrap();

        // The bridge asks the manager whether to give up, first with an answer and then with none.
        let questions = || rig.log("node-0").matches("had to wait").count();
        for node in ["gateway-0", "manager"] {
            rig.cluster.stop(node).unwrap();
            let goal = questions() + 2;
            eventually("the bridge has asked", || questions() >= goal);
        }
        rig.cluster.start(&["manager"]).unwrap();

        for node in ["gateway-0", "server-1", "manager", "gateway-0"] {
            rig.cluster.kill(node).unwrap();
            rig.cluster.start(&[node]).unwrap();
            goes_on();
        }
        pod.expand(4096);
        assert!(pod.mebibytes() > 3800);
        goes_on();
    });

    let uri = rig.cluster.attachment_uri(&volume, "gateway-0").unwrap();
    let secret = uri.split(['/', '?']).nth(3).unwrap();
    let [(_, command_line)] = &rig.bridges()[..] else {
        panic!("the volume has one bridge")
    };
    assert!(!command_line.contains(secret));
    assert!(!PLUGINS.iter().any(|it| rig.log(it).contains(secret)));

    pod.stop();
    let pod = rig.pod(&volume, 1, "xfs").start();
    check(&pod, count.load(SeqCst));
    pod.stop();
    rig.check_nothing_is_left();
}

#[test]
fn a_block_volume_keeps_concurrent_writes_and_grows_while_in_use() {
    let rig = Rig::up();
    let volume = rig.create("raw", 32, None).unwrap();
    let pod = rig.pod(&volume, 0, "block").start();
    let job = "--name=raw --direct=1 --ioengine=libaio --iodepth=32 --rw=randwrite \
               --bsrange=512-1m --verify=crc32c --verify_state_save=0 --filename";
    succeeds(Command::new("fio").args(job.split(' ')).arg(&pod.path));

    pod.expand(64);
    assert_eq!(pod.mebibytes(), 64);
    write_device(&pod, 60 * MIB, b"beyond the old end").unwrap();
    succeeds(
        Command::new("blkdiscard")
            .args(["--force", "--length=1M"])
            .arg(&pod.path),
    );

    let mut reader = rig.pod(&volume, 0, "block");
    reader.is_read_only = true;
    assert_eq!(
        reader.publish().unwrap_err().code(),
        Code::FailedPrecondition
    );
    pod.unpublish();
    reader.publish().unwrap();
    assert_eq!(pod.publish().unwrap_err().code(), Code::FailedPrecondition);
    check_device(&reader, 60 * MIB, b"beyond the old end");
    check_device(&reader, 0, &vec![0; MIB as usize]);
    write_device(&reader, 0, b"no").unwrap_err();
    reader.unpublish();
    pod.publish().unwrap();

    assert_eq!(pod.unstage().unwrap_err().code(), Code::FailedPrecondition);
    pod.stop();
    rig.check_nothing_is_left();
}

#[test]
fn a_busy_block_volume_can_be_read_in_its_new_space() {
    let rig = Rig::up();
    let volume = rig.create("raw", 32, None).unwrap();
    let pod = rig.pod(&volume, 0, "block").start();
    let path = &pod.path;

    thread::scope(|scope| {
        let _stop_when_dropped = [(); 32].map(|()| {
            let (stop, stopped) = channel::<()>();
            let offset = rand::random_range(0..4096) * 4096;
            scope.spawn(move || {
                let device = File::options().write(true).open(path).unwrap();
                while stopped.try_recv() == Err(TryRecvError::Empty) {
                    device.write_all_at(&[1; 4096], offset).unwrap();
                    device.sync_data().unwrap();
                }
            });
            stop
        });

        for mebibytes in 33..64 {
            pod.expand(mebibytes);
            check_device(&pod, mebibytes * MIB - 4096, &[0; 4096]);
        }
    });

    pod.stop();
    rig.check_nothing_is_left();
}

#[test]
fn a_refusal_tells_a_limit_from_another_node() {
    let rig = Rig::up();
    let volume = rig.create("a", 1, None).unwrap();

    rig.pod(&volume, 1, "block").attach().unwrap();
    let status = rig.pod(&volume, 0, "block").attach().unwrap_err();
    assert_eq!(status.code(), Code::FailedPrecondition);
    assert!(status.message().contains("gateway-1"), "{status}");

    (0..256).for_each(|it| drop(rig.snapshot(&volume, &format!("s{it}"))));
    let status = rig.try_snapshot(&volume, "more").unwrap_err();
    assert_eq!(status.code(), Code::ResourceExhausted, "{status}");
}

#[test]
fn a_tiny_claim_is_made_large_enough_for_its_file_system() {
    let rig = Rig::up();
    for (kind, least_mebibytes) in [("xfs", 300), ("ext4", 16)] {
        let (volume, mebibytes) = rig.create_for(kind, 1);
        assert_eq!(mebibytes, least_mebibytes);

        let pod = rig.pod(&volume, 0, kind).start();
        write(&pod.path, 0).unwrap();
        check(&pod, 1);
        pod.stop();
    }
    rig.check_nothing_is_left();
}

#[test]
fn a_volume_that_is_expanded_under_its_readers_grows_for_its_next_writer() {
    let rig = Rig::up();
    for kind in ["xfs", "ext4"] {
        let volume = rig.create(kind, 320, None).unwrap();
        let writer = rig.pod(&volume, 0, kind).start();
        write(&writer.path, 0).unwrap();
        writer.stop();

        let mut reader = rig.pod(&volume, 1, kind);
        reader.mode = Mode::MultiNodeReaderOnly;
        let reader = reader.start();
        reader.expand(640);
        check(&reader, 1);
        reader.stop();

        let writer = rig.pod(&volume, 0, kind).start();
        assert!(writer.mebibytes() > 500);
        check(&writer, 1);
        writer.stop();
    }
    rig.check_nothing_is_left();
}

#[test]
fn a_volume_that_holds_anything_is_never_formatted() {
    let rig = Rig::up();
    let is_refused = |volume, kind| {
        let pod = rig.pod(volume, 0, kind);
        pod.attach().unwrap();
        let status = pod.stage().unwrap_err();
        assert!(status.message().contains("only an empty"), "{status}");
        assert_eq!(pod.publish().unwrap_err().code(), Code::FailedPrecondition);
        rig.check_nothing_is_left();
    };

    let raw = rig.create("raw", 8192, None).unwrap();
    let pod = rig.pod(&raw, 0, "block").start();
    write_device(&pod, 5000 * MIB, b"!").unwrap();
    pod.stop();
    let clone = rig.create("clone", 8192, Some(&raw)).unwrap();
    is_refused(&raw, "xfs");
    is_refused(&clone, "");
    let pod = rig.pod(&raw, 0, "block").start();
    check_device(&pod, 0, &[0; 4096]);
    check_device(&pod, 5000 * MIB, b"!");
    pod.stop();

    let small = rig.create("small", 32, None).unwrap();
    let pod = rig.pod(&small, 0, "").start();
    write(&pod.path, 0).unwrap();
    pod.stop();
    is_refused(&small, "xfs");
    let pod = rig.pod(&small, 0, "ext4").start();
    check(&pod, 1);
    pod.stop();
}

#[test]
fn a_host_that_loses_a_volume_gets_errors_and_can_let_go() {
    let rig = Rig::up();
    for kind in ["xfs", "ext4"] {
        let volume = rig.create(kind, 320, None).unwrap();
        let (old, new) = (rig.pod(&volume, 0, kind).start(), rig.pod(&volume, 1, kind));
        write(&old.path, 0).unwrap();
        assert_eq!(new.attach().unwrap_err().code(), Code::FailedPrecondition);

        // The volume moves away and back, and the old mount must not write to it again.
        old.detach();
        let new = new.start();
        write(&new.path, 1).unwrap();
        new.stop();
        old.attach().unwrap();
        write(&old.path, 99).unwrap_err();
        old.unpublish();

        let pod = rig.pod(&volume, 0, kind).start();
        write(&pod.path, 2).unwrap();
        eventually("the old bridges have ended", || rig.bridges().len() == 1);
        kill_process(Pid::from_raw(rig.bridges()[0].0).unwrap(), Signal::KILL).unwrap();
        write(&pod.path, 98).unwrap_err();
        pod.stop();

        let pod = rig.pod(&volume, 0, kind).start();
        check(&pod, 3);
        assert!(!pod.path.join("99").exists());
        pod.detach();
        write(&pod.path, 97).unwrap_err();
        pod.stop();
    }
    rig.check_nothing_is_left();
}

#[test]
fn two_hosts_read_one_volume() {
    let rig = Rig::up();
    for kind in ["xfs", "ext4"] {
        let volume = rig.create(kind, 320, None).unwrap();
        let writer = rig.pod(&volume, 0, kind).start();
        write(&writer.path, 0).unwrap();
        let mut neighbour = rig.pod(&volume, 0, kind);
        neighbour.is_read_only = true;
        neighbour.publish().unwrap();
        write(&neighbour.path, 1).unwrap_err();
        neighbour.unpublish();
        writer.stop();

        let readers = [0, 1].map(|host| {
            let mut pod = rig.pod(&volume, host, kind);
            pod.mode = Mode::MultiNodeReaderOnly;
            pod.start()
        });
        for reader in readers {
            check(&reader, 1);
            write(&reader.path, 1).unwrap_err();
            reader.stop();
        }
    }
    rig.check_nothing_is_left();
}

#[test]
fn a_volume_has_no_reader_on_one_host_beside_a_writer_on_another() {
    let rig = Rig::up();
    let volume = rig.create("v", 32, None).unwrap();
    let (writer, mut reader) = (rig.pod(&volume, 0, "ext4"), rig.pod(&volume, 1, "ext4"));
    reader.mode = Mode::MultiNodeReaderOnly;
    for (first, second) in [(&writer, &reader), (&reader, &writer)] {
        first.attach().unwrap();
        assert_eq!(
            second.attach().unwrap_err().code(),
            Code::FailedPrecondition
        );
        first.detach();
    }
}

#[test]
fn the_controller_waits_for_its_rate_and_leaves_nothing_of_a_refused_clone() {
    let rig = Rig::up();
    let volume = rig.create("source", 64, None).unwrap();
    let snapshot = rig.snapshot(&volume, "s");
    let status = rig.create("huge", 200 << 10, Some(&snapshot)).unwrap_err();
    assert_eq!(status.code(), Code::ResourceExhausted);
    assert!(!rig.stonework("volume list").contains("huge"));
    assert!(!rig.stonework("trash list").contains("huge"));
    assert_eq!(
        rig.create("source", 64, Some(&snapshot))
            .unwrap_err()
            .code(),
        Code::AlreadyExists
    );

    rig.stonework("tenant set slow --quota 1G --changes-per-minute 20");
    let token = rig.stonework("api-token create slow --tenant slow");
    fs::write(rig.socket("controller").with_extension("token"), token).unwrap();
    for number in 0..22 {
        let name = number.to_string();
        assert_eq!(rig.create(&name, 1, None).unwrap(), format!("slow:{name}"));
    }
}

#[test]
fn a_detach_succeeds_only_by_the_word_of_the_manager() {
    let rig = Rig::up();
    let volume = rig.create("v", 64, None).unwrap();
    let pod = rig.pod(&volume, 0, "block");
    pod.attach().unwrap();

    // Of two calls, one waits for the manager, and keeps the other out.
    rig.cluster.signal("manager", Signal::STOP).unwrap();
    thread::scope(|scope| {
        let calls = [(); 2].map(|()| scope.spawn(|| pod.try_detach()));
        eventually("a call is refused", || {
            calls.iter().any(|it| it.is_finished())
        });
        rig.cluster.kill("manager").unwrap();
        eventually("the other outlasts its patience", || {
            rig.log("controller").contains("still repeating")
        });
        assert_eq!(pod.attach().unwrap_err().code(), Code::Aborted);

        rig.cluster.start(&["manager"]).unwrap();
        let outcomes = calls.map(|it| it.join().unwrap().map_err(|it| it.code()));
        assert!(outcomes.contains(&Ok(())) && outcomes.contains(&Err(Code::Aborted)));
    });
    rig.pod(&volume, 1, "block").attach().unwrap();

    rig.stonework("tenant set other --quota 1G");
    let token = rig.stonework("api-token create other --tenant other");
    fs::write(rig.socket("controller").with_extension("token"), token).unwrap();
    let status = rig.pod(&volume, 1, "block").try_detach().unwrap_err();
    assert_eq!(status.code(), Code::PermissionDenied);
}

#[test]
fn a_new_pod_is_not_given_a_mount_from_before_the_volume_was_away() {
    let rig = Rig::up();
    let volume = rig.create("v", 32, None).unwrap();
    let old = rig.pod(&volume, 0, "ext4").start();
    write(&old.path, 0).unwrap();
    old.detach();
    let other = rig.pod(&volume, 1, "ext4").start();
    fs::remove_file(other.path.join("0")).unwrap();
    other.stop();

    // A kubelet does not stage again what it believes to be staged.
    let new = rig.pod(&volume, 0, "ext4");
    new.attach().unwrap();
    let outcome = new.publish();
    assert!(!new.path.join("0").exists(), "the pod sees a deleted file");
    assert_eq!(outcome.unwrap_err().code(), Code::FailedPrecondition);

    old.unpublish();
    new.start().stop();
    rig.check_nothing_is_left();
}

#[test]
fn a_new_pod_is_not_given_a_mount_whose_gateway_has_not_heard_of_the_detach() {
    let rig = Rig::up();
    let volume = rig.create("v", 32, None).unwrap();
    let old = rig.pod(&volume, 0, "block").start();
    write_device(&old, 0, &[1; 4096]).unwrap();

    // The manager's answer to a watch that it holds would tell the gateway, so that manager ends first.
    rig.cluster.signal("gateway-0", Signal::STOP).unwrap();
    rig.cluster.kill("manager").unwrap();
    rig.cluster.start(&["manager"]).unwrap();
    old.detach();
    rig.cluster.signal("manager", Signal::STOP).unwrap();
    rig.cluster.signal("gateway-0", Signal::CONT).unwrap();

    let new = rig.pod(&volume, 0, "block");
    thread::scope(|scope| {
        let outcome = scope.spawn(|| new.publish());
        eventually("the bridge has met the fence", || {
            outcome.is_finished() || rig.log("node-0").contains("have had to wait")
        });
        rig.cluster.signal("manager", Signal::CONT).unwrap();
        let status = outcome.join().unwrap().unwrap_err();
        assert_eq!(status.code(), Code::FailedPrecondition);
    });
    old.stop();
}

#[test]
fn a_pod_is_not_given_a_device_that_the_kernel_is_about_to_take_away() {
    let rig = Rig::up();
    let volume = rig.create("v", 32, None).unwrap();
    let pod = rig.pod(&volume, 0, "block").start();
    write_device(&pod, 0, b"mine").unwrap();
    let scanner = File::open(&rig.loop_devices()[0]).unwrap();
    pod.unpublish();
    pod.unstage().unwrap_err();

    // The device goes with its last user, and its number then belongs to whichever volume is next.
    let outcome = pod.stage().and_then(|()| pod.publish());
    drop(scanner);
    eventually("the device has gone", || rig.loop_devices().is_empty());
    if outcome.is_err() {
        pod.stage().and_then(|()| pod.publish()).unwrap();
    }
    check_device(&pod, 0, b"mine");
    pod.stop();
    rig.check_nothing_is_left();
}

#[test]
fn a_volume_is_not_a_file_system_and_a_raw_device_at_once() {
    let rig = Rig::up();
    let volume = rig.create("v", 32, None).unwrap();
    let (raw, files) = (rig.pod(&volume, 0, "block"), rig.pod(&volume, 0, "ext4"));
    let raw = raw.start();

    // The gateway has not seen this write, and so calls the volume empty.
    let device = File::options().write(true).open(&raw.path).unwrap();
    device.write_all_at(b"cached", 1024).unwrap();
    let outcome = files.stage();
    check_device(&raw, 1024, b"cached");
    assert_eq!(outcome.unwrap_err().code(), Code::AlreadyExists);
    drop(device);
    raw.stop();

    let volume = rig.create("w", 32, None).unwrap();
    let files = rig.pod(&volume, 0, "ext4").start();
    let raw = rig.pod(&volume, 0, "block");
    for outcome in [raw.stage(), raw.publish()] {
        assert_eq!(outcome.unwrap_err().code(), Code::AlreadyExists);
    }
    files.stop();
    rig.check_nothing_is_left();
}

#[test]
fn a_refused_unstaging_leaves_the_volume_staged() {
    let rig = Rig::up();
    let volume = rig.create("v", 32, None).unwrap();
    let first = rig.pod(&volume, 0, "ext4").start();
    write(&first.path, 0).unwrap();
    assert_eq!(
        first.unstage().unwrap_err().code(),
        Code::FailedPrecondition
    );

    let second = rig.pod(&volume, 0, "ext4").start();
    check(&second, 1);
    second.unpublish();
    first.stop();
    rig.check_nothing_is_left();
}
