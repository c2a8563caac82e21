//! A Stonework volume as a block device.

pub mod disk;
