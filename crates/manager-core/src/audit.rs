//! The audit trail: log lines that record what admins did.
//!
//! A node's log drops lines that come too fast, so that no peer can fill a disk with them. The
//! audit trail must be complete, and only an admin can cause its lines or allow a node to. So these
//! lines have a log target of their own, which the rate limiter lets through, and which does not
//! depend on the module that writes them.

use std::cell::{Cell, RefCell};

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::PublicKey;

/// The log target of the lines that record what admins did. A log must never drop them.
pub const AUDIT_TARGET: &str = "stonework_manager::audit";

thread_local! {
    static ACTOR: RefCell<Option<String>> = const { RefCell::new(None) };
    static LINES: Cell<u64> = const { Cell::new(0) };
}

/// While this lives, the lines that this thread writes name its actor.
#[must_use]
pub(crate) struct Acting {
    is_outermost: bool,
}

/// A request causes lines deep inside the registry, which need not know who asked. So the actor is
/// set once, where the request enters. If one is set already, it stays.
pub(crate) fn act_as(actor: String) -> Acting {
    ACTOR.with_borrow_mut(|current| {
        let is_outermost = current.is_none();
        current.get_or_insert(actor);
        Acting { is_outermost }
    })
}

impl Drop for Acting {
    fn drop(&mut self) {
        if self.is_outermost {
            ACTOR.set(None);
        }
    }
}

/// How many lines this thread has written.
pub(crate) fn count_lines() -> u64 {
    LINES.get()
}

/// Counts a line, and returns who has caused it.
pub(crate) fn begin_line() -> String {
    LINES.set(LINES.get() + 1);
    actor()
}

pub(crate) fn actor() -> String {
    ACTOR.with_borrow(|it| it.as_deref().unwrap_or("the manager").into())
}

/// Writes a line of the audit trail. The first argument is the level, and the rest are those of
/// [`tracing::event!`].
macro_rules! audit {
    ($level:ident, $($line:tt)+) => {{
        let by = $crate::audit::begin_line();
        tracing::event!(target: $crate::audit::AUDIT_TARGET, tracing::Level::$level, by, $($line)+)
    }};
}
pub(crate) use audit;

/// Records that this key has begun to read a back-up out of a running manager.
pub fn log_backup(by: PublicKey) {
    let _acting = act_as(by.to_string());
    audit!(INFO, "began a back-up");
}

/// What a command has done to the database while no manager ran. It is kept there until the next one logs it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UnloggedAct {
    what: String,
    by: String,
    /// Since 1970.
    at_seconds: u64,
}

impl UnloggedAct {
    /// `at_seconds` counts from 1970.
    pub fn new(what: String, by: String, at_seconds: u64) -> Self {
        Self {
            what,
            by,
            at_seconds,
        }
    }

    pub(crate) fn log(&self) {
        let _acting = act_as(self.by.clone());
        audit!(WARN, at_seconds = self.at_seconds, "{}", self.what);
    }
}
