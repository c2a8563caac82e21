//! How fast one server takes in fragments.
//!
//! Only that server is written to, so that neither a gateway nor the other servers set the pace. It
//! does all of its usual work: TLS, the check of every piece, a sync before the tags, the check of
//! the tags, and a sync before the acknowledgement. The runs are sealed beforehand, and the other
//! members' tags are made from their keys.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::Serialize;
use stonework_control::{Size, VolumeSpec, load_key};
use stonework_dev::{Cluster, wait_until};
use stonework_map::{
    Access, BlockId, Credentials, EXTENT_BYTES, Endpoint, Group, NodeKey, Position, Shard, Verified,
};
use stonework_net::{Connection, Event, Links, Options};
use stonework_protocol::tag::{PairKeys, Subject, Tag};
use stonework_protocol::wire::{
    AuthRecords, MAX_MESSAGE_BYTES, Message, PROTOCOL_NAME, Refusal, Request, RequestBody,
    RequestId, Response, ResponseBody,
};
use stonework_protocol::{Rank, Run, RunVersion, Secret, Start};
use stonework_seal::SealDigest;

use crate::generator::report::{Latency, MAX_NS, cpu_seconds};
use crate::seconds;

const NAME: &str = "intake";
/// The volume is thin, and large enough for any working set in any one of its groups.
const VOLUME_BYTES: u64 = 1 << 44;
/// The most data that is sealed beforehand. A larger working set takes it again and again.
const POOL_BYTES: u64 = 1 << 30;
const ENDLESS: Duration = Duration::from_secs(1 << 30);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Measure how fast one server of a dev cluster takes in fragments, with real Prepares and Commits
/// over TLS.
#[derive(Debug, clap::Parser)]
pub struct Arguments {
    /// The dev cluster. It gets a volume named intake, with its code, for the length of the run
    #[arg(long, default_value = "dev-cluster")]
    dir: PathBuf,
    /// The server [default: the first]
    #[arg(long)]
    server: Option<String>,
    /// The volume's block size
    #[arg(long, default_value = "64K")]
    block_size: Size,
    /// The guest's data in each write, of which the server gets one fragment for each block
    #[arg(long, default_value = "1M")]
    size: Size,
    /// The guest's data that is written over and over
    #[arg(long, default_value = "1G")]
    working_set: Size,
    /// Links to the server, each with a thread of its own
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    links: u16,
    /// Writes in flight on each link
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=48))]
    depth: u16,
    /// How long it is measured, in seconds
    #[arg(long, default_value = "10", value_parser = seconds)]
    duration: Duration,
    /// How long it runs before that, in seconds
    #[arg(long, default_value = "2", value_parser = seconds)]
    warm_up: Duration,
    /// Scatter the writes over the working set, in place of going through it in order
    #[arg(long)]
    scatter: bool,
    /// Write the working set just once, in place of going on for --duration
    #[arg(long, conflicts_with_all = ["duration", "warm_up"])]
    once: bool,
    /// Keep the volume, for a later run to write to
    #[arg(long)]
    keep: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// What the server did.
#[derive(Clone, Debug, Serialize)]
pub struct Intake {
    /// Millions of bytes of committed fragments a second. Their seals are not counted.
    pub megabytes_per_second: f64,
    /// Committed writes a second.
    pub writes_per_second: f64,
    /// From a Prepare to the answer to its Commit.
    pub write: Latency,
    /// The cores that the server used.
    pub cores: f64,
}

/// The server, in one of its groups.
struct Target {
    client: NodeKey,
    credentials: Credentials,
    group: Verified<Group>,
    position: Position,
    endpoint: Endpoint,
    /// The keys and the starts of m+f members, for making their tags to the server.
    givers: Vec<(PairKeys, Start)>,
}

/// A run's digests, and the server's pieces of it.
struct Sealed(Vec<SealDigest>, Bytes);

/// Runs the measurement and prints it.
pub fn run(arguments: &Arguments) -> Result<()> {
    let intake = measure(arguments)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&intake)?);
    } else {
        let Intake {
            megabytes_per_second,
            writes_per_second,
            write,
            cores,
        } = intake;
        let Latency {
            p50_us,
            p99_us,
            p999_us,
            ..
        } = write;
        println!(
            "{megabytes_per_second:.0} MB/s of fragments in {writes_per_second:.0} writes a second, on {cores:.2} cores; \
             p50 {p50_us:.0} us, p99 {p99_us:.0} us, p99.9 {p999_us:.0} us"
        );
    }
    Ok(())
}

/// Runs the measurement.
pub fn measure(arguments: &Arguments) -> Result<Intake> {
    let (size_bytes, block_bytes) = (arguments.size.0, arguments.block_size.0);
    let is_run =
        size_bytes.is_power_of_two() && (block_bytes..=Run::MAX_BYTES as u64).contains(&size_bytes);
    ensure!(
        is_run,
        "--size must be a power of two, from the block size to 1M"
    );
    let slots = arguments.working_set.0 / size_bytes / u64::from(arguments.links);
    ensure!(
        slots > 2 * u64::from(arguments.depth),
        "--working-set must be over twice all the writes in flight"
    );
    let cluster = Cluster::open(&arguments.dir, Path::new("stonework"))?;
    let server = arguments.server.as_ref().map_or_else(
        || Ok(cluster.servers().remove(0)),
        |name| cluster.node(name),
    )?;
    let pid = server
        .pid()
        .with_context(|| format!("{} is not running", server.name))?;
    let mut admin = cluster.admin()?;
    let code = cluster.settings().code;
    if admin.show_volume(NAME).is_err() {
        let block_bytes = block_bytes.try_into()?;
        admin.create_volume(VolumeSpec {
            name: NAME.into(),
            size_bytes: VOLUME_BYTES,
            block_bytes,
            code,
        })?;
    }
    let intake = Target::find(&cluster, &server.key_file)
        .and_then(|target| target.feed(arguments, slots, pid));
    if !arguments.keep {
        admin.delete_volume(NAME, true)?;
    }
    intake
}

/// The starts that the server has on record for the first m+f members. It tells only a `peer`.
fn ask_for_starts(group: &Group, server: &Endpoint, peer: &NodeKey) -> Result<Vec<Start>> {
    let mut frame = Vec::new();
    let request = Request {
        id: RequestId::NONE,
        group: group.id,
        epoch: group.epoch,
        grant: None,
        body: RequestBody::AnnounceIncarnation {
            notice: Default::default(),
        },
    };
    request.encode(&mut frame);

    let mut link = Connection::connect(&server.address, peer, &server.key, PROTOCOL_NAME, TIMEOUT)?;
    let (mut known, quorum) = (Vec::new(), group.code.durability_quorum());
    let has_all = wait_until(TIMEOUT, Duration::from_millis(100), || {
        link.send(&frame)?;
        let response = Response::decode(link.receive(MAX_MESSAGE_BYTES)?.into())?;
        if let ResponseBody::IncarnationRecorded { starts, .. } = response.body {
            known = starts.into_iter().take(quorum).collect();
        }
        Ok(known.iter().filter(|start| start.nonce != 0).count() == quorum)
    })?;
    ensure!(has_all, "the server has not heard from its peers");
    Ok(known)
}

impl Target {
    fn find(cluster: &Cluster, key_file: &Path) -> Result<Self> {
        let config = cluster.add_client(NAME)?;
        cluster.admin()?.attach(NAME, NAME, Access::Shared, false)?;
        let credentials = config.client()?.open(NAME)?.credentials;
        let key = load_key(key_file)?.public();
        let mut shards = credentials
            .groups
            .iter()
            .flat_map(|group| group.members.iter().map(move |shard| (group, shard)));
        let (group, shard) = shards
            .find(|(_, shard)| shard.endpoint.key == key)
            .context("the server is in no group")?;
        let keys: Result<Vec<_>, _> = cluster
            .servers()
            .iter()
            .map(|server| load_key(&server.key_file))
            .collect();
        let keys = keys?;
        let key_of = |member: &Shard| {
            let own = keys.iter().find(|own| own.public() == member.endpoint.key);
            own.context("a member has no key file")
        };
        let peer = &group.members[usize::from(shard.position == 0)];
        let starts = ask_for_starts(group, &shard.endpoint, key_of(peer)?)?;
        let mut givers = Vec::new();
        for (giver, start) in group.members.iter().zip(starts) {
            givers.push((PairKeys::new(key_of(giver)?, &key), start));
        }
        let group = group.clone();
        let position = shard.position;
        let endpoint = shard.endpoint.clone();
        Ok(Self {
            client: load_key(&config.key_file)?,
            credentials,
            group,
            position,
            endpoint,
            givers,
        })
    }

    fn feed(&self, arguments: &Arguments, slots: u64, pid: u32) -> Result<Intake> {
        let size_bytes = arguments.size.0;
        let pooled = slots.min(POOL_BYTES / size_bytes / u64::from(arguments.links));
        let pools: Vec<_> = (0..arguments.links)
            .map(|_| self.seal(pooled, size_bytes))
            .collect();
        let (warm_up, duration) = if arguments.once {
            (Duration::ZERO, ENDLESS)
        } else {
            (arguments.warm_up, arguments.duration)
        };
        let from = Instant::now() + warm_up;
        let until = from + duration;
        let most_writes = if arguments.once { slots } else { u64::MAX };
        let mut nanoseconds = Histogram::new_with_max(MAX_NS, 3)?;
        let used_seconds = std::thread::scope(|scope| -> Result<f64> {
            let feeders = (0..).zip(pools).map(|(link, pool)| {
                let tour = Tour::new(link * slots, slots, size_bytes, arguments.scatter);
                scope.spawn(move || {
                    Feeder::new(self, pool, tour)?.run(
                        arguments.depth.into(),
                        most_writes,
                        from..until,
                    )
                })
            });
            let feeders: Vec<_> = feeders.collect();
            std::thread::sleep(from.saturating_duration_since(Instant::now()));
            let before = cpu_seconds(&[pid])?;
            for feeder in feeders {
                nanoseconds += feeder.join().expect("a feeder does not panic")?;
            }
            Ok(cpu_seconds(&[pid])? - before)
        })?;
        let seconds = from.elapsed().min(duration).as_secs_f64();
        let writes_per_second = nanoseconds.len() as f64 / seconds;
        let megabytes_per_second =
            writes_per_second * (size_bytes / self.group.code.data() as u64) as f64 / 1e6;
        let write = Latency::of(&nanoseconds);
        let cores = used_seconds / seconds;
        Ok(Intake {
            megabytes_per_second,
            writes_per_second,
            write,
            cores,
        })
    }

    fn seal(&self, count: u64, size_bytes: u64) -> Vec<Sealed> {
        let (mut random, mut data) = (SmallRng::from_os_rng(), vec![0; size_bytes as usize]);
        let seal = |_| {
            random.fill_bytes(&mut data);
            let mut sealed = self
                .group
                .code
                .seal(self.credentials.volume.block_len(), &data);
            Sealed(
                sealed.digests,
                sealed.pieces.swap_remove(self.position.into()).into(),
            )
        };
        (0..count).map(seal).collect()
    }

    /// `offset` counts only the group's own extents.
    fn block_at(&self, offset: u64) -> BlockId {
        let volume = &self.credentials.volume;
        let first = volume
            .groups
            .iter()
            .position(|&group| group == self.group.id)
            .unwrap_or(0) as u64;
        let extent = offset / EXTENT_BYTES * volume.groups.len() as u64 + first;
        volume.block_at(extent * EXTENT_BYTES + offset % EXTENT_BYTES)
    }
}

/// The order in which a link writes its slots of the working set: each once in every pass.
struct Tour {
    first: u64,
    slots: u64,
    size_bytes: u64,
    start: u64,
    stride: u64,
}

impl Tour {
    fn new(first: u64, slots: u64, size_bytes: u64, scatters: bool) -> Self {
        fn gcd(left: u64, right: u64) -> u64 {
            if right == 0 {
                left
            } else {
                gcd(right, left % right)
            }
        }
        // Steps of the golden ratio put each write as far as can be from the latest ones.
        let golden =
            ((slots as f64 * 0.618_033_988_75) as u64..).find(|&stride| gcd(stride, slots) == 1);
        let (start, stride) = if scatters {
            (rand::random_range(0..slots), golden.unwrap_or(1))
        } else {
            (0, 1)
        };
        Self {
            first,
            slots,
            size_bytes,
            start,
            stride,
        }
    }

    fn offset(&self, write: u64) -> u64 {
        let slot = (u128::from(self.start) + u128::from(write) * u128::from(self.stride))
            % u128::from(self.slots);
        (self.first + slot as u64) * self.size_bytes
    }
}

/// A write in flight.
struct Flight {
    version: RunVersion,
    secret: Secret,
    slot: usize,
    started: Instant,
}

/// One link.
struct Feeder<'a> {
    target: &'a Target,
    pool: Vec<Sealed>,
    tour: Tour,
    poll: mio::Poll,
    links: Links,
    flights: HashMap<u64, Flight>,
    writes: u64,
}

impl<'a> Feeder<'a> {
    fn new(target: &'a Target, pool: Vec<Sealed>, tour: Tour) -> Result<Self> {
        let poll = mio::Poll::new()?;
        let links = Links::new(
            poll.registry(),
            &target.client,
            Options::new(PROTOCOL_NAME, MAX_MESSAGE_BYTES),
        )?;
        Ok(Self {
            target,
            pool,
            tour,
            poll,
            links,
            flights: HashMap::new(),
            writes: 0,
        })
    }

    /// Returns the latencies of the writes that ended within `measured`.
    fn run(
        mut self,
        depth: usize,
        most_writes: u64,
        measured: std::ops::Range<Instant>,
    ) -> Result<Histogram<u64>> {
        let mut events = mio::Events::with_capacity(16);
        let mut nanoseconds = Histogram::new_with_max(MAX_NS, 3)?;
        let Target {
            credentials, group, ..
        } = self.target;
        let volume = Some(credentials.volume.signed().clone());
        let grant = Some(credentials.grant.signed().clone());
        self.send(
            u64::MAX,
            RequestBody::Authorize(Box::new(AuthRecords {
                group: group.signed().clone(),
                volume,
                grant,
            })),
        )?;
        let mut now = Instant::now();
        while (now < measured.end && self.writes < most_writes) || !self.flights.is_empty() {
            ensure!(
                now < measured.end + TIMEOUT,
                "the server has stopped answering"
            );
            while now < measured.end && self.writes < most_writes && self.flights.len() < depth {
                self.begin(now)?;
            }
            self.links.flush(now);
            let timeout = self
                .links
                .poll_timeout()
                .map_or(TIMEOUT, |due| due.saturating_duration_since(now));
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => events
                    .iter()
                    .for_each(|event| _ = self.links.handle_event(event)),
            }
            now = Instant::now();
            while let Some(event) = self.links.poll_event(now) {
                if let Some(flight) = self.take(event)?.filter(|_| measured.contains(&now)) {
                    nanoseconds.saturating_record((now - flight.started).as_nanos() as u64);
                }
            }
        }
        Ok(nanoseconds)
    }

    fn begin(&mut self, started: Instant) -> Result<()> {
        // Each pass puts other data in each place.
        let place = self.writes % self.tour.slots;
        let credentials = self.writes / self.tour.slots;
        let slot = (place + credentials) as usize % self.pool.len();
        let secret = Secret(rand::random());
        let timestamp = SystemTime::now()
            .duration_since(SystemTime::UNIX_EPOCH)?
            .as_nanos() as u64;
        let rank = Rank {
            generation: self.target.credentials.grant.generation,
            timestamp,
        };
        let first = self.target.block_at(self.tour.offset(place));
        let digests = self.pool[slot].0.clone();
        let version = RunVersion {
            first,
            rank,
            secret_hash: secret.hash(),
            digests,
        };
        self.writes += 1;
        self.flights.insert(
            self.writes,
            Flight {
                version,
                secret,
                slot,
                started,
            },
        );
        self.prepare(self.writes)
    }

    fn prepare(&mut self, task: u64) -> Result<()> {
        let Flight { version, slot, .. } =
            self.flights.get(&task).context("an answer to nothing")?;
        self.send(
            task,
            RequestBody::Prepare {
                version: version.clone(),
                pieces: self.pool[*slot].1.clone(),
                endorsements: Vec::new(),
            },
        )
    }

    fn commit(&mut self, task: u64) -> Result<()> {
        let Flight {
            version, secret, ..
        } = self.flights.get(&task).context("an answer to nothing")?;
        let subject = Subject::new(self.target.group.id, self.target.group.epoch, version);
        let tag = |(from, (keys, start)): (_, &(PairKeys, Start))| Tag {
            from,
            start: *start,
            mac: keys.give(&subject, *start),
        };
        let tags = (0..).zip(&self.target.givers).map(tag).collect();
        self.send(
            task,
            RequestBody::Commit {
                version: version.clone(),
                secret: *secret,
                tags,
            },
        )
    }

    /// Returns the write that the event ends, if any.
    fn take(&mut self, event: Event) -> Result<Option<Flight>> {
        let Response {
            id, body: answer, ..
        } = match event {
            Event::Frame { frame, .. } => Response::decode(frame)?,
            Event::Up { .. } | Event::Partial { .. } => return Ok(None),
            Event::Down { error, .. } => bail!("the link to the server broke: {error}"),
        };
        match answer {
            ResponseBody::Authorized | ResponseBody::SlowDown { .. } => {}
            ResponseBody::Tags { .. } => self.commit(id.task)?,
            ResponseBody::Committed { .. } => return Ok(self.flights.remove(&id.task)),
            // A server that has just started has yet to rejoin its group.
            ResponseBody::Refused(Refusal::TryAgain) => self.prepare(id.task)?,
            ResponseBody::Refused(Refusal::TooFewTags { forged, .. }) if forged.is_empty() => {
                self.commit(id.task)?
            }
            other => bail!("the server answered {other:?}"),
        }
        Ok(None)
    }

    fn send(&mut self, task: u64, ask: RequestBody) -> Result<()> {
        let (
            Target {
                credentials,
                group,
                endpoint,
                ..
            },
            mut head,
        ) = (self.target, Vec::new());
        let id = RequestId { task, step: 0 };
        let grant = Some(credentials.grant.id);
        let tail = Request {
            id,
            group: group.id,
            epoch: group.epoch,
            grant,
            body: ask,
        }
        .encode(&mut head);
        self.links
            .send_to(endpoint, &head, tail)
            .ok()
            .context("the link to the server dropped a request")
    }
}
