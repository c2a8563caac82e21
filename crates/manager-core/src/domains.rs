//! Which names mean the same failure domain.
//!
//! **Problem.** People type a domain's name once for each of its servers. If `rack1` and `Rack-01`
//! counted as two domains, a group could have two members in one rack.
//!
//! **Invariant.** The registry spells each domain in one way, which is that of its oldest server. So
//! all other code compares names as they are.

/// What all spellings of a name have in common. Case, leading zeros and separators make no
/// difference, but for a separator between two numbers: `r1-12` is not `r11-2`.
pub(crate) fn identity(name: &str) -> String {
    let mut identity = String::new();
    let is_same_class = |a: &u8, b: &u8| a.is_ascii_digit() == b.is_ascii_digit();
    for run in name.as_bytes().chunk_by(is_same_class) {
        if run[0].is_ascii_digit() {
            let digits = run.iter().skip_while(|&&digit| digit == b'0');
            identity.push('#');
            identity.extend(digits.map(|&digit| char::from(digit)));
        } else {
            let letters = run.iter().filter(|byte| byte.is_ascii_alphabetic());
            identity.extend(letters.map(|letter| char::from(letter.to_ascii_lowercase())));
        }
    }
    identity
}

/// Whether two spellings mean the same failure domain.
pub fn is_same_domain(a: &str, b: &str) -> bool {
    identity(a) == identity(b)
}
