//! An ordered table is read over HTTP a page at a time, wherever its rows happen to be.

use std::path::Path;
use std::sync::Arc;

use ledgerline::embedded::{EmbeddedLedger, Options};
use ledgerline::{Application, Decimal, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const ENTRIES: Table<(String, i64), Entry> =
    Table::new("entries", &["account", "number"]).ordered_under(1);
const TOTALS: Table<String, Entry> = Table::new("totals", &["account"]);

#[derive(Serialize, Deserialize)]
struct Entry {
    amount: Decimal<2>,
    memo: Vec<u8>,
}

#[derive(Deserialize)]
struct Edit {
    account: String,
    numbers: Vec<i64>,
    /// Without it, the entries are deleted.
    memo_bytes: Option<usize>,
}

impl Event for Edit {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        self.numbers.iter().for_each(|&it| _ = keys.write(ENTRIES, &(self.account.clone(), it)));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        for &number in &self.numbers {
            let (key, amount) = ((self.account.clone(), number), number.into());
            match self.memo_bytes {
                Some(bytes) => {
                    transaction.put(ENTRIES, &key, &Entry { amount, memo: vec![0; bytes] })
                }
                None => transaction.delete(ENTRIES, &key),
            }
        }
        Ok(())
    }
}

struct Client(reqwest::Client, String);

impl Client {
    async fn post(&self, path: &str, body: String) {
        let response = self.0.post(format!("{}{path}", self.1)).body(body).send().await.unwrap();
        response.error_for_status().unwrap();
    }

    async fn edit(&self, account: &str, numbers: impl Iterator<Item = i64>, memo: Option<usize>) {
        let event =
            json!({"account": account, "numbers": Vec::from_iter(numbers), "memo_bytes": memo});
        self.post("/v1/streams/edits/events", event.to_string()).await;
    }

    async fn get(&self, path: &str) -> (u16, Value) {
        let response = self.0.get(format!("{}{path}", self.1)).send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap_or_default())
    }

    /// The numbers on each page, to the last.
    async fn pages(&self, query: &str) -> Vec<Vec<i64>> {
        let (mut pages, mut cursor) = (Vec::new(), String::new());
        loop {
            let (status, page) =
                self.get(&format!("/v1/tables/entries/rows?{query}{cursor}")).await;
            assert_eq!(status, 200, "{page}");
            let rows = page["rows"].as_array().unwrap().iter();
            pages.push(rows.map(|row| row["number"].as_i64().unwrap()).collect());
            let Some(next) = page["next"].as_str() else { return pages };
            cursor = format!("&cursor={next}");
        }
    }

    async fn expect(&self, query: &str, mut numbers: Vec<i64>) {
        for order in ["asc", "desc"] {
            let pages = self.pages(&format!("{query}&limit=50&order={order}")).await;
            assert_eq!(pages, Vec::from_iter(numbers.chunks(50)), "{query}, {order}");
            numbers.reverse();
        }
    }
}

fn with_ledger(folder: &Path, test: impl AsyncFnOnce(Client)) {
    let tables = Application::builder("bank", 1).table(ENTRIES).table(TOTALS);
    let application = Arc::new(tables.stream::<Edit>("edits", 1).build().unwrap());
    let (listen, memory_mib) = (Some("127.0.0.1:0".into()), Some(1024));
    let options = Options { dir: folder.into(), listen, memory_mib, ..Options::default() };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let ledger = EmbeddedLedger::open(application, &options).await.unwrap();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let client = Client(http, format!("http://{}", ledger.address()));
        let run = async {
            while client.get("/readyz").await.0 != 200 {}
            test(client).await;
        };
        ledger.run(run).await.unwrap();
    });
}

#[test]
fn pages_merge_stored_rows_with_later_writes_and_deletes_and_outlast_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let left = || (-300..300).filter(|it| (it % 2 == 0 || *it >= 200) && !(-100..100).contains(it));
    with_ledger(folder.path(), async |client| {
        client.edit("a", (-300..300).step_by(2), Some(1)).await;
        client.edit("a, b", 7..9, Some(2)).await;
        client.post("/v1/checkpoints?wait_ms=300000", String::new()).await;
    });
    with_ledger(folder.path(), async |client| {
        client.edit("a", 200..300, Some(1)).await;
        client.edit("a", -100..100, None).await;
        client.expect("prefix=a", left().collect()).await;
        client.expect("prefix=a&min=-104&max=101", vec![-104, -102, 100]).await;
        for nothing in ["prefix=b", "prefix=", "prefix=a&min=5&max=-500", "prefix=a,1"] {
            assert_eq!(client.pages(nothing).await, [[0; 0]], "{nothing}");
        }
        let (_, page) = client.get("/v1/tables/entries/rows?prefix=a%2C+b&limit=1").await;
        let row = json!({"account": "a, b", "number": 7, "amount": "7.00", "memo": "AAA="});
        assert_eq!(page["rows"], json!([row]));
    });
    with_ledger(folder.path(), async |client| client.expect("prefix=a", left().collect()).await);
}

#[test]
fn large_rows_make_short_pages_that_miss_none() {
    with_ledger(tempfile::tempdir().unwrap().path(), async |client| {
        client.edit("a", 0..40, Some(60_000)).await;
        let pages = client.pages("prefix=a&limit=1000").await;
        assert_eq!((pages.len(), pages.concat()), (3, (0..40).collect()));
    });
}

#[test]
fn a_bad_request_for_a_page_names_its_mistake() {
    with_ledger(tempfile::tempdir().unwrap().path(), async |client| {
        client.edit("a", 0..2, Some(0)).await;
        let (_, page) = client.get("/v1/tables/entries/rows?prefix=a&limit=1").await;
        let cursor = page["next"].as_str().unwrap();
        for (path, message) in [
            ("totals/rows?prefix=a", "is not ordered"),
            ("entries/rows", "`prefix`: it is missing"),
            ("entries/rows?prefix=a,1,2", "at least account, and at most account,number"),
            ("entries/rows?prefix=%ff", "not UTF-8"),
            (&format!("entries/rows?prefix={}", "a".repeat(1020)), "longer than any key"),
            ("entries/rows?prefix=a&limit=0", "expected 1 to 1000"),
            ("entries/rows?prefix=a&limit=1001", "expected 1 to 1000"),
            ("entries/rows?prefix=a&order=up", "expected asc or desc"),
            ("entries/rows?prefix=a&min=x", "`min`: column number: expected an integer"),
            ("entries/rows?prefix=a&offset=3", "takes only prefix"),
            (&format!("entries/rows?prefix=b&cursor={cursor}"), "of this table and prefix"),
        ] {
            let (status, error) = client.get(&format!("/v1/tables/{path}")).await;
            assert!(status == 400 && error.to_string().contains(message), "{path}: {error}");
        }
    });
}
