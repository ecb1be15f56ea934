//! Events that their sequencer has no room for travel as they were logged, and their executor decodes
//! them again, a slice at a time. The first of a batch to use a schema takes that along.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_formats::{Decoder, Schema, schema_id};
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

/// The schemas that one executor has been sent in an epoch.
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
        record: &'a [u8],
    ) -> Result<&'a [u8], Malformed> {
        let failure = Malformed("an event that was decoded once cannot be decoded again");
        let Some(id) = schema_id(record) else { return Err(failure) };
        self.schemas.extend(sent.and_then(Schema::from_stored).map(|it| ((lane, id), it)));
        let schema = self.schemas.get(&(lane, id));
        schema.and_then(|schema| self.decoder.decode(schema, record).ok()).ok_or(failure)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::StreamId;
    use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};
    use ledgerline_formats::{Format, avro};
    use ledgerline_protocol::batch::{Batch, Header, Sections};
    use ledgerline_protocol::{
        ChunkBuilder, Layout, NodeId, Partition, Position, ShardId, StreamRoute,
    };

    use super::*;
    use crate::Setup;
    use crate::guard::Unguarded;
    use crate::sequencer::declare::declare;

    #[derive(serde::Deserialize)]
    struct Any(serde::de::IgnoredAny);

    impl Event for Any {
        type Output = ();

        fn declare(&self, _: &mut Keys) {}

        fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
            Ok(())
        }
    }

    #[test]
    fn a_batch_keeps_only_its_share_of_decoded_events_however_many_partitions_it_has() {
        let stream = StreamId(0);
        let application = Application::builder("desk", 1).stream::<Any>("all", 8).build().unwrap();
        let route = StreamRoute { uses_registry: true, ..StreamRoute::from_source(stream, "all") };
        let mut layout = Layout { routes: vec![route], ..Layout::new(&application, 1, 1, 1) };
        layout.limits.declared_bytes = 1 << 20;
        let setup = Setup {
            layout,
            application: application.into(),
            ledger: 1,
            configuration: 0,
            node: NodeId { shard: ShardId(0), replica: 0 },
            settings: Default::default(),
            spill: Default::default(),
            threads: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let runs = Vec::from_iter((0..8).map(|index| {
            let (mut chunk, partition) =
                (ChunkBuilder::default(), Partition::of_source(stream, index));
            (0..100).for_each(|offset| chunk.push(offset, Some(&[0, 0, 0, 0, 1, 0])));
            vec![chunk.finish(partition, Position::START, Position::new(0, 100))]
        }));
        let types = vec![avro::Type::Enum(vec!["x".repeat(16_000)])];
        let schema = Schema::new(Format::Avro(avro::Schema { types, root: 0 })).unwrap();
        let sections = Sections { runs: &runs, schemas: &[(1, Ok(schema))], ..Sections::default() };
        let batch = Batch::decode(1, &Batch::encode(1, Header::default(), sections).0);
        let (_, declared) = declare(&setup, &batch.unwrap().unwrap(), &Unguarded).ok().unwrap();
        assert_eq!(declared.count, 800);
        assert!(declared.for_executor.len() < 1100 << 10, "{}", declared.for_executor.len());
    }
}
