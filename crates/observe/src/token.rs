//! The secret that a scraper shows to get the metrics of single volumes.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Nothing slows guesses down much, so a token must be too long for them.
const MIN_CHARS: usize = 20;

/// The hash of the token, which is compared in constant time.
pub struct MetricsToken(blake3::Hash);

/// Why the file of a token cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// It cannot be read.
    #[error("cannot read {0}: {1}\nhint: check `metrics_token_file`, and who may read that")]
    Read(PathBuf, io::Error),
    /// It holds something else.
    #[error(
        "{0} does not hold one word of at least {MIN_CHARS} ASCII characters\n\
         hint: make a token with `openssl rand -hex 32`"
    )]
    Unfit(PathBuf),
}

impl MetricsToken {
    /// Reads the file. Like Prometheus, it ignores the white space around the token.
    pub fn load(path: &Path) -> Result<Self, TokenError> {
        let bytes = fs::read(path).map_err(|error| TokenError::Read(path.into(), error))?;
        let token = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        let token = token.trim_ascii();
        match token.len() >= MIN_CHARS && token.iter().all(u8::is_ascii_graphic) {
            true => Ok(Self(blake3::hash(token))),
            false => Err(TokenError::Unfit(path.into())),
        }
    }

    /// Whether an `Authorization` header has this token.
    pub(crate) fn is_in(&self, header: &[u8]) -> bool {
        const SCHEME: &[u8] = b"Bearer ";
        header
            .split_at_checked(SCHEME.len())
            .is_some_and(|(scheme, token)| {
                scheme.eq_ignore_ascii_case(SCHEME) && blake3::hash(token.trim_ascii()) == self.0
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_read_as_editors_save_it_and_a_weak_one_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let load = |text: &str| {
            fs::write(&file, text.replace('T', "0123456789abcdefghij")).unwrap();
            MetricsToken::load(file.path())
        };
        for text in ["T", "T\n", "\u{feff}T\r\n", "  T\n\n"] {
            let token = load(text).unwrap();
            assert!(token.is_in(b"bearer 0123456789abcdefghij"));
            assert!(!token.is_in(b"Bearer 0123456789abcdefghi") && !token.is_in(b"Bearer "));
        }
        for text in ["", "\n", "secret", "T T", "T\nT", "“T”"] {
            assert!(matches!(load(text), Err(TokenError::Unfit(_))), "{text}");
        }
    }
}
