//! Groups, which say which servers hold the columns of a segment.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Code, Endpoint, Epoch, GroupId, Position, PublicKey, Record};

/// One position of a group, as assigned to one server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    /// The server.
    pub endpoint: Endpoint,
    /// The epoch in which the server took the seat. Its signatures name this, so that those of an
    /// earlier stay do not count again.
    pub since: Epoch,
}

/// The member that the last epoch replaced, which stays as a place to fetch from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Former {
    /// The position that it had.
    pub position: Position,
    /// The seat that it had.
    pub seat: Seat,
}

/// n servers in distinct failure domains, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    /// The group's id.
    pub id: GroupId,
    /// Rises with every change to this record, even if only an address changes.
    pub revision: u64,
    /// Rises when a member is replaced, which happens to one member at a time.
    pub epoch: Epoch,
    /// The code of every volume that the group holds.
    pub code: Code,
    /// One for each position, in order.
    pub members: Vec<Seat>,
    /// Set until n − f members lack nothing of commits that name this epoch.
    pub former: Option<Former>,
    /// The members that an admin has given up while there was a former one, the earlier seat of a
    /// former one that has been reinstated, and that of a member whose key has changed meanwhile. Nothing is
    /// fetched from these seats, but their receipts count for as long as the former member's do.
    pub abandoned: Vec<Former>,
}

impl Group {
    /// The most abandoned members in one record.
    pub const MAX_ABANDONED: usize = 16;

    /// The position of the member that has this key.
    pub fn position_of(&self, key: &PublicKey) -> Option<Position> {
        let position = self
            .members
            .iter()
            .position(|seat| seat.endpoint.key == *key)?;
        Some(position as Position)
    }

    /// The members and then the former one, each with its position.
    pub fn sources(&self) -> impl Iterator<Item = (Position, &Seat)> {
        let former = self
            .former
            .iter()
            .map(|former| (former.position, &former.seat));
        (0..).zip(&self.members).chain(former)
    }

    /// The sources, and then the abandoned members.
    pub fn signers(&self) -> impl Iterator<Item = (Position, &Seat)> {
        let abandoned = self.abandoned.iter();
        (self.sources()).chain(abandoned.map(|member| (member.position, &member.seat)))
    }
}

impl Record for Group {
    const DOMAIN: &'static str = "stonework 3 group";

    fn is_well_formed(&self) -> bool {
        let is_listed_once = |seat: &Seat| {
            let is_the_same = |other: &&Seat| other.endpoint.server == seat.endpoint.server;
            self.members.iter().filter(is_the_same).count() == 1
        };
        self.members.len() == self.code.width()
            && self.members.iter().all(is_listed_once)
            && self.abandoned.len() <= Self::MAX_ABANDONED
            && (self.signers()).all(|(position, _)| usize::from(position) < self.code.width())
    }
}
