//! Events that their sequencer has no room for travel as they were logged, and the hub decodes
//! them again, a slice at a time. The first of a batch to use a schema takes that along.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_formats::{Decoder, Rules, Schema, schema_id};
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Put};

/// The ids of the schemas that one batch has sent.
#[derive(Default)]
pub(crate) struct SentSchemas(BTreeSet<u32>);

impl SentSchemas {
    /// Appends an optional byte string, which is the schema unless that has been sent.
    pub fn put(&mut self, (id, schema): (u32, &Schema), parcel: &mut Vec<u8>) {
        parcel.put_optional(self.0.insert(id).then(|| schema.stored()));
    }
}

/// The schemas that the hub has been sent in an epoch.
#[derive(Default)]
pub(crate) struct ReceivedSchemas {
    schemas: BTreeMap<(LaneId, u32), Schema>,
    decoder: Decoder,
}

impl ReceivedSchemas {
    /// Decodes a record, with the byte string that [`SentSchemas::put`] wrote for it.
    pub fn decode<'a>(
        &'a mut self,
        (lane, sent): (LaneId, Option<&[u8]>),
        (record, rules): (&'a [u8], Rules),
    ) -> Result<&'a [u8], Malformed> {
        let failure = Malformed("an event that was decoded once cannot be decoded again");
        let Some(id) = schema_id(record) else { return Err(failure) };
        self.schemas.extend(sent.and_then(Schema::from_stored).map(|it| ((lane, id), it)));
        self.decoder.rules = rules;
        let schema = self.schemas.get(&(lane, id));
        schema.and_then(|schema| self.decoder.decode(schema, record).ok()).ok_or(failure)
    }
}
