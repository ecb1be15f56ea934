//! Three brokers over a ledger in memory, under a clock that only the test moves.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
pub use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
pub use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use ledgerline_kafka::{BatchWriter, Compression, ProducerSequence};
pub use ledgerline_kafka_server::*;
use tokio::sync::watch;

pub use crate::memory_ledger::*;

pub struct ManualClock(watch::Sender<Duration>);

impl Clock for ManualClock {
    fn now(&self) -> Duration {
        *self.0.borrow()
    }

    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        let mut now = self.0.subscribe();
        async move { drop(now.wait_for(|now| *now >= deadline).await) }.boxed()
    }
}

pub struct Rig {
    pub ledger: Arc<MemoryLedger>,
    clock: Arc<ManualClock>,
    brokers: Vec<Arc<Broker>>,
    running: RefCell<Vec<BoxFuture<'static, ()>>>,
}

impl Rig {
    pub fn new() -> Rig {
        Rig::with(|_| {})
    }

    pub fn with(edit: impl Fn(&mut Settings)) -> Rig {
        let ledger = MemoryLedger::new([9000, 9001, 9002]);
        let clock = Arc::new(ManualClock(watch::Sender::default()));
        let broker = |node| {
            let mut settings = Settings::new(u64::from(node) << 32);
            edit(&mut settings);
            Broker::new(ledger.node(node), clock.clone(), settings)
        };
        let brokers: Vec<_> = (0..NODES).map(broker).collect();
        let running = brokers.iter().cloned().map(|it| async move { it.run().await }.boxed());
        Rig { running: RefCell::new(running.collect()), ledger, clock, brokers }
    }

    pub fn connect(&self, node: u16) -> Client<'_> {
        let connection =
            Connection::new(self.brokers[usize::from(node)].clone(), [[127, 0, 0, 1].into(); 2]);
        Client { rig: self, connection, sent: 0, awaited: VecDeque::new() }
    }

    /// Lets the brokers do what they can without the ledger.
    pub fn run(&self) {
        self.running.borrow_mut().iter_mut().for_each(|it| _ = it.now_or_never());
    }

    pub fn commit(&self) {
        self.run();
        self.ledger.commit();
        self.run();
    }

    pub fn pass(&self, milliseconds: u64) {
        self.run();
        self.clock.0.send_modify(|now| *now += Duration::from_millis(milliseconds));
        self.run();
    }
}

pub struct Client<'r> {
    rig: &'r Rig,
    pub connection: Connection,
    sent: i32,
    /// The correlation ids and versions of the requests that have no response yet.
    awaited: VecDeque<(i32, i16)>,
}

impl Client<'_> {
    pub fn send<R: Request>(&mut self, version: i16, request: &R) {
        self.sent += 1;
        self.awaited.push_back((self.sent, version));
        self.send_frame(frame(self.sent, version, request));
    }

    pub fn send_frame(&mut self, frame: Bytes) {
        let key = frame.first_chunk().copied().unwrap_or_default();
        match self.connection.admission()(frame.len(), key).now_or_never().expect("there is room") {
            Ok(room) => self.connection.handle_request(frame, room),
            Err(close) => self.connection.close(close),
        }
    }

    pub fn poll(&mut self) -> Poll<Result<Response, Close>> {
        self.connection.poll_response(&mut Context::from_waker(Waker::noop()))
    }

    #[track_caller]
    pub fn assert_waiting(&mut self) {
        assert!(self.poll().is_pending(), "the response came too early");
    }

    /// The next response, after as many epochs as it takes. No time passes.
    #[track_caller]
    pub fn next(&mut self) -> Result<Response, Close> {
        for _ in 0..10 {
            match self.poll() {
                Poll::Ready(response) => return response,
                Poll::Pending => self.rig.commit(),
            }
        }
        panic!("no response came");
    }

    #[track_caller]
    pub fn receive<R: Decodable + HeaderVersion>(&mut self) -> R {
        let response = self.next().unwrap();
        self.decode(response)
    }

    /// For a response that needs the checkpoint store, whose threads take their time.
    pub fn receive_from_the_store<R: Decodable + HeaderVersion>(&mut self) -> R {
        let response =
            futures::executor::block_on(poll_fn(|context| self.connection.poll_response(context)));
        self.decode(response.unwrap())
    }

    #[track_caller]
    pub fn ask<R: Request>(&mut self, version: i16, request: &R) -> R::Response {
        self.send(version, request);
        self.receive()
    }

    /// The next produce response's only offset, or its error.
    #[track_caller]
    pub fn acknowledgement(&mut self) -> Result<i64, ResponseError> {
        let answer = &self.receive::<ProduceResponse>().responses[0].partition_responses[0];
        assert_eq!(answer.error_code != 0, answer.base_offset == -1, "an error carries offset -1");
        outcome(answer.error_code).map(|()| answer.base_offset)
    }

    #[track_caller]
    pub fn produce(&mut self, topic: &str, index: i32, batch: Bytes) -> Result<i64, ResponseError> {
        self.send(9, &produce(topic, index, batch));
        self.acknowledgement()
    }

    fn decode<R: Decodable + HeaderVersion>(&mut self, response: Response) -> R {
        let (mut bytes, (id, version)) =
            (response.bytes.freeze(), self.awaited.pop_front().unwrap());
        assert_eq!(bytes.get_u32() as usize, bytes.len());
        let header = ResponseHeader::decode(&mut bytes, R::header_version(version)).unwrap();
        assert_eq!(header.correlation_id, id, "responses come in order");
        R::decode(&mut bytes, version).unwrap()
    }
}

pub fn frame<R: Request>(id: i32, version: i16, request: &R) -> Bytes {
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_correlation_id(id);
    let header = header.with_request_api_version(version).with_client_id(Some(text("test")));
    let mut bytes = BytesMut::new();
    header.encode(&mut bytes, R::header_version(version)).unwrap();
    request.encode(&mut bytes, version).unwrap();
    bytes.freeze()
}

pub fn text<T: From<StrBytes>>(text: &str) -> T {
    StrBytes::from_string(text.into()).into()
}

pub fn outcome(code: i16) -> Result<(), ResponseError> {
    ResponseError::try_from_code(code).map_or(Ok(()), Err)
}

/// A batch with one record for each value. `sequence` is a producer's id, and its number for the first.
pub fn batch(values: &[&str], time_ms: i64, sequence: Option<(i64, i32)>) -> Bytes {
    let mut writer = BatchWriter::default();
    values.iter().for_each(|value| writer.push(None, Some(value.as_bytes()), &[]));
    let sequence = sequence.map(|(producer_id, base_sequence)| ProducerSequence {
        producer_id,
        producer_epoch: 0,
        base_sequence,
    });
    writer.finish_at(time_ms, sequence, Compression::None)
}

pub fn plain(value: &str) -> Bytes {
    batch(&[value], 0, None)
}

pub fn produce(topic: &str, index: i32, batch: Bytes) -> ProduceRequest {
    let data = PartitionProduceData::default().with_index(index).with_records(Some(batch));
    let topic = TopicProduceData::default().with_name(text(topic)).with_partition_data(vec![data]);
    ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic])
}
