//! Helpers for a program that drives a cluster, such as the lab.

use std::ffi::c_int;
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
/// started. Under `nohup`, SIGHUP stays ignored.
pub fn flag_on(signals: &[Signal]) -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    for signal in heeded(signals) {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// The same, but a second signal ends the process at once, with the status 1.
pub fn flag_on_first(signals: &[Signal]) -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    for signal in heeded(signals) {
        signal_hook::flag::register_conditional_shutdown(signal, 1, flag.clone())?;
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

fn heeded(signals: &[Signal]) -> impl Iterator<Item = c_int> {
    // SAFETY: all zeros are a valid `sigaction`, and a call with no new action only fills in the present one.
    let ignores_hangups = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    };
    let heeded = signals
        .iter()
        .filter(move |&&it| it != Signal::HUP || !ignores_hangups);
    heeded.map(|signal| signal.as_raw())
}
