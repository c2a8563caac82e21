//! The Container Storage Interface driver: see docs/KUBERNETES.md.
//!
//! The [`Controller`] turns an orchestrator's calls into those of the HTTP API. On each host, a
//! [`Node`] makes the volumes that are attached there into devices and mounts:
//!
//! ```text
//! a pod's path -> file system -> loop device -> FUSE file -> bridge -> NBD socket -> gateway
//! ```
//!
//! Neither keeps any state. They ask the manager and the kernel, so they may be killed at any time.

mod api;
pub mod bridge;
mod capability;
mod changes;
mod controller;
mod device;
mod file_size;
mod file_system;
mod formatting;
mod link;
mod locks;
mod names;
mod node;
mod programs;
mod service;

pub use api::ApiOptions;
pub use controller::Controller;
pub use node::Node;
pub use service::{Plugin, serve};

/// The specification's messages, servers and clients.
#[allow(missing_docs, clippy::all, reason = "generated")]
pub mod spec {
    tonic::include_proto!("csi.v1");
}

type Result<T> = std::result::Result<T, tonic::Status>;
