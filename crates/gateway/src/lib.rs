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
mod listener;
mod loopback;
mod metrics;
mod metrics_report;
mod parts;
mod peer;
mod proof_file;
mod readiness;
mod session;
#[cfg(test)]
mod session_tests;
mod sharers;
mod socket;
mod sockets;
mod sole_writer;
mod watcher;
mod worker;
mod worker_handle;
mod worker_pool;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use stonework_client::{Helpers, Uplink};
use stonework_control::{ManagerClient, load_key};

pub use address::guest_uri;
use budget::Budget;
pub use config::{Config, DEFAULT_SOCKET_DIR, TlsConfig};
pub use error::Error;
use exports::Exports;
use listener::Listener;
use session::SessionContext;
pub use sockets::MAX_SOCKET_DIR_BYTES;
use watcher::Watcher;
use worker_pool::WorkerPool;

/// Runs a gateway until `shutdown` is set. The requests in progress then get a few seconds to end.
/// Any others go unanswered, so their clients send them again.
pub fn run(config: Config, shutdown: Arc<AtomicBool>) -> Result<(), Error> {
    config.check()?;
    let key = load_key(&config.key_file)?;
    let tls = config.tls.as_ref().map(TlsConfig::load).transpose()?;
    // The sockets are bound before any volume is opened, so that a second gateway that was started
    // by mistake fails here, and fences nobody.
    let listener = Listener::bind(&config)?;

    let budget = Budget::new(config.request_bytes(), config.reserve_bytes());
    let manager = ManagerClient::new(key.clone(), config.manager.clone())
        .with_max_volumes(budget.max_volumes());
    let exports = Arc::new(Exports::new(budget, config.named_volumes.clone()));
    let context = Arc::new(SessionContext {
        exports: exports.clone(),
        tls,
        tls_policy: config.tls_policy(),
        behind_proxy: config.behind_proxy,
        sharers_are_fenced: config.sharers_are_fenced,
        wait_for_room: std::time::Duration::from_secs(config.wait_for_room_seconds),
    });

    let helpers = match config.has_ample_memory() {
        true => Helpers::start()?,
        false => Helpers::start_frugal()?,
    };
    let uplink = Uplink::new(&helpers, key.clone(), manager.clone());
    uplink.images().set_limit(config.image_bytes() as usize);
    let pool = WorkerPool::start(&config, &uplink, &context)?;
    let token = config.metrics_token()?;
    let serve_metrics = |address| {
        metrics_report::serve(
            address,
            token,
            pool.workers(),
            exports.clone(),
            helpers.accusations().clone(),
        )
    };
    let _metrics = config.metrics.map(serve_metrics).transpose()?;
    let watcher = Watcher::new(
        manager,
        key.public(),
        exports.clone(),
        pool.workers(),
        &listener,
        &config,
    )
    .start()?;

    let result = listener.run(&config, &pool, &shutdown, || watcher.is_finished());
    pool.wind_down();
    exports.close();
    drop(pool);
    result
}
