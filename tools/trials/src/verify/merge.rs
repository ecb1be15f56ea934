//! The steps of all histories, by epoch and position.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::Scope;

use anyhow::Result;

use super::history::{History, Step};
use crate::model::SerialPosition;

/// The histories share this many, and have two at least.
const CHUNKS_AHEAD: usize = 1024;

/// One history's steps, which another thread prepares. Dropping this stops that thread.
struct Source {
    name: String,
    chunks: Receiver<Result<Vec<Step>>>,
    chunk: std::vec::IntoIter<Step>,
}

pub(super) struct Merge {
    sources: Vec<Source>,
    /// The next place of each source that has one, with the source's index.
    heads: BinaryHeap<Reverse<(SerialPosition, usize)>>,
}

impl Merge {
    pub fn start<'a>(histories: Vec<History>, threads: &'a Scope<'a, '_>) -> Result<Merge> {
        let chunks_ahead = (CHUNKS_AHEAD / histories.len().max(1)).clamp(2, 16);
        let sources = histories.into_iter().map(|history| {
            let (sender, chunks) = sync_channel(chunks_ahead);
            let name = history.name.clone();
            threads.spawn(move || history.send_steps(&sender));
            Source { name, chunks, chunk: Vec::new().into_iter() }
        });
        let mut merge = Merge { sources: sources.collect(), heads: BinaryHeap::new() };
        (0..merge.sources.len()).try_for_each(|index| merge.find_head(index))?;
        Ok(merge)
    }

    /// Replaces `window` with the next steps, each with its history's index. False at the end.
    pub fn refill(&mut self, window: &mut Vec<(usize, Step)>, steps: usize) -> Result<bool> {
        window.clear();
        while window.len() < steps
            && let Some(Reverse((_, index))) = self.heads.pop()
        {
            // A history's steps come in long runs.
            let (chunk, rival) = (&mut self.sources[index].chunk, self.heads.peek());
            let is_first =
                |step: &&Step| rival.is_none_or(|next| (step.answer.place, index) < next.0);
            let run =
                chunk.as_slice().iter().take(steps - window.len()).take_while(is_first).count();
            window.extend(chunk.take(run).map(|step| (index, step)));
            self.find_head(index)?;
        }
        Ok(!window.is_empty())
    }

    pub fn name(&self, index: usize) -> &str {
        &self.sources[index].name
    }

    fn find_head(&mut self, index: usize) -> Result<()> {
        let Source { chunks, chunk, .. } = &mut self.sources[index];
        while chunk.as_slice().is_empty()
            && let Ok(next) = chunks.recv()
        {
            *chunk = next?.into_iter();
        }
        self.heads.extend(chunk.as_slice().first().map(|step| Reverse((step.answer.place, index))));
        Ok(())
    }
}
