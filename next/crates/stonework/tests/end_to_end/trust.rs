//! Who may do what, asked of real servers in their own protocol by someone who holds a real key.

use stonework_control::{ManagerClient, RefusalKind, load_key};
use stonework_map::{Access, Credentials, Grant, GrantId, NodeKey, Shard, Signed};
use stonework_net::Connection;
use stonework_protocol::wire::{
    AuthRecords, MAX_MESSAGE_BYTES, Message, PROTOCOL_NAME, Refusal, Request, RequestBody,
    ResponseBody,
};
use stonework_protocol::wire::{RequestId, Response};
use stonework_protocol::{IncarnationNotice, Rank, RunVersion, Secret};

use crate::harness::{Run, TIMEOUT, TestCluster, eventually};

struct Tenant {
    key: NodeKey,
    credentials: Credentials,
}

fn tenant(cluster: &TestCluster, name: &str, volume: &str, mode: &str) -> Tenant {
    let config = cluster.add_client(name).unwrap();
    cluster
        .command(&format!(
            "volume attach {volume} --node {name} --mode {mode}"
        ))
        .succeeds();
    let mut manager = config.client().unwrap();
    let opened = manager.open(volume).unwrap();
    // Readers wait for a holder's report, and these volumes have had no writes to settle.
    manager.report_close(&opened).unwrap();
    Tenant {
        key: load_key(&config.key_file).unwrap(),
        credentials: opened.credentials,
    }
}

/// One link to a member of the group that holds the first block of `target`.
struct Caller<'a> {
    link: Connection,
    target: &'a Credentials,
    position: usize,
}

pub fn first_group(credentials: &Credentials) -> &stonework_map::Verified<stonework_map::Group> {
    credentials
        .groups
        .iter()
        .find(|group| group.id == credentials.volume.group_of(0))
        .unwrap()
}

impl<'a> Caller<'a> {
    fn new(
        key: &NodeKey,
        target: &'a Credentials,
        Shard {
            endpoint, position, ..
        }: &Shard,
    ) -> Self {
        Self {
            link: Connection::connect(
                &endpoint.address,
                key,
                &endpoint.key,
                PROTOCOL_NAME,
                TIMEOUT,
            )
            .unwrap(),
            target,
            position: usize::from(*position),
        }
    }

    /// Nothing if the server hangs up.
    fn ask(&mut self, grant: Option<GrantId>, ask: RequestBody) -> Option<ResponseBody> {
        let (group, mut answer) = (first_group(self.target), None);
        eventually("the server is ready", || {
            let id = RequestId { task: 1, step: 0 };
            let mut frame = Vec::new();
            let pieces = Request {
                id,
                group: group.id,
                epoch: group.epoch,
                grant,
                body: ask.clone(),
            }
            .encode(&mut frame);
            frame.extend(pieces);
            let reply = self
                .link
                .send(&frame)
                .and_then(|()| self.link.receive(MAX_MESSAGE_BYTES));
            answer = reply
                .ok()
                .map(|frame| Response::decode(frame.into()).unwrap().body);
            answer != Some(ResponseBody::Refused(Refusal::TryAgain))
        });
        answer
    }

    fn show(&mut self, credentials: &Credentials, grant: Option<Signed<Grant>>) {
        let (group, volume) = (
            first_group(self.target).signed().clone(),
            Some(credentials.volume.signed().clone()),
        );
        self.ask(
            grant.as_ref().map(|grant| grant.claim().id),
            RequestBody::Authorize(Box::new(AuthRecords {
                group,
                volume,
                grant,
            })),
        );
    }

    fn version(&self) -> (RunVersion, Vec<u8>) {
        let volume = &self.target.volume;
        let mut sealed = volume
            .code
            .seal(volume.block_len(), &vec![66; volume.block_len()]);
        let rank = Rank {
            generation: volume.generation,
            timestamp: 1,
        };
        let version = RunVersion {
            first: volume.block_at(0),
            rank,
            secret_hash: Secret([1; 16]).hash(),
            digests: sealed.digests,
        };
        (version, sealed.pieces.swap_remove(self.position))
    }

    fn can_write(&mut self, grant: Option<GrantId>) -> bool {
        let (version, piece) = self.version();
        matches!(
            self.ask(
                grant,
                RequestBody::Prepare {
                    version,
                    pieces: piece.into(),
                    endorsements: Vec::new()
                }
            ),
            Some(ResponseBody::Tags { .. })
        )
    }

    fn can_read(&mut self, grant: Option<GrantId>) -> bool {
        let (version, _) = self.version();
        let wanted = version
            .versions()
            .map(|(block, version)| (block.index, version))
            .collect();
        let asks = [
            RequestBody::Read {
                run: version.run(),
                with_pieces: true,
            },
            RequestBody::Fetch {
                extent: version.first.extent,
                wanted,
            },
        ];
        asks.into_iter().any(|ask| {
            matches!(
                self.ask(grant, ask),
                Some(ResponseBody::Reports { .. } | ResponseBody::Fetched { .. })
            )
        })
    }
}

/// Shows the process in `shard` the record of each group of `target`, as anyone may.
pub fn show_groups(key: &NodeKey, target: &Credentials, shard: &Shard) {
    for group in &target.groups {
        let auth_records = AuthRecords {
            group: group.signed().clone(),
            volume: None,
            grant: None,
        };
        assert!(
            Caller::new(key, target, shard)
                .ask(None, RequestBody::Authorize(Box::new(auth_records)))
                .is_some()
        );
    }
}

/// Has each of its peers in the first group record a notice in the name of the member with `key`.
pub fn send_notice(key: &NodeKey, target: &Credentials, notice: IncarnationNotice) {
    for shard in first_group(target)
        .members
        .iter()
        .filter(|shard| shard.endpoint.key != key.public())
    {
        let answer =
            Caller::new(key, target, shard).ask(None, RequestBody::AnnounceIncarnation { notice });
        assert!(
            matches!(answer, Some(ResponseBody::IncarnationRecorded { yours, .. }) if yours == notice)
        );
    }
}

/// Whether `key` may read and write the first block of `target`, after showing a grant with the
/// volume of `credentials`.
fn rights(
    key: &NodeKey,
    credentials: &Credentials,
    grant: Option<Signed<Grant>>,
    target: &Credentials,
) -> (bool, bool) {
    rights_at(
        key,
        credentials,
        grant,
        target,
        &first_group(target).members[0],
    )
}

/// The same, at one member.
pub fn rights_at(
    key: &NodeKey,
    credentials: &Credentials,
    grant: Option<Signed<Grant>>,
    target: &Credentials,
    shard: &Shard,
) -> (bool, bool) {
    let id = grant.as_ref().map(|grant| grant.claim().id);
    // Each try has a link of its own, so that a server that hangs up on one is still put to the
    // next.
    let caller = || {
        let mut caller = Caller::new(key, target, shard);
        caller.show(credentials, grant.clone());
        caller
    };
    (caller().can_read(id), caller().can_write(id))
}

#[test]
fn only_a_tenant_with_its_own_grant_touches_a_volume() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.command("volume create mine --size 8M").succeeds();
    cluster.command("volume create yours --size 8M").succeeds();
    let owner = tenant(&cluster, "owner", "mine", "exclusive");
    let reader = tenant(&cluster, "reader", "mine", "read-only");
    let neighbour = tenant(&cluster, "neighbour", "yours", "exclusive");
    let (mine, grant_of) = (&owner.credentials, |tenant: &Tenant| {
        Some(tenant.credentials.grant.signed().clone())
    });
    let forged = |key: &NodeKey| {
        let grant = Grant {
            id: GrantId(999),
            client: key.public(),
            access: Access::Exclusive,
            ..Grant::clone(&mine.grant)
        };
        Some(Signed::new(grant, key))
    };

    assert_eq!(
        rights(&owner.key, mine, grant_of(&owner), mine),
        (true, true)
    );
    assert_eq!(
        rights(&reader.key, mine, grant_of(&reader), mine),
        (true, false)
    );
    assert_eq!(
        rights(
            &neighbour.key,
            &neighbour.credentials,
            grant_of(&neighbour),
            &neighbour.credentials
        ),
        (true, true)
    );
    assert_eq!(
        rights(
            &neighbour.key,
            &neighbour.credentials,
            grant_of(&neighbour),
            mine
        ),
        (false, false)
    );
    for grant in [
        None,
        grant_of(&neighbour),
        grant_of(&owner),
        forged(&neighbour.key),
    ] {
        assert_eq!(rights(&neighbour.key, mine, grant, mine), (false, false));
    }
    for server in cluster.servers() {
        let key = load_key(&server.key_file).unwrap();
        for grant in [None, grant_of(&owner), forged(&key)] {
            assert!(
                !rights(&key, mine, grant, mine).1,
                "{} wrote a block",
                server.name
            );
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
        assert!(client.open("vol0").unwrap_err().refusal().is_some());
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
