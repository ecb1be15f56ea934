//! What the log sends and stores does not grow when it is slow.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_order_log::Reader;
use tokio::time::{sleep, timeout};

use crate::failover::{highest_term, patient};
use crate::harness::{CLIENTS, Cluster, Order, PATIENCE};

const RECORD_BYTES: usize = 256 << 10;

fn large(number: u32) -> Bytes {
    number.to_le_bytes().repeat(RECORD_BYTES / 4).into()
}

async fn read_up_to(reader: &mut Reader, record: &Bytes) -> Vec<Bytes> {
    let mut read = Vec::new();
    while !read.contains(record) {
        let next = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
        read.extend(next.records.into_iter().map(|(_, record)| record));
    }
    read
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_are_not_sent_the_records_that_they_have() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let [writer, sibling] = [(); 2].map(|()| cluster.new_client());
    let mut readers = [writer.read(0, 0), sibling.read(0, 0)];
    let (never_appended, unannounced) = (large(1000), large(1001));
    sibling.expect(0, never_appended.clone());
    for record in (0..100).map(large).chain([unannounced.clone()]) {
        if record != unannounced {
            sibling.expect(0, record.clone());
        }
        writer.append(0, record.clone());
        for reader in &mut readers {
            assert!(!read_up_to(reader, &record).await.contains(&never_appended));
        }
    }
    let copies = cluster.bytes_sent_to(CLIENTS) / RECORD_BYTES;
    assert!(copies < 100, "two readers of 101 records were sent {copies}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_reader_of_a_slow_log_is_not_sent_a_copy_by_each_server() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let mut reader = cluster.new_client().read(0, 0);
    for record in (0..30).map(large) {
        // That is long enough for it to subscribe everywhere.
        sleep(Duration::from_millis(100)).await;
        cluster.client.append(0, record.clone());
        read_up_to(&mut reader, &record).await;
    }
    let copies = cluster.bytes_sent_to(CLIENTS) / RECORD_BYTES;
    assert!(copies < 60, "a reader of 30 records was sent {copies}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_leader_appends_no_hedged_copies() {
    let mut cluster = Cluster::created(3, 3, 1, patient()).await;
    let term = highest_term(&cluster.settled().await);
    (0..3).for_each(|server| cluster.order(server, Order::SyncMillis(300)));
    let records = ["first", "second", "third"].map(Bytes::from);
    let mut reader = cluster.client.read(0, 0);
    for record in &records {
        cluster.client.append(0, record.clone());
        read_up_to(&mut reader, record).await;
    }
    // A follower may not know the end yet, and a copy of the third would come before this.
    let last = Bytes::from("last");
    cluster.client.append(0, last.clone());
    let held = read_up_to(&mut cluster.client.read(0, 0), &last).await;
    assert_eq!(highest_term(&cluster.whole().await), term);
    assert_eq!(held, [&records[..], &[last]].concat());
}
