//! Sizes as people write them.

use std::fmt;
use std::str::FromStr;

const UNITS: [char; 6] = ['K', 'M', 'G', 'T', 'P', 'E'];

/// A number of bytes, written as `512`, `64K`, `1.5T` or `4GiB`. Every unit is a power of 1024, as
/// with `qemu-img`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

/// Text that is not a size.
#[derive(Debug, thiserror::Error)]
#[error("a size is a whole number of bytes, such as 4096, 64K, 4G or 1.5T")]
pub struct BadSize;

impl FromStr for Size {
    type Err = BadSize;

    fn from_str(text: &str) -> Result<Self, BadSize> {
        let text = text.to_ascii_uppercase();
        let (number, unit) = text.split_at(
            text.find(|c: char| !c.is_ascii_digit() && c != '.')
                .unwrap_or(text.len()),
        );
        let mut letters = unit.trim_start().chars();
        let power = match (letters.next(), letters.as_str()) {
            (None | Some('B'), "") => 0,
            (Some(letter), "" | "B" | "IB") => {
                1 + UNITS
                    .iter()
                    .position(|&unit| unit == letter)
                    .ok_or(BadSize)?
            }
            _ => return Err(BadSize),
        };
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits: u64 = format!("{whole}{fraction}").parse().map_err(|_| BadSize)?;
        let scaled = u128::from(digits) << (10 * power);
        let divisor = 10u128.checked_pow(fraction.len() as u32);
        let divisor = divisor
            .filter(|&divisor| scaled.is_multiple_of(divisor))
            .ok_or(BadSize)?;
        (scaled / divisor).try_into().map(Self).map_err(|_| BadSize)
    }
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
}
