//! Sending a writer's files to the checkpoint store while it makes the next ones.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Result;
use super::copies::copies_of;
use super::objects::{Objects, Task, block_on, spawn};

/// Several small files may be on their way together, but only one of the largest.
const MOST_SENDING_BYTES: usize = 24 << 20;

/// One writer's uploads, which are cancelled with this. Its methods block.
pub(super) struct Uploads {
    objects: Objects,
    /// Each with its size, oldest first.
    sending: VecDeque<(usize, Task<Result<()>>)>,
}

impl Uploads {
    pub fn new(objects: &Objects) -> Uploads {
        Uploads { objects: objects.clone(), sending: VecDeque::new() }
    }

    pub fn send(&mut self, path: String, bytes: Bytes) -> Result<()> {
        self.wait_until_at_most(MOST_SENDING_BYTES.saturating_sub(bytes.len()))?;
        let (objects, size) = (self.objects.clone(), bytes.len());
        let upload = spawn(async move { objects.upload(&path, bytes).await });
        self.sending.push_back((size, upload));
        Ok(())
    }

    /// Sends a file and its [copy](super::copies).
    pub fn send_twice(&mut self, path: &str, bytes: Bytes) -> Result<()> {
        copies_of(path).into_iter().try_for_each(|path| self.send(path, bytes.clone()))
    }

    /// Returns once every file is durable.
    pub fn finish(mut self) -> Result<()> {
        self.sending.drain(..).try_for_each(|(_, upload)| block_on(upload))
    }

    fn wait_until_at_most(&mut self, bytes: usize) -> Result<()> {
        while self.sending.iter().map(|(size, _)| size).sum::<usize>() > bytes
            && let Some((_, oldest)) = self.sending.pop_front()
        {
            block_on(oldest)?;
        }
        Ok(())
    }
}
