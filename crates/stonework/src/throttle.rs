//! `stonework throttle`: the limit on the rate at which each server rebuilds.

use std::fmt;
use std::str::FromStr;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use stonework_control::Size;

use crate::admin::Admin;
use crate::output::say;

#[derive(Args)]
pub struct Arguments {
    /// The bytes that each server may rebuild in a second, such as 64M, or `off` [default: show the
    /// present limit]
    rate: Option<Rate>,
    #[command(flatten)]
    admin: Admin,
}

/// Bytes a second, or no limit.
#[derive(Clone, Copy)]
pub struct Rate(pub Option<u64>);

impl FromStr for Rate {
    type Err = <Size as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(if text.eq_ignore_ascii_case("off") {
            None
        } else {
            Some(text.parse::<stonework_control::Rate>()?.0)
        }))
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(bytes) => write!(f, "{} a second for each server", Size(bytes)),
            None => f.write_str("off"),
        }
    }
}

pub fn run(Arguments { rate, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    let rate = match rate {
        Some(rate) => manager.set_rebuild_rate(rate.0).map(|()| rate)?,
        None => Rate(manager.status()?.rebuild_bytes_per_second),
    };
    admin.print(&json!({ "rebuild_bytes_per_second": rate.0 }), |_| {
        say!("the throttle on rebuilding is {rate}")
    })
}
