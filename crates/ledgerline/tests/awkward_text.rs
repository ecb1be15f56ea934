//! Text that a client chooses never changes which row or result an answer is about.

use std::sync::Arc;

use ledgerline::embedded::{EmbeddedLedger, Options};
use ledgerline::{Application, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

const ACCOUNTS: Table<(String, String), Account> = Table::new("accounts", &["owner", "name"]);
const NAMES: Table<String, Account> = Table::new("names", &["name"]);

#[derive(Serialize, Deserialize)]
struct Account {
    balance: u64,
}

#[derive(Deserialize)]
struct Open {
    key: (String, String),
    balance: u64,
    /// It becomes the output, as it was sent.
    memo: Option<Box<RawValue>>,
}

impl Event for Open {
    type Output = Option<Box<RawValue>>;

    fn declare(&self, keys: &mut Keys) {
        keys.write(ACCOUNTS, &self.key).write(NAMES, &self.key.1);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Self::Output, Rejection> {
        transaction.put(ACCOUNTS, &self.key, &Account { balance: self.balance });
        transaction.put(NAMES, &self.key.1, &Account { balance: self.balance });
        Ok(self.memo.clone())
    }
}

struct Client(reqwest::Client, String);

impl Client {
    async fn post(&self, path: &str, body: String) -> String {
        let response = self.0.post(format!("{}{path}", self.1)).body(body).send().await.unwrap();
        response.error_for_status().unwrap().text().await.unwrap()
    }

    async fn get(&self, path: &str) -> (u16, String) {
        let response = self.0.get(format!("{}{path}", self.1)).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }
}

fn with_ledger(test: impl AsyncFnOnce(Client)) {
    let folder = tempfile::tempdir().unwrap();
    let application =
        Application::builder("bank", 1).table(ACCOUNTS).table(NAMES).stream::<Open>("opens", 1);
    let options = Options {
        dir: folder.path().into(),
        listen: Some("127.0.0.1:0".into()),
        memory_mib: Some(1024),
        ..Options::default()
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let application = Arc::new(application.build().unwrap());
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
fn an_escaped_comma_in_a_url_belongs_to_its_column() {
    with_ledger(async |client| {
        let keys = [("Acme,Inc", "main"), ("Acme", "Inc,main"), ("Zoë", "50%2C"), ("a/b", "")];
        for (balance, key) in keys.into_iter().enumerate() {
            let event = json!({"key": key, "balance": balance});
            client.post("/v1/streams/opens/events", event.to_string()).await;
        }
        for (key, expected) in [
            ("Acme%2CInc,main", Ok(0)),
            ("Acme%2cInc,main", Ok(0)),
            ("Acme,Inc%2Cmain", Ok(1)),
            ("Acme,Inc,main", Ok(1)),
            ("Zo%C3%AB,50%252C", Ok(2)),
            ("Zo%C3%AB%2C50%252C", Ok(2)),
            ("a%2Fb,", Ok(3)),
            ("Acme%2CInc%2Cmain", Err(400)),
            ("Acme%2CInc,other", Err(404)),
            ("Acme", Err(404)),
        ] {
            let (status, body) = client.get(&format!("/v1/tables/accounts/rows/{key}")).await;
            let row: Value = serde_json::from_str(&body).unwrap();
            assert_eq!(row["balance"].as_u64().ok_or(status), expected, "{key}");
        }
    });
}

#[test]
fn a_url_reaches_the_row_whose_key_is_empty() {
    with_ledger(async |client| {
        assert_eq!(client.get("/v1/tables/names/rows/").await.0, 404);
        let event = json!({"key": ["Acme", ""], "balance": 7});
        client.post("/v1/streams/opens/events", event.to_string()).await;
        let (status, row) = client.get("/v1/tables/names/rows/").await;
        assert_eq!((status, row.trim()), (200, r#"{"name":"","balance":7}"#));
    });
}

#[test]
fn json_that_an_application_passes_on_can_neither_split_nor_forge_a_result() {
    with_ledger(async |client| {
        let nested = json!({"output": {"status": 1}});
        for (memo, mut expected) in [
            ("[1,\r2,\n3]", json!({"output": [1, 2, 3]})),
            ("{\n\"a\": \"\\n\"\r\n}", json!({"a": "\n"})),
            ("{ \n}", json!({})),
            (r#"{"status" : 1}"#, nested.clone()),
            (r#"{"st\u0061tus":1}"#, nested),
        ] {
            let event = format!(r#"{{"key":["a","b"],"balance":1,"memo":{memo}}}"#);
            let answer = client.post("/v1/streams/opens/events", event).await;
            assert!(!answer.trim_end().contains(['\n', '\r']), "{answer:?}");
            let mut result: Value = serde_json::from_str(&answer).expect(&answer);
            result.as_object_mut().unwrap().retain(|name, _| name != "epoch" && name != "position");
            expected["status"] = json!("applied");
            assert_eq!(result, expected);
        }
    });
}
