//! Secondary indexes, through the harness.

use std::time::Duration;

use ledgerline_api::{
    Application, ApplicationBuilder, Event, Harness, Index, Keys, Rejection, Table, Transaction,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Person {
    email: Option<String>,
    age: i32,
    #[serde(default = "usual_team")]
    team: u32,
}

#[derive(Serialize, Deserialize)]
struct OldPerson {
    email: Option<String>,
    age: i32,
}

fn usual_team() -> u32 {
    7
}

type Key = (u32, u64);
const PEOPLE: Table<Key, Person> = Table::new("people", &["firm", "id"]).ordered_under(1);
const OLD_PEOPLE: Table<Key, OldPerson> = Table::new("people", &["firm", "id"]).ordered_under(1);
const BY_EMAIL: Index<Key, Person, String> = Index::new("by_email", PEOPLE, &["email"]).unique();
const BY_TEAM: Index<Key, Person, (u32, u32)> =
    Index::new("by_team", PEOPLE, &["firm", "team"]).sorted_by(&["age"]);
const MINUTE: Duration = Duration::from_secs(60);

/// All are about firm 1.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Put(u64, Option<String>, i32, u32),
    PutOld(u64, Option<String>, i32),
    Delete(u64),
    ByEmail(String),
    Undeclared(String),
    First(u32, usize),
    Last(u32, usize),
    Only(Vec<String>),
    Reject(bool),
}

#[derive(Deserialize)]
struct Steps(Vec<Step>);

impl Event for Steps {
    type Output = Vec<u64>;

    fn declare(&self, keys: &mut Keys) {
        for step in &self.0 {
            match step {
                Step::Put(id, ..) | Step::PutOld(id, ..) => keys.write(PEOPLE, &(1, *id)),
                Step::Delete(_) => keys.write_under(PEOPLE, &1),
                Step::ByEmail(email) => keys.read_by(BY_EMAIL, email),
                Step::First(team, _) => keys.read_by(BY_TEAM, &(1, *team)),
                Step::Last(..) => keys.read_under(PEOPLE, &1),
                Step::Only(emails) => keys.changes_only(BY_EMAIL, emails),
                Step::Undeclared(_) | Step::Reject(_) => continue,
            };
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Vec<u64>, Rejection> {
        let mut found = Vec::new();
        for step in &self.0 {
            match *step {
                Step::Put(id, ref email, age, team) => {
                    transaction.put(PEOPLE, &(1, id), &Person { email: email.clone(), age, team });
                }
                Step::PutOld(id, ref email, age) => {
                    transaction.put(OLD_PEOPLE, &(1, id), &OldPerson { email: email.clone(), age });
                }
                Step::Delete(id) => transaction.delete(PEOPLE, &(1, id)),
                Step::ByEmail(ref email) | Step::Undeclared(ref email) => {
                    found.extend(transaction.get_by(BY_EMAIL, email));
                }
                Step::First(team, count) => {
                    found.extend(transaction.first_by(BY_TEAM, &(1, team), count))
                }
                Step::Last(team, count) => {
                    found.extend(transaction.last_by(BY_TEAM, &(1, team), count))
                }
                Step::Only(_) => {}
                Step::Reject(true) => return Err(Rejection::new("no").keeping_writes()),
                Step::Reject(false) => return Err("no".into()),
            }
        }
        Ok(found.into_iter().map(|((_, id), _)| id).collect())
    }
}

fn definition(version: u32, table: Table<Key, Person>) -> ApplicationBuilder {
    Application::builder("staff", version).table(table).stream::<Steps>("steps", 1)
}

fn ledger(table: Table<Key, Person>) -> Harness {
    let mut ledger =
        Harness::new(definition(1, table).index(BY_EMAIL).index(BY_TEAM).build().unwrap());
    let rows =
        "firm,id,email,age,team\n1,1,a,300,7\n1,2,b,-5,7\n1,300,,40,7\n1,129,,40,7\n2,5,,1,7";
    ledger.load_csv("people", rows).unwrap();
    ledger
}

/// The ids that the steps found, or the reason for their rejection.
fn run(ledger: &mut Harness, steps: Value) -> Value {
    let result = ledger.send("steps", steps.to_string());
    result.get("output").unwrap_or(&result["reason"]).clone()
}

fn holder(ledger: &Harness, email: &str) -> Option<u64> {
    ledger.rows_by(BY_EMAIL, &email.into()).pop().map(|((_, id), _)| id)
}

#[test]
fn rows_are_found_in_the_order_of_the_sorting_columns_and_then_of_their_keys() {
    let ledger = &mut ledger(PEOPLE);
    assert_eq!(run(ledger, json!([{"first": [7, 9]}])), json!([2, 129, 300, 1]));
    assert_eq!(
        run(ledger, json!([{"last": [7, 2]}, {"by_email": "b"}, {"by_email": ""}])),
        json!([1, 300, 2])
    );
    assert_eq!(run(ledger, json!([{"first": [7, 1001]}])), "too_large");
    assert_eq!(run(ledger, json!([{"last": [7, 1]}, {"undeclared": "a"}])), "undeclared_access");
}

#[test]
fn an_entry_follows_its_row_and_goes_with_it() {
    let ledger = &mut ledger(PEOPLE);
    run(ledger, json!([{"put": [1, "c", 0, 8]}, {"delete": 2}, {"put": [129, "d", 99, 7]}]));
    assert_eq!(["a", "b", "c", "d"].map(|it| holder(ledger, it)), [None, None, Some(1), Some(129)]);
    assert_eq!(run(ledger, json!([{"first": [7, 9]}, {"first": [8, 9]}])), json!([300, 129, 1]));
}

#[test]
fn a_look_up_sees_the_writes_of_its_own_transaction() {
    let steps = json!([{"delete": 2}, {"put": [129, null, 40, 8]}, {"put": [9, "b", 41, 7]},
        {"first": [7, 2]}, {"by_email": "b"}]);
    assert_eq!(run(&mut ledger(PEOPLE), steps), json!([300, 9, 9]));
}

#[test]
fn a_second_row_with_a_unique_value_rejects_its_event_but_two_rows_may_swap_theirs() {
    let ledger = &mut ledger(PEOPLE);
    let before = ledger.to_csv("people");
    let result = ledger.send("steps", json!([{"delete": 2}, {"put": [9, "a", 0, 7]}]).to_string());
    assert_eq!(
        result["detail"],
        r#"index by_email is unique, and the rows `1,1` and `1,9` of people would both have email "a""#
    );
    let both = json!([{"put": [8, "z", 0, 7]}, {"put": [9, "z", 0, 7]}, {"reject": true}]);
    assert_eq!(run(ledger, both), "not_unique");
    assert_eq!((ledger.to_csv("people"), holder(ledger, "b")), (before, Some(2)));
    run(ledger, json!([{"put": [1, "b", 0, 7]}, {"by_email": "b"}, {"put": [2, "a", 0, 7]}]));
    assert_eq!(["a", "b"].map(|it| holder(ledger, it)), [Some(2), Some(1)]);
    assert!(ledger.load_csv("people", "firm,id,email,age,team\n3,3,a,0,0").is_err());
}

#[test]
fn a_rejection_changes_entries_only_if_it_keeps_its_writes() {
    let ledger = &mut ledger(PEOPLE);
    run(ledger, json!([{"put": [1, "c", 0, 7]}, {"reject": false}]));
    run(ledger, json!([{"put": [2, "d", 0, 7]}, {"reject": true}]));
    assert_eq!(["a", "b", "c", "d"].map(|it| holder(ledger, it)), [Some(1), None, None, Some(2)]);
}

#[test]
fn an_event_that_breaks_its_promise_about_an_index_is_rejected() {
    let ledger = &mut ledger(PEOPLE);
    assert_eq!(run(ledger, json!([{"only": []}, {"put": [1, "a", 0, 8]}])), json!([]));
    assert_eq!(run(ledger, json!([{"only": ["c"]}, {"put": [1, "c", 0, 8]}])), "undeclared_access");
    assert_eq!(run(ledger, json!([{"only": ["c", "a"]}, {"put": [1, "c", 0, 8]}])), json!([]));
    assert_eq!(holder(ledger, "c"), Some(1));
}

#[test]
fn a_value_that_is_too_long_is_never_stored_and_never_found() {
    let (ledger, long) = (&mut ledger(PEOPLE), "x".repeat(2000));
    assert_eq!(run(ledger, json!([{"put": [1, long, 0, 7]}])), "too_large");
    assert_eq!(run(ledger, json!([{"by_email": long}])), json!([]));
}

#[test]
fn an_entry_lives_exactly_as_long_as_its_row() {
    let ledger = &mut ledger(PEOPLE.expires_after(2 * MINUTE));
    ledger.pass_time(MINUTE);
    run(ledger, json!([{"put": [1, "a", 300, 7]}]));
    ledger.pass_time(MINUTE);
    assert_eq!(run(ledger, json!([{"put": [9, "a", 0, 7]}])), "not_unique");
    assert_eq!(run(ledger, json!([{"put": [9, "b", 0, 7]}, {"first": [7, 9]}])), json!([9, 1]));
    ledger.pass_time(MINUTE);
    assert_eq!(holder(ledger, "a"), None);
}

#[test]
fn older_handlers_and_older_rows_have_entries_by_the_columns_that_they_lack() {
    let ledger = &mut ledger(PEOPLE);
    run(ledger, json!([{"put": [1, "a", 1, 8]}]));
    run(ledger, json!([{"put_old": [1, "c", 2]}, {"put_old": [9, null, -9]}]));
    assert_eq!(
        run(ledger, json!([{"first": [8, 9]}, {"first": [7, 1]}, {"by_email": "c"}])),
        json!([1, 9, 1])
    );

    let old = Application::builder("staff", 1).table(OLD_PEOPLE).stream::<Steps>("steps", 1);
    let new = definition(2, PEOPLE).index(BY_TEAM).upgrades(old.build().unwrap()).build().unwrap();
    let entry = |version: &Application, fields: &str| {
        let (mut key, mut row) = Default::default();
        version.tables()[0].encode_text(fields.split(','), &mut key, &mut row).unwrap();
        new.tables()[1].entry_for(&new.tables()[0], (&key, &row)).unwrap().unwrap()
    };
    assert_eq!(entry(new.earlier().unwrap(), "1,1,a,30"), entry(&new, "1,1,a,30,7"));
}

#[test]
fn entries_keep_their_stored_form() {
    let application = definition(1, PEOPLE).index(BY_EMAIL).index(BY_TEAM).build().unwrap();
    let ([people, indexes @ ..], mut key, mut row) = (application.tables(), vec![], vec![]) else {
        unreachable!()
    };
    people.encode_text(["1", "2", "a", "0", "7"], &mut key, &mut row).unwrap();
    let forms: [&[u8]; 2] = [b"\x01a\0\0\0\0\0\0", b"\x01\0\0\x07\0\0\x80\x81\x02\0\0"];
    for (index, form) in indexes.iter().zip(forms) {
        let entry = index.entry_for(people, (&key, &row)).unwrap().unwrap();
        assert_eq!(&entry[3..], form);
        assert_eq!(index.key_from_text(&index.key_to_text(&entry).unwrap()).unwrap(), entry);
    }
}

#[test]
fn a_mistaken_index_is_refused_with_what_to_change() {
    let refusal = |builder: ApplicationBuilder| builder.build().err().unwrap().to_string();
    let with = |index: Index<Key, Person, u32>| definition(1, PEOPLE).index(index);
    let index = |columns| Index::new("by_team", PEOPLE, columns);
    let first = || with(index(&["team"])).build().unwrap();
    for (builder, saying) in [
        (with(index(&["squad"])), "has no column squad"),
        (with(index(&["age"])), "its value's type must be"),
        (with(index(&["firm", "team"])), "its value's type must be"),
        (with(index(&[])), "its value's type must be"),
        (with(index(&["team"]).sorted_by(&["email"])), "column email has no order"),
        (with(index(&["team"]).sorted_by(&["age"]).unique()), "remove sorted_by"),
        (with(Index::new("people", PEOPLE, &["team"])), "used twice"),
        (Application::builder("staff", 1).index(BY_EMAIL), "no table people is added before it"),
        (definition(2, PEOPLE).upgrades(first()), "keep that index"),
        (definition(2, PEOPLE).index(index(&["firm"])).upgrades(first()), "add a new index"),
    ] {
        let refusal = refusal(builder);
        assert!(refusal.contains(saying), "{refusal}");
    }
    assert_ne!(
        first().fingerprint(),
        with(index(&["team"]).unique()).build().unwrap().fingerprint()
    );
}

#[test]
fn a_refused_step_is_the_reason_and_not_the_repeated_value_that_follows_from_it() {
    let (ledger, take) = (&mut ledger(PEOPLE), json!({"put": [9, "a", 0, 7]}));
    let refused = json!([{"undeclared": "a"}, {"first": [7, 1001]},
        {"put": [1, "x".repeat(1024), 0, 7]}]);
    let reasons = [0, 1, 2].map(|step| run(ledger, json!([refused[step], take])));
    assert_eq!(reasons, ["undeclared_access", "too_large", "too_large"]);
}
