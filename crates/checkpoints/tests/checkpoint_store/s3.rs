//! The same promises on a real S3 server.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError};
use ledgerline_config::CheckpointsConfig;
use ledgerline_local::{BUCKET, TestCluster};
use ledgerline_protocol::Epoch;

use crate::ledger::*;

#[test]
fn a_bucket_holds_a_ledger_through_races_collection_and_an_outage() {
    let server = TestCluster::s3();
    let (url, endpoint) = (format!("s3://{BUCKET}/some/prefix"), Some(server.s3_endpoint()));
    let config = CheckpointsConfig { url, endpoint, anonymous: true, ..Default::default() };
    let mut ledger = Ledger::new(CheckpointStore::open(&config).unwrap(), 2, 1);
    let second_creation = create(&ledger.checkpoint_store, &identity(2, 1));
    assert!(
        matches!(second_creation, Err(CheckpointStoreError::Refused(_))),
        "{second_creation:?}"
    );

    let large = ledger.random_changes(2500, 16 << 10);
    let first = ledger.checkpoint(large);
    for _ in 0..20 {
        let changes = ledger.random_changes(30, 20);
        let (parts, checkpoint_store) = (ledger.parts(&changes), &ledger.checkpoint_store);
        std::thread::scope(|scope| {
            for (shard, part) in parts.iter().chain(&parts) {
                scope.spawn(move || wait(checkpoint_store.upload_part(*shard, part)).unwrap());
            }
        });
        assert_eq!(wait(checkpoint_store.newest_manifest()).unwrap().epoch(), parts[0].1.epoch);
        ledger.checkpoint(changes);
        ledger.compact_and_collect(PATIENT);
    }
    assert_eq!(wait(ledger.checkpoint_store.checkpoints()).unwrap().len(), PATIENT.checkpoints);
    assert!(wait(ledger.checkpoint_store.results_from(PARTITION, 0)).unwrap_err().is_missing());

    let changes = ledger.random_changes(30, 20);
    let (shard, part) = ledger.parts(&changes).remove(0);
    server.s3_process().kill();
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap_err().is_retryable());
    server.restart();
    ledger.checkpoint(changes);
    ledger.assert_kept_checkpoints_restore();
    ledger.assert_restores(100..SLOTS - 100, Some(first), ledger.newest());
}

/// Passes requests on to `endpoint`. Returns its own, and a count of the reads of row files.
fn counting_relay(endpoint: &str) -> (String, Arc<AtomicUsize>) {
    let server = endpoint.trim_start_matches("http://").to_owned();
    let (listener, reads) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
    let relay = (format!("http://{}", listener.local_addr().unwrap()), Arc::clone(&reads));
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(&server).unwrap();
            let mut answers = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut answers.0, &mut answers.1));
            let (reads, mut buffer) = (reads.clone(), [0; 4096]);
            std::thread::spawn(move || {
                while let Ok(bytes @ 1..) = client.read(&mut buffer) {
                    let is_read = String::from_utf8_lossy(&buffer[..bytes]).contains(".rows HTTP");
                    reads.fetch_add(is_read.into(), Relaxed);
                    server.write_all(&buffer[..bytes])?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    relay
}

#[test]
fn a_large_layer_under_many_small_ones_is_read_in_few_requests() {
    const DELTAS: usize = 100;
    let server = TestCluster::s3();
    let open = |endpoint| {
        let (url, endpoint) = (format!("s3://{BUCKET}/ledger"), Some(endpoint));
        let config = CheckpointsConfig { url, endpoint, anonymous: true, ..Default::default() };
        CheckpointStore::open(&config).unwrap()
    };
    let mut ledger = Ledger::new(open(server.s3_endpoint()), 1, 2);
    for (rows, value_bytes) in [(4000, 16 << 10)].into_iter().chain([(30, 20); DELTAS]) {
        let (previous, changes) = (ledger.newest(), ledger.random_changes(rows, value_bytes));
        ledger.checkpoint(changes);
        ledger.history.remove(&previous);
    }
    let (relay, reads) = counting_relay(&server.s3_endpoint());
    ledger.checkpoint_store = open(relay);
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
    // Each delta has a file of both tables, with an index and a block. The 64 MiB take the rest.
    let (reads, least) = (reads.load(Relaxed), 4 * DELTAS);
    assert!((least..least + 40).contains(&reads), "{reads} reads");
}

#[test]
fn a_bucket_that_lists_in_no_order_hides_no_segment() {
    let path = |epoch: u64| format!("topics/records/{epoch:020}-{:020}-{:016x}.segment", 1, 1);
    let objects = [2, 9, 1, 8, 3].map(|epoch| {
        let written = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
        format!("<Contents><Key>ledger/{}</Key><Size>1</Size>{written}</Contents>", path(epoch))
    });
    let page = format!("<ListBucketResult>{}</ListBucketResult>", objects.concat());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            BufReader::new(&client).lines().map_while(Result::ok).find(String::is_empty);
            _ = write!(client, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{page}");
        }
    });
    let url = "s3://bucket/ledger".into();
    let config = CheckpointsConfig { url, endpoint, anonymous: true, ..Default::default() };
    let listed = wait(CheckpointStore::open(&config).unwrap().segments_of(Epoch(1)..Epoch(4)));
    assert_eq!(
        Vec::from_iter(listed.unwrap().into_iter().map(|file| file.path)),
        [1, 2, 3].map(path)
    );
}
