//! Bytes that pass their checksums and are still wrong, as from a buggy or hostile peer.
//!
//! No promise survives them. The engine may stop or stall, and must only never panic.

use bytes::Bytes;
use ledgerline_protocol::{Message, Payload};
use xxhash_rust::xxh3::xxh3_64;

use super::World;
use crate::dice::Dice;

/// Where a batch has the digest of all that follows.
const BATCH_DIGEST: std::ops::Range<usize> = 12..20;

impl World<'_> {
    pub(super) fn maybe_forge_message(&mut self, message: Message) -> Message {
        if !self.forges() {
            return message;
        }
        let mut bytes = Vec::new();
        let body = message.encode(&mut bytes);
        bytes.extend_from_slice(&body);
        garble(&mut self.dice, &mut bytes, 0);
        match Message::decode(&bytes.into()) {
            Ok(Message::Payload(payload)) => {
                Message::Payload(Payload::new(payload.name, payload.body.into_memory()))
            }
            forged => forged.unwrap_or(message),
        }
    }

    pub(super) fn maybe_forge_batch(&mut self, batch: &Bytes) -> Bytes {
        if !self.forges() {
            return batch.clone();
        }
        let mut bytes = batch.to_vec();
        garble(&mut self.dice, &mut bytes, BATCH_DIGEST.end);
        let digest = xxh3_64(&bytes[BATCH_DIGEST.end..]);
        bytes[BATCH_DIGEST].copy_from_slice(&digest.to_le_bytes());
        bytes.into()
    }

    fn forges(&mut self) -> bool {
        self.scenario.forged_one_in.is_some_and(|count| self.dice.one_in(count))
    }
}

/// Makes a few small edits from `start` on, of the kinds that find a missing check.
fn garble(dice: &mut Dice, bytes: &mut Vec<u8>, start: usize) {
    for _ in 0..dice.pick(&[1, 1, 1, 2, 4]) {
        if bytes.len() == start {
            return;
        }
        let reach = (bytes.len() - start).min(dice.pick(&[24, usize::MAX]));
        let at = start + dice.index(reach);
        let end = bytes.len().min(at + 1 + dice.index(16));
        match dice.index(8) {
            0 | 1 => bytes[at] = bytes[at].wrapping_add(dice.pick(&[1, 2, 254, 255])),
            2 => bytes[at] = dice.pick(&[0, 1, 0x7f, 0x80, 0xff]),
            3 => bytes[at] = dice.any() as u8,
            4 => _ = bytes.splice(at..=at, all_ones(dice.pick(&[16, 24, 31, 32, 63, 64]))),
            5 => _ = bytes.drain(at..end),
            6 => _ = bytes.splice(at..at, bytes[at..end].to_vec()),
            _ => bytes.truncate(at),
        }
    }
}

/// The largest number of so many bits, as a varint.
fn all_ones(bits: usize) -> Vec<u8> {
    let mut bytes = vec![0xff; bits / 7];
    bytes.push((1 << (bits % 7)) - 1);
    bytes
}
