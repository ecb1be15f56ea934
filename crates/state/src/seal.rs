//! The *seal*: one row in RocksDB that says which labels describe the tables beside it.
//!
//! The label and RocksDB are replaced apart, so either can come back old. The label's sequence number
//! shows an old RocksDB, and the seal shows an old label. The two change in this order:
//!
//! - A label that claims more, such as a later checkpoint, enters the seal before it is written. The one
//!   before it stays there, in case the node dies between the two.
//! - A label that gives something up, such as a table, is written first. The seal then drops every label
//!   that claims more, before any row is touched.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use ledgerline_checkpoints::Stamp;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::appended::digest_of;
use super::database::{Database, Family};
use super::error::Result;
use super::files::staging_path;
use super::folder::{Folder, Mark};
use super::sorted_file::SortedFile;
use super::tables::Tables;

const KEY: &[u8] = b"seal";

/// What a label says of the rows.
#[derive(Clone, Serialize, Deserialize)]
struct Claim {
    epoch: Epoch,
    row_files: u64,
    lacking: BTreeSet<u8>,
    has_unconfirmed_rows: bool,
}

impl Claim {
    fn of(mark: &Mark) -> Claim {
        Claim {
            epoch: mark.epoch,
            row_files: digest_of(&mark.piles),
            lacking: mark.lacking.clone(),
            has_unconfirmed_rows: mark.newest == Stamp::UNCONFIRMED,
        }
    }

    /// Whether this trusts a table or a row that `other` has given up.
    fn trusts_more_than(&self, other: &Claim) -> bool {
        !self.lacking.is_superset(&other.lacking)
            || (other.has_unconfirmed_rows && !self.has_unconfirmed_rows)
    }

    /// Whether this is true of any tables of which `other` is.
    fn follows_from(&self, other: &Claim) -> bool {
        (self.epoch, self.row_files) == (other.epoch, other.row_files)
            && !self.trusts_more_than(other)
    }
}

/// The seal, as RocksDB has it.
pub(super) struct Seal {
    /// `None` if it is not known, or if the release that last changed the tables left the row empty.
    claims: Option<Vec<Claim>>,
}

impl Seal {
    /// Fails unless the tables are the ones that `mark` describes. Without one they are new, and admit no label.
    pub fn open(folder: &Folder, database: &Database, mark: Option<&Mark>) -> Result<Seal> {
        let row = database.barrier(KEY).map_err(|it| folder.tables_error("open the tables", it))?;
        let claims = row.and_then(|row| serde_json::from_slice::<Vec<Claim>>(&row).ok());
        let mut seal = Seal { claims };
        let Some(mark) = mark else {
            return seal.write(database, folder, Vec::new()).map(|_| seal);
        };
        if database.sequence() < mark.sequence {
            return Err(folder.corrupt("they are older than their label"));
        }
        let claim = Claim::of(mark);
        let lacks_claim = |claims: &Vec<_>| !claims.iter().any(|of| claim.follows_from(of));
        if seal.claims.as_ref().is_some_and(lacks_claim) && !planted!("an-old-label-is-trusted") {
            return Err(folder.corrupt("their label is older than they are"));
        }
        Ok(seal)
    }

    /// Lets `new` replace the label `old`, and gives it the sequence number that vouches for its rows.
    pub fn admit(&mut self, tables: &Tables, old: Option<&Mark>, new: &mut Mark) -> Result<()> {
        let claim = Claim::of(new);
        if !old.is_some_and(|old| old.piles == new.piles && claim.follows_from(&Claim::of(old))) {
            let claims = old.map(Claim::of).into_iter().chain([claim]);
            new.sequence = self.write(&tables.database, &tables.folder, claims.collect())?;
        }
        Ok(())
    }

    /// Shuts out the labels that trust what `written`, which is durable, has given up.
    pub fn narrow_to(&mut self, tables: &Tables, written: Option<&Mark>) -> Result<()> {
        let own = written.map(Claim::of);
        let is_too_bold =
            |claim: &Claim| own.as_ref().is_none_or(|own| claim.trusts_more_than(own));
        if self.claims.as_ref().is_none_or(|claims| claims.iter().any(is_too_bold)) {
            self.write(&tables.database, &tables.folder, Vec::from_iter(own))?;
        }
        Ok(())
    }

    /// Returns a sequence number that RocksDB has only while it remembers every change so far.
    ///
    /// It forgets the end of a damaged manifest without a word, and gives an ingested file a new
    /// number only if that overlaps another. So the row goes in again, until one does.
    fn write(&mut self, database: &Database, folder: &Folder, claims: Vec<Claim>) -> Result<u64> {
        let row = serde_json::to_vec(&claims).expect("claims are plain data");
        let stage = |path: &Path| {
            let mut file = SortedFile::create(path, database.file_options(Family::Barrier))?;
            file.push(KEY, Some(&row))?;
            file.finish()
        };
        let before = database.sequence();
        // After an error, RocksDB may have either row.
        self.claims = None;
        let mut is_sealed = planted!("tables-are-labelled-unsealed");
        while !is_sealed {
            let path = staging_path(folder);
            let staged =
                stage(&path).map_err(|error| folder.disk_error("stage a checkpoint", error));
            let ingest = |()| {
                let ingested = database.ingest(Family::Barrier, std::slice::from_ref(&path));
                ingested.map_err(|error| folder.ingestion_error(error))
            };
            staged.and_then(ingest).inspect_err(|_| drop(fs::remove_file(&path)))?;
            is_sealed = database.sequence() > before;
        }
        self.claims = Some(claims);
        Ok(database.sequence())
    }
}
