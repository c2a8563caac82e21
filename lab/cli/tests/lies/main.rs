//! Lying servers and lying clients against real processes.

mod clients;
mod harness;
mod membership;
mod servers;
