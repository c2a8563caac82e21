//! What the servers' files show of guests' data, and how admins choose and change that.

use std::fs;
use std::net::TcpListener;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use stonework_client::Runtime;
use stonework_control::message::{self, Reply, Response};
use stonework_control::{ManagerAddress, SignedAttachment, load_key};
use stonework_dev::{Node, Shape};
use stonework_lab_harness::{count_in, files_under};
use stonework_map::{BLOCK_BYTES, Cipher, Grain, Key, SignedCredentials};
use stonework_net::{Connection, tls};

use crate::harness::{
    Disk, MIB, Region, Run, TIMEOUT, TestCluster, connect, eventually, export_name,
};
use crate::seeing::gateway_metric;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// A phrase of 32 bytes, which is repeated to make a guest's data.
fn phrase(volume: &str, path: &str) -> Vec<u8> {
    format!("{:.<32}", format!("{volume} by {path}")).into_bytes()
}

fn data(volume: &str, path: &str, bytes: u64) -> Vec<u8> {
    phrase(volume, path).repeat(bytes as usize / 32)
}

fn count_at_servers(cluster: &TestCluster, bytes: &[u8]) -> usize {
    let directories = cluster.servers().into_iter().flat_map(|it| it.data_dir);
    directories.map(|it| count_in(&it, bytes)).sum()
}

fn kill_servers(cluster: &TestCluster) {
    for server in cluster.servers() {
        cluster.kill(&server.name).unwrap();
    }
}

#[track_caller]
fn run(cluster: &TestCluster, commands: &str) {
    for words in commands.split("; ") {
        cluster.command(words).succeeds();
    }
}

/// Writes to a new volume by each path in turn, and returns the paths. A search follows each, since a later
/// one may free what an earlier one has stored.
fn write_by_every_path(cluster: &TestCluster, name: &str, options: &str) -> Vec<&'static str> {
    let is_plain = !options.is_empty();
    let (mut paths, mut image) = (Vec::new(), vec![0; 8 * MIB as usize]);
    let mut search = |path| {
        let is_found = count_at_servers(cluster, &phrase(name, path)) > 0;
        assert_eq!(is_found, is_plain, "{name} by {path}");
        paths.push(path);
    };
    let mut write = |disk: &mut Disk, offset: u64, path, bytes| {
        let data = data(name, path, bytes);
        disk.write(offset, &data).unwrap();
        image[offset as usize..][..data.len()].copy_from_slice(&data);
    };

    run(
        cluster,
        &format!("volume create {name} --size 8M {options}"),
    );
    let file = cluster.path("image");
    fs::write(&file, data(name, "import", MIB)).unwrap();
    run(cluster, &format!("volume import {name} {}", file.display()));
    search("import");

    run(cluster, &format!("volume attach {name} --node gateway-0"));
    let mut disk = cluster.open_volume(name);
    write(&mut disk, MIB, "log", BLOCK);
    search("log");
    write(&mut disk, 2 * MIB, "segment", 2 * MIB);
    search("segment");
    write(&mut disk, MIB + BLOCK, "pack", BLOCK);
    write(&mut disk, 2 * MIB + 512, "merge", 512);
    run(cluster, &format!("snap create {name}@1; snap rm {name}@1"));
    search("pack");
    search("merge");

    write(&mut disk, MIB + 2 * BLOCK, "close", BLOCK);
    cluster.kill("gateway-0").unwrap();
    run(
        cluster,
        &format!("volume detach {name}; snap create {name}@2"),
    );
    cluster.start(&["gateway-0"]).unwrap();
    search("close");

    let share = |gateway: &Node| {
        let attach = format!("volume attach {name} --node {} --mode shared", gateway.name);
        let uri = cluster.command(&attach).succeeds();
        connect(gateway.address, export_name(&uri)).unwrap()
    };
    let mut sharers = Vec::from_iter(cluster.gateways().iter().map(share));
    write(&mut sharers[0], 3 * MIB, "shared block", BLOCK);
    write(&mut sharers[1], 3 * MIB + BLOCK + 512, "shared sector", 512);
    search("shared block");
    search("shared sector");
    image[..MIB as usize].copy_from_slice(&data(name, "import", MIB));
    assert!(sharers[0].read(0, 8 * MIB as u32).unwrap() == image);

    // The steward merges the sector into its block.
    run(
        cluster,
        &format!("volume detach {name}; snap create {name}@3"),
    );
    let (from, to) = (format!("{name}@3"), file.display());
    run(cluster, &format!("volume export {from} {to} --overwrite"));
    assert!(fs::read(&file).unwrap() == image);
    paths
}

/// The same goes to a plain volume too, to show that the search would find it.
#[test]
fn no_byte_of_a_guest_reaches_a_server_in_the_clear() {
    let cluster = TestCluster::up("--servers 6 --gateways 2 --size 1M");
    write_by_every_path(&cluster, "plain", "--no-encryption");
    let paths = write_by_every_path(&cluster, "secret", "");

    // A flattening copies the plain image's blocks, so only their number tells.
    run(&cluster, "volume clone secret@3 copy; volume flatten copy");
    cluster.wait_ok();
    let count_imported = || count_at_servers(&cluster, &phrase("plain", "import"));
    let before = count_imported();
    run(
        &cluster,
        "volume clone plain@3 closed; volume flatten closed",
    );
    assert!(count_imported() <= before);
    run(
        &cluster,
        "volume clone plain@3 open --no-encryption; volume flatten open",
    );
    assert!(count_imported() > before);

    kill_servers(&cluster);
    for path in paths {
        assert_eq!(
            count_at_servers(&cluster, &phrase("secret", path)),
            0,
            "{path}"
        );
    }
}

#[test]
fn the_cleaner_moves_blocks_without_showing_them() {
    let shape = Shape {
        servers: Some(6),
        size: "48M".parse().ok(),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "store.capacity_bytes = 33554432");
    let (mut disk, image) = (cluster.disk(), data("vol0", "cleaning", MIB));
    (0..48).for_each(|at| disk.write(at * MIB, &image).unwrap());

    // Random overwrites leave live blocks in most parts, so the cleaner must copy to gain anything.
    let mut rng = StdRng::seed_from_u64(1);
    eventually("the cleaner has run", || {
        for _ in 0..500 {
            let offset = rng.random_range(0..48 * MIB / BLOCK - 8) * BLOCK;
            disk.write(offset, &image[..8 * BLOCK_BYTES]).unwrap();
        }
        gateway_metric(&cluster, "gateway_cleanings_total") > 0.0
    });
    assert!((0..48).all(|at| disk.read(at * MIB, MIB as u32).unwrap() == image));
    kill_servers(&cluster);
    assert_eq!(count_at_servers(&cluster, &phrase("vol0", "cleaning")), 0);
}

/// The host gets all that the servers store, and tries each of its keys at each address.
#[test]
fn a_host_with_the_servers_help_cannot_read_a_sibling_clone() {
    const BLOCKS: u64 = 64;
    let cluster = TestCluster::up("--servers 6 --size 1M");
    let fill = |name: &str| {
        run(&cluster, &format!("volume attach {name}"));
        let data = data(name, "guest", BLOCKS * BLOCK);
        cluster.open_volume(name).write(0, &data).unwrap();
        run(
            &cluster,
            &format!("snap create {name}@1; volume detach {name}"),
        );
    };
    run(&cluster, "volume create image --size 1M");
    fill("image");
    for name in ["mine", "theirs"] {
        run(&cluster, &format!("volume clone image@1 {name}"));
        fill(name);
    }

    let mut host = cluster.add_client("host").unwrap().client().unwrap();
    run(&cluster, "volume attach mine --node host");
    assert!(host.find("theirs").is_err() && host.find("image").is_err());
    let keys = host.find("mine").unwrap().credentials.keys;

    let files = cluster
        .servers()
        .into_iter()
        .flat_map(|it| files_under(&it.data_dir.unwrap()));
    let pages = |file: Vec<u8>| Vec::from_iter(file.as_chunks::<BLOCK_BYTES>().0.iter().copied());
    let mut pages = Vec::from_iter(
        files
            .flat_map(fs::read)
            .flat_map(pages)
            .filter(|it| *it != [0; BLOCK_BYTES]),
    );
    pages.dedup();
    let can_read = |name: &str, key: &Key| {
        let mut decryptor = Cipher::Xts(key.clone()).decryptor(Grain::Block);
        let block = data(name, "guest", BLOCK);
        let mut guesses = pages
            .iter()
            .flat_map(|page| (0..BLOCKS).map(move |at| (at, page)));
        guesses.any(|(at, page)| decryptor.apply(at, page.to_vec().into()) == block)
    };
    let readable = ["image", "mine", "theirs"].map(|name| keys.iter().any(|it| can_read(name, it)));
    assert_eq!(readable, [true, true, false]);

    // No node has stored or logged a key: not the servers, the gateway or the manager.
    for key in keys {
        let bytes = borsh::to_vec(&key).unwrap();
        let spellings = [hex::encode(&bytes), format!("{bytes:?}")].map(String::into_bytes);
        for spelling in spellings.iter().chain([&bytes]) {
            assert_eq!(count_in(cluster.directory(), spelling), 0);
        }
    }
}

/// A stand-in with the manager's private key gives the true answer, but for the volume's key.
#[test]
fn a_client_that_gets_a_wrong_key_or_none_opens_nothing() {
    let cluster = TestCluster::up("--servers 6 --size 1M");
    let config = cluster.add_client("host").unwrap();
    run(&cluster, "volume attach vol0 --node host --force");
    let found = config.client().unwrap().find("vol0").unwrap();
    let managers_key = load_key(&cluster.manager().key_file).unwrap();

    for keys in [vec![Key::from_bytes([1; 32])], vec![]] {
        let credentials = SignedCredentials {
            keys,
            ..found.credentials.signed()
        };
        let attachment = found.attachment.clone();
        let answer = Reply::Attachment(Box::new(SignedAttachment {
            attachment,
            credentials,
        }));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stand_in = ManagerAddress {
            addresses: vec![listener.local_addr().unwrap().to_string()],
            key: managers_key.public(),
        };
        let tls = tls::server_config(&managers_key, message::PROTOCOL);
        let server = std::thread::spawn(move || {
            let mut link = Connection::accept(listener.accept().unwrap().0, tls, TIMEOUT).unwrap();
            link.receive(message::MAX_REQUEST_BYTES).unwrap();
            link.send(&message::encode(&Response::Ok(answer))).unwrap();
            link
        });

        let (runtime, key) = (Runtime::new().unwrap(), load_key(&config.key_file).unwrap());
        let node = stonework_client::Node::new(&runtime, key, stand_in).unwrap();
        let error = node.open("vol0").map(drop).unwrap_err().to_string();
        assert!(error.contains("is missing or wrong"), "{error}");
        server.join().unwrap();
    }
}

#[test]
fn the_command_and_the_api_say_what_is_encrypted_and_only_an_admin_chooses() {
    let cluster = TestCluster::up("--servers 6 --size 1M");
    let (tenant, admin) = (
        cluster.tenant("t", "--quota 1G"),
        cluster.api_as("root --admin"),
    );
    let new = |name: &str| json!({ "name": name, "size_bytes": MIB });
    let plain = |name: &str| json!({ "name": name, "size_bytes": MIB, "encrypted": false });

    (tenant.send("POST /volumes", plain("t:a"))).fails(403, "forbidden");
    assert_eq!(
        tenant.send("POST /volumes", new("t:a")).is(201)["encrypted"],
        true
    );
    assert_eq!(
        admin.send("POST /volumes", plain("t:b")).is(201)["encrypted"],
        false
    );
    let clone = json!({ "name": "t:c", "encrypted": false });
    (tenant.send("POST /volumes/t:b/clones", clone)).fails(403, "forbidden");
    let clone = tenant.send("POST /volumes/t:b/clones", json!({ "name": "t:c" }));
    assert_eq!(clone.is(201)["encrypted"], true);

    let listed = cluster.command("volume list").succeeds();
    let column = listed.find("ENCRYPTED").unwrap();
    let cells =
        |row: &'_ str| [0, column].map(|at| row[at..].split(' ').next().unwrap().to_owned());
    let answers = Vec::from_iter(listed.lines().skip(1).map(cells));
    assert_eq!(
        answers,
        [
            ["t:a", "yes"],
            ["t:b", "no"],
            ["t:c", "yes"],
            ["vol0", "yes"]
        ]
    );

    // A volume that exists with the other choice is not what was asked for. Old programs make no choice.
    (cluster.command("volume create t:a --size 1M --no-encryption")).fails_with("already exists");
    let insisting = json!({ "name": "t:b", "size_bytes": MIB, "encrypted": true });
    tenant.send("POST /volumes", insisting).fails(409, "exists");
    assert_eq!(
        tenant.send("POST /volumes", new("t:b")).is(200)["encrypted"],
        false
    );
}

#[test]
fn the_documented_procedure_converts_a_plain_volume() {
    let cluster = TestCluster::up("--servers 6 --size 1M");
    run(
        &cluster,
        "volume create web1 --size 8M --no-encryption; volume attach web1",
    );
    let mut region = Region::filled(&mut cluster.open_volume("web1"), 0..4 * MIB);

    let page = include_str!("../../../../docs/ENCRYPTION.md");
    let section = page
        .split("\n## ")
        .find(|it| it.starts_with("Converting"))
        .unwrap();
    let commands = section
        .lines()
        .filter_map(|it| it.strip_prefix("       stonework "));
    commands.for_each(|words| run(&cluster, &words.replace("HOST", "gateway-0")));

    let listed = cluster.command("volume list --json").json();
    let [_, converted] = &listed.as_array().unwrap()[..] else {
        panic!("{listed}");
    };
    assert_eq!(
        (&converted["name"], &converted["encrypted"]),
        (&json!("web1"), &json!(true))
    );
    assert!(converted["parent"].is_null());
    region.check(&mut cluster.open_volume("web1"));
}
