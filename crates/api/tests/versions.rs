//! What a later version of an application may change, and how it reads the earlier one's rows.

use ledgerline_api::erased::{Declaration, Effects, EventPayload, StreamId};
use ledgerline_api::{Application, ApplicationBuilder, Event, Keys, Record, Rejection};
use ledgerline_api::{Harness, Table, Transaction};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct First {
    name: Option<String>,
    count: u8,
}

#[derive(Serialize, Deserialize)]
struct Second {
    name: Option<String>,
    count: u8,
    #[serde(default = "seven")]
    limit: u64,
    #[serde(default)]
    note: Option<String>,
}

fn seven() -> u64 {
    7
}

const SECOND: Table<u64, Second> = Table::new("things", &["id"]);

#[derive(Deserialize)]
struct Look(u64);

impl Event for Look {
    type Output = Second;

    fn declare(&self, keys: &mut Keys) {
        keys.read(SECOND, &self.0);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Second, Rejection> {
        transaction.get(SECOND, &self.0).ok_or("absent".into())
    }
}

fn things<R: Record>(version: u32) -> ApplicationBuilder {
    let table: Table<u64, R> = Table::new("things", &["id"]);
    Application::builder("shop", version).table(table).stream::<Look>("looks", 2)
}

fn first() -> Application {
    things::<First>(1).build().unwrap()
}

#[test]
fn an_older_row_gets_the_defaults_of_added_columns_in_transactions_and_exports() {
    let (mut key, mut row, mut json) = (Vec::new(), Vec::new(), Vec::new());
    first().tables()[0].encode_text(["5", "bolt", "200"], &mut key, &mut row).unwrap();
    let second = things::<Second>(2).upgrades(first()).build().unwrap();
    let columns = r#""name":"bolt","count":200,"limit":7,"note":null"#;

    second.tables()[0].row_to_json(&key, &row, &mut json).unwrap();
    assert_eq!(String::from_utf8(json).unwrap(), format!(r#"{{"id":5,{columns}}}"#));

    let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
    second.declare(StreamId(0), EventPayload::Value(b"5"), &mut declaration);
    second.apply(StreamId(0), declaration.packed(), 1, &|_| Some(&row), &mut effects);
    assert_eq!(
        effects.outcome().read().unwrap().members(),
        format!(r#""status":"applied",{columns}"#)
    );

    let cut_short = &row[..row.len() - 1];
    assert!(second.tables()[0].decode(&key, cut_short, |_, _| {}).is_err());
}

#[test]
fn a_version_that_could_not_read_the_earlier_ones_data_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct NoDefault {
        name: Option<String>,
        count: u8,
        #[serde(default)]
        limit: u64,
        note: Option<String>,
    }
    #[derive(Serialize, Deserialize)]
    struct Reordered {
        count: u8,
        name: Option<String>,
    }
    let same_table = || Application::builder("shop", 2).table(SECOND);
    let other: Table<u64, First> = Table::new("others", &["id"]);
    let cases = [
        (things::<First>(1), "higher version"),
        (things::<NoDefault>(2), "#[serde(default)]"),
        (things::<Reordered>(2), "add columns only at the end"),
        (Application::builder("shop", 2).table(other).stream::<Look>("looks", 2), "things"),
        (Application::builder("mall", 2).table(SECOND).stream::<Look>("looks", 2), "same name"),
        (same_table().stream::<Look>("looks", 3), "stream looks"),
        (same_table().stream::<Look>("peeks", 1).stream::<Look>("looks", 2), "stream looks"),
    ];
    for (builder, expected) in cases {
        let error = builder.upgrades(first()).build().err().expect(expected).to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// The first version's table, as its handlers go on naming it.
const FIRST: Table<u64, First> = Table::new("things", &["id"]);

/// A handler of the first version.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Old {
    Count(u64),
    Overwrite(u64),
    Recreate(u64),
}

impl Event for Old {
    type Output = Option<First>;

    fn declare(&self, keys: &mut Keys) {
        match self {
            Old::Count(id) | Old::Recreate(id) => keys.read_write(FIRST, id),
            Old::Overwrite(id) => keys.write(FIRST, id),
        };
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Option<First>, Rejection> {
        let mut row = First { name: Some("a longer name".into()), count: 1 };
        let (Old::Count(id) | Old::Overwrite(id) | Old::Recreate(id)) = self;
        match self {
            Old::Count(_) => row.count += transaction.get(FIRST, id).map_or(0, |it| it.count),
            Old::Overwrite(_) => transaction.put(FIRST, id, &First { name: None, count: 0 }),
            Old::Recreate(_) => transaction.delete(FIRST, id),
        }
        transaction.put(FIRST, id, &row);
        Ok(transaction.get(FIRST, id))
    }
}

#[test]
fn a_handler_that_does_not_know_of_a_column_leaves_its_value_even_once_its_version_is_gone() {
    let second = || things::<Second>(2).stream::<Old>("olds", 1);
    for builder in [second().upgrades(first()), second()] {
        let mut shop = Harness::new(builder.build().unwrap());
        shop.load_csv("things", "id,name,count,limit,note\n1,,5,300,x\n2,,5,301,y\n3,,5,302,z")
            .unwrap();
        assert_eq!(shop.send("olds", r#"{"count":1}"#)["count"], 6);
        for event in [r#"{"overwrite":2}"#, r#"{"recreate":3}"#, r#"{"count":4}"#] {
            assert_eq!(shop.send("olds", event)["count"], 1);
        }
        assert_eq!(
            shop.to_csv("things"),
            "id,name,count,limit,note\n1,a longer name,6,300,x\n2,a longer name,1,301,y\n\
             3,a longer name,1,7,\n4,a longer name,1,7,\n"
        );
        shop.put(FIRST, &1, &First { name: None, count: 9 });
        assert_eq!(shop.get(FIRST, &1).unwrap().count, 9);
        assert_eq!(shop.get(SECOND, &1).unwrap().limit, 300);
    }
}

#[test]
fn other_types_than_a_tables_own_neither_misread_its_rows_nor_get_round_its_checks() {
    #[derive(Serialize, Deserialize)]
    struct Retyped {
        name: Option<String>,
        count: i8,
    }
    #[derive(Serialize, Deserialize)]
    struct Checked {
        name: Option<String>,
        #[serde(deserialize_with = "even")]
        count: u8,
    }
    fn even<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        let number = u8::deserialize(from)?;
        if number % 2 == 0 { Ok(number) } else { Err(serde::de::Error::custom("it is odd")) }
    }
    let reason = |builder: ApplicationBuilder, stream, event| {
        let mut shop = Harness::new(builder.stream::<Old>("olds", 1).build().unwrap());
        shop.send(stream, event)["reason"].clone()
    };
    assert_eq!(reason(things::<Retyped>(1), "olds", r#"{"count":1}"#), "undeclared_access");
    assert_eq!(reason(things::<First>(1), "looks", "1"), "undeclared_access");
    assert_eq!(reason(things::<Checked>(1), "olds", r#"{"count":1}"#), "encoding_failed");
}
