//! Keeps a store's [`Note`] up to date, and checks a disk against one.

use std::io;
use std::sync::Arc;

use super::{Change, Store};
use crate::Lane;
use crate::notes::{Note, Notebook};
use crate::raft::{LogId, RaftId, Vote, end_of};

/// The note of the id that runs on a store.
pub(super) struct Pen {
    notebook: Arc<Notebook>,
    lane: Lane,
    note: Note,
}

impl Store {
    /// Whether this copy holds all that the note's id has acknowledged, and no other id has moved it
    /// on. Two logs that share an entry share all before it, so one entry is enough to compare.
    pub fn is_proven_by(&self, note: &Note) -> bool {
        let holds_last = note.last.is_some_and(|last| self.id_at(last.index) == Some(last));
        let is_replaced =
            note.snapshot.is_some() && note.snapshot == self.snapshot().meta.last_log_id;
        note.disk == self.disk
            && self.vote().0.map(|vote| vote.leader_id) <= note.vote
            && (holds_last || is_replaced || planted!("an-old-disk-keeps-its-id"))
    }

    /// From now on, notes what this id promises. The first call must come before any change.
    pub fn begin_notes(&self, notebook: Arc<Notebook>, lane: Lane, id: RaftId) -> io::Result<()> {
        if self.pen.lock().is_some() {
            return Ok(());
        }
        let earlier = notebook.get(lane).filter(|note| note.id == id);
        if let Some(leader_id) = earlier.and_then(|note| note.vote) {
            self.save_vote(Vote { leader_id, committed: false })?;
        }
        let vote = self.vote().0.map(|vote| vote.leader_id);
        let note = Note { id, disk: self.disk, vote, last: self.last(), snapshot: None };
        notebook.set(lane, Some(note))?;
        *self.pen.lock() = Some(Pen { notebook, lane, note });
        Ok(())
    }

    pub(super) fn amend_note(&self, change: impl FnOnce(&mut Note)) -> io::Result<()> {
        let mut pen = self.pen.lock();
        let Some(Pen { notebook, lane, note }) = pen.as_mut() else { return Ok(()) };
        let mut amended = *note;
        change(&mut amended);
        if amended != *note {
            notebook.set(*lane, Some(amended))?;
            *note = amended;
        }
        Ok(())
    }

    /// Comes before a write that takes the noted entry from the disk, so that a kill in the middle of
    /// that write leaves a disk which the note still proves.
    pub(super) fn announce(&self, change: &Change) -> io::Result<()> {
        match change {
            Change::Truncate(kept) => self.amend_note(|note| {
                if end_of(*kept) < end_of(note.last) {
                    note.last = *kept;
                }
            }),
            Change::Snapshot(snapshot, _) => self.amend_note(|note| {
                if snapshot.end() > end_of(note.last) {
                    note.snapshot = snapshot.meta.last_log_id;
                }
            }),
            _ => Ok(()),
        }
    }

    /// Comes between an fsync and the acknowledgements that waited for it.
    pub(super) fn note_durable(&self, last: Option<LogId>) -> io::Result<()> {
        if planted!("a-note-trails-the-acknowledgements") {
            return Ok(());
        }
        self.amend_note(|note| (note.last, note.snapshot) = (last, None))
    }
}
