//! The schedule of a run, which every machine follows by its own clock.

use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, bail, ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// The servers of the first failure domain are paused for the step.
    Stall,
    /// The servers of the last machine that has any are killed, and stay so.
    Kill,
    /// The manager and all servers are killed, and started again when the step ends.
    Outage,
    /// The spare servers join.
    Grow,
    /// The failure domains are restarted one after another, at equal intervals.
    Roll,
    /// The first manager, which has led since the start, is killed, and started again when the step
    /// ends.
    Failover,
}

#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub name: String,
    pub seconds: usize,
    /// The calls that fall due each second, in the whole fleet.
    pub rate: f64,
    pub fault: Option<Fault>,
}

#[derive(Clone, Debug)]
pub(crate) struct Steps {
    pub text: String,
    steps: Vec<Step>,
}

impl Steps {
    pub fn seconds(&self) -> usize {
        self.steps.iter().map(|step| step.seconds).sum()
    }

    /// Returns each step with the second at which it begins.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &Step)> {
        self.steps.iter().scan(0, |next, step| {
            Some((std::mem::replace(next, *next + step.seconds), step))
        })
    }
}

impl FromStr for Steps {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |step| {
            parse_step(step).with_context(|| format!("{step:?} is not like stall=30@5000+stall"))
        };
        Ok(Self {
            text: text.into(),
            steps: text.split(',').map(parse).collect::<Result<_>>()?,
        })
    }
}

fn parse_step(text: &str) -> Result<Step> {
    let (name, rest) = text.split_once('=').context("no name")?;
    let (seconds, rest) = rest.split_once('@').context("no rate")?;
    let (rate, fault) = rest.split_once('+').unwrap_or((rest, ""));
    let fault = match fault {
        "" => None,
        "stall" => Some(Fault::Stall),
        "kill" => Some(Fault::Kill),
        "outage" => Some(Fault::Outage),
        "grow" => Some(Fault::Grow),
        "roll" => Some(Fault::Roll),
        "failover" => Some(Fault::Failover),
        _ => bail!("no such fault"),
    };
    let seconds = seconds.parse::<u16>()?.into();
    let rate = rate.parse::<u32>()?.into();
    ensure!(seconds > 0, "no time");
    Ok(Step {
        name: name.into(),
        seconds,
        rate,
        fault,
    })
}

/// The start of a run, on this machine's clock.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub at: Instant,
    /// A number that is the same on all machines, and different in each run.
    pub run: u32,
}

impl Start {
    pub fn after(&self, seconds: usize) -> Instant {
        self.at + Duration::from_secs(seconds as u64)
    }

    pub fn second_of(&self, time: Instant) -> usize {
        time.saturating_duration_since(self.at).as_secs() as usize
    }
}

pub(crate) fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}
