//! What these tests add to `stonework-lab-harness`: the `stonework` command, a guest in the
//! background, and clusters that are set up as an operator would.

mod api;
pub mod caller;
mod cluster;
mod command;
mod etcd;
mod load;
mod s3;
mod site;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

pub use api::{Answer, Api};
pub use cluster::TestCluster;
pub use command::{Background, Run, binary, stonework, tool};
pub use etcd::{MANAGERS, MEMBERS};
pub use load::Load;
pub use s3::S3;
pub use site::Site;
pub use stonework_lab_harness::{Disk, MIB, Region};

/// How long anything may take. It only turns a hang into a failure, and says nothing of speed.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// Polls until `done`, and fails the test if that takes too long.
#[track_caller]
pub fn eventually(what: &str, done: impl FnMut() -> bool) {
    stonework_lab_harness::eventually(what, TIMEOUT, done);
}

/// Opens an export. Only the first volume of a dev cluster is exported under its own name; see
/// [`export_name`].
pub fn connect(gateway: SocketAddr, export: &str) -> io::Result<Disk> {
    stonework_lab_harness::connect(gateway, export, TIMEOUT)
}

/// The export name in an attachment's URI, which is that attachment's secret.
pub fn export_name(uri: &str) -> &str {
    uri.trim()
        .split(['/', '?'])
        .nth(3)
        .expect("a URI has an export name")
}
