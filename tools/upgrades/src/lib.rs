//! Test rigs for upgrades. CONTRIBUTING.md says how to use them when a format changes.

mod next_release;
mod pins;
mod specimens;

pub use self::next_release::become_next_release;
pub use self::pins::Pins;
pub use self::specimens::specimens;
