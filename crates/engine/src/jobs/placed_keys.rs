//! Keeping two builds from placing one key in two slots.
//!
//! During a rolling restart each shard declares its own events with its own build, and an edited
//! `placed_by` may differ on a key that neither has met yet. So every shard's plan lists the placed
//! keys that the epoch may write. A replica that would put one elsewhere stops before it takes part
//! in that epoch, and so never looks for the row in the wrong slot.

use bytes::Bytes;

use super::conflicts::Row;
use crate::codec::{Put, Reader};
use crate::{Setup, Stop};

/// All copies of the list may take this share of what an epoch's declared keys may.
const SHARE_OF_DECLARED_BYTES: usize = 4;

/// The keys as byte strings. A ledger of one shard needs none, as each replica declares every event.
pub(super) fn list(Setup { application, layout, .. }: &Setup, rows: &[Row]) -> Bytes {
    if layout.shards == 1 || !application.tables().iter().any(|table| table.is_placed()) {
        return Bytes::new();
    }
    let most = layout.limits.declared_bytes / SHARE_OF_DECLARED_BYTES / usize::from(layout.shards);
    let mut keys = Vec::new();
    for row in rows.iter().filter(|it| it.written && application.placed_table_of(it.key).is_some())
    {
        if keys.len() >= most {
            break;
        }
        keys.put_bytes(row.key);
    }
    keys.into()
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
