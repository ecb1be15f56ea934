//! A network that can be broken without privileges: every connection that a node makes goes through
//! a relay in this process.
//!
//! A cut link swallows nothing and refuses nothing. It only stops carrying bytes, as a real split
//! does, and delivers them late when it is mended.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 << 10;
const SLOW_DELAY: Duration = Duration::from_millis(150);
/// The list of brokers is at the start of a metadata response.
const BROKER_LIST_BYTES: usize = 1024;
const MAX_KAFKA_RESPONSE_BYTES: u32 = 256 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::chaos) enum Condition {
    Sound,
    Slow,
    Cut,
}

/// The relay from one node to one port.
pub(in crate::chaos) struct Link {
    /// The port that the node dials.
    pub port: u16,
    condition: watch::Sender<Condition>,
    target_port: watch::Sender<u16>,
}

impl Link {
    pub fn open(target_port: u16, runtime: &Handle) -> Result<Link> {
        Link::start(listen(runtime)?, target_port, Arc::new([]), runtime)
    }

    /// Links to all brokers. Brokers tell clients where to find one another, so these links put
    /// their own ports in those answers.
    pub fn open_to_brokers(broker_ports: &[u16], runtime: &Handle) -> Result<Vec<Link>> {
        let listeners = broker_ports.iter().map(|_| listen(runtime)).collect::<Result<Vec<_>>>()?;
        let swap = |(port, listener): (&u16, &TcpListener)| {
            anyhow::Ok((broker_address(*port), broker_address(listener.local_addr()?.port())))
        };
        let swaps: Swaps = broker_ports.iter().zip(&listeners).map(swap).collect::<Result<_>>()?;
        let links = listeners.into_iter().zip(broker_ports);
        links.map(|(listener, port)| Link::start(listener, *port, swaps.clone(), runtime)).collect()
    }

    fn start(listener: TcpListener, target: u16, swaps: Swaps, runtime: &Handle) -> Result<Link> {
        let (condition, target_port) = (watch::channel(Condition::Sound), watch::channel(target));
        let port = listener.local_addr()?.port();
        let relay = Relay { condition: condition.1, target_port: target_port.1, swaps };
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(relay.clone().run(socket));
            }
        });
        Ok(Link { port, condition: condition.0, target_port: target_port.0 })
    }

    pub fn set(&self, condition: Condition) {
        self.condition.send_replace(condition);
    }

    /// If that is another port than before, closes the open connections.
    pub fn lead_to(&self, port: u16) {
        self.target_port.send_if_modified(|target| std::mem::replace(target, port) != port);
    }
}

/// Bytes to replace in what a broker sends, each with its replacement.
type Swaps = Arc<[(Vec<u8>, Vec<u8>)]>;

/// A loopback address as Kafka's protocol writes it.
fn broker_address(port: u16) -> Vec<u8> {
    [&b"127.0.0.1"[..], &u32::from(port).to_be_bytes()].concat()
}

fn listen(runtime: &Handle) -> Result<TcpListener> {
    Ok(runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?)
}

#[derive(Clone)]
struct Relay {
    condition: watch::Receiver<Condition>,
    target_port: watch::Receiver<u16>,
    swaps: Swaps,
}

impl Relay {
    async fn run(mut self, mut near: TcpStream) -> io::Result<()> {
        self.wait_for_passage().await;
        let target = SocketAddr::from((Ipv4Addr::LOCALHOST, *self.target_port.borrow_and_update()));
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        let mut target_port = self.target_port.clone();
        tokio::select! {
            ended = self.carry(from_near, to_far) => ended,
            ended = self.carry_answers(from_far, to_near) => ended,
            _ = target_port.changed() => Ok(()),
        }
    }

    async fn wait_for_passage(&self) {
        let mut condition = self.condition.clone();
        let passable = condition.wait_for(|condition| *condition != Condition::Cut).await;
        if passable.is_ok_and(|condition| *condition == Condition::Slow) {
            tokio::time::sleep(SLOW_DELAY).await;
        }
    }

    async fn carry(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let read = from.read(&mut buffer).await;
            self.wait_for_passage().await;
            match read? {
                0 => return Ok(()),
                count => to.write_all(&buffer[..count]).await?,
            }
        }
    }

    async fn carry_answers(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        if self.swaps.is_empty() {
            return self.carry(from, to).await;
        }
        loop {
            let response = read_kafka_response(&mut from).await;
            self.wait_for_passage().await;
            let mut response = response?;
            let head_bytes = response.len().min(BROKER_LIST_BYTES);
            for (old, new) in self.swaps.iter() {
                let found = response[..head_bytes].windows(old.len()).position(|it| it == old);
                found.inspect(|at| response[*at..][..new.len()].copy_from_slice(new));
            }
            to.write_all(&response).await?;
        }
    }
}

async fn read_kafka_response(from: &mut ReadHalf<'_>) -> io::Result<Vec<u8>> {
    let length = from.read_u32().await?;
    if length > MAX_KAFKA_RESPONSE_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut response = vec![0; 4 + length as usize];
    response[..4].copy_from_slice(&length.to_be_bytes());
    from.read_exact(&mut response[4..]).await?;
    Ok(response)
}
