//! Keeping two builds from placing one key in two slots.
//!
//! During a rolling restart each shard declares its own events with its own build, and an edited
//! `placed_by` may differ on a key that neither has met yet. So every shard is told all of an epoch's
//! placed keys: in its plan, or slice by slice if there is none. A replica that would put one
//! elsewhere stops before it takes part, and so never answers from a row in the wrong slot.
//!
//! Keys that are only read are listed too. Plans overtake each other, so such a key may be on its way
//! to an executor before its sequencer has seen the earlier write.

use bytes::Bytes;
use ledgerline_protocol::Payload;
use ledgerline_protocol::codec::{Put, Reader};

use crate::planner::conflicts::Row;
use crate::{Setup, Stop};

/// A plan's list may take this share of what an epoch's declared keys may.
const SHARE_OF_DECLARED_BYTES: usize = 8;
/// The copies of a list are spilled if they take more than this many of the longest.
const LISTS_IN_MEMORY: usize = 2;

fn most_bytes(setup: &Setup) -> usize {
    setup.layout.limits.declared_bytes / SHARE_OF_DECLARED_BYTES
}

/// A ledger of one shard lists no key, as each replica declares every event.
#[inline]
pub(crate) fn is_listed(Setup { application, layout, .. }: &Setup, key: &[u8]) -> bool {
    layout.shards > 1 && application.placed_table_of(key).is_some()
}

/// The keys as byte strings. `None` if they are too many for a plan.
pub(crate) fn list(setup: &Setup, rows: &[Row]) -> Option<Bytes> {
    let mut keys = Vec::new();
    if setup.application.tables().iter().any(|table| table.is_placed()) {
        for row in rows.iter().filter(|row| is_listed(setup, row.key)) {
            keys.put_bytes(row.key);
            if keys.len() > most_bytes(setup) {
                return None;
            }
        }
    }
    Some(keys.into())
}

/// Spills one of several payloads that each hold a list, if those have too many `copied_bytes` in all.
pub(crate) fn spill_if_many(setup: &Setup, payload: Payload, copied_bytes: usize) -> Payload {
    let is_sent = payload.name.receiver(&setup.layout) != setup.node.shard;
    match is_sent && copied_bytes > LISTS_IN_MEMORY * most_bytes(setup) {
        true => Payload { body: setup.spill.keep(payload.body), ..payload },
        false => payload,
    }
}

pub(crate) fn check(setup: &Setup, keys: &[u8]) -> Result<(), Stop> {
    let mut reader = Reader(keys);
    while !reader.is_empty() {
        let key = reader.bytes()?;
        if let Some(table) = setup.application.placed_table_of(key).filter(|it| it.moves(key)) {
            return Err(Stop::Misplaced(table.name().into()));
        }
    }
    Ok(())
}
