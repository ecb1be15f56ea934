//! Guesses at data, sent while the batches that they come from are on their way into the order log.
//!
//! A guess lets its receiver work ahead, and decides nothing. The real data is then only offered,
//! and a receiver whose guess has the offer's digest takes that in its place. Guesses are never
//! kept, asked for or compared, so recovery knows nothing of them.

use bytes::Bytes;

use super::{Content, Exchange};
use crate::context::Context;
use crate::{Data, Message, Name, NodeId, Stop};

impl Exchange {
    pub fn send_guess(
        &mut self,
        guess: Data,
        to: NodeId,
        context: &mut Context,
    ) -> Result<(), Stop> {
        if to == context.setup.node {
            return self.receive_guess(guess, context);
        }
        context.tell([to], Message::Guess(guess));
        Ok(())
    }

    pub fn receive_guess(&mut self, guess: Data, context: &mut Context) -> Result<(), Stop> {
        let (name, layout) = (guess.name, context.layout());
        if name.receiver(layout) != context.shard()
            || !(context.done.next()..=context.window_end()).contains(&name.epoch)
        {
            return Ok(());
        }
        // What a shard owes itself is always made. Otherwise the epoch could end here before this
        // replica has made the data that it owes to others.
        let may_stand_in = name.sender(layout) != context.shard();
        self.guesses.insert(name, (guess.body, may_stand_in.then_some(guess.digest)));
        context.learn_begun(name.epoch);
        self.news.insert(name.epoch);
        // The offer may have overtaken it.
        let Some(seen) = self.seen.get(&name) else { return Ok(()) };
        self.record(seen.witness, name, seen.digest, None)
    }

    /// The data if it is here and unused, and otherwise a guess at it, which may be wrong.
    pub fn likely(&self, name: Name) -> Option<Bytes> {
        match self.seen.get(&name).map(|seen| &seen.content) {
            Some(Content::Arrived(body)) => Some(body.clone()),
            _ => self.guesses.get(&name).map(|(body, _)| body.clone()),
        }
    }

    pub(super) fn confirmed_guess(&self, name: Name, digest: u64) -> Option<Bytes> {
        let guess = self.guesses.get(&name).filter(|(_, guessed)| *guessed == Some(digest));
        guess.map(|(body, _)| body.clone())
    }
}
