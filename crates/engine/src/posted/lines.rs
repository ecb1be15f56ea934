//! The results of posted events, as the lines of their requests' answers.

use ledgerline_protocol::Spillable;
use ledgerline_protocol::results::{EventResult, ResultRenderer};

const USUAL_LINE_BYTES: usize = 128;

/// Consecutive lines of one piece's answer. A piece has several passages only if its results are large.
pub(crate) struct Passage {
    pub count: u16,
    pub text: Spillable,
}

/// Collects a batch's answers to posted requests.
pub(crate) struct Lines<'a> {
    /// The line counts of the pieces that have not begun, and what is left of the one that has.
    pieces: std::slice::Iter<'a, u16>,
    left: u16,
    text: Vec<u8>,
    /// Each passage in `text`: its count of lines, and where it ends.
    passages: Vec<(u16, usize)>,
    renderer: ResultRenderer,
}

impl<'a> Lines<'a> {
    pub fn new(pieces: &'a [u16]) -> Lines<'a> {
        let count: usize = pieces.iter().copied().map(usize::from).sum();
        let text = Vec::with_capacity(count * USUAL_LINE_BYTES);
        Lines {
            pieces: pieces.iter(),
            left: 0,
            text,
            passages: Vec::new(),
            renderer: Default::default(),
        }
    }

    #[inline]
    pub fn push(&mut self, result: &EventResult) {
        if self.left == 0 || self.passages.is_empty() {
            self.passages.push((0, 0));
        }
        if self.left == 0 {
            self.left =
                *self.pieces.next().expect("a batch's pieces are checked to match its runs");
        }
        self.text.extend_from_slice(self.renderer.render(result));
        self.text.push(b'\n');
        self.left -= 1;
        let passage = self.passages.last_mut().expect("one was begun");
        *passage = (passage.0 + 1, self.text.len());
    }

    /// Ends the passages so far. They share one buffer, which `keep` may move out of memory.
    pub fn finish(&mut self, keep: impl Fn(Vec<u8>) -> Spillable, out: &mut Vec<Passage>) {
        // The copy takes no more memory than its length, for which it is charged.
        let (text, mut start) = (keep(self.text.clone()), 0);
        self.text.clear();
        out.extend(self.passages.drain(..).map(|(count, end)| Passage {
            count,
            text: text.slice(std::mem::replace(&mut start, end)..end),
        }));
    }
}
