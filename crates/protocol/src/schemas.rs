//! What the ledger keeps of a schema registry, so that no replay needs it.
//!
//! A batch carries the registry's answer for each id that its events need and its lane lacks. The lane
//! remembers the schemas among those. It forgets that an id was missing, since ids are given out in
//! turn, and a stranger may have used the next one early.

use std::sync::Arc;

use ledgerline_api::erased::StreamId;
pub use ledgerline_formats::{Schema, Target, most_decoded_bytes, schema_id};
use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, Put, Reader};
use crate::{Layout, StreamTopic};

/// A lane forgets its oldest schemas beyond these bounds, and looks them up again if it must.
const MOST_KEPT: usize = 256;
const MOST_KEPT_BYTES: usize = 256 << 10;

/// A producer's batch is never split, so it may bring only so many schemas into the order log. The
/// largest take half of a record of that log.
pub const MOST_PRODUCED_IDS: usize = 256;
/// And its records may be able to decode to only so much. A MiB of records of 20 bytes passes, so no stock
/// producer's default batch is refused.
pub const MOST_DECODED_BYTES: usize = 1 << 30;

/// An id's schema, or the `detail` with which its events are malformed.
pub type Resolution = Result<Schema, String>;

pub(crate) fn write_resolution(out: &mut Vec<u8>, (id, resolution): &(u32, Resolution)) {
    out.put_number((*id).into());
    out.push(resolution.is_ok().into());
    out.put_bytes(stored(resolution));
}

pub(crate) fn read_resolution(reader: &mut Reader) -> Result<(u32, Resolution), Malformed> {
    let id = reader.number()?;
    let resolution = match (reader.byte()?, reader.bytes()?) {
        (0, detail) => String::from_utf8(detail.into()).ok().map(Err),
        (1, stored) => Schema::from_stored(stored).map(Ok),
        _ => None,
    };
    Ok((id, resolution.ok_or(Malformed("it has a schema that only a later Ledgerline can read"))?))
}

/// What a batch holds of it.
pub fn stored(resolution: &Resolution) -> &[u8] {
    resolution.as_ref().map_or_else(|detail| detail.as_bytes(), Schema::stored)
}

/// The schemas that a lane remembers, with their ids, oldest first. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSchemas(Arc<[(u32, Schema)]>);

impl LaneSchemas {
    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The schema with this id.
    pub fn get(&self, id: u32) -> Option<&Schema> {
        self.0.iter().rfind(|(own, _)| *own == id).map(|(_, schema)| schema)
    }

    /// Takes in those that a batch carries. It comes after that batch's events are decoded.
    pub fn learn(&mut self, carried: &[(u32, Resolution)]) {
        if carried.iter().any(|(_, resolution)| resolution.is_ok()) {
            let new = carried.iter().filter_map(|(id, it)| Some((*id, it.clone().ok()?)));
            *self = Self::newest(self.0.iter().cloned().chain(new).rev());
        }
    }

    /// Those of all these lanes, as far as they fit. Each lane's newest come first.
    pub(crate) fn joined<'a>(lanes: impl Iterator<Item = &'a LaneSchemas> + Clone) -> LaneSchemas {
        let of_age = |age| lanes.clone().filter_map(move |it| it.0.iter().nth_back(age).cloned());
        Self::newest((0..MOST_KEPT).flat_map(of_age))
    }

    fn newest(newest_first: impl Iterator<Item = (u32, Schema)>) -> LaneSchemas {
        let (mut kept, mut room_bytes) = (Vec::<(u32, Schema)>::new(), MOST_KEPT_BYTES);
        for (id, schema) in newest_first {
            let bytes = schema.stored().len();
            if kept.len() < MOST_KEPT && bytes <= room_bytes && kept.iter().all(|it| it.0 != id) {
                room_bytes -= bytes;
                kept.push((id, schema));
            }
        }
        LaneSchemas(kept.into_iter().rev().collect())
    }
}

/// The schema that one of the ledger's topics is written in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicSchema {
    /// A stream's results, or an output.
    pub topic: StreamTopic,
    /// A hash of what the configuration file asked for.
    pub origin: u64,
    /// What that came to.
    pub target: Target,
}

impl Layout {
    /// Whether the events in a stream's topic may name their schemas.
    pub fn uses_registry(&self, stream: StreamId) -> bool {
        self.routes.iter().any(|route| route.stream == stream && route.uses_registry)
    }

    /// The schema of a topic whose records are not plain JSON.
    #[inline]
    pub fn schema_of(&self, topic: StreamTopic) -> Option<&Target> {
        self.schemas.iter().find(|it| it.topic == topic).map(|it| &it.target)
    }
}
