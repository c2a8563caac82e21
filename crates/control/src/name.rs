//! What admins may call things.

use crate::{Refusal, RefusalKind};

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

/// A name that a caller sent, made safe to repeat.
pub fn quoted(name: &str) -> String {
    format!(
        "{:?}",
        name.chars().take(2 * MAX_NAME_BYTES).collect::<String>()
    )
}
