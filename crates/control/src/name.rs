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

/// A name that a caller sent, made safe to repeat.
pub fn quoted(name: &str) -> String {
    format!(
        "{:?}",
        name.chars().take(2 * MAX_NAME_BYTES).collect::<String>()
    )
}
