//! The commands of `stonework-lab`, each in a module with its arguments. See docs/LAB.md.

pub mod commits;
pub mod demo;
pub mod fleet;
pub mod measure;
pub mod nbd_fuzz;
pub mod nbd_load;
pub mod performance;
pub mod torture;
