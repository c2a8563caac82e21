//! One volume's segments on a group of fake servers.

mod fake;
mod hedges;
mod images;
mod puts;
mod reads;
