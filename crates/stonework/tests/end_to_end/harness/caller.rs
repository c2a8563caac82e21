//! Asking real servers in their own protocol, with any key and any records.

use bytes::Bytes;
use stonework_control::ManagerClient;
use stonework_log::replica;
use stonework_map::{
    BLOCK_BYTES, Credentials, Endpoint, Grant, Group, Incarnation, MAX_PART_ROWS, Mark, Mode,
    NodeKey, Petition, SegmentId, Shape, Signed, Verified,
};
use stonework_net::Connection;
use stonework_seal::{Column, EntrySeal, SealedSegment};
use stonework_wire::*;

use super::{TIMEOUT, eventually};

/// Does what a client does before its first request: it takes the volume, or asks for a shared log.
pub fn open(manager: &mut ManagerClient, volume: &str) -> Credentials {
    let found = manager.find(volume).unwrap();
    let (mut credentials, incarnation) = (found.credentials, Incarnation(rand::random()));
    eventually("the volume is open", || {
        let (record, mode) = (&credentials.volume, credentials.demands.mode);
        let after = record.generation;
        let petition = match mode {
            Mode::Sole if !found.attachment.access.may_write() => return true,
            Mode::Sole if record.last_writer != incarnation => {
                Petition::Open { incarnation, after }
            }
            Mode::Sole => return true,
            _ if !record.is_shared() => Petition::Share,
            Mode::Shared if record.log.quota_bytes == 0 => Petition::Retire(record.log.id),
            _ => return true,
        };
        if let Ok(newer) = manager.petition(found.attachment.id, record.id, petition) {
            credentials = newer;
        }
        false
    });
    credentials
}

pub fn first_group(credentials: &Credentials) -> &Verified<Group> {
    (credentials.group(credentials.volume.shares[0].group)).unwrap()
}

/// One link to a server, on which every request shows the same records.
pub struct Caller {
    pub link: Connection,
    pub shown: Shown,
    /// The revision that its requests claim to know.
    revision: u64,
}

impl Caller {
    pub fn new(
        key: &NodeKey,
        to: &Endpoint,
        target: &Credentials,
        grant: Option<Signed<Grant>>,
    ) -> Self {
        let signed = target.signed();
        Self {
            link: Connection::connect(&to.address, key, &to.key, PROTOCOL_NAME, TIMEOUT).unwrap(),
            shown: Shown {
                volume: signed.volume,
                groups: signed.groups,
                grant,
            },
            revision: target.volume.revision,
        }
    }

    pub fn frame(&self, id: u64, body: Body, payload: Bytes) -> Vec<u8> {
        let request = Request {
            id,
            volume: self.shown.volume.claim().id,
            revision: self.revision,
            shown: Some(self.shown.clone().into()),
            priority: Priority::Guest,
            body,
            payload,
        };
        let mut frame = Vec::new();
        let payload = request.encode(&mut frame);
        frame.extend(payload);
        frame
    }

    /// Nothing if the server hangs up.
    pub fn receive(&mut self) -> Option<Response> {
        let frame = self.link.receive(MAX_MESSAGE_BYTES).ok()?;
        Some(Response::decode(frame.into()).unwrap())
    }

    /// Asks again if it is told of a newer record, as a thief would. Nothing if the server hangs up.
    pub fn ask(&mut self, body: Body, payload: Bytes) -> Option<Result<Reply, Refusal>> {
        let mut answer = None;
        eventually("the server is ready", || {
            let sent = self
                .link
                .send(&self.frame(1, body.clone(), payload.clone()));
            answer = sent.ok().and_then(|()| self.receive()).map(|it| it.result);
            match &answer {
                Some(Err(Refusal::Superseded(newer))) if newer.claim().revision > self.revision => {
                    self.revision = newer.claim().revision;
                    false
                }
                answer => *answer != Some(Err(Refusal::Busy)),
            }
        });
        answer
    }
}

/// Whether a member of the first group lets `key` read anything of `target`, and write anything, in
/// either mode.
pub fn rights_at(
    key: &NodeKey,
    grant: Option<Signed<Grant>>,
    target: &Credentials,
    to: &Endpoint,
) -> (bool, bool) {
    // Each key has data of its own, since any reader may pass on an entry that a writer has made.
    let data = key.public().0.repeat(BLOCK_BYTES / 32);
    let (volume, group) = (&target.volume, first_group(target));
    let (log, code, generation) = (volume.log.id, volume.code, volume.generation);
    let segment = SegmentId {
        volume: volume.id,
        group: group.id,
        mark: Mark {
            generation,
            number: 1 << 40,
        },
        counter: 0,
    };

    let highest = Ask::Highest {
        sectors: 0..8,
        wants_data: true,
    };
    let reads = [
        Body::GetPart { segment, part: 0 },
        Body::GetNode {
            group: group.id,
            node: volume.view.catalog(group.id).node,
        },
        Body::Shared { log, ask: highest },
        Body::List { log },
        Body::Current {
            revision: volume.revision,
        },
    ];

    let shape = Shape::new(code, MAX_PART_ROWS, 1).unwrap();
    let mut sealed = SealedSegment::new(&segment.name(), shape, &[data.clone().into()]);
    let column = segment.column_at(group.position_of(&to.key).unwrap_or(0), code);
    let Column { evidence, leaves } = sealed.columns.swap_remove(column.into());
    let mut writes = vec![(
        Body::Put {
            segment,
            epoch: group.epoch,
            shape,
            evidence,
        },
        leaves,
    )];

    let position = volume.log.seat_of(to.server).map_or(0, |seat| seat.0);
    let (seal, mut fragments) = EntrySeal::new(code.log(), &[&data]);
    let fragment = fragments.swap_remove(position.into());
    let header = |kind| EntryHeader {
        log,
        number: 1,
        kind,
    };
    if let Some(grant) = &grant {
        let header = header(EntryKind::Shared(Sectors {
            start: 0,
            end: 8,
            is_trim: false,
        }));
        let author = replica::sign(key, grant, header.name(&seal));
        let replica = Box::new(Replica {
            header,
            seal: seal.clone(),
            author,
            positions: vec![position],
        });
        let ask = Ask::Store {
            replica,
            is_write_back: true,
        };
        writes.push((Body::Shared { log, ask }, fragment.clone()));
    }
    writes.push((
        Body::Append {
            header: header(EntryKind::Data),
            seal,
            drop_through: 0,
        },
        fragment,
    ));

    // Each try has a link of its own, so that a server that hangs up on one is still put to the next.
    let ask = |body, payload| Caller::new(key, to, target, grant.clone()).ask(body, payload);
    let is_read = |body| matches!(ask(body, Bytes::new()), Some(Ok(_) | Err(Refusal::Missing)));
    let is_written = |(body, payload)| matches!(ask(body, payload), Some(Ok(_)));
    (
        reads.into_iter().any(is_read),
        writes.into_iter().any(is_written),
    )
}

/// The grant that came with these credentials.
pub fn grant_of(credentials: &Credentials) -> Option<Signed<Grant>> {
    credentials.signed().grant
}
