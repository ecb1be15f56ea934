//! Running an event on rows that were kept with it, to see whether the engine would reject it, or whether
//! two builds treat it alike.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use xxhash_rust::xxh3::xxh3_64;

use super::Application;
use crate::erased::{
    CalendarTime, Declaration, Effects, EventPayload, LedgerTime, LookUps, Metadata, OutcomeFrame,
    Outcomes, Status, StreamId, TableSchema, table_of,
};
use crate::rules::Rules;
use crate::unfetched::Unfetched;
use crate::{Rejection, panics};

const FAULTS: [&str; 6] = [
    Rejection::UNDECLARED_ACCESS,
    Rejection::PANICKED,
    Rejection::TOO_LARGE,
    Rejection::TOO_MANY_KEYS,
    Rejection::TOO_MANY_LOOK_UPS,
    Rejection::ENCODING_FAILED,
];

/// A record's metadata, if that was kept, and its value.
type Kept<'a> = (Option<Metadata<'a>>, &'a [u8]);
/// Each stored key that an event declared, with its row.
type KeptRows<'a> = BTreeMap<&'a [u8], Option<&'a [u8]>>;

impl Application {
    /// Why the engine itself would reject an event, and not the application's rules, if it would.
    ///
    /// `row` gives a stored key's row, or `None` if it is not known whether there is one. Such a row
    /// counts as absent, so a panic then proves nothing. The time is that of this machine's clock.
    pub fn fault_in<'r>(
        &self,
        stream: StreamId,
        event: Kept,
        row: impl Fn(&[u8]) -> Option<Option<&'r [u8]>>,
    ) -> Option<String> {
        let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
        if let Some(fault) = self.declare_quietly(stream, event, &mut declaration)? {
            return Some(fault);
        }
        effects.now = CalendarTime(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        // An event that was a repeat is run all the same, unless it is known to hang or crash.
        let first = declaration.keys().find(|(key, _)| self.is_outcome(key));
        if first.and_then(|(key, _)| row(key)?).is_some_and(Outcomes::is_poison) {
            return None;
        }
        let known = |(key, _)| if self.is_outcome(key) { Some(None) } else { row(key) };
        let rows = Vec::from_iter(declaration.keys().map(known));
        self.apply_quietly(stream, &declaration, &rows, &mut effects)?;
        let (reason, described) = rejection_in(effects.outcome())?;
        let is_excused = reason == Rejection::PANICKED && rows.contains(&None);
        (FAULTS.contains(&reason) && !is_excused).then_some(described)
    }

    /// As [`fault_in`](Self::fault_in), for an event that is only parsed and declared.
    pub fn fault_in_declaring(&self, stream: StreamId, event: Kept) -> Option<String> {
        self.declare_quietly(stream, event, &mut Declaration::default())?
    }

    /// What an event comes to, as bytes that only other logic changes: its id and keys and, if it was
    /// `applied` at a known time to known rows, its outcome and writes. `None` if it shows nothing.
    pub fn conduct(
        &self,
        stream: StreamId,
        event: Kept,
        applied: Option<(CalendarTime, &KeptRows)>,
    ) -> Option<Vec<u8>> {
        let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
        // A later release's rules must not pass for a change of the application's.
        declaration.rules = Rules::Third;
        self.declare_quietly(stream, event, &mut declaration)?;
        let mut conduct = Vec::new();
        let mut note = |bytes: &[u8]| {
            conduct.extend((bytes.len() as u64).to_le_bytes());
            conduct.extend(bytes);
        };
        note(declaration.id().unwrap_or_default().as_bytes());
        // The engine's own rejections quote libraries and source lines, which any build may change.
        if let Some(rejection) = declaration.rejection().or(declaration.deferred_rejection()) {
            note(rejection_in(rejection)?.0.as_bytes());
            return Some(conduct);
        }
        for (key, may_write) in declaration.keys() {
            note(key);
            note(&[may_write.into()]);
        }
        let Some((now, kept)) = applied else { return Some(conduct) };
        // It is applied only as it has been before: to all its rows, and not if it was a repeat.
        let known =
            |(key, _)| kept.get(key).copied().filter(|row| row.is_none() || !self.is_outcome(key));
        let rows = Vec::from_iter(declaration.keys().map(known));
        if kept.iter().any(|(key, row)| row.is_some_and(|row| self.lacks_columns(key, row))) {
            return Some(conduct);
        }
        effects.now = now;
        if rows.contains(&None)
            || self.apply_quietly(stream, &declaration, &rows, &mut effects).is_none()
        {
            return Some(conduct);
        }
        match rejection_in(effects.outcome()) {
            Some((reason, _)) if FAULTS.contains(&reason) => note(reason.as_bytes()),
            _ => note(effects.outcome().0),
        }
        for (index, row) in effects.writes() {
            let key = effects.key(index);
            let table = self.tables().get(usize::from(table_of(key).0))?;
            // An index's entries follow from the rows.
            if self.is_outcome(key) || table.index().is_some() {
                continue;
            }
            note(key);
            note(&[row.is_some().into()]);
            // A handler with an earlier row type leaves a new row's last columns to their defaults.
            let is_new = kept.get(key).copied().flatten().is_none();
            if !(is_new && table.may_have_defaults()) {
                note(row.unwrap_or_default());
            }
        }
        Some(conduct)
    }

    /// A digest of all beside the logic that shapes [`conduct`](Self::conduct). Two builds can be compared
    /// only if they have the same.
    pub fn conduct_basis(&self) -> u64 {
        let defaults = Vec::from_iter(self.tables().iter().map(TableSchema::may_have_defaults));
        let basis = (self.fingerprint(), self.has_partial_entries, defaults);
        xxh3_64(&postcard::to_stdvec(&basis).expect("numbers can be serialized"))
    }

    /// Such a row takes defaults, which a build may change once no stored row needs them.
    fn lacks_columns(&self, key: &[u8], stored: &[u8]) -> bool {
        let table = self.tables().get(usize::from(table_of(key).0));
        table.filter(|table| table.may_have_defaults()).is_some_and(|table| {
            let row = table.live_row(stored, LedgerTime::START);
            row.and_then(|row| table.stored_width(key, row)) != Some(table.row_columns().len())
        })
    }

    /// `None` if it has looked up what was not kept, so that it may have gone a way that it never would.
    fn apply_quietly(
        &self,
        stream: StreamId,
        declaration: &Declaration,
        rows: &[Option<Option<&[u8]>>],
        out: &mut Effects,
    ) -> Option<()> {
        let row = |index: usize| rows[index].flatten();
        let (none, packed) = (BTreeMap::new(), declaration.packed());
        let in_scopes = Unfetched::new(&none);
        let event = (packed, rows.len());
        panics::quietly(|| self.apply_in_scopes(stream, event, &row, Some(&in_scopes), out));
        (!in_scopes.has_missed()).then_some(())
    }

    /// `None` if the event needs metadata that was not kept, and so proves nothing.
    fn declare_quietly(
        &self,
        stream: StreamId,
        (metadata, value): Kept,
        out: &mut Declaration,
    ) -> Option<Option<String>> {
        let record = (metadata.unwrap_or_default(), EventPayload::Value(value));
        let has_looked = panics::reporting(false, || self.declare_record(stream, record, out));
        let rejection = out.rejection().or(out.deferred_rejection()).and_then(rejection_in);
        (metadata.is_some() || !has_looked).then(|| rejection.map(|(_, described)| described))
    }
}

/// A rejection's reason, and the same with its detail.
fn rejection_in(frame: OutcomeFrame<'_>) -> Option<(&str, String)> {
    let outcome = frame.read()?;
    let Status::Rejected { reason } = outcome.status else { return None };
    let body: serde_json::Value =
        serde_json::from_slice(&[b"{", outcome.body, b"}"].concat()).ok()?;
    let detail = body["detail"].as_str().map(|detail| format!(" ({detail})"));
    Some((reason, format!("{reason}{}", detail.unwrap_or_default())))
}
