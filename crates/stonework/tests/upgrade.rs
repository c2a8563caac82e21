//! `stonework upgrade`, between real clusters of both engines.
//!
//! `STONEWORK_OLD_BINARY` names release 0.1's command. `cargo xtask test` sets it.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use stonework_lab_harness::{Fixture, count_in, eventually};
use stonework_nbd::Probe;

const NEW_BINARY: &str = env!("CARGO_BIN_EXE_stonework");
const MIB: u64 = 1 << 20;

/// How long anything may take. It only turns a hang into a failure, and says nothing of speed.
const TIMEOUT: Duration = Duration::from_secs(180);

/// A dev cluster without volumes, which is driven only through its own release's command.
struct Cluster(Fixture);

impl Cluster {
    fn old(servers: usize) -> Self {
        let binary = std::env::var_os("STONEWORK_OLD_BINARY");
        let binary = binary.expect("STONEWORK_OLD_BINARY names release 0.1's command");
        Self::up(binary, servers)
    }

    fn up(binary: impl AsRef<Path>, servers: usize) -> Self {
        let cluster = Self(Fixture::for_test(binary));
        let port = cluster.0.port.first;
        cluster.run(&format!(
            "dev up --detach --dir cluster --servers {servers} --size 1M --port {port}"
        ));
        cluster.run("volume delete vol0 --force");
        cluster
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(self.0.binary());
        command.args(arguments.split_whitespace());
        command.current_dir(self.0.path(""));
        command.env("STONEWORK_CONFIG", self.0.path("cluster/admin.toml"));
        command
    }

    fn run(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{arguments} --json"))).unwrap()
    }

    fn names(&self) -> Vec<String> {
        let volumes = self.json("volume list");
        let name = |it: &Value| it["name"].as_str().unwrap().to_owned();
        volumes.as_array().unwrap().iter().map(name).collect()
    }

    /// Makes a volume of 1 MiB, or overwrites it.
    fn fill(&self, volume: &str, byte: u8) {
        fs::write(self.0.path("in.raw"), vec![byte; MIB as usize]).unwrap();
        let exists = self.names().iter().any(|it| it == volume);
        let how = if exists { "--overwrite" } else { "--create" };
        self.run(&format!("volume import {volume} in.raw {how}"));
    }

    fn export(&self, volume: &str) -> PathBuf {
        self.run(&format!("volume export {volume} out.raw --overwrite"));
        self.0.path("out.raw")
    }

    fn holds(&self, volume: &str, byte: u8) -> bool {
        fs::read(self.export(volume)).unwrap() == vec![byte; MIB as usize]
    }
}

/// The tests share the limit on clusters that run at once, and must not each hold one and wait for
/// another.
fn both(servers: usize) -> (Cluster, Cluster) {
    static STARTING: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let _turn = STARTING.lock().unwrap_or_else(|it| it.into_inner());
    (Cluster::old(servers), Cluster::up(NEW_BINARY, servers))
}

fn upgrade_with(binary: &Path, old: &Cluster, new: &Cluster, volumes: &str) -> Command {
    let mut command = new.command(&format!("upgrade --json --work-dir work {volumes}"));
    command.arg("--old-binary").arg(binary);
    (command.arg("--old-config")).arg(old.0.path("cluster/admin.toml"));
    command
}

fn upgrade(old: &Cluster, new: &Cluster, volumes: &str) -> Output {
    let mut command = upgrade_with(old.0.binary(), old, new, volumes);
    command.output().unwrap()
}

#[track_caller]
fn assert_outcomes(output: &Output, expected: &[(&str, &str)]) {
    let reports: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let outcomes = (reports.iter()).map(|it| (it["name"].as_str(), it["outcome"].as_str()));
    let wanted = expected.iter().map(|it| (Some(it.0), Some(it.1)));
    assert!(outcomes.eq(wanted), "{output:?}");
    let has_failed = expected.iter().any(|it| it.1 == "failed");
    assert_eq!(output.status.success(), !has_failed, "{output:?}");
}

#[track_caller]
fn assert_refused(output: &Output, reason: &str) {
    let errors = String::from_utf8_lossy(&output.stderr);
    let next_line = (errors.lines().skip_while(|line| !line.contains(reason))).nth(1);
    let has_hint = next_line.is_some_and(|line| line.starts_with("hint: "));
    assert!(!output.status.success() && has_hint, "{errors}");
}

/// A stand-in for the old command, which runs `script` after the real one's export with this number.
/// The script finds the image in `$5`.
fn after_export(old: &Cluster, number: usize, script: &str) -> PathBuf {
    let (path, count) = (old.0.path("stand-in"), old.0.path("exports"));
    fs::write(&count, "").unwrap();
    let (real, count) = (old.0.binary().display(), count.display());
    let text = format!(
        "#!/bin/sh\n'{real}' \"$@\" || exit\n[ \"$2\" = export ] || exit 0\necho >>'{count}'\n\
         if [ $(wc -l <'{count}') = {number} ]; then {script}; fi\n"
    );

    // A file that this process has had open for writing may still be open in another thread's child,
    // and could then not be run.
    let draft = old.0.path("stand-in.draft");
    fs::write(&draft, text).unwrap();
    fs::set_permissions(&draft, Permissions::from_mode(0o755)).unwrap();
    let copied = Command::new("cp").args([&draft, &path]).status().unwrap();
    assert!(copied.success());
    path
}

#[test]
fn volumes_arrive_with_their_settings_and_their_holes() {
    let (old, new) = both(10);
    let long_name = "l".repeat(63);
    let places = [0, 70 * MIB + 512, (64 << 30) - 8];
    let image = File::create(old.0.path("sparse.raw")).unwrap();
    for offset in places {
        image.write_all_at(b"QFI\xfb\0\0\0\x03", offset).unwrap();
    }
    old.run("volume import sparse sparse.raw --create --raw --code 8+2 --block-size 16K");
    old.run("volume limit sparse --iops 5000 --bandwidth 200M");
    old.run(&format!("volume create {long_name} --size 4K"));

    assert_outcomes(&upgrade(&old, &new, "sparse"), &[("sparse", "copied")]);
    assert_eq!(new.names(), ["sparse"]);
    assert_outcomes(
        &upgrade(&old, &new, ""),
        &[(&long_name, "copied"), ("sparse", "already-copied")],
    );

    for name in ["sparse", &long_name] {
        let [before, after] = [&old, &new].map(|it| it.json(&format!("volume show {name}")));
        for field in ["size_bytes", "code", "block_bytes", "limits", "attachments"] {
            assert_eq!(before[field], after[field], "{field} of {name}");
        }
    }
    assert_eq!(
        new.json("volume show sparse")["limits"]["iops"],
        json!(5000)
    );
    for cluster in [&old, &new] {
        let image = File::open(cluster.export("sparse")).unwrap();
        for offset in places {
            let mut bytes = [0; 8];
            image.read_exact_at(&mut bytes, offset).unwrap();
            assert_eq!(&bytes, b"QFI\xfb\0\0\0\x03");
        }
        assert!(image.metadata().unwrap().blocks() * 512 < MIB);
    }
    let exported = new.json("volume export sparse out.raw --overwrite");
    assert!(exported["data_bytes"].as_u64().unwrap() <= 3 * MIB);
    assert_eq!(fs::read_dir(new.0.path("work")).unwrap().count(), 1);
}

#[test]
fn a_copy_is_never_silently_stale_and_no_other_volume_is_overwritten() {
    let (old, new) = both(6);
    old.fill("a", 1);
    old.fill("taken", 2);
    new.fill("taken", 3);
    assert_refused(&upgrade(&old, &new, "b"), "has no volume named b");

    old.run("volume attach a");
    let refused = upgrade(&old, &new, "");
    assert_outcomes(&refused, &[("a", "failed"), ("taken", "failed")]);
    assert_refused(&refused, "a is attached for writing");
    assert_refused(&refused, "that this upgrade did not make");
    assert_eq!(new.names(), ["taken"]);

    old.run("volume detach a");
    let outcomes = [("a", "copied"), ("taken", "failed")];
    assert_outcomes(&upgrade(&old, &new, ""), &outcomes);
    assert!(new.holds("taken", 3));

    // A guest of the new cluster may write, and a holder in the old one may come and go.
    new.fill("a", 4);
    old.run("volume attach a");
    assert_refused(&upgrade(&old, &new, "a"), "its copy may be stale");
    old.run("volume detach a");
    assert_outcomes(&upgrade(&old, &new, "a"), &[("a", "already-copied")]);

    old.fill("a", 5);
    assert_refused(&upgrade(&old, &new, "a"), "its copy is stale");
    assert!(new.holds("a", 4));
    new.run("volume delete a");
    assert_outcomes(&upgrade(&old, &new, "a"), &[("a", "copied")]);
    assert!(new.holds("a", 5));
}

#[test]
fn a_wrong_or_interrupted_copy_never_gets_the_name_and_the_next_run_finishes() {
    let (old, new) = both(6);
    old.fill("a", 1);
    let upgrade_but = |number, script: &str| {
        let stand_in = after_export(&old, number, script);
        upgrade_with(&stand_in, &old, &new, "").output().unwrap()
    };

    let damage = r#"printf x | dd of="$5" bs=1 seek=70000 conv=notrunc"#;
    assert_refused(&upgrade_but(1, damage), "the copy differed");
    assert!(new.names().is_empty());

    // A write that comes just after the last reading has been made.
    fs::write(old.0.path("2.raw"), vec![2; MIB as usize]).unwrap();
    let (binary, image) = (old.0.binary().display(), old.0.path("2.raw"));
    let write = format!(
        "'{binary}' volume import a '{}' --overwrite",
        image.display()
    );
    assert_refused(&upgrade_but(2, &write), "the copy differed");
    assert!(new.names().is_empty());

    for number in [1, 2] {
        assert_eq!(upgrade_but(number, "kill -9 $PPID").status.code(), None);
        assert!(new.names().iter().all(|it| it.starts_with("unfinished-a-")));
    }
    assert_eq!(new.names().len(), 1);

    // The whole but unverified copy is out of date by the next run.
    old.fill("a", 3);
    assert_outcomes(&upgrade(&old, &new, ""), &[("a", "copied")]);
    assert_eq!(new.names(), ["a"]);
    assert!(new.holds("a", 3));

    // No copy, finished or not, has reached a server in the clear.
    let is_stored =
        |cluster: &Cluster, byte| count_in(&cluster.0.path("cluster"), &[byte; 256]) > 0;
    assert!(is_stored(&old, 3) && !is_stored(&new, 1) && !is_stored(&new, 3));
    assert_eq!(fs::read_dir(new.0.path("work")).unwrap().count(), 1);
}

#[test]
fn a_run_that_is_killed_as_soon_as_its_copy_exists_is_resumed() {
    let (old, new) = both(6);
    old.fill("a", 1);

    let mut command = upgrade_with(old.0.binary(), &old, &new, "");
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    eventually("the copy exists", TIMEOUT, || !new.names().is_empty());
    run.kill().unwrap();
    run.wait().unwrap();

    let resumed = upgrade(&old, &new, "");
    assert!(resumed.status.success(), "{resumed:?}");
    assert_eq!(new.names(), ["a"]);
    assert!(new.holds("a", 1));
}

#[test]
fn a_copy_whose_name_the_servers_lack_is_not_finished_yet() {
    let (old, new) = both(6);
    old.fill("a", 1);
    assert_outcomes(&upgrade(&old, &new, ""), &[("a", "copied")]);
    new.run("volume rename a unfinished");
    let nodes = new.json("dev ps --dir cluster");
    let servers = nodes
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it["role"] == "server");
    let pids = servers.map(|it| it["pid"].to_string());
    assert!(
        Command::new("sh")
            .args(["-c", r#"kill -9 "$@""#, "sh"])
            .args(pids)
            .status()
            .unwrap()
            .success()
    );
    new.run("volume rename unfinished a --wait 0");

    let mut command = upgrade_with(old.0.binary(), &old, &new, "");
    let mut run = (command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn())
    .unwrap();
    let mut said = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("too few servers have confirmed")));
    new.run("dev start --dir cluster");
    assert_outcomes(&run.wait_with_output().unwrap(), &[("a", "already-copied")]);
}

#[test]
fn the_old_disks_and_database_are_refused_untouched() {
    let old = Cluster::old(6);
    old.fill("a", 1);
    old.run("dev down --dir cluster");

    for (role, node) in [("manager", "manager"), ("server", "server-0")] {
        let contents = || -> BTreeMap<_, _> {
            let files = fs::read_dir(old.0.path("cluster/data").join(node)).unwrap();
            let paths = files.map(|file| file.unwrap().path());
            (paths.map(|it| (it.clone(), blake3::hash(&fs::read(it).unwrap())))).collect()
        };
        let before = contents();
        let config = old.0.path(&format!("cluster/config/{node}.toml"));
        let mut command = Command::new(NEW_BINARY);
        let output = command.args([role, "--config"]).arg(config).output();
        let output = output.unwrap();

        assert_eq!(output.status.code(), Some(1));
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(errors.contains("`stonework upgrade`"), "{errors}");
        assert_eq!(contents(), before);
    }

    old.run("dev up --detach --dir cluster");
    assert!(old.holds("a", 1));
}

/// QEMU's block layer, which is ended when this is dropped.
struct Qemu {
    process: Child,
    monitor: BufReader<UnixStream>,
}

impl Qemu {
    fn start(directory: &Path) -> Self {
        let process = Command::new("qemu-storage-daemon")
            .args(["--chardev", "socket,id=qmp,path=qmp,server=on,wait=off"])
            .args(["--monitor", "chardev=qmp"])
            .args(["--nbd-server", "addr.type=unix,addr.path=guest"])
            .current_dir(directory)
            .spawn()
            .unwrap();
        let mut stream = None;
        eventually("QEMU listens", TIMEOUT, || {
            stream = UnixStream::connect(directory.join("qmp")).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let monitor = BufReader::new(stream);
        let mut qemu = Self { process, monitor };
        qemu.call("qmp_capabilities", json!({}));
        qemu
    }

    fn call(&mut self, command: &str, arguments: Value) -> Value {
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        (self.monitor.get_mut().write_all(request.as_bytes())).unwrap();
        loop {
            let mut line = String::new();
            self.monitor.read_line(&mut line).unwrap();
            let reply: Value = serde_json::from_str(&line).unwrap();
            assert!(reply.get("error").is_none(), "{request}: {reply}");
            if let Some(value) = reply.get("return") {
                return value.clone();
            }
        }
    }

    /// Gives the first such command of UPGRADING.md, with these words for its placeholders.
    fn call_printed(&mut self, command: &str, words: &[(&str, &str)]) {
        let page = include_str!("../../../docs/UPGRADING.md");
        let start = page.find(&format!(r#"{{"execute": "{command}""#)).unwrap();
        let text = (words.iter()).fold(page[start..].to_owned(), |it, (from, to)| {
            it.replace(from, to)
        });
        let mut values = serde_json::Deserializer::from_str(&text).into_iter::<Value>();
        self.call(command, values.next().unwrap().unwrap()["arguments"].take());
    }

    fn add_volume(&mut self, node: &str, uri: &str) {
        let address = uri.trim().strip_prefix("nbd://").unwrap();
        let (address, export) = address.split_once('/').unwrap();
        let (host, port) = address.split_once(':').unwrap();
        let server = json!({ "type": "inet", "host": host, "port": port }).to_string();
        let unix = r#"{"type": "unix", "path": "PATH"}"#;
        self.call_printed(
            "blockdev-add",
            &[("new", node), (unix, &server), ("EXPORT", export)],
        );
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The steps of UPGRADING.md. An export of QEMU's stands in for the guest's device.
#[test]
fn a_guest_that_keeps_writing_moves_with_a_mirror() {
    const SIZE_BYTES: usize = 64 << 20;
    let (old, new) = both(6);
    let mut qemu = Qemu::start(&new.0.path(""));
    for (node, cluster) in [("old", &old), ("new", &new)] {
        cluster.run(&format!("volume create a --size {SIZE_BYTES}"));
        qemu.add_volume(node, &cluster.run("volume attach a"));
    }
    let export = json!({ "type": "nbd", "id": "guest", "node-name": "old", "writable": true });
    qemu.call("block-export-add", export);

    let mut disk = Probe::open(UnixStream::connect(new.0.path("guest")).unwrap(), "old").unwrap();
    let mut expected = vec![0; SIZE_BYTES];
    let mut count = 0;
    let mut write = |length: usize| {
        count += 1;
        let (offset, data) = (count * 37 % 1000 * 4096, vec![count as u8 | 1; length]);
        disk.write(offset as u64, &data).unwrap();
        expected[offset..][..length].copy_from_slice(&data);
    };
    write(4 << 20);

    qemu.call_printed("blockdev-mirror", &[("OLD", "old")]);
    for (status, next_step) in [("ready", "job-complete"), ("concluded", "job-dismiss")] {
        eventually(status, TIMEOUT, || {
            write(4096);
            let job = &qemu.call("query-jobs", json!({}))[0];
            assert!(job.get("error").is_none(), "{job}");
            job["status"] == status
        });
        write(4096);
        qemu.call_printed(next_step, &[]);
    }
    qemu.call_printed("blockdev-del", &[("OLD", "old")]);
    old.run("volume detach a");
    write(4096);

    drop(qemu);
    new.run("volume detach a");
    assert!(fs::read(new.export("a")).unwrap() == expected);
    let exported = new.json("volume export a out.raw --overwrite");
    assert!(exported["data_bytes"].as_u64().unwrap() <= 16 * MIB);
}
