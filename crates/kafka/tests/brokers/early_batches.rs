//! What a mended broker tells librdkafka of a batch that has overtaken another.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ApiVersionsRequest, ProduceRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use ledgerline_kafka::ProducerSequence;
use ledgerline_local::TestCluster;

use super::*;

struct Producer(TcpStream, i64);

impl Producer {
    fn new(kafka: &TestCluster, software: &'static str, id: i64) -> Producer {
        let mut producer = Producer(TcpStream::connect(kafka.bootstrap()).unwrap(), id);
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        producer.ask(3, greeting.with_client_software_version("1".into()));
        producer
    }

    fn ask<R: Request>(&mut self, version: i16, request: R) -> R::Response {
        let header = RequestHeader::default().with_request_api_key(R::KEY);
        let (mut frame, mut length) = (Vec::new(), [0; 4]);
        let header = header.with_request_api_version(version);
        header.encode(&mut frame, R::header_version(version)).unwrap();
        request.encode(&mut frame, version).unwrap();
        self.0.write_all(&[&(frame.len() as u32).to_be_bytes(), &frame[..]].concat()).unwrap();
        self.0.read_exact(&mut length).unwrap();
        frame.resize(u32::from_be_bytes(length) as usize, 0);
        self.0.read_exact(&mut frame).unwrap();
        let frame = &mut Bytes::from(frame);
        ResponseHeader::decode(frame, R::Response::header_version(version)).unwrap();
        R::Response::decode(frame, version).unwrap()
    }

    fn refusal_of(&mut self, base_sequence: i32) -> Option<ResponseError> {
        let mut writer = BatchWriter::default();
        writer.push(None, Some(b"event"), &[]);
        let sequence = ProducerSequence { producer_id: self.1, producer_epoch: 0, base_sequence };
        let records = writer.finish(Some(sequence), Compression::None);
        let data = PartitionProduceData::default().with_records(Some(records));
        let topic = TopicProduceData::default().with_name(StrBytes::from("events").into());
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(60_000);
        let response =
            self.ask(7, request.with_topic_data(vec![topic.with_partition_data(vec![data])]));
        ResponseError::try_from_code(response.responses[0].partition_responses[0].error_code)
    }

    fn last_refusal_of(&mut self, sequence: i32) -> Option<ResponseError> {
        let began = Instant::now();
        loop {
            match self.refusal_of(sequence) {
                Some(NotEnoughReplicas) if began.elapsed() < PATIENCE => {}
                refusal => return refusal,
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn librdkafka_is_asked_for_an_early_batch_again_until_it_plainly_has_no_earlier_one() {
    let kafka = TestCluster::builder().steady_broker().version("4.2").start();
    let client = Client::new([kafka.bootstrap()]);
    append(&client, &create(&client, "events", 1, 1).await, &["first"]).await;
    let mut new = Producer::new(&kafka, "librdkafka", 1);
    let again = Some(NotEnoughReplicas);
    let refusals = [1, 0, 1, 3, 2, 3, 2].map(|sequence| new.refusal_of(sequence));
    assert_eq!(refusals, [again, None, None, again, None, None, None]);
    assert_eq!(new.last_refusal_of(9), Some(OutOfOrderSequenceNumber));
    let mut forgotten = Producer::new(&kafka, "librdkafka", 2);
    assert_eq!(forgotten.last_refusal_of(9), None);
    let mut other = Producer::new(&kafka, "ledgerline", 3);
    assert_eq!(
        [9, 11].map(|sequence| other.refusal_of(sequence)),
        [None, Some(OutOfOrderSequenceNumber)]
    );
}
