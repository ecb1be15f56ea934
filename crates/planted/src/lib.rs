//! Switches for bugs that are planted to show that the tests can fail.
//!
//! `planted!("name")` is the constant `false`, so the branch behind it is type-checked and then
//! compiles to nothing. Only in a build with the feature `bugs` is it true for the one bug that the
//! environment variable `LEDGERLINE_PLANTED_BUG` names.
//!
//! `bugs.txt` says what each bug does and what catches it, and `scripts/planted-bugs.sh` runs them.

/// Whether the bug of this name is switched on. In a release it never is.
#[cfg(not(feature = "bugs"))]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        $crate::NEVER
    };
}

/// Whether the bug of this name is switched on.
#[cfg(feature = "bugs")]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        (*$crate::CHOSEN == $name)
    };
}

/// Clippy would call a literal `false` in a condition a mistake.
#[doc(hidden)]
pub const NEVER: bool = false;

#[cfg(feature = "bugs")]
#[doc(hidden)]
pub static CHOSEN: std::sync::LazyLock<String> =
    std::sync::LazyLock::new(|| std::env::var("LEDGERLINE_PLANTED_BUG").unwrap_or_default());
