//! Backpressure on the mesh: a bound on the bytes that it has queued for the engine's thread.
//!
//! The queue of inputs tells only its length. But it is first in, first out: if *n* inputs wait,
//! the mesh's share is among the last *n* that it handed over. What the engine has taken stops
//! counting, even if it holds it for a later epoch, or such payloads could keep out what it needs.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_support::Inputs;
use parking_lot::Mutex;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);

pub(super) struct Intake {
    inputs: Inputs,
    bound_bytes: usize,
    recent: Mutex<Recent>,
}

/// The sizes of the inputs that may still wait, oldest first, and their sum.
#[derive(Default)]
struct Recent {
    sizes: VecDeque<usize>,
    bytes: usize,
}

impl Intake {
    pub fn new(inputs: Inputs, bound_bytes: usize) -> Intake {
        Intake { inputs, bound_bytes, recent: Mutex::default() }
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
