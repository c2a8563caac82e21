//! A volume's rate limits.

use std::io::{self, Read, Write};
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// `None` means no limit. A request waits for all that apply to it, and a trim counts as a write without bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Requests a second, of any size or kind.
    pub iops: Option<NonZeroU64>,
    /// Bytes read or written a second.
    pub bytes_per_second: Option<NonZeroU64>,
    /// Reads a second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_iops: Option<NonZeroU64>,
    /// Bytes read a second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_bytes_per_second: Option<NonZeroU64>,
    /// Writes a second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_iops: Option<NonZeroU64>,
    /// Bytes written a second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_bytes_per_second: Option<NonZeroU64>,
    /// How far a volume that has stayed below those rates may pass them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burst: Option<Burst>,
}

/// A volume may go at `factor` times each of its rates for so many `seconds`. What it leaves unused of a rate
/// earns that back.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[allow(missing_docs)]
pub struct Burst {
    pub factor: u32,
    pub seconds: u32,
}

impl Burst {
    /// The largest factor. The least is 2.
    pub const MAX_FACTOR: u32 = 1000;
    /// The longest burst. The shortest has a second.
    pub const MAX_SECONDS: u32 = 24 * 60 * 60;

    /// Whether both numbers are within their bounds.
    pub fn is_valid(self) -> bool {
        (2..=Self::MAX_FACTOR).contains(&self.factor)
            && (1..=Self::MAX_SECONDS).contains(&self.seconds)
    }
}

type Rate = Option<NonZeroU64>;

/// The fields that the first version lacks.
type Later = (Rate, Rate, Rate, Rate, Option<Burst>);

const HAS_IOPS: u8 = 1;
const HAS_LATER: u8 = 2;

impl Limits {
    /// These limits, and those of `other` where these have none.
    pub fn or(self, other: Self) -> Self {
        Self {
            iops: self.iops.or(other.iops),
            bytes_per_second: self.bytes_per_second.or(other.bytes_per_second),
            read_iops: self.read_iops.or(other.read_iops),
            read_bytes_per_second: self.read_bytes_per_second.or(other.read_bytes_per_second),
            write_iops: self.write_iops.or(other.write_iops),
            write_bytes_per_second: self.write_bytes_per_second.or(other.write_bytes_per_second),
            burst: self.burst.or(other.burst),
        }
    }

    fn later(self) -> Option<Later> {
        let later = (
            self.read_iops,
            self.read_bytes_per_second,
            self.write_iops,
            self.write_bytes_per_second,
            self.burst,
        );
        (later != Later::default()).then_some(later)
    }
}

/// Limits lie in signed records, in the manager's rows and in hashed requests, which must all keep their bytes. So
/// the byte that says whether there is an `iops` also says whether the later fields follow.
impl BorshSerialize for Limits {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let later = self.later();
        writer.write_all(&[self.iops.map_or(0, |_| HAS_IOPS) | later.map_or(0, |_| HAS_LATER)])?;
        (self.iops.iter()).try_for_each(|it| BorshSerialize::serialize(it, writer))?;
        BorshSerialize::serialize(&self.bytes_per_second, writer)?;
        (later.iter()).try_for_each(|it| BorshSerialize::serialize(it, writer))
    }
}

impl BorshDeserialize for Limits {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        let iops = (flags & HAS_IOPS != 0).then(|| NonZeroU64::deserialize_reader(reader));
        let (iops, bytes_per_second) = (iops.transpose()?, Rate::deserialize_reader(reader)?);
        let later = (flags & HAS_LATER != 0).then(|| Later::deserialize_reader(reader));
        let later = later.transpose()?;
        // A signature is checked by encoding the record again, so no value may have two encodings.
        if flags > HAS_IOPS | HAS_LATER || later == Some(Later::default()) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (read_iops, read_bytes_per_second, write_iops, write_bytes_per_second, burst) =
            later.unwrap_or_default();
        Ok(Self {
            iops,
            bytes_per_second,
            read_iops,
            read_bytes_per_second,
            write_iops,
            write_bytes_per_second,
            burst,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_versions_bytes_stay_and_each_value_has_one_encoding() {
        let seven = NonZeroU64::new(7);
        for (iops, bytes_per_second) in [(None, None), (seven, None), (None, seven), (seven, seven)]
        {
            let old = Limits {
                iops,
                bytes_per_second,
                ..Limits::default()
            };
            let bytes = borsh::to_vec(&(iops, bytes_per_second)).unwrap();
            assert_eq!(borsh::to_vec(&old).unwrap(), bytes);
            assert_eq!(borsh::from_slice::<Limits>(&bytes).unwrap(), old);
        }

        let burst = Some(Burst {
            factor: 3,
            seconds: 4,
        });
        let new = Limits {
            write_iops: seven,
            burst,
            ..Limits::default()
        };
        let bytes = [
            2, 0, 0, 0, 1, 7, 0, 0, 0, 0, 0, 0, 0, 0, 1, 3, 0, 0, 0, 4, 0, 0, 0,
        ];
        assert_eq!(borsh::to_vec(&new).unwrap(), bytes);
        assert_eq!(borsh::from_slice::<Limits>(&bytes).unwrap(), new);
        for other in [&[2, 0, 0, 0, 0, 0, 0][..], &[4, 0]] {
            borsh::from_slice::<Limits>(other).unwrap_err();
        }
    }
}
