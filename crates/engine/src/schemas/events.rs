//! Decoding a batch's events, by the schemas that it carries and that its lane remembers.

use ledgerline_api::erased::{EventPayload, Outcome};
use ledgerline_api::{Fields, Rejection};
use ledgerline_formats::{Decoder, Rules, Schema, schema_id};
use ledgerline_protocol::batch::Batch;

/// By the first rules, one partition's records in one batch may come to only this much. Now each record has
/// only its own bound, so that none is rejected for its neighbours.
const RUN_BYTES: usize = 128 << 20;

/// A schema, after its id.
type Known<'b> = (u32, &'b Schema);

pub(crate) struct EventDecoder<'b> {
    batch: &'b Batch,
    last: Option<Known<'b>>,
    decoder: Decoder,
    uses_registry: bool,
    run_bytes: usize,
}

impl<'b> EventDecoder<'b> {
    pub fn new(batch: &'b Batch) -> EventDecoder<'b> {
        let mut decoder = Decoder::default();
        decoder.rules = batch.rules;
        EventDecoder { batch, last: None, decoder, uses_registry: false, run_bytes: 0 }
    }

    pub fn begin_run(&mut self, uses_registry: bool) {
        (self.uses_registry, self.run_bytes) = (uses_registry, 0);
    }

    /// What the stream's codec is given for a record, with the schema that decoded it, or else the frame
    /// of its rejection.
    #[inline]
    pub fn decode<'a>(
        &'a mut self,
        payload: EventPayload<'a>,
    ) -> Result<(EventPayload<'a>, Option<Known<'b>>), Vec<u8>> {
        let EventPayload::Value(value) = payload else { return Ok((payload, None)) };
        let Some(id) = schema_id(value).filter(|_| self.uses_registry) else {
            return match Fields::of(value) {
                Some(_) => Err(malformed("the record begins with eight bytes that are reserved")),
                None => Ok((payload, None)),
            };
        };
        let schema = match self.last {
            Some((last, schema)) if last == id => schema,
            _ => self.last.insert((id, self.find(id)?)).1,
        };
        let misfit = |why| malformed(&format!("the record does not fit schema {id}: {why}"));
        if self.run_bytes >= RUN_BYTES && self.batch.rules == Rules::First {
            return Err(malformed("the record's batch has over 128 MiB once it is decoded"));
        }
        let decoded = self.decoder.decode(schema, value).map_err(misfit)?;
        self.run_bytes += decoded.len();
        Ok((EventPayload::Value(decoded), Some((id, schema))))
    }

    fn find(&self, id: u32) -> Result<&'b Schema, Vec<u8>> {
        let Batch { schemas, remembered_schemas, .. } = self.batch;
        match schemas.binary_search_by_key(&id, |carried| carried.0) {
            Ok(index) => schemas[index].1.as_ref().map_err(|detail| malformed(detail)),
            Err(_) => remembered_schemas.get(id).ok_or_else(|| {
                malformed(&format!(
                    "schema {id} was not looked up, as the record came before the stream used the \
                     registry, or in a batch with too many schemas"
                ))
            }),
        }
    }
}

/// Receipts hash the detail, so its texts never change.
#[cold]
fn malformed(detail: &str) -> Vec<u8> {
    let body = format!(r#""detail":{}"#, serde_json::Value::from(detail));
    Outcome::rejected(Rejection::MALFORMED, body.as_bytes()).to_frame()
}

#[cfg(test)]
mod tests {
    use ledgerline_formats::{Format, avro};

    use super::*;

    /// How many of 10,000 records of 16 KiB are decoded, in each of two runs.
    fn decoded_by(rules: Rules) -> [usize; 2] {
        let types = vec![avro::Type::Enum(vec!["x".repeat(16 << 10)])];
        let schema = Schema::new(Format::Avro(avro::Schema { types, root: 0 })).unwrap();
        let batch = Batch { schemas: vec![(1, Ok(schema))], rules, ..Batch::default() };
        let (mut decoder, record) =
            (EventDecoder::new(&batch), EventPayload::Value(&[0, 0, 0, 0, 1, 0]));
        std::array::from_fn(|_| {
            decoder.begin_run(true);
            (0..10_000).filter(|_| decoder.decode(record).is_ok()).count()
        })
    }

    #[test]
    fn an_older_run_that_grows_too_much_is_cut_off_and_the_next_is_not() {
        for decoded in decoded_by(Rules::First) {
            assert!((8000..=8192).contains(&decoded), "{decoded}");
        }
    }

    #[test]
    fn no_record_is_rejected_for_the_size_of_its_neighbours() {
        assert_eq!(decoded_by(Rules::Second), [10_000; 2]);
    }
}
