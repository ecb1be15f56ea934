//! A small application whose events can make it hang or crash.

use std::hint::black_box;
use std::time::Duration;

use ledgerline::{Application, BuildError, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Account {
    balance: i64,
}
const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);

fn recurse(depth: u64) -> u64 {
    if depth == 0 { 0 } else { black_box(recurse(black_box(depth - 1))) + 1 }
}

fn misbehave(how: &str, n: u64) {
    match how {
        "abort" => std::process::abort(),
        "hang" => loop {
            std::thread::sleep(Duration::from_secs(1))
        },
        "recurse" => _ = black_box(recurse(n)),
        "allocate" => _ = black_box(Vec::<u8>::with_capacity(n as usize)),
        // `n` MiB every 100 ms, up to 2 GiB.
        "eat" => loop {
            for _ in 0..2048 / n {
                black_box(vec![1u8; (n as usize) << 20]).leak();
                std::thread::sleep(Duration::from_millis(100));
            }
            misbehave("hang", 0)
        },
        "sleep" => std::thread::sleep(Duration::from_millis(n)),
        "panic" => panic!("on purpose"),
        _ => {}
    }
}

/// Adds `by` to each account of `ids`, and reads those of `reads`, unless it misbehaves.
#[derive(Deserialize)]
struct Add {
    ids: Vec<u64>,
    #[serde(default)]
    reads: Vec<u64>,
    by: i64,
    #[serde(default)]
    apply: String,
    #[serde(default)]
    declare: String,
    #[serde(default)]
    n: u64,
}
impl Event for Add {
    type Output = Account;
    fn declare(&self, keys: &mut Keys) {
        misbehave(&self.declare, self.n);
        self.ids.iter().for_each(|id| _ = keys.read_write(ACCOUNTS, id));
        self.reads.iter().for_each(|id| _ = keys.read(ACCOUNTS, id));
    }
    fn apply(&self, t: &mut Transaction) -> Result<Account, Rejection> {
        let mut balance = 0;
        for id in &self.ids {
            balance = t.get_or_default(ACCOUNTS, id).balance + self.by;
            t.put(ACCOUNTS, id, &Account { balance });
        }
        misbehave(&self.apply, self.n);
        Ok(Account { balance })
    }
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    let adder = Application::builder("odd", 1).table(ACCOUNTS).stream::<Add>("adds", 4);
    adder.build().map(ledgerline::main)
}
