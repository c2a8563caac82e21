//! A writer and f servers try to show two readers different bytes.

use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::descriptor::fingerprint_leaves;
use crate::{Code, Inconsistent, Offer, Part, Rows, Unusable, prove};

const NAME: &[u8] = b"a segment";
const ROWS: usize = 3;

/// A segment of one part.
fn draft(code: Code, junk: &[u8]) -> Draft {
    let shape = Shape::new(code, ROWS, ROWS * code.data()).unwrap();
    let mut data = vec![0; shape.blocks() * BLOCK_BYTES];
    ChaCha8Rng::seed_from_u64(1).fill(&mut data[..]);
    draft_with_junk(NAME, shape, &[data.into()], junk)
}

fn part_of(draft: &Draft) -> Part {
    Part {
        descriptor: draft.part_seals()[0].digest,
        shape: draft.shape,
        number: 0,
    }
}

/// What a server stores that takes these leaves unchecked.
fn image(draft: &Draft, column: u8, leaves: &[u8]) -> PartImage {
    PartImage {
        proof: draft.part_seals()[0].proof(column, &tree_over(draft.seed, leaves)),
        leaves: Bytes::copy_from_slice(leaves),
    }
}

fn read(part: Part, column: u8, image: PartImage) -> Result<(), Unusable> {
    let rows = Rows::first(ROWS);
    let proof = prove(&image.proof, rows).unwrap();
    part.check_leaves(column, rows, &proof, image.leaves)
        .map(drop)
}

/// The number of correct members that would sign for the draft's descriptor.
fn takers(draft: Draft) -> usize {
    let (shape, sealed) = (draft.shape, draft.finish());
    let checked = (0..)
        .zip(&sealed.columns)
        .flat_map(|(at, column)| column.check(NAME, shape, at));
    checked
        .filter(|checked| checked.descriptor == sealed.descriptor)
        .count()
}

/// Other leaves with the same fingerprints, which anybody can find who knows the point.
fn with_same_fingerprints(draft: &Draft, leaves: &[u8]) -> Vec<u8> {
    let other = twins(&draft.seed, leaves).to_vec();
    assert_eq!(
        fingerprint_leaves(&draft.seed, &other),
        fingerprint_leaves(&draft.seed, leaves)
    );
    other
}

fn every_column() -> impl Iterator<Item = (Code, u8)> {
    let columns = |code: Code| (0..code.width() as u8).map(move |column| (code, column));
    Code::ALL.into_iter().flat_map(columns)
}

#[test]
fn a_junk_fragment_is_refused_and_the_rest_decode() {
    for code in [Code::ALL[0].log(), Code::ALL[3].log()] {
        let junk: Vec<_> = (0..code.data() as u8).map(|half| 2 * half).collect();
        let (seal, fragments) = entry_with_junk(code, &[&[7; 1000]], &junk);
        let checked = (0..)
            .zip(fragments)
            .map(|(at, bytes)| seal.check(code, at, bytes));
        let (taken, refused): (Vec<_>, Vec<_>) = checked.partition_result();

        assert_eq!(refused, vec![Inconsistent::Fingerprint; junk.len()]);
        assert_eq!(seal.decode(code, &taken).unwrap(), [7; 1000][..]);
    }
}

#[test]
fn a_junk_leaf_is_not_read_though_its_hash_is_sealed() {
    for (code, column) in every_column() {
        let (draft, at) = (draft(code, &[column]), usize::from(column));
        let sealed_tree = segment::row_tree(draft.shape, 0, column, &draft.lists[at], &draft.table);
        let image = PartImage {
            proof: draft.part_seals()[0].proof(column, &sealed_tree),
            leaves: draft.columns[at].clone().into(),
        };

        assert!(matches!(
            read(part_of(&draft), column, image),
            Err(Unusable::False(_))
        ));
        assert_eq!(takers(draft), code.width() - 1);
    }
}

#[test]
fn a_leaf_is_not_read_for_its_fingerprint_alone() {
    let draft = draft(Code::default(), &[]);
    let forged = PartImage {
        leaves: with_same_fingerprints(&draft, &draft.columns[0]).into(),
        ..image(&draft, 0, &draft.columns[0])
    };
    assert!(matches!(
        read(part_of(&draft), 0, forged),
        Err(Unusable::False(_))
    ));
}

/// A reader would take such a leaf, so only the lack of a certificate protects it.
#[test]
fn a_tree_over_a_leaf_that_is_off_the_codeword_gets_no_certificate() {
    for (code, column) in every_column() {
        let at = usize::from(column);
        let with_junk_fingerprint = draft(code, &[column]);
        let [mut chosen_late, mut with_late_list] = [draft(code, &[]), draft(code, &[])];
        chosen_late.columns[at] = with_same_fingerprints(&chosen_late, &chosen_late.columns[at]);
        with_late_list.columns[at] = chosen_late.columns[at].clone();
        hash::hash_leaves(&with_late_list.columns[at], &mut with_late_list.lists[at]);

        for mut draft in [with_junk_fingerprint, chosen_late, with_late_list] {
            draft.roots[at] = tree_over(draft.seed, &draft.columns[at]).root();
            let served = image(&draft, column, &draft.columns[at]);
            assert_eq!(read(part_of(&draft), column, served), Ok(()));
            assert_eq!(takers(draft), 0);
        }
    }
}

#[test]
fn a_list_that_changes_late_changes_the_point() {
    for (code, column) in every_column() {
        let (mut draft, at) = (draft(code, &[]), usize::from(column));
        draft.columns[at] = with_same_fingerprints(&draft, &draft.columns[at]);
        hash::hash_leaves(&draft.columns[at], &mut draft.lists[at]);
        draft.list_hashes[at] = segment::hash_list(column, &draft.lists[at]);
        draft.roots[at] = tree_over(draft.seed, &draft.columns[at]).root();
        assert_eq!(takers(draft), 0);
    }
}

#[test]
fn members_that_are_shown_different_tables_sign_for_different_descriptors() {
    let mut other = draft(Code::ALL[1], &[]);
    let honest = other.part_seals()[0].digest;
    other.table[7 * SYMBOL_LEN] ^= 1;
    assert_eq!(takers(other.clone()), 0);

    // The member of column 0 cannot tell that this entry is false, once the trees agree with it.
    let shape = other.shape;
    for (column, (root, list)) in (0..).zip(other.roots.iter_mut().zip(&other.lists)) {
        *root = segment::row_tree(shape, 0, column, list, &other.table).root();
    }
    assert_ne!(
        other.finish().columns[0]
            .check(NAME, shape, 0)
            .unwrap()
            .descriptor,
        honest
    );
}

#[test]
fn true_substitutes_make_up_m_and_false_ones_never_do() {
    for code in Code::ALL {
        let (faults, width) = (code.faults() as u8, code.width() as u8);
        let junk: Vec<_> = (0..2 * faults).collect();
        let (draft, truth) = (draft(code, &junk), draft(code, &[]).columns);
        let part = part_of(&draft);
        let offer = |column, leaves: &[u8]| {
            part.check_image(column, image(&draft, column, leaves))
                .unwrap()
        };
        let true_offer = |column: u8| offer(column, &truth[usize::from(column)]);
        let is_true = |offers: &[Offer]| {
            let whole = part.recover(offers).unwrap();
            (0..width).all(|column| whole.leaves(column) == truth[usize::from(column)])
        };

        // The junk columns are rebuilt from the other m.
        let consistent: Vec<_> = (2 * faults..width).map(true_offer).collect();
        for &column in &junk {
            let (rebuilt, is_substitute) = part.recover(&consistent).unwrap().image(column);
            assert!(is_substitute && rebuilt == image(&draft, column, &truth[usize::from(column)]));
            assert_eq!(read(part, column, rebuilt), Err(Unusable::Substitute));
        }

        // Then 2f of those m lie or are lost. The lies come first, with the sealed fingerprints.
        let forged = |column: u8| {
            offer(
                column,
                &with_same_fingerprints(&draft, &truth[usize::from(column)]),
            )
        };
        let mut offers: Vec<_> = (2 * faults..3 * faults).map(forged).collect();
        offers.extend((4 * faults..width).map(true_offer));
        for &column in &junk {
            assert!(part.recover(&offers).is_none());
            offers.push(true_offer(column));
        }
        assert!(is_true(&offers));
    }
}
