//! A record of the order log that says what some of its lane's batches came to. It begins no epoch.
//!
//! ```text
//! "LLR" version | ledger | checksum of the rest | lane | receipts
//! ```

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{Malformed, Put, Reader};
use crate::{Epoch, LaneId};

const MAGIC: &[u8] = b"LLR";
const VERSION: u8 = 1;
const CONTENT_AT: usize = MAGIC.len() + 1 + 8 + 8;

/// What one batch came to. Of a lane's receipts with one epoch and round, only the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The batch's epoch.
    pub epoch: Epoch,
    /// The operators' decisions under which it ran.
    pub round: Round,
    /// Of its events' outcomes, the rows that they changed, and what its reads found.
    pub digest: u64,
    /// Names the executable that ran it.
    pub build: u64,
}

/// How many times operators have allowed an epoch's results to change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// By accepting changed results, or a loss from the order log.
    pub waivers: u64,
    /// By rejecting an event of that epoch or an earlier one as poison.
    pub verdicts: u64,
}

impl Receipt {
    /// Makes a record of them.
    pub fn encode(ledger: u64, lane: LaneId, receipts: &[Receipt]) -> Bytes {
        let mut content = Vec::new();
        content.put_number(lane.0.into());
        content.put_list(receipts, |out, receipt| {
            out.put_number(receipt.epoch.0);
            out.put_number(receipt.round.waivers);
            out.put_number(receipt.round.verdicts);
            out.put_fixed(receipt.digest);
            out.put_fixed(receipt.build);
        });
        let mut out = [MAGIC, &[VERSION]].concat();
        out.put_fixed(ledger);
        out.put_fixed(xxh3_64(&content));
        out.extend(content);
        out.into()
    }

    /// Whether a record holds receipts, of whatever ledger and lane.
    pub fn are_in(record: &[u8]) -> bool {
        record.len() >= CONTENT_AT && record.starts_with(MAGIC)
    }

    /// Reads a record. One of another kind, ledger or lane has none.
    pub fn decode(ledger: u64, lane: LaneId, record: &[u8]) -> Result<Vec<Receipt>, Malformed> {
        if !Receipt::are_in(record) {
            return Ok(Vec::new());
        }
        let reader = &mut Reader(&record[MAGIC.len()..]);
        let version = reader.byte()?;
        if reader.fixed()? != ledger {
            return Ok(Vec::new());
        }
        if version != VERSION {
            return Err(Malformed("it was written by another version of Ledgerline"));
        }
        if reader.fixed()? != xxh3_64(reader.0) {
            return Err(Malformed("its checksum is wrong"));
        }
        if LaneId(reader.number()?) != lane {
            return Ok(Vec::new());
        }
        reader.list(|reader| {
            let epoch = Epoch(reader.number()?);
            let round = Round { waivers: reader.number()?, verdicts: reader.number()? };
            Ok(Receipt { epoch, round, digest: reader.fixed()?, build: reader.fixed()? })
        })
    }
}
