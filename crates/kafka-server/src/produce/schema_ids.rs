//! What the ledger must look up and decode for a batch, if its stream uses a schema registry.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError;
use ledgerline_protocol::schemas::{MOST_DECODED_BYTES, MOST_PRODUCED_IDS};
use ledgerline_protocol::schemas::{most_decoded_bytes, schema_id};

use super::Failure;
use crate::Ledger;

const TOO_MANY_SCHEMAS: Failure =
    (ResponseError::MessageTooLarge, "the batch has over 256 schema ids; send smaller batches");
const TOO_MUCH_TO_DECODE: Failure = (
    ResponseError::MessageTooLarge,
    "the batch has too many records in a schema for their size; send smaller batches",
);
const DENIED_SCHEMA: Failure = (
    ResponseError::InvalidRecord,
    "the ledger's schema registry does not have the schema of a record in the batch",
);

/// The ids of one batch, and the most that its records can decode to.
#[derive(Default)]
pub(super) struct SchemaIds {
    /// It stops growing once it has one too many.
    ids: BTreeSet<u32>,
    decoded_bytes: usize,
}

impl SchemaIds {
    #[inline]
    pub fn see(&mut self, value: &[u8]) {
        let Some(id) = schema_id(value) else { return };
        self.decoded_bytes += most_decoded_bytes(value.len());
        if self.ids.len() <= MOST_PRODUCED_IDS {
            self.ids.insert(id);
        }
    }

    /// Refuses the whole batch where the ledger could otherwise only reject valid events.
    pub fn check(&self, ledger: &dyn Ledger) -> Result<(), Failure> {
        if self.ids.len() > MOST_PRODUCED_IDS {
            Err(TOO_MANY_SCHEMAS)
        } else if self.decoded_bytes > MOST_DECODED_BYTES {
            Err(TOO_MUCH_TO_DECODE)
        } else if self.ids.iter().any(|&id| ledger.is_schema_denied(id)) {
            Err(DENIED_SCHEMA)
        } else {
            Ok(())
        }
    }

    pub fn finish(self) -> Vec<u32> {
        self.ids.into_iter().take(MOST_PRODUCED_IDS).collect()
    }
}
