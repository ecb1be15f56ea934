//! Clients: producers of events, readers, and those who want a snapshot. All ask over HTTP.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_protocol::{Epoch, Page, ReadAnswer};
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{Key, NoteScan, locate, millis, stored_key};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::machines::Role;
use super::posting::Posted;
use super::{World, address, after, world};

pub const RETRY_AFTER: Duration = millis(200);
/// A client may pick a node that is out of action, and must then try another well before the run
/// counts as stalled.
pub const PATIENCE: Duration = millis(1_500);

pub struct Clients {
    http: reqwest::Client,
    /// Connects anew for each request. After a power cut, `http` may hold hundreds of dead
    /// connections, each of which fails one request to the node that has come back.
    unpooled: reqwest::Client,
    pub requests: Vec<Posted>,
    /// Traffic that is yet to be sent.
    pub planned: u64,
    /// The readers and those who want a snapshot, while they have no answer.
    pub waiting: u64,
    /// The newest epoch that some client wants a checkpoint of.
    pub wanted_checkpoint: Epoch,
    /// Each copy of a posted request holds a clone for as long as its client listens for the answer.
    pub listeners: Arc<()>,
    /// Any version, since all have the same tables.
    tables: Option<Arc<Application>>,
}

impl Default for Clients {
    fn default() -> Clients {
        let builder = || reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let [http, unpooled] = [builder(), builder().pool_max_idle_per_host(0)]
            .map(|builder| builder.build().expect("a client can be made"));
        let (requests, planned, waiting, listeners, tables) = Default::default();
        let wanted_checkpoint = Epoch(0);
        Clients { http, unpooled, requests, planned, waiting, wanted_checkpoint, listeners, tables }
    }
}

/// A request's status and body, unless its connection breaks.
pub async fn answer_to(request: RequestBuilder) -> Option<(StatusCode, Bytes)> {
    let response = request.send().await.ok()?;
    Some((response.status(), response.bytes().await.ok()?))
}

/// The body of a successful answer that comes in time.
pub async fn success_of(request: RequestBuilder) -> Option<Bytes> {
    let (status, body) = timeout(PATIENCE, answer_to(request)).await.ok()??;
    if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS || status == 500 {
        world(|world| world.fail(Promise::Conduct, format!("a request got {status}: {body:?}")));
    }
    status.is_success().then_some(body)
}

impl World {
    pub(super) fn request(&self, method: Method, role: Role, path: &str) -> RequestBuilder {
        self.clients.http.request(method, format!("http://{}{path}", address(role.http_port())))
    }

    pub(super) fn status_request(&self, role: Role) -> RequestBuilder {
        self.clients.unpooled.get(format!("http://{}/v1/status", address(role.http_port())))
    }

    pub(super) fn post_anywhere(&mut self, path: &str) -> RequestBuilder {
        self.request_anywhere(Method::POST, path)
    }

    fn request_anywhere(&mut self, method: Method, path: &str) -> RequestBuilder {
        let role = self.any_node();
        self.request(method, role, path)
    }

    /// A client's list of nodes is now and then out of date, or ahead of the ledger.
    pub(super) fn any_node(&mut self) -> Role {
        let shapes = &self.scenario.shapes;
        let shape = match self.dice.one_in(8) {
            true => self.dice.pick(shapes),
            false => shapes[self.configuration],
        };
        // Most clients have stopped asking the nodes that are lost for good.
        let is_informed = self.scenario.tests_liveness && !self.dice.one_in(8);
        let roles: Vec<_> =
            shape.nodes().filter(|&role| !(is_informed && self.is_doomed(role))).collect();
        self.dice.pick(&roles)
    }

    /// The next in a round of the running configuration's nodes.
    pub(super) fn node_after(&self, last: Role) -> Role {
        let is_asked = |&role: &Role| !(self.scenario.tests_liveness && self.is_doomed(role));
        let roles =
            Vec::from_iter(self.scenario.shapes[self.configuration].nodes().filter(is_asked));
        let place = roles.iter().position(|&role| role == last);
        roles[place.map_or(0, |place| (place + 1) % roles.len())]
    }

    /// Plans about this many events over this time, in bursts and one by one, and reads among them.
    pub(super) fn plan_traffic(&mut self, events: u64, span: Duration) {
        let largest_burst = self.dice.pick(&[3, 8, 30, events.max(1)]);
        let mut planned = 0;
        while planned < events {
            let count = self.dice.within(1..=largest_burst);
            planned += count;
            self.plan(span, move |world| world.send_burst(count));
        }
        for _ in 0..self.dice.within(1..=events / 12 + 1) {
            self.plan(span, World::start_reader);
        }
        for _ in 0..if self.scenario.workload.has_pages { events / 4 + 1 } else { 0 } {
            self.plan(span, World::start_scanner);
        }
        if self.dice.one_in(3) {
            self.plan(span, World::want_snapshot);
        }
        if self.dice.one_in(3) && self.scenario.brokers > 0 {
            self.plan(span, World::add_partition);
        }
    }

    pub(super) fn plan(&mut self, span: Duration, deed: impl FnOnce(&mut World) + Send + 'static) {
        self.clients.planned += 1;
        after(self.dice.up_to(span), move |world| {
            world.clients.planned -= 1;
            deed(world);
        });
    }

    /// With Kafka, some bursts come with a posted batch. Without any topics, they are only that.
    pub(super) fn send_burst(&mut self, count: u64) {
        if self.scenario.has_native_topics && !self.dice.one_in(3) {
            return self.produce_to_ledger(count);
        } else if self.scenario.brokers == 0 {
            return self.post_request(count);
        }
        if self.dice.one_in(3) {
            self.post_request(count.min(30));
        }
        self.produce(count);
    }

    fn start_reader(&mut self) {
        let keys = self.scenario.workload.read(&mut self.dice);
        let tables = self.clients.tables.get_or_insert_with(|| self.scenario.version(1)).clone();
        self.clients.waiting += 1;
        tokio::spawn(async move {
            while !read(&tables, &keys).await {
                sleep(RETRY_AFTER).await;
            }
            world(|world| world.clients.waiting -= 1);
        });
    }

    fn start_scanner(&mut self) {
        let tables = self.clients.tables.get_or_insert_with(|| self.scenario.version(1)).clone();
        let wanted = self.scenario.workload.scan(&mut self.dice, &tables);
        self.clients.waiting += 1;
        tokio::spawn(async move {
            while !read_page(&tables, &wanted).await {
                sleep(RETRY_AFTER).await;
            }
            world(|world| world.clients.waiting -= 1);
        });
    }

    /// Wants a checkpoint that holds everything answered so far.
    pub(super) fn want_snapshot(&mut self) {
        self.want_checkpoint(self.history.newest_epoch());
    }

    pub(super) fn want_checkpoint(&mut self, wanted: Epoch) {
        self.clients.waiting += 1;
        self.clients.wanted_checkpoint = self.clients.wanted_checkpoint.max(wanted);
        tokio::spawn(async move {
            // With a slow object store, a checkpoint takes longer than a client waits.
            while world(|world| world.bucket.newest_checkpoint()) < wanted.0 {
                let Some(body) = success_of(world(|it| it.post_anywhere("/v1/checkpoints"))).await
                else {
                    sleep(RETRY_AFTER).await;
                    continue;
                };
                let told = serde_json::from_slice::<Value>(&body).ok();
                let told = told.and_then(|it| it["epoch"].as_u64()).unwrap_or(0);
                world(|world| {
                    if !(wanted.0..=world.bucket.newest_checkpoint()).contains(&told) {
                        let evidence = format!("asked for checkpoint {wanted}, and told of {told}");
                        world.fail(Promise::Durable, evidence);
                    }
                });
            }
            world(|world| world.clients.waiting -= 1);
        });
    }
}

#[derive(Deserialize)]
struct RowsFound {
    epoch: Epoch,
    position: u64,
    rows: Vec<Option<Value>>,
}

/// Asks any node once, and says whether it answered.
async fn read(tables: &Application, keys: &[Key]) -> bool {
    let wanted = keys.iter().map(|key| key.to_json());
    let wanted = json!({"rows": wanted.collect::<Vec<_>>()});
    let stored = keys.iter().map(|&key| stored_key(tables, key)).collect();
    let (question, request) = world(|it| (it.history.ask(stored), it.post_anywhere("/v1/reads")));
    let Some(body) = success_of(request.json(&wanted)).await else { return false };
    let RowsFound { epoch, position, rows } = serde_json::from_slice(&body).expect("it is JSON");
    let rows = keys.iter().zip(rows).map(|(&key, row)| Some(stored_row(tables, key, &row?)));
    let answer = ReadAnswer { epoch, position, rows: rows.collect() };
    world(|world| {
        world.note("reads answered");
        let verdict = world.history.answered(question, answer);
        world.expect(verdict);
    });
    true
}

#[derive(Deserialize)]
struct PageFound {
    epoch: Epoch,
    next: Option<String>,
    rows: Vec<Value>,
}

/// Asks any node once, and says whether it answered.
async fn read_page(tables: &Application, wanted: &NoteScan) -> bool {
    let NoteScan { account, numbers, scan } = wanted;
    let (min, max, limit) = (numbers.start(), numbers.end(), scan.most_rows);
    let order = if scan.is_descending { "desc" } else { "asc" };
    let query = format!("prefix={account}&min={min}&max={max}&limit={limit}&order={order}");
    let path = format!("/v1/tables/notes/rows?{query}");
    let (question, request) =
        world(|it| (it.history.ask_page(wanted.clone()), it.request_anywhere(Method::GET, &path)));
    let Some(body) = success_of(request).await else { return false };
    let PageFound { epoch, next, rows } = serde_json::from_slice(&body).expect("it is JSON");
    let rows = rows.iter().map(|row| {
        let [account, number] =
            ["account", "number"].map(|it| row[it].as_u64().expect("it has a key"));
        let key = Key::Note(account, number as u32);
        (stored_key(tables, key).into(), stored_row(tables, key, row))
    });
    let page = Page { epoch, rows: rows.collect(), has_more: next.is_some() };
    world(|world| {
        world.note(if page.has_more { "full pages" } else { "last pages" });
        let verdict = world.history.paged(question, page);
        world.expect(verdict);
    });
    true
}

fn stored_row(tables: &Application, key: Key, row: &Value) -> Bytes {
    let (table, _) = locate(tables, key);
    let text = |cell: &Value| cell.as_str().map_or_else(|| cell.to_string(), String::from);
    let cells: Vec<_> = table.columns().iter().map(|column| text(&row[column.name])).collect();
    let (mut stored_key, mut stored_row) = (Vec::new(), Vec::new());
    let encoded = table.encode_text(cells.iter().map(|it| &**it), &mut stored_key, &mut stored_row);
    encoded.expect("a row that was read fits its table");
    stored_row.into()
}
