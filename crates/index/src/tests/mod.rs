//! Tests against a plain model, over servers that are only a map.

mod ahead;
mod cleaning;
mod copy_window;
mod differences;
mod format;
mod hostile;
mod large;
mod lookups;
mod rig;
mod servers;
