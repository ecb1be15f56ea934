//! A record of the order log that says what some of its lane's batches came to, and under which
//! [claim](crate::build) they ran. It begins no epoch. One without receipts only makes its claim.
//!
//! ```text
//! "LLR" version | ledger | checksum of the rest | lane | claim | receipts
//! ```

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{Malformed, Put, Reader};
use crate::{Build, Claim, Epoch, LaneId};

const MAGIC: &[u8] = b"LLR";
const VERSION: u8 = 2;
/// It has no claim. Each receipt ends in its build, where it now has [`Digest::names`].
const FIRST_VERSION: u8 = 1;
const CONTENT_AT: usize = MAGIC.len() + 1 + 8 + 8;

/// One record's receipts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipts {
    /// They count only if the lane has no higher claim before them.
    pub claim: Claim,
    /// The receipts.
    pub list: Vec<Receipt>,
}

/// What one batch came to. Of a lane's receipts with one epoch and round, only the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The batch's epoch.
    pub epoch: Epoch,
    /// The operators' decisions under which it ran.
    pub round: Round,
    /// What it came to.
    pub digest: Digest,
}

/// What a batch came to, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest {
    /// Of its events' outcomes, the rows that they changed, and what its reads found.
    pub values: u64,
    /// Of its events' ids, and the keys of those rows. Receipts of the first version lack it.
    pub names: Option<u64>,
}

impl Digest {
    /// Whether a batch that came to this is as the `logged` digest says.
    pub fn matches(self, logged: Digest) -> bool {
        self.values == logged.values && (logged.names.is_none() || self.names == logged.names)
    }
}

/// How many times operators have allowed an epoch's results to change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// By accepting changed results, or a loss from the order log.
    pub waivers: u64,
    /// By rejecting an event of that epoch or an earlier one as poison.
    pub verdicts: u64,
}

impl Receipts {
    /// Makes a record of them.
    pub fn encode(&self, ledger: u64, lane: LaneId) -> Bytes {
        let mut content = Vec::new();
        content.put_number(lane.0.into());
        content.put_number(self.claim.term);
        content.put_fixed(self.claim.build.0);
        content.put_list(&self.list, |out, receipt| {
            out.put_number(receipt.epoch.0);
            out.put_number(receipt.round.waivers);
            out.put_number(receipt.round.verdicts);
            out.put_fixed(receipt.digest.values);
            out.put_fixed(receipt.digest.names.expect("only old receipts lack it"));
        });
        let mut out = [MAGIC, &[VERSION]].concat();
        out.put_fixed(ledger);
        out.put_fixed(xxh3_64(&content));
        out.extend(content);
        out.into()
    }

    /// Whether a record holds receipts or a claim, of whatever ledger and lane.
    pub fn are_in(record: &[u8]) -> bool {
        record.len() >= CONTENT_AT && record.starts_with(MAGIC)
    }

    /// Reads a record. One of another kind, ledger or lane is `None`.
    pub fn decode(ledger: u64, lane: LaneId, record: &[u8]) -> Result<Option<Receipts>, Malformed> {
        if !Receipts::are_in(record) {
            return Ok(None);
        }
        let reader = &mut Reader(&record[MAGIC.len()..]);
        let version = reader.byte()?;
        if reader.fixed()? != ledger {
            return Ok(None);
        }
        if !(FIRST_VERSION..=VERSION).contains(&version) {
            return Err(Malformed("it was written by another version of Ledgerline"));
        }
        if reader.fixed()? != xxh3_64(reader.0) {
            return Err(Malformed("its checksum is wrong"));
        }
        if LaneId(reader.number()?) != lane {
            return Ok(None);
        }
        let mut claim = Claim::default();
        if version > FIRST_VERSION {
            claim = Claim { term: reader.number()?, build: Build(reader.fixed()?) };
        }
        let list = reader.list(|reader| {
            let epoch = Epoch(reader.number()?);
            let round = Round { waivers: reader.number()?, verdicts: reader.number()? };
            let mut digest = Digest { values: reader.fixed()?, names: Some(reader.fixed()?) };
            if let Some(build) = digest.names.take_if(|_| version == FIRST_VERSION) {
                claim.build = Build(build);
            }
            Ok(Receipt { epoch, round, digest })
        })?;
        Ok(Some(Receipts { claim, list }))
    }

    /// Takes this record as its lane's next: raises the lane's `claim`, and says whether the
    /// receipts count. Before any build is named, those of every build do.
    pub fn enter(&self, claim: &mut Claim) -> bool {
        if self.claim.is_first() {
            return claim.is_first();
        }
        *claim = self.claim.max(*claim);
        *claim == self.claim || planted!("a-deposed-builds-receipts-count")
    }
}
