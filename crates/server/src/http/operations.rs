//! The routes for operators and their tools.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use ledgerline_config::{Config, NodeConfig};
use ledgerline_protocol::Decision;
use ledgerline_runtime::gateway::{Failure, LONGEST_CHECKPOINT_WAIT};
use ledgerline_runtime::poison::{self, Testimony};
use ledgerline_runtime::status::{CommittedOffsets, GroupLags, Overview, Status, Surveyor};
use ledgerline_security::renewal;
use ledgerline_support::HeldResults;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use utoipa::{IntoParams, ToSchema};

use super::admission::Unread;
use super::error::{Error, Kind};
use super::{JSON, Shared, answer};

pub(crate) const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A decision is a few numbers.
const MAX_DECISION_BYTES: usize = 16 << 10;
/// However many consoles are open, the other nodes are asked no more often than this.
const OVERVIEW_LIFETIME: Duration = Duration::from_millis(500);

/// Asks the other nodes on behalf of clients.
pub(super) struct Survey {
    config: Config,
    ledger: Arc<OnceLock<u64>>,
    /// Made at the first use, as it may need files that nothing else on this machine does.
    /// It is made again after a renewal, and is kept with their count.
    surveyor: Mutex<Option<(u64, Surveyor)>>,
    last: Mutex<Option<(Instant, Overview)>>,
    /// The last listing, and when it began. One takes up to a hundred reads through the order log, so
    /// they take turns, and each answers all requests that came before it.
    groups: Mutex<Option<(Instant, Listing)>>,
}

/// The consumer groups, as JSON.
type Listing = Result<Vec<u8>, Error>;

impl Survey {
    pub fn new(config: &Config, ledger: Arc<OnceLock<u64>>) -> Survey {
        Survey {
            config: config.clone(),
            ledger,
            surveyor: Mutex::default(),
            last: Mutex::default(),
            groups: Mutex::default(),
        }
    }

    async fn overview(&self, nodes: &[NodeConfig]) -> anyhow::Result<Overview> {
        let (mut kept, renewals) = (self.surveyor.lock().await, renewal::count());
        let surveyor = match &mut *kept {
            Some((count, surveyor)) if *count == renewals => surveyor,
            stale => {
                let new = Surveyor::new(&self.config)?.of_ledger(self.ledger.clone());
                &mut stale.insert((renewals, new)).1
            }
        };
        Ok(match &mut *self.last.lock().await {
            Some((at, overview)) if at.elapsed() < OVERVIEW_LIFETIME => overview.clone(),
            last => {
                let overview = surveyor.survey(nodes).await;
                last.insert((Instant::now(), overview)).1.clone()
            }
        })
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct CompleteCheckpoint {
    /// The last epoch that it includes.
    epoch: u64,
}

const USUAL_CHECKPOINT_WAIT: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct CheckpointWanted {
    /// How long to wait before answering 503, in milliseconds: 10,000 by default, and up to 300,000.
    wait_ms: Option<u64>,
}

/// Take a checkpoint
///
/// Answers once a checkpoint is complete that includes every result seen before the request.
#[utoipa::path(
    post,
    path = "/v1/checkpoints",
    params(CheckpointWanted),
    responses(
        (status = 200, body = CompleteCheckpoint, description = "It is in the checkpoint store"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn take_checkpoint(
    State(api): Shared,
    query: Result<Query<CheckpointWanted>, QueryRejection>,
) -> Result<Json<CompleteCheckpoint>, Error> {
    let asked =
        query.map(|query| query.wait_ms.map_or(USUAL_CHECKPOINT_WAIT, Duration::from_millis));
    let Some(patience) = asked.ok().filter(|&asked| asked <= LONGEST_CHECKPOINT_WAIT) else {
        let most = LONGEST_CHECKPOINT_WAIT.as_millis();
        return Err(Kind::BadRequest.because(format!("give a `wait_ms` up to {most}")));
    };
    let epoch = api.gateway.checkpoint(patience).await?;
    Ok(Json(CompleteCheckpoint { epoch: epoch.0 }))
}

/// Write new bases of this shard's tables
///
/// The node begins after the next checkpoint, and logs each large base. This drops deleted and
/// overwritten rows from the object store, which otherwise waits until a table's changes equal it.
#[utoipa::path(
    post,
    path = "/v1/bases",
    responses(
        (status = 200, description = "It will, unless it is restarted first"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn ask_for_bases(State(api): Shared) -> Result<&'static str, Error> {
    api.gateway.ask_for_bases().await?;
    Ok("they will be written\n")
}

/// Confirm that the ledger's clocks are right
///
/// `clocks confirm` calls this. The node takes the time that the clocks show, and fires every timer
/// that is due by it.
#[utoipa::path(
    post,
    path = "/v1/clocks/confirm",
    responses(
        (status = 200, description = "The time from which it counts on"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn confirm_clocks(State(api): Shared) -> Result<String, Error> {
    Ok(format!("{}\n", api.gateway.confirm_clocks().await?))
}

/// Record an operator's decision about a held partition
///
/// The commands that release a partition call this, after checking that the decision fits. Use
/// those, and not this route. Repeating a decision changes nothing. A release of results is taken
/// only by a node that holds the partition.
#[utoipa::path(
    post,
    path = "/v1/decisions",
    request_body = Object,
    responses(
        (status = 200, description = "It is in the order log"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn decide(State(api): Shared, body: Body) -> Result<&'static str, Error> {
    let body = Unread::new(body).of_at_most(MAX_DECISION_BYTES);
    let (body, _room) = api.admission.receive(body).await?;
    let decision: Decision = serde_json::from_slice(&body)
        .map_err(|error| Kind::BadRequest.because(format!("the body is no decision: {error}")))?;
    if !decision.is_sound() {
        return Err(Kind::BadRequest.because("a number in the decision is out of range"));
    }
    // A release stays in every checkpoint, and a wrong count loses results or repeats them.
    if let Decision::ReleaseResults { partition, mark } = &decision {
        let fits = |held: &HeldResults| {
            held.partition == *partition && (held.hold.least..=held.hold.most).contains(&mark.count)
        };
        if !api.gateway.status().await.held_results.iter().any(fits) {
            return Err(Kind::BadRequest.because(
                "this node does not hold that partition, or knows that it cannot have that count; \
                 use `results release`",
            ));
        }
    }
    api.gateway.decide(decision).await?;
    Ok("it is recorded\n")
}

/// Look for a reconfiguration now
///
/// A reconfiguration is proposed and approved in the checkpoint store. This only spares the wait
/// until the node would look there by itself.
#[utoipa::path(
    post,
    path = "/v1/changes/look",
    responses((status = 200, body = Status, description = "The node's state before it looked")),
)]
pub(super) async fn look_for_reconfiguration(State(api): Shared) -> Json<Status> {
    api.gateway.prompt();
    Json(api.gateway.status().await)
}

/// Save this node's samples of events now
///
/// `version activate` calls this, and then tries the new version on the samples in the checkpoint
/// store.
#[utoipa::path(
    post,
    path = "/v1/changes/samples",
    responses((status = 200, description = "They are saved"), (status = "default", body = Error)),
)]
pub(super) async fn save_samples(State(api): Shared) -> Result<&'static str, Error> {
    let saved = api.gateway.samples.save().await;
    saved.map_err(|error| Failure::Unavailable(error.to_string()))?;
    Ok("they are saved\n")
}

/// Look for a case against a poison event now
///
/// `poison reject` calls this. A case is opened and decided in the checkpoint store.
#[utoipa::path(
    post,
    path = "/v1/poison/look",
    responses((status = 200, body = Object, description = "What the node knew before it looked")),
)]
pub(super) async fn testify(State(api): Shared) -> Json<Testimony> {
    Json(api.gateway.testify().await)
}

/// Describe this node
#[utoipa::path(
    get,
    path = "/v1/status",
    responses((status = 200, body = Status, description = "Its state, in whatever phase")),
)]
pub(super) async fn status(State(api): Shared) -> Json<Status> {
    Json(api.gateway.status().await)
}

/// Describe every node
///
/// The same as `status --json` prints. This node asks the others.
#[utoipa::path(
    get,
    path = "/v1/overview",
    responses(
        (status = 200, body = Overview, description = "What they say, and what to do about it"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn overview(State(api): Shared) -> Result<Json<Overview>, Error> {
    let config = &api.survey.config;
    if !config.is_cluster() {
        return Ok(Json(Overview::of_embedded(&config.nodes[0], api.gateway.status().await)));
    }
    let failed = |error| Kind::Internal.because(format!("cannot ask the other nodes: {error:#}"));
    let nodes = api.gateway.members().unwrap_or_else(|| config.nodes.clone());
    api.survey.overview(&nodes).await.map(Json).map_err(failed)
}

/// List the consumer groups of native topics, with their lag
#[utoipa::path(
    get,
    path = "/v1/groups",
    responses((status = 200, body = GroupLags), (status = "default", body = Error)),
)]
pub(super) async fn groups(State(api): Shared) -> Result<Response, Error> {
    let (mut room, asked_at) = (api.reads.enter()?, Instant::now());
    let json = match &mut *api.survey.groups.lock().await {
        Some((began_at, listing)) if *began_at > asked_at => listing.clone()?,
        last => last.insert((Instant::now(), list_groups(&api).await)).1.clone()?,
    };
    api.reads.check(&api.reads.allow(&mut room, 0), json.len())?;
    Ok(answer(JSON, room, json))
}

async fn list_groups(api: &Arc<super::Api>) -> Listing {
    let committed = CommittedOffsets::read(&api.gateway).await?;
    let lags = committed.lags(&overview(State(api.clone())).await?.0);
    serde_json::to_vec(&lags).map_err(|error| Kind::Internal.because(error.to_string()))
}

/// Check that the process is alive
#[utoipa::path(get, path = "/healthz", responses((status = 200, description = "It is")))]
pub(super) async fn health() -> &'static str {
    "alive\n"
}

/// Check that this node has caught up and takes events
#[utoipa::path(
    get,
    path = "/readyz",
    responses(
        (status = 200, description = "It does"),
        (status = 503, body = Error, description = "Why it does not"),
    ),
)]
pub(super) async fn readiness(State(api): Shared) -> impl IntoResponse {
    (api.zone.clone().map(|zone| [("ledgerline-zone", zone)]), check_ready(&api).await)
}

async fn check_ready(api: &super::Api) -> Result<&'static str, Error> {
    let mut status = api.gateway.status().await;
    if status.is_ready() {
        return Ok("ready\n");
    }
    if status.alerts.iter().any(|alert| alert.kind == poison::ALERT) {
        return Err(Kind::Unavailable.because(poison::UNREADY));
    }
    let reason = status.problems.pop().unwrap_or_else(|| format!("the node is {}", status.phase));
    Err(Kind::Unavailable.because(reason))
}

/// Metrics for Prometheus
#[utoipa::path(
    get,
    path = "/metrics",
    responses((status = 200, body = String, content_type = OPEN_METRICS, description = "All of them")),
)]
pub(super) async fn metrics(State(api): Shared) -> impl IntoResponse {
    let text = api.gateway.metrics.encode(&api.gateway.status().await);
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
}
