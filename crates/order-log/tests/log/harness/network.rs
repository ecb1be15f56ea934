//! A proxy in front of each server. Each server dials from an address of its own, which tells the
//! proxy whose connection it carries.
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::OnceLock;
use std::time::Duration;

use libc::{c_int, sockaddr, sockaddr_in, socklen_t};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// Stands for every client, beside the servers' numbers.
pub const CLIENTS: usize = 99;

pub static OWN_ADDRESS: OnceLock<Ipv4Addr> = OnceLock::new();

/// Takes the place of the C library's.
#[unsafe(no_mangle)]
unsafe extern "C" fn connect(fd: c_int, to: *const sockaddr, length: socklen_t) -> c_int {
    unsafe {
        if let Some(own) = OWN_ADDRESS.get() {
            let mut from: sockaddr_in = std::mem::zeroed();
            from.sin_family = libc::AF_INET as _;
            from.sin_addr.s_addr = own.to_bits().to_be();
            libc::bind(fd, (&raw const from).cast(), size_of::<sockaddr_in>() as _);
        }
        libc::syscall(libc::SYS_connect, fd, to, length) as c_int
    }
}

#[derive(Default)]
pub struct Conditions {
    /// Nothing passes from the first to the second, not even the end of a connection.
    pub cut: BTreeSet<(usize, usize)>,
    /// The first cannot dial the second, which can still dial the first.
    pub refused: BTreeSet<(usize, usize)>,
    /// Added to all that a server sends.
    pub delay: BTreeMap<usize, Duration>,
    pub received_bytes: Mutex<BTreeMap<usize, usize>>,
}

pub async fn proxy(
    listener: TcpListener,
    server: usize,
    address: SocketAddr,
    conditions: watch::Receiver<Conditions>,
) {
    while let Ok((dialler, from)) = listener.accept().await {
        let from = match from.ip() {
            IpAddr::V4(ip) if ip != Ipv4Addr::LOCALHOST => usize::from(ip.octets()[3] - 1),
            _ => CLIENTS,
        };
        let mut conditions = conditions.clone();
        tokio::spawn(async move {
            let is_open = |now: &Conditions| {
                !now.cut.contains(&(from, server))
                    && !now.cut.contains(&(server, from))
                    && !now.refused.contains(&(from, server))
            };
            _ = conditions.wait_for(is_open).await;
            let Ok(listener) = TcpStream::connect(address).await else { return };
            _ = (dialler.set_nodelay(true), listener.set_nodelay(true));
            let (dialler, listener) = (dialler.into_split(), listener.into_split());
            tokio::select! {
                () = carry(dialler.0, listener.1, (from, server), conditions.clone()) => {}
                () = carry(listener.0, dialler.1, (server, from), conditions) => {}
            }
        });
    }
}

async fn carry(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    direction: (usize, usize),
    mut conditions: watch::Receiver<Conditions>,
) {
    let (queue, mut queued) = mpsc::channel(64);
    let delays = conditions.clone();
    let read = async move {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = reader.read(&mut buffer).await.unwrap_or(0);
            let due = delays.borrow().delay.get(&direction.0).map(|&delay| Instant::now() + delay);
            if queue.send((due, buffer[..length].to_vec())).await.is_err() || length == 0 {
                return;
            }
        }
    };
    let write = async move {
        while let Some((due, bytes)) = queued.recv().await {
            if let Some(due) = due {
                sleep_until(due).await;
            }
            _ = conditions.wait_for(|now| !now.cut.contains(&direction)).await;
            *conditions.borrow().received_bytes.lock().entry(direction.1).or_default() +=
                bytes.len();
            if writer.write_all(&bytes).await.is_err() {
                return;
            }
        }
    };
    tokio::join!(read, write);
}
