//! What anybody can do at a server's port, and a server that has run out of files.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::{A_WHILE, Cluster, Load, PATIENCE, Settings};

const MOST_FILES: u64 = 512;
const SHORTAGE: &str = "Too many open files";

fn with_few_files() -> Settings {
    Settings { most_files: Some(MOST_FILES), ..Settings::default() }
}

/// Claims to bring heartbeats, sends nonsense, and waits to be hung up on.
async fn be_refused(cluster: &Cluster) {
    let refused = async {
        let mut socket = loop {
            match TcpStream::connect(cluster.addresses[0]).await {
                Ok(socket) => break socket,
                Err(_starting) => sleep(Duration::from_millis(10)).await,
            }
        };
        _ = socket.write_all(&[b'H'; 64]).await;
        _ = socket.read_to_end(&mut Vec::new()).await;
    };
    timeout(PATIENCE, refused).await.expect("the server hangs up");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silent_strangers_leave_a_server_its_files() {
    let own = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: own.maximum, ..own }).unwrap();
    let cluster = Cluster::created(1, 1, 1, with_few_files()).await;
    let mut strangers = Vec::new();
    // The listener's backlog is short, so let the server accept each few before any more come.
    for _ in 0..MOST_FILES / 32 + 2 {
        for _ in 0..32 {
            strangers.push(TcpStream::connect(cluster.addresses[0]).await.unwrap());
        }
        be_refused(&cluster).await;
    }
    Load::start(&cluster).await.check(&cluster).await;
    assert!(!cluster.log(0).contains(SHORTAGE));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_that_run_out_of_files_wait_for_some_and_lose_nothing() {
    let cluster = Cluster::created(3, 3, 1, with_few_files()).await;
    let load = Load::start(&cluster).await;
    cluster.whole().await;
    let limit_files = |current| {
        for server in 0..3 {
            let pid = Pid::from_raw(cluster.pid(server).unwrap() as i32);
            prlimit(pid, Resource::Nofile, Rlimit { current, maximum: Some(MOST_FILES) }).unwrap();
        }
    };
    // A copy fails at its next segment. The load may need a new connection to get that far.
    let deadline = Instant::now() + PATIENCE;
    while !(0..3).any(|server| cluster.log(server).contains("this copy has to wait")) {
        assert!(Instant::now() < deadline, "no server waits for files");
        load.progresses().await;
        limit_files(Some(3));
        sleep(A_WHILE).await;
        limit_files(Some(MOST_FILES));
    }
    cluster.whole().await;
    load.check(&cluster).await;
    assert!((0..3).all(|server| !cluster.log(server).contains("empty folder")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_never_wake_the_thread_that_answers_heartbeats() {
    const STRANGERS: u64 = 300;
    // A server without lanes watches nobody, so that thread has nothing else to do.
    let cluster = Cluster::started(1, 1, Settings::default()).await;
    be_refused(&cluster).await;
    let wakings = || {
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(0).unwrap())).unwrap();
        let mut threads = threads.flat_map(|it| fs::read_to_string(it?.path().join("status")));
        let status = threads.find(|status| status.starts_with("Name:\theartbeats\n"))?;
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"))?;
        count.trim().parse::<u64>().ok()
    };
    // A new thread has no name until it first runs.
    let deadline = Instant::now() + PATIENCE;
    while wakings().is_none() && Instant::now() < deadline {
        sleep(Duration::from_millis(10)).await;
    }
    let before = wakings().unwrap();
    for _ in 0..STRANGERS {
        be_refused(&cluster).await;
    }
    let woken = wakings().unwrap() - before;
    assert!(woken < STRANGERS / 10, "it was woken {woken} times");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_read_of_its_identity_does_not_make_a_disk_count_as_lost() {
    let settings = Settings { fails_to_read_id: true, ..Settings::default() };
    let mut cluster = Cluster::created(1, 1, 1, settings).await;
    let load = Load::start(&cluster).await;
    cluster.kill(0);
    let path = cluster.folder(0).join("lane-0/disk-id");
    let before = fs::read(&path).unwrap();
    cluster.start(0);
    cluster.whole().await;
    assert_eq!(fs::read(&path).unwrap(), before);
    load.check(&cluster).await;
}
