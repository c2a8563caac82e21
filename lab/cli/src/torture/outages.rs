//! Which errors a client may see.
//!
//! A fault of a server or of the manager may delay a call, but must never fail it. So a client is
//! excused a broken connection only while its own gateway is killed or fenced, and an error only
//! while its gateway is fenced. The same events limit how late an unacknowledged write on an
//! exclusive volume may take effect.
//!
//! A gateway also hangs up on its sharers if it cannot learn the outcome of a write, which takes two
//! closes and a smaller overwrite. It logs that, and only the connections of that moment are excused.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use stonework_lab_history::clock::monotonic_ns;
use stonework_lab_history::{Action, NEVER, Record};

use crate::torture::clients::{ROAMING, SHARED};
use crate::torture::load::{Incident, IncidentKind};

/// How far the time of a line in a log may be from that of the hang-up which follows it.
const LOG_SLACK_NS: u64 = 500_000_000;

/// The times at which gateways were killed or fenced.
#[derive(Default)]
pub(crate) struct Outages {
    deaths: Vec<Death>,
    takeovers: Vec<Takeover>,
    /// The gateways that have logged a write to [`SHARED`] of unknown outcome, and when.
    unknown_outcomes: Vec<(&'static str, u64)>,
}

struct Death {
    gateway: String,
    signalled_ns: u64,
    gone_ns: u64,
}

/// [`ROAMING`] was taken from `gateway` and given to the other, each by a call on the manager.
struct Takeover {
    gateway: &'static str,
    began_ns: u64,
    /// When the call that gave the volume back began and ended.
    return_began_ns: u64,
    return_ended_ns: u64,
}

impl Outages {
    pub(crate) fn died(&mut self, gateway: &str, signalled_ns: u64, gone_ns: u64) {
        self.deaths.push(Death {
            gateway: gateway.into(),
            signalled_ns,
            gone_ns,
        });
    }

    /// Takes the writes of unknown outcome from a gateway's whole log.
    pub(crate) fn read_log(&mut self, gateway: &'static str, log: &str) {
        let text = format!("the outcome of a write to {SHARED} is unknown");
        for line in log.lines().filter(|line| line.contains(&text)) {
            let time = humantime::parse_rfc3339(line.split(' ').next().unwrap_or_default());
            if let Some(age) = time.ok().and_then(|it| it.elapsed().ok()) {
                let at_ns = monotonic_ns() - age.as_nanos() as u64;
                self.unknown_outcomes.push((gateway, at_ns));
            }
        }
    }

    pub(crate) fn taken_over(&mut self, gateway: &'static str, began_ns: u64, ended_ns: u64) {
        if let Some(previous) = self.takeovers.last_mut() {
            (previous.return_began_ns, previous.return_ended_ns) = (began_ns, ended_ns);
        }
        self.takeovers.push(Takeover {
            gateway,
            began_ns,
            return_began_ns: NEVER,
            return_ended_ns: NEVER,
        });
    }
}

/// Judges what the clients saw in the light of the outages.
pub(crate) struct OutageChecker<'a> {
    outages: &'a Outages,
    locations: &'a HashMap<u32, (String, String)>,
    incidents: Vec<Incident>,
    /// For each takeover, the time at which the new holder first served a call.
    succeeded_ns: Vec<u64>,
}

impl<'a> OutageChecker<'a> {
    pub(crate) fn new(
        outages: &'a Outages,
        locations: &'a HashMap<u32, (String, String)>,
        incidents: Vec<Incident>,
    ) -> Self {
        let succeeded_ns = |takeover: &Takeover| {
            let by_successor = |incident: &&Incident| {
                let (host, volume) = &locations[&incident.client];
                incident.kind == IncidentKind::Served
                    && (volume == ROAMING && host != takeover.gateway)
                    && incident.connected_ns >= takeover.began_ns
            };
            incidents
                .iter()
                .filter(by_successor)
                .map(|incident| incident.at_ns)
                .min()
                .unwrap_or(NEVER)
        };
        let succeeded_ns = outages.takeovers.iter().map(succeeded_ns).collect();
        Self {
            outages,
            locations,
            incidents,
            succeeded_ns,
        }
    }

    /// Returns the takeovers that fenced a client's gateway, each with the time at which the new
    /// holder served.
    fn takeovers_of(&self, client: u32) -> impl Iterator<Item = (&Takeover, u64)> {
        let place = self.locations.get(&client);
        let all = self
            .outages
            .takeovers
            .iter()
            .zip(self.succeeded_ns.iter().copied());
        all.filter(move |(it, _)| {
            place.is_some_and(|(host, volume)| volume == ROAMING && host == it.gateway)
        })
    }

    fn deaths_of(&self, client: u32) -> impl Iterator<Item = &Death> {
        let host = &self.locations[&client].0;
        self.outages
            .deaths
            .iter()
            .filter(move |death| death.gateway == *host)
    }

    /// Returns the time after which an unacknowledged write must not take effect, if there is one.
    /// On an exclusive volume, such a write is seen by the next holder's first read, or never.
    pub(crate) fn cut_off(&self, attempt: &Record) -> Option<u64> {
        if self.locations[&attempt.client].1 == SHARED {
            return None;
        }
        let deaths = self
            .deaths_of(attempt.client)
            .map(|death| death.gone_ns)
            .filter(|&ns| ns >= attempt.invoked_ns);
        let takeovers = self
            .takeovers_of(attempt.client)
            .filter(|(it, _)| attempt.ended_ns < it.return_began_ns);
        deaths
            .chain(takeovers.map(|(_, succeeded_ns)| succeeded_ns.max(attempt.invoked_ns)))
            .min()
    }

    /// Says whether a fenced gateway answered a call that began after the new holder had served.
    pub(crate) fn is_unfenced(&self, record: &Record) -> bool {
        matches!(record.action, Action::Write(_) | Action::Read(_))
            && (self.takeovers_of(record.client)).any(|(it, succeeded_ns)| {
                succeeded_ns < record.invoked_ns && record.ended_ns < it.return_began_ns
            })
    }

    /// Returns the time from each forced attach to the new holder's first answer, in seconds.
    pub(crate) fn takeover_seconds(&self) -> Vec<f64> {
        let all = self
            .outages
            .takeovers
            .iter()
            .zip(&self.succeeded_ns)
            .filter(|(_, ns)| **ns != NEVER);
        all.map(|(takeover, succeeded_ns)| (succeeded_ns - takeover.began_ns) as f64 / 1e9)
            .collect()
    }

    pub(crate) fn check_incidents(&self) -> Result<()> {
        let unexcused = self.incidents.iter().filter(|incident| {
            let overlaps =
                |from_ns, until_ns| incident.at_ns >= from_ns && incident.linked_ns <= until_ns;
            let died = self
                .deaths_of(incident.client)
                .any(|death| overlaps(death.signalled_ns, death.gone_ns));
            let fenced = self
                .takeovers_of(incident.client)
                .any(|(it, _)| overlaps(it.began_ns, it.return_ended_ns));
            let (host, volume) = &self.locations[&incident.client];
            let was_shut_out = (self.outages.unknown_outcomes.iter()).any(|&(gateway, at_ns)| {
                (host == gateway && volume == SHARED)
                    && overlaps(at_ns - LOG_SLACK_NS, at_ns + LOG_SLACK_NS)
            });
            match incident.kind {
                IncidentKind::Served => false,
                IncidentKind::Dropped(_) => !died && !fenced && !was_shut_out,
                IncidentKind::Failed(_) => !fenced,
            }
        });
        let describe = |incident: &Incident| {
            format!("\n  {incident} at {:?}", self.locations[&incident.client])
        };
        let errors: String = unexcused.take(5).map(describe).collect();
        ensure!(errors.is_empty(), "correct clients got errors:{errors}");
        Ok(())
    }
}
