//! How serde types become columns, and which definitions are refused.

use std::num::NonZeroU32;

use ledgerline_api::erased::{Cell, ColumnKind, RowError, TableSchema, slot_of};
use ledgerline_api::{
    Application, ApplicationBuilder, Event, Harness, Keys, Placement, Record, Rejection, Table,
    Transaction,
};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Email(String);

impl TryFrom<String> for Email {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.contains('@') { Ok(Self(text)) } else { Err("an email address has an @") }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Guest,
    TeamLead,
}

#[derive(Serialize, Deserialize)]
struct Member {
    email: Email,
    role: Role,
    #[serde(rename = "seats")]
    seat_count: NonZeroU32,
    active: bool,
    score: Option<i8>,
}

#[derive(Serialize, Deserialize)]
struct One<T> {
    value: T,
}

#[derive(Serialize, Deserialize)]
struct Sparse {
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
}

const TEAMS: Table<u64, One<u64>> = Table::new("teams", &["id"]);
const MEMBERS: Table<(u64, String), Member> =
    Table::new("members", &["team", "name"]).placed_by(|(team, _)| Placement::of(team));
const SPARSE: Table<u64, Sparse> = Table::new("sparse", &["id"]);

#[derive(Deserialize)]
struct PutNote(Option<String>);

impl Event for PutNote {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.write(SPARSE, &0);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        transaction.put(SPARSE, &0, &Sparse { note: self.0.clone() });
        Ok(())
    }
}

fn builder() -> ApplicationBuilder {
    Application::builder("club", 1).stream::<PutNote>("notes", 1)
}

fn club() -> Application {
    builder().table(MEMBERS).table(TEAMS).table(SPARSE).build().unwrap()
}

fn encode(table: &TableSchema, line: &str) -> Result<(Vec<u8>, Vec<u8>), RowError> {
    let (mut key, mut row) = Default::default();
    table.encode_text(line.split(','), &mut key, &mut row).map(|()| (key, row))
}

fn refusal(builder: ApplicationBuilder) -> String {
    builder.build().err().expect("the definition is refused").to_string()
}

fn table_refusal<K: Record, R: Record>(key_columns: &'static [&'static str]) -> String {
    refusal(builder().table(Table::<K, R>::new("t", key_columns)))
}

#[test]
fn columns_are_found_even_behind_types_that_validate() {
    use ColumnKind::{Bool, I64, Text, U64};
    let club = club();
    let columns =
        club.tables()[0].columns().iter().map(|column| (column.name, column.kind, column.nullable));
    let expected = [
        ("team", U64, false),
        ("name", Text, false),
        ("email", Text, false),
        ("role", Text, false),
        ("seats", U64, false),
        ("active", Bool, false),
        ("score", I64, true),
    ];
    assert_eq!(Vec::from_iter(columns), expected);
}

#[test]
fn a_row_is_shown_as_one_json_object() {
    let club = club();
    let members = &club.tables()[0];
    let (key, row) = encode(members, "7,\"Ann\",a@b,team_lead,2,true,").unwrap();
    let mut json = Vec::new();
    members.row_to_json(&key, &row, &mut json).unwrap();
    let expected = json!({
        "team": 7, "name": "\"Ann\"", "email": "a@b", "role": "team_lead", "seats": 2, "active": true, "score": null
    });
    assert_eq!(serde_json::from_slice::<Value>(&json).unwrap(), expected);
}

#[test]
fn every_spelling_of_a_key_finds_the_same_row() {
    let club = club();
    let members = &club.tables()[0];
    let key = members.key_from_text("7,Lee, Ann").unwrap();
    for json in
        [json!([7, "Lee, Ann"]), json!(["7", "Lee, Ann"]), json!({"name": "Lee, Ann", "team": 7})]
    {
        assert_eq!(members.key_from_json(&json).unwrap(), key);
    }
    for json in
        [json!(7), json!([7, "a", 1]), json!([7.5, "a"]), json!([-7, "a"]), json!({"team": 7})]
    {
        assert!(members.key_from_json(&json).is_err(), "{json}");
    }
}

#[test]
fn a_bad_cell_is_refused_with_its_column() {
    let club = club();
    for (line, message) in [
        ("x,Ann,a@b,guest,2,true,1", "column team: expected an integer from 0"),
        ("7,Ann,ab,guest,2,true,1", "column email: an email address has an @"),
        ("7,Ann,a@b,owner,2,true,1", "column role: unknown variant `owner`"),
        ("7,Ann,a@b,guest,0,true,1", "column seats: invalid value"),
        ("7,Ann,a@b,guest,2,yes,1", "column active: expected true or false, found \"yes\""),
        ("7,Ann,a@b,guest,2,true,128", "column score: invalid value"),
        ("7,Ann,a@b,guest,2,true", "column score: the value is missing"),
        ("7,Ann,a@b,guest,2,true,1,1", "expected only 7 values"),
        (&format!("7,{},a@b,guest,2,true,1", "n".repeat(2000)), "a key of members has 2006 bytes"),
        (&format!("7,Ann,{},guest,2,true,1", "@".repeat(70_000)), "the row has 70008 bytes"),
    ] {
        let error = encode(&club.tables()[0], line).unwrap_err().to_string();
        assert!(error.starts_with(message), "{error}");
    }
}

#[test]
fn placed_rows_share_their_parents_slot_and_parents_are_spread() {
    let club = club();
    let slot =
        |table: usize, key: String| slot_of(&club.tables()[table].key_from_text(&key).unwrap());
    let mut slots = std::collections::BTreeSet::new();
    for team in 0..100 {
        assert_eq!(slot(0, format!("{team},member {team}")), slot(1, team.to_string()));
        slots.insert(slot(1, team.to_string()));
    }
    assert!(slots.len() > 90);
}

#[test]
fn a_type_that_is_not_flat_columns_is_refused_when_the_application_is_built() {
    #[derive(Serialize, Deserialize)]
    enum WithData {
        Plain,
        Carrying(u8),
    }
    #[derive(Serialize, Deserialize)]
    struct Aliased {
        #[serde(alias = "old")]
        new: u8,
    }
    #[derive(Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        inner: One<u8>,
    }
    const UNSUPPORTED: &str = "table t: column value is unsupported: a column is a bool";
    for (refusal, message) in [
        (table_refusal::<u64, One<f64>>(&["id"]), UNSUPPORTED),
        (table_refusal::<u64, One<Vec<f64>>>(&["id"]), UNSUPPORTED),
        (table_refusal::<u64, One<(u8, String)>>(&["id"]), UNSUPPORTED),
        (table_refusal::<u64, One<One<f32>>>(&["id"]), "unsupported: in value, a column is a bool"),
        (table_refusal::<Vec<u64>, One<u8>>(&["id"]), "can't be an Option, a list or a struct"),
        (table_refusal::<u64, One<WithData>>(&["id"]), UNSUPPORTED),
        (table_refusal::<u64, One<Option<Option<u8>>>>(&["id"]), UNSUPPORTED),
        (table_refusal::<u64, Aliased>(&["id"]), "alias"),
        (table_refusal::<u64, Flattened>(&["id"]), "a row must be a struct"),
        (table_refusal::<u64, u64>(&["id"]), "a row must be a struct"),
        (table_refusal::<Option<u64>, One<u8>>(&["id"]), "can't be an Option"),
        (table_refusal::<(u64, u64), One<u8>>(&["id"]), "its key has 2 columns, but 1 are named"),
        (table_refusal::<(Email, u64), One<u8>>(&["a", "b"]), "make the key a struct"),
        (table_refusal::<u64, One<u8>>(&["value"]), "column name \"value\" is used twice"),
    ] {
        assert!(refusal.contains(message), "{refusal}");
    }
}

#[test]
fn unusable_names_and_streams_are_refused() {
    for (builder, message) in [
        (builder().table(TEAMS).table(TEAMS), "table name \"teams\" is used twice"),
        (builder().stream::<PutNote>("notes", 2), "stream name \"notes\" is used twice"),
        (builder().stream::<PutNote>("notes.results", 1), "must be 1 to 100 letters"),
        (builder().stream::<PutNote>("more", 0), "needs at least one partition"),
        (Application::builder("club", 1), "streams"),
    ] {
        let refusal = refusal(builder);
        assert!(refusal.contains(message), "{refusal}");
    }
}

#[test]
fn a_row_that_could_not_be_read_back_is_never_stored() {
    let mut ledger = Harness::new(club());
    assert_eq!(ledger.send("notes", r#""hello""#), json!({"status": "applied"}));
    assert_eq!(ledger.send("notes", "null")["reason"], "encoding_failed");
    assert_eq!(ledger.to_csv("sparse"), "id,note\n0,hello\n");
}

#[test]
fn the_fingerprint_follows_the_definition() {
    let fingerprint = |builder: ApplicationBuilder| builder.build().unwrap().fingerprint();
    let usual = fingerprint(builder().table(TEAMS));
    assert_eq!(usual, fingerprint(builder().table(TEAMS)));
    for changed in [
        Application::builder("club", 2).stream::<PutNote>("notes", 1).table(TEAMS),
        Application::builder("clubs", 1).stream::<PutNote>("notes", 1).table(TEAMS),
        Application::builder("club", 1).stream::<PutNote>("notes", 2).table(TEAMS),
        builder().table(Table::<u64, One<i64>>::new("teams", &["id"])),
        builder().table(Table::<u64, One<u64>>::new("teams", &["team"])),
    ] {
        assert_ne!(usual, fingerprint(changed));
    }
}

proptest! {
    #[test]
    fn cells_survive_storage(team: u64, name in ".{0,20}", seats in 1..=u32::MAX, active: bool, score: Option<i8>) {
        let cells = [
            Cell::U64(team),
            Cell::Text(&name),
            Cell::Text("a@b"),
            Cell::Text("team_lead"),
            Cell::U64(seats.into()),
            Cell::Bool(active),
            score.map_or(Cell::Null, |score| Cell::I64(score.into())),
        ];
        let (club, mut key, mut row, mut visited) = (club(), Vec::new(), Vec::new(), 0);
        club.tables()[0].encode(cells, &mut key, &mut row).unwrap();
        club.tables()[0].decode(&key, &row, |index, cell| {
            assert_eq!(cell, cells[index]);
            visited += 1;
        }).unwrap();
        prop_assert_eq!(visited, cells.len());
    }

    #[test]
    fn damaged_bytes_never_make_decoding_panic(place: prop::sample::Index, byte: u8, cut: prop::sample::Index) {
        let club = club();
        let members = &club.tables()[0];
        let (key, row) = encode(members, "7,Ann,a@b,guest,2,true,1").unwrap();
        let mut bytes = [key, row].concat();
        *place.get_mut(&mut bytes) = byte;
        let (key, row) = bytes.split_at(cut.index(bytes.len()));
        let _ = members.row_to_json(key, row, &mut Vec::new());
    }
}
