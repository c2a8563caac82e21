//! Volumes that grow while they are in use.

use serde_json::json;

use crate::api::{FLAGS, create, open};
use crate::harness::{MIB, Region, Run, TestCluster, eventually};

#[test]
fn a_resize_hangs_up_only_if_asked_and_only_on_clients_that_have_an_older_size() {
    let cluster = TestCluster::up(FLAGS);
    let resize = |words: &str| cluster.command(&format!("volume resize vol0 --size {words}"));
    let mut old = cluster.disk();
    let mut region = Region::filled(&mut old, 0..MIB);

    resize("128M").succeeds();
    eventually("the gateway has the size", || {
        cluster.disk().export().size_bytes == 128 * MIB
    });
    region.check(&mut old);

    let mut new = cluster.disk();
    resize("128M --reconnect").succeeds();
    assert!(old.read(0, 512).is_err());
    region.check(&mut new);

    resize("+1M --reconnect").succeeds();
    assert!(new.read(0, 512).is_err());
    assert_eq!(cluster.disk().export().size_bytes, 129 * MIB);

    cluster.kill("gateway-0").unwrap();
    resize("+1M --reconnect --wait 1").fails_with("has yet to reach gateway-0");
    cluster.start(&["gateway-0"]).unwrap();
    resize("130M --reconnect").succeeds();
    region.check(&mut cluster.disk());
}

#[test]
fn a_tenant_makes_its_own_clients_reconnect() {
    let cluster = TestCluster::up(FLAGS);
    let (admin, tenant) = (
        cluster.api_as("a --admin"),
        cluster.tenant("t", "--quota 1G"),
    );
    create(&tenant, "t:v", 4).is(201);
    let (mut disk, mut neighbour) = (open(&cluster, &admin, "t:v"), cluster.disk());

    let body = json!({ "size_bytes": 8 * MIB, "reconnect": true });
    for _ in 0..2 {
        (tenant
            .keyed("k")
            .send("PUT /volumes/t:v/size", body.clone()))
        .is(200);
    }
    assert!(disk.read(0, 512).is_err());
    assert_eq!(open(&cluster, &admin, "t:v").export().size_bytes, 8 * MIB);
    neighbour.read(0, 512).unwrap();
}

#[test]
fn a_volume_that_has_grown_holds_more_than_its_first_servers_could() {
    let shape = stonework_dev::Shape {
        servers: Some(18),
        size: "4M".parse().ok(),
        ..Default::default()
    };
    let capacity = format!("store.capacity_bytes = {}", 64 * MIB);
    let cluster = TestCluster::with_servers_configured(shape, &capacity);
    let groups = || cluster.admin().unwrap().show_volume("vol0").unwrap().groups;
    let mut first = Region::filled(&mut cluster.disk(), 0..4 * MIB);
    assert_eq!(groups().len(), 1);

    (cluster.command("volume resize vol0 --size 300M --reconnect")).succeeds();
    let mut rest = Region::filled(&mut cluster.disk(), 4 * MIB..300 * MIB);
    for victim in ["gateway-0", "server-0"] {
        cluster.kill(victim).unwrap();
    }
    cluster.start(&["gateway-0"]).unwrap();
    first.check(&mut cluster.disk());
    rest.check(&mut cluster.disk());
}
