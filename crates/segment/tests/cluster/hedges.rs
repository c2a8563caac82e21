//! What late servers cost a stream of small reads, in simulated time and in requests.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use stonework_map::{Code, Line, LogId, Misbehaviour, ServerId};
use stonework_task::Time;
use stonework_wire::{Body, Priority};

use crate::fake::{Cluster, Fault, ROUND_TRIP};

const DEPTH: usize = 16;

type Delay = fn(Time, &mut ChaCha8Rng) -> Duration;

#[derive(Debug)]
struct Outcome {
    /// The 99.9th percentile over the median.
    tail: f64,
    requests_per_read: f64,
}

/// A cluster whose reader knows how long an answer takes. Every member holds some of the data.
fn warm(code: Code) -> (Cluster, Vec<Line>) {
    let mut cluster = Cluster::new(code);
    let lines: Vec<_> = (0..code.width())
        .map(|_| cluster.put(code.data()))
        .collect();
    load(&mut cluster, &lines, 2000);
    (cluster, lines)
}

fn load(cluster: &mut Cluster, lines: &[Line], reads: usize) -> Outcome {
    load_at_depth(cluster, lines, reads, DEPTH)
}

fn load_at_depth(cluster: &mut Cluster, lines: &[Line], reads: usize, depth: usize) -> Outcome {
    load_as(Priority::Guest, cluster, lines, reads, depth)
}

fn load_as(
    priority: Priority,
    cluster: &mut Cluster,
    lines: &[Line],
    reads: usize,
    depth: usize,
) -> Outcome {
    let (segments, lines, before) = (cluster.segments.clone(), lines.to_vec(), cluster.requests());
    let times = cluster.run(async move {
        let context = segments.session().context();
        let guest = async |_| {
            let mut times = Vec::new();
            for _ in 0..reads / depth {
                let line = &lines[usize::from(context.random::<u16>()) % lines.len()];
                let (block, start) = (
                    context.random::<u16>() % line.shape.blocks() as u16,
                    context.now(),
                );
                segments.read(line, &[block], priority).await.unwrap();
                times.push(context.now() - start);
            }
            times
        };
        join_all((0..depth).map(guest)).await
    });

    let mut times = times.concat();
    times.sort();
    Outcome {
        tail: times[times.len() * 999 / 1000].div_duration_f64(times[times.len() / 2]),
        requests_per_read: (cluster.requests() - before) as f64 / times.len() as f64,
    }
}

fn stall_if(is_stalled: bool) -> Duration {
    if is_stalled {
        100 * ROUND_TRIP
    } else {
        ROUND_TRIP
    }
}

#[test]
fn f_stalling_servers_leave_the_tail_within_three_medians() {
    let stalls: [Delay; 9] = [
        |_, _| Duration::from_secs(100),
        |_, _| 4 * ROUND_TRIP,
        |_, _| 2 * ROUND_TRIP,
        // These two use up the budget with hedges that they win, and then stall.
        |_, random| stall_if(random.random_ratio(1, 50)).max(ROUND_TRIP * 3 / 2),
        |_, random| stall_if(random.random_ratio(1, 50)).max(ROUND_TRIP * 2),
        |_, random| stall_if(random.random_ratio(1, 50)),
        |_, random| stall_if(random.random_ratio(1, 12)),
        |_, random| stall_if(random.random_ratio(1, 2)),
        |now, _| stall_if(now.as_millis() % 50 < 10),
    ];
    for code in Code::ALL {
        for (index, stall) in stalls.into_iter().enumerate() {
            let (mut cluster, lines) = warm(code);
            (0..code.faults()).for_each(|at| cluster.servers[at].delay = Box::new(stall));
            let outcome = load(&mut cluster, &lines, 16_000);
            assert!(outcome.tail <= 3.0, "{code}, stall {index}: {outcome:?}");
        }
    }
}

#[test]
fn no_read_waits_for_a_server_that_a_fence_check_has_found_paused() {
    let (mut cluster, lines) = warm(Code::default());
    cluster.servers[2].fault = Some(Fault::Silent);
    let mut check = cluster.segments.session().round(Priority::Guest);
    check.send(
        ServerId(2),
        Body::Confirm { log: LogId(1) },
        [].as_slice().into(),
    );
    cluster.wait(ROUND_TRIP);
    drop(check);
    cluster.wait(Duration::from_millis(2));

    let outcome = load_at_depth(&mut cluster, &lines, 100, 1);
    assert!(outcome.tail < 1.5 && outcome.requests_per_read > 1.2);

    // A probe finds it again.
    cluster.servers[2].fault = None;
    cluster.wait(Duration::from_secs(3));
    load(&mut cluster, &lines, 100);
    assert!(load(&mut cluster, &lines, 1000).requests_per_read < 1.01);
}

#[test]
fn a_busy_cluster_gets_few_hedges_and_no_accusations() {
    let loads: [Delay; 5] = [
        |_, _| 50 * ROUND_TRIP,
        |_, random| ROUND_TRIP.mul_f64(1.0 - 10.0 * random.random::<f64>().ln()),
        |_, random| stall_if(random.random_ratio(1, 100)),
        |_, random| stall_if(random.random_ratio(1, 10)),
        |now, _| stall_if(now.as_millis() % 50 < 10),
    ];
    for code in Code::ALL {
        for (index, delay) in loads.into_iter().enumerate() {
            let (mut cluster, lines) = warm(code);
            (cluster.servers.iter_mut()).for_each(|server| server.delay = Box::new(delay));
            let outcome = load(&mut cluster, &lines, 16_000);
            assert!(
                outcome.requests_per_read <= 1.3,
                "{code}, load {index}: {outcome:?}"
            );
            assert_eq!(cluster.accusations(), []);
        }
    }
}

/// What the cleaner's reads take, once so many servers have this delay.
fn background_load(late_servers: usize, delay: Delay) -> Outcome {
    let (mut cluster, lines) = warm(Code::default());
    load_as(Priority::Background, &mut cluster, &lines, 400, DEPTH);
    (0..late_servers).for_each(|at| cluster.servers[at].delay = Box::new(delay));
    load_as(Priority::Background, &mut cluster, &lines, 16_000, DEPTH)
}

#[test]
fn background_reads_go_round_a_stalling_server() {
    let stalls: [Delay; 2] = [
        |_, random| stall_if(random.random_ratio(1, 50)),
        |now, _| stall_if(now.as_millis() % 50 < 10),
    ];
    for stall in stalls {
        let outcome = background_load(1, stall);
        assert!(outcome.tail <= 5.0, "{outcome:?}");
    }
}

#[test]
fn background_reads_add_few_requests_where_all_servers_are_late() {
    let loads: [Delay; 3] = [
        |_, _| 50 * ROUND_TRIP,
        |_, random| ROUND_TRIP.mul_f64(1.0 - 10.0 * random.random::<f64>().ln()),
        |now, _| stall_if(now.as_millis() % 50 < 10),
    ];
    for delay in loads {
        let outcome = background_load(Code::default().width(), delay);
        assert!(outcome.requests_per_read <= 1.1, "{outcome:?}");
    }
}

/// Does one request at a time.
fn hard_disk(seek: Duration) -> impl FnMut(Time, &mut ChaCha8Rng) -> Duration {
    let mut free_at = Time::ZERO;
    move |now, _| {
        free_at = free_at.max(now) + seek;
        free_at - now
    }
}

#[test]
fn long_queues_at_every_disk_cause_no_more_requests_and_no_accusations() {
    for (depth, has_silent_server) in [(512, false), (4096, false), (16_384, false), (4096, true)] {
        let (mut cluster, lines) = warm(Code::default());
        for server in &mut cluster.servers {
            server.delay = Box::new(hard_disk(Duration::from_millis(8)));
        }
        cluster.servers[2].fault = has_silent_server.then_some(Fault::Silent);
        let outcome = load_at_depth(&mut cluster, &lines, 32_768, depth);

        // Each of the silent server's blocks takes four more requests.
        let most = if has_silent_server { 2.0 } else { 1.3 };
        assert!(outcome.requests_per_read <= most, "{depth}: {outcome:?}");
        let accusations = cluster.accusations();
        assert!(accusations.iter().all(|it| has_silent_server && it.0 == 2));
    }
}

#[test]
fn a_lone_reader_soon_stops_hedging_if_other_hosts_keep_every_queue_long() {
    let (mut cluster, lines) = warm(Code::default());
    for server in &mut cluster.servers {
        server.delay = Box::new(|_, _| Duration::from_secs(3));
    }
    load_at_depth(&mut cluster, &lines, 400, 1);

    // The copies that find out whether a request is lost cost a server no read.
    (cluster.servers.iter_mut()).for_each(|it| it.request_ids.clear());
    load_at_depth(&mut cluster, &lines, 40, 1);
    let requests = cluster.servers.iter().map(|it| it.request_ids.len());
    assert_eq!(requests.sum::<usize>(), 40);
}

#[test]
fn long_queues_of_the_past_do_not_keep_a_read_from_going_round_a_silent_server() {
    let (mut cluster, lines) = warm(Code::default());
    for server in &mut cluster.servers {
        server.delay = Box::new(|_, _| Duration::from_secs(4));
    }
    load_at_depth(&mut cluster, &lines, 400, 100);
    (cluster.servers.iter_mut()).for_each(|it| it.delay = Box::new(|_, _| ROUND_TRIP));
    cluster.wait(Duration::from_secs(600));

    cluster.holder(&lines[0], 0).fault = Some(Fault::Silent);
    let start = cluster.now();
    cluster.read(lines[0], &[0]).unwrap();
    assert!(cluster.now() - start < Duration::from_secs(2));
}

#[test]
fn a_late_server_is_accused_and_is_asked_again_once_it_is_well() {
    for (delay_ms, misbehaviour) in [(20, Misbehaviour::Slow), (100_000, Misbehaviour::Silent)] {
        let (mut cluster, lines) = warm(Code::default());
        cluster.servers[2].delay = Box::new(move |_, _| Duration::from_millis(delay_ms));
        for _ in 0..8 {
            load(&mut cluster, &lines, 200);
            cluster.wait(Duration::from_millis(600));
        }
        assert_eq!(cluster.accusations(), [(2, misbehaviour)]);

        cluster.servers[2].delay = Box::new(|_, _| ROUND_TRIP);
        cluster.wait(Duration::from_secs(2));
        load(&mut cluster, &lines, 4000);
        assert!(load(&mut cluster, &lines, 4000).requests_per_read < 1.01);
    }
}

#[test]
fn a_server_that_stalls_a_few_requests_for_long_is_accused() {
    let (mut cluster, lines) = warm(Code::default());
    cluster.servers[2].delay = Box::new(|_, random| match random.random_ratio(1, 100) {
        true => Duration::from_secs(1),
        false => ROUND_TRIP,
    });
    for _ in 0..6 {
        load(&mut cluster, &lines, 4000);
        cluster.wait(Duration::from_secs(1));
    }
    let mut accusations = cluster.accusations();
    accusations.dedup();
    assert_eq!(accusations, [(2, Misbehaviour::Slow)]);
}
