//! A few sharers on one block, judged as a whole.
//!
//! The judge of the other runs takes each sector by itself. These runs are so short that a search can try every order
//! of their calls, in which each read returns the block as it then is, and a dead guest's write lies before its death.

use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::SECTOR_BYTES;
use stonework_volume::{Error, Progress, Reply, Request};

use crate::scripts::pick;
use crate::{Action, Lie, NodeId, Site, Story, Weather, World};

/// The borders of the block's three cells, in sectors.
const BORDERS: [u64; 4] = [0, 2, 5, 8];

const MAX_CALLS: usize = 14;

/// Each cell has the byte of the write that it shows.
type Block = [u8; 3];

#[derive(Clone, Debug)]
struct Call {
    guest: NodeId,
    cells: Range<usize>,
    /// `None` for a read.
    written: Option<u8>,
    /// What a read has found.
    found: Block,
    began: u64,
    ended: Option<u64>,
    /// Without a reply, a write may have taken effect before its end, or never.
    has_reply: bool,
}

#[derive(Default)]
struct History {
    calls: Vec<Call>,
    clock: u64,
    dead: Vec<NodeId>,
}

impl History {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn is_idle(&self, guest: NodeId) -> bool {
        let is_busy = |it: &Call| it.guest == guest && it.ended.is_none();
        !self.dead.contains(&guest) && !self.calls.iter().any(is_busy)
    }

    fn kill(&mut self, guest: NodeId) {
        let now = self.tick();
        let own = self.calls.iter_mut().filter(|it| it.guest == guest);
        own.for_each(|it| _ = it.ended.get_or_insert(now));
        self.dead.push(guest);
    }

    fn end(&mut self, index: usize, outcome: Result<Reply, Error>) {
        let (now, call) = (self.tick(), &mut self.calls[index]);
        if call.ended.is_some() {
            return;
        }
        (call.ended, call.has_reply) = (Some(now), outcome.is_ok());
        match outcome {
            Ok(Reply::Read { data, .. }) => {
                let (data, first) = (data.into_bytes(), BORDERS[call.cells.start]);
                for cell in call.cells.clone() {
                    call.found[cell] = data[(BORDERS[cell] - first) as usize * SECTOR_BYTES];
                }
            }
            Ok(_) | Err(Error::InDoubt) => {}
            Err(error) => panic!("a promise is broken: Wrong: a call has failed: {error:?}"),
        }
    }

    /// Whether the calls that are `left`, as a set of bits, have an order that begins with this block.
    fn has_order(&self, left: u32, block: Block, tried: &mut HashSet<(u32, Block)>) -> bool {
        let each = || (self.calls.iter().enumerate()).filter(|(index, _)| left >> index & 1 == 1);
        if each().all(|(_, call)| !call.has_reply) {
            return true;
        }
        let first_end = each().map(|(_, it)| it.ended.unwrap_or(u64::MAX)).min();
        let mut may_be_next = each().filter(|(_, it)| Some(it.began) < first_end);
        tried.insert((left, block))
            && may_be_next.any(|(index, call)| {
                let (left, cells, mut next) = (left & !(1 << index), call.cells.clone(), block);
                call.written.inspect(|&byte| next[cells.clone()].fill(byte));
                let fits = call.written.is_some() || call.found[cells.clone()] == block[cells];
                fits && self.has_order(left, next, tried)
                    || !call.has_reply && self.has_order(left, block, tried)
            })
    }
}

struct Run {
    story: Story,
    history: Rc<RefCell<History>>,
    rng: ChaCha8Rng,
}

/// Plays one seed, with lost messages, a lying member, deaths, restarts, closes and perhaps no manager. It panics
/// unless the block has one order, and every call has ended that has a right to.
pub fn play_one_block(seed: u64) {
    let mut run = Run {
        story: Story {
            world: World::new(Story::setup(), seed),
        },
        history: Rc::default(),
        rng: ChaCha8Rng::seed_from_u64(seed),
    };
    run.story.place_logs_on(0..6);
    let [last_reader, guests @ ..] = run.story.writers::<5>();
    let [has_manager, has_deaths] = [(); 2].map(|()| run.rng.random_ratio(2, 3));
    if !has_manager {
        run.story.step(Action::Outage);
    }
    if run.rng.random_ratio(3, 4) {
        let lie = pick(
            &mut run.rng,
            [
                Lie::Deny,
                Lie::Deny,
                Lie::Corrupt,
                Lie::Boast,
                Lie::Invent,
                Lie::Silent,
            ],
        );
        run.story.corrupt(0, lie);
    }
    run.story.world.set_weather(Weather {
        loss: pick(&mut run.rng, [0.0, 0.02, 0.1]),
        repetition: pick(&mut run.rng, [0.0, 0.1]),
        ..Weather::default()
    });

    run.play(&guests, has_manager, has_deaths);
    run.story.world.set_weather(Weather::default());
    run.begin(last_reader, 0..3, false);
    let has_ended = |run: &Run| {
        run.history
            .borrow()
            .calls
            .iter()
            .all(|it| it.ended.is_some())
    };
    for _ in 0..60 {
        if !has_ended(&run) {
            run.story.heartbeats(0..6);
            run.story.step(Action::Notify);
            run.story.wait(1);
        }
    }

    let (history, may_wait) = (run.history.borrow(), has_deaths && !has_manager);
    let all = (1 << history.calls.len()) - 1;
    let verdict = match history.has_order(all, [0; 3], &mut HashSet::new()) {
        true if may_wait || has_ended(&run) => return,
        true => "Stall",
        false => "Wrong",
    };
    panic!(
        "a promise is broken: {verdict}: seed {seed}: {:#?}",
        history.calls
    );
}

impl Run {
    fn play(&mut self, guests: &[NodeId], has_manager: bool, has_deaths: bool) {
        let (mut holds, mut lasting) = (Vec::new(), Vec::new());
        let shapes = pick(
            &mut self.rng,
            [
                &[0..3, 0..3][..],
                &[0..3, 1..2],
                &[0..1, 1..2],
                &[0..3, 0..1, 1..2, 2..3, 0..2, 1..3],
            ],
        );
        for &guest in guests {
            // Quorums that differ from guest to guest have few members in common.
            let (lead_ms, far) = (
                pick(&mut self.rng, [0, 0, 5, 1000]),
                self.rng.random_range(1..7),
            );
            self.story
                .world
                .skew_clock(guest, Duration::from_millis(lead_ms));
            lasting
                .extend([Site::Name, Site::Append].map(|it| self.story.hold_for(guest, it, [far])));
        }

        for _ in 0..40 {
            let guest = guests[self.rng.random_range(0..guests.len())];
            let (may_call, is_dead) = {
                let history = self.history.borrow();
                let may_call = history.is_idle(guest) && history.calls.len() < MAX_CALLS;
                (may_call, history.dead.contains(&guest))
            };
            match self.rng.random_range(0..40) {
                0..18 if may_call => {
                    let (is_write, is_whole) = (self.rng.random(), self.rng.random::<bool>());
                    let shape = shapes[self.rng.random_range(0..shapes.len())].clone();
                    self.begin(
                        guest,
                        if is_write || !is_whole { shape } else { 0..3 },
                        is_write,
                    );
                }
                18..26 => {
                    let site = pick(
                        &mut self.rng,
                        [
                            Site::Name,
                            Site::Append,
                            Site::Append,
                            Site::Fetch,
                            Site::Answer,
                            Site::Collect,
                        ],
                    );
                    let count = self.rng.random_range(1..=6);
                    let members = (0..6).choose_multiple(&mut self.rng, count);
                    holds.push(self.story.hold_for(guest, site, members));
                }
                26..34 if !holds.is_empty() => {
                    let hold = holds.swap_remove(self.rng.random_range(0..holds.len()));
                    self.story.go(hold);
                }
                34..36 if has_deaths && !is_dead => {
                    self.history.borrow_mut().kill(guest);
                    if self.rng.random() {
                        self.story.world.kill(guest);
                    }
                }
                36 if has_manager => self.story.step(Action::Reclose),
                37 if has_manager => self.story.step(Action::Notify),
                38 if has_manager && has_deaths => {
                    let members = (1..6).choose_multiple(&mut self.rng, 3);
                    self.story.restart(members.clone());
                    self.story.heartbeats(members);
                }
                _ => {}
            }
            let pause_us = pick(&mut self.rng, [0, 100, 200, 400, 1000, 20_000]);
            self.story.world.run_for(Duration::from_micros(pause_us));
        }
        holds
            .into_iter()
            .chain(lasting)
            .for_each(|it| self.story.go(it));
    }

    fn begin(&mut self, guest: NodeId, cells: Range<usize>, is_write: bool) {
        let [offset, end] = [cells.start, cells.end].map(|it| BORDERS[it] * SECTOR_BYTES as u64);
        let mut history = self.history.borrow_mut();
        let (index, began) = (history.calls.len(), history.tick());
        let written = is_write.then_some(index as u8 + 1);
        history.calls.push(Call {
            guest,
            cells,
            written,
            found: [0; 3],
            began,
            ended: None,
            has_reply: false,
        });
        drop(history);

        let length = end - offset;
        let request = written.map_or(Request::Read { offset, length }, |byte| {
            let data = vec![byte; length as usize].into();
            Request::Write { offset, data }
        });
        let (progress, history) = (Progress::default(), self.history.clone());
        progress.set_gate(move || !history.borrow().dead.contains(&guest));

        let (world, history) = (&mut self.story.world, self.history.clone());
        let handle = world.handle_of(guest).expect("the guest's host runs");
        world.turn(guest, |node| {
            let outcome = handle.attempt(request, progress);
            let call = async move {
                let outcome = outcome.await;
                history.borrow_mut().end(index, outcome);
            };
            node.driver.context().spawn(call).detach();
        });
    }
}
