//! The thread that writes the resident tables' [images](ledgerline_state::Image). It asks the
//! engine's thread for a few slots at a time, which costs that only a copy. It also
//! [salvages](super::salvage) tables, which reads them in the same way.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded, unbounded};
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{CheckpointStore, Stamp};
use ledgerline_engine::{Replica, SlotCopies};
use ledgerline_protocol::Epoch;
use ledgerline_state::StateStore;
use ledgerline_support::background;

use super::salvage::Salvager;

/// An idle ledger stores no checkpoint, and must still be salvaged.
const DAMAGE_POLL: Duration = Duration::from_secs(2);
/// A job has a range for about this long.
const BUSY_RANGE_POLL: Duration = Duration::from_micros(300);
/// The engine's thread stops copying once it has this much.
const COPIED_BYTES: usize = 512 << 10;

/// It ends with its replica, so only checkpoints that this replica has stored vouch for its images.
pub(crate) struct Imager {
    /// It grows by one for each checkpoint that is stored while an image is written.
    stored: Sender<(Epoch, Stamp)>,
    pub(super) requests: Receiver<Request>,
    /// Keeps `requests` from ending, whatever becomes of the thread.
    _asker: Sender<Request>,
}

/// A question for the engine's thread.
pub(super) enum Request {
    /// The first few of these slots.
    Slots { table: TableId, slots: Range<u16>, answer: Sender<SlotCopies> },
    /// The newest epoch that has begun.
    Begun(Sender<Epoch>),
}

impl Imager {
    pub fn start(state_store: Arc<StateStore>, checkpoint_store: CheckpointStore) -> Imager {
        let ((stored, checkpoints), (asker, requests)) = (unbounded(), unbounded());
        let imager = Imager { stored, requests, _asker: asker.clone() };
        background::spawn("image", move || {
            background::lower_priority();
            let Ok(mut stored) = checkpoints.recv() else { return };
            let salvager = Salvager {
                state_store: &state_store,
                checkpoint_store: &checkpoint_store,
                asker: &asker,
                checkpoints: &checkpoints,
            };
            loop {
                while let Some(table) = state_store.table_due_for_image() {
                    match write(&state_store, table, &asker, &checkpoints, &mut stored) {
                        Ok(true) => continue,
                        Ok(false) => {}
                        Err(error) => tracing::warn!(
                            "cannot write a table's image: {error}. Check that the disk has room. \
                             Until it has, a restart takes longer"
                        ),
                    }
                    stored = checkpoints.try_iter().last().unwrap_or(stored);
                    break;
                }
                stored = loop {
                    if let Err(error) = salvager.salvage_all(&mut stored) {
                        tracing::warn!("cannot mend the checkpoint store yet: {error:#}");
                    }
                    match checkpoints.recv_timeout(DAMAGE_POLL) {
                        Ok(next) => break next,
                        Err(RecvTimeoutError::Timeout) => {}
                        Err(RecvTimeoutError::Disconnected) => return,
                    }
                };
            }
        });
        imager
    }

    /// The replica has stored this checkpoint, and its state store has rows up to `newest`.
    pub(super) fn note_stored(&self, stored: Epoch, newest: Stamp) {
        if newest != Stamp::UNCONFIRMED {
            let _ = self.stored.send((stored, newest));
        }
    }
}

impl Request {
    /// It goes unanswered if the table has left.
    pub fn answer(self, replica: &Replica) {
        let (table, slots, answer) = match self {
            Request::Slots { table, slots, answer } => (table, slots, answer),
            Request::Begun(answer) => return answer.send(replica.report().begun).unwrap_or(()),
        };
        replica.copy_slots(table, slots, COPIED_BYTES).map(|copies| answer.send(copies));
    }
}

/// Has the first few of these slots copied. `None` if the table has left or the replica has ended.
pub(super) fn copy_slots(
    asker: &Sender<Request>,
    table: TableId,
    slots: Range<u16>,
) -> Option<SlotCopies> {
    loop {
        let (answer, answered) = bounded(1);
        let _ = asker.send(Request::Slots { table, slots: slots.clone(), answer });
        let copies = answered.recv().ok()?;
        if !copies.slots.is_empty() {
            return Some(copies);
        }
        std::thread::sleep(BUSY_RANGE_POLL);
    }
}

/// Returns false if the table has left or the replica has ended.
fn write(
    state_store: &StateStore,
    table: TableId,
    asker: &Sender<Request>,
    checkpoints: &Receiver<(Epoch, Stamp)>,
    stored: &mut (Epoch, Stamp),
) -> io::Result<bool> {
    *stored = checkpoints.try_iter().last().unwrap_or(*stored);
    let (mut image, mut written) = (state_store.begin_image(table, stored.0)?, Epoch(0));
    while !image.slots_left().is_empty() {
        let Some(copies) = copy_slots(asker, table, image.slots_left()) else { return Ok(false) };
        image.push(&copies.slots)?;
        written = written.max(copies.written);
    }
    while stored.0 < written {
        let Ok(next) = checkpoints.recv() else { return Ok(false) };
        *stored = next;
    }
    image.finish(stored.1).map(|()| true)
}
