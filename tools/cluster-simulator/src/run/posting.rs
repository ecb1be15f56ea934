//! Clients that post requests: without a key, or with one and then with retries, hedges, late
//! copies and rivals that use the same key for another body.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{LaneId, Partition};
use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{millis, value_of};
use reqwest::StatusCode;
use tokio::time::{sleep, timeout};

use super::clients::{PATIENCE, RETRY_AFTER, answer_to};
use super::{World, world};

/// No machine's wall clock is further ahead.
pub const MOST_SKEW: Duration = millis(300);
/// A node says so if it has no result after 30 s, and may first wait for its replica.
const LONGEST_ANSWER: Duration = millis(45_000);

pub struct Posted {
    stream: StreamId,
    key: Option<u64>,
    /// Its `Idempotency-Time`, if it gives one.
    sent_ms: Option<u128>,
    body: Bytes,
    /// Its events in the history.
    pub ids: Range<usize>,
    /// When its key was first sent, with this body or another.
    sent_at: Duration,
    /// Whether its client still wants an answer.
    pub is_open: bool,
    /// Its copies that have not been told that they had no effect.
    unrefused: u32,
    has_rival: bool,
}

impl World {
    pub(super) fn post_request(&mut self, lines: u64) {
        let key = (!self.dice.one_in(4)).then(|| self.dice.any());
        // A clock that leaps shortens the window, and then only a client's time protects it.
        let is_timed = key.is_some() && (self.scenario.lifetime.is_some() || self.dice.one_in(2));
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let stream = StreamId(self.dice.index(self.scenario.streams(self.configuration)) as u16);
        let index = self.add_request(stream, key, is_timed.then_some(now.as_millis()), lines);
        tokio::spawn(async move {
            while world(|world| world.clients.requests[index].is_open) {
                // A client that loses patience either hangs up, or hedges and goes on listening.
                let mut copy = tokio::spawn(send_copy(index));
                if timeout(PATIENCE, &mut copy).await.is_ok() {
                    sleep(RETRY_AFTER).await;
                } else if world(|world| world.dice.one_in(2)) {
                    copy.abort();
                }
            }
        });
        if key.is_none() {
            return;
        }
        let repeated = if self.dice.one_in(8) { self.add_rival(index) } else { index };
        for _ in 0..self.dice.pick(&[0, 1, 1, 3]) {
            let latest = match self.is_stormy {
                true => self.dice.pick(&[millis(20), millis(1_000), self.scenario.storm]),
                false => millis(500),
            };
            self.plan(latest, move |_| drop(tokio::spawn(send_copy(repeated))));
        }
    }

    /// Posts one event without a key, which is held up for so long, and does not send it again.
    pub(super) fn post_once(&mut self, delay: Duration) {
        let index = self.add_request(StreamId(0), None, None, 1);
        self.clients.requests[index].is_open = false;
        let request = self.post_anywhere("/v1/streams/stream-0/batch");
        self.clients.requests[index].unrefused += 1;
        let request = request.body(self.clients.requests[index].body.clone());
        let listening = self.clients.listeners.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            await_answer(index, request).await;
            drop(listening);
        });
    }

    fn add_request(
        &mut self,
        stream: StreamId,
        key: Option<u64>,
        sent_ms: Option<u128>,
        lines: u64,
    ) -> usize {
        let (first, mut body) = (self.history.next_id(), Vec::new());
        for id in (first as u64..).take(lines as usize) {
            let content = self.scenario.workload.content(&mut self.dice, id, true);
            body.extend(value_of(&content).expect("a script has a value"));
            body.push(b'\n');
            // Its lane is known only once its result is found there.
            let partition = Partition::posted(stream, LaneId(0));
            self.history.posted(partition, id > first as u64, content, os::now());
        }
        self.clients.requests.push(Posted {
            stream,
            key,
            sent_ms,
            body: body.into(),
            ids: first..self.history.next_id(),
            sent_at: os::now(),
            is_open: true,
            unrefused: 0,
            has_rival: false,
        });
        self.clients.requests.len() - 1
    }

    fn add_rival(&mut self, first: usize) -> usize {
        let Posted { stream, key, sent_ms, .. } = self.clients.requests[first];
        let lines = self.dice.within(1..=3);
        let rival = self.add_request(stream, key, sent_ms, lines);
        let requests = &mut self.clients.requests;
        (requests[first].has_rival, requests[rival].has_rival) = (true, true);
        requests[rival].is_open = false;
        self.history.are_rivals(requests[first].ids.start, requests[rival].ids.start);
        rival
    }

    /// Makes a copy, unless the promises would no longer cover it.
    fn copy_of(&mut self, index: usize) -> Option<reqwest::RequestBuilder> {
        let posted = &mut self.clients.requests[index];
        let Posted { stream, key, sent_ms, sent_at, .. } = *posted;
        let is_in_window = os::now() < sent_at + self.scenario.idempotency_window;
        if key.is_some() && sent_ms.is_none() && !is_in_window {
            posted.is_open = false;
            return None;
        }
        // Without a key, a request is sent again only once it is known to have had no effect.
        posted.is_open &= key.is_some() || posted.unrefused == 0;
        if key.is_none() && !posted.is_open {
            return None;
        }
        posted.unrefused += 1;
        let (body, path) = (posted.body.clone(), format!("/v1/streams/stream-{}/batch", stream.0));
        let headers = [("Idempotency-Key", key.map(u128::from)), ("Idempotency-Time", sent_ms)];
        let headers = headers.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let request = self.post_anywhere(&path).body(body);
        Some(headers.fold(request, |it, (name, value)| it.header(name, value.to_string())))
    }

    fn take_answer(&mut self, index: usize, status: StatusCode, body: &[u8]) {
        let (posted, text) = (&mut self.clients.requests[index], String::from_utf8_lossy(body));
        let age = os::now() + MOST_SKEW - posted.sent_at;
        let may_be_old = age >= self.scenario.idempotency_window || self.history.times.leaps > 0;
        // A node that is behind does not know the streams that later versions add.
        let is_added = usize::from(posted.stream.0) >= self.scenario.partitions.len();
        let what = match status.as_u16() {
            200 => return self.take_results(index, body),
            422 if posted.has_rival => "keys reused",
            429 if text.contains("is offered more") => "posts refused unread",
            429 | 503 => "posts turned away",
            400 if self.clocks_set_back_at.is_some() && text.contains("ahead") => "times ahead",
            404 if is_added => "posts turned away",
            504 if !text.contains("\"expired\":true") => return self.note("outcomes unknown"),
            504 if may_be_old => {
                posted.is_open = false;
                return self.note("copies expired");
            }
            _ => self.fail(Promise::Conduct, format!("request {index} got {status}: {text}")),
        };
        posted.unrefused -= 1;
        posted.is_open &= status != 422;
        self.note(what);
    }

    fn take_results(&mut self, index: usize, body: &[u8]) {
        self.note("requests answered");
        self.clients.requests[index].is_open = false;
        let ids = self.clients.requests[index].ids.clone();
        let lines: Vec<_> = body.split_inclusive(|&byte| byte == b'\n').collect();
        if lines.len() != ids.len() {
            self.fail(Promise::Durable, format!("request {index} got {} results", lines.len()));
        }
        for (id, line) in ids.zip(lines) {
            let verdict = self.history.resulted(id, &line[..line.len() - 1]);
            self.expect(verdict);
        }
    }

    /// A request whose copies were all refused must have had no effect.
    pub(super) fn check_refusals(&self) {
        for (index, Posted { ids, unrefused, .. }) in self.clients.requests.iter().enumerate() {
            if *unrefused == 0 && self.history.epoch_of(ids.start).is_some() {
                self.fail(Promise::ExactlyOnce, format!("request {index} was refused, and ran"));
            }
        }
    }
}

/// Waits until no client listens for an answer. One that has stopped retrying may still be listening
/// to a copy, which can run late and give it results.
pub async fn outwait_listeners() {
    let newest = || world(|world| world.history.newest_epoch());
    let before = newest();
    while world(|world| Arc::strong_count(&world.clients.listeners)) > 1 {
        sleep(RETRY_AFTER).await;
    }
    if newest() > before {
        world(|world| world.note("runs with results after the last traffic"));
    }
}

async fn send_copy(index: usize) {
    let Some(request) = world(|world| world.copy_of(index)) else { return };
    await_answer(index, request).await;
}

async fn await_answer(index: usize, request: reqwest::RequestBuilder) {
    let _listening = world(|world| world.clients.listeners.clone());
    if let Ok(Some((status, body))) = timeout(LONGEST_ANSWER, answer_to(request)).await {
        world(|world| {
            let ids = world.clients.requests[index].ids.clone();
            world.witness.say(format_args!("client: request {index}, events {ids:?}: {status}"));
            world.take_answer(index, status, &body);
        });
    }
}
