//! Payloads that several jobs make in pieces, and that several jobs use.
//!
//! Within a shard the pieces are handed over as they are. Only those for another shard are joined.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, Name, Payload, Spillable, Step};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::exchange::Gather;
use crate::shard::Shard;
use crate::{Setup, Stop};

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
    pub fn send(
        &mut self,
        name: Name,
        pieces: Vec<impl Into<Spillable>>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let mut pieces = Vec::from_iter(pieces.into_iter().map(Into::into));
        if name.receiver(shard.context.layout()) != shard.context.shard() {
            return shard.send(joined(name, pieces, &shard.context.setup));
        }
        Mail::compare(name, &pieces, shard)?;
        // These are held until every lane's have come.
        if matches!(name.step, Step::Work | Step::EarlyReturn) {
            shard.context.setup.spill_pieces_if_over_share(&mut pieces);
        }
        self.own.insert(name, pieces);
        self.news.insert(name.epoch);
        Ok(())
    }

    /// Has the shard's replicas compare what each has made for itself.
    pub fn compare(name: Name, pieces: &[Spillable], shard: &mut Shard) -> Result<(), Stop> {
        if shard.context.layout().replicas == 1 {
            return Ok(());
        }
        let add = |digest, piece: &Spillable| piece.read(|bytes| xxh3_64_with_seed(bytes, digest));
        let digest = pieces.iter().fold(0, add);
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
        let all = self.collect_in_place(awaited, shard)?;
        Ok(all.map(|all| all.into_iter().map(into_memory).collect()))
    }

    /// The same, but what is spilled stays so.
    pub fn collect_in_place(
        &mut self,
        awaited: &mut Option<Awaited>,
        shard: &mut Shard,
    ) -> Result<Option<Vec<Vec<Spillable>>>, Malformed> {
        let Some(Awaited { names, remote }) = awaited else { return Ok(None) };
        if names.iter().any(|(name, is_own)| *is_own && !self.own.contains_key(name)) {
            return Ok(None);
        }
        let Some(bodies) = shard.exchange.collect(remote) else { return Ok(None) };
        let mut bodies = bodies.into_iter();
        let all = names.iter().map(|(name, is_own)| match is_own {
            true => Ok(self.own.remove(name).expect("it was there just now")),
            false => split(bodies.next().expect("each remote name has a body")),
        });
        let all = all.collect::<Result<_, _>>()?;
        *awaited = None;
        Ok(Some(all))
    }
}

pub(super) fn into_memory(pieces: Vec<Spillable>) -> Pieces {
    pieces.into_iter().map(Spillable::into_memory).collect()
}

/// A payload that has each piece as a byte string. A huge one is put together outside memory.
fn joined(name: Name, pieces: Vec<Spillable>, setup: &Setup) -> Payload {
    let bytes = pieces.iter().map(|piece| piece.len() + 3).sum();
    if !setup.is_huge(bytes) {
        let mut body = Vec::with_capacity(bytes);
        pieces.iter().for_each(|piece| piece.read(|piece| body.put_bytes(piece)));
        return Payload::new(name, body);
    }
    let with_length = |piece: Spillable| {
        let mut length = Vec::new();
        length.put_count(piece.len());
        [length.into(), piece]
    };
    let body = setup.spill.keep_joined(&Vec::from_iter(pieces.into_iter().flat_map(with_length)));
    Payload { name, digest: body.read(xxh3_64), body }
}

fn split(body: Spillable) -> Result<Vec<Spillable>, Malformed> {
    const MOST_LENGTH_BYTES: usize = 10;
    let (mut pieces, mut end) = (Vec::new(), 0);
    while end < body.len() {
        let head = end..body.len().min(end + MOST_LENGTH_BYTES);
        let mut reader = Reader(body.part(head.clone()));
        let bytes = reader.number::<u32>()? as usize;
        let start = head.end - reader.0.len();
        end = Some(start + bytes).filter(|&end| end <= body.len()).ok_or(MISSHAPEN)?;
        pieces.push(body.slice(start..end));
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
pub(super) fn deal(pieces: &[Spillable], by_range: &mut [Vec<Spillable>]) -> Result<(), Malformed> {
    if !pieces.len().is_multiple_of(by_range.len()) {
        return Err(MISSHAPEN);
    }
    for of_chunk in pieces.chunks(by_range.len()) {
        by_range.iter_mut().zip(of_chunk).for_each(|(list, piece)| list.push(piece.clone()));
    }
    Ok(())
}
