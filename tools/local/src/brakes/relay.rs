//! A relay in front of each broker, which delays bytes without slowing their flow.
//!
//! A connection has the delay of the broker that it leads to. If another broker opened it to fetch,
//! which the client id of its first request tells, it has that broker's delay as well.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::Server;

const BUFFER_BYTES: usize = 64 << 10;
/// How many reads may be on their way in one direction of one connection.
const READS_IN_FLIGHT: usize = 1024;
/// A request's length, key, version, correlation id and length of client id come before that id.
const CLIENT_ID_OFFSET: usize = 14;

/// Each broker's delay, in microseconds.
type Delays = Arc<[AtomicU64]>;

#[derive(Debug)]
pub(super) struct Relays {
    delays: Delays,
    runtime: Option<Runtime>,
}

impl Relays {
    pub fn start(brokers: &[Server]) -> Result<Self> {
        let delays: Delays = brokers.iter().map(|_| AtomicU64::new(0)).collect();
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let handle = runtime.handle().clone();
        let relays = Self { delays: delays.clone(), runtime: Some(runtime) };
        let _entered = handle.enter();
        for (id, broker) in brokers.iter().enumerate() {
            let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, broker.port))
                .with_context(|| format!("can't listen on port {}", broker.port))?;
            listener.set_nonblocking(true)?;
            let listener = TcpListener::from_std(listener)?;
            let (port, delays) = (broker.listen_port(), delays.clone());
            handle.spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(relay(socket, id, port, delays.clone()));
                }
            });
        }
        Ok(relays)
    }

    pub fn set_delay(&self, broker: usize, delay: Duration) {
        self.delays[broker].store(delay.as_micros() as u64, Relaxed);
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        // A plain drop would block, which an asynchronous test may not.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn relay(mut near: TcpStream, broker: usize, port: u16, delays: Delays) -> io::Result<()> {
    let mut far = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let mut head = [0; 64];
    near.peek(&mut head).await?;
    let ends = [Some(broker), fetching_broker(&head)];
    let delay = || {
        let delays = ends.iter().filter_map(|end| delays.get((*end)?));
        Duration::from_micros(delays.map(|delay| delay.load(Relaxed)).sum())
    };
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    tokio::try_join!(carry(from_near, to_far, &delay), carry(from_far, to_near, &delay)).map(drop)
}

/// Kafka calls a follower's client `broker-2-fetcher-0`.
fn fetching_broker(request: &[u8]) -> Option<usize> {
    let client_id = String::from_utf8_lossy(&request[CLIENT_ID_OFFSET..]);
    client_id.strip_prefix("broker-")?.split_once("-fetcher-")?.0.parse().ok()
}

async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    delay: &impl Fn() -> Duration,
) -> io::Result<()> {
    let (sender, mut in_flight) = mpsc::channel(READS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            let _ = sender.send((Instant::now() + delay(), buffer[..count].to_vec())).await;
        }
        Ok(())
    };
    let write = async {
        while let Some((due, bytes)) = in_flight.recv().await {
            // A timer rounds up to the next millisecond, even if it is due already.
            if due > Instant::now() {
                sleep_until(due).await;
            }
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
