//! One volume's segments on a group of fake servers.

mod crews;
mod fake;
mod hedges;
mod puts;
mod reads;
