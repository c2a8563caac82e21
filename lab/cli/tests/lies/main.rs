//! Lying servers and lying clients against real processes.

mod clients;
mod commands;
mod harness;
mod intake;
mod membership;
mod servers;
