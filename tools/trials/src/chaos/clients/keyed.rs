//! A client that sends copies of each request to several nodes at once, under one idempotency key.
//!
//! It retries until it has an answer, and asks again much later, so that a key's copies lie on both
//! sides of a fault. It also misuses the key for a second body, sometimes in a race with the first.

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

struct Request {
    shared: Arc<Shared>,
    key: String,
    sent_ms: u64,
    bodies: [Vec<Draft>; 2],
}

pub(super) async fn send_regularly(shared: Arc<Shared>) -> Result<()> {
    let mut requests = JoinSet::new();
    while shared.rest(REST).await {
        if requests.len() < MAX_OPEN_KEYS {
            let key = format!("{:032x}", rand::random::<u128>());
            let sent_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
            let bodies = [(); 2].map(|()| http::draw_batch(&shared));
            requests
                .spawn(Arc::new(Request { shared: shared.clone(), key, sent_ms, bodies }).run());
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
        while !copies.iter().any(is_over) && self.shared.rest(REST).await {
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
        let nodes = self.shared.ledger.nodes.len();
        let copies = (rand::random_range(0..nodes)..).zip(bodies);
        let copies = copies.map(|(node, body)| self.clone().send(node % nodes, body));
        JoinSet::from_iter(copies).join_all().await.into_iter().collect()
    }

    async fn send(self: Arc<Self>, node: usize, body: usize) -> Result<KeyedCopy> {
        let (ledger, drafts) = (&self.shared.ledger, &self.bodies[body]);
        let url = format!("{}/v1/streams/{}/batch", ledger.nodes[node], drafts[0].stream.name());
        let request = (ledger.http.post(&url))
            .header("Idempotency-Key", &self.key)
            .header("Idempotency-Time", self.sent_ms)
            .body(Vec::from_iter(drafts.iter().map(Draft::json)).join("\n"));
        let start = self.shared.now();
        let exchange = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.bytes().await?))
        };
        let reply = match exchange.await {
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
