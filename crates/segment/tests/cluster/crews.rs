//! Puts on another thread's driver.

use std::sync::mpsc;
use std::task::Waker;
use std::time::Duration;

use stonework_map::Generation;
use stonework_task::{Crew, Driver, Staffing, Task};
use stonework_wire::{Body, Priority};

use crate::fake::{Cluster, blocks, mark};

/// The cluster's one keeper, whose requests nobody answers.
struct Keeper {
    driver: Driver,
    _desk: Task<()>,
}

impl Keeper {
    /// `begin` must give it its first errand.
    fn hire<T>(cluster: &Cluster, begin: impl FnOnce() -> T) -> (Self, T) {
        let (sender, desks) = mpsc::channel();
        let crew = Crew::new(Staffing::of(0, 1), move |desk| sender.send(desk).is_ok());
        cluster.driver.join(crew, Waker::noop().clone());
        let begun = begin();
        cluster.driver.run();

        let driver = Driver::new(cluster.driver.context().manager_key(), [2; 32]);
        let _desk = (desks.try_recv().unwrap()).open(&driver, Waker::noop().clone());
        (Self { driver, _desk }, begun)
    }

    /// The counters of the segments of the Puts that it sends once some seconds have passed.
    fn puts(&self) -> Vec<u32> {
        self.driver
            .set_time(self.driver.context().now() + Duration::from_secs(10));
        self.driver.run();
        let requests = std::iter::from_fn(|| self.driver.poll_request());
        let counters = requests.map(|(_, request)| match request.body {
            Body::Put { segment, .. } => segment.counter,
            other => panic!("{other:?} is sent"),
        });
        counters.collect()
    }
}

fn start_pack(cluster: &Cluster) -> Task<stonework_map::Certified> {
    let put = (cluster.segments).put(mark(1), vec![blocks(1)], Priority::Background);
    cluster.driver.context().spawn(put)
}

#[test]
fn a_keeper_shares_the_count_of_parts_and_the_counters() {
    let cluster = Cluster::new(Default::default());
    let (free_parts, branch) = (cluster.segments.free_parts(), cluster.segments.branch());
    let (keeper, station) = Keeper::hire(&cluster, || {
        (cluster.segments.session()).station(|site| branch.open(site))
    });
    let put = |there: &stonework_segment::Segments| {
        there.put(mark(1), vec![blocks(1)], Priority::Background)
    };
    let _first = station.as_ref().unwrap().call(put);
    assert_eq!(keeper.puts(), [0; 6]);
    assert_eq!(cluster.segments.free_parts(), free_parts - 1);

    let _second = start_pack(&cluster);
    cluster.driver.run();
    assert!(keeper.puts().contains(&1));
    assert_eq!(cluster.segments.free_parts(), free_parts - 2);
}

#[test]
fn a_keeper_sends_nothing_more_once_its_errand_is_dropped() {
    let cluster = Cluster::new(Default::default());
    let (keeper, pack) = Keeper::hire(&cluster, || start_pack(&cluster));
    assert_eq!([keeper.puts(), keeper.puts()], [[0; 6]; 2]);

    drop(pack);
    cluster.driver.run();
    assert_eq!(keeper.puts(), []);
}

#[test]
fn a_keeper_sends_nothing_more_under_the_next_generations_record() {
    let mut cluster = Cluster::new(Default::default());
    let (keeper, _pack) = Keeper::hire(&cluster, || start_pack(&cluster));
    assert_eq!(keeper.puts(), [0; 6]);

    cluster.volume.generation = Generation(2);
    cluster.publish();
    assert_eq!(keeper.puts(), []);
}

#[test]
fn the_smallest_errands_leave_only_a_thread_that_has_most_of_the_load() {
    use stonework_task::{Place, Weight};

    let crew = Crew::new(Staffing::of(2, 0), |_| true);
    let [busy, other] = [(); 2].map(|()| Cluster::new(Default::default()));
    let place = |cluster: &Cluster, count, blocks: usize| {
        let weight = Weight {
            priority: Priority::Guest,
            bytes: blocks << 12,
            requests: 1,
            server: Some(0),
        };
        let places = Vec::from_iter((0..count).map(|_| cluster.segments.session().place(weight)));
        cluster.driver.run();
        places
    };
    let leaves = |blocks| matches!(place(&busy, 1, blocks)[0], Place::Away(_));
    for cluster in [&busy, &other] {
        cluster.driver.join(crew.clone(), Waker::noop().clone());
    }

    let _own = (place(&busy, 64, 1), place(&other, 8, 1));
    assert!(leaves(1));
    let more = place(&other, 64, 1);
    assert!(!leaves(1) && leaves(16));
    drop(more);
    other.driver.run();
    assert!(leaves(1));
}
