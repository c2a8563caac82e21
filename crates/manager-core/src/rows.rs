//! The manager's state as a database sees it: keys and values.

pub use stonework_control::message::Row;
use stonework_map::PublicKey;

/// A key and its new value, or `None` to remove it.
pub type Change = (Vec<u8>, Option<Vec<u8>>);

/// Why some rows are not this manager's state.
#[derive(Debug)]
pub enum LoadError {
    /// They are in a format that this release does not know.
    Format,
    /// The cluster has been switched to this format, which only later releases know.
    LaterFormat(u8),
    /// They are not those that were committed.
    Damaged,
    /// They belong to the manager with this key.
    OtherKey(PublicKey),
}
