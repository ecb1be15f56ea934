//! The thread that writes the resident tables' [images](ledgerline_state::Image). It asks the
//! engine's thread for a few slots at a time, which costs that only a copy.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Stamp;
use ledgerline_engine::packed::PackedRows;
use ledgerline_engine::{Epoch, Replica};
use ledgerline_state::StateStore;
use ledgerline_support::background;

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

/// Asks for the first few of these slots, and the last epoch whose writes they may hold.
pub(super) struct Request {
    table: TableId,
    slots: Range<u16>,
    answer: Sender<(Vec<PackedRows>, Epoch)>,
}

impl Imager {
    pub fn start(state_store: Arc<StateStore>) -> Imager {
        let ((stored, checkpoints), (asker, requests)) = (unbounded(), unbounded());
        let imager = Imager { stored, requests, _asker: asker.clone() };
        background::spawn("image", move || {
            background::lower_priority();
            while let Ok(mut stored) = checkpoints.recv() {
                while let Some(table) = state_store.table_due_for_image() {
                    match write(&state_store, table, &asker, &checkpoints, &mut stored) {
                        Ok(true) => continue,
                        Ok(false) => {}
                        Err(error) => tracing::warn!(
                            "cannot write a table's image: {error}. Check that the disk has room. \
                             Until it has, a restart takes longer"
                        ),
                    }
                    checkpoints.try_iter().for_each(drop);
                    break;
                }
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
        let (mut copies, mut bytes, mut written) = (Vec::new(), 0, Epoch(0));
        for slot in self.slots {
            let Some((rows, epoch)) = replica.resident_slot(self.table, slot) else { return };
            copies.push(rows.copy());
            (bytes, written) = (bytes + rows.memory_bytes(), epoch);
            if bytes >= COPIED_BYTES {
                break;
            }
        }
        let _ = self.answer.send((copies, written));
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
        let (answer, answered) = bounded(1);
        let _ = asker.send(Request { table, slots: image.slots_left(), answer });
        let Ok((slots, epoch)) = answered.recv() else { return Ok(false) };
        image.push(&slots)?;
        written = epoch;
    }
    while stored.0 < written {
        let Ok(next) = checkpoints.recv() else { return Ok(false) };
        *stored = next;
    }
    image.finish(stored.1).map(|()| true)
}
