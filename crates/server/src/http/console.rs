//! The console's files, built into the binary. They hold no data, so they need no token: the page
//! asks for one, and sends it with its own requests.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
/// Nothing is loaded from elsewhere, and no script runs but these.
const POLICY: &str =
    "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 9] = [
    ("/", HTML, include_str!("../../console/index.html")),
    ("/console/style.css", CSS, include_str!("../../console/style.css")),
    ("/console/main.js", SCRIPT, include_str!("../../console/main.js")),
    ("/console/figures.js", SCRIPT, include_str!("../../console/figures.js")),
    ("/console/format.js", SCRIPT, include_str!("../../console/format.js")),
    ("/console/panels.js", SCRIPT, include_str!("../../console/panels.js")),
    ("/console/plot.js", SCRIPT, include_str!("../../console/plot.js")),
    ("/console/uplot.css", CSS, include_str!("../../console/uplot/uPlot.min.css")),
    ("/console/uplot.js", SCRIPT, include_str!("../../console/uplot/uPlot.iife.min.js")),
];

pub(super) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get(async move || (headers, text)))
    })
}
