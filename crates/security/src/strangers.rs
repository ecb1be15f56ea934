//! Bounds the connections that have yet to show who they are, without locking peers out.
//!
//! A port never stops accepting, since a peer would wait in the backlog behind the strangers. When
//! every seat is taken, the address that holds the most gives up its oldest. So a flood from other
//! machines costs a peer nothing, and one from the peer's own address costs it some attempts.
//!
//! Clients that all reconnect at once are a flood too, and would unseat each other for ever. So a port
//! for clients [spares](Strangers::for_crowds) its oldest handshakes.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use tokio::task::AbortHandle;

/// Seats change hands among equals no faster than this on average. Otherwise a fast flood would
/// unseat every peer before its handshake could end.
const TENURE_PER_SEAT: Duration = Duration::from_micros(200);

/// The handshakes that are under way at one port.
pub struct Strangers {
    bound: usize,
    /// How many of the oldest never give way.
    spared: usize,
    /// Oldest first.
    seats: VecDeque<Seat>,
}

struct Seat {
    from: IpAddr,
    since: Instant,
    handshake: AbortHandle,
}

impl Strangers {
    /// Room for this many at once.
    pub fn new(bound: usize) -> Strangers {
        Strangers { bound, spared: 0, seats: VecDeque::new() }
    }

    /// The same where more than that may rightly come at once. The oldest quarter never give way, so
    /// each handshake must have a timeout of its own.
    pub fn for_crowds(bound: usize) -> Strangers {
        Strangers { spared: bound / 4, ..Strangers::new(bound) }
    }

    /// Has `start` spawn a new connection's handshake, unless there is no seat for it.
    pub async fn seat(&mut self, from: IpAddr, start: impl FnOnce() -> AbortHandle) {
        self.seat_at(Instant::now(), from, start).await;
    }

    async fn seat_at(&mut self, now: Instant, from: IpAddr, start: impl FnOnce() -> AbortHandle) {
        self.seats.retain(|seat| !seat.handshake.is_finished());
        if self.seats.len() < self.bound || self.make_room(now, from) {
            self.seats.push_back(Seat { from, since: now, handshake: start() });
        }
        // Let the new task read its hello, and an aborted one close its socket, before any more come.
        tokio::task::yield_now().await;
    }

    fn make_room(&mut self, now: Instant, newcomer: IpAddr) -> bool {
        let mut held = BTreeMap::from([(newcomer, 0)]);
        let mut unspared = self.seats.range(self.spared..);
        unspared.clone().for_each(|seat| *held.entry(seat.from).or_default() += 1);
        let most = held.values().copied().max().unwrap_or(0);
        let has_least_claim = |seat: &Seat| held[&seat.from] == most;
        let Some(oldest) = unspared.position(has_least_claim) else { return false };
        let oldest = self.spared + oldest;
        let has_had_time = now - self.seats[oldest].since >= TENURE_PER_SEAT * self.bound as u32;
        let gives_way = has_had_time || held[&newcomer] + 1 < most;
        if gives_way && let Some(seat) = self.seats.remove(oldest) {
            seat.handshake.abort();
        }
        gives_way
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinHandle;

    use super::*;

    const SEATS: usize = 8;

    /// A handshake that never ends, if it gets a seat.
    async fn dial(strangers: &mut Strangers, now: Instant, host: u8) -> Option<JoinHandle<()>> {
        let mut task = None;
        let start = || task.insert(tokio::spawn(std::future::pending())).abort_handle();
        strangers.seat_at(now, [10, 0, 0, host].into(), start).await;
        task
    }

    #[tokio::test]
    async fn a_flood_neither_keeps_out_nor_unseats_a_peer_at_another_address() {
        let (mut strangers, mut flood, mut peers) = (Strangers::new(SEATS), vec![], vec![]);
        let began = Instant::now();
        for round in 0..100 {
            let now = began + Duration::from_secs(round);
            for _ in 0..2 * SEATS {
                flood.extend(dial(&mut strangers, now, 66).await);
            }
            if round < 3 {
                peers.push(dial(&mut strangers, now, 1).await.expect("a peer gets a seat"));
            }
        }
        assert!(peers.iter().all(|peer| !peer.is_finished()));
        assert_eq!(flood.iter().filter(|it| !it.is_finished()).count(), SEATS - peers.len());
    }

    #[tokio::test]
    async fn a_flood_from_its_own_address_leaves_a_peer_time_and_holds_no_seat_for_good() {
        let (mut strangers, mut now) = (Strangers::new(SEATS), Instant::now());
        let first = dial(&mut strangers, now, 1).await.unwrap();
        for _ in 0..100 * SEATS {
            dial(&mut strangers, now, 1).await;
        }
        assert!(!first.is_finished());
        now += TENURE_PER_SEAT * SEATS as u32;
        assert!(dial(&mut strangers, now, 1).await.is_some());
        assert!(first.await.unwrap_err().is_cancelled());
    }
}
