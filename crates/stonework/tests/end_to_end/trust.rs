//! Who may do what, asked of real servers in their own protocol by someone who holds a real key.

use stonework_control::{ManagerClient, RefusalKind, load_key};
use stonework_map::{Access, AttachmentId, Credentials, Grant, NodeKey, Signed, User, Volume};
use stonework_wire::Body;

use crate::harness::caller::{Caller, first_group, grant_of, open, rights_at};
use crate::harness::{Run, TestCluster};

struct Tenant {
    key: NodeKey,
    credentials: Credentials,
}

/// A new volume, and a node for each of these modes.
fn tenants<const N: usize>(cluster: &TestCluster, volume: &str, modes: [&str; N]) -> [Tenant; N] {
    cluster
        .command(&format!("volume create {volume} --size 8M"))
        .succeeds();
    let configs = modes.map(|mode| {
        let config = cluster.add_client(&format!("{volume}-{mode}")).unwrap();
        let attach = format!("volume attach {volume} --node {volume}-{mode} --mode {mode}");
        cluster.command(&attach).succeeds();
        config
    });
    configs.map(|config| Tenant {
        key: load_key(&config.key_file).unwrap(),
        credentials: open(&mut config.client().unwrap(), volume),
    })
}

/// Whether `key` may read and write `target`, after showing this grant.
fn rights(key: &NodeKey, grant: Option<Signed<Grant>>, target: &Credentials) -> (bool, bool) {
    rights_at(key, grant, target, &first_group(target).members[0].endpoint)
}

#[test]
fn only_a_tenant_with_its_own_grant_touches_a_volume() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let [holder, follower] = tenants(&cluster, "held", ["exclusive", "read-only"]);
    let [owner, reader] = tenants(&cluster, "mine", ["shared", "read-only"]);
    let [neighbour, _] = tenants(&cluster, "yours", ["shared", "read-only"]);
    let own_rights = |it: &Tenant| rights(&it.key, grant_of(&it.credentials), &it.credentials);
    assert_eq!(
        [&holder, &owner, &neighbour].map(own_rights),
        [(true, true); 3]
    );
    assert_eq!([&reader, &follower].map(own_rights), [(true, false); 2]);

    for target in [&holder.credentials, &owner.credentials] {
        let grants = |key: &NodeKey| {
            let forged = Grant {
                volume: target.volume.id,
                attachment: AttachmentId(999),
                key: key.public(),
                ..Grant::clone(owner.credentials.grant.as_ref().unwrap())
            };
            [
                None,
                grant_of(&neighbour.credentials),
                grant_of(&owner.credentials),
                Some(Signed::new(forged, key)),
            ]
        };

        // In sole mode the right is in the volume's record, so it forges one that names it.
        let member = &first_group(target).members[0].endpoint;
        let mut forger = Caller::new(&neighbour.key, member, target, None);
        let record = Volume {
            revision: target.volume.revision + 1,
            user: Some(User {
                key: neighbour.key.public(),
                incarnation: Default::default(),
            }),
            ..Volume::clone(&target.volume)
        };
        forger.shown.volume = Signed::new(record, &neighbour.key);
        assert!(!matches!(
            forger.ask(Body::Show, Default::default()),
            Some(Ok(_))
        ));

        for grant in grants(&neighbour.key) {
            assert_eq!(rights(&neighbour.key, grant, target), (false, false));
        }
        for server in cluster.servers() {
            let key = load_key(&server.key_file).unwrap();
            for grant in grants(&key) {
                assert!(
                    !rights(&key, grant, target).1,
                    "{} wrote a block",
                    server.name
                );
            }
        }
    }
}

#[test]
fn the_manager_does_only_what_each_key_may_ask() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let manager = cluster.manager_address().unwrap();
    let neighbour = cluster.add_client("neighbour").unwrap().key_file;
    let known = [&neighbour, &cluster.servers()[0].key_file].map(|file| load_key(file).unwrap());
    for key in known.into_iter().chain([NodeKey::from_seed([9; 32])]) {
        let mut client = ManagerClient::new(key, manager.clone());
        assert!(client.find("vol0").unwrap_err().refusal().is_some());
        let attached = client.attach("vol0", "neighbour", Access::Exclusive, true);
        assert_eq!(
            attached.unwrap_err().refusal(),
            Some(RefusalKind::Unauthorized)
        );
        assert_eq!(
            client.delete_volume("vol0", true).unwrap_err().refusal(),
            Some(RefusalKind::Unauthorized)
        );
    }

    // A caller that expects another key does not take this manager for its own.
    let text = std::fs::read_to_string(cluster.admin_config()).unwrap();
    let other = NodeKey::from_seed([8; 32]).public().to_string();
    std::fs::write(
        cluster.admin_config(),
        text.replace(&manager.key.to_string(), &other),
    )
    .unwrap();
    cluster.command("volume list").fails_with("key");
    cluster.disk().write(0, &[1; 512]).unwrap();
}
