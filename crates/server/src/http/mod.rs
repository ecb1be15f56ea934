//! The HTTP API. It is the same on an embedded ledger and on every node of a cluster.
//!
//! Handlers turn requests into calls to the [`Gateway`]. The router and the OpenAPI document are
//! built from the same attributes, so neither can have a route that the other lacks.

mod access;
mod admission;
mod arrivals;
mod batches;
mod connections;
mod console;
mod error;
mod events;
mod floods;
mod idempotency;
mod indexes;
mod metadata;
mod names;
mod operations;
mod outcomes;
mod outputs;
mod pages;
mod pauses;
pub(crate) mod probe;
mod relay;
mod rows;
mod understood;
mod web_pages;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use ledgerline_config::Config;
use ledgerline_config::security::{Keyring, Tokens};
use ledgerline_runtime::gateway::Gateway;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::admission::{Admission, Room};
use self::connections::{ConnectionSlots, Routes};
use self::error::Kind;
pub(crate) use self::operations::OPEN_METRICS;
use self::operations::Survey;
use self::probe::Probed;
use self::relay::Relay;
use self::understood::Parameters;
use self::web_pages::Hosts;

const JSON: &str = "application/json";

#[derive(OpenApi)]
#[openapi(info(
    title = "Ledgerline",
    description = "Send events, get their durable results, and read rows."
))]
struct Document;

struct Api {
    gateway: Arc<Gateway>,
    admission: Admission,
    reads: Admission,
    relay: Relay,
    survey: Survey,
    /// As the configuration file has it.
    zone: Option<HeaderValue>,
}

type Shared = State<Arc<Api>>;

/// Serves until `closing`, and then until the requests in progress are answered.
pub(crate) fn serve(
    listener: TcpListener,
    gateway: Arc<Gateway>,
    (config, name): (&Config, &str),
    closing: CancellationToken,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let admission = Admission::new(config.request_memory_bytes());
    let reads = admission.for_reads();
    let ledger = gateway.ledger.clone();
    let survey = Survey::new(config, ledger.clone());
    let relay = Relay::new(config, ledger.clone());
    let zone = config.nodes.iter().find(|node| node.name == name).and_then(|it| it.zone.as_ref());
    let zone = zone.and_then(|zone| HeaderValue::from_str(zone).ok());
    let api = Arc::new(Api { gateway, admission, reads, relay, survey, zone });
    let probed = Probed::new(name, &config.member(name)?.1.dir);
    let places = ConnectionSlots::of_node(config.memory_bytes(), config.security.http.is_some());
    accept(listener, router(api, config, probed)?, (config, ledger), places, closing)
}

/// Serves other routes than a node's, with the same TLS and tokens.
pub(crate) fn serve_routes(
    listener: TcpListener,
    routes: Router,
    (config, ledger): (&Config, Arc<OnceLock<u64>>),
    closing: CancellationToken,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let state = Arc::new(Guard::new(config, Parameters::default())?);
    accept(
        listener,
        routes.route_layer(middleware::from_fn_with_state(state, guard)),
        (config, ledger),
        ConnectionSlots::of_log_server(),
        closing,
    )
}

fn accept(
    listener: TcpListener,
    router: Router,
    (config, ledger): (&Config, Arc<OnceLock<u64>>),
    places: ConnectionSlots,
    closing: CancellationToken,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let router = Routes { router, ledger };
    let security = &config.security;
    security.check_http(listener.local_addr()?)?;
    Ok(connections::serve(listener, security.client_acceptor()?, router, places, closing))
}

/// Lets only those with a token use the routes. Without tokens, it keeps out web pages. Either way
/// a request must be [understood].
///
/// Its checks are not layers, as each layer clones all that lie under it for every request.
struct Guard {
    keys: Option<Keyring>,
    hosts: Hosts,
    known: Parameters,
}

impl Guard {
    fn new(config: &Config, known: Parameters) -> anyhow::Result<Guard> {
        let keys = config.security.tokens.as_ref().map(Tokens::renewed).transpose()?;
        Ok(Guard { keys, hosts: Hosts::new(config), known })
    }

    async fn pass(&self, route: &MatchedPath, request: Request, next: Next) -> Response {
        let next = |request| understood::pass(&self.known, route, request, next);
        match &self.keys {
            Some(keys) => access::check(keys.clone(), route, request, next).await,
            None => web_pages::keep_out(&self.hosts, route, request, next).await,
        }
    }
}

async fn guard(
    State(guard): State<Arc<Guard>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    guard.pass(&route, request, next).await
}

/// Lets only those requests use the routes that they understand in full.
fn understanding<S: Clone + Send + Sync + 'static>(
    routes: Router<S>,
    known: Parameters,
) -> Router<S> {
    routes.route_layer(middleware::from_fn_with_state(known, understood::check))
}

fn router(
    api: Arc<Api>,
    config: &Config,
    probed: Extension<Arc<Probed>>,
) -> anyhow::Result<Router> {
    let (router, document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(probe::probe))
        .route_layer(probed)
        .routes(routes!(events::send_event))
        .routes(routes!(events::send_batch))
        .routes(routes!(events::send_frames))
        .routes(routes!(outcomes::read_outcome))
        .routes(routes!(rows::read_row))
        .route(rows::EMPTY_KEY, get(rows::read_row))
        .routes(routes!(rows::read_rows))
        .routes(routes!(pages::read_page))
        .routes(routes!(indexes::find_rows))
        .routes(routes!(outputs::list_outputs))
        .routes(routes!(outputs::read_records))
        .routes(routes!(operations::take_checkpoint))
        .routes(routes!(operations::ask_for_bases))
        .routes(routes!(operations::confirm_clocks))
        .routes(routes!(operations::decide))
        .routes(routes!(operations::look_for_reconfiguration))
        .routes(routes!(operations::save_samples))
        .routes(routes!(operations::testify))
        .routes(routes!(operations::status))
        .routes(routes!(operations::overview))
        .routes(routes!(operations::groups))
        .routes(routes!(operations::health))
        .routes(routes!(operations::readiness))
        .routes(routes!(operations::metrics))
        .split_for_parts();
    let state = Arc::new((api.clone(), Guard::new(config, Parameters::of(&document))?));
    let router = router.route("/openapi.json", get(async move || Json(document)));
    Ok(router
        .route_layer(middleware::from_fn_with_state(state, guard_and_measure))
        .merge(understanding(console::router(), Parameters::default()))
        .method_not_allowed_fallback(async || {
            Kind::WrongMethod.because("this route needs another method; see /openapi.json")
        })
        .fallback(async || Kind::NotFound.because("there is no such route; see /openapi.json"))
        .with_state(api))
}

async fn guard_and_measure(
    State(state): State<Arc<(Arc<Api>, Guard)>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let (api, guard) = &*state;
    let started = Instant::now();
    let may_hold_body_back = request.headers().contains_key(header::EXPECT);
    let mut response = guard.pass(&route, request, next).await;
    // Nothing tells whether such a client's next bytes are the refused body or a new request.
    if may_hold_body_back && !response.status().is_success() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    api.gateway.metrics.record_request(
        route.as_str(),
        response.status().as_u16(),
        started.elapsed(),
    );
    response
}

fn answer(content_type: &'static str, room: Room, body: Vec<u8>) -> Response {
    ([(header::CONTENT_TYPE, content_type)], room.hold_for(body)).into_response()
}
