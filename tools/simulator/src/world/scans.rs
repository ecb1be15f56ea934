//! Clients that read pages, and the state store's part in their scans.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::table_of;
use ledgerline_engine::{Fetched, Input, PinnedScan};
use ledgerline_protocol::{Epoch, Page, Read};

use super::World;
use super::clients::{ASK_AGAIN_AFTER, Purpose};
use super::process::ProcessId;
use crate::history::PageQuestion;
use crate::pages::NoteScan;
use crate::verdict::{Verdict, broken};

impl World<'_> {
    pub(super) fn start_scanners(&mut self) {
        for _ in 0..self.dice.pick(&[1, 2, 8]) {
            let mut scan = self.scenario.workload.scan(&mut self.dice, &self.application);
            scan.scan.most_bytes = self.dice.pick(&[1, 30, 300, scan.scan.most_bytes]);
            let reader = self.clients.add_reader(Vec::new());
            self.scan(reader, scan);
            self.start_searcher();
        }
    }

    /// Asks any node, and then another with a new ticket, until one answers.
    fn scan(&mut self, reader: u64, wanted: NoteScan) {
        if !self.clients.readers.contains_key(&reader) {
            return;
        }
        if let Some(id) = self.any_process() {
            // Its two bounds.
            self.sizes.note_read(2);
            self.sizes.page_bytes += wanted.scan.largest_page_bytes();
            let (node, question) = (self.process(id).node, self.history.ask_page(wanted.clone()));
            let ticket = self.ticket(node, Purpose::Page(reader, question));
            let read = Read::of_page(ticket, wanted.scan.clone());
            self.give_later(id, Duration::ZERO, Input::Read(read));
        }
        self.after(ASK_AGAIN_AFTER, move |world| {
            world.scan(reader, wanted);
            Ok(())
        });
    }

    pub(super) fn take_page(
        &mut self,
        reader: u64,
        question: PageQuestion,
        body: &Bytes,
    ) -> Verdict {
        let Ok(page) = Page::decode(body) else { broken!(Atomic, "a page cannot be read") };
        self.coverage.note(match (page.rows.len(), page.has_more) {
            (0, _) => "empty pages",
            (_, true) => "full pages",
            (_, false) => "last pages",
        });
        self.clients.readers.remove(&reader);
        self.history.paged(question, page)
    }

    /// Scans whichever checkpoint the disk holds by now, under what was flushed since, or else the rows
    /// that came back.
    pub(super) fn scan_disk(&mut self, id: ProcessId, disk: Epoch, pinned: &PinnedScan) -> Fetched {
        let (scan, flushed) = (&pinned.scan, self.process(id).checkpointer.flushed.clone());
        let residence = &self.processes[id].as_ref().expect("it is live").residence;
        let cached = residence.cached_table(table_of(&scan.start));
        let stored = cached.unwrap_or(self.checkpoint_store.tables(disk));
        let keys = stored.keys().chain(flushed.keys());
        let is_within = |key: &&Bytes| (&scan.start[..]..&scan.end[..]).contains(&&key[..]);
        let mut keys = Vec::from_iter(keys.filter(is_within).cloned());
        keys.sort_by(|a, b| if scan.is_descending { b.cmp(a) } else { a.cmp(b) });
        keys.dedup();
        let mut page = pinned.merge();
        for key in keys {
            let cached = self.process(id).residence.cached_row(&key);
            let row = cached
                .or(flushed.get(&key).cloned())
                .unwrap_or_else(|| self.row_on_disk(disk, &key));
            if row.is_some_and(|row| !page.push(&key, &row)) {
                break;
            }
        }
        page.finish()
    }
}
