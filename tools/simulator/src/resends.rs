//! Events that are sent again, to streams that run each id once, and what the serial run makes of them.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, StreamId};

use crate::model::Outcome;
use crate::script::Script;

/// How a scenario's streams run each id once.
#[derive(Clone, Copy, Debug)]
pub struct Resends {
    /// The first version that does.
    pub from_version: u32,
    /// The first version's window. Later ones have shorter ones.
    pub window: Duration,
}

/// What a result says of its event, and of earlier ones with its id.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Answer {
    pub outcome: Outcome,
    pub is_repeat: bool,
    pub body_differs: bool,
}

struct First {
    outcome: Outcome,
    body: String,
    deadline: LedgerTime,
}

/// The first event of each id, by the rules of docs/reference/results.md.
#[derive(Default)]
pub struct Firsts(BTreeMap<(StreamId, u64), First>);

fn body_of(script: &Script) -> String {
    serde_json::to_string(script).expect("it is plain")
}

impl Firsts {
    /// The answer to a script, if its id has run in this stream within the window.
    pub fn repeat(&self, stream: StreamId, script: &Script, now: LedgerTime) -> Option<Answer> {
        let first = self.0.get(&(stream, script.id)).filter(|first| first.deadline > now)?;
        let body_differs = first.body != body_of(script);
        let outcome = if body_differs { Err("id_reused") } else { first.outcome };
        Some(Answer { outcome, is_repeat: true, body_differs })
    }

    /// Remembers a script's outcome, if its stream does.
    pub fn note(
        &mut self,
        (application, stream): (&Application, StreamId),
        (script, outcome): (&Script, Outcome),
        now: LedgerTime,
    ) {
        let table = application.table_named(&format!("stream-{}_outcomes", stream.0));
        if let Some(window) = table.and_then(|table| table.lifetime()) {
            let first = First { outcome, body: body_of(script), deadline: now.plus(window) };
            self.0.insert((stream, script.id), first);
        }
    }

    /// How many ids are known at this time.
    pub fn count(&self, now: LedgerTime) -> usize {
        self.0.values().filter(|first| first.deadline > now).count()
    }
}
