//! Mistakes in a table's types or placement, each of which would silently change or hide rows.

use std::hash::{BuildHasher, RandomState};

use ledgerline_api::{
    Application, ApplicationBuilder, Event, Harness, Keys, Placement, Record, Rejection, Table,
    Transaction,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Serialize, Deserialize)]
struct One<T> {
    value: T,
}

const fn table<K, V>() -> Table<K, One<V>> {
    Table::new("things", &["id"])
}

/// Puts a value under a key, both of which it makes itself.
#[derive(Deserialize)]
struct Put<K, V>(K, V);

impl<K: Record, V: Record + Clone> Event for Put<K, V> {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.write(table::<K, V>(), &self.0);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        transaction.put(table(), &self.0, &One { value: self.1.clone() });
        Ok(())
    }
}

fn shop<K: Record, R: Record>(version: u32, table: Table<K, R>) -> ApplicationBuilder {
    Application::builder("shop", version).table(table).stream::<Put<u8, u8>>("puts", 1)
}

fn put<K: Record, V: Record + Clone>(event: Value) -> Value {
    let shop = Application::builder("shop", 1).table(table::<K, V>());
    Harness::new(shop.stream::<Put<K, V>>("puts", 1).build().unwrap())
        .send("puts", event.to_string())
}

/// Neither a restart with the same version nor an upgrade may make this change.
#[track_caller]
fn assert_refused<K: Record, R: Record, L: Record, S: Record>(
    from: Table<K, R>,
    to: Table<L, S>,
    expected: &str,
) {
    let [old, new] = [shop(1, from), shop(1, to)].map(|it| it.build().unwrap());
    assert_ne!(old.fingerprint(), new.fingerprint());
    let error = shop(2, to).upgrades(old).build().err().expect(expected).to_string();
    assert!(error.contains(expected), "{error}");
}

#[derive(Clone, Serialize, Deserialize)]
enum State {
    Open,
    Closed,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Email(String);

impl TryFrom<String> for Email {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.contains('@') { Ok(Self(text)) } else { Err("an email address has an @") }
    }
}

#[test]
fn a_table_cannot_change_its_placement() {
    let plain = table::<u64, u8>();
    let by_tens = plain.placed_by(|id| Placement::of(&(id / 10)));
    let by_millions = plain.placed_by(|id| Placement::of(&(id / 1_000_000)));
    let by_billions = plain.placed_by(|id| Placement::of(&(id / 1_000_000_000)));
    for (from, to) in [(plain, by_tens), (by_tens, plain), (by_millions, by_billions)] {
        assert_refused(from, to, "placement");
    }
    let pairs = Table::<(State, String, bool), One<u8>>::new("pairs", &["a", "b", "c"]);
    let by_first = pairs.placed_by(|key| Placement::of(&key.0));
    assert_refused(by_first, pairs.placed_by(|key| Placement::of(&key.1)), "placement");
    // No made-up key is an address.
    let emails = table::<Email, u8>();
    assert_refused(emails, emails.placed_by(|it| Placement::of(&it.0.len())), "placement");

    assert!(shop(2, by_tens).upgrades(shop(1, by_tens).build().unwrap()).build().is_ok());
}

#[test]
fn a_placement_that_is_not_pure_is_refused() {
    let random = table::<u64, u8>().placed_by(|id| Placement::of(&RandomState::new().hash_one(id)));
    assert!(shop(1, random).build().err().unwrap().to_string().contains("placement"));
}

#[test]
fn a_key_whose_placement_panics_is_an_error_to_a_reader() {
    let shop = shop(1, table::<String, u8>().placed_by(|id| Placement::of(&id[..3])));
    let shop = shop.build().unwrap();
    assert!(shop.tables()[0].key_from_text("abc").is_ok());
    assert!(shop.tables()[0].key_from_text("a").unwrap_err().to_string().contains("panicked"));
}

#[test]
fn a_column_cannot_change_its_width_or_move_its_variants() {
    #[derive(Serialize, Deserialize)]
    enum Inserted {
        Open,
        Frozen,
        Closed,
    }
    #[derive(Serialize, Deserialize)]
    enum Appended {
        Open,
        Closed,
        Frozen,
    }
    assert_refused(table::<u8, State>(), table::<u8, Inserted>(), "column value");
    assert_refused(table::<State, u8>(), table::<Inserted, u8>(), "column id");
    assert_refused(table::<u8, Appended>(), table::<u8, State>(), "column value");
    assert_refused(table::<u8, State>(), table::<u8, String>(), "column value");
    assert_refused(table::<u8, String>(), table::<u8, State>(), "column value");
    assert_refused(table::<u8, i8>(), table::<u8, i64>(), "column value");
    assert_refused(table::<u64, u8>(), table::<u32, u8>(), "column id");

    let earlier = shop(1, table::<State, State>()).build().unwrap();
    assert!(shop(2, table::<Appended, Appended>()).upgrades(earlier).build().is_ok());
}

#[test]
fn a_struct_key_must_name_its_columns_in_the_order_of_its_fields() {
    #[derive(Serialize, Deserialize)]
    struct Pair {
        to: u64,
        from: u64,
    }
    let named = |names| shop(1, Table::<Pair, One<u8>>::new("debts", names)).build();
    assert!(named(&["from", "to"]).err().unwrap().to_string().contains("order of its fields"));
    assert!(named(&["to", "from"]).is_ok() && named(&["payee", "payer"]).is_ok());
}

#[test]
fn a_key_or_row_that_would_read_back_differently_is_never_stored() {
    /// Serde numbers its variants in one way for writing, and in another for reading.
    #[derive(Clone, Serialize, Deserialize)]
    enum Skipping {
        Open,
        #[serde(skip)]
        _Draft,
        Frozen,
        Closed,
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Cents(#[serde(deserialize_with = "cents")] u64);
    fn cents<'de, D: serde::Deserializer<'de>>(dollars: D) -> Result<u64, D::Error> {
        Ok(u64::deserialize(dollars)? * 100)
    }
    for result in [
        put::<u8, Skipping>(json!([1, "Frozen"])),
        put::<u8, Skipping>(json!([1, "Closed"])),
        put::<Skipping, u8>(json!(["Frozen", 1])),
        put::<u8, Cents>(json!([1, 7])),
    ] {
        assert_eq!(result["reason"], "encoding_failed", "{result}");
    }
    assert_eq!(put::<Skipping, Skipping>(json!(["Open", "Open"]))["status"], "applied");
}

#[test]
#[should_panic(expected = "can't be stored")]
fn the_harness_stores_no_row_that_its_own_validation_refuses() {
    let mut ledger = Harness::new(shop(1, table::<u8, Email>()).build().unwrap());
    ledger.put(table(), &1u8, &One { value: Email("nobody".into()) });
}

#[test]
fn a_column_cannot_change_its_stored_form_behind_the_same_text() {
    use std::net::{IpAddr, Ipv4Addr};

    #[derive(Serialize, Deserialize)]
    enum Merged {
        #[serde(alias = "Pending")]
        Open,
        Closed,
    }
    #[derive(Serialize, Deserialize)]
    enum Split {
        Open,
        Pending,
        Closed,
    }
    #[derive(Serialize, Deserialize)]
    enum MergedAndGrown {
        #[serde(alias = "Pending")]
        Open,
        Closed,
        Frozen,
    }
    #[derive(Serialize, Deserialize)]
    enum MergedWithCatchAll {
        #[serde(alias = "Pending")]
        Open,
        #[serde(other)]
        Closed,
    }
    #[derive(Serialize, Deserialize)]
    enum SplitWithCatchAll {
        Open,
        Pending,
        #[serde(other)]
        Closed,
    }
    fn upgrade<K: Record, V: Record, L: Record, W: Record>() -> Result<(), String> {
        let old = shop(1, table::<K, V>()).build().unwrap();
        shop(2, table::<L, W>()).upgrades(old).build().map(drop).map_err(|it| it.to_string())
    }
    for refused in [
        upgrade::<u8, Ipv4Addr, u8, IpAddr>(),
        upgrade::<u8, String, u8, Ipv4Addr>(),
        upgrade::<u8, Option<String>, u8, Option<IpAddr>>(),
        upgrade::<Ipv4Addr, u8, IpAddr, u8>(),
        upgrade::<u8, Split, u8, Merged>(),
        upgrade::<u8, Split, u8, MergedAndGrown>(),
        upgrade::<u8, Merged, u8, Split>(),
        upgrade::<u8, SplitWithCatchAll, u8, MergedWithCatchAll>(),
    ] {
        assert!(refused.unwrap_err().contains("the form in which it is stored"));
    }
    upgrade::<IpAddr, IpAddr, IpAddr, IpAddr>().unwrap();
    upgrade::<u8, Merged, u8, MergedAndGrown>().unwrap();
    upgrade::<u8, Split, u8, SplitWithCatchAll>().unwrap();
    upgrade::<u8, Merged, u8, MergedWithCatchAll>().unwrap();
    upgrade::<u8, String, u8, Email>().unwrap();
}
