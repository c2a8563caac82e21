//! What lying servers say about a shared log, and what lying sharers put into one.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use stonework_lab_history::Value;
use stonework_lab_lying_host::invent_announcements;
use stonework_log::replica::{self, TagKey};
use stonework_map::{Digest, Grant, NodeKey, Position, Signed};
use stonework_seal::lies::entry_with_junk;
use stonework_task::Session;
use stonework_wire::{
    Ask, Body, EntryHeader, EntryKind, EntryName, Finished, Highest, Named, Priority, Refusal,
    Replica, Reply, Sectors,
};

use super::Sharer;
use crate::history::pattern;
use crate::liar::Knowledge;
use crate::{Lie, NodeId, World, keys};

impl Lie {
    /// Every liar acknowledges every entry, with true tags or with junk, and keeps answering for a log
    /// that is closed. `salt` differs from request to request.
    pub(crate) fn answer_sharer(
        self,
        ask: &Ask,
        salt: u64,
        knowledge: &Knowledge,
    ) -> Option<Result<Reply, Refusal>> {
        let unit = replica::unit_sectors(knowledge.latest);
        let highest = |named, sectors: &Range<u64>| {
            Reply::Highest(Box::new(Highest {
                named,
                end: sectors.end.checked_next_multiple_of(unit).unwrap_or(0),
                ..Highest::default()
            }))
        };
        Some(Ok(match (ask, self) {
            (Ask::Store { .. }, Self::Corrupt) => Reply::Tags(vec![[7; 16]; 12]),
            (Ask::Store { replica, .. }, _) => {
                knowledge.tags(replica).unwrap_or(Reply::Tags(Vec::new()))
            }
            (Ask::Confirm, _) => Reply::Done,
            (Ask::Announce(_), Self::Deny) => Reply::Number(0),
            (Ask::Announce(_), Self::Boast) => Reply::Number(u64::MAX - 1),
            (Ask::Announce(it), Self::Invent) => {
                Reply::Number(it.named.name.number.saturating_add(salt % 500))
            }
            (Ask::Highest { sectors, .. }, Self::Deny) => highest(Vec::new(), sectors),
            (Ask::Highest { sectors, .. }, Self::Boast | Self::Invent) => {
                let (number, salt) = if self == Self::Boast {
                    (u64::MAX, 0)
                } else {
                    (1 << (salt % 32), salt)
                };
                let name = EntryName {
                    number,
                    digest: Digest::HIGHEST,
                };
                let sectors_of_it = Sectors {
                    start: sectors.start.saturating_add(salt % 3),
                    end: sectors.end.saturating_sub(salt % 5),
                    is_trim: salt.is_multiple_of(2),
                };
                let extremes =
                    [(0, u64::MAX), (u64::MAX, 0)].get(salt.wrapping_sub(1) as usize % 11);
                let sectors_of_it = extremes.map_or(sectors_of_it, |&(start, end)| Sectors {
                    start,
                    end,
                    ..sectors_of_it
                });
                let named = Named {
                    name,
                    sectors: sectors_of_it,
                };
                let mut reply = highest(vec![named], sectors);
                if salt % 4 < 2 {
                    invent_announcements(ask, &mut reply, number, unit);
                }
                reply
            }
            (Ask::Fetch(_), Self::Deny) => Reply::Denied,
            (Ask::Fetch(_), Self::Boast) => return Some(Err(Refusal::NeedsClose)),
            _ => return None,
        }))
    }
}

impl Knowledge<'_> {
    fn tags(&self, replica: &Replica) -> Option<Reply> {
        let (own, _) = self.latest.log.seat_of(self.server)?;
        let name = replica.header.name(&replica.seal);
        let tag =
            |(to, key)| TagKey::new(keys::server(self.server), key).tag(self.latest, own, to, name);
        let keys = &self.latest.log.sharing.as_ref()?.keys;
        Some(Reply::Tags((0..).zip(keys).map(tag).collect()))
    }
}

/// An entry of a lying sharer. Members are named by their positions in the log.
#[derive(Clone, Debug)]
pub struct FalseWrite {
    /// What it writes.
    pub sectors: Range<u64>,
    /// Its number. A correct writer's is about the simulator's time in microseconds.
    pub time: u64,
    /// The members whose hashes in the seal are junk.
    pub junk: Vec<Position>,
    /// The members that it is sent to.
    pub reaches: Vec<Position>,
    /// The members that are shown its tags, however few those are.
    pub tags_reach: Vec<Position>,
    /// Whether junk stands in for the tags that it has not got.
    pub forges_tags: bool,
    /// Whether it lacks the writer's signature.
    pub is_unsigned: bool,
}

impl FalseWrite {
    /// A number above every correct writer's guess, which all members take.
    pub const AHEAD: u64 = 1 << 50;

    /// A number that a member takes only once [`World::advance_clock`] has been called for it.
    pub const LEAP: u64 = replica::MAX_UNCHECKED_NUMBER + Self::AHEAD;

    /// A write to a log of six members that is not announced, and has no tags passed on.
    pub fn new(sectors: Range<u64>, time: u64) -> Self {
        Self {
            sectors,
            time,
            junk: Vec::new(),
            reaches: (0..6).collect(),
            tags_reach: Vec::new(),
            forges_tags: false,
            is_unsigned: false,
        }
    }
}

impl World {
    /// Has a lying sharer ask the members at these positions these things, and returns once it has sent them.
    pub fn ask_falsely(
        &mut self,
        node: NodeId,
        positions: &[Position],
        asks: Vec<(Ask, Bytes)>,
    ) -> Option<()> {
        let Sharer::Lying(session, _) = self.sharer(node)? else {
            return None;
        };
        let session = session.clone();
        self.inform_liar(node, &session);
        self.turn(node, |_| {
            let (mut round, log) = (session.round(Priority::Guest), &session.volume().log);
            for (ask, payload) in asks {
                let body = Body::Shared { log: log.id, ask };
                for &position in positions {
                    let server = log.members[usize::from(position)].server;
                    round.send(server, body.clone(), payload.clone());
                }
            }
        })
    }

    fn inform_liar(&mut self, node: NodeId, session: &Session) {
        let credentials = (self.nodes[&node].attachment).and_then(|id| self.credentials_of(id));
        if let Some(credentials) = credentials.filter(|it| it.grant.is_some()) {
            session.update(credentials);
        }
    }

    /// Has a lying sharer send an entry to the newest log that it may know of. If it is a writer's and is
    /// signed, it may take effect at any time during the attachment, since it has no time of its own.
    pub fn write_falsely(&mut self, node: NodeId, write: FalseWrite) -> Option<()> {
        let Sharer::Lying(session, since) = self.sharer(node)? else {
            return None;
        };
        let (session, since) = (session.clone(), *since);
        let key = self.attachment(self.nodes[&node].attachment?).key;
        self.inform_liar(node, &session);

        let grant = session.credentials().grant.clone()?;
        let number = self.judge.borrow_mut().history.tick();
        if grant.may_write && !write.is_unsigned {
            let history = &mut self.judge.borrow_mut().history;
            history.begin_write_since(node, write.sectors.clone(), Value::Written(number), since);
        }
        self.note(|| format!("node {node} writes {number:#x} falsely: {write:?}"));

        let context = session.context().clone();
        context
            .spawn(async move { send(session, (&key, grant.signed()), write, number).await })
            .detach();
        self.network
            .schedule(self.now, crate::network::Event::Timer(node));
        Some(())
    }
}

async fn send(
    session: Session,
    (key, grant): (&NodeKey, &Signed<Grant>),
    write: FalseWrite,
    number: u64,
) {
    let (volume, FalseWrite { sectors, .. }) = (session.volume(), &write);
    let (log, data) = (&volume.log, pattern(number, sectors.clone()));
    let mut encryptor = session.own_cipher().encryptor(stonework_map::Grain::Sector);
    let data = encryptor.apply(sectors.start, data.into());
    let header = EntryHeader {
        log: log.id,
        number: write.time,
        kind: EntryKind::Shared(Sectors {
            start: sectors.start,
            end: sectors.end,
            is_trim: false,
        }),
    };
    let (seal, fragments) = entry_with_junk(volume.code.log(), &[&data], &write.junk);
    let name = header.name(&seal);
    let mut author = replica::sign(key, grant, name);
    author.signature[0] ^= u8::from(write.is_unsigned);

    let mut round = session.round(Priority::Guest);
    for &position in &write.reaches {
        let replica = Box::new(Replica {
            header,
            seal: seal.clone(),
            author: author.clone(),
            positions: vec![position],
        });
        let (at, is_write_back) = (usize::from(position), true);
        let ask = Ask::Store {
            replica,
            is_write_back,
        };
        round.send(
            log.members[at].server,
            Body::Shared { log: log.id, ask },
            fragments[at].clone(),
        );
    }

    let mut tags = vec![None; log.members.len()];
    let gather = async {
        loop {
            let answer = round.next().await;
            if let Ok(Reply::Tags(own)) = answer.result {
                tags[usize::from(write.reaches[answer.index])] = Some(own);
            }
        }
    };
    session
        .context()
        .timeout::<()>(Duration::from_millis(3), gather)
        .await;

    for to in write.tags_reach.iter().copied().map(usize::from) {
        let tag = |(from, own): (Position, &Option<Vec<_>>)| {
            let tag = own.as_ref().and_then(|own| own.get(to).copied());
            Some((from, tag.or(write.forges_tags.then_some([1; 16]))?))
        };
        let ask = Ask::Collect {
            tags: vec![(name, (0..).zip(&tags).filter_map(tag).collect())],
            finished: Finished::default(),
        };
        round.send(
            log.members[to].server,
            Body::Shared { log: log.id, ask },
            Bytes::new(),
        );
    }
}
