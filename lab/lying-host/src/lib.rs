//! Byzantine holders and closers. One has its own key and those of the lying servers, and nothing else.
//!
//! This file has the steps of which a story makes an attack, and `misdeeds.rs` makes them at random.
//! `announcements.rs` has lies of shared mode.

mod announcements;
mod misdeeds;
mod pages;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::*;
use stonework_seal::{Column, lies};
use stonework_task::{Answer, Session};
use stonework_volume::{History, Payload, Placed};
use stonework_wire::{Body, EntryHeader, EntryKind, Priority, Reply};

pub use announcements::{false_announcements, hide_announcements, invent_announcements};
pub use misdeeds::Misdeed;
pub use pages::hostile_index;

/// How long a liar waits for the answers of a round, before it makes do with what it has.
#[derive(Clone, Copy)]
pub enum Patience {
    /// This long, whoever answers.
    Fixed(Duration),
    /// Until all have answered.
    Quorum {
        /// The limit for all but f of the answers.
        longest: Duration,
        /// The further limit for the rest, which may never come.
        grace: Duration,
    },
}

/// The keys of the servers that are in league with a liar.
pub type Accomplices = BTreeMap<ServerId, NodeKey>;

/// What a liar does to each server in one round.
#[derive(Clone, Debug, Default)]
pub struct Spread {
    /// These are sent nothing.
    pub omitted: Vec<ServerId>,
    /// The seal has the hash of junk for these, who are sent that junk.
    pub junk: Vec<ServerId>,
}

impl Spread {
    /// As a correct host would.
    pub fn all() -> Self {
        Self::default()
    }

    /// Nothing for these servers.
    pub fn omitting(servers: impl IntoIterator<Item = u32>) -> Self {
        let omitted = servers.into_iter().map(ServerId).collect();
        Self {
            omitted,
            ..Self::all()
        }
    }

    /// Junk for these servers.
    pub fn with_junk_for(servers: impl IntoIterator<Item = u32>) -> Self {
        let junk = servers.into_iter().map(ServerId).collect();
        Self {
            junk,
            ..Self::all()
        }
    }
}

/// An entry of the log, which may have any number and any bytes.
pub struct FalseEntry {
    /// Its number.
    pub number: u64,
    /// What its header says.
    pub kind: EntryKind,
    /// Its payload.
    pub payload: Vec<u8>,
    /// The data entries that the members are told to drop.
    pub drop_through: u64,
}

impl FalseEntry {
    /// A well-formed entry, whose data must still be added to its payload if it has any.
    pub fn new(number: u64, body: &stonework_volume::Body) -> Self {
        Self {
            number,
            kind: body.kind(),
            payload: Payload::head(History::default(), body),
            drop_through: 0,
        }
    }
}

/// A host that has been given the volume, and does what it likes. Cheap to clone.
#[derive(Clone)]
pub struct LyingHost {
    session: Session,
    patience: Patience,
    accomplices: Rc<dyn Fn() -> Accomplices>,
}

impl LyingHost {
    /// `accomplices` is asked anew for each step, since servers may begin to lie at any time.
    pub fn new(
        session: Session,
        patience: Patience,
        accomplices: impl Fn() -> Accomplices + 'static,
    ) -> Self {
        Self {
            session,
            patience,
            accomplices: Rc::new(accomplices),
        }
    }

    /// The newest credentials that the liar has been given.
    pub fn credentials(&self) -> Rc<Credentials> {
        self.session.credentials()
    }

    /// The newest record that the liar has been given.
    pub fn volume(&self) -> Verified<Volume> {
        self.session.volume()
    }

    /// Takes records that were not meant for it.
    pub fn overhear(&self, credentials: Credentials) {
        self.session.update(credentials);
    }

    /// Sends one petition.
    pub async fn petition(&self, petition: Petition) {
        _ = self.session.petition(petition).await;
    }

    /// Takes the next generation. It shows the fence to nobody.
    pub async fn open(&self) {
        let incarnation = Incarnation(self.session.context().random());
        let after = self.volume().generation;
        self.petition(Petition::Open { incarnation, after }).await;
    }

    /// What servers must have at this address, for readers to see these bytes.
    pub fn encrypt(&self, grain: Grain, address: u64, data: &[u8]) -> Vec<u8> {
        let mut encryptor = self.session.own_cipher().encryptor(grain);
        encryptor
            .apply(address, Bytes::copy_from_slice(data))
            .into()
    }

    /// The mark with this number, in the liar's generation.
    pub fn mark(&self, number: u64) -> Mark {
        let generation = self.volume().generation;
        Mark { generation, number }
    }

    /// The first segment with this mark, on the first group.
    pub fn segment(&self, mark: Mark) -> SegmentId {
        let volume = self.volume();
        SegmentId {
            volume: volume.id,
            group: volume.shares[0].group,
            mark,
            counter: 0,
        }
    }

    /// An entry that fills one block with this byte.
    pub fn write_of(&self, number: u64, block: u64, byte: u8) -> FalseEntry {
        let run = block..block + 1;
        let mut entry = FalseEntry::new(number, &stonework_volume::Body::Data(vec![run]));
        (entry.payload).extend(self.encrypt(Grain::Block, block, &[byte; BLOCK_BYTES]));
        entry
    }

    /// Stores one block under this number. As the volume's first, it is full of this byte.
    pub async fn store(&self, number: u64, byte: u8, spread: &Spread) -> Certified {
        self.put(
            self.segment(self.mark(number)),
            self.encrypt(Grain::Block, 0, &[byte; BLOCK_BYTES]),
            spread,
        )
        .await
    }

    /// Stores a segment, and returns it with whatever receipts it has got.
    pub async fn put(&self, segment: SegmentId, mut data: Vec<u8>, spread: &Spread) -> Certified {
        let group = self.group(segment.group);
        data.resize(data.len().max(1).next_multiple_of(BLOCK_BYTES), 0);
        let shape = Shape::new(group.code, MAX_PART_ROWS, data.len() / BLOCK_BYTES);
        let shape = shape.expect("the data fit a segment");

        let seats = || {
            let seats = group.sources();
            seats.map(|(at, seat)| (segment.column_at(at, group.code), seat.endpoint.server))
        };
        let junk = seats().filter(|(_, server)| spread.junk.contains(server));
        let junk: Vec<_> = junk.map(|(column, _)| column).collect();
        let sealed = lies::segment_with_junk(&segment.name(), shape, &[data.into()], &junk);

        let requests = seats().map(|(column, server)| {
            let Column { evidence, leaves } = sealed.columns[usize::from(column)].clone();
            let body = Body::Put {
                segment,
                epoch: group.epoch,
                shape,
                evidence,
            };
            (server, body, leaves)
        });
        let replies = self.ask(requests, spread).await.into_iter();
        let receipts = replies.filter_map(|reply| match reply {
            Reply::Receipt { signature, .. } => Some(signature),
            _ => None,
        });

        let line = Line {
            segment,
            descriptor: sealed.descriptor,
            shape,
            live: Parts::first(shape.parts()),
        };
        let certificate = self.certify(&Statement::receipt(&line), &group, receipts);
        Certified { line, certificate }
    }

    /// Sends an entry to the log.
    pub async fn append(&self, entry: FalseEntry, spread: &Spread) {
        let volume = self.volume();
        let servers = || volume.log.members.iter().map(|seat| seat.server);
        let junk = (0..).zip(servers());
        let junk = junk.filter(|(_, server)| spread.junk.contains(server));
        let junk: Vec<_> = junk.map(|(position, _)| position).collect();
        let (seal, fragments) = lies::entry_with_junk(volume.code.log(), &[&entry.payload], &junk);

        let body = Body::Append {
            header: EntryHeader {
                log: volume.log.id,
                number: entry.number,
                kind: entry.kind,
            },
            seal,
            drop_through: entry.drop_through,
        };
        let requests = servers().zip(fragments);
        let requests = requests.map(|(server, fragment)| (server, body.clone(), fragment));
        self.ask(requests, spread).await;
    }

    /// Appends a notice which says that the segment holds the volume's first blocks.
    pub async fn announce(&self, number: u64, segment: Certified) {
        let blocks = 0..segment.line.shape.blocks() as u64;
        let placed = Placed {
            segment,
            runs: vec![blocks],
        };
        let notice = stonework_volume::Body::Write(vec![placed]);
        self.append(FalseEntry::new(number, &notice), &Spread::all())
            .await;
    }

    /// A change to the first group's catalog that adds these segments, with their certificates.
    pub fn change(&self, mark: Mark, adds: &[&Certified]) -> (CatalogChange, Vec<Certificate>) {
        let mut adds = adds.to_vec();
        adds.sort_by_key(|added| added.line.segment);
        let change = CatalogChange {
            group: self.segment(mark).group,
            after: self.volume().view.commit,
            mark,
            adds: adds.iter().map(|added| added.line).collect(),
            drops: Vec::new(),
        };
        let certificates = adds.iter().map(|added| added.certificate.clone());
        (change, certificates.collect())
    }

    /// Asks for votes, and returns whatever it has got. If no member votes, the catalog is made up.
    pub async fn amend(
        &self,
        (change, certificates): (CatalogChange, Vec<Certificate>),
        spread: &Spread,
    ) -> VotedCatalog {
        let group = self.group(change.group);
        let body = Body::Amend {
            change: Box::new(change.clone()),
            epoch: group.epoch,
            certificates: (0..).zip(certificates).collect(),
        };
        let servers = group.sources().map(|(_, seat)| seat.endpoint.server);
        let requests = servers.map(|server| (server, body.clone(), Bytes::new()));

        let (mut catalog, mut votes) = (Self::MADE_UP_CATALOG, Vec::new());
        let mut pinned = Default::default();
        for reply in self.ask(requests, spread).await {
            if let Reply::Vote {
                catalog: voted,
                pinned: counted,
                signature,
            } = reply
            {
                (catalog, pinned) = (voted, counted);
                votes.push(signature);
            }
        }
        let vote = Statement::Vote {
            volume: self.volume().id,
            group: group.id,
            after: change.after,
            mark: change.mark,
            catalog,
            pinned,
        };
        VotedCatalog {
            group: group.id,
            catalog,
            pinned,
            votes: self.certify(&vote, &group, votes),
        }
    }

    const MADE_UP_CATALOG: CatalogRoot = CatalogRoot {
        node: Digest::HIGHEST,
        parts: 1,
    };

    /// A commit that keeps the last one's root, and serves all that the manager demands.
    pub fn draft(&self, mark: Mark, catalogs: Vec<VotedCatalog>) -> Commit {
        let credentials = self.session.credentials();
        let groups = credentials.groups.iter();
        Commit {
            lost_entries: 0,
            flattened_blocks: 0,
            barrier: credentials.demands.barriers.demanded(),
            repair: credentials.demands.repair.clone(),
            loan: Default::default(),
            after: credentials.volume.view.commit,
            mark,
            root: credentials.volume.view.root.clone(),
            catalogs,
            epochs: groups.map(|group| (group.id, group.epoch)).collect(),
            pins: credentials.demands.pins.clone(),
            afterwards: Afterwards::Continue,
        }
    }

    /// Asks the manager to sign a commit.
    pub async fn submit(&self, commit: Commit) {
        self.petition(Petition::Commit(Box::new(commit))).await;
    }

    /// Tries to commit these additions to the first group, and keeps the root.
    pub async fn commit(&self, number: u64, adds: &[&Certified]) {
        let (mark, mut catalogs) = (self.mark(number), Vec::new());
        if !adds.is_empty() {
            catalogs.push(self.amend(self.change(mark, adds), &Spread::all()).await);
        }
        self.submit(self.draft(mark, catalogs)).await;
    }

    /// Fills every member's quota, and leaves each member out in turn, so that more is certified than
    /// the quota allows.
    pub async fn hoard(&self, mark: Mark) -> Vec<Certified> {
        let volume = self.volume();
        let (group, mut hoard) = (self.group(volume.shares[0].group), Vec::new());
        for counter in 0..volume.shares[0].quota_parts as u32 * 5 / 4 {
            let omitted = &group.members[counter as usize % group.members.len()];
            let spread = Spread::omitting([omitted.endpoint.server.0]);
            let segment = SegmentId {
                counter,
                ..self.segment(mark)
            };
            let stored = self.put(segment, Vec::new(), &spread).await;
            let receipt = Statement::receipt(&stored.line);
            if stored.certificate.proves(&receipt, &group, &volume) {
                hoard.push(stored);
            }
        }
        hoard
    }

    /// Tries to make the members refuse every manager, and keep a proposal of its own making.
    pub async fn pose_as_the_manager(&self) {
        let (volume, term) = (self.volume(), Term(u64::MAX));
        let proposal = Proposal {
            term,
            volume: stonework_ledger::next::delete(&volume),
        };
        let proposal = Box::new(Signed::new(proposal, &NodeKey::from_seed([0xff; 32])));
        for body in [
            Body::Promise {
                term,
                to: Incarnation(1),
            },
            Body::Propose(proposal),
        ] {
            let members = volume.log.members.iter();
            let requests = members.map(|seat| (seat.server, body.clone(), Bytes::new()));
            self.ask(requests, &Spread::all()).await;
        }
    }

    /// The record of one of the volume's groups.
    ///
    /// A flattening may end amid a misdeed, and take an ancestor's group away. The liar then wrongs another group.
    pub fn group(&self, id: GroupId) -> Verified<Group> {
        let credentials = self.session.credentials();
        let group = credentials.group(id).or(credentials.groups.first());
        group.expect("a volume has a group").clone()
    }

    /// Sends the requests, and returns the answers that come in time from all but its accomplices.
    pub async fn exchange(
        &self,
        requests: impl IntoIterator<Item = (ServerId, Body, Bytes)>,
    ) -> Vec<Answer> {
        let (context, mut round) = (self.session.context(), self.session.round(Priority::Guest));
        let send = |(server, body, payload)| round.send(server, body, payload);
        let mut unanswered: BTreeSet<_> = requests.into_iter().map(send).collect();

        // Each stage ends with its time, or when fewer requests than this are unanswered.
        let stages = match self.patience {
            Patience::Fixed(time) => vec![(time, 0)],
            Patience::Quorum { longest, grace } => {
                vec![(longest, self.volume().code.faults() + 1), (grace, 1)]
            }
        };
        let (accomplices, mut answers) = ((self.accomplices)(), Vec::new());
        for (time, enough) in stages {
            let gather = async {
                while unanswered.len() >= enough {
                    let answer = round.next().await;
                    unanswered.remove(&answer.index);
                    answers.push(answer);
                }
            };
            context.timeout(time, gather).await;
        }
        answers.retain(|answer| !accomplices.contains_key(&answer.server));
        answers
    }

    async fn ask(
        &self,
        requests: impl Iterator<Item = (ServerId, Body, Bytes)>,
        spread: &Spread,
    ) -> Vec<Reply> {
        let requests = requests.filter(|to| !spread.omitted.contains(&to.0));
        let answers = self.exchange(requests).await.into_iter();
        answers.filter_map(|answer| answer.result.ok()).collect()
    }

    /// The correct members' signatures, and those of all the lying ones.
    fn certify(
        &self,
        statement: &Statement,
        group: &Group,
        correct: impl IntoIterator<Item = SeatSignature>,
    ) -> Certificate {
        let accomplices = (self.accomplices)();
        let false_ones = group.sources().filter_map(|(position, seat)| {
            let key = accomplices.get(&seat.endpoint.server)?;
            Some(statement.sign(key, position, seat.since))
        });
        Certificate(correct.into_iter().chain(false_ones).collect())
    }
}
