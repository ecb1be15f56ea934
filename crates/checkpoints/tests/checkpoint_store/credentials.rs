//! The key with which requests to an S3 store are signed.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_security::renewal;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

const PATIENCE: Duration = Duration::from_secs(120);

/// An open store, whose server has no objects. A key is named by its age.
struct Rig {
    dir: TempDir,
    store: CheckpointStore,
    keys: Arc<Mutex<Keys>>,
}

struct Keys {
    valid: Vec<&'static str>,
    last_used: Option<&'static str>,
    explanation: &'static str,
}

async fn serve(listener: TcpListener, keys: Arc<Mutex<Keys>>) {
    loop {
        let (mut socket, mut head) =
            (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while socket.read_line(&mut head).await.unwrap() > 2 {}
        let has_signed = |age: &&str| {
            head.contains(&format!("Credential={age}-id/"))
                && head.contains(&format!("{age}-token"))
        };
        let used = keys.lock().valid.iter().copied().find(has_signed);
        keys.lock().last_used = used;
        let status = if used.is_some() { "404 Not Found" } else { "403 Forbidden" };
        let body = keys.lock().explanation;
        let length = body.len();
        let answer = format!(
            "HTTP/1.1 {status}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n{body}"
        );
        socket.write_all(answer.as_bytes()).await.unwrap();
    }
}

fn write_key(dir: &TempDir, age: &str) {
    for part in ["id", "secret", "token"] {
        fs::write(dir.path().join(part), format!("{age}-{part}\n")).unwrap();
    }
}

impl Rig {
    async fn open(valid: Vec<&'static str>) -> Rig {
        let dir = TempDir::new().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        write_key(&dir, "old");
        let text = format!(
            "[checkpoints]\nurl = 's3://bucket'\nendpoint = 'http://{}'\n[checkpoints.credentials]\n\
             access_key_id.file = 'id'\nsecret_access_key.file = 'secret'\nsession_token.file = 'token'",
            listener.local_addr().unwrap()
        );
        let file = dir.path().join("ledgerline.toml");
        fs::write(&file, text).unwrap();
        let keys = Arc::new(Mutex::new(Keys { valid, last_used: None, explanation: "" }));
        tokio::spawn(serve(listener, keys.clone()));
        let store = CheckpointStore::open(&CheckpointsConfig::load(&file).unwrap()).unwrap();
        Rig { dir, store, keys }
    }

    /// The server must take every request.
    async fn ask_until(&self, what: &str, holds: impl Fn(&Rig) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds(self) {
            assert!(Instant::now() < deadline, "gave up waiting until {what}");
            tokio::time::sleep(Duration::from_millis(20)).await;
            let _ = self.store.identity().await;
            assert!(self.keys.lock().last_used.is_some(), "a request failed before {what}");
        }
    }

    fn has_used(&self, age: &str) -> bool {
        self.keys.lock().last_used == Some(age)
    }

    fn has_refusal(&self) -> bool {
        let folder = self.dir.path().to_str().unwrap();
        renewal::report().refusals.keys().any(|files| files.contains(folder))
    }
}

#[tokio::test]
async fn an_open_store_signs_with_a_renewed_key() {
    let rig = Rig::open(vec!["old", "new"]).await;
    rig.ask_until("it has signed", |it| it.has_used("old")).await;
    write_key(&rig.dir, "new");
    rig.ask_until("the new key is used", |it| it.has_used("new")).await;
}

#[tokio::test]
async fn a_renewed_key_is_not_used_while_the_store_refuses_it() {
    let rig = Rig::open(vec!["old"]).await;
    rig.ask_until("it has signed", |it| it.has_used("old")).await;
    write_key(&rig.dir, "new");
    rig.ask_until("the refusal is reported", Rig::has_refusal).await;
    rig.keys.lock().valid.push("new");
    rig.ask_until("the new key is used", |it| it.has_used("new") && !it.has_refusal()).await;
}

#[tokio::test]
async fn no_error_holds_a_session_token_that_the_store_repeats() {
    let rig = Rig::open(Vec::new()).await;
    for explanation in [
        "<Error><Code>Expired</Code><Token-0>old-token</Token-0><Bytes>6f 6c 64</Bytes></Error>",
        "<Error><Code>Expired</Code><Message>old-token is too old</Message></Error>",
        r#"{"code": "Expired", "token": "old-token"}"#,
    ] {
        rig.keys.lock().explanation = explanation;
        let error = rig.store.identity().await.err().unwrap().to_string();
        assert!(error.contains("Expired"), "{error}");
        assert!(!error.contains("old-token") && !error.contains("6f 6c"), "{error}");
    }
}
