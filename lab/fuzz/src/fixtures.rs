//! The cluster that the targets share: one group of six servers, one volume, and two clients.

use std::sync::LazyLock;

use stonework_map::*;

pub(crate) const WIDTH: usize = 6;
pub(crate) const CLIENTS: usize = 2;
pub(crate) const BLOCK_BYTES: usize = 4096;
pub(crate) const GROUP: GroupId = GroupId(1);
pub(crate) const VOLUME: VolumeId = VolumeId(1);
pub(crate) const EXTENT: ExtentId = ExtentId {
    volume: VOLUME,
    index: 0,
};

pub(crate) struct Fixtures {
    pub(crate) manager: NodeKey,
    /// The servers by position, and then the clients.
    pub(crate) keys: Vec<NodeKey>,
    pub(crate) credentials: Vec<Credentials>,
}

pub(crate) static FIXTURES: LazyLock<Fixtures> = LazyLock::new(|| {
    let manager = NodeKey::from_seed([200; 32]);
    let keys: Vec<_> = (0..WIDTH + CLIENTS)
        .map(|index| NodeKey::from_seed([index as u8; 32]))
        .collect();
    let shard = |index: usize| Shard {
        endpoint: Endpoint {
            server: ServerId(index as u32),
            key: keys[index].public(),
            address: "s:1".into(),
        },
        position: index as Position,
        since: Epoch(1),
        initial_disk: Some(DiskId(index as u64)),
    };
    let (code, generation) = ("4+2".parse().expect("4+2 is a code"), Generation(1));
    let members = (0..WIDTH).map(shard).collect();
    let group = sign(
        Group {
            id: GROUP,
            revision: 1,
            epoch: Epoch(1),
            code,
            members,
            sources: vec![],
            dormant_sources: vec![],
            settled_epoch: Epoch(1),
        },
        &manager,
    );
    let volume = Volume {
        id: VOLUME,
        revision: 1,
        size_bytes: EXTENT_BYTES + 16 * BLOCK_BYTES as u64,
        block_bytes: BLOCK_BYTES as u32,
        code,
        groups: vec![GROUP],
        generation,
        read_generation: generation,
        limits: Default::default(),
        deleted: false,
        keeps_data: false,
        spared: Vec::new(),
        naming: Default::default(),
    };
    // The first client is a sharer, and the second is the holder of the next generation.
    let credentials = |(index, access, number): (usize, Access, u32)| {
        let (id, client, generation) = (
            GrantId(index as u64),
            keys[index].public(),
            Generation(number),
        );
        let grant = sign(
            Grant {
                id,
                client,
                volume: VOLUME,
                access,
                generation,
                is_steward: false,
                attachment: None,
            },
            &manager,
        );
        let volume = Volume {
            revision: number.into(),
            generation,
            read_generation: generation,
            ..volume.clone()
        };
        Credentials {
            volume: sign(volume, &manager),
            grant,
            groups: vec![group.clone()],
        }
    };
    let credentials = [
        (WIDTH, Access::Shared, 1),
        (WIDTH + 1, Access::Exclusive, 2),
    ]
    .map(credentials)
    .into();
    Fixtures {
        manager,
        keys,
        credentials,
    }
});

fn sign<T: Record>(record: T, manager: &NodeKey) -> Verified<T> {
    Signed::new(record, manager)
        .verified_before()
        .expect("the fixture is well formed")
}
