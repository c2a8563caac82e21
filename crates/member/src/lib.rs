//! A server's side of the protocol: it keeps entries, columns and catalogs, and reconciles them with
//! the volumes' records.
//!
//! A [`Member`] trusts nothing but the manager's signature. A volume's record says who may ask for
//! what, and is the only thing that frees space. Each job has a module:
//!
//! | module | keeps | for each |
//! |---|---|---|
//! | `records` | the newest records and proposals | server |
//! | `standing` | the admission, the position and the promised term | server |
//! | `log` | the fragments of entries | volume |
//! | `shared_log`, `registers` | the entries of a shared log | volume |
//! | `announcements`, `shapes` | nothing durable | volume |
//! | `grants` | nothing durable | server |
//! | `summaries` | what was last found for a report | server |
//! | `pieces` | the columns of segments | share |
//! | `catalogs` | the nodes of catalogs, and the last vote | share |
//! | `reconcile`, `rebuild` | nothing durable | share |
//!
//! A *share* is one volume's place on one group.

mod announcements;
mod ballots;
mod call;
mod catalogs;
mod damaged;
mod delay;
mod grants;
mod host;
mod inherited;
mod log;
mod member;
mod pace;
mod pieces;
mod place;
mod rebuild;
mod reconcile;
mod records;
mod registers;
mod responses;
mod rows;
mod shapes;
mod shared_log;
mod standing;
mod summaries;
mod vote;

pub use member::Member;
pub use responses::ReplyTo;
pub use summaries::{Changes, Reported};
