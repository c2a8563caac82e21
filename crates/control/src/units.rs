//! Sizes, rates and times as people and platforms write them, in flags and in files alike.
//!
//! Text that could be read in two ways, such as `1Gb`, is refused with its likely meaning.

use std::fmt;
use std::str::FromStr;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

const UNITS: [char; 6] = ['K', 'M', 'G', 'T', 'P', 'E'];

/// Whoever gives a lower rate than this with no unit is thinking of megabytes.
const MIN_BARE_RATE: u64 = 64 << 10;

/// Text that is not a size, a rate or a time.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadAmount(String);

/// A number of bytes, written as `512`, `64K`, `1.5T`, `10Gi` or `4 GiB`. Every unit is a power of
/// 1024, as with `qemu-img`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

/// A size, or with a leading `+` an amount to grow by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum NewSize {
    Exactly(Size),
    LargerBy(Size),
}

/// Bytes a second, written as a [`Size`] with or without `/s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate(pub u64);

/// A size or a rate, as it was written.
struct Amount<'a> {
    number: &'a str,
    unit: &'a str,
    /// Rounded down.
    bytes: u64,
    is_exact: bool,
}

impl<'a> Amount<'a> {
    fn read(text: &'a str) -> Option<Self> {
        let text = text.trim();
        let unit = text.trim_start_matches(|c: char| c.is_ascii_digit() || c == '.');
        let (number, unit) = (&text[..text.len() - unit.len()], unit.trim_start());

        let capitals = unit.to_ascii_uppercase();
        let mut letters = capitals.chars();
        let power = match (letters.next(), letters.as_str()) {
            (None | Some('B'), "") => 0,
            (Some(letter), "" | "B" | "I" | "IB" | "BIT" | "BITS" | "IBIT") => {
                1 + UNITS.iter().position(|&unit| unit == letter)?
            }
            _ => return None,
        };

        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits: u64 = format!("{whole}{fraction}").parse().ok()?;
        let scaled = u128::from(digits) << (10 * power);
        let divisor = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
        Some(Self {
            number,
            unit,
            bytes: (scaled / divisor).try_into().ok()?,
            is_exact: scaled.is_multiple_of(divisor),
        })
    }

    /// `Gb` means bits. Whoever writes `gb` uses no capitals at all, and means bytes.
    fn is_in_bits(&self) -> bool {
        self.unit.to_ascii_lowercase().contains("bit")
            || self.unit.ends_with('b') && self.unit.starts_with(char::is_uppercase)
    }

    fn refuse_bits(&self) -> BadAmount {
        let Self { number, unit, .. } = self;
        BadAmount(format!(
            "{number}{unit} reads as bits: write {number}{} if you mean bytes, or {} if you mean bits",
            unit[..1].to_ascii_uppercase(),
            Size(self.bytes / 8).to_string().replace(' ', "")
        ))
    }
}

impl FromStr for Size {
    type Err = BadAmount;

    fn from_str(text: &str) -> Result<Self, BadAmount> {
        match Amount::read(text) {
            Some(amount) if amount.is_in_bits() => Err(amount.refuse_bits()),
            Some(amount) if amount.is_exact => Ok(Self(amount.bytes)),
            Some(amount) if amount.bytes >= 1 << 20 => Err(BadAmount(format!(
                "that is not a whole number of bytes: did you mean {}M?",
                amount.bytes.div_ceil(1 << 20)
            ))),
            _ => Err(BadAmount(
                "a size is a whole number of bytes, such as 4096, 64K, 4G or 1.5T".into(),
            )),
        }
    }
}

impl FromStr for NewSize {
    type Err = BadAmount;

    fn from_str(text: &str) -> Result<Self, BadAmount> {
        match text.trim_start().strip_prefix('+') {
            Some(growth) => growth.parse().map(Self::LargerBy),
            None if text.starts_with('-') => Err(BadAmount("a size can only grow".into())),
            None => text.parse().map(Self::Exactly),
        }
    }
}

impl FromStr for Rate {
    type Err = BadAmount;

    fn from_str(text: &str) -> Result<Self, BadAmount> {
        let mut suffixes = ["/s", "/S", "/sec", "ps"].iter();
        let size = suffixes.find_map(|it| text.trim_end().strip_suffix(it));
        let amount = Amount::read(size.unwrap_or(text)).ok_or_else(|| {
            BadAmount("a rate is in bytes a second, such as 200M or 200MB/s".into())
        })?;

        // Networks are sold in `mbps` and `mb/s`.
        if amount.is_in_bits() || size.is_some() && amount.unit.ends_with('b') {
            return Err(amount.refuse_bits());
        }
        if amount.unit.is_empty() && (1..MIN_BARE_RATE).contains(&amount.bytes) {
            return Err(BadAmount(format!(
                "that is only {0} bytes a second: did you mean {0}M? If not, write {0}B",
                amount.number
            )));
        }
        Ok(Self(amount.bytes))
    }
}

/// Reads a time such as `90`, `90s`, `1m` or `2h 30m`, and rounds it up to whole seconds.
pub fn parse_seconds(text: &str) -> Result<u64, BadAmount> {
    let text = text.trim();
    if let Some(number) = text.strip_suffix('M') {
        return Err(BadAmount(format!(
            "M stands for months: did you mean {number}m, for minutes?"
        )));
    }
    let with_unit = || {
        let time = humantime::parse_duration(&text.to_ascii_lowercase()).ok()?;
        time.as_secs().checked_add((time.subsec_nanos() > 0).into())
    };
    text.parse().ok().or_else(with_unit).ok_or_else(|| {
        BadAmount("a time is a number of seconds, or has a unit, as in 90s, 10m, 2h or 7d".into())
    })
}

/// For `deserialize_with`: a number of bytes, or a [`Size`] in quotes.
pub fn bytes<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    number_or_text(from, |text| Ok(text.parse::<Size>()?.0))
}

/// For `deserialize_with`: a number of seconds, or [a time](parse_seconds) in quotes.
pub fn seconds<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    number_or_text(from, parse_seconds)
}

fn number_or_text<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
    parse: fn(&str) -> Result<u64, BadAmount>,
) -> Result<T, D::Error> {
    let mut value = toml::Value::deserialize(from)?;
    if let Some(text) = value.as_str() {
        let number = parse(text).map_err(D::Error::custom)?;
        value = i64::try_from(number).map_err(D::Error::custom)?.into();
    }
    T::deserialize(value).map_err(|error| D::Error::custom(error.message()))
}

impl Size {
    /// To one decimal place, for amounts whose last byte does not matter.
    pub fn rounded(self) -> String {
        match self.0.max(1).ilog2() as usize / 10 {
            0 => self.to_string(),
            power => format!(
                "{:.1} {}iB",
                self.0 as f64 / (1u64 << (10 * power)) as f64,
                UNITS[power - 1]
            ),
        }
    }
}

/// Exact: in the largest unit that divides it.
impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0.trailing_zeros() as usize % 64 / 10 {
            0 => f.pad(&format!("{} B", self.0)),
            power => f.pad(&format!(
                "{} {}iB",
                self.0 >> (10 * power),
                UNITS[power - 1]
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_read_exactly_or_not_at_all() {
        for (text, bytes) in [
            ("0", 0),
            ("512", 512),
            ("64k", 64 << 10),
            ("4GiB", 4 << 30),
            ("1.5T", 3 << 39),
            ("10Gi", 10 << 30),
            (" 10 GB ", 10 << 30),
            ("10gb", 10 << 30),
        ] {
            assert_eq!(text.parse::<Size>().unwrap(), Size(bytes));
            assert_eq!(
                Size(bytes).to_string().parse::<Size>().unwrap(),
                Size(bytes)
            );
        }
        for text in [
            "",
            "G",
            "-1",
            "4X",
            "4GG",
            "1.1K",
            "1.2.3",
            "16E",
            "99999999999999999999",
            "4é",
        ] {
            assert!(text.parse::<Size>().is_err(), "{text}");
        }
    }

    #[test]
    fn rates_times_and_growth_are_read_as_people_write_them() {
        for text in ["200M", "200MB/s", "200 MiB/s", "200MBps", "209715200"] {
            assert_eq!(text.parse::<Rate>().unwrap(), Rate(200 << 20), "{text}");
        }
        assert_eq!("200B".parse::<Rate>().unwrap(), Rate(200));
        for (text, seconds) in [
            ("0", 0),
            ("90", 90),
            ("1m", 60),
            ("1H 30min", 5400),
            ("1ms", 1),
        ] {
            assert_eq!(parse_seconds(text).unwrap(), seconds, "{text}");
        }
        assert_eq!(
            "+1K".parse::<NewSize>().unwrap(),
            NewSize::LargerBy(Size(1024))
        );
    }

    #[test]
    fn a_probable_slip_is_refused_with_its_likely_meaning() {
        for (error, meaning) in [
            (
                "1Gb".parse::<Size>().unwrap_err(),
                "1G if you mean bytes, or 128MiB",
            ),
            ("0.1G".parse::<Size>().unwrap_err(), "103M"),
            ("200".parse::<Rate>().unwrap_err(), "200M"),
            ("800mbps".parse::<Rate>().unwrap_err(), "100MiB"),
            ("8Gbit/s".parse::<Rate>().unwrap_err(), "1GiB"),
            (parse_seconds("5M").unwrap_err(), "5m"),
        ] {
            assert!(error.0.contains(meaning), "{error}");
        }
    }
}
