//! Groups, which say which servers hold the fragments of a block.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Code, DiskId, Endpoint, Epoch, GroupId, Position, Record, ServerId};

/// One position of a group, as assigned to one server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// The server.
    pub endpoint: Endpoint,
    /// Which fragment of each block the server holds.
    pub position: Position,
    /// The epoch in which the server took the shard.
    pub since: Epoch,
    /// The server's disk when the group was made, if the server was one of its first members. Only
    /// that disk may be empty without having anything to catch up on.
    pub initial_disk: Option<DiskId>,
}

/// n servers in distinct failure domains, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    /// The group's id.
    pub id: GroupId,
    /// Rises with every change to this record, even if only an address changes.
    pub revision: u64,
    /// Rises when a member is replaced, or its key changes.
    pub epoch: Epoch,
    /// The code of every volume that the group holds.
    pub code: Code,
    /// One for each position, in order.
    pub members: Vec<Shard>,
    /// Former members, which cast no votes but keep their fragments for others to rebuild from.
    pub sources: Vec<Shard>,
    /// The sources that a close need not hear, because m+f members have made their handovers. They
    /// keep their fragments, and serve them for every committed version. But no member uses those
    /// to bring back an unfinished write of an older generation.
    pub dormant_sources: Vec<ServerId>,
    /// The epoch in which the group was made, or in which its last move ended. It tells a restored
    /// manager which members may still be joining, and means nothing to a server.
    pub settled_epoch: Epoch,
}

impl Group {
    /// The most sources that a record may list.
    pub const MAX_SOURCES: usize = 12;

    /// The position of `server`, if it is a member.
    pub fn position_of(&self, server: ServerId) -> Option<Position> {
        self.members
            .iter()
            .find(|shard| shard.endpoint.server == server)
            .map(|shard| shard.position)
    }

    /// How many sources are not dormant.
    pub fn active_sources(&self) -> usize {
        let servers = self.sources.iter().map(|shard| shard.endpoint.server);
        servers
            .filter(|server| !self.dormant_sources.contains(server))
            .count()
    }

    /// Whether a further source needs another one's room. Only such a record can have lost a source
    /// that was still needed, and it stays full until the move ends.
    pub fn is_full(&self) -> bool {
        self.sources.len() >= Self::MAX_SOURCES
    }

    /// The members whose moves have not ended. The sources do not tell which those are, since a
    /// source may have been dropped for room, or may have become a member again.
    pub fn new_members(&self) -> impl Iterator<Item = &Shard> {
        (self.members.iter()).filter(|shard| shard.since > self.settled_epoch)
    }

    /// The members, then the sources.
    pub fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.members.iter().chain(&self.sources)
    }
}

impl Record for Group {
    const DOMAIN: &'static str = "stonework 2 group";

    fn is_well_formed(&self) -> bool {
        let is_listed_once = |shard: &Shard| {
            self.shards()
                .filter(|other| other.endpoint.server == shard.endpoint.server)
                .count()
                == 1
        };
        self.members.len() == self.code.width()
            && self.sources.len() <= Self::MAX_SOURCES
            && self.active_sources() + self.dormant_sources.len() == self.sources.len()
            && self
                .members
                .iter()
                .enumerate()
                .all(|(index, shard)| usize::from(shard.position) == index)
            && self.shards().all(|shard| {
                usize::from(shard.position) < self.code.width() && is_listed_once(shard)
            })
    }
}
