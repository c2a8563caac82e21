//! A volume is opened by its attachment's secret address, and by nothing else.

use std::fs::{self, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Stdio};
use std::time::Duration;

use serde_json::json;
use stonework_nbd::Probe;

use crate::harness::{Background, Run, Site, TestCluster, connect, eventually, export_name, tool};

/// Longer than QEMU's first pauses between attempts to reconnect, which are 1, 2 and 4 seconds.
const REDIALLING: Duration = Duration::from_secs(8);

/// QEMU's own NBD client, set up as a guest's would be.
struct Qemu {
    process: Background,
    output: BufReader<ChildStdout>,
}

impl Qemu {
    fn open(uri: &str) -> Self {
        let mut child = tool("qemu-io")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        writeln!(
            child.stdin.as_mut().unwrap(),
            "open -o driver=raw,file.reconnect-delay=86400 {uri}"
        )
        .unwrap();

        // It misses a line that arrives together with the one before, so wait for the prompt that
        // follows the opening.
        let mut output = BufReader::new(child.stdout.take().unwrap());
        for _prompt in 0..2 {
            output.skip_until(b'>').unwrap();
        }
        Self {
            output,
            process: Background(child),
        }
    }

    fn begin_write(&mut self, byte: u8) {
        writeln!(
            self.process.0.stdin.as_mut().unwrap(),
            "write -P {byte} 0 4k"
        )
        .unwrap();
    }

    fn write(&mut self, byte: u8) {
        self.begin_write(byte);
        let mut lines = (&mut self.output).lines().map(Result::unwrap);
        let outcome = lines.find(|line| line.contains("wrote") || line.contains("failed"));
        assert!(
            outcome
                .as_ref()
                .is_some_and(|line| line.contains("wrote 4096/4096")),
            "{outcome:?}"
        );
    }
}

fn attach(cluster: &TestCluster, words: &str) -> String {
    let printed = cluster
        .command(&format!("volume attach {words}"))
        .succeeds();
    assert!(
        printed.starts_with("nbd") && printed.split_whitespace().count() == 1,
        "{printed}"
    );
    printed.trim().into()
}

fn listed(uri: &str) -> Vec<String> {
    let listing = tool("nbdinfo").args(["--list", "--json", uri]).json();
    listing["exports"]
        .as_array()
        .unwrap()
        .iter()
        .map(|export| export["export-name"].as_str().unwrap().into())
        .collect()
}

fn socket_of(uri: &str) -> PathBuf {
    uri.split_once("?socket=").unwrap().1.into()
}

fn open_at(socket: &Path, export: &str) -> io::Result<Probe<UnixStream>> {
    Probe::open(UnixStream::connect(socket)?, export)
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn a_fenced_qemu_and_that_of_a_deleted_volume_write_nothing_though_they_keep_dialling() {
    let cluster = TestCluster::up("--servers 6 --gateways 2");
    let open =
        |gateway: usize, uri: &str| connect(cluster.gateways()[gateway].address, export_name(uri));
    let [(moved_uri, mut fenced), (reused_uri, mut orphaned)] = ["moved", "reused"].map(|volume| {
        cluster
            .command(&format!("volume create {volume} --size 64M"))
            .succeeds();
        let uri = attach(&cluster, &format!("{volume} --node gateway-0"));
        let mut qemu = Qemu::open(&uri);
        qemu.write(b'A');
        (uri, qemu)
    });

    let new_uri = attach(&cluster, "moved --node gateway-1 --force");
    cluster.command("volume delete reused --force").succeeds();
    eventually("the old host has heard", || {
        open(0, &moved_uri).is_err() && open(0, &reused_uri).is_err()
    });
    fenced.begin_write(b'O');
    orphaned.begin_write(b'O');
    let mut new_guest = open(1, &new_uri).unwrap();
    new_guest.write(0, &[b'N'; 4096]).unwrap();

    // The one volume is about to migrate back, and the name of the other goes to a new tenant on
    // the same host.
    let standby_uri = attach(&cluster, "moved --node gateway-0 --standby");
    cluster
        .command("volume create reused --size 64M")
        .succeeds();
    let mut new_tenant = open(0, &attach(&cluster, "reused --node gateway-0")).unwrap();
    std::thread::sleep(REDIALLING);

    assert!(new_guest.read(0, 4096).unwrap() == [b'N'; 4096]);
    assert!(new_tenant.read(0, 4096).unwrap() == [0; 4096]);
    for qemu in [&mut fenced, &mut orphaned] {
        assert_eq!(
            qemu.process.0.try_wait().unwrap(),
            None,
            "it was to keep dialling"
        );
        qemu.process.kill();
    }

    // The standby keeps its address when it becomes the holder, and the old addresses outlast no
    // restart either.
    open(0, &standby_uri)
        .unwrap()
        .write(4096, &[b'S'; 4096])
        .unwrap();
    for node in ["manager", "gateway-0"] {
        cluster.kill(node).unwrap();
        cluster.start(&[node]).unwrap();
    }
    assert_eq!(attach(&cluster, "moved --node gateway-0"), standby_uri);
    assert!(open(0, &standby_uri).unwrap().read(4095, 2).unwrap() == *b"NS");
    for (gateway, uri) in [
        (0, &moved_uri),
        (0, &reused_uri),
        (1, &new_uri),
        (1, &standby_uri),
    ] {
        assert_eq!(
            open(gateway, uri).err().map(|error| error.kind()),
            Some(ErrorKind::NotFound)
        );
    }
}

#[test]
fn an_installed_gateway_has_no_port_lists_nothing_and_gives_each_attachment_its_own_socket() {
    let mut site = Site::with_servers(6);
    let metrics = site.nbd();
    site.join("host", &site.token("gateway g"))
        .args(["--metrics", &metrics.to_string()])
        .succeeds();
    site.start("g");
    let attach = |site: &Site, volume| {
        site.command(&format!("volume attach {volume}"))
            .succeeds()
            .trim()
            .to_owned()
    };
    let [own, other] = ["own", "other"].map(|volume| {
        site.command(&format!("volume create {volume} --size 4M"))
            .succeeds();
        attach(&site, volume)
    });
    let (socket, directory) = (
        socket_of(&own),
        socket_of(&own).parent().unwrap().to_owned(),
    );
    assert!(
        !site.log("g").contains("listening for NBD on 1")
            && site.log("g").contains("a socket for each")
    );
    assert_eq!(
        [mode(&site.path("host/sockets")), mode(&directory)],
        [0o711, 0o750]
    );

    // A socket leads to its own volume, and only with the secret.
    assert_eq!(
        listed(&format!("nbd+unix:///?socket={}", socket.display())),
        [""; 0]
    );
    for export in ["", "own", "other", export_name(&other)] {
        assert_eq!(
            open_at(&socket, export).err().map(|error| error.kind()),
            Some(ErrorKind::NotFound)
        );
    }
    let twin = site.path("host/twin.toml");
    let settings = fs::read_to_string(site.path("host/gateway.toml")).unwrap();
    fs::write(&twin, settings.replace(&metrics.to_string(), "127.0.0.1:0")).unwrap();
    site.command("gateway --config")
        .arg(&twin)
        .fails_with("another gateway uses it");

    // The guest, and what the operator has done to its directory, outlast a stop and a crash of the
    // gateway.
    let mut qemu = Qemu::open(&own);
    qemu.write(1);
    fs::set_permissions(&directory, Permissions::from_mode(0o710)).unwrap();
    site.stop("g");
    assert!(!socket.exists());
    site.start("g");
    qemu.write(2);
    site.kill("g");
    site.command("volume detach other").succeeds();
    site.start("g");
    qemu.write(3);
    assert_eq!(
        (mode(&directory), attach(&site, "own")),
        (0o710, own.clone())
    );
    assert_eq!(
        open_at(&socket, export_name(&own))
            .unwrap()
            .read(0, 2)
            .unwrap(),
        [3; 2]
    );
    assert!(
        !socket_of(&other).parent().unwrap().exists(),
        "an attachment that ended meanwhile has left its socket"
    );

    // Nothing that others can read has the secret, even after a client has sent it to the wrong
    // place.
    let mut astray = UnixStream::connect(&socket).unwrap();
    astray
        .write_all(
            &[
                b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x20",
                export_name(&other).as_bytes(),
            ]
            .concat(),
        )
        .unwrap();
    eventually("the refusal is logged", || {
        site.log("g").contains("dropped an NBD client")
    });
    let pages = [
        format!("{metrics}/metrics"),
        format!("{}/overview.json", site.web()),
    ];
    let pages = pages.map(|page| {
        tool("curl")
            .args(["--fail", "--silent", "--noproxy", "*", &page])
            .succeeds()
    });
    let public = [
        site.log("g"),
        site.log("manager"),
        fs::read_to_string("/proc/net/unix").unwrap(),
        pages.concat(),
    ];
    assert!(
        public
            .iter()
            .all(|text| !text.contains(export_name(&own)) && !text.contains(export_name(&other)))
    );

    // The directory also outlasts a change of key for which the gateway was not stopped.
    site.join("host", &site.token("new-key g")).succeeds();
    eventually("the old key is refused", || {
        open_at(&socket, export_name(&own)).is_err()
    });
    site.stop("g");
    site.start("g");
    assert_eq!(
        (attach(&site, "own"), mode(&directory)),
        (own.clone(), 0o710)
    );

    site.command("volume detach own").succeeds();
    eventually("the socket is gone", || !directory.exists());
    assert_ne!(socket_of(&attach(&site, "own")), socket);
}

#[test]
fn a_dev_gateway_offers_only_the_first_volume_by_name_and_never_prints_an_address_that_cannot_be_dialled()
 {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster
        .command("volume create private --size 4M")
        .succeeds();
    let uri = attach(&cluster, "private");
    assert_eq!(listed(&format!("nbd://{}", cluster.nbd())), ["vol0"]);
    assert_eq!(
        connect(cluster.nbd(), "private")
            .err()
            .map(|error| error.kind()),
        Some(ErrorKind::NotFound)
    );
    assert_eq!(
        cluster.command("volume show private --json").json()["attachments"][0]["uri"],
        json!(uri)
    );

    cluster.add_client("library").unwrap();
    assert_eq!(
        cluster
            .command("volume attach private --node library --mode read-only")
            .succeeds(),
        ""
    );

    cluster.restart_gateway_with(&format!("listen = \"0.0.0.0:{}\"", cluster.port.first));
    let everywhere = attach(&cluster, "private");
    assert!(
        everywhere.starts_with("nbd://127.") && export_name(&everywhere) == export_name(&uri),
        "{everywhere}"
    );
    Probe::open(
        TcpStream::connect(everywhere.split('/').nth(2).unwrap()).unwrap(),
        export_name(&uri),
    )
    .unwrap();

    cluster.stop("gateway-0").unwrap();
    let long = cluster.path(&"x".repeat(90)).display().to_string();
    cluster.gateways()[0]
        .configure(|table| drop(table.insert("socket_dir".into(), long.into())))
        .unwrap();
    cluster
        .command("gateway --config")
        .arg(&cluster.gateways()[0].config)
        .fails_with("at most 90 bytes");
}
