//! Getting through the listen backlog quickly while strangers keep it full. Connections that only read
//! are counted in the same way, but apart.
//!
//! Sweeps leave a new connection a second or two, which a slow client may need. At that pace a
//! probe behind thousands of strangers would time out. So once sweeps have found many strangers,
//! each gets only a short *tenure*, for as long as anybody waits for a place.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// It is a flood if strangers have lost a quarter of the places within this time.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

pub(super) struct Floods {
    /// When the last `enough` strangers lost their places, oldest first.
    evictions: VecDeque<Instant>,
    enough: usize,
    tenure: Duration,
    is_on: watch::Sender<bool>,
}

impl Floods {
    pub fn new(places: usize, tenure: Duration) -> Floods {
        let (evictions, is_on) = Default::default();
        Floods { evictions, enough: places.div_ceil(4), tenure, is_on }
    }

    /// Notes that a stranger has been made to give up its place.
    pub fn note_eviction(&mut self) {
        self.evictions.push_back(Instant::now());
        self.evictions.drain(..self.evictions.len().saturating_sub(self.enough));
    }

    pub fn update(&self, is_crowded: bool) {
        let oldest = self.evictions.front().filter(|_| self.evictions.len() == self.enough);
        let is_on = is_crowded && oldest.is_some_and(|at| at.elapsed() < REMEMBERED_FOR);
        self.is_on.send_if_modified(|was_on| std::mem::replace(was_on, is_on) != is_on);
    }

    /// Ends once a connection that gets its place now has had its tenure, during a flood.
    pub fn tenure(&self) -> impl Future<Output = ()> + use<> {
        let (mut is_on, end) = (self.is_on.subscribe(), Instant::now() + self.tenure);
        async move {
            while is_on.wait_for(|&it| it).await.is_ok() {
                sleep_until(end).await;
                if *is_on.borrow() {
                    return;
                }
            }
            std::future::pending().await
        }
    }
}
