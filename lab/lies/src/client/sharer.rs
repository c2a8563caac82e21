//! The steps of a shared write, which a lying client may take in any order and with any contents.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};

use anyhow::{Context, Result};
use bytes::Bytes;
use stonework_log::replica::{self, TagKey};
use stonework_map::{
    Credentials, Grain, LogCode, NodeKey, Petition, Position, SECTOR_BYTES, ServerId,
};
use stonework_seal::EntrySeal;
use stonework_wire::{
    Announcement, Ask, Body, EntryHeader, EntryKind, EntryName, Finished, Highest, Named, Refusal,
    Replica, Reply, Sectors, Tag,
};

use super::lying_client::LyingClient;

/// An entry that the liar has made up, with the fragment for each position.
#[derive(Clone)]
pub(super) struct Draft {
    pub time: u64,
    pub sectors: Sectors,
    pub seal: EntrySeal,
    pub fragments: Vec<Bytes>,
}

/// The tags that each giver has made, one for each member.
pub(super) type Tags = BTreeMap<ServerId, Vec<Tag>>;

/// A lying client whose volume is shared.
pub(super) struct Sharer<'a> {
    client: LyingClient<'a>,
    /// What it signs its entries with.
    pub key: NodeKey,
}

impl<'a> Deref for Sharer<'a> {
    type Target = LyingClient<'a>;

    fn deref(&self) -> &Self::Target {
        &self.client
    }
}

impl DerefMut for Sharer<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.client
    }
}

impl<'a> Sharer<'a> {
    pub fn new(client: LyingClient<'a>) -> Result<Self> {
        let key = client.target.key(&client.name)?;
        let mut sharer = Self { client, key };
        sharer.await_open_log()?;
        Ok(sharer)
    }

    /// Asks for a shared log with room, as a correct sharer would. Servers may be away, so it goes on
    /// without one in the end.
    fn await_open_log(&mut self) -> Result<()> {
        let next = |Credentials {
                        volume, demands, ..
                    }: &Credentials| {
            let lacks_room =
                volume.log.quota_bytes == 0 && demands.mode == stonework_map::Mode::Shared;
            if !volume.is_shared() {
                Some(Petition::Share)
            } else if lacks_room || demands.retire == Some(volume.log.id) {
                Some(Petition::Retire(volume.log.id))
            } else {
                None
            }
        };
        self.petition(Petition::Share)?;
        self.petition_until(next).map(drop)
    }

    /// Moves to the next log, if this one has been closed. Returns whether it has.
    pub fn reopen(&mut self) -> Result<bool> {
        let log = self.host.volume().log.id;
        self.await_open_log()?;
        let has_moved = self.host.volume().log.id != log;
        self.report().reopenings += usize::from(has_moved);
        Ok(has_moved)
    }

    /// Has the steward close the log, and waits for the next.
    pub fn retire(&mut self) -> Result<()> {
        let log = self.host.volume().log.id;
        let next = |it: &Credentials| (it.volume.log.id == log).then_some(Petition::Retire(log));
        let has_moved = self.petition_until(next)?;
        self.report().reopenings += usize::from(has_moved);
        Ok(())
    }

    pub fn code(&self) -> LogCode {
        self.host.volume().code.log()
    }

    /// The positions in the log of those of these servers that are its members.
    pub fn positions(&self, servers: &[ServerId]) -> Vec<Position> {
        let log = &self.host.volume().log;
        Vec::from_iter(
            servers
                .iter()
                .filter_map(|&server| Some(log.seat_of(server)?.0)),
        )
    }

    /// So many members of the log, drawn at random from outside the league.
    pub fn some_members(&mut self, count: usize) -> Vec<ServerId> {
        self.client.victims(self.log_members(), count)
    }

    /// The most members that a write can do without: the league, and f others.
    pub fn dispensable_members(&mut self) -> Vec<ServerId> {
        self.client
            .league_and(self.log_members(), self.code().faults())
    }

    /// What each member that answers knows of the attacked block.
    fn survey(&mut self) -> Result<BTreeMap<ServerId, Highest>> {
        let (sectors, wants_data) = (self.block_in(SECTOR_BYTES), false);
        let body = self.body(Ask::Highest {
            sectors,
            wants_data,
        });
        let ask = |server| (server, body.clone(), Bytes::new());
        let requests = self.log_members().into_iter().map(ask).collect();
        let answers = self.ask(requests)?;
        let known = answers
            .into_iter()
            .filter_map(|answer| match answer.result {
                Ok(Reply::Highest(highest)) => Some((answer.server, *highest)),
                _ => None,
            });
        Ok(known.collect())
    }

    /// A number above those that the attacked block has.
    pub fn next_time(&mut self) -> Result<u64> {
        let number = |it: Highest| {
            it.named
                .iter()
                .chain(&it.announced)
                .map(|it| it.name.number)
                .max()
        };
        let mut times = Vec::from_iter(self.survey()?.into_values().filter_map(number));
        times.sort_unstable();
        let believed = times.iter().rev().nth(self.code().faults());
        Ok(believed.map_or(1, |time| time.saturating_add(1)))
    }

    /// A write of the attacked block with this seal, at the next number.
    pub fn draft(&mut self, (seal, fragments): (EntrySeal, Vec<Bytes>)) -> Result<Draft> {
        let Range { start, end } = self.block_in(SECTOR_BYTES);
        let is_trim = seal.payload_bytes() == 0;
        Ok(Draft {
            time: self.next_time()?,
            sectors: Sectors {
                start,
                end,
                is_trim,
            },
            seal,
            fragments,
        })
    }

    /// A correct write of the attacked block, or a trim if there is no data.
    pub fn sound_draft(&mut self, data: &[u8]) -> Result<Draft> {
        let data = self.encrypt(Grain::Sector, data);
        self.draft(EntrySeal::new(self.code(), &[&data]))
    }

    /// The longest write that there is, which covers the attacked block.
    pub fn longest_draft(&mut self) -> Result<Draft> {
        let value = &self.plan.values[1];
        let bytes = Sectors::MAX_WRITTEN as usize * SECTOR_BYTES;
        let mut draft = self.sound_draft(&value.repeat(bytes / value.len()))?;
        draft.sectors.start -= draft.sectors.start % Sectors::MAX_WRITTEN;
        draft.sectors.end = draft.sectors.start + Sectors::MAX_WRITTEN;
        Ok(draft)
    }

    pub fn name_of(&self, draft: &Draft) -> EntryName {
        self.header(draft).name(&draft.seal)
    }

    fn header(&self, draft: &Draft) -> EntryHeader {
        EntryHeader {
            log: self.host.volume().log.id,
            number: draft.time,
            kind: EntryKind::Shared(draft.sectors),
        }
    }

    pub fn body(&self, ask: Ask) -> Body {
        let log = self.host.volume().log.id;
        Body::Shared { log, ask }
    }

    /// The requests that give these members their fragments. They pose as a reader's write-backs,
    /// which may take the most room.
    pub fn stores(
        &self,
        draft: &Draft,
        servers: &[ServerId],
    ) -> Result<Vec<(ServerId, Body, Bytes)>> {
        let (credentials, members) = (self.host.credentials(), self.log_members());
        let grant = credentials.grant.as_ref();
        let grant =
            grant.context("the volume is not shared\nhint: attach it to another node too")?;
        let author = replica::sign(&self.key, grant.signed(), self.name_of(draft));
        let store = |position: Position| {
            let replica = Box::new(Replica {
                header: self.header(draft),
                seal: draft.seal.clone(),
                author: author.clone(),
                positions: vec![position],
            });
            let (at, is_write_back) = (usize::from(position), true);
            (
                members[at],
                self.body(Ask::Store {
                    replica,
                    is_write_back,
                }),
                draft.fragments[at].clone(),
            )
        };
        Ok(self.positions(servers).into_iter().map(store).collect())
    }

    /// The members, outside the league, that do not refuse. Those beyond the payloads get none.
    pub fn repliers(
        &mut self,
        body: &Body,
        payloads: impl IntoIterator<Item = Bytes>,
    ) -> Result<Vec<ServerId>> {
        let payloads = payloads.into_iter().chain(std::iter::repeat(Bytes::new()));
        let members = self.log_members().into_iter().zip(payloads);
        let requests = members.map(|(server, payload)| (server, body.clone(), payload));
        let answers = self.ask(requests.collect())?.into_iter();
        let replies = answers.filter(|answer| answer.result.is_ok());
        Ok(replies.map(|answer| answer.server).collect())
    }

    /// The request that announces the entry as the write with this serial.
    pub fn announcement(&self, draft: &Draft, serial: u64) -> Body {
        let (name, sectors) = (self.name_of(draft), draft.sectors);
        self.body(Ask::Announce(Announcement {
            writer: 0,
            serial,
            named: Named { name, sectors },
        }))
    }

    /// The tags of those of these members that take the entry, outside the league.
    pub fn store(&mut self, draft: &Draft, servers: &[ServerId]) -> Result<Tags> {
        let requests = self.stores(draft, servers)?;
        let mut tags = Tags::new();
        for answer in self.ask(requests)? {
            if let Ok(Reply::Tags(given)) = answer.result {
                tags.insert(answer.server, given);
            }
        }
        self.report().commits_acknowledged += tags.len();
        Ok(tags)
    }

    /// Adds the league's tags, which it makes whether it holds the entry or not.
    pub fn collude(&self, draft: &Draft, tags: &mut Tags) {
        let (volume, name) = (self.host.volume(), self.name_of(draft));
        for (&server, key) in &self.league {
            if let Some(((from, _), sharing)) =
                volume.log.seat_of(server).zip(volume.log.sharing.as_ref())
            {
                let tag = |(to, peer)| TagKey::new(key, peer).tag(&volume, from, to, name);
                tags.insert(server, (0..).zip(&sharing.keys).map(tag).collect());
            }
        }
    }

    /// The tags that are meant for the member at this position.
    pub fn tags_for(&self, tags: &Tags, to: Position) -> Vec<(Position, Tag)> {
        let given = |(from, server)| Some((from, *tags.get(&server)?.get(usize::from(to))?));
        (0..).zip(self.log_members()).filter_map(given).collect()
    }

    /// Tells each member to drop what is below the entry, with what `proof` gives for its position.
    pub fn collect(
        &mut self,
        draft: &Draft,
        proof: impl Fn(&Self, Position) -> Vec<(Position, Tag)>,
    ) -> Result<()> {
        let collect = |(to, server)| {
            let ask = Ask::Collect {
                tags: vec![(self.name_of(draft), proof(self, to))],
                finished: Finished::default(),
            };
            (server, self.body(ask), Bytes::new())
        };
        let requests = (0..).zip(self.log_members()).map(collect).collect();
        self.ask(requests).map(drop)
    }

    /// All the steps of a write. Returns the members outside the league that have taken the entry.
    pub fn write(&mut self, draft: &Draft) -> Result<Vec<ServerId>> {
        let mut tags = self.store(draft, &self.log_members())?;
        let takers = tags.keys().copied().collect();
        self.collude(draft, &mut tags);
        self.collect(draft, |sharer, to| sharer.tags_for(&tags, to))?;
        Ok(takers)
    }

    /// Like [`Sharer::write`], but leaves out the takers that may have had the entry from a reader's
    /// write-back. Beside correct clients, a higher one may have superseded it since.
    pub fn write_falsely(&mut self, draft: &Draft) -> Result<Vec<ServerId>> {
        let takers = self.write(draft)?;
        let (name, sectors) = (self.name_of(draft), draft.sectors);
        let body = self.body(Ask::Fetch(Named { name, sectors }));
        let fetch = |&server| (server, body.clone(), Bytes::new());

        let mut answers = self.ask(takers.iter().map(fetch).collect())?;
        let known = self.survey()?;
        let has_higher = |it: &Highest| it.named.iter().any(|it| it.name > name);
        answers.retain(|answer| match &answer.result {
            Ok(Reply::Replica(replica)) => replica.positions.len() == 1,
            Ok(Reply::Denied) => known.get(&answer.server).is_some_and(|it| !has_higher(it)),
            Err(Refusal::NeedsClose | Refusal::Superseded(_) | Refusal::Busy) => false,
            _ => true,
        });
        Ok(answers.iter().map(|answer| answer.server).collect())
    }
}
