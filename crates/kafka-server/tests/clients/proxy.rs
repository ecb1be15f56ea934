//! The proxy in front of a ledger in memory, with plain sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::{FetchRequest, FetchResponse, MetadataResponse, TopicName};
use kafka_protocol::protocol::{Decodable, Encodable};
use ledgerline_config::security::{Grant, Role};
use ledgerline_kafka::{BatchWriter, Compression};
use ledgerline_kafka_server::{Directions, ProxySettings, TokenSource, proxy};
use ledgerline_local::Ports;
use ledgerline_security::{Acceptor, Connector, Secret};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use crate::memory_ledger::{NODES, SOURCE, source};
use crate::port::{
    API_VERSIONS, HEAD, MEMORY_BYTES, exchange, open_among, produce_a_megabyte, receive, sized,
    small_stage,
};
use crate::stage::{PATIENCE, Stage, wait_until};

/// Metadata in version 1, of no topic.
const METADATA: &[u8] = b"\0\x03\0\x01\0\0\0\x01\0\0\0\0\0\0";

struct Proxy {
    seeds: Arc<Mutex<Vec<String>>>,
    shutdown: CancellationToken,
    _runtime: Runtime,
    /// The bootstrap port, and then the nodes'.
    ports: Ports,
}

impl Proxy {
    fn start(seed: String, token: Option<&'static str>) -> Proxy {
        let ports = Ports::reserve(1 + NODES).unwrap();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build().unwrap();
        let bootstrap = runtime.block_on(TcpListener::bind(("127.0.0.1", ports.port(0)))).unwrap();
        let seeds = Arc::new(Mutex::new(vec![seed]));
        let file = seeds.clone();
        let settings = ProxySettings {
            directions: Arc::new(move || {
                Ok(Directions { seeds: file.lock().clone(), ..Directions::default() })
            }),
            memory_bytes: MEMORY_BYTES,
            host: None,
            acceptor: Acceptor::default(),
            connector: Connector::default(),
            token: token.map(|token| Arc::new(move || Ok(Secret::from(token))) as TokenSource),
        };
        let shutdown = CancellationToken::new();
        runtime.spawn(proxy(bootstrap, settings, shutdown.clone().cancelled_owned()));
        Proxy { seeds, shutdown, _runtime: runtime, ports }
    }

    fn connect(&self, port: u16) -> std::io::Result<TcpStream> {
        let socket = TcpStream::connect(("127.0.0.1", self.ports.port(port)))?;
        socket.set_read_timeout(Some(PATIENCE)).map(|()| socket)
    }

    /// A connection on which `request` has been answered, and that answer.
    fn ask(&self, port: u16, request: &[u8]) -> (TcpStream, Bytes) {
        let mut answered = None;
        wait_until("the proxy answers", || {
            let attempt = |socket| exchange(&socket, request).map(|answer| (socket, answer.into()));
            answered = self.connect(port).and_then(attempt).ok();
            answered.is_some()
        });
        answered.unwrap()
    }
}

fn produce_without_a_sequence() -> Vec<u8> {
    let mut writer = BatchWriter::default();
    writer.push(None, Some(b"event"), &[]);
    [HEAD, &sized(&writer.finish(None, Compression::None))].concat()
}

#[test]
fn a_proxy_resets_its_clients_connections_until_its_file_names_a_node() {
    let never_answers = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = Proxy::start(never_answers.local_addr().unwrap().to_string(), None);
    let error = exchange(&proxy.connect(0).unwrap(), API_VERSIONS).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);

    let stage = Stage::start();
    *proxy.seeds.lock() = vec![stage.address()];
    proxy.ask(0, METADATA);
}

#[test]
fn another_ledger_at_a_nodes_address_gets_no_request() {
    let (own, other) = (Stage::start(), Stage::start());
    other.ledger.edit_cluster(|cluster| cluster.ledger = 0xbad);
    let taken_over = other.ledger.state.lock().cluster.nodes[0].port;
    own.ledger.edit_cluster(|cluster| cluster.nodes[1].port = taken_over);
    let proxy = Proxy::start(own.address(), None);
    for port in (0..=NODES).cycle().take(20) {
        let (_, mut answer) = proxy.ask(port, &[b"\0\x03\0\x02", &METADATA[4..]].concat());
        let metadata = MetadataResponse::decode(&mut answer.split_off(4), 2).unwrap();
        assert!(!metadata.cluster_id.unwrap().ends_with("bad"));
        proxy.ask(port, &produce_without_a_sequence());
    }
    assert_eq!(other.ledger.state.lock().batches, 0);
    assert!(own.ledger.state.lock().values[&source(0)].len() >= 20);
}

#[test]
fn strangers_hold_few_sockets_and_a_wrong_token_earns_no_room() {
    let stage = small_stage();
    let proxy = Proxy::start(stage.address(), Some("reader"));
    proxy.ask(0, API_VERSIONS);
    let strangers = Vec::from_iter((0..100).map(|_| proxy.connect(0).unwrap()));
    // The port has then been through all that came before.
    let (mut socket, _) = proxy.ask(0, b"\0\x11\0\x01\0\0\0\x01\0\0\0\x05PLAIN");
    // There are 8 seats. A few may have lost theirs a moment ago, and not be closed yet.
    assert!(open_among(&strangers) <= 3 * 8);

    let refusal = exchange(&socket, b"\0\x24\0\0\0\0\0\x02\0\0\0\0\0\x04\0\0no").unwrap();
    assert_eq!(refusal[4..6], [0, 58]);
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
}

#[test]
fn all_connections_together_get_no_more_than_the_proxys_memory() {
    const CLIENTS: usize = 12;
    let stage = Stage::start();
    let proxy = Proxy::start(stage.address(), None);
    let sockets = Vec::from_iter((0..CLIENTS).map(|_| proxy.ask(0, METADATA).0));
    stage.is_stalled.store(true, Relaxed);
    let request = produce_a_megabyte();
    std::thread::scope(|scope| {
        let clients = sockets.iter().map(|socket| scope.spawn(|| exchange(socket, &request)));
        let _running = Vec::from_iter(clients);
        wait_until("a batch is taken", || stage.ledger.uncommitted() > 0);
        // This gives too many the time to arrive.
        std::thread::sleep(Duration::from_secs(1));
        let held_bytes = stage.ledger.uncommitted() * request.len();
        stage.is_stalled.store(false, Relaxed);
        assert!(held_bytes <= MEMORY_BYTES / 4, "{held_bytes}");
    });
}

#[test]
fn a_proxy_that_stops_answers_the_batches_that_it_has_passed_on_and_takes_no_more() {
    let stage = Stage::start();
    let proxy = Proxy::start(stage.address(), None);
    let (mut socket, _) = proxy.ask(0, METADATA);
    let request = sized(&produce_without_a_sequence());
    stage.is_stalled.store(true, Relaxed);
    socket.write_all(&request).unwrap();
    wait_until("the batch is taken", || stage.ledger.uncommitted() > 0);
    proxy.shutdown.cancel();
    wait_until("the port is closed", || proxy.connect(0).is_err());
    socket.write_all(&request).unwrap();
    stage.is_stalled.store(false, Relaxed);
    // No error, and the offset.
    assert_eq!(receive(&socket).unwrap()[26..36], [0; 10]);
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    assert_eq!(stage.ledger.state.lock().batches, 1);
}

#[test]
fn a_consumer_is_not_sent_to_its_rack_by_the_node_that_stands_in_for_that() {
    let stage = Stage::start();
    // The nodes take the second for up, and the proxy cannot reach it.
    let unreachable = Ports::reserve(1).unwrap();
    stage.ledger.edit_cluster(|cluster| cluster.nodes[1].port = unreachable.port(0));
    let proxy = Proxy::start(stage.address(), None);
    // Both other nodes could stand in, so each is asked for a partition that it shares with the second.
    let partitions = [0, 1].map(|index| FetchPartition::default().with_partition(index));
    let topic = FetchTopic::default().with_topic(TopicName(SOURCE.into()));
    let fetch = FetchRequest::default().with_topics(vec![topic.with_partitions(partitions.into())]);
    let mut request = BytesMut::from(&b"\0\x01\0\x0b\0\0\0\x01\0\0"[..]);
    fetch.with_rack_id("z1".into()).encode(&mut request, 11).unwrap();

    let (_, mut answer) = proxy.ask(2, &request);
    let response = FetchResponse::decode(&mut answer.split_off(4), 11).unwrap();
    let served = response.responses[0].partitions.iter().filter(|answer| answer.error_code == 0);
    assert_eq!(Vec::from_iter(served.map(|answer| answer.preferred_read_replica.0)), [-1]);
}

#[test]
fn a_group_reaches_its_coordinator_through_another_node_if_only_the_proxy_cannot() {
    let coordinator = Stage::start().coordinator("billing");
    // The proxy takes a node that refuses its token for closed, while the nodes take that for up.
    let refusals = Arc::new(AtomicUsize::new(0));
    let stage = Stage::with(Acceptor::default(), |settings| {
        let is_coordinator = settings.seed >> 32 == coordinator as u64;
        let refusals = refusals.clone();
        settings.tokens = Some(Arc::new(move |token| {
            let is_refused = is_coordinator && token == b"probe";
            refusals.fetch_add(is_refused.into(), Relaxed);
            (!is_refused).then(|| Grant::of(Role::Write))
        }));
    });
    let seed = stage.ledger.state.lock().cluster.nodes[(coordinator + 1) % 3].port;
    let proxy = Proxy::start(format!("127.0.0.1:{seed}"), Some("probe"));
    wait_until("the proxy has noticed", || refusals.load(Relaxed) > 1);

    let mut error = Vec::new();
    wait_until("a heartbeat is answered", || {
        let attempt = || {
            let socket = proxy.connect(1 + coordinator as u16)?;
            exchange(&socket, b"\0\x11\0\0\0\0\0\x01\0\0\0\x05PLAIN")?;
            exchange(&socket, b"\0\0writer")?;
            exchange(&socket, METADATA)?;
            exchange(&socket, b"\0\x0c\0\0\0\0\0\x01\0\0\0\x07billing\0\0\0\x01\0\x01m")
        };
        attempt().map(|answer| error = answer[4..].to_vec()).is_ok()
    });
    // UNKNOWN_MEMBER_ID, and not NOT_COORDINATOR.
    assert_eq!(error, [0, 25]);
}
