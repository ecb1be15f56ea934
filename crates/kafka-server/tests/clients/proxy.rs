//! The proxy without a node, with plain sockets.

use std::io::ErrorKind;
use std::net::TcpStream;

use ledgerline_kafka_server::{ProxySettings, proxy};
use ledgerline_security::{Acceptor, Connector};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::port::{API_VERSIONS, exchange};
use crate::stage::PATIENCE;

#[test]
fn a_proxy_that_finds_no_node_resets_its_clients_connections() {
    let runtime = Runtime::new().unwrap();
    let bootstrap = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = bootstrap.local_addr().unwrap();
    let never_answers = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = ProxySettings {
        seeds: vec![never_answers.local_addr().unwrap().to_string()],
        host: None,
        acceptor: Acceptor::default(),
        connector: Connector::default(),
        token: None,
    };
    runtime.spawn(proxy(bootstrap, settings));

    let client = TcpStream::connect(address).unwrap();
    client.set_read_timeout(Some(PATIENCE)).unwrap();
    let error = exchange(&client, API_VERSIONS).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}
