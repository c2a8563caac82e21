//! What the records ask of a member about one volume on one group.

use std::cell::OnceCell;
use std::rc::Rc;

use futures::FutureExt;
use stonework_catalog::Catalogs;
use stonework_map::{
    Credentials, Demands, Digest, Epoch, Group, GroupId, Mark, Parts, Position, Seat, SegmentId,
    Verified, Volume, VolumeId,
};
use stonework_seal::PartImage;
use stonework_segment::Segments;
use stonework_storage::{Full, Piece};
use stonework_task::{Session, Signal};
use stonework_wire::{Priority, Refusal};

use crate::call::Call;
use crate::host::Host;

/// What a member must do with a share.
pub enum Duty {
    /// Leave it as it is, because a record is missing.
    Unknown,
    /// Discard it, because the volume or the server has left the group, or the volume is deleted.
    Discard,
    /// Keep it.
    Keep(Seated),
}

/// The records under which a member keeps a share.
pub struct Seated {
    pub volume: Verified<Volume>,
    pub group: Verified<Group>,
    /// The member's index among the group's sources.
    index: usize,
}

impl Duty {
    pub fn of(host: &Host, volume: VolumeId, group: GroupId) -> Self {
        let Some(volume) = host.records.volume(volume) else {
            return Self::Unknown;
        };
        if volume.is_deleted || volume.share(group).is_none() {
            return Self::Discard;
        }
        let Some(group) = host.records.group(group) else {
            return Self::Unknown;
        };
        let index = (group.sources()).position(|(_, seat)| host.is_own(&seat.endpoint));
        index.map_or(Self::Discard, |index| {
            Self::Keep(Seated {
                volume,
                group,
                index,
            })
        })
    }

    /// The records under which the member signs for a caller that has this epoch of the group.
    pub fn for_signing(self, host: &Host, call: &Call, epoch: Epoch) -> Result<Seated, Refusal> {
        match self {
            // A blank or old disk may stand in for one that is only unmounted, and would take away what it stored.
            _ if !host.standing.may_sign() => Err(Refusal::NotAdmitted),
            Self::Unknown => Err(Refusal::Behind),
            Self::Keep(seated) if seated.group.epoch < epoch => Err(Refusal::Behind),
            Self::Keep(seated) => {
                let (_, seat) = seated.seat();
                call.require(seat.since <= epoch && seat.endpoint.key == host.key.public())?;
                Ok(seated)
            }
            // The member may have left the group, and be back in an epoch that it has not seen.
            Self::Discard => Err(call.superseded_or(Refusal::Behind)),
        }
    }
}

impl Seated {
    pub fn seat(&self) -> (Position, &Seat) {
        let seat = self.group.sources().nth(self.index);
        seat.expect("the index is of this record")
    }

    /// The position for which the member rebuilds. A former member only serves what it has.
    pub fn present_position(&self) -> Option<Position> {
        (self.index < self.group.members.len()).then(|| self.seat().0)
    }

    /// The member's column of a segment.
    pub fn column(&self, segment: SegmentId) -> u8 {
        segment.column_at(self.seat().0, self.group.code)
    }
}

/// One volume on one group.
pub struct Place {
    pub host: Rc<Host>,
    pub volume: VolumeId,
    pub group: GroupId,
    /// Is notified whenever there may be something to reconcile.
    pub changed: Signal,
    /// Most shares never need a peer.
    peers: OnceCell<(Segments, Catalogs)>,
}

impl Place {
    pub fn new(host: &Rc<Host>, volume: VolumeId, group: GroupId) -> Rc<Self> {
        Rc::new(Self {
            host: host.clone(),
            volume,
            group,
            changed: Signal::default(),
            peers: OnceCell::new(),
        })
    }

    pub fn duty(&self) -> Duty {
        Duty::of(&self.host, self.volume, self.group)
    }

    pub fn seated(&self) -> Option<Seated> {
        match self.duty() {
            Duty::Keep(seated) => Some(seated),
            Duty::Unknown | Duty::Discard => None,
        }
    }

    pub fn owns(&self, segment: SegmentId) -> bool {
        (segment.volume, segment.group) == (self.volume, self.group)
    }

    /// The highest id that a segment with this mark can have. None has the default mark.
    pub fn end_of(&self, mark: Mark) -> SegmentId {
        SegmentId {
            volume: self.volume,
            group: self.group,
            mark,
            counter: u32::MAX,
        }
    }

    /// The first `limit` of the share's pieces above `after`.
    pub fn pieces_above(&self, after: SegmentId, limit: usize) -> Vec<(SegmentId, Piece)> {
        let mut pieces = self.host.storage.pieces(after, limit + 1);
        pieces.retain(|&(segment, _)| segment > after && self.owns(segment));
        pieces.truncate(limit);
        pieces
    }

    /// Has the share's status looked at again for the next report.
    pub fn note_change(&self) {
        self.host.stale.mark(self.volume);
    }

    pub fn write_parts(
        &self,
        segment: SegmentId,
        (descriptor, column): (Digest, u8),
        parts: Vec<(u8, PartImage)>,
        priority: Priority,
    ) -> impl Future<Output = Result<(), Full>> {
        let storage = &self.host.storage;
        let written = match priority {
            Priority::Guest => storage.write_parts(segment, descriptor, column, parts),
            Priority::Background => {
                storage.write_parts_in_background(segment, descriptor, column, parts)
            }
        };
        self.note_change();
        written.inspect(|_| self.note_change())
    }

    pub fn free_parts(&self, segment: SegmentId, parts: Parts) {
        self.host.storage.free_parts(segment, parts);
        self.note_change();
    }

    pub fn stored_parts(&self) -> u64 {
        self.host.storage.stored_parts(self.volume, self.group)
    }

    /// The ways to the other members, under the newest records.
    pub fn peers(&self) -> Option<&(Segments, Catalogs)> {
        let (host, seated) = (&self.host, self.seated()?);
        let own = seated.seat().1.endpoint.server;
        let credentials = Credentials {
            volume: seated.volume,
            groups: vec![seated.group],
            endpoints: Vec::new(),
            demands: Demands::default(),
            grant: None,
            keys: Vec::new(),
        };

        let peers = self.peers.get_or_init(|| {
            let session = Session::new(&host.context, credentials.clone());
            let catalogs = Catalogs::of_peers(&session, &host.nodes, Some(own));
            (Segments::new(&session, &host.peers), catalogs)
        });
        let revisions = |of: &Credentials| (of.volume.revision, of.groups[0].revision);
        let session = peers.0.session();
        if revisions(&session.credentials()) != revisions(&credentials) {
            session.update(credentials);
        }
        Some(peers)
    }
}
