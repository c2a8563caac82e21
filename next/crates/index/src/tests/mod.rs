//! Tests against a plain model, over servers that are only a map.

mod cleaning;
mod format;
mod hostile;
mod lookups;
mod rig;
mod servers;
