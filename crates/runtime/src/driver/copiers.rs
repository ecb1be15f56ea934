//! The threads that copy a running replica's tables: into [images](imager), and to [salvage] them.

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, unbounded};
use ledgerline_checkpoints::{CheckpointStore, Stamp};
use ledgerline_protocol::Epoch;
use ledgerline_state::StateStore;
use ledgerline_support::background;

use super::copying::{Request, Source};
use super::{imager, salvage};

/// They end with their replica, so only checkpoints that it has stored vouch for their rows.
pub(crate) struct Copiers {
    /// Each grows by one for each checkpoint that is stored while its thread is busy.
    stored: [Sender<(Epoch, Stamp)>; 2],
    pub(super) requests: Receiver<Request>,
    /// Keeps `requests` from ending, whatever becomes of the threads.
    _asker: Sender<Request>,
}

impl Copiers {
    pub fn start(state_store: Arc<StateStore>, checkpoint_store: CheckpointStore) -> Copiers {
        let (asker, requests) = unbounded();
        let imaged = state_store.clone();
        let stored = [
            spawn("image", &asker, move |source| imager::run(&imaged, source)),
            spawn("salvage", &asker, move |source| {
                salvage::run(&state_store, &checkpoint_store, source);
            }),
        ];
        Copiers { stored, requests, _asker: asker }
    }

    /// The replica has stored this checkpoint, and its state store has rows up to `newest`.
    pub(super) fn note_stored(&self, stored: Epoch, newest: Stamp) {
        if newest != Stamp::UNCONFIRMED {
            self.stored.iter().for_each(|thread| _ = thread.send((stored, newest)));
        }
    }
}

fn spawn(
    name: &str,
    asker: &Sender<Request>,
    run: impl FnOnce(Source) + Send + 'static,
) -> Sender<(Epoch, Stamp)> {
    let (sender, checkpoints) = unbounded();
    let asker = asker.clone();
    background::spawn(name, move || Source::new(asker, checkpoints).map(run));
    sender
}
