//! Writing results and outputs in their topics' schemas.
//!
//! Their transactions have run by then. So a value that does not fit stays JSON, with a header that
//! says why. One that fits but for some member is written all the same, so that consumers go on, and
//! its JSON goes into a header. Nothing is lost either way.

use ledgerline_api::erased::{read_headers, write_headers};
use ledgerline_formats::{Encoded, Encoder, ResultParts, Rules, Target};
use ledgerline_protocol::OutputRecord;

const MISFIT_HEADER: &[u8] = b"ledgerline-misfit";
const LEFT_OUT_HEADER: &[u8] = b"ledgerline-left-out";
const JSON_HEADER: &[u8] = b"ledgerline-json";

pub(crate) struct RecordEncoder {
    encoder: Encoder,
    headers: Vec<u8>,
    misfits: u32,
}

impl RecordEncoder {
    pub fn new(has_older_records: bool, rules: Rules) -> RecordEncoder {
        RecordEncoder {
            encoder: Encoder::new(has_older_records, rules),
            headers: Vec::new(),
            misfits: 0,
        }
    }

    /// How many records have not fitted whole since the last call.
    pub fn take_misfits(&mut self) -> u32 {
        std::mem::take(&mut self.misfits)
    }

    /// `result` has the members of the record's JSON, if that is a result.
    pub fn encode<'a>(
        &'a mut self,
        target: &Target,
        record: OutputRecord<'a>,
        result: Option<&ResultParts>,
    ) -> OutputRecord<'a> {
        let json = record.value.unwrap_or_default();
        let encoded = match result {
            Some(parts) => self.encoder.encode_result(target, parts, json),
            None => self.encoder.encode(target, json),
        };
        let why;
        let (value, added): (_, &[_]) = match encoded {
            Ok(Encoded { record: value, left_out: None }) => {
                return OutputRecord { value: Some(value), ..record };
            }
            Ok(Encoded { record: value, left_out: Some(name) }) => {
                why = name;
                (Some(value), &[(LEFT_OUT_HEADER, why.as_bytes()), (JSON_HEADER, json)])
            }
            Err(misfit) => {
                why = misfit.to_string();
                (record.value, &[(MISFIT_HEADER, why.as_bytes())])
            }
        };
        self.misfits += 1;
        self.headers.clear();
        let added = added.iter().map(|&(name, value)| (name, Some(value)));
        write_headers(read_headers(record.raw_headers).chain(added), &mut self.headers);
        OutputRecord { value, raw_headers: &self.headers, ..record }
    }
}
