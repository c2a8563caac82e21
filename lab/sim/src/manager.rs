//! The keys of a run, and every record that its manager has signed.
//!
//! In a random run the records come from the real manager (see [`control`](crate::control)). A
//! story must say just when each change is made, so there they are signed by hand, for one volume
//! and as a rule one group.

use std::sync::LazyLock;

use stonework_map::{
    Access, BlockId, Credentials, DiskId, Endpoint, Epoch, Generation, Grant, GrantId, Group,
    GroupId, NodeKey, Position, Record, ServerId, Shard, Signed, Verified, Volume, VolumeId,
};

use crate::plan::{BLOCK_BYTES, Plan, SPARES, VOLUME};

pub const GROUP: GroupId = GroupId(1);

/// Hosts share this many keys between them, which keeps the signed grants few.
pub const HOST_KEYS: usize = 6;

/// Every run has the same keys, so that a thread does its curve operations once.
static KEYS: LazyLock<Vec<NodeKey>> =
    LazyLock::new(|| (0..40).map(|byte| NodeKey::from_seed([byte; 32])).collect());

pub fn manager_key() -> &'static NodeKey {
    &KEYS[0]
}

pub fn steward_key() -> &'static NodeKey {
    &KEYS[KEYS.len() - 1]
}

pub fn lying_writer_key() -> &'static NodeKey {
    &KEYS[1]
}

pub fn host_key(host: usize) -> &'static NodeKey {
    &KEYS[2 + host % HOST_KEYS]
}

pub fn server_key(server: ServerId) -> &'static NodeKey {
    &KEYS[2 + HOST_KEYS + server.0 as usize]
}

pub const MAX_KEY_CHANGES: usize = 5;

/// A server's key after so many changes.
pub fn server_key_after(server: ServerId, changes: usize) -> &'static NodeKey {
    static LATER: LazyLock<Vec<Vec<NodeKey>>> = LazyLock::new(|| {
        let successor = |key: &NodeKey| {
            let former = [key.former(), &[key.public()]].concat();
            NodeKey::from_seed(key.public().0).with_former(former)
        };
        let line =
            |first| std::iter::successors(Some(successor(first)), |key| Some(successor(key)));
        KEYS[2 + HOST_KEYS..]
            .iter()
            .map(|first| line(first).take(MAX_KEY_CHANGES).collect())
            .collect()
    });
    changes.checked_sub(1).map_or_else(
        || server_key(server),
        |index| &LATER[server.0 as usize][index],
    )
}

pub fn initial_disk(server: ServerId) -> DiskId {
    DiskId(server.0.into())
}

pub fn sign<T: Record>(record: T) -> Verified<T> {
    Signed::new(record, manager_key())
        .verified_before()
        .expect("the model makes only well-formed records")
}

fn shard(server: ServerId, position: Position, since: Epoch) -> Shard {
    let endpoint = Endpoint {
        server,
        key: server_key(server).public(),
        address: String::new(),
    };
    Shard {
        endpoint,
        position,
        since,
        initial_disk: (since == Epoch(1)).then(|| initial_disk(server)),
    }
}

pub struct Manager {
    /// Every revision of every group, oldest first.
    pub groups: Vec<Verified<Group>>,
    pub volumes: Vec<Verified<Volume>>,
    /// The only shard that may change, until its holder reports that it is in sync.
    pub joiner: Option<Position>,
    pub spares: Vec<ServerId>,
    /// How the volume's writers are attached in this generation.
    pub access: Access,
    /// Each server, once for each change of its key.
    rekeyed: Vec<ServerId>,
}

impl Manager {
    pub fn new(plan: &Plan) -> Self {
        let (code, width) = (plan.code, plan.code.width() as u32);
        let members = (0..width)
            .map(|index| shard(ServerId(index), index as Position, Epoch(1)))
            .collect();
        let group = Group {
            id: GROUP,
            revision: 1,
            epoch: Epoch(1),
            code,
            members,
            sources: Vec::new(),
            dormant_sources: Vec::new(),
            settled_epoch: Epoch(1),
        };
        let groups: Vec<_> = (1..=plan.shards_per_server as u32)
            .map(|id| Group {
                id: GroupId(id),
                ..group.clone()
            })
            .collect();
        let volume = Volume {
            id: VOLUME,
            revision: 1,
            size_bytes: plan.volume_bytes,
            block_bytes: BLOCK_BYTES as u32,
            code,
            groups: groups.iter().map(|group| group.id).collect(),
            generation: Generation(1),
            read_generation: Generation(1),
            limits: Default::default(),
            deleted: false,
            keeps_data: false,
            spared: Vec::new(),
            naming: Default::default(),
        };
        let (groups, volumes) = if plan.is_story {
            (groups.into_iter().map(sign).collect(), vec![sign(volume)])
        } else {
            Default::default()
        };
        let spares = (width..width + SPARES as u32).map(ServerId).collect();
        Self {
            groups,
            volumes,
            joiner: None,
            spares,
            access: plan.first_access,
            rekeyed: Vec::new(),
        }
    }

    /// A story's one group.
    pub fn group(&self) -> &Verified<Group> {
        self.newest_group(GROUP)
    }

    /// A story's one volume.
    pub fn volume(&self) -> &Verified<Volume> {
        self.newest_volume(VOLUME)
    }

    pub fn newest_group(&self, id: GroupId) -> &Verified<Group> {
        self.groups
            .iter()
            .rfind(|group| group.id == id)
            .expect("the group has been founded")
    }

    pub fn newest_groups(&self) -> impl Iterator<Item = &Verified<Group>> {
        (1..).map_while(|id| self.groups.iter().rfind(|group| group.id == GroupId(id)))
    }

    pub fn group_in(&self, id: GroupId, epoch: Epoch) -> Option<&Verified<Group>> {
        self.groups
            .iter()
            .rfind(|group| (group.id, group.epoch) == (id, epoch))
    }

    /// The newest record of the group that holds the block.
    pub fn group_of(&self, block: BlockId) -> &Verified<Group> {
        self.newest_group(
            self.newest_volume(block.extent.volume)
                .group_of(block.extent.index),
        )
    }

    pub fn newest_volume(&self, id: VolumeId) -> &Verified<Volume> {
        self.volumes
            .iter()
            .rfind(|volume| volume.id == id)
            .expect("the volume has been created")
    }

    /// The highest of any record.
    pub fn last_revision(&self) -> u64 {
        let groups = self.groups.iter().map(|group| group.revision);
        groups
            .chain(self.volumes.iter().map(|volume| volume.revision))
            .max()
            .unwrap_or(0)
    }

    /// Whether the server is a member of some group.
    pub fn is_member(&self, server: ServerId) -> bool {
        self.newest_groups()
            .any(|group| group.position_of(server).is_some())
    }

    /// Whether the server is a source of some group.
    pub fn is_source(&self, server: ServerId) -> bool {
        self.newest_groups().any(|group| {
            group
                .sources
                .iter()
                .any(|shard| shard.endpoint.server == server)
        })
    }

    pub fn members(&self) -> Vec<ServerId> {
        self.group()
            .members
            .iter()
            .map(|shard| shard.endpoint.server)
            .collect()
    }

    pub fn credentials(&self, client: &NodeKey, access: Access) -> Credentials {
        let (client, generation) = (client.public(), self.volume().fence(access));
        let id = u64::from_le_bytes([
            client.0[0],
            client.0[1],
            client.0[2],
            access as u8,
            generation.0 as u8,
            0,
            0,
            0,
        ]);
        let grant = sign(Grant {
            id: GrantId(id),
            client,
            volume: VOLUME,
            access,
            generation,
            is_steward: false,
            attachment: None,
        });
        Credentials {
            volume: self.volume().clone(),
            grant,
            groups: self.newest_groups().cloned().collect(),
        }
    }

    pub fn next_generation(&mut self, access: Access) {
        self.next_generation_sparing(access, Vec::new());
    }

    pub fn next_generation_sparing(&mut self, access: Access, spared: Vec<GrantId>) {
        let old = self.volume();
        let generation = Generation(old.generation.0 + 1);
        self.volumes.push(sign(Volume {
            revision: old.revision + 1,
            generation,
            read_generation: generation,
            spared,
            ..Volume::clone(old)
        }));
        self.access = access;
    }

    pub fn replace(&mut self, position: Position, joiner: ServerId) {
        assert!(
            self.joiner.is_none_or(|shard| shard == position),
            "only the joining member may be replaced"
        );
        let mut group = Group::clone(self.group());
        (group.revision, group.epoch) = (group.revision + 1, Epoch(group.epoch.0 + 1));
        let mut shard = shard(joiner, position, group.epoch);
        shard.endpoint.key = self.key_of(joiner).public();
        group
            .sources
            .retain(|source| source.endpoint.server != joiner);
        group.dormant_sources.retain(|&source| source != joiner);
        group.sources.push(std::mem::replace(
            &mut group.members[usize::from(position)],
            shard,
        ));
        self.spares.retain(|&spare| spare != joiner);
        self.joiner = Some(position);
        self.groups.push(sign(group));
    }

    pub fn key_changes(&self, server: ServerId) -> usize {
        self.rekeyed
            .iter()
            .filter(|&&other| other == server)
            .count()
    }

    /// The key that the newest records give the server.
    pub fn key_of(&self, server: ServerId) -> &'static NodeKey {
        server_key_after(server, self.key_changes(server))
    }

    pub fn note_key_change(&mut self, server: ServerId) {
        self.rekeyed.push(server);
    }

    pub fn make_sources_dormant(&mut self) {
        let mut group = Group::clone(self.group());
        group.revision += 1;
        group.dormant_sources = group.sources.iter().map(|it| it.endpoint.server).collect();
        self.groups.push(sign(group));
    }

    pub fn force_out(&mut self, source: ServerId) {
        let mut group = Group::clone(self.group());
        assert_eq!(group.sources.len(), Group::MAX_SOURCES);
        group.revision += 1;
        group.sources.retain(|it| it.endpoint.server != source);
        group.dormant_sources.retain(|&it| it != source);
        self.groups.push(sign(group));
    }

    pub fn drop_sources(&mut self) {
        let mut group = Group::clone(self.group());
        group.revision += 1;
        group.dormant_sources.clear();
        group.settled_epoch = group.epoch;
        self.spares
            .extend(group.sources.drain(..).map(|shard| shard.endpoint.server));
        self.groups.push(sign(group));
    }
}
