//! What the kernel does with clients that connect faster than a node accepts them.

use std::net::TcpStream;
use std::time::Duration;

/// The kernel drops a connection request that does not fit its backlog, and the client repeats that
/// only after a second. Here nobody accepts, so such a client would never get through.
#[tokio::test]
async fn a_burst_of_new_connections_is_not_dropped_while_the_node_is_busy() {
    let listener = ledgerline_server::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let allowed = std::fs::read_to_string("/proc/sys/net/core/somaxconn");
    let burst = allowed.map_or(100, |it| it.trim().parse().unwrap()).min(500);
    let connect = |number| {
        TcpStream::connect_timeout(&address, Duration::from_secs(10))
            .unwrap_or_else(|error| panic!("connection {number} was dropped: {error}"))
    };
    drop((0..burst).map(connect).collect::<Vec<_>>());
}

/// The Kubernetes files listen so, whichever family their pods' addresses are of.
#[tokio::test]
async fn the_unspecified_ipv6_address_takes_both_families() {
    let listener = ledgerline_server::listen("[::]:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    TcpStream::connect(("127.0.0.1", port)).unwrap();
    if std::net::TcpListener::bind("[::1]:0").is_ok() {
        TcpStream::connect(("::1", port)).unwrap();
    }
}

/// A killed process keeps its ports until the kernel has freed its memory.
#[tokio::test]
async fn a_port_is_taken_over_from_a_process_that_is_slow_to_exit() {
    // No outgoing connection comes from this host, so none takes the port meanwhile.
    let predecessor = std::net::TcpListener::bind("127.0.0.77:0").unwrap();
    let address = predecessor.local_addr().unwrap().to_string();
    let exit = async {
        tokio::time::sleep(Duration::from_secs(7)).await;
        drop(predecessor);
    };
    tokio::join!(biased; exit, ledgerline_server::listen(&address)).1.unwrap();
}
