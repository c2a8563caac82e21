//! Handing over to the program that `STONEWORK_LIE_BINARY` names, since servers of the second engine
//! need the proxy that speaks their protocol.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use stonework_dev::Cluster;

use super::{Mode, interpose};

pub(crate) const CANNOT_RUN: &str =
    "cannot run the program that STONEWORK_LIE_BINARY names\nhint: correct or unset it";

pub(crate) fn other_proxy() -> Option<Command> {
    std::env::var_os("STONEWORK_LIE_BINARY").map(Command::new)
}

/// Makes the server `name` lie, from the moment that this returns.
///
/// The first call restarts the server behind a proxy, which is `lab_binary` (a `stonework-lab`
/// command) unless `STONEWORK_LIE_BINARY` names another.
pub fn set_mode(cluster: &Cluster, name: &str, mode: Mode, lab_binary: &Path) -> Result<()> {
    let Some(mut other) = other_proxy() else {
        return interpose::set_mode(cluster, name, mode, lab_binary);
    };
    other.args(["lie", "--dir"]).arg(cluster.directory());
    let output = other.args([name, &mode.to_string()]).output();
    let output = output.context(CANNOT_RUN)?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", complaint.trim());
    Ok(())
}
