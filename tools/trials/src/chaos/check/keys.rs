//! The promises of an idempotency key: one body runs, once, and all its copies get the same bytes.
//!
//! However many copies a body had, it counts as one attempt to send its events, and as a refused one
//! if another body was answered. The rest of the check then finds any result too many or too few.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;

use crate::chaos::{Fate, Keyed, KeyedCopy, Reply, Sent};
use crate::verify::Promise;

/// Half of the default window, which leaves the other half to the clocks.
const SURELY_KEPT: Duration = Duration::from_secs(60);

/// Checks the copies against each other, and returns the attempts that they amount to.
pub(super) fn attempts(keyed: &Keyed) -> Result<Vec<Sent>> {
    let first = first_answer(keyed)?;
    let began = keyed.copies.iter().map(|copy| copy.span.start).min().unwrap_or_default();
    for copy in &keyed.copies {
        let is_wrong = match copy.reply {
            Reply::Expired => copy.span.end < began + SURELY_KEPT,
            Reply::KeyReused => first.is_some_and(|(first, _)| first.body == copy.body),
            _ => false,
        };
        if is_wrong {
            return Promise::SameAnswer.broken(format!("{copy:?} is among {keyed:?}"));
        }
    }
    let mut sent = Vec::new();
    for (body, events) in keyed.bodies.iter().enumerate() {
        let copies = || keyed.copies.iter().filter(|copy| copy.body == body);
        let Some(at) = copies().map(|copy| copy.span.start).min() else { continue };
        let is_in_doubt =
            copies().any(|copy| matches!(copy.reply, Reply::Unknown | Reply::Expired));
        let fates = match first {
            Some((copy, results)) if copy.body == body => {
                Fate::of_answer(results, events.len(), copy.span.end)?
            }
            None if is_in_doubt => vec![Fate::Unknown; events.len()],
            _ => vec![Fate::Refused; events.len()],
        };
        sent.extend(events.iter().zip(fates).map(|(&event, fate)| Sent { event, at, fate }));
    }
    Ok(sent)
}

/// The copy that got results first. All that got any must agree with it.
fn first_answer(keyed: &Keyed) -> Result<Option<(&KeyedCopy, &Bytes)>> {
    let answers = keyed.copies.iter().filter_map(|copy| match &copy.reply {
        Reply::Results(results) => Some((copy, results)),
        _ => None,
    });
    let Some((first, results)) = answers.clone().min_by_key(|(copy, _)| copy.span.end) else {
        return Ok(None);
    };
    match answers.into_iter().find(|(copy, other)| (copy.body, *other) != (first.body, results)) {
        None => Ok(Some((first, results))),
        Some((other, _)) => {
            Promise::SameAnswer.broken(format!("key {} has {first:?} and {other:?}", keyed.key))
        }
    }
}
