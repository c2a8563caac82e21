//! Stories about how a holder behaves: what it sends, what it waits for, and how it lives in its quota.

mod closes;
mod gathering;
mod guest;
mod requests;
mod sharing;
mod space;
