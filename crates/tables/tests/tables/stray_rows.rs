//! Rows that fit their table's types, but that nobody meant to load.

use ledgerline_api::Timers;

use super::*;

#[derive(Serialize, Deserialize)]
struct Customer {
    email: String,
    credit: Option<i64>,
}

/// How many rows one table's file gives.
fn load(table: &str, text: &str) -> Result<u64, String> {
    let customers = Table::<String, Customer>::new("customers", &["name"]);
    let shop = Application::builder("shop", 1).table(customers).stream::<Erase>("erasures", 1);
    let shop = Arc::new(shop.timers(Timers::<Erase>::of("erasures")).build().unwrap());
    let folder = folder_with(&[(&format!("{table}.csv"), text.as_bytes())]);
    convert(&shop, folder.path(), Format::Csv).map(|(_, snapshot)| snapshot.rows[table])
}

#[test]
fn a_spreadsheets_empty_row_is_skipped_and_its_totals_are_refused() {
    let with = |row| load("customers", &format!("name,email,credit\nann,a@example.com,5\n{row}\n"));
    assert_eq!([",,", " , ,", r#""","","#, r#""Total",,5"#].map(with), [1, 1, 2, 2].map(Ok));
    let refusal = with("Total,,5").unwrap_err();
    assert!(refusal.contains("line 3") && refusal.contains("row of totals"), "{refusal}");
}

#[test]
fn a_timer_whose_event_its_stream_cannot_parse_is_refused() {
    let with =
        |event| load("erasures_timers", &format!("name,format,due_ms,event\na,1,5,{event}\n"));
    assert_eq!(with(r#""{""id"":1}""#), Ok(1));
    let refusal = with(r#""{""Id"":1}""#).unwrap_err();
    assert!(refusal.contains("line 2") && refusal.contains("missing field `id`"), "{refusal}");
}
