//! A running ledger gives posted events their key, time and headers.

use std::sync::Arc;

use ledgerline::embedded::{EmbeddedLedger, Options};
use ledgerline::{Application, Event, Keys, Rejection, SourceRecord, Table, Transaction};
use serde::{Deserialize, Serialize};

const CELLS: Table<u32, Cell> = Table::new("cells", &["id"]);

#[derive(Serialize, Deserialize)]
struct Cell {
    value: u8,
}

#[derive(Deserialize)]
struct Echo {
    keys: u32,
    #[serde(skip)]
    seen: String,
}

impl Event for Echo {
    type Output = String;

    fn receive(&mut self, record: &SourceRecord) -> Result<(), Rejection> {
        let parts = [record.key(), record.header("Tenant"), record.header("traceparent")];
        let parts = parts.map(|part| String::from_utf8_lossy(part.unwrap_or(b"-")));
        self.seen = format!("{} {:?}", parts.join(" "), record.time_ms());
        Ok(())
    }

    fn declare(&self, keys: &mut Keys) {
        (0..self.keys).for_each(|id| _ = keys.read(CELLS, &id));
    }

    fn apply(&self, _: &mut Transaction) -> Result<String, Rejection> {
        Ok(self.seen.clone())
    }
}

async fn post_with_headers(url: String) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let post = async |headers: &[(&str, &str)], keys: u32, events: usize| {
        let request = client.post(format!("{url}/v1/streams/echoes/batch"));
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let body = format!("{{\"keys\":{keys}}}\n").repeat(events);
        let response = request.body(body).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    };
    while !client.get(format!("{url}/readyz")).send().await.unwrap().status().is_success() {}
    let all = [
        ("Ledgerline-Key", "card"),
        ("Ledgerline-Time", "7"),
        ("Ledgerline-Header", "Tenant=acme"),
        ("traceparent", "00-ab"),
    ];
    // The first batch declares too many keys for its epoch, so the hub declares them again.
    for (keys, events) in [(10_000, 300), (1, 5000)] {
        let (_, answer) = post(&all, keys, events).await;
        assert_eq!(answer.matches("card acme 00-ab Some(7)").count(), events);
    }
    let metrics = client.get(format!("{url}/metrics")).send().await.unwrap().text().await.unwrap();
    assert!(!metrics.contains("unplanned_epochs_total 0"));

    let long = "x".repeat(1000);
    assert_eq!(post(&[("Ledgerline-Key", &long)], 0, 10_000).await.0, 413);
    let (_, answer) = post(&[("traceparent", &long)], 0, 10_000).await;
    assert_eq!(answer.matches("- - - None").count(), 10_000);
    for mistake in [("Ledgerline-Time", "-1"), ("Ledgerline-Header", "Tenant")] {
        assert_eq!(post(&[mistake], 0, 1).await.0, 400);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn posted_events_see_their_key_time_and_headers_however_their_epoch_runs() {
    let folder = tempfile::tempdir().unwrap();
    let application = Application::builder("echo", 1).table(CELLS).stream::<Echo>("echoes", 1);
    let options = Options {
        dir: folder.path().into(),
        listen: Some("127.0.0.1:0".into()),
        memory_mib: Some(1024),
        ..Options::default()
    };
    let application = Arc::new(application.build().unwrap());
    let ledger = EmbeddedLedger::open(application, &options).await.unwrap();
    let url = format!("http://{}", ledger.address());
    ledger.run(post_with_headers(url)).await.unwrap();
}
