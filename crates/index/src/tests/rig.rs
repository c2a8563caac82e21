//! A holder that only commits, and a model of what its volume holds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::*;
use stonework_task::{Driver, Session};
use stonework_wire::Priority;

use super::servers::{Servers, VOLUME};
use crate::backend::Backend;
use crate::cleaner::Limits;
use crate::extent::Value;
use crate::walk::{Sight, Walk};
use crate::{Changes, Cleaning, Found, Index, PageCache, Prepared, Target};

/// A block's contents are a window on these bytes, so that gigabytes of them take no memory.
static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
    let mut noise = vec![0; 1 << 22];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut noise);
    noise.into()
});

/// A block that is no hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Invalid,
    /// The block's first bytes.
    Data(u128),
}

impl Content {
    fn of(block: &[u8]) -> Self {
        Self::Data(u128::from_le_bytes(block[..16].try_into().unwrap()))
    }
}

#[derive(Clone, Debug)]
pub enum Edit {
    Write(Range<u64>),
    Trim(Range<u64>),
}

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub volume: VolumeId,
    pub blocks: u64,
    pub code: Code,
    pub groups: usize,
    /// On each group.
    pub quota_parts: u64,
    pub cache_bytes: usize,
    pub limits: Option<Limits>,
}

impl Setup {
    pub fn of(blocks: u64) -> Self {
        Self {
            volume: VOLUME,
            blocks,
            code: Code::ALL[0],
            groups: 1,
            quota_parts: 1 << 40,
            cache_bytes: 64 << 20,
            limits: None,
        }
    }
}

pub struct Rig {
    pub rng: ChaCha8Rng,
    pub servers: Rc<Servers>,
    pub cache: PageCache,
    pub index: Index,
    pub model: BTreeMap<u64, Content>,
    /// The commit at which each block was last written.
    written_at: BTreeMap<u64, u64>,
    pub volume: Volume,
    /// What the last prepared commit has begun to copy for the next.
    pub ahead_parts: u64,
    mark: Mark,
    limits: Limits,
    session: Session,
    driver: Driver,
}

impl Rig {
    pub fn new(setup: Setup, seed: u64) -> Self {
        Self::with_cache(setup, seed, PageCache::new(setup.cache_bytes))
    }

    pub fn with_cache(setup: Setup, seed: u64, cache: PageCache) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let driver = Driver::new(manager().public(), rng.random());
        let volume = first_record(setup);
        let session = Session::new(driver.context(), credentials(&volume));
        let servers = Servers::new(
            driver.context(),
            setup.code,
            setup.groups,
            setup.quota_parts,
        );
        servers.volume.set(setup.volume);
        let limits = setup.limits.unwrap_or(Limits::new(cache.budget_bytes()));
        Self {
            rng,
            index: Index::with_backend(&session, servers.clone(), &cache, limits),
            servers,
            cache,
            model: BTreeMap::new(),
            written_at: BTreeMap::new(),
            ahead_parts: 0,
            mark: volume.mark,
            volume,
            limits,
            session,
            driver,
        }
    }

    pub fn blocks(&self) -> u64 {
        self.volume.blocks()
    }

    pub fn part_blocks(&self) -> u64 {
        stonework_segment::part_blocks(self.volume.code) as u64
    }

    pub fn now(&self) -> Duration {
        self.driver.context().now()
    }

    pub fn spawn<T: 'static>(
        &self,
        future: impl Future<Output = T> + 'static,
    ) -> stonework_task::Task<T> {
        self.driver.context().spawn(future)
    }

    pub fn sleep(&self, duration: Duration) {
        self.run(self.driver.context().sleep(duration));
    }

    pub fn run<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> T {
        let (mut task, deadline) = (self.spawn(future), self.now() + Duration::from_secs(3600));
        loop {
            self.driver.run();
            if let Some(output) = (&mut task).now_or_never() {
                return output;
            }
            let due = self.driver.poll_timeout().filter(|due| *due < deadline);
            self.driver.set_time(due.expect("the task is stuck"));
        }
    }

    /// Another process's index, with a cache of its own.
    pub fn other_client(&self) -> Index {
        self.client_of(self.servers.clone())
    }

    pub fn client_of(&self, servers: Rc<Servers>) -> Index {
        let cache = PageCache::new(self.cache.budget_bytes());
        Index::with_backend(&self.session, servers, &cache, self.limits)
    }

    /// Goes on as a new process, in a new generation.
    pub fn restart(&mut self) {
        self.cache.take_census(&self.volume);
        (self.cache).keep_bookmark(self.volume.id, Default::default());
        self.reopen();
    }

    /// Goes on in a new generation, with a new index of the same process.
    pub fn reopen(&mut self) {
        self.mark.generation.0 += 1;
        self.mark.number = 0;
        let servers = self.servers.clone();
        self.index = Index::with_backend(&self.session, servers, &self.cache, self.limits);
    }

    /// Makes the later commits those of closes.
    pub fn fence(&mut self) {
        self.volume.log.is_fenced = true;
        self.publish();
    }

    pub fn grow(&mut self, blocks: u64) {
        self.volume.size_bytes = blocks * BLOCK_BYTES as u64;
        self.publish();
    }

    pub fn pin(&mut self) {
        let (id, view) = (PinId(self.volume.revision), self.volume.view.clone());
        self.volume.pins.push(Pin {
            id,
            view,
            ..Pin::default()
        });
        self.publish();
    }

    pub fn next_mark(&mut self) -> Mark {
        self.mark.number += 1;
        self.mark
    }

    pub fn random_block(&mut self) -> Bytes {
        let start = self.rng.random_range(0..NOISE.len() - BLOCK_BYTES);
        NOISE.slice(start..start + BLOCK_BYTES)
    }

    /// So many writes of one block each, to different blocks of the range.
    pub fn scattered(&mut self, count: u64, within: Range<u64>) -> Vec<Edit> {
        let length = (within.end - within.start) as usize;
        let picks = rand::seq::index::sample(&mut self.rng, length, length.min(count as usize));
        let mut blocks: Vec<_> = picks.iter().map(|i| within.start + i as u64).collect();
        blocks.sort_unstable();
        (blocks
            .into_iter()
            .map(|block| Edit::Write(block..block + 1)))
        .collect()
    }

    /// Stores the data of ascending edits, and changes the model.
    pub fn pack(&mut self, edits: &[Edit]) -> Changes {
        let (mut changes, mut written) = (Changes::default(), Vec::new());
        for edit in edits {
            match edit.clone() {
                Edit::Write(blocks) => written.extend(blocks),
                Edit::Trim(blocks) => {
                    self.model.extract_if(blocks.clone(), |_, _| true).count();
                    changes.runs.push((blocks, Target::Hole));
                }
            }
        }

        let (mark, mut rest) = (self.next_mark(), &written[..]);
        while !rest.is_empty() {
            let room = self.index.tree().max_segment_blocks();
            let blocks = rest.split_off(..room.min(rest.len())).unwrap();
            let data: Vec<_> = blocks.iter().map(|_| self.random_block()).collect();
            for (&block, bytes) in blocks.iter().zip(&data) {
                self.model.insert(block, Content::of(bytes));
                self.written_at.insert(block, self.volume.view.commit + 1);
            }

            let stored = self.servers.store(mark, data);
            let (segment, mut first) = (stored.line.segment, 0);
            for run in blocks.chunk_by(|a, b| a + 1 == *b) {
                let blocks = run[0]..run[0] + run.len() as u64;
                changes.runs.push((blocks, Target::Data { segment, first }));
                first += run.len() as u16;
            }
            changes.segments.push(stored);
        }
        changes.runs.sort_by_key(|(blocks, _)| blocks.start);
        changes
    }

    /// Prepares a commit, and checks the bound on its parts.
    pub fn prepare(&mut self, changes: Changes, cleaning: Cleaning) -> (Mark, Prepared) {
        let runs = changes.runs.len() + (self.ahead_parts * self.part_blocks()) as usize;
        let copies = self.ahead_parts.max(cleaning.allowed_parts) + cleaning.ahead_parts;
        let bound = self.index.commit_parts(runs) + copies;
        let (mark, index, before) = (
            self.next_mark(),
            self.index.clone(),
            self.servers.used_parts(),
        );
        let prepared = self.run(async move { index.prepare(mark, changes, cleaning).await });
        let taken = self.servers.used_parts() - before;
        assert!(taken <= bound, "{taken} parts, and {bound} were promised");
        self.ahead_parts = prepared.ahead_parts.unwrap_or(0);
        assert!(self.ahead_parts <= cleaning.ahead_parts);
        (mark, prepared)
    }

    /// Returns `has_more`.
    pub fn commit(&mut self, edits: &[Edit], cleaning: Cleaning) -> bool {
        let changes = self.pack(edits);
        let (mark, prepared) = self.prepare(changes, cleaning);
        let changes: Vec<_> = prepared.catalogs.into_iter().map(|(c, _)| c).collect();
        self.sign(mark, prepared.root, &changes);
        prepared.has_more
    }

    /// Commits until the cleaner has no more to do.
    pub fn clean(&mut self, cleaning: Cleaning) {
        assert!(
            (0..5000).any(|_| !self.commit(&[], cleaning)),
            "it never ends"
        );
    }

    /// Makes the record of anybody's commit.
    pub fn sign(&mut self, mark: Mark, root: Vec<u8>, changes: &[CatalogChange]) {
        assert!(root.len() <= View::MAX_ROOT_BYTES);
        self.volume.view = View {
            lost_entries: 0,
            inherits: false,

            commit: self.volume.view.commit + 1,
            mark,
            root,
            catalogs: self.servers.commit(&self.volume.view, mark, changes),
            size_bytes: self.volume.size_bytes,
            stamped_since: Default::default(),
        };
        self.volume.mark = mark;
        self.publish();
    }

    pub fn lookup(&self, index: &Index, blocks: Range<u64>) -> Vec<(u64, Found)> {
        let index = index.clone();
        self.run(async move { index.lookup(blocks).await })
    }

    pub fn live_blocks(&self) -> u64 {
        self.index.usage().now_or_never().unwrap().live_blocks
    }

    /// What the runs hold, if they begin at `start`.
    pub fn contents(&self, mut start: u64, runs: &[(u64, Found)]) -> Vec<(u64, Content)> {
        let mut contents = Vec::new();
        for &(length, found) in runs {
            assert!(length > 0);
            let blocks = start..start + length;
            match found {
                Found::Hole => {}
                Found::Invalid => contents.extend(blocks.map(|block| (block, Content::Invalid))),
                Found::Data { line, first } => {
                    contents.extend(blocks.zip(usize::from(first)..).map(|(block, at)| {
                        assert!(line.live.contains(line.shape.locate(at).unwrap().part));
                        (block, Content::of(&self.servers.block(line.segment, at)))
                    }));
                }
            }
            start += length;
        }
        contents
    }

    pub fn read_all(&self, index: &Index) -> BTreeMap<u64, Content> {
        let (mut contents, mut position) = (BTreeMap::new(), 0);
        while position < self.blocks() {
            let runs = self.lookup(index, position..self.blocks());
            contents.extend(self.contents(position, &runs));
            position += runs.iter().map(|(length, _)| length).sum::<u64>();
        }
        assert_eq!(position, self.blocks());
        contents
    }

    /// The holder and a new client both read what the model has.
    pub fn check(&self) {
        for index in [&self.index, &self.other_client()] {
            let read = self.read_all(index);
            let mut blocks = read.keys().chain(self.model.keys());
            if let Some(block) = blocks.find(|block| read.get(block) != self.model.get(block)) {
                let (is, should) = (read.get(block), self.model.get(block));
                panic!("block {block} is {is:?}, and should be {should:?}");
            }
        }
    }

    /// Every block bears the commit at which it was written.
    pub fn check_commits(&self) {
        let (tree, all) = (self.index.tree(), 0..self.blocks());
        let sights = self.run(async move {
            let mut walk = Walk::new(&tree, std::slice::from_ref(&all), Priority::Guest);
            let mut sights = Vec::new();
            while !walk.is_finished() {
                walk.advance(|sight| sights.push(sight)).await;
            }
            sights
        });
        for sight in sights {
            if let Sight::Extent(extent) = sight
                && let Value::Data { commit, .. } = extent.value
            {
                assert!((extent.start..extent.end).all(|b| self.written_at[&b] == commit));
            }
        }
    }

    pub fn was_rewritten(&self, block: u64, since_commit: u64) -> bool {
        self.written_at.get(&block) > Some(&since_commit)
    }

    pub fn free_parts(&self) -> u64 {
        self.servers.free_parts()
    }

    fn publish(&mut self) {
        self.volume.revision += 1;
        self.session.update(credentials(&self.volume));
    }
}

pub fn manager() -> &'static NodeKey {
    static KEY: LazyLock<NodeKey> = LazyLock::new(|| NodeKey::from_seed([1; 32]));
    &KEY
}

pub fn credentials(volume: &Volume) -> Credentials {
    let signed = Signed::new(volume.clone(), manager());
    Credentials {
        volume: signed.verified_before().unwrap(),
        groups: Vec::new(),
        endpoints: Vec::new(),
        demands: Demands::default(),
        grant: None,
        keys: Vec::new(),
    }
}

pub fn first_record(setup: Setup) -> Volume {
    let seat = LogSeat {
        server: ServerId(0),
        start: Start(0),
    };
    let share = |group| Share {
        group: GroupId(group),
        epoch: Epoch(1),
        quota_parts: setup.quota_parts,
        pinned: Default::default(),
    };
    Volume {
        id: setup.volume,
        revision: 1,
        size_bytes: setup.blocks * BLOCK_BYTES as u64,
        block_bytes: BLOCK_BYTES as u32,
        code: setup.code,
        limits: Default::default(),
        generation: Generation(1),
        user: None,
        last_writer: Incarnation(0),
        log: Log {
            id: LogId(1),
            members: vec![seat; setup.code.log().width()],
            quota_bytes: 0,
            is_fenced: false,
            lost_members: Default::default(),
            reseating: Default::default(),
            sharing: None,
        },
        mark: Mark {
            generation: Generation(1),
            number: 0,
        },
        view: View::default(),
        pins: Vec::new(),
        shares: (0..setup.groups as u32).map(share).collect(),
        ancestry: Default::default(),
        is_deleted: false,
        trashed_at_seconds: None,
        grants: Default::default(),
        name: "v".into(),
        keys: Vec::new(),
    }
}

/// Up to `count` ascending edits of all sizes, which gather in a few regions of the volume.
pub fn random_edits(rig: &mut Rig, count: usize) -> Vec<Edit> {
    let (blocks, rng) = (rig.blocks(), &mut rig.rng);
    let mut starts: Vec<u64> = (0..count)
        .map(|_| {
            let region = [0, blocks / 3, blocks - blocks.min(70_000)][rng.random_range(0..3)];
            let width = 1 << rng.random_range(8..19);
            (region + rng.random_range(0..width)) % blocks
        })
        .collect();
    starts.sort_unstable();
    starts.dedup();

    let ends = starts.iter().skip(1).copied().chain([blocks]);
    let edits = starts.iter().zip(ends).map(|(&start, limit)| {
        let mut up_to = |longest: u64| start..limit.min(start + rng.random_range(1..=longest));
        let options = [up_to(1), up_to(16), up_to(1500), up_to(300), up_to(blocks)];
        let [one, few, many, trim, huge_trim] = options;
        match rng.random_range(0..1000) {
            0..800 => Edit::Write(one),
            800..930 => Edit::Write(few),
            930..935 => Edit::Write(many),
            935..997 => Edit::Trim(trim),
            _ => Edit::Trim(huge_trim),
        }
    });
    edits.collect()
}

pub fn random_cleaning(rng: &mut ChaCha8Rng) -> Cleaning {
    Cleaning {
        wanted_parts: [0, 1, 5, 1000][rng.random_range(0..4)],
        allowed_parts: [0, 1, 3, 40][rng.random_range(0..4)],
        recount: rng.random_ratio(1, 8),
        ahead_parts: [0, 0, 2, 40][rng.random_range(0..4)],
        is_gentle: false,
    }
}

/// Limits under which even a small volume has several windows, and censuses that take many commits.
pub fn random_limits(rng: &mut ChaCha8Rng) -> Option<Limits> {
    rng.random::<bool>().then(|| Limits {
        steps: 1 << rng.random_range(10..16),
        window_bytes: 1 << rng.random_range(10..16),
        victim_bytes: 1 << rng.random_range(10..16),
        dead_segments: 1 << rng.random_range(0..8),
    })
}
