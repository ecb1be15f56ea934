//! Gets one batch answered, whichever node fails: by copies that share an idempotency key.
//!
//! A copy that fails is replaced, and one that is slow is joined by another to a different node.
//! Copies that lose the race run on. That keeps their connections, lets their answers be compared,
//! and marks a silent node as busy, so that later batches avoid it.
//!
//! Further copies come out of a budget, so that they add little to a ledger that is overloaded.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Error, Result, anyhow};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use super::HttpTarget;
use crate::Stream;
use crate::verify::{Promise, Violation};

/// So many copies of a batch may be under way at once.
const MAX_COPIES: usize = 3;
const COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that has failed a copy gets none for this long, if there is another.
const SHUNNED_FOR: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Each batch adds this share of a copy to the budget, which holds at most `BUDGET_COPIES`.
const BUDGET_SHARE: f64 = 0.2;
const BUDGET_COPIES: f64 = 100.0;
/// A copy that the budget cannot pay for, or that has no connection, looks again this often.
const BUDGET_POLL: Duration = Duration::from_millis(50);
/// A copy is free this long after the last one, which is what the ledger's `Retry-After` asks for.
const FREE_AFTER: Duration = Duration::from_secs(1);

/// The nodes that take requests.
pub(super) struct Gateways {
    target: HttpTarget,
    state: Mutex<State>,
    /// Each copy needs a connection, also after it has lost its race.
    connections: Arc<Semaphore>,
    /// Hears of a broken promise, which a copy may find after its batch was answered.
    violations: mpsc::Sender<Violation>,
}

struct State {
    nodes: Vec<Node>,
    turn: usize,
    /// An estimate of the median time to an answer.
    median: Duration,
    budget: f64,
}

#[derive(Clone, Default)]
struct Node {
    copies: usize,
    shunned_until: Option<Instant>,
}

struct Batch {
    stream: Stream,
    lines: Bytes,
    key: String,
    sent_ms: u64,
    first_answer: OnceLock<Bytes>,
}

/// What became of one copy.
enum Fate {
    Answered(Bytes),
    Overloaded,
    Refused,
    Unknown,
    /// No further copy can do better.
    Hopeless(Error),
}

/// A batch's results, and what it took to get them.
pub(super) struct Answered {
    pub results: Bytes,
    pub was_hedged: bool,
    pub was_in_doubt: bool,
    /// Whether a copy got 429.
    pub was_turned_away: bool,
}

impl Gateways {
    pub fn new(target: HttpTarget, violations: mpsc::Sender<Violation>) -> Gateways {
        let nodes = vec![Node::default(); target.urls.len()];
        let median = Duration::from_millis(20);
        let state = Mutex::new(State { nodes, turn: 0, median, budget: BUDGET_COPIES });
        let connections =
            Arc::new(Semaphore::new(HttpTarget::most_connections().min(Semaphore::MAX_PERMITS)));
        Gateways { target, state, connections, violations }
    }

    /// Posts the lines until they are answered. After an error, they may have taken effect.
    pub async fn post(self: &Arc<Self>, stream: Stream, lines: Bytes) -> Result<Answered> {
        let key = format!("{:032x}", rand::random::<u128>());
        let sent_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let batch = Arc::new(Batch { stream, lines, key, sent_ms, first_answer: OnceLock::new() });
        let (report, mut fates) = mpsc::channel(MAX_COPIES);
        let most_copies = self.target.hedge_after.map_or(1, |_| self.target.urls.len());
        let most_copies = most_copies.min(MAX_COPIES);
        let (began, mut asked) = (Instant::now(), Vec::new());
        let (mut next_copy, mut free_at, mut failures) = (began, began, 0);
        let (mut was_hedged, mut was_in_doubt, mut was_turned_away) = (false, false, false);
        self.earn();
        loop {
            let now = Instant::now();
            let is_due = asked.len() < most_copies && next_copy <= now;
            if is_due && now < free_at && !self.spend() {
                next_copy = free_at.min(now + BUDGET_POLL);
            } else if is_due && let Ok(connection) = self.connections.clone().try_acquire_owned() {
                was_hedged |= !asked.is_empty();
                let node = self.choose(&asked);
                asked.push(node);
                next_copy = now + self.hedge_delay() * (asked.len() as u32).pow(2);
                free_at = now + FREE_AFTER;
                let (gateways, batch, report) = (self.clone(), batch.clone(), report.clone());
                tokio::spawn(async move {
                    let fate = gateways.send_copy(node, &batch).await;
                    drop(connection);
                    let _ = report.send((node, fate)).await;
                });
            } else if is_due {
                next_copy = now + BUDGET_POLL;
            }
            let (node, fate) = tokio::select! {
                Some(ended) = fates.recv() => ended,
                () = sleep_until(next_copy), if asked.len() < most_copies => continue,
            };
            asked.retain(|&it| it != node);
            match fate {
                Fate::Answered(results) => {
                    self.note_latency(began.elapsed());
                    return Ok(Answered { results, was_hedged, was_in_doubt, was_turned_away });
                }
                Fate::Hopeless(error) => return Err(error),
                Fate::Unknown => was_in_doubt = true,
                Fate::Overloaded => was_turned_away = true,
                Fate::Refused => {}
            }
            // One failure points at a node, and several at the whole ledger.
            next_copy = Instant::now() + RETRY_PAUSE * failures.min(5);
            let is_free = failures == 0 && !was_turned_away;
            free_at = if is_free { next_copy } else { Instant::now() + FREE_AFTER };
            failures += 1;
        }
    }

    fn earn(&self) {
        let budget = &mut self.state.lock().budget;
        *budget = BUDGET_COPIES.min(*budget + BUDGET_SHARE);
    }

    /// Pays for a copy, if there is enough left.
    fn spend(&self) -> bool {
        let budget = &mut self.state.lock().budget;
        let can_pay = *budget >= 1.0;
        *budget -= f64::from(u8::from(can_pay));
        can_pay || !self.target.keeps_budget
    }

    /// The node with the fewest copies under way, among those that have not failed lately.
    fn choose(&self, asked: &[usize]) -> usize {
        let (State { nodes, turn, .. }, now) = (&mut *self.state.lock(), Instant::now());
        *turn += 1;
        let others = (0..nodes.len()).map(|step| (*turn + step) % nodes.len());
        let best = others.filter(|node| !asked.contains(node)).min_by_key(|&node| {
            (nodes[node].shunned_until.filter(|&until| until > now), nodes[node].copies)
        });
        let best = best.expect("there are fewer copies than nodes");
        nodes[best].copies += 1;
        best
    }

    /// It follows the median, so that a ledger that is slow everywhere is not sent everything twice.
    fn hedge_delay(&self) -> Duration {
        let least = self.target.hedge_after.unwrap_or_default();
        if self.target.keeps_budget { least.max(self.state.lock().median * 3 / 2) } else { least }
    }

    fn note_latency(&self, latency: Duration) {
        let median = &mut self.state.lock().median;
        *median = median.mul_f64(if latency > *median { 1.005 } else { 0.995 });
    }

    async fn send_copy(&self, node: usize, batch: &Batch) -> Fate {
        let base = self.target.urls[node].trim_end_matches('/');
        let request = (self.target.client)
            .post(format!("{base}/v1/streams/{}/batch", batch.stream.name()))
            .header(CONTENT_TYPE, "application/x-ndjson")
            .header("Idempotency-Key", &batch.key)
            .header("Idempotency-Time", batch.sent_ms)
            .timeout(COPY_TIMEOUT)
            .body(batch.lines.clone());
        let attempt = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        let fate = match attempt.await {
            Ok((StatusCode::OK, results)) => Fate::Answered(results),
            Ok((StatusCode::TOO_MANY_REQUESTS, _)) => Fate::Overloaded,
            Ok((StatusCode::SERVICE_UNAVAILABLE, _)) => Fate::Refused,
            Ok((status, body)) if status.is_server_error() && !is_expired(&body) => Fate::Unknown,
            Ok((status, body)) => {
                Fate::Hopeless(anyhow!("{base} said {status}: {}", String::from_utf8_lossy(&body)))
            }
            Err(error) if error.is_connect() => Fate::Refused,
            Err(error) if error.is_builder() => Fate::Hopeless(error.into()),
            Err(_) => Fate::Unknown,
        };
        if let Fate::Answered(results) = &fate
            && batch.first_answer.get_or_init(|| results.clone()) != results
        {
            let evidence = format!("{base} gave a second, different answer to key {}", batch.key);
            let _ = self.violations.try_send(Violation { promise: Promise::SameAnswer, evidence });
        }
        let node = &mut self.state.lock().nodes[node];
        node.copies -= 1;
        if !matches!(fate, Fate::Answered(_)) {
            node.shunned_until = Some(Instant::now() + SHUNNED_FOR);
        }
        fate
    }
}

/// Whether the body of a 504 says that no retry can learn the outcome.
pub(crate) fn is_expired(body: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(body).is_ok_and(|error| error["expired"] == true)
}
