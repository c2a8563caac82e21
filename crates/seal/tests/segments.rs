//! Segments from a correct writer, and what becomes of a server's false answers.

use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use stonework_seal::*;

const NAME: &[u8] = b"a segment";

struct Stored {
    shape: Shape,
    data: Bytes,
    sealed: SealedSegment,
    /// By column, and then by part.
    images: Vec<Vec<PartImage>>,
}

impl Stored {
    fn new(code: Code, part_rows: usize, blocks: usize) -> Self {
        let shape = Shape::new(code, part_rows, blocks).unwrap();
        let mut data = vec![0; blocks * BLOCK_BYTES];
        ChaCha8Rng::seed_from_u64(blocks as u64).fill(&mut data[..]);
        let data = Bytes::from(data);
        let items = data
            .chunks(3 * BLOCK_BYTES)
            .map(|item| data.slice_ref(item));
        let sealed = SealedSegment::new(NAME, shape, &items.collect::<Vec<_>>());

        let store = |(at, column): (u8, &Column)| {
            let checked = column.check(NAME, shape, at).unwrap();
            assert_eq!(checked.descriptor, sealed.descriptor);
            checked.parts
        };
        let images = (0..).zip(&sealed.columns).map(store).collect();
        Self {
            shape,
            data,
            sealed,
            images,
        }
    }

    fn part(&self, number: u8) -> Part {
        Part {
            descriptor: self.sealed.descriptor,
            shape: self.shape,
            number,
        }
    }

    fn image(&self, part: u8, column: u8) -> PartImage {
        self.images[usize::from(column)][usize::from(part)].clone()
    }

    fn serve(&self, part: u8, column: u8, rows: Rows) -> (Bytes, Bytes) {
        let image = self.image(part, column);
        let leaf = |row| &image.leaves[usize::from(row) * BLOCK_BYTES..][..BLOCK_BYTES];
        let leaves = rows.iter().map(leaf).collect::<Vec<_>>().concat();
        (prove(&image.proof, rows).unwrap(), leaves.into())
    }

    fn read(&self, part: u8, column: u8, rows: Rows) -> CheckedLeaves {
        let (proof, leaves) = self.serve(part, column, rows);
        self.part(part)
            .check_leaves(column, rows, &proof, leaves)
            .unwrap()
    }
}

fn all_shapes() -> impl Iterator<Item = Stored> {
    let sizes = [(16, 1), (16, 67), (3, 100), (1, 253), (16, 1024)];
    let of_code = move |code| sizes.map(|(rows, blocks)| Stored::new(code, rows, blocks));
    Code::ALL.into_iter().flat_map(of_code)
}

fn flipped(bytes: &[u8], at: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1 << (at % 8);
    bytes.into()
}

#[test]
fn every_block_is_read_from_one_column_or_decoded_from_any_m_others() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for stored in all_shapes() {
        let code = stored.shape.code();
        for (index, block) in stored.data.chunks(BLOCK_BYTES).enumerate() {
            let Leaf { part, column, row } = stored.shape.locate(index).unwrap();
            let all = Rows::first(stored.shape.rows_in(part));
            let rows = Rows(random.random::<u16>() & random.random::<u16>() & all.0 | 1 << row);
            assert_eq!(
                stored.read(part, column, rows).leaf(column, row).unwrap(),
                block
            );
            if index % 7 != 0 {
                continue;
            }

            let mut others: Vec<_> = (0..code.width() as u8).filter(|&at| at != column).collect();
            others.shuffle(&mut random);
            let others = others[..code.data()].iter();
            let checked: Vec<_> = others.map(|&at| stored.read(part, at, rows)).collect();
            let decoded = stored.part(part).decode(row, &checked).unwrap();
            assert_eq!(
                &decoded[usize::from(column) * BLOCK_BYTES..][..BLOCK_BYTES],
                block
            );
            assert_eq!(stored.part(part).decode(row, &checked[1..]), None);
        }
    }
}

#[test]
fn a_rebuilt_column_is_the_one_that_was_put() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for stored in all_shapes() {
        let code = stored.shape.code();
        for number in [0, stored.shape.parts() as u8 - 1] {
            let part = stored.part(number);
            let mut columns: Vec<_> = (0..code.width() as u8).collect();
            columns.shuffle(&mut random);
            let offer = |&column: &u8| part.check_image(column, stored.image(number, column));
            let offers = columns[..code.data()].iter().map(offer);
            let offers: Vec<_> = offers.collect::<Result<_, _>>().unwrap();

            assert!(part.recover(&offers[1..]).is_none());
            let recovered = part.recover(&offers).unwrap();
            for column in columns {
                assert!(recovered.image(column) == (stored.image(number, column), false));
            }
        }
    }
}

#[test]
fn a_member_refuses_a_column_under_another_name_shape_or_number() {
    let stored = Stored::new(Code::default(), 4, 30);
    let column = &stored.sealed.columns[1];
    assert!(column.check(b"another", stored.shape, 1).is_err());
    assert!(
        column
            .check(NAME, Shape::new(Code::default(), 4, 31).unwrap(), 1)
            .is_err()
    );
    assert!(column.check(NAME, stored.shape, 2).is_err());
    assert!(column.check(NAME, stored.shape, 200).is_err());
}

#[test]
fn no_bit_of_a_put_can_change_under_one_descriptor() {
    let stored = Stored::new(Code::default(), 2, 11);
    for (at, column) in (0..).zip(&stored.sealed.columns) {
        let is_taken = |evidence, leaves| {
            let checked = Column { evidence, leaves }.check(NAME, stored.shape, at);
            checked.is_ok_and(|checked| checked.descriptor == stored.sealed.descriptor)
        };
        let (evidence, leaves) = (&column.evidence, &column.leaves);
        for byte in 0..evidence.len() {
            assert!(!is_taken(flipped(evidence, byte), leaves.clone()));
            assert!(!is_taken(evidence.slice(..byte), leaves.clone()));
        }
        for byte in (0..leaves.len()).step_by(61) {
            assert!(!is_taken(evidence.clone(), flipped(leaves, byte)));
            assert!(!is_taken(evidence.clone(), leaves.slice(..byte)));
        }
    }
}

#[test]
fn no_bit_of_an_answer_can_change() {
    let stored = Stored::new(Code::default(), 5, 57);
    let (part, rows) = (stored.part(1), Rows(0b10010));
    let (proof, leaves) = stored.serve(1, 2, rows);
    let image = stored.image(1, 2);
    let is_read = |proof: &[u8], leaves| part.check_leaves(2, rows, proof, leaves).is_ok();
    let is_offered = |proof, leaves| part.check_image(2, PartImage { proof, leaves }).is_ok();

    for byte in 0..proof.len() {
        assert!(!is_read(&flipped(&proof, byte), leaves.clone()));
        assert!(!is_read(&proof[..byte], leaves.clone()));
    }
    assert!(!is_read(&[&proof[..], &[0; 32]].concat(), leaves.clone()));
    for byte in 0..image.proof.len() {
        assert!(!is_offered(
            flipped(&image.proof, byte),
            image.leaves.clone()
        ));
        assert!(!is_offered(image.proof.slice(..byte), image.leaves.clone()));
    }
    for byte in (0..leaves.len()).step_by(61) {
        assert!(!is_read(&proof, flipped(&leaves, byte)));
        assert!(!is_offered(
            image.proof.clone(),
            flipped(&image.leaves, byte)
        ));
    }
}

#[test]
fn a_true_leaf_serves_for_no_other_place() {
    let stored = Stored::new(Code::default(), 3, 36);
    let places =
        (0..3).flat_map(|part| (0..6).flat_map(move |at| (0..3).map(move |row| (part, at, row))));
    for served in places.clone() {
        let (proof, leaves) = stored.serve(served.0, served.1, Rows(1 << served.2));
        for (part, column, row) in places.clone() {
            let mut proof = proof.to_vec();
            proof[32] = column;
            let checked =
                stored
                    .part(part)
                    .check_leaves(column, Rows(1 << row), &proof, leaves.clone());
            assert_eq!(checked.is_ok(), (part, column, row) == served);
        }
    }
}

#[test]
fn a_piece_under_another_descriptor_is_no_lie() {
    let (stored, rival) = (
        Stored::new(Code::default(), 4, 16),
        Stored::new(Code::default(), 4, 9),
    );
    let (proof, leaves) = rival.serve(0, 0, Rows(1));
    let part = stored.part(0);
    assert_eq!(
        part.check_leaves(0, Rows(1), &proof, leaves).err(),
        Some(Unusable::Rival)
    );
    assert_eq!(
        part.check_image(0, rival.image(0, 0)).err(),
        Some(Unusable::Rival)
    );
}

#[test]
fn a_digest_names_one_shape() {
    let stored = Stored::new(Code::ALL[1], 4, 70);
    let sizes = (1..=MAX_PART_ROWS)
        .flat_map(|rows| (1..=MAX_SEGMENT_BLOCKS).map(move |blocks| (rows, blocks)));
    let shapes =
        sizes.flat_map(|(rows, blocks)| Code::ALL.map(|code| Shape::new(code, rows, blocks)));
    let named = shapes
        .flatten()
        .filter(|shape| shape.is_named_by(&stored.sealed.descriptor));
    assert!(named.eq([stored.shape]));
}

#[test]
fn rows_that_a_part_lacks_have_no_proof() {
    let proof = Stored::new(Code::default(), 4, 9).image(0, 0).proof;
    assert!(prove(&proof, Rows(0b111)).is_some());
    assert_eq!(prove(&proof, Rows(0b1000)), None);
    assert_eq!(prove(&proof, Rows(0)), None);
}
