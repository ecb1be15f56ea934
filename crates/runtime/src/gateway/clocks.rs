//! Judging a request's `Idempotency-Time` by the log servers' clocks, and naming wrong clocks.

use std::time::{Duration, Instant, UNIX_EPOCH};

use ledgerline_protocol::agreed_time_ms;
use ledgerline_support::Alert;
use parking_lot::Mutex;

use super::Failure;
use crate::log::Order;

/// How far ahead an `Idempotency-Time` may be. Once a lane forgets a key, it refuses every request
/// with that key's time. Keys outlast the window by more than this margin, so a client with a fast
/// clock cannot shorten the window for others.
const MOST_AHEAD_MS: u64 = 30_000;
/// A clock that is further off than this raises an alert.
const TOLERATED_MS: u64 = 5000;
/// How long the alert about a client's clock outlasts its request.
const ALERT_FOR: Duration = Duration::from_secs(300);
const NO_TIME: &str =
    "the node hears from no log server, so it cannot check an Idempotency-Time; try another node";
const DISPUTED: &str = "the node hears from only two log servers, whose clocks disagree about the \
    Idempotency-Time, and its own clock may be the wrong one; try another node";

pub(crate) struct Clocks {
    window: Mutex<Duration>,
    /// When a request with a suspect time last came, and how far off that time was.
    last_suspect: Mutex<Option<(Instant, String)>>,
}

impl Clocks {
    pub fn new(window: Duration) -> Clocks {
        Clocks { window: window.into(), last_suspect: Mutex::default() }
    }

    /// Takes the ledger's idempotency window in place of the file's.
    pub fn set_window(&self, window: Duration) {
        *self.window.lock() = window;
    }

    /// Refuses a time that is ahead, or was before the window when the request came `waited` ago.
    pub fn admit(&self, sent_ms: u64, waited: Duration, log: &dyn Order) -> Result<(), Failure> {
        let servers = match log.clocks() {
            Some(servers) if servers.is_empty() => {
                return Err(Failure::Unavailable(NO_TIME.into()));
            }
            servers => servers.unwrap_or_default(),
        };
        let now_ms = agreed_time_ms(own_ms(), servers.iter().map(|it| it.1));
        let most_behind_ms = (*self.window.lock() + waited).as_millis() as u64;
        let ahead_ms = sent_ms.saturating_sub(now_ms);
        let is_expired = now_ms.saturating_sub(sent_ms) > most_behind_ms;
        if is_expired || ahead_ms > TOLERATED_MS {
            *self.last_suspect.lock() = Some((Instant::now(), error(sent_ms, now_ms)));
        }
        // This node broke the tie, and may share its clock with the server that it sided with.
        let passing =
            sent_ms.saturating_sub(MOST_AHEAD_MS)..=sent_ms.saturating_add(most_behind_ms);
        let dissents = |clock_ms: u64| clock_ms.abs_diff(now_ms) > TOLERATED_MS;
        if servers.len() == 2
            && !passing.contains(&now_ms)
            && servers.iter().any(|(_, clock_ms)| dissents(*clock_ms) && passing.contains(clock_ms))
        {
            return Err(Failure::Unavailable(DISPUTED.into()));
        }
        if ahead_ms > MOST_AHEAD_MS {
            return Err(Failure::Ahead(error(sent_ms, now_ms)));
        }
        if is_expired { Err(Failure::Expired) } else { Ok(()) }
    }

    /// The alerts of the node with this name: about its own clock, the log servers' and its clients'.
    pub fn alerts(&self, node: &str, log: &dyn Order) -> Vec<Alert> {
        let (own_ms, mut clocks) = (own_ms(), log.clocks().unwrap_or_default());
        let now_ms = agreed_time_ms(own_ms, clocks.iter().map(|it| it.1));
        clocks.push((node.into(), own_ms));
        clocks.retain(|(_, clock_ms)| clock_ms.abs_diff(now_ms) > TOLERATED_MS);
        let machines = clocks.into_iter().map(|(subject, clock_ms)| Alert {
            kind: "wrong_clock".into(),
            message: format!(
                "the clock of {subject} is {} the time that the log servers agree on; set it right",
                error(clock_ms, now_ms)
            ),
            subject,
        });
        let suspect = self.last_suspect.lock().clone().filter(|(at, _)| at.elapsed() < ALERT_FOR);
        let clients = suspect.map(|(_, error)| Alert {
            kind: "client_clock".into(),
            subject: node.into(),
            message: format!(
                "a request's Idempotency-Time was {error} the ledger's clock; check the clocks of \
                 the clients and the ledger, and that clients stop retrying within the window"
            ),
        });
        machines.chain(clients).collect()
    }
}

fn own_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Such as `12 s ahead of`.
fn error(clock_ms: u64, now_ms: u64) -> String {
    let side = if clock_ms > now_ms { "ahead of" } else { "behind" };
    format!("{} s {side}", clock_ms.abs_diff(now_ms).saturating_add(500) / 1000)
}
