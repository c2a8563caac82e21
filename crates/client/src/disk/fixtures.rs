//! Signed records for the unit tests of this module.

use stonework_map::*;

pub fn manager_key() -> NodeKey {
    NodeKey::from_seed([9; 32])
}

fn sign<T: Record>(record: T) -> Verified<T> {
    let manager = manager_key();
    Signed::new(record, &manager)
        .verify(&manager.public())
        .unwrap()
}

fn shard(position: u8) -> Shard {
    let endpoint = Endpoint {
        server: ServerId(position.into()),
        key: NodeKey::from_seed([position; 32]).public(),
        address: "host:1".into(),
    };
    Shard {
        position,
        endpoint,
        since: Epoch(1),
        initial_disk: None,
    }
}

/// The credentials for a volume of 1 GiB with blocks of 4 KiB, on one group of six servers.
pub fn credentials(access: Access) -> Credentials {
    let group = Group {
        id: GroupId(1),
        revision: 1,
        epoch: Epoch(1),
        code: Code::default(),
        members: (0..6).map(shard).collect(),
        sources: Vec::new(),
        dormant_sources: Vec::new(),
        settled_epoch: Epoch(1),
    };
    let volume = Volume {
        id: VolumeId(1),
        revision: 1,
        size_bytes: 1 << 30,
        block_bytes: 4096,
        code: group.code,
        groups: vec![group.id],
        generation: Generation(1),
        read_generation: Generation(1),
        limits: Limits::default(),
        deleted: false,
        keeps_data: false,
        spared: Vec::new(),
        naming: Default::default(),
    };
    let grant = Grant {
        id: GrantId(access as u64),
        client: manager_key().public(),
        volume: volume.id,
        access,
        generation: volume.generation,
        is_steward: false,
        attachment: None,
    };
    Credentials {
        volume: sign(volume),
        grant: sign(grant),
        groups: vec![sign(group)],
    }
}
