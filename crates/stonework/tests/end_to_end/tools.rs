//! The gateway, as the tools that guests and operators use see it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{MIB, Region, Run, TestCluster, connect, eventually, tool};

fn fio(uri: &str, job: &str) {
    let mut fio = tool("fio");
    fio.args(
        "--name=job --ioengine=nbd --verify=crc32c --verify_fatal=1 --verify_state_save=0"
            .split(' '),
    );
    let report = fio
        .arg(format!("--uri={uri}"))
        .args(job.split(' '))
        .arg("--output-format=json")
        .succeeds();
    let report: Value = serde_json::from_str(&report[report.find('{').unwrap()..]).unwrap();
    for job in report["jobs"].as_array().unwrap() {
        assert_eq!(job["error"], 0);
        assert!(
            job["read"]["io_bytes"].as_u64() > Some(0),
            "nothing was verified"
        );
    }
}

/// Random stretches with holes between them, few of which begin or end where a block does.
fn sparse_image(path: &Path, size_bytes: u64) {
    let image = File::create(path).unwrap();
    image.set_len(size_bytes).unwrap();
    for offset in (1536..size_bytes - 3 * MIB).step_by(5 * MIB as usize + 512) {
        let mut data = vec![0; rand::random_range(1..2 * MIB as usize)];
        rand::fill(&mut data[..]);
        image.write_all_at(&data, offset).unwrap();
    }
}

fn nbdinfo(flags: &str, uri: &str) -> Command {
    let mut command = tool("nbdinfo");
    command.args(flags.split_whitespace()).arg(uri);
    command
}

fn qemu_io(uri: &str, commands: &[&str]) -> Command {
    let mut command = tool("qemu-io");
    command
        .args(["-f", "raw", "-d", "unmap"])
        .args(commands.iter().flat_map(|one| ["-c", one]))
        .arg(uri);
    command
}

fn every_tool_works(code: &str, block_size: &str) {
    let cluster = TestCluster::up(&format!(
        "--code {code} --block-size {block_size} --size 64M"
    ));
    let (uri, image, copy) = (cluster.uri(), cluster.path("image"), cluster.path("copy"));
    assert_eq!(
        nbdinfo("--size", &uri).succeeds().trim(),
        (64 * MIB).to_string()
    );

    fio(
        &uri,
        "--rw=randwrite --bsrange=512-256k --size=24M --iodepth=16",
    );
    fio(
        &uri,
        "--rw=randwrite --bs=512 --offset=31M --size=1M --iodepth=32",
    );
    fio(
        &uri,
        "--rw=randrw --bs=4k --size=2M --offset=40M --offset_increment=2M --numjobs=3 --iodepth=8 --fsync=16",
    );

    // The holes of each image must replace what was there before.
    sparse_image(&image, 64 * MIB);
    tool("qemu-img")
        .args("convert -n -f raw -O raw".split(' '))
        .arg(&image)
        .arg(&uri)
        .succeeds();
    tool("qemu-img")
        .args("compare -f raw -F raw".split(' '))
        .arg(&image)
        .arg(&uri)
        .succeeds();

    sparse_image(&image, 64 * MIB);
    tool("nbdcopy")
        .arg("--flush")
        .arg(&image)
        .arg(&uri)
        .succeeds();
    tool("nbdcopy").arg(&uri).arg(&copy).succeeds();
    assert!(
        fs::read(image).unwrap() == fs::read(copy).unwrap(),
        "the copy differs"
    );
}

#[test]
fn every_tool_works_at_4_plus_2_with_small_blocks() {
    every_tool_works("4+2", "4K");
}

#[test]
fn every_tool_works_at_4_plus_2_with_large_blocks() {
    every_tool_works("4+2", "64K");
}

#[test]
fn every_tool_works_at_8_plus_4_with_small_blocks() {
    every_tool_works("8+4", "4K");
}

#[test]
fn every_tool_works_at_8_plus_4_with_large_blocks() {
    every_tool_works("8+4", "64K");
}

#[test]
fn a_gateway_describes_its_volumes_and_what_they_can_do() {
    let cluster = TestCluster::up("--size 1G");
    cluster
        .command("volume create archive --size 2G --block-size 64K")
        .succeeds();
    let archive = cluster
        .command("volume attach archive --mode read-only")
        .succeeds();

    let listing = nbdinfo("--list --json", &format!("nbd://{}", cluster.nbd())).json();
    assert_eq!(listing["protocol"], "newstyle-fixed");
    let exports = listing["exports"].as_array().unwrap();
    let export = |name| {
        exports
            .iter()
            .find(|export| export["export-name"] == name)
            .unwrap()
    };
    assert_eq!(exports.len(), 1);
    for ability in [
        "can_flush",
        "can_fua",
        "can_trim",
        "can_zero",
        "can_multi_conn",
        "can_df",
    ] {
        assert_eq!(export("vol0")[ability], true, "{ability}");
    }
    assert_eq!(export("vol0")["contexts"], json!(["base:allocation"]));
    let sizes = ["minimum", "preferred", "maximum"]
        .map(|which| export("vol0")[format!("block_size_{which}")].clone());
    assert_eq!(sizes, [1, 4096, 32 << 20]);
    let unlisted = &nbdinfo("--json", archive.trim()).json()["exports"][0];
    assert_eq!(unlisted["is_read_only"], true);
    assert_eq!(unlisted["block_size_preferred"], 65536);

    tool("qemu-io")
        .args(["-r", "-f", "raw", "-c", "read -P 0 1G 1M", archive.trim()])
        .succeeds();
    nbdinfo("", &format!("nbd://{}/missing", cluster.nbd()))
        .fails_with("No such file or directory for export: missing");
}

#[test]
fn block_status_follows_writes_trims_and_zeroing() {
    let cluster = TestCluster::up("--size 1G");
    let writes = [
        "write -f -P 7 8M 12M",
        "write -P 9 512M 4M",
        "flush",
        "discard 8M 4M",
        "write -z -u 16M 4M",
    ];
    qemu_io(&cluster.uri(), &writes).succeeds();
    qemu_io(
        &cluster.uri(),
        &["read -P 0 0 12M", "read -P 7 12M 4M", "read -P 0 16M 8M"],
    )
    .succeeds();
    qemu_io(&cluster.uri(), &["read -P 7 8M 4M"]).fails_with("verification failed");

    let map = nbdinfo("--map --json", &cluster.uri()).json();
    let data = map
        .as_array()
        .unwrap()
        .iter()
        .filter(|extent| extent["type"] == 0);
    let data: Vec<_> = data
        .map(|extent| ["offset", "length"].map(|field| extent[field].as_u64().unwrap()))
        .collect();
    assert_eq!(data, [[12 * MIB, 4 * MIB], [512 * MIB, 4 * MIB]]);
}

#[test]
fn a_request_may_be_32_mib_long_and_begin_at_any_sector() {
    let cluster = TestCluster::up("--size 64M --block-size 16K");
    let (mut disk, mut region) = (cluster.disk(), Region::new(0..64 * MIB));
    for start in [3 * MIB + 512, 32 * MIB] {
        region.write(&mut disk, start..start + 32 * MIB).unwrap();
        region
            .read(&mut disk, start - 1024..start - 1024 + 32 * MIB)
            .unwrap();
    }
    region.zero(&mut disk, MIB + 1536..40 * MIB + 512).unwrap();

    assert_eq!(
        disk.write(0, &vec![1; (32 << 20) + 512])
            .unwrap_err()
            .raw_os_error(),
        Some(libc::EINVAL)
    );
    assert_eq!(
        disk.write(64 * MIB - 512, &[1; 1024])
            .unwrap_err()
            .raw_os_error(),
        Some(libc::ENOSPC)
    );
    assert_eq!(
        disk.read(64 * MIB, 512).unwrap_err().raw_os_error(),
        Some(libc::EINVAL)
    );
    region.check(&mut disk);
}

fn eventually_serves(uri: &str) {
    eventually("the gateway serves", || {
        nbdinfo("--size", uri).output().unwrap().status.success()
    });
}

#[test]
fn a_unix_socket_is_served_and_replaced_only_when_stale() {
    let cluster = TestCluster::up("--size 64M");
    let socket = cluster.path("nbd.sock");
    cluster.restart_gateway_with(&format!("listen = []\nunix_socket = {socket:?}"));
    let uri = format!("nbd+unix:///vol0?socket={}", socket.display());
    eventually_serves(&uri);
    fio(
        &uri,
        "--rw=randwrite --bsrange=512-64k --size=8M --iodepth=8",
    );
    assert!(
        std::net::TcpStream::connect(cluster.nbd()).is_err(),
        "it was told not to use TCP"
    );

    let twin = cluster.gateways()[0].config.with_file_name("twin.toml");
    fs::copy(&cluster.gateways()[0].config, &twin).unwrap();
    cluster
        .command("gateway --config")
        .arg(&twin)
        .fails_with("choose another `unix_socket`");
    qemu_io(
        &format!("nbd+unix:///?socket={}", socket.display()),
        &["write -P 7 9M 13"],
    )
    .succeeds();

    cluster.kill("gateway-0").unwrap();
    cluster.dev("start").succeeds();
    eventually_serves(&uri);
    fio(
        &uri,
        "--rw=randwrite --bsrange=512-64k --size=8M --iodepth=8 --verify_only",
    );
    qemu_io(&uri, &["read -P 7 9M 13"]).succeeds();
    cluster.stop("gateway-0").unwrap();
    assert!(!socket.exists());
}

/// Makes an authority and two certificates from it, under the names that libnbd and QEMU look for.
fn make_certificates(folder: &Path) {
    fs::create_dir(folder).unwrap();
    let leaf = "-CA ca-cert.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1";
    for (name, flags) in [("ca", ""), ("server", leaf), ("client", leaf)] {
        let request = format!(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name} \
             -keyout {name}-key.pem -out {name}-cert.pem {flags}"
        );
        tool("openssl")
            .args(request.split_whitespace())
            .current_dir(folder)
            .succeeds();
    }
}

#[test]
fn qemu_opens_a_socket_with_tls_by_what_libvirt_is_told() {
    let cluster = TestCluster::up("--size 64M");
    let (folder, sockets) = (cluster.path("tls"), cluster.path("sockets"));
    make_certificates(&folder);
    let [certificate, key] = ["server-cert.pem", "server-key.pem"].map(|it| folder.join(it));
    cluster.restart_gateway_with(&format!(
        "socket_dir = {sockets:?}\n[tls]\ncertificate_file = {certificate:?}\nkey_file = {key:?}"
    ));
    cluster.command("volume create v --size 1M").succeeds();
    let xml = cluster
        .command("volume attach v --node gateway-0 --libvirt vda")
        .succeeds();
    let attribute = |name: &str| {
        let (_, rest) = xml.split_once(name).unwrap();
        rest.split('"').nth(1).unwrap()
    };

    let credentials = format!(
        "tls-creds-x509,id=tls,endpoint=client,dir={}",
        folder.display()
    );
    let [path, export, hostname] = ["socket=", r#""nbd" name="#, "tlsHostname="].map(attribute);
    let disk =
        format!("driver=nbd,path={path},export={export},tls-creds=tls,tls-hostname={hostname}");
    let arguments = ["info", "--object", &credentials, "--image-opts", &disk];
    tool("qemu-img").args(arguments).succeeds();
}

#[test]
fn a_gateway_with_tls_serves_only_clients_that_its_authority_vouches_for() {
    let cluster = TestCluster::up("--size 64M");
    let (ours, theirs) = (cluster.path("ours"), cluster.path("theirs"));
    make_certificates(&ours);
    make_certificates(&theirs);
    fs::copy(ours.join("ca-cert.pem"), theirs.join("ca-cert.pem")).unwrap();
    let [certificate, key, authority] =
        ["server-cert.pem", "server-key.pem", "ca-cert.pem"].map(|it| ours.join(it));
    let tls = format!(
        "[tls]\ncertificate_file = {certificate:?}\nkey_file = {key:?}\nclient_ca_file = {authority:?}"
    );
    cluster.restart_gateway_with(&tls);
    let uri = |folder: &Path| {
        format!(
            "nbds://{}/vol0?tls-certificates={}",
            cluster.nbd(),
            folder.display()
        )
    };
    eventually_serves(&uri(&ours));

    let image = cluster.path("image");
    sparse_image(&image, 64 * MIB);
    tool("nbdcopy").arg(&image).arg(uri(&ours)).succeeds();
    let credentials = |folder: &Path| {
        format!(
            "tls-creds-x509,id=tls,endpoint=client,dir={}",
            folder.display()
        )
    };
    let file = format!("driver=file,filename={}", image.display());
    let disk = format!(
        "driver=nbd,host=127.0.0.1,port={},export=vol0,tls-creds=tls",
        cluster.port.first
    );
    tool("qemu-img")
        .args([
            "compare",
            "--object",
            &credentials(&ours),
            "--image-opts",
            &file,
            &disk,
        ])
        .succeeds();

    nbdinfo("--size", &cluster.uri()).fails_with("TLS");
    assert_eq!(
        connect(cluster.nbd(), "vol0")
            .err()
            .map(|error| error.kind()),
        Some(ErrorKind::PermissionDenied)
    );
    nbdinfo("--size", &uri(&theirs)).fails_with("nbdinfo");
    ["client-cert.pem", "client-key.pem"]
        .into_iter()
        .try_for_each(|it| fs::remove_file(theirs.join(it)))
        .unwrap();
    let anonymous = credentials(&theirs);
    tool("qemu-io")
        .args([
            "--object",
            &anonymous,
            "--image-opts",
            &disk,
            "-c",
            "read 0 512",
        ])
        .fails_with("can't open");
}
