//! TLS, and the errors for a configuration that is wrong. These servers run in the test's process.

use std::net::Ipv4Addr;
use std::path::Path;

use ledgerline_order_log::{Client, ClientConfig, Member, Plan, Server, ServerConfig, Tls, Tuning};
use ledgerline_security::{Connector, TestFiles};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::harness::{A_WHILE, Cluster, LEDGER, Load, PATIENCE, read_to_end};

/// Each test has a loopback address of its own, so a port stays free until it is bound.
fn members(count: u16) -> (String, Vec<Member>) {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 200).to_string();
    let member = |number| Member {
        name: format!("log-{number}"),
        address: format!("{host}:{}", 27_200 + number),
    };
    let members = (0..count).map(member).collect();
    (host, members)
}

async fn config(dir: &Path, servers: &[Member], server: usize) -> ServerConfig {
    let Member { name, address } = servers[server].clone();
    let listener = TcpListener::bind(address).await.unwrap();
    let tuning = Tuning { reserve_bytes: 16 << 20, ..Tuning::default() };
    let (dir, servers) = (dir.join(&name), servers.to_vec());
    let (tls, tmpfs) = Default::default();
    ServerConfig { ledger: LEDGER, name, dir, listener, servers, tls, tuning, tmpfs, arbiter: None }
}

fn client(ledger: u64, servers: &[Member], connector: Connector) -> Client {
    Client::new(ClientConfig { ledger, servers: servers.to_vec(), connector })
}

async fn refusal(config: ServerConfig) -> String {
    match Server::start(config).await {
        Ok(server) => timeout(PATIENCE, server.failed()).await.unwrap().to_string(),
        Err(error) => error.to_string(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_tls_only_holders_of_a_certificate_get_in() {
    let (dir, (host, servers)) = (tempfile::tempdir().unwrap(), members(3));
    let hosts = [host];
    let files = TestFiles::create(&dir.path().join("ours"), &hosts).unwrap();
    let connector = files.node().connector().unwrap();
    let tls =
        Tls { connector: connector.clone(), acceptor: files.node().mutual_acceptor().unwrap() };
    let mut running = Vec::new();
    for server in 0..3 {
        let config =
            ServerConfig { tls: tls.clone(), ..config(dir.path(), &servers, server).await };
        running.push(Server::start(config).await.unwrap());
    }
    let trusted = client(LEDGER, &servers, connector);
    trusted.create(&Plan { group_size: 3, lanes: 1 }, PATIENCE).await.unwrap();

    let strangers = TestFiles::create(&dir.path().join("theirs"), &hosts).unwrap();
    let forged = ledgerline_security::TlsFiles { ca: files.node().ca, ..strangers.node() };
    let connectors = [files.client().connector(), forged.connector(), Ok(Connector::default())];
    for connector in connectors {
        let stranger = client(LEDGER, &servers, connector.unwrap());
        stranger.append(0, "forged".into());
        let status = stranger.status().await;
        assert!(status.servers.iter().all(|server| server.status.is_err()));
        assert!(status.problems.iter().any(|p| p.contains("[security.mesh]")), "{status:?}");
    }
    running.remove(0).stop().await;
    trusted.append(0, "secret".into());
    let mut held = Vec::new();
    while held.is_empty() {
        held = read_to_end(&trusted, 0, 0).await.unwrap();
    }
    assert!(held.iter().all(|(_, record)| record == "secret"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_of_another_ledger_or_name_is_named_as_such() {
    let (dir, servers) = (tempfile::tempdir().unwrap(), members(3).1);
    let server = Server::start(config(dir.path(), &servers, 0).await).await.unwrap();
    let stranger = client(LEDGER + 1, &servers[..1], Connector::default());
    let refused = stranger.create(&Plan { group_size: 1, lanes: 1 }, A_WHILE).await;
    assert!(refused.unwrap_err().to_string().contains("belongs to another ledger"));
    assert!(stranger.problems()[0].contains("belongs to another ledger"));
    let misnamed = [Member { name: "other".to_owned(), ..servers[0].clone() }];
    let status = client(LEDGER, &misnamed, Connector::default()).status().await;
    assert!(status.problems[0].contains("another name"), "{status:?}");

    let in_its_folder = async |server| ServerConfig {
        dir: dir.path().join("log-0"),
        ..config(dir.path(), &servers, server).await
    };
    assert!(refusal(in_its_folder(1).await).await.contains("another log server is using"));
    server.stop().await;
    assert!(refusal(in_its_folder(2).await).await.contains("belongs to log server log-0"));
    // The stopped server may not have closed its port yet, so this one gets another.
    let other_ledger =
        ServerConfig { ledger: LEDGER + 1, ..config(dir.path(), &members(3).1, 0).await };
    assert!(refusal(other_ledger).await.contains("of ledger 0000000000000007"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_server_under_one_name_stops_and_the_first_goes_on() {
    let (cluster, dir) = (Cluster::of_three(1).await, tempfile::tempdir().unwrap());
    let load = Load::start(&cluster).await;
    let mut servers = cluster.members.clone();
    servers[0].address = members(1).1.remove(0).address;
    let refused = refusal(config(dir.path(), &servers, 0).await).await;
    assert!(refused.contains("another log server named log-0 runs at"), "{refused}");
    servers[0].address = members(1).1.remove(0).address;
    servers[1].name = "log-0".to_owned();
    assert!(
        refusal(config(dir.path(), &servers, 0).await).await.contains("two log servers are named")
    );
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn noise_on_the_port_disturbs_nobody() {
    let cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    for round in 0..300 {
        let mut socket = tokio::net::TcpStream::connect(&cluster.members[round % 3].address).await;
        let mut noise: Vec<u8> = (0..=round).map(|at| (at * round % 251) as u8).collect();
        noise[0] = b"HRG"[round / 3 % 3];
        _ = socket.as_mut().unwrap().write_all(&noise).await;
    }
    load.check(&cluster).await;
}
