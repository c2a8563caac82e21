//! Bounds the blocks that the copies of a thread's volumes have in memory.
//!
//! **Problem.** Any number of volumes may clean or flatten at once. But a copy whose servers are away never ends, and
//! must not stop the cleaning of other volumes, whose guests would then wait for space.
//!
//! **Rule.** A batch takes room before it reads, and returns it once it is stored. Batches are admitted in order.
//! If no room changes hands for [`PATIENCE_TICKS`], those that have it count as *stalled*, and others may go past them.
//! Batches of the same servers would probably stall too, so they share a *lane*, which lets only one past. The next follows
//! when one of the lane ends, or else after a pause that doubles, since one volume may have stalled by itself.
//!
//! **Invariant.** Only copies take room, and a batch that has room waits only for servers. So no write holds what its cleaner
//! needs. The batches that are not stalled fit into the window.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use stonework_map::ServerId;
use stonework_task::{Context, first};

/// How often a waiting batch looks whether it is still wanted, and whether anything has moved.
const TICK: Duration = Duration::from_millis(250);
const PATIENCE_TICKS: u64 = 8;

/// The servers that a copy may read or write, which name its lane.
pub(crate) type ServerSet = Arc<BTreeSet<ServerId>>;

/// The room of one thread and its keeper. Cheap to clone.
#[derive(Clone)]
pub(crate) struct CopyWindow(Arc<Mutex<State>>);

/// One batch's place in the queue and then its room, until it is dropped.
pub(crate) struct Room {
    window: CopyWindow,
    id: u64,
}

struct Batch {
    id: u64,
    servers: ServerSet,
    bytes: usize,
    is_stalled: bool,
}

/// It exists while it has room.
#[derive(Default)]
struct Lane {
    /// Whether its next batch may go past stalled ones.
    is_open: bool,
    /// The batches that it has let past since one last ended.
    probes: u32,
    last_turn: u64,
}

#[derive(Default)]
struct State {
    max_bytes: usize,
    last_id: u64,
    /// Counts what happens to the room, so that a waiting batch can tell that nothing has.
    last_turn: u64,
    waiting: VecDeque<(Batch, oneshot::Sender<()>)>,
    admitted: Vec<Batch>,
    lanes: BTreeMap<ServerSet, Lane>,
}

/// For how many ticks a count of turns has stood still.
#[derive(Default)]
struct Stillness {
    turn: u64,
    ticks: u64,
}

impl Stillness {
    fn tick(&mut self, turn: u64) -> u64 {
        self.ticks = if turn == self.turn { self.ticks + 1 } else { 0 };
        self.turn = turn;
        self.ticks
    }
}

impl CopyWindow {
    pub fn new(max_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            max_bytes,
            ..State::default()
        })))
    }

    /// Waits for room, and gives `None` once the batch is no longer wanted.
    pub async fn take(
        &self,
        context: &Context,
        servers: &ServerSet,
        bytes: usize,
        is_wanted: impl Fn() -> bool,
    ) -> Option<Room> {
        let (sender, mut admission) = oneshot::channel();
        let id = self.state().enqueue(servers.clone(), bytes, sender);
        let window = self.clone();
        let room = Room { window, id };

        let (mut of_window, mut of_lane) = Default::default();
        while is_wanted() {
            let tick = async { context.sleep(TICK).map(|()| false).await };
            if first((&mut admission).map(|_| true), tick).await {
                return is_wanted().then_some(room);
            }
            self.state().tick(servers, &mut of_window, &mut of_lane);
        }
        None
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.window.state().remove(self.id);
    }
}

impl State {
    fn enqueue(&mut self, servers: ServerSet, bytes: usize, sender: oneshot::Sender<()>) -> u64 {
        assert!(bytes <= self.max_bytes, "a batch fits into an empty window");
        self.last_id += 1;
        let batch = Batch {
            id: self.last_id,
            servers,
            bytes,
            is_stalled: false,
        };
        self.waiting.push_back((batch, sender));
        self.admit();
        self.last_id
    }

    fn remove(&mut self, id: u64) {
        if let Some(index) = self.admitted.iter().position(|it| it.id == id) {
            let Batch { servers, .. } = self.admitted.swap_remove(index);
            if self.admitted.iter().any(|it| it.servers == servers) {
                let lane = self.turn_of(&servers);
                (lane.is_open, lane.probes) = (true, 0);
            } else {
                self.last_turn += 1;
                self.lanes.remove(&servers);
            }
        } else {
            self.waiting.retain(|(batch, _)| batch.id != id);
        }
        self.admit();
    }

    fn tick(&mut self, servers: &ServerSet, of_window: &mut Stillness, of_lane: &mut Stillness) {
        let turn = self.last_turn;
        if of_window.tick(turn) >= PATIENCE_TICKS {
            self.admitted.iter_mut().for_each(|it| it.is_stalled = true);
            self.last_turn += 1;
        }
        if let Some(lane) = self.lanes.get_mut(servers).filter(|it| !it.is_open)
            && of_lane.tick(lane.last_turn) >> lane.probes >= PATIENCE_TICKS
        {
            (lane.is_open, lane.probes) = (true, lane.probes + 1);
        } else if turn == self.last_turn {
            return;
        }
        self.admit();
    }

    fn admit(&mut self) {
        let (mut index, mut passed_over) = (0, BTreeSet::new());
        let (mut moving_bytes, mut all_bytes) = (0, 0);
        for batch in &self.admitted {
            moving_bytes += if batch.is_stalled { 0 } else { batch.bytes };
            all_bytes += batch.bytes;
        }

        while let Some((Batch { servers, bytes, .. }, _)) = self.waiting.get(index) {
            if moving_bytes + bytes > self.max_bytes {
                return;
            }
            let fits = all_bytes + bytes <= self.max_bytes && !passed_over.contains(servers);
            if !fits && self.lanes.get(servers).is_some_and(|it| !it.is_open) {
                passed_over.insert(servers.clone());
                index += 1;
                continue;
            }

            let (batch, sender) = self.waiting.remove(index).expect("it has just been there");
            (moving_bytes, all_bytes) = (moving_bytes + batch.bytes, all_bytes + batch.bytes);
            self.turn_of(&batch.servers).is_open = false;
            self.admitted.push(batch);
            _ = sender.send(());
        }
    }

    fn turn_of(&mut self, servers: &ServerSet) -> &mut Lane {
        self.last_turn += 1;
        let lane = self.lanes.entry(servers.clone()).or_default();
        lane.last_turn = self.last_turn;
        lane
    }
}
