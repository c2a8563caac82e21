//! A guest that reads and writes in the background, and checks every answer.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::JoinHandle;

use stonework_dev::VOLUME;
use stonework_lab_harness::Profile;
use stonework_lab_harness::nbd::Command;

use super::{Disk, Region, TestCluster, connect, eventually};

pub const WORKERS: usize = 4;

/// Several connections to the first volume, each with a [`Region`] of its own. An I/O error fails
/// the test, and so does a broken connection unless that was allowed.
pub struct Load {
    shared: Arc<Shared>,
    workers: Vec<JoinHandle<Region>>,
}

struct Shared {
    gateway: SocketAddr,
    export: String,
    stop: AtomicBool,
    may_reconnect: AtomicBool,
    acknowledged: [AtomicU64; WORKERS],
}

impl Load {
    /// Starts on a range that has never been written, and returns once it is under way.
    pub fn start(cluster: &TestCluster, range: Range<u64>) -> Self {
        Self::at(cluster.nbd(), VOLUME, range)
    }

    /// Does the same at any gateway.
    pub fn at(gateway: SocketAddr, export: &str, range: Range<u64>) -> Self {
        let (stop, may_reconnect, acknowledged) = Default::default();
        let shared = Arc::new(Shared {
            gateway,
            export: export.into(),
            stop,
            may_reconnect,
            acknowledged,
        });
        let share_bytes = (range.end - range.start) / WORKERS as u64;
        let workers = (0..WORKERS).map(|index| {
            let start = range.start + index as u64 * share_bytes;
            let (shared, disk, region) = (
                shared.clone(),
                connect(gateway, export).unwrap(),
                Region::new(start..start + share_bytes),
            );
            std::thread::spawn(move || work(&shared, index, disk, region))
        });
        let load = Self {
            workers: workers.collect(),
            shared,
        };
        load.await_progress();
        load
    }

    /// Lets the load reconnect, for a test that kills the gateway.
    pub fn allow_reconnecting(&self) {
        self.shared.may_reconnect.store(true, SeqCst);
    }

    /// How many changes each connection has had acknowledged.
    pub fn acknowledged(&self) -> [u64; WORKERS] {
        self.shared
            .acknowledged
            .each_ref()
            .map(|count| count.load(SeqCst))
    }

    /// Waits until every connection has had 50 more changes acknowledged.
    #[track_caller]
    pub fn await_progress(&self) {
        self.await_progress_unless(|| false);
    }

    /// The same, but gives up once the load is excused. Returns whether it has made that progress.
    #[track_caller]
    pub fn await_progress_unless(&self, is_excused: impl Fn() -> bool) -> bool {
        let before = self.acknowledged();
        let has_progressed = || {
            self.acknowledged()
                .iter()
                .zip(before)
                .all(|(&now, before)| now >= before + 50)
        };
        eventually("the load makes progress", || {
            assert!(
                !self.workers.iter().any(JoinHandle::is_finished),
                "the load has failed"
            );
            has_progressed() || is_excused()
        });
        has_progressed()
    }

    /// Stops, and checks every byte. Returns the regions, to be checked again later.
    #[track_caller]
    pub fn finish(mut self) -> Vec<Region> {
        self.await_progress();
        self.shared.stop.store(true, SeqCst);
        let mut regions: Vec<_> = self
            .workers
            .drain(..)
            .map(|it| it.join().expect("the load has failed"))
            .collect();
        let mut disk = connect(self.shared.gateway, &self.shared.export).unwrap();
        regions
            .iter_mut()
            .for_each(|region| region.check(&mut disk));
        regions
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stop.store(true, SeqCst);
    }
}

fn work(shared: &Shared, index: usize, mut disk: Disk, mut region: Region) -> Region {
    while !shared.stop.load(SeqCst) {
        match region.step(&mut disk, Profile::Uniform) {
            Ok(request) if matches!(request.command, Command::Read | Command::Flush) => {}
            Ok(_) => drop(shared.acknowledged[index].fetch_add(1, SeqCst)),
            Err(error) if is_broken_connection(&error) && shared.may_reconnect.load(SeqCst) => {
                eventually("the gateway is back", || {
                    shared.stop.load(SeqCst)
                        || connect(shared.gateway, &shared.export)
                            .map(|new| disk = new)
                            .is_ok()
                });
            }
            Err(error) => panic!("the guest got an error: {error}"),
        }
    }
    region
}

fn is_broken_connection(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe
    )
}
