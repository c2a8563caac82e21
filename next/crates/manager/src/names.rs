//! Names and lists, as an admin writes and reads them.
//!
//! Names end up in shells, paths, URIs and logs. So a name is checked before it is stored, and one
//! that a caller merely sent is quoted and shortened before a message repeats it.

use std::ops::Bound;

use stonework_control::{Refusal, RefusalKind};

/// Begins the name of whatever a recovery has found without one.
pub(crate) const UNNAMED: &str = "recovered-";

/// Begins the name of such a volume. Its id follows.
pub(crate) const UNNAMED_VOLUME: &str = "recovered-volume-";

const MAX_NAME_BYTES: usize = 63;

/// The most names that a message lists.
const MAX_LISTED: usize = 5;

/// Refuses a name that would need quoting in a shell, a path or a URI.
pub(crate) fn check(kind: &str, name: &str) -> Result<(), Refusal> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if name.len() <= MAX_NAME_BYTES
        && name.bytes().all(allowed)
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
    {
        return Ok(());
    }
    Err(Refusal::new(
        RefusalKind::Invalid,
        format!("{} is not a valid name for a {kind}", quoted(name)),
    )
    .hint(format!(
        "use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', beginning with a letter or \
         a digit"
    )))
}

/// Also refuses a name that a recovery may need for another volume.
pub(crate) fn check_volume(name: &str) -> Result<(), Refusal> {
    if name.starts_with(UNNAMED) {
        let message = format!("names that begin with {UNNAMED} are kept for what a recovery finds");
        return Err(Refusal::new(RefusalKind::Invalid, message).hint("choose another name"));
    }
    check("volume", name)
}

/// A name that a caller sent, made safe to repeat.
pub(crate) fn quoted(name: &str) -> String {
    format!(
        "{:?}",
        name.chars().take(2 * MAX_NAME_BYTES).collect::<String>()
    )
}

pub(crate) fn not_found(kind: &str, name: &str) -> Refusal {
    Refusal::new(
        RefusalKind::NotFound,
        format!("there is no {kind} named {}", quoted(name)),
    )
    .hint(format!("`stonework {kind} list` shows them all"))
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
pub(crate) fn after(name: Option<String>) -> (Bound<String>, Bound<String>) {
    (
        name.map_or(Bound::Unbounded, Bound::Excluded),
        Bound::Unbounded,
    )
}
