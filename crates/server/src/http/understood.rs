//! Refuses a request with a part that changes its meaning, and that its route would pass over.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, TRANSFER_ENCODING};
use axum::http::{HeaderMap, HeaderName};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use utoipa::openapi::OpenApi;

use super::admission::Unread;
use super::error::{Error, Kind};

/// The query parameters of each route that has any.
#[derive(Clone, Default)]
pub(super) struct Parameters(Arc<HashMap<String, Vec<String>>>);

impl Parameters {
    /// A route takes just those that the document gives it.
    pub fn of(document: &OpenApi) -> Parameters {
        let routes = document.paths.paths.iter().map(|(route, item)| {
            let operations = [&item.get, &item.post].into_iter().flatten();
            let all = operations.flat_map(|it| it.parameters.iter().flatten());
            let all = all.filter_map(|it| serde_json::to_value(it).ok());
            let names = all.filter(|it| it["in"] == "query");
            (route.clone(), names.filter_map(|it| Some(it["name"].as_str()?.into())).collect())
        });
        Parameters(Arc::new(routes.collect()))
    }

    fn check(&self, route: &str, query: &str) -> Result<(), Error> {
        let (known, mut seen) = (self.0.get(route).map_or(&[][..], Vec::as_slice), Vec::new());
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let name = pair.split_once('=').map_or(pair, |(name, _)| name);
            let problem = match known {
                [] => "this route takes none".into(),
                _ if seen.contains(&name) => "give it only once".into(),
                _ if !known.iter().any(|it| it == name) => {
                    format!("this route takes only {}", known.join(", "))
                }
                _ => {
                    seen.push(name);
                    continue;
                }
            };
            return Err(
                Kind::BadRequest.because(format!("query parameter `{name:.80}`: {problem}"))
            );
        }
        Ok(())
    }
}

pub(super) async fn check(
    State(parameters): State<Parameters>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    pass(&parameters, &route, request, next).await
}

pub(super) async fn pass(
    parameters: &Parameters,
    route: &MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let query = request.uri().query();
    let refusal = match query.map(|query| parameters.check(route.as_str(), query)) {
        Some(Err(refusal)) => refusal.into_response(),
        _ => match check_encodings(request.headers()) {
            Err(refusal) => ([(ACCEPT_ENCODING, "identity")], refusal).into_response(),
            Ok(()) => return next.run(request).await,
        },
    };
    drop(Unread::new(request.into_body()));
    refusal
}

/// hyper undoes `chunked`, and hands over whatever other coding lies under it.
fn check_encodings(headers: &HeaderMap) -> Result<(), Error> {
    // Java programs often give their charset as the encoding.
    let harmless =
        [(CONTENT_ENCODING, &["identity", "utf-8"][..]), (TRANSFER_ENCODING, &["chunked"])];
    for (header, plain) in harmless {
        let is_plain =
            |it: &[u8]| plain.iter().any(|name| it.eq_ignore_ascii_case(name.as_bytes()));
        if let Some(coding) = items(headers, &header, b',').find(|it| !is_plain(it)) {
            return Err(unsupported(&header, coding, "send the body uncompressed, without that"));
        }
    }
    Ok(())
}

/// Refuses a type that says that the body is not the events' own bytes. Any other is ignored, as
/// HTTP tools each have a default of their own.
pub(super) fn check_content_type(headers: &HeaderMap, body: &[u8]) -> Result<(), Error> {
    for item in items(headers, &CONTENT_TYPE, b';').map(<[u8]>::to_ascii_lowercase) {
        if item.starts_with(b"multipart/") {
            let advice = "send the events as the body itself, as `curl --data-binary` does";
            return Err(unsupported(&CONTENT_TYPE, &item, advice));
        }
        // Some libraries claim ISO-8859-1 by default, which is harmless for ASCII.
        if let Some(charset) = item.strip_prefix(b"charset=")
            && !matches!(charset, b"utf-8" | b"\"utf-8\"" | b"utf8" | b"binary")
            && (!body.is_ascii() || body.contains(&0))
        {
            return Err(unsupported(&CONTENT_TYPE, &item, "send text as UTF-8"));
        }
    }
    Ok(())
}

fn items<'a>(
    headers: &'a HeaderMap,
    name: &HeaderName,
    separator: u8,
) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let values = headers.get_all(name).into_iter();
    let items = values.flat_map(move |value| value.as_bytes().split(move |it| *it == separator));
    items.map(<[u8]>::trim_ascii).filter(|item| !item.is_empty())
}

fn unsupported(header: &HeaderName, value: &[u8], advice: &str) -> Error {
    let value = String::from_utf8_lossy(value);
    Kind::UnsupportedBody.because(format!("the {header} has `{value:.80}`; {advice}"))
}

#[cfg(test)]
mod tests {
    use utoipa::OpenApi;

    use super::Parameters;

    #[utoipa::path(get, path = "/{table}", params(("table" = String, Path), ("limit" = u32, Query)))]
    #[expect(dead_code, reason = "only its description is used")]
    fn route() {}

    #[derive(OpenApi)]
    #[openapi(paths(route))]
    struct Document;

    #[test]
    fn a_route_takes_each_of_its_documented_parameters_once() {
        let parameters = Parameters::of(&Document::openapi());
        let takes = |query| parameters.check("/{table}", query).is_ok();
        assert!(takes("") && takes("limit=1"));
        assert!(!takes("limit=1&limit=2") && !takes("table=a") && !takes("limit=1&Limit=2"));
    }
}
