//! Tallyway, a payments network written on Ledgerline's public API.
//!
//! Transfers, payments and refunds are all one [`Movement`] of money from a payer to a payee.
//! `examples/tallyway/README.md` states what goes in and what comes out, and `vectors/` pins it down.
//!
//! ```
//! let mut ledger = ledgerline_api::Harness::new(tallyway::application());
//! ledger.load_csv("wallets", "id,currency,balance\n7,USD,5000\n9,USD,0\n")?;
//! let event = r#"{"id":"t-1","time":0,"from":7,"to":9,"amount":1200,"currency":"USD"}"#;
//! assert_eq!(ledger.send("transfers", event)["balance"], 3800);
//! assert_eq!(ledger.send("transfers", event)["reason"], "duplicate");
//! # Ok::<(), ledgerline_api::erased::RowError>(())
//! ```

mod codec;
mod input;
mod json;
mod rules;
mod tables;
mod values;

use ledgerline_api::{Application, ApplicationBuilder};

pub use codec::MovementCodec;
pub use rules::{Credit, Movement, Receipt};
pub use tables::{
    Account, ENTRIES, Entry, FX_POSITIONS, FxPosition, Kind, LIMITS, Limit, MERCHANTS, Status,
    WALLETS,
};
pub use values::{AccountId, Currency, EventId};

/// Tallyway's tables and streams.
pub fn application() -> Application {
    in_versions(1)
}

/// Tallyway as versions 1 to `newest`, all with the same rules. With them a change of version can be
/// tried under Tallyway's load, and checked against its one contract.
pub fn in_versions(newest: u32) -> Application {
    let builder = match newest {
        0 | 1 => definition(1),
        _ => definition(newest).upgrades(in_versions(newest - 1)),
    };
    builder.build().expect("the definition is fixed, and the tests build it")
}

fn definition(version: u32) -> ApplicationBuilder {
    Application::builder("tallyway", version)
        .table(WALLETS)
        .table(MERCHANTS)
        .table(LIMITS)
        .table(FX_POSITIONS)
        .table(ENTRIES)
        .stream_with("transfers", 24, MovementCodec(Kind::Transfer))
        .stream_with("payments", 36, MovementCodec(Kind::Payment))
        .stream_with("refunds", 4, MovementCodec(Kind::Refund))
        .parse_ahead::<Movement>()
        // The rules reject a movement whose id has an entry as `duplicate`.
        .repeats_are_harmless("transfers")
        .repeats_are_harmless("payments")
        .repeats_are_harmless("refunds")
}
