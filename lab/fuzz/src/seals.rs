//! What goes with a column's leaves: a writer's evidence, a stored proof, and a read's proof. No other
//! bytes in their place may make false leaves pass.

use std::sync::LazyLock;

use bytes::Bytes;
use stonework_seal::{
    BLOCK_BYTES, Code, Column, Part, PartImage, Rows, SealedSegment, Shape, prove,
};

use crate::Target;

pub const SEALS: Target = Target {
    name: "seals",
    run,
    seeds,
};

const NAME: &[u8] = b"a segment";

/// It has two parts, and the last is padded.
static SEGMENT: LazyLock<(Shape, SealedSegment)> = LazyLock::new(|| {
    let shape = Shape::new(Code::default(), 1, 6).expect("the shape is valid");
    let blocks = (1..=6).map(|byte| Bytes::from(vec![byte; BLOCK_BYTES]));
    (
        shape,
        SealedSegment::new(NAME, shape, &Vec::from_iter(blocks)),
    )
});

fn run(input: &[u8]) {
    let ((shape, sealed), input) = (&*SEGMENT, Bytes::copy_from_slice(input));
    let true_column = &sealed.columns[0];

    let column = Column {
        evidence: input.clone(),
        leaves: true_column.leaves.clone(),
    };
    if let Ok(checked) = column.check(NAME, *shape, 0) {
        assert!(checked.descriptor != sealed.descriptor || input == true_column.evidence);
    }

    let part = Part {
        descriptor: sealed.descriptor,
        shape: *shape,
        number: 0,
    };
    let _ = prove(&input, Rows(1));
    for (column, is_true) in [(0, true), (1, false)] {
        let leaves = sealed.columns[column].leaves.slice(..BLOCK_BYTES);
        assert!(
            part.check_leaves(0, Rows(1), &input, leaves.clone())
                .is_err()
                || is_true
        );
        let offer = part.check_image(
            0,
            PartImage {
                proof: input.clone(),
                leaves,
            },
        );
        assert!(is_true || offer.ok().is_none_or(|offer| offer.is_substitute()));
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let (shape, sealed) = &*SEGMENT;
    let column = &sealed.columns[0];
    let stored = column
        .check(NAME, *shape, 0)
        .expect("the column is true")
        .parts
        .remove(0)
        .proof;
    let read = prove(&stored, Rows(1)).expect("the part has a row");
    [&column.evidence, &stored, &read]
        .map(|bytes| bytes.to_vec())
        .into()
}
