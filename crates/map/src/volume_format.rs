//! The bytes of a volume's record.
//!
//! Records and proposals stay on disks and in back-ups for good, and a signature is checked by encoding
//! its record again. So a record must keep the bytes that it was signed with, whatever fields later
//! releases add. The fields of the first version are therefore frozen, with the types inside them:
//!
//! ```text
//! id … ancestry | flags | grants | name | additions, if a flag says so
//! ```
//!
//! Every later field is an [`Addition`], which is left out while the field has its default. A record that
//! uses none has exactly the first version's bytes. A program that does not know an addition cannot parse
//! the record, so it never acts on half of one.
//!
//! To add a field, give it a variant at the end of [`Addition`], and a line in each of its two functions.
//! A field inside another type, such as a log or a seat, also takes `#[borsh(skip)]` there.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{OpenSet, Reseating, Volume, WrappedKey};

/// The first version has a `bool` in the place of the flags, and so refuses any other bit.
const IS_DELETED: u8 = 1;
const HAS_ADDITIONS: u8 = 2;

/// A field that the first version lacks.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
enum Addition {
    Keys(Vec<WrappedKey>),
    Reseating(Reseating),
    TrashedAt(u64),
    /// By the pins' positions. Since format 12.
    OpenSets(Vec<(u32, OpenSet)>),
}

impl Addition {
    /// Those of the volume's later fields that do not have their defaults, in the order of the variants.
    fn all_of(volume: &Volume) -> Vec<Self> {
        let keys = (!volume.keys.is_empty()).then(|| Self::Keys(volume.keys.clone()));
        let reseating = (volume.log.reseating != Reseating::default())
            .then(|| Self::Reseating(volume.log.reseating.clone()));
        let trashed = volume.trashed_at_seconds.map(Self::TrashedAt);
        let open = (0..)
            .zip(&volume.pins)
            .filter_map(|(at, pin)| Some((at, pin.open_set?)));
        let open = Some(Vec::from_iter(open)).filter(|it| !it.is_empty());
        [keys, reseating, trashed, open.map(Self::OpenSets)]
            .into_iter()
            .flatten()
            .collect()
    }

    /// The addition may be a liar's.
    fn apply(self, volume: &mut Volume) {
        match self {
            Self::Keys(keys) => volume.keys = keys,
            Self::Reseating(reseating) => volume.log.reseating = reseating,
            Self::TrashedAt(seconds) => volume.trashed_at_seconds = Some(seconds),
            Self::OpenSets(sets) => {
                for (at, set) in sets {
                    if let Some(pin) = volume.pins.get_mut(at as usize) {
                        pin.open_set = Some(set);
                    }
                }
            }
        }
    }
}

/// Lists the first version's fields once, for both directions.
macro_rules! encode_and_decode {
    ($($before:ident),*; flags; $($after:ident),*; additions: $($added:ident),*) => {
        impl BorshSerialize for Volume {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                let additions = Addition::all_of(self);
                $(self.$before.serialize(writer)?;)*
                flags_of(self, &additions).serialize(writer)?;
                $(self.$after.serialize(writer)?;)*
                match additions.is_empty() {
                    true => Ok(()),
                    false => additions.serialize(writer),
                }
            }
        }

        impl BorshDeserialize for Volume {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                $(let $before = BorshDeserialize::deserialize_reader(reader)?;)*
                let flags = u8::deserialize_reader(reader)?;
                let volume = Self {
                    $($before,)*
                    is_deleted: flags & IS_DELETED != 0,
                    $($after: BorshDeserialize::deserialize_reader(reader)?,)*
                    $($added: Default::default(),)*
                };
                read_additions(volume, flags, reader)
            }
        }
    };
}

encode_and_decode! {
    id, revision, size_bytes, block_bytes, code, limits, generation, user, last_writer, log, mark, view,
    pins, shares, ancestry; flags; grants, name; additions: keys, trashed_at_seconds
}

fn flags_of(volume: &Volume, additions: &[Addition]) -> u8 {
    (u8::from(volume.is_deleted) * IS_DELETED) | (u8::from(!additions.is_empty()) * HAS_ADDITIONS)
}

/// Refuses all but the one encoding that the record has.
fn read_additions(mut volume: Volume, flags: u8, reader: &mut impl Read) -> io::Result<Volume> {
    let additions = match flags & HAS_ADDITIONS {
        0 => Vec::new(),
        _ => Vec::<Addition>::deserialize_reader(reader)?,
    };
    (additions.iter().cloned()).for_each(|it| it.apply(&mut volume));

    let is_canonical =
        additions == Addition::all_of(&volume) && flags == flags_of(&volume, &additions);
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a malformed volume's record");
    is_canonical.then_some(volume).ok_or_else(malformed)
}
