//! Many copies at once, of which some never end.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use stonework_map::ServerId;
use stonework_task::{Context, Task};

use super::cleaning::{aged, is_compact};
use super::rig::{Rig, Setup};
use crate::Cleaning;
use crate::copy::window::{CopyWindow, ServerSet};

const BATCH_BYTES: usize = 4 << 20;
const WINDOW_BYTES: usize = 4 * BATCH_BYTES;
const SECOND: Duration = Duration::from_secs(1);

/// The batches of a thread, and what those have in memory.
struct Batches {
    rig: Rig,
    context: Context,
    window: CopyWindow,
    bytes: Rc<Cell<(usize, usize)>>,
}

impl Batches {
    fn new() -> Self {
        let rig = Rig::new(Setup::of(64), 1);
        Self {
            context: rig.index.tree().context.clone(),
            window: CopyWindow::new(WINDOW_BYTES),
            bytes: Rc::default(),
            rig,
        }
    }

    /// A batch on this server, which takes so long or never ends.
    fn start(&self, server: u32, duration: Option<Duration>) -> Task<()> {
        let (context, window) = (self.context.clone(), self.window.clone());
        let (servers, bytes) = (
            ServerSet::new([ServerId(server)].into()),
            self.bytes.clone(),
        );
        self.rig.spawn(async move {
            let _room = window.take(&context, &servers, BATCH_BYTES, || true).await;
            bytes.update(|(now, peak)| (now + BATCH_BYTES, peak.max(now + BATCH_BYTES)));
            match duration {
                Some(duration) => context.sleep(duration).await,
                None => pending().await,
            }
            bytes.update(|(now, peak)| (now - BATCH_BYTES, peak));
        })
    }

    /// How long so many batches of 10 ms take on this server.
    fn time_of(&self, count: usize, server: u32) -> Duration {
        let began = self.rig.now();
        let batches = (0..count).map(|_| self.start(server, Some(SECOND / 100)));
        self.rig.run(join_all(batches));
        self.rig.now() - began
    }

    fn peak_bytes(&self) -> usize {
        self.bytes.get().1
    }
}

#[test]
fn slow_batches_of_hundreds_of_volumes_fill_the_window_and_no_more() {
    let batches = Batches::new();
    let all = (0..600).map(|index| batches.start(index / 2, Some(SECOND)));
    batches.rig.run(join_all(all));
    assert_eq!(batches.peak_bytes(), WINDOW_BYTES);
}

#[test]
fn copies_on_dead_servers_keep_little_and_delay_others_only_once() {
    let batches = Batches::new();
    let _dead: Vec<_> = (0..600).map(|_| batches.start(0, None)).collect();
    assert!(batches.time_of(1, 1) < 3 * SECOND);
    assert!(batches.time_of(100, 1) <= SECOND);

    batches.rig.sleep(600 * SECOND);
    assert!(batches.peak_bytes() <= WINDOW_BYTES + 10 * BATCH_BYTES);
    assert!(batches.time_of(100, 1) <= SECOND);
}

#[test]
fn volumes_that_stall_by_themselves_do_not_stop_others_on_the_same_servers() {
    let batches = Batches::new();
    let _stalled: Vec<_> = (0..5).map(|_| batches.start(0, None)).collect();
    assert!(batches.time_of(1, 0) < 8 * SECOND);
    batches.rig.sleep(600 * SECOND);
    assert!(batches.time_of(100, 0) <= SECOND);
}

#[test]
fn a_batch_that_is_no_longer_wanted_leaves_the_queue() {
    let batches = Batches::new();
    let dead: Vec<_> = (0..4).map(|_| batches.start(0, None)).collect();
    let (context, window) = (batches.context.clone(), batches.window.clone());
    let has_room = batches.rig.run(async move {
        let (servers, end) = (ServerSet::default(), context.now() + SECOND / 2);
        let room = window.take(&context, &servers, 1, || context.now() < end);
        room.await.is_some()
    });
    assert!(!has_room);
    drop(dead);
    assert_eq!(batches.time_of(4, 0), SECOND / 100);
}

#[test]
fn a_cleaner_copies_nothing_without_room_and_gets_past_copies_that_never_end() {
    let mut rig = aged(Setup::of(1 << 14));
    let (context, window) = (rig.index.tree().context.clone(), rig.cache.copies());
    let _stalled = rig.run(async move {
        let servers = ServerSet::new([ServerId(99)].into());
        window.take(&context, &servers, 32 << 20, || true).await
    });
    let cleaning = Cleaning {
        wanted_parts: u64::MAX,
        ahead_parts: 64,
        ..Cleaning::default()
    };
    rig.commit(&[], cleaning);
    assert_eq!(rig.ahead_parts, 64);
    let before = rig.servers.counts.get();
    rig.sleep(SECOND);
    let after = rig.servers.counts.get();
    assert_eq!(after.blocks_read, before.blocks_read);
    assert_eq!(after.blocks_put, before.blocks_put);

    while rig.ahead_parts > 0 {
        rig.commit(&[], cleaning);
    }
    assert!(is_compact(&rig));
    rig.check();
}
