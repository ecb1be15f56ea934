//! The key with which requests to an S3 store are signed.

use std::fs;
use std::time::Duration;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// The head of the next request, which is told that there is no such object.
async fn next_head(listener: &TcpListener) -> String {
    let (mut socket, mut head) =
        (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while socket.read_line(&mut head).await.unwrap() > 2 {}
    let answer = b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
    socket.write_all(answer).await.unwrap();
    head
}

#[tokio::test]
async fn an_open_store_signs_with_a_renewed_key() {
    let dir = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let renew = |age: &str| {
        for part in ["id", "secret", "token"] {
            fs::write(dir.path().join(part), format!("{age}-{part}\n")).unwrap();
        }
    };
    renew("old");
    let text = format!(
        "[checkpoints]\nurl = 's3://bucket'\nendpoint = 'http://{}'\n[checkpoints.credentials]\n\
         access_key_id.file = 'id'\nsecret_access_key.file = 'secret'\nsession_token.file = 'token'",
        listener.local_addr().unwrap()
    );
    let file = dir.path().join("ledgerline.toml");
    fs::write(&file, text).unwrap();
    let store = CheckpointStore::open(&CheckpointsConfig::load(&file).unwrap()).unwrap();
    let asking = tokio::spawn(async move {
        loop {
            let _ = store.identity().await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    let is_signed = |head: &str, age: &str| {
        head.contains(&format!("Credential={age}-id/")) && head.contains(&format!("{age}-token"))
    };
    assert!(is_signed(&next_head(&listener).await, "old"));

    renew("new");
    let renewed = async {
        while let head = next_head(&listener).await
            && !is_signed(&head, "new")
        {
            assert!(is_signed(&head, "old"), "{head}");
        }
    };
    tokio::time::timeout(Duration::from_secs(120), renewed).await.expect("the new key is used");
    asking.abort();
}
