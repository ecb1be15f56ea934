//! Running an event on rows that were kept with it, to see whether the engine would reject it.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use super::Application;
use crate::erased::{
    CalendarTime, Declaration, Effects, EventPayload, LookUps, Metadata, OutcomeFrame, Outcomes,
    Rows, Status, StreamId,
};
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
        let row = |index: usize| rows[index].flatten();
        let (none, packed) = (BTreeMap::new(), declaration.packed());
        let in_scopes = Unfetched::new(&none);
        let given: Rows = (&row, None, Some(&in_scopes));
        panics::quietly(|| self.apply_decoded(stream, packed, rows.len(), given, &mut effects));
        // What it has looked up was not kept, so it may have gone a way that it never would.
        if in_scopes.has_missed() {
            return None;
        }
        let (reason, described) = rejection_in(effects.outcome())?;
        let is_excused = reason == Rejection::PANICKED && rows.contains(&None);
        (FAULTS.contains(&reason) && !is_excused).then_some(described)
    }

    /// As [`fault_in`](Self::fault_in), for an event that is only parsed and declared.
    pub fn fault_in_declaring(&self, stream: StreamId, event: Kept) -> Option<String> {
        self.declare_quietly(stream, event, &mut Declaration::default())?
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
