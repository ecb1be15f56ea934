//! Payloads that several jobs make in pieces, and that several jobs use.
//!
//! Within a shard the pieces are handed over as they are. Only those for another shard are joined.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, Name, Spillable, Step};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Stop;
use crate::exchange::Gather;
use crate::shard::Shard;

/// The content of one payload.
pub(super) type Pieces = Vec<Bytes>;

#[derive(Default)]
pub(super) struct Mail {
    /// What this shard has sent to itself, and has yet to use.
    own: BTreeMap<Name, Vec<Spillable>>,
    /// The epochs in which something may be able to go on.
    pub news: BTreeSet<Epoch>,
}

/// Waits for several payloads, to be used together.
pub(super) struct Awaited {
    /// Each with whether this shard sends it.
    names: Vec<(Name, bool)>,
    remote: Option<Gather>,
}

/// The name of a step's first or only payload.
pub(super) fn name(epoch: Epoch, step: Step, from: u16, to: u16) -> Name {
    Name { epoch, slice: 0, step, from, to }
}

impl Mail {
    pub fn send(&mut self, name: Name, pieces: Pieces, shard: &mut Shard) -> Result<(), Stop> {
        if name.receiver(shard.context.layout()) != shard.context.shard() {
            let mut body = Vec::with_capacity(pieces.iter().map(|piece| piece.len() + 3).sum());
            pieces.iter().for_each(|piece| body.put_bytes(piece));
            return shard.send(shard.context.setup.payload(name, body));
        }
        Mail::compare(name, &pieces, shard)?;
        let mut pieces = Vec::from_iter(pieces.into_iter().map(Spillable::from));
        // This is held until every lane's has come.
        if name.step == Step::Work {
            shard.context.setup.spill_pieces_if_over_share(&mut pieces);
        }
        self.own.insert(name, pieces);
        self.news.insert(name.epoch);
        Ok(())
    }

    /// Has the shard's replicas compare what each has made for itself.
    pub fn compare(name: Name, pieces: &[Bytes], shard: &mut Shard) -> Result<(), Stop> {
        if shard.context.layout().replicas == 1 {
            return Ok(());
        }
        let digest = pieces.iter().fold(0, |digest, piece| xxh3_64_with_seed(piece, digest));
        shard.exchange.compare_own(name, digest, &shard.context)
    }

    /// Starts to wait for payloads. They may have come already.
    pub fn expect(&mut self, names: impl IntoIterator<Item = Name>, shard: &mut Shard) -> Awaited {
        let is_own = |name: Name| name.sender(shard.context.layout()) == shard.context.shard();
        let names = Vec::from_iter(names.into_iter().map(|name| (name, is_own(name))));
        self.news.extend(names.first().map(|(name, _)| name.epoch));
        let remote = names.iter().filter(|(_, is_own)| !is_own).map(|&(name, _)| name);
        Awaited { remote: Some(shard.gather(remote)), names }
    }

    /// Once all the awaited payloads are here, ends the wait and returns them in its order.
    pub fn collect(
        &mut self,
        awaited: &mut Option<Awaited>,
        shard: &mut Shard,
    ) -> Result<Option<Vec<Pieces>>, Malformed> {
        let Some(Awaited { names, remote }) = awaited else { return Ok(None) };
        if names.iter().any(|(name, is_own)| *is_own && !self.own.contains_key(name)) {
            return Ok(None);
        }
        let Some(bodies) = shard.exchange.collect(remote) else { return Ok(None) };
        let mut bodies = bodies.into_iter();
        let all = names.iter().map(|(name, is_own)| match is_own {
            true => {
                let pieces = self.own.remove(name).expect("it was there just now");
                Ok(pieces.into_iter().map(Spillable::into_memory).collect())
            }
            false => split(bodies.next().expect("each remote name has a body")),
        });
        let all = all.collect::<Result<_, _>>()?;
        *awaited = None;
        Ok(Some(all))
    }
}

fn split(body: Spillable) -> Result<Pieces, Malformed> {
    let body = body.into_memory();
    let mut reader = Reader(&body);
    let mut pieces = Vec::new();
    while !reader.is_empty() {
        pieces.push(body.slice_ref(reader.bytes()?));
    }
    Ok(pieces)
}

/// Cuts one buffer into the pieces that end at these places.
pub(super) fn cut_at(all: Bytes, ends: Vec<usize>) -> Pieces {
    let mut start = 0;
    ends.into_iter().map(|end| all.slice(std::mem::replace(&mut start, end)..end)).collect()
}

/// Replicas that disagree can make a payload with another shape than its receiver expects.
pub(super) const MISSHAPEN: Malformed = Malformed("a payload has too many or too few pieces");

/// Deals out a payload that has one piece for each of some chunks and ranges. It has the first chunk's
/// pieces first, and `by_range` has one list for each range.
pub(super) fn deal(pieces: &[Bytes], by_range: &mut [Pieces]) -> Result<(), Malformed> {
    if !pieces.len().is_multiple_of(by_range.len()) {
        return Err(MISSHAPEN);
    }
    for of_chunk in pieces.chunks(by_range.len()) {
        by_range.iter_mut().zip(of_chunk).for_each(|(list, piece)| list.push(piece.clone()));
    }
    Ok(())
}
