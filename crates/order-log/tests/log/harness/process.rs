//! What a server's process runs. It takes orders on its standard input, and ends with it.

use std::io::BufRead;
use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_order_log::{Arbiter, Member, Question, Ruling, Server, ServerConfig, Tls, Tuning};
use rustix::process::{Resource, Rlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tracing_subscriber::EnvFilter;

use super::{LEDGER, disk, network};

pub const VARIABLE: &str = "ORDER_LOG_TEST_SERVER";

#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub election_timeout: Duration,
    pub max_bytes: Option<u64>,
    pub segment_bytes: usize,
    /// The limit on open files, if it is not this machine's.
    pub most_files: Option<u64>,
    /// Whether a process's first read of a `disk-id` fails.
    pub fails_to_read_id: bool,
    /// Whether a process logs what it fsyncs.
    pub names_fsyncs: bool,
    /// No proxies, and real fsyncs.
    pub is_bare: bool,
    /// Whether servers have a tmpfs. Without them, each start is like
    /// one after a power cut.
    pub has_proofs: bool,
    /// With this, servers have an arbiter, and drop a voter that has been silent for so long.
    pub drop_voter_after: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Settings {
        let election_timeout = Tuning::default().election_timeout;
        Settings {
            election_timeout,
            max_bytes: None,
            segment_bytes: 256 << 10,
            most_files: None,
            fails_to_read_id: false,
            names_fsyncs: false,
            is_bare: false,
            has_proofs: false,
            drop_voter_after: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Launch {
    pub name: String,
    pub dir: PathBuf,
    pub tmpfs: PathBuf,
    pub listen: SocketAddrV4,
    pub servers: Vec<Member>,
    pub settings: Settings,
    pub sync_millis: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    SyncMillis(u64),
    Full(bool),
    Stop,
}

/// Each ruling is a symbolic link, as that is made together with its contents.
fn arbiter(dir: PathBuf) -> Arbiter {
    std::sync::Arc::new(move |Question { name, proposal, .. }| {
        _ = std::fs::create_dir(&dir);
        _ = std::os::unix::fs::symlink(proposal, dir.join(&name));
        let address = xxhash_rust::xxh3::xxh3_64(dir.as_os_str().as_encoded_bytes());
        let first = std::fs::read_link(dir.join(name));
        let ruling = first.map(|first| Ruling { proposal: first.display().to_string(), address });
        Box::pin(std::future::ready(ruling.map_err(|error| error.to_string())))
    })
}

#[test]
#[ignore = "the other tests start it"]
fn server() {
    let Ok(launch) = std::env::var(VARIABLE) else { return };
    let Launch { name, dir, tmpfs, listen, servers, settings, sync_millis } =
        serde_json::from_str(&launch).unwrap();
    let filter = std::env::var("RUST_LOG").unwrap_or("ledgerline_order_log=info".to_owned());
    let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    log.with_ansi(false).with_target(false).init();
    if let Some(most) = settings.most_files {
        let limit = Rlimit { current: Some(most), maximum: Some(most) };
        setrlimit(Resource::Nofile, limit).unwrap();
    }
    network::OWN_ADDRESS.set(*listen.ip()).unwrap();
    disk::SYNC_MILLIS.store(sync_millis, Relaxed);
    disk::FAILS_TO_READ_ID.store(settings.fails_to_read_id, Relaxed);
    disk::NAMES_FSYNCS.store(settings.names_fsyncs, Relaxed);
    disk::REALLY_SYNCS.store(settings.is_bare, Relaxed);

    let (stop, stopping) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        let mut stop = Some(stop);
        for line in std::io::stdin().lock().lines().map_while(Result::ok) {
            match serde_json::from_str(&line).unwrap() {
                Order::SyncMillis(millis) => disk::SYNC_MILLIS.store(millis, Relaxed),
                Order::Full(is_full) => disk::IS_FULL.store(is_full, Relaxed),
                Order::Stop => _ = stop.take().map(|stop| stop.send(())),
            }
        }
        std::process::exit(0);
    });
    let Settings { election_timeout, max_bytes, segment_bytes, .. } = settings;
    let tuning = Tuning {
        election_timeout,
        max_bytes,
        segment_bytes,
        drop_voter_after: settings.drop_voter_after.unwrap_or(Duration::MAX),
        reserve_bytes: 16 << 20,
        ..Tuning::default()
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(3).enable_all().build().unwrap().block_on(async {
        let (listener, tls) = (TcpListener::bind(listen).await.unwrap(), Tls::default());
        let (ledger, tmpfs) = (LEDGER, settings.has_proofs.then_some(tmpfs));
        // A test gives a server an arbiter of its own by making this folder.
        let own = Some(dir.with_extension("rulings")).filter(|folder| folder.is_dir());
        let rulings = own.unwrap_or_else(|| dir.with_file_name("rulings"));
        let arbiter = settings.drop_voter_after.map(|_| arbiter(rulings));
        let config =
            ServerConfig { ledger, name, dir, listener, servers, tls, tuning, tmpfs, arbiter };
        let server = Server::start(config).await.unwrap();
        tokio::select! {
            failure = server.failed() => panic!("{failure}"),
            _ = stopping => server.stop().await,
        }
    });
}
