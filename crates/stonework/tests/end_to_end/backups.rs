//! A manager that comes back from a back-up, an old copy or nothing, after the cluster has moved on
//! without it.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use stonework_control::{Error, ManagerClient, RefusalKind, VolumeView};
use stonework_map::{Access, Credentials, Incarnation, Petition};

use crate::harness::{Load, MIB, Region, Run, TestCluster, connect, eventually, stonework, tool};

const FLAGS: &str = "--code 4+2 --servers 6 --size 64M";

pub fn manager(cluster: &TestCluster, words: &str) -> Command {
    let mut command = stonework(&format!("manager {words}"));
    command
        .arg(cluster.path("backup"))
        .arg("--config")
        .arg(cluster.manager().config);
    command
}

pub fn lose_the_manager(cluster: &TestCluster) {
    cluster.kill("manager").unwrap();
    std::fs::remove_dir_all(cluster.data_dir("manager")).unwrap();
}

/// Asks for a generation of the volume, as a new process would.
pub fn open(manager: &mut ManagerClient, name: &str) -> Result<Credentials, Error> {
    let found = manager.find(name)?;
    let (incarnation, after) = (
        Incarnation(rand::random()),
        found.credentials.volume.generation,
    );
    manager.petition(
        found.attachment.id,
        found.attachment.volume,
        Petition::Open { incarnation, after },
    )
}

fn show(cluster: &TestCluster, name: &str) -> VolumeView {
    cluster.admin().unwrap().show_volume(name).unwrap()
}

fn await_recovery(cluster: &TestCluster) {
    let mut admin = cluster.admin().unwrap();
    eventually("the manager recovers", || {
        admin
            .status()
            .is_ok_and(|it| it.reasons.concat().contains("recovers"))
    });
    cluster
        .command("volume create early --size 4M")
        .fails_with("stonework manager resume");
}

fn create_and_fill(cluster: &TestCluster, name: &str) -> Region {
    cluster
        .command(&format!("volume create {name} --size 16M"))
        .succeeds();
    cluster.command(&format!("volume attach {name}")).succeeds();
    Region::filled(&mut cluster.open_volume(name), 0..16 * MIB)
}

#[test]
fn a_restore_loses_no_data_reuses_no_number_and_costs_a_guest_nothing() {
    let mut cluster = TestCluster::up(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);
    let fenced = cluster.add_client("fenced").unwrap();
    cluster.command("volume create doomed --size 4M").succeeds();
    cluster.command("volume create grown --size 4M").succeeds();
    cluster
        .command("volume attach grown --node fenced")
        .succeeds();
    open(&mut fenced.client().unwrap(), "grown").unwrap();
    create_and_fill(&cluster, "ended");
    let mut ended_exports = vec![cluster.export_name("ended")];
    manager(&cluster, "backup").succeeds();
    assert_eq!(
        cluster
            .path("backup")
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o600
    );

    cluster.add_server().unwrap();
    cluster.command("server drain server-0").succeeds();
    cluster.command("volume delete doomed").succeeds();
    cluster.command("volume resize grown --size 16M").succeeds();
    cluster.command("volume attach grown --force").succeeds();
    let mut grown_disk = cluster.open_volume("grown");
    let mut grown = Region::filled(&mut grown_disk, 0..16 * MIB);
    let (mut attached, mut detached) = (
        create_and_fill(&cluster, "attached"),
        create_and_fill(&cluster, "detached"),
    );
    let mut attached_disk = cluster.open_volume("attached");
    let attached_export = cluster.export_name("attached");
    ended_exports.push(cluster.export_name("detached"));
    cluster.command("volume detach ended").succeeds();
    cluster.command("volume detach detached").succeeds();
    let reader = cluster.add_client("reader").unwrap();
    cluster
        .admin()
        .unwrap()
        .attach("grown", "reader", Access::ReadOnly, false)
        .unwrap();
    let reading = reader.client().unwrap().find("grown").unwrap();
    let (last_volume, last_generation) = (
        show(&cluster, "detached").id,
        show(&cluster, "grown").generation,
    );

    lose_the_manager(&cluster);
    std::fs::remove_file(cluster.manager().key_file).unwrap();
    manager(&cluster, "restore").succeeds();
    cluster.start(&["manager"]).unwrap();
    await_recovery(&cluster);
    let claim = [reading.attachment.clone()];
    let refresh = || {
        reader
            .client()
            .unwrap()
            .petition(claim[0].id, claim[0].volume, Petition::Refresh)
    };
    refresh().unwrap_err();
    eventually("the hosts have claimed their attachments", || {
        let _ = reader.client().unwrap().claim(&claim);
        refresh().is_ok() && !show(&cluster, "attached").attachments.is_empty()
    });
    assert!(
        !cluster
            .command("manager resume")
            .succeeds()
            .contains("recovered-")
    );
    assert_eq!(show(&cluster, "detached").id, last_volume);
    let added = &cluster.admin().unwrap().list_servers().unwrap()[6];
    assert_eq!([&added.name, &added.domain], ["server-6", "rack-6"]);
    let [ended_id, grown_id] = ["ended", "grown"].map(|name| show(&cluster, name).id);
    for line in [
        "volume attach ended",
        "volume delete ended",
        "volume export ended -",
    ] {
        let hint = format!("stonework manager confirm ended={ended_id}");
        cluster.command(line).fails_with(&hint);
    }
    let confirm = |words: String| cluster.command(&format!("manager confirm {words}"));
    confirm("ended".into()).fails_with("the name and the id");
    confirm(format!("ended={grown_id}")).fails_with(&format!("has the id {ended_id}"));
    confirm(format!(
        "ended={ended_id} grown={grown_id} detached={last_volume}"
    ))
    .succeeds();

    cluster
        .command("volume show doomed")
        .fails_with("there is no volume");
    assert_eq!(
        fenced
            .client()
            .unwrap()
            .find("grown")
            .unwrap_err()
            .refusal(),
        Some(RefusalKind::NotAttached)
    );
    assert_eq!(
        refresh().unwrap().grant.unwrap().attachment,
        reading.attachment.id
    );
    cluster.command("volume attach detached").succeeds();
    detached.check(&mut cluster.open_volume("detached"));
    attached.check(&mut attached_disk);
    grown.check(&mut grown_disk);
    assert_eq!(show(&cluster, "attached").attachments[0].node, "gateway-0");

    create_and_fill(&cluster, "later");
    assert!(show(&cluster, "later").id > last_volume);

    // The restore has kept the address of a live attachment, and neither revived nor reissued one
    // that had ended.
    cluster.command("volume attach ended").succeeds();
    assert_eq!(cluster.export_name("attached"), attached_export);
    assert!(
        ended_exports
            .iter()
            .all(|export| connect(cluster.nbd(), export).is_err())
    );

    cluster
        .command("volume attach grown --node fenced --force")
        .succeeds();
    let again = fenced.client().unwrap().find("grown").unwrap();
    assert!(again.credentials.volume.generation.0 > last_generation);
    assert!(again.attachment.id > reading.attachment.id);

    // Members can be replaced again, and the data follows them through the leap in the epochs.
    cluster.command("server drain server-0 --cancel").succeeds();
    cluster.command("server drain server-1").succeeds();
    cluster.wait_ok();
    cluster.kill("server-1").unwrap();
    cluster.kill("server-2").unwrap();
    attached.check(&mut attached_disk);
    load.finish();
}

#[test]
fn a_manager_on_an_old_copy_finds_that_out_from_servers_that_have_all_restarted() {
    let cluster = TestCluster::up(FLAGS);
    cluster.stop("manager").unwrap();
    tool("cp")
        .arg("-r")
        .arg(cluster.data_dir("manager"))
        .arg(cluster.path("copy"))
        .succeeds();
    cluster.start(&["manager"]).unwrap();
    let mut region = create_and_fill(&cluster, "new");
    let id = show(&cluster, "new").id;

    cluster.down().unwrap();
    lose_the_manager(&cluster);
    std::fs::rename(cluster.path("copy"), cluster.data_dir("manager")).unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster
        .command("volume create early --size 4M")
        .fails_with("too few servers have reported");
    cluster
        .start(&["server-0", "server-1", "server-2", "server-3", "server-4"])
        .unwrap();
    await_recovery(&cluster);
    // The refusal names only five servers, and the others may still be showing their records.
    eventually("the refusal names the absent server", || {
        let mut resume = cluster.command("manager resume --wait 0");
        resume.fails_with("error: ").contains("server-5")
    });
    cluster.start(&["server-5"]).unwrap();
    cluster.command("manager resume").succeeds();

    cluster.start(&["gateway-0"]).unwrap();
    create_and_fill(&cluster, "newer");
    cluster
        .command(&format!("manager confirm new={id}"))
        .succeeds();
    cluster.command("volume attach new").succeeds();
    region.check(&mut cluster.open_volume("new"));
}

#[test]
fn a_directory_that_is_copied_back_by_hand_has_its_names_confirmed_and_a_restart_does_not() {
    let cluster = TestCluster::up(FLAGS);
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.command("volume resize vol0 --size 80M").succeeds();

    cluster.stop("manager").unwrap();
    tool("cp")
        .arg("-a")
        .arg(cluster.data_dir("manager"))
        .arg(cluster.path("copy"))
        .succeeds();
    std::fs::remove_dir_all(cluster.data_dir("manager")).unwrap();
    std::fs::rename(cluster.path("copy"), cluster.data_dir("manager")).unwrap();
    cluster.start(&["manager"]).unwrap();

    let confirm = format!("manager confirm vol0={}", show(&cluster, "vol0").id);
    cluster.command("volume detach vol0").fails_with(&confirm);
    cluster.command(&confirm).succeeds();
    cluster.command("volume detach vol0").succeeds();
}

#[test]
fn a_manager_with_only_its_key_relearns_the_cluster() {
    let cluster = TestCluster::up(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);
    lose_the_manager(&cluster);
    cluster.start_manager("manager");
    await_recovery(&cluster);
    eventually("the gateway has claimed its volume", || {
        cluster
            .admin()
            .unwrap()
            .show_volume("vol0")
            .is_ok_and(|it| !it.attachments.is_empty())
    });
    cluster.command("manager resume").succeeds();
    cluster.wait_ok();
    assert_eq!(show(&cluster, "vol0").attachments.len(), 1);
    load.finish();
}

#[test]
fn a_restore_overwrites_nothing_and_refuses_a_damaged_back_up() {
    let cluster = TestCluster::up(FLAGS);
    std::fs::write(cluster.path("backup"), "something else").unwrap();
    manager(&cluster, "backup").fails_with("is not a back-up");
    manager(&cluster, "restore").fails_with("is not a back-up");
    std::fs::remove_file(cluster.path("backup")).unwrap();
    manager(&cluster, "backup").succeeds();
    manager(&cluster, "restore").fails_with("in use by another manager");
    cluster.stop("manager").unwrap();
    manager(&cluster, "backup").succeeds();
    manager(&cluster, "restore").fails_with("is not empty");

    lose_the_manager(&cluster);
    manager(&cluster, "backup").fails_with("missing or empty");
    std::fs::copy(
        cluster.servers()[0].key_file.clone(),
        cluster.manager().key_file,
    )
    .unwrap();
    manager(&cluster, "restore").fails_with("holds another key");
    let mut bytes = std::fs::read(cluster.path("backup")).unwrap();
    bytes[100] ^= 1;
    std::fs::write(cluster.path("backup"), bytes).unwrap();
    manager(&cluster, "restore").fails_with("is damaged");
}

#[test]
fn keys_that_were_revoked_after_the_back_up_stay_revoked_though_every_server_has_restarted() {
    let cluster = TestCluster::up(FLAGS);
    let stolen = cluster.add_client("stolen").unwrap();
    cluster.command("volume create v --size 4M").succeeds();
    cluster.command("volume attach v --node stolen").succeeds();
    manager(&cluster, "backup").succeeds();
    cluster.command("revoke stolen").succeeds();
    cluster.wait_ok();

    cluster.down().unwrap();
    lose_the_manager(&cluster);
    manager(&cluster, "restore").succeeds();
    cluster
        .start(&[
            "manager", "server-0", "server-1", "server-2", "server-3", "server-4", "server-5",
        ])
        .unwrap();
    cluster.command("manager resume").succeeds();
    assert_eq!(
        stolen.client().unwrap().find("v").unwrap_err().refusal(),
        Some(RefusalKind::Unauthorized)
    );
    assert!(show(&cluster, "v").attachments.is_empty());
}

#[test]
fn a_new_name_and_a_corrected_rack_outlast_a_restore_and_cost_a_guest_nothing() {
    let cluster = TestCluster::up(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);
    let mut region = create_and_fill(&cluster, "old");
    let (id, export) = (show(&cluster, "old").id, cluster.export_name("old"));
    let mut disk = cluster.open_volume("old");
    manager(&cluster, "backup").succeeds();

    cluster.command("volume rename old new").succeeds();
    cluster
        .command("server move server-0 --rack attic")
        .succeeds();
    eventually("the server knows its rack", || {
        let enrolment = std::fs::read(cluster.data_dir("server-0").join("enrolment"));
        enrolment.is_ok_and(|it| String::from_utf8_lossy(&it).contains("attic"))
    });

    lose_the_manager(&cluster);
    manager(&cluster, "restore").succeeds();
    cluster.start(&["manager"]).unwrap();
    cluster.command("manager resume --wait 3m").succeeds();
    cluster
        .command(&format!("manager confirm new={id}"))
        .succeeds();
    cluster.command("volume show old").fails_with("no volume");
    assert!(cluster.command("server list").succeeds().contains("attic"));
    eventually("the gateway is back", || {
        show(&cluster, "new").attachments[0].serving
    });
    assert_eq!(cluster.export_name("new"), export);
    region.check(&mut disk);
    load.finish();
}
