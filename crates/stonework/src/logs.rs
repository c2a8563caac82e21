//! A node's log, which goes to standard error as text or as JSON.
//!
//! A peer can cause log lines at will, and could fill the disk with them or bury the lines that
//! matter. So each logging statement in the code has a rate limit of its own, and a warning counts
//! the lines that were dropped. The manager's audit trail is never dropped.

use std::collections::HashMap;
use std::io::{self, IsTerminal};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use stonework_manager_core::AUDIT_TARGET;
use stonework_task::TokenBucket;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Layer, fmt, layer};

const DEFAULT_FILTER: &str = "warn,stonework=info";

/// One statement may log this many lines in a burst, which is enough for a line about every server
/// of a large cluster.
const BURST_LINES: u32 = 1000;
/// After its burst, a statement may log one line in each such interval.
const LINE_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_DROPPED_INTERVAL: Duration = Duration::from_secs(60);

pub fn start() -> Result<()> {
    let filter = std::env::var("STONEWORK_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let filter: Targets = filter
        .parse()
        .context("STONEWORK_LOG is not valid\nhint: try `info` or `debug`")?;
    // A log on a full disk must not take the node down.
    let lines = fmt::layer()
        .with_writer(io::stderr)
        .log_internal_errors(false);
    let lines = match std::env::var("STONEWORK_LOG_FORMAT").as_deref() {
        Ok("text") | Err(_) => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        Ok("json") => lines
            .json()
            .flatten_event(true)
            .with_current_span(false)
            .with_span_list(false)
            .boxed(),
        Ok(other) => bail!("STONEWORK_LOG_FORMAT is {other:?}\nhint: use `text` or `json`"),
    };
    tracing_subscriber::registry()
        .with(lines)
        .with(LogRateLimiter::default())
        .with(filter)
        .init();
    Ok(())
}

/// Drops lines that come too fast. Debugging lines and the audit trail are exempt.
#[derive(Default)]
struct LogRateLimiter(Mutex<HashMap<Identifier, LogBudget>>);

/// The rate limit of one logging statement.
struct LogBudget {
    /// The origin of the bucket's time.
    created_at: Instant,
    lines: TokenBucket,
    dropped: u64,
    report_dropped_at: Instant,
}

impl LogBudget {
    fn new(now: Instant) -> Self {
        Self {
            created_at: now,
            lines: TokenBucket::new(LINE_INTERVAL * BURST_LINES),
            dropped: 0,
            report_dropped_at: now,
        }
    }

    /// Accounts for one line. Returns whether the line may be logged, and the number of dropped
    /// lines to report now.
    fn admit(&mut self, now: Instant) -> (bool, u64) {
        let passes = self.lines.try_charge(LINE_INTERVAL, now - self.created_at);
        if !passes {
            self.dropped += 1;
        }
        if self.dropped == 0 || now < self.report_dropped_at {
            return (passes, 0);
        }
        self.report_dropped_at = now + REPORT_DROPPED_INTERVAL;
        (passes, std::mem::take(&mut self.dropped))
    }
}

impl<S: Subscriber> Layer<S> for LogRateLimiter {
    fn event_enabled(&self, event: &Event, _: layer::Context<S>) -> bool {
        let metadata = event.metadata();
        let now = Instant::now();
        if *metadata.level() > Level::INFO || metadata.target() == AUDIT_TARGET {
            return true;
        }
        let mut budgets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (passes, dropped) = budgets
            .entry(metadata.callsite())
            .or_insert_with(|| LogBudget::new(now))
            .admit(now);
        drop(budgets);
        if dropped > 0 {
            tracing::warn!(
                times = dropped,
                from = metadata.target(),
                "dropping lines of one kind that come too fast"
            );
        }
        passes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use stonework_control::message::{AdminRequest, Request};
    use stonework_control::{HeartbeatReport, Invitation, Purpose, Role, VolumeSpec};
    use stonework_manager_core::{Simulated, SimulatedSettings};
    use stonework_map::{Access, Code, Limits, NodeKey, PublicKey};

    use super::*;

    /// Counts the lines that pass, by their message.
    #[derive(Clone, Default)]
    struct LineCounts(Arc<Mutex<BTreeMap<String, u32>>>);

    impl<S: Subscriber> Layer<S> for LineCounts {
        fn on_event(&self, event: &Event, _: layer::Context<S>) {
            event.record(
                &mut |field: &tracing::field::Field, value: &dyn std::fmt::Debug| {
                    if field.name() == "message" {
                        *self
                            .0
                            .lock()
                            .unwrap()
                            .entry(format!("{value:?}"))
                            .or_default() += 1;
                    }
                },
            );
        }
    }

    /// Has the real manager do everything that the audit trail records, `rounds` times.
    fn administer(rounds: u32) {
        let key_of = |name: &str| {
            let mut bytes = [0; 32];
            bytes[..name.len()].copy_from_slice(name.as_bytes());
            PublicKey(bytes)
        };
        let now = Instant::now();
        let admin = NodeKey::from_seed([1; 32]);
        let settings = SimulatedSettings {
            grace: Duration::MAX,
            holder_grace: Duration::ZERO,
            trash: Duration::from_secs(60),
            shards_per_server: 1,
            reviews_per_tick: 1024,
            moves_per_server: 2,
        };
        let mut manager = Simulated::new(admin.clone(), settings, now);
        let call = |manager: &mut Simulated, key, request| {
            manager.handle_request(0, key, request, now);
            manager
                .advance(now)
                .into_iter()
                .for_each(|(_, response)| drop(response.unwrap()));
        };
        let add_server = |name: &str| AdminRequest::AddServer {
            name: name.into(),
            key: key_of(name),
            domain: name.into(),
        };

        for name in ["s1", "s2", "s3", "s4", "s5", "s6"] {
            call(
                &mut manager,
                admin.public(),
                Request::Admin(add_server(name)),
            );
            let report = HeartbeatReport {
                address: format!("{name}:1"),
                ..HeartbeatReport::default()
            };
            call(
                &mut manager,
                key_of(name),
                Request::Heartbeat(Box::new(report)),
            );
        }
        for round in 0..rounds {
            let name = || format!("n{round}");
            let spec = VolumeSpec {
                name: name(),
                size_bytes: 4096,
                block_bytes: 4096,
                code: Code::default(),
            };
            let purpose = Purpose::Node(Role::Gateway);
            let requests = [
                add_server(&format!("spare{round}")),
                AdminRequest::RemoveServer {
                    name: format!("spare{round}"),
                    force: false,
                },
                AdminRequest::Invite(Invitation {
                    name: name(),
                    purpose,
                    hash: [0; 32],
                    lifetime_seconds: 1,
                }),
                AdminRequest::AddNode {
                    name: name(),
                    key: key_of(&name()),
                    role: Role::Gateway,
                },
                AdminRequest::CreateVolume(spec),
                AdminRequest::ResizeVolume {
                    name: name(),
                    size_bytes: 8192,
                    force: true,
                },
                AdminRequest::LimitVolume {
                    name: name(),
                    limits: Limits {
                        iops: 100.try_into().ok(),
                        ..Limits::default()
                    },
                },
                AdminRequest::Attach {
                    volume: name(),
                    node: name(),
                    access: Access::Exclusive,
                    force: false,
                },
                AdminRequest::DeleteVolume {
                    name: name(),
                    force: true,
                },
            ];
            requests
                .into_iter()
                .for_each(|request| call(&mut manager, admin.public(), Request::Admin(request)));
            manager
                .change_key(&name(), key_of(&format!("new {round}")), now)
                .unwrap();
            call(
                &mut manager,
                admin.public(),
                Request::Admin(AdminRequest::Revoke {
                    who: name(),
                    force: true,
                }),
            );
        }
    }

    #[test]
    fn no_line_of_the_audit_trail_is_dropped_however_fast_an_admin_works() {
        let rounds = 2 * BURST_LINES;
        let counts = LineCounts::default();
        tracing::subscriber::with_default(
            tracing_subscriber::registry()
                .with(counts.clone())
                .with(LogRateLimiter::default()),
            || {
                administer(rounds);
                (0..100 * rounds).for_each(|_| tracing::info!("an ordinary line"));
            },
        );

        let counts = counts.0.lock().unwrap();
        assert!(counts["an ordinary line"] < 100 * rounds);
        assert_eq!(counts["added a server"], 6 + rounds);
        for message in [
            "removed a server",
            "made a token",
            "added a node",
            "created a volume",
            "resized a volume",
            "changed a volume's limits",
            "attached a volume",
            "detached a volume",
            "deleted a volume",
            "changed a key",
            "removed a node",
            "revoked a key",
        ] {
            assert_eq!(counts.get(message), Some(&rounds), "{message}");
        }
    }

    #[test]
    fn a_flood_is_rate_limited_and_every_dropped_line_is_reported() {
        let start = Instant::now();
        let mut budget = LogBudget::new(start);
        let mut outcomes: Vec<_> = (0..100_000)
            .map(|ms| budget.admit(start + Duration::from_millis(ms)))
            .collect();
        outcomes.push(budget.admit(start + 10 * REPORT_DROPPED_INTERVAL));
        let passed = outcomes.iter().filter(|(passes, _)| *passes).count() as u64;
        assert_eq!(passed, u64::from(BURST_LINES) + 99 + 1);
        assert_eq!(
            passed + outcomes.iter().map(|(_, dropped)| dropped).sum::<u64>(),
            100_001
        );
    }
}
