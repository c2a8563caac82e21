//! What admins may call things.

use crate::{Refusal, RefusalKind, TENANT_SEPARATOR};

/// Begins the name of whatever a recovery has found without one.
pub const UNNAMED: &str = "recovered-";

const MAX_NAME_BYTES: usize = 63;

/// Refuses a name that would need quoting in a shell, a path or a URI.
pub fn check(kind: &str, name: &str) -> Result<(), Refusal> {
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

/// The same for a volume, which may have a tenant. It also refuses a name that a recovery may need for another volume.
pub fn check_volume(name: &str) -> Result<(), Refusal> {
    if name.starts_with(UNNAMED) {
        let message = format!("names that begin with {UNNAMED} are kept for what a recovery finds");
        return Err(Refusal::new(RefusalKind::Invalid, message).hint("choose another name"));
    }
    match name.split_once(TENANT_SEPARATOR) {
        Some((tenant, name)) => check("tenant", tenant).and(check("volume", name)),
        None => check("volume", name),
    }
}

/// The name here of a snapshot that another system has named. One that could not be used becomes its allowed
/// characters and a hash of the whole, so that it is the same each time, and unlike any other.
pub fn of_foreign_snapshot(name: &str) -> String {
    if check("snapshot", name).is_ok() && !crate::is_backup_snapshot_name(name) {
        return name.into();
    }
    let kept = name.replace(
        |it: char| !it.is_ascii_alphanumeric() && !"_.".contains(it),
        "-",
    );
    let kept = kept.trim_start_matches(|it: char| !it.is_ascii_alphanumeric());
    let hash = blake3::hash(name.as_bytes()).to_hex();
    format!("{kept:.50}-{hash:.12}")
        .trim_start_matches('-')
        .into()
}

/// A name that a caller sent, made safe to repeat.
pub fn quoted(name: &str) -> String {
    format!(
        "{:?}",
        name.chars().take(2 * MAX_NAME_BYTES).collect::<String>()
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn foreign_names_become_valid_and_stay_distinct() {
        let long = "x".repeat(100);
        let names = ["a:b", "a b", "a-b", "_a", "", "ü", "@", &long, &long[1..]];
        let own = BTreeSet::from(names.map(of_foreign_snapshot));
        assert_eq!(own.len(), names.len());
        own.iter().for_each(|it| check("snapshot", it).unwrap());
        assert!(own.contains("a-b"));
    }
}
