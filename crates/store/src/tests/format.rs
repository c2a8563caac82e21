//! The bytes on disk. If this test has to change, so has the format's version.

use stonework_map::DiskId;
use stonework_protocol::storage::Summary;

use super::{block, data, piece, trim};
use crate::directory::FORMAT;
use crate::format::checkpoint::{self, Delta};
use crate::format::frame::{self, Entry, FrameLink, FrameMark, Region};
use crate::format::saved_page::{MAX_BATCH_PAGES, SavedPage, encode_batch, parse_batch};
use crate::format::stamp::Stamp;
use crate::format::{
    Allocation, Cell, CellIdentity, CellKey, CellLocation, CellShape, Contents, ExtentKey,
    PieceKey, SecretHashes, Span, Spilled, append, checksum,
};

#[test]
fn the_bytes_belong_to_the_formats_version() {
    let key = PieceKey {
        block: block(1030),
        version: data(5).version,
    };
    let rank = data(5).version.rank;
    let extent = ExtentKey(key.block.extent);
    let span = Span {
        offset: 1,
        length: 2,
        checksum: 3,
    };
    let shape = CellShape {
        blocks: u32::MAX,
        slot_bytes: 1152,
        first_byte: 3,
    };
    let mut cell = Cell {
        placement: 4,
        location: CellLocation::Slots { shape, index: 9 },
        ..Cell::default()
    };
    cell.counters.set(6, 2);

    let identity = CellIdentity {
        key: CellKey::of(key.block).0,
        salt: 8,
        cell,
    };
    let mut slots = [0; 2 * 1152];
    for (committed, out) in [data(5), trim(6)].into_iter().zip(slots.chunks_mut(1152)) {
        let piece = piece(1030, &committed.version);
        identity.encode(
            6,
            &Contents {
                record: &committed,
                piece: Some(&piece),
            },
            &mut SecretHashes::default(),
            out,
        );
    }

    let link = FrameLink {
        boot: 2,
        region: Region {
            offset: 4096,
            length: 8192,
        },
        ring_head: 12288,
        mark: FrameMark::default().then(span),
    };
    let spilled = Spilled {
        allocation: Some(Allocation { pages: 2, index: 5 }),
        span,
    };
    let mut frame = vec![0; frame::HEADER_BYTES];
    let previous_boot = 1;
    let previous_region = Region::default();
    frame::Header {
        nonce: 1,
        number: 2,
        link,
        entries: span,
        previous_boot,
        previous_region,
        previous_mark: link.mark.then(span),
        previous_entries: span,
    }
    .write(&mut frame);
    let summary = Some(Summary {
        digest: [5; 32],
        has_holes: Some(true),
    });
    let entries = [
        Entry::Summary(extent, summary),
        Entry::Piece(key, span),
        Entry::Record {
            key,
            secret: data(5).secret,
            counter: 2,
            is_held: true,
        },
        Entry::RemovePiece(key),
        Entry::RemoveExtent(extent),
        Entry::Metadata(vec![1], Some(vec![2])),
        Entry::WrittenBack {
            key: identity.key,
            cell,
            blocks: 64,
        },
        Entry::Spilled(key, spilled),
        Entry::Stamp {
            pages: 9,
            number: 3,
        },
        Entry::WentBack,
    ];
    entries.iter().for_each(|entry| append(entry, &mut frame));
    assert_eq!(
        frame::parse_entries(&frame[frame::HEADER_BYTES..]).unwrap(),
        entries
    );

    let deltas = [
        Delta::Extent {
            key: extent,
            salt: 8,
            max_rank: rank,
            summary,
            must_move: 2,
            indices: 1,
            cells: vec![cell],
        },
        Delta::RemoveExtent(extent),
        Delta::Metadata(vec![1], None),
        Delta::Spilled(key, Some(spilled)),
        Delta::Stamp {
            pages: 9,
            number: 3,
        },
        Delta::WentBack,
    ];
    let mut encoded = Vec::new();
    deltas.iter().for_each(|delta| append(delta, &mut encoded));
    let disk = DiskId(7);
    let is_complete = true;
    let scrub_from = extent;
    let header = checkpoint::Header {
        nonce: 1,
        disk,
        number: 2,
        is_complete,
        tail: 3,
        head: 4,
        link,
        scrub_from,
        deltas: span,
    };

    let saved = SavedPage {
        key: identity.key,
        placement: 4,
        location: cell.location,
        page: 1,
        neighbours: 48,
        frame: 3,
        follows: link.mark,
    };
    let pages = [(saved, &[7; 4096][..]); MAX_BATCH_PAGES];
    let batch = encode_batch(1, &pages);
    assert_eq!(parse_batch(1, &batch).unwrap(), pages);
    assert_eq!(parse_batch(2, &batch), None);

    let stamp = Stamp {
        nonce: 1,
        pages: 9,
        number: 3,
        frame: 4,
    };
    assert_eq!(
        (stamp.offset(), spilled.allocation.unwrap().offset()),
        (4096, 12 * 4096)
    );

    let sums = [
        &slots[..],
        &frame,
        &header.encode(&encoded),
        &batch,
        &stamp.encode(),
    ]
    .map(checksum);
    assert_eq!(
        (FORMAT, sums),
        (
            "slots-8",
            [
                2_179_394_149,
                1_917_986_133,
                422_042_639,
                1_319_917_288,
                4_062_884_333
            ]
        )
    );
}
