//! The application that the environment asks for.

use std::time::Duration;

use ledgerline::Application;

pub fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok()?.parse().ok()
}

pub fn table_count() -> u64 {
    setting("FUZZ_TABLES").unwrap_or(8)
}

pub fn application(version: u32) -> Application {
    let lifetime = setting("FUZZ_EXPIRY_MS").map(Duration::from_millis);
    ledgerline_simulator::shared::build_wide(version, table_count() as usize, lifetime)
}
