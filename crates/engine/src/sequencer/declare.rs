//! What a sequencer keeps of a batch once its events are declared, to make their answers of.

use ledgerline_api::erased::Rules;
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Partition, Spillable, Ticket};

use crate::Setup;

/// What a sequencer keeps of a batch while its transactions run.
pub(crate) struct Declared {
    /// How many keys the events declare in all.
    pub event_keys: usize,
    /// What those keys take in memory, with what the events grew by in being packed.
    pub event_bytes: usize,
    /// As [`Batch::expanded_bytes`].
    pub batch_bytes: usize,
    /// Whether its results go to topics, in Kafka or in the ledger itself.
    pub(crate) publishes: bool,
    pub(crate) gets_receipt: bool,
    /// As [`Batch::has_older_records`].
    pub(crate) has_older_records: bool,
    pub(crate) rules: Rules,
    /// As [`Batch::sums_outcomes`].
    pub(crate) sums_outcomes: bool,
    pub(crate) runs: Vec<(Partition, u32)>,
    /// An [`Envelope`] for each event, in parts of a few MiB.
    pub(crate) envelopes: Vec<Spillable>,
    pub(crate) reads: Vec<Ticket>,
    /// The records of each run, if its answers need them.
    pub(crate) records: Vec<Option<Spillable>>,
    /// How many posted events each piece has.
    pub(crate) pieces: Vec<u16>,
}

impl Declared {
    /// That of a batch whose events are yet to be added.
    pub fn of(setup: &Setup, batch: &Batch) -> Declared {
        Declared {
            event_keys: 0,
            event_bytes: 0,
            batch_bytes: batch.expanded_bytes(),
            gets_receipt: batch.gets_receipt(),
            has_older_records: batch.has_older_records,
            rules: batch.rules,
            sums_outcomes: batch.sums_outcomes,
            publishes: setup.settings.publishes || batch.topics.is_some(),
            runs: batch.runs.iter().map(|run| (run.partition, run.count)).collect(),
            envelopes: Vec::new(),
            reads: batch.transactional_reads().map(|read| read.ticket).collect(),
            records: Vec::new(),
            pieces: batch.posted.pieces.iter().map(|piece| piece.count).collect(),
        }
    }

    pub fn events(&self) -> usize {
        self.runs.iter().map(|(_, count)| *count as usize).sum()
    }
}

/// What stays with the sequencer while an event runs, to be put around its outcome.
pub(crate) struct Envelope<'a> {
    pub offset: i64,
    pub id: Option<&'a [u8]>,
    /// The frame of its outcome, if the event never became a transaction.
    pub rejection: Option<&'a [u8]>,
}

impl<'a> Envelope<'a> {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.offset as u64);
        out.put_optional(self.id);
        out.put_optional(self.rejection);
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Envelope<'a>, Malformed> {
        Ok(Envelope {
            offset: reader.number()?,
            id: reader.optional()?,
            rejection: reader.optional()?,
        })
    }
}
