//! The audit trail: log lines that record what admins did.
//!
//! A node's log drops lines that come too fast, so that no peer can fill a disk with them. The
//! audit trail must be complete, and only an admin can cause its lines or allow a node to. So these
//! lines have a log target of their own, which the rate limiter lets through, and which does not
//! depend on the module that writes them.

/// The log target of the lines that record what admins did. A log must never drop them.
pub const AUDIT_TARGET: &str = "stonework_manager::audit";

/// Writes a line of the audit trail. The first argument is the level, and the rest are those of
/// [`tracing::event!`].
macro_rules! audit {
    ($level:ident, $($line:tt)+) => {
        tracing::event!(target: $crate::audit::AUDIT_TARGET, tracing::Level::$level, $($line)+)
    };
}
pub(crate) use audit;
