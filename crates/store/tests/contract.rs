//! Random operations, compared with a model of the contract.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{BlockId, ExtentId, Generation, VolumeId};
use stonework_protocol::storage::{BlockRecord, Storage};
use stonework_protocol::{Opened, Rank, Secret, Version};
use stonework_seal::SealDigest;
use stonework_store::{EngineKind, OpenError, Options, Store};

#[derive(Default)]
struct Model {
    records: BTreeMap<BlockId, (Opened, Option<Version>)>,
    pieces: BTreeMap<(BlockId, Version), Vec<u8>>,
    notes: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Model {
    fn record(&self, block: BlockId) -> BlockRecord {
        let (committed, swept) = self.records.get(&block).copied().unwrap_or((Opened::UNWRITTEN, None));
        BlockRecord { committed, swept, held: self.pieces.contains_key(&(block, committed.version)) }
    }
}

fn opened(number: u8) -> Opened {
    let secret = Secret([number; 16]);
    let rank = Rank { generation: Generation(1), stamp: number.into() };
    Opened { version: Version { rank, digest: SealDigest([number; 32]), lock: secret.lock() }, secret }
}

fn step(store: &mut Store, model: &mut Model, random: &mut ChaCha8Rng) {
    let extent = ExtentId { volume: VolumeId(random.random_range(1..3)), index: random.random_range(0..2) };
    let block = extent.block(random.random_range(0..8) * 146);
    let committed = opened(random.random_range(0..4));
    let version = committed.version;
    match random.random_range(0..100) {
        0..25 => {
            let piece = vec![random.random(); [0, 1280, 17_000][random.random_range(0..3)]];
            let piece = model.pieces.entry((block, version)).or_insert(piece);
            store.put_piece(block, &version, piece);
        }
        25..45 => {
            let swept = random.random_bool(0.2).then(|| opened(9).version);
            store.set_record(block, &committed, swept.as_ref());
            model.records.insert(block, (committed, swept));
        }
        45..60 if model.record(block).committed != committed => {
            store.remove_piece(block, &version);
            model.pieces.remove(&(block, version));
        }
        60 => {
            store.remove_extent(extent);
            for (block, (committed, _)) in model.records.extract_if(.., |block, _| block.extent == extent) {
                model.pieces.remove(&(block, committed.version));
            }
        }
        61..70 => {
            let (key, value) =
                (vec![random.random_range(0..9)], random.random::<bool>().then(|| vec![random.random()]));
            store.set_note(&key, value.as_deref());
            model.notes.remove(&key);
            model.notes.extend(value.map(|value| (key, value)));
        }
        70..75 => store.flush(),
        _ => store.poll().unwrap(),
    }
    assert_eq!(store.record(block), Ok(model.record(block)));
    let mut out = Vec::new();
    assert_eq!(store.read_piece(block, &version, &mut out).then_some(&out), model.pieces.get(&(block, version)));
    assert_eq!(store.poll_damage(), None);
}

fn keeps_the_contract(engine: EngineKind) {
    let directory = tempfile::tempdir().unwrap();
    let (mut model, mut random) = (Model::default(), ChaCha8Rng::seed_from_u64(1));
    let mut disk = None;
    for _ in 0..5 {
        let mut store = Store::open(directory.path(), &Options { engine, ..Options::default() }).unwrap();
        assert_eq!(*disk.get_or_insert(store.disk()), store.disk());
        assert_eq!(BTreeMap::from_iter(store.notes()), model.notes);
        let mut loose: Vec<_> = store.loose_pieces().iter().map(|piece| (piece.block, piece.version)).collect();
        loose.sort();
        let expected =
            model.pieces.keys().filter(|(block, version)| model.record(*block).committed.version != *version);
        assert_eq!(loose, Vec::from_iter(expected.copied()));
        (0..5000).for_each(|_| step(&mut store, &mut model, &mut random));
        store.close().unwrap();
    }
}

#[test]
fn fjall_keeps_the_contract() {
    keeps_the_contract(EngineKind::Fjall);
}

#[test]
fn a_directory_that_is_not_ours_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let open = |name: &str| Store::open(&directory.path().join(name), &Options::default());
    let _first = open("busy").unwrap();
    assert!(matches!(open("busy"), Err(OpenError::InUse(_))));
    std::fs::create_dir_all(directory.path().join("home/photos")).unwrap();
    assert!(matches!(open("home"), Err(OpenError::Foreign { .. })));
    std::fs::create_dir_all(directory.path().join("future/format-99")).unwrap();
    assert!(matches!(open("future"), Err(OpenError::Format { .. })));
}
