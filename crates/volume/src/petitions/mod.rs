//! Asking the manager, and doing without it.

pub mod forwarding;
pub mod petitioner;
