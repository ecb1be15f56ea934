//! What lets two releases work in one ledger.
//!
//! One number, the [`Format`], covers all that processes store and send. A binary knows its own and the
//! previous release's. It *stores* in the format that the ledger records, which only `upgrade finish`
//! raises. On a connection it *speaks* the newest that both ends know, as nothing of that outlasts them.
//!
//! CONTRIBUTING.md says how to change a format.

mod executable;
#[doc(hidden)]
pub mod rehearsal;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::executable::{Release, build, executable};

/// The formats that this source code can run by.
const KNOWN: Formats = Formats { oldest: Format::FIRST, newest: Format::NINTH };

/// How everything is encoded that a ledger stores, and that its processes say to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// The first in which releases can be mixed. Earlier ones are read, but no process runs by them.
    pub const FIRST: Format = Format(8);
    /// The one after it. The crate's README lists what it changes.
    pub const NINTH: Format = Format(9);

    /// How many formats it is after the first. Files and records that have their own version numbers add
    /// this to them.
    pub fn steps(self) -> u32 {
        self.0 - Format::FIRST.0
    }
}

impl Default for Format {
    /// The oldest that this binary can run by, which is safe to write before the ledger's is known.
    fn default() -> Format {
        Formats::own().oldest
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The formats that some binary can run by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// The previous release's, or else its own.
    pub oldest: Format,
    /// Its own.
    pub newest: Format,
}

impl Formats {
    /// This binary's.
    pub fn own() -> Formats {
        match rehearsal::is_posing() {
            false => KNOWN,
            true => Formats { oldest: KNOWN.newest, newest: Format(KNOWN.newest.0 + 1) },
        }
    }

    /// Whether the binary can run by `format`.
    pub fn contains(self, format: Format) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }

    /// The newest format that both know, if they share any.
    pub fn newest_shared_with(self, other: Formats) -> Option<Format> {
        Some(self.newest.min(other.newest))
            .filter(|&newest| newest >= self.oldest.max(other.oldest))
    }

    /// As the first word of a hello.
    pub fn to_word(self) -> u64 {
        u64::from(self.newest.0) << 32 | u64::from(self.oldest.0)
    }

    /// Reads any word. That of a release before the first format is a small number, and so names none.
    pub fn from_word(word: u64) -> Formats {
        Formats { oldest: Format(word as u32), newest: Format((word >> 32) as u32) }
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "format {}", self.newest),
            false => write!(f, "formats {} and {}", self.oldest, self.newest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn formats(oldest: u32, newest: u32) -> Formats {
        Formats { oldest: Format(oldest), newest: Format(newest) }
    }

    #[test]
    fn two_binaries_speak_the_newest_format_that_both_know() {
        let cases = [
            (formats(8, 8), formats(8, 8), Some(8)),
            (formats(8, 8), formats(8, 9), Some(8)),
            (formats(8, 9), formats(8, 9), Some(9)),
            (formats(8, 9), formats(9, 10), Some(9)),
            (formats(8, 8), formats(9, 10), None),
        ];
        for (own, other, shared) in cases {
            let heard = Formats::from_word(other.to_word());
            assert_eq!(own.newest_shared_with(heard), shared.map(Format));
            assert_eq!(heard.newest_shared_with(own), shared.map(Format));
        }
    }

    #[test]
    fn a_release_that_sends_one_version_number_shares_no_format() {
        for version in (0..=16).chain([u64::MAX]) {
            assert_eq!(formats(8, 9).newest_shared_with(Formats::from_word(version)), None);
        }
    }
}
