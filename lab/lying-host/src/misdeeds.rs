//! What a lying host does at random, whether it is a holder, a closer or deposed.
//!
//! Most of each misdeed is right, since the members would otherwise refuse it at once.

#![allow(
    clippy::single_range_in_vec_init,
    reason = "an entry has a list of runs, often of one"
)]

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngCore};
use rand_chacha::ChaCha8Rng;
use stonework_map::*;
use stonework_volume::{Body, History, Payload, Placed};
use stonework_wire::EntryKind;

use super::pages::hostile_index;
use super::{FalseEntry, LyingHost, Spread};

/// A liar takes the whole of a quota only if it has at most so many parts.
const MAX_HOARD_PARTS: u64 = 48;

/// One misdeed.
pub struct Misdeed {
    /// Who commits it.
    pub host: LyingHost,
    /// Decides what it is.
    pub rng: ChaCha8Rng,
    /// Every segment that anybody has stored, the newest last.
    pub known: Vec<Certified>,
}

impl Misdeed {
    /// Does it.
    pub async fn commit(mut self) {
        if self.rng.random_ratio(3, 4) {
            self.host.petition(Petition::Refresh).await;
        }
        let is_closer = self.host.volume().log.is_fenced;
        match self
            .rng
            .random_range(if is_closer { 10..24 } else { 0..24 })
        {
            0..4 => self.write().await,
            4..10 => self.notice().await,
            10..12 => self.squat().await,
            12..19 => self.commit_an_index().await,
            19..21 => self.commit_nothing().await,
            21 => self.hoard().await,
            22 => self.host.open().await,
            _ => self.host.pose_as_the_manager().await,
        }
    }

    /// Appends data, a trim or garbage.
    async fn write(&mut self) {
        let end = self.host.volume().blocks();
        let mut runs = vec![self.pick([0..1, 0..1, 1..2, 0..2, 1..1, end - 1..end + 1])];
        runs.extend(self.rng.random_ratio(1, 4).then_some(0..1));
        let blocks: u64 = runs.iter().map(|run| run.end - run.start).sum();

        let number = self.number();
        let entry = match self.rng.random_range(0..6) {
            0 => FalseEntry::new(number, &Body::Trim(runs)),
            1 => FalseEntry::new(number, &Body::Trim(vec![1..end])),
            _ => {
                let mut entry = FalseEntry::new(number, &Body::Data(runs));
                entry.payload.extend(self.data(blocks));
                entry
            }
        };
        self.append(entry).await;
    }

    /// Appends a notice of a segment, which may be anybody's, of any time, and without a certificate.
    async fn notice(&mut self) {
        let number = self.number();
        let mut segment = match self.any_known().filter(|_| self.rng.random_ratio(1, 3)) {
            Some(known) => known,
            None => self.put(self.host.mark(number)).await,
        };
        self.spoil(&mut segment);

        let blocks = segment.line.shape.blocks() as u64;
        let runs = match self.rng.random() {
            true => vec![0..blocks],
            false => (0..blocks).map(|block| block % 2..block % 2 + 1).collect(),
        };
        let mut placed = vec![Placed { segment, runs }];
        if self.rng.random_ratio(1, 4) {
            let (segment, runs) = (placed[0].segment.clone(), vec![2..2 + blocks]);
            placed.push(Placed { segment, runs });
        }
        let body = self.pick([Body::Write, Body::Pack])(placed);

        let history = History {
            previous: self.number(),
            previous_notice: self.number(),
            acknowledged_below: self.number(),
        };
        let entry = FalseEntry {
            payload: Payload::head(history, &body),
            ..FalseEntry::new(number, &body)
        };
        self.append(entry).await;
    }

    async fn append(&mut self, mut entry: FalseEntry) {
        match self.rng.random_range(0..16) {
            0 => entry.kind = self.pick([EntryKind::Data, EntryKind::Notice]),
            1 => entry.drop_through = self.pick([entry.number, u64::MAX]),
            2 => (entry.payload).truncate(self.rng.random_range(0..entry.payload.len())),
            3 => {
                let at = self.rng.random_range(0..entry.payload.len().min(200));
                entry.payload[at] = self.pick([0, 1, 0xff]);
            }
            _ => {}
        }
        let volume = self.host.volume();
        let spread = self.spread(volume.log.members.iter().map(|seat| seat.server));
        self.host.append(entry, &spread).await;
    }

    /// Stores a segment under an id that a segment has already, or that a later user will want.
    async fn squat(&mut self) {
        let segment = match self.any_known().filter(|_| self.rng.random()) {
            Some(known) => known.line.segment,
            None => self.future_segment(),
        };
        let (data, spread) = (self.data(1), self.group_spread());
        self.host.put(segment, data, &spread).await;
    }

    async fn commit_an_index(&mut self) {
        let (volume, number) = (self.host.volume(), self.number());
        let (mark, mut adds) = (self.host.mark(number), Vec::new());
        for _ in 0..self.rng.random_range(0..3) {
            adds.extend(self.any_known().filter(|_| self.rng.random_ratio(1, 3)));
        }

        let own = self.id(mark);
        let mut others = vec![self.future_segment()];
        others.extend((0..3).filter_map(|_| Some(self.any_known()?.line.segment)));
        let (bytes, root) = hostile_index(&mut self.rng, own, &others, volume.blocks());
        let spread = self.group_spread();
        adds.push(self.host.put(own, bytes, &spread).await);

        let mut catalogs = Vec::new();
        for share in &volume.shares {
            let change = self.change(share.group, mark, &adds);
            let spread = self.group_spread();
            catalogs.push(self.host.amend(change, &spread).await);

            // The members must still have the first catalog when the manager has signed it.
            if self.rng.random_ratio(1, 4) {
                let (rival, spread) = (self.change(share.group, mark, &[]), self.group_spread());
                self.host.amend(rival, &spread).await;
            }
        }
        let draft = self.host.draft(mark, catalogs);
        let root = self.pick([root.clone(), root.clone(), root, draft.root.clone()]);
        self.submit(Commit { root, ..draft }).await;
    }

    /// Adds those segments that are the group's, and drops parts at random.
    fn change(
        &mut self,
        group: GroupId,
        mark: Mark,
        adds: &[Certified],
    ) -> (CatalogChange, Vec<Certificate>) {
        let mut adds = adds.to_vec();
        adds.retain(|added| added.line.segment.group == group);
        adds.sort_by_key(|added| added.line.segment);
        adds.dedup_by_key(|added| added.line.segment);
        adds.iter_mut().for_each(|added| self.spoil(added));

        let (change, certificates) = self.host.change(mark, &adds.iter().collect::<Vec<_>>());
        let mut drops = Vec::new();
        for _ in 0..self.rng.random_range(0..4) {
            let parts = Parts(self.pick([1, 2, !0]));
            drops.extend(self.any_known().map(|known| (known.line.segment, parts)));
        }
        let change = CatalogChange {
            group,
            drops,
            ..change
        };
        (change, certificates)
    }

    /// Commits without a word to any server.
    async fn commit_nothing(&mut self) {
        let number = self.number();
        let mut commit = self.host.draft(self.host.mark(number), Vec::new());
        match self.rng.random_range(0..6) {
            0 => commit.root.clear(),
            1 => commit.root = (0..20).map(|_| self.pick([0, 1, 2, 0xff])).collect(),
            _ => {}
        }
        self.submit(commit).await;
    }

    async fn submit(&mut self, mut commit: Commit) {
        match self.rng.random_range(0..16) {
            0 => commit.afterwards = Afterwards::NewLog,
            1 => commit.afterwards = Afterwards::Release,
            2 => (commit.epochs, commit.pins) = Default::default(),
            3 => (commit.epochs.iter_mut()).for_each(|(_, epoch)| *epoch = Epoch(u32::MAX)),
            4 => commit.catalogs.truncate(1),
            5 => commit.flattened_blocks = 100,
            6 => commit.flattened_blocks = u64::MAX,
            _ => {}
        }
        self.host.submit(commit).await;
    }

    /// Gets more certified than the quota allows, and commits it, announces it or leaves it.
    async fn hoard(&mut self) {
        if self.host.volume().shares[0].quota_parts > MAX_HOARD_PARTS {
            return;
        }
        let number = self.number();
        let hoard = self.host.hoard(self.host.mark(number)).await;
        match self.rng.random_range(0..3) {
            0 => (self.host.commit(number, &hoard.iter().collect::<Vec<_>>())).await,
            1 => {
                let runs = (0..).map(|block| vec![block..block + 1]);
                let placed = hoard.into_iter().zip(runs);
                let placed = placed.map(|(segment, runs)| Placed { segment, runs });
                let notice = FalseEntry::new(number, &Body::Write(placed.collect()));
                self.host.append(notice, &Spread::all()).await;
            }
            _ => {}
        }
    }

    async fn put(&mut self, mark: Mark) -> Certified {
        let blocks = self.pick([1, 1, 2, 2, 2, 70]);
        let (segment, data, spread) = (self.id(mark), self.data(blocks), self.group_spread());
        self.host.put(segment, data, &spread).await
    }

    /// Now and then, changes something about a segment that its receipts may not cover.
    fn spoil(&mut self, Certified { line, certificate }: &mut Certified) {
        let signatures = &mut certificate.0;
        match self.rng.random_range(0..20) {
            0 => line.live = Parts(self.pick([0, 1, 2, !0])),
            1 => line.shape = Shape::new(line.shape.code(), 1, 4).expect("it is a shape"),
            2 => _ = signatures.pop(),
            3 => {
                *signatures = signatures
                    .iter()
                    .flat_map(|&one| [one; 2])
                    .take(6)
                    .collect()
            }
            4 | 5 => signatures.push(SeatSignature {
                position: self.pick([0, u8::MAX]),
                since: Epoch(self.pick([0, 2, u32::MAX])),
                signature: [0; 64],
            }),
            _ => {}
        }
    }

    /// One of the next few numbers, so that misdeeds often meet. Now and then it is old or the last.
    fn number(&mut self) -> u64 {
        let volume = self.host.volume();
        let last = if volume.log.is_fenced {
            0
        } else {
            volume.mark.number
        };
        match self.rng.random_range(0..32) {
            0 => u64::MAX,
            1 => last,
            _ => last.saturating_add(self.rng.random_range(1..4)),
        }
    }

    fn id(&mut self, mark: Mark) -> SegmentId {
        SegmentId {
            group: self.pick(self.host.volume().shares.clone()).group,
            counter: self.pick([0, 0, 0, 0, 1, u32::MAX]),
            ..self.host.segment(mark)
        }
    }

    fn future_segment(&mut self) -> SegmentId {
        let mark = Mark {
            generation: Generation(self.host.volume().revision + self.rng.random_range(1..5)),
            number: self.rng.random_range(1..5),
        };
        self.host.segment(mark)
    }

    /// Mostly one of the newest.
    fn any_known(&mut self) -> Option<Certified> {
        let count = self.pick([3, 3, 12]);
        let newest = &self.known[self.known.len().saturating_sub(count)..];
        newest.choose(&mut self.rng).cloned()
    }

    fn data(&mut self, blocks: u64) -> Vec<u8> {
        let mut word = [0; 8];
        self.rng.fill_bytes(&mut word);
        word.repeat(blocks as usize * BLOCK_BYTES / word.len())
    }

    fn group_spread(&mut self) -> Spread {
        let group = self.host.group(self.host.volume().shares[0].group);
        self.spread(group.sources().map(|(_, seat)| seat.endpoint.server))
    }

    /// Wrongs as many servers as a quorum can do without, or a few more.
    fn spread(&mut self, servers: impl Iterator<Item = ServerId>) -> Spread {
        let count = self.host.volume().code.faults() * self.pick([0, 0, 1, 1, 1, 2, 3]);
        let wronged = servers.choose_multiple(&mut self.rng, count).into_iter();
        let (junk, omitted) = wronged.partition(|_| self.rng.random_ratio(1, 3));
        Spread { omitted, junk }
    }

    fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> T {
        let picked = items.into_iter().choose(&mut self.rng);
        picked.expect("there are choices")
    }
}
