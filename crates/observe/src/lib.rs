//! What a node shows to Prometheus and to browsers, from a thread of its own.
//!
//! Being watched must not slow a node down. So its event loop counts in plain fields, with no lock
//! or atomic, and now and then publishes a copy in a [`SharedSnapshot`]. An [`http::Server`] reads
//! the latest copy for each scrape, and formats it with a [`MetricsEncoder`]. No scraper can hold
//! the loop up.

mod encoder;
pub mod http;
mod snapshot;
mod token;

pub use encoder::{MetricsEncoder, MisbehaviourCounts, serve_metrics};
pub use snapshot::SharedSnapshot;
pub use token::{MetricsToken, TokenError};
