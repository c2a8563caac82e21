//! The records that the manager signs: groups, volumes, grants and revocations.
//!
//! The manager is never on the data path, and clients and servers must go on while it is away. So
//! all that it decides is put into signed records, which anyone may pass on and anyone can check. A
//! [`Group`] says which servers hold some data, a [`Volume`] says which groups hold a volume, and a
//! [`Grant`] says who may use it.
//!
//! A liar can replay an old record, but cannot forge one. Groups and volumes therefore carry a
//! revision, and a node keeps the highest that it has seen.

mod group;
mod ids;
mod revocation;
mod volume;

pub use group::{Group, Shard};
pub use ids::{
    AttachmentId, BlockId, DiskId, Epoch, ExtentId, Generation, GrantId, GroupId, VolumeId,
};
pub use revocation::Revocation;
pub use stonework_base::{
    BadKey, BadRecord, Endpoint, NodeKey, PublicKey, Record, ServerId, Signed, Verified,
    remember_curve_operations,
};
pub use stonework_seal::{Code, Position, VARIANT};
pub use volume::{
    Access, Credentials, EXTENT_BYTES, Grant, GrantedAttachment, Limits, MAX_BLOCKS_IN_EXTENT,
    Naming, Volume,
};
