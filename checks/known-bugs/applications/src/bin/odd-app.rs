//! Small applications that change their rows' form. $APP picks one.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use ledgerline::{Application, BuildError, Event, Keys, Record, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Account {
    balance: i64,
}
const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);

/// Adds `by` to each account of `ids`, and reads those of `reads`.
#[derive(Deserialize)]
struct Add {
    ids: Vec<u64>,
    #[serde(default)]
    reads: Vec<u64>,
    by: i64,
}
impl Event for Add {
    type Output = Account;
    fn declare(&self, keys: &mut Keys) {
        self.ids.iter().for_each(|id| _ = keys.read_write(ACCOUNTS, id));
        self.reads.iter().for_each(|id| _ = keys.read(ACCOUNTS, id));
    }
    fn apply(&self, t: &mut Transaction) -> Result<Account, Rejection> {
        let mut balance = 0;
        for id in &self.ids {
            balance = t.get_or_default(ACCOUNTS, id).balance + self.by;
            t.put(ACCOUNTS, id, &Account { balance });
        }
        Ok(Account { balance })
    }
}

/// Puts `row` into the table `rows` if there is one, and returns the row that was there.
#[derive(Deserialize)]
struct Swap<K, R> {
    key: K,
    row: Option<R>,
}
#[derive(Serialize)]
struct Was<R> {
    was: Option<R>,
}
trait Row<K>: Record {
    const TABLE: Table<K, Self>;
}
impl<K: Record, R: Row<K>> Event for Swap<K, R> {
    type Output = Was<R>;
    fn declare(&self, keys: &mut Keys) {
        keys.read_write(R::TABLE, &self.key);
    }
    fn apply(&self, t: &mut Transaction) -> Result<Was<R>, Rejection> {
        let was = t.get(R::TABLE, &self.key);
        self.row.iter().for_each(|row| t.put(R::TABLE, &self.key, row));
        Ok(Was { was })
    }
}
macro_rules! rows {
    ($($name:ident { $($fields:tt)* })*) => {$(
        #[derive(Serialize, Deserialize)]
        struct $name { $($fields)* }
        impl Row<u64> for $name { const TABLE: Table<u64, Self> = Table::new("rows", &["id"]); }
    )*};
}
fn one<R: Row<u64>>(version: u32) -> ledgerline::ApplicationBuilder {
    Application::builder("odd", version).table(R::TABLE).stream::<Swap<u64, R>>("swaps", 1)
}
fn two<Old: Row<u64>, New: Row<u64>>() -> Result<Application, BuildError> {
    one::<New>(2).upgrades(one::<Old>(1).build()?).build()
}

#[derive(Serialize, Deserialize)]
enum Status1 {
    Active,
    Dormant,
    Frozen,
}
#[derive(Serialize, Deserialize)]
enum Status2 {
    #[serde(alias = "Dormant")]
    Active,
    Frozen,
}

#[derive(Serialize, Deserialize, Clone)]
#[serde(try_from = "String")]
struct Currency(String);
impl TryFrom<String> for Currency {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.len() == 3 { Ok(Currency(text)) } else { Err("a currency has three letters") }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all(serialize = "lowercase"))]
enum Lower {
    Open,
    Closed,
}

rows! {
    Enum1 { status: Status1, balance: u64 }
    Enum2 { status: Status2, balance: u64 }
    Added1 { currency: Currency, balance: u64 }
    Added2 { currency: Currency, balance: u64, tier: u8 }
    Ip1 { address: Ipv4Addr, balance: u64 }
    Ip2 { address: IpAddr, balance: u64 }
    Text1 { address: String, balance: u64 }
    Renamed { state: Lower }
    Plain1 { balance: u64 }
    Plain2 { balance: u64, #[serde(default)] note: Option<String> }
}

#[derive(Serialize, Deserialize)]
enum Colour {
    #[serde(rename = "")]
    Nameless,
    #[serde(rename = "a,\"b\"\n")]
    Odd,
    Red,
}
#[derive(Serialize, Deserialize)]
struct Wrapped(Option<String>);
#[derive(Serialize, Deserialize)]
struct All {
    a: u64,
    b: i64,
    c: u8,
    d: i8,
    e: u32,
    f: i32,
    g: bool,
    h: char,
    s: String,
    o: Option<String>,
    p: Option<u64>,
    q: Option<bool>,
    k: Colour,
    l: Option<Colour>,
    w: Wrapped,
    x: Option<char>,
    ip: IpAddr,
}
impl Row<(String, i64)> for All {
    const TABLE: Table<(String, i64), Self> = Table::new("all", &["name", "number"]);
}
#[derive(Serialize, Deserialize)]
struct Lone {
    o: Option<String>,
}
impl Row<String> for Lone {
    const TABLE: Table<String, Self> = Table::new("lone", &["name"]);
}
#[derive(Serialize, Deserialize)]
struct Seen {
    n: u64,
}
impl Row<u64> for Seen {
    const TABLE: Table<u64, Self> =
        Table::new("seen", &["id"]).expires_after(Duration::from_secs(8));
}

#[derive(Serialize, Deserialize)]
struct Export {
    balance: u64,
}
impl Row<u64> for Export {
    const TABLE: Table<u64, Self> = Table::new("export", &["id"]);
}

fn adder(version: u32) -> ledgerline::ApplicationBuilder {
    Application::builder("odd", version).table(ACCOUNTS).stream::<Add>("adds", 4)
}
fn with_seen(version: u32) -> ledgerline::ApplicationBuilder {
    adder(version).table(Seen::TABLE).stream::<Swap<u64, Seen>>("seen", 2)
}
fn with_lone(version: u32) -> ledgerline::ApplicationBuilder {
    adder(version).table(Lone::TABLE).stream::<Swap<String, Lone>>("lone", 2)
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    match std::env::var("APP").unwrap_or_default().as_str() {
        "enum1" => one::<Enum1>(1).build(),
        "enum2" => two::<Enum1, Enum2>(),
        "added1" => one::<Added1>(1).build(),
        "added2" => two::<Added1, Added2>(),
        "ip1" => one::<Ip1>(1).build(),
        "ip2" => two::<Ip1, Ip2>(),
        "text1" => one::<Text1>(1).build(),
        "text2" => two::<Text1, Ip1>(),
        "plain1" => one::<Plain1>(1).build(),
        "plain2" => two::<Plain1, Plain2>(),
        "export" => one::<Export>(1).build(),
        "renamed" => one::<Renamed>(1).build(),
        "types" => Application::builder("odd", 1)
            .table(All::TABLE)
            .table(Lone::TABLE)
            .table(Seen::TABLE)
            .stream::<Swap<(String, i64), All>>("all", 1)
            .stream::<Swap<String, Lone>>("lone", 1)
            .stream::<Swap<u64, Seen>>("seen", 1)
            .build(),
        "seen2" => with_seen(2).upgrades(adder(1).build()?).build(),
        "seen2only" => with_seen(2).build(),
        "lone2" => with_lone(2).upgrades(adder(1).build()?).build(),
        _ => adder(1).build(),
    }
    .map(ledgerline::main)
}
