//! Every parser of a peer's bytes, on random changes to true ones. None may panic.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_seal::*;

fn garble(random: &mut ChaCha8Rng, bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    match random.random_range(0..6) {
        0 => bytes.resize(random.random_range(0..2 * bytes.len()), 0),
        1 => bytes.resize(
            (bytes.len() + 32 * random.random_range(0..40)).saturating_sub(640),
            0,
        ),
        2 => {
            // Counts and columns are at these offsets.
            let offset = [0, 1, 4, 32, 34][random.random_range(0..5)].min(bytes.len() - 1);
            bytes[offset] = random.random_range(0..24);
        }
        3 => *bytes.last_mut().unwrap() = random.random(),
        _ => {}
    }
    bytes.into()
}

#[test]
fn whatever_passes_a_check_is_the_writers_data() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let mut passed = 0;
    for code in Code::ALL {
        let shape = Shape::new(code, 3, 4 * code.data() + 1).unwrap();
        let mut data = vec![0; shape.blocks() * BLOCK_BYTES];
        random.fill(&mut data[..]);
        let (seal, fragments) = EntrySeal::new(code.log(), &[&data[..500]]);
        let sealed = SealedSegment::new(b"name", shape, &[data.into()]);
        let column = &sealed.columns[0];
        let image = &column.check(b"name", shape, 0).unwrap().parts[0];

        for _ in 0..5000 {
            let mut mostly = |usual: u8| {
                if random.random_ratio(1, 8) {
                    random.random()
                } else {
                    usual
                }
            };
            let (at, number, rows) = (mostly(0), mostly(0), Rows(mostly(1).into()));
            let part = Part {
                descriptor: sealed.descriptor,
                shape,
                number,
            };

            if let Ok(seal) =
                borsh::from_slice::<EntrySeal>(&garble(random, &borsh::to_vec(&seal).unwrap()))
            {
                let checked = seal.check(code.log(), at, garble(random, &fragments[0]));
                assert_eq!(seal.decode(code.log(), &Vec::from_iter(checked)), None);
            }

            let (evidence, leaves) = (
                garble(random, &column.evidence),
                garble(random, &column.leaves),
            );
            if let Ok(checked) = (Column { evidence, leaves }).check(b"name", shape, at) {
                assert!(checked.parts[0].leaves == image.leaves);
            }

            let (proof, leaves) = (garble(random, &image.proof), garble(random, &image.leaves));
            if let Some(served) = prove(&proof, rows) {
                let leaf = garble(random, &image.leaves[..BLOCK_BYTES]);
                if let Ok(checked) = part.check_leaves(at, rows, &garble(random, &served), leaf) {
                    assert!(checked.leaf(0, 0).unwrap() == image.leaves[..BLOCK_BYTES]);
                    passed += 1;
                }
            }
            if let Ok(offer) = part.check_image(at, PartImage { proof, leaves }) {
                assert!(offer.image_of(0) == Some(image));
            }
        }
    }
    assert!(passed > 500);
}
