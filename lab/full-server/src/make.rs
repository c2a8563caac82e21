//! Writes the journal that years of service would leave.

use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stonework_catalog::{Node, NodeStore, Nodes, apply};
use stonework_map::*;
use stonework_storage::{Change, Key, Storage};
use stonework_store::Store;
use stonework_task::Unavailable;

use crate::{MANAGER, Server, key, open};

/// The member's tables of entries and of nodes.
const DATA_ENTRIES: u8 = 5;
const NODES: u8 = 8;

/// The fragment of a 4 KiB write, with its header and seal.
static ENTRY: [u8; 1900] = [1; 1900];

/// The slots in each of the store's files.
const FILE_SLOTS: u32 = 1 << 27;

const GROUPS: u32 = 24;
const GENERATION: Generation = Generation(1000);

#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    /// The guests' data for which this server stands, in GB
    #[arg(long, default_value_t = 3300)]
    data_gb: u64,
    #[arg(long, default_value = "8+4")]
    code: Code,
    /// The volumes that have a share and a log here
    #[arg(long, default_value_t = 1600, value_parser = clap::value_parser!(u64).range(1..))]
    volumes: u64,
    /// Half of each segment's parts have died, and the others lie in scattered slots
    #[arg(long)]
    aged: bool,
    /// The live entries of all logs, in MB
    #[arg(long, default_value_t = 500)]
    log_mb: u64,
    /// The entries that pass through the journal before those, in MB
    #[arg(long, default_value_t = 12_000)]
    churn_mb: u64,
}

pub fn make(arguments: &Arguments) -> Result<()> {
    let Arguments {
        directory, volumes, ..
    } = arguments;
    ensure!(!directory.exists(), "{} exists", directory.display());
    let store = open(directory)?;
    let line = arguments.line(1, 0);
    let part_bytes = (MAX_PART_ROWS * BLOCK_BYTES * arguments.code.data()) as u64;
    let parts = arguments.data_gb * 1_000_000_000 * arguments.code.width() as u64 / part_bytes;
    let segments = (parts / line.live.len() as u64).div_ceil(*volumes);

    // The volumes take turns, as their writes would.
    let mut slots = 0;
    for index in 0..segments {
        for volume in 1..=*volumes {
            let line = arguments.line(volume, index);
            let mut taken = Vec::from_iter(slots..slots + line.live.len() as u32);
            slots += taken.len() as u32;
            if arguments.aged {
                taken.reverse();
            }
            let column = line.segment.column_at(0, arguments.code);
            let placed = Vec::from_iter(line.live.iter().zip(taken));
            store.pretend(line.segment, line.descriptor, column, &placed);
        }
        store.close()?;
    }
    for (index, first) in (0..slots).step_by(FILE_SLOTS as usize).enumerate() {
        let file = std::fs::File::create(directory.join(format!("slots-{index}")))?;
        file.set_len(u64::from(FILE_SLOTS.min(slots - first)) * SLOT_BYTES)?;
    }

    let mut orders = Orders::default();
    (orders.groups).extend((0..GROUPS).map(|id| sign(arguments.group(GroupId(id)))));
    for volume in 1..=*volumes {
        let last = arguments.line(volume, segments).segment;
        let change = CatalogChange {
            group: last.group,
            after: 0,
            mark: last.mark,
            adds: (0..segments).map(|it| arguments.line(volume, it)).collect(),
            drops: Vec::new(),
        };
        let nodes = NodeRows(&store, last);
        let root = store.block_on(apply(&nodes, CatalogRoot::default(), &change))?;
        let root = root.expect("the segments are new");
        orders.volumes.push(sign(arguments.volume(last, root)));
        store.close()?;
    }

    // The member stores its records itself.
    let server = Server::on(&store);
    server.member.handle_orders(orders);
    server.run_until(|report| report.volumes.iter().all(|it| it.revision > 0))?;

    let rounds = |megabytes: u64| megabytes * 1_000_000 / ENTRY.len() as u64 / volumes;
    let live = rounds(arguments.log_mb);
    for number in 1..=rounds(arguments.churn_mb) + live {
        for volume in 1..=*volumes {
            let key = |number| Key {
                volume: VolumeId(volume),
                table: DATA_ENTRIES,
                number,
                digest: Digest::default(),
            };
            store.apply(vec![
                Change::Put(key(number), Vec::new(), Bytes::from_static(&ENTRY)),
                Change::Remove(key(0)..=key(number.saturating_sub(live))),
            ]);
        }
        store.block_on(store.until_clean())?;
    }
    println!("{} pieces, in {slots} slots", segments * volumes);
    Ok(store.close()?)
}

fn sign<T: Record>(record: T) -> Verified<T> {
    let signed = Signed::new(record, &key(MANAGER));
    signed.verified_before().expect("the record is well formed")
}

impl Arguments {
    fn line(&self, volume: u64, index: u64) -> Line {
        let shape = Shape::new(self.code, MAX_PART_ROWS, MAX_SEGMENT_BLOCKS);
        let shape = shape.expect("that is the largest segment");
        let descriptor = Digest(StdRng::seed_from_u64(volume << 32 | index).random());
        let parts = 0..shape.parts() as u8;
        Line {
            segment: SegmentId {
                volume: VolumeId(volume),
                group: GroupId(volume as u32 % GROUPS),
                mark: Mark {
                    generation: GENERATION,
                    number: 1 + index * 4096,
                },
                counter: 0,
            },
            descriptor,
            shape,
            live: parts.step_by(1 + usize::from(self.aged)).collect(),
        }
    }

    fn group(&self, id: GroupId) -> Group {
        let seat = |server: u8| Seat {
            endpoint: Endpoint {
                server: ServerId(server.into()),
                key: key(server).public(),
                address: String::new(),
            },
            since: Epoch(1),
        };
        Group {
            id,
            revision: 1,
            epoch: Epoch(1),
            code: self.code,
            members: (0..self.code.width() as u8).map(seat).collect(),
            abandoned: Vec::new(),
            former: None,
        }
    }

    /// The record of a commit with this id's volume, group and mark.
    fn volume(&self, last: SegmentId, catalog: CatalogRoot) -> Volume {
        let seat = |server| LogSeat {
            server: ServerId(server),
            start: Start(0),
        };
        let size_bytes = catalog.parts.max(1) << 20;
        Volume {
            id: last.volume,
            revision: GENERATION.0,
            size_bytes,
            block_bytes: BLOCK_BYTES as u32,
            code: self.code,
            limits: Default::default(),
            generation: GENERATION,
            user: None,
            last_writer: Incarnation(0),
            log: Log {
                id: LogId(GENERATION.0),
                members: (0..self.code.log().width() as u32).map(seat).collect(),
                quota_bytes: 0,
                is_fenced: false,
                lost_members: Default::default(),
                reseating: Default::default(),
                sharing: None,
            },
            mark: last.mark,
            view: View {
                commit: 1,
                mark: last.mark,
                catalogs: vec![(last.group, catalog)],
                size_bytes,
                ..View::default()
            },
            pins: Vec::new(),
            shares: vec![Share {
                group: last.group,
                epoch: Epoch(1),
                quota_parts: catalog.parts,
                pinned: Default::default(),
            }],
            ancestry: Default::default(),
            is_deleted: false,
            trashed_at_seconds: None,
            grants: Default::default(),
            name: format!("volume-{}", last.volume.0),
            keys: Vec::new(),
        }
    }
}

/// Saves nodes as a member does, for this id's volume and group.
struct NodeRows<'a>(&'a Store, SegmentId);

impl Nodes for NodeRows<'_> {
    async fn load(&self, _: Digest) -> Result<Rc<Node>, Unavailable> {
        Err(Unavailable)
    }
}

impl NodeStore for NodeRows<'_> {
    async fn save(&self, node: Node) -> Digest {
        let bytes = node.encode();
        let key = Key {
            volume: self.1.volume,
            table: NODES,
            number: self.1.group.0.into(),
            digest: Node::name_of(&bytes),
        };
        self.0.apply(vec![Change::Put(key, bytes, Bytes::new())]);
        key.digest
    }
}
