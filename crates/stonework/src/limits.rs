//! A volume's rate limits, as the options `--iops` and `--bandwidth` of `volume create` and `volume
//! limit`.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use clap::Args;
use stonework_control::{Rate, Size, VolumeView};
use stonework_map::Limits;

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
}

/// `None` is `off`.
#[derive(Clone, Copy)]
struct Limit(Option<NonZeroU64>);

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

impl Arguments {
    pub fn over(&self, old: Limits) -> Limits {
        Limits {
            iops: self.iops.map_or(old.iops, |limit| limit.0),
            bytes_per_second: self.bandwidth.map_or(old.bytes_per_second, |limit| limit.0),
        }
    }
}

pub fn describe(volume: &VolumeView) -> String {
    match (
        volume.limits.iops,
        volume
            .limits
            .bytes_per_second
            .map(|bytes| Size(bytes.get())),
    ) {
        (None, None) => "no limits".into(),
        (Some(iops), None) => format!("at most {iops} requests a second"),
        (None, Some(bytes)) => format!("at most {bytes} a second"),
        (Some(iops), Some(bytes)) => format!("at most {iops} requests and {bytes} a second"),
    }
}
