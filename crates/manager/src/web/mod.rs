//! What the manager shows to browsers and to Prometheus, from threads of their own.
//!
//! An overview of a large cluster takes time from the loop that servers wait for. So the loop takes
//! one only when a request asks for it, and requests that wait together share it. That costs
//! nothing while nobody looks, and no more than two overviews a second however many do.

mod login;
mod metrics;
mod server;
mod snapshot;

use std::net::SocketAddr;
use std::sync::Arc;

use stonework_control::Overview;
use stonework_observe::{MetricsToken, http, serve_metrics};

pub use self::login::Login;
pub use self::server::{WebConfig, WebError};
use self::snapshot::SnapshotCache;

/// The loop's handle on the page and the metrics. Dropping it closes their ports.
pub(crate) struct Web {
    cache: Arc<SnapshotCache>,
    _servers: [Option<http::Server>; 2],
}

impl Web {
    pub(crate) fn open(
        page: Option<&WebConfig>,
        metrics: Option<SocketAddr>,
        token: Option<MetricsToken>,
    ) -> Result<Self, WebError> {
        let cache = Arc::new(SnapshotCache::default());
        let page = page
            .map(|config| server::serve(config, cache.clone()))
            .transpose()?;
        let metrics = metrics.map(|address| {
            let cache = cache.clone();
            serve_metrics(address, token, "manager", move |request, encoder| {
                cache
                    .get(request)
                    .map(|snapshot| metrics::fill(encoder, snapshot.overview.as_ref()))
                    .is_some()
            })
        });
        Ok(Self {
            cache,
            _servers: [page, metrics.transpose()?],
        })
    }

    /// Call it between turns. It takes an overview only if somebody waits for one.
    pub(crate) fn publish(&self, overview: impl FnOnce() -> Option<Overview>) {
        self.cache.refresh(overview);
    }
}
