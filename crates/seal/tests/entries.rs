//! Entries from correct and from lying writers.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_seal::*;

fn codes() -> [LogCode; 2] {
    [Code::ALL[0].log(), Code::ALL[3].log()]
}

fn payload(bytes: usize) -> Vec<u8> {
    let mut payload = vec![0; bytes];
    ChaCha8Rng::seed_from_u64(bytes as u64).fill(&mut payload[..]);
    payload
}

fn check_all(code: LogCode, seal: &EntrySeal, fragments: Vec<Bytes>) -> Vec<Fragment> {
    let checked = (0..)
        .zip(fragments)
        .map(|(at, bytes)| seal.check(code, at, bytes));
    checked.collect::<Result<_, _>>().unwrap()
}

#[test]
fn any_k_fragments_give_the_payload() {
    for code in codes() {
        for bytes in [0, 1, 192, 193, 768, 4096 + 21, 20_000] {
            let payload = payload(bytes);
            let (front, back) = payload.split_at(bytes / 3);
            let (seal, fragments) = EntrySeal::new(code, &[front, back]);
            assert!(fragments[0].len() <= bytes / code.data() + 64);
            let checked = check_all(code, &seal, fragments);

            for subset in 0u32..1 << code.width() {
                let chosen = (0..code.width()).filter(|at| subset >> at & 1 == 1);
                let mut chosen: Vec<_> = chosen.map(|at| checked[at].clone()).collect();
                let suffices = chosen.len() >= code.data();
                chosen.extend(chosen.first().cloned());
                assert!(seal.decode(code, &chosen).as_deref() == suffices.then_some(&payload[..]));
            }
        }
    }
}

#[test]
fn a_fragment_passes_only_unchanged_and_at_its_position() {
    for code in codes() {
        let (seal, fragments) = EntrySeal::new(code, &[&payload(2000)]);
        let last = code.width() as u8 - 1;
        let fragment = fragments[usize::from(last)].clone();
        for position in 0..=255 {
            assert_eq!(
                seal.check(code, position, fragment.clone()).is_ok(),
                position == last
            );
        }
        for byte in 0..fragment.len() {
            let mut changed = fragment.to_vec();
            changed[byte] ^= 1;
            assert_eq!(
                seal.check(code, last, changed.into()).err(),
                Some(Inconsistent::Hash)
            );
            assert!(seal.check(code, last, fragment.slice(..byte)).is_err());
        }
    }
}

#[test]
fn no_bit_of_a_seal_can_change() {
    for code in codes() {
        let (seal, fragments) = EntrySeal::new(code, &[&payload(2000)]);
        let checked = check_all(code, &seal, fragments.clone());
        let bytes = borsh::to_vec(&seal).unwrap();
        for byte in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[byte] ^= 1;
            let Ok(changed) = borsh::from_slice::<EntrySeal>(&changed) else {
                continue;
            };
            assert_ne!(changed.digest(b"header"), seal.digest(b"header"));
            let last = fragments.last().unwrap().clone();
            assert!(changed.check(code, code.width() as u8 - 1, last).is_err());
            assert_eq!(changed.decode(code, &checked), None);
        }
    }
}
