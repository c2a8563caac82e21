//! What a frame costs, sender and receiver together, on one thread over loopback.
//!
//! `cargo run --release -p stonework-net --example link_cost` compares links with rustls's own
//! records, and measures the memory of idle links.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll};
use rustls::{ClientConnection, ServerConnection};
use stonework_base::NodeKey;
use stonework_net::{Event, LinkId, Links, Options, raise_descriptor_limit, tls};

const PROTOCOL: &str = "cost/1";
const HEAD: [u8; 100] = [7; 100];
const IDLE_LINKS: usize = 5000;

struct Loopback {
    poll: Poll,
    events: Events,
    links: Links,
    key: NodeKey,
    address: String,
}

impl Loopback {
    fn new() -> Self {
        let poll = Poll::new().unwrap();
        let key = NodeKey::from_seed([1; 32]);
        let mut links = Links::new(poll.registry(), &key, Options::new(PROTOCOL, 1 << 20)).unwrap();
        let address = links
            .listen(([127, 0, 0, 1], 0).into())
            .unwrap()
            .to_string();
        Self {
            poll,
            events: Events::with_capacity(256),
            links,
            key,
            address,
        }
    }

    fn connect(&mut self) -> LinkId {
        self.links.connect(&self.address, &self.key.public())
    }

    fn exchange(&mut self, link: LinkId, tail: &Bytes, count: usize) {
        (0..count).for_each(|_| self.links.send(link, &HEAD, tail.clone()).unwrap());
        let mut left = count;
        while left > 0 {
            self.links.flush(Instant::now());
            self.poll
                .poll(&mut self.events, Some(Duration::ZERO))
                .unwrap();
            self.events
                .iter()
                .for_each(|event| assert!(self.links.handle_event(event)));
            let now = Instant::now();
            while let Some(event) = self.links.poll_event(now) {
                left -= usize::from(matches!(event, Event::Frame { .. }));
            }
        }
    }
}

/// The same exchange through rustls's buffers, without a poll.
fn plain_rustls() -> impl FnMut(&Bytes, usize) {
    let key = NodeKey::from_seed([1; 32]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut far = listener.accept().unwrap().0;
    let mut sender = ClientConnection::new(
        tls::client_config(&key, &key.public(), PROTOCOL),
        tls::server_name(),
    )
    .unwrap();
    let mut receiver = ServerConnection::new(tls::server_config(&key, PROTOCOL)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| receiver.complete_io(&mut far).unwrap());
        sender.complete_io(&mut near).unwrap();
    });
    sender.set_buffer_limit(None);
    near.set_nodelay(true).unwrap();
    near.set_nonblocking(true).unwrap();
    let mut corked = Vec::new();
    move |tail, count| {
        corked.clear();
        (0..count).for_each(|_| {
            [&[0; 4][..], &HEAD, tail]
                .iter()
                .for_each(|part| corked.extend_from_slice(part))
        });
        sender.writer().write_all(&corked).unwrap();
        let mut received = Vec::with_capacity(corked.len());
        while received.len() < corked.len() {
            if sender.wants_write() {
                let _ = sender.write_tls(&mut near);
            }
            receiver.read_tls(&mut far).unwrap();
            receiver.process_new_packets().unwrap();
            let _ = receiver.reader().read_to_end(&mut received);
        }
    }
}

/// The best of several short runs, in microseconds for each frame.
fn time(count: usize, mut exchange: impl FnMut()) -> f64 {
    let run = |_| {
        let started = Instant::now();
        let mut frames = 0;
        while started.elapsed() < Duration::from_millis(100) {
            exchange();
            frames += count;
        }
        started.elapsed().as_secs_f64() * 1e6 / frames as f64
    };
    (0..7).map(run).fold(f64::MAX, f64::min)
}

fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status
        .split("VmRSS:")
        .nth(1)
        .unwrap()
        .split_whitespace()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

fn main() {
    raise_descriptor_limit().unwrap();
    let mut loopback = Loopback::new();
    let mut plain = plain_rustls();
    let link = loopback.connect();
    println!(
        "{:>8} {:>6} {:>10} {:>10}",
        "bytes", "batch", "links µs", "rustls µs"
    );
    for (bytes, count) in [
        (1200, 1),
        (1200, 16),
        (1200, 128),
        (16_600, 1),
        (16_600, 16),
        (266_000, 1),
        (266_000, 4),
    ] {
        let tail = Bytes::from(vec![3; bytes]);
        let ours = time(count, || loopback.exchange(link, &tail, count));
        println!(
            "{bytes:>8} {count:>6} {ours:>10.2} {:>10.2}",
            time(count, || plain(&tail, count))
        );
    }

    let (before_kib, started, tail) =
        (resident_kib(), Instant::now(), Bytes::from(vec![3; 70_000]));
    for _ in 0..IDLE_LINKS {
        let link = loopback.connect();
        loopback.exchange(link, &tail, 1);
    }
    let kib = (resident_kib() - before_kib) as f64 / (2 * IDLE_LINKS) as f64;
    let each = started.elapsed();
    println!(
        "an idle link takes {kib:.1} KiB; making one, at both ends, took {:?}",
        each / IDLE_LINKS as u32
    );
}
