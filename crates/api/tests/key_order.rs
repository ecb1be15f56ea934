//! A key reaches the row that it names, however and in whatever order it was declared.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_api::erased::{Declaration, Effects, EventPayload, MAX_KEYS, StreamId};
use ledgerline_api::{
    Application, Codec, Event, Harness, Keys, Placement, Rejection, Table, Transaction,
};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Default, Serialize, Deserialize)]
struct Account {
    balance: i64,
}

const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);
const NAMES: Table<String, Account> = Table::new("names", &["name"]).placed_by(|name| {
    assert!(name != "unplaceable", "it has no place");
    Placement::of(name)
});
const STRANGERS: Table<u64, Account> = Table::new("strangers", &["id"]);

fn add(transaction: &mut Transaction, id: &u64, amount: i64) {
    let balance = transaction.get_or_default(ACCOUNTS, id).balance + amount;
    transaction.put(ACCOUNTS, id, &Account { balance });
}

#[derive(Deserialize)]
struct Journal {
    legs: HashMap<u64, i64>,
    /// Legs that it forgets to declare.
    #[serde(default)]
    hidden: HashMap<u64, i64>,
    /// Makes the result depend on the map's order.
    #[serde(default)]
    tells_first: bool,
}

impl Event for Journal {
    type Output = Option<u64>;

    fn declare(&self, keys: &mut Keys) {
        self.legs.keys().for_each(|id| _ = keys.read_write(ACCOUNTS, id));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Option<u64>, Rejection> {
        self.legs.iter().chain(&self.hidden).for_each(|(id, by)| add(transaction, id, *by));
        Ok(self.legs.keys().next().copied().filter(|_| self.tells_first))
    }
}

/// Moves its key before it uses it, and then moves it back.
#[derive(Deserialize)]
struct Locked {
    key: Mutex<u64>,
    also: u64,
}

impl Event for Locked {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &*self.key.lock().unwrap()).read_write(ACCOUNTS, &self.also);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let mut key = self.key.lock().unwrap();
        *key += 1;
        add(transaction, &key, 1);
        *key -= 1;
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Mention {
    Read(u64),
    Write(u64),
    /// So many accounts.
    Many(usize),
    Name(String),
    Stranger,
    Panic(bool),
}

#[derive(Deserialize)]
struct Mentions(Vec<Mention>);

impl Event for Mentions {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        for mention in &self.0 {
            match mention {
                Mention::Read(id) => _ = keys.read(ACCOUNTS, id),
                Mention::Write(id) => _ = keys.write(ACCOUNTS, id),
                Mention::Many(count) => {
                    (0..*count as u64).for_each(|id| _ = keys.read(ACCOUNTS, &id))
                }
                Mention::Name(name) => _ = keys.read(NAMES, name),
                Mention::Stranger => _ = keys.read(STRANGERS, &0),
                Mention::Panic(true) => panic!("one way"),
                Mention::Panic(false) => panic!("another way"),
            }
        }
    }

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

/// Credits an account with a number that differs each time.
struct Credit(u64);

impl Event for Credit {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.0);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        static RUNS: AtomicU64 = AtomicU64::new(0);
        add(transaction, &self.0, RUNS.fetch_add(1, Relaxed) as i64);
        Ok(())
    }
}

/// Unpacks another account than it packed, unless that is account 0.
struct Doubling;

impl Codec<Credit> for Doubling {
    fn parse(&self, value: &[u8]) -> Result<Credit, Rejection> {
        Ok(Credit(value[0].into()))
    }

    fn unpack(&self, packed: &[u8]) -> Option<Credit> {
        Some(Credit(2 * u64::from(packed[0])))
    }
}

fn application() -> Application {
    let tables = Application::builder("order", 1).table(ACCOUNTS).table(NAMES);
    let streams = tables.stream::<Mentions>("mentions", 1).stream::<Journal>("journal", 1);
    streams.stream::<Locked>("locked", 1).stream_with("credits", 1, Doubling).build().unwrap()
}

#[test]
fn keys_from_a_hash_map_reach_their_own_rows() {
    for accounts in [2, 5, 40] {
        let mut ledger = Harness::new(application());
        let legs: HashMap<u64, u64> = (0..accounts).map(|id| (id, id)).collect();
        for _ in 0..100 {
            let result = ledger.send("journal", json!({"legs": legs}).to_string());
            assert_eq!(result["status"], "applied");
        }
        for id in 0..accounts {
            assert_eq!(ledger.get(ACCOUNTS, &id).unwrap().balance, 100 * id as i64);
        }
    }
}

#[test]
fn a_key_that_changes_behind_a_mutex_reaches_the_row_that_it_then_names_or_none() {
    let mut ledger = Harness::new(application());
    assert_eq!(ledger.send("locked", r#"{"key":10,"also":0}"#)["reason"], "undeclared_access");
    assert_eq!(ledger.send("locked", r#"{"key":10,"also":11}"#)["status"], "applied");
    assert_eq!(ledger.to_csv("accounts"), "id,balance\n11,1\n");
}

#[test]
fn an_event_that_names_other_keys_at_its_executor_is_rejected() {
    let (application, mut declaration) = (application(), Declaration::default());
    let (stream, mut effects) = (application.stream_named("credits").unwrap(), Effects::default());
    application.declare(stream, EventPayload::Value(&[7]), &mut declaration);
    application.apply(stream, declaration.packed(), 1, &|_| None, &mut effects);
    assert!(effects.outcome().read().unwrap().members().contains("undeclared_access"));
    assert_eq!(effects.writes().count(), 0);
}

#[test]
fn several_undeclared_keys_give_one_rejection_in_whatever_order_they_are_used() {
    let mut ledger = Harness::new(application());
    let mut send = || ledger.send("journal", r#"{"legs":{},"hidden":{"1":1,"2":1,"3":1}}"#);
    let first = send();
    assert_eq!(first["reason"], "undeclared_access");
    (0..20).for_each(|_| assert_eq!(send(), first));
}

#[test]
#[should_panic(expected = "different results")]
fn the_harness_fails_an_event_whose_result_depends_on_a_hash_maps_order() {
    let legs: HashMap<u64, u64> = (0..20).map(|id| (id, 1)).collect();
    let event = json!({"legs": legs, "tells_first": true});
    Harness::new(application()).send("journal", event.to_string());
}

#[test]
#[should_panic(expected = "different rows")]
fn the_harness_fails_an_event_that_writes_something_else_each_time() {
    Harness::new(application()).send("credits", [0]);
}

/// Answers with the machine's time, in milliseconds.
#[derive(Deserialize)]
struct ReadClock {}

impl Event for ReadClock {
    type Output = serde_json::Value;

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<Self::Output, Rejection> {
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
        Ok(json!({"time": now_ms as u64}))
    }
}

#[test]
#[should_panic(expected = "different results")]
fn the_harness_fails_an_event_that_reads_the_clock_in_milliseconds() {
    let tables = Application::builder("clock", 1).table(ACCOUNTS);
    let application = tables.stream::<ReadClock>("reads", 1).build().unwrap();
    Harness::new(application).send("reads", "{}");
}

/// All that replicas compare of a declaration: keys, the packed form's keys, and any rejection.
fn declared(mentions: &[Mention]) -> impl PartialEq + use<> {
    let (event, mut declaration) = (serde_json::to_vec(mentions).unwrap(), Declaration::default());
    application().declare(StreamId(0), EventPayload::Value(&event), &mut declaration);
    let keys = Vec::from_iter(declaration.keys().map(|(key, writes)| (key.to_vec(), writes)));
    let packed = declaration.packed().strip_suffix(&event[..]).map(<[u8]>::to_vec);
    assert!(packed.is_some() || declaration.rejection().is_some());
    (keys, packed, declaration.rejection().map(|it| it.0.to_vec()))
}

fn mentions() -> impl Strategy<Value = Vec<Mention>> {
    let id = || prop_oneof![9 => 0..30_u64, 1 => Just(u64::MAX)];
    let mention = prop_oneof![
        40 => id().prop_map(Mention::Read),
        40 => id().prop_map(Mention::Write),
        20 => "[ab]{0,3}".prop_map(Mention::Name),
        2 => (MAX_KEYS - 5..MAX_KEYS + 2).prop_map(Mention::Many),
        2 => (2000..2003_usize).prop_map(|bytes| Mention::Name("x".repeat(bytes))),
        1 => Just(Mention::Name("unplaceable".into())),
        1 => Just(Mention::Stranger),
        1 => any::<bool>().prop_map(Mention::Panic),
    ];
    prop::collection::vec(mention, 0..40)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn the_order_of_mentions_changes_no_byte_of_a_declaration(
        (first, second) in mentions().prop_flat_map(|it| (Just(it.clone()), Just(it).prop_shuffle()))
    ) {
        prop_assert!(declared(&first) == declared(&second));
    }
}
