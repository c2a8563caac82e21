//! The manager among make-believe servers, on a virtual clock.

mod grants;
mod membership;
mod placement;
mod status;
mod world;
