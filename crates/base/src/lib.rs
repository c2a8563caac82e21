//! What every node has, whatever it stores: a key, signatures on records, the names of servers,
//! a release, accusations and histograms.

mod evidence;
mod histogram;
mod keys;
mod memo;
mod release;
mod server;
mod signed;
pub mod since_12;

pub use evidence::{Accusation, Misbehaviour, Suspect};
pub use histogram::Histogram;
pub use keys::{BadKey, NodeKey, PublicKey};
pub use memo::remember_curve_operations;
pub use release::{FORMATS, Formats, Release};
pub use server::{Endpoint, ServerId};
pub use signed::{BadRecord, Record, Signed, Verified};

/// Declares an id or a counter with a type of its own, so that one cannot be passed for another.
#[macro_export]
macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}
