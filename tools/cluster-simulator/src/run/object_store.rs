//! An S3 server, with the requests that the checkpoint store makes.
//!
//! It also keeps the past, for the audit. The bucket `ever` has every object that was ever written,
//! and `past-N` is the bucket as it was just before its Nth manifest was written. The bucket `backup`
//! is far away, and `disaster-N` is what it held at some moment. `unmoved` is another name of the
//! ledger's bucket until the store moves, and from then on the copy that was left behind.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use ledgerline_simulated_os as os;
use tokio::time::sleep;

use super::machines::STORE;
use super::{World, listen, world};

pub const PORT: u16 = 9_000;
pub const BUCKET: &str = "ledger";
pub const UNMOVED: &str = "unmoved";
pub const EVER: &str = "ever";
pub const PAST: &str = "past-";
pub const BACKUP: &str = "backup";
pub const DISASTER: &str = "disaster-";
const BACKUP_LATENCY: Duration = Duration::from_millis(160);
const MANIFESTS: &str = "manifests/";
const TAG: (header::HeaderName, &str) = (header::ETAG, "\"0\"");

/// Each object's bytes, and when it was written.
type Objects = BTreeMap<String, (Bytes, Duration)>;

#[derive(Default)]
pub struct Bucket {
    pub objects: Objects,
    pub left: Option<Objects>,
    pub ever: Objects,
    pub past: Vec<Objects>,
    pub backup: Objects,
    pub disasters: Vec<Objects>,
    /// How many faults make it refuse all requests.
    pub outages: u32,
    /// How many requests it has served.
    pub requests: u64,
}

struct Request {
    method: Method,
    bucket: String,
    key: String,
    query: BTreeMap<String, String>,
    headers: HeaderMap,
    body: Bytes,
}

pub async fn start() {
    let router = Router::new().fallback(answer).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listen(PORT, STORE).await, router).into_future());
}

async fn answer(method: Method, uri: Uri, headers: HeaderMap, body: Bytes) -> Response {
    let url = reqwest::Url::parse(&format!("http://store{uri}")).expect("it is a path");
    let path = &url.path()[1..];
    let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
    let query = url.query_pairs().into_owned().collect();
    let request = Request { method, bucket: bucket.into(), key: key.into(), query, headers, body };
    let (is_backup, latency) = match bucket {
        BUCKET | UNMOVED => (false, world(|world| world.scenario.store_latency)),
        BACKUP => (true, BACKUP_LATENCY),
        _ => return world(|world| world.bucket.read_past(&request)),
    };
    let half_way = move || sleep(world(|world| world.delay(latency / 2)));
    let fails =
        |it: &mut World| it.bucket.outages > 0 || it.in_storm(it.scenario.failed_percent / 2);
    // As a task of its own, a request takes effect even if its sender has given up or died.
    let serve = tokio::spawn(async move {
        // S3Proxy lists an upload that is under way, under a longer name.
        let unfinished =
            (request.method == Method::PUT && !is_backup).then(|| format!("{}-1a2b", request.key));
        let object = (Bytes::new(), os::now());
        world(|world| world.bucket.objects.extend(unfinished.clone().map(|it| (it, object))));
        half_way().await;
        world(|world| unfinished.and_then(|it| world.bucket.objects.remove(&it)));
        let answer = world(|world| (!fails(world)).then(|| world.serve_object(request)));
        half_way().await;
        answer.filter(|_| !world(fails))
    });
    serve.await.ok().flatten().unwrap_or_else(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
}

impl World {
    fn serve_object(&mut self, request: Request) -> Response {
        let (Request { key, body, bucket: name, .. }, bucket) = (&request, &mut self.bucket);
        let is_own = name == BUCKET || name == UNMOVED && bucket.left.is_none();
        bucket.requests += u64::from(is_own);
        let objects = match &mut bucket.left {
            _ if is_own => &mut bucket.objects,
            Some(left) if name == UNMOVED => left,
            _ => &mut bucket.backup,
        };
        let is_create = request.headers.contains_key(header::IF_NONE_MATCH);
        match request.method {
            Method::PUT if is_create && objects.contains_key(key) => {
                StatusCode::PRECONDITION_FAILED.into_response()
            }
            Method::PUT => {
                self.witness.say(format_args!("store: put {name}/{key}"));
                if key.starts_with(MANIFESTS) {
                    bucket.past.push(objects.clone());
                    self.witness.note("checkpoints");
                } else if key.starts_with("backups/log/") {
                    self.witness.note("pieces archived for backups");
                }
                // A copy, so that the connection's buffer can be freed.
                let object = (Bytes::copy_from_slice(body), os::now());
                if is_own {
                    bucket.ever.entry(key.clone()).or_insert_with(|| object.clone());
                }
                objects.insert(key.clone(), object);
                [TAG].into_response()
            }
            Method::POST | Method::DELETE => {
                let (text, mut deleted) = (String::from_utf8_lossy(body), String::new());
                let listed = text.split("<Key>").skip(1).filter_map(|it| it.split('<').next());
                for key in listed.chain((!key.is_empty()).then_some(key.as_str())) {
                    if objects.remove(key).is_some() {
                        self.witness.say(format_args!("store: delete {name}/{key}"));
                        self.witness.note("objects collected");
                    }
                    deleted += &format!("<Deleted><Key>{key}</Key></Deleted>");
                }
                format!("<DeleteResult>{deleted}</DeleteResult>").into_response()
            }
            _ => {
                let listed = request.query.get("prefix").map_or("", String::as_str);
                self.witness.say(format_args!("store: read {name}/{key}{listed}"));
                read(objects, &request)
            }
        }
    }
}

impl Bucket {
    /// The epoch of the newest complete checkpoint.
    pub fn newest_checkpoint(&self) -> u64 {
        let epoch = |key: &String| key.strip_prefix(MANIFESTS)?.strip_suffix(".json")?.parse().ok();
        self.objects.keys().rev().find_map(epoch).unwrap_or(0)
    }

    /// A reader's pins are accepted, and dropped.
    fn read_past(&self, request: &Request) -> Response {
        let number = |name| request.bucket.strip_prefix(name)?.parse::<usize>().ok();
        let copy = number(PAST).map(|it| &self.past[it]);
        let copy = copy.or(number(DISASTER).map(|it| &self.disasters[it]));
        match request.method {
            Method::GET | Method::HEAD => read(copy.unwrap_or(&self.ever), request),
            _ => ([TAG], "<DeleteResult><Deleted><Key>pin</Key></Deleted></DeleteResult>")
                .into_response(),
        }
    }
}

fn read(objects: &Objects, request: &Request) -> Response {
    if request.key.is_empty() {
        return list(objects, &request.query).into_response();
    }
    let Some((bytes, _)) = objects.get(&request.key) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let range = request.headers.get(header::RANGE).and_then(|range| {
        let (first, last) = range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
        Some(first.parse().ok()?..bytes.len().min(last.parse::<usize>().ok()? + 1))
    });
    match range {
        None => ([TAG], bytes.clone()).into_response(),
        Some(range) if range.is_empty() => StatusCode::RANGE_NOT_SATISFIABLE.into_response(),
        Some(range) => {
            let sent = format!("bytes {}-{}/{}", range.start, range.end - 1, bytes.len());
            let headers = [TAG, (header::CONTENT_RANGE, &sent)];
            (StatusCode::PARTIAL_CONTENT, headers, bytes.slice(range)).into_response()
        }
    }
}

fn list(objects: &Objects, query: &BTreeMap<String, String>) -> String {
    let prefix = query.get("prefix").cloned().unwrap_or_default();
    let (mut text, mut folders) = (String::new(), BTreeSet::new());
    let listed = objects.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
    for (key, (bytes, written)) in listed.filter(|it| Some(it.0) > query.get("start-after")) {
        if let Some(end) = key[prefix.len()..].find('/').filter(|_| query.contains_key("delimiter"))
        {
            folders.insert(&key[..=prefix.len() + end]);
            continue;
        }
        let (size, seconds) = (bytes.len(), written.as_secs());
        let (hours, minutes, seconds) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
        let _ = write!(
            text,
            "<Contents><Key>{key}</Key><Size>{size}</Size>\
             <LastModified>2027-01-01T{hours:02}:{minutes:02}:{seconds:02}Z</LastModified></Contents>"
        );
    }
    for folder in folders {
        let _ = write!(text, "<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>");
    }
    format!("<ListBucketResult>{text}</ListBucketResult>")
}
