//! A writer and a reader for each node. They keep to their node whatever befalls it, because a node
//! that is cut off or catching up is the one most likely to give a stale answer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Shared;
use crate::Stream;
use crate::chaos::{Fate, Key, Read, Sent};
use crate::load::{CURRENCIES, Draft};
use crate::model::{Event, SerialPosition};
use crate::verify::Promise;

const REST: Duration = Duration::from_millis(20);
pub const TIMEOUT: Duration = Duration::from_secs(15);
/// So many events are drawn for a batch, and those of the first one's stream are sent.
const DRAWN_PER_BATCH: usize = 6;

#[derive(Clone)]
pub(super) struct Node {
    http: reqwest::Client,
    address: String,
}

#[derive(Deserialize)]
struct RowsFound {
    epoch: u64,
    position: u64,
    rows: Vec<Value>,
}

impl Node {
    pub fn new(http: &reqwest::Client, address: &str) -> Node {
        Node { http: http.clone(), address: address.into() }
    }

    pub async fn write(self, shared: Arc<Shared>) -> Result<()> {
        while shared.rest(REST).await && shared.lists(&self.address) {
            let drafts = draw_batch(&shared);
            let stream = drafts[0].stream;
            let route = if drafts.len() == 1 { "events" } else { "batch" };
            let path = format!("streams/{}/{route}", stream.name());
            let lines: Vec<_> = drafts.iter().map(Draft::json).collect();
            let at = shared.now();
            let fates = match self.post(&path, lines.join("\n")).await? {
                Ok(results) => Fate::of_answer(&results, drafts.len(), shared.now())
                    .with_context(|| format!("posting to {}", self.address))?,
                Err(fate) => vec![fate; drafts.len()],
            };
            if matches!(fates[0], Fate::Answered { .. }) {
                *shared.newest_posted.lock() = at;
            }
            let attempts = drafts.iter().zip(fates);
            let sent = attempts.map(|(draft, fate)| Sent { event: event(draft), at, fate });
            shared.record.lock().sent.extend(sent);
        }
        Ok(())
    }

    pub async fn read(self, shared: Arc<Shared>) -> Result<()> {
        while shared.rest(REST).await && shared.lists(&self.address) {
            let mut keys: Vec<_> = shared.draws.lock().recent.iter().flat_map(keys_of).collect();
            keys.extend(CURRENCIES.map(Key::FxPosition));
            let request = json!({"rows": keys.iter().map(Key::json).collect::<Vec<_>>()});
            let start = shared.now();
            let Ok(answer) = self.post("reads", request.to_string()).await? else { continue };
            let span = start..shared.now();
            let RowsFound { epoch, position, rows } = serde_json::from_slice(&answer)
                .with_context(|| format!("{} answered a read wrongly", self.address))?;
            if rows.len() != keys.len() {
                return Promise::Reads.broken(format!("{request} was answered by {rows:?}"));
            }
            *shared.newest_read.lock() = start;
            let rows = keys.into_iter().zip(rows).collect();
            shared.record.lock().reads.push(Read {
                span,
                place: SerialPosition { epoch, position },
                rows,
            });
        }
        Ok(())
    }

    /// The body of the answer, or else what is known of the request's effect.
    async fn post(&self, path: &str, body: String) -> Result<Result<Bytes, Fate>> {
        let url = format!("{}/v1/{path}", self.address);
        let exchange = async {
            let response = self.http.post(&url).body(body).send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.bytes().await?))
        };
        Ok(match exchange.await {
            Ok((200, body)) => Ok(body),
            Ok((429 | 503, _)) => Err(Fate::Refused),
            Ok((504, _)) => Err(Fate::Unknown),
            Ok((status, body)) => bail!("{url} answered {status}: {}", body.escape_ascii()),
            Err(error) if error.is_connect() => Err(Fate::Refused),
            Err(_) => Err(Fate::Unknown),
        })
    }
}

pub(super) fn draw_batch(shared: &Shared) -> Vec<Draft> {
    let mut drafts = shared.draw(DRAWN_PER_BATCH);
    let stream = drafts[0].stream;
    drafts.retain(|draft| draft.stream == stream);
    drafts
}

pub(super) fn event(draft: &Draft) -> Event {
    Event::parse(draft.stream, draft.json().as_bytes()).expect("drawn events are well formed")
}

/// The rows that an event changes together, apart from the FX positions.
fn keys_of(draft: &Draft) -> [Key; 4] {
    let Event { payer, payee, .. } = event(draft);
    let entry = Key::Entry(String::from_utf8_lossy(&draft.id()).into());
    match draft.stream {
        Stream::Transfers => [entry, Key::Wallet(payer), Key::Limit(payer), Key::Wallet(payee)],
        Stream::Payments => [entry, Key::Wallet(payer), Key::Limit(payer), Key::Merchant(payee)],
        Stream::Refunds => [entry, Key::Merchant(payer), Key::Wallet(payee), Key::Limit(payee)],
    }
}
