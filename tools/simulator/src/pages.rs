//! Scans of the notes, and the pages that the serial model gives for them.
//!
//! The model goes by the keys' numbers, so it also checks that their stored bytes sort.

use std::ops::RangeInclusive;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{Page, Scan};

use crate::dice::Dice;
use crate::model::{Model, locate, stored_key};
use crate::script::Key;

/// The numbers of an account's notes, where those are ordered. As varints they would not sort.
pub const NOTE_NUMBERS: [u32; 9] = [0, 1, 2, 127, 129, 255, 256, 70_000, u32::MAX];

/// A page of one account's notes.
#[derive(Clone, Debug)]
pub struct NoteScan {
    pub account: u64,
    pub numbers: RangeInclusive<u32>,
    pub scan: Scan,
}

impl NoteScan {
    pub fn draw(dice: &mut Dice, application: &Application, account: u64) -> NoteScan {
        let (notes, _) = locate(application, Key::Note(account, 0));
        let prefix = notes.prefix_from_text(&[account.to_string()]).expect("notes are ordered");
        let mut scan = Scan::under(&prefix, dice.one_in(2), dice.pick(&[1, 1, 2, 3, 20]));
        let mut bound = |none| if dice.one_in(3) { dice.pick(&NOTE_NUMBERS) } else { none };
        let (min, max) = (bound(0), bound(u32::MAX));
        if (min, max) != (0, u32::MAX) {
            scan.start_at(&stored_key(application, Key::Note(account, min)));
            scan.end_at(&stored_key(application, Key::Note(account, max)));
        }
        NoteScan { account, numbers: min..=max, scan }
    }

    /// Whether the model has this page now.
    pub fn finds(&self, page: &Page, model: &Model, application: &Application) -> bool {
        let note = |number| Key::Note(self.account, number);
        let all = model.rows().range(note(*self.numbers.start())..).map(|(&key, _)| key);
        let mut keys = Vec::from_iter(all.take_while(|&key| key <= note(*self.numbers.end())));
        if self.scan.is_descending {
            keys.reverse();
        }
        let (mut rows, mut written) = (Vec::new(), Vec::new());
        for &key in keys.iter().take(self.scan.most_rows) {
            if written.len() < self.scan.most_bytes {
                let key = Bytes::from(stored_key(application, key));
                let row = model.stored[&key].clone();
                [&key, &row].into_iter().for_each(|part| written.put_bytes(part));
                rows.push((key, row));
            }
        }
        page.has_more == (rows.len() < keys.len()) && page.rows == rows
    }
}
