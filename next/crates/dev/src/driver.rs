//! Helpers for a program that drives a cluster, such as the lab.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rustix::process::Signal;

/// The `stonework` that `STONEWORK_BINARY` names, or else `default`.
pub fn binary_or(default: impl Into<PathBuf>) -> PathBuf {
    std::env::var_os("STONEWORK_BINARY").map_or_else(|| default.into(), PathBuf::from)
}

/// Where `stonework` is, if it was built along with the running program. `STONEWORK_BINARY` names
/// another.
pub fn binary_beside_this() -> io::Result<PathBuf> {
    Ok(binary_or(
        std::env::current_exe()?.with_file_name("stonework"),
    ))
}

/// A flag that these signals set in place of ending this process, so that it can stop what it has
/// started.
pub fn flag_on(signals: &[Signal]) -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    signals.iter().try_for_each(|signal| {
        signal_hook::flag::register(signal.as_raw(), flag.clone()).map(drop)
    })?;
    Ok(flag)
}
