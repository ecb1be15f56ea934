//! Huge rows and results take no more of a node's memory than its share for answers.

use std::sync::Arc;

use ledgerline::embedded::{EmbeddedLedger, Options};
use ledgerline::{Application, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::json;

const PAGES: Table<u32, Page> = Table::new("pages", &["id"]);
const PAGE_BYTES: usize = 60_000;
/// The smallest node has 32 MiB for answers.
const FEW: usize = 400;
const TOO_MANY: usize = 700;

#[derive(Serialize, Deserialize)]
struct Page {
    text: String,
}

#[derive(Deserialize)]
struct Print {}

impl Event for Print {
    type Output = Page;

    fn declare(&self, keys: &mut Keys) {
        keys.write(PAGES, &1);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Page, Rejection> {
        let page = Page { text: "x".repeat(PAGE_BYTES) };
        transaction.put(PAGES, &1, &page);
        Ok(page)
    }
}

async fn ask_for_too_much_and_then_for_less(url: String) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let post = async |path: &str, body: String| {
        let response = client.post(format!("{url}{path}")).body(body).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    };
    while !client.get(format!("{url}/readyz")).send().await.unwrap().status().is_success() {}
    let print = |count| post("/v1/streams/prints/batch", "{}\n".repeat(count));
    let rows = |count| json!({"rows": vec![json!({"table": "pages", "key": 1}); count]});
    let read = |count| post("/v1/reads", rows(count).to_string());

    let (status, answer) = print(TOO_MANY).await;
    assert!(status == 504 && answer.contains("smaller batches"), "{status}");
    let (status, answer) = read(TOO_MANY).await;
    assert!(status == 413 && answer.contains("fewer rows"), "{status}");
    // Each of these fits only if those before it gave their room back.
    for (status, answer) in [print(FEW).await, read(FEW).await, print(FEW).await] {
        assert!(status == 200 && answer.len() > FEW * PAGE_BYTES, "{status}");
    }
}

#[test]
fn answers_that_outgrow_their_share_are_refused_and_give_their_room_back() {
    let folder = tempfile::tempdir().unwrap();
    let application = Application::builder("press", 1).table(PAGES).stream::<Print>("prints", 1);
    let options = Options {
        dir: folder.path().into(),
        listen: Some("127.0.0.1:0".into()),
        memory_mib: Some(1024),
        ..Options::default()
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let application = Arc::new(application.build().unwrap());
        let ledger = EmbeddedLedger::open(application, &options).await.unwrap();
        let url = format!("http://{}", ledger.address());
        ledger.run(ask_for_too_much_and_then_for_less(url)).await.unwrap();
    });
}
