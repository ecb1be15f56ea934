//! Writing results and outputs in their topics' schemas.
//!
//! Their transactions have run by then. So a value that does not fit stays JSON, with a header that
//! says why, and nothing is lost.

use ledgerline_api::erased::{read_headers, write_headers};
use ledgerline_formats::{Encoder, ResultParts, Target};
use ledgerline_protocol::OutputRecord;

const MISFIT_HEADER: &[u8] = b"ledgerline-misfit";

#[derive(Default)]
pub(crate) struct RecordEncoder {
    encoder: Encoder,
    headers: Vec<u8>,
    misfits: u32,
}

impl RecordEncoder {
    /// How many records have stayed JSON since the last call.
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
        match encoded {
            Ok(value) => OutputRecord { value: Some(value), ..record },
            Err(misfit) => {
                self.misfits += 1;
                let why = misfit.to_string();
                let added = [(MISFIT_HEADER, Some(why.as_bytes()))];
                self.headers.clear();
                write_headers(read_headers(record.raw_headers).chain(added), &mut self.headers);
                OutputRecord { raw_headers: &self.headers, ..record }
            }
        }
    }
}
