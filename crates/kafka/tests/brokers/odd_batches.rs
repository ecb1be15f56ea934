//! A batch that a broker accepts stays in its partition, so it must be readable however odd it is.

use std::io::Write;

use ledgerline_kafka::{Consumer, ConsumerOptions, Position};
use ledgerline_local::TestCluster;
use lz4_flex::frame::{FrameEncoder, FrameInfo};

use super::forgery::{GZIP, HEADER_BYTES, SNAPPY, ZSTD, gzip, with_body, xerial};
use super::*;

const VALUES: [&str; 3] = ["a", "b", "c"];
const RECORD_BYTES: usize = 8;
const OFFSET_DELTA_AT: usize = 3;

fn with_offset_deltas(records: &[u8], deltas: [i8; 3]) -> Vec<u8> {
    let mut records = records.to_vec();
    for (record, delta) in records.chunks_mut(RECORD_BYTES).zip(deltas) {
        record[OFFSET_DELTA_AT] = ((delta << 1) ^ (delta >> 7)) as u8;
    }
    records
}

fn lz4_with_a_wrong_checksum(records: &[u8]) -> Vec<u8> {
    let frame = FrameInfo::new().content_checksum(true);
    let mut encoder = FrameEncoder::with_frame_info(frame, Vec::new());
    encoder.write_all(records).unwrap();
    let mut bytes = encoder.finish().unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    bytes
}

fn oddities(records: &[u8]) -> [(&'static str, u8, Vec<u8>); 7] {
    let (first, rest) = records.split_at(RECORD_BYTES);
    let zstd = |bytes| zstd::encode_all(bytes, 1).unwrap();
    [
        ("equal-offsets", 0, with_offset_deltas(records, [0, 0, 0])),
        ("stray-offsets", 0, with_offset_deltas(records, [50, -7, 1])),
        ("padded-gzip", GZIP, [gzip(records), vec![0; 20]].concat()),
        ("padded-snappy", SNAPPY, [xerial(records), vec![0; 2]].concat()),
        ("two-snappy-streams", SNAPPY, [xerial(first), xerial(rest)].concat()),
        ("two-zstd-frames", ZSTD, [zstd(first), zstd(rest)].concat()),
        ("wrong-lz4-checksum", Compression::Lz4 as u8, lz4_with_a_wrong_checksum(records)),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn every_record_of_an_odd_batch_that_the_broker_accepts_is_read_at_its_own_offset() {
    let kafka = TestCluster::steady_broker();
    let (client, plain) = (Client::new([kafka.bootstrap()]), batch(&VALUES));
    let expected: Vec<_> = (0..).zip(VALUES.map(|value| value.as_bytes().to_vec())).collect();
    let mut unread = Vec::new();
    for (name, codec, body) in oddities(&plain[HEADER_BYTES..]) {
        let partition = create(&client, name, 1, 1).await;
        append_batch(&client, &partition, with_body(&plain, codec, &body).into()).await;

        let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
        consumer.assign(&partition, Position::at(0));
        let delivery = tokio::time::timeout(PATIENCE, deliveries.next()).await.unwrap();
        let Content::Records(fetched) = delivery.content else { panic!("{name} was not fetched") };
        let mut records = Vec::new();
        let outcome = fetched.for_each(&mut Scratch::default(), |record| {
            records.push((record.offset, record.value.unwrap().to_vec()));
        });
        if outcome.is_err() || records != expected {
            unread.push(format!("{name}: {outcome:?} after {records:?}"));
        }
    }
    assert!(unread.is_empty(), "{unread:#?}");
}
