//! Serves the volumes that are attached to this node over NBD.
//!
//! ```text
//!   listener ── new sockets ──▶ worker × N ── TLS ──▶ servers
//!                                  │ looks up
//!   manager ◀── watcher ──▶ exports
//! ```
//!
//! A worker is one thread with one poll, and has its own links to servers. Each volume belongs to one
//! worker. A connection negotiates on any worker, and then moves to its volume's, so a request never
//! leaves the thread that read it. Workers share the budget of memory, and the helpers that seal
//! segments and call the manager.
//!
//! A guest's request goes from `session.rs`, which parses and admits it, through `worker.rs` to
//! [`stonework_client::network`], and its reply comes back the same way. A takeover begins in
//! `watcher.rs`, which opens each attachment that the manager lists.

mod address;
mod budget;
mod busy_poll;
mod config;
mod connections;
mod disconnects;
mod doubt_file;
mod error;
mod exports;
mod handover;
mod listener;
mod loopback;
mod metrics;
mod metrics_report;
mod parts;
mod peer;
mod proof_file;
mod readiness;
mod served;
mod session;
#[cfg(test)]
mod session_tests;
mod sharers;
mod socket;
mod sockets;
mod sole_writer;
mod state_dir;
mod tls;
mod watcher;
mod worker;
mod worker_handle;
mod worker_pool;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use stonework_client::{Helpers, Uplink};
use stonework_control::{ManagerClient, load_key};

pub use address::guest_uri;
use budget::Budget;
pub use config::{Config, DEFAULT_SOCKET_DIR, TlsConfig};
pub use error::Error;
use exports::Exports;
use handover::{Handover, Parts, Terms};
use listener::{Listener, Step};
use served::{Custody, Served, SharedServed};
use session::SessionContext;
pub use sockets::MAX_SOCKET_DIR_BYTES;
use state_dir::StateDir;
#[cfg(feature = "fuzzing")]
pub use tls::Tls;
use watcher::Watcher;
use worker_pool::WorkerPool;

/// A predecessor that was killed may keep its port for the metrics a moment longer than its other sockets.
const METRICS_PATIENCE: Duration = Duration::from_secs(10);

/// Runs a gateway until `shutdown` is set, or a successor has taken over. At a shutdown, the requests in progress
/// get a few seconds to end. Any others go unanswered, so their clients send them again.
pub fn run(config: Config, shutdown: Arc<AtomicBool>) -> Result<(), Error> {
    serve(&config, &shutdown, None)
}

/// The same, in place of the gateway that runs with this `state_dir`, whose connections go on here. It calls
/// `on_done` once that gateway has ended.
pub fn take_over(
    config: Config,
    shutdown: Arc<AtomicBool>,
    on_done: impl FnOnce() + 'static,
) -> Result<(), Error> {
    serve(&config, &shutdown, Some(Box::new(on_done)))
}

fn serve(
    config: &Config,
    shutdown: &AtomicBool,
    mut on_takeover: Option<Box<dyn FnOnce()>>,
) -> Result<(), Error> {
    config.check()?;
    let key = load_key(&config.key_file)?;
    let tls = config.tls.as_ref().map(TlsConfig::load).transpose()?;
    let budget = Budget::new(config.request_bytes(), config.reserve_bytes());
    let terms = Terms::new(config, key.public(), budget.max_volumes());
    let proposal = on_takeover.as_ref().map(|_| terms.propose(config));
    let (agreement, lent) = proposal.transpose()?.unzip();
    let custody = agreement.as_ref().map_or(Custody::This, |_| Custody::Other);
    // The sockets are bound before any volume is opened, so that a second gateway that was started
    // by mistake fails here, and fences nobody.
    let listener = Listener::bind(config, lent)?;

    let manager = ManagerClient::new(key.clone(), config.manager.clone())
        .with_max_volumes(budget.max_volumes());
    let exports = Arc::new(Exports::new(budget, config.named_volumes.clone()));
    let context = Arc::new(SessionContext {
        exports: exports.clone(),
        tls,
        tls_policy: config.tls_policy(),
        behind_proxy: config.behind_proxy,
        sharers_are_fenced: config.sharers_are_fenced,
        wait_for_room: Duration::from_secs(config.wait_for_room_seconds),
    });

    let helpers = match config.has_ample_memory() {
        true => Helpers::start_with_crew(config.crew_threads())?,
        false => Helpers::start_frugal()?,
    };
    let uplink = Uplink::new(&helpers, key.clone(), manager.clone());
    uplink.images().set_limit(config.image_bytes() as usize);
    let pool = WorkerPool::start(config, &uplink, &context)?;
    let inherited = Arc::<AtomicU64>::default();
    let serve_metrics = || {
        let (token, accusations) = (config.metrics_token()?, helpers.accusations().clone());
        let serve = |address| {
            metrics_report::serve(
                address,
                token,
                pool.workers(),
                exports.clone(),
                accusations,
                inherited.clone(),
            )
        };
        Ok::<_, Error>(config.metrics.map(serve).transpose()?)
    };
    let mut metrics = if custody == Custody::This {
        serve_metrics()?
    } else {
        None
    };

    let state_dir = StateDir::new(config.state_dir());
    let served = SharedServed::new(Served::new(
        exports.clone(),
        pool.workers(),
        state_dir,
        custody,
    ));
    let parts = Parts {
        served: served.clone(),
        context,
        workers: pool.workers(),
        connections: pool.connection_table(),
        sockets: listener.sockets(),
        manager: manager.clone(),
        is_stopping: Arc::default(),
    };
    let watcher = Watcher::new(
        manager,
        key.public(),
        exports.clone(),
        served,
        pool.workers(),
        &listener,
        config,
    )
    .start()?;
    let mut handover = Handover::start(
        config,
        (terms, agreement),
        parts,
        &listener,
        inherited.clone(),
    )?;

    let mut inherited_at = None;
    let result = listener.run(config, &pool, |listener| {
        if shutdown.load(Ordering::Relaxed) {
            return Ok(Step::Stop);
        } else if pool.has_failed() || watcher.is_finished() {
            return Err(Error::Crashed);
        }
        let step = handover.advance(listener)?;
        if !handover.is_inheriting() && on_takeover.is_some() {
            match serve_metrics() {
                Ok(server) => metrics = server,
                Err(_)
                    if inherited_at.get_or_insert_with(Instant::now).elapsed()
                        < METRICS_PATIENCE =>
                {
                    return Ok(step);
                }
                Err(error) => tracing::error!("{error}"),
            }
            on_takeover.take().into_iter().for_each(|done| done());
        }
        Ok(step)
    });
    drop(metrics);
    let result = result.and(handover.finish());
    pool.wind_down();
    exports.close();
    drop(pool);
    result
}
