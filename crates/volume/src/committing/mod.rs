//! Making commits, as a holder or as a closer.

pub mod close;
pub mod commit;
pub mod flatten;
pub mod newer_groups;
pub mod salvage;
