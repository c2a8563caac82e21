//! What is read back from logs, catalogs, indexes and disks.

use bytes::Bytes;
use stonework_catalog::Node;
use stonework_map::{BLOCK_BYTES, Certified, Code, Line, Parts, Shape};
use stonework_volume::{Body, History, Payload, Placed};

use crate::Target;

pub const ENTRY: Target = Target {
    name: "entry",
    run: run_entry,
    seeds: entry_seeds,
};
pub const CATALOG: Target = Target {
    name: "catalog",
    run: run_catalog,
    seeds: catalog_seeds,
};
pub const INDEX: Target = Target {
    name: "index",
    run: stonework_index::fuzzing::run,
    seeds: index_seeds,
};
pub const JOURNAL: Target = Target {
    name: "journal",
    run: stonework_store::fuzzing::run,
    seeds: journal_seeds,
};

const VOLUME_BLOCKS: u64 = 256;

pub fn line() -> Line {
    let shape = Shape::new(Code::default(), 16, 3).expect("the shape is valid");
    Line {
        segment: Default::default(),
        descriptor: Default::default(),
        shape,
        live: Parts(1),
    }
}

fn run_entry(input: &[u8]) {
    let Some(payload) = Payload::parse(&Bytes::copy_from_slice(input), VOLUME_BLOCKS) else {
        return;
    };
    let runs: Vec<_> = match &payload.body {
        Body::Data(runs) | Body::Trim(runs) => runs.iter().collect(),
        Body::Write(all) | Body::Pack(all) => all.iter().flat_map(|placed| &placed.runs).collect(),
    };
    assert!(
        runs.iter()
            .all(|run| run.start <= run.end && run.end <= VOLUME_BLOCKS)
    );
}

fn entry_seeds() -> Vec<Vec<u8>> {
    let runs = vec![1..2, 5..7];
    let segment = Certified {
        line: line(),
        certificate: Default::default(),
    };
    let placed = vec![Placed {
        segment,
        runs: runs.clone(),
    }];
    let head = |body| Payload::head(History::default(), &body);
    let data = [head(Body::Data(runs.clone())), vec![7; 3 * BLOCK_BYTES]].concat();
    vec![
        data,
        head(Body::Trim(runs)),
        head(Body::Write(placed.clone())),
        head(Body::Pack(placed)),
    ]
}

fn run_catalog(input: &[u8]) {
    if let Some(node) = Node::parse(input) {
        assert_eq!(node.encode(), input);
    }
}

fn catalog_seeds() -> Vec<Vec<u8>> {
    let leaf = borsh::to_vec(&(0u8, vec![(0u8, line())])).expect("writing to memory cannot fail");
    assert!(Node::parse(&leaf).is_some());
    vec![leaf]
}

/// A page and a root, as the index's tests pin them.
fn index_seeds() -> Vec<Vec<u8>> {
    let page = "01010301020000014004068703 04ac0205070803000140 01018b0304ac0205008020111213 0001c6008020111213";
    let root = "0180020a0b02 0304ac0205008020111213";
    [page, root]
        .map(|text| hex::decode(text.replace(' ', "")).expect("it is hex"))
        .into()
}

/// Mostly zeros, so that lengths are short and kinds are known.
fn journal_seeds() -> Vec<Vec<u8>> {
    let page = |kind: u8, length: u8| [&[8, 0, length, 0, kind][..], &[0; 133]].concat();
    (0..8)
        .flat_map(|kind| (1..128).map(move |length| page(kind, length).repeat(2)))
        .collect()
}
