//! The rules by which the manager makes a volume's records.
//!
//! The manager makes one record of a volume at a time. It works out the next one with a function of
//! [`next`], has it stored as a proposal with [`propose`], and only then signs it. It saves the signed
//! record before anybody sees it. A manager that was restored first goes through [`relearn`].
//!
//! This crate knows nothing of names, rights, placement or databases, so the simulator runs it as it is.

mod admission;
mod barriers;
mod clones;
mod group_change;
mod introduction;
pub mod next;
mod proposals;
mod replacement;
mod sharing;

pub use admission::Standing;
pub use barriers::BarrierBook;
pub use group_change::GroupChange;
pub use introduction::introduce;
pub use proposals::{Relearned, propose, relearn};
pub use replacement::{
    abandon_member, is_reinstating, may_dismiss_former, reinstate_former, replace_member,
};
