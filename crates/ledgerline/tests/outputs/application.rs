//! A bank that notifies each payee, and remembers each payer's last memo for a moment.

use std::fmt::Display;
use std::time::Duration;

use ledgerline::{
    Application, Decimal, Event, Keys, Output, Rejection, Table, Timestamp, Transaction, Uuid,
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Account {
    balance: i64,
}

/// It has a column of every kind.
#[derive(Serialize, Deserialize)]
struct Memo {
    number: u64,
    small: Option<u8>,
    is_odd: bool,
    wide: i128,
    fee: Decimal<2>,
    at: Timestamp,
    ancient: Timestamp,
    uuid: Uuid,
    bytes: Vec<u8>,
    accounts: Vec<Account>,
}

/// A row that may refer to another, by its id or by its code.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub code: u32,
    pub link: Option<u32>,
}

pub const LINKED: [&str; 3] = ["first", "second", "third"];
const LINKS: [Table<u32, Link>; 3] = [
    Table::new(LINKED[0], &["id"]),
    Table::new(LINKED[1], &["id"]),
    Table::new(LINKED[2], &["id"]),
];
const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);
const MEMOS: Table<(u64, String), Memo> = Table::new("memos", &["account", "text"]);
const SESSIONS: Table<u64, Account> =
    Table::new("sessions", &["id"]).expires_after(Duration::from_secs(2));
/// PostgreSQL has its own uses for these names.
const EXCLUDED: Table<u64, Account> = Table::new("excluded", &["xmin"]);
const EXCLUDED_KEY: Table<u64, Account> = Table::new("excluded_pkey", &["id"]);
const NOTICES: Output<u64> = Output::new("notices");
const BLOBS: Output<usize> = Output::encoded_by("blobs", |&bytes, out| out.resize(bytes, 0xff));

#[derive(Deserialize)]
struct Transfer {
    id: u64,
    from: u64,
    to: u64,
    amount: i64,
    memo: String,
    /// How many large records it emits.
    #[serde(default)]
    blobs: usize,
    /// It is rejected unless this file exists, so a test can have a replay give other results.
    needs_file: Option<String>,
    /// Rows to write or delete, each after its table's place in [`LINKS`] and its id.
    #[serde(default)]
    edits: Vec<(usize, u32, Option<Link>)>,
}

impl Event for Transfer {
    type Output = ();

    fn id(&self) -> Option<impl Display> {
        Some(self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.from).read_write(ACCOUNTS, &self.to);
        keys.write(MEMOS, &(self.from, self.memo.clone())).write(SESSIONS, &self.id);
        if self.memo == "paid" {
            keys.write(EXCLUDED, &0);
        }
        for (place, id, _) in &self.edits {
            keys.write(LINKS[*place], id);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let &Transfer { id, from, to, amount, .. } = self;
        if self.needs_file.as_ref().is_some_and(|file| !std::path::Path::new(file).exists()) {
            return Err("no_file".into());
        }
        if self.memo == "paid" {
            transaction.put(EXCLUDED, &0, &Account { balance: amount });
        }
        for (place, id, row) in &self.edits {
            match row {
                Some(row) => transaction.put(LINKS[*place], id, row),
                None => transaction.delete(LINKS[*place], id),
            }
        }
        transaction.emit_with_headers(NOTICES, to, &id, &[("payer", from.to_string().as_bytes())]);
        transaction.emit(BLOBS, "", &1);
        (0..self.blobs).for_each(|_| transaction.emit(BLOBS, "", &(512 << 10)));
        for (account, amount) in [(from, -amount), (to, amount)] {
            let balance =
                transaction.get(ACCOUNTS, &account).ok_or("unknown_account")?.balance + amount;
            if balance < 0 {
                return Err("insufficient_funds".into());
            }
            transaction.put(ACCOUNTS, &account, &Account { balance });
        }
        transaction.put(SESSIONS, &id, &Account { balance: amount });
        let memo = Memo {
            number: u64::MAX - id,
            small: id.try_into().ok(),
            is_odd: id % 2 == 1,
            wide: i128::MIN,
            fee: Decimal::from_units(-125),
            at: Timestamp::from_unix_micros(1),
            ancient: "0000-02-29T00:00:00Z".parse().unwrap(),
            uuid: Uuid::from_u128(7),
            bytes: vec![0, 0xff],
            accounts: vec![Account { balance: 1 }],
        };
        match id % 5 {
            0 => transaction.delete(MEMOS, &(from, self.memo.clone())),
            _ => transaction.put(MEMOS, &(from, self.memo.clone()), &memo),
        }
        Ok(())
    }
}

pub fn build() -> Application {
    let tables = Application::builder("bank", 1)
        .table(ACCOUNTS)
        .table(MEMOS)
        .table(SESSIONS)
        .table(EXCLUDED)
        .table(EXCLUDED_KEY);
    let stream = (LINKS.into_iter().fold(tables, |tables, table| tables.table(table)))
        .stream::<Transfer>("transfers", 2)
        .once_per_id("transfers", Duration::from_secs(3600));
    stream.output(NOTICES, 3).output(BLOBS, 1).build().unwrap()
}
