//! A volume's rate limits, as options of `volume create`, `volume limit` and `tenant set`.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use clap::Args;
use stonework_control::units::parse_seconds;
use stonework_control::{Rate, Size, VolumeView};
use stonework_map::{Burst, Limits};

/// A limit that is not given stays as it is.
#[derive(Args)]
#[group(id = "limits")]
pub struct Arguments {
    /// The limit on requests a second, or `off`
    #[arg(long, value_name = "N", value_parser = |text: &str| parse_limit(text, requests))]
    iops: Option<Limit>,
    /// The limit on bytes a second, read and written together, such as 200M; or `off`
    #[arg(long, value_name = "RATE", value_parser = |text: &str| parse_limit(text, bytes))]
    bandwidth: Option<Limit>,
    /// The limit on reads a second alone, or `off`
    #[arg(long, value_name = "N", value_parser = |text: &str| parse_limit(text, requests))]
    read_iops: Option<Limit>,
    /// The limit on bytes read a second alone, or `off`
    #[arg(long, value_name = "RATE", value_parser = |text: &str| parse_limit(text, bytes))]
    read_bandwidth: Option<Limit>,
    /// The limit on writes a second alone, or `off`
    #[arg(long, value_name = "N", value_parser = |text: &str| parse_limit(text, requests))]
    write_iops: Option<Limit>,
    /// The limit on bytes written a second alone, or `off`
    #[arg(long, value_name = "RATE", value_parser = |text: &str| parse_limit(text, bytes))]
    write_bandwidth: Option<Limit>,
    /// How far and how long a rested volume may pass its limits, such as 4x30s for four times each, for 30 seconds; or
    /// `off`
    #[arg(long, value_name = "FACTORxTIME", value_parser = parse_burst)]
    burst: Option<Limit<Burst>>,
}

/// `None` is `off`.
#[derive(Clone, Copy)]
struct Limit<T = NonZeroU64>(Option<T>);

fn requests(text: &str) -> Result<u64> {
    let thousands = text.strip_suffix(['k', 'K']).map(|it| format!("{it}000"));
    (thousands.as_deref().unwrap_or(text).parse())
        .context("give a whole number, such as 5000, or `off`")
}

fn bytes(text: &str) -> Result<u64> {
    Ok(text.parse::<Rate>()?.0)
}

fn parse_limit(text: &str, parse: fn(&str) -> Result<u64>) -> Result<Limit> {
    if text.eq_ignore_ascii_case("off") {
        return Ok(Limit(None));
    }
    Ok(Limit(Some(NonZeroU64::new(parse(text)?).context(
        "0 would stop the volume; use `off` for no limit",
    )?)))
}

fn parse_burst(text: &str) -> Result<Limit<Burst>> {
    if text.eq_ignore_ascii_case("off") {
        return Ok(Limit(None));
    }
    let burst = || {
        let (factor, time) = text.split_once(['x', 'X'])?;
        let (factor, seconds) = (
            factor.trim().parse().ok()?,
            parse_seconds(time.trim()).ok()?.try_into().ok()?,
        );
        Some(Burst { factor, seconds }).filter(|it| it.is_valid())
    };
    let hint = format!(
        "give a whole factor from 2 to {}, and a time of up to a day, as in 4x30s",
        Burst::MAX_FACTOR
    );
    Ok(Limit(Some(burst().context(hint)?)))
}

impl Arguments {
    pub fn over(&self, old: Limits) -> Limits {
        let rate = |new: Option<Limit>, old| new.map_or(old, |it| it.0);
        Limits {
            iops: rate(self.iops, old.iops),
            bytes_per_second: rate(self.bandwidth, old.bytes_per_second),
            read_iops: rate(self.read_iops, old.read_iops),
            read_bytes_per_second: rate(self.read_bandwidth, old.read_bytes_per_second),
            write_iops: rate(self.write_iops, old.write_iops),
            write_bytes_per_second: rate(self.write_bandwidth, old.write_bytes_per_second),
            burst: self.burst.map_or(old.burst, |it| it.0),
        }
    }
}

pub fn describe(VolumeView { limits, .. }: &VolumeView) -> String {
    let rates = [
        (limits.iops, "requests", limits.bytes_per_second, ""),
        (
            limits.read_iops,
            "reads",
            limits.read_bytes_per_second,
            " read",
        ),
        (
            limits.write_iops,
            "writes",
            limits.write_bytes_per_second,
            " written",
        ),
    ];
    let phrases = rates.into_iter().flat_map(|(requests, noun, bytes, verb)| {
        let bytes = bytes.map(|it| format!("{}{verb}", Size(it.get())));
        [requests.map(|it| format!("{it} {noun}")), bytes]
    });
    let phrases = Vec::from_iter(phrases.flatten()).join(" and ");
    match limits.burst {
        _ if phrases.is_empty() => "no limits".into(),
        None => format!("at most {phrases} a second"),
        Some(Burst { factor, seconds }) => {
            format!("at most {phrases} a second, or {factor} times that for {seconds} s")
        }
    }
}
