//! What the manager shows to admins. No decision rests on anything here.

mod available;
mod health;
mod loads;
mod parallel;
mod parents;
mod racks;
mod shortages;
mod suspects;
mod usage;
mod views;

pub(crate) use self::health::HealthReport;
pub(crate) use self::loads::Loads;
pub(crate) use self::parents::parent_of;
pub(crate) use self::suspects::Suspects;
pub(crate) use self::usage::{billed_usage, trashed_bytes};
pub(crate) use self::views::Views;
