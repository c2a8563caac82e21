//! Data that names the write it came from.
//!
//! A sector begins with its write's number. The rest is a pseudo-random function of that number and
//! of the sector's place, so it cannot be compressed, and a sector that is damaged or misplaced is
//! not mistaken for the write.

use crate::{SECTOR_BYTES, Value};

/// A number for the volume of this name, the same in every process.
pub fn volume_number(name: &str) -> u32 {
    hash(name.as_bytes()) as u32
}

/// Fills whole sectors, from `first_sector` of the volume, with the data of write `number`, which
/// must not be 0.
pub fn fill(volume: u32, first_sector: u64, number: u64, data: &mut [u8]) {
    for (sector, bytes) in (first_sector..).zip(data.as_chunks_mut::<SECTOR_BYTES>().0) {
        let mut words = Words::new(volume, sector, number);
        let (head, rest) = bytes.split_at_mut(8);
        head.copy_from_slice(&number.to_le_bytes());
        for word in rest.as_chunks_mut().0 {
            *word = words.next().to_le_bytes();
        }
    }
}

/// The value of each whole sector of `data`, which was read from `first_sector` of the volume.
pub fn identify(volume: u32, first_sector: u64, data: &[u8]) -> impl Iterator<Item = Value> {
    (first_sector..)
        .zip(data.as_chunks::<SECTOR_BYTES>().0)
        .map(move |(sector, bytes)| {
            if *bytes == [0; SECTOR_BYTES] {
                return Value::Zeros;
            }
            let found = bytes.as_chunks().0;
            let number = u64::from_le_bytes(found[0]);
            let mut words = Words::new(volume, sector, number);
            let difference = found[1..].iter().fold(0, |sum, word| {
                sum | (u64::from_le_bytes(*word) ^ words.next())
            });
            if difference == 0 {
                Value::Written(number)
            } else {
                Value::Foreign(hash(bytes))
            }
        })
}

fn hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

/// A counter through one wide multiplication. A library's generator costs more to seed than a
/// sector costs to fill.
struct Words(u64);

impl Words {
    fn new(volume: u32, sector: u64, number: u64) -> Self {
        let place = Self(Self(u64::from(volume)).next() ^ sector).next();
        Self(Self(place ^ number).next())
    }

    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let product = u128::from(self.0) * u128::from(self.0 ^ 0xd6e8_feb8_6659_fd93);
        (product >> 64) as u64 ^ product as u64
    }
}
