//! Clients that find rows by an index.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::Input;
use ledgerline_protocol::{Found, Read};

use super::World;
use super::clients::{ASK_AGAIN_AFTER, Purpose};
use crate::history::SearchQuestion;
use crate::indexes::Search;
use crate::verdict::{Verdict, broken};

impl World<'_> {
    pub(super) fn start_searcher(&mut self) {
        if let Some(search) = self.scenario.workload.search(&mut self.dice) {
            let (reader, most_bytes) =
                (self.clients.add_reader(Vec::new()), self.dice.pick(&[1, 30, 300, 1 << 16]));
            self.search(reader, (search, most_bytes));
        }
    }

    /// Asks any node, and then another with a new ticket, until one answers.
    fn search(&mut self, reader: u64, wanted @ (search, most_bytes): (Search, usize)) {
        if !self.clients.readers.contains_key(&reader) {
            return;
        }
        if let Some(id) = self.any_process() {
            // A search has two scopes.
            self.sizes.note_read(2);
            let (node, question) = (self.process(id).node, self.history.ask_search(wanted));
            let ticket = self.ticket(node, Purpose::Search(reader, question));
            let read = Read::of_search(ticket, search.scan(&self.application, most_bytes));
            self.give_later(id, Duration::ZERO, Input::Read(read));
        }
        self.after(ASK_AGAIN_AFTER, move |world| {
            world.search(reader, wanted);
            Ok(())
        });
    }

    pub(super) fn take_found(
        &mut self,
        reader: u64,
        question: SearchQuestion,
        body: &Bytes,
    ) -> Verdict {
        let Ok(found) = Found::decode(body) else { broken!(Atomic, "a search cannot be read") };
        self.coverage.note(if found.rows.is_empty() { "empty searches" } else { "searches" });
        self.clients.readers.remove(&reader);
        self.history.searched(question, found)
    }
}
