//! Standing verdicts on some events, as a node's guard would apply them.

use ledgerline_engine::{Call, CallKind, Guard, Ruling};

use crate::script::{Content, Script};

/// Whether the serial run must reject this event as `poison`.
pub fn is_condemned(content: &Content) -> bool {
    match content {
        Content::Script(script) => is_picked(script),
        Content::Garbage => true,
        Content::Null | Content::Oversized => false,
    }
}

fn is_picked(script: &Script) -> bool {
    script.id % 7 == 3
}

/// If it is on, it rejects garbage in place of declaring it, and some scripts in place of applying.
pub struct Verdicts(pub bool);

impl Guard for Verdicts {
    fn enter(&self, call: &Call) -> Ruling {
        let (id, event) = (call.id, call.payload);
        let parse = || serde_json::from_slice::<Script>(event).ok();
        let rejects = match id.kind {
            _ if !self.0 => false,
            CallKind::Declare { .. } => !event.is_empty() && parse().is_none(),
            CallKind::Apply => parse()
                .or_else(|| postcard::from_bytes(event).ok())
                .is_some_and(|it| is_picked(&it)),
        };
        if rejects { Ruling::Reject } else { Ruling::Run }
    }

    fn leave(&self) -> bool {
        true
    }
}
