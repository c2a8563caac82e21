//! Metrics in Prometheus's text format.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use prometheus::proto::{self, LabelPair, Metric, MetricFamily, MetricType};
use prometheus::{TEXT_FORMAT, TextEncoder};
use stonework_base::{Accusation, Histogram, Misbehaviour, ServerId, Suspect};

use crate::MetricsToken;
use crate::http::{self, Request, StatusCode, header};

/// A metric that has one of these labels is only for a scraper with the token.
const PRIVATE_LABELS: [&str; 2] = ["volume", "tenant"];

/// The names and values of a metric's labels. Each value makes a time series, so it must come from
/// a bounded set: the code's own words, or names that an admin has given.
type Labels<'a> = &'a [(&'a str, &'a str)];

/// Builds the response to one scrape. Every metric's name gets the prefix `stonework_`.
#[derive(Default)]
pub struct MetricsEncoder(BTreeMap<&'static str, MetricFamily>);

impl MetricsEncoder {
    /// A count since the node's start.
    pub fn counter(&mut self, name: &'static str, help: &str, labels: Labels, value: u64) {
        self.total(name, help, labels, value as f64);
    }

    /// A total of time, in seconds.
    pub fn seconds(&mut self, name: &'static str, help: &str, labels: Labels, total: Duration) {
        self.total(name, help, labels, total.as_secs_f64());
    }

    fn total(&mut self, name: &'static str, help: &str, labels: Labels, value: f64) {
        let mut counter = proto::Counter::default();
        counter.set_value(value);
        self.add(name, help, MetricType::COUNTER, labels)
            .set_counter(counter);
    }

    /// A quantity at this moment.
    pub fn gauge(&mut self, name: &'static str, help: &str, labels: Labels, value: u64) {
        self.fraction(name, help, labels, value as f64);
    }

    /// A gauge of seconds, or a ratio.
    pub fn fraction(&mut self, name: &'static str, help: &str, labels: Labels, value: f64) {
        let mut gauge = proto::Gauge::default();
        gauge.set_value(value);
        self.add(name, help, MetricType::GAUGE, labels)
            .set_gauge(gauge);
    }

    /// Durations, in seconds, with a bucket for each doubling.
    pub fn histogram(
        &mut self,
        name: &'static str,
        help: &str,
        labels: Labels,
        durations: &Histogram,
    ) {
        let buckets = durations.doublings().map(|(bound, count)| {
            let mut bucket = proto::Bucket::default();
            bucket.set_upper_bound(bound.as_micros() as f64 / 1e6);
            bucket.set_cumulative_count(count);
            bucket
        });
        let mut histogram = proto::Histogram::default();
        histogram.set_bucket(buckets.collect());
        histogram.set_sample_count(durations.count());
        histogram.set_sample_sum(durations.sum().as_secs_f64());
        self.add(name, help, MetricType::HISTOGRAM, labels)
            .set_histogram(histogram);
    }

    /// The misbehaviours that the node has seen.
    pub fn lies(&mut self, lies: &MisbehaviourCounts) {
        let help = "Misbehaviours that this node has seen, by kind and source: a server's id, or \
                    `client`.";
        for (&(server, misbehaviour), &count) in &lies.0 {
            let source = server.map_or("client".into(), |server| server.to_string());
            self.counter(
                "lies_total",
                help,
                &[("kind", misbehaviour.label()), ("source", &source)],
                count,
            );
        }
    }

    fn add(
        &mut self,
        name: &'static str,
        help: &str,
        kind: MetricType,
        labels: Labels,
    ) -> &mut Metric {
        let family = self.0.entry(name).or_insert_with(|| {
            let mut family = MetricFamily::default();
            family.set_name(format!("stonework_{name}"));
            family.set_help(help.into());
            family.set_field_type(kind);
            family
        });
        let pairs = labels.iter().map(|&(name, value)| {
            let mut pair = LabelPair::default();
            pair.set_name(name.into());
            pair.set_value(value.into());
            pair
        });
        family
            .mut_metric()
            .push_mut(Metric::from_label(pairs.collect()))
    }

    fn drop_private(&mut self) {
        self.0.retain(|_, family| {
            let mut labels = family.get_metric().iter().flat_map(|it| it.get_label());
            !labels.any(|it| PRIVATE_LABELS.contains(&it.name()))
        });
    }

    fn into_text(self) -> String {
        let families: Vec<_> = self.0.into_values().collect();
        TextEncoder::new()
            .encode_to_string(&families)
            .expect("every family has a name and a metric")
    }
}

/// Misbehaviours, counted by kind and source. Anyone can make new keys, so all callers that are not
/// servers count as one source.
#[derive(Clone, Debug, Default)]
pub struct MisbehaviourCounts(BTreeMap<(Option<ServerId>, Misbehaviour), u64>);

impl MisbehaviourCounts {
    /// Counts an accusation's misbehaviour `times` times.
    pub fn add(
        &mut self,
        Accusation {
            suspect,
            misbehaviour,
        }: Accusation,
        times: u64,
    ) {
        let server = if let Suspect::Server(server) = suspect {
            Some(server)
        } else {
            None
        };
        *self.0.entry((server, misbehaviour)).or_default() += times;
    }
}

/// Serves `/metrics` until the result is dropped. `fill` returns false if it should be called again
/// in a moment. The metrics of single volumes and tenants go only to a scraper that shows `token`.
pub fn serve_metrics(
    address: SocketAddr,
    token: Option<MetricsToken>,
    role: &'static str,
    fill: impl Fn(&Request, &mut MetricsEncoder) -> bool + Send + Sync + 'static,
) -> Result<http::Server, http::Error> {
    let started = SystemTime::now()
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs();
    let server = http::Server::start("metrics", address, None, move |request: &Request| {
        if request.uri.path() != "/metrics" {
            return Some(http::refusal(
                StatusCode::NOT_FOUND,
                "the metrics are at /metrics",
            ));
        }
        // A node without a token ignores one, so that a job may scrape all roles alike.
        let shown = request.headers.get(header::AUTHORIZATION);
        let is_right = (token.as_ref().zip(shown)).map(|(token, it)| token.is_in(it.as_bytes()));
        if is_right == Some(false) {
            let why = "that is not the token in the node's `metrics_token_file`";
            return Some(http::refusal(StatusCode::FORBIDDEN, why));
        }

        let mut encoder = MetricsEncoder::default();
        let labels = [("role", role), ("version", env!("CARGO_PKG_VERSION"))];
        encoder.gauge("node_info", "The node's role and release.", &labels, 1);
        encoder.gauge(
            "start_time_seconds",
            "When the node started, since 1970.",
            &[],
            started,
        );
        fill(request, &mut encoder).then(|| {
            if is_right != Some(true) {
                encoder.drop_private();
            }
            http::content(TEXT_FORMAT, encoder.into_text())
        })
    })?;
    tracing::info!(address = %server.address(), "serving metrics");
    Ok(server)
}
