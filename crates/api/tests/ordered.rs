//! The keys of an ordered table sort as their values do, and live with their parent.

use std::fmt::Debug;
use std::net::Ipv4Addr;

use ledgerline_api::erased::{TableSchema, slot_of};
use ledgerline_api::{
    Application, ApplicationBuilder, Decimal, Event, Harness, Keys, Placement, Record, Rejection,
    Table, Timestamp, Transaction, Uuid,
};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Entry {
    amount: i64,
}

const ENTRIES: Table<(u64, u64), Entry> =
    Table::new("entries", &["account", "number"]).ordered_under(1);

/// Adds one to the entries of account 7 with these numbers.
#[derive(Deserialize)]
struct Count(Vec<u64>);

impl Event for Count {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        self.0.iter().for_each(|&number| _ = keys.read_write(ENTRIES, &(7, number)));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        for &number in &self.0 {
            let amount = transaction.get_or_default(ENTRIES, &(7, number)).amount + 1;
            transaction.put(ENTRIES, &(7, number), &Entry { amount });
        }
        Ok(())
    }
}

fn builder(version: u32) -> ApplicationBuilder {
    Application::builder("bank", version).stream::<Count>("counts", 1)
}

fn key_of(table: &TableSchema, columns: &[String]) -> Vec<u8> {
    table.key_from_json(&columns.into()).unwrap()
}

/// Each value is a whole parent, the middle of a key, and its end.
fn check_order<T: Record + Ord + Debug>(values: impl Strategy<Value = T>, text: fn(&T) -> String) {
    let ordered = Table::<(T, T, T), Entry>::new("ordered", &["a", "b", "c"]).ordered_under(1);
    let parents = Table::<T, Entry>::new("parents", &["a"]);
    let application = builder(1).table(ordered).table(parents).build().unwrap();
    let [ordered, parents] = application.tables() else { unreachable!() };
    // Two keys of three values, so that they often begin alike.
    let picks = prop::array::uniform2(prop::array::uniform3(0..3usize));
    let cases = (prop::array::uniform3(values), picks);
    let outcome = TestRunner::deterministic().run(&cases, |(values, picks)| {
        let [one, other] = picks.map(|picks| picks.map(|index| &values[index]));
        let (columns, other_key) = (one.map(text), key_of(ordered, &other.map(text)));
        let key = key_of(ordered, &columns);
        prop_assert_eq!(key[3..].cmp(&other_key[3..]), one.cmp(&other));
        prop_assert_eq!(ordered.key_to_text(&key).unwrap(), columns.join(","));
        let parent = key_of(parents, &columns[..1]);
        prop_assert_eq!(slot_of(&key), slot_of(&parent));
        prop_assert_eq!(&parents.key_to_text(&parent).unwrap(), &columns[0]);
        for count in 1..=3 {
            let prefix = ordered.prefix_from_text(&columns[..count]).unwrap();
            prop_assert!(key.starts_with(&prefix));
            prop_assert_eq!(other_key.starts_with(&prefix), one[..count] == other[..count]);
        }
        Ok(())
    });
    outcome.unwrap();
}

/// Numbers of every length, and next to each other.
fn numbers() -> impl Strategy<Value = i128> + Clone {
    let near_power = (0..127u32, -1..=1i128, any::<bool>()).prop_map(|(bits, off, flips)| {
        if flips { !((1i128 << bits) + off) } else { (1i128 << bits) + off }
    });
    let any_length = (any::<i128>(), 0..128).prop_map(|(number, bits)| number >> bits);
    prop_oneof![4 => near_power, 4 => any_length, 1 => Just(i128::MIN), 1 => Just(i128::MAX)]
}

fn hex(bytes: &impl AsRef<[u8]>) -> String {
    bytes.as_ref().iter().fold(r"\x".into(), |text, byte| format!("{text}{byte:02x}"))
}

#[test]
fn keys_of_every_type_sort_by_value_and_share_a_prefix_only_with_their_own() {
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Side {
        Sell,
        Buy,
    }
    macro_rules! check_integers {
        ($($type:ty)*) => {$(check_order(numbers().prop_map(|it| it as $type), <$type>::to_string);)*};
    }
    check_integers!(u8 i8 u16 i16 u32 i32 u64 i64 u128);
    check_order(numbers(), i128::to_string);
    check_order(any::<bool>(), bool::to_string);
    check_order(prop_oneof![Just(Side::Sell), Just(Side::Buy)], |it| format!("{it:?}"));
    check_order("[\0\u{1}a,é]{0,3}", String::clone);
    check_order(numbers().prop_map(|it| Decimal::<2>::from_units(it / 2)), Decimal::to_string);
    check_order(
        numbers().prop_map(|it| Timestamp::from_unix_micros(it as i64)),
        Timestamp::to_string,
    );
    check_order(numbers().prop_map(|it| Uuid::from_u128(it as u128)), Uuid::to_string);
    let byte = || prop::sample::select(&[0u8, 1, 255][..]);
    check_order(prop::collection::vec(byte(), 0..4), hex);
    check_order(prop::array::uniform2(byte()), hex);
}

#[test]
fn the_stored_form_of_an_ordered_key_never_changes() {
    let table = Table::<(u64, i32, String), Entry>::new("t", &["a", "b", "c"]).ordered_under(1);
    let application = builder(1).table(table).build().unwrap();
    let key = application.tables()[0].key_from_text("300,-2,a\0").unwrap();
    assert_eq!(key[3..], [0x82, 1, 44, 0x7e, 0xfe, b'a', 0, 0xff, 0, 0]);
}

#[test]
fn a_transaction_finds_its_ordered_keys_among_few_and_among_many() {
    let mut ledger = Harness::new(builder(1).table(ENTRIES).build().unwrap());
    for numbers in [vec![300, 1, 300], (280..320).collect()] {
        assert_eq!(ledger.send("counts", format!("{numbers:?}"))["status"], "applied");
    }
    let amounts = [1, 2, 300, 319].map(|it| ledger.get(ENTRIES, &(7, it)).map(|it| it.amount));
    assert_eq!(amounts, [Some(1), None, Some(3), Some(1)]);
}

#[test]
fn an_order_that_cannot_be_kept_is_refused() {
    let plain = Table::<(Uuid, u8, u8), Entry>::new("t", &["a", "b", "c"]);
    let first = |table| builder(1).table(table).build().unwrap();
    let [by_one, by_two] = [1, 2].map(|columns| plain.ordered_under(columns));
    let by_address = Table::<(u64, Ipv4Addr), Entry>::new("t", &["a", "b"]).ordered_under(1);
    for (builder, message) in [
        (builder(1).table(plain.ordered_under(0)), "must leave at least one"),
        (builder(1).table(plain.ordered_under(3)), "must leave at least one"),
        (builder(1).table(by_one.placed_by(|key| Placement::of(&key.1))), "remove placed_by"),
        (builder(1).table(by_address), "key column b has no order"),
        (builder(2).table(by_one).upgrades(first(plain)), "gain, lose or change an order"),
        (builder(2).table(by_two).upgrades(first(by_one)), "gain, lose or change an order"),
    ] {
        let refusal = builder.build().err().unwrap().to_string();
        assert!(refusal.contains(message), "{refusal}");
    }
    let [plain, by_one, by_two] = [plain, by_one, by_two].map(|it| first(it).fingerprint());
    assert!(plain != by_one && by_one != by_two);
}
