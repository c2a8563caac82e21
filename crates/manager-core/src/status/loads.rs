//! What gateways say of their traffic, summed for the whole cluster and kept for a few minutes.
//!
//! A gateway may lie, so a report that no host could make true is dropped, and the rest is only shown
//! to the admin.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use stonework_control::{
    AttachmentId, GatewayLoad, Load, RequestRate, RequestStats, Traffic, VolumeIo,
};

const SECOND: Duration = Duration::from_secs(1);
const HISTORY_SECONDS: usize = 300;
const MAX_LISTED_GATEWAYS: usize = 8;
/// A gateway with a request this old is listed first.
const STALLED_MS: u32 = 1000;
/// A request this old is named in the status.
const HUNG_MS: u32 = 10_000;

/// Each gateway is asked to report every second, or so much more rarely that a fleet stays below
/// this rate.
const MAX_REPORTS_PER_SECOND: u32 = 500;
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// More than any host can do. A report that claims more is dropped.
const MAX_REQUESTS_PER_SECOND: u64 = 10_000_000;
const MAX_BYTES_PER_SECOND: u64 = 100 << 30;

pub(crate) struct Loads {
    /// Each busy gateway's last report, which stands until the next one is overdue.
    latest: BTreeMap<String, (Box<Traffic>, Instant)>,
    history: VecDeque<Load>,
    sample_at: Instant,
}

impl Loads {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            latest: BTreeMap::new(),
            history: VecDeque::new(),
            sample_at: now,
        }
    }

    pub(crate) fn advance(&mut self, now: Instant) {
        while self.sample_at <= now {
            self.sample_at += SECOND;
            self.latest.retain(|_, (_, until)| now < *until);
            if self.history.len() == HISTORY_SECONDS {
                self.history.pop_front();
            }
            self.history
                .push_back(load(self.latest.values().map(|(traffic, _)| &**traffic)));
        }
    }

    /// The gateways that say that a request hangs, and for how many seconds it has.
    pub(super) fn hung(&self) -> impl Iterator<Item = (&str, u32)> {
        let waits = self
            .latest
            .iter()
            .map(|(name, (traffic, _))| (name.as_str(), traffic.oldest_request_ms));
        waits
            .filter(|(_, ms)| *ms >= HUNG_MS)
            .map(|(name, ms)| (name, ms / 1000))
    }

    /// Returns how long the gateway should wait before its next report, in a cluster with so many
    /// `nodes`.
    pub(crate) fn handle_traffic(
        &mut self,
        node: String,
        traffic: Box<Traffic>,
        nodes: usize,
        now: Instant,
    ) -> Duration {
        let interval =
            (SECOND * nodes as u32 / MAX_REPORTS_PER_SECOND).clamp(SECOND, MAX_REPORT_INTERVAL);
        let flows = [&traffic.reads, &traffic.writes];
        let of_volume = |it: &VolumeIo| [(it.reads, it.read_bytes), (it.writes, it.written_bytes)];
        let totals = flows.map(|flow| (flow.durations.count(), flow.bytes));
        let is_credible = traffic
            .volumes
            .values()
            .flat_map(of_volume)
            .chain(totals)
            .all(|(requests, bytes)| {
                per_second(requests, &traffic) <= MAX_REQUESTS_PER_SECOND
                    && per_second(bytes, &traffic) <= MAX_BYTES_PER_SECOND
            });
        let is_busy =
            traffic.oldest_request_ms > 0 || flows.iter().any(|flow| flow.durations.count() > 0);

        if is_credible && is_busy {
            self.latest.insert(node, (traffic, now + 2 * interval));
        } else {
            self.latest.remove(&node);
        }
        interval
    }

    /// The sum over these attachments, each of which comes with its node.
    pub(super) fn io_per_second<'a>(
        &self,
        attachments: impl Iterator<Item = (AttachmentId, &'a str)>,
    ) -> VolumeIo {
        let reports = attachments.filter_map(|(id, node)| {
            let (traffic, _) = self.latest.get(node)?;
            Some((traffic, *traffic.volumes.get(&id)?))
        });
        reports.fold(VolumeIo::default(), |sum, (traffic, io)| {
            sum.combine(io, |sum, amount| {
                sum.saturating_add(per_second(amount, traffic))
            })
        })
    }

    /// The cluster's load in each of the last seconds, from the oldest.
    pub(super) fn history(&self) -> Vec<Load> {
        self.history.iter().copied().collect()
    }

    pub(super) fn busiest(&self) -> Vec<GatewayLoad> {
        let mut all: Vec<_> = self
            .latest
            .iter()
            .map(|(name, (traffic, _))| (name, &**traffic))
            .collect();
        all.sort_by_cached_key(|(_, it)| {
            let requests = it.reads.durations.count() + it.writes.durations.count();
            Reverse((it.oldest_request_ms >= STALLED_MS, per_second(requests, it)))
        });
        let view = |(name, traffic): (&String, &Traffic)| GatewayLoad {
            name: name.clone(),
            load: load([traffic].into_iter()),
            oldest_request_ms: traffic.oldest_request_ms,
        };
        all.into_iter()
            .take(MAX_LISTED_GATEWAYS)
            .map(view)
            .collect()
    }
}

fn per_second(amount: u64, traffic: &Traffic) -> u64 {
    (amount as f64 * 1000.0 / f64::from(traffic.span_ms.max(1))).round() as u64
}

fn load<'a>(reports: impl Iterator<Item = &'a Traffic> + Clone) -> Load {
    Load {
        reads: request_rate(reports.clone(), |it| &it.reads),
        writes: request_rate(reports, |it| &it.writes),
    }
}

fn request_rate<'a>(
    reports: impl Iterator<Item = &'a Traffic>,
    part: fn(&Traffic) -> &RequestStats,
) -> RequestRate {
    let mut rate = RequestRate::default();
    let mut all = RequestStats::default();
    for traffic in reports {
        rate.per_second += per_second(part(traffic).durations.count(), traffic);
        rate.bytes_per_second += per_second(part(traffic).bytes, traffic);
        all.add(part(traffic));
    }
    let us = |permille| {
        all.durations
            .quantile(permille)
            .map(|duration| duration.as_micros() as u32)
    };
    RequestRate {
        p50_us: us(500),
        p99_us: us(990),
        ..rate
    }
}
