//! A plain bank that appends to both accounts' statements, and whose refunds name only their transfer.

use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default, Serialize, Deserialize)]
struct Holder {
    balance: i64,
    entries: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Transfer {
    from: u64,
    to: u64,
    amount: i64,
}

const HOLDERS: Table<u64, Holder> = Table::new("holders", &["id"]);
const TRANSFERS: Table<u64, Transfer> = Table::new("transfers", &["id"]);
const ENTRIES: Table<(u64, u64), Transfer> =
    Table::new("entries", &["holder", "number"]).ordered_under(1);

/// Without a transfer, it refunds the one that had this id.
#[derive(Deserialize)]
struct Order(u64, Option<Transfer>);

impl Event for Order {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(TRANSFERS, &self.0);
        let Some(Transfer { from, to, .. }) = &self.1 else {
            keys.read_write_any(HOLDERS).write_any(ENTRIES);
            return;
        };
        for holder in [from, to] {
            keys.read_write(HOLDERS, holder).write_under(ENTRIES, holder);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let reversed = |it: Transfer| Transfer { amount: -it.amount, ..it };
        let transfer = self.1.or_else(|| transaction.get(TRANSFERS, &self.0).map(reversed));
        let transfer = transfer.ok_or("unknown_transfer")?;
        transaction.put(TRANSFERS, &self.0, &transfer);
        for (id, amount) in [(transfer.from, -transfer.amount), (transfer.to, transfer.amount)] {
            let Holder { balance, entries } = transaction.get_or_default(HOLDERS, &id);
            transaction.put(ENTRIES, &(id, entries), &transfer);
            let holder = Holder { balance: balance + amount, entries: entries + 1 };
            transaction.put(HOLDERS, &id, &holder);
        }
        Ok(())
    }
}

pub fn application() -> Application {
    let tables = Application::builder("bank", 1).table(HOLDERS).table(TRANSFERS).table(ENTRIES);
    tables.stream::<Order>("transfers", 4).build().expect("it is well formed")
}

/// Two transfers in five go to one account, and one event in twenty is a refund.
pub fn order(number: u64) -> String {
    let random = xxh3_64(&number.to_le_bytes());
    let (from, to) = (random >> 40, if number % 5 < 2 { 0 } else { random % (1 << 24) });
    match number % 20 {
        19 => format!("[{},null]", 1 + random % number / 20 * 20),
        _ => format!("[{number},[{from},{to},{}]]", random % 999),
    }
}
