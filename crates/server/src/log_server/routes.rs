//! A log server's probes, status and metrics.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use ledgerline_config::LogServerConfig;
use ledgerline_order_log::{Client, LaneStatus, Role, Server, ServerStatus};
use ledgerline_runtime::metrics::add_common;
use ledgerline_runtime::status::{LogServerStatus, credentials, log_server_trouble, own_release};
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::http::OPEN_METRICS;
use crate::http::probe::{Probed, probe};

const STARTING: &str = "it is waiting to learn from the checkpoint store which ledger it serves";

type Labels = [(&'static str, u64); 1];

#[derive(Clone)]
struct Shared {
    name: Arc<str>,
    server: Arc<OnceLock<Server>>,
    peers: Arc<OnceLock<Client>>,
    is_log_new: Arc<AtomicBool>,
}

impl Shared {
    fn status(&self) -> ServerStatus {
        let starting = || ServerStatus {
            name: self.name.to_string(),
            opening: true,
            problems: vec![STARTING.into()],
            ..ServerStatus::default()
        };
        let status = self.server.get().map_or_else(starting, Server::status);
        ServerStatus { is_log_new: self.is_log_new.load(Relaxed), ..status }
    }
}

pub(super) fn router(
    LogServerConfig { name, dir, .. }: &LogServerConfig,
    (server, peers): (Arc<OnceLock<Server>>, Arc<OnceLock<Client>>),
    is_log_new: Arc<AtomicBool>,
) -> Router {
    Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(readiness))
        .route("/v1/status", get(status))
        .route("/metrics", get(metrics))
        .route("/v1/probe", post(probe).layer(Probed::new(name, dir)))
        .with_state(Shared { name: name.as_str().into(), server, peers, is_log_new })
}

async fn status(State(shared): State<Shared>) -> Json<LogServerStatus> {
    let mut silent_log_servers = shared.peers.get().map_or_else(Vec::new, Client::silent_servers);
    silent_log_servers.retain(|name| **name != *shared.name);
    Json(LogServerStatus {
        server: shared.status(),
        alerts: credentials::alerts(),
        silent_log_servers,
        release: own_release().await,
        format: shared.server.get().map(Server::format),
    })
}

async fn readiness(State(shared): State<Shared>) -> (StatusCode, String) {
    match log_server_trouble(&shared.status()).first() {
        None => (StatusCode::OK, "ready\n".into()),
        Some(trouble) => (StatusCode::SERVICE_UNAVAILABLE, format!("{trouble}\n")),
    }
}

async fn metrics(State(shared): State<Shared>) -> impl IntoResponse {
    let (mut text, mut common) = (String::new(), Registry::with_prefix("ledgerline"));
    add_common(&credentials::alerts(), &mut common);
    text::encode_registry(&mut text, &common)
        .and_then(|()| text::encode(&mut text, &readings(&shared.status())))
        .expect("a string takes any text");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
}

fn readings(status: &ServerStatus) -> Registry {
    let mut registry = Registry::with_prefix("ledgerline_log");
    let mut gauge = |name: &str, help: &str, value: u64| {
        registry.register(name, help, ConstGauge::new(value as i64));
    };
    let is_ready = log_server_trouble(status).is_empty();
    gauge("ready", "Whether it counts in all its lanes, and has no problem", is_ready.into());
    gauge("disk_bytes", "What its lanes take on disk", status.disk_bytes);
    gauge("disk_free_bytes", "The free space on that disk", status.disk_free_bytes);
    gauge("disk_full", "Whether appends wait for room on its disk", status.disk_full.into());

    let labels = |lane: &LaneStatus| [("lane", u64::from(lane.lane))];
    let mut by_lane = |name: &str, help: &str, read: fn(&LaneStatus) -> i64| {
        let family = Family::<Labels, Gauge>::default();
        status
            .lanes
            .iter()
            .for_each(|lane| _ = family.get_or_create(&labels(lane)).set(read(lane)));
        registry.register(name, help, family);
    };
    by_lane("leader", "Whether it leads the lane", |it| (it.role == Role::Leader).into());
    by_lane("counts", "Whether it counts toward the lane's majority", |it| it.counts.into());
    by_lane("members", "How many servers should hold the lane", |it| it.assigned.len() as i64);
    by_lane("lag_entries", "How far it, or on a leader its slowest voter, is behind", |it| {
        it.lag as i64
    });
    by_lane("committed_offset", "The end of what a majority has fsynced", |it| it.committed);
    by_lane("first_offset", "The first offset that is not trimmed", |it| it.first);
    let elections = Family::<Labels, Counter>::default();
    for lane in &status.lanes {
        elections.get_or_create(&labels(lane)).inc_by(lane.elections);
    }
    registry.register("elections", "Changes of the lane's leader that it has seen", elections);
    registry
}
