//! Backpressure on the mesh: a bound on the bytes that it has queued for the engine's thread.
//!
//! The queue of inputs tells only its length. But it is first in, first out: if *n* inputs wait,
//! the mesh's share is among the last *n* that it handed over. What the engine has taken stops
//! counting, even if it holds it for a later epoch, or such payloads could keep out what it needs.
//!
//! Every peer may send a large message at once, so those that are being read share a room of the same size.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_support::Inputs;
use parking_lot::Mutex;
use tokio::time::Instant;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);
/// A smaller message never waits to be read.
const LARGE_BYTES: usize = 1 << 20;
/// A peer may fall silent within a message. If none begins or ends for this long, one more is let in.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Intake {
    inputs: Inputs,
    bound_bytes: usize,
    recent: Mutex<Recent>,
    reading: Mutex<Reading>,
}

/// The large messages that are being read.
struct Reading {
    bytes: usize,
    moved_at: Instant,
}

impl Reading {
    /// Says whether one more may be, and counts it if so.
    fn begin(&mut self, bytes: usize, bound_bytes: usize, now: Instant) -> bool {
        let has_room = self.bytes == 0 || self.bytes + bytes <= bound_bytes;
        let may_begin = has_room || self.moved_at + PATIENCE <= now;
        if may_begin {
            *self = Reading { bytes: self.bytes + bytes, moved_at: now };
        }
        may_begin
    }

    fn end(&mut self, bytes: usize, now: Instant) {
        *self = Reading { bytes: self.bytes - bytes, moved_at: now };
    }
}

/// The room of one large message, until it is dropped.
pub(super) struct Reservation<'a> {
    intake: &'a Intake,
    bytes: usize,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.intake.reading.lock().end(self.bytes, Instant::now());
    }
}

/// The sizes of the inputs that may still wait, oldest first, and their sum.
#[derive(Default)]
struct Recent {
    sizes: VecDeque<usize>,
    bytes: usize,
}

impl Intake {
    pub fn new(inputs: Inputs, bound_bytes: usize) -> Intake {
        let reading = Mutex::new(Reading { bytes: 0, moved_at: Instant::now() });
        Intake { inputs, bound_bytes, recent: Mutex::default(), reading }
    }

    /// Returns once a message of this size may be read, and calls `waiting` often until then.
    pub async fn reserve(&self, bytes: usize, waiting: impl Fn()) -> Option<Reservation<'_>> {
        if bytes < LARGE_BYTES {
            return None;
        }
        while self.waiting_bytes() > self.bound_bytes
            || !self.reading.lock().begin(bytes, self.bound_bytes, Instant::now())
        {
            waiting();
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        Some(Reservation { intake: self, bytes })
    }

    /// Sends an input of this size once there is room, and calls `waiting` often until there is.
    pub async fn hand_over(&self, input: Input, bytes: usize, waiting: impl Fn()) {
        while self.waiting_bytes() > self.bound_bytes {
            waiting();
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        let bytes = bytes + size_of::<Input>();
        self.inputs.send(input);
        let mut recent = self.recent.lock();
        recent.sizes.push_back(bytes);
        recent.bytes += bytes;
    }

    fn waiting_bytes(&self) -> usize {
        let Recent { sizes, bytes } = &mut *self.recent.lock();
        let taken = sizes.len().saturating_sub(self.inputs.waiting());
        *bytes -= sizes.drain(..taken).sum::<usize>();
        *bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_messages_share_one_room_and_a_silent_peer_does_not_keep_it() {
        let start = Instant::now();
        let mut reading = Reading { bytes: 0, moved_at: start };
        assert!(reading.begin(64, 32, start), "one message may be of any size");
        assert!(!reading.begin(16, 32, start));
        reading.end(64, start);
        assert_eq!([16; 3].map(|bytes| reading.begin(bytes, 32, start)), [true, true, false]);
        assert_eq!([16; 2].map(|bytes| reading.begin(bytes, 32, start + PATIENCE)), [true, false]);
    }
}
