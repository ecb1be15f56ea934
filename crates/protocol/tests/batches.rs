//! Every format of batch reads alike, and one with a section of a later release is refused.

use bytes::Bytes;
use ledgerline_api::erased::{EventPayload, StreamId};
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::metadata::{MAX_METADATA_BYTES, Metadata};
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{ChunkBuilder, Epoch, LaneId, Partition, Position, Read, Ticket};
use xxhash_rust::xxh3::xxh3_64;

const LEDGER: u64 = 7;
/// Configuration 0, lane 0, epoch 1, and zeros for the rest.
const HEADER: [u8; 14] = [0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
/// One run of stream 1, partition 2, which ends at leader epoch 3 and offset 10.
const RUN: [u8; 5] = [1, 1, 2, 3, 10];
/// One record, of five bytes: offset 9 has the value `hi`.
const RECORDS: [u8; 7] = [1, 5, 9, 0, 2, b'h', b'i'];
/// One read, with the first ticket and the key `key`.
const READS: [u8; 17] = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 3, b'k', b'e', b'y'];

fn record(version: u8, sections: &[&[u8]]) -> Bytes {
    let content = [&HEADER[..], &sections.concat()].concat();
    let (ledger, digest) = (LEDGER.to_le_bytes(), xxh3_64(&content).to_le_bytes());
    [b"LLB", &[version][..], &ledger, &digest, &content].concat().into()
}

fn tagged() -> Vec<u8> {
    [&[1, 13, 0, 0, 0][..], &RUN, &[0], &RECORDS, &[2, 17, 0, 0, 0], &READS].concat()
}

fn read() -> Read {
    Read::of_keys(Ticket::FIRST, vec![b"key".to_vec()])
}

#[test]
fn batches_of_every_format_read_alike() {
    let second = record(2, &[&RUN, &RECORDS, &READS, &[0]]);
    let third = record(3, &[&RUN, &[0], &RECORDS, &READS, &[0]]);
    for record in [second, third, record(4, &[&tagged()]), record(5, &[&tagged()])] {
        let batch = Batch::decode(LEDGER, &record).unwrap().unwrap();
        let [run] = &batch.runs[..] else { panic!("it has one run") };
        assert_eq!((run.partition.stream.0, run.partition.index), (1, 2));
        assert_eq!((run.to, run.count), (Position::new(3, 10), 1));
        let event = Record::read(&mut Reader(&run.records)).unwrap();
        assert_eq!((event.offset, event.payload), (9, EventPayload::Value(b"hi")));
        assert_eq!(batch.reads, [read()]);
    }
}

#[test]
fn a_batch_is_written_with_only_the_sections_that_it_needs() {
    let mut builder = ChunkBuilder::default();
    builder.push(9, Some(b"hi"));
    let partition = Partition::of_source(StreamId(1), 2);
    let runs = [vec![builder.finish(partition, Position::START, Position::new(3, 10))]];
    let sections = Sections { runs: &runs, reads: &[read()], ..Sections::default() };
    let header = Header { epoch: Epoch(1), ..Header::default() };
    assert_eq!(Batch::encode(LEDGER, header, sections).0, record(9, &[&tagged()]));
    for version in 4..=10 {
        let batch = Batch::decode(LEDGER, &record(version, &[&tagged()])).unwrap().unwrap();
        assert_eq!(batch.digests_rejections, version < 6);
        assert_eq!(batch.has_older_records, version < 7);
        assert_eq!(batch.rules == ledgerline_api::erased::Rules::First, version < 8);
        assert_eq!(batch.rules == ledgerline_api::erased::Rules::Third, version == 9);
        assert_eq!(batch.rules == ledgerline_api::erased::Rules::Fourth, version > 9);
    }
}

#[test]
fn a_section_that_is_unknown_repeated_or_of_the_wrong_length_is_refused() {
    for (extra, words) in [
        (&[200, 1, 0, 0, 0, 0][..], "only a later Ledgerline"),
        (&[2, 1, 0, 0, 0, 0], "out of order"),
        (&[3, 2, 0, 0, 0, 0, 0], "bytes follow"),
        (&[3, 2, 0, 0, 0, 0], "cut short"),
    ] {
        let refusal = Batch::decode(LEDGER, &record(4, &[&tagged(), extra])).err().unwrap();
        assert!(refusal.0.contains(words), "{refusal}");
    }
}

#[test]
fn a_record_keeps_its_time_and_unless_they_are_huge_its_key_and_headers() {
    // Kafka's form of the headers `a`, which is `xy`, and `b`, which is null.
    let raw_headers = &[4, 2, b'a', 4, b'x', b'y', 2, b'b', 1];
    let whole = Metadata { time_ms: Some(0), key: Some(b""), raw_headers, is_cut: false };
    let huge = Metadata { key: Some(&[0; MAX_METADATA_BYTES]), ..whole };
    let mut builder = ChunkBuilder::default();
    for (offset, metadata) in (0..).zip([Some(whole), None, Some(huge)]) {
        builder.push_record(offset, EventPayload::Value(b"hi"), metadata);
    }
    let partition = Partition::of_source(StreamId(1), 2);
    let runs = [vec![builder.finish(partition, Position::START, Position::new(0, 3))]];
    let sections = Sections { runs: &runs, ..Sections::default() };
    let (record, ..) = Batch::encode(LEDGER, Header::default(), sections);

    let batch = Batch::decode(LEDGER, &record).unwrap().unwrap();
    let mut reader = Reader(&batch.runs[0].records);
    let events = [(); 3].map(|()| Record::read(&mut reader).unwrap());
    assert!(events.iter().all(|event| event.payload == EventPayload::Value(b"hi")));
    let cut = Metadata { time_ms: Some(0), is_cut: true, ..Metadata::default() };
    assert_eq!(events.map(|event| event.metadata), [whole, Metadata::default(), cut]);
    assert_eq!(Vec::from_iter(whole.headers()), [(&b"a"[..], Some(&b"xy"[..])), (b"b", None)]);
}

#[test]
fn the_partitions_of_each_output_are_stored_as_they_always_were() {
    let (results, posted) =
        (Partition::of_source(StreamId(1), 2), Partition::posted(StreamId(1), LaneId(2)));
    assert!(results.index == posted.index && results < posted);
    for (partition, json) in
        [(results, r#"{"stream":1,"index":2}"#), (posted, r#"{"stream":1,"index":2147483650}"#)]
    {
        assert_eq!(serde_json::to_string(&partition).unwrap(), json);
        assert_eq!(serde_json::from_str::<Partition>(json).unwrap(), partition);
    }
}
