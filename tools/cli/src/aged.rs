//! Gives the engine Tallyway's aged entries, so that `entries` can start from a recipe.

use ledgerline::erased::{Cell, GeneratedRows, RowError, TableSchema, default_slot};
use ledgerline_trials::load::{Accounts, AgedEntry};

struct AgedEntries(Accounts);

pub fn entries(recipe: &str) -> Result<Box<dyn GeneratedRows>, String> {
    let accounts = Accounts::from_recipe(recipe).map_err(|error| format!("{error:#}"))?;
    Ok(Box::new(AgedEntries(accounts)))
}

impl GeneratedRows for AgedEntries {
    fn count(&self) -> u64 {
        self.0.aged_entries()
    }

    /// Tallyway stores a UUID as a length and its 16 bytes. The loader checks that for each row.
    fn slot(&self, number: u64) -> u16 {
        let mut stored = [16; 17];
        stored[1..].copy_from_slice(&AgedEntry::id_bytes(number));
        default_slot(&stored)
    }

    fn encode(
        &self,
        number: u64,
        table: &TableSchema,
        key: &mut Vec<u8>,
        row: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let AgedEntry { kind, payer, payee, amount } = self.0.aged_entry(number);
        let id = AgedEntry::id(number);
        let texts = [str::from_utf8(&id).expect("ids are ASCII"), kind.kind(), "applied"];
        let accounts = [payer, payee].map(Cell::U64);
        let money = [amount as i64, amount as i64, 0].map(Cell::I64);
        table.encode(texts.map(Cell::Text).into_iter().chain(accounts).chain(money), key, row)
    }
}
