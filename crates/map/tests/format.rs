//! Records that earlier releases have signed must verify for good.
//!
//! `first-version.txt` has a record, and the proposal of a deletion, that commit df0ac033 has signed.

use borsh::BorshDeserialize;
use stonework_cipher::Key;
use stonework_map::{
    NodeKey, Proposal, Record, Reseating, Signed, Start, Term, Verified, Volume, VolumeId,
    WrappedKey,
};

fn manager() -> NodeKey {
    NodeKey::from_seed([1; 32])
}

fn first_version(line: usize) -> Vec<u8> {
    let mut lines = include_str!("first-version.txt").lines();
    hex::decode(lines.nth(line).unwrap()).unwrap()
}

fn verify<T: Record>(bytes: &[u8]) -> Option<Verified<T>> {
    let signed = Signed::<T>::try_from_slice(bytes).ok()?;
    assert_eq!(borsh::to_vec(&signed).unwrap(), bytes);
    signed.verify(&manager().public()).ok()
}

fn plain() -> Volume {
    (*verify::<Volume>(&first_version(0)).unwrap()).clone()
}

fn encrypted() -> Volume {
    let (key, mut volume) = (Key::from_bytes([2; 32]), plain());
    volume.keys.push(WrappedKey {
        volume: volume.id,
        wrapped: Key::from_bytes([3; 32]).wrap(&key),
        check_value: key.check_value(),
    });
    volume
}

#[test]
fn what_the_first_version_has_signed_verifies_and_is_plain() {
    let volume = plain();
    assert_eq!((volume.id, &volume.name[..]), (VolumeId(41), "web1"));
    assert_eq!((volume.revision, volume.grants.epoch), (42, 40));
    assert!(!volume.is_deleted && !volume.is_encrypted());
    assert_eq!(volume.needed_keys().count(), 0);

    let proposal = verify::<Proposal>(&first_version(1)).unwrap();
    let is_deleted = true;
    assert_eq!(
        proposal.volume,
        Volume {
            is_deleted,
            ..volume
        }
    );
}

#[test]
fn the_bytes_of_a_record_with_keys_stay_as_they_are() {
    let bytes = borsh::to_vec(&Signed::new(encrypted(), &manager())).unwrap();
    assert_eq!(*verify::<Volume>(&bytes).unwrap(), encrypted());
    assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "431419e7cf8d067c");
}

#[test]
fn the_bytes_of_a_record_with_changed_seats_stay_as_they_are() {
    let mut volume = plain();
    assert_eq!(volume.log.last_seated_at(), volume.log.id.0);
    volume.log.reseating = Reseating {
        term: Term(1 << 41),
        revisions: Vec::from_iter((37..).take(volume.log.members.len())),
    };
    let bytes = borsh::to_vec(&Signed::new(volume.clone(), &manager())).unwrap();
    assert_eq!(*verify::<Volume>(&bytes).unwrap(), volume);
    assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "4ba1b331dc497260");

    volume.log.reseating.revisions.pop();
    assert!(!volume.is_well_formed());
}

#[test]
fn the_bytes_of_a_record_in_the_trash_stay_as_they_are() {
    let mut volume = plain();
    volume.trashed_at_seconds = Some(7);
    let bytes = borsh::to_vec(&Signed::new(volume.clone(), &manager())).unwrap();
    assert_eq!(*verify::<Volume>(&bytes).unwrap(), volume);
    assert!(bytes[..bytes.len() - 64].ends_with(&[1, 0, 0, 0, 2, 7, 0, 0, 0, 0, 0, 0, 0]));
}

#[test]
fn the_bytes_of_a_record_with_an_open_set_stay_as_they_are() {
    let mut volume = plain();
    let (first, count) = (stonework_map::PinId(7), 2);
    volume.pins = vec![Default::default(); 2];
    volume.pins[1].open_set = Some(stonework_map::OpenSet { first, count });
    let mut bytes = borsh::to_vec(&volume).unwrap();
    assert_eq!(borsh::from_slice::<Volume>(&bytes).unwrap(), volume);
    let addition = [
        1, 0, 0, 0, 3, 1, 0, 0, 0, 1, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 2,
    ];
    assert!(bytes.ends_with(&addition));

    let position = bytes.len() - 13;
    bytes[position] = 2;
    assert!(borsh::from_slice::<Volume>(&bytes).is_err());
}

/// A liar can raise its seat's number into a later term by restarting often enough.
#[test]
fn no_seat_raises_its_logs_term() {
    let mut log = plain().log;
    let term = log.term();
    log.members[0].start = Start::beginning_of(Term(term.0 + 9));
    assert_eq!(log.term(), term);
}

/// A server that could take the keys out of a record would have its clients write plain text.
#[test]
fn no_change_to_the_additions_or_their_flag_verifies() {
    let bytes = borsh::to_vec(&Signed::new(encrypted(), &manager())).unwrap();
    let (old, signature) = (first_version(0), &bytes[bytes.len() - 64..]);
    let without_keys = &old[..old.len() - 64];
    assert!(verify::<Volume>(&[without_keys, signature].concat()).is_none());

    let flags_at = (0..).find(|&at| bytes[at] != old[at]).unwrap();
    for at in (without_keys.len()..bytes.len() - 64).chain([flags_at]) {
        for bit in [1, 2, 128] {
            let mut changed = bytes.clone();
            changed[at] ^= bit;
            assert!(verify::<Volume>(&changed).is_none());
        }
    }

    // Neither an empty list of additions nor an empty list of keys is another spelling of an old record.
    for empty in [&[0, 0, 0, 0][..], &[1, 0, 0, 0, 0, 0, 0, 0, 0]] {
        let mut padded = [without_keys, empty, &old[old.len() - 64..]].concat();
        padded[flags_at] = bytes[flags_at];
        assert!(Signed::<Volume>::try_from_slice(&padded).is_err());
    }
}
