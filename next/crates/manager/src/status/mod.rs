//! What the manager shows to admins. No decision rests on anything here.

mod health;
mod loads;
mod suspects;
mod views;

pub(crate) use self::health::HealthReport;
pub(crate) use self::loads::Loads;
pub(crate) use self::suspects::Suspects;
pub(crate) use self::views::Views;
