//! A client that sends copies of each request to several nodes at once, under one idempotency key.
//!
//! It retries until it has an answer, and asks again much later, so that a key's copies lie on both
//! sides of a fault. It also misuses the key for a second body, sometimes in a race with the first.
//!
//! While one machine's clock is wrong, some requests come from that machine. Only those may
//! be refused for their time, whichever node gets them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use tokio::task::JoinSet;

use super::Shared;
use super::http::{self, event};
use crate::chaos::{Keyed, KeyedCopy, Reply};
use crate::load::Draft;

const REST: Duration = Duration::from_millis(200);
const MAX_OPEN_KEYS: usize = 256;
const COPIES_AT_ONCE: usize = 3;
const LONGEST_SILENCE_MS: u64 = 40_000;
/// One request in so many races with another body.
const RACE_ONE_IN: u32 = 4;
/// One request in so many comes from the machine whose clock is wrong.
const WRONG_CLOCK_ONE_IN: u32 = 2;

struct Request {
    shared: Arc<Shared>,
    key: String,
    began: Duration,
    sent_ms: i64,
    /// The node beside its client, if their clock is wrong.
    wrong_machine: Option<String>,
    bodies: [Vec<Draft>; 2],
}

pub(super) async fn send_regularly(shared: Arc<Shared>) -> Result<()> {
    let mut requests = JoinSet::new();
    while shared.rest(REST).await {
        if requests.len() < MAX_OPEN_KEYS {
            let key = format!("{:032x}", rand::random::<u128>());
            let clock = shared.wrong_clock.lock().clone();
            let clock = clock.filter(|_| rand::random_ratio(1, WRONG_CLOCK_ONE_IN));
            let (error_ms, wrong_machine) =
                clock.map_or((0, None), |it| (it.error_ms, Some(it.node)));
            let sent_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64 + error_ms;
            let (began, bodies) = (shared.now(), [(); 2].map(|()| http::draw_batch(&shared)));
            let request =
                Request { shared: shared.clone(), key, began, sent_ms, wrong_machine, bodies };
            requests.spawn(Arc::new(request).run());
        }
        while let Some(ended) = requests.try_join_next() {
            ended??;
        }
    }
    super::join(&mut requests).await
}

impl Request {
    async fn run(self: Arc<Self>) -> Result<()> {
        let second = usize::from(rand::random_ratio(1, RACE_ONE_IN));
        let mut copies = self.send_at_once([0, second, 0]).await?;
        let is_over = |copy: &KeyedCopy| matches!(copy.reply, Reply::Results(_) | Reply::Expired);
        while !copies.iter().any(is_over)
            && self.wrong_machine.is_none()
            && self.shared.rest(REST).await
        {
            copies.extend(self.send_at_once([0, second, 0]).await?);
        }
        self.shared.rest(Duration::from_millis(rand::random_range(0..LONGEST_SILENCE_MS))).await;
        copies.extend(self.send_at_once([0, 1, second]).await?);
        let bodies = self.bodies.iter().map(|drafts| drafts.iter().map(event).collect()).collect();
        self.shared.record.lock().keyed.push(Keyed { key: self.key.clone(), bodies, copies });
        Ok(())
    }

    /// Sends each of these bodies to the next node, from a random one.
    async fn send_at_once(
        self: &Arc<Self>,
        bodies: [usize; COPIES_AT_ONCE],
    ) -> Result<Vec<KeyedCopy>> {
        let mut nodes = self.shared.nodes.lock().clone();
        let first = rand::random_range(0..nodes.len());
        nodes[first] = self.wrong_machine.clone().unwrap_or_else(|| nodes[first].clone());
        let copies = (first..).zip(bodies);
        let copies =
            copies.map(|(at, body)| self.clone().send(nodes[at % nodes.len()].clone(), body));
        JoinSet::from_iter(copies).join_all().await.into_iter().collect()
    }

    async fn send(self: Arc<Self>, node: String, body: usize) -> Result<KeyedCopy> {
        let (ledger, drafts) = (&self.shared.ledger, &self.bodies[body]);
        let url = format!("{node}/v1/streams/{}/batch", drafts[0].stream.name());
        let request = (ledger.http.post(&url))
            .header("Idempotency-Key", &self.key)
            .header("Idempotency-Time", self.sent_ms)
            .body(Vec::from_iter(drafts.iter().map(Draft::json)).join("\n"));
        let start = self.shared.now();
        let exchange = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.bytes().await?))
        };
        let answer = exchange.await;
        let has_wrong_clock = self.wrong_machine.is_some();
        if matches!(answer, Ok((200, _))) && !has_wrong_clock {
            let mut newest = self.shared.newest_answered.lock();
            *newest = self.began.max(*newest);
        }
        let reply = match answer {
            Ok((400, _)) if has_wrong_clock => Reply::Refused,
            Ok((504, _)) if has_wrong_clock => Reply::Unknown,
            Ok((200, results)) => Reply::Results(results),
            Ok((422, _)) => Reply::KeyReused,
            Ok((429 | 503, _)) => Reply::Refused,
            Ok((504, error)) if crate::bench::is_expired(&error) => Reply::Expired,
            Ok((504, _)) => Reply::Unknown,
            Ok((status, error)) => bail!("{url} answered {status}: {}", error.escape_ascii()),
            Err(error) if error.is_connect() => Reply::Refused,
            Err(_) => Reply::Unknown,
        };
        Ok(KeyedCopy { body, span: start..self.shared.now(), reply })
    }
}
