//! A guest that knows what each of its blocks must hold.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_sim::{Action, NodeId, Setup, World};
use stonework_volume::{Counters, Error, Holder, Reply, Request};

pub const BLOCK: u64 = 4096;

/// Long enough for whatever a calm cluster does at once.
pub const MOMENT: Duration = Duration::from_millis(50);

const TICK: Duration = Duration::from_micros(100);
const PATIENCE: Duration = Duration::from_secs(60);

/// A request that has begun.
pub struct Pending {
    pub request: Request,
    outcome: Rc<RefCell<Option<Result<Reply, Error>>>>,
}

impl Pending {
    pub fn outcome(&self) -> Option<Result<Reply, Error>> {
        self.outcome.borrow().clone()
    }
}

pub struct Guest {
    pub world: World,
    pub node: NodeId,
    pub rng: ChaCha8Rng,
    /// The time that the guest has waited.
    pub elapsed: Duration,
    /// The blocks that have been written, as of the writes that have been taken as acknowledged.
    blocks: BTreeMap<u64, Vec<u8>>,
}

impl Guest {
    pub fn new(setup: Setup) -> Self {
        Self::in_world(World::new(setup, 1))
    }

    pub fn in_world(world: World) -> Self {
        let mut guest = Self {
            world,
            node: 0,
            rng: ChaCha8Rng::seed_from_u64(1),
            elapsed: Duration::ZERO,
            blocks: BTreeMap::new(),
        };
        guest.take_over();
        guest
    }

    /// Goes on with a new holder on a new host, once that has opened the volume.
    pub fn take_over(&mut self) {
        self.world.attach();
        self.node = self.world.start_holder().expect("a manager is up");
        self.read(0..1);
    }

    /// Kills the holder, and goes on with a new one.
    pub fn crash(&mut self) {
        self.world.kill(self.node);
        self.take_over();
    }

    pub fn step(&mut self, action: Action) {
        self.world.step(action, MOMENT);
    }

    pub fn ask<T>(&mut self, question: impl FnOnce(&Holder) -> T) -> T {
        let mut answer = None;
        (self.world).tell_holder(self.node, |holder| answer = Some(question(holder)));
        answer.expect("the holder runs")
    }

    pub fn counters(&mut self) -> Counters {
        self.ask(Holder::counters)
    }

    pub fn stored_parts(&self) -> u64 {
        let judge = self.world.judge.borrow();
        let catalogs = &judge.latest_record().view.catalogs;
        catalogs.iter().map(|(_, root)| root.parts).sum()
    }

    pub fn quota_parts(&self) -> u64 {
        let judge = self.world.judge.borrow();
        let shares = &judge.latest_record().shares;
        shares.iter().map(|share| share.quota_parts).sum()
    }

    /// A write of bytes that no other write has.
    pub fn new_write(&mut self, bytes: Range<u64>) -> Request {
        let unit: [u8; 61] = std::array::from_fn(|_| self.rng.random());
        let length = (bytes.end - bytes.start) as usize;
        let mut data = unit.repeat(length.div_ceil(unit.len()));
        data.truncate(length);
        Request::Write {
            offset: bytes.start,
            data: data.into(),
        }
    }

    /// Begins these requests in one turn.
    pub fn begin_all(&mut self, requests: Vec<Request>) -> Vec<Pending> {
        let pending = requests.into_iter().map(|request| Pending {
            request,
            outcome: Rc::default(),
        });
        let pending: Vec<_> = pending.collect();
        self.world.with_holder(self.node, |holder| {
            let calls = pending.iter().map(|one| {
                let (call, outcome) = (holder.call(one.request.clone()), one.outcome.clone());
                async move { drop(outcome.replace(Some(call.await))) }
            });
            let all = futures::future::join_all(calls);
            async move { drop(all.await) }
        });
        pending
    }

    pub fn begin(&mut self, request: Request) -> Pending {
        self.begin_all(vec![request]).remove(0)
    }

    pub fn begin_write(&mut self, bytes: Range<u64>) -> Pending {
        let write = self.new_write(bytes);
        self.begin(write)
    }

    /// Lets time pass until the condition holds.
    pub fn wait_until(&mut self, mut condition: impl FnMut() -> bool) {
        let deadline = self.elapsed + PATIENCE;
        while !condition() {
            assert!(self.elapsed < deadline, "stalled: {:?}", self.counters());
            self.world.run_for(TICK);
            self.elapsed += TICK;
        }
    }

    /// Waits for the request, and notes what it has changed.
    pub fn finish(&mut self, pending: Pending) -> Result<Reply, Error> {
        self.wait_until(|| pending.outcome.borrow().is_some());
        let reply = pending.outcome.take().expect("it has ended")?;

        let bytes = pending.request.bytes();
        let blocks = bytes.start / BLOCK..bytes.end.div_ceil(BLOCK);
        let within = |block: u64| {
            let start = block * BLOCK;
            (bytes.start.max(start) - start) as usize..(bytes.end - start).min(BLOCK) as usize
        };
        match &pending.request {
            Request::Write { data, .. } => {
                let mut data = data.clone();
                for block in blocks {
                    let contents = (self.blocks.entry(block)).or_insert(vec![0; BLOCK as usize]);
                    contents[within(block)].copy_from_slice(&data.split_to(within(block).len()));
                }
            }
            Request::Trim { .. } => {
                for (&block, contents) in self.blocks.range_mut(blocks) {
                    contents[within(block)].fill(0);
                }
            }
            Request::Read { .. } | Request::Status { .. } | Request::Difference { .. } => {}
        }
        Ok(reply)
    }

    pub fn call(&mut self, request: Request) -> Result<Reply, Error> {
        let pending = self.begin(request);
        self.finish(pending)
    }

    pub fn write(&mut self, bytes: Range<u64>) -> Result<Reply, Error> {
        let write = self.new_write(bytes);
        self.call(write)
    }

    pub fn trim(&mut self, bytes: Range<u64>) {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        assert_eq!(self.call(Request::Trim { offset, length }), Ok(Reply::Done));
    }

    pub fn read(&mut self, bytes: Range<u64>) -> Bytes {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        match self.call(Request::Read { offset, length }) {
            Ok(Reply::Read { data, .. }) => data.into_bytes(),
            other => panic!("a read has ended with {other:?}"),
        }
    }

    /// Writes a range in pieces of 1 MiB.
    pub fn fill(&mut self, bytes: Range<u64>) {
        for start in bytes.clone().step_by(1 << 20) {
            self.write(start..bytes.end.min(start + (1 << 20))).unwrap();
        }
    }

    /// Reads the range, which must hold what was written.
    pub fn check(&mut self, bytes: Range<u64>) {
        let (mut offset, mut read) = (bytes.start, self.read(bytes.clone()));
        assert_eq!(read.len() as u64, bytes.end - bytes.start);
        while !read.is_empty() {
            let (block, within) = (offset / BLOCK, (offset % BLOCK) as usize);
            let found = read.split_to(read.len().min(BLOCK as usize - within));
            let expected = self
                .blocks
                .get(&block)
                .map_or(&[0; BLOCK as usize][..], |b| b);
            assert!(
                found == expected[within..][..found.len()],
                "block {block} is wrong"
            );
            offset += found.len() as u64;
        }
    }

    /// Reads the whole blocks of a write that has not ended. Each must be as it was, or as that has it.
    pub fn check_beside(&mut self, write: &Pending) {
        let Request::Write { offset, data } = &write.request else {
            panic!("it is no write");
        };
        let read = self.read(write.request.bytes());
        assert_eq!(read.len(), data.len());
        let pairs = read.chunks(BLOCK as usize).zip(data.chunks(BLOCK as usize));
        for (block, (found, new)) in (offset / BLOCK..).zip(pairs) {
            let old = (self.blocks.get(&block)).map_or(&[0; BLOCK as usize][..], |b| b);
            assert!(found == old || found == new, "block {block} is wrong");
        }
    }

    /// Reads every MiB that has been written to.
    pub fn check_all(&mut self) {
        let size_bytes = self.world.setup.blocks * BLOCK;
        let mut starts: Vec<_> = self
            .blocks
            .keys()
            .map(|block| block / 256 * 256 * BLOCK)
            .collect();
        starts.dedup();
        for start in starts {
            self.check(start..size_bytes.min(start + 256 * BLOCK));
        }
    }

    /// Makes so many writes of so many blocks each, `depth` at a time, at random within `blocks`. All
    /// must succeed. Gives the time that the slowest has taken.
    pub fn overwrite(
        &mut self,
        blocks: Range<u64>,
        length: u64,
        count: u64,
        depth: usize,
    ) -> Duration {
        let (mut in_flight, mut slowest) = (BTreeMap::new(), Duration::ZERO);
        let mut left = count;
        while left > 0 || !in_flight.is_empty() {
            while left > 0 && in_flight.len() < depth {
                let unit = self
                    .rng
                    .random_range(blocks.start / length..blocks.end / length);
                if let Entry::Vacant(slot) = in_flight.entry(unit) {
                    let write =
                        self.begin_write(unit * length * BLOCK..(unit + 1) * length * BLOCK);
                    slot.insert((write, self.elapsed));
                    left -= 1;
                }
            }

            self.wait_until(|| {
                in_flight
                    .values()
                    .any(|(write, _)| write.outcome().is_some())
            });
            let ended = in_flight.extract_if(.., |_, (write, _)| write.outcome().is_some());
            for (_, (write, began)) in ended {
                slowest = slowest.max(self.elapsed - began);
                self.finish(write).unwrap();
            }
        }
        slowest
    }
}
