//! Keeping one machine's wrong clock from hurting the requests of others.
//!
//! A lane that forgets a key must refuse that key's `Idempotency-Time` for ever, to every client.
//! So a time that lies ahead must not get in, and no single clock may decide what lies ahead.

use serde::{Deserialize, Serialize};

/// Times that are this close together share a span.
const JOINED_MS: u64 = 1000;
const MOST_SPANS: usize = 16;

/// The time by which a gateway judges an `Idempotency-Time`: the median of the log servers' clocks.
///
/// The gateway may share a machine with one of them, so its own clock counts only while it has
/// fewer than three. Of two middle clocks the earlier counts, since a time that is wrongly refused
/// leaves no trace.
pub fn agreed_time_ms(own_ms: u64, log_servers_ms: impl Iterator<Item = u64>) -> u64 {
    let mut clocks_ms = Vec::from_iter(log_servers_ms);
    clocks_ms.extend((clocks_ms.len() < 3).then_some(own_ms));
    clocks_ms.sort_unstable();
    let median_ms = clocks_ms[(clocks_ms.len() - 1) / 2];
    if planted!("a-gateway-trusts-its-own-clock") { own_ms } else { median_ms }
}

/// A set of times in milliseconds, as a few sorted spans. It may hold more than was put in.
///
/// A ledger on one machine has only one clock. Once that is put right, the present lies in the gap
/// before the times that got in while it was ahead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Times(Vec<(u64, u64)>);

impl Times {
    pub fn contains(&self, time_ms: u64) -> bool {
        self.0.iter().any(|&(first, last)| {
            let first = if planted!("a-forgotten-time-hides-all-earlier-ones") { 0 } else { first };
            let misses = planted!("a-forgotten-time-is-not-refused") && time_ms == last;
            (first..=last).contains(&time_ms) && !misses
        })
    }

    pub fn add(&mut self, time_ms: u64) {
        if !self.contains(time_ms) {
            self.add_spans(&[(time_ms, time_ms)]);
        }
    }

    pub fn add_all(&mut self, others: &Times) {
        self.add_spans(&others.0);
    }

    /// Closes every narrow gap, and as many of the next narrowest as the bound on spans demands.
    pub fn add_spans(&mut self, added: &[(u64, u64)]) {
        let spans = &mut self.0;
        spans.extend(added);
        spans.sort_unstable();
        while let Some((gap_ms, index)) = (1..spans.len())
            .map(|index| (spans[index].0.saturating_sub(spans[index - 1].1), index))
            .min()
            && (gap_ms <= JOINED_MS || spans.len() > MOST_SPANS)
        {
            let (_, last) = spans.remove(index);
            spans[index - 1].1 = spans[index - 1].1.max(last);
        }
    }
}
