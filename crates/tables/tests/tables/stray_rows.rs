//! Rows that fit their table's types, but that nobody meant to load.

use ledgerline_api::Timers;

use super::*;

#[derive(Serialize, Deserialize)]
struct Customer {
    email: String,
    credit: Option<i64>,
}

fn shop() -> Arc<Application> {
    let customers = Table::<String, Customer>::new("customers", &["name"]);
    let shop = Application::builder("shop", 1).table(customers).stream::<Erase>("erasures", 1);
    Arc::new(shop.timers(Timers::<Erase>::of("erasures")).build().unwrap())
}

/// How many rows one table's file gives.
fn load(table: &str, text: &str) -> Result<u64, String> {
    let folder = folder_with(&[(&format!("{table}.csv"), text.as_bytes())]);
    convert(&shop(), folder.path(), Format::Csv).map(|(_, snapshot)| snapshot.rows[table])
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

#[test]
fn loaded_events_that_were_enqueued_are_due_in_their_order_even_if_this_clock_is_years_ahead() {
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    // The older event is of an earlier ledger, so its name sorts last.
    let names = [format!("~{:038x}:key", 9 << 8), format!("~{:038x}:key", 0), "timer".into()];
    let mut text = "name,format,due_ms,event\n".to_owned();
    for (name, due_ms) in names.iter().zip([now_ms - 60_000, now_ms, now_ms]) {
        text += &format!("{name},1,{due_ms},\"{{\"\"id\"\":1}}\"\n");
    }
    let folder = folder_with(&[("erasures_timers.csv", text.as_bytes())]);
    let (export, _) = convert(&shop(), folder.path(), Format::Csv).unwrap();
    let rows = std::fs::read_to_string(export.path().join("erasures_timers.csv")).unwrap();
    let [older_ms, newer_ms, timer_ms] = names.map(|name| -> u64 {
        let row = rows.lines().find(|row| row.contains(&name)).unwrap();
        row.split(',').nth(2).unwrap().parse().unwrap()
    });
    assert!(0 < older_ms && older_ms < newer_ms && newer_ms < now_ms / 2, "{rows}");
    assert_eq!(timer_ms, now_ms);
}
