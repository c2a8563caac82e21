//! Attempts on the seals that combine lies, at every code and in segments of several parts.
//!
//! The tests do not ask which check stops a lie. They ask what a user needs: if a descriptor could get
//! a certificate, then all that a reader would take under it lies on one codeword.

use std::slice::from_ref;

use itertools::Itertools;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::descriptor::{self, fingerprint_leaves};
use crate::field::{DOT_IDENTITY, Symbol};
use crate::hash::HASH_BYTES;
use crate::{CheckedLeaves, Code, Inconsistent, Offer, Part, Rows, Unusable, prove};

const NAME: &[u8] = b"a segment";

fn random_blocks(blocks: usize, random: &mut impl Rng) -> Bytes {
    let mut data = vec![0; blocks * BLOCK_BYTES];
    random.fill(&mut data[..]);
    data.into()
}

/// Two whole parts of three rows, and a last one of two rows that is mostly padding.
fn ragged(code: Code) -> Shape {
    Shape::new(code, 3, 7 * code.data() + 1).unwrap()
}

fn honest(name: &[u8], shape: Shape) -> Draft {
    let data = random_blocks(shape.blocks(), &mut ChaCha8Rng::seed_from_u64(1));
    draft_with_junk(name, shape, &[data], &[])
}

fn leaf_mut(column: &mut [u8], row: usize) -> &mut [u8] {
    &mut column[row * BLOCK_BYTES..][..BLOCK_BYTES]
}

fn in_part(shape: Shape, part: u8, column: &[u8]) -> &[u8] {
    let rows = shape.rows_of(part);
    &column[rows.start * BLOCK_BYTES..rows.end * BLOCK_BYTES]
}

fn lists_of(columns: &[Vec<u8>]) -> Vec<Vec<Hash>> {
    let list = |column: &Vec<u8>| {
        let mut list = vec![Hash::default(); column.len() / BLOCK_BYTES];
        hash::hash_leaves(column, &mut list);
        list
    };
    columns.iter().map(list).collect()
}

fn part_of(draft: &Draft, number: u8) -> Part {
    Part {
        descriptor: draft.part_seals()[0].digest,
        shape: draft.shape,
        number,
    }
}

/// The columns whose members would sign for the draft's descriptor.
fn takers(draft: &Draft) -> Vec<u8> {
    let sealed = draft.clone().finish();
    let takes = |&at: &u8| {
        let checked = sealed.columns[usize::from(at)].check(NAME, draft.shape, at);
        checked.is_ok_and(|checked| checked.descriptor == sealed.descriptor)
    };
    (0..sealed.columns.len() as u8).filter(takes).collect()
}

/// Whether these correct members and f liars make a certificate.
fn is_certifiable(code: Code, takers: &[u8]) -> bool {
    takers.len() + code.faults() >= code.quorum()
}

fn read(part: Part, column: u8, rows: Rows, image: &PartImage) -> Option<CheckedLeaves> {
    let leaves = image.leaves.chunks(BLOCK_BYTES).zip(0..);
    let leaves = leaves.filter(|&(_, row)| rows.contains(row));
    let leaves = leaves.map(|(leaf, _)| leaf).collect_vec().concat();
    let proof = prove(&image.proof, rows)?;
    part.check_leaves(column, rows, &proof, leaves.into()).ok()
}

/// A writer that has told some lies, and all the versions of the segment that it can show.
struct Plot {
    /// What is sealed, with the leaves and lists from before the point.
    early: Draft,
    /// The same with the leaves that were chosen after the point.
    late: Draft,
    /// The tree under each root.
    trees: Vec<Tree>,
}

impl Plot {
    /// The lies keep to a few columns, or hardly any plot would get a certificate.
    fn new(shape: Shape, random: &mut impl Rng) -> Self {
        let (code, rows) = (shape.code(), shape.rows());
        let count = random.random_range(1..=2 * code.faults() + 1);
        let targets = (0..code.width()).choose_multiple(random, count);

        // The padding is as random as the rest.
        let whole = Shape::new(code, 3, rows * code.data()).unwrap();
        let (true_columns, _) = segment::encode(whole, &[random_blocks(whole.blocks(), random)]);
        let mut columns = true_columns.clone();
        for &column in &targets {
            if random.random() {
                leaf_mut(&mut columns[column], random.random_range(0..rows))[77] ^= 1;
            }
        }
        let lists = lists_of(&columns);
        let mut early = match random.random_ratio(1, 4) {
            true => Draft::new(NAME, shape, columns, lists),
            false => Draft {
                columns,
                ..Draft::new(NAME, shape, true_columns, lists)
            },
        };
        if random.random_ratio(1, 8) {
            let at = random.random_range(0..early.table.len());
            early.table[at] ^= 1;
        }

        let mut late = early.clone();
        for &column in &targets {
            if random.random_ratio(1, 3) {
                let leaf = leaf_mut(&mut late.columns[column], random.random_range(0..rows));
                make_twin(&early.seed, leaf);
            }
        }
        late.lists = lists_of(&late.columns);

        let places = (0..shape.parts() as u8).cartesian_product(0..code.width());
        let tree = |(part, column): (u8, usize)| match random.random_range(0..3) {
            0 => tree_over(early.seed, in_part(shape, part, &late.columns[column])),
            _ => segment::row_tree(
                shape,
                part,
                column as u8,
                &early.lists[column],
                &early.table,
            ),
        };
        let trees = places.map(tree).collect_vec();
        early.roots = trees.iter().map(Tree::root).collect();
        late.roots = early.roots.clone();
        Self { early, late, trees }
    }

    /// Each member is shown whichever leaves and lists it takes.
    fn takers(&self) -> Vec<u8> {
        let versions = [&self.early, &self.late];
        let mixed = versions.into_iter().cartesian_product(versions);
        let takers = mixed.flat_map(|(leaves, lists)| {
            takers(&Draft {
                columns: leaves.columns.clone(),
                ..lists.clone()
            })
        });
        takers.sorted().dedup().collect()
    }

    /// Every leaf of a row that a reader takes, from any server that says anything.
    fn readable(&self, part: u8, row: u8) -> Vec<(u8, CheckedLeaves)> {
        let (shape, seals) = (self.early.shape, self.early.part_seals());
        let (width, named) = (shape.code().width(), part_of(&self.early, part));
        let offers = (0..width).cartesian_product([&self.early, &self.late]);
        let read = |(column, version): (usize, &Draft)| {
            let tree = &self.trees[usize::from(part) * width + column];
            let image = PartImage {
                proof: seals[usize::from(part)].proof(column as u8, tree),
                leaves: Bytes::copy_from_slice(in_part(shape, part, &version.columns[column])),
            };
            let checked = read(named, column as u8, Rows(1 << row), &image)?;
            Some((column as u8, checked))
        };
        offers.filter_map(read).collect()
    }

    /// Whether each row can be decoded, and every leaf that a reader takes lies on that codeword.
    fn reads_alike(&self) -> bool {
        let (shape, code) = (self.early.shape, self.early.shape.code());
        let rows_in = |part| (0..shape.rows_in(part) as u8).map(move |row| (part, row));
        (0..shape.parts() as u8)
            .flat_map(rows_in)
            .all(|(part, row)| {
                let (columns, checked): (Vec<_>, Vec<_>) =
                    self.readable(part, row).into_iter().unzip();
                let Some(data) = part_of(&self.early, part).decode(row, &checked) else {
                    return false;
                };
                let (word, _) = segment::encode(Shape::new(code, 1, code.data()).unwrap(), &[data]);
                (columns.into_iter().zip(checked)).all(|(column, checked)| {
                    checked.leaf(column, row).unwrap() == word[usize::from(column)]
                })
            })
    }
}

#[test]
fn whatever_can_be_certified_reads_alike_and_can_be_decoded() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for code in Code::ALL {
        let (mut certified_with_junk, mut harmful) = (0, 0);
        for attempt in 0..150 {
            let plot = Plot::new(ragged(code), &mut random);
            let (takers, reads_alike) = (plot.takers(), plot.reads_alike());
            let is_certifiable = is_certifiable(code, &takers);
            assert!(reads_alike || !is_certifiable, "{code}, attempt {attempt}");

            certified_with_junk += usize::from(is_certifiable && takers.len() < code.width());
            harmful += usize::from(!reads_alike);
        }
        assert!(
            certified_with_junk >= 5 && harmful >= 20,
            "{code}: {certified_with_junk} and {harmful}"
        );
    }
}

/// A reader would take them, so their writer must find no correct member to add to its false receipts.
#[test]
fn twins_in_a_short_last_part_get_no_receipt() {
    for code in Code::ALL {
        let (shape, truth) = (ragged(code), honest(NAME, ragged(code)));
        let data = random_blocks(shape.blocks(), &mut ChaCha8Rng::seed_from_u64(1));
        for column in 0..code.width() as u8 {
            let (sealed, twins) = segment_with_twins(NAME, shape, from_ref(&data), column);
            let part = Part {
                descriptor: sealed.descriptor,
                shape,
                number: 2,
            };
            assert!(read(part, column, Rows(0b11), &twins).is_some());
            assert_ne!(
                twins.leaves,
                in_part(shape, 2, &truth.columns[usize::from(column)])
            );

            let checked = (0..).zip(&sealed.columns);
            let takers = checked.filter(|(at, sent)| sent.check(NAME, shape, *at).is_ok());
            assert_eq!(takers.count(), 0);
        }
    }
}

/// A point whose power `order` is 1.
fn point_of_order(order: u128) -> Symbol {
    let power = |base: Symbol, exponent: u128| {
        (0..128).rev().fold(DOT_IDENTITY, |product, bit| {
            let factor = [DOT_IDENTITY, base][(exponent >> bit & 1) as usize];
            field::dot(field::dot(product, product), factor)
        })
    };
    let mut points = (2..).map(|base| power(base, u128::MAX / order));
    points
        .find(|&point| order == 1 || point != DOT_IDENTITY)
        .unwrap()
}

/// At a weak point, a writer knows twins before it has fixed any hash.
#[test]
fn a_writer_or_a_server_that_names_a_weak_point_is_not_believed() {
    let orders = [1, 3, 5, 17, 255].map(|order| (point_of_order(order), order as usize));
    let points = [(0, 1)].into_iter().chain(orders);
    for (code, (point, order)) in Code::ALL.into_iter().cartesian_product(points) {
        let (shape, truth) = (ragged(code), honest(NAME, ragged(code)));
        let mut seed = Hash::default();
        seed[..SYMBOL_LEN].copy_from_slice(&point.to_le_bytes());

        let mut columns = truth.columns.clone();
        columns[0][0] ^= 1;
        columns[0][order * SYMBOL_LEN] ^= 1;
        let forged = Bytes::copy_from_slice(in_part(shape, 0, &columns[0]));
        assert_eq!(
            fingerprint_leaves(&seed, &forged),
            fingerprint_leaves(&seed, in_part(shape, 0, &truth.columns[0]))
        );

        let lists = lists_of(&columns);
        let draft = Draft::with_seed(shape, columns, lists, |_| seed);
        assert_eq!(takers(&draft), []);

        let mut proof = draft.part_seals()[0]
            .proof(0, &tree_over(seed, &forged))
            .to_vec();
        proof[2..][..HASH_BYTES].copy_from_slice(&part_of(&truth, 0).descriptor.0);
        let image = PartImage {
            proof: proof.into(),
            leaves: forged,
        };
        assert!(read(part_of(&truth, 0), 0, Rows(1), &image).is_none());
        assert!(part_of(&truth, 0).check_image(0, image).is_err());
    }
}

/// A symbol that the vector kernels left out could be changed freely.
#[test]
fn every_symbol_of_a_leaf_and_of_a_fragment_counts_in_its_fingerprint() {
    let point = hash::point(&[7; HASH_BYTES]);
    for (bytes, side_by_side) in [64, 192, 256, 320, BLOCK_BYTES]
        .into_iter()
        .cartesian_product([1, 3, 16])
    {
        let mut seen = vec![0];
        for symbol in 0..bytes / SYMBOL_LEN {
            let mut share = vec![0; bytes];
            share[symbol * SYMBOL_LEN] = 1;
            let shares = vec![&share[..]; side_by_side];
            let fingerprints = crate::kernel::Kernel::best().fingerprints(point, &shares);
            assert!(fingerprints.iter().all_equal() && !seen.contains(&fingerprints[0]));
            seen.push(fingerprints[0]);
        }
    }
}

#[test]
fn a_root_of_another_depth_or_domain_gets_no_certificate() {
    for code in Code::ALL {
        let truth = honest(NAME, ragged(code));
        let leaves = in_part(truth.shape, 0, &truth.columns[0]);
        let (tree, hashes) = (tree_over(truth.seed, leaves), &truth.lists[0][..3]);
        let pairs = tree.bottom();
        let unfingerprinted = descriptor::pairs(hashes, [0; 3]);
        let roots = [
            Tree::new(Domain::ColumnNode, pairs).root(),
            Tree::new(Domain::PartNode, pairs).root(),
            Tree::new(Domain::RowNode, hashes).root(),
            Tree::new(Domain::RowNode, &unfingerprinted).root(),
            Tree::new(Domain::RowNode, &pairs[..2]).root(),
            Tree::new(Domain::RowNode, &[pairs, &pairs[2..]].concat()).root(),
            pairs[2],
            truth.part_seals()[0].columns.root(),
        ];
        for root in roots {
            let mut draft = truth.clone();
            draft.roots[0] = root;
            assert!(!is_certifiable(code, &takers(&draft)));
        }
    }
}

/// A node without a sibling moves up unchanged, so paths differ in length from place to place.
#[test]
fn a_proof_with_a_hash_left_out_repeated_or_moved_is_refused() {
    for code in Code::ALL {
        let truth = honest(NAME, ragged(code));
        for (part, column, row) in [(0, 0, 0), (1, 1, 2), (2, code.width() as u8 - 1, 1)] {
            let leaves = in_part(truth.shape, part, &truth.columns[usize::from(column)]);
            let seal = &truth.part_seals()[usize::from(part)];
            let stored = seal.proof(column, &tree_over(truth.seed, leaves));
            let proof = prove(&stored, Rows(1 << row)).unwrap();
            let (label, hashes) = proof.split_at(HASH_BYTES + 1);
            let hashes: &[Hash] = hashes.as_chunks().0;
            let is_taken = |hashes: &[Hash]| {
                let proof = [label, hashes.as_flattened()].concat();
                let leaf = Bytes::copy_from_slice(&leaves[row * BLOCK_BYTES..][..BLOCK_BYTES]);
                let part = part_of(&truth, part);
                (part.check_leaves(column, Rows(1 << row), &proof, leaf)).is_ok()
            };

            assert!(is_taken(hashes));
            for (from, to) in (0..hashes.len()).cartesian_product(0..hashes.len()) {
                let [mut short, mut long] = [hashes.to_vec(), hashes.to_vec()];
                long.insert(to, short.remove(from));
                assert!(!is_taken(&short) && !is_taken(&long));
                short.insert(to, hashes[from]);
                assert_eq!(is_taken(&short), short == hashes);
            }
        }
    }
}

/// Padding and repeated blocks do pass at other places. So the rule is not that a proof fails there,
/// but that what is taken at a place is what the writer put there.
#[test]
fn an_answer_for_another_place_segment_or_shape_never_changes_what_is_read() {
    for code in Code::ALL {
        let (shape, width) = (ragged(code), code.width() as u8);
        let other_shapes = [
            (3, shape.blocks() + 1),
            (2, shape.blocks()),
            (8, shape.blocks()),
        ];
        let others = other_shapes.map(|(rows, blocks)| Shape::new(code, rows, blocks).unwrap());
        let truth = honest(NAME, shape);
        let sources = [truth.clone(), honest(b"another", shape)].into_iter();
        let sources = sources.chain(others.map(|shape| honest(NAME, shape)));

        // The last columns are a padded one and the parity.
        let columns = [0, 1, code.data() as u8 - 1, width - 2, width - 1];
        let parts = [0, 1, 2].map(|number| part_of(&truth, number));
        let row_sets = || (1..8).map(Rows);
        let mut taken_elsewhere = 0;
        for (index, source) in sources.enumerate() {
            let seals = (0..).zip(source.part_seals());
            for ((number, seal), column) in seals.collect_vec().iter().cartesian_product(columns) {
                let leaves = in_part(source.shape, *number, &source.columns[usize::from(column)]);
                let stored = seal.proof(column, &tree_over(source.seed, leaves));
                for rows in row_sets() {
                    let Some(proof) = prove(&stored, rows) else {
                        continue;
                    };
                    let leaf = |row| &leaves[usize::from(row) * BLOCK_BYTES..][..BLOCK_BYTES];
                    let served = Bytes::from(rows.iter().map(leaf).collect_vec().concat());

                    let places = itertools::iproduct!(parts, columns, row_sets());
                    for (part, at, asked) in places.filter(|place| place.2.len() == rows.len()) {
                        let proof = [&part.descriptor.0[..], &[at], &proof[HASH_BYTES + 1..]];
                        let checked = part.check_leaves(at, asked, &proof.concat(), served.clone());
                        let is_own = (index, *number, column, rows) == (0, part.number, at, asked);
                        assert!(checked.is_ok() || !is_own);
                        let Ok(checked) = checked else { continue };

                        assert_eq!((index, *number), (0, part.number));
                        let expected = in_part(shape, part.number, &truth.columns[usize::from(at)]);
                        for row in asked.iter() {
                            let expected = &expected[usize::from(row) * BLOCK_BYTES..];
                            assert_eq!(checked.leaf(at, row).unwrap(), expected[..BLOCK_BYTES]);
                        }
                        taken_elsewhere += usize::from(!is_own);
                    }
                }
            }
        }
        assert!(taken_elsewhere > 0, "the padding was not tried");
    }
}

/// Shapes with the same columns, byte for byte, can put a block at different places.
#[test]
fn the_shape_in_a_digest_cannot_be_swapped() {
    for code in Code::ALL {
        let shape = ragged(code);
        let truth = honest(NAME, shape);
        let leaves = Bytes::copy_from_slice(in_part(shape, 0, &truth.columns[0]));
        let stored = truth.part_seals()[0].proof(0, &tree_over(truth.seed, &leaves));

        let other = Shape::new(code, 3, shape.blocks() + 1).unwrap();
        let mut descriptor = part_of(&truth, 0).descriptor;
        let kept = descriptor;
        descriptor.0[HASH_BYTES - 2..].copy_from_slice(&other.tag());
        assert!(other.is_named_by(&descriptor) && !other.is_named_by(&kept));

        for descriptor in [descriptor, kept] {
            let mut proof = stored.to_vec();
            proof[2..][..HASH_BYTES].copy_from_slice(&descriptor.0);
            let (proof, leaves) = (proof.into(), leaves.clone());
            let part = Part {
                descriptor,
                shape: other,
                number: 0,
            };
            let image = PartImage { proof, leaves };
            assert!(read(part, 0, Rows(0b111), &image).is_none());
            assert!(part.check_image(0, image).is_err());
        }

        let mut relabelled = truth.clone();
        relabelled.shape = other;
        assert_eq!(takers(&relabelled), []);
    }
}

/// Only the last part is left, so nothing but its images has the point. In each round other members
/// are lost, and others lie.
#[test]
fn a_part_with_junk_columns_stays_the_same_through_rebuild_after_rebuild() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for (code, _) in Code::ALL.into_iter().cartesian_product(0..6) {
        let (shape, faults, columns) = (ragged(code), code.faults(), 0..code.width() as u8);
        let junk = columns.clone().choose_multiple(&mut random, 2 * faults);
        let data = [random_blocks(shape.blocks(), &mut random)];
        let (truth, _) = segment::encode(shape, &data);
        let sealed = segment_with_junk(NAME, shape, &data, &junk);
        let part = Part {
            descriptor: sealed.descriptor,
            shape,
            number: 2,
        };
        let store = |at: u8| sealed.columns[usize::from(at)].check(NAME, shape, at).ok();
        let stored = columns.clone().map(|at| Some(store(at)?.parts.remove(2)));
        let mut stored = stored.collect_vec();

        for round in 0..6 {
            let mut faulty = junk.clone();
            if round > 0 {
                faulty = columns.clone().choose_multiple(&mut random, 2 * faults);
            }
            let offer = |at: u8, image| part.check_image(at, image).unwrap();
            let lie = |&at: &u8| {
                Some(offer(
                    at,
                    false_substitute(stored[usize::from(at)].as_ref()?)?,
                ))
            };
            let mut offers: Vec<Offer> = faulty[..faults].iter().filter_map(lie).collect();
            for at in columns.clone().filter(|at| !faulty.contains(at)) {
                assert!(part.recover(&offers).is_none());
                offers.push(offer(at, stored[usize::from(at)].clone().unwrap()));
            }

            let whole = part.recover(&offers).unwrap();
            for at in faulty {
                let (image, is_substitute) = whole.image(at);
                assert_eq!(image.leaves, in_part(shape, 2, &truth[usize::from(at)]));
                assert_eq!(is_substitute, junk.contains(&at));
                assert_eq!(read(part, at, Rows(1), &image).is_none(), is_substitute);
                stored[usize::from(at)] = Some(image);
            }
        }
    }
}

/// The false substitutes lie on a codeword of their own, which has the sealed roots in m − 1 columns.
#[test]
fn no_number_of_liars_passes_off_a_neighbouring_codeword() {
    for code in Code::ALL {
        let shape = Shape::new(code, 1, code.data()).unwrap();
        let truth = honest(NAME, shape);
        let mut data = truth.columns[..code.data()].concat();
        make_twin(&truth.seed, &mut data);
        let (other, _) = segment::encode(shape, &[data.into()]);

        let (part, seal) = (part_of(&truth, 0), &truth.part_seals()[0]);
        let offer = |(at, leaves): (u8, Vec<u8>)| {
            let (proof, leaves) = (
                seal.proof(at, &tree_over(truth.seed, &leaves)),
                leaves.into(),
            );
            part.check_image(at, PartImage { proof, leaves }).unwrap()
        };
        let offers = (0..).zip(other).map(offer).collect_vec();
        let consistent = offers.iter().filter(|offer| !offer.is_substitute());
        assert_eq!(consistent.count(), code.data() - 1);
        assert!(part.recover(&offers).is_none());
    }
}

#[test]
fn twins_of_served_leaves_are_refused() {
    let truth = honest(NAME, ragged(Code::default()));
    let leaves = in_part(truth.shape, 0, &truth.columns[0]);
    let stored = truth.part_seals()[0].proof(0, &tree_over(truth.seed, leaves));
    let proof = prove(&stored, Rows(0b111)).unwrap();
    let twins = twins_of_leaves(&proof, leaves).unwrap();
    assert_eq!(
        fingerprint_leaves(&truth.seed, &twins),
        fingerprint_leaves(&truth.seed, leaves)
    );
    assert_eq!(
        part_of(&truth, 0)
            .check_leaves(0, Rows(0b111), &proof, twins)
            .err(),
        Some(Unusable::False(Inconsistent::Hash))
    );
}

/// The seal's bytes are the payload's length, the t hashes and the k fingerprints.
fn edited(seal: &EntrySeal, edit: impl FnOnce(&mut (u32, Vec<Hash>, Vec<Symbol>))) -> EntrySeal {
    let mut fields = borsh::from_slice(&borsh::to_vec(seal).unwrap()).unwrap();
    edit(&mut fields);
    borsh::from_slice(&borsh::to_vec(&fields).unwrap()).unwrap()
}

#[test]
fn any_k_fragments_that_pass_under_one_seal_give_one_payload() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for code in [Code::ALL[0].log(), Code::ALL[3].log()] {
        let mut counted = 0;
        for _ in 0..200 {
            let payload = random_blocks(1, &mut random).slice(..random.random_range(0..1000));
            let count = random.random_range(0..=code.data() + 1);
            let junk = (0..code.width() as u8).choose_multiple(&mut random, count);
            let (mut seal, fragments) = entry_with_junk(code, &[&payload], &junk);
            let (_, true_fragments) = EntrySeal::new(code, &[&payload]);
            let twin = |bytes: &Bytes| twin_of_fragment(code, &seal, bytes);
            let twins = true_fragments.iter().map(twin).collect_vec();

            let at = random.random_range(0..code.data());
            seal = edited(&seal, |(bytes, hashes, fingerprints)| {
                match random.random_range(0..8) {
                    0 => *bytes ^= 1,
                    1 => hashes[at] = hash::hash_fragment(&twins[at]),
                    2 => fingerprints[at] ^= 1,
                    3 => hashes.swap(at, code.width() - 1),
                    _ => {}
                }
            });

            let offered = [fragments, true_fragments, twins].concat();
            let offers = (0..code.width() as u8).cartesian_product(offered);
            let passed = offers.flat_map(|(at, bytes)| seal.check(code, at, bytes));
            let passed = passed.collect_vec();
            let sets = (0..50).map(|_| {
                passed
                    .iter()
                    .cloned()
                    .choose_multiple(&mut random, code.width())
            });
            let payloads = sets.filter_map(|set| seal.decode(code, &set)).collect_vec();
            assert!(payloads.iter().all(|decoded| *decoded == payload));
            counted += usize::from(!payloads.is_empty());
        }
        assert!(counted >= 50, "{counted}");
    }
}
