//! The events of which there are samples.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use ledgerline_api::Application;
use ledgerline_api::erased::{CalendarTime, Metadata, StreamId};
use ledgerline_checkpoints::Sample;
use ledgerline_protocol::Epoch;
use xxhash_rust::xxh3::Xxh3;

/// An event with a sample from where it was declared, one from where it was applied, or both.
pub struct KeptEvent<'a> {
    /// Its stream.
    pub stream: StreamId,
    /// The `epoch` of its result.
    pub epoch: Epoch,
    /// The record's value or, if it was not declared here, what its codec packed.
    pub value: &'a [u8],
    /// Each declared key with its row, if it is known to have been applied.
    pub rows: Option<BTreeMap<&'a [u8], Option<&'a [u8]>>>,
    packed_metadata: Option<&'a [u8]>,
    calendar_ms: Option<u64>,
}

impl<'a> KeptEvent<'a> {
    /// Those of these samples, by stream and then in the order in which they ran.
    pub fn all_in(samples: &'a [Sample]) -> Vec<KeptEvent<'a>> {
        let mut events = BTreeMap::new();
        for sample @ Sample { stream, epoch, position, .. } in samples {
            let event = events.entry((stream, epoch, position)).or_insert(KeptEvent {
                stream: *stream,
                epoch: *epoch,
                value: &sample.event.0,
                rows: None,
                packed_metadata: None,
                calendar_ms: None,
            });
            match &sample.rows {
                Some(rows) => {
                    let rows = rows.iter().map(|(key, row)| (&key.0[..], row.as_ref()));
                    event.rows =
                        Some(rows.map(|(key, row)| (key, row.map(|row| &row.0[..]))).collect());
                    event.calendar_ms = sample.calendar_ms;
                }
                None => {
                    event.packed_metadata = sample.metadata.as_ref().map(|packed| &packed.0[..]);
                    event.value = &sample.event.0;
                }
            }
        }
        events.into_values().collect()
    }

    /// The rest of its record, if that was kept.
    pub fn metadata(&self) -> Option<Metadata<'a>> {
        Some(Metadata::unpack(self.packed_metadata?)?.0)
    }

    /// A digest of all that a trial is given, on this [`basis`](Application::conduct_basis). Builds that
    /// name it differently merely compare nothing.
    pub(super) fn name(&self, basis: u64) -> u64 {
        let mut hasher = Xxh3::new();
        let KeptEvent { stream, epoch, value, rows, packed_metadata, calendar_ms } = self;
        (basis, stream.0, epoch.0, value, rows, packed_metadata, calendar_ms).hash(&mut hasher);
        hasher.finish()
    }

    pub(super) fn conduct_in(&self, application: &Application) -> Option<Vec<u8>> {
        let applied = self.calendar_ms.map(CalendarTime).zip(self.rows.as_ref());
        application.conduct(self.stream, (self.metadata(), self.value), applied)
    }
}
