//! Running an event on rows that were kept with it, to see whether the engine would reject it.

use serde::Deserialize;

use super::Application;
use crate::erased::{Declaration, Effects, EventPayload, StreamId};
use crate::{Rejection, panics};

const FAULTS: [&str; 5] = [
    Rejection::UNDECLARED_ACCESS,
    Rejection::PANICKED,
    Rejection::TOO_LARGE,
    Rejection::TOO_MANY_KEYS,
    Rejection::ENCODING_FAILED,
];

#[derive(Deserialize)]
struct Rejected {
    reason: String,
    detail: Option<String>,
}

impl Application {
    /// Why the engine itself would reject an event, and not the application's rules, if it would.
    ///
    /// `row` gives a stored key's row, or `None` if it is not known whether there is one. Such a row
    /// counts as absent, so a panic then proves nothing.
    pub fn fault_in<'r>(
        &self,
        stream: StreamId,
        value: &[u8],
        row: impl Fn(&[u8]) -> Option<Option<&'r [u8]>>,
    ) -> Option<String> {
        let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
        panics::reporting(false, || {
            self.declare(stream, EventPayload::Value(value), &mut declaration)
        });
        if let Some(outcome) = declaration.rejection() {
            return Rejected::of(outcome).map(Rejected::describe);
        }
        let rows = Vec::from_iter(declaration.keys().map(|(key, _)| row(key)));
        let row = |index: usize| rows[index].flatten();
        let apply = || self.apply(stream, declaration.packed(), rows.len(), &row, &mut effects);
        panics::reporting(false, apply);
        let rejected = Rejected::of(effects.outcome())?;
        let is_excused = rejected.reason == Rejection::PANICKED && rows.contains(&None);
        (FAULTS.contains(&&*rejected.reason) && !is_excused).then(|| rejected.describe())
    }
}

impl Rejected {
    fn of(outcome: &[u8]) -> Option<Rejected> {
        let members = outcome.strip_prefix(br#""status":"rejected","#)?;
        serde_json::from_slice(&[b"{", members, b"}"].concat()).ok()
    }

    fn describe(self) -> String {
        match self.detail {
            Some(detail) => format!("{} ({detail})", self.reason),
            None => self.reason,
        }
    }
}
