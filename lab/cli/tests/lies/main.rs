//! Lying servers and lying clients against real processes.

mod bench;
mod browser;
mod clients;
mod closing;
mod commands;
mod demo;
mod harness;
mod membership;
mod old_disk;
mod page;
mod rebuilds;
mod servers;
mod space;
