//! A whole cluster on one machine, as separate processes: what `stonework dev` does, for the lab
//! and the tests too.
//!
//! ```text
//! cluster.toml       what the cluster was made with
//! admin.toml         for STONEWORK_CONFIG
//! config/NAME.toml   each node's configuration, which is yours to edit
//! keys/NAME.key      each node's key
//! data/NAME/         each node's disk
//! logs/NAME.log      each process's output
//! run/NAME.pid       each process that was started
//! ```
//!
//! ```no_run
//! use stonework_dev::{Cluster, Shape};
//!
//! let mut cluster = Cluster::open_or_create("dev-cluster".as_ref(), "stonework".as_ref(), &Shape::default())?;
//! cluster.up()?;
//! cluster.kill("server-3")?;
//! cluster.start(&["server-3"])?;
//! cluster.down()?;
//! # anyhow::Ok(())
//! ```

mod cluster;
mod driver;
mod node;
mod ports;
mod process;
mod readiness;
mod settings;
mod stopping;
mod wait;

pub use cluster::Cluster;
pub use driver::{binary_beside_this, binary_or, flag_on, flag_on_first};
pub use node::{Node, Role};
pub use ports::Ports;
pub use process::Process;
pub use rustix::process::Signal;
pub use settings::{Settings, Shape};
pub use wait::wait_until;

/// The volume that a new cluster has.
pub const VOLUME: &str = "vol0";
