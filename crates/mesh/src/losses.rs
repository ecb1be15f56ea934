//! Noticing that a connection loses packets, from what the kernel has had to send again.

use std::os::fd::RawFd;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Counts are halved at this many packets, so that they are those of the last moments.
const RECENT_PACKETS: u32 = 200;
/// A connection is lossy from this many recent losses, which is at least one packet in a hundred.
const LOSSES: i32 = 2;

/// One connection's losses. It must not outlive the socket, or it counts another's.
pub(super) struct Losses {
    socket: RawFd,
    looked_at: Instant,
    total: Counts,
    recent: Counts,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    sent: u32,
    /// It falls when a packet turns out to have arrived twice.
    lost: i32,
}

impl Losses {
    pub fn of(socket: RawFd) -> Losses {
        let (total, recent) = Default::default();
        Losses { socket, looked_at: Instant::now(), total, recent }
    }

    /// Whether it has lost packets since the last look, and too many of late.
    pub fn are_mounting(&mut self) -> bool {
        if self.looked_at.elapsed() < LOOK_EVERY {
            return false;
        }
        self.looked_at = Instant::now();
        counts_of(self.socket).is_some_and(|total| {
            let before = std::mem::replace(&mut self.total, total);
            let lost = total.lost.wrapping_sub(before.lost);
            self.recent.add(Counts { sent: total.sent.wrapping_sub(before.sent), lost });
            lost > 0 && self.recent.lost >= LOSSES
        })
    }
}

impl Counts {
    fn add(&mut self, more: Counts) {
        self.sent = self.sent.saturating_add(more.sent);
        self.lost = self.lost.saturating_add(more.lost).max(0);
        while self.sent >= RECENT_PACKETS {
            *self = Counts { sent: self.sent / 2, lost: self.lost / 2 };
        }
    }
}

#[cfg(target_os = "linux")]
fn counts_of(socket: RawFd) -> Option<Counts> {
    // The C library's `tcp_info` ends before two of these words. Linux only ever adds to its end.
    const TOTAL_RETRANS: usize = 25;
    const DATA_SEGS_OUT: usize = 39;
    const DSACK_DUPS: usize = 54;
    let mut words = [0u32; DSACK_DUPS + 1];
    let mut bytes = size_of_val(&words) as libc::socklen_t;
    let place = words.as_mut_ptr().cast();
    #[expect(
        unsafe_code,
        reason = "the kernel writes at most `bytes` bytes, and any are valid words"
    )]
    let outcome =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut bytes) };
    let lost = words[TOTAL_RETRANS].wrapping_sub(words[DSACK_DUPS]).cast_signed();
    (outcome == 0 && bytes as usize == size_of_val(&words))
        .then_some(Counts { sent: words[DATA_SEGS_OUT], lost })
}

#[cfg(not(target_os = "linux"))]
fn counts_of(_: RawFd) -> Option<Counts> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn the_kernel_counts_a_connections_packets() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        sender.set_nodelay(true).unwrap();
        for _ in 0..50 {
            sender.write_all(&[0]).unwrap();
            receiver.read_exact(&mut [0]).unwrap();
        }
        let Counts { sent, lost } = counts_of(sender.as_raw_fd()).unwrap();
        assert!((50..100).contains(&sent) && lost < LOSSES, "{lost} of {sent}");
    }
}
