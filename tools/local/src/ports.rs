//! Ports for tests and clusters that start in parallel, in one process or many.
//!
//! Asking the kernel for a port and passing it to a child is a race, and a killed server's port
//! could be handed to some outgoing connection before the server is back. So ports come from below
//! the ephemeral range, in blocks, and each block is held by a lock on a file.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::net::{self, AddressFamily, SocketType, sockopt};

const RANGE: Range<u16> = 22_000..32_000;
const BLOCK_PORTS: u16 = 8;

/// Consecutive ports that no other `Ports` holds, until this one is dropped.
#[derive(Debug)]
pub struct Ports {
    range: Range<u16>,
    _locks: Vec<File>,
}

impl Ports {
    /// Reserves `count` consecutive free ports.
    pub fn reserve(count: u16) -> Result<Self> {
        static CALLS: AtomicU32 = AtomicU32::new(0);
        // Starting at different places keeps a client left over from one test away from the next.
        let start = std::process::id().wrapping_add(CALLS.fetch_add(7, Ordering::Relaxed));
        let mut bases: Vec<u16> =
            (RANGE.start..RANGE.end.saturating_sub(count)).step_by(BLOCK_PORTS.into()).collect();
        let turn = start as usize % bases.len().max(1);
        bases.rotate_left(turn);
        Self::reserve_at_one_of(bases, count)
    }

    /// Reserves `count` consecutive free ports, from the first of `bases` that has so many.
    pub fn reserve_at_one_of(bases: impl IntoIterator<Item = u16>, count: u16) -> Result<Self> {
        let user = rustix::process::getuid().as_raw();
        // Ports belong to the machine, so processes with different `TMPDIR`s must share the locks.
        let is_usable = rustix::fs::access("/tmp", rustix::fs::Access::WRITE_OK).is_ok();
        let parent = if is_usable { "/tmp".into() } else { std::env::temp_dir() };
        let locks_dir = parent.join(format!("ledgerline-ports-{user}"));
        fs::create_dir_all(&locks_dir)
            .with_context(|| format!("can't create {}", locks_dir.display()))?;
        let reserve = |base: u16| Self::try_reserve(&locks_dir, base..base.checked_add(count)?);
        (bases.into_iter().find_map(reserve))
            .with_context(|| format!("there are no {count} free ports in a row"))
    }

    fn try_reserve(locks_dir: &Path, range: Range<u16>) -> Option<Self> {
        let lock = |block: u16| {
            let file = File::create(locks_dir.join(block.to_string())).ok()?;
            file.try_lock().ok().map(|()| file)
        };
        let blocks =
            (range.start / BLOCK_PORTS * BLOCK_PORTS..range.end).step_by(BLOCK_PORTS.into());
        let locks = blocks.map(lock).collect::<Option<_>>()?;
        range.clone().all(port_is_free).then_some(Self { range, _locks: locks })
    }

    /// The first port.
    pub fn base(&self) -> u16 {
        self.range.start
    }

    /// The port at `index`. Panics if fewer were reserved.
    pub fn port(&self, index: u16) -> u16 {
        assert!(usize::from(index) < self.range.len(), "only {:?} is reserved", self.range);
        self.range.start + index
    }
}

/// Whether a server could listen on this loopback port now.
///
/// The probe binds, but never listens. A process that another thread is starting holds a copy of
/// every socket for a moment, and a copy that listened would keep the server out.
pub fn port_is_free(port: u16) -> bool {
    let probe = || {
        let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None)?;
        fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
        sockopt::set_socket_reuseaddr(&socket, true)?;
        net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))
    };
    probe().is_ok()
}
