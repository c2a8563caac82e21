//! Names and lists, as an admin writes and reads them.
//!
//! Names end up in shells, paths, URIs and logs. So a name is checked before it is stored, and one
//! that a caller merely sent is quoted and shortened before a message repeats it.

use std::ops::Bound;

pub(crate) use stonework_control::name::{UNNAMED, check, check_volume, quoted};
use stonework_control::{Refusal, RefusalKind, SnapshotName};

/// Begins the name of a volume that a recovery has found without one. Its id follows.
pub(crate) const UNNAMED_VOLUME: &str = "recovered-volume-";

/// The most names that a message lists.
const MAX_LISTED: usize = 5;

/// A tenant's name begins those of its volumes.
pub(crate) fn check_tenant(name: &str) -> Result<(), Refusal> {
    check("tenant", name).and(check_volume(name))
}

pub(crate) fn not_found(kind: &str, name: &str) -> Refusal {
    Refusal::new(
        RefusalKind::NotFound,
        format!("there is no {kind} named {}", quoted(name)),
    )
    .hint(format!("`stonework {kind} list` shows them all"))
}

pub(crate) fn no_snapshot(SnapshotName { volume, snapshot }: &SnapshotName) -> Refusal {
    let message = format!("{volume} has no snapshot named {}", quoted(snapshot));
    Refusal::new(RefusalKind::NotFound, message)
        .hint(format!("`stonework snap ls {volume}` shows them all"))
}

pub(crate) fn check_is_no_snapshot(name: &str) -> Result<(), Refusal> {
    if name.parse::<SnapshotName>().is_err() {
        return Ok(());
    }
    let message = format!(
        "{} names a snapshot, and this command takes a volume",
        quoted(name)
    );
    Err(Refusal::new(RefusalKind::Invalid, message).hint("see `stonework snap --help`"))
}

/// The volume's part of `VOL` or `VOL@SNAP`.
pub(crate) fn volume_of(name: &str) -> &str {
    name.split_once('@').map_or(name, |(volume, _)| volume)
}

pub(crate) fn nobody_named(name: &str) -> Refusal {
    Refusal::new(
        RefusalKind::NotFound,
        format!("there is no server or other node named {}", quoted(name)),
    )
    .hint("`stonework server list` and `stonework node list` show them all")
}

/// The first few, and a count of the rest.
pub(crate) fn list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    let mut names = names.into_iter();
    let listed = names
        .by_ref()
        .take(MAX_LISTED)
        .collect::<Vec<_>>()
        .join(", ");
    match names.count() {
        0 => listed,
        more => format!("{listed} and {more} more"),
    }
}

/// "1 group", "2 groups".
pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The range of the page that follows `name`.
pub(crate) fn after<T>(name: Option<T>) -> (Bound<T>, Bound<T>) {
    (
        name.map_or(Bound::Unbounded, Bound::Excluded),
        Bound::Unbounded,
    )
}
