//! Hooks for mutation testing, which the product's build leaves out.
//!
//! A simulator that finds no violation proves little, unless it would notice a broken rule. So each
//! rule of the protocol has a *mutant*: a named way to break it, written on the line of the rule.
//! `cargo xtask mutants` switches them on one at a time, and requires the simulator to catch each.
//!
//! When you read the product, take `mutant!(name)` as `false`, and skip every line that says
//! `mutant!(name => ...)`.
//!
//! Only a build with `--cfg mutants` has the hooks. That is a compiler flag and not a Cargo
//! feature, because Cargo unifies features across a workspace, and would build them into the
//! `stonework` command along with the simulator. The command refuses to compile with the flag.

/// Breaks a rule while the mutant of that name is switched on.
///
/// `mutant!(name)` says whether it is on. `mutant!(name => statement)` runs the statement if it is,
/// and `mutant!(name => let variable = value)` gives a variable another value.
///
/// ```
/// # use stonework_mutant::mutant;
/// # let (votes, quorum) = (3, 4);
/// mutant!(small_quorum => let quorum = quorum - 1);
/// let is_decided = votes >= quorum || mutant!(no_quorum);
/// assert!(!is_decided);
/// ```
#[cfg(not(mutants))]
#[macro_export]
macro_rules! mutant {
    ($name:ident) => {
        false
    };
    ($name:ident => $($broken:tt)+) => {};
}

/// Breaks a rule while the mutant of that name is switched on.
#[cfg(mutants)]
#[macro_export]
macro_rules! mutant {
    ($name:ident) => {
        $crate::is_on(stringify!($name))
    };
    ($name:ident => let $variable:ident = $value:expr) => {
        let $variable = if $crate::mutant!($name) {
            $value
        } else {
            $variable
        };
    };
    ($name:ident => $statement:expr) => {
        if $crate::mutant!($name) {
            $statement;
        }
    };
}

/// Whether the environment variable `MUTANT` has this name.
#[cfg(mutants)]
pub fn is_on(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("MUTANT").unwrap_or_default());
    *CHOSEN == name
}
