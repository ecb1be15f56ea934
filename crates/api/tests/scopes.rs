//! An event may use any key under a parent or in a table that it has declared, within the limits.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Bound, RangeBounds};

use ledgerline_api::erased::{MAX_KEYS, MAX_LOOK_UPS, MAX_SCANNED_ROWS};
use ledgerline_api::{Application, Event, Harness, Keys, Rejection, Table, Transaction};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Line {
    text: String,
}

#[derive(Serialize, Deserialize)]
struct Link {
    next: u64,
}

type LineKey = (String, i32, u16);
type End = Bound<(String, i32)>;

const LINES: Table<LineKey, Line> = Table::new("lines", &["book", "page", "line"]).ordered_under(1);
const LINKS: Table<u64, Link> = Table::new("links", &["id"]);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Claim {
    ReadUnder(String),
    WriteUnder(String),
    UnderPage(String, i32),
    UnderLink(u64),
    Read(LineKey),
    AnyLine,
    AnyLink,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    Get(LineKey),
    Put(LineKey, String),
    Delete(LineKey),
    Book(String, bool, usize),
    Pages((End, End), bool, usize),
    Follow(u64),
    GetLinks(u64),
    AnyLinkOf(u64),
    Abort,
}

#[derive(Serialize, Deserialize)]
struct Script(Vec<Claim>, Vec<Step>);

impl Event for Script {
    type Output = Vec<Value>;

    fn declare(&self, keys: &mut Keys) {
        for claim in &self.0 {
            match claim {
                Claim::ReadUnder(book) => keys.read_under(LINES, book),
                Claim::WriteUnder(book) => keys.write_under(LINES, book),
                Claim::UnderPage(book, page) => keys.read_under(LINES, &(book.clone(), *page)),
                Claim::UnderLink(id) => keys.read_under(LINKS, id),
                Claim::Read(key) => keys.read(LINES, key),
                Claim::AnyLine => keys.read_write_any(LINES),
                Claim::AnyLink => keys.read_any(LINKS),
            };
        }
    }

    fn apply(&self, rows: &mut Transaction) -> Result<Vec<Value>, Rejection> {
        let mut seen = Vec::new();
        for step in self.1.iter().cloned() {
            match step {
                Step::Get(key) => seen.push(json!(rows.get(LINES, &key))),
                Step::Put(key, text) => rows.put(LINES, &key, &Line { text }),
                Step::Delete(key) => rows.delete(LINES, &key),
                Step::Book(book, false, count) => seen.push(json!(rows.first(LINES, &book, count))),
                Step::Book(book, true, count) => seen.push(json!(rows.last(LINES, &book, count))),
                Step::Pages(ends, false, count) => seen.push(json!(rows.first(LINES, ends, count))),
                Step::Pages(ends, true, count) => seen.push(json!(rows.last(LINES, ends, count))),
                Step::Follow(mut id) => {
                    while id != 0 {
                        id = rows.get(LINKS, &id).expect("no link is broken").next;
                    }
                }
                Step::GetLinks(count) => {
                    seen.push(json!(rows.get_many(LINKS, 0..count).iter().flatten().count()));
                }
                Step::AnyLinkOf(count) => {
                    for id in HashSet::<u64>::from_iter(1..count) {
                        rows.get(LINKS, &id).ok_or("unknown_link")?;
                    }
                }
                Step::Abort => return Err("aborted".into()),
            }
        }
        Ok(seen)
    }
}

fn ledger() -> Harness {
    let builder = Application::builder("books", 1).table(LINES).table(LINKS);
    Harness::new(builder.stream::<Script>("scripts", 1).build().unwrap())
}

fn send(ledger: &mut Harness, claims: &[Claim], steps: &[Step]) -> Value {
    ledger.send("scripts", serde_json::to_vec(&Script(claims.into(), steps.into())).unwrap())
}

fn line(book: &str, page: i32) -> LineKey {
    (book.into(), page, 0)
}

fn both(book: &str) -> [Claim; 2] {
    [Claim::ReadUnder(book.into()), Claim::WriteUnder(book.into())]
}

fn chain(ledger: &mut Harness, length: u64) {
    (0..length).for_each(|next| ledger.put(LINKS, &(next + 1), &Link { next }));
}

/// Runs the steps on a map, and returns what they saw unless they abort.
fn model(rows: &mut BTreeMap<LineKey, String>, steps: &[Step]) -> Option<Vec<Value>> {
    let (mut draft, mut seen) = (rows.clone(), Vec::new());
    for step in steps.iter().cloned() {
        let mut scan = |is_in: &dyn Fn(&LineKey) -> bool, descends, count| {
            let mut found = Vec::from_iter(draft.iter().filter(|(key, _)| is_in(key)));
            if descends {
                found.reverse();
            }
            seen.push(found.iter().take(count).map(|(k, it)| json!([k, {"text": it}])).collect());
        };
        match step {
            Step::Book(book, descends, count) => scan(&|key| key.0 == book, descends, count),
            Step::Pages(ends, descends, count) => {
                scan(&|key| key.0 == "a" && ends.contains(&("a".into(), key.1)), descends, count);
            }
            Step::Get(key) => seen.push(json!(draft.get(&key).map(|it| json!({"text": it})))),
            Step::Put(key, text) => _ = draft.insert(key, text),
            Step::Delete(key) => _ = draft.remove(&key),
            _ => return None,
        }
    }
    *rows = draft;
    Some(seen)
}

#[test]
fn gets_and_scans_see_the_rows_of_a_map_with_the_transactions_own_writes() {
    // Each name begins the next, so a scan that runs past its parent finds rows.
    const BOOKS: [&str; 4] = ["", "a", "a\0", "aa"];
    let book = || prop::sample::select(&BOOKS).prop_map(String::from);
    let page = || prop::sample::select(&[i32::MIN, -256, -1, 0, 255, 256]);
    let key = || (prop_oneof![Just("a".to_owned()), book()], page(), 0..2u16);
    let end = || {
        let prefix = || page().prop_map(|page| ("a".to_owned(), page));
        prop_oneof![prefix().prop_map(Bound::Included), prefix().prop_map(Bound::Excluded)]
    };
    let open = || Just(Bound::Unbounded);
    let ends = prop_oneof![(end(), end()), (end(), open()), (open(), end())];
    let step = prop_oneof![
        5 => key().prop_map(Step::Get),
        15 => (key(), "[a-z]{1,3}").prop_map(|(key, text)| Step::Put(key, text)),
        10 => key().prop_map(Step::Delete),
        5 => (book(), any::<bool>(), 0..5usize).prop_map(|it| Step::Book(it.0, it.1, it.2)),
        10 => (ends, any::<bool>(), 0..5usize).prop_map(|it| Step::Pages(it.0, it.1, it.2)),
        1 => Just(Step::Abort),
    ];
    let script = (any::<bool>(), key(), prop::collection::vec(step, 0..12));
    let checked = TestRunner::deterministic().run(&prop::collection::vec(script, 8), |scripts| {
        let (mut ledger, mut rows) = (ledger(), BTreeMap::new());
        for (is_whole_table, named, steps) in scripts {
            let mut claims = vec![Claim::Read(named)];
            match is_whole_table {
                true => claims.push(Claim::AnyLine),
                false => claims.extend(BOOKS.into_iter().flat_map(both)),
            }
            let result = send(&mut ledger, &claims, &steps);
            prop_assert_eq!(&result["output"], &json!(model(&mut rows, &steps)), "{}", result);
        }
        Ok(())
    });
    checked.unwrap();
}

#[test]
fn a_scope_gives_only_its_own_rights_on_its_own_keys() {
    let (read, write) = (Claim::ReadUnder("a".into()), Claim::WriteUnder("a".into()));
    let across = (Bound::Included(("a".into(), 0)), Bound::Included(("b".into(), 0)));
    for (claim, step, detail) in [
        (&read, Step::Put(line("a", 1), "x".into()), r#"write key ["a",1,0] of lines"#),
        (&read, Step::Get(line("aa", 1)), r#"read key ["aa",1,0] of lines"#),
        (&read, Step::Book("b".into(), false, 1), r#"read under "b" of lines"#),
        (&write, Step::Get(line("a", 1)), r#"read key ["a",1,0] of lines"#),
        (&write, Step::Delete(line("", 1)), r#"write key ["",1,0] of lines"#),
        (&write, Step::Book("a".into(), true, 1), r#"read under "a" of lines"#),
        (&Claim::AnyLink, Step::Get(line("a", 1)), r#"read key ["a",1,0] of lines"#),
        (&Claim::AnyLine, Step::Pages(across, false, 1), "under one parent, which is (book)"),
        (&Claim::UnderPage("a".into(), 1), Step::Abort, "under one parent, which is (book)"),
        (&Claim::UnderLink(1), Step::Abort, "links has no parents"),
    ] {
        let mut ledger = ledger();
        let claims = [claim.clone(), Claim::WriteUnder("z".into())];
        let result = send(&mut ledger, &claims, &[Step::Put(line("z", 1), "x".into()), step]);
        assert_eq!(result["reason"], "undeclared_access", "{result}");
        assert!(result["detail"].as_str().unwrap().contains(detail), "{result}");
        assert_eq!(ledger.get(LINES, &line("z", 1)), None);
    }
}

#[test]
fn a_chain_may_be_as_long_as_the_limit_and_a_longer_or_endless_one_writes_nothing() {
    let (mut ledger, most) = (ledger(), MAX_LOOK_UPS as u64);
    chain(&mut ledger, most + 1);
    ledger.put(LINKS, &1000, &Link { next: 1000 });
    for (page, first, is_applied) in [(1, most, true), (2, most + 1, false), (3, 1000, false)] {
        let claims = [Claim::AnyLink, Claim::WriteUnder("a".into())];
        let steps = [Step::Put(line("a", page), "x".into()), Step::Follow(first)];
        let result = send(&mut ledger, &claims, &steps);
        assert_eq!(result["reason"].as_str(), (!is_applied).then_some("too_many_look_ups"));
        assert_eq!(ledger.get(LINES, &line("a", page)).is_some(), is_applied);
    }
}

#[test]
fn getting_many_rows_is_one_look_up_and_each_counts_as_a_key() {
    let (mut ledger, most) = (ledger(), MAX_LOOK_UPS as u64);
    chain(&mut ledger, 300);
    let mut send = |steps: &[Step]| send(&mut ledger, &[Claim::AnyLink], steps);
    assert_eq!(send(&[Step::GetLinks(500), Step::Follow(most - 1)])["output"], json!([300]));
    assert_eq!(send(&[Step::GetLinks(500), Step::Follow(most)])["reason"], "too_many_look_ups");
    assert_eq!(send(&[Step::GetLinks(MAX_KEYS as u64 - 1)])["status"], "applied");
    assert_eq!(send(&[Step::GetLinks(MAX_KEYS as u64)])["reason"], "too_many_keys");
}

#[test]
fn a_scan_past_its_bound_is_rejected_however_few_rows_there_are() {
    let scan = |count| send(&mut ledger(), &both("a"), &[Step::Book("a".into(), false, count)]);
    assert_eq!(scan(MAX_SCANNED_ROWS)["status"], "applied");
    let result = scan(MAX_SCANNED_ROWS + 1);
    assert_eq!(result["reason"], "too_large");
    assert_eq!(result["detail"], "a scan of lines asks for 1001 rows, and the limit is 1000");
}

#[test]
#[should_panic(expected = "looked up or wrote different rows")]
fn the_harness_finds_look_ups_that_depend_on_a_hash_maps_order() {
    let mut ledger = ledger();
    chain(&mut ledger, 50);
    send(&mut ledger, &[Claim::AnyLink], &[Step::AnyLinkOf(50)]);
}
